//! The deadline of a write, on the boot clock.

use std::time::{Duration, Instant};

use quorate_transport::uptime;

/// A write that has left its client's node gets its slot within this time, or never. If its call is cancelled, or that
/// node is lost, nothing else stops it. So this is most of the margin in `docs/guarantees.md`.
pub const WRITE_LIFE: Duration = crate::ROUTE_TIMEOUT;

/// The time within which one copy of a write gets its slot, or never does. It is at most [`WRITE_LIFE`], and runs on the
/// boot clock, so that neither a wait nor a suspension of the machine extends it. Nothing sends a write without one.
#[derive(Clone, Copy, Debug)]
pub struct WriteLife {
    expires: quorate_protocol::Instant,
    deadline: Instant,
}

impl WriteLife {
    /// Begins the life of a write. `look` returns the call's deadline, less the time for which a cancellation may have lain
    /// unread. The life is counted from before that look, so a pause of the thread is either seen by it, or is a part of
    /// the life (bugs 1040 and 1070).
    pub fn begin(look: impl FnOnce() -> Instant) -> WriteLife {
        let began = uptime();
        let deadline = look();
        WriteLife {
            expires: began + WRITE_LIFE.min(deadline.saturating_duration_since(Instant::now())),
            deadline,
        }
    }

    /// What is left of a life that another process has begun, and that `expires` by this machine's boot clock. No sender
    /// can make it longer than [`WRITE_LIFE`].
    pub fn received(expires: quorate_protocol::Instant) -> WriteLife {
        let (now, boot) = (Instant::now(), uptime());
        let expires = expires.min(boot + WRITE_LIFE);
        WriteLife { expires, deadline: now + expires.since(boot) }
    }

    /// When the life ends, on this machine's boot clock.
    pub fn expires(self) -> quorate_protocol::Instant {
        self.expires
    }

    /// When the caller stops waiting for the write, which may be later.
    pub fn deadline(self) -> Instant {
        self.deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 1070.
    #[test]
    fn a_pause_after_the_last_look_for_a_cancellation_is_a_part_of_the_writes_life() {
        let mut looked = uptime();
        let life = WriteLife::begin(|| {
            looked = uptime();
            std::thread::sleep(Duration::from_millis(10));
            Instant::now() + 100 * WRITE_LIFE
        });
        assert!(life.expires() <= looked + WRITE_LIFE);
    }

    #[test]
    fn a_sender_cannot_give_a_write_a_longer_life() {
        assert!(WriteLife::received(uptime() + 100 * WRITE_LIFE).expires() <= uptime() + WRITE_LIFE);
    }
}
