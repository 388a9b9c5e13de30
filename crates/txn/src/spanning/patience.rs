//! Ends a call that rivals hold up, before its time does. Its client then hears of a conflict, and not of a fault.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use futures_util::future::maybe_done;

use super::States;

/// Whether a call has met a rival.
#[derive(Default)]
pub(super) struct Patience(Cell<bool>);

impl Patience {
    pub fn note_rival(&self) {
        self.0.set(true);
    }

    /// Drops the work once it has met a rival and the [patience has ended](States::end_of_patience), in either order.
    pub async fn bound<T>(&self, states: &impl States, work: impl Future<Output = T>) -> Option<T> {
        let (mut work, mut end) = (pin!(work), pin!(maybe_done(states.end_of_patience())));
        poll_fn(|cx| match work.as_mut().poll(cx) {
            Poll::Pending if end.as_mut().poll(cx).is_ready() && self.0.get() => Poll::Ready(None),
            done => done.map(Some),
        })
        .await
    }
}
