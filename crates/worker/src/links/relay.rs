//! The thread for the connections that serve several workers.
//!
//! It only moves bytes: it writes what the workers have encoded, and sorts what it reads into parcels, which they decode.
//! So a worker that is busy or stuck holds up no other's votes.

use std::cell::Cell;
use std::future::pending;
use std::sync::{Arc, LazyLock};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;

use super::Links;

static RUNTIME: LazyLock<Handle> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().enable_all().build().expect("a node can start a runtime");
    let handle = runtime.handle().clone();
    let serve = move || {
        IS_RELAY.set(true);
        runtime.block_on(pending::<()>())
    };
    std::thread::Builder::new().name("quorate-relay".into()).spawn(serve).expect("a node can start a thread");
    handle
});

thread_local! {
    static IS_RELAY: Cell<bool> = const { Cell::new(false) };
}

pub(super) fn is_this_thread() -> bool {
    IS_RELAY.get()
}

impl Links {
    /// Starts a task that runs on the relay while `is_relayed` says so, and otherwise with the partition. It looks before each
    /// poll, so neither half of a socket is used on the old thread once the other has left.
    pub(super) fn spawn_relayable(
        self: Arc<Self>,
        mut is_relayed: watch::Receiver<bool>,
        mut task: BoxFuture<'static, ()>,
    ) {
        let (links, is_on_relay) = (self.clone(), *is_relayed.borrow_and_update());
        let stay = async move {
            tokio::select! {
                biased;
                moved = is_relayed.changed() => if moved.is_ok() { links.spawn_relayable(is_relayed, task) },
                () = &mut task => {}
            }
        };
        match is_on_relay {
            true => drop(RUNTIME.spawn(stay)),
            false => self.shared.owners.spawn(self.partition, stay.boxed()),
        }
    }
}
