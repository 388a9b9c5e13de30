//! Counts votes, releases slots in order, and hands them to the disk.

use std::collections::VecDeque;

use super::Group;
use super::give_way::Wanted;
use super::reach::is_within_reach;
use super::tally::{Instance, Instances, Tally};
use crate::context::{Cx, Env};
use crate::job::{Change, Work};
use crate::report::Event;
use crate::rules::Rule;
use crate::{
    Advance, Ballot, Entry, Footprint, Grants, GroupMessage, Head, Message, Provenance, Record, RegionId,
    RegionSet, Slot, Vote,
};

/// A replica that is far behind keeps no more undecided slots than this, and votes on no others.
const MAX_SLOTS: usize = 1024;
/// It keeps this many if it is copying a group that cannot be written without it. Their bytes are bounded as ever.
const MAX_SLOTS_IF_NEEDED: usize = 32 * MAX_SLOTS;
/// Nor does a replica take on more slots while released entries of this size wait to be applied.
const MAX_READY_BYTES: usize = 32 << 20;
/// An apply seldom gets through more entries than this, so it is offered no more.
const MAX_OFFERED: usize = 256;

#[derive(Clone, Debug)]
pub(super) struct Learner {
    /// The highest slot that anybody is known to have voted on.
    pub heard: Slot,
    /// The highest of which it has heard since it last began a campaign.
    pub heard_in_campaign: Slot,
    /// Up to this slot there may be votes that this process has not seen itself. It knows of them from a
    /// summary, a copy or its disk.
    pub unseen_until: Slot,
    /// The head as it will be once all that is released has been applied.
    pub released: Head,
    /// The entries that lead from the applied state to `released`.
    pub ready: VecDeque<Entry>,
    /// The size of those entries.
    pub ready_bytes: usize,
    /// Whether a quick apply has declined the first of the ready entries, which has not been applied since.
    pub needs_long_apply: bool,
    /// Whether a job is changing the group's rows, or executing entries on them for a forecast.
    pub is_writing: bool,
    /// What is known of each slot after the applied one.
    slots: Instances,
    /// The size of all the entries in `slots`.
    held_bytes: usize,
    /// The last slot in which this replica has declined to vote, for want of room.
    declined: Slot,
    /// Since when it has been asked again for such votes.
    pub wanted: Option<Wanted>,
    /// Whether its vote has been needed during a copy, and it has not applied those slots yet.
    is_needed: bool,
}

impl Learner {
    pub fn new(head: Head) -> Learner {
        Learner {
            heard: head.applied,
            heard_in_campaign: head.applied,
            unseen_until: head.applied,
            released: head,
            ready: VecDeque::new(),
            ready_bytes: 0,
            needs_long_apply: false,
            is_writing: false,
            slots: Instances::default(),
            held_bytes: 0,
            declined: Slot(0),
            wanted: None,
            is_needed: false,
        }
    }

    /// Begins again for another group, and keeps a little of its memory.
    pub fn reset(&mut self, head: Head) {
        let (mut ready, mut slots) = (std::mem::take(&mut self.ready), std::mem::take(&mut self.slots));
        ready.clear();
        ready.shrink_to(4);
        slots.0.clear();
        slots.0.shrink_to(4);
        *self = Learner { ready, slots, ..Learner::new(head) };
    }

    /// Whether votes on the next slot are coming in, none has been missed, and they are not yet a majority.
    pub fn lacks_a_majority(&self, cx: &Cx) -> bool {
        let next = self.slots.get(self.released.applied.next()).filter(|next| next.slot > self.unseen_until);
        next.is_some_and(|next| {
            next.tallies.iter().all(|tally| tally.voters.count() < cx.quorum().majority())
        })
    }

    /// Whether the next slot has a majority, and waits for a lease region's vote or for its lease to run out.
    pub fn is_waiting_out(&self) -> bool {
        let next = self.slots.get(self.released.applied.next());
        next.is_some_and(|next| next.tallies.iter().any(|tally| tally.waiting_since.is_some()))
    }

    pub fn prefetch(&self) {
        self.slots.0.front().into_iter().for_each(crate::prefetch);
    }

    fn hear(&mut self, slot: Slot) {
        (self.heard, self.heard_in_campaign) = (self.heard.max(slot), self.heard_in_campaign.max(slot));
    }

    /// Forgets the slots after `last`, which a campaign has shown not to be chosen. What has been heard since that began
    /// may be of a higher ballot, and so stays known.
    pub fn forget_after(&mut self, last: Slot) {
        while let Some(Instance { tallies, .. }) = self.slots.0.pop_back_if(|it| it.slot > last) {
            self.held_bytes -= tallies.iter().flat_map(|tally| &tally.entry).map(Entry::size).sum::<usize>();
        }
        self.heard = last.max(self.heard_in_campaign);
        (self.unseen_until, self.declined) = (self.heard, self.declined.min(self.heard));
    }

    pub fn learn_of(&mut self, slot: Slot) {
        self.hear(slot);
        self.unseen_until = self.unseen_until.max(slot);
    }

    fn instance(&mut self, slot: Slot) -> Option<&mut Instance> {
        if slot <= self.released.applied {
            return None;
        }
        let most = if self.is_needed { MAX_SLOTS_IF_NEEDED } else { MAX_SLOTS };
        let is_full = self.slots.0.len() >= most || self.is_backlogged();
        if is_full && self.slots.0.back().is_none_or(|last| last.slot < slot) {
            self.learn_of(slot);
            return None;
        }
        self.hear(slot);
        Some(self.slots.get_or_insert(slot))
    }

    /// Makes room for more slots, until those beyond the usual limit have been applied.
    pub fn note_need(&mut self) {
        self.is_needed |= self.slots.0.len() >= MAX_SLOTS;
    }

    /// Whether the disk is so far behind that more entries would only pile up in memory.
    pub fn is_backlogged(&self) -> bool {
        self.ready_bytes >= MAX_READY_BYTES || self.ready.len() >= 4 * MAX_SLOTS
    }

    /// Whether released entries are with the disk, or wait for a thread there.
    pub fn is_applying(&self) -> bool {
        self.is_writing && !self.ready.is_empty()
    }

    /// Counts a vote, unless its slot is out of reach of what its request said to be decided. A campaign may have
    /// forgotten such a vote, and the group may have used its slot again.
    pub fn count(
        &mut self,
        env: &Env,
        voter: RegionId,
        slot: Slot,
        ballot: Ballot,
        decided: Slot,
        grants: Grants,
    ) {
        // The tally is begun in any case, so that reads wait for the slot.
        let tally = self.instance(slot).map(|instance| instance.tally(ballot));
        if let Some(tally) = tally.filter(|_| is_within_reach(env, slot, decided)) {
            tally.count(env.now, voter, grants);
        }
    }

    /// Keeps the entry that was proposed at that ballot, and returns whether there was room for it.
    ///
    /// A replica that is fetching earlier slots goes on voting, but cannot release what it votes on. So it takes
    /// only so many bytes, and fetches the rest later. There is always room for the next slot, which may be
    /// waiting for this very vote. Script: catch_up/a_replica_that_is_behind_holds_only_so_many_entries
    ///
    /// While the host has too many entries that wait to be applied, no group may exceed an equal share of the limit.
    /// Those entries need no vote, so that state ends by itself, and small writes go on beside a few large groups.
    /// Script: catch_up/a_replica_whose_applies_fall_behind_stops_voting
    pub fn hold(&mut self, env: &mut Env, slot: Slot, ballot: Ballot, entry: &Entry) -> bool {
        let is_full = self.unreleased_bytes() >= env.settings.held_bytes
            || (env.is_short_of_memory && self.has_missed_next() && !self.is_in_step(env, slot));
        let is_exempt = || slot == self.released.applied.next() || self.own_ballot(slot).is_some();
        let exceeds_share =
            self.unapplied_share(env).is_some_and(|share| self.ready_bytes + entry.size() > share)
                && self.own_ballot(slot).is_none();
        let instance = if exceeds_share || (is_full && !is_exempt()) { None } else { self.instance(slot) };
        let Some(instance) = instance else {
            env.count(Event::VoteDeclined);
            env.backlog.credit(entry.size());
            self.learn_of(slot);
            if slot <= self.declined {
                Wanted::note(&mut self.wanted, env.now);
            }
            self.declined = self.declined.max(slot);
            return false;
        };
        let added = instance.tally(ballot).keep(entry);
        self.held_bytes += added;
        true
    }

    /// Whether this replica has voted on the next slot, and `slot` may be in flight together with that. There is then no
    /// gap before it, whatever votes were missed, and its leader bounds what is held. If such votes were declined, each would
    /// count as missed in its turn, and the group would decide only one slot each time that its leader asked again.
    /// Script: catch_up/a_replica_that_is_short_of_memory_keeps_up_with_a_small_group
    fn is_in_step(&self, env: &Env, slot: Slot) -> bool {
        let released = self.released.applied;
        self.own_ballot(released.next()).is_some() && slot.since(released) <= env.settings.pipeline
    }

    /// How many bytes of released entries the group may have, if the host has too many.
    /// Script: catch_up/long_applies_cost_other_groups_no_votes
    pub fn unapplied_share(&self, env: &Env) -> Option<usize> {
        if self.needs_long_apply { env.unapplied_shares.long } else { env.unapplied_shares.quick }
    }

    /// About how many bytes of entries it holds for slots that are not released.
    pub fn unreleased_bytes(&self) -> usize {
        self.held_bytes.saturating_sub(self.ready_bytes)
    }

    /// Whether a slot that is still unreleased has had to go without this replica's vote.
    pub fn has_declined(&self) -> bool {
        self.declined > self.released.applied
    }

    /// The entry that was proposed in that slot at that ballot, if this replica holds it.
    pub fn entry(&self, slot: Slot, ballot: Ballot) -> Option<&Entry> {
        self.slots.get(slot)?.entry(ballot)
    }

    pub fn hold_own(&mut self, vote: &Vote) {
        self.hear(vote.slot);
        let instance = self.slots.get_or_insert(vote.slot);
        instance.own = Some(vote.ballot);
        self.held_bytes += instance.tally(vote.ballot).keep(&vote.entry);
    }

    pub fn own_ballot(&self, slot: Slot) -> Option<Ballot> {
        self.slots.get(slot)?.own
    }

    /// This replica's votes in the slots that it has not applied.
    pub fn own_votes(&self) -> Vec<Vote> {
        let vote = |instance: &Instance| {
            let (slot, ballot) = (instance.slot, instance.own?);
            Some(Vote { slot, ballot, entry: instance.entry(ballot).expect("a vote has its entry").clone() })
        };
        self.slots.0.iter().filter_map(vote).collect()
    }

    /// Whether the entries of [`Learner::own_votes`] have at least so many bytes.
    pub fn has_own_votes_of(&self, bytes: usize) -> bool {
        let entries = self.slots.0.iter().filter_map(|instance| instance.entry(instance.own?));
        self.held_bytes >= bytes && entries.map(Entry::size).sum::<usize>() >= bytes
    }

    pub fn voters(&self, slot: Slot, ballot: Ballot) -> RegionSet {
        let mut tallies = self.slots.get(slot).into_iter().flat_map(|instance| &instance.tallies);
        tallies.find(|tally| tally.ballot == ballot).map_or(RegionSet::NONE, |tally| tally.voters)
    }

    pub fn forget_votes(&mut self, regions: RegionSet) {
        for tally in self.slots.0.iter_mut().flat_map(|instance| &mut instance.tallies) {
            tally.voters = regions.iter().fold(tally.voters, RegionSet::without);
        }
    }

    /// Whether this replica may have missed votes on the next slot, so that those still to come may not
    /// release it.
    pub fn has_missed_next(&self) -> bool {
        let next = self.released.applied.next();
        next <= self.unseen_until || (next <= self.heard && self.slots.get(next).is_none())
    }

    /// The last slot after `applied` whose entry could change the answer to a read of `footprint`, or could
    /// drop `region` from the lease regions.
    pub fn last_relevant(&self, applied: Slot, region: RegionId, footprint: &Footprint) -> Slot {
        self.last_but_for(applied, |entry| {
            entry.lease_regions.is_none_or(|lease_regions| lease_regions.contains(region))
                && !entry.txns.iter().any(|txn| txn.writes.overlaps(footprint))
        })
    }

    /// The last slot after `applied` whose entry may be other than these.
    pub fn last_but_for(&self, applied: Slot, can_skip: impl Fn(&Entry) -> bool) -> Slot {
        let is_harmless = |tally: &Tally| match &tally.entry {
            Some(entry) => can_skip(entry),
            None => Rule::SkipNeedsEveryEntry.is_off(),
        };
        let floor = if Rule::NeverSkipHearsay.is_off() { applied } else { applied.max(self.unseen_until) };
        let mut slot = self.heard;
        while slot > floor
            && self.slots.get(slot).is_some_and(|instance| instance.tallies.iter().all(is_harmless))
        {
            slot.0 -= 1;
        }
        slot
    }

    /// Takes the entry of the next slot as released.
    pub fn push_released(&mut self, entry: Entry) {
        self.released = self.released.after(&entry);
        self.ready_bytes += entry.size();
        self.ready.push_back(entry);
    }

    /// Takes a whole state as released, in place of the entries before it.
    pub fn leap(&mut self, head: Head) {
        if head.applied > self.released.applied {
            self.released = head;
            self.note_applied(head.applied);
        }
    }

    /// Drops the ready entries up to that slot.
    fn note_applied(&mut self, slot: Slot) {
        let done = self.ready.len().saturating_sub(self.released.applied.since(slot) as usize);
        self.ready_bytes -= self.ready.drain(..done).map(|entry| entry.size()).sum::<usize>();
    }
}

impl Group {
    pub(super) fn release(&mut self, cx: &mut Cx) {
        while let Some((ballot, entry)) = self.try_release(cx) {
            let was_lease_region = self.learner.released.lease_regions.contains(cx.region());
            self.learner.push_released(entry);
            self.own_copy().expect_testimony(cx);
            self.note_progress(cx);
            self.note_release(cx);
            // A lease region that refused the slot, because it was taking the group over, has now learnt it
            // and will never vote on it. Unless it says so, the others wait it out, and it loses its lease
            // for every group.
            // Script: placement/a_lease_region_that_outbids_a_slot_keeps_its_lease
            let slot = self.learner.released.applied;
            if was_lease_region && self.learner.own_ballot(slot) < Some(ballot) {
                for peer in cx.replica.peers() {
                    cx.env.send(peer, Message::Group(self.id, GroupMessage::Decided { slot }));
                }
            }
        }
    }

    /// The next slot is released once a majority has voted for it at one ballot, and each lease region has
    /// either voted with them or can no longer hold a lease that knows nothing of it.
    fn try_release(&mut self, cx: &mut Cx) -> Option<(Ballot, Entry)> {
        let Head { applied, lease_regions, .. } = self.learner.released;
        let majority = cx.quorum().majority();
        let tallies = &mut self.learner.slots.get_mut(applied.next())?.tallies;
        tallies.iter_mut().filter(|tally| tally.voters.count() >= majority).find_map(|tally| {
            let entry = tally.entry.as_ref()?;
            let lease_regions = entry
                .lease_regions
                .filter(|_| Rule::LeaseRegionsOfEarlierSlots.is_off())
                .unwrap_or(lease_regions);
            let mut absent =
                lease_regions.without(cx.region()).iter().filter(|&region| !tally.voters.contains(region));
            if !absent.clone().all(|lease_region| tally.has_outlasted(cx.quorum(), lease_region, cx.now()))
                && !Rule::WaitOut.is_off()
            {
                tally.waiting_since.get_or_insert(cx.now());
                return None;
            }
            // A short wait is not the lease region's fault. While grants resume one by one, a fourth vote can
            // end the wait before a distant region's vote arrives. To punish that would start the penalty
            // anew, for ever.
            let is_long = |since| cx.now().since(since) >= cx.env.settings.lease / 2;
            if tally.waiting_since.is_some_and(is_long) && absent.clone().next().is_some() {
                cx.env.count(Event::WaitOut);
                // Only the leader suspends grants, because only its wait delays a client. A leader that has
                // been outbid does not, since a healthy lease region is right to refuse its ballot.
                // Script: placement/a_lease_region_that_outbids_a_long_apply_keeps_its_lease
                let is_leader = tally.ballot.region == cx.region() && tally.ballot >= self.state.leader;
                while let Some(lease_region) = absent.next().filter(|_| is_leader) {
                    cx.replica.holder(lease_region).into_iter().for_each(|node| cx.env.suspend_grants(node));
                }
            }
            Some((tally.ballot, entry.clone()))
        })
    }

    /// If the next slot has a majority and waits for lease regions whose votes are unlikely to get here,
    /// returns its ballot and those regions.
    pub(super) fn silent_lease_regions(&self, cx: &Cx) -> Option<(Ballot, RegionSet)> {
        let Head { applied, lease_regions, .. } = self.learner.released;
        let tally = self
            .learner
            .slots
            .get(applied.next())?
            .tallies
            .iter()
            .find(|tally| tally.waiting_since.is_some())?;
        let is_silent =
            |&region: &RegionId| !tally.voters.contains(region) && cx.healthy_peer(region).is_none();
        let silent: RegionSet = lease_regions.without(cx.region()).iter().filter(is_silent).collect();
        (silent != RegionSet::NONE).then_some((tally.ballot, silent))
    }

    /// Suspends the grants to the lease regions that hold up the next slot. A leader that fetches a slot from
    /// a peer, for want of such a region's vote, has in effect waited that region out.
    /// Script: traps/16_lease_region_that_the_leader_cannot_hear
    pub(super) fn suspend_silent_lease_regions(&self, cx: &mut Cx) {
        if let Some((_, silent)) =
            self.silent_lease_regions(cx).filter(|(ballot, _)| ballot.region == cx.region())
        {
            silent
                .iter()
                .filter_map(|lease_region| cx.replica.holder(lease_region))
                .for_each(|node| cx.env.suspend_grants(node));
        }
    }

    /// Starts the next job that changes the group's rows, unless one is running. A repair holds the entries
    /// back. Otherwise, in a busy group, every state that arrived would be older than this replica's own.
    pub(super) fn write_next(&mut self, cx: &mut Cx) {
        if self.learner.is_writing {
            return;
        }
        if let Some(work) = self.take_page(cx) {
            cx.env.start(work);
        } else if !self.learner.ready.is_empty()
            && !self.catch_up.is_repairing()
            && !self.own_copy().holds_applies(cx)
        {
            self.apply_ready(cx);
        } else {
            return;
        }
        self.learner.is_writing = true;
    }

    fn apply_ready(&mut self, cx: &mut Cx) {
        let is_long = self.learner.needs_long_apply;
        let offered = self.learner.ready.iter().take(if is_long { 1 } else { MAX_OFFERED });
        let head = offered.clone().fold(self.state.head, Head::after);
        // A damaged copy may be mended at any moment, and need not turn out to be the confirmed one.
        let may_trim = self.state.provenance.is_some() && self.state.is_choice_saved(cx);
        let confirmed = if may_trim { self.state.acceptor.confirmed.slot } else { Slot(0) };
        let entries = Vec::from_iter(offered.cloned());
        let forecasts = self.copy.forecasts.forecasts_of(&self.learner, &entries);
        let foretold = self.copy.forecasts.attested(cx, forecasts.len(), &self.state.acceptor);
        foretold.inspect(|_| cx.env.count(Event::ConfirmedAsApplied));
        let awaited = self.own_copy().attested_while_waiting(cx);
        let attested = awaited.or(self.attested(head.applied)).or(foretold).filter(|_| may_trim);
        let advance = Advance { group: self.id, entries, head, confirmed, forecasts, attested };
        if is_long {
            cx.env.count(Event::LongApply);
            cx.env.start(Work::ApplyAtLength { advance, background: self.is_background(cx) });
        } else if self.is_background(cx) {
            cx.env.apply_in_bulk(advance);
        } else {
            // Whatever is in flight behind it cannot be forecast meanwhile.
            let is_calm = self.learner.heard <= head.applied && !self.state.usage.is_hot(cx.now());
            let can_wait = is_calm && !self.has_clients() && !head.lease_regions.contains(cx.region());
            cx.env.start(Work::Apply { advance, can_wait });
        }
    }

    pub(super) fn on_written(&mut self, cx: &mut Cx, change: Change) {
        self.learner.is_writing = false;
        let outcomes = match change {
            Change::Staged => return,
            Change::Foreseen(forecasts) => return self.own_copy().on_forecasts_made(cx, forecasts),
            Change::Applied { head, undo, .. } if head.applied == self.applied() => {
                self.own_copy().note_undo(cx, undo);
                return self.learner.needs_long_apply = true;
            }
            Change::Applied { head, digest, digests_before, outcomes, undo } => {
                self.move_head(cx, head);
                self.own_copy().note_executed(cx, digests_before, digest);
                self.own_copy().note_undo(cx, undo);
                outcomes
            }
            Change::Passed { head, txns } => {
                cx.env.note_damage(cx.replica, self.id);
                self.forgo_outcomes(cx, txns);
                self.move_head(cx, head);
                self.own_copy().note_replaced(cx, None);
                Vec::new()
            }
            Change::Installed(head, digest) => {
                self.own_copy().note_arrival(cx, head.applied, digest);
                self.on_installed(cx);
                self.move_head(cx, head);
                self.own_copy()
                    .note_replaced(cx, digest.map(|digest| Provenance { digest, installed: head.applied }));
                Vec::new()
            }
        };
        self.note_applied(cx, outcomes.len());
        // A group that only catches up is not taken back. Most stale groups will not be used for hours, and
        // each Prepare costs every peer a load and a write.
        if self.state.leader.region != cx.region() && !self.is_background(cx) {
            self.lead_again(cx);
        }
        for (id, outcome) in outcomes {
            match outcome {
                Some(outcome) => self.on_executed(cx, self.applied(), id, outcome),
                // A postponed transaction stays in the queue, which sends again whatever an applied slot has
                // left unanswered.
                None => cx.env.count(Event::Postponed),
            }
        }
    }

    fn move_head(&mut self, cx: &mut Cx, head: Head) {
        assert!(head.applied >= self.applied(), "a group's state never goes back");
        self.learner.needs_long_apply = false;
        self.learner.note_applied(head.applied);
        self.state.head = head;
        self.hear_ballot(cx, head.ballot);
        while let Some(Instance { slot, own, tallies }) =
            self.learner.slots.0.pop_front_if(|first| first.slot <= head.applied)
        {
            self.learner.held_bytes -=
                tallies.iter().flat_map(|tally| &tally.entry).map(Entry::size).sum::<usize>();
            // The disk keeps the order of changes, so the vote cannot be deleted before the state that
            // replaces it is there.
            if own.is_some() {
                cx.env.writer.write_lazily(Record::Unvote(self.id, slot));
            }
        }
        self.learner.is_needed &= self.learner.slots.0.len() >= MAX_SLOTS;
    }
}
