//! A read under a lease reflects every slot that was released before it began.
//!
//! One replica reads, its peers grant, and there are two slots: the first may add or drop the
//! lease region. Time is true time, in halves of a lease, so the margins for drift are not modelled. A ping
//! and its pong take no time, since delay only shortens a lease. The lease region hears of a vote as late
//! as it can: with the next pong, or with the summary after a gap.

use quorate_protocol::rules::Rule;
use stateright::{Model, Property};

const LEASE: u8 = 2;
const SLOTS: usize = 2;

pub struct Leases<const PEERS: usize> {
    pub without: Option<Rule>,
    /// Whether the replica is a lease region before the first slot, and after it.
    pub is_lease_region: [bool; SLOTS],
    /// Broken sessions and restarts of grantors, in all.
    pub faults: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Grantor {
    /// Time left, as it knows and as the lease region knows.
    granted: u8,
    held: u8,
    gap: bool,
    voted: [bool; SLOTS],
    /// A vote that waits for the disk, and what was left of the grant that it noted before that.
    syncing: Option<(u8, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State<const PEERS: usize> {
    /// Sorted, since they are alike.
    grantors: [Grantor; PEERS],
    /// Time left until the grants that each slot's votes reported have run out.
    waits: [u8; SLOTS],
    released: u8,
    lease_region_voted: [bool; SLOTS],
    /// The highest slot that the lease region has heard of, and the highest that it has applied.
    heard: u8,
    applied: u8,
    /// The slot that a read waits for, and what had been released when it began.
    read: Option<(u8, u8)>,
    /// How many slots an answer showed, and how many it should have.
    answer: Option<(u8, u8)>,
    faults: u8,
}

impl<const PEERS: usize> Default for State<PEERS> {
    fn default() -> Self {
        let (waits, released, lease_region_voted, heard, applied, read, answer, faults) = Default::default();
        let grantors = [Grantor::default(); PEERS];
        State { grantors, waits, released, lease_region_voted, heard, applied, read, answer, faults }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Tick,
    Grant(usize),
    Cast(usize, u8),
    Send(usize, u8),
    Break(usize),
    Restart(usize),
    Summary(usize),
    LeaseRegionVotes(u8),
    Release,
    Apply,
    Begin,
    Answer,
}

impl Grantor {
    fn highest(&self) -> u8 {
        self.voted.iter().rposition(|voted| *voted).map_or(0, |index| index as u8 + 1)
    }
}

impl<const PEERS: usize> State<PEERS> {
    fn tick(&mut self) {
        let timers = self.grantors.iter_mut().flat_map(|grantor| {
            [&mut grantor.granted, &mut grantor.held]
                .into_iter()
                .chain(grantor.syncing.as_mut().map(|(_, left)| left))
        });
        timers.chain(&mut self.waits).for_each(|left| *left = left.saturating_sub(1));
    }
}

impl<const PEERS: usize> Leases<PEERS> {
    const MAJORITY: usize = PEERS / 2 + 1;

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_lease_region_after(&self, slots: u8) -> bool {
        self.is_lease_region[usize::from(slots).min(SLOTS - 1)]
    }

    fn may_release(&self, state: &State<PEERS>) -> bool {
        let index = usize::from(state.released);
        let votes = state.grantors.iter().filter(|grantor| grantor.voted[index]).count();
        let settled_by =
            if self.keeps(Rule::LeaseRegionsOfEarlierSlots) { state.released } else { state.released + 1 };
        let waited = state.waits[index] == 0 || !self.keeps(Rule::WaitOut);
        let lease_region_voted = state.lease_region_voted[index];
        votes + usize::from(lease_region_voted) >= Self::MAJORITY
            && (lease_region_voted || waited || !self.is_lease_region_after(settled_by))
    }

    fn is_leased(&self, state: &State<PEERS>) -> bool {
        let usable = |grantor: &&Grantor| grantor.held > 0 && !(grantor.gap && self.keeps(Rule::NoGap));
        state.grantors.iter().filter(usable).count() + 1 >= Self::MAJORITY
    }

    fn grantor_acts(&self, state: &mut State<PEERS>, index: usize, action: Action) -> Option<()> {
        let grantor = &mut state.grantors[index];
        match action {
            Action::Grant(_) => (grantor.granted, grantor.held) = (LEASE, LEASE),
            Action::Cast(_, slot) => grantor.syncing = Some((slot, grantor.granted)),
            Action::Send(_, slot) => {
                let noted = grantor.syncing.take().filter(|(cast, _)| *cast == slot);
                let reported = noted.map_or(grantor.granted, |(_, left)| left);
                grantor.voted[usize::from(slot)] = true;
                if slot >= state.released {
                    state.waits[usize::from(slot)] = state.waits[usize::from(slot)].max(reported);
                }
            }
            Action::Break(_) => (grantor.gap, grantor.held) = (true, 0),
            // The lease region may not notice for a while, but whatever it hears next is in a new session.
            Action::Restart(_) => {
                grantor.granted = if self.keeps(Rule::RestartAssumesGrants) { LEASE } else { 0 }
            }
            Action::Summary(_) => std::mem::take(&mut grantor.gap).then_some(())?,
            _ => unreachable!("not a grantor's action"),
        }
        if matches!(action, Action::Grant(_) | Action::Summary(_)) && !grantor.gap {
            state.heard = state.heard.max(grantor.highest());
        }
        state.faults += u8::from(matches!(action, Action::Break(_) | Action::Restart(_)));
        (state.faults <= self.faults).then_some(())
    }
}

impl<const PEERS: usize> Model for Leases<PEERS> {
    type State = State<PEERS>;
    type Action = Action;

    fn init_states(&self) -> Vec<State<PEERS>> {
        vec![State::default()]
    }

    fn actions(&self, state: &State<PEERS>, actions: &mut Vec<Action>) {
        use Action::*;
        if state.answer.is_some() {
            return;
        }
        actions.extend([Tick, Release, Apply, Begin, Answer]);
        actions.extend((0..SLOTS as u8).map(LeaseRegionVotes));
        for (index, grantor) in state.grantors.iter().enumerate() {
            actions.extend([Grant(index), Break(index), Restart(index), Summary(index)]);
            for slot in (0..SLOTS as u8).filter(|slot| !grantor.voted[usize::from(*slot)]) {
                actions.push(Send(index, slot));
                actions.extend((!self.keeps(Rule::GrantsAsOfSending)).then_some(Cast(index, slot)));
            }
        }
    }

    fn next_state(&self, state: &State<PEERS>, action: Action) -> Option<State<PEERS>> {
        use Action::*;
        let mut next = *state;
        match action {
            Tick => next.tick(),
            Grant(index)
            | Cast(index, _)
            | Send(index, _)
            | Break(index)
            | Restart(index)
            | Summary(index) => {
                self.grantor_acts(&mut next, index, action)?;
            }
            LeaseRegionVotes(slot) => {
                (next.lease_region_voted[usize::from(slot)], next.heard) = (true, state.heard.max(slot + 1))
            }
            Release if usize::from(state.released) < SLOTS && self.may_release(state) => next.released += 1,
            Apply if state.applied < state.released => next.applied += 1,
            Begin if self.is_lease_region_after(state.applied) && self.is_leased(state) => {
                next.read = Some((state.heard, state.released));
            }
            Answer if self.is_lease_region_after(state.applied) || !self.keeps(Rule::StillLeaseRegion) => {
                let (_, floor) = state.read.filter(|(horizon, _)| state.applied >= *horizon)?;
                next = State { answer: Some((state.applied, floor)), ..State::default() };
            }
            Release | Apply | Begin | Answer => return None,
        }
        next.grantors.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no stale read", |_, state: &State<PEERS>| {
                state.answer.is_none_or(|(shown, due)| shown >= due)
            }),
            Property::sometimes("a read is answered", |_, state: &State<PEERS>| state.answer.is_some()),
        ]
    }
}
