//! Recovery keeps majorities intersecting.
//!
//! Paxos rests on one fact: a vote at one ballot, and a promise of a higher ballot that does not
//! report that vote, cannot both be gathered from majorities. Barriers rest on the same. So the model
//! has just those two deeds, and a disk that holds either refuses the other.
//!
//! A request and its answer are one step, and whoever gathers a deed stands outside the replicas and
//! learns tables only from answers. Delay and gossip would only make it discard more. A page of an
//! inventory brings no table, since it may overtake one. Any node may try to take its replica at any time.

use quorate_protocol::rules::Rule;
use stateright::{Model, Property};

pub struct Recovery<const REGIONS: usize> {
    pub without: Option<Rule>,
    /// What happens, in this order, at any moments at which only a minority of the disks is then lost.
    pub mishaps: Vec<(Mishap, usize)>,
    /// Incarnations drawn in all, so attempts at recovery that get as far as fencing.
    pub draws: u8,
}

#[derive(Clone, Copy, Debug)]
pub enum Mishap {
    /// The node keeps its disk, but cannot prove it.
    Reboot,
    /// The node's disk is as it was at the start, which an empty one soon is too.
    Wipe,
    /// Another node begins to recover the replica, and the old one runs on.
    Replace,
    /// The same, but the old node's disk does not count as lost.
    Move,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Holder {
    counter: u8,
    nonce: u8,
    /// Which of its region's nodes.
    number: u8,
}

type Table<const REGIONS: usize> = [Holder; REGIONS];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Status {
    Good,
    Recovering,
    Superseded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Deed {
    Vote,
    Promise,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Node<const REGIONS: usize> {
    region: u8,
    number: u8,
    status: Status,
    /// The incarnation under which it acts or recovers.
    own: Holder,
    table: Table<REGIONS>,
    /// By deed.
    holds: [bool; 2],
    /// The node that it is moving in after.
    predecessor: Option<usize>,
    attempt: Option<Attempt<REGIONS>>,
}

/// Sets of nodes, as bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Attempt<const REGIONS: usize> {
    counted: u8,
    unrecorded: u8,
    uncopied: u8,
    /// Those that have started again since they were counted.
    reborn: u8,
    /// What each counted peer in good standing claimed to be.
    claims: [Option<Holder>; REGIONS],
}

/// The answers gathered for one deed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Tally<const REGIONS: usize> {
    table: Table<REGIONS>,
    regions: [bool; REGIONS],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State<const REGIONS: usize> {
    nodes: Vec<Node<REGIONS>>,
    /// By deed. `None` once it has had a majority.
    tallies: [Option<Tally<REGIONS>>; 2],
    /// The replicas whose newest node has lost its disk and not recovered since.
    lost: [bool; REGIONS],
    mishaps: u8,
    draws: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Suffer,
    Do(Deed, usize),
    Draw {
        node: usize,
        counted: u8,
        nonce: u8,
    },
    Record {
        node: usize,
        peer: usize,
    },
    /// A claim arrives from a counted peer that is itself recovering.
    Hear {
        node: usize,
        peer: usize,
    },
    Copy {
        node: usize,
        peer: usize,
    },
    Finish(usize),
}

fn members(set: u8) -> impl Iterator<Item = usize> + Clone {
    (0..8).filter(move |node| set & (1 << node) != 0)
}

impl<const REGIONS: usize> Node<REGIONS> {
    fn new(region: usize, number: u8, status: Status) -> Node<REGIONS> {
        let ((own, holds), table) = (Default::default(), [Holder::default(); REGIONS]);
        Node { region: region as u8, number, status, own, table, holds, predecessor: None, attempt: None }
    }

    fn region(&self) -> usize {
        usize::from(self.region)
    }
}

impl<const REGIONS: usize> State<REGIONS> {
    /// No mishap strikes the replicas from `first` on, so they are alike, and may be put in order.
    fn sort(&mut self, first: usize) {
        for one in (first..REGIONS).flat_map(|_| first..REGIONS - 1) {
            if self.describe(one) > self.describe(one + 1) {
                self.swap(one, one + 1);
            }
        }
    }

    fn describe(&self, region: usize) -> impl Ord {
        let attempts = self.nodes.iter().filter_map(|node| node.attempt);
        let sets = attempts.flat_map(|attempt| [attempt.counted, attempt.unrecorded, attempt.uncopied]);
        let memberships = sets.fold(0u32, |bits, set| bits << 1 | u32::from(set >> region & 1));
        (self.nodes[region].holds, memberships, self.nodes[region].table)
    }

    fn swap(&mut self, one: usize, other: usize) {
        self.nodes.swap(one, other);
        (self.nodes[one].region, self.nodes[other].region) = (one as u8, other as u8);
        self.tallies.iter_mut().flatten().for_each(|tally| tally.regions.swap(one, other));
        for attempt in self.nodes.iter_mut().filter_map(|node| node.attempt.as_mut()) {
            attempt.claims.swap(one, other);
            for set in [&mut attempt.counted, &mut attempt.unrecorded, &mut attempt.uncopied] {
                let differ = (*set >> one ^ *set >> other) & 1;
                *set ^= differ << one | differ << other;
            }
        }
    }
}

impl<const REGIONS: usize> Recovery<REGIONS> {
    const MAJORITY: usize = REGIONS / 2 + 1;

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn merge(&self, node: &mut Node<REGIONS>, table: Table<REGIONS>) {
        node.table = std::array::from_fn(|region| node.table[region].max(table[region]));
        let superseded = node.table[node.region()] > node.own;
        if superseded && node.status == Status::Good && self.keeps(Rule::StopWhenSuperseded) {
            // What it holds matters only to a move, and would multiply the states.
            let has_moves = self.mishaps.iter().any(|(mishap, _)| matches!(mishap, Mishap::Move));
            let holds = node.holds.map(|holds| holds && has_moves);
            *node = Node { holds, ..Node::new(node.region(), node.number, Status::Superseded) };
        }
        let zombie = |(claim, newest): (&Option<Holder>, Holder)| claim.is_some_and(|claim| claim < newest);
        let counts_a_zombie =
            node.attempt.is_some_and(|attempt| attempt.claims.iter().zip(node.table).any(zombie));
        if superseded || (counts_a_zombie && self.keeps(Rule::IgnoreSuperseded)) {
            node.attempt = None;
        }
    }

    fn hear(&self, state: &mut State<REGIONS>, node: usize, peer: usize) {
        let (peer, node) = (state.nodes[peer], &mut state.nodes[node]);
        match (peer.status, &mut node.attempt) {
            (Status::Superseded, attempt) => *attempt = None,
            (Status::Good, Some(attempt)) => attempt.claims[peer.region()] = Some(peer.own),
            _ => {}
        }
        self.merge(node, peer.table);
    }

    fn may_count(&self, state: &State<REGIONS>, node: usize, counted: u8) -> bool {
        let peers = members(counted).map(|peer| &state.nodes[peer]);
        let regions =
            peers.clone().fold(1 << state.nodes[node].region, |regions, peer| regions | (1u8 << peer.region));
        let count = peers.clone().count();
        let good = peers.clone().all(|peer| peer.status == Status::Good);
        let enough = (count == Self::MAJORITY && (good || !self.keeps(Rule::ThreeGoodOrAllFour)))
            || (count == REGIONS - 1
                && peers.filter(|peer| peer.status == Status::Good).count() < Self::MAJORITY
                && state.nodes[node].predecessor.is_none());
        enough && regions.count_ones() as usize == count + 1
    }

    fn draw(&self, state: &mut State<REGIONS>, node: usize, counted: u8, nonce: u8) -> Option<()> {
        let attempt =
            Attempt { counted, unrecorded: counted, uncopied: counted, reborn: 0, claims: [None; REGIONS] };
        members(counted).for_each(|peer| self.hear(state, node, peer));
        let (region, number) = (state.nodes[node].region(), state.nodes[node].number);
        let own = Holder { counter: state.nodes[node].table[region].counter + 1, nonce, number };
        let own =
            if self.keeps(Rule::IncarnationNonce) { own } else { Holder { nonce: 0, number: 0, ..own } };
        // The model has no mandates, so a node may fence its own successor. That loses the successor's disk.
        state.lost[region] |= state.nodes[node].table[region].number > number;
        Self::check_losses(state)?;
        let drawer = &mut state.nodes[node];
        (drawer.own, drawer.table[region], drawer.attempt) = (own, own, Some(attempt));
        members(counted).for_each(|peer| self.hear(state, node, peer));
        state.draws += 1;
        if counted.count_ones() as usize == REGIONS - 1 {
            members(counted).try_for_each(|peer| self.ask_predecessor(state, node, peer))?;
        }
        state.nodes[node].attempt.map(drop)
    }

    /// It must have stopped, so that it gains nothing after the copy.
    fn ask_predecessor(&self, state: &mut State<REGIONS>, node: usize, heir: usize) -> Option<()> {
        let Node { predecessor: Some(old), table, .. } = state.nodes[heir] else { return Some(()) };
        self.merge(&mut state.nodes[old], table);
        let Node { status, holds, .. } = state.nodes[old];
        let node = &mut state.nodes[node];
        node.holds = [0, 1].map(|deed| node.holds[deed] || holds[deed]);
        (status == Status::Superseded).then_some(())
    }

    fn suffer(&self, state: &mut State<REGIONS>) -> Option<()> {
        let &(mishap, region) = self.mishaps.get(usize::from(state.mishaps))?;
        state.mishaps += 1;
        let index = state.nodes.iter().rposition(|node| node.region() == region)?;
        let old = state.nodes[index];
        match mishap {
            Mishap::Reboot if old.status == Status::Superseded => return None,
            Mishap::Reboot => state.nodes[index] = Node { status: Status::Recovering, attempt: None, ..old },
            Mishap::Wipe => state.nodes[index] = Node::new(region, old.number, Status::Recovering),
            Mishap::Replace => state.nodes.push(Node::new(region, old.number + 1, Status::Recovering)),
            Mishap::Move => {
                let predecessor = self.keeps(Rule::AskThePredecessor).then_some(index);
                state
                    .nodes
                    .push(Node { predecessor, ..Node::new(region, old.number + 1, Status::Recovering) });
            }
        }
        if matches!(mishap, Mishap::Reboot | Mishap::Wipe) && self.keeps(Rule::PeerKeepsItsLife) {
            let attempts = state.nodes.iter_mut().filter_map(|node| node.attempt.as_mut());
            attempts.for_each(|attempt| attempt.reborn |= attempt.counted & (1 << index));
        }
        state.lost[region] |= matches!(mishap, Mishap::Wipe | Mishap::Replace);
        Self::check_losses(state)
    }

    fn check_losses(state: &State<REGIONS>) -> Option<()> {
        (state.lost.iter().filter(|lost| **lost).count() <= REGIONS - Self::MAJORITY).then_some(())
    }

    fn act(&self, state: &mut State<REGIONS>, deed: Deed, node: usize) -> Option<()> {
        let node = &mut state.nodes[node];
        let tally = state.tallies[deed as usize].as_mut()?;
        node.holds[deed as usize] = true;
        for region in (0..REGIONS).filter(|region| self.keeps(Rule::TableFirst) || *region == node.region()) {
            if node.table[region] > tally.table[region] {
                tally.table[region] = node.table[region];
                tally.regions[region] &= !self.keeps(Rule::ForgetSuperseded);
            }
        }
        tally.regions[node.region()] |=
            node.own == tally.table[node.region()] || !self.keeps(Rule::IgnoreSuperseded);
        if tally.regions.iter().filter(|counted| **counted).count() >= Self::MAJORITY {
            state.tallies[deed as usize] = None;
        }
        Some(())
    }

    fn copy(&self, state: &mut State<REGIONS>, node: usize, peer: usize) -> Option<()> {
        let (source, node) = (state.nodes[peer], &mut state.nodes[node]);
        node.attempt.as_mut()?.uncopied &= !(1 << peer);
        for (deed, rule) in [(Deed::Vote, Rule::CopyVotes), (Deed::Promise, Rule::CopyPromises)] {
            node.holds[deed as usize] |= source.holds[deed as usize] && self.keeps(rule);
        }
        (source.status != Status::Superseded).then_some(())
    }

    /// A disk only gains within one life, so the earliest copy is the worst, and the only one to try.
    fn copy_at_once(&self, state: &mut State<REGIONS>, node: usize) -> Option<()> {
        let recorded = state.nodes[node].attempt.filter(|attempt| attempt.unrecorded == 0);
        let Some(attempt) = recorded.filter(|_| self.keeps(Rule::PeerKeepsItsLife)) else { return Some(()) };
        (attempt.reborn == 0).then_some(())?;
        members(attempt.uncopied).try_for_each(|peer| self.copy(state, node, peer))
    }

    fn finish(&self, state: &mut State<REGIONS>, index: usize) -> Option<()> {
        let node = state.nodes[index];
        let is_named = |peer: &Node<REGIONS>| {
            node.table[peer.region()].number == peer.number || !self.keeps(Rule::IncarnationNonce)
        };
        let named = members(node.attempt?.counted).all(|peer| is_named(&state.nodes[peer]));
        state.nodes[index] = Node { status: Status::Good, predecessor: None, attempt: None, ..node };
        let mut rivals = state.nodes.iter().filter(|rival| rival.region == node.region);
        state.lost[node.region()] &= rivals.any(|rival| rival.number > node.number || rival.own > node.own);
        (named || !self.keeps(Rule::IgnoreSuperseded)).then_some(())
    }

    fn steps_of_attempt(
        &self,
        state: &State<REGIONS>,
        node: usize,
        attempt: Attempt<REGIONS>,
        actions: &mut Vec<Action>,
    ) {
        let alive = |peers: u8| members(peers & !attempt.reborn);
        actions.extend(alive(attempt.unrecorded).map(|peer| Action::Record { node, peer }));
        if attempt.unrecorded == 0 || !self.keeps(Rule::RecordBeforeCopy) {
            actions.extend(alive(attempt.uncopied).map(|peer| Action::Copy { node, peer }));
        }
        if attempt.unrecorded | attempt.uncopied == 0 {
            let unnamed = |peer: &usize| {
                let peer = &state.nodes[*peer];
                state.nodes[node].table[peer.region()].number != peer.number
            };
            actions.extend(alive(attempt.counted).filter(unnamed).map(|peer| Action::Hear { node, peer }));
            actions.push(Action::Finish(node));
        }
    }

    /// Nonces matter only between nodes of one region, which may draw them in either order.
    fn nonces(&self, state: &State<REGIONS>, region: usize) -> Vec<u8> {
        let has_rivals = self.mishaps.iter().filter(|(_, struck)| *struck == region).count() > 1;
        let middle = self.draws;
        if has_rivals { vec![middle + state.draws + 1, middle - state.draws] } else { vec![middle] }
    }
}

impl<const REGIONS: usize> Model for Recovery<REGIONS> {
    type State = State<REGIONS>;
    type Action = Action;

    fn init_states(&self) -> Vec<State<REGIONS>> {
        let nodes = (0..REGIONS).map(|region| Node::new(region, 0, Status::Good)).collect();
        vec![State {
            nodes,
            tallies: [Some(Tally { table: [Holder::default(); REGIONS], regions: [false; REGIONS] }); 2],
            lost: [false; REGIONS],
            mishaps: 0,
            draws: 0,
        }]
    }

    fn actions(&self, state: &State<REGIONS>, actions: &mut Vec<Action>) {
        actions.push(Action::Suffer);
        for (index, node) in state.nodes.iter().enumerate() {
            match (node.status, node.attempt) {
                (Status::Good, _) => {
                    let free = |deed: &Deed| !node.holds[1 - *deed as usize];
                    actions.extend(
                        [Deed::Vote, Deed::Promise]
                            .into_iter()
                            .filter(free)
                            .map(|deed| Action::Do(deed, index)),
                    );
                }
                (Status::Recovering, Some(attempt)) => self.steps_of_attempt(state, index, attempt, actions),
                (Status::Recovering, None) if state.draws < self.draws => {
                    let sets = (0..=u8::MAX >> (8 - state.nodes.len()))
                        .filter(|set| self.may_count(state, index, *set));
                    for counted in sets {
                        let draw = |nonce| Action::Draw { node: index, counted, nonce };
                        actions.extend(self.nonces(state, node.region()).into_iter().map(draw));
                    }
                }
                _ => {}
            }
        }
    }

    fn next_state(&self, state: &State<REGIONS>, action: Action) -> Option<State<REGIONS>> {
        let mut state = state.clone();
        match action {
            Action::Suffer => self.suffer(&mut state)?,
            Action::Do(deed, node) => self.act(&mut state, deed, node)?,
            Action::Draw { node, counted, nonce } => self.draw(&mut state, node, counted, nonce)?,
            Action::Record { node, peer } => {
                state.nodes[node].attempt.as_mut()?.unrecorded &= !(1 << peer);
                let table = state.nodes[node].table;
                self.merge(&mut state.nodes[peer], table);
                self.hear(&mut state, node, peer);
                self.copy_at_once(&mut state, node)?;
            }
            Action::Hear { node, peer } => self.hear(&mut state, node, peer),
            Action::Copy { node, peer } => self.copy(&mut state, node, peer)?,
            Action::Finish(node) => self.finish(&mut state, node)?,
        }
        state.sort(self.mishaps.iter().map(|(_, region)| region + 1).max().unwrap_or(0));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("majorities intersect", |_, state: &State<REGIONS>| {
                state.tallies != [None, None]
            }),
            Property::sometimes("a replica recovers and counts", |_, state: &State<REGIONS>| {
                let counts = |node: &Node<REGIONS>| {
                    node.status == Status::Good && node.own.counter > 0 && node.holds[0]
                };
                state.tallies[0].is_none() && state.nodes.iter().any(counts)
            }),
        ]
    }
}
