//! The gateway: a process beside an application that serves the whole API on loopback, with only a client's rights.
//!
//! A call comes in through the same port as at a node (`port` connects the two). `calls` decides what it means, and
//! notes each commit in the `list` before it is sent. `cluster` then takes it to the worker that owns its group, at the
//! nearest node that is healthy.
//!
//! All of that runs on one thread while that is enough, so the calls of all the application's connections share packets (`threads`).

#![warn(missing_docs)]

mod calls;
mod cluster;
mod list;
mod map;
mod metrics;
mod options;
mod pace;
mod port;
#[cfg(test)]
mod rig;
mod threads;
mod traced;

use std::rc::Rc;

use anyhow::Result;
use tokio::task::spawn_local;

use calls::Calls;
use cluster::{Cluster, Dialer};
use list::List;
pub use list::ListFile;
pub use options::Options;
use port::Gateway;
use threads::Threads;

/// Runs a gateway on this thread. `stop` is called there once, and the gateway stops gracefully when its future ends.
pub fn run<F: Future<Output = ()> + 'static>(
    options: Options,
    stop: impl FnOnce() -> Result<F>,
) -> Result<()> {
    let runtime = threads::event_loop()?;
    let ended = runtime.block_on(async { spawn_local(serve(options, stop()?)).await? });
    runtime.shutdown_background();
    ended
}

async fn serve(options: Options, stop: impl Future<Output = ()>) -> Result<()> {
    let dialer = Dialer::new(&options)?;
    let (listener, address) = options.listen()?;
    traced::name_gateway(options.region.as_deref(), address);
    let list = List::open(&options.list_for(address)?)?;
    let calls = Calls::new(list.clone(), options.provisional_reads);
    quorate_port::keep_notes_with(&calls.copies);
    let gateway = Rc::new(Gateway::new(calls.into(), Cluster::new(dialer, &options, list)));
    let threads = Threads::begin(gateway.clone());
    tracing::info!(%address, "serving");
    let stopped = async {
        stop.await;
        tracing::info!("stopping");
    };
    let ticking = async {
        loop {
            tokio::time::sleep(quorate_port::Copies::TICK_EVERY).await;
            gateway.calls.tick();
        }
    };
    tokio::select! {
        () = quorate_port::accept_clients(listener, stopped, |it| threads.hand_over(it)) => {
            gateway.calls.copies.note_stop();
            Ok(())
        }
        mistake = gateway.cluster.keep_in_touch() => Err(mistake),
        never = ticking => never,
    }
}
