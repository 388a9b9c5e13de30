//! Fetches from a peer the slots that votes will not release here: either their entries, or the state after
//! them.
//!
//! A repair fetches a state in the same way, to replace one that is wrong. That state may be of the very slot
//! that the replica has already applied.

use std::time::Duration;

use bytes::Bytes;

use super::Group;
use super::compare::Comparison;
use super::missing::Missing;
use crate::context::Cx;
use crate::job::Work;
use crate::report::Event;
use crate::rules::Rule;
use crate::{
    Choice, Entry, FetchItem, Fetched, Fork, Instant, LinkState, Message, Need, NodeId, Page, RegionId,
    RegionSet, RoomForCopies, Slot, Stop, Testimony,
};

/// A slot that votes have not released after this long is fetched.
const STUCK_AFTER: Duration = Duration::from_millis(200);
/// A fetch that a client waits for is sent to another peer after this long.
const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(500);
/// Once every peer has had nothing to send, fetches are at least this far apart.
const PAUSE: Duration = Duration::from_millis(200);
/// A transfer waits this long for a source that has fallen silent. A large state takes minutes, and would never arrive if
/// each moment of silence began it again.
const OUTLAST_SILENCE: Duration = Duration::from_secs(10);
/// A transfer leaves a source that has lagged for this long while another was healthy. It waits longer if the group can
/// be written meanwhile, because the next source begins again with the first page.
const LEAVE_AFTER: Duration = Duration::from_secs(10);
const LEAVE_IF_NEEDED_AFTER: Duration = Duration::from_secs(3);
/// A source lags if its pages are this far apart although the budget does not hold them back.
const SLOW_PAGE: Duration = Duration::from_secs(1);
/// A store discards the pages of a transfer that has stood still for half an hour, and then refuses the next one.
const PAGES_EXPIRE_AFTER: Duration = Duration::from_secs(10 * 60);
/// After this many fetches in vain for each peer, a recovering replica has asked every peer several times, and takes any
/// state.
const LAST_RESORT_AFTER: u32 = 4;
/// After this many, it has asked every peer for any state too. A group that lacks decided slots is then stranded.
const STRANDED_AFTER: u32 = LAST_RESORT_AFTER + 1;
/// The fetches of a stranded group are at least this far apart.
const STRANDED_PAUSE: Duration = Duration::from_millis(600);

#[derive(Clone, Debug, Default)]
pub(super) struct CatchUp {
    asked: Option<Asked>,
    /// How many fetches since the last progress have brought nothing, or nothing in time.
    misses: u32,
    not_before: Instant,
    /// A peer that has said that it is further on, and so is asked first.
    hint: Option<NodeId>,
    /// Replicas that have left a fetch unanswered since the last progress. Their hints are ignored.
    mute: RegionSet,
    transfer: Option<Transfer>,
    pace: Pace,
    pub comparison: Comparison,
    /// The place, among the sources, of the one that is asked until it has missed.
    first_source: usize,
    /// Whether the last entries that came were only as many as one reply holds.
    has_more_entries: bool,
    /// The first page of a state has been dropped, because the disk has no room for a second copy.
    awaits_room: bool,
    /// A page that has arrived, and waits to be installed.
    page: Option<Box<Page>>,
    /// The sender of the last page, unless it had stopped the group.
    served_by: Option<RegionId>,
    /// The state that is arriving is known to be confirmed up to this slot.
    source_confirmed: Slot,
    /// The choice of an operator's that it goes back to.
    source_choice: Choice,
    /// While this replica's copy is being replaced: the replicas that have a sound one.
    repair_sources: RegionSet,
    /// Set once a peer has said that later slots are decided, and that it cannot send them.
    pub missing: Option<Box<Missing>>,
}

#[derive(Clone, Copy, Debug)]
struct Asked {
    peer: NodeId,
    at: Instant,
    background: bool,
}

/// How well the source of a transfer keeps up.
#[derive(Clone, Copy, Debug, Default)]
struct Pace {
    /// When the last page arrived, and how long after the one before it.
    paged: Instant,
    interval: Duration,
    /// When a page last went to the disk.
    staged: Instant,
    /// Since when the source has lagged while another was healthy.
    lags_since: Option<Instant>,
    /// How many sources have been left. Each is given twice as long as the last, so that some transfer ends.
    left: u32,
    /// The source that was left last, and for how many more fetches it is passed over.
    passed_over: Option<(NodeId, u32)>,
}

/// A state of several pages that is on its way.
#[derive(Clone, Debug)]
struct Transfer {
    peer: NodeId,
    next: Bytes,
    upto: Slot,
    /// When the peer was first found silent since its last page.
    silent_since: Option<Instant>,
}

fn peers(cx: &Cx) -> u32 {
    cx.quorum().peers() as u32
}

impl CatchUp {
    /// Whether catching up takes several replies, of pages or of entries. Clients are then sent to another
    /// region, and the rest is fetched in the background.
    pub fn is_transferring(&self) -> bool {
        self.is_copying() || self.has_more_entries
    }

    fn is_copying(&self) -> bool {
        self.transfer.is_some() || self.awaits_room || self.comparison.is_under_way()
    }

    /// A repair goes on, since a bad block may be what keeps compaction from freeing any.
    fn lacks_room(&self, cx: &Cx) -> bool {
        !self.is_repairing()
            && match cx.env.room_for_copies {
                RoomForCopies::Any => false,
                RoomForCopies::Own => cx.replica.is_about_to_displace(cx.env.me),
                RoomForCopies::None => true,
            }
    }

    pub fn is_repairing(&self) -> bool {
        self.repair_sources != RegionSet::NONE
    }

    /// Whether the group lacks decided slots, and has asked every peer for them several times.
    pub fn is_stranded(&self, cx: &Cx) -> bool {
        self.missing.is_some() && self.misses >= STRANDED_AFTER * peers(cx) && !self.is_repairing()
    }

    /// Whether slots are missing or the copy is being repaired, and a whole round of fetches has brought nothing.
    pub fn has_asked_in_vain(&self, cx: &Cx) -> bool {
        (self.missing.is_some() || self.is_repairing()) && self.misses >= peers(cx)
    }

    /// Whether a repair has asked its sources as often, and has had nothing of use.
    pub fn is_repair_in_vain(&self, cx: &Cx) -> bool {
        self.is_repairing() && self.misses >= STRANDED_AFTER * peers(cx)
    }

    /// Begins, changes or ends a repair. It drops whatever is under way, because a repair takes pages that
    /// catching up would refuse.
    pub fn repair_from(&mut self, sources: RegionSet) {
        let peer = self.transfer.as_ref().map(|transfer| transfer.peer.region);
        let has_lost_source = self.is_repairing() && peer.is_some_and(|region| !sources.contains(region));
        if self.is_repairing() != (sources != RegionSet::NONE) || has_lost_source {
            *self = CatchUp { served_by: self.served_by, ..CatchUp::default() };
        }
        self.repair_sources = sources;
    }

    fn may_ask(&self, peer: NodeId) -> bool {
        !self.is_repairing() || self.repair_sources.contains(peer.region)
    }
}

impl Group {
    pub(super) fn hear_decided(&mut self, peer: NodeId, slot: Slot) {
        if slot > self.learner.released.applied {
            self.learner.learn_of(slot);
            self.catch_up.hint = Some(peer);
        }
    }

    pub(super) fn note_progress(&mut self, cx: &Cx) {
        self.progressed = cx.now();
        self.proposer.note_progress(cx.now());
        self.catch_up.misses = 0;
        self.catch_up.mute = RegionSet::NONE;
        self.catch_up.not_before = Instant::default();
        self.catch_up.missing.take_if(|missing| !missing.outlasts(self.learner.released.applied));
        let least = self.least_useful_state();
        self.catch_up.transfer.take_if(|transfer| transfer.upto < least);
    }

    /// The earliest slot whose state is worth installing. Votes are deleted once their slot is applied, and
    /// the head then stands in for them. So even a wrong state is replaced only by one of its own slot or a
    /// later one.
    /// Script: divergence/a_repair_never_lowers_the_head
    fn least_useful_state(&self) -> Slot {
        match self.catch_up.is_repairing() {
            true if Rule::HeadNeverFalls.is_off() => Slot(0),
            true => self.applied(),
            false => self.learner.released.applied.next(),
        }
    }

    /// Whether a vote in that slot waits until a peer has begun to send what this replica lacks. In a bare majority, that
    /// peer may be the only one that is up to date. If it applied the slot first, and had no older entries to send, the
    /// others could only copy its state, and nobody could confirm that.
    /// Script: confirm/stale_replicas_fetch_before_they_vote
    pub(super) fn fetches_before_voting(&self, cx: &Cx, slot: Slot) -> bool {
        let (next, catch_up) = (self.learner.released.applied.next(), &self.catch_up);
        slot > next
            && self.learner.has_missed_next()
            && self.learner.own_ballot(next).is_none()
            && (cx.env.backlog.admitted.contains_key(&self.id) || cx.replica.awaits_summaries(cx.env))
            && cx.has_none_to_spare()
            && !catch_up.is_transferring()
            && !catch_up.is_repairing()
            && catch_up.missing.is_none()
            && catch_up.misses < peers(cx)
    }

    pub(super) fn fetch_if_behind(&mut self, cx: &mut Cx) {
        if self.catch_up.is_repairing() {
            // One bad block can damage hundreds of groups, so their repairs share the budget of catching up.
            let is_damaged = cx.env.disputes.stop(self.id) == Some(Stop::Damaged);
            // One that has begun to cost votes does not, since other replicas of the group may be repairing too.
            let can_wait = is_damaged || self.catch_up.is_transferring();
            return self.fetch(cx, can_wait && !self.learner.has_declined());
        }
        if self.learner.heard <= self.learner.released.applied {
            (self.catch_up.asked, self.catch_up.has_more_entries) = (None, false);
            self.catch_up.awaits_room = false;
            return self.end_comparison(cx);
        }
        if self.learner.is_backlogged() {
            return;
        }
        // What this replica has had no room to vote on, it has no room to fetch either. Many groups may be waiting
        // like this, so they join the backlog, or they would all fetch at once when there is room again.
        let has_no_room = |share| self.learner.has_declined() || self.learner.ready_bytes > share;
        if self.learner.unapplied_share(cx.env).is_some_and(has_no_room) && !self.has_clients() {
            // A recovery waits for every goal of its shard, so it must have none that only a majority in good standing
            // could decide. Script: recovery/a_recovery_waits_for_no_undecided_slot
            let goal = if cx.replica.is_good() { self.learner.heard } else { self.learner.released.applied };
            return cx.env.backlog.admit(self.id, goal);
        }
        let is_stuck = cx.has_waited(self.progressed, STUCK_AFTER) && !self.awaits_transit(cx);
        // If only this node's link to a lease region is cut, its peers have released the slot, and can send
        // it.
        let is_held_up = || self.has_clients() && self.silent_lease_regions(cx).is_some();
        if !is_stuck && !self.learner.has_missed_next() && !is_held_up() {
            return;
        }
        // If no peer has the slot either, then it is undecided, and only a leader can end that.
        let misses = self.catch_up.misses;
        if misses >= peers(cx) || (self.reads.are_blocked() && (is_stuck || misses > 0)) {
            self.want_filled(cx, self.learner.heard);
        }
        // Before the summaries are in, most of the votes that a returning replica hears are in stale groups.
        if !self.has_clients() && cx.replica.awaits_summaries(cx.env) {
            cx.env.backlog.admit(self.id, self.learner.heard);
        }
        let can_wait = self.is_background(cx) || self.catch_up.is_transferring();
        if self.catch_up.is_transferring() && self.is_vote_needed(cx) {
            self.learner.note_need();
        }
        self.fetch(cx, can_wait && !self.is_vote_needed(cx));
    }

    /// Whether nothing waits in the group but its first fetch in the background.
    pub(super) fn only_awaits_backlog(&self) -> bool {
        let CatchUp { asked, misses, .. } = self.catch_up;
        asked.is_some_and(|asked| asked.background)
            && misses == 0
            && !self.catch_up.is_transferring()
            && !self.catch_up.is_repairing()
            && !self.has_clients()
            && self.withheld.is_empty()
            && !self.learner.has_declined()
            && !self.proposer.has_work(self.learner.released.applied)
    }

    /// With no replica to spare, nobody can write to the group until this one votes again. So it does not wait for the
    /// budget. Script: catch_up/a_replica_whose_vote_is_needed_does_not_wait_for_the_budget
    pub(super) fn is_vote_needed(&self, cx: &Cx) -> bool {
        let is_wanted = self.learner.wanted.is_some_and(|wanted| wanted.is_current(cx.now()));
        self.learner.has_declined() && (is_wanted || cx.has_none_to_spare())
    }

    /// Begins a transfer again at a healthy peer, if its source has become slow.
    /// Script: catch_up/a_transfer_leaves_a_source_that_has_become_slow
    fn leave_slow_source(&mut self, cx: &mut Cx) {
        let Some(source) = self.catch_up.transfer.as_ref().map(|transfer| transfer.peer) else { return };
        let (is_needed, catch_up, now) = (self.is_vote_needed(cx), &mut self.catch_up, cx.now());
        let is_slow = is_needed && catch_up.pace.interval.max(now.since(catch_up.pace.paged)) > SLOW_PAGE;
        let is_better = |&peer: &NodeId| peer != source && cx.env.is_healthy(peer) && catch_up.may_ask(peer);
        let others =
            if is_slow || !cx.env.is_healthy(source) { cx.replica.sources(cx.env) } else { Vec::new() };
        let untried = |peer: &NodeId| !catch_up.mute.contains(peer.region);
        let Some(other) = others.into_iter().filter(is_better).min_by_key(|peer| !untried(peer)) else {
            return catch_up.pace.lags_since = None;
        };
        let patience =
            if is_needed { LEAVE_IF_NEEDED_AFTER } else { LEAVE_AFTER } * (1 << catch_up.pace.left.min(10));
        if now.since(*catch_up.pace.lags_since.get_or_insert(now)) > patience {
            catch_up.pace.left += 1;
            catch_up.pace.passed_over = Some((source, peers(cx)));
            catch_up.mute = catch_up.mute.with(source.region).without(other.region);
            (catch_up.transfer, catch_up.page, catch_up.asked, catch_up.hint) =
                (None, None, None, Some(other));
        }
    }

    /// Whether the next fetch would bring a part of a state for which the disk has no room. Entries always come, since they may delete.
    /// Script: catch_up/a_copy_waits_for_room
    fn waits_for_room(&mut self, cx: &mut Cx, background: bool) -> bool {
        let is_first_copy = background && self.learner.released.applied == Slot(0);
        let waits = self.catch_up.lacks_room(cx) && (is_first_copy || self.catch_up.is_copying());
        self.catch_up.awaits_room &= waits;
        cx.env.has_waited_for_room |= waits;
        waits
    }

    fn fetch(&mut self, cx: &mut Cx, background: bool) {
        if self.waits_for_room(cx, background) {
            return;
        }
        self.leave_slow_source(cx);
        let is_repair = self.catch_up.is_repairing();
        // The job may be installing the last page, and the repair would then begin all over again.
        if is_repair && self.learner.is_writing && !self.catch_up.is_transferring() {
            return;
        }
        if self.pursue_comparison(cx)
            || self.waits_out_silence(cx, background)
            || self.is_answer_coming(cx, background)
            || self.catch_up.page.is_some()
            || cx.now() < self.catch_up.not_before
        {
            return;
        }
        self.catch_up.transfer.take_if(|transfer| !cx.env.is_reachable(transfer.peer));
        let page = self.catch_up.transfer.as_ref().map(|transfer| transfer.next.clone());
        let Some(basis) = self.basis(cx, page.as_ref()) else { return };
        let Some(peer) = self.choose_source(cx, background) else { return self.end_comparison(cx) };
        let need = match self.catch_up.misses {
            _ if is_repair => Need::Repair,
            misses if misses >= LAST_RESORT_AFTER * peers(cx) && !cx.replica.is_good() => Need::LastResort,
            _ if background && self.catch_up.has_more_entries => Need::MoreEntries,
            _ => Need::CatchUp,
        };
        let item = FetchItem { group: self.id, after: self.learner.released.applied, page, need, basis };
        self.catch_up.asked = Some(Asked { peer, at: cx.now(), background });
        if background {
            cx.env.backlog.item(peer, item);
        } else {
            cx.env.send(peer, Message::Fetch { items: vec![item], background, max_bytes: usize::MAX });
        }
    }

    /// Whether a transfer waits for its source to be heard again. The source keeps its snapshot meanwhile, even through a
    /// new session, so the next page is then simply asked for again.
    /// Script: catch_up/a_transfer_outlasts_moments_of_silence
    fn waits_out_silence(&mut self, cx: &Cx, background: bool) -> bool {
        let CatchUp { transfer: Some(transfer), asked, .. } = &mut self.catch_up else { return false };
        let is_silent = !cx.env.is_reachable(transfer.peer);
        let is_cut_off = |asked: &Asked| is_silent || !cx.env.links.is_up_since(asked.peer, asked.at);
        if !background || !(is_silent || asked.as_ref().is_some_and(is_cut_off)) {
            return false;
        }
        let is_patient = cx.now().since(*transfer.silent_since.get_or_insert(cx.now())) < OUTLAST_SILENCE;
        asked.take_if(|_| is_patient);
        is_patient && is_silent
    }

    /// Whether the last fetch may still be answered. If not, it counts as a miss. A fetch in the background
    /// has no time limit of its own, because the budget may hold it back for long.
    fn is_answer_coming(&mut self, cx: &mut Cx, background: bool) -> bool {
        let Some(asked) = self.catch_up.asked else { return false };
        let doublings = if self.awaits_transit(cx) { 3 } else { self.catch_up.misses.min(3) };
        let doublings = doublings.max(if cx.env.is_squeezed() { 2 } else { 0 });
        let is_left = asked.background && cx.env.backlog.left(asked.peer) >= Some(asked.at);
        let is_lost = is_left || (asked.background && cx.env.backlog.has_given_up(asked.peer, asked.at));
        if is_lost || !cx.env.links.is_up_since(asked.peer, asked.at) || !cx.env.is_reachable(asked.peer) {
            self.catch_up.transfer = None;
        } else if asked.background {
            return background;
        } else if !cx.is_overdue(asked.peer, asked.at, ASK_ANOTHER_AFTER * (1 << doublings)) {
            return true;
        }
        (self.catch_up.asked, self.catch_up.has_more_entries) = (None, false);
        self.end_comparison(cx);
        self.catch_up.mute = self.catch_up.mute.with(asked.peer.region);
        // A source that has been left goes last in line, so the next one takes its place in this turn.
        self.catch_up.misses += u32::from(!is_left);
        cx.env.count(Event::FetchRepeated);
        false
    }

    fn choose_source(&mut self, cx: &Cx, background: bool) -> Option<NodeId> {
        let catch_up = &mut self.catch_up;
        let hint = catch_up
            .hint
            .take()
            .filter(|&peer| cx.env.is_reachable(peer) && !catch_up.mute.contains(peer.region))
            .filter(|&peer| catch_up.may_ask(peer));
        catch_up.transfer.as_ref().map(|transfer| transfer.peer).or(hint).or_else(|| {
            let mut sources = cx.replica.sources(cx.env);
            sources.retain(|&peer| catch_up.may_ask(peer));
            // The others all get their turn before a source that has been left, although it may be the only one with a state.
            // Script: catch_up/a_slow_source_is_asked_again_only_after_the_others
            if let Some((slow, fetches)) = catch_up.pace.passed_over.take().filter(|_| sources.len() > 1) {
                sources.retain(|&peer| peer != slow);
                catch_up.pace.passed_over = (fetches > 1).then_some((slow, fetches - 1));
            }
            // A recovery may wait until the group is stranded, and each fetch from a mute peer would delay that by seconds.
            // Script: damage/a_mute_peer_does_not_keep_a_recovery_waiting_for_a_lost_group
            // So would asking a slow one in the rounds between the first and the last (bug 2534).
            let is_repeating = (peers(cx)..LAST_RESORT_AFTER * peers(cx)).contains(&catch_up.misses);
            let is_spent = |peer| is_repeating && !cx.env.is_healthy(peer);
            let answers = |peer: &NodeId| !catch_up.mute.contains(peer.region) && !is_spent(*peer);
            if catch_up.missing.is_some() && !catch_up.is_stranded(cx) && sources.iter().any(answers) {
                sources.retain(answers);
            }
            // A backlog is shared out among the sound sources, each as fast as it delivers, unless the links are the limit.
            if catch_up.misses == 0 {
                // The nearest stands in for this region's clients, so it is the first to have no time to spare.
                // Script: catch_up/a_backlog_is_not_fetched_from_a_saturated_peer
                let is_saturated = |&peer: &NodeId| cx.env.is_saturated(peer);
                let has_room = match cx.env.links.state {
                    LinkState::Free => background,
                    LinkState::Busy => background && sources.first().is_some_and(is_saturated),
                    LinkState::Full => false,
                };
                let is_sound = |peer: &&NodeId| has_room && cx.replica.is_sound_source(cx.env, **peer);
                let queue = |peer: &NodeId| (is_saturated(peer), cx.env.backlog.queue_at(*peer));
                let queues = sources.iter().take_while(is_sound).map(queue);
                // A queue tells only once many groups wait in it, and a few large ones would all be fetched from the nearest peer. So
                // the shards of a first copy each begin with another.
                let turn = if cx.replica.is_warming() { usize::from(cx.replica.shard.0) } else { 0 };
                let count = queues.clone().count();
                let shortest = queues.zip(0..).min_by_key(|&(queue, place)| (queue, (place + turn) % count));
                catch_up.first_source = shortest.map_or(0, |(_, place)| place);
                // The nearest peer leads the groups of this region's clients, so it has the least to spare.
                if !background && cx.env.is_squeezed() {
                    let sound = sources.iter().take_while(|&&peer| cx.replica.is_sound_source(cx.env, peer));
                    catch_up.first_source = usize::from(self.id.0[15]) % sound.count().max(1);
                }
            }
            sources.get((catch_up.first_source + catch_up.misses as usize) % sources.len().max(1)).copied()
        })
    }

    pub(super) fn on_fetched(&mut self, cx: &mut Cx, peer: NodeId, fetched: Fetched) {
        if self.own_copy().take_probed(cx, peer, &fetched) {
            return;
        }
        // A page that was asked for twice comes twice, and the second is not the answer to the fetch that has followed.
        if let (Fetched::Page { page, .. }, Some(transfer)) = (&fetched, &self.catch_up.transfer)
            && transfer.peer == peer
            && page.from.as_ref() != Some(&transfer.next)
        {
            return;
        }
        if let Fetched::Page { is_patch: true, .. } = fetched {
            return self.on_patch(cx, peer, fetched);
        }
        let was_asked = self.catch_up.asked.take_if(|asked| asked.peer == peer).is_some();
        let goes_on = matches!(&fetched, Fetched::Page { page, .. } if page.next.is_some());
        if was_asked && !goes_on && !matches!(fetched, Fetched::Later) {
            self.end_comparison(cx);
        }
        match fetched {
            Fetched::Large if was_asked && !self.catch_up.is_repairing() => {
                (self.catch_up.comparison, self.catch_up.hint) = (Comparison::Due, Some(peer));
            }
            Fetched::Entries { promise, after, entries, is_partial, testimony } => {
                let is_of_last = |it: &Testimony| it.slot.since(after) == entries.len() as u64;
                self.own_copy().keep_for_later(peer, testimony.filter(is_of_last));
                self.catch_up.has_more_entries = is_partial && !self.catch_up.is_repairing();
                // The nearest peer may be one that has just left a fetch unanswered.
                if is_partial && cx.env.is_healthy(peer) {
                    self.catch_up.hint = Some(peer);
                }
                self.adopt_promise(cx, promise);
                self.take_released(cx, after, entries, Event::EntriesFetched);
            }
            Fetched::Page { promise, after, page, disputed, testimony, .. } => {
                self.own_copy().keep_for_later(peer, testimony.filter(|_| page.next.is_none()));
                self.adopt_promise(cx, promise);
                let is_useless = page.head.applied < self.least_useful_state() || disputed.is_some();
                if self.catch_up.is_repairing() && is_useless {
                    self.note_miss(cx, was_asked);
                } else {
                    self.on_page(cx, peer, page, disputed, after, testimony);
                }
            }
            Fetched::Missing { nearest, furthest, futile } => {
                self.hear_missing(nearest, furthest, futile);
                self.on_nothing(cx, peer, was_asked);
            }
            Fetched::Nothing => self.on_nothing(cx, peer, was_asked),
            Fetched::Large | Fetched::Later => {}
        }
    }

    /// Takes the released entries of the slots that follow `after`, as far as they are news.
    pub(super) fn take_released(&mut self, cx: &mut Cx, after: Slot, entries: Vec<Entry>, event: Event) {
        let released = self.learner.released.applied;
        for entry in entries.into_iter().skip(released.since(after) as usize).filter(|_| after <= released) {
            cx.env.count(event);
            self.suspend_silent_lease_regions(cx);
            self.learner.push_released(entry);
            self.learner.learn_of(self.learner.released.applied);
            self.note_progress(cx);
            self.note_release(cx);
        }
    }

    fn on_nothing(&mut self, cx: &mut Cx, peer: NodeId, was_asked: bool) {
        // A restart can undo the applies to which the peer has testified, and a campaign may then be of use again.
        // Script: health/testimony_that_a_restart_has_undone_prevents_no_takeover
        self.copy.confirmations.set_testified(peer.region, Slot(0));
        // A peer whose transfer has expired does have a state to send.
        if was_asked && self.catch_up.transfer.is_none() && !self.catch_up.is_repairing() {
            self.try_votes(cx, peer);
        }
        self.note_miss(cx, was_asked);
    }

    fn note_miss(&mut self, cx: &Cx, was_asked: bool) {
        if was_asked {
            let catch_up = &mut self.catch_up;
            (catch_up.transfer, catch_up.has_more_entries) = (None, false);
            catch_up.misses += 1;
            let pause = if catch_up.is_stranded(cx) { STRANDED_PAUSE } else { PAUSE };
            catch_up.not_before = if catch_up.misses >= peers(cx) { cx.now() + pause } else { cx.now() };
        }
    }

    fn on_page(
        &mut self,
        cx: &mut Cx,
        peer: NodeId,
        page: Box<Page>,
        disputed: Option<Fork>,
        after: Slot,
        testimony: Option<Testimony>,
    ) {
        let expected = self.catch_up.transfer.as_ref().map(|transfer| (transfer.peer, &transfer.next));
        let is_expected = expected == page.from.as_ref().map(|from| (peer, from));
        let is_useful = page.head.applied >= self.least_useful_state() && self.catch_up.may_ask(peer);
        if is_expected && self.catch_up.page.is_none() && is_useful {
            if page.from.is_none() && page.next.is_some() && self.catch_up.lacks_room(cx) {
                return self.catch_up.awaits_room = true;
            }
            if let Some(fork) = disputed.filter(|_| cx.env.disputes.ruling(self.id).is_none()) {
                cx.env.set_stop(self.id, Some(Stop::Undecided(fork)));
            }
            self.catch_up.served_by = disputed.is_none().then_some(peer.region);
            cx.env.count(Event::PageFetched);
            let pace = &mut self.catch_up.pace;
            if page.from.is_none() {
                (pace.paged, pace.lags_since) = (cx.now(), None);
                // Only for a repair does a peer send a state that is not confirmed as far as this replica had got.
                let least = if self.catch_up.repair_sources == RegionSet::NONE { after } else { Slot(0) };
                self.catch_up.source_confirmed = testimony.map_or(least, |it| it.confirmed.max(least));
                // A copy that is to be replaced is sent without testimony, and may go back to any choice.
                self.catch_up.source_choice =
                    testimony.map_or(Choice::unknown(page.head.applied), |it| it.choice);
            }
            pace.interval = cx.now().since(std::mem::replace(&mut pace.paged, cx.now()));
            self.learner.learn_of(page.head.applied);
            self.catch_up.transfer = page.next.clone().map(|next| Transfer {
                peer,
                next,
                upto: page.head.applied,
                silent_since: None,
            });
            // What another peer answers, or fails to, must not end this transfer.
            // Script: catch_up/a_transfer_outlasts_another_peers_empty_answer
            self.catch_up.asked.take_if(|_| page.next.is_some());
            // A peer that sends the first pages and never the last must not be the next one asked again.
            let (failures, is_last) = ((self.catch_up.misses, self.catch_up.mute), page.next.is_none());
            self.catch_up.page = Some(page);
            self.note_progress(cx);
            if !is_last {
                (self.catch_up.misses, self.catch_up.mute) = failures;
            }
        }
    }

    /// The job that installs the next page, unless entries have overtaken it. A disputed state must not
    /// reach the disk before the record that stops the group, and a stopped copy is kept aside first.
    pub(super) fn take_page(&mut self, cx: &mut Cx) -> Option<Work> {
        if self.catch_up.page.is_none() || !cx.env.disputes.is_saved(self.id, cx.env.writer.synced()) {
            return None;
        }
        let least = self.least_useful_state();
        // A page can wait for a long apply. Script: catch_up/a_transfer_that_has_stood_still_for_long_begins_again
        let has_expired =
            cx.now().since(std::mem::replace(&mut self.catch_up.pace.staged, cx.now())) > PAGES_EXPIRE_AFTER;
        // This replica may have executed more slots since it asked, and the state may be wrong in those. It then asks again.
        let is_less_confirmed = self.applied() > self.catch_up.source_confirmed;
        let is_overtaken = is_less_confirmed && !self.catch_up.is_repairing();
        let is_useful = |page: &Page| {
            page.head.applied >= least && !is_overtaken && !(has_expired && page.from.is_some())
        };
        let Some(page) = self.catch_up.page.take().filter(|page| is_useful(page)) else {
            self.catch_up.transfer = None;
            return None;
        };
        if page.next.is_none() {
            let choice = self.catch_up.source_choice;
            if !self.own_copy().prepare_for_choice(cx, choice) {
                self.catch_up.page = Some(page);
                return None;
            }
            self.copy.arriving_choice = Some(choice);
            cx.env.count(Event::StateInstalled);
            self.learner.leap(page.head);
            self.catch_up.missing.take_if(|missing| !missing.outlasts(self.learner.released.applied));
            let may_be_overruled = !self.state.acceptor.choice.is_same_as(choice) && self.applied() > Slot(0);
            if may_be_overruled || cx.env.disputes.ruling(self.id).is_some() {
                return Some(Work::Replace { group: self.id, page });
            }
        }
        let keeps_readable = is_less_confirmed && page.next.is_none();
        Some(Work::Install { group: self.id, page, keeps_readable, background: !self.has_clients() })
    }

    /// Installs a state that no peer has sent. Nothing confirms that until an operator has chosen it.
    pub(super) fn on_given_up(&mut self, cx: &mut Cx, page: Box<Page>) {
        let is_damaged = cx.env.disputes.stop(self.id) == Some(Stop::Damaged);
        let least = if is_damaged { self.applied() } else { self.learner.released.applied.next() };
        if cx.replica.is_good() && page.head.applied >= least && !self.learner.is_writing {
            self.catch_up = CatchUp { served_by: Some(cx.region()), ..CatchUp::default() };
            self.learner.learn_of(page.head.applied);
            self.learner.leap(page.head);
            self.learner.is_writing = true;
            cx.env.start(Work::Replace { group: self.id, page });
        }
    }

    /// A stopped replica that now has the copy of a peer that serves the group may serve it too.
    pub(super) fn on_installed(&mut self, cx: &mut Cx) {
        cx.env.note_installed(cx.replica, self.id, self.catch_up.served_by);
    }
}
