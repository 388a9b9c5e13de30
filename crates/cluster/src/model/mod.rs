//! An exhaustive check of the rules for adding, moving, rebuilding and retiring.
//!
//! Orders, their refusals, claims and each node's steps are the real code. Only the recovery protocol is a
//! paraphrase, in [`replicas`]. Each check has a list of events that happen in order, and a number of further
//! events of any kind. Those, every step of every node, a node's return and the order to rebuild a node
//! that is down can all come at any moment.

mod checks;
mod replicas;

use quorate_protocol::{NodeId, PerRegion, Quorum, ReplicaStatus, Shard};
use stateright::{Model, Property};

use self::replicas::{Copy, PER_REGION, Replicas, nodes_of};
use crate::census::{Census, Holdings};
use crate::moves::{Step, has_been_succeeded};
use crate::testing::{cluster, enrol, name};
use crate::{ClusterMap, Command, Place, Role};

const SHARD: Shard = Shard(0);

const KEEPS_THE_WRITE: &str = "a replica that recovers has the acknowledged write";
const ARRIVES_TRULY: &str = "a move is recorded only for a node that has the replica";
const DELETES_LAST: &str = "a copy is deleted only once its successor is in good standing";
const COMES_TO_REST: &str = "with every node running, every move ends";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Crash(NodeId),
    PowerOff(NodeId),
    /// The node stops, and will return with an empty disk.
    Wipe(NodeId),
    /// The node stops, and will return with its disk as it was before the write.
    Restore(NodeId),
    Add(NodeId),
    Drain(NodeId),
    Replace(NodeId),
}

/// A fault that the system once had.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    /// Fault 16 of the outside audit: a node's own belief that it is in good standing ends a move.
    TrustsItsOwnStatus,
    /// Fault 17: a node that was written off can be added again.
    RetirementCanBeUndone,
    /// Fault 24: a node that stays silent is written off with no operator's order.
    SilenceRetires,
    /// The operator's form of fault 24: `replace` does not look at the other copies.
    ReplaceIsNotVetted,
    /// A node deletes its copy as soon as the map no longer names it.
    LeavesEarly,
}

struct Membership {
    /// Each region's first node holds the shard, and its others have only joined.
    first_map: ClusterMap,
    events: Vec<Event>,
    further_events: u8,
    bug: Option<Bug>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    roles: PerRegion<[Role; PER_REGION]>,
    places: PerRegion<Place>,
    replicas: Replicas,
    /// The regions that have lost a disk, or had one written off by an operator, and have not recovered since.
    lost: PerRegion<bool>,
    events: u8,
    further_events: u8,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    NextEvent,
    Further(Event),
    Start(NodeId),
    NoticeSilence(NodeId),
    Hear(NodeId),
    FollowTheMap(NodeId),
    Recover(NodeId),
}

impl Membership {
    /// `sizes` are the regions' numbers of nodes.
    fn new(sizes: [u16; 5], events: &[Event], further_events: u8) -> Membership {
        let mut first_map = cluster(1, 1);
        for region in Quorum::FIVE.regions() {
            enrol(&mut first_map, &[region], 1..sizes[region.index()]);
        }
        Membership { first_map, events: events.to_vec(), further_events, bug: None }
    }

    fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.first_map.members().map(|member| member.id)
    }

    /// The nodes that the cluster has not shut out.
    fn admitted(&self, state: &State) -> impl Iterator<Item = NodeId> {
        self.nodes()
            .filter(|node| state.roles[node.region.index()][usize::from(node.number)] != Role::Retired)
    }

    fn map(&self, state: &State) -> ClusterMap {
        let mut map = self.first_map.clone();
        map.places[0] = state.places;
        for node in self.nodes() {
            map.member_mut(node).role = state.roles[node.region.index()][usize::from(node.number)];
        }
        map
    }

    fn store(&self, state: &mut State, map: &ClusterMap) {
        state.places = map.places[0];
        for member in map.members() {
            state.roles[member.id.region.index()][usize::from(member.id.number)] = member.role;
        }
    }

    fn census(&self, state: &State) -> Census {
        let running = self.admitted(state).filter(|&node| state.replicas.machine(node).is_up);
        let holdings = |node| Holdings {
            replicas: state.replicas.state(node).map(|it| (SHARD, it)).into_iter().collect(),
            ..Holdings::default()
        };
        Census(running.map(|node| (node, holdings(node))).collect())
    }

    fn order(&self, state: &mut State, command: &Command, is_vetted: bool) -> Option<()> {
        let mut map = self.map(state);
        if is_vetted {
            map.validate(command, &self.census(state)).ok()?;
        }
        map.obey(command).ok()?;
        self.store(state, &map);
        // A retired node is refused by all others, which to them is the same as being down.
        self.nodes().filter(|&node| map.is_retired(node)).for_each(|node| state.replicas.stop(node, false));
        Some(())
    }

    /// `None` if the event is refused, or would be a third lost disk.
    fn suffer(&self, state: &mut State, event: Event) -> Option<()> {
        let named = |node: NodeId| name(node.region, node.number);
        match event {
            Event::Crash(node) => state.replicas.stop(node, false),
            Event::PowerOff(node) => state.replicas.stop(node, true),
            Event::Wipe(node) | Event::Restore(node) => {
                state.lose_disk(node);
                let is_restored = event == Event::Restore(node) && node.number == 0;
                state.replicas.machine_mut(node).copy = is_restored.then(|| Copy::first(node.region));
                state.replicas.stop(node, true);
                (state.lost.iter().filter(|&&lost| lost).count() < Quorum::FIVE.majority()).then_some(())?;
            }
            Event::Add(node) => {
                if self.bug == Some(Bug::RetirementCanBeUndone) {
                    state.roles[node.region.index()][usize::from(node.number)] = Role::Spare;
                    state.replicas.machine_mut(node).is_up = true;
                }
                self.order(state, &Command::Add { nodes: vec![named(node)] }, true)?;
            }
            Event::Drain(node) => self.order(state, &Command::Drain { nodes: vec![named(node)] }, true)?,
            Event::Replace(node) => {
                // The heir is the region's next node, as `--with` would name it.
                let heir = NodeId { number: node.number + 1, ..node };
                let with = self.first_map.member(heir).map(|heir| heir.name.clone());
                let is_vetted = self.bug != Some(Bug::ReplaceIsNotVetted);
                self.order(state, &Command::Replace { node: named(node), with }, is_vetted)?;
                state.lose_disk(node);
            }
        }
        Some(())
    }

    fn notice_silence(&self, state: &mut State, silent: NodeId) -> Option<()> {
        let node = name(silent.region, silent.number);
        if self.bug == Some(Bug::SilenceRetires) {
            return self.order(state, &Command::Replace { node, with: None }, false);
        }
        self.order(state, &Command::Rebuild { node }, true)
    }

    /// One round of the mover.
    fn follow(&self, state: &mut State, me: NodeId) {
        let mut map = self.map(state);
        let mut replica = state.replicas.state(me);
        if let Some(replica) = replica.as_mut().filter(|_| self.bug == Some(Bug::TrustsItsOwnStatus)) {
            replica.is_confirmed = replica.status == ReplicaStatus::Good;
        }
        let (step, contact) = (map.step(SHARD, me, replica.as_ref()), map.contacts(SHARD)[me.region.index()]);
        match step {
            Step::Resume => state.replicas.acquire(me, contact, quorate_protocol::Mandate::Resume),
            Step::Take(mandate) => state.replicas.acquire(me, contact, mandate),
            Step::Arrive if state.replicas.occupant(me.region) != me => state.broken = Some(ARRIVES_TRULY),
            Step::Leave => {
                state.replicas.renounce(me);
                let census = self.census(state);
                let replicas = state
                    .replicas
                    .state(me)
                    .zip(census.replica(map.holders(SHARD)[me.region.index()], SHARD));
                let is_succeeded = replicas.is_some_and(|(own, holder)| has_been_succeeded(&own, holder));
                if is_succeeded || self.bug == Some(Bug::LeavesEarly) {
                    let had_votes =
                        state.replicas.state(me).is_some_and(|replica| replica.handover.is_some());
                    state.replicas.machine_mut(me).copy = None;
                    if had_votes && !state.replicas.is_filled(me.region) {
                        state.broken = Some(DELETES_LAST);
                    }
                }
            }
            Step::Stay | Step::Arrive | Step::Reclaim | Step::Discard => {}
        }
        // Without a majority the map could not be changed, were it in this shard. It is taken to be in another.
        map.advance(me, &[(SHARD, step)]);
        self.store(state, &map);
    }

    fn steps(&self, state: &State) -> impl Iterator<Item = Action> {
        let running = self.admitted(state).filter(|&node| state.replicas.machine(node).is_up);
        running.flat_map(|node| [Action::Hear(node), Action::FollowTheMap(node), Action::Recover(node)])
    }

    /// Every replica is in good standing where the map wants it, and no other node has a copy.
    fn is_at_rest(&self, state: &State) -> bool {
        self.admitted(state).all(|node| {
            let place = state.places[node.region.index()];
            let status = state.replicas.state(node).map(|replica| replica.status);
            place.is_settled_at(place.wanted)
                && status == (place.holder == node.number).then_some(ReplicaStatus::Good)
        })
    }

    fn is_stuck(&self, state: &State) -> bool {
        self.admitted(state).all(|node| state.replicas.machine(node).is_up)
            && !self.is_at_rest(state)
            && self.steps(state).all(|step| self.next_state(state, step).is_none())
    }
}

impl State {
    /// A disk is no loss to its region if another node is in good standing there.
    fn lose_disk(&mut self, node: NodeId) {
        let is_succeeded =
            self.replicas.occupant(node.region) != node && self.replicas.is_filled(node.region);
        self.lost[node.region.index()] |= !is_succeeded && self.replicas.machine(node).copy.is_some();
    }
}

impl Model for Membership {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State {
            roles: Quorum::FIVE.each(|_| [Role::Retired; PER_REGION]),
            places: self.first_map.places[0],
            replicas: Replicas::new(),
            lost: Quorum::FIVE.each(|_| false),
            events: 0,
            further_events: 0,
            broken: None,
        };
        self.store(&mut state, &self.first_map);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::NextEvent);
        actions.extend(self.steps(state));
        for node in self.admitted(state) {
            if !state.replicas.machine(node).is_up {
                actions.extend([Action::Start(node), Action::NoticeSilence(node)]);
            }
            if state.further_events < self.further_events {
                use Event::*;
                let events = [Crash, PowerOff, Wipe, Restore, Add, Drain, Replace];
                actions.extend(events.map(|event| Action::Further(event(node))));
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::NextEvent => {
                let event = *self.events.get(usize::from(state.events))?;
                // An event that is refused changes nothing, and the list goes on.
                if self.suffer(&mut state, event).is_none() {
                    state = before.clone();
                }
                state.events += 1;
            }
            Action::Further(event) => {
                self.suffer(&mut state, event)?;
                (state != *before).then_some(())?;
                state.further_events += 1;
            }
            Action::Start(node) => state.replicas.machine_mut(node).is_up = true,
            Action::NoticeSilence(node) => self.notice_silence(&mut state, node)?,
            Action::Hear(node) => state.replicas.hear(node),
            Action::FollowTheMap(node) => self.follow(&mut state, node),
            Action::Recover(node) => {
                if state.replicas.recover(node) {
                    state.lost[node.region.index()] = false;
                    if state.replicas.machine(node).copy.is_some_and(|copy| !copy.has_write) {
                        state.broken = Some(KEEPS_THE_WRITE);
                    }
                }
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS_THE_WRITE, |_, state: &State| state.broken != Some(KEEPS_THE_WRITE)),
            Property::always(ARRIVES_TRULY, |_, state: &State| state.broken != Some(ARRIVES_TRULY)),
            Property::always(DELETES_LAST, |_, state: &State| state.broken != Some(DELETES_LAST)),
            Property::always(COMES_TO_REST, |model: &Membership, state| !model.is_stuck(state)),
            // A model in which nothing could move would keep every promise.
            Property::sometimes("a replica has moved", |model: &Membership, state: &State| {
                let has_moved = Quorum::FIVE.regions().any(|region| {
                    nodes_of(region).skip(1).any(|node| state.replicas.occupant(region) == node)
                });
                has_moved && usize::from(state.events) == model.events.len() && model.is_at_rest(state)
            }),
        ]
    }
}
