//! The protocol's batches: promises, votes, and what a node keeps about its replicas.

use std::time::Duration;

use quorate_protocol::{Batch, GroupId, Partition, Record, Shard, Slot};

use super::undo;
use crate::Reach;
use crate::memory::Memory;
use crate::memory::change_set::{GroupChanges, ShardChanges};
use crate::memory::metadata::LoggedVote;
use crate::memory::usage::Class;
use crate::parts::Parts;
use crate::vote_log::record::{Logged, Position};

/// Logs a batch and makes it visible. It never waits for the disk.
pub fn append(parts: &Parts, partition: Partition, batch: Batch) {
    let forgets = batch.records.iter().any(|record| matches!(record, Record::Forget(_)));
    let (mut records, mut bytes) = (Vec::with_capacity(batch.records.len() + 1), 0);
    let (mut memory, mut to_clear) = (parts.memory(partition), Vec::new());
    for record in batch.records {
        records.push(match record {
            Record::AcceptorState(group, state) => {
                bytes += size_of::<GroupChanges>() as i64
                    * i64::from(memory.active.find(memory.shard_of(group), group).0.is_none());
                let may_be_cleared =
                    memory.with_record(group, |it| undo::may_be_cleared(it, state.confirmed));
                if may_be_cleared.unwrap_or(state.confirmed.slot > Slot(0)) {
                    to_clear.push((group, state.confirmed));
                }
                Logged::AcceptorState(group, state)
            }
            Record::Vote(group, vote) => {
                // The slot was applied before this batch was taken. So the log has its entry already, and the same
                // sync saves a head that stands in for the vote, unless this batch deletes that head.
                let applied = memory.with_record(group, |record| record.state.head.applied);
                if applied.is_some_and(|applied| vote.slot <= applied) && !forgets {
                    continue;
                }
                Logged::Vote(group, vote)
            }
            // It needs no record, because opening the store drops the votes of applied slots anyway.
            Record::Unvote(group, slot) if !forgets => {
                memory.metadata.drop_votes_through(group, slot);
                continue;
            }
            Record::Unvote(..) => continue,
            Record::Replica(shard, replica) => match (replica.void, replica.floors) {
                (void, floors) if replica.reserve > 0 => {
                    let (census, reserve) = (replica.census.clone(), replica.reserve);
                    Logged::ReplicaWithReserve(shard, Box::new((*replica, void, floors, census)), reserve)
                }
                (void, floors) if !replica.census.is_unused() => {
                    let census = replica.census.clone();
                    Logged::ReplicaWithCensus(shard, Box::new((*replica, void, floors, census)))
                }
                (void, floors) if floors.are_unused() => {
                    Logged::ReplicaWithVoid(shard, Box::new((*replica, void)))
                }
                (void, floors) => Logged::ReplicaWithFloors(shard, Box::new((*replica, void, floors))),
            },
            Record::Stop(group, stop) => {
                // A restart would execute the log again, and might not bring back the copy that is to be kept aside.
                if stop.is_some() {
                    parts.usage.request_checkpoint();
                }
                Logged::Stop(group, stop)
            }
            Record::Forget(shard) => Logged::Forget(shard),
            Record::FloorLimit(limit) => Logged::FloorLimit(partition, limit),
        });
    }
    records.push(Logged::Stamp(partition, batch.stamp));
    parts.log.append(partition, &mut records, |record, at| memory.perform(record, at));
    parts.usage.add(Class::Ordinary, bytes, Duration::ZERO);
    if forgets {
        parts.usage.request_checkpoint();
    }
    *parts.partitions[partition.index()].unsynced_stamp.lock() = Some(batch.stamp);
    drop(memory);
    for (group, confirmed) in to_clear {
        if !matches!(undo::clear(parts, group, confirmed, Reach::Memory), Ok(false)) {
            parts.indexer.want_cleared(parts, group, confirmed);
        }
    }
}

impl Memory {
    /// Makes the change that a record stands for, when it is logged or replayed. Records that change a group's rows
    /// are not handled here, because they have to be executed.
    pub fn perform(&mut self, record: &Logged, position: Position) {
        match record {
            &Logged::AcceptorState(group, state) => {
                self.metadata.drop_votes_after(group, state.highest);
                self.active.touch(self.shard_of(group), group).acceptor_state = Some(state);
                match state.decided {
                    Some(_) => self.metadata.left_behind.insert(group),
                    None => self.metadata.left_behind.remove(&group),
                };
                if let Some(mut cached) = self.cache.peek_mut(&group) {
                    cached.acceptor_state = Some(state);
                }
            }
            Logged::Vote(group, vote) => {
                self.metadata.add_vote(*group, LoggedVote { position, vote: vote.clone() })
            }
            Logged::Replica(shard, replica) => {
                drop(self.metadata.replicas.insert(*shard, (**replica).clone()))
            }
            Logged::ReplicaWithVoid(shard, both) => {
                let replica = quorate_protocol::ReplicaRecord { void: both.1, ..both.0.clone() };
                self.metadata.replicas.insert(*shard, replica);
            }
            Logged::ReplicaWithFloors(shard, all) => {
                let replica = quorate_protocol::ReplicaRecord { void: all.1, floors: all.2, ..all.0.clone() };
                self.metadata.replicas.insert(*shard, replica);
            }
            Logged::ReplicaWithCensus(shard, all) => {
                let (replica, void, floors, census) = (**all).clone();
                self.metadata
                    .replicas
                    .insert(*shard, quorate_protocol::ReplicaRecord { void, floors, census, ..replica });
            }
            &Logged::ReplicaWithReserve(shard, ref all, reserve) => {
                let (replica, void, floors, census) = (**all).clone();
                let replica = quorate_protocol::ReplicaRecord { void, floors, census, reserve, ..replica };
                self.metadata.replicas.insert(shard, replica);
            }
            Logged::Stop(group, Some(stop)) => drop(self.metadata.stopped.insert(*group, *stop)),
            Logged::Stop(group, None) => drop(self.metadata.stopped.remove(group)),
            Logged::Forget(shard) => self.forget(*shard),
            Logged::FloorLimit(_, limit) => self.metadata.floor_limit = *limit,
            Logged::Stamp(_, stamp) => self.metadata.stamp = *stamp,
            Logged::NodeValue(key, value) => {
                drop(self.metadata.node_values.insert(key.clone(), value.clone()))
            }
            Logged::Entry(..) | Logged::Applied(_) | Logged::Page(..) | Logged::Damaged(..) => {
                unreachable!("these are executed")
            }
        }
    }

    /// Deletes a shard, which may be acquired again at once. Its stopped groups are kept aside by the next
    /// checkpoint. Until that is durable, a restart finds them in the tables and the log, and captures them again.
    fn forget(&mut self, shard: Shard) {
        let (first, last) = shard.bounds(self.shards());
        let is_gone = |group: &GroupId| (first..=last).contains(group);
        let stopped = Vec::from_iter(self.metadata.stopped.extract_if(first..=last, |_, _| true));
        for (group, _) in stopped {
            let captured = self.capture(group, false);
            self.active.to_keep_aside.push(captured);
        }
        self.metadata.replicas.remove(&shard);
        self.moved.remove(&shard);
        self.metadata.votes.retain(|group, _| !is_gone(group));
        self.metadata.damaged.retain(|group, _| !is_gone(group));
        self.metadata.left_behind.retain(|group| !is_gone(group));
        self.metadata.unfinished.retain(|group| !is_gone(group));
        self.metadata.pending.retain(|group, _| !is_gone(group));
        self.metadata.staged.retain(|group, _| !is_gone(group));
        self.active.shards.insert(shard, ShardChanges { is_cleared: true, ..ShardChanges::default() });
        self.cache.retain(|group, _| !is_gone(group));
        self.listings.forget(is_gone);
        self.windows.forget(is_gone);
        self.locked.iter_mut().for_each(|(group, is_forgotten)| *is_forgotten |= is_gone(group));
    }
}
