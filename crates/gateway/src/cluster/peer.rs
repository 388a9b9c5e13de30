//! What a gateway keeps for one node: its links, its health, and its clock.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use prometheus::IntCounter;
use quorate_call::wire::{Condition, Pong, Request, Welcome};
use quorate_protocol::{Instant, NodeId, Partition, Shard};
use quorate_transport::{Reading, Readings};
use tonic::Status;

use super::health::{Grade, Health, LAST_PATIENCE, Signs, Wait};
use super::link::{Asked, Link};
use super::repair::Places;
use super::wide::WideWindows;

/// A worker gets a link of its own once so many calls for it in one second have had to go through another. A large
/// cluster has many gateways, and most of them seldom call any one node.
const DETOURS_FOR_A_LINK: u32 = 8;

/// A link for large requests is closed after this long without a sign of life. A node may leave a request unread for as long as
/// that lives, and the ping behind it too.
const MAX_BULK_SILENCE: Duration = Duration::from_secs(7);

/// A node that holds commits back keeps up a queue of about this length before itself. A gateway allows for that, or it would
/// hold back ten reads for each commit that the node could have held.
const QUEUE_OF_COMMITS: Duration = Duration::from_millis(50);

/// What a link is for.
#[derive(Clone, Copy, PartialEq)]
pub enum Lane {
    /// The calls for the worker with this number.
    Worker(u16),
    /// Large requests, which would hold up the others.
    Bulk,
}

pub struct Peer {
    pub id: NodeId,
    pub name: String,
    /// As of the last look at it.
    pub grade: Cell<Grade>,
    pub state: RefCell<State>,
    pub sent: IntCounter,
    pub places: Rc<Places>,
}

#[derive(Default)]
pub struct State {
    pub address: Option<String>,
    pub lines: Vec<Line>,
    pub health: Health,
    pub wide: WideWindows,
    pub readings: Readings,
    /// Why the last dial has failed or the last link has broken, unless a dial has succeeded since.
    pub trouble: Option<Status>,
    /// When the dial that is in progress began.
    pub dialing_since: Option<Instant>,
    pub next_dial: Instant,
    pub failed_dials: u32,
    /// When a call last wanted it.
    pub wanted: Instant,
    /// Until then, it counts as holding calls back for full links or for a backlog. That says nothing of the other nodes of its
    /// region: of dozens, one is always short of processor time, and links that they share are found full by each.
    pub spares_until: Instant,
    /// Until then, its links count as full. A backlog of commits alone does not, since its cores may have room for more reads.
    pub full_until: Instant,
    /// Until then, it counts as keeping calls waiting, for whatever reason.
    pub holds_back_until: Instant,
    /// When one of its links was last given a new token.
    pub token_renewed: Instant,
    /// Whether it has ever been connected and healthy.
    pub has_served: bool,
    /// As in [`Welcome::process`], for all of its links.
    pub process: u64,
    /// While its calls share one link, that is the link of this partition's worker. The node passes them on to its others.
    pub carrier: Option<Partition>,
    /// As in [`Pong::active_workers`].
    active_workers: u16,
    /// A second, and how many calls in it have gone through the wrong worker.
    detours: (u64, u32),
}

/// A link, and what the pings on it have found.
pub struct Line {
    pub lane: Lane,
    pub link: Rc<Link>,
    pub pinged: Instant,
    pub awaits_pong: bool,
    condition: Condition,
    /// It is `None` until a ping has been answered, since a welcome has no such list.
    behind: Option<Vec<Shard>>,
    wait: Wait,
    /// On a link for large requests, a ping that only shows whether the link is alive.
    probe: Option<Asked>,
}

impl Line {
    /// Closes a link for large requests that has stayed silent since it was given one. Its pings wait behind those requests, and
    /// so say nothing of the node's health. A silence counts only from when the gateway has been `attentive`.
    pub fn probe_bulk(&mut self, now: Instant, attentive: Instant) {
        let heard = self.link.heard.get();
        self.probe.take_if(|_| heard >= self.pinged);
        if self.probe.is_none() && self.link.used.get() > heard {
            (self.probe, self.pinged) = (Some(self.link.ask("", &Request::Ping)), now);
        }
        if self.probe.is_some() && now.since(self.pinged.max(attentive)) >= MAX_BULK_SILENCE {
            self.link.close();
        }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.link.close();
    }
}

impl Peer {
    pub fn new(id: NodeId, name: String) -> Peer {
        Peer {
            id,
            sent: crate::metrics::sent_to(&name),
            name,
            grade: Cell::default(),
            state: RefCell::default(),
            places: Rc::default(),
        }
    }

    /// Whether it is worth giving this node a further copy of a call that has gone to one of that grade. Among nodes that all
    /// struggle, as after a power cut, each call would otherwise go to each.
    pub fn may_stand_in_for(&self, other: Grade) -> bool {
        match other >= Grade::CutOff {
            // Both may be behind one queue, which the copy would join.
            true if (other, self.grade.get()) == (Grade::Silent, Grade::Quiet) => false,
            true => self.grade.get() < other,
            false => self.grade.get() < Grade::Unwell && self.state.borrow().health.has_room(),
        }
    }
}

impl State {
    /// The link that a call should take now, and the lane that should be dialed for it or for later ones.
    pub fn link_for(
        &mut self,
        partition: Option<Partition>,
        is_large: bool,
        now: Instant,
    ) -> (Option<Rc<Link>>, Option<Lane>) {
        self.wanted = now;
        let own = self.lane_of(partition);
        let of = |lane: Lane| self.line(lane).map(|line| line.link.clone());
        let (any, shared) =
            (self.any_link(), self.carrier.filter(|_| !is_large).and_then(|it| of(self.lane_of(Some(it)))));
        match (any, of(if is_large { Lane::Bulk } else { own })) {
            (None, _) => (None, Some(own)),
            (_, Some(link)) => {
                // It stays open beside a shared link, since only its pings show how that worker is.
                link.used.set(now);
                (shared.or(Some(link)), None)
            }
            _ if is_large => (None, Some(Lane::Bulk)),
            (other, None) => {
                let (second, (counted, count)) = (now.0 / 1_000_000, self.detours);
                self.detours = (second, if counted == second { count + 1 } else { 1 });
                (shared.or(other), (self.detours.1 >= DETOURS_FOR_A_LINK).then_some(own))
            }
        }
    }

    fn line(&self, lane: Lane) -> Option<&Line> {
        self.lines.iter().find(|line| line.lane == lane)
    }

    fn lane_of(&self, partition: Option<Partition>) -> Lane {
        Lane::Worker(partition.map_or(0, |it| it.0.checked_rem(self.active_workers).unwrap_or(it.0)))
    }

    /// Whether this partition's worker has a majority, and has been heard so lately that a silence must be another's.
    pub fn has_just_served(&self, partition: Option<Partition>, now: Instant) -> bool {
        let is_recent = |since: Instant| now.since(since) < LAST_PATIENCE / 2;
        let carrier = self.carrier.and_then(|it| self.line(self.lane_of(Some(it))));
        self.line(self.lane_of(partition)).is_some_and(|own| {
            // A link that only watches is seldom heard, so it counts unless its pong is late.
            let is_in_time = !own.awaits_pong || is_recent(own.pinged);
            let heard = carrier.filter(|_| is_in_time).unwrap_or(own).link.heard.get();
            own.condition < Condition::CutOff && is_recent(heard.max(own.link.heard.get()))
        })
    }

    /// A link for a small request.
    pub fn any_link(&self) -> Option<Rc<Link>> {
        self.lines.iter().find(|line| line.lane != Lane::Bulk).map(|line| line.link.clone())
    }

    /// Takes in a new link, whose `Hello` was sent when `asked` says.
    pub fn add(&mut self, lane: Lane, link: Rc<Link>, welcome: &Welcome, asked: Instant, now: Instant) {
        if std::mem::replace(&mut self.process, welcome.process) != welcome.process {
            self.lines.clear();
        }
        if self.lines.is_empty() {
            self.readings = Readings::default();
        }
        let workers = welcome.workers.clamp(1, u16::MAX.into()) as u16;
        (self.trouble, self.failed_dials) = (None, 0);
        let lane = if let Lane::Worker(partition) = lane { Lane::Worker(partition % workers) } else { lane };
        link.used.set(now);
        if let Some(other) = self.any_link() {
            link.window.borrow_mut().share_path_of(&other.window.borrow());
        }
        self.lines.push(Line {
            lane,
            link: link.clone(),
            pinged: asked,
            awaits_pong: true,
            condition: Condition::Well,
            behind: None,
            wait: Wait::default(),
            probe: None,
        });
        self.hear(&link, &welcome.pong, now);
    }

    /// Takes in the answer to the last ping on a link.
    pub fn hear(&mut self, link: &Rc<Link>, pong: &Pong, now: Instant) {
        let Some(line) = self.lines.iter_mut().find(|line| Rc::ptr_eq(&line.link, link)) else { return };
        (line.awaits_pong, self.active_workers) = (false, pong.active_workers);
        if line.lane != Lane::Bulk {
            line.condition = pong.condition;
        }
        self.readings.add(Reading { theirs: pong.clock, asked: line.pinged, arrived: now });
    }

    /// Takes in the shards in which that link's worker says that it is behind.
    pub fn note_behind(&mut self, link: &Rc<Link>, shards: Vec<Shard>) {
        if let Some(line) = self.lines.iter_mut().find(|line| Rc::ptr_eq(&line.link, link)) {
            line.behind = Some(shards);
        }
    }

    /// Whether it has yet to catch up in that shard.
    pub fn is_behind(&self, shard: Shard) -> bool {
        self.lines.iter().flat_map(|line| &line.behind).any(|shards| shards.binary_search(&shard).is_ok())
    }

    /// Whether any of its workers has said in which shards it is behind.
    pub fn has_listed_shards(&self) -> bool {
        self.lines.iter().any(|line| line.behind.is_some())
    }

    /// Takes in how long that answer has taken.
    pub fn measure(&mut self, link: &Rc<Link>, pong: &Pong, now: Instant) {
        if let Some(line) = self.lines.iter_mut().find(|line| Rc::ptr_eq(&line.link, link)) {
            line.wait.add(now, self.health.measure(now.since(line.pinged), pong));
        }
    }

    /// The most of a round trip that may be put down to the path. While its links are full, little more than the shortest.
    pub fn longest_path(&self, now: Instant) -> Duration {
        let way = self.health.way().filter(|_| now < self.full_until);
        way.map_or(Duration::MAX, |(shortest, _)| shortest + QUEUE_OF_COMMITS)
    }

    /// How long calls wait at its slowest worker.
    pub fn wait(&self) -> Duration {
        self.lines
            .iter()
            .filter(|line| line.lane != Lane::Bulk)
            .map(|line| line.wait.mean)
            .max()
            .unwrap_or_default()
    }

    /// A silence counts only from when the gateway itself has been `attentive`.
    pub fn signs(&self, now: Instant, attentive: Instant) -> Signs {
        let is_connected = self.any_link().is_some();
        let awaited = self
            .lines
            .iter()
            .filter(|line| line.awaits_pong)
            .map(|line| line.pinged.max(line.link.heard.get()));
        let since = awaited.chain(self.dialing_since.filter(|_| !is_connected)).min();
        Signs {
            is_down: !is_connected && self.trouble.is_some(),
            condition: self.lines.iter().map(|line| line.condition).max().unwrap_or_default(),
            silence: since.map_or(Duration::ZERO, |since| now.since(since.max(attentive))),
            wait: self.wait(),
            ..Signs::default()
        }
    }
}
