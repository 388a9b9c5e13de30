//! Joining by a seed. A node with an empty folder and a known name gets its old number back.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorate_protocol::{NodeId, Seat};
use serde::{Deserialize, Serialize};

use crate::config::{check_address, check_name};
use crate::net::frame::Connection;
use crate::net::handshake::{Purpose, Transport};
use crate::{ClusterMap, Config, Error, Member, Node, Role};

const ASK_EVERY: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(12);

#[derive(Serialize, Deserialize)]
enum Admission {
    Map(Bytes),
    Refused(String),
    Later(String),
}

/// Asks the seeds in turn, until one answers with a map that has this node in it.
pub async fn join(config: &Config) -> Result<ClusterMap, String> {
    let cluster = &config.cluster;
    let address =
        config.advertised().ok_or("set `advertise` to the peer address that other nodes can dial")?;
    let purpose = Purpose::Join { seat: cluster.seat(&config.region)?, address };
    let transport = Transport::new(config, None).map_err(|error| error.to_string())?;
    for seed in cluster.seeds.iter().chain(cluster.founders.iter().map(|founder| &founder.address)).cycle() {
        let answer = async { transport.dial_seed(seed, purpose.clone()).await?.answer().await }.await;
        match answer.unwrap_or_else(|error| Admission::Later(error.to_string())) {
            Admission::Map(map) => return ClusterMap::decode(&map, cluster.shards),
            Admission::Refused(why) => return Err(format!("cannot join: {why}")),
            Admission::Later(error) => tracing::warn!(seed, error, "cannot join yet"),
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
    Err("there are no `seeds`".into())
}

/// The seed's side.
pub async fn welcome(node: Arc<Node>, mut connection: Connection, name: String, seat: Seat, address: String) {
    let admission = match node.enrol(&name, seat, &address).await {
        Ok(()) => Admission::Map(node.map().encode()),
        Err(Error::Invalid(why)) => Admission::Refused(why.to_string()),
        Err(error) => Admission::Later(error.to_string()),
    };
    let _ = connection.send(&admission).await;
}

impl Node {
    /// Puts a node into the map as a spare, or notes its new address.
    pub(super) async fn enrol(&self, name: &str, seat: Seat, address: &str) -> Result<(), Error> {
        check_name("a node's name", name).and(check_address(address)).map_err(Error::refusal)?;
        if let Some(known) = self.map().named(name).filter(|known| known.id.seat == seat) {
            if known.address == address {
                return Ok(());
            }
            if known.id != self.id && self.is_serving(known.id).await {
                return Err(Error::refusal(format!(
                    "{name} is running at {}; choose another name",
                    known.address
                )));
            }
        }
        self.change_map(Instant::now() + PATIENCE, |map| map.enrol(name, seat, address)).await
    }
}

impl ClusterMap {
    pub(super) fn enrol(&mut self, name: &str, seat: Seat, address: &str) -> Result<(), String> {
        match self.named(name).map(|member| member.id) {
            Some(id) if id.seat == seat => self.member_mut(id).address = address.into(),
            Some(_) => return Err(format!("{name} is a node of another region; choose another name")),
            None => {
                let region = &mut self.members[seat.index()];
                let number = u16::try_from(region.len()).map_err(|_| "the region has used up its numbers")?;
                let id = NodeId { seat, number };
                region.push(Member { id, name: name.into(), address: address.into(), role: Role::Spare });
            }
        }
        Ok(())
    }
}
