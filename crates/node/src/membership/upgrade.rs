//! Raising the cluster's [version](quorate_protocol::version), which lets nodes store and send what a release has added.
//!
//! Every store is raised before the map is. Otherwise a node that had not yet heard of the new map could be sent something
//! new, store it, and then be started with a release that cannot read it.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use quorate_cluster::ClusterMap;
use quorate_protocol::{NodeId, version};
use serde::{Deserialize, Serialize};

use super::Membership;
use super::census::{SILENT_AFTER, unretired};
use crate::peer_rpc::ControlRequest;
use crate::{Error, disk};

/// Raising a store takes a checkpoint.
const RAISED_WITHIN: Duration = Duration::from_secs(30);

/// Where one node stands in an upgrade.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Versions {
    /// The cluster's version, as far as the node has heard. It stores and sends nothing that is newer.
    pub cluster: u32,
    /// The version of its store. A release that lacks this one cannot open it.
    pub store: u32,
    /// The versions at which its release can run.
    pub supported: RangeInclusive<u32>,
}

/// What `quorate cluster upgrade` has done. The two are equal if there was nothing to do.
#[derive(Debug, Serialize, Deserialize)]
pub struct Upgrade {
    /// The cluster's version before.
    pub from: u32,
    /// Its version now.
    pub to: u32,
}

/// What one node asks of the others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum UpgradeStep {
    /// Only their [`Versions`], with which they answer every step.
    Ask,
    /// To raise their stores to at least this version.
    RaiseStore(u32),
    /// To raise their copies of the map too.
    RunAt(u32),
}

impl Membership {
    /// Where this node stands.
    pub fn versions(&self) -> Versions {
        Versions {
            cluster: self.map().cluster_version.max(version::OLDEST),
            store: self.node.store.version(),
            supported: version::supported(),
        }
    }

    /// Raises the cluster to the version of its nodes' release. A refusal is [`Error::Invalid`], and changes nothing.
    pub async fn upgrade(&self, deadline: Instant) -> Result<Upgrade, Error> {
        self.change_map(deadline, |_| Ok(())).await?;
        let (nodes, from) = (unretired(&self.map()), self.versions().cluster);
        let answers = self.tell(&nodes, UpgradeStep::Ask, SILENT_AFTER).await.map_err(|silent| {
            Error::refusal(format!(
                "an upgrade needs every node, and these do not answer: {silent}. Start them with the new release, or \
                 retire them with `quorate cluster replace`"
            ))
        })?;
        let to = answers.iter().map(|it| *it.supported.end()).fold(from, u32::max);
        let behind = self.names_of(&nodes, answers.iter().map(|it| !it.supported.contains(&to)));
        if !behind.is_empty() {
            return Err(Error::refusal(format!(
                "these nodes run a release that lacks version {to}: {behind}. Restart them with the new one"
            )));
        }

        let unfinished = |why| Error::Unavailable {
            why: format!(
                "the upgrade is unfinished, and some nodes can no longer go back to the old release: {why}"
            ),
            sent: true,
        };
        self.tell(&nodes, UpgradeStep::RaiseStore(to), RAISED_WITHIN)
            .await
            .map_err(|silent| unfinished(format!("{silent} did not answer")))?;
        let raise = |map: &mut ClusterMap| {
            map.cluster_version = map.cluster_version.max(to);
            unretired(map)
                .iter()
                .all(|id| nodes.contains(id))
                .then_some(())
                .ok_or("a node has just joined".into())
        };
        self.change_map(deadline, raise).await.map_err(|error| unfinished(error.to_string()))?;
        tracing::info!(from, to, "upgraded the cluster");
        Ok(Upgrade { from, to })
    }

    /// Has these nodes run at the highest version among their stores. A salvage does this first: the map that told of an upgrade
    /// may be lost, while the copies that are left hold what it allowed.
    pub(super) async fn level_versions(&self, nodes: &[NodeId]) -> Result<(), Error> {
        let failed = |names| {
            Error::refusal(format!("these nodes have fallen silent, or run too old a release: {names}"))
        };
        let answers = self.tell(nodes, UpgradeStep::Ask, SILENT_AFTER).await.map_err(failed)?;
        let highest = answers.iter().map(|it| it.store).fold(version::OLDEST, u32::max);
        self.tell(nodes, UpgradeStep::RunAt(highest), RAISED_WITHIN).await.map(drop).map_err(failed)
    }

    /// Has each node take a step. The error names those that have not answered, or have failed.
    async fn tell(
        &self,
        nodes: &[NodeId],
        step: UpgradeStep,
        max_wait: Duration,
    ) -> Result<Vec<Versions>, String> {
        let deadline = Instant::now() + max_wait;
        let ask = async |&node: &NodeId| match node == self.node.id {
            true => self.take_upgrade_step(step).await,
            false => self.keep_asking(node, || ControlRequest::Upgrade(step), deadline).await?,
        };
        let answers = join_all(nodes.iter().map(ask)).await;
        let silent = self.names_of(nodes, answers.iter().map(Option::is_none));
        answers.into_iter().collect::<Option<_>>().ok_or(silent)
    }

    /// This node's part of that.
    pub(super) async fn take_upgrade_step(&self, step: UpgradeStep) -> Option<Versions> {
        let (store, now) = (self.node.store.clone(), self.versions());
        let taken = match step {
            UpgradeStep::RaiseStore(to) if to > now.store => {
                disk::on_storing_thread(move || store.raise_version(to)).await
            }
            UpgradeStep::RunAt(to) if to > now.cluster => self.copy.raise_cluster_version(to).await,
            _ => Ok(()),
        };
        taken.inspect_err(|error| tracing::error!(%error, ?step, "cannot raise this node's version")).ok()?;
        Some(self.versions())
    }

    fn names_of(&self, nodes: &[NodeId], are_meant: impl Iterator<Item = bool>) -> String {
        let meant = nodes.iter().zip(are_meant).filter(|(_, is_meant)| *is_meant);
        Vec::from_iter(meant.map(|(&node, _)| self.name_of(node))).join(", ")
    }
}
