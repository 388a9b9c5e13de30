//! The open transactions, and how the latest others ended.
//!
//! When the table is full, the project that holds most of it gives way: its own calls are refused,
//! and for any other project's call some of its transactions are abandoned.

use std::mem;
use std::rc::Rc;
use std::time::Duration;

use quorate_entity::{Invalid, ReadSet};
use quorate_protocol::{GroupId, Instant, Tenant, TxnId};
use quorate_worker::SnapshotId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tonic::Status;

/// Datastore's limits, in microseconds.
const LIFETIME: u64 = 270_000_000;
const IDLE: u64 = 60_000_000;

/// The most open transactions at one worker.
const MAX_OPEN: usize = 100_000;
/// The memory for what open transactions have read. The workers divide the first figure among them, but each gets
/// the second at least, which is enough for several of the largest read sets.
const OBSERVED_BYTES_OF_NODE: usize = 256 << 20;
const MIN_OBSERVED_BYTES: usize = 32 << 20;
/// At least this many statuses are kept, and at most twice as many. Without its status, a resent commit
/// still learns the truth from the log; only a late Rollback has to say that it cannot tell.
const MIN_STATUSES: usize = 100_000;

/// A transaction that may still read, and has sent nothing to any log.
pub struct Open {
    tenant: Tenant,
    begun: Instant,
    used: Instant,
    /// Fixed by its first read.
    pub group: Option<GroupId>,
    pub snapshot: Option<SnapshotId>,
    /// Held by the read that takes the snapshot, so that reads made at the same time see one state.
    pub first_read: Rc<tokio::sync::Mutex<()>>,
    pub observed: ReadSet,
}

impl Open {
    /// False also if the clock has jumped backwards, since the age is then unknown.
    pub fn is_younger_than(&self, age: Duration, now: Instant) -> bool {
        now.0.checked_sub(self.begun.0).is_some_and(|actual| Duration::from_micros(actual) < age)
    }
}

/// What the table has only so much of.
#[derive(Clone, Copy)]
enum Resource {
    Places,
    ObservedBytes,
}

impl Resource {
    fn held_by(self, open: &Open) -> usize {
        match self {
            Resource::Places => 1,
            Resource::ObservedBytes => open.observed.size(),
        }
    }
}

/// How a transaction that is no longer open has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TxnStatus {
    /// It has committed or still may. This group's log knows.
    Sent(GroupId),
    /// It never commits, and this group's log says why.
    Refused(GroupId),
    /// It never commits: it expired, lost its snapshot, or was shed.
    Abandoned,
    /// Its client has rolled it back.
    RolledBack,
    /// It committed with nothing to write.
    Finished,
}

/// One worker's open transactions, and the statuses of those that have ended lately.
#[derive(Default)]
pub struct Table {
    open: FxHashMap<TxnId, Open>,
    observed_bytes: usize,
    max_observed_bytes: usize,
    /// How much of each [`Resource`] each project holds.
    shares: FxHashMap<Tenant, [usize; 2]>,
    /// The snapshots of transactions that had to give way, until [`Table::expire`] hands them over.
    loose_snapshots: Vec<SnapshotId>,
    newer_statuses: FxHashMap<TxnId, TxnStatus>,
    older_statuses: FxHashMap<TxnId, TxnStatus>,
}

impl Table {
    /// The table of one of so many workers.
    pub fn new(workers: usize) -> Table {
        let max_observed_bytes = (OBSERVED_BYTES_OF_NODE / workers).max(MIN_OBSERVED_BYTES);
        Table { max_observed_bytes, ..Table::default() }
    }

    /// Opens a transaction. It fails if the table is full, and this project holds most of it.
    pub fn begin(&mut self, id: TxnId, tenant: Tenant, now: Instant) -> Result<(), Status> {
        while self.open.len() >= MAX_OPEN {
            self.make_room(Resource::Places, tenant, 1)?;
        }
        let (first_read, observed) = Default::default();
        let open = Open { tenant, begun: now, used: now, group: None, snapshot: None, first_read, observed };
        self.observed_bytes += open.observed.size();
        let share = self.shares.entry(tenant).or_default();
        *share = [share[0] + 1, share[1] + open.observed.size()];
        self.open.insert(id, open);
        Ok(())
    }

    /// Abandons the idlest transactions of the project that holds most, until it holds an eighth less.
    /// Fails if `asker` would itself hold most with the `wanted` amount.
    fn make_room(&mut self, resource: Resource, asker: Tenant, wanted: usize) -> Result<(), Status> {
        let asker_holds = self.shares.get(&asker).map_or(0, |share| share[resource as usize]);
        let shares = self.shares.iter().map(|(&tenant, share)| (tenant, share[resource as usize]));
        let largest = shares.max_by_key(|&(_, held)| held).filter(|&(_, held)| held > asker_holds + wanted);
        let (tenant, held) = largest.ok_or_else(full)?;
        let theirs = self.open.iter().filter(|(_, open)| open.tenant == tenant && resource.held_by(open) > 0);
        let mut theirs: Vec<_> = theirs.map(|(&id, open)| (open.used, id)).collect();
        theirs.sort_unstable_by_key(|&(used, _)| used);
        let mut freed = 0;
        for (_, id) in theirs {
            let open = self.close(id, TxnStatus::Abandoned).expect("it was just seen to be open");
            self.loose_snapshots.extend(open.snapshot);
            freed += resource.held_by(&open);
            if freed > held / 8 {
                break;
            }
        }
        Ok(())
    }

    /// Finds an open transaction, which counts as using it.
    pub fn touch(&mut self, id: TxnId, now: Instant) -> Option<&mut Open> {
        let open = self.open.get_mut(&id)?;
        open.used = now;
        Some(open)
    }

    /// Adds to what an open transaction has read. The outer error says that the table has no room, and the inner
    /// one that the transaction has read too much. After either, the read must not be shown.
    pub fn observe(&mut self, id: TxnId, observed: ReadSet) -> Result<Result<(), Invalid>, Status> {
        let Some(tenant) = self.open.get(&id).map(|open| open.tenant) else { return Ok(Ok(())) };
        while self.observed_bytes + observed.size() > self.max_observed_bytes {
            self.make_room(Resource::ObservedBytes, tenant, observed.size())?;
        }
        let open = self.open.get_mut(&id).expect("only other projects give way");
        let before = open.observed.size();
        let merged = open.observed.merge(observed);
        let share = &mut self.shares.entry(tenant).or_default()[Resource::ObservedBytes as usize];
        for bytes in [&mut self.observed_bytes, share] {
            *bytes = *bytes + open.observed.size() - before;
        }
        Ok(merged)
    }

    /// Ends a transaction, if it is open. The caller lets go of its snapshot.
    pub fn close(&mut self, id: TxnId, status: TxnStatus) -> Option<Open> {
        let open = self.open.remove(&id)?;
        self.observed_bytes -= open.observed.size();
        let share = self.shares.entry(open.tenant).or_default();
        *share = [share[0] - 1, share[1] - open.observed.size()];
        if share[Resource::Places as usize] == 0 {
            self.shares.remove(&open.tenant);
        }
        self.record(id, status);
        Some(open)
    }

    /// Remembers how a transaction has ended.
    pub fn record(&mut self, id: TxnId, status: TxnStatus) {
        if self.newer_statuses.len() >= MIN_STATUSES {
            mem::swap(&mut self.newer_statuses, &mut self.older_statuses);
            self.newer_statuses.clear();
        }
        self.newer_statuses.insert(id, status);
    }

    /// How a transaction has ended, if that is remembered.
    pub fn status(&self, id: TxnId) -> Option<TxnStatus> {
        self.newer_statuses.get(&id).or_else(|| self.older_statuses.get(&id)).copied()
    }

    /// Abandons what is too old or too idle, and returns the snapshots to let go of.
    pub fn expire(&mut self, now: Instant) -> Vec<SnapshotId> {
        let is_over = |open: &Open| now.0 > (open.begun.0 + LIFETIME).min(open.used.0 + IDLE);
        let over: Vec<TxnId> =
            self.open.iter().filter(|(_, open)| is_over(open)).map(|(&id, _)| id).collect();
        let mut snapshots = mem::take(&mut self.loose_snapshots);
        snapshots.extend(over.into_iter().filter_map(|id| self.close(id, TxnStatus::Abandoned)?.snapshot));
        snapshots
    }
}

fn full() -> Status {
    Status::unavailable(
        "this project has too many transactions open at this node. Nothing was written. \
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
        let mut table = Table::new(1);
        table.begin(id(1), Tenant(1), Instant(0)).unwrap();
        table.begin(id(2), Tenant(1), Instant(0)).unwrap();
        for now in (IDLE..=LIFETIME).step_by(IDLE as usize / 2) {
            table.expire(Instant(now));
            assert!(table.touch(id(1), Instant(now)).is_some());
            assert_eq!(table.status(id(2)), (now > IDLE).then_some(TxnStatus::Abandoned));
        }
        table.expire(Instant(LIFETIME + 1));
        assert!(table.touch(id(1), Instant(LIFETIME + 1)).is_none());
        assert_eq!(table.status(id(1)), Some(TxnStatus::Abandoned));
    }

    #[test]
    fn open_transactions_are_bounded_and_old_statuses_make_room() {
        let mut table = Table::new(1);
        (0..MAX_OPEN).for_each(|number| table.begin(id(number), Tenant(1), Instant(0)).unwrap());
        assert!(table.begin(id(MAX_OPEN), Tenant(1), Instant(0)).is_err());
        for number in 0..=2 * MIN_STATUSES {
            assert!(table.close(id(number), TxnStatus::Finished).is_some());
            table.begin(id(MAX_OPEN + number), Tenant(1), Instant(0)).unwrap();
        }
        assert_eq!(table.status(id(MIN_STATUSES - 1)), None);
        assert_eq!(table.status(id(MIN_STATUSES)), Some(TxnStatus::Finished));
    }

    #[test]
    fn a_project_that_fills_the_table_gives_way_to_the_others() {
        let (mut table, modest, greedy) = (Table::new(1), Tenant(1), Tenant(2));
        table.begin(id(0), modest, Instant(0)).unwrap();
        (1..MAX_OPEN).for_each(|number| table.begin(id(number), greedy, Instant(number as u64)).unwrap());
        assert!(table.begin(id(MAX_OPEN), greedy, Instant(0)).is_err());

        table.begin(id(MAX_OPEN), modest, Instant(0)).unwrap();
        assert_eq!(
            [0, 1, MAX_OPEN - 1].map(|number| table.status(id(number))),
            [None, Some(TxnStatus::Abandoned), None]
        );
    }
}
