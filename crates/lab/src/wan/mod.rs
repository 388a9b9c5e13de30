//! The WAN emulator: a SOCKS5 proxy for each region, which holds bytes back as the distance and the
//! current faults demand. `docs/demo.md` says what it models and what it does not.

mod conditions;
mod flight;
mod intake;
mod relay;
mod socks;
mod timer;
mod worker;

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::watch;

pub use conditions::Conditions;
use flight::Bottleneck;
use worker::{Worker, Workers};

use crate::{MAX_REGIONS, Region, Traffic};

/// Small, so that a sender feels backpressure soon after the emulated window is full.
const SOCKET_BUFFER: u32 = 256 << 10;

/// A demo's own corner of the loopback range, `127.x.y.0/24`, with one address for each region.
/// The address of a connection's target thus tells its region, and peers use up none of the ports
/// of 127.0.0.1.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Subnet([u8; 2]);

impl Subnet {
    pub fn random() -> Self {
        Self([fastrand::u8(1..255), fastrand::u8(..)])
    }

    pub fn address(self, region: Region) -> Ipv4Addr {
        Ipv4Addr::new(127, self.0[0], self.0[1], region.index() as u8 + 1)
    }

    fn region_of(self, address: Ipv4Addr) -> Option<Region> {
        Region::SEVEN.into_iter().find(|&region| self.address(region) == address)
    }
}

/// What all connections share.
struct Network {
    subnet: Subnet,
    /// The region of each node's client port on 127.0.0.1. Only gateways ask for those.
    client_ports: Mutex<HashMap<u16, Region>>,
    conditions: watch::Sender<Conditions>,
    uplinks: [Bottleneck; MAX_REGIONS],
    downlinks: [Bottleneck; MAX_REGIONS],
    delivered: [[AtomicU64; MAX_REGIONS]; MAX_REGIONS],
    connections: AtomicU64,
}

/// A running emulator. Dropping it closes every connection.
pub struct Wan {
    network: Arc<Network>,
    proxies: Vec<SocketAddr>,
    _workers: Workers,
}

impl Wan {
    pub fn start(subnet: Subnet) -> io::Result<Self> {
        let network = Arc::new(Network {
            subnet,
            client_ports: Mutex::default(),
            conditions: watch::Sender::default(),
            uplinks: Default::default(),
            downlinks: Default::default(),
            delivered: Default::default(),
            connections: AtomicU64::new(0),
        });
        let workers = Workers::start()?;
        let runtime = &workers.all()[0].runtime;
        let _inside = runtime.enter();
        let mut proxies = Vec::new();
        for region in Region::SEVEN {
            let socket = socket()?;
            // Not a region's address: a free port there may be one that a stopped node will want.
            socket.bind((Ipv4Addr::new(127, subnet.0[0], subnet.0[1], 100), 0).into())?;
            proxies.push(socket.local_addr()?);
            runtime.spawn(accept(socket.listen(4096)?, region, network.clone(), workers.all().to_vec()));
        }
        drop(_inside);
        Ok(Self { network, proxies, _workers: workers })
    }

    /// Where the nodes and the gateway of `region` make their connections to the other regions.
    pub fn proxy(&self, region: Region) -> SocketAddr {
        self.proxies[region.index()]
    }

    /// Lets gateways reach the node that takes clients on this port of 127.0.0.1.
    pub fn place_client_port(&self, port: u16, region: Region) {
        self.network.client_ports.lock().insert(port, region);
    }

    /// Once this returns, no byte crosses a link that the change has cut.
    pub fn change(&self, change: impl FnOnce(&mut Conditions)) {
        self.network.conditions.send_modify(change);
    }

    pub fn conditions(&self) -> Conditions {
        self.network.conditions.borrow().clone()
    }

    pub fn traffic(&self) -> Traffic {
        Traffic {
            bytes: self
                .network
                .delivered
                .each_ref()
                .map(|from| from.each_ref().map(|to| to.load(Relaxed)).into())
                .into(),
            connections: self.network.connections.load(Relaxed),
        }
    }
}

fn socket() -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_nodelay(true)?;
    socket.set_recv_buffer_size(SOCKET_BUFFER)?;
    socket.set_send_buffer_size(SOCKET_BUFFER)?;
    Ok(socket)
}

/// Deals one region's connections out to the workers in turn.
async fn accept(listener: TcpListener, from: Region, network: Arc<Network>, workers: Vec<Worker>) {
    for worker in workers.iter().cycle().skip(from.index()) {
        match listener.accept().await.and_then(|(socket, _)| socket.into_std()) {
            // A connection that fails is its two ends' business, as on a real network.
            Ok(socket) => {
                worker.runtime.spawn(relay::serve(socket, from, network.clone(), worker.timer.clone()));
            }
            // Out of file descriptors: some may be closed soon.
            Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    }
}

#[cfg(test)]
mod measure;
#[cfg(test)]
mod tests;
