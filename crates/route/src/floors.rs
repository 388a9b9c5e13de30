//! Keeps the snapshot reads of one running node from going backwards, whichever replicas answer them.
//!
//! A group's *floor* is the newest slot that a snapshot read has shown through this node. No later one may show less.
//!
//! Floors must be forgotten, but the node remembers when each replica last showed one of those. A read of a group without a floor
//! then asks for a state that has all slots from before that time, which a replica in touch with a majority nearly always has.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_protocol::{GroupId, NodeId, Shard, Slot, Tenant};
use quorate_transport::uptime;

use crate::{AttemptError, Consistency, Holders, ReadRequest, ReadResult, Replicas, Router, Showings};

type Uptime = quorate_protocol::Instant;

/// A floor is kept until at least so many other groups have been read in the same way. All floors then take under 16 MiB.
const GROUPS: usize = 100_000;

/// A project's record of its queries takes up to a few megabytes.
const PROJECTS: usize = 16;

/// The floors of a node, which all its workers share.
pub struct Floors {
    pub(crate) me: NodeId,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// What the node's own region has shown, and what the others have. The latter is rare, and is what the own region is
    /// likely to be behind. So it is kept apart, where ordinary reads do not push it out. Each has a newer and an older part.
    by_source: [[Generation; 2]; 2],
    forgotten: LastShown,
    /// The same for queries without an ancestor, which show every group, and name no slots. They show only their own project's groups, so each
    /// project has a record. Those beyond [`PROJECTS`] share the one under `None`.
    swept: BTreeMap<Option<Tenant>, LastShown>,
    /// Whether the replicas that have answered were their shards' holders.
    holders: Showings<Option<Holders>>,
}

/// When each replica has last set a floor.
type LastShown = BTreeMap<Shard, BTreeMap<NodeId, Uptime>>;

#[derive(Default)]
struct Generation {
    floors: HashMap<GroupId, Slot>,
    shown: LastShown,
}

/// An answer is no older than any before it if it has this slot, and keeps to this [`ReadRequest::max_lag`].
type Floor = (Slot, Option<Duration>);

fn note(shown: &mut LastShown, shard: Shard, node: NodeId, at: Uptime) {
    let last = shown.entry(shard).or_default().entry(node).or_default();
    *last = at.max(*last);
}

impl State {
    fn swept(&self, tenant: Tenant) -> impl Iterator<Item = &LastShown> {
        self.swept.get(&Some(tenant)).or(self.swept.get(&None)).into_iter()
    }

    fn get(&self, group: GroupId) -> Option<Slot> {
        self.by_source.as_flattened().iter().filter_map(|it| it.floors.get(&group).copied()).max()
    }

    fn remove(&mut self, group: GroupId) {
        self.by_source.as_flattened_mut().iter_mut().for_each(|it| _ = it.floors.remove(&group));
    }
}

impl Floors {
    /// For the routers of this node.
    pub fn new(me: NodeId) -> Floors {
        Floors { me, state: Mutex::default() }
    }

    fn get(&self, tenant: Tenant, (shard, group): (Shard, GroupId), node: NodeId, now: Uptime) -> Floor {
        let state = self.state.lock();
        let slot = state.get(group);
        let records = state.swept(tenant).chain(slot.is_none().then_some(&state.forgotten));
        (slot.unwrap_or_default(), self.max_lag(records, shard, node, now))
    }

    /// The [`ReadRequest::max_lag`] for a read of all groups of these shards at that node.
    pub fn max_lag_of_all(
        &self,
        tenant: Tenant,
        shards: &[Shard],
        node: NodeId,
        now: Uptime,
    ) -> Option<Duration> {
        let of_shard = |&shard| {
            let state = self.state.lock();
            let kept = state.by_source.as_flattened().iter().map(|it| &it.shown);
            self.max_lag(kept.chain(state.swept(tenant)).chain([&state.forgotten]), shard, node, now)
        };
        shards.iter().filter_map(of_shard).min()
    }

    /// Notes the answer to such a read.
    pub fn note_all_shown(&self, tenant: Tenant, shards: &[Shard], node: NodeId, now: Uptime) {
        for &shard in shards {
            let swept = &mut self.state.lock().swept;
            let owner = Some(tenant).filter(|&it| swept.len() < PROJECTS || swept.contains_key(&Some(it)));
            note(swept.entry(owner).or_default(), shard, node, now);
        }
    }

    /// The most that a replica may lag, if it is to have all that these records say has been shown.
    fn max_lag<'a>(
        &self,
        records: impl Iterator<Item = &'a LastShown>,
        shard: Shard,
        node: NodeId,
        now: Uptime,
    ) -> Option<Duration> {
        let lag = |(&source, &at)| match node == source {
            // A replica's own answers go backwards only across a restart, after which it must have been level once.
            true => (node != self.me).then_some(Duration::MAX),
            // The replica's clock may be slower.
            false => Some(now.since(at) * 9 / 10),
        };
        records.filter_map(|it| it.get(&shard)).flatten().filter_map(lag).min()
    }

    fn raise(&self, (shard, group): (Shard, GroupId), slot: Slot, node: NodeId, now: Uptime) {
        let state = &mut *self.state.lock();
        match state.get(group) {
            Some(floor) if slot < floor => return,
            // A lower floor must not outlast this one.
            Some(floor) if slot > floor => state.remove(group),
            _ => {}
        }
        let [newer, older] = &mut state.by_source[usize::from(node.region != self.me.region)];
        if newer.floors.len() >= GROUPS {
            std::mem::swap(newer, older);
            newer.floors.clear();
            for (shard, sources) in std::mem::take(&mut newer.shown) {
                sources.into_iter().for_each(|(source, at)| note(&mut state.forgotten, shard, source, at));
            }
        }
        newer.floors.insert(group, slot);
        note(&mut newer.shown, shard, node, now);
    }
}

/// While a replica is made to catch up for a read, its own copy is tried again this often.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(750);

impl<R: Replicas> Router<R> {
    /// Notes that this replica has answered a part of a snapshot read.
    pub fn note_source(&self, shard: Shard, node: NodeId) {
        let holders = Holders::of(node, shard, self.replicas.directory());
        self.floors.state.lock().holders.note(holders, uptime());
    }

    /// The holders that have answered all snapshot reads through this node since then, if no other replica has answered any.
    pub fn only_source_since(&self, began: Uptime) -> Option<Holders> {
        let showings = self.floors.state.lock().holders;
        showings.last.0.filter(|&it| showings.last_without(Some(it)) < began)
    }

    /// One attempt at a read that needs no kept snapshot.
    pub(super) async fn read_once(
        &self,
        node: NodeId,
        request: &Arc<ReadRequest>,
        is_overflow: bool,
        deadline: Instant,
    ) -> Result<ReadResult, AttemptError> {
        match request.consistency {
            Consistency::Snapshot => {
                Box::pin(self.read_from_floor(node, request, is_overflow, deadline)).await
            }
            // A snapshot read of several groups has read this one again. A time may lie within a slot, so none can be named.
            _ if request.read.may_lag() => {
                let answer = Box::pin(self.read_at(node, request, is_overflow, deadline)).await?;
                self.floors.note_all_shown(
                    request.read.tenant(),
                    &[self.replicas.shard_of(request.group)],
                    node,
                    uptime(),
                );
                Ok(answer)
            }
            _ => self.read_at(node, request, is_overflow, deadline).await,
        }
    }

    async fn read_from_floor(
        &self,
        node: NodeId,
        request: &Arc<ReadRequest>,
        is_overflow: bool,
        deadline: Instant,
    ) -> Result<ReadResult, AttemptError> {
        let group = (self.replicas.shard_of(request.group), request.group);
        let (floor, ours) = self.floors.get(request.read.tenant(), group, node, uptime());
        let gateways = request.lag_limit.as_ref().map(|it| it.at(node, group.0, self.replicas.directory()));
        let request = match ours.into_iter().chain(gateways).min() {
            None => request,
            lag => &Arc::new(request.with(|it| it.max_lag = lag)),
        };
        let mut answer = self.read_at(node, request, is_overflow, deadline).await?;
        if answer.0.slot < floor {
            answer.1.into_iter().for_each(|snapshot| self.drop_snapshot(snapshot));
            drop(answer);
            if self.is_cut_off() {
                return Err(AttemptError::Elsewhere);
            }
            // This makes the replica catch up. It shows every slot that has been shown anywhere, unless an operator has
            // given that slot up, by a salvage or by choosing another copy.
            let newest = Arc::new(request.with(|it| it.consistency = Consistency::Newest));
            // Without a majority that never ends, but the replica may still catch up from the peers that it has.
            let by_itself = async {
                loop {
                    tokio::time::sleep(LOOK_AGAIN_AFTER).await;
                    match self.read_at(node, request, is_overflow, deadline).await {
                        Ok(answer) if answer.0.slot >= floor => break answer,
                        Ok((_, Some(snapshot))) => self.drop_snapshot(snapshot),
                        _ => {}
                    }
                }
            };
            answer = tokio::select! {
                answer = Box::pin(self.read_at(node, &newest, is_overflow, deadline)) => answer?,
                answer = Box::pin(by_itself) => answer,
            };
            if answer.0.slot < floor {
                self.floors.state.lock().remove(request.group);
            }
        }
        self.floors.raise(group, answer.0.slot, node, uptime());
        Ok(answer)
    }
}

#[cfg(test)]
mod catching_up;

#[cfg(test)]
mod tests {
    use quorate_protocol::RegionId;

    use super::*;

    const MAIL: Tenant = Tenant(1);

    fn group(number: usize) -> (Shard, GroupId) {
        (Shard(0), GroupId((number as u128).to_le_bytes()))
    }

    fn node(region: usize, number: u16) -> NodeId {
        NodeId { region: RegionId::new(region), number }
    }

    fn at(seconds: u64) -> Uptime {
        Uptime::default() + Duration::from_secs(seconds)
    }

    /// The `first` node shows group 0 at slot 7. Ten seconds later the `second` shows so many groups of another shard.
    fn after(first: NodeId, others: usize, second: NodeId) -> Floors {
        let floors = Floors::new(node(0, 0));
        let raise = |number, node, now| floors.raise((Shard(1), group(number).1), Slot(1), node, at(now));
        // The group comes last in its generation, where it is kept for the shortest time.
        (1..GROUPS).for_each(|number| raise(usize::MAX - number, first, 10));
        floors.raise(group(0), Slot(7), first, at(10));
        (1..=others).for_each(|number| raise(number, second, 20));
        floors
    }

    #[test]
    fn a_floor_outlasts_many_other_groups_and_any_number_that_the_own_region_answers() {
        for floors in [after(node(1, 0), GROUPS, node(1, 0)), after(node(1, 0), 3 * GROUPS, node(0, 0))] {
            assert_eq!(floors.get(MAIL, group(0), node(0, 0), at(30)), (Slot(7), None));
        }
    }

    #[test]
    fn a_floor_only_rises_until_it_is_forgotten() {
        let floors = Floors::new(node(0, 0));
        for (slot, region, floor) in [(5, 0, 5), (3, 0, 5), (4, 1, 5), (6, 1, 6), (7, 0, 7)] {
            floors.raise(group(0), Slot(slot), node(region, 0), at(10));
            assert_eq!(floors.get(MAIL, group(0), node(0, 0), at(10)), (Slot(floor), None));
        }
        (1..=2 * GROUPS).for_each(|number| floors.raise(group(number), Slot(1), node(0, 0), at(10)));
        assert_eq!(floors.get(MAIL, group(0), node(1, 0), at(10)), (Slot(0), Some(Duration::ZERO)));
    }

    /// Bug 2321.
    #[test]
    fn a_read_of_one_group_and_a_read_of_all_bound_each_others_lag() {
        let (me, abroad, shards) = (node(0, 0), node(1, 0), &[Shard(1), Shard(0)]);
        let (floors, since) = (Floors::new(me), Some(Duration::from_secs(9)));
        floors.raise(group(0), Slot(7), me, at(10));
        assert_eq!([me, abroad].map(|node| floors.max_lag_of_all(MAIL, shards, node, at(20))), [None, since]);
        floors.note_all_shown(MAIL, shards, abroad, at(20));
        assert_eq!(floors.get(MAIL, group(0), me, at(30)), (Slot(7), since));
    }

    #[test]
    fn a_read_of_all_groups_bounds_the_lag_only_in_its_own_project() {
        let (floors, projects) = (Floors::new(node(0, 0)), (1..=2 * PROJECTS as u64).map(Tenant));
        let is_bounded = |tenant| floors.get(tenant, group(0), node(0, 0), at(30)).1.is_some();
        floors.note_all_shown(MAIL, &[Shard(0)], node(1, 0), at(20));
        assert!(is_bounded(MAIL) && !is_bounded(Tenant(2)));
        projects.clone().for_each(|it| floors.note_all_shown(it, &[Shard(0)], node(1, 0), at(20)));
        assert!(projects.into_iter().all(is_bounded));
    }

    #[test]
    #[should_panic(expected = "known issue 9003:")]
    fn known_issue_9003_a_read_of_all_groups_bounds_no_lag_of_a_group_that_it_has_shown_unchanged() {
        let (floors, me) = (Floors::new(node(0, 0)), node(0, 0));
        floors.raise(group(0), Slot(7), me, at(10));
        floors.note_all_shown(MAIL, &[Shard(0)], node(1, 0), at(20));
        let (_, lag) = floors.get(MAIL, group(0), me, at(30));
        assert_eq!(lag, None, "known issue 9003: only a majority can show that this replica has caught up");
    }

    /// Bug 827.
    #[test]
    fn a_forgotten_floor_bounds_the_lag_of_every_replica_that_could_be_behind_it() {
        let nodes @ [me, neighbour, abroad] = [node(0, 0), node(0, 1), node(1, 0)];
        let asked = |source| {
            let floors = after(source, GROUPS + 1, source);
            nodes.map(|node| floors.get(MAIL, group(0), node, at(30)))
        };
        let [since, ever] = [Duration::from_secs(18), Duration::MAX].map(|lag| (Slot(0), Some(lag)));
        assert_eq!(asked(me), [(Slot(0), None), since, since]);
        assert_eq!(asked(neighbour), [since, ever, since]);
        assert_eq!(asked(abroad), [since, since, ever]);
    }
}
