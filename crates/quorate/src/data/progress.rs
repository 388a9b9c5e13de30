//! How far a long command has got: a line that is redrawn on a terminal, and a new line now and then in a log.

use std::time::{Duration, Instant};

use indicatif::ProgressBar;

use crate::output::{printable, remark};

const LOG_EVERY: Duration = Duration::from_secs(5);

pub struct Progress {
    line: ProgressBar,
    logged: Instant,
}

impl Progress {
    pub fn new() -> Progress {
        Progress { line: ProgressBar::new_spinner(), logged: Instant::now() }
    }

    /// Says that so many entities are `done`, and what share of the work that is, if that is known.
    pub fn show(&mut self, done: &str, entities: u64, share: Option<f64>) {
        let percent = share.map(|share| format!(" ({:.0}%)", 100.0 * share.min(1.0))).unwrap_or_default();
        self.say(format!("{done} {} so far{percent}", count(entities)));
    }

    pub fn say(&mut self, message: String) {
        if self.line.is_hidden() && self.logged.elapsed() >= LOG_EVERY {
            self.logged = Instant::now();
            remark!("{message}");
        }
        self.line.set_message(printable(&message));
    }
}

pub fn count(entities: u64) -> String {
    format!("{entities} {}", if entities == 1 { "entity" } else { "entities" })
}
