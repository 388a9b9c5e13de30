//! The deduplication table: the outcomes of recent transactions, by which each takes effect at most once.
//!
//! The only time that the table knows is when the transactions began, by the cluster's running time. A transaction is
//! decided only if that is above all that were forgotten, so a wrong stamp can cost an answer, but never repeat an effect.

use bytes::Bytes;
use quorate_protocol::TxnId;
use serde::{Deserialize, Serialize};

use super::Outcome;
use super::overlay::Overlay;
use crate::packed_list::PackedList;
use crate::rows::{continue_if, try_scan};
use crate::{Rows, layout};

const MINUTE: u64 = 60_000_000;
/// How long an outcome is kept, from its transaction's beginning. A transaction lives for 270 s, so its commit may
/// be sent again for 25 minutes, which outlasts a partition of 20.
const KEEP: u64 = 30 * MINUTE;
/// Outcomes that have rows of their own are kept this much longer, so that one scan deletes several.
const SLACK: u64 = 2 * MINUTE;
/// A transaction forgets outcomes that are older than this.
pub(crate) const OUTCOMES_LAST: u64 = KEEP + SLACK;
/// The most rows that one transaction deletes.
const MAX_SWEPT: usize = 32;
/// A scan reads the outcomes that it steps over, and one of them can have megabytes.
const MAX_SWEPT_BYTES: usize = 256 << 10;

/// The head holds this many short outcomes. So those of a quiet group cost no read or write of their own.
const MAX_INLINE: usize = 3;
const MAX_INLINE_BYTES: usize = 96;
const ID_BYTES: usize = size_of::<TxnId>();

/// The part of the table that lies in a group's head. Older and longer outcomes have rows of their own.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DedupTable {
    /// No outcome of a transaction that began at or after this stamp has been forgotten.
    floor: u64,
    /// The latest outcomes. Each item has its transaction's first stamp, and then its id and its outcome.
    inline: PackedList,
    /// The lowest and the highest stamp among the outcomes that have rows of their own.
    spilled: Option<(u64, u64)>,
}

impl DedupTable {
    /// A table that has lost the outcomes of all transactions that began before `floor`.
    pub(crate) fn forgetting_before(floor: u64) -> DedupTable {
        DedupTable { floor, ..DedupTable::default() }
    }

    /// Every transaction that it has known of began before this.
    pub(crate) fn end(&self) -> u64 {
        let stamps = self.inline.iter().map(|(begun, _)| begun).chain(self.spilled.map(|(_, newest)| newest));
        stamps.map(|begun| begun + 1).fold(self.floor, u64::max)
    }

    /// The stamp from which on a transaction's beginning makes it forget some outcome, if it has any.
    pub(crate) fn expires_from(&self) -> Option<u64> {
        let stamps = self.inline.iter().map(|(begun, _)| begun).chain(self.spilled.map(|(oldest, _)| oldest));
        stamps.min().map(|begun| begun.saturating_add(OUTCOMES_LAST + 1))
    }

    /// How many of the transactions with the last three short outcomes have begun since this stamp.
    pub(crate) fn latest_since(&self, stamp: u64) -> usize {
        self.inline.iter().filter(|&(begun, _)| begun >= stamp).count()
    }

    /// Whether [`DedupTable::record`] could have made its items.
    pub(crate) fn is_plausible(&self) -> bool {
        self.inline.iter().all(|(_, item)| item.len() > ID_BYTES)
    }

    /// The encoded outcome of a transaction. It is `None` only if no copy of the transaction has come before.
    pub(super) fn recall<R: Rows>(&self, rows: &R, id: TxnId, begun: u64) -> Result<Option<Bytes>, R::Error> {
        if let Some(outcome) = self.inline.iter().find_map(|(_, item)| item.strip_prefix(&id.0)) {
            return Ok(Some(Bytes::copy_from_slice(outcome)));
        }
        let spilled = match self.spilled {
            Some((oldest, newest)) if (oldest..=newest).contains(&begun) => {
                rows.get(&layout::outcome_row(begun, &id.0))?
            }
            _ => None,
        };
        Ok(spilled.or_else(|| (begun < self.floor).then(|| Outcome::Forgotten.encode())))
    }

    /// Remembers the encoded outcome of a transaction that has just been decided.
    pub(super) fn record<R>(&mut self, rows: &mut Overlay<R>, id: TxnId, begun: u64, outcome: &Bytes) {
        let spilled = &mut self.spilled;
        let mut spill = |begun: u64, id: &[u8], outcome| {
            let (oldest, newest) = spilled.unwrap_or((begun, begun));
            *spilled = Some((oldest.min(begun), newest.max(begun)));
            rows.changes.insert(layout::outcome_row(begun, id).to_vec(), Some(outcome));
        };
        if outcome.len() > MAX_INLINE_BYTES {
            return spill(begun, &id.0, outcome.clone());
        }
        if self.inline.iter().count() >= MAX_INLINE {
            let mut is_earliest = true;
            self.inline.retain(|(begun, item)| {
                if is_earliest {
                    spill(begun, &item[..ID_BYTES], Bytes::copy_from_slice(&item[ID_BYTES..]));
                }
                !std::mem::take(&mut is_earliest)
            });
        }
        self.inline.push(begun, &[&id.0, outcome]);
    }

    /// Forgets some of the outcomes that nobody should ask for any more by `now`.
    pub(super) fn expire<R: Rows>(&mut self, rows: &mut Overlay<R>, now: u64) -> Result<(), R::Error> {
        let horizon = now.saturating_sub(KEEP);
        self.inline.retain(|(begun, _)| {
            if begun < horizon {
                self.floor = self.floor.max(begun + 1);
            }
            begun >= horizon
        });
        match self.spilled {
            Some((oldest, newest)) if oldest < horizon.saturating_sub(SLACK) => {
                self.sweep(rows, [oldest, newest], horizon)
            }
            _ => Ok(()),
        }
    }

    /// Deletes some of the rows of outcomes that began before `horizon`.
    #[inline(never)]
    fn sweep<R: Rows>(
        &mut self,
        rows: &mut Overlay<R>,
        [oldest, newest]: [u64; 2],
        horizon: u64,
    ) -> Result<(), R::Error> {
        // The scan starts at the oldest outcome, so it never steps over the tombstones of earlier deletions.
        let [first, last] =
            [oldest, newest.saturating_add(1)].map(|stamp| layout::outcome_row(stamp, &[0; ID_BYTES]));
        let (mut swept, mut bytes) = (Vec::new(), 0);
        self.spilled = None;
        try_scan(rows, &(first..last), false, |row, outcome| {
            let begun = layout::outcome_stamp(row)?;
            if begun < horizon && swept.len() < MAX_SWEPT && bytes < MAX_SWEPT_BYTES {
                bytes += outcome.len();
                self.floor = self.floor.max(begun + 1);
                swept.push((row.to_vec(), None));
            } else {
                self.spilled = Some((begun, newest));
            }
            Ok(continue_if(self.spilled.is_none()))
        })?;
        rows.changes.extend(swept);
        Ok(())
    }
}
