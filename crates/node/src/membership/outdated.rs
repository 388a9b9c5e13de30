//! Opening a store raises its version for good. So a node first makes sure that its cluster is not running at the store's old one.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quorate_protocol::version::OLDEST;
use quorate_transport::handshake::Transport;

use crate::{Config, StartError, Waiting};

const ASK_EVERY: Duration = Duration::from_millis(500);

/// If the store is from before [`OLDEST`], waits until no seed and no founder answers at such a version. It changes no file.
///
/// When all nodes are stopped and started with this release, nobody does. If a node misses one that does, the handshake still
/// keeps the two apart, and the last release can still open its store.
pub async fn outwait_old_cluster(config: &Config, waiting: &Waiting) -> Result<(), StartError> {
    if config.is_standalone || quorate_storage::marked_version(&config.data).is_none_or(|it| it >= OLDEST) {
        return Ok(());
    }
    let (transport, contacts) = (Transport::new(config.transport_options(), None)?, config.contacts());
    loop {
        let asking = contacts.iter().map(|(address, region)| transport.advice_if_outdated(address, *region));
        let mut advice =
            FuturesUnordered::from_iter(asking).filter_map(|it| std::future::ready(it.ok().flatten()));
        let Some(advice) = advice.next().await else {
            waiting.send_replace(None);
            return Ok(());
        };
        if waiting.send_replace(Some(advice.clone())).is_none() {
            tracing::error!("this node waits, and has not opened its store: {advice}");
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
}
