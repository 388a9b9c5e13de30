//! Brings groups into memory when something happens in them, and lets them go when it is over.

use std::collections::hash_map::Entry;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Host;
use super::replicas::MIN_WINDOW;
use crate::cache::Cache;
use crate::context::{Cx, Env, UnappliedShares};
use crate::group::{Group, IdleGroup, Input};
use crate::job::{Change, Work, Written};
use crate::replica::Progress;
use crate::report::Event;
use crate::writer::OwnVote;
use crate::{
    Answer, Ballot, Footprint, GroupId, GroupMessage, Instant, Message, NodeId, ReadStamp, RegionSet,
    ReplicaStatus, Report, Shard, Slot, Stored, Testimony, Vigour, prefetch,
};

/// An idle group leaves the cache after one or two sweeps of this many seconds, even if there is room.
const SWEEP_SECONDS: usize = 600;
const MAX_POLLED: usize = 1024;
/// A host that is full still takes on this many groups in each poll. Otherwise nodes that are full of
/// different groups could wait for each other for ever. It takes on as many again for questions, so that a flood of
/// reads takes no place from a vote. Script: late/a_full_peer_answers_a_readers_question
const OVER_LIMIT_PER_POLL: usize = 4;
/// How many groups' memory is kept for use again.
const MAX_SPARE: usize = 256;
const TAKEN_BACK_PER_POLL: usize = 4;
const HOT_REPORTED: usize = 10;
/// A group that is being loaded may keep this many bytes of messages, whatever the others keep.
const LOADING_ALLOWANCE: usize = 2 << 10;

#[derive(Clone, Debug)]
pub(super) struct Groups {
    busy: FxHashMap<GroupId, Busy>,
    /// Groups that have come to rest, whose memory is used again for the next ones that wake.
    #[allow(clippy::vec_box, reason = "a box is handed on without moving what is in it")]
    spare: Vec<Box<Group>>,
    /// What has arrived for groups that are being read from the disk.
    loading: FxHashMap<GroupId, Loading>,
    /// The sum of their `bytes`.
    loading_bytes: usize,
    /// The idle groups. It may also hold an outdated copy of a busy group.
    cache: Cache,
    /// Groups taken on since the last poll, although there was no room: for requests, and for questions.
    over_limit: [usize; 2],
}

/// What waits for a group that is being read from the disk.
#[derive(Clone, Debug, Default)]
struct Loading {
    inputs: Vec<Input>,
    /// The highest slot that is known only from marks, and from votes for which there was no room.
    mark: Slot,
    /// The highest ballot that a peer is known to have promised.
    promise: Ballot,
    /// The size of the peers' messages that have been kept.
    bytes: usize,
    /// When the first of the clients that wait arrived.
    awaited_since: Option<Instant>,
    began: Instant,
}

impl Loading {
    /// Keeps an input, unless it is a peer's message and too many of those wait in the whole host. A read may hang for
    /// ever, so such a message leaves only a mark, as it does at a host that is swamped.
    /// Script: health/a_load_that_hangs_keeps_only_so_many_messages
    fn push(&mut self, env: &mut Env, bytes_in_all: &mut usize, mark: Option<Slot>, input: Input) {
        self.mark = self.mark.max(mark.unwrap_or_default());
        if let Input::Promised(ballot) = input {
            return self.promise = self.promise.max(ballot);
        }
        if let Input::Message(_, message) = &input {
            let bytes = size_of::<Input>() + message.payload();
            if *bytes_in_all > env.settings.held_bytes_in_all / 4 && self.bytes + bytes > LOADING_ALLOWANCE {
                env.count(Event::Swamped);
                return self.keep_only_marks(&input);
            }
            self.bytes += bytes;
            *bytes_in_all += bytes;
        }
        if input.ticket().is_some() {
            self.awaited_since.get_or_insert(env.now);
        }
        // A group is polled anyway once it has been loaded.
        if !matches!(input, Input::Poll) {
            self.inputs.push(input);
        }
    }

    /// Keeps what reads must know of an input that is dropped.
    fn keep_only_marks(&mut self, input: &Input) {
        self.mark = self.mark.max(input.slot());
        if let Input::Message(_, message) = input {
            self.promise = self.promise.max(message.announced_promise().unwrap_or_default());
        }
    }
}

/// A group in which something is under way. A poll looks at every one, so what it needs is outside the box.
#[derive(Clone, Debug)]
struct Busy {
    group: Box<Group>,
    next_review: Instant,
    has_clients: bool,
    awaits_timer: bool,
}

impl Busy {
    fn wake(spare: Option<Box<Group>>, id: GroupId, idle: &IdleGroup, now: Instant) -> Busy {
        let group = match spare {
            Some(mut group) => {
                group.reuse(id, idle, now);
                group
            }
            None => Box::new(Group::wake(id, *idle, now)),
        };
        Busy { next_review: group.next_review, group, has_clients: false, awaits_timer: false }
    }
}

impl Groups {
    pub fn new(cached_groups: usize) -> Groups {
        let (busy, spare, loading, loading_bytes, over_limit) = Default::default();
        Groups { busy, spare, loading, loading_bytes, cache: Cache::new(cached_groups), over_limit }
    }

    pub fn is_busy(&self, id: GroupId) -> bool {
        self.busy.contains_key(&id)
    }

    /// Whether any group needs to be polled. One that is being loaded does, because its clients must be sent
    /// elsewhere in time if the disk hangs.
    /// Script: health/a_hung_load_is_noticed_without_links
    pub fn has_busy(&self) -> bool {
        !self.busy.is_empty() || !self.loading.is_empty()
    }

    /// Each group with something under way, and the highest slot that it has heard of.
    pub fn heard(&self) -> impl Iterator<Item = (GroupId, Slot)> + '_ {
        let queued = |(&id, loading): (&GroupId, &Loading)| {
            (id, loading.inputs.iter().map(Input::slot).fold(loading.mark, Slot::max))
        };
        self.busy.iter().map(|(&id, busy)| (id, busy.group.heard())).chain(self.loading.iter().map(queued))
    }

    /// The group, if it is busy.
    pub fn busy(&self, id: GroupId) -> Option<&Group> {
        self.busy.get(&id).map(|busy| &*busy.group)
    }

    /// Whether the group has applied a slot that it has heard of. It stays busy until it has applied all of
    /// those.
    pub fn has_applied(&self, id: GroupId, slot: Slot) -> bool {
        !self.loading.contains_key(&id) && self.busy.get(&id).is_none_or(|busy| busy.group.applied() >= slot)
    }

    pub fn progress(&self, id: GroupId) -> Progress {
        match self.busy(id) {
            Some(group) => Progress::Busy { applied: group.applied(), heard: group.heard() },
            None if self.loading.contains_key(&id) => Progress::Loading,
            None => Progress::Idle,
        }
    }

    pub fn get_busy(&self, id: GroupId) -> Option<&Group> {
        self.busy.get(&id).map(|busy| &*busy.group)
    }

    /// What this replica's vote says of its slot as it leaves, and the regions that wait for it.
    pub fn finish_vote(&mut self, cx: &Cx, vote: &OwnVote) -> (Option<Testimony>, RegionSet) {
        let Some(Busy { group, .. }) = self.busy.get_mut(&vote.group) else {
            let idle = self.cache.get_mut(vote.group, false);
            return (idle.and_then(|it| it.testimony_for_peers(cx, vote.group)), cx.quorum().all());
        };
        let mut copy = group.own_copy();
        let forecast = copy.forecast_for_vote(cx, vote.slot, vote.ballot);
        (forecast, copy.awaiting(cx, forecast.is_some()))
    }

    pub fn count_busy(&self) -> usize {
        self.busy.len() + self.loading.len()
    }

    pub fn awaits_long_apply(&self, id: GroupId) -> bool {
        self.busy.get(&id).is_some_and(|busy| busy.group.awaits_long_apply())
    }

    /// As [`Group::asked_in_vain`].
    pub fn asked_in_vain(&self, id: GroupId) -> RegionSet {
        self.busy.get(&id).map_or(RegionSet::NONE, |busy| busy.group.asked_in_vain())
    }

    pub fn uncache(&mut self, is_gone: impl Fn(GroupId) -> bool) {
        self.cache.retain(|id| !is_gone(id));
    }

    pub fn report(&self, now: Instant) -> Report {
        let mut hot: Vec<_> = self.busy.values().filter_map(|busy| busy.group.hot_report(now)).collect();
        hot.sort_by_key(|group| std::cmp::Reverse(group.waiting));
        hot.truncate(HOT_REPORTED);
        let busy_groups = self.count_busy();
        Report { hot, busy_groups, groups_in_memory: busy_groups + self.cache.len(), ..Report::default() }
    }
}

impl Host {
    /// Whether the group only looks empty here, because no peer has been able to send it. That may never change.
    pub fn lacks(&self, id: GroupId) -> bool {
        match self.groups.busy.get(&id) {
            Some(busy) => busy.group.lacks_everything(),
            None => self
                .replicas
                .get(id.shard(self.env.settings.shards))
                .is_some_and(|it| it.left_behind.contains(&id)),
        }
    }

    /// Whether another replica has applied an entry of the group that this one has yet to. Holding that entry back
    /// would slow no writer, and only leave this replica further and further behind.
    /// Script: catch_up/a_paced_replica_notices_that_it_is_outpaced
    pub fn is_outpaced(&self, id: GroupId) -> bool {
        self.groups.busy.get(&id).is_some_and(|busy| busy.group.is_outpaced())
    }

    /// If the group is in memory: the last slot that is confirmed, and whether that is the last that has been applied.
    pub fn confirmed(&mut self, id: GroupId) -> Option<(Slot, bool)> {
        let Groups { busy, cache, .. } = &mut self.groups;
        busy.get(&id)
            .map(|it| it.group.confirmation())
            .or_else(|| Some(cache.get_mut(id, false)?.confirmation()))
    }

    /// The state of a group that is in memory, unless it has applied a slot that is not confirmed yet.
    pub fn settled(&mut self, id: GroupId) -> Option<crate::Confirmed> {
        match self.groups.busy.get(&id) {
            Some(busy) => busy.group.settled(),
            None => self.groups.cache.get_mut(id, false)?.settled(),
        }
    }

    /// Whether a current read would be answered from memory, and without a word from any peer.
    pub(super) fn is_readable(&mut self, id: GroupId, footprint: &Footprint, stamp: ReadStamp) -> bool {
        let Some(replica) = self.replicas.get_mut(id.shard(self.env.settings.shards)) else { return false };
        let is_stale = replica.marks.contains(id) || replica.marked_promises.contains_key(&id);
        let cx = &Cx { env: &mut self.env, replica };
        !is_stale
            && match self.groups.busy.get(&id) {
                Some(busy) => busy.group.is_readable(cx, footprint, stamp),
                None => self.groups.cache.get_mut(id, false).is_some_and(|it| it.is_read_locally(cx, stamp)),
            }
    }

    /// Whether too few of the group's replicas can be heard to confirm anything.
    pub fn is_alone(&mut self, id: GroupId) -> bool {
        let replica = self.replicas.get_mut(id.shard(self.env.settings.shards));
        replica.is_some_and(|replica| Cx { env: &mut self.env, replica }.is_alone())
    }

    /// [Prefetches](prefetch) the groups and the replicas of messages that are about to be received from `peer`. It changes nothing.
    pub fn prefetch_for(&mut self, peer: NodeId, messages: &[Message]) {
        let Groups { busy, cache, .. } = &mut self.groups;
        let ids =
            messages.iter().filter_map(|it| if let Message::Group(id, _) = it { Some(id) } else { None });
        let replicas = ids.clone().filter_map(|id| self.replicas.get(id.shard(self.env.settings.shards)));
        replicas.for_each(|replica| replica.prefetch_for(peer.region));
        for id in ids.clone() {
            match busy.get(id) {
                Some(busy) => prefetch(&*busy.group),
                None => cache.get_mut(*id, false).into_iter().for_each(|idle| prefetch(idle)),
            }
        }
        ids.filter_map(|id| busy.get(id)).for_each(|busy| busy.group.prefetch_votes());
    }

    /// Hands an input to a group, which is first woken or loaded if need be. If the group is marked as stale,
    /// it learns that first.
    pub(super) fn enter(&mut self, id: GroupId, input: Input) {
        let shard = id.shard(self.env.settings.shards);
        let Some(replica) = self.replicas.get_mut(shard) else { return };
        if let Some(ballot) = replica.marked_promises.remove(&id) {
            self.enter(id, Input::Promised(ballot));
            return self.enter(id, input);
        }
        let (env, Groups { busy, spare, loading, loading_bytes, cache, .. }) =
            (&mut self.env, &mut self.groups);
        env.links.note_activity();
        let mark = if replica.marks.is_empty() { None } else { replica.marks.remove(id) };
        if let Some(slot) = mark {
            env.backlog.admit(id, slot);
        }
        let is_client = input.ticket().is_some();
        let cx = &mut Cx { env, replica };
        let mut entry = match busy.entry(id) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(vacant) => {
                if let Some(queued) = loading.get_mut(&id) {
                    // A load in the background can hang while this node stays well, and its peers would wait for it.
                    // Script: confirm/a_replica_whose_load_hangs_abstains
                    if let Input::Message(peer, GroupMessage::AskTestimony { .. }) = input
                        && cx.replica.is_good()
                        && cx.now().since(queued.began) > 2 * cx.env.settings.suspect_after
                    {
                        cx.tell(peer, id, GroupMessage::Abstain);
                    }
                    return queued.push(cx.env, loading_bytes, mark, input);
                }
                let Some(idle) = cache.get_mut(id, is_client) else {
                    // Another region's client may be waiting for this replica's vote.
                    let is_awaited = is_client || matches!(input, Input::Message(..));
                    let background = !is_awaited && cx.env.backlog.admitted.contains_key(&id);
                    cx.env.start(Work::Load { group: id, background });
                    let queued =
                        loading.entry(id).or_insert(Loading { began: cx.now(), ..Loading::default() });
                    return queued.push(cx.env, loading_bytes, mark, input);
                };
                if mark.is_none() && idle.try_handle(cx, &input) {
                    return;
                }
                vacant.insert_entry(Busy::wake(spare.pop(), id, idle, cx.now()))
            }
        };
        let Busy { group, next_review, has_clients, awaits_timer } = entry.get_mut();
        if let Some(slot) = mark {
            group.handle(cx, Input::Mark(slot));
        }
        let (is_poll, is_vote) =
            (matches!(input, Input::Poll), mark.is_none() && group.is_ordinary_vote(&input));
        group.handle(cx, input);
        if is_vote && group.awaits_more_votes(cx) {
            return;
        }
        group.advance(cx, is_poll);
        let Cx { env, replica } = cx;
        // A replica that is moving in must not leave a group behind on the strength of an earlier attempt.
        let has_only_caught_up = env
            .backlog
            .note_applied(id, if replica.has_fenced() { group.decided().applied } else { group.applied() });
        if !replica.barriers.is_empty() {
            self.at_barrier.insert(shard);
        }
        if replica.is_fencing() {
            self.fencing.insert(shard);
        }
        if replica.is_taking_census() {
            self.taking_census.insert(shard);
        }
        if let Some(idle) = group.rest() {
            match has_only_caught_up {
                true => cache.put_in_passing(id, idle),
                false => cache.put(id, idle, is_client),
            }
            cache.shrink(env);
            let Busy { group, .. } = entry.remove();
            if spare.len() < MAX_SPARE {
                spare.push(group);
            }
        } else if replica.status == ReplicaStatus::Superseded && group.is_on_disk(env.writer.synced()) {
            entry.remove();
            cache.remove(id);
        } else {
            (*next_review, *has_clients, *awaits_timer) =
                (group.next_review, group.has_clients(), group.awaits_timer());
        }
    }

    /// Hands a group that has been loaded the inputs that waited for it. Reads go last, and so do the questions of peers' reads.
    /// They rely on the pongs that have arrived by now, so they must know of every vote that came before those.
    /// Script: late/a_peer_that_is_loading_tells_of_the_votes_that_wait
    pub(super) fn on_loaded(&mut self, id: GroupId, stored: Stored) {
        self.env.count(Event::Loaded);
        self.env.note_loaded(id, stored.head.applied);
        let Loading { mut inputs, mark, promise, bytes, .. } =
            self.groups.loading.remove(&id).expect("only a loading group is loaded");
        self.groups.loading_bytes -= bytes;
        let replica =
            self.replicas.get_mut(id.shard(self.env.settings.shards)).expect("a shard in use is not deleted");
        let idle = IdleGroup::loaded(&stored, self.groups.cache.take_habits(id));
        let mut busy = Busy::wake(self.groups.spare.pop(), id, &idle, self.env.now);
        busy.group.restore_votes(&stored.votes);
        let cx = &mut Cx { env: &mut self.env, replica };
        busy.group.handle(cx, Input::Mark(mark));
        let marked = cx.replica.marked_promises.remove(&id).unwrap_or_default();
        busy.group.handle(cx, Input::Promised(promise.max(marked)));
        if let Some(slot) = cx.replica.marks.remove(id) {
            cx.env.backlog.admit(id, slot);
            busy.group.handle(cx, Input::Mark(slot));
        }
        let is_question = |input: &Input| {
            matches!(input, Input::Read(..) | Input::Message(_, GroupMessage::AskProposals { .. }))
        };
        inputs.extract_if(.., |input| !is_question(input)).for_each(|news| busy.group.handle(cx, news));
        inputs.into_iter().for_each(|question| busy.group.handle(cx, question));
        self.groups.busy.insert(id, busy);
        self.enter(id, Input::Poll);
    }

    pub(super) fn on_written(&mut self, Written { group, change }: Written) {
        match &change {
            Change::Applied { head, digest, digests_before, outcomes, .. } if !outcomes.is_empty() => {
                let is_background = self.env.backlog.admitted.contains_key(&group);
                if !is_background {
                    let digests = digests_before.iter().skip(1).chain([digest]).rev().copied();
                    self.digests.remember(group, head.applied, digests);
                }
                let attested = || self.groups.busy.get(&group).and_then(|it| it.group.attested(head.applied));
                // Otherwise a peer would read each of millions of groups, to compare what has just been compared.
                if !is_background || attested().is_none_or(|it| it.digest != *digest) {
                    self.note_digest((group, head.applied, *digest), is_background);
                }
            }
            Change::Installed(..) => self.digests.forget_recent(),
            _ => {}
        }
        self.env.out.changed.iter_mut().for_each(|changed| changed.push(group));
        self.enter(group, Input::Written(change));
    }

    /// Sends the clients of groups that are being loaded to another region. That is safe, because nothing has
    /// been done for them yet. It spares the groups in which no client has waited for `patience`.
    pub(super) fn redirect_loading(&mut self, patience: Duration) {
        for Loading { inputs, awaited_since, .. } in self.groups.loading.values_mut() {
            if awaited_since.take_if(|since| self.env.now.since(*since) >= patience).is_none() {
                continue;
            }
            inputs.retain(|input| {
                let Some(ticket) = input.ticket() else { return true };
                self.env.count(Event::Elsewhere);
                self.env.answer(ticket, Answer::Elsewhere);
                false
            });
        }
    }

    /// Handles a peer's message about a group. A host with too many busy groups takes on no more for its
    /// peers. It only marks the group as stale, and catches up later. Peers send again what they still need.
    pub(super) fn hear(&mut self, peer: NodeId, id: GroupId, message: GroupMessage) {
        let shard = id.shard(self.env.settings.shards);
        let replica = self.replicas.get_mut(shard).filter(|replica| replica.peer(peer.region) == Some(peer));
        let Some(replica) = replica else { return };
        replica.heard_news = true;
        let Groups { busy, loading, over_limit, .. } = &mut self.groups;
        let has_room = busy.len() + loading.len() < self.env.settings.busy_groups;
        if has_room || busy.contains_key(&id) || loading.contains_key(&id) {
            return self.enter(id, Input::Message(peer, message));
        }
        let taken = &mut over_limit[usize::from(message.is_question())];
        let is_awaited = message.is_request() || message.is_question();
        if *taken < OVER_LIMIT_PER_POLL && is_awaited && !self.env.is_disk_late() {
            *taken += 1;
            return self.enter(id, Input::Message(peer, message));
        }
        self.env.count(Event::Swamped);
        match (message.announced_promise(), message) {
            (Some(ballot), _) => replica.mark_promise(id, ballot),
            (_, GroupMessage::Vote { slot, .. } | GroupMessage::Unsynced { slot }) => {
                replica.marks.add(id, slot)
            }
            _ => return,
        }
        replica.least_window = replica.least_window.max(MIN_WINDOW);
        self.unfinished.insert(shard);
    }

    /// Lets busy groups check their time-outs. It polls only those that have waited longest, or a backlog
    /// would leave time for nothing else. A group with clients is polled every time if it waits for a timer or a
    /// link is unhealthy, because clients need a quick failover.
    pub(super) fn poll_groups(&mut self) {
        self.groups.over_limit = [0; 2];
        let (mut with_clients, mut without) = (Vec::new(), Vec::new());
        for (&id, &Busy { next_review, has_clients, awaits_timer, .. }) in &self.groups.busy {
            let is_urgent = awaits_timer || (has_clients && !self.env.links.are_healthy);
            if is_urgent || next_review <= self.env.now {
                if has_clients { &mut with_clients } else { &mut without }.push((next_review, id));
            }
        }
        for mut due in [with_clients, without] {
            if due.len() > MAX_POLLED {
                due.select_nth_unstable(MAX_POLLED);
                due.truncate(MAX_POLLED);
            }
            due.into_iter().for_each(|(_, id)| self.enter(id, Input::Poll));
        }
    }

    /// Takes back a few of the groups that this host lost while it was away, once it has caught up.
    pub(super) fn take_some_back(&mut self) {
        for _ in 0..TAKEN_BACK_PER_POLL.min(self.env.ousted.len()) {
            let env = &mut self.env;
            let has_time = env.backlog.is_level && env.links.vigour == Vigour::HasRoom && env.is_well();
            let has_time = has_time && env.changes_left > 0;
            let Some((id, lost)) = env.ousted.pop_front_if(|_| has_time) else { return };
            match self.replicas.get(id.shard(env.settings.shards)).filter(|replica| replica.is_good()) {
                Some(replica) if replica.is_leased(env) => self.enter(id, Input::TakeBack(lost)),
                Some(_) => env.ousted.push_back((id, lost)),
                None => {}
            }
        }
    }

    /// Gives up every transaction that waits in this host.
    pub(super) fn abandon_writes(&mut self) {
        self.redirect_loading(Duration::ZERO);
        for (id, Busy { group, .. }) in &mut self.groups.busy {
            if let Some(replica) = self.replicas.get_mut(id.shard(self.env.settings.shards)) {
                group.abandon_txns(&mut Cx { env: &mut self.env, replica });
            }
        }
    }

    /// Makes a shard's groups forget what they have heard from replicas that have changed hands.
    pub(super) fn forget_replaced(&mut self, shard: Shard) {
        let Some(replica) =
            self.replicas.get_mut(shard).filter(|replica| replica.replaced != RegionSet::NONE)
        else {
            return;
        };
        let (regions, shards) = (std::mem::take(&mut replica.replaced), self.env.settings.shards);
        let mut cx = Cx { env: &mut self.env, replica };
        for (_, Busy { group, .. }) in self.groups.busy.iter_mut().filter(|(id, _)| id.shard(shards) == shard)
        {
            group.forget(&mut cx, regions);
        }
        for (_, loading) in self.groups.loading.iter_mut().filter(|(id, _)| id.shard(shards) == shard) {
            let is_void =
                |input: &mut Input| matches!(input, Input::Message(peer, _) if regions.contains(peer.region));
            let void: Vec<Input> = loading.inputs.extract_if(.., is_void).collect();
            void.iter().for_each(|input| loading.keep_only_marks(input));
        }
    }

    /// Each group bounds the entries that it holds, but a region that returns may have many large groups to fetch.
    /// And if applies fall behind, as they do when checkpoints are slow, entries pile up in all groups at once.
    pub(super) fn measure_held_entries(&mut self) {
        let held: usize = self.groups.busy.values().map(|busy| busy.group.bytes_held_behind_gap()).sum();
        self.env.is_short_of_memory = held > self.env.settings.held_bytes_in_all;
        let limit = self.env.settings.held_bytes_in_all / 2;
        let share = |is_long| {
            let groups = self.groups.busy.values().filter(|busy| busy.group.awaits_long_apply() == is_long);
            let waiting = groups.map(|busy| busy.group.bytes_being_applied()).filter(|&bytes| bytes > 0);
            let (groups, bytes) = waiting.fold((0, 0), |(n, sum), it| (n + 1, sum + it));
            (bytes > limit).then(|| limit / groups)
        };
        self.env.unapplied_shares = UnappliedShares { quick: share(false), long: share(true) };
    }

    pub(super) fn age_cache(&mut self) {
        let cache = &mut self.groups.cache;
        cache.shrink(&self.env);
        cache.sweep(cache.len().div_ceil(SWEEP_SECONDS).min(cache.len() / 64), &self.env);
    }
}
