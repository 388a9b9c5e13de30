//! A member's answer to a node with an empty disk. A known name gets its old number back, which takes
//! no majority. A new name is added to the map as a spare.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorate_cluster::ClusterMap;
use quorate_protocol::RegionId;
use quorate_transport::frame::Connection;
use quorate_transport::identity::Identity;
use quorate_transport::peers::Addresses;
use serde::{Deserialize, Serialize};

use super::Membership;
use crate::Error;

const PATIENCE: Duration = Duration::from_secs(12);

/// The answer to a request to join.
#[derive(Serialize, Deserialize)]
pub(super) enum Admission {
    /// A map in which the caller is a member, and the members' latest addresses.
    Map(Bytes, Addresses),
    Refused(String),
    Later(String),
}

impl Membership {
    /// Answers a process that asks to join in the region `seat`.
    pub(super) async fn welcome(
        self: Arc<Self>,
        mut connection: Connection,
        caller: Identity,
        seat: RegionId,
    ) {
        let admission = match self.enrol(&caller, seat).await {
            Ok(()) => {
                let (map, addresses) = self.whereabouts();
                Admission::Map(map, addresses)
            }
            Err(Error::Invalid(why)) => Admission::Refused(why.to_string()),
            Err(error) => Admission::Later(error.to_string()),
        };
        let _ = connection.send(&admission).await;
    }

    async fn enrol(&self, caller: &Identity, seat: RegionId) -> Result<(), Error> {
        let address = caller.addresses.first().ok_or_else(|| Error::refusal("the node gave no address"))?;
        let enrol = |map: &mut ClusterMap| map.enrol(&caller.name, seat, address);
        if self.map().named(&caller.name).is_none() {
            self.change_map(Instant::now() + PATIENCE, enrol).await?;
        }
        let mut map = ClusterMap::clone(&self.map());
        enrol(&mut map).map_err(Error::refusal)?;
        let member = map.named(&caller.name).expect("it has just been enrolled");
        let known = self.address_of(member);
        self.node.transport.check_sole(member, &known, caller.process).await.map_err(Error::refusal)
    }
}
