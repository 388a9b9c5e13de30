//! Whether the node's disk has failed.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use quorate_storage::Error;
use tokio::sync::watch;

/// After a failure of the disk, the node's replicas are out of service for the rest of this process's life.
/// It goes on passing requests to other regions.
#[derive(Default)]
pub struct Failure {
    has_happened: AtomicBool,
    error: watch::Sender<Option<Error>>,
}

impl Failure {
    /// Takes the node's replicas out of service. Only the first error is kept, since later ones are its effects.
    pub fn report(&self, error: Error) {
        if !self.has_happened.swap(true, SeqCst) {
            tracing::error!(%error, "this node's replicas are out of service until it has restarted itself");
            self.error.send_replace(Some(error));
        }
    }

    /// Whether any failure has been reported.
    pub fn has_happened(&self) -> bool {
        self.has_happened.load(SeqCst)
    }

    /// The first failure, if there has been one.
    pub fn error(&self) -> Option<Error> {
        self.error.borrow().clone()
    }

    /// Ends once there has been a failure, and returns it.
    pub async fn wait(&self) -> Error {
        let mut errors = self.error.subscribe();
        let error = errors.wait_for(Option::is_some).await.ok().and_then(|error| error.clone());
        error.expect("the sender lives as long as `self`")
    }
}
