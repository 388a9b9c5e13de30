//! A member's answer to a node with an empty disk. A known name gets its old number back, which takes
//! no majority. A new name is added to the map as a spare. Where certificates prove the names, that waits for an operator.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorate_cluster::{Applicant, ClusterMap, Member};
use quorate_protocol::{Quorum, RegionId};
use quorate_transport::frame::Connection;
use quorate_transport::identity::Identity;
use quorate_transport::peers::{Addresses, Arrivals};
use serde::{Deserialize, Serialize};

use super::Membership;
use crate::Error;

const ENROL_TIMEOUT: Duration = Duration::from_secs(12);

/// The answer to a request to join.
#[derive(Serialize, Deserialize)]
pub(super) enum JoinAnswer {
    /// A map in which the caller is a member, and where the members were last seen.
    Map(Bytes, Addresses, Arrivals),
    Refused(String),
    /// Another process is running under the caller's name.
    Taken(String),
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
            Ok(Some(member)) => self.admit(&member, &caller).await,
            Ok(None) => JoinAnswer::Later(format!(
                "an operator must let this node in, with `quorate cluster add {0}`, or as a spare with `quorate cluster \
                 admit {0}`",
                caller.name
            )),
            Err(Error::Invalid(why)) => JoinAnswer::Refused(why.to_string()),
            Err(error) => JoinAnswer::Later(error.to_string()),
        };
        let _ = connection.send(&answer).await;
    }

    async fn admit(&self, member: &Member, caller: &Identity) -> JoinAnswer {
        // The map of such a disk may have orders that were given up.
        if self.holdings().await.is_some_and(|held| held.replicas.values().any(|it| it.is_obsolete)) {
            return JoinAnswer::Later("its disk is from before a salvage".into());
        }
        if let Err(why) =
            self.node.transport.check_sole(member, &self.address_of(member), caller.process).await
        {
            return JoinAnswer::Taken(why.to_string());
        }
        let ((map, addresses), mut arrivals) = (self.whereabouts(), self.node.peers.arrivals());
        arrivals.insert(self.node.id, self.home.arrival());
        JoinAnswer::Map(map, addresses, arrivals)
    }

    /// The member that the caller is, or `None` while it waits for an operator.
    async fn enrol(&self, caller: &Identity, region: RegionId) -> Result<Option<Member>, Error> {
        let address = caller.addresses.first().ok_or_else(|| Error::refusal("the node gave no address"))?;
        if self.map().named(&caller.name).is_none() {
            if self.node.quorum() == Quorum::ONE {
                return Err(Error::refusal(quorate_cluster::ONE_NODE_ONLY));
            }
            self.enter(&Applicant { name: caller.name.clone(), region, address: address.clone() }).await?;
        }
        let mut map = ClusterMap::clone(&self.map());
        let member = map.named(&caller.name).cloned();
        map.enrol(&caller.name, region, address).map_err(Error::refusal)?;
        Ok(member)
    }

    /// Enters a new name in the map.
    async fn enter(&self, applicant: &Applicant) -> Result<(), Error> {
        let Applicant { name, region, address } = applicant;
        let has_certificates = self.node.config.tls.is_some();
        // Two processes of one name would otherwise change the map by turns.
        if let Some(listed) = self.map().applicants().iter().find(|it| it.name.eq_ignore_ascii_case(name))
            && has_certificates
            && (listed == applicant
                || (listed.address != *address && self.node.transport.finds(listed).await))
        {
            return Ok(());
        }
        let enter = |map: &mut ClusterMap| match has_certificates {
            true => map.list_applicant(applicant),
            false => map.enrol(name, *region, address),
        };
        self.change_map(Instant::now() + ENROL_TIMEOUT, enter).await
    }
}
