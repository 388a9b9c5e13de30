//! What can be wrong with a node whose replicas are all in good standing.

use std::collections::BTreeSet;
use std::time::Duration;

use quorate_node::Node;
use quorate_protocol::{GroupId, Host};
use quorate_storage::DamageReport;

/// A shorter wait for the disk may be only a burst of work.
const HUNG_AFTER: Duration = Duration::from_secs(5);

/// Why the node can store no vote, if its disk has failed or hangs.
pub async fn disk_trouble(node: &Node) -> Option<String> {
    if let Some(error) = node.workers().failure().error() {
        return Some(error.to_string());
    }
    let waits = node.workers().on_all(|driver| driver.look(Host::wait_for_disk)).await;
    let longest = waits.into_iter().max().filter(|&wait| wait > HUNG_AFTER)?;
    Some(format!("the disk has not answered for {} s", longest.as_secs()))
}

/// The groups that any of the node's hosts lists.
pub async fn groups(node: &Node, list: fn(&Host) -> Vec<GroupId>) -> BTreeSet<GroupId> {
    node.workers()
        .on_all(move |driver| driver.look(|host, _| list(host)))
        .await
        .into_iter()
        .flatten()
        .collect()
}

/// The store's report. A group that no peer can send counts as damaged too, although the disk may have nothing of it.
pub async fn damage(node: &Node) -> DamageReport {
    let (report, missing) = (node.store().damage(), groups(node, Host::missing_groups).await);
    DamageReport { damaged_groups: report.damaged_groups.max(missing.len() as u64), ..report }
}
