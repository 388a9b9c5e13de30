//! The snapshots that open transactions and unfinished queries read from.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use quorate_admission::Memory;
use quorate_protocol::{GroupId, Tenant, Turn};
use quorate_storage::View;
use rustc_hash::FxHashMap;

/// The memory for snapshots, and for the views that the store makes at a node without a majority. A worker gets its part of
/// what those leave, but an eighth at least. Beyond that some are dropped, so that abandoned transactions keep no new ones out.
const BYTES_OF_NODE: usize = 192 << 20;
/// The most that one snapshot keeps for itself: its group's record of up to 3 KB, and its place in the table.
pub const SNAPSHOT_BYTES: usize = 4 << 10;

/// The snapshots of one worker's groups.
pub struct Snapshots {
    kept: FxHashMap<u64, Snapshot>,
    parts: usize,
    memory: Memory,
    /// What the views take that the store has made, in the whole node.
    made_bytes: Arc<AtomicU64>,
}

/// Whom a snapshot is kept for.
#[derive(Clone, Copy, PartialEq)]
pub enum Reader {
    Transaction,
    /// A query that has more batches to come.
    Query,
    /// A query whose last batch from this snapshot has been sent. That reply may be lost, and asked for again.
    FinishedQuery,
}

impl Reader {
    /// For how long the snapshot is kept in all, and after its last use.
    fn life(self) -> [Duration; 2] {
        match self {
            // This is Datastore's limit. A transaction may be busy in other groups, and its home ends it if it is idle.
            Reader::Transaction => [270, 270],
            // A client asks for the next batch only when its caller has dealt with a thousand results.
            Reader::Query => [3600, 600],
            Reader::FinishedQuery => [3600, 60],
        }
        .map(Duration::from_secs)
    }
}

pub struct Snapshot {
    reader: Reader,
    view: View,
    /// As in [`quorate_entity::Reply::holds_until`].
    holds_until: u64,
    tenant: Tenant,
    taken: Instant,
    used: Instant,
    /// The turn in which its transaction has read, if it has waited for one.
    turn: Option<Turn>,
}

impl Snapshots {
    /// For one of so many workers.
    pub fn new(workers: usize, memory: Memory, made_bytes: Arc<AtomicU64>) -> Snapshots {
        Snapshots { kept: FxHashMap::default(), parts: workers.min(8), memory, made_bytes }
    }

    fn most(&self) -> usize {
        let left = BYTES_OF_NODE.saturating_sub(self.made_bytes.load(Relaxed) as usize);
        self.memory.part_of(left) / SNAPSHOT_BYTES / self.parts
    }

    /// Drops snapshots until the rest fit in this worker's part, with so many more.
    pub fn make_room(&mut self, more: usize) {
        while self.kept.len() > self.most().saturating_sub(more) {
            for number in to_drop(self.kept.iter().map(|(&number, it)| (number, it.tenant, it.used))) {
                self.kept.remove(&number);
            }
        }
    }

    /// Keeps a view. Numbers are random, so that one from before a restart finds nothing.
    pub fn keep(
        &mut self,
        (view, holds_until): (View, u64),
        tenant: Tenant,
        reader: Reader,
        turn: Option<Turn>,
    ) -> u64 {
        let (number, now, view) = (rand::random(), Instant::now(), view.only_for_reading());
        self.make_room(1);
        self.kept.insert(number, Snapshot { reader, view, holds_until, tenant, taken: now, used: now, turn });
        number
    }

    /// The view with that number and the time until which it holds, if it is still kept and shows that group. This counts as a use of it.
    pub fn view(&mut self, number: u64, group: GroupId) -> Option<(View, u64)> {
        let snapshot = self.kept.get_mut(&number).filter(|snapshot| snapshot.view.group() == group)?;
        snapshot.used = Instant::now();
        Some((snapshot.view.clone(), snapshot.holds_until))
    }

    /// Takes note of whether a read of the snapshot has left something to ask for. That means nothing to a transaction's.
    pub fn note_batch(&mut self, number: u64, is_unfinished: bool) {
        if let Some(snapshot) = self.kept.get_mut(&number).filter(|it| it.reader != Reader::Transaction) {
            snapshot.reader = if is_unfinished { Reader::Query } else { Reader::FinishedQuery };
        }
    }

    /// Takes note that a snapshot's reader has no more use for it. A transaction's is dropped. A query's stays a little
    /// longer, since the reply that has taken the query elsewhere may be lost.
    /// Returns the turn that the transaction has no more use for either.
    pub fn release(&mut self, number: u64) -> Option<(GroupId, Turn)> {
        let it = self.kept.get_mut(&number)?;
        if it.reader != Reader::Transaction {
            (it.reader, it.used) = (Reader::FinishedQuery, Instant::now());
            return None;
        }
        self.kept.remove(&number).and_then(|it| Some((it.view.group(), it.turn?)))
    }

    /// Drops a snapshot, and returns whether it was still kept.
    pub fn take(&mut self, number: u64) -> bool {
        self.kept.remove(&number).is_some()
    }

    /// Drops all snapshots of some groups.
    pub fn remove_groups(&mut self, is_gone: impl Fn(GroupId) -> bool) {
        self.kept.retain(|_, it| !is_gone(it.view.group()));
    }

    /// Takes out all snapshots of some groups, for another worker to [adopt](Snapshots::adopt).
    pub fn take_groups(&mut self, is_leaving: impl Fn(GroupId) -> bool) -> Vec<(u64, Snapshot)> {
        self.kept.extract_if(|_, it| is_leaving(it.view.group())).collect()
    }

    /// Keeps another worker's snapshots under their numbers.
    pub fn adopt(&mut self, snapshots: Vec<(u64, Snapshot)>) {
        self.kept.extend(snapshots);
    }

    /// How much of this worker's part is in use.
    pub fn fullness(&self) -> f64 {
        self.kept.len() as f64 / self.most().max(1) as f64
    }

    /// Drops the snapshots that are too old, and those whose memory the store wants back.
    pub fn expire(&mut self, now: Instant) {
        self.kept.retain(|_, it| {
            let [max_age, max_idle] = it.reader.life();
            now <= it.taken + max_age && now <= it.used + max_idle && !it.view.is_burden()
        });
    }
}

/// Chooses a quarter of the snapshots to drop. Each comes from the project that then holds most, and is
/// the one that it has not used for longest.
fn to_drop(snapshots: impl Iterator<Item = (u64, Tenant, Instant)>) -> Vec<u64> {
    let mut snapshots: Vec<_> = snapshots.collect();
    snapshots.sort_unstable_by_key(|&(_, _, used)| std::cmp::Reverse(used));
    let mut counts = FxHashMap::<Tenant, usize>::default();
    let rank = |(id, tenant, _)| (*counts.entry(tenant).and_modify(|count| *count += 1).or_default(), id);
    let mut ranked: Vec<(usize, u64)> = snapshots.into_iter().map(rank).collect();
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.iter().rev().take(ranked.len().div_ceil(4)).map(|&(_, id)| id).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 548. This is the figure in `docs/operations.md`. A table may be half empty.
    #[test]
    fn the_snapshots_of_eight_workers_take_192_mib() {
        let each = 3000 + 2 * size_of::<(u64, Snapshot)>();
        assert!(
            8 * Snapshots::new(8, Memory::AMPLE, Arc::default()).most() * each <= 192 << 20,
            "each takes {each} bytes"
        );
    }

    #[test]
    fn the_project_with_most_snapshots_loses_its_oldest_and_others_keep_theirs() {
        let start = Instant::now();
        let snapshot = |id| (id, Tenant(u64::from(id < 10)), start + Duration::from_secs(id));
        assert_eq!(to_drop((0..100).map(snapshot)), Vec::from_iter(10..35));
    }
}
