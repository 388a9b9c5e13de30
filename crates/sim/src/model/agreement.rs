//! Each slot gets one value, although a promise covers all slots, a leader skips Prepare for as long
//! as its disk says that it leads, and a replica forgets its vote in a slot that it has applied.
//!
//! Each ballot has a value of its own, and its leader stands outside the replicas. A request and
//! its answer are one step, since a late answer is the same as a leader that is late to act on it.

use quorate_protocol::rules::Rule;
use stateright::{Model, Property};

const MAX_SLOTS: usize = 2;
const MAX_BALLOTS: usize = 3;

pub struct Agreement<const REGIONS: usize> {
    pub without: Option<Rule>,
    pub slots: usize,
    pub ballots: u8,
}

/// Ballots count from 1.
type Ballot = u8;
type Value = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Acceptor {
    promise: Ballot,
    applied: usize,
    votes: [Option<(Ballot, Value)>; MAX_SLOTS],
    /// For each slot, the ballots at which the learners have heard its vote, as bits.
    heard: [u8; MAX_SLOTS],
    /// The ballots whose leaders have counted its promise, as bits.
    counted: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    leading: bool,
    /// The slots that some promise said were decided.
    decided: usize,
    /// While it prepares, the highest vote reported. Afterwards, what it has proposed.
    values: [Option<(Ballot, Value)>; MAX_SLOTS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State<const REGIONS: usize> {
    /// Sorted, since they are alike.
    acceptors: [Acceptor; REGIONS],
    leaders: [Leader; MAX_BALLOTS],
    /// The values chosen in each slot, as bits.
    chosen: [u8; MAX_SLOTS],
}

impl<const REGIONS: usize> Default for State<REGIONS> {
    fn default() -> Self {
        State {
            acceptors: [Acceptor::default(); REGIONS],
            leaders: Default::default(),
            chosen: [0; MAX_SLOTS],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Promise(Ballot, usize),
    Lead(Ballot),
    Vote { ballot: Ballot, slot: usize, region: usize },
    Apply(usize),
}

impl<const REGIONS: usize> Agreement<REGIONS> {
    const MAJORITY: usize = REGIONS / 2 + 1;

    fn promise(&self, state: &mut State<REGIONS>, ballot: Ballot, region: usize) -> Option<()> {
        let (leader, acceptor) = (&mut state.leaders[usize::from(ballot) - 1], &mut state.acceptors[region]);
        (!leader.leading && acceptor.promise <= ballot).then_some(())?;
        acceptor.promise = ballot;
        acceptor.counted |= 1 << ballot;
        leader.decided = leader.decided.max(acceptor.applied);
        leader.values = std::array::from_fn(|slot| leader.values[slot].max(acceptor.votes[slot]));
        Some(())
    }

    fn lead(&self, state: &mut State<REGIONS>, ballot: Ballot) -> Option<()> {
        let promises =
            state.acceptors.iter().filter(|acceptor| acceptor.counted & (1 << ballot) != 0).count();
        let needed = if self.without == Some(Rule::LeadOnlyAfterPrepare) { 1 } else { Self::MAJORITY };
        state.acceptors.iter_mut().for_each(|acceptor| acceptor.counted &= !(1 << ballot));
        let leader = &mut state.leaders[usize::from(ballot) - 1];
        leader.leading = true;
        for (slot, found) in leader.values.iter_mut().enumerate() {
            *found = (slot >= leader.decided).then_some((ballot, found.map_or(ballot, |(_, value)| value)));
        }
        (promises >= needed).then_some(())
    }

    fn vote(&self, state: &mut State<REGIONS>, ballot: Ballot, slot: usize, region: usize) -> Option<()> {
        let (leader, acceptor) = (state.leaders[usize::from(ballot) - 1], &mut state.acceptors[region]);
        let (_, value) = leader.values[slot].filter(|_| leader.leading)?;
        (acceptor.promise <= ballot && slot >= acceptor.applied).then_some(())?;
        (acceptor.promise, acceptor.votes[slot]) = (ballot, Some((ballot, value)));
        acceptor.heard[slot] |= u8::from(state.chosen[slot] & (1 << value) == 0) << ballot;
        if state.acceptors.iter().filter(|acceptor| acceptor.heard[slot] & (1 << ballot) != 0).count()
            >= Self::MAJORITY
        {
            state.chosen[slot] |= 1 << value;
            state.acceptors.iter_mut().for_each(|acceptor| acceptor.heard[slot] &= !(1 << ballot));
        }
        Some(())
    }
}

impl<const REGIONS: usize> Model for Agreement<REGIONS> {
    type State = State<REGIONS>;
    type Action = Action;

    fn init_states(&self) -> Vec<State<REGIONS>> {
        vec![State::default()]
    }

    fn actions(&self, _: &State<REGIONS>, actions: &mut Vec<Action>) {
        actions.extend((0..REGIONS).map(Action::Apply));
        for ballot in 1..=self.ballots {
            actions.push(Action::Lead(ballot));
            for region in 0..REGIONS {
                actions.push(Action::Promise(ballot, region));
                actions.extend((0..self.slots).map(|slot| Action::Vote { ballot, slot, region }));
            }
        }
    }

    fn next_state(&self, state: &State<REGIONS>, action: Action) -> Option<State<REGIONS>> {
        let mut state = *state;
        match action {
            Action::Promise(ballot, region) => self.promise(&mut state, ballot, region)?,
            Action::Lead(ballot) => self.lead(&mut state, ballot)?,
            Action::Vote { ballot, slot, region } => self.vote(&mut state, ballot, slot, region)?,
            Action::Apply(region) => {
                let acceptor = &mut state.acceptors[region];
                state.chosen.get(acceptor.applied).filter(|chosen| **chosen != 0)?;
                acceptor.votes[acceptor.applied] = None;
                acceptor.applied += 1;
            }
        }
        state.acceptors.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one value a slot", |_, state: &State<REGIONS>| {
                state.chosen.iter().all(|values| values.count_ones() <= 1)
            }),
            Property::sometimes(
                "the last ballot finishes another's slot",
                |model: &Agreement<REGIONS>, state: &State<REGIONS>| {
                    let last = state.leaders[usize::from(model.ballots) - 1];
                    last.leading && last.values[0] == Some((model.ballots, 1)) && state.chosen[0] != 0
                },
            ),
        ]
    }
}
