//! The commits without an id whose answers their clients have not read yet.
//!
//! Java's client sends such a commit again when it gives up. So its commit is listed as given up unless the answer is known
//! to have been read, and an equal commit is not judged while that verdict is due.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_transport::uptime;
use quorate_txn::Echoes;

use super::Calls;

const LOOK_EVERY: Duration = Duration::from_millis(1);

/// The hash of a commit's mutations, and a number that tells equal commits apart.
type Key = ([u8; 16], u64);

/// For each of them, a way to ask whether its client has stopped waiting.
#[derive(Default)]
pub struct AllUnread {
    has_left: BTreeMap<Key, Box<dyn Fn() -> bool + Send>>,
    last_number: u64,
}

impl AllUnread {
    pub fn is_empty(&self) -> bool {
        self.has_left.is_empty()
    }

    fn is_verdict_due(&self, content: [u8; 16]) -> bool {
        self.has_left.range((content, 0)..=(content, u64::MAX)).any(|(_, has_left)| has_left())
    }
}

/// One of them.
pub struct Unread {
    calls: Arc<Calls>,
    key: Key,
    /// Whether a copy follows, should this be dropped.
    will_echo: bool,
}

impl Unread {
    pub fn begin(
        calls: &Arc<Calls>,
        content: [u8; 16],
        will_echo: bool,
        has_left: impl Fn() -> bool + Send + 'static,
    ) -> Unread {
        let mut all = calls.unread.lock();
        all.last_number += 1;
        let key = (content, all.last_number);
        all.has_left.insert(key, Box::new(move || will_echo && has_left()));
        Unread { calls: calls.clone(), key, will_echo }
    }

    /// Waits for the verdicts on equal commits whose clients have left, since a copy can overtake the news of a hang-up.
    /// Returns false if one is still due at the `end`.
    pub async fn await_verdicts(calls: &Calls, content: [u8; 16], end: Instant) -> bool {
        while calls.unread.lock().is_verdict_due(content) {
            if Instant::now() >= end {
                return false;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
        true
    }

    /// No copy follows, or one would do no harm.
    pub fn forget(mut self) {
        self.will_echo = false;
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        if self.will_echo
            && let Err(why) = Echoes::expect(self.calls.coordinator.lock().list(), self.key.0, uptime())
        {
            tracing::error!(
                "a commit that its client has given up could not be listed, and may be sent twice: {why}"
            );
        }
        self.calls.unread.lock().has_left.remove(&self.key);
    }
}
