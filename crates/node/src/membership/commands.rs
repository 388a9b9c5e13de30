//! What an operator can order. An order only changes who *should* hold each shard, so it is one
//! transaction, and may be given again. The nodes carry it out by themselves: see [`mover`](super::mover).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use quorate_cluster::{Applicant, Census, Command, Holdings, Progress, Role, Share};
use quorate_protocol::{NodeId, RegionId};

use super::Membership;
use super::census::SILENT_AFTER;
use crate::Error;

/// How long an order waits for the nodes that it has let in to start.
const STARTED_WITHIN: Duration = Duration::from_secs(10);

impl Membership {
    /// Checks an operator's order against what the nodes say of themselves, and records it in the map. A refusal is
    /// [`Error::Invalid`], and changes nothing.
    pub async fn manage(&self, command: Command, deadline: Instant) -> Result<Progress, Error> {
        self.change_map(deadline, |_| Ok(())).await?;
        let map = self.map();
        let mut after = map.as_ref().clone();
        after.admit(&command).and_then(|()| after.obey(&command)).map_err(Error::refusal)?;
        let mut newcomers = map.applicants_in(&command);
        newcomers.retain(|it| after.named(&it.name).is_some_and(|member| member.role != Role::Retired));
        self.check_running(&newcomers).await?;
        let census = match &command {
            Command::Add { nodes } => {
                self.census(Vec::from_iter(nodes.iter().flat_map(|name| map.find(name))), SILENT_AFTER).await
            }
            Command::Move { to, .. } => {
                self.census(to.as_ref().and_then(|it| map.find(it).ok()), SILENT_AFTER).await
            }
            Command::Rebuild { node } => self.census(map.find(node).ok(), SILENT_AFTER).await,
            Command::Replace { node, .. } => match map.find(node) {
                Ok(id) => {
                    let (census, is_running) = tokio::join!(self.full_census(&map), self.is_running(id));
                    map.check_drained(id, is_running).map_err(Error::refusal)?;
                    census
                }
                Err(_) => self.full_census(&map).await,
            },
            Command::Drain { .. }
            | Command::Rebalance
            | Command::Pace { .. }
            | Command::Admit { .. }
            | Command::Weigh { .. } => Census::default(),
        };
        self.change_map(deadline, |map| {
            let (admitted, mut census) = (map.applicants_in(&command), census.clone());
            map.admit(&command)?;
            for Applicant { name, .. } in admitted {
                census.0.insert(map.find(&name)?, Holdings::default());
            }
            map.validate(&command, &census)?;
            map.obey(&command)
        })
        .await?;
        tracing::info!(?command, "changed the cluster");
        // The next order may need their answers.
        let newcomers = Vec::from_iter(newcomers.iter().flat_map(|it| self.map().find(&it.name)));
        self.census(newcomers, STARTED_WITHIN).await;
        Ok(self.progress())
    }

    async fn check_running(&self, applicants: &[Applicant]) -> Result<(), Error> {
        let are_found = join_all(applicants.iter().map(|it| self.node.transport.finds(it))).await;
        match applicants.iter().zip(are_found).find(|(_, is_found)| !is_found) {
            Some((Applicant { name, address, .. }, _)) => Err(Error::refusal(format!(
                "{name} does not answer at {address}, so it cannot join; start it first"
            ))),
            None => Ok(()),
        }
    }

    /// How far the cluster has got with the operator's orders, according to this node's copy of the map.
    pub fn progress(&self) -> Progress {
        let map = self.map();
        let share = |name, region: RegionId, address, role| Share {
            name,
            region: self.node.config.cluster.regions[region.index()].clone(),
            address,
            role,
            held: 0,
            incoming: 0,
            wanted: 0,
        };
        let mut nodes: BTreeMap<NodeId, Share> = map
            .members()
            .map(|it| (it.id, share(it.name.clone(), it.id.region, self.address_of(it), it.role)))
            .collect();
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
        let waiting =
            map.applicants().into_iter().map(|it| share(it.name, it.region, it.address, Role::Spare));
        Progress { version: map.version, moves_left, nodes: nodes.into_values().chain(waiting).collect() }
    }
}
