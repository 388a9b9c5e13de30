//! The open transactions, and how the latest others ended.

use std::mem;
use std::sync::Arc;

use quorate_entity::Observed;
use quorate_node::Pin;
use quorate_protocol::{GroupId, TxnId};
use rustc_hash::FxHashMap;
use tonic::Status;

/// Datastore's limits, in microseconds.
const LIFETIME: u64 = 270_000_000;
const IDLE: u64 = 60_000_000;

const MOST_OPEN: usize = 200_000;
const MOST_OBSERVED_BYTES: usize = 256 << 20;
/// At least this many fates are kept, and at most twice as many. Without its fate, a resent commit
/// still learns the truth from the log; only a late Rollback has to say that it cannot tell.
const FATES: usize = 100_000;

/// A transaction that may still read, and has sent nothing to any log.
pub struct Open {
    begun: u64,
    used: u64,
    /// Fixed by its first read.
    pub group: Option<GroupId>,
    pub pin: Option<Pin>,
    /// Held by the read that takes the pin, so that reads made at the same time see one state.
    pub pinning: Arc<tokio::sync::Mutex<()>>,
    pub observed: Observed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It has committed or still may. This group's log knows.
    Sent(GroupId),
    /// It never commits, and this group's log says why.
    Refused(GroupId),
    /// It never commits: it expired, lost its snapshot, or was shed.
    Abandoned,
    RolledBack,
    /// It committed with nothing to write.
    Finished,
}

#[derive(Default)]
pub struct Table {
    open: FxHashMap<TxnId, Open>,
    observed_bytes: usize,
    newer_fates: FxHashMap<TxnId, Fate>,
    older_fates: FxHashMap<TxnId, Fate>,
}

impl Table {
    pub fn begin(&mut self, id: TxnId, now: u64) -> Result<(), Status> {
        if self.open.len() >= MOST_OPEN {
            return Err(full());
        }
        let (pinning, observed) = Default::default();
        self.open.insert(id, Open { begun: now, used: now, group: None, pin: None, pinning, observed });
        Ok(())
    }

    /// Finds an open transaction, which counts as using it.
    pub fn touch(&mut self, id: TxnId, now: u64) -> Option<&mut Open> {
        let open = self.open.get_mut(&id)?;
        open.used = now;
        Some(open)
    }

    /// Adds to what an open transaction has read. After an error, the read must not be shown.
    pub fn observe(&mut self, id: TxnId, observed: Observed) -> Result<(), Status> {
        let Some(open) = self.open.get_mut(&id) else { return Ok(()) };
        if self.observed_bytes + observed.size() > MOST_OBSERVED_BYTES {
            return Err(full());
        }
        let before = open.observed.size();
        let merged = open.observed.merge(observed);
        self.observed_bytes = (self.observed_bytes + open.observed.size()).saturating_sub(before);
        merged.map_err(crate::datastore::invalid)
    }

    /// Ends a transaction, if it is open. The caller lets go of its pin.
    pub fn close(&mut self, id: TxnId, fate: Fate) -> Option<Open> {
        let open = self.open.remove(&id)?;
        self.observed_bytes = self.observed_bytes.saturating_sub(open.observed.size());
        self.record(id, fate);
        Some(open)
    }

    pub fn record(&mut self, id: TxnId, fate: Fate) {
        if self.newer_fates.len() >= FATES {
            mem::swap(&mut self.newer_fates, &mut self.older_fates);
            self.newer_fates.clear();
        }
        self.newer_fates.insert(id, fate);
    }

    pub fn fate(&self, id: TxnId) -> Option<Fate> {
        self.newer_fates.get(&id).or_else(|| self.older_fates.get(&id)).copied()
    }

    /// Abandons what is too old or too idle, and returns the pins to let go of.
    pub fn expire(&mut self, now: u64) -> Vec<Pin> {
        let is_over = |open: &Open| now > (open.begun + LIFETIME).min(open.used + IDLE);
        let over: Vec<TxnId> =
            self.open.iter().filter(|(_, open)| is_over(open)).map(|(&id, _)| id).collect();
        over.into_iter().filter_map(|id| self.close(id, Fate::Abandoned)?.pin).collect()
    }
}

fn full() -> Status {
    Status::unavailable(
        "too many transactions are open at this node. Nothing was written. \
         Commit or roll back the ones that you have begun, and try again.",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(number: usize) -> TxnId {
        TxnId((number as u128).to_le_bytes())
    }

    #[test]
    fn use_postpones_idleness_but_not_old_age() {
        let mut table = Table::default();
        table.begin(id(1), 0).unwrap();
        table.begin(id(2), 0).unwrap();
        for now in (IDLE..=LIFETIME).step_by(IDLE as usize / 2) {
            table.expire(now);
            assert!(table.touch(id(1), now).is_some());
            assert_eq!(table.fate(id(2)), (now > IDLE).then_some(Fate::Abandoned));
        }
        table.expire(LIFETIME + 1);
        assert!(table.touch(id(1), LIFETIME + 1).is_none());
        assert_eq!(table.fate(id(1)), Some(Fate::Abandoned));
    }

    #[test]
    fn open_transactions_are_bounded_and_old_fates_make_room() {
        let mut table = Table::default();
        (0..MOST_OPEN).for_each(|number| table.begin(id(number), 0).unwrap());
        assert!(table.begin(id(MOST_OPEN), 0).is_err());
        for number in 0..=2 * FATES {
            assert!(table.close(id(number), Fate::Finished).is_some());
            table.begin(id(MOST_OPEN + number), 0).unwrap();
        }
        assert_eq!(table.fate(id(FATES - 1)), None);
        assert_eq!(table.fate(id(FATES)), Some(Fate::Finished));
    }
}
