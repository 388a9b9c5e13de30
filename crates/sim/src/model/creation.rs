//! Creating a cluster and joining it: no node votes without recovering once it may have voted before.
//!
//! This models `node/src/cluster/{founding,newcomer}.rs`. Founder 0 is the first founder. An operator may
//! order a creation at any time and any number of times, so the command's own survey is left out: nothing
//! here relies on it. Any message may be late or lost, and any node may restart, lose its disk, or come
//! back on an earlier copy of it.

use stateright::{Model, Property};

const MAX_FOUNDERS: usize = 5;
const MAX_ATTEMPTS: usize = 3;

/// A planted bug: one way to get creation wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CreationBug {
    /// Fault 21 of the outside audit. Every start of an empty node asks the other founders, and founds its
    /// replicas if all but one of them do not remember it.
    FoundOnTheWordOfWitnesses,
    /// Any empty founder founds its replicas when it gets a map, whatever ticket the map names.
    IgnoreTheTicket,
    /// The disk's half of the ticket is enough to vote at once, so an early copy of the disk votes again.
    TrustTheDiskAlone,
    /// The disk's half counts for nothing, so a restart during creation leaves a founder's replicas empty.
    TrustTheProcessAlone,
    /// A founder that hands in its ticket still takes a map that was on its way from an earlier attempt.
    KeepLateMaps,
}

pub struct Creation {
    pub bug: Option<CreationBug>,
    pub founders: usize,
    /// How often the first founder may be told to create the cluster.
    pub attempts: usize,
    /// Restarts, wipes and restored copies, together.
    pub mishaps: u8,
}

/// An attempt to create the cluster, and also the cluster that it creates.
type Attempt = usize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Ticket {
    disk: u8,
    process: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Replicas {
    /// They were founded by the process that the first map names, and vote at once.
    Founded,
    /// They hold data, and recover as after a reboot.
    Doubted,
    /// They recover as after a lost disk.
    Empty,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    id: u8,
    map: Option<Attempt>,
    replicas: Option<Replicas>,
    /// Only with witnesses: the founders that this one remembers, as bits.
    witnessed: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    disk: Disk,
    backup: Option<Disk>,
    process: u8,
    /// The attempt on whose connection it awaits the first map, or which it is running as first founder.
    awaits: Option<Attempt>,
    /// A map that is on its way to this process.
    incoming: Option<Attempt>,
    /// Only with witnesses: those that have told this process that it is new, as bits.
    testimonies: u8,
    /// The clusters in which a node of this name may have voted, as bits. No node can see this.
    has_voted: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; MAX_FOUNDERS],
    /// The tickets that each attempt has collected.
    tickets: [[Option<Ticket>; MAX_FOUNDERS]; MAX_ATTEMPTS],
    attempts: usize,
    mishaps: u8,
    has_lost_a_disk: bool,
    has_voted_twice: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The first founder begins an attempt, and gives up any earlier one.
    Create,
    /// An attempt's request for a ticket reaches a founder, perhaps long after the attempt was given up.
    Enlist(Attempt, usize),
    /// The first founder has every ticket, and sends the first map.
    Seal(Attempt),
    /// An empty node asks a member who it is.
    Join {
        node: usize,
        member: usize,
    },
    SaveMap(usize),
    /// A node that has a map and no replicas decides what its replicas are worth.
    FoundReplicas(usize),
    Testify {
        witness: usize,
        founder: usize,
    },
    Backup(usize),
    Restart(usize),
    Wipe(usize),
    Restore(usize),
}

impl Node {
    fn ticket(&self) -> Ticket {
        Ticket { disk: self.disk.id, process: self.process }
    }
}

impl Creation {
    fn has(&self, bug: CreationBug) -> bool {
        self.bug == Some(bug)
    }

    fn replicas(&self, enlisted: Ticket, own: Ticket) -> Replicas {
        if enlisted == own || self.has(CreationBug::IgnoreTheTicket) {
            Replicas::Founded
        } else if enlisted.disk != own.disk || self.has(CreationBug::TrustTheProcessAlone) {
            Replicas::Empty
        } else if self.has(CreationBug::TrustTheDiskAlone) {
            Replicas::Founded
        } else {
            Replicas::Doubted
        }
    }
}

impl State {
    /// Recovery is checked by its own model. Here it is enough that any replicas may vote sooner or later.
    fn found_replicas(&mut self, index: usize, cluster: Attempt, replicas: Replicas) {
        let node = &mut self.nodes[index];
        self.has_voted_twice |= replicas == Replicas::Founded && node.has_voted & (1 << cluster) != 0;
        node.has_voted |= 1 << cluster;
        node.disk.replicas = Some(replicas);
    }

    /// Starts a new process on `disk`. Numbers stand for random ones, so none is used twice.
    fn start(&mut self, index: usize, disk: Disk) {
        self.mishaps += 1;
        let Node { backup, has_voted, .. } = self.nodes[index];
        self.nodes[index] = Node { disk, backup, has_voted, process: self.mishaps, ..Node::default() };
    }
}

impl Model for Creation {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let founders = 0..self.founders;
        let has_backup = state.nodes.iter().any(|node| node.backup.is_some());
        for (index, node) in state.nodes[..self.founders].iter().enumerate() {
            if state.mishaps < self.mishaps {
                actions.extend([Action::Restart(index), Action::Wipe(index)]);
                actions.extend(node.backup.map(|_| Action::Restore(index)));
            }
            if self.has(CreationBug::FoundOnTheWordOfWitnesses) {
                // The founders are alike here, so it is enough to follow one of them.
                let witnesses =
                    founders.clone().skip(1).filter(|_| index == 0 && node.disk.replicas.is_none());
                actions.extend(witnesses.map(|witness| Action::Testify { witness, founder: index }));
                continue;
            }
            if state.mishaps < self.mishaps && !has_backup {
                actions.push(Action::Backup(index));
            }
            if node.disk.map.is_some() {
                actions.extend(node.disk.replicas.is_none().then_some(Action::FoundReplicas(index)));
                continue;
            }
            actions.extend(node.incoming.map(|_| Action::SaveMap(index)));
            // A first founder that has sealed a map does nothing else until it has saved it.
            if index == 0 && node.incoming.is_some() && node.incoming == node.awaits {
                continue;
            }
            let members = founders.clone().filter(|&member| state.nodes[member].disk.replicas.is_some());
            actions.extend(members.map(|member| Action::Join { node: index, member }));
            if index > 0 {
                let unanswered = (0..state.attempts).filter(|&it| state.tickets[it][index].is_none());
                actions.extend(unanswered.map(|attempt| Action::Enlist(attempt, index)));
                continue;
            }
            actions.extend((state.attempts < self.attempts).then_some(Action::Create));
            let is_complete = |&it: &Attempt| state.tickets[it][..self.founders].iter().all(Option::is_some);
            actions.extend(node.awaits.filter(is_complete).map(Action::Seal));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        match action {
            Action::Create => {
                state.tickets[state.attempts][0] = Some(state.nodes[0].ticket());
                state.nodes[0].awaits = Some(state.attempts);
                state.attempts += 1;
            }
            Action::Enlist(attempt, index) => {
                let node = &mut state.nodes[index];
                state.tickets[attempt][index] = Some(node.ticket());
                node.awaits = Some(attempt);
                node.incoming = node.incoming.filter(|_| self.has(CreationBug::KeepLateMaps));
            }
            Action::Seal(attempt) => {
                for node in state.nodes.iter_mut().filter(|node| node.awaits == Some(attempt)) {
                    node.incoming = node.incoming.or(Some(attempt));
                }
                state.nodes[0].incoming = Some(attempt);
            }
            Action::Join { node, member } => {
                state.nodes[node].incoming = state.nodes[member].disk.map;
                state.nodes[node].awaits = None;
            }
            Action::SaveMap(index) => {
                let node = &mut state.nodes[index];
                (node.disk.map, node.awaits) = (node.incoming.take(), None);
            }
            Action::FoundReplicas(index) => {
                let cluster = state.nodes[index].disk.map?;
                let replicas = self.replicas(state.tickets[cluster][index]?, state.nodes[index].ticket());
                state.found_replicas(index, cluster, replicas);
            }
            Action::Testify { witness, founder } => {
                if state.nodes[witness].disk.witnessed & (1 << founder) != 0 {
                    return None;
                }
                state.nodes[witness].disk.witnessed |= 1 << founder;
                state.nodes[founder].testimonies |= 1 << witness;
                if state.nodes[founder].testimonies.count_ones() as usize == self.founders - 2 {
                    state.found_replicas(founder, 0, Replicas::Founded);
                }
            }
            Action::Backup(index) => state.nodes[index].backup = Some(state.nodes[index].disk),
            Action::Restart(index) => state.start(index, state.nodes[index].disk),
            Action::Wipe(index) => state.start(index, Disk { id: state.mishaps + 1, ..Disk::default() }),
            Action::Restore(index) => state.start(index, state.nodes[index].backup?),
        }
        state.has_lost_a_disk |= matches!(action, Action::Wipe(_) | Action::Restore(_));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn replicas<'a>(
            model: &Creation,
            state: &'a State,
        ) -> impl Iterator<Item = Option<Replicas>> + use<'a> {
            state.nodes[..model.founders].iter().map(|node| node.disk.replicas)
        }
        vec![
            Property::always("no node founds replicas after it may have voted", |_, state: &State| {
                !state.has_voted_twice
            }),
            Property::always("while no disk is lost, there is at most one cluster", |_, state: &State| {
                let mut clusters = state.nodes.iter().filter_map(|node| node.disk.map);
                let first = clusters.next();
                state.has_lost_a_disk || clusters.all(|cluster| Some(cluster) == first)
            }),
            Property::always(
                "while no disk is lost, no founder's replicas are empty",
                |model, state: &State| {
                    state.has_lost_a_disk
                        || replicas(model, state).all(|replicas| replicas != Some(Replicas::Empty))
                },
            ),
            Property::sometimes("every founder founds its replicas", |model, state| {
                replicas(model, state).all(|replicas| replicas == Some(Replicas::Founded))
            }),
            Property::sometimes("a wiped founder joins again", |model, state| {
                replicas(model, state).any(|replicas| replicas == Some(Replicas::Empty))
            }),
            Property::sometimes("a founder that restarted keeps its replicas", |model, state| {
                replicas(model, state).any(|replicas| replicas == Some(Replicas::Doubted))
            }),
        ]
    }
}
