//! Recent outcomes, by which a transaction takes effect at most once.
//!
//! Time here is only the transactions' own stamps. A transaction is decided only if its stamp is
//! above all that were forgotten, so a wrong clock can cost an answer, but never repeat an effect.

use bytes::Bytes;
use quorate_protocol::TxnId;
use serde::{Deserialize, Serialize};

use super::Outcome;
use super::overlay::Overlay;
use crate::rows::{go_on, try_scan};
use crate::{Rows, layout};

const MINUTE: u64 = 60_000_000;
/// A transaction lives for 270 s, and its commit may be sent again for a while after.
const KEEP: u64 = 10 * MINUTE;
/// Rows wait this much longer, so that one scan deletes several.
const SLACK: u64 = 2 * MINUTE;
const MAX_SWEPT: usize = 32;
/// A scan reads the outcomes that it steps over, and one of them can have megabytes.
const MAX_SWEPT_BYTES: usize = 256 << 10;

/// A quiet group's outcomes all fit in the head, and cost no read or write of their own.
const MAX_INLINE: usize = 3;
const MAX_INLINE_BYTES: usize = 96;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// No outcome of a transaction begun at or after this has been forgotten.
    floor: u64,
    inline: Vec<Kept>,
    /// The lowest and the highest stamp among the outcomes that have rows of their own.
    spilled: Option<(u64, u64)>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Kept {
    id: TxnId,
    begun: u64,
    outcome: Bytes,
}

impl Ledger {
    /// `None` only if no copy of this transaction has come before.
    pub(super) fn recall<R: Rows>(&self, rows: &R, id: TxnId, begun: u64) -> Result<Option<Bytes>, R::Error> {
        if let Some(kept) = self.inline.iter().find(|kept| kept.id == id) {
            return Ok(Some(kept.outcome.clone()));
        }
        let spilled = match self.spilled {
            Some((oldest, newest)) if (oldest..=newest).contains(&begun) => {
                rows.get(&layout::outcome_row(begun, id))?
            }
            _ => None,
        };
        Ok(spilled.or_else(|| (begun < self.floor).then(|| Outcome::Forgotten.encode())))
    }

    pub(super) fn record<R>(&mut self, rows: &mut Overlay<R>, id: TxnId, begun: u64, outcome: Bytes) {
        let kept = Kept { id, begun, outcome };
        if kept.outcome.len() > MAX_INLINE_BYTES {
            return self.spill(rows, kept);
        }
        if self.inline.len() >= MAX_INLINE {
            let earliest = self.inline.remove(0);
            self.spill(rows, earliest);
        }
        self.inline.push(kept);
    }

    fn spill<R>(&mut self, rows: &mut Overlay<R>, Kept { id, begun, outcome }: Kept) {
        let (oldest, newest) = self.spilled.unwrap_or((begun, begun));
        self.spilled = Some((oldest.min(begun), newest.max(begun)));
        rows.changes.insert(layout::outcome_row(begun, id), Some(outcome));
    }

    /// Forgets some of the outcomes that nobody should ask for any more by `now`.
    pub(super) fn expire<R: Rows>(&mut self, rows: &mut Overlay<R>, now: u64) -> Result<(), R::Error> {
        let horizon = now.saturating_sub(KEEP);
        for kept in self.inline.extract_if(.., |kept| kept.begun < horizon) {
            self.floor = self.floor.max(kept.begun + 1);
        }
        let Some((oldest, newest)) =
            self.spilled.filter(|(oldest, _)| *oldest < horizon.saturating_sub(SLACK))
        else {
            return Ok(());
        };
        // Starting at the oldest, the scan never steps over the traces of earlier deletions.
        let [first, last] =
            [oldest, newest.saturating_add(1)].map(|stamp| layout::outcome_row(stamp, TxnId([0; 16])));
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
            Ok(go_on(self.spilled.is_none()))
        })?;
        rows.changes.extend(swept);
        Ok(())
    }
}
