//! The failures of a process's background work, which has no caller to tell.
//!
//! Each *chore* notes how its last round has ended. A failure is logged when it begins and when it ends. One that lasts is
//! shown by `quorate status` and in the metrics.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A shorter failure may be only a failover.
const LASTING: Duration = Duration::from_secs(10);

/// Since when each chore has been failing, and its latest error.
static FAILING: Mutex<BTreeMap<String, (Instant, String)>> = Mutex::new(BTreeMap::new());

/// Takes note of how a round of some `chore`, such as "building indexes", has ended. A failure counts until the next success.
pub fn note<T>(chore: &str, ending: Result<T, impl Display>) -> Option<T> {
    let (error, mut failing) = (ending.as_ref().err().map(ToString::to_string), FAILING.lock());
    let since = failing.remove(chore).map(|(since, _)| since);
    failing.extend(error.clone().map(|error| (chore.into(), (since.unwrap_or_else(Instant::now), error))));
    drop(failing);
    match (since, error) {
        (None, Some(error)) => {
            tracing::warn!(%error, task = chore, "background work failed, and will be tried again")
        }
        (Some(_), None) => tracing::info!(task = chore, "background work no longer fails"),
        _ => {}
    }
    ending.ok()
}

/// A sentence for each chore that has been failing for long.
pub fn lasting_failures() -> Vec<String> {
    let failing = FAILING.lock();
    let lasting = failing.iter().filter(|(_, (since, _))| since.elapsed() >= LASTING);
    lasting
        .map(|(chore, (since, error))| {
            format!("{chore} has failed for {} s: {error}", since.elapsed().as_secs())
        })
        .collect()
}
