//! A group whose time is closed by a majority and its leader gains no lower entry.
//!
//! There is one time, so a floor is high or low. Each ballot has a leader of its own, and the reader is none of the regions. It
//! hears a stream up to any point, at any later moment. The log executes nothing of a ballot below the one that the reader goes by,
//! so the model asks only whether that ballot or a higher one has a low proposal which the reader lacks.

use quorate_protocol::rules::Rule;
use stateright::{Model, Property};

/// Ballot 0 is the head's. Each is led from the region with its number.
const BALLOTS: usize = 3;

pub struct Closing<const REGIONS: usize> {
    pub without: Option<Rule>,
    /// How many disks may be lost, one after the other.
    pub losses: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Region {
    is_high: bool,
    promise: u8,
    /// As bits, the campaigns that count its promise.
    counted: u8,
    /// Whether the reader counts its high floor.
    has_told: bool,
    /// As bits, the regions whose new incarnations it has recorded since the reader last heard it.
    news: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State<const REGIONS: usize> {
    regions: [Region; REGIONS],
    /// As bits: the ballots that lead, those whose leaders have lost their disks, and those with a low proposal that the reader lacks.
    leading: u8,
    lost: u8,
    hidden: u8,
    highest_known: u8,
    has_majority: bool,
    /// The lowest ballot whose entries can be executed after the read.
    read: Option<u8>,
    losses: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Raise(usize),
    Hear(usize),
    Promise(usize, usize),
    Propose(usize),
    /// The region recovers from the others that are in this set of bits.
    Lose(usize, u8),
    ReadWithLeader,
    ReadBehindFence,
}

impl<const REGIONS: usize> Model for Closing<REGIONS> {
    type State = State<REGIONS>;
    type Action = Action;

    fn init_states(&self) -> Vec<Self::State> {
        let (lost, hidden, highest_known, has_majority, read, losses) = Default::default();
        let regions = [Region::default(); REGIONS];
        vec![State { regions, leading: 1, lost, hidden, highest_known, has_majority, read, losses }]
    }

    fn actions(&self, state: &Self::State, actions: &mut Vec<Action>) {
        actions.extend([Action::ReadWithLeader, Action::ReadBehindFence]);
        actions.extend((0..BALLOTS).map(Action::Propose));
        for region in 0..REGIONS {
            actions.extend([Action::Raise(region), Action::Hear(region)]);
            actions.extend((1..BALLOTS).map(|ballot| Action::Promise(ballot, region)));
            let is_enough =
                |peers: &u8| peers & 1 << region == 0 && peers.count_ones() as usize == REGIONS / 2 + 1;
            let sources = (0..1 << REGIONS).filter(is_enough).filter(|_| state.losses < self.losses);
            actions.extend(sources.map(|peers| Action::Lose(region, peers)));
        }
    }

    fn next_state(&self, state: &Self::State, action: Action) -> Option<Self::State> {
        let (mut state, majority) = (*state, REGIONS / 2 + 1);
        let all = state.regions;
        let count =
            |all: &[Region], holds: &dyn Fn(&Region) -> bool| all.iter().filter(|it| holds(it)).count();
        match action {
            Action::Raise(region) => state.regions[region].is_high = true,
            Action::Hear(region) => {
                let Region { is_high, promise, news, .. } = all[region];
                (0..REGIONS).for_each(|other| state.regions[other].has_told &= news & 1 << other == 0);
                (state.regions[region].has_told, state.regions[region].news) = (is_high, 0);
                state.highest_known = state.highest_known.max(promise);
                state.hidden &= !(1 << region) | state.lost;
                let needed = majority - usize::from(self.without == Some(Rule::GroupsCloseByMajority));
                state.has_majority |= count(&state.regions, &|it| it.has_told) >= needed;
            }
            Action::Promise(ballot, region) => {
                let (bit, number) = (1 << ballot, ballot as u8);
                let is_running = (state.leading | state.lost) & bit == 0 && all[ballot].promise <= number;
                (is_running && all[region].promise <= number).then_some(())?;
                for promiser in [ballot, region] {
                    state.regions[promiser].promise = number;
                    state.regions[promiser].counted |= bit;
                }
                state.regions[ballot].is_high |=
                    all[region].is_high && self.without != Some(Rule::PromisesCarryTheFloor);
                if count(&state.regions, &|it| it.counted & bit != 0) >= majority {
                    state.leading |= bit;
                    state.regions.iter_mut().for_each(|it| it.counted &= !bit);
                }
            }
            Action::Propose(ballot) => {
                (state.leading & 1 << ballot != 0 && !all[ballot].is_high).then_some(())?;
                state.hidden |= 1 << ballot;
            }
            Action::Lose(region, peers) => {
                // The reader may go on counting the old disk until a peer tells it of the new one. The old disk's promises stop
                // counting at once, since one of a campaign's later promisers would bring the table.
                let mut new = Region { has_told: all[region].has_told, ..Region::default() };
                for peer in (0..REGIONS).filter(|peer| peers & 1 << peer != 0) {
                    new.is_high |= all[peer].is_high && self.without != Some(Rule::RecoveryCopiesFloors);
                    new.promise = new.promise.max(all[peer].promise);
                    new.news |= all[peer].news;
                    state.regions[peer].news |= 1 << region;
                }
                // An heir goes on under its predecessor's ballot, but does not show that one's proposals.
                state.lost |= (1 << region) & ((1 << BALLOTS) - 1);
                (state.regions[region], state.losses) = (new, state.losses + 1);
            }
            Action::ReadWithLeader => {
                let leader = usize::from(state.highest_known);
                let is_told = all[leader].has_told && state.lost & 1 << leader == 0;
                (state.has_majority && state.read.is_none() && is_told).then_some(())?;
                state.read = Some(state.highest_known);
            }
            Action::ReadBehindFence => {
                (state.has_majority && state.read.is_none()).then_some(())?;
                state.read = Some(state.highest_known + 1);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no low entry is missed", |_, state: &Self::State| {
                state.read.is_none_or(|lowest| state.hidden >> lowest == 0)
            }),
            Property::sometimes(
                "a region that has not told leads after the read",
                |_, state: &Self::State| {
                    state.read == Some(0) && state.leading & 2 != 0 && !state.regions[1].has_told
                },
            ),
        ]
    }
}
