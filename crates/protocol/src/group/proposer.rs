//! Prepare, and then one accept round for each slot, with several slots in flight.

use std::time::Duration;

use super::Group;
use super::barred::Findings;
use super::learner::Learner;
use crate::context::Cx;
use crate::report::Event;
use crate::rules::Rule;
use crate::{
    Ballot, Entry, GroupMessage, Head, Instant, Lineage, NodeId, Notes, Origin, PerRegion, PromisedVote,
    RegionId, RegionSet, Settings, Slot, Vote,
};

/// A request is repeated after this long. A link loses nothing while it is up, but a peer may have declined
/// to answer.
const SEND_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// While a large entry is still on its way to some replicas, the others are asked only after this long.
const SEND_AGAIN_IN_TRANSIT_AFTER: Duration = Duration::from_millis(2750);
const CHOOSE_WITHIN: Duration = Duration::from_millis(500);
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
/// With this many slots in flight, the next waits `SPACING` for more transactions to share it.
const CROWDED: u64 = 8;
const SPACING: Duration = Duration::from_millis(3);
/// A campaign that finds undecided slots beyond its reach proposes only in this many full pipelines of them.
const PIPELINES_PER_STEP: u64 = 8;

#[derive(Clone, Debug, Default)]
pub(super) struct Proposer {
    campaign: Option<Box<Campaign>>,
    /// Campaigns begun since the group last made progress.
    pub attempts: u32,
    pub backoff_until: Instant,
    /// Somebody waits for every slot up to this one to get a value.
    pub fill_to: Slot,
    pub asked_to_fill: Option<Instant>,
    /// Since when it has doubted that the furthest slot which it has heard of can exist.
    pub doubts_since: Option<Instant>,
    /// Lease regions to put in the next entry.
    pub lease_regions: Option<RegionSet>,
    /// The last slot in which this replica proposed lease regions, and the regions that it proposed.
    pub last_lease_regions: (Slot, RegionSet),
    last_proposal: Instant,
    /// The furthest head that the last campaign was told of. This replica may not have fetched that far yet.
    inherited: Head,
    /// This replica's floor when that campaign ended.
    pub floor_of_campaign: u64,
    /// When all that is in flight was last sent.
    sent: Option<Sent>,
}

#[derive(Clone, Debug)]
struct Campaign {
    ballot: Ballot,
    promises: PerRegion<Option<Promised>>,
    /// Promises that name entries which this replica lacks. They count only once it has those.
    incomplete: PerRegion<Option<Promised>>,
    /// A promise counts only if it has made this slot known (`barred.rs`).
    noting: Slot,
    began: Instant,
    sent: Option<Sent>,
    /// The group has stalled, perhaps because a peer reports a slot as applied and cannot send it. See
    /// `is_won`.
    prefers_laggards: bool,
}

impl Campaign {
    /// Whether the campaign has the promises that it needs. One that prefers laggards keeps the majority that
    /// is furthest behind, whose votes let it decide again the slots that the others would have had to send.
    /// Script: health/a_slot_that_cannot_be_fetched_is_decided_again
    fn is_won(&mut self, cx: &Cx) -> bool {
        let count = self.promises.iter().flatten().count() + 1;
        if count < cx.quorum().majority() || !self.prefers_laggards {
            return count >= cx.quorum().majority();
        }
        // A replica whose disk hangs still promises, though it counts as out of reach.
        // Script: health/a_campaign_waits_for_each_replica_in_reach
        let is_awaited = |region: RegionId| self.promises[region.index()].is_none();
        if cx.reachable().without(cx.region()).iter().any(is_awaited)
            && cx.now().since(self.began) < CHOOSE_WITHIN
        {
            return false;
        }
        for _ in cx.quorum().majority()..count {
            let applied =
                |promised: &&mut Option<Promised>| promised.as_ref().map(|promised| promised.head.applied);
            self.promises.iter_mut().max_by_key(applied).and_then(Option::take);
        }
        true
    }
}

#[derive(Clone, Debug)]
pub(super) struct Promised {
    pub from: NodeId,
    pub head: Head,
    pub votes: Vec<PromisedVote>,
    pub notes: Notes,
}

impl Promised {
    pub fn votes(&self) -> impl Iterator<Item = Vote> {
        let vote =
            |it: &PromisedVote| Some(Vote { slot: it.slot, ballot: it.ballot, entry: it.entry.clone()? });
        self.votes.iter().filter_map(vote)
    }

    /// Fills in the entries that the learner has. Returns whether every vote that still matters has its entry.
    fn complete(&mut self, learner: &Learner) -> bool {
        self.votes.retain(|vote| vote.slot > learner.released.applied);
        for vote in self.votes.iter_mut().filter(|vote| vote.entry.is_none()) {
            vote.entry = learner.entry(vote.slot, vote.ballot).cloned();
        }
        self.votes.iter().all(|vote| vote.entry.is_some()) || Rule::PromiseWaitsForEntries.is_off()
    }
}

/// When a request went out, and the shard's epoch then.
#[derive(Clone, Copy, Debug)]
struct Sent {
    at: Instant,
    epoch: u64,
}

impl Sent {
    fn now(cx: &Cx) -> Option<Sent> {
        Some(Sent { at: cx.now(), epoch: cx.replica.epoch })
    }
}

/// The regions that may lack a request, because their link has come up since it was sent, or they have long
/// had time to answer.
fn due(sent: Option<Sent>, cx: &Cx) -> RegionSet {
    let Some(Sent { at, epoch }) = sent else { return cx.quorum().all() };
    // The time starts anew for all once any is due, and the nearest peer always is first. So the others are due with it,
    // unless they lag far behind. Script: health/a_distant_replica_is_asked_again_too
    let has_waited = |span| move |peer: NodeId| cx.heard_since(peer, at) > span;
    let span = if cx.replica.peers().any(has_waited(SEND_AGAIN_AFTER)) {
        SEND_AGAIN_AFTER / 2
    } else {
        SEND_AGAIN_AFTER
    };
    let is_due = |&peer: &NodeId| cx.replica.has_come_since(peer.region, epoch) || has_waited(span)(peer);
    cx.replica.peers().filter(is_due).map(|peer| peer.region).collect()
}

pub(super) fn furthest(one: Head, other: Head) -> Head {
    if other.applied > one.applied { other } else { one }
}

impl Proposer {
    pub fn is_campaigning(&self) -> bool {
        self.campaign.is_some()
    }

    pub fn may_campaign(&self, now: Instant) -> bool {
        !self.is_campaigning() && self.backoff_until <= now
    }

    pub fn has_work(&self, released: Slot) -> bool {
        self.fill_to > released || self.lease_regions.is_some()
    }

    pub fn outbid(&mut self, cx: &mut Cx) {
        self.lease_regions = None;
        self.last_lease_regions = Default::default();
        self.asked_to_fill = None;
        if self.campaign.take().is_some() {
            cx.env.count(Event::Outbid);
            self.backoff_until = cx.now() + cx.env.random.up_to(FIRST_BACKOFF * (1 << self.attempts.min(5)));
        }
    }

    pub fn forget_promises(&mut self, regions: RegionSet) {
        if let Some(campaign) = &mut self.campaign {
            for region in regions.iter() {
                (campaign.promises[region.index()], campaign.incomplete[region.index()]) = (None, None);
            }
        }
    }

    /// Takes an entry that the campaign has asked for.
    pub fn on_entry(&mut self, Vote { slot, ballot, entry }: &Vote) {
        let promises = self.campaign.iter_mut().flat_map(|campaign| &mut campaign.incomplete).flatten();
        for vote in promises.flat_map(|promised| &mut promised.votes) {
            if (vote.slot, vote.ballot) == (*slot, *ballot) {
                vote.entry = Some(entry.clone());
            }
        }
    }

    pub fn note_progress(&mut self, now: Instant) {
        self.attempts = 0;
        self.sent = self.sent.map(|sent| Sent { at: now, ..sent });
    }
}

impl Group {
    /// Begins a Prepare under a new ballot. It need not wait for this replica's own promise to be durable,
    /// because the replica's first votes follow that promise to the disk.
    pub(super) fn campaign(&mut self, cx: &mut Cx) {
        let (old, prefers_laggards) = (self.state.leader, self.is_stalled(cx));
        cx.env.count(if old.round > 0 && old.region != cx.region() {
            Event::Takeover
        } else {
            Event::Campaign
        });
        let ballot = Ballot {
            round: old.round.saturating_add(1),
            region: cx.region(),
            incarnation: cx.replica.incarnation(cx.region()),
            roster: cx.replica.roster,
        };
        self.follow(ballot);
        self.promise_openly(cx, ballot);
        self.progressed = cx.now();
        self.proposer.attempts += 1;
        (self.proposer.doubts_since, self.learner.heard_in_campaign) = Default::default();
        self.proposer.campaign = Some(Box::new(Campaign {
            ballot,
            promises: cx.quorum().each(|_| None),
            incomplete: cx.quorum().each(|_| None),
            noting: Slot(0),
            began: cx.now(),
            sent: None,
            prefers_laggards,
        }));
        self.advance_campaign(cx, true);
    }

    pub(super) fn on_promise(&mut self, cx: &mut Cx, ballot: Ballot, released: Slot, mut promised: Promised) {
        // After a crash a replica may use a ballot again, and may have released less than it told its peers
        // the first time. A promise to that earlier campaign then leaves out votes that this one needs.
        // Script: basics/a_promise_to_a_forgotten_campaign_is_ignored
        if released > self.learner.released.applied && !Rule::PromiseCoversUnreleased.is_off() {
            return;
        }
        let campaign = self.proposer.campaign.as_mut();
        let is_answer = |it: &&mut Box<Campaign>| it.ballot == ballot && it.noting <= promised.notes.noted;
        let (Some(campaign), peer) = (campaign.filter(is_answer), promised.from) else { return };
        // A peer answers every Prepare that is repeated. Entries that have already come must not be asked for again.
        let earlier = campaign.incomplete[peer.region.index()].take().map(|promised| promised.votes);
        for known in earlier.into_iter().flatten().filter(|vote| vote.entry.is_some()) {
            let is_same = |vote: &&mut PromisedVote| (vote.slot, vote.ballot) == (known.slot, known.ballot);
            if let Some(vote) = promised.votes.iter_mut().find(is_same) {
                *vote = known;
            }
        }
        promised.complete(&self.learner);
        for &PromisedVote { slot, ballot, .. } in promised.votes.iter().filter(|vote| vote.entry.is_none()) {
            cx.env.count(Event::EntryAsked);
            cx.tell(peer, self.id, GroupMessage::AskEntry { slot, ballot });
        }
        campaign.incomplete[peer.region.index()] = Some(promised);
    }

    pub(super) fn advance_campaign(&mut self, cx: &mut Cx, is_needed: bool) {
        let Some(mut campaign) = self.proposer.campaign.take() else { return };
        for (promise, incomplete) in campaign.promises.iter_mut().zip(&mut campaign.incomplete) {
            if let Some(promised) = incomplete.take_if(|promised| promised.complete(&self.learner)) {
                self.catch_up.missing.iter_mut().for_each(|missing| missing.collect(&promised.votes));
                *promise = Some(promised);
            }
        }
        if let Some(findings) = self.conclude(cx, &mut campaign) {
            return self.begin_leading(cx, *campaign, findings);
        }
        let due = due(campaign.sent, cx);
        if due != RegionSet::NONE {
            campaign.sent = Sent::now(cx);
            for region in due.iter().filter(|region| campaign.promises[region.index()].is_none()) {
                if let Some(peer) = cx.replica.peer(region) {
                    let (ballot, released) = (campaign.ballot, self.learner.released.applied);
                    let prepare = match campaign.noting {
                        Slot(0) => GroupMessage::Prepare { ballot, released },
                        slot => GroupMessage::PrepareNoting { ballot, released, slot },
                    };
                    cx.tell(peer, self.id, prepare);
                }
            }
        }
        if is_needed || cx.now().since(campaign.began) < cx.env.settings.request_timeout {
            self.proposer.campaign = Some(campaign);
        }
    }

    /// What the campaign has found, if it can end. Otherwise it may have to ask for its promises again.
    fn conclude(&self, cx: &mut Cx, campaign: &mut Campaign) -> Option<Findings> {
        campaign.is_won(cx).then_some(())?;
        let findings = self.sift(cx, &Vec::from_iter(campaign.promises.iter().flatten()));
        let Some(slot) = findings.to_note else { return Some(findings) };
        cx.env.count(Event::SlotNoted);
        campaign.promises.iter_mut().chain(&mut campaign.incomplete).for_each(|it| *it = None);
        (campaign.noting, campaign.sent) = (slot, None);
        None
    }

    /// Ends a campaign. One write makes the replica the leader, and records its votes on every slot that may
    /// have been chosen.
    ///
    /// Those slots may go further beyond the decided ones than anybody may propose. The replica then
    /// proposes in the first of them, as Paxos allows for any, but does not lead. The next campaign goes on from
    /// there. Script: basics/a_vote_far_beyond_the_log_is_reached_in_steps
    fn begin_leading(&mut self, cx: &mut Cx, campaign: Campaign, findings: Findings) {
        let Findings { inherited, mut likeliest, dropped, .. } = findings;
        for promised in campaign.promises.into_iter().flatten() {
            self.hear_decided(promised.from, promised.head.applied);
        }
        (0..dropped).for_each(|_| cx.env.count(Event::LowVoteDropped));
        self.proposer.inherited = inherited;
        let decided = inherited.applied;
        self.proposer.floor_of_campaign = cx.replica.floor(cx.region());
        let mut last = self.forget_what_is_out_of_reach(cx, decided, &mut likeliest);
        let (acceptor, Settings { reach, pipeline, .. }) = (&mut self.state.acceptor, &cx.env.settings);
        if last.since(decided) > *reach {
            last = Slot(decided.0 + pipeline.saturating_mul(PIPELINES_PER_STEP).min(*reach));
            // The next Prepare must not overtake these votes, which wait for the disk.
            self.proposer.backoff_until = cx.now() + FIRST_BACKOFF * (4 << self.proposer.attempts.min(5));
        } else {
            (acceptor.leading, acceptor.highest) = (true, last);
        }
        self.save_acceptor_state(cx);
        self.progressed = cx.now();
        self.proposer.sent = Sent::now(cx);
        self.state.usage.begin_leading(cx.now(), inherited.lease_regions);
        for slot in (decided.0 + 1..=last.0).map(Slot) {
            let entry = likeliest.remove(&slot);
            cx.env.count(if entry.is_some() { Event::Finished } else { Event::NoOp });
            self.awaited = cx.quorum().all();
            self.put(cx, slot, entry.unwrap_or_default());
        }
    }

    /// Fills slots with what is waiting, while the pipeline has room.
    pub(super) fn propose(&mut self, cx: &mut Cx) {
        // A follower that is a whole round trip behind must still have room. Each vote that it declined would
        // be asked for again only a second later.
        let max_bytes = cx.env.settings.held_bytes / 2;
        if !cx.env.is_below_ceiling(cx.replica.peers(), cx.replica.floor(cx.region())) {
            return cx.env.count(Event::CeilingAwaited);
        }
        loop {
            let last = self.state.acceptor.highest.max(self.learner.released.applied);
            let in_flight = last.since(self.applied());
            let is_filling = self.proposer.fill_to > last;
            // No other transaction could join a link of a chain, since the next link begins only once this one has its slot.
            // Script: turns/the_leaders_own_chain_is_not_spaced_out
            let is_crowded = in_flight >= CROWDED
                && cx.now().since(self.proposer.last_proposal) < SPACING
                && !self.turns.has_link();
            if in_flight >= cx.env.settings.pipeline.min(cx.env.settings.reach)
                || (is_crowded && !is_filling)
                || (in_flight > 0 && self.learner.has_own_votes_of(max_bytes))
            {
                return;
            }
            let follows = self.lineage_up_to(last);
            let (txns, origin) =
                if follows.is_some() { self.take_batch(cx) } else { (Vec::new(), cx.region()) };
            let lease_regions = self
                .proposer
                .lease_regions
                .take()
                .or_else(|| (last == Slot(0)).then(|| self.first_lease_regions(cx, origin)));
            if txns.is_empty() && lease_regions.is_none() && !is_filling {
                return;
            }
            cx.env.count(if txns.is_empty() && lease_regions.is_none() {
                Event::NoOp
            } else {
                Event::Proposed
            });
            if last <= self.learner.released.applied {
                self.proposer.sent = Sent::now(cx);
            }
            self.proposer.last_proposal = cx.now();
            cx.env.links.proposed += 1;
            if txns.is_empty() || lease_regions.is_some() || is_filling {
                self.awaited = cx.quorum().all();
            }
            let origin = follows
                .filter(|_| !txns.is_empty() || is_filling)
                .map(|follows| Origin { ballot: self.state.leader, follows });
            let has_floor = !txns.is_empty() && !Rule::EntriesCarryTheFloor.is_off();
            let floor = if has_floor { cx.replica.floor(cx.region()) } else { 0 };
            self.put(cx, last.next(), Entry { txns: txns.into(), lease_regions, origin, floor });
        }
    }

    /// The lineage that the log will have at `last`, if all that this leader has proposed is chosen. A leader that
    /// restarted before it had fetched what its predecessors decided cannot tell, until it has.
    fn lineage_up_to(&self, last: Slot) -> Option<Lineage> {
        let mut head = furthest(self.learner.released, self.proposer.inherited);
        while head.applied < last {
            head = head.after(self.learner.entry(head.applied.next(), self.state.leader)?);
        }
        (head.applied == last).then_some(head.lineage)
    }

    fn put(&mut self, cx: &mut Cx, slot: Slot, entry: Entry) {
        let ballot = self.state.leader;
        if let Some(lease_regions) = entry.lease_regions {
            self.proposer.last_lease_regions = (slot, lease_regions);
        }
        self.queue.seen_in_log(slot, ballot, &entry);
        let asked = self.first_asked(cx, &entry);
        self.vote(cx, Vote { slot, ballot, entry }, self.known_decided(), Some(asked));
    }

    /// The last slot that this leader knows to be decided. Each of its requests says so.
    pub(super) fn known_decided(&self) -> Slot {
        self.learner.released.applied.max(self.decided().applied).max(self.proposer.inherited.applied)
    }

    /// Asks again for the votes that unreleased slots lack.
    pub(super) fn resend(&mut self, cx: &mut Cx) {
        let due = due(self.proposer.sent, cx);
        let is_early = |sent: Sent| cx.now().since(sent.at) < SEND_AGAIN_IN_TRANSIT_AFTER;
        if due == RegionSet::NONE || (self.is_in_transit(cx) && self.proposer.sent.is_some_and(is_early)) {
            return;
        }
        self.proposer.sent = Sent::now(cx);
        for vote in self.learner.own_votes() {
            if vote.ballot == self.state.leader && vote.slot > self.learner.released.applied {
                cx.env.count(Event::Reproposed);
                self.awaited = cx.quorum().all();
                let voters = self.learner.voters(vote.slot, vote.ballot);
                let asking = due.iter().filter(|&region| !voters.contains(region)).collect();
                self.vote(cx, vote, self.known_decided(), Some(asking));
            }
        }
    }

    pub(super) fn on_fill(&mut self, cx: &mut Cx, peer: NodeId, slot: Slot) {
        let released = self.learner.released.applied;
        if slot <= released {
            return cx.tell(peer, self.id, GroupMessage::Decided { slot: released });
        }
        if slot > self.learner.heard {
            self.learner.learn_of(slot);
        }
        self.want_filled(cx, slot);
    }
}
