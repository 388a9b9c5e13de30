//! Making an incarnation void loses no chosen value, and a value that a read has missed stays unchosen, even if the
//! replaced disk comes back.
//!
//! There is one slot. Region 0 is replaced by an empty disk, and later gets its first disk back. Each ballot has a value of
//! its own. A request and its answer are one step, and a leader votes as it begins to lead.

use quorate_protocol::rules::Rule;
use stateright::{Model, Property};

/// Ballots count from 1, and each is its own value's name too.
type Ballot = u8;
type Vote = Option<(Ballot, Ballot)>;

/// The ballot of the incarnation that is replaced, and the one that its heir makes of that. Region 1 has the others.
const OLD: Ballot = 2;
const HEIR: Ballot = 3;
const BALLOTS: Ballot = 4;

pub struct Voiding<const REGIONS: usize> {
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    ObeysOld,
    Flushed,
    Level,
    KnowsVoid,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    promise: Ballot,
    vote: Vote,
    has_applied: bool,
    stage: Stage,
    /// As bits: the ballots at which it has voted, and those whose campaigns have counted its promise.
    voted: u8,
    counted: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    found: Vote,
    found_applied: bool,
    proposed: Option<Ballot>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State<const REGIONS: usize> {
    disks: [Disk; REGIONS],
    /// Region 0's first disk, while the second one holds the replica.
    replaced: Option<Disk>,
    has_returned: bool,
    /// Whether some holder had a vote when it learned of the new incarnation.
    has_goal: bool,
    leaders: [Leader; BALLOTS as usize + 1],
    /// Values, as bits.
    chosen: u8,
    missed: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Promise(Ballot, usize),
    Lead(Ballot),
    Vote(Ballot, usize),
    Apply(usize),
    Advance(usize),
    Replace,
    Return,
    Read,
}

impl<const REGIONS: usize> State<REGIONS> {
    const MAJORITY: usize = REGIONS / 2 + 1;

    fn all_are(&self, stage: Stage) -> bool {
        self.disks.iter().all(|disk| disk.stage >= stage)
    }

    fn obeys(&self, region: usize, ballot: Ballot) -> bool {
        let disk = self.disks[region];
        disk.promise <= ballot && (ballot != OLD || disk.stage == Stage::ObeysOld)
    }

    fn vote(&mut self, ballot: Ballot, region: usize) -> Option<()> {
        let value = self.leaders[usize::from(ballot)].proposed.filter(|_| self.obeys(region, ballot))?;
        let disk = Some(&mut self.disks[region]).filter(|disk| !disk.has_applied)?;
        (disk.promise, disk.vote, disk.voted) = (ballot, Some((ballot, value)), disk.voted | 1 << ballot);
        if self.disks.iter().filter(|disk| disk.voted & 1 << ballot != 0).count() >= Self::MAJORITY {
            self.chosen |= 1 << value;
        }
        Some(())
    }

    /// Region 0 recovers on that disk, from the first peers that have recorded it. Nothing of its past counts any longer.
    fn recover(&mut self, mut disk: Disk) -> Option<()> {
        let peers = self.disks[1..].iter().filter(|peer| peer.stage > Stage::ObeysOld);
        let peers = Vec::from_iter(peers.take(Self::MAJORITY));
        for peer in &peers {
            (disk.promise, disk.vote) = (disk.promise.max(peer.promise), disk.vote.max(peer.vote));
            disk.has_applied |= peer.has_applied;
        }
        (peers.len() == Self::MAJORITY).then_some(())?;
        self.disks[0] = Disk { voted: 0, counted: 0, ..disk };
        Some(())
    }
}

impl<const REGIONS: usize> Voiding<REGIONS> {
    fn lead(&self, state: &mut State<REGIONS>, ballot: Ballot) -> Option<()> {
        let region = usize::from(ballot != OLD && ballot != HEIR);
        let (own, leader) = (state.disks[region], state.leaders[usize::from(ballot)]);
        let promises = state.disks.iter().filter(|disk| disk.counted & 1 << ballot != 0).count();
        let may_lead = if ballot == HEIR {
            // The old ballot's campaign was won, and had nothing to finish.
            let is_inheritable = state.leaders[usize::from(OLD)].proposed == Some(OLD) && own.promise == OLD;
            is_inheritable && own.stage == Stage::KnowsVoid && own.vote.is_none() && !state.has_returned
        } else {
            promises >= State::<REGIONS>::MAJORITY && own.counted & 1 << ballot != 0
        };
        (may_lead && leader.proposed.is_none() && !leader.found_applied).then_some(())?;
        let drops = own.stage == Stage::KnowsVoid && self.without != Some(Rule::VoidVotesAreDropped);
        let found = leader.found.filter(|&(at, _)| !(drops && at == OLD));
        let proposed = Some(found.map_or(ballot, |(_, value)| value));
        state.leaders[usize::from(ballot)] = Leader { proposed, ..Leader::default() };
        state.disks.iter_mut().for_each(|disk| disk.counted &= !(1 << ballot));
        state.vote(ballot, region)
    }

    fn advance(&self, state: &mut State<REGIONS>, region: usize) -> Option<()> {
        let disk = state.disks[region];
        let is_level = disk.has_applied || !state.has_goal || self.without == Some(Rule::VoidOnlyWhenLevel);
        state.disks[region].stage = match disk.stage {
            Stage::ObeysOld if region > 0 => {
                state.has_goal |= disk.vote.is_some() || disk.has_applied;
                Stage::Flushed
            }
            Stage::Flushed if state.all_are(Stage::Flushed) && is_level => Stage::Level,
            Stage::Level if state.all_are(Stage::Level) => Stage::KnowsVoid,
            _ => return None,
        };
        Some(())
    }
}

impl<const REGIONS: usize> Model for Voiding<REGIONS> {
    type State = State<REGIONS>;
    type Action = Action;

    fn init_states(&self) -> Vec<Self::State> {
        let (replaced, has_returned, has_goal, leaders, chosen, missed) = Default::default();
        let disks = [Disk::default(); REGIONS];
        vec![State { disks, replaced, has_returned, has_goal, leaders, chosen, missed }]
    }

    fn actions(&self, _: &Self::State, actions: &mut Vec<Action>) {
        actions.extend([Action::Replace, Action::Return, Action::Read]);
        actions.extend((1..=BALLOTS).map(Action::Lead));
        for region in 0..REGIONS {
            actions.extend([Action::Apply(region), Action::Advance(region)]);
            actions
                .extend((1..=BALLOTS).flat_map(|it| [Action::Promise(it, region), Action::Vote(it, region)]));
        }
    }

    fn next_state(&self, state: &Self::State, action: Action) -> Option<Self::State> {
        let mut state = *state;
        match action {
            Action::Promise(ballot, region) => {
                let is_open = ballot != HEIR && state.leaders[usize::from(ballot)].proposed.is_none();
                (is_open && state.obeys(region, ballot)).then_some(())?;
                let (leader, disk) = (&mut state.leaders[usize::from(ballot)], &mut state.disks[region]);
                (disk.promise, disk.counted) = (ballot, disk.counted | 1 << ballot);
                leader.found = leader.found.max(disk.vote);
                leader.found_applied |= disk.has_applied;
            }
            Action::Lead(ballot) => self.lead(&mut state, ballot)?,
            Action::Vote(ballot, region) => state.vote(ballot, region)?,
            Action::Apply(region) => {
                let disk = Some(&mut state.disks[region]).filter(|_| state.chosen != 0)?;
                (disk.has_applied, disk.vote) = (true, None);
            }
            Action::Advance(region) => self.advance(&mut state, region)?,
            Action::Replace => {
                let first = Some(state.disks[0]).filter(|disk| disk.stage == Stage::ObeysOld)?;
                state.recover(Disk { stage: Stage::Flushed, ..Disk::default() })?;
                state.has_goal |= state.disks[0].vote.is_some() || state.disks[0].has_applied;
                state.replaced = Some(first);
            }
            Action::Return => {
                // An earlier return changes the table, and the stages begin again.
                let first = state.replaced.take().filter(|_| state.all_are(Stage::KnowsVoid))?;
                state.recover(Disk { stage: Stage::KnowsVoid, ..first })?;
                state.has_returned = true;
            }
            Action::Read => {
                let is_empty = state.disks.iter().all(|disk| disk.vote.is_none() && !disk.has_applied);
                (is_empty && state.all_are(Stage::KnowsVoid) && !state.has_returned).then_some(())?;
                state.leaders.iter().filter_map(|it| it.proposed).for_each(|it| state.missed |= 1 << it);
            }
        }
        state.disks[2..].sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one value", |_, state: &Self::State| state.chosen.count_ones() <= 1),
            Property::always("no missed value is chosen", |_, state: &Self::State| {
                state.chosen & state.missed == 0
            }),
            Property::sometimes("an heir's value is chosen", |_, state: &Self::State| {
                state.chosen == 1 << HEIR
            }),
            Property::sometimes("a missed vote comes back", |_, state: &Self::State| {
                state.missed != 0 && state.has_returned && state.disks[0].vote == Some((OLD, OLD))
            }),
        ]
    }
}
