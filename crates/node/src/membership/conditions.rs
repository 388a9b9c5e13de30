//! What a [feature](version::Feature) has to say before the upgrade that turns it on.

use quorate_protocol::version;
use serde::{Deserialize, Serialize};

use super::Membership;
use crate::backup::secrets;

const DIRECT_COMMITS: &str = "After the upgrade, nodes refuse these writes unless they come through a gateway: all of Java's \
    client, and those outside a transaction of Go's client, ndb and PHP's client before version 2. Give such applications a \
    gateway first, or set allow_repeatable_commits = true on every node.";

/// What one node has to say before an upgrade. Each entry is a whole sentence that tells the operator what to do.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Conditions {
    /// The upgrade is refused, with nothing changed, while any node has one of these.
    pub obstacles: Vec<String>,
    /// `quorate cluster upgrade` prints these before it changes anything. Several nodes' equal warnings are printed once.
    pub warnings: Vec<String>,
}

impl Membership {
    /// This node's conditions for raising the cluster from one version to another. Every node is asked.
    pub(super) async fn conditions(&self, from: u32, to: u32) -> Conditions {
        let turns_on = |feature: version::Feature| feature.is_allowed_at(to) && !feature.is_allowed_at(from);
        let mut conditions = Conditions::default();
        let takes_all = self.node.config.allow_repeatable_commits || self.node.config.is_standalone;
        if turns_on(version::Feature::DirectCommitsAreGuarded) && !takes_all {
            conditions.warnings.push(DIRECT_COMMITS.into());
        }
        if turns_on(version::Feature::SecretsInFiles) {
            conditions.obstacles.extend(secrets::obstacle_to_upgrade(self, self.node.config.clone()).await);
            conditions.warnings.extend(secrets::stored_secrets(&self.map()).map(|_| secrets::WARNING.into()));
        }
        conditions
    }
}
