//! Repeating a read that the store has failed, for those who would lose hours of work by giving up.
//!
//! S3 answers a sudden rise in requests with `503 SlowDown` until it has scaled, and a restore is such a rise. A round of the running
//! backup has no patience, since the next round or another node takes its place.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::Error;

const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(15);
const TELL_EVERY: Duration = Duration::from_secs(5);

/// Is told why a read waits, and then with `None` that it has got through.
type Tell = Box<dyn Fn(Option<&Error>) + Send + Sync>;

/// For how long a [`Backup`](crate::Backup) repeats each read after errors that may pass.
pub struct Patience {
    limit: Duration,
    tell: Tell,
    told: Mutex<Option<Instant>>,
}

impl Patience {
    /// `tell` hears every few seconds why a read waits, and then with `None` that one has got through.
    pub fn new(limit: Duration, tell: impl Fn(Option<&Error>) + Send + Sync + 'static) -> Patience {
        Patience { limit, tell: Box::new(tell), told: Mutex::default() }
    }

    /// Pauses after the failure of a read that began at that time. Returns whether to repeat it.
    pub(crate) async fn pause(&self, began: Instant, error: &Error) -> bool {
        if began.elapsed() >= self.limit {
            return false;
        }
        {
            let mut told = self.told.lock().expect("no thread panics");
            if told.is_none_or(|at| at.elapsed() >= TELL_EVERY) {
                (*told, ()) = (Some(Instant::now()), (self.tell)(Some(error)));
            }
        }
        // The founders of a cluster fail together, and must not come back together.
        let pause = (began.elapsed() / 4).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
        true
    }

    /// A read has got through.
    pub(crate) fn relax(&self) {
        let mut told = self.told.lock().expect("no thread panics");
        if told.take_if(|at| at.elapsed() >= FIRST_PAUSE).is_some() {
            (self.tell)(None);
        }
    }
}
