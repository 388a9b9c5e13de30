//! Raising the cluster's [version](quorate_protocol::version), which lets nodes store and send what a release has added.
//!
//! Every store is raised before the map is. Otherwise a node that had not yet heard of the new map could be sent something
//! new, store it, and then be started with a release that cannot read it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use quorate_cluster::ClusterMap;
use quorate_protocol::version::Feature;
use quorate_protocol::{NodeId, version};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Membership;
use super::census::{SILENT_AFTER, unretired};
use super::conditions::Conditions;
use crate::backup::secrets;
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
    /// What programs or operators will notice.
    #[serde(default)]
    pub warnings: Vec<String>,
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

    /// What [`Membership::upgrade`] would do, or why it would be refused. It changes nothing.
    pub async fn plan_upgrade(&self, deadline: Instant) -> Result<Upgrade, Error> {
        Ok(self.check_upgrade(deadline).await?.0)
    }

    /// The same, and the nodes that have agreed.
    async fn check_upgrade(&self, deadline: Instant) -> Result<(Upgrade, Vec<NodeId>), Error> {
        self.change_map(deadline, |_| Ok(())).await?;
        let (nodes, from) = (unretired(&self.map()), self.versions().cluster);
        let silent = |silent| {
            Error::refusal(format!(
                "an upgrade needs every node, and these do not answer: {silent}. Start them with the new release, or \
                 retire them with `quorate cluster replace`"
            ))
        };
        let answers = self.tell(&nodes, UpgradeStep::Ask, SILENT_AFTER).await.map_err(silent)?;
        let to = answers.iter().map(|it| *it.supported.end()).fold(from, u32::max);
        let behind = self.names_of(&nodes, answers.iter().map(|it| !it.supported.contains(&to)));
        if !behind.is_empty() {
            return Err(Error::refusal(format!(
                "these nodes run a release that lacks version {to}: {behind}. Restart them with the new one"
            )));
        }
        if to == from {
            return Ok((Upgrade { from, to, warnings: Vec::new() }, nodes));
        }

        let question = || ControlRequest::UpgradeConditions { from, to };
        let answers =
            self.ask_each(&nodes, async { Some(self.conditions(from, to).await) }, question, RAISED_WITHIN);
        let answers: Vec<Conditions> = answers.await.map_err(silent)?;
        let obstacles = answers.iter().flat_map(|it| &it.obstacles).collect::<BTreeSet<_>>().into_iter().map(
            |obstacle| {
                format!(
                    "On {}: {obstacle}",
                    self.names_of(&nodes, answers.iter().map(|it| it.obstacles.contains(obstacle)))
                )
            },
        );
        let obstacles = Vec::from_iter(obstacles).join(" ");
        if !obstacles.is_empty() {
            return Err(Error::refusal(format!("the cluster is not ready for version {to}. {obstacles}")));
        }
        let warnings = BTreeSet::from_iter(answers.into_iter().flat_map(|it| it.warnings));
        Ok((Upgrade { from, to, warnings: Vec::from_iter(warnings) }, nodes))
    }

    /// Raises the cluster to the version of its nodes' release, and returns once every node runs at that. A refusal is
    /// [`Error::Invalid`], and changes nothing.
    pub async fn upgrade(&self, deadline: Instant) -> Result<Upgrade, Error> {
        let checked = secrets::stored_secrets(&self.current_map(deadline).await?);
        let (upgrade @ Upgrade { from, to, .. }, nodes) = self.check_upgrade(deadline).await?;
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
            if map.allows(Feature::SecretsInFiles) && !Feature::SecretsInFiles.is_allowed_at(from) {
                secrets::drop_secrets(map, checked.as_ref())?;
            }
            unretired(map)
                .iter()
                .all(|id| nodes.contains(id))
                .then_some(())
                .ok_or("a node has just joined".into())
        };
        self.change_map(deadline, raise).await.map_err(|error| unfinished(error.to_string()))?;
        // A node goes by the old version's rules until its own copy of the map says otherwise.
        self.tell(&nodes, UpgradeStep::RunAt(to), RAISED_WITHIN)
            .await
            .map_err(|silent| unfinished(format!("{silent} may not have heard of it")))?;
        tracing::info!(from, to, "upgraded the cluster");
        Ok(upgrade)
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
        self.ask_each(nodes, self.take_upgrade_step(step), || ControlRequest::Upgrade(step), max_wait).await
    }

    /// The same for any `question`, to which this node gives its `own` answer.
    async fn ask_each<A: DeserializeOwned>(
        &self,
        nodes: &[NodeId],
        own: impl Future<Output = Option<A>>,
        question: impl Fn() -> ControlRequest,
        max_wait: Duration,
    ) -> Result<Vec<A>, String> {
        let deadline = Instant::now() + max_wait;
        let mut own = Some(own);
        let asking = nodes.iter().map(|&node| {
            let (own, question) = (own.take_if(|_| node == self.node.id), &question);
            async move {
                match own {
                    Some(own) => own.await,
                    None => self.keep_asking(node, question, deadline).await?,
                }
            }
        });
        let answers = join_all(Vec::from_iter(asking)).await;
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
