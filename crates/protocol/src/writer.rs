//! Records on their way to the disk, and what waits for them to get there.

use std::collections::VecDeque;
use std::time::Duration;

use crate::rules::Rule;
use crate::{
    Ballot, Batch, Entry, Forwarded, GroupId, Instant, Lane, ListGroups, Message, NodeId, Record, RegionSet,
    Seq, Shard, Slot, Stamp,
};

/// Something that may happen only once all earlier writes are durable.
#[derive(Clone, Debug)]
pub(crate) enum AfterSync {
    Vote(OwnVote),
    /// The peers other than the candidate are told of this promise.
    Promise(GroupId, Ballot),
    Send(Lane, NodeId, Message),
    /// The scan for that peer's summary may begin.
    Summarize(Shard, NodeId, ListGroups, Option<Box<crate::Sketch>>),
    /// The recovery attempt with this token has ended.
    Reinstate(Shard, u64),
}

impl AfterSync {
    fn proposal(&self) -> Option<(GroupId, Slot)> {
        match *self {
            AfterSync::Vote(OwnVote { group, slot, request: Some(_), .. }) => Some((group, slot)),
            _ => None,
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct OwnVote {
    pub group: GroupId,
    pub slot: Slot,
    pub ballot: Ballot,
    /// How far the leader knew the log to be decided, when it asked for this vote.
    pub decided: Slot,
    pub cast: Instant,
    /// If this replica leads: the entry, and the replicas whose votes it asks for.
    pub request: Option<(Entry, RegionSet)>,
    /// The one among those that need not be sent the entry.
    pub forwarder: Option<Box<(NodeId, Forwarded)>>,
}

#[derive(Clone, Debug)]
pub(crate) struct Writer {
    life: u64,
    /// The batch that is being filled.
    open: Seq,
    records: Vec<Record>,
    synced: Seq,
    /// Each batch that somebody waits for, and since when.
    awaited: VecDeque<(Seq, Instant)>,
    waiting: VecDeque<(Seq, AfterSync)>,
    /// How many proposals have been put there.
    proposals: u64,
}

impl Writer {
    /// The first batch is written even if it is empty, to put `life` on the disk.
    pub fn new(life: u64, synced: Seq, now: Instant) -> Writer {
        let open = Seq(synced.0 + 1);
        Writer {
            life,
            open,
            records: Vec::new(),
            synced,
            awaited: [(open, now)].into(),
            waiting: VecDeque::new(),
            proposals: 0,
        }
    }

    /// The open batch puts a replica in good standing, which the freshness counter is to know.
    pub fn note_good_standing(&mut self) {
        self.life |= Stamp::HAS_SERVED;
    }

    pub fn open(&self) -> Seq {
        self.open
    }

    pub fn synced(&self) -> Seq {
        self.synced
    }

    pub fn write(&mut self, now: Instant, record: Record) {
        self.records.push(record);
        self.flush(now);
    }

    /// Adds a record that nobody waits for. It goes with the next batch.
    pub fn write_lazily(&mut self, record: Record) {
        self.records.push(record);
    }

    /// Makes a batch of the lazy records, if there are any.
    pub fn flush(&mut self, now: Instant) {
        if !self.records.is_empty() {
            self.demand_batch(now);
        }
    }

    /// Makes a batch, even if it has no records.
    pub fn demand_batch(&mut self, now: Instant) {
        if !self.has_batch() {
            self.awaited.push_back((self.open, now));
        }
    }

    pub fn has_batch(&self) -> bool {
        self.awaited.back().is_some_and(|&(seq, _)| seq == self.open)
    }

    pub fn take_batch(&mut self) -> Option<Batch> {
        if !self.has_batch() {
            return None;
        }
        let stamp = Stamp { life: self.life, seq: self.open };
        self.open.0 += 1;
        // The next batch is likely to be of much the same size.
        let next = Vec::with_capacity(self.records.len().min(1024));
        Some(Batch { records: std::mem::replace(&mut self.records, next), stamp })
    }

    pub fn after_sync(&mut self, action: AfterSync) {
        let last = self.awaited.back().filter(|_| !Rule::SendAfterSync.is_off());
        self.proposals += u64::from(action.proposal().is_some());
        self.waiting.push_back((last.map_or(self.synced, |&(seq, _)| seq), action));
    }

    /// The proposals that wait for the disk, other than the first `known` of this process. It raises that to all.
    pub fn proposals_beyond(&self, known: &mut u64) -> impl Iterator<Item = (GroupId, Slot)> + use<'_> {
        let news = self.proposals - std::mem::replace(known, self.proposals);
        self.waiting.iter().rev().filter_map(|(_, action)| action.proposal()).take(news as usize)
    }

    /// Drops the waiting messages about a shard that is being deleted. By the time that they left, the disk
    /// would no longer bear them out.
    pub fn withdraw(&mut self, shard: Shard, shards: u16) {
        self.waiting.retain(|(_, action)| match action {
            AfterSync::Send(_, _, Message::Group(group, _)) => group.shard(shards) != shard,
            AfterSync::Send(_, _, Message::Shard(about, _)) | AfterSync::Summarize(about, ..) => {
                *about != shard
            }
            _ => true,
        });
    }

    pub fn on_synced(&mut self, seq: Seq) {
        assert!(seq < self.open, "synced a batch that was never taken");
        self.synced = self.synced.max(seq);
        while self.awaited.pop_front_if(|(awaited, _)| *awaited <= seq).is_some() {}
    }

    pub fn next_due(&mut self) -> Option<AfterSync> {
        self.waiting.pop_front_if(|(seq, _)| *seq <= self.synced).map(|(_, action)| action)
    }

    /// How long the oldest write has been waiting for the disk.
    pub fn delay(&self, now: Instant) -> Duration {
        self.awaited.front().map_or(Duration::ZERO, |&(_, since)| now.since(since))
    }
}
