//! The limits on what deciding transactions may cost.
//!
//! A request of a few bytes can name gigabytes of stored entities, so its size says nothing about
//! its cost. Every step is therefore charged here.
//!
//! There are two kinds of limit, and they must never be mixed up.
//!
//! - The limits on a transaction and on an entry decide outcomes. They count only entities and
//!   bytes that every replica has, so they are part of the log's format, and are not settings.
//! - The limits on index upkeep and on a quick apply count what only this replica does. They decide
//!   whether it keeps an index and on which thread it works, and never an outcome.

use quorate_protocol::{Effort, Slot};

use super::Refusal;
use crate::Corrupt;

/// How many bytes of stored entities one transaction may look at. That is 500 of the largest.
pub(super) const MAX_LOADED_BYTES: u64 = 512 << 20;
/// How many bytes of entities one transaction's masks and transforms may rewrite.
pub(super) const MAX_EDITED_BYTES: u64 = 64 << 20;
/// How many values they may rewrite, each counted once for each level of its nesting.
pub(super) const MAX_EDITED_LEVELS: u64 = 16_000_000;
/// How much work it may take to try one transaction's queries on the entities that have changed.
const MAX_COMPARISON_WORK: Work = 256 << 20;
/// An entry decides no further transaction once it has done this much. It postpones the rest.
const MAX_ENTRY_WORK: Work = 64 << 20;
/// An apply gives up the indexes that would take more than this to keep up. They are built again.
const MAX_INDEX_WORK: Work = 128 << 20;
/// An apply that would take more than this is not [`Effort::Quick`].
const MAX_QUICK_WORK: Work = 1 << 20;
/// Each transaction raises the limit of a quick apply by this much, which is about what it cost a node to receive
/// it. So a hot group's full entries of ordinary transactions are quick.
const QUICK_WORK_PER_TRANSACTION: Work = 16 << 10;
/// An apply is not quick if one transaction's mutations take more than this to load and edit entities, or its
/// copy to recall an outcome. A small request can cause that work, and projects share only long applies fairly.
const MAX_QUICK_STORED_WORK: Work = 128 << 10;
/// Nor is it quick if trying an entry's queries takes more than this, beside [`QUICK_WORK_PER_TRANSACTION`] for each of its
/// transactions. A query can be nearly free to run and dear to try. The first one also fills the window for all the others.
const MAX_QUICK_QUERY_WORK: Work = 128 << 10;
/// An entry postpones its further transactions once it has recalled this many bytes of earlier outcomes.
const MAX_RECALLED_BYTES: u64 = 8 << 20;

const WORK_PER_ENTITY: Work = 512;
const WORK_PER_DECODED_BYTE: Work = 8;
const WORK_PER_COPIED_BYTE: Work = 2;
/// The work of decoding and encoding a value. It counts again for each array or embedded entity around the value.
const WORK_PER_VALUE_AND_LEVEL: Work = 64;
const LOADED_BYTES_PER_WORK: u64 = 8;

/// An estimate of processor time, in units of a few nanoseconds. No clock is involved.
pub type Work = u64;

/// Why deciding a transaction ended early.
pub enum Interrupt<E> {
    /// The transaction is refused for this reason, and changes nothing.
    Refused(Refusal),
    /// The apply was to be quick, and would not be. Nothing has been decided.
    TooLong,
    /// The rows could not be read.
    Failed(E),
}

impl<E: From<Corrupt>> From<Corrupt> for Interrupt<E> {
    fn from(corrupt: Corrupt) -> Self {
        Interrupt::Failed(corrupt.into())
    }
}

/// What one apply has spent so far.
pub struct Budget {
    effort: Effort,
    /// The slot of the entry that is being applied.
    slot: Slot,
    transaction: TransactionCost,
    entry: Work,
    recalled_bytes: u64,
    indexes: Work,
    total: Work,
    /// The total at which a quick apply gives up.
    quick_limit: Work,
    /// What a quick apply may still spend on trying the queries of this entry.
    left_for_queries: Work,
}

#[derive(Default)]
struct TransactionCost {
    loaded_bytes: u64,
    edited_bytes: u64,
    edited_levels: u64,
    comparisons: Work,
    stored_work: Work,
}

impl Budget {
    /// A budget of which nothing has been spent.
    pub fn new(effort: Effort) -> Budget {
        Budget {
            effort,
            slot: Slot(0),
            transaction: TransactionCost::default(),
            entry: 0,
            recalled_bytes: 0,
            indexes: 0,
            total: 0,
            quick_limit: MAX_QUICK_WORK,
            left_for_queries: 0,
        }
    }

    /// Whether one more entry is likely to fit in a quick apply. A long one does not go on either,
    /// so that it holds one entry's changes in memory and other groups get the thread in between.
    pub fn has_room_for_an_entry(&self) -> bool {
        self.total < MAX_QUICK_WORK / 2
    }

    /// Starts counting for the entry of this slot, which has so many transactions.
    pub fn begin_entry(&mut self, slot: Slot, transactions: usize) {
        (self.slot, self.entry, self.recalled_bytes) = (slot, 0, 0);
        self.left_for_queries = MAX_QUICK_QUERY_WORK + transactions as Work * QUICK_WORK_PER_TRANSACTION;
    }

    /// The slot of the entry that is being applied.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// Returns false if the entry has done enough, so that the transaction must be postponed.
    pub fn begin_transaction(&mut self) -> bool {
        self.transaction = TransactionCost::default();
        self.quick_limit += QUICK_WORK_PER_TRANSACTION;
        self.entry < MAX_ENTRY_WORK
    }

    /// Returns false if the entry holds so many recalled outcomes that the transaction must be postponed.
    pub fn may_recall(&self) -> bool {
        self.recalled_bytes < MAX_RECALLED_BYTES
    }

    /// Charges for giving a copy or a cancellation the outcome of its transaction, which can have megabytes.
    pub fn recall<E>(&mut self, bytes: usize) -> Result<(), Interrupt<E>> {
        self.recalled_bytes += bytes as u64;
        self.transaction = TransactionCost::default();
        self.use_stored(bytes as u64 * WORK_PER_COPIED_BYTE)?;
        self.spend_locally(work_to_load(bytes))
    }

    /// Charges for decoding a transaction. The size of an entry bounds that already.
    pub fn decode<E>(&mut self, bytes: usize) -> Result<(), Interrupt<E>> {
        self.spend_locally(WORK_PER_ENTITY + bytes as u64 * WORK_PER_DECODED_BYTE)
    }

    /// Charges for an entity that a mutation names, whether it exists or not.
    pub fn load_to_write<E>(&mut self, bytes: usize) -> Result<(), Interrupt<E>> {
        self.load_again(bytes)?;
        self.transaction.loaded_bytes += bytes as u64;
        refuse_if(self.transaction.loaded_bytes > MAX_LOADED_BYTES, || Refusal::TooMuchToReplace)
    }

    /// The same for an entity that an intent replaces. It never refuses, since the Lock has kept to the limit.
    pub fn load_again<E>(&mut self, bytes: usize) -> Result<(), Interrupt<E>> {
        self.spend(work_to_load(bytes))?;
        self.use_stored(bytes as u64 / LOADED_BYTES_PER_WORK)
    }

    /// Charges for a page of the record of deletions. It never refuses, since a transaction has only a few to read.
    pub fn use_deletions<E>(&mut self, bytes: usize) -> Result<(), Interrupt<E>> {
        self.copy(bytes)
    }

    /// Charges for loading or storing some rows, and for copying them. It never refuses.
    pub fn copy<E>(&mut self, bytes: usize) -> Result<(), Interrupt<E>> {
        let work = work_to_load(bytes) + bytes as u64 * WORK_PER_COPIED_BYTE;
        self.use_stored(work)?;
        self.spend(work)
    }

    /// Charges for an entity that is looked at to see whether the transaction's lookup of it still holds.
    pub fn load_to_check<E>(&mut self, bytes: usize) -> Result<(), Interrupt<E>> {
        self.spend_locally(work_to_load(bytes))?;
        self.use_cache(bytes, 0)
    }

    /// Charges for loading a changed entity, to try a query on it.
    pub fn load_to_try<E>(&mut self, bytes: usize) -> Result<(), Interrupt<E>> {
        self.fill_cache(bytes, 0)?;
        self.use_cache(bytes, 0)
    }

    /// Charges this replica alone for loading that many bytes and doing that much work, which another
    /// replica may have had in its cache.
    pub fn fill_cache<E>(&mut self, bytes: usize, work: Work) -> Result<(), Interrupt<E>> {
        self.spend_on_queries(work_to_load(bytes) + work)
    }

    /// Charges the transaction and its entry for what [`Budget::fill_cache`] charges this replica. Every replica
    /// does so alike, whether it had the result in its cache or not.
    pub fn use_cache<E>(&mut self, bytes: usize, work: Work) -> Result<(), Interrupt<E>> {
        self.entry += work_to_load(bytes);
        self.transaction.loaded_bytes += bytes as u64;
        refuse_if(self.transaction.loaded_bytes > MAX_LOADED_BYTES, || Refusal::TooMuchToCheck)?;
        self.count_comparison(work)
    }

    /// Charges for decoding, changing and encoding that many bytes of an entity.
    pub fn edit<E>(&mut self, bytes: usize) -> Result<(), Interrupt<E>> {
        self.transaction.edited_bytes += bytes as u64;
        refuse_if(self.transaction.edited_bytes > MAX_EDITED_BYTES, || Refusal::TooMuchToEdit)?;
        self.use_stored(bytes as u64 * WORK_PER_COPIED_BYTE)?;
        self.spend(bytes as u64 * WORK_PER_DECODED_BYTE)
    }

    /// Charges for the values of an entity that is edited, as [`levels_of_values`] counts them. An entity
    /// of tiny nested values takes hundreds of times as long as a string of the same size.
    ///
    /// [`levels_of_values`]: crate::indexed::levels_of_values
    pub fn edit_values<E>(&mut self, levels: usize) -> Result<(), Interrupt<E>> {
        self.transaction.edited_levels += levels as u64;
        refuse_if(self.transaction.edited_levels > MAX_EDITED_LEVELS, || Refusal::TooManyToEdit)?;
        let work = levels as u64 * WORK_PER_VALUE_AND_LEVEL;
        self.use_stored(work)?;
        self.spend(work)
    }

    fn use_stored<E>(&mut self, work: Work) -> Result<(), Interrupt<E>> {
        self.transaction.stored_work += work;
        if self.effort == Effort::Quick && self.transaction.stored_work > MAX_QUICK_STORED_WORK {
            return Err(Interrupt::TooLong);
        }
        Ok(())
    }

    /// The most that [`Budget::compare`] would accept now.
    pub fn left_to_compare(&self) -> Work {
        let left = MAX_COMPARISON_WORK - self.transaction.comparisons;
        match self.effort {
            Effort::Quick => left.min(self.quick_limit - self.total).min(self.left_for_queries),
            Effort::Long => left,
        }
    }

    /// Charges for trying a query on a changed entity. A quick apply gives up before it could refuse.
    pub fn compare<E>(&mut self, work: Work) -> Result<(), Interrupt<E>> {
        self.spend_on_queries(work)?;
        self.count_comparison(work)
    }

    fn spend_on_queries<E>(&mut self, work: Work) -> Result<(), Interrupt<E>> {
        if self.effort == Effort::Quick {
            self.left_for_queries = self.left_for_queries.checked_sub(work).ok_or(Interrupt::TooLong)?;
        }
        self.spend_locally(work)
    }

    fn count_comparison<E>(&mut self, work: Work) -> Result<(), Interrupt<E>> {
        self.entry += work;
        self.transaction.comparisons += work;
        refuse_if(self.transaction.comparisons > MAX_COMPARISON_WORK, || Refusal::TooMuchToCompare)
    }

    /// Charges for index upkeep. Returns false if the index must be given up instead.
    pub fn index<E>(&mut self, work: Work) -> Result<bool, Interrupt<E>> {
        if self.indexes + work > MAX_INDEX_WORK {
            return Ok(false);
        }
        self.indexes += work;
        self.spend_locally(work).map(|()| true)
    }

    fn spend<E>(&mut self, work: Work) -> Result<(), Interrupt<E>> {
        self.entry += work;
        self.spend_locally(work)
    }

    fn spend_locally<E>(&mut self, work: Work) -> Result<(), Interrupt<E>> {
        self.total += work;
        if self.effort == Effort::Quick && self.total > self.quick_limit {
            return Err(Interrupt::TooLong);
        }
        Ok(())
    }
}

fn work_to_load(bytes: usize) -> Work {
    WORK_PER_ENTITY + bytes as u64 / LOADED_BYTES_PER_WORK
}

fn refuse_if<E>(is_over: bool, refusal: impl FnOnce() -> Refusal) -> Result<(), Interrupt<E>> {
    if is_over { Err(Interrupt::Refused(refusal())) } else { Ok(()) }
}
