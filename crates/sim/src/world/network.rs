//! Sessions between nodes. Each end learns of a session's beginning and end in its own time.

use std::collections::VecDeque;
use std::time::Duration;

use quorate_protocol::{Entry, GroupMessage, Lane, LinkState, Message, ShardMessage, Vote};

use super::{Cue, Event, Local, MILLIS, Micros, SECOND, World};
use crate::names::{Node, Nodes};

struct Flight {
    due: Micros,
    session: u32,
    message: Message,
}

/// One direction between two nodes.
#[derive(Default)]
pub struct Pipe {
    /// Nothing arrives, and nothing is lost until the session times out.
    pub cut: bool,
    /// The same, for the bulk lane alone.
    pub clogged: bool,
    /// The sender takes the clogged lane to be moving.
    pub crawls: bool,
    pub delay: Micros,
    /// The stream lane, in order of sending, and the bulk lane, in order of arrival.
    lanes: [VecDeque<Flight>; 2],
    /// The stream's last messages, which leave with the next one that is in a hurry.
    unhurried: Vec<Message>,
    /// The latest session between the two, and whether it still carries anything.
    session: u32,
    open: bool,
    /// The latest session that the sender has heard of, and whether it takes it to be up.
    known: u32,
    up: bool,
}

/// The queue that all of a machine's messages pass.
#[derive(Clone, Copy, Default)]
struct Queue {
    per_message: Micros,
    empty_at: Micros,
}

pub struct Network {
    pipes: Vec<Pipe>,
    queues: [Queue; Node::COUNT],
}

impl Network {
    pub fn new() -> Network {
        let pipes = (0..Node::COUNT * Node::COUNT).map(|_| Pipe::default()).collect();
        Network { pipes, queues: [Queue::default(); Node::COUNT] }
    }

    pub fn pipe(&mut self, from: Node, to: Node) -> &mut Pipe {
        &mut self.pipes[from.index() * Node::COUNT + to.index()]
    }

    pub fn ration(&mut self, node: Node, per_second: u64) {
        self.queues[node.index()].per_message = SECOND.checked_div(per_second).unwrap_or(0);
    }

    /// Puts a message in the machine's queue, and returns how long it waits there.
    fn enqueue(&mut self, node: Node, now: Micros) -> Micros {
        let Queue { per_message, empty_at } = &mut self.queues[node.index()];
        *empty_at = now.max(*empty_at) + *per_message;
        *empty_at - now
    }
}

/// The size of the entries that a message about one group carries.
fn entry_bytes(message: &Message) -> usize {
    match message {
        Message::Group(
            _,
            GroupMessage::Promise { votes, .. } | GroupMessage::PromiseNoting { votes, .. },
        ) => votes.iter().flat_map(|vote| &vote.entry).map(Entry::size).sum(),
        Message::Group(
            _,
            GroupMessage::Vote { entry: Some(entry), .. }
            | GroupMessage::Accept { entry, .. }
            | GroupMessage::Entry(Vote { entry, .. }),
        ) => entry.size(),
        _ => 0,
    }
}

impl World {
    fn latency(&mut self, from: Node, to: Node) -> Micros {
        self.setup.pace.one_way[from.region().index()][to.region().index()]
            + self.network.pipe(from, to).delay
    }

    pub(super) fn send(&mut self, from: Node, to: Node, lane: Lane, message: Message) {
        assert!(from.region() != to.region(), "link: {from} sent to its own region");
        self.check_saved(from, &message);
        let is_small = entry_bytes(&message) <= self.setup.settings.large_entry;
        assert!(is_small || lane == Lane::Bulk, "link: {from} put large entries in the stream: {message:?}");
        if let Message::Shard(shard, ShardMessage::Claim(claim)) = &message {
            self.announce(*shard, claim.table);
        }
        let cue = Cue::of_sending(&message);
        self.cues.extend(cue.map(|cue| (cue, from, None)));
        if cue == Some(Cue::AsksForList) {
            self.last_list_request = self.now();
        }
        let pipe = self.network.pipe(from, to);
        if !(pipe.up && pipe.open && pipe.known == pipe.session) {
            return;
        }
        match lane {
            Lane::Unhurried => return pipe.unhurried.push(message),
            Lane::Stream => {
                std::mem::take(&mut pipe.unhurried).into_iter().for_each(|it| self.launch(from, to, lane, it))
            }
            Lane::Bulk => {}
        }
        self.launch(from, to, lane, message);
    }

    fn launch(&mut self, from: Node, to: Node, lane: Lane, message: Message) {
        let (now, usual) = (self.now(), self.latency(from, to));
        let queued = self.network.enqueue(from, now).max(self.network.enqueue(to, now));
        let mut due = now + self.vary(usual) + queued;
        let pipe = self.network.pipe(from, to);
        let flights = &mut pipe.lanes[usize::from(lane == Lane::Bulk)];
        if lane == Lane::Stream {
            due = due.max(flights.back().map_or(0, |last| last.due));
        } else {
            self.last_busy = now;
        }
        let place = flights.iter().rposition(|flight| flight.due <= due).map_or(0, |before| before + 1);
        flights.insert(place, Flight { due, session: pipe.session, message });
        self.agenda.add(due - now, Event::Arrival(from, to));
    }

    /// Delivers one message, so that a fault can fall between any two.
    pub(super) fn deliver(&mut self, from: Node, to: Node) {
        if self.network.pipe(from, to).cut || !self.is_awake(to) {
            return;
        }
        let now = self.now();
        let &mut Pipe { known, up, .. } = self.network.pipe(to, from);
        let pipe = self.network.pipe(from, to);
        let lanes = pipe.lanes.iter_mut().take(if pipe.clogged { 1 } else { 2 });
        let ready =
            lanes.filter(|lane| lane.front().is_some_and(|first| first.due <= now && first.session <= known));
        let Some(flight) = ready.min_by_key(|lane| lane[0].due).and_then(VecDeque::pop_front) else { return };
        if up && flight.session == known {
            self.note(format_args!("{from} > {to} {:?}", flight.message));
            self.hear_after_standstill(to, from);
            if let Message::Ping(ping) = &flight.message {
                self.process(to).peer_clocks.insert(from, ping.clock);
            }
            self.call(to, |host, now| host.receive(now, from.id(), flight.message));
        }
    }

    /// Lets overdue messages arrive, now that something has stopped holding them up.
    pub(super) fn unblock(&mut self, from: Node, to: Node) {
        let now = self.now();
        let overdue =
            self.network.pipe(from, to).lanes.iter().flatten().filter(|flight| flight.due <= now).count();
        let mut delay = 0;
        for _ in 0..overdue {
            delay += self.vary(20);
            self.agenda.add(delay, Event::Arrival(from, to));
        }
    }

    pub(super) fn link_up(&mut self, node: Node, peer: Node, session: u32) {
        if session <= self.network.pipe(node, peer).known {
            return;
        }
        self.link_down(node, peer, session - 1);
        let pipe = self.network.pipe(node, peer);
        (pipe.known, pipe.up) = (session, true);
        self.note(format_args!("{node} has a link to {peer}"));
        self.call(node, |host, now| host.link_up(now, peer.id()));
        self.cues.push((Cue::Links, node, None));
        self.unblock(peer, node);
    }

    pub(super) fn link_down(&mut self, node: Node, peer: Node, session: u32) {
        let pipe = self.network.pipe(node, peer);
        if session < pipe.known {
            return;
        }
        pipe.known = session;
        pipe.unhurried.clear();
        if std::mem::take(&mut pipe.up) {
            self.note(format_args!("{node} has lost its link to {peer}"));
            self.call(node, |host, now| host.link_down(now, peer.id()));
        }
        self.unblock(peer, node);
    }

    /// Ends the session. In each direction a suffix of what is on its way is lost.
    pub(super) fn reset(&mut self, one: Node, other: Node) {
        for (from, to) in [(one, other), (other, one)] {
            let latency = self.latency(from, to);
            let steady = self.setup.pace.outliers.is_none();
            // Across a cut, an end may learn nothing until its own timer runs out.
            let unaware = self.network.pipe(from, to).cut
                && (self.host(from).is_none() || (!steady && self.random.bool()));
            let soon = if steady { 0 } else { self.random.u64(..=2 * latency) };
            let notice = if unaware { self.setup.link_timeout } else { soon };
            let pipe = self.network.pipe(from, to);
            if !std::mem::take(&mut pipe.open) {
                return;
            }
            for lane in &mut pipe.lanes {
                lane.truncate(if pipe.cut || steady { 0 } else { self.random.usize(..=lane.len()) });
            }
            let session = pipe.session;
            self.schedule(to, notice, Local::LinkDown(from, session));
        }
    }

    /// Ends cuts and delays in one direction.
    pub(super) fn join(&mut self, from: Node, to: Node) {
        let pipe = self.network.pipe(from, to);
        (pipe.delay, pipe.crawls) = (0, false);
        if std::mem::take(&mut pipe.cut) | std::mem::take(&mut pipe.clogged) {
            if let (false, session @ 1..) = (pipe.open, pipe.session) {
                let latency = self.latency(from, to);
                self.schedule(to, latency, Local::LinkDown(from, session));
            }
            self.unblock(from, to);
        }
    }

    pub(super) fn drop_links(&mut self, node: Node) {
        for peer in self.nodes.iter() {
            self.reset(node, peer);
            let pipe = self.network.pipe(node, peer);
            (pipe.known, pipe.up) = (pipe.session, false);
            pipe.unhurried.clear();
            self.network.pipe(peer, node).lanes = Default::default();
        }
    }

    pub(super) fn set_link_state(&mut self, nodes: Nodes, state: LinkState) {
        (nodes & self.awake()).iter().for_each(|node| self.process(node).host.set_link_state(state));
    }

    /// Tells a sender of its large messages that crawl.
    fn report_crawling(&mut self, from: Node, to: Node) {
        let now = self.now();
        let groups = self.network.pipe(from, to).lanes[1].iter().filter_map(|flight| match flight.message {
            Message::Group(group, _) => Some((group, Duration::from_micros(now.saturating_sub(flight.due)))),
            _ => None,
        });
        for (group, age) in Vec::from_iter(groups) {
            self.call(from, |host, now| host.note_sending(now, to.id(), group, age));
        }
    }

    /// Dials the peers that hosts want, and ends sessions that are stuck or that neither end wants.
    pub(super) fn tend_links(&mut self) {
        let running: Nodes = self.nodes.iter().filter(|&node| self.host(node).is_some()).collect();
        let mut wanted = [Nodes::default(); Node::COUNT];
        for node in running.iter() {
            wanted[node.index()] = self.process(node).host.peers().into_iter().map(Node::from).collect();
        }
        let (awake, overdue) = (self.awake(), self.now().saturating_sub(self.setup.link_timeout));
        for (one, other) in running.iter().flat_map(|one| running.iter().map(move |other| (one, other))) {
            let pipe = self.network.pipe(one, other);
            if pipe.clogged && (pipe.crawls || self.now() < self.setup.strained_until) && awake.contains(one)
            {
                self.report_crawling(one, other);
            }
            let items = wanted[one.index()].contains(other);
            let pipe = self.network.pipe(one, other);
            let stuck = pipe.lanes[0].front().is_some_and(|first| first.due < overdue);
            if pipe.open && (stuck || !(items || wanted[other.index()].contains(one))) {
                self.reset(one, other);
            } else if !pipe.open && items && awake.contains(one) && awake.contains(other) {
                self.connect(one, other);
            }
        }
    }

    fn connect(&mut self, dialler: Node, listener: Node) {
        if self.network.pipe(dialler, listener).cut || self.network.pipe(listener, dialler).cut {
            return;
        }
        let latency = self.latency(dialler, listener);
        for (node, peer, usual) in [(listener, dialler, latency), (dialler, listener, 2 * latency)] {
            let pipe = self.network.pipe(node, peer);
            (pipe.session, pipe.open) = (pipe.session + 1, true);
            let session = pipe.session;
            self.schedule(node, usual + MILLIS, Local::LinkUp(peer, session));
        }
    }
}
