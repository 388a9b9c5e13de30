//! Telling whether what a transaction has read of a group is still as it was, without an entry in the group's log.
//!
//! Several groups are checked at different moments, so it is not enough that each is as it was. It must have been so all
//! along. A check therefore looks at no entity, but asks the record of recent changes.

use bytes::Bytes;
use quorate_protocol::rules::SpanRule;
use quorate_protocol::{Effort, Footprint, Slot, TxnId};
use serde::{Deserialize, Serialize};

use crate::head::Head;
use crate::meter::{Meter, cost};
use crate::write::{Budget, Format, Interrupt};
use crate::{Intent, ReadSet, Reply, Rows, Window, codec, layout};

/// Asks whether something has changed. Its [`Reply`] is [of another state](Reply::is_other_state) if it has, or may have.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Check {
    /// What has been read.
    pub reads: Footprint,
    /// What it is compared with.
    pub basis: Basis,
    /// What is done about an intent that writes any of it.
    pub heed: Heed,
}

/// What a [`Check`] compares with.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Basis {
    /// The state after this slot.
    Slot(Slot),
    /// This encoded read set, which is of no known state. Its reads hold only in the state that the check has seen.
    Provisional(Bytes),
}

/// What a current read does about an intent that writes what it reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Heed {
    /// It waits for the first that it finds.
    Wait,
    /// It waits only for this transaction's.
    WaitFor(TxnId),
    /// It is for this transaction, which has locks and so must not wait. It fails at once for any other's.
    Report(TxnId),
}

impl Basis {
    /// For the reads in a provisional set.
    pub fn provisional(reads: &ReadSet) -> Basis {
        Basis::Provisional(codec::with_encoded(reads, Bytes::copy_from_slice))
    }
}

impl Intent {
    /// Whether a current read of these things cannot be answered while the group has this intent.
    pub fn holds_up(&self, reads: &Footprint, heed: Heed) -> bool {
        self.writes.overlaps(reads)
            && match heed {
                Heed::Wait => SpanRule::ReadsWaitForIntents.holds(),
                Heed::WaitFor(txn) => self.holder.txn == txn,
                Heed::Report(txn) => self.holder.txn != txn && SpanRule::ChecksMeetIntents.holds(),
            }
    }
}

impl Check {
    /// The check that claims nothing, and so only heeds any intent and tells the group's version. Versions only rise, so one that
    /// is as it was has been so all along.
    pub fn of_version(heed: Heed) -> Check {
        Check { reads: Footprint::Everything, basis: Basis::Slot(Slot(u64::MAX)), heed }
    }

    pub(crate) fn answer<R: Rows>(&self, rows: &R, meter: &Meter) -> Result<Reply, R::Error> {
        let head = Head::load(rows)?.unwrap_or_else(Head::unwritten);
        let is_other_state = match self.holds(&Metered(rows, meter), &head) {
            Ok(holds) => !holds,
            Err(Interrupt::Failed(error)) if meter.stopped().is_none() => return Err(error),
            Err(_) => true,
        };
        let (version, is_unfinished) = (head.version, head.unfinished.is_some());
        Ok(Reply { is_other_state, version, is_unfinished, ..Reply::default() })
    }

    fn holds<R: Rows>(&self, rows: &R, head: &Head) -> Result<bool, Interrupt<R::Error>> {
        let budget = &mut Budget::new(Effort::Long);
        let is_read = |part: &[u8]| self.reads.includes(layout::footprint(part));
        let is_unread = |row: &[u8]| !is_read(row) && !layout::kind_of_row(row).is_some_and(is_read);
        Ok(match self.basis {
            Basis::Slot(since) if head.written <= since => true,
            Basis::Slot(since) if since < head.recent.floor() => false,
            Basis::Slot(since) => {
                head.recent.since(rows, since, budget)?.iter().all(|(_, row)| is_unread(row))
            }
            Basis::Provisional(ref reads) => {
                ReadSet::check(reads, &[], Format::NEWEST, rows, head, &mut Window::default(), budget)?;
                true
            }
        })
    }
}

/// Rows that charge a read's meter, and that all seem to be missing once it has stopped.
struct Metered<'a, R>(&'a R, &'a Meter<'a>);

impl<R: Rows> Rows for Metered<'_, R> {
    type Error = R::Error;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, R::Error> {
        if self.1.spend(cost::GET).is_break() {
            return Ok(None);
        }
        Ok(self.0.get(key)?.inspect(|row| self.1.note(row.len())))
    }

    fn scan(
        &self,
        range: std::ops::Range<&[u8]>,
        reverse: bool,
        visit: &mut crate::Visit<'_>,
    ) -> Result<(), R::Error> {
        self.0.scan_metered(range, reverse, self.1, visit)
    }
}
