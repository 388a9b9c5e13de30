//! The open transactions, and how the latest others ended.
//!
//! When the table is full, the project that holds most of it gives way, and its idlest transactions are abandoned.
//! Only its own reads are refused instead, while it holds most of the memory for what has been read.

use std::mem;

use quorate_entity::Invalid;
use quorate_protocol::{GroupId, Instant, Tenant, TxnId};
use rustc_hash::FxHashMap;

use crate::Reads;

/// Datastore's limits on a transaction's life and idleness, in microseconds.
pub const LIFETIME: u64 = 270_000_000;
const IDLE: u64 = 60_000_000;

/// The most open transactions at one worker.
const MAX_OPEN: usize = 100_000;
/// A worker gets only its part of this many, but an eighth at least.
const MAX_OPEN_OF_NODE: usize = 112_000;
/// The memory for what open transactions have read. The workers divide the first figure among them, but each gets
/// the second at least, which is enough for a transaction that has looked up 150,000 keys.
const OBSERVED_BYTES_OF_NODE: usize = 256 << 20;
const MIN_OBSERVED_BYTES: usize = 32 << 20;
/// At least this many statuses are kept, and at most twice as many. Without its status, any call about a
/// transaction still learns the truth from the logs.
const MIN_STATUSES: usize = 100_000;

/// A transaction that may still read, and has sent no mutations to any log.
pub struct Open<H> {
    tenant: Tenant,
    begun: Instant,
    used: Instant,
    /// The group that it has read first.
    pub group: Option<GroupId>,
    /// Whether it has read beyond that group. It then no longer reads from a snapshot.
    pub spans: bool,
    /// Whether its reads are provisional, which must be decided before the first.
    pub is_provisional: bool,
    /// What the table's owner keeps for it, such as its snapshot.
    pub held: H,
    /// What its reads have shown.
    pub reads: Reads,
}

/// The table has no room for what a project has read.
#[derive(Debug)]
pub struct Full;

/// What the table has only so much of.
#[derive(Clone, Copy)]
enum Resource {
    Places,
    ObservedBytes,
}

impl Resource {
    fn held_by<H>(self, open: &Open<H>) -> usize {
        match self {
            Resource::Places => 1,
            Resource::ObservedBytes => open.reads.memory(),
        }
    }
}

/// How a transaction that is no longer open has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TxnStatus {
    /// It has committed or still may. The logs know.
    Sent,
    /// It has committed.
    Committed,
    /// It never commits, and its group's log says why.
    Refused,
    /// It never commits: it expired, lost its snapshot, or was shed or cancelled.
    Abandoned,
    /// Its client has rolled it back.
    RolledBack,
    /// Its client has rolled it back, and its provisional reads are not known to have been true.
    Unconfirmed,
}

/// What is kept in place of [`TxnStatus::Abandoned`] if provisional reads were never checked. No status is doubled to it.
const LAPSED: u8 = 0x66;

impl TxnStatus {
    fn doubled(self) -> u8 {
        self as u8 * 0x11
    }
}

/// One worker's open transactions, and the statuses of those that have ended lately.
#[derive(Default)]
pub struct Table<H> {
    open: FxHashMap<TxnId, Open<H>>,
    observed_bytes: usize,
    max_observed_bytes: usize,
    max_open: usize,
    /// How much of each [`Resource`] each project holds.
    shares: FxHashMap<Tenant, [usize; 2]>,
    /// What was held for transactions that had to give way, until [`Table::expire`] hands it over.
    loose: Vec<H>,
    /// Each status is there twice, so that a flipped bit makes it unknown, and never another one.
    newer_statuses: FxHashMap<TxnId, u8>,
    older_statuses: FxHashMap<TxnId, u8>,
}

impl<H: Default> Table<H> {
    /// The table of one of so many workers.
    pub fn new(workers: usize) -> Table<H> {
        Table::with_limits(workers, |usual| usual)
    }

    /// The same for a node whose limits are `scaled` to its memory.
    pub fn with_limits(workers: usize, scaled: impl Fn(usize) -> usize) -> Table<H> {
        let max_observed_bytes = (scaled(OBSERVED_BYTES_OF_NODE) / workers).max(MIN_OBSERVED_BYTES);
        Table {
            max_observed_bytes,
            max_open: MAX_OPEN.min(scaled(MAX_OPEN_OF_NODE) / workers.min(8)),
            ..Table::default()
        }
    }

    /// Opens a transaction. It never refuses, because a table can fill with transactions that nobody will end: their
    /// clients have hung up before they learnt the ids.
    pub fn begin(&mut self, id: TxnId, tenant: Tenant, now: Instant) -> &mut Open<H> {
        if self.open.len() >= self.max_open
            && let Some((tenant, held)) = self.largest_share(Resource::Places)
        {
            self.make_room(Resource::Places, tenant, held);
        }
        let (group, spans, is_provisional, held, reads) = Default::default();
        let open = Open { tenant, begun: now, used: now, group, spans, is_provisional, held, reads };
        self.observed_bytes += open.reads.memory();
        let share = self.shares.entry(tenant).or_default();
        *share = [share[0] + 1, share[1] + open.reads.memory()];
        self.open.entry(id).insert_entry(open).into_mut()
    }

    /// The project that holds most of a resource, and how much that is.
    fn largest_share(&self, resource: Resource) -> Option<(Tenant, usize)> {
        let shares = self.shares.iter().map(|(&tenant, share)| (tenant, share[resource as usize]));
        shares.max_by_key(|&(_, held)| held)
    }

    /// Abandons the idlest transactions of a project that has `held` so much, until it holds an eighth less.
    fn make_room(&mut self, resource: Resource, tenant: Tenant, held: usize) {
        let theirs = self.open.iter().filter(|(_, open)| open.tenant == tenant && resource.held_by(open) > 0);
        let mut theirs: Vec<_> = theirs.map(|(&id, open)| (open.used, id)).collect();
        theirs.sort_unstable_by_key(|&(used, _)| used);
        let mut freed = 0;
        for (_, id) in theirs {
            let open = self.abandon(id).expect("it was just seen to be open");
            freed += resource.held_by(&open);
            self.loose.extend(open.group.map(|_| open.held));
            if freed > held / 8 {
                break;
            }
        }
    }

    /// How many transactions are open.
    pub fn count_open(&self) -> usize {
        self.open.len()
    }

    /// Finds an open transaction, which counts as using it.
    pub fn touch(&mut self, id: TxnId, now: Instant) -> Option<&mut Open<H>> {
        let open = self.open.get_mut(&id)?;
        open.used = now;
        Some(open)
    }

    /// Adds to what an open transaction has read. The outer error says that the table has no room, and the inner
    /// one that the transaction has read too much. After either, the read must not be shown.
    pub fn observe(&mut self, id: TxnId, observed: Reads) -> Result<Result<(), Invalid>, Full> {
        let Some(tenant) = self.open.get(&id).map(|open| open.tenant) else { return Ok(Ok(())) };
        let wanted = observed.memory();
        while self.observed_bytes + wanted > self.max_observed_bytes {
            let would_hold = self.shares[&tenant][Resource::ObservedBytes as usize] + wanted;
            let largest = self.largest_share(Resource::ObservedBytes).filter(|&(_, held)| held > would_hold);
            let (other, held) = largest.ok_or(Full)?;
            self.make_room(Resource::ObservedBytes, other, held);
        }
        let open = self.open.get_mut(&id).expect("only other projects give way");
        let before = open.reads.memory();
        let merged = open.reads.merge(observed);
        let share = &mut self.shares.entry(tenant).or_default()[Resource::ObservedBytes as usize];
        for bytes in [&mut self.observed_bytes, share] {
            *bytes = *bytes + open.reads.memory() - before;
        }
        Ok(merged)
    }

    /// Ends a transaction, if it is open. The caller lets go of its snapshot.
    pub fn close(&mut self, id: TxnId, status: TxnStatus) -> Option<Open<H>> {
        let open = self.open.remove(&id)?;
        self.observed_bytes -= open.reads.memory();
        let share = self.shares.entry(open.tenant).or_default();
        *share = [share[0] - 1, share[1] - open.reads.memory()];
        if share[Resource::Places as usize] == 0 {
            self.shares.remove(&open.tenant);
        }
        self.record(id, status);
        Some(open)
    }

    /// Ends a transaction behind its client's back.
    fn abandon(&mut self, id: TxnId) -> Option<Open<H>> {
        let open = self.close(id, TxnStatus::Abandoned)?;
        if open.is_provisional && open.group.is_some() && !open.is_checked() {
            self.newer_statuses.insert(id, LAPSED);
        }
        Some(open)
    }

    /// Whether a transaction has expired or has given way, with provisional reads that nobody has checked.
    pub fn has_lapsed(&self, id: TxnId) -> bool {
        self.kept(id) == Some(LAPSED)
    }

    fn kept(&self, id: TxnId) -> Option<u8> {
        self.newer_statuses.get(&id).or_else(|| self.older_statuses.get(&id)).copied()
    }

    /// Remembers how a transaction has ended.
    pub fn record(&mut self, id: TxnId, status: TxnStatus) {
        if self.newer_statuses.len() >= MIN_STATUSES {
            mem::swap(&mut self.newer_statuses, &mut self.older_statuses);
            self.newer_statuses.clear();
        }
        self.newer_statuses.insert(id, status.doubled());
    }

    /// How a transaction has ended, if that is remembered.
    pub fn status(&self, id: TxnId) -> Option<TxnStatus> {
        use TxnStatus::{Abandoned, Committed, Refused, RolledBack, Sent, Unconfirmed};
        let kept = self.kept(id).map(|it| if it == LAPSED { Abandoned.doubled() } else { it })?;
        [Sent, Committed, Refused, Abandoned, RolledBack, Unconfirmed]
            .into_iter()
            .find(|status| status.doubled() == kept)
    }

    /// Abandons what is too old or too idle, and returns what was held for it.
    pub fn expire(&mut self, now: Instant) -> Vec<H> {
        let is_over = |open: &Open<H>| now.0 > (open.begun.0 + LIFETIME).min(open.used.0 + IDLE);
        let over: Vec<TxnId> =
            self.open.iter().filter(|(_, open)| is_over(open)).map(|(&id, _)| id).collect();
        let mut loose = mem::take(&mut self.loose);
        loose.extend(over.into_iter().filter_map(|id| Some(self.abandon(id)?.held)));
        loose
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As large as what a node holds for a transaction in its table, and beside it. `api` asserts both.
    type Held = [u64; 6];
    const LOCK_BYTES: usize = 56;
    type Table = super::Table<Held>;

    fn id(number: usize) -> TxnId {
        TxnId((number as u128).to_le_bytes())
    }

    #[test]
    fn use_postpones_idleness_but_not_old_age() {
        let mut table = Table::new(1);
        table.begin(id(1), Tenant(1), Instant(0));
        table.begin(id(2), Tenant(1), Instant(0));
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
        (0..MAX_OPEN).for_each(|number| _ = table.begin(id(number), Tenant(1), Instant(0)));
        for number in 0..=2 * MIN_STATUSES {
            assert!(table.close(id(number), TxnStatus::Committed).is_some());
            table.begin(id(MAX_OPEN + number), Tenant(1), Instant(0));
        }
        assert_eq!(table.status(id(MIN_STATUSES - 1)), None);
        assert_eq!(table.status(id(MIN_STATUSES)), Some(TxnStatus::Committed));
    }

    #[test]
    fn a_transaction_that_expires_with_provisional_reads_has_lapsed() {
        let mut table = Table::new(1);
        for (number, is_provisional, has_read) in [(0, true, true), (1, true, false), (2, false, true)] {
            let open = table.begin(id(number), Tenant(1), Instant(0));
            (open.is_provisional, open.group) = (is_provisional, has_read.then_some(GroupId([1; 16])));
        }
        table.expire(Instant(IDLE + 1));
        assert_eq!([0, 1, 2].map(|it| table.has_lapsed(id(it))), [true, false, false]);
        assert_eq!(table.status(id(0)), Some(TxnStatus::Abandoned));
    }

    /// Bug 821.
    #[test]
    fn a_status_that_has_changed_is_unknown() {
        let mut table = Table::new(1);
        for bit in 0..8 {
            table.record(id(1), TxnStatus::Committed);
            *table.newer_statuses.get_mut(&id(1)).unwrap() ^= 1 << bit;
            assert_eq!(table.status(id(1)), None);
        }
    }

    /// Bug 548. This is the figure in `docs/operations.md`.
    #[test]
    fn the_tables_of_eight_workers_take_96_mib() {
        let mut table = Table::new(8);
        for number in 0..4 * MIN_STATUSES {
            table.begin(id(number), Tenant(1), Instant(number as u64));
        }
        // A map has eight places for seven entries, and a byte more for each place.
        let map = |capacity: usize, entry: usize| capacity * 8 / 7 * (size_of::<TxnId>() + entry + 1);
        let bytes = map(table.open.capacity(), size_of::<Open<Held>>())
            + table.open.len() * LOCK_BYTES
            + map(table.newer_statuses.capacity().max(table.older_statuses.capacity()), 1) * 2;
        assert!(8 * bytes <= 96 << 20, "each table takes {bytes} bytes");
    }

    #[test]
    fn transactions_that_nobody_ends_give_way_to_their_projects_new_ones() {
        let mut table = Table::new(1);
        (0..=MAX_OPEN).for_each(|number| _ = table.begin(id(number), Tenant(1), Instant(number as u64)));
        assert!(table.open.len() <= MAX_OPEN && table.touch(id(MAX_OPEN), Instant(0)).is_some());
        assert_eq!(
            [0, MAX_OPEN - 1].map(|number| table.status(id(number))),
            [Some(TxnStatus::Abandoned), None]
        );
    }

    #[test]
    fn a_project_that_fills_the_table_gives_way_to_the_others() {
        let (mut table, modest, greedy) = (Table::new(1), Tenant(1), Tenant(2));
        table.begin(id(0), modest, Instant(0));
        (1..MAX_OPEN).for_each(|number| _ = table.begin(id(number), greedy, Instant(number as u64)));
        table.begin(id(MAX_OPEN), modest, Instant(0));
        assert_eq!(
            [0, 1, MAX_OPEN - 1].map(|number| table.status(id(number))),
            [None, Some(TxnStatus::Abandoned), None]
        );
    }
}
