//! Takes a part of a process's time away, as a container's quota does: it is frozen for that part of every period.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

/// The default period of the kernel's quotas.
const PERIOD: Duration = Duration::from_millis(100);

/// Dropping it lets the process run freely.
pub struct Throttle(Option<(Sender<()>, JoinHandle<()>)>);

impl Throttle {
    /// The process loses so many `percent` of its time.
    pub fn begin(pid: u32, percent: u32) -> Throttle {
        let ((end, ended), pid, frozen) = (channel(), Pid::from_raw(pid as i32), PERIOD * percent / 100);
        let thread = std::thread::spawn(move || {
            crate::sys::prefer_this_thread();
            let lasts = |signal, time| {
                kill(pid, signal).is_ok() && ended.recv_timeout(time) == Err(RecvTimeoutError::Timeout)
            };
            while lasts(Signal::SIGSTOP, frozen) && lasts(Signal::SIGCONT, PERIOD - frozen) {}
            _ = kill(pid, Signal::SIGCONT);
        });
        Throttle(Some((end, thread)))
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        if let Some((end, thread)) = self.0.take() {
            drop(end);
            _ = thread.join();
        }
    }
}
