//! A thread of its own for storing the shard map and the tokens, so that neither waits behind
//! the work that clients cause.

use std::sync::LazyLock;

use crate::Sideline;

static THREAD: LazyLock<Sideline> =
    LazyLock::new(|| Sideline::start("quorate-control", 1.0).expect("a node can start a thread"));

/// Runs `work`, which may wait for the disk, after all the work that was given before it.
/// The work is done even if the caller stops waiting. It must be called on the node's runtime.
pub async fn on_control_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (sender, result) = tokio::sync::oneshot::channel();
    THREAD.spawn(async move { _ = sender.send(work()) }).detach();
    result.await.expect("the control thread never ends")
}
