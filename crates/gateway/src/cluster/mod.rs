//! The cluster, as one gateway sees it.
//!
//! `seeds` finds the nodes, whose `identity` must be that of one cluster.
//! `upkeep` keeps a `link` to some of each one's workers, and pings them. That gives each `peer` a
//! grade of `health`, and its `shares` of the groups. `search` takes a call to the best of its group's replicas,
//! and to others if that one fails. It sends only what each link's `window` and its node's `credit` allow, and under load on `beats`.
//! Most calls for a shard that is under `repair` in every region wait until it is whole.

mod beats;
mod credit;
mod dial;
mod health;
mod hedging;
mod identity;
mod link;
mod peer;
mod repair;
mod search;
mod seeds;
mod shares;
mod shown;
#[cfg(test)]
mod tests;
mod upkeep;
mod watch;
mod wide;
mod window;

use std::cell::{Cell, RefCell, RefMut};
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use quorate_admission::Refusals;
use quorate_call::wire::Chart;
use quorate_protocol::{GroupId, Instant, NodeId, Partition, RegionId};
use quorate_route::Error;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tonic::Status;

use crate::Options;
use crate::calls::TOO_SLOW;
use crate::list::List;
pub use dial::Dialer;
use health::Grade;
pub use identity::ClusterId;
use identity::Served;
use peer::Peer;
use shares::{Holders, Shares};

pub struct Cluster {
    dialer: Dialer,
    seeds: Vec<String>,
    region_name: Option<String>,
    wan_proxy: Option<SocketAddr>,
    pub longest_beat: Duration,
    /// A random number. It spreads the links that many gateways keep for watching, over nodes and over workers.
    lot: usize,
    served: Arc<Served>,
    shown: Arc<shown::Shown>,
    /// Whether half of the seeds have named that cluster. Only the first thread asks.
    is_confirmed: Cell<bool>,
    /// The commits that it has lately had to refuse.
    refusals: RefCell<Refusals>,
    /// How many calls have had to wait.
    waits: Cell<u64>,
    known: Known,
}

/// All that has been learnt from the nodes.
#[derive(Default)]
struct Known {
    chart: RefCell<Option<Rc<Chart>>>,
    chart_asked: Cell<Instant>,
    /// The nodes that are watched, and those that calls have wanted lately.
    peers: RefCell<FxHashMap<NodeId, Rc<Peer>>>,
    /// The gateway's own region, or else the nearest.
    home: Cell<Option<RegionId>>,
    /// All regions, with that one first, and the others by their shortest round trip.
    nearest_first: RefCell<Vec<RegionId>>,
    shares: RefCell<FxHashMap<Holders, Shares>>,
    /// Whether a queue stands before all nodes of other regions.
    is_way_abroad_full: Cell<bool>,
    /// Whether most of the nodes that it knows there have room for more calls.
    is_room_abroad: Cell<bool>,
    /// Whether calls wait for any link.
    lacks_credit: Cell<bool>,
    /// For each region, the shortest round trip of any of its nodes.
    distances: RefCell<Vec<Duration>>,
    /// The running time that was last heard, and when it was asked for.
    running_time: Cell<Option<(u64, Instant)>>,
    /// Why the seeds have not answered, until one has.
    seed_trouble: RefCell<Option<String>>,
    /// The gateway's thread has not been held up since then.
    attentive_since: Cell<Instant>,
    ticked: Cell<Instant>,
    hedging: hedging::Hedging,
    /// Notified when a grade has changed, or a chart, a link or the running time has come.
    changed: Notify,
}

/// Of two nodes, the one with the lower rank is asked first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    grade: Grade,
    /// Whether it has no room for this call.
    is_spared: bool,
    is_abroad: bool,
    order: u64,
}

impl Cluster {
    /// It knows no node until [`Cluster::keep_in_touch`] runs.
    pub fn new(dialer: Dialer, options: &Options, list: List) -> Rc<Cluster> {
        let Options { nodes: seeds, region: region_name, wan_proxy, .. } = options.clone();
        Rc::new(Cluster {
            dialer,
            seeds,
            region_name,
            wan_proxy,
            longest_beat: Duration::from_millis(options.beat_ms),
            lot: rand::random::<u16>().into(),
            served: Served::new(list, &options.nodes).into(),
            shown: Arc::default(),
            is_confirmed: false.into(),
            refusals: Refusals::new(std::time::Instant::now()).into(),
            waits: Cell::default(),
            known: Known::default(),
        })
    }

    /// What makes another thread's view of the same cluster. It may ask the nodes that this one has found.
    pub fn for_another_thread(&self) -> impl FnOnce() -> Rc<Cluster> + Send + use<> {
        let mut seeds = self.seeds.clone();
        seeds.extend(
            self.known.peers.borrow().values().filter_map(|peer| peer.state.borrow().address.clone()),
        );
        let (dialer, region_name, served, shown) =
            (self.dialer.clone(), self.region_name.clone(), self.served.clone(), self.shown.clone());
        let Cluster { wan_proxy, longest_beat, lot, .. } = *self;
        move || {
            Rc::new(Cluster {
                dialer,
                seeds,
                region_name,
                wan_proxy,
                longest_beat,
                lot,
                served,
                shown,
                is_confirmed: true.into(),
                refusals: Refusals::new(std::time::Instant::now()).into(),
                waits: Cell::default(),
                known: Known::default(),
            })
        }
    }

    fn chart(&self) -> Option<Rc<Chart>> {
        self.known.chart.borrow().clone()
    }

    /// The chart, and the number in it of the region that this gateway prefers, once both are known.
    pub fn chart_and_home(&self) -> Result<(Rc<Chart>, usize), Status> {
        let known = self.chart().zip(self.known.home.get().map(RegionId::index));
        known
            .filter(|(chart, home)| *home < chart.regions.len())
            .ok_or_else(|| quorate_call::failed_harmlessly(self.unavailable(false)))
    }

    fn partition_of(&self, group: Option<GroupId>) -> Option<Partition> {
        self.chart().zip(group).map(|(chart, group)| group.shard(chart.shards).partition(chart.partitions))
    }

    /// The node that is likeliest to serve a group in a region.
    fn holder(&self, group: GroupId, region: RegionId) -> Option<NodeId> {
        let chart = self.chart()?;
        let number =
            *chart.regions.get(region.index())?.holders.get(usize::from(group.shard(chart.shards).0))?;
        Some(NodeId { region, number })
    }

    /// The node with this number, if the chart has one.
    fn peer(&self, id: NodeId) -> Option<Rc<Peer>> {
        if let Some(peer) = self.known.peers.borrow().get(&id) {
            return Some(peer.clone());
        }
        let name = self.chart()?.regions.get(id.region.index())?.nodes.get(usize::from(id.number))?.1.clone();
        Some(self.known.peers.borrow_mut().entry(id).or_insert(Rc::new(Peer::new(id, name))).clone())
    }

    /// How the nodes that hold a group divide theirs.
    fn shares_of(&self, group: GroupId) -> Option<RefMut<'_, Shares>> {
        let chart = self.chart()?;
        let shard = usize::from(group.shard(chart.shards).0);
        let holder = |region: usize| chart.regions.get(region)?.holders.get(shard).copied();
        let holders = std::array::from_fn(|region| holder(region).unwrap_or_default());
        Some(RefMut::map(self.known.shares.borrow_mut(), |all| all.entry(holders).or_default()))
    }

    /// Whether that node has said that it has yet to catch up in the group's shard.
    fn is_behind(&self, id: NodeId, group: GroupId) -> bool {
        let (peers, chart) = (self.known.peers.borrow(), self.known.chart.borrow());
        let known = peers.get(&id).zip(chart.as_ref());
        known.is_some_and(|(peer, chart)| peer.state.borrow().is_behind(group.shard(chart.shards)))
    }

    fn rank(&self, id: NodeId, group: Option<GroupId>) -> Rank {
        let (grade, has_room) = match self.known.peers.borrow().get(&id) {
            Some(peer) => (peer.grade.get(), peer.state.borrow().health.has_room()),
            None => (Grade::Healthy, true),
        };
        let is_abroad = self.known.home.get() != Some(id.region);
        let place = || self.known.nearest_first.borrow().iter().position(|&it| it == id.region).unwrap_or(0);
        let (is_spared, order) = match group.and_then(|group| Some((group, self.shares_of(group)?))) {
            Some((group, shares)) if is_abroad => {
                (self.is_behind(id, group), shares.draw(id.region, place(), group).to_bits())
            }
            Some((group, shares)) => {
                // A stale group takes the way abroad only once, and its calls would take it each time.
                let is_behind = !self.known.is_way_abroad_full.get() && self.is_behind(id, group);
                (is_behind || !shares.is_for_home(id.region, group), 0)
            }
            // A call that any node can answer keeps to one, which then has a stock of ids, and the states of long reads.
            None => (!has_room, (place() << u16::BITS | (usize::from(id.number) ^ self.lot)) as u64),
        };
        Rank { grade, is_spared, is_abroad, order }
    }

    /// The best node for a call that is not `excluded`: one that holds the group, unless all of those are failing and
    /// another is not. Any node can pass a call on, and it may reach some that the gateway cannot.
    fn choose(&self, group: Option<GroupId>, excluded: &[NodeId]) -> Option<Rc<Peer>> {
        let (chart, mut best) = (self.chart()?, None);
        let consider = |best: &mut Option<(Rank, _)>, id: NodeId| {
            let rank = self.rank(id, group);
            if !excluded.contains(&id) && best.is_none_or(|(best, _)| rank < best) {
                *best = Some((rank, id));
            }
        };
        if let Some(group) = group {
            let regions = chart.regions.iter().filter_map(|region| Some(region.nodes.first()?.0.region));
            for region in self.known.home.get().into_iter().chain(regions) {
                consider(&mut best, self.holder(group, region)?);
                if let Some((Rank { grade: Grade::Healthy, is_spared: false, is_abroad: false, .. }, id)) =
                    best
                {
                    return self.peer(id);
                }
            }
        }
        if best.is_none_or(|(rank, _)| rank.grade.is_failing()) {
            let mut other = None;
            self.known.peers.borrow().keys().for_each(|&id| consider(&mut other, id));
            best = other.filter(|(rank, _)| best.is_none_or(|(best, _)| rank.grade < best.grade)).or(best);
        }
        self.peer(best?.1)
    }

    /// `Ok` if some node is connected and can serve; otherwise why not.
    pub fn readiness(&self) -> Result<(), String> {
        let serves =
            |peer: &Rc<Peer>| peer.grade.get() < Grade::Unwell && peer.state.borrow().any_link().is_some();
        if self.known.peers.borrow().values().any(serves) {
            return Ok(());
        }
        let Some(best) = self.choose(None, &[]) else {
            let why =
                self.known.seed_trouble.borrow().clone().unwrap_or_else(|| "none has answered yet".into());
            return Err(format!(
                "no node is in reach ({why}). Check the gateway's --nodes, and that the cluster runs"
            ));
        };
        let why = match (best.grade.get(), &best.state.borrow().trouble) {
            (Grade::CutOff, _) => "no majority of the regions is in its reach".into(),
            (Grade::Unwell, _) => "it is recovering or stopping, or its disk is late".into(),
            (_, Some(trouble)) => trouble.message().to_owned(),
            (Grade::Down, None) => dial::bad_token(true).message().to_owned(),
            _ => "it does not answer".into(),
        };
        Err(format!(
            "no node that can serve is in reach ({}: {why}). `quorate status` shows the cluster's state",
            best.name
        ))
    }

    /// The refusal that every call would get, if the cluster no longer takes the gateway's token.
    fn refusal_of_token(&self) -> Option<Status> {
        let peers = self.known.peers.borrow();
        let refuses = |peer: &Rc<Peer>| match &peer.state.borrow().trouble {
            Some(trouble) => trouble.code() == tonic::Code::Unauthenticated,
            None => true,
        };
        let are_all_down = peers.values().all(|peer| peer.grade.get() == Grade::Down);
        (are_all_down && peers.values().any(refuses)).then(|| dial::bad_token(true))
    }

    /// The error of a call that no node has answered in time.
    pub fn unavailable(&self, sent: bool) -> Error {
        Error::Unavailable { why: self.readiness().err().unwrap_or_else(|| TOO_SLOW.into()), sent }
    }

    /// The name of each node that is watched, and whether it is healthy.
    pub fn health(&self) -> Vec<(String, bool)> {
        let peers = self.known.peers.borrow();
        peers.values().map(|peer| (peer.name.clone(), peer.grade.get() == Grade::Healthy)).collect()
    }
}
