//! What an operator can order. An order only changes who *should* hold each shard, so it is one
//! transaction, and may be given again. The nodes carry it out by themselves: see [`mover`](super::mover).

use std::collections::BTreeMap;
use std::time::Instant;

use quorate_cluster::{Census, Command, Progress, Share};
use quorate_protocol::NodeId;

use super::Membership;
use super::census::SILENT_AFTER;
use crate::Error;

impl Membership {
    /// Checks an operator's order against what the nodes say of themselves, and records it in the map. A refusal is
    /// [`Error::Invalid`], and changes nothing.
    pub async fn manage(&self, command: Command, deadline: Instant) -> Result<Progress, Error> {
        self.change_map(deadline, |_| Ok(())).await?;
        let map = self.map();
        map.as_ref().clone().obey(&command).map_err(Error::refusal)?;
        let census = match &command {
            Command::Add { nodes } => {
                self.census(map.find_all(nodes).map_err(Error::refusal)?, SILENT_AFTER).await
            }
            Command::Rebuild { node } => self.census(map.find(node).ok(), SILENT_AFTER).await,
            Command::Replace { node, .. } => {
                let id = map.find(node).map_err(Error::refusal)?;
                let (census, is_running) = tokio::join!(self.full_census(&map), self.is_running(id));
                map.check_drained(id, is_running).map_err(Error::refusal)?;
                census
            }
            Command::Drain { .. } | Command::Rebalance | Command::Pace { .. } => Census::default(),
        };
        self.change_map(deadline, |map| {
            map.validate(&command, &census)?;
            map.obey(&command)
        })
        .await?;
        tracing::info!(?command, "changed the cluster");
        Ok(self.progress())
    }

    /// How far the cluster has got with the operator's orders, according to this node's copy of the map.
    pub fn progress(&self) -> Progress {
        let map = self.map();
        let share = |member: &quorate_cluster::Member| Share {
            name: member.name.clone(),
            region: self.node.config.cluster.regions[member.id.region.index()].clone(),
            address: self.address_of(member),
            role: member.role,
            held: 0,
            incoming: 0,
            wanted: 0,
        };
        let mut nodes: BTreeMap<NodeId, Share> =
            map.members().map(|member| (member.id, share(member))).collect();
        let mut moves_left = 0;
        for (shard, region) in map.shards().flat_map(|shard| map.quorum().each(|region| (shard, region))) {
            let place = map.place(shard, region);
            let id = |number| NodeId { region, number };
            nodes.entry(id(place.holder)).and_modify(|share| share.held += 1);
            nodes.entry(id(place.wanted)).and_modify(|share| share.wanted += 1);
            nodes
                .entry(id(place.rightful()))
                .and_modify(|share| share.incoming += usize::from(place.incoming.is_some()));
            moves_left += usize::from(!place.is_settled_at(place.wanted));
        }
        Progress { version: map.version, moves_left, nodes: nodes.into_values().collect() }
    }
}
