//! A cluster in virtual time, for tests of routing and flow control. A seed replays exactly.
//!
//! Each gateway is a real [`Cluster`], with its links, pings and grades. Each `node` is a stand-in that has the real admission
//! control and a cost for each call, but no data. `load` makes calls, and judges what they are told.

mod crowding;
mod load;
mod node;
mod overload;
mod repair;
mod scenarios;

use std::cell::RefCell;
use std::io;
use std::rc::{Rc, Weak};
use std::time::Duration;

use clap::{Args, FromArgMatches};
use quorate_call::wire::{Chart, ChartedRegion};
use quorate_protocol::{NodeId, RegionId};
use quorate_virtual_time::{Way, pipe};
use tokio::io::DuplexStream;
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::Options;
use crate::cluster::{Cluster, Dialer};
use crate::list::List;
use crate::pace::Pace;
use crate::threads::MEASURE_EVERY;
use load::Record;
use node::Node;

const REGIONS: usize = 5;
/// The milliseconds that bytes take from one region to another.
const DISTANCES: [[u64; REGIONS]; REGIONS] =
    [[0, 15, 33, 38, 50], [15, 0, 20, 52, 63], [33, 20, 0, 68, 75], [38, 52, 68, 0, 15], [50, 63, 75, 15, 0]];
const PARTITIONS: u16 = 8;
const SHARDS: u16 = 1440;

thread_local!(static RIG: RefCell<Weak<Rig>> = RefCell::default());

/// How large a cluster is.
#[derive(Clone, Copy)]
struct Shape {
    gateways_per_region: usize,
    nodes_per_region: u16,
    workers: u16,
}

impl Shape {
    /// That of the runs at the design's peak, where each gateway has 33,000 calls a second.
    const PEAK: Shape = Shape { gateways_per_region: 15, nodes_per_region: 36, workers: 3 };
    const SMALL: Shape = Shape { gateways_per_region: 1, nodes_per_region: 1, workers: 1 };

    fn nodes(self, region: usize) -> impl Iterator<Item = NodeId> {
        (0..self.nodes_per_region).map(move |number| NodeId { region: RegionId::new(region), number })
    }

    fn chart(self) -> Chart {
        let holder = |shard| shard / PARTITIONS % self.nodes_per_region;
        let region = |region| ChartedRegion {
            name: format!("r{region}"),
            nodes: self.nodes(region).map(|node| (node, address(node))).collect(),
            holders: (0..SHARDS).map(holder).collect(),
        };
        Chart {
            version: 0,
            shards: SHARDS,
            partitions: PARTITIONS,
            regions: (0..REGIONS).map(region).collect(),
        }
    }
}

fn address(node: NodeId) -> String {
    format!("r{}-{}:1", node.region.index(), node.number)
}

/// A machine's access to the network: the way out, and the way in.
#[derive(Default)]
struct Access([Rc<Way>; 2]);

impl Access {
    fn cut(&self, is_cut: bool) {
        self.0.iter().for_each(|way| way.cut(is_cut));
    }

    /// Makes each round trip through it so much longer than usual.
    fn lengthen(&self, millis: u64) {
        self.0.iter().for_each(|way| way.delay.set(Duration::from_millis(millis / 2)));
    }

    /// The bytes that it has carried in each direction.
    fn carried(&self) -> [u64; 2] {
        self.0.each_ref().map(|way| way.carried.get())
    }

    /// Limits each direction to so many bytes a second.
    fn narrow(&self, rates: Option<[f64; 2]>) {
        self.0.iter().enumerate().for_each(|(which, way)| way.rate.set(rates.map(|it| it[which])));
    }
}

struct Gateway {
    region: usize,
    cluster: Rc<Cluster>,
    pace: Rc<Pace>,
    access: Access,
}

/// Gateways and nodes are numbered through, region by region.
struct Rig {
    gateways: Vec<Gateway>,
    nodes: Vec<Rc<Node>>,
    record: Rc<Record>,
}

impl Rig {
    /// Runs a test once every gateway has found the nodes, and then judges all calls that it has made.
    fn run<T: Send>(seed: u64, shape: Shape, test: impl AsyncFnOnce(&Rc<Rig>) -> T + Send) -> T {
        quorate_virtual_time::run(seed, async || {
            let record = Rc::<Record>::default();
            let nodes = (0..REGIONS).flat_map(|region| shape.nodes(region));
            let nodes = nodes.map(|id| Node::start(id, shape, record.clone())).collect();
            let gateways =
                (0..REGIONS * shape.gateways_per_region).map(|it| Gateway::start(it, shape)).collect();
            let rig = Rc::new(Rig { gateways, nodes, record });
            RIG.set(Rc::downgrade(&rig));
            sleep(Duration::from_secs(2)).await;
            let result = test(&rig).await;
            rig.record.judge();
            result
        })
    }
}

impl Gateway {
    fn start(number: usize, shape: Shape) -> Gateway {
        let region = number / shape.gateways_per_region;
        let seeds =
            (0..REGIONS).flat_map(|it| shape.nodes(it).take(1)).map(|it| format!("--nodes={}", address(it)));
        let flags = ["gateway".into(), format!("--region=r{region}")].into_iter().chain(seeds);
        let options = Options::augment_args(clap::Command::new("")).get_matches_from(flags);
        let options = Options::from_arg_matches(&options).unwrap();
        let mut dialer = Dialer::new(&options).unwrap();
        dialer.in_rig = Some(number);
        let list = List::open(tempfile::NamedTempFile::new().unwrap().path()).unwrap();
        let cluster = Cluster::new(dialer, &options, list);
        let keeping = cluster.clone();
        spawn_local(async move { keeping.keep_in_touch().await });
        let pace = Rc::<Pace>::default();
        let (adjusting, of) = (pace.clone(), cluster.clone());
        spawn_local(async move {
            loop {
                sleep(MEASURE_EVERY).await;
                adjusting.adjust(&of, MEASURE_EVERY, 0.0);
            }
        });
        Gateway { region, cluster, pace, access: Access::default() }
    }
}

/// A connection from a gateway of this thread's rig to one of its nodes.
pub fn connect(gateway: usize, to: &str) -> io::Result<DuplexStream> {
    let rig = RIG.with_borrow(Weak::upgrade).ok_or(io::ErrorKind::NetworkDown)?;
    let node = rig.nodes.iter().find(|node| node.address == to && node.is_up());
    let (gateway, node) = (&rig.gateways[gateway], node.ok_or(io::ErrorKind::ConnectionRefused)?);
    let distance = Rc::<Way>::default();
    distance.delay.set(Duration::from_millis(DISTANCES[gateway.region][node.id.region.index()]));
    let ways = |from: &Access, to: &Access| vec![from.0[0].clone(), distance.clone(), to.0[1].clone()];
    let [near, far] = pipe(ways(&gateway.access, &node.access), ways(&node.access, &gateway.access));
    node.accept(far);
    Ok(near)
}
