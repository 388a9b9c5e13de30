//! A member's answer to a node with an empty disk. A known name gets its old number back, which takes
//! no majority. A new name is added to the map as a spare.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorate_protocol::{NodeId, RegionId};
use serde::{Deserialize, Serialize};

use crate::net::frame::Connection;
use crate::net::identity::{Identity, Refusal};
use crate::net::peers::Addresses;
use crate::{ClusterMap, Error, Member, Node, Role};

const PATIENCE: Duration = Duration::from_secs(12);

/// The answer to a request to join.
#[derive(Serialize, Deserialize)]
pub(super) enum Admission {
    /// A map in which the caller is a member, and the members' latest addresses.
    Map(Bytes, Addresses),
    Refused(String),
    Later(String),
}

impl Node {
    /// Answers a process that asks to join in the region `seat`.
    pub(crate) async fn welcome(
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
        self.transport.check_sole(member, &known, caller.process).await.map_err(Error::refusal)
    }
}

impl ClusterMap {
    /// Adds a new name as a spare. For a known name it changes nothing, and only checks that it may return.
    pub(super) fn enrol(&mut self, name: &str, seat: RegionId, address: &str) -> Result<(), String> {
        // A certificate is valid for its name in any case, so names must differ by more than that.
        let known = self.members().find(|member| member.name.eq_ignore_ascii_case(name));
        match known.cloned() {
            Some(Member { role: Role::Retired, name, .. }) => Err(Refusal::Retired { name }.to_string()),
            Some(member) if member.name != name => Err(format!(
                "{name} differs from the member {} only in case; choose another name",
                member.name
            )),
            Some(member) if member.id.region != seat => {
                Err(format!("{name} is a node of another region; choose another name"))
            }
            Some(_) => Ok(()),
            None => {
                let region = &mut self.members[seat.index()];
                let number = u16::try_from(region.len()).map_err(|_| "the region has used up its numbers")?;
                let id = NodeId { region: seat, number };
                region.push(Member { id, name: name.into(), address: address.into(), role: Role::Spare });
                Ok(())
            }
        }
    }
}
