//! The gateway: a process beside an application that serves the whole API on loopback, with only a client's rights.
//!
//! A call comes in through the same port as at a node (`port` connects the two). `calls` decides what it means, and
//! notes each commit in the `list` before it is sent. `cluster` then takes it to the worker that owns its group, at the
//! nearest node that is healthy.
//!
//! All of that runs on one thread, so the calls of all the application's connections share packets, and need no lock.

#![warn(missing_docs)]

mod calls;
mod cluster;
mod list;
mod metrics;
mod options;
mod pace;
mod port;

use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use quorate_worker::batch_window;
use tokio::runtime::{Builder, LocalOptions};
use tokio::task::spawn_local;

use calls::Calls;
use cluster::{Cluster, Dialer};
use list::ListFile;
pub use options::Options;
use port::Gateway;

const TICK_CALLS_EVERY: Duration = Duration::from_millis(250);

/// Runs a gateway on this thread. `stop` is called there once, and the gateway stops gracefully when its future ends.
pub fn run<F: Future<Output = ()> + 'static>(
    options: Options,
    stop: impl FnOnce() -> Result<F>,
) -> Result<()> {
    let runtime = Builder::new_current_thread()
        .on_thread_park(batch_window::rest)
        .on_thread_unpark(batch_window::begin_turn)
        .enable_all()
        .build_local(LocalOptions::default())?;
    let ended = runtime.block_on(async { spawn_local(serve(options, stop()?)).await? });
    runtime.shutdown_background();
    ended
}

async fn serve(options: Options, stop: impl Future<Output = ()>) -> Result<()> {
    let dialer = Dialer::new(&options)?;
    let (listener, address) = options.listen()?;
    let calls = Calls::new(Box::new(ListFile::open(&options.list_for(address))?), options.provisional_reads);
    spawn_local(quorate_worker::attention::keep_watch());
    let gateway = Rc::new(Gateway::new(calls.into(), Cluster::new(dialer, &options)));
    tracing::info!(%address, "serving");
    let stopped = async {
        stop.await;
        tracing::info!("stopping");
    };
    let ticking = async {
        loop {
            tokio::time::sleep(TICK_CALLS_EVERY).await;
            gateway.pace.adjust(TICK_CALLS_EVERY);
            gateway.calls.tick();
        }
    };
    tokio::select! {
        has_answered_all = quorate_api::serve_here(gateway.clone(), listener, stopped) => {
            if has_answered_all {
                gateway.calls.note_orderly_stop();
            }
            Ok(())
        }
        mistake = gateway.cluster.keep_in_touch() => Err(mistake),
        never = ticking => never,
    }
}
