//! The workers' threads. Each runs a single-threaded Tokio runtime of its own, with its own sockets and timers.

use std::io;
use std::sync::mpsc::channel;

use tokio::runtime::{Builder, LocalOptions};
use tokio::task::{spawn_local, unconstrained};

use crate::batch_window;
use crate::mailbox::Mailboxes;

/// A busy worker looks at its sockets once in so many tasks, since votes and pings may be waiting there.
const TASKS_BETWEEN_POLLS: u32 = 31;

/// Starts so many threads, which do nothing until they get mail, and last as long as the process.
pub fn start(workers: usize) -> io::Result<Mailboxes> {
    let (mailboxes, inboxes) = Mailboxes::new(workers);
    for (index, inbox) in inboxes.into_iter().enumerate() {
        let (mailboxes, (report, started)) = (mailboxes.clone(), channel());
        std::thread::Builder::new().name(format!("quorate-w{index}")).spawn(move || {
            let runtime = Builder::new_current_thread()
                .event_interval(TASKS_BETWEEN_POLLS)
                .on_thread_park(batch_window::rest)
                .on_thread_unpark(batch_window::begin_turn)
                .enable_all()
                .build_local(LocalOptions::default());
            match runtime {
                Ok(runtime) => {
                    _ = report.send(Ok(()));
                    _ = runtime
                        .block_on(async { spawn_local(unconstrained(mailboxes.serve(index, inbox))).await });
                }
                Err(error) => _ = report.send(Err(error)),
            }
        })?;
        started.recv().map_err(io::Error::other)??;
    }
    Ok(mailboxes)
}
