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

const ENROL_TIMEOUT: Duration = Duration::from_secs(12);

/// The answer to a request to join.
#[derive(Serialize, Deserialize)]
pub(super) enum JoinAnswer {
    /// A map in which the caller is a member, and the members' latest addresses.
    Map(Bytes, Addresses),
    Refused(String),
    Later(String),
}

impl Membership {
    /// Answers a process that asks to join in that region.
    pub(super) async fn welcome(
        self: Arc<Self>,
        mut connection: Connection,
        caller: Identity,
        region: RegionId,
    ) {
        let answer = match self.enrol(&caller, region).await {
            Ok(()) => {
                let (map, addresses) = self.whereabouts();
                JoinAnswer::Map(map, addresses)
            }
            Err(Error::Invalid(why)) => JoinAnswer::Refused(why.to_string()),
            Err(error) => JoinAnswer::Later(error.to_string()),
        };
        let _ = connection.send(&answer).await;
    }

    async fn enrol(&self, caller: &Identity, region: RegionId) -> Result<(), Error> {
        let address = caller.addresses.first().ok_or_else(|| Error::refusal("the node gave no address"))?;
        let enrol = |map: &mut ClusterMap| map.enrol(&caller.name, region, address);
        if self.map().named(&caller.name).is_none() {
            self.system.change_map(Instant::now() + ENROL_TIMEOUT, enrol).await?;
        }
        let mut map = ClusterMap::clone(&self.map());
        enrol(&mut map).map_err(Error::refusal)?;
        let member = map.named(&caller.name).expect("it has just been enrolled");
        let known = self.address_of(member);
        self.node.transport.check_sole(member, &known, caller.process).await.map_err(Error::refusal)
    }
}
