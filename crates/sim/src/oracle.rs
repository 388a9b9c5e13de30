//! Knows what is true, and panics when a node contradicts it.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use quorate_protocol::{Ballot, Entry, GroupId, Head, RegionSet, Slot, Vote};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::disk::{Mistake, WRONG};
use crate::names::{Node, group_number};
use crate::rows::{Keys, Rows, Write, decided};
use crate::world::{Micros, SECOND};

/// A write never applies once a current read that began this long after its deadline has missed it.
const READ_MARGIN: Micros = 3 * SECOND;
/// Nor once one has that began this long after it was proposed. That is the protocol's two seconds, on a slow clock.
const PROPOSAL_MARGIN: Micros = 2 * SECOND + SECOND / 8;

/// A current read, which has missed every write that is not in the log yet.
pub struct Missing {
    pub node: Node,
    pub keys: Keys,
    pub began: Micros,
}

/// A node has closed a time, and has heard of no slot after `last`.
pub struct Closed {
    pub node: Node,
    pub time: u64,
    pub last: Slot,
}

/// A group's log, as the first replica to apply each slot had it.
#[derive(Default)]
pub struct Log {
    /// Each entry, and the lease regions after it.
    pub entries: Vec<(Entry, RegionSet)>,
    pub rows: Rows,
    /// The head after all the entries.
    pub head: Head,
    /// For each slot, when the newest of the writes up to there was sent.
    newest_sent: Vec<Micros>,
    /// The current reads that have been answered.
    reads: Vec<Missing>,
    closed: Vec<Closed>,
    /// The acknowledged writes that the last salvage could give up, each with the time of its acknowledgement.
    given_up: Vec<(Write, Micros)>,
    /// Whether a salvage was ever allowed to give up a part of this log.
    pub was_cut: bool,
}

impl Log {
    pub fn end(&self) -> Slot {
        Slot(self.entries.len() as u64)
    }

    /// A write that a salvage could give up may come back, but only after all that were acknowledged before it was sent.
    fn check_order(&self, write: Write, sent: Micros) {
        let is_given_up = self.given_up.iter().any(|(it, _)| *it == write);
        let mut earlier = self.given_up.iter().filter(|&&(it, at)| is_given_up && it != write && at <= sent);
        if let Some((missing, _)) = earlier.find(|(it, _)| self.rows.outcome(*it).is_none()) {
            panic!("gap: the salvage has kept {write} without {missing}");
        }
    }

    pub fn lease_regions_after(&self, slot: Slot) -> RegionSet {
        slot.0.checked_sub(1).map_or(RegionSet::NONE, |index| self.entries[index as usize].1)
    }
}

#[derive(Default)]
pub struct Oracle {
    /// The groups in which some replica has executed an entry wrongly. No other group may ever be stopped.
    pub misapplied: FxHashSet<GroupId>,
    /// Except these, in which an operator has chosen a copy. The copies that it overrules are compared anew if it is lost.
    pub overruled: FxHashSet<GroupId>,
    /// The groups in which a mistake has become the truth, because an operator has chosen it. No other group may ever give
    /// an answer from a wrong copy.
    adopted: FxHashSet<GroupId>,
    /// The groups of which some copy has been damaged. No other group may ever be lost.
    pub damaged: FxHashSet<GroupId>,
    /// The slots in which a flipped bit has caused a vote. No other vote may be deleted while a message names it.
    pub misvoted: FxHashSet<(GroupId, Slot)>,
    pub logs: BTreeMap<GroupId, Log>,
    /// The highest ballot under which anybody has led each group.
    pub leaders: BTreeMap<GroupId, Ballot>,
    /// Each with the time at which it was first saved.
    proposals: FxHashMap<(GroupId, Slot, Ballot), (Entry, Micros)>,
    /// When each copy of a transaction was sent, and when its deadline passed at the latest.
    lives: FxHashMap<u64, Range<Micros>>,
    /// How much later than that a write may come, because a clock has stood still.
    pub slack: Micros,
    applied_copies: FxHashSet<u64>,
    refused_copies: FxHashSet<u64>,
    /// When each write was first acknowledged.
    acknowledged: FxHashMap<u32, Micros>,
}

impl Oracle {
    /// The last slot that any replica has applied. A client may have seen it there.
    pub fn end(&self, group: GroupId) -> Slot {
        self.logs.get(&group).map_or(Slot(0), Log::end)
    }

    /// A client has sent this copy of a transaction, and waits for it no longer than `life` lasts.
    pub fn sent(&mut self, copy: u64, life: Range<Micros>) {
        self.lives.insert(copy, life);
    }

    pub fn voted(&mut self, node: Node, group: GroupId, vote: &Vote, now: Micros) {
        let Vote { slot, ballot, entry } = vote;
        let (first, _) =
            self.proposals.entry((group, *slot, *ballot)).or_insert_with(|| (entry.clone(), now));
        assert!(
            first == entry,
            "one entry a ballot: {node} voted for a second one in {slot:?} at {ballot:?}"
        );
    }

    pub fn applied(&mut self, node: Node, group: GroupId, entries: &[Entry], head: Head) {
        let log = self.logs.entry(group).or_default();
        for (index, entry) in (head.applied.0 as usize - entries.len()..).zip(entries) {
            let slot = Slot(index as u64 + 1);
            if let Some((first, _)) = log.entries.get(index) {
                let group = group_number(group);
                assert!(
                    first == entry,
                    "agreement: {node} applied another entry in {slot:?} of group {group}"
                );
                continue;
            }
            log.entries
                .push((entry.clone(), entry.lease_regions.unwrap_or(log.lease_regions_after(log.end()))));
            let mut newest_sent = log.newest_sent.last().copied().unwrap_or(0);
            for txn in decided(log.head, entry) {
                let (write, copy) = Write::of(txn);
                assert!(
                    !self.refused_copies.contains(&copy),
                    "refusal: {write} was refused, and then applied"
                );
                self.applied_copies.insert(copy);
                if log.rows.outcome(write).is_none() {
                    let life = self.lives[&copy].start..self.lives[&copy].end + self.slack;
                    assert!(
                        newest_sent <= life.end,
                        "late write: {write} follows a write that was sent after its deadline, in {slot:?}"
                    );
                    let proposed = entry.origin.and_then(|it| self.proposals.get(&(group, slot, it.ballot)));
                    let limit = proposed.map_or(Micros::MAX, |(_, at)| at + self.slack + PROPOSAL_MARGIN);
                    let is_broken = |read: &&Missing| {
                        read.began > limit.min(life.end + READ_MARGIN) && read.keys.overlaps(write.keys)
                    };
                    if let Some(read) = log.reads.iter().find(is_broken).filter(|_| !log.was_cut) {
                        panic!(
                            "missed write: {write} applies in {slot:?}, long after {} has missed it",
                            read.node
                        );
                    }
                    newest_sent = newest_sent.max(life.start);
                }
                log.check_order(write, self.lives[&copy].start);
                log.rows.apply(slot, txn);
            }
            log.head = log.head.after(entry);
            log.newest_sent.push(newest_sent);
        }
        assert!(
            head.lease_regions == log.lease_regions_after(head.applied),
            "agreement: {node} has the wrong lease regions"
        );
        self.check_closed_times(group, Slot(head.applied.0 - entries.len() as u64));
    }

    pub fn closed(&mut self, group: GroupId, closed: Closed) {
        let last = closed.last;
        self.logs.entry(group).or_default().closed.push(closed);
        self.check_closed_times(group, last);
    }

    /// Judges the writes after that slot.
    fn check_closed_times(&self, group: GroupId, after: Slot) {
        let Some(log) = self.logs.get(&group).filter(|log| !log.was_cut) else { return };
        for &(slot, write) in log.rows.0.iter().rev().take_while(|(slot, _)| *slot > after) {
            let entry = &log.entries[slot.0 as usize - 1].0;
            let is_broken = |it: &&Closed| it.last < slot && entry.is_below(it.time);
            if let Some(Closed { node, time, .. }) = log.closed.iter().find(is_broken) {
                panic!(
                    "closed time: {write} applies in {slot:?}, although {node} has closed {time} without it"
                );
            }
        }
    }

    /// Every state that a snapshot read can see is that of a prefix of the log.
    pub fn shows(&mut self, node: Node, group: GroupId, rows: &Rows, head: Head) {
        let log = self.logs.entry(group).or_default();
        let is_prefix = head.applied <= log.end()
            && rows.0 == log.rows.as_of(head.applied)
            && head.lease_regions == log.lease_regions_after(head.applied);
        assert!(is_prefix, "snapshot: {node} shows a state that is not that of {:?}", head.applied);
    }

    /// An operator has chosen a copy with that mistake, or a right one.
    pub fn adopt(&mut self, group: GroupId, mistake: Mistake) {
        self.adopted.extend((mistake != 0).then_some(group));
    }

    /// The node has given a client an answer from a copy that has executed some slot wrongly.
    pub fn misled(&self, node: Node, group: GroupId) {
        let number = group_number(group);
        assert!(
            self.adopted.contains(&group),
            "wrong answer: {node} answered from a wrong copy of group {number}"
        );
    }

    /// A read that began when the log ended at `floor` is answered from the state at `applied`.
    pub fn read(&self, node: Node, group: GroupId, keys: Keys, floor: Slot, applied: Slot) {
        let Some(log) = self.logs.get(&group) else { return };
        let mut missed = log.rows.as_of(floor).iter().rev().take_while(|(slot, _)| *slot > applied);
        if let Some((slot, write)) = missed.find(|(_, write)| write.keys.overlaps(keys)) {
            panic!("stale read: {node} missed {write}, in {slot:?} of group {}", group_number(group));
        }
    }

    /// A current read is answered.
    pub fn read_current(&mut self, group: GroupId, read: Missing) {
        self.logs.entry(group).or_default().reads.push(read);
    }

    /// A salvage may give up the slots after `kept`. Everything up to there must stay.
    pub fn give_up(&mut self, group: GroupId, kept: Slot) {
        let log = self.logs.entry(group).or_default();
        log.entries.truncate(kept.0 as usize);
        log.newest_sent.truncate(kept.0 as usize);
        log.was_cut = true;
        log.head = log.entries.iter().fold(Head::default(), |head, (entry, _)| head.after(entry));
        let rest = log.rows.0.split_off(log.rows.as_of(kept).len()).into_iter();
        log.given_up =
            rest.filter_map(|(_, write)| Some((write, *self.acknowledged.get(&write.value)?))).collect();
        self.leaders.remove(&group);
    }

    pub fn acknowledged(&mut self, node: Node, group: GroupId, write: Write, outcome: &Bytes, now: Micros) {
        self.acknowledged.entry(write.value).or_insert(now);
        let logged = self.logs.get(&group).and_then(|log| log.rows.outcome(write));
        let outcome = outcome.strip_suffix(WRONG).inspect(|_| self.misled(node, group)).unwrap_or(outcome);
        assert!(logged.as_deref() == Some(outcome), "outcome: {node} gave {write} one that is not the log's");
    }

    /// A node has said that this copy of a transaction will never be applied.
    pub fn refused(&mut self, write: Write, copy: u64) {
        assert!(!self.applied_copies.contains(&copy), "refusal: {write} was applied, and then refused");
        self.refused_copies.insert(copy);
    }
}
