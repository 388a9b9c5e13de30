//! One region's replica, on two machines that may be given a copy of its disk at any time, and its peers.
//!
//! The replica stops in an orderly way and comes back in any of the three ways of `replica/farewell.rs`. At some moment
//! it helps to choose one write. The peers keep their disks, but may restart, and a token may not reach them.

use quorate_protocol::MAX_REGIONS;
use quorate_protocol::rules::Rule;
use stateright::{Model, Property};

/// A set of peers, one bit for each.
type Peers = u8;
/// A counter, and a random part.
type Incarnation = (u8, u8);

pub struct Farewells<const PEERS: usize> {
    pub without: Option<Rule>,
    /// How often a machine may be started, how many farewells there may be, and how many incarnations may be drawn.
    pub starts: u8,
    pub stops: u8,
    pub draws: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Farewell {
    token: u8,
    holder: Incarnation,
    witnesses: Peers,
    is_fresh: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    newest: Incarnation,
    has_write: bool,
    farewell: Option<Farewell>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Way {
    Ordinary,
    Witnesses,
    TakeBack,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Process {
    #[default]
    Off,
    Waiting,
    /// It has yet to hear from these peers.
    Asking(Way, Peers),
    Good,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    newest: Incarnation,
    has_write: bool,
    /// A token, and the first incarnation since.
    witnessed: Option<(u8, Option<Incarnation>)>,
}

impl Peer {
    fn hear_of(&mut self, incarnation: Incarnation) {
        if incarnation > self.newest {
            self.newest = incarnation;
            self.witnessed.iter_mut().for_each(|(_, successor)| *successor = successor.or(Some(incarnation)));
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    machines: [(Disk, Process); 2],
    peers: [Peer; MAX_REGIONS - 1],
    backup: Option<Disk>,
    /// The incarnation that has voted for the write.
    chosen_by: Option<Incarnation>,
    /// The random parts that have been drawn, one bit for each.
    nonces: u8,
    starts: u8,
    stops: u8,
    has_used_witnesses: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Choose(usize, Peers),
    Stop(usize, Peers),
    Backup(usize),
    /// Starts a machine: with its counter or without, and on its own disk or on the backup.
    Start {
        machine: usize,
        is_fresh: bool,
        on_backup: bool,
    },
    Begin {
        machine: usize,
        way: Way,
        peers: Peers,
        nonce: u8,
    },
    Ask(usize, usize),
    RestartPeer(usize),
}

fn members(set: Peers) -> impl Iterator<Item = usize> {
    (0..MAX_REGIONS).filter(move |peer| set & (1 << peer) != 0)
}

impl<const PEERS: usize> Farewells<PEERS> {
    /// So many peers make a majority with the replica.
    const JURY: u32 = PEERS as u32 / 2;

    fn sets(size: u32) -> impl Iterator<Item = Peers> + Clone {
        (0..1 << PEERS).filter(move |set: &Peers| set.count_ones() == size)
    }

    fn beginnings(&self, state: &State, machine: usize, actions: &mut Vec<Action>) {
        let disk = state.machines[machine].0;
        let farewell = disk.farewell.filter(|farewell| farewell.holder == disk.newest);
        let witnesses =
            |size| Self::sets(size).filter(move |set| farewell.is_some_and(|it| set & it.witnesses == *set));
        for nonce in (0..self.draws).filter(|nonce| state.nonces & (1 << nonce) == 0) {
            actions.extend(Self::sets(Self::JURY + 1).map(|peers| Action::Begin {
                machine,
                way: Way::Ordinary,
                peers,
                nonce,
            }));
            actions.extend(witnesses(Self::JURY).map(|peers| Action::Begin {
                machine,
                way: Way::Witnesses,
                peers,
                nonce,
            }));
        }
        if let Some(farewell) = farewell.filter(|farewell| farewell.is_fresh) {
            let is_off = self.without == Some(Rule::FarewellIsTakenBack);
            let sets = witnesses(if is_off { 0 } else { farewell.witnesses.count_ones() + 1 - Self::JURY });
            actions.extend(sets.map(|peers| Action::Begin { machine, way: Way::TakeBack, peers, nonce: 0 }));
        }
    }

    /// The peer hears the claim and the request, and the process hears the peer's claim and its answer.
    fn ask(&self, state: &mut State, machine: usize, index: usize) {
        let ((disk, process), peer) = (&mut state.machines[machine], &mut state.peers[index]);
        let Process::Asking(way, left) = *process else { return };
        peer.hear_of(disk.newest);
        let is_first =
            |successor| successor == Some(disk.newest) || self.without == Some(Rule::FarewellCountsOnce);
        let bears_out = peer
            .witnessed
            .zip(disk.farewell)
            .is_some_and(|((token, successor), own)| token == own.token && is_first(successor));
        let is_valid = peer.newest == disk.newest && (way != Way::Witnesses || bears_out);
        peer.witnessed.take_if(|_| way == Way::TakeBack);
        disk.newest = peer.newest;
        disk.has_write |= is_valid && way != Way::TakeBack && peer.has_write;
        *process = if is_valid { Process::Asking(way, left & !(1 << index)) } else { Process::Waiting };
    }
}

impl<const PEERS: usize> Model for Farewells<PEERS> {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { machines: [(Disk::default(), Process::Good), Default::default()], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (machine, (disk, process)) in state.machines.iter().enumerate() {
            match *process {
                Process::Good => {
                    let count_it =
                        |set: &Peers| members(*set).all(|peer| state.peers[peer].newest <= disk.newest);
                    let pairs = Self::sets(Self::JURY).filter(count_it).filter(|_| state.chosen_by.is_none());
                    actions.extend(pairs.map(|pair| Action::Choose(machine, pair)));
                    // The peers are alike until the first stop.
                    let witnesses =
                        (Self::JURY..PEERS as u32).flat_map(Self::sets).filter(|_| state.stops < self.stops);
                    let is_needed =
                        |set: &Peers| state.starts > 0 || state.chosen_by.is_some() || set & (set + 1) == 0;
                    actions.extend(witnesses.filter(is_needed).map(|set| Action::Stop(machine, set)));
                }
                Process::Waiting => self.beginnings(state, machine, actions),
                Process::Asking(_, left) => {
                    actions.extend(members(left).map(|peer| Action::Ask(machine, peer)))
                }
                Process::Off => {}
            }
            let has_disk = machine == 0 || *process != Process::Off || disk.farewell.is_some();
            actions.extend((has_disk && state.backup.is_none()).then_some(Action::Backup(machine)));
            let mut start =
                |is_fresh, on_backup| actions.push(Action::Start { machine, is_fresh, on_backup });
            if state.starts < self.starts {
                [true, false].into_iter().filter(|_| has_disk).for_each(|is_fresh| start(is_fresh, false));
                state.backup.iter().for_each(|_| start(false, true));
            }
        }
        actions.extend(
            (0..PEERS).filter(|&peer| state.peers[peer].witnessed.is_some()).map(Action::RestartPeer),
        );
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Choose(machine, pair) => {
                let disk = &mut state.machines[machine].0;
                (disk.has_write, state.chosen_by) = (true, Some(disk.newest));
                for peer in members(pair) {
                    state.peers[peer].hear_of(disk.newest);
                    state.peers[peer].has_write = true;
                }
            }
            Action::Stop(machine, witnesses) => {
                let ((disk, process), token) = (&mut state.machines[machine], state.stops);
                disk.farewell = Some(Farewell { token, holder: disk.newest, witnesses, is_fresh: true });
                (*process, state.stops) = (Process::Off, token + 1);
                for peer in members(witnesses) {
                    state.peers[peer].hear_of(disk.newest);
                    if state.peers[peer].newest == disk.newest {
                        state.peers[peer].witnessed = Some((token, None));
                    }
                }
            }
            Action::Backup(machine) => state.backup = Some(state.machines[machine].0),
            Action::Start { machine, is_fresh, on_backup } => {
                let (disk, process) = &mut state.machines[machine];
                *disk = state.backup.filter(|_| on_backup).unwrap_or(*disk);
                disk.farewell.iter_mut().for_each(|farewell| farewell.is_fresh &= is_fresh);
                *process =
                    if is_fresh && *process == Process::Good { Process::Good } else { Process::Waiting };
                state.starts += 1;
            }
            Action::Begin { machine, way, peers, nonce } => {
                let (disk, process) = &mut state.machines[machine];
                if way != Way::TakeBack {
                    disk.newest = (disk.newest.0 + 1, nonce);
                    state.nonces |= 1 << nonce;
                }
                *process = Process::Asking(way, peers);
            }
            Action::Ask(machine, peer) => self.ask(&mut state, machine, peer),
            Action::RestartPeer(peer) => state.peers[peer].witnessed = None,
        }
        for (disk, process) in &mut state.machines {
            if let Process::Asking(way, 0) = *process {
                (disk.farewell, *process) = (None, Process::Good);
                state.has_used_witnesses |= way == Way::Witnesses;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "no incarnation in good standing lacks an earlier one's vote",
                |_, state: &State| {
                    let mut good = state.machines.iter().filter(|(_, process)| *process == Process::Good);
                    good.all(|(disk, _)| disk.has_write || state.chosen_by.is_none_or(|by| disk.newest < by))
                },
            ),
            Property::sometimes("a disk comes back on its witnesses' word", |_, state: &State| {
                state.has_used_witnesses
            }),
        ]
    }
}
