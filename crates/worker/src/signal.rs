//! Wakes one task of the same thread, at almost no cost when it is awake already.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::{Poll, Waker};

/// A task that is woken runs after all those that are ready, so one signal ends a whole batch of work.
#[derive(Default)]
pub struct Signal {
    is_raised: Cell<bool>,
    waiter: Cell<Option<Waker>>,
}

impl Signal {
    /// Wakes the task that waits, unless the signal is raised already.
    pub fn raise(&self) {
        if !self.is_raised.replace(true)
            && let Some(waiter) = self.waiter.take()
        {
            waiter.wake();
        }
    }

    /// Ends when the signal has been raised. It stays raised until [`Signal::lower`].
    pub async fn raised(&self) {
        poll_fn(|cx| {
            if self.is_raised.get() {
                return Poll::Ready(());
            }
            self.waiter.set(Some(cx.waker().clone()));
            Poll::Pending
        })
        .await
    }

    /// Makes [`Signal::raised`] wait again.
    pub fn lower(&self) {
        self.is_raised.set(false);
    }
}
