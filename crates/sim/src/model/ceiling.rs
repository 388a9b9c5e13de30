//! The allowances of a majority bound the floor of every entry that a leader had proposed before they were asked for.
//!
//! Sessions end, peers restart and forget all, and the leader restarts with or without a ceiling. That a closed time then hides no
//! lower entry is the census's part, which random runs check.

use quorate_protocol::rules::Rule;
use stateright::{Model, Property};

const HIGHEST: u8 = 1;
const UNBOUNDED: u8 = u8::MAX;

pub struct Ceilings<const PEERS: usize> {
    pub without: Option<Rule>,
    /// Broken sessions and restarts, in all.
    pub faults: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Peer {
    /// What the last ping that it has answered in this session allowed.
    allowed: u8,
    /// The same, once the leader has the pong.
    arrived: Option<u8>,
    /// Its allowance from before this session, if it has heard the leader as a peer since it started.
    remembered: Option<u8>,
    has_answered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State<const PEERS: usize> {
    peers: [Peer; PEERS],
    floor: u8,
    ceiling: Option<u8>,
    /// The highest floor of any proposal, and the same when the reader asked.
    proposed: u8,
    asked: Option<u8>,
    highest_answer: u8,
    bound: Option<u8>,
    faults: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    RaiseFloor,
    /// The leader names a ceiling, or a higher one.
    RaiseCeiling,
    /// It pings the peer, and is answered if this is true.
    Ping(usize, bool),
    /// The peer has the leader's pong.
    Hear(usize),
    Propose,
    EndSession(usize),
    RestartPeer(usize),
    RestartLeader,
    Ask,
    Answer(usize),
}

impl<const PEERS: usize> Ceilings<PEERS> {
    fn end_session(&self, peer: &mut Peer) {
        let allowed = if self.without == Some(Rule::LaterCeilingsCount) { 0 } else { peer.allowed };
        (peer.remembered, peer.allowed) = (peer.remembered.map(|it| it.max(allowed)), 0);
    }

    fn named(&self, state: &State<PEERS>) -> u8 {
        state.ceiling.unwrap_or(if self.without == Some(Rule::NoCeilingIsNoBound) { 0 } else { UNBOUNDED })
    }
}

impl<const PEERS: usize> Model for Ceilings<PEERS> {
    type State = State<PEERS>;
    type Action = Action;

    fn init_states(&self) -> Vec<Self::State> {
        let (floor, ceiling, proposed, asked, highest_answer, bound, faults) = Default::default();
        vec![State {
            peers: [Peer::default(); PEERS],
            floor,
            ceiling,
            proposed,
            asked,
            highest_answer,
            bound,
            faults,
        }]
    }

    fn actions(&self, state: &Self::State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([RaiseFloor, RaiseCeiling, Propose, Ask]);
        actions.extend((0..PEERS).flat_map(|it| [Ping(it, false), Ping(it, true), Hear(it), Answer(it)]));
        if state.faults < self.faults {
            actions
                .extend((0..PEERS).flat_map(|it| [EndSession(it), RestartPeer(it)]).chain([RestartLeader]));
        }
    }

    fn next_state(&self, state: &Self::State, action: Action) -> Option<Self::State> {
        let (mut state, named) = (Some(*state).filter(|it| it.bound.is_none())?, self.named(state));
        state.faults += u8::from(matches!(
            action,
            Action::EndSession(_) | Action::RestartPeer(_) | Action::RestartLeader
        ));
        match action {
            Action::RaiseFloor => state.floor = HIGHEST.min(state.floor + 1),
            Action::RaiseCeiling => {
                state.ceiling = Some(state.ceiling.map_or(0, |it| it + 1).clamp(state.floor, HIGHEST));
                // The pongs to pings without a ceiling no longer count.
                state.peers.iter_mut().for_each(|peer| _ = peer.arrived.take_if(|it| *it == UNBOUNDED));
            }
            Action::Ping(peer, is_answered) => {
                let peer = &mut state.peers[peer];
                peer.allowed = named;
                peer.arrived = is_answered.then_some(state.ceiling.unwrap_or(UNBOUNDED)).or(peer.arrived);
            }
            Action::Hear(peer) => {
                (state.peers[peer].allowed, state.peers[peer].remembered) = (named, Some(named))
            }
            Action::Propose => {
                let needed =
                    if self.without == Some(Rule::EntriesStayBelowTheCeiling) { 0 } else { state.floor };
                (state.peers.iter().filter(|it| it.arrived >= Some(needed)).count() >= PEERS / 2)
                    .then_some(())?;
                state.proposed = state.floor;
            }
            // The leader may not notice either of these.
            Action::EndSession(peer) => self.end_session(&mut state.peers[peer]),
            Action::RestartPeer(peer) => {
                (state.peers[peer].allowed, state.peers[peer].remembered) = (0, None)
            }
            Action::RestartLeader => {
                state.ceiling = None;
                for peer in &mut state.peers {
                    self.end_session(peer);
                    peer.arrived = None;
                }
            }
            Action::Ask => state.asked = state.asked.or(Some(state.proposed)),
            Action::Answer(peer) => {
                let peer =
                    Some(&mut state.peers[peer]).filter(|it| state.asked.is_some() && !it.has_answered)?;
                let allowance = Some(peer.remembered?.max(peer.allowed)).filter(|&it| it < UNBOUNDED)?;
                (peer.has_answered, state.highest_answer) = (true, state.highest_answer.max(allowance));
                let needed = PEERS / 2 + usize::from(self.without != Some(Rule::AllowancesOfAMajority));
                let answers = state.peers.iter().filter(|it| it.has_answered).count();
                state.bound = (answers >= needed).then_some(state.highest_answer);
            }
        }
        state.peers.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the bound covers every earlier proposal", |_, state: &Self::State| {
                state.bound.is_none() || state.bound >= state.asked
            }),
            Property::sometimes("a later proposal is above it", |_, state: &Self::State| {
                state.bound == Some(0) && state.proposed == HIGHEST
            }),
        ]
    }
}
