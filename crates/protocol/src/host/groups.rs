//! Brings groups into memory when something happens in them, and lets them go when it is over.

use rustc_hash::FxHashMap;

use super::Host;
use super::replicas::MIN_WINDOW;
use crate::cache::Cache;
use crate::context::Cx;
use crate::group::{Group, Input};
use crate::job::{Change, Work, Written};
use crate::report::Event;
use crate::{
    Answer, GroupId, GroupMessage, Instant, NodeId, RegionSet, ReplicaStatus, Report, Shard, Slot, Stored,
};

/// An idle group leaves the cache after one or two sweeps of this many seconds, even if there is room.
const SWEEP_SECONDS: usize = 600;
const MAX_POLLED: usize = 1024;
/// A host that is full still takes on this many groups in each poll. Otherwise nodes that are full of
/// different groups could wait for each other for ever.
const OVER_LIMIT_PER_POLL: usize = 4;
/// The groups that are catching up may together hold as many entries as this many full ones.
const FULL_GROUPS: usize = 8;
const HOT_REPORTED: usize = 10;

#[derive(Clone, Debug, Default)]
pub(super) struct Groups {
    busy: FxHashMap<GroupId, Box<Group>>,
    /// What has arrived for groups that are being read from the disk.
    loading: FxHashMap<GroupId, Vec<Input>>,
    /// The idle groups. It may also hold an outdated copy of a busy group.
    cache: Cache,
    /// Groups taken on since the last poll, although there was no room.
    over_limit: usize,
}

impl Groups {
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
        let queued = |(&id, inputs): (&GroupId, &Vec<Input>)| {
            (id, inputs.iter().map(Input::slot).max().unwrap_or_default())
        };
        self.busy.iter().map(|(&id, group)| (id, group.heard())).chain(self.loading.iter().map(queued))
    }

    /// Whether the group has applied a slot that it has heard of. It stays busy until it has applied all of
    /// those.
    pub fn has_applied(&self, id: GroupId, slot: Slot) -> bool {
        !self.loading.contains_key(&id) && self.busy.get(&id).is_none_or(|group| group.applied() >= slot)
    }

    pub fn uncache(&mut self, is_gone: impl Fn(GroupId) -> bool) {
        self.cache.retain(|id| !is_gone(id));
    }

    pub fn report(&self, now: Instant) -> Report {
        let mut hot: Vec<_> = self.busy.values().filter_map(|group| group.hot_report(now)).collect();
        hot.sort_by_key(|group| std::cmp::Reverse(group.waiting));
        hot.truncate(HOT_REPORTED);
        let busy_groups = self.busy.len() + self.loading.len();
        Report { hot, busy_groups, groups_in_memory: busy_groups + self.cache.len(), ..Report::default() }
    }
}

impl Host {
    /// Hands an input to a group, which is first woken or loaded if need be. If the group is marked as stale,
    /// it learns that first.
    pub(super) fn enter(&mut self, id: GroupId, input: Input) {
        let shard = id.shard(self.env.settings.shards);
        let Some(replica) = self.replicas.get_mut(&shard) else { return };
        let (env, groups) = (&mut self.env, &mut self.groups);
        let mark = replica.marks.remove(id).inspect(|&slot| env.backlog.admit(id, slot));
        let is_client = matches!(input, Input::Read(..) | Input::Commit(..));
        // Another region's client may be waiting for this replica's vote.
        let is_awaited = is_client || matches!(input, Input::Message(..));
        let inputs = mark.map(Input::Mark).into_iter().chain([input]);
        let mut woken = None;
        let group = if let Some(group) = groups.busy.get_mut(&id) {
            &mut **group
        } else if let Some(queued) = groups.loading.get_mut(&id) {
            return queued.extend(inputs);
        } else if let Some(&idle) = groups.cache.get(id) {
            woken.insert(Group::wake(id, idle, env.now))
        } else {
            let background = !is_awaited && env.backlog.admitted.contains_key(&id);
            env.start(Work::Load { group: id, background });
            groups.loading.insert(id, inputs.collect());
            return;
        };
        let mut cx = Cx { env, replica };
        inputs.for_each(|input| group.handle(&mut cx, input));
        group.advance(&mut cx);
        env.backlog.note_applied(id, group.applied());
        if !replica.barriers.is_empty() {
            self.at_barrier.insert(shard);
        }
        let is_dropped =
            replica.standing == ReplicaStatus::Superseded && group.is_on_disk(env.writer.synced());
        match (group.rest(), woken) {
            (None, Some(group)) => drop(groups.busy.insert(id, Box::new(group))),
            (None, None) if is_dropped => {
                groups.busy.remove(&id);
                groups.cache.remove(id);
            }
            (None, None) => {}
            (Some(idle), woken) => {
                if woken.is_none() {
                    groups.busy.remove(&id);
                }
                groups.cache.put(id, idle, is_client);
                groups.cache.shrink_to(env.settings.cached_groups, env.writer.synced());
            }
        }
    }

    /// Hands a group that has been loaded the inputs that waited for it. Reads go last: they take their
    /// horizon now, so they must know of every vote that has arrived by now.
    pub(super) fn on_loaded(&mut self, id: GroupId, stored: Stored) {
        self.env.count(Event::Loaded);
        let inputs = self.groups.loading.remove(&id).expect("only a loading group is loaded");
        let replica = self
            .replicas
            .get_mut(&id.shard(self.env.settings.shards))
            .expect("a shard in use is not released");
        let mut group = Box::new(Group::load(id, stored, self.env.now));
        let mark = replica.marks.remove(id).inspect(|&slot| self.env.backlog.admit(id, slot));
        let (requests, news): (Vec<_>, Vec<_>) =
            inputs.into_iter().partition(|input| matches!(input, Input::Read(..)));
        let mut cx = Cx { env: &mut self.env, replica };
        for input in mark.map(Input::Mark).into_iter().chain(news).chain(requests) {
            group.handle(&mut cx, input);
        }
        self.groups.busy.insert(id, group);
        self.enter(id, Input::Poll);
    }

    pub(super) fn on_written(&mut self, Written { group, change }: Written) {
        if let Change::Applied { head, digest, outcomes } = &change
            && !outcomes.is_empty()
        {
            let is_background = self.env.backlog.admitted.contains_key(&group);
            self.note_digest((group, head.applied, *digest), is_background);
        }
        self.enter(group, Input::Written(change));
    }

    /// Sends the clients of groups that are being loaded to another region. That is safe, because nothing has
    /// been done for them yet.
    pub(super) fn redirect_loading(&mut self) {
        for inputs in self.groups.loading.values_mut() {
            inputs.retain(|input| {
                let (Input::Read(ticket, ..) | Input::Commit(ticket, _)) = input else { return true };
                self.env.count(Event::Elsewhere);
                self.env.answer(*ticket, Answer::Elsewhere);
                false
            });
        }
    }

    /// Handles a peer's message about a group. A host with too many busy groups takes on no more for its
    /// peers. It only marks the group as stale, and catches up later. Peers send again what they still need.
    pub(super) fn hear(&mut self, peer: NodeId, id: GroupId, message: GroupMessage) {
        let shard = id.shard(self.env.settings.shards);
        let replica = self.replicas.get_mut(&shard).filter(|replica| replica.peer(peer.region) == Some(peer));
        let Some(replica) = replica else { return };
        replica.heard_news = true;
        let Groups { busy, loading, over_limit, .. } = &mut self.groups;
        let has_room = busy.len() + loading.len() < self.env.settings.busy_groups;
        if has_room || busy.contains_key(&id) || loading.contains_key(&id) {
            return self.enter(id, Input::Message(peer, message));
        }
        if *over_limit < OVER_LIMIT_PER_POLL && message.is_request() {
            *over_limit += 1;
            return self.enter(id, Input::Message(peer, message));
        }
        self.env.count(Event::Swamped);
        if let GroupMessage::Vote { slot, .. } = message {
            replica.marks.add(id, slot);
            replica.least_window = replica.least_window.max(MIN_WINDOW);
            self.unfinished.insert(shard);
        }
    }

    /// Lets busy groups check their time-outs. It polls only those that have waited longest, or a backlog
    /// would leave time for nothing else. Groups with clients are polled more often, because clients need a
    /// quick failover.
    pub(super) fn poll_groups(&mut self) {
        self.groups.over_limit = 0;
        let (mut with_clients, mut without) = (Vec::new(), Vec::new());
        for (&id, group) in &self.groups.busy {
            if group.has_clients() {
                with_clients.push((group.next_review, id));
            } else if group.next_review <= self.env.now {
                without.push((group.next_review, id));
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

    /// Makes a shard's groups forget what they have heard from replicas that have changed hands.
    pub(super) fn forget_replaced(&mut self, shard: Shard) {
        let Some(replica) =
            self.replicas.get_mut(&shard).filter(|replica| replica.replaced != RegionSet::NONE)
        else {
            return;
        };
        let (regions, shards) = (std::mem::take(&mut replica.replaced), self.env.settings.shards);
        let mut cx = Cx { env: &mut self.env, replica };
        for (_, group) in self.groups.busy.iter_mut().filter(|(id, _)| id.shard(shards) == shard) {
            group.forget(&mut cx, regions);
        }
        for (_, inputs) in self.groups.loading.iter_mut().filter(|(id, _)| id.shard(shards) == shard) {
            inputs.retain(|input| !matches!(input, Input::Message(peer, _) if regions.contains(peer.region)));
        }
    }

    /// Each group bounds the entries that it holds, but a region that returns may have many large groups to fetch.
    pub(super) fn measure_held_entries(&mut self) {
        let held: usize = self.groups.busy.values().map(|group| group.bytes_held_behind_gap()).sum();
        self.env.is_short_of_memory = held > FULL_GROUPS * self.env.settings.held_bytes;
    }

    pub(super) fn age_cache(&mut self) {
        let cache = &mut self.groups.cache;
        cache.shrink_to(self.env.settings.cached_groups, self.env.writer.synced());
        cache.sweep(cache.len().div_ceil(SWEEP_SECONDS).min(cache.len() / 64), self.env.writer.synced());
    }
}
