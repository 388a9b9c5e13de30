//! A process's writer and its jobs. Time passes between all their steps, so a crash can fall anywhere.

use std::cell::RefCell;

use quorate_protocol::{
    Advance, Ballot, Batch, GroupId, GroupMessage, Head, Host, Items, Job, Message, Record, ShardMessage,
    Slot, Stamp, Vote,
};

use super::{Cue, Local, World};
use crate::disk::{Change, Image, Lent, Mistake};
use crate::names::{Node, group_number};

/// What the writer does next.
pub enum Stage {
    Take,
    Write(Box<Batch>),
    Sync(Box<Batch>),
    RaiseCounter(Box<Batch>),
    Tell(Stamp),
}

impl World {
    pub(super) fn write(&mut self, node: Node, stage: Stage) {
        self.last_busy = self.now();
        let (usual, next) = match stage {
            Stage::Take => match self.call(node, |host, _| host.take_batch()) {
                Some(batch) => (20, Stage::Write(Box::new(batch))),
                None => return self.process(node).writing = false,
            },
            Stage::Write(batch) => {
                self.note(format_args!("{node} writes {batch:?}"));
                if batch.records.iter().any(|record| matches!(record, Record::Vote(..))) {
                    self.cues.push((Cue::Casts, node, None));
                }
                self.machine(node).drive.change(Change::Batch((*batch).clone()));
                (self.setup.pace.sync + self.machine(node).disk_delay, Stage::Sync(batch))
            }
            Stage::Sync(batch) => {
                while self.machine(node).drive.durable.stamp != batch.stamp {
                    self.sync_one(node);
                }
                (20, Stage::RaiseCounter(batch))
            }
            Stage::RaiseCounter(batch) => {
                self.machine(node).counter.raise(batch.stamp);
                batch.records.iter().for_each(|record| self.hold_to(node, record));
                (20, Stage::Tell(batch.stamp))
            }
            Stage::Tell(stamp) => {
                self.process(node).writing = false;
                return self.call(node, |host, now| host.synced(now, stamp.seq));
            }
        };
        self.schedule(node, usual, Local::Writer(next));
    }

    /// A crash between a sync and its raise leaves the counter behind. A node that starts puts that right.
    pub(super) fn catch_counter_up(&mut self, node: Node) {
        let machine = self.machine(node);
        let Image { stamp, groups, .. } = &machine.drive.durable;
        if machine.counter.last().is_some_and(|counter| stamp.is_ahead_of(counter)) {
            machine.counter.raise(*stamp);
            for (id, group) in groups.clone() {
                self.hold_to(node, &Record::AcceptorState(id, group.acceptor));
                group.votes.into_values().for_each(|vote| self.hold_to(node, &Record::Vote(id, vote)));
            }
        }
    }

    /// The mistakes of the copies of a group that this node has kept aside.
    pub fn kept(&self, node: Node, group: GroupId) -> Vec<Mistake> {
        let kept = self.machines[node.index()].drive.kept.iter();
        kept.filter(|(of, _)| *of == group).map(|(_, mistake)| *mistake).collect()
    }

    pub fn pages_installed(&self) -> u64 {
        self.machines.iter().map(|machine| machine.drive.pages_installed).sum()
    }

    /// Once the counter covers a record, the node may act on it, and no older disk may pass for fresh.
    fn hold_to(&mut self, node: Node, record: &Record) {
        match record {
            Record::Vote(group, vote) => self.oracle.voted(node, *group, vote, self.agenda.now),
            Record::AcceptorState(group, acceptor)
                if acceptor.leading && Some(&acceptor.promise) > self.oracle.leaders.get(group) =>
            {
                // An heir relies on the promises that the ballot's first owner got.
                let is_heir_of = |won: &quorate_protocol::Ballot| {
                    quorate_protocol::Ballot { incarnation: won.incarnation, ..acceptor.promise } == *won
                };
                let logged = self.oracle.logs.get(group).map(|log| &log.head.ballot);
                if self.oracle.leaders.get(group).into_iter().chain(logged).any(is_heir_of) {
                    return;
                }
                self.oracle.leaders.insert(*group, acceptor.promise);
                self.check_promised(*group);
            }
            _ => {}
        }
    }

    /// A crash must not take back a vote or a promise that anybody has been told of.
    pub(super) fn check_saved(&self, node: Node, message: &Message) {
        let durable = &self.machines[node.index()].drive.durable;
        let has_vote = |group: &GroupId, slot: Slot, ballot: Ballot| {
            let vote = durable.groups.get(group).and_then(|group| group.votes.get(&slot));
            slot <= durable.applied(*group)
                || vote.is_some_and(|vote| vote.ballot >= ballot)
                || self.oracle.misvoted.contains(&(*group, slot))
        };
        let has_votes =
            |group, votes: &[Vote]| votes.iter().all(|vote| has_vote(group, vote.slot, vote.ballot));
        let is_saved = match message {
            Message::Group(group, GroupMessage::Vote { slot, ballot, .. }) => has_vote(group, *slot, *ballot),
            Message::Group(
                group,
                GroupMessage::Promise { ballot, head: Head { applied, .. }, votes, .. }
                | GroupMessage::PromiseNoting { ballot, head: Head { applied, .. }, votes, .. },
            ) => {
                let promise = durable.groups.get(group).map(|group| group.acceptor.promise);
                promise >= Some(*ballot)
                    && durable.decided(*group) >= *applied
                    && votes.iter().all(|vote| has_vote(group, vote.slot, vote.ballot))
            }
            Message::Shard(_, ShardMessage::Listing { items: Items::Inventory(items), .. }) => {
                items.iter().all(|(group, stored)| has_votes(group, &stored.votes))
            }
            _ => true,
        };
        assert!(is_saved, "durability: {node} has sent what it has not saved: {message:?}");
    }

    fn sync_one(&mut self, node: Node) {
        let change = self.machine(node).drive.sync_one().expect("something is unsynced");
        if let Change::Batch(batch) = change {
            let is_accused =
                batch.records.iter().any(|it| matches!(it, Record::Replica(_, it) if it.has_lost_writes));
            assert!(
                !is_accused || self.machine(node).has_lost_a_disk,
                "disk: {node} takes its true disk for a lost one"
            );
            batch.records.iter().for_each(|record| self.recorded(node, record));
        }
    }

    pub(super) fn sync_all(&mut self, node: Node) {
        (0..self.machine(node).drive.unsynced.len()).for_each(|_| self.sync_one(node));
    }

    /// A disk writes back by itself, at no particular time.
    pub(super) fn sync_some(&mut self, node: Node) {
        if self.setup.pace.outliers.is_some() {
            let unsynced = self.machine(node).drive.unsynced.len();
            (0..self.random.usize(..=unsynced)).for_each(|_| self.sync_one(node));
        }
    }

    pub(super) fn run(&mut self, node: Node, job: Job, asked: u64) {
        self.last_busy = self.now();
        self.note(format_args!("{node} runs {job:?}"));
        let forecasts = self.setup.forecasters.contains(node);
        let drive = &mut self.machine(node).drive;
        let before = drive.unsynced.len();
        let Ok(done) = job.run(&Lent(RefCell::new(drive), forecasts));
        let (changes, misrechecked) =
            (Vec::from_iter(drive.unsynced.range(before..).cloned()), drive.misrechecked.take());
        self.oracle.misapplied.extend(misrechecked);
        for change in changes {
            match change {
                Change::Apply(Advance { group, .. }, _) | Change::Install(group, ..)
                    if self.is_left_behind(node, group) => {}
                Change::Apply(Advance { group, entries, head, .. }, mistake) => {
                    self.oracle.misapplied.extend(mistake.map(|_| group));
                    let end = self.oracle.end(group);
                    self.oracle.applied(node, group, &entries, head);
                    self.changed(node, group, asked);
                    if head.applied > end {
                        self.note(format_args!(
                            "{node} is first to {:?} of group {}",
                            head,
                            group_number(group)
                        ));
                        self.check_durable(group, end);
                        self.cues.push((Cue::Decides, node, Some(group)));
                        if entries.iter().any(|entry| entry.lease_regions.is_some()) {
                            self.cues.push((Cue::ChangesLeaseRegions, node, Some(group)));
                        }
                    }
                }
                Change::Install(group, ..) => {
                    self.changed(node, group, asked);
                    self.cues.push((Cue::Installs, node, Some(group)));
                }
                Change::Batch(_) | Change::Damage(_) | Change::Mend(_) => {
                    unreachable!("no job makes such a change")
                }
            }
        }
        self.schedule(node, self.setup.pace.job, Local::Done(Box::new(done)));
    }

    /// Each process tells its host which groups its disk holds damaged copies of, and which it no longer does.
    pub(super) fn report_damage(&mut self) {
        for node in self.awake().iter() {
            let reported = self.host(node).into_iter().flat_map(Host::damaged_groups);
            for group in Vec::from_iter(reported.filter(|&group| !self.disk(node).is_damaged(group))) {
                self.call(node, |host, now| host.mended(now, group));
            }
            let damaged = self.disk(node).groups.iter().filter(|(_, copy)| copy.is_damaged);
            for group in Vec::from_iter(damaged.map(|(&group, _)| group)) {
                self.call(node, |host, now| host.damaged(now, group));
            }
        }
    }

    fn changed(&mut self, node: Node, group: GroupId, asked: u64) {
        let state = &self.machines[node.index()].drive.visible.groups[&group];
        self.oracle.shows(node, group, &state.rows, state.head);
        let step = self.agenda.step;
        let last = self.process(node).changed.insert(group, step);
        assert!(
            last.is_none_or(|last| last < asked || last == step),
            "disk: {node} changed a group in two jobs at once"
        );
    }
}
