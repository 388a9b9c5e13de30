//! Making the changes again that the log has and the last checkpoint lacks.
//!
//! Entries are executed a second time, with nothing cached. Groups do not depend on each other, so they are divided
//! among threads, which mostly wait for the disk.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use quorate_protocol::{Entry, GroupId, Partition, Slot};

use crate::damage::mark::{self, During};
use crate::diverged::Unrepeated;
use crate::engine::layout;
use crate::group::{apply, undo};
use crate::maintenance::indexer;
use crate::parts::Parts;
use crate::transfer::install;
use crate::vote_log::Cut;
use crate::vote_log::record::{Applied, Logged, Position};
use crate::vote_log::recover::{self, BadBlocks, Ending};
use crate::{Error, Reach, Result};

const THREADS: usize = 16;
/// The log is read this far ahead of what has been executed.
const WAVE_BYTES: u64 = 32 << 20;

/// What a replay found.
pub struct Replayed {
    pub ending: Ending,
    /// The groups in which an entry or a page could not be executed. Their later ones were left out, but their
    /// promises and votes were not.
    pub failed: BTreeMap<GroupId, Error>,
    /// The entries that had another result than the first time.
    pub unrepeated: Unrepeated,
}

/// A record that concerns one group, with its position, and with the entry that was logged for it, if any was.
type Step = (GroupId, Logged, Position, Option<Entry>);

/// Replays the log from the cut of the checkpoint that `parts` was loaded from. If bad blocks are skipped, it goes on
/// past a gap with every record that can be read.
pub fn replay(parts: &Parts, cut: Cut, bad_blocks: BadBlocks) -> Result<Replayed> {
    let (mut lanes, failed) = (<[Vec<Step>; THREADS]>::default(), Mutex::default());
    let unrepeated = Unrepeated::default();
    let (mut wave_start, mut entry) = (cut.position, None);
    indexer::share_stored_catalog(parts)?;
    let mut take = |record: Logged, at: Position| {
        if at.0 - wave_start > WAVE_BYTES || matches!(record, Logged::Forget(_)) {
            run(parts, &mut lanes, &failed, &unrepeated)?;
            wave_start = at.0;
        }
        let partition = match record {
            Logged::AcceptorState(group, _)
            | Logged::Vote(group, _)
            | Logged::Page(group, _)
            | Logged::Damaged(group, _)
            | Logged::Applied(Applied { group, .. }) => {
                // The record that followed an entry may be missing from a log that has gaps.
                let is_its =
                    |&(of, _): &(Position, Entry)| matches!(&record, Logged::Applied(it) if it.entry == of);
                let entry = entry.take().filter(is_its).map(|(_, entry)| entry);
                lanes[usize::from(group.0[15]) % THREADS].push((group, record, at, entry));
                return Ok(());
            }
            Logged::Entry(_, _, chosen) => {
                entry = Some((at, chosen));
                return Ok(());
            }
            Logged::Forget(shard) => {
                failed.lock().retain(|group: &GroupId, _| group.shard(parts.format.shards) != shard);
                unrepeated.note_gone(|group| group.shard(parts.format.shards) == shard);
                shard.partition(parts.format.partitions)
            }
            Logged::Replica(shard, _)
            | Logged::ReplicaWithVoid(shard, _)
            | Logged::ReplicaWithFloors(shard, _)
            | Logged::ReplicaWithCensus(shard, _)
            | Logged::ReplicaWithReserve(shard, ..) => shard.partition(parts.format.partitions),
            Logged::Stop(group, _) => parts.partition_of(group),
            Logged::Stamp(partition, _) | Logged::FloorLimit(partition, _) => partition,
            Logged::NodeValue(..) => Partition(0),
        };
        parts.memory(partition).perform(&record, at);
        // Some entries may see a catalog a little early. That only gives a new group its indexes sooner.
        if matches!(&record, Logged::NodeValue(key, _) if key == layout::CATALOG) {
            indexer::share_stored_catalog(parts)?;
        }
        Ok(())
    };
    let ending = recover::read_from(&parts.log.segments, cut, bad_blocks, &mut take)?;
    if bad_blocks == BadBlocks::Skip && ending.gap.is_some() {
        recover::read_remains(&parts.log.segments, cut.salt, ending.position, |record, at| match record {
            // A page may be missing from a state, and so may the repair that ended a stop.
            Logged::Page(_, page) if page.from.is_some() || page.next.is_some() => Ok(()),
            Logged::Stop(_, None) => Ok(()),
            record => take(record, at),
        })?;
    }
    run(parts, &mut lanes, &failed, &unrepeated)?;
    unrepeated.stop_groups(parts);
    Ok(Replayed { ending, failed: failed.into_inner(), unrepeated })
}

/// Empties the lanes, each in order and on a thread of its own.
fn run(
    parts: &Parts,
    lanes: &mut [Vec<Step>],
    failed: &Mutex<BTreeMap<GroupId, Error>>,
    unrepeated: &Unrepeated,
) -> Result<()> {
    let take_step = |(group, record, at, entry): Step| {
        let result = match record {
            Logged::Applied(_) | Logged::Page(..) if failed.lock().contains_key(&group) => Ok(()),
            Logged::Applied(applied) => apply::replay(parts, applied, at, entry)
                .map(|differing| unrepeated.note(group, applied.slot, differing)),
            Logged::Page(_, page) => install::replay(parts, group, &page)
                .inspect(|()| unrepeated.note_gone(|it| it == group && page.next.is_none())),
            Logged::Damaged(_, false) => mark::mark(parts, group, During::Replay),
            Logged::Damaged(_, true) => mark::mark_for_good(parts, group, During::Replay),
            Logged::AcceptorState(_, state) if state.confirmed.slot > Slot(0) => {
                parts.memory_of(group).perform(&record, at);
                // Steps that cannot be deleted now only take some room.
                while undo::clear(parts, group, state.confirmed, Reach::Disk).unwrap_or(false) {}
                Ok(())
            }
            other => return parts.memory_of(group).perform(&other, at),
        };
        if let Err(error) = result {
            failed.lock().insert(group, error);
        }
    };
    std::thread::scope(|scope| {
        for lane in lanes.iter_mut().filter(|lane| !lane.is_empty()) {
            let thread = std::thread::Builder::new().name("store-replay".into());
            thread.spawn_scoped(scope, || lane.drain(..).for_each(take_step))?;
        }
        Ok(())
    })
}
