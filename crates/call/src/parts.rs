//! A commit without a transaction id, whose groups commit or fail each on its own.

use std::cell::Cell;
use std::task::Poll;

use futures_util::stream::{self, FuturesUnordered};
use futures_util::{Stream, StreamExt};

use super::effect::{Effect, Failure};

/// Commits the parts, as many at once as `width` allows. After a failure, no more are
/// begun. Those that have been are awaited, because the error depends on whether any of them may apply.
pub async fn commit_parts<P>(
    parts: impl IntoIterator<Item = P>,
    width: impl Fn() -> usize,
    commit: impl AsyncFn(P) -> Result<(), Failure>,
) -> Result<(), Failure> {
    let has_failed = &Cell::new(false);
    let parts = in_slices(parts.into_iter().take_while(|_| !has_failed.get()));
    let commits = parts.map(|part| commit(part));
    let (mut commits, mut first_failure, mut others) = (run_at_once(commits, width), None, Effect::None);
    while let Some(ended) = commits.next().await {
        match ended {
            Ok(()) => others.raise(Effect::Possible),
            Err(failure) if has_failed.replace(true) => others.raise(failure.effect()),
            Err(failure) => first_failure = Some(failure),
        }
    }
    first_failure.map_or(Ok(()), |failure| Err(failure.beside(others)))
}

/// The results of `steps` as they end. It runs as many at once as `width` allows, which may grow.
fn run_at_once<F: Future>(
    steps: impl Stream<Item = F> + Unpin,
    width: impl Fn() -> usize,
) -> impl Stream<Item = F::Output> + Unpin {
    let (mut steps, mut running) = (steps.fuse(), FuturesUnordered::new());
    stream::poll_fn(move |cx| {
        let width = width();
        while running.len() < width
            && let Poll::Ready(Some(step)) = steps.poll_next_unpin(cx)
        {
            running.push(step);
        }
        match running.poll_next_unpin(cx) {
            Poll::Ready(None) if !steps.is_done() => Poll::Pending,
            polled => polled,
        }
    })
}

/// A call that has many groups starts this many, and then lets other calls have the thread.
const GROUPS_PER_SLICE: usize = 8;

/// The groups of a call, with a pause after every few, so that starting all of them does not hold up the thread.
pub fn in_slices<T>(groups: impl IntoIterator<Item = T>) -> impl futures_util::Stream<Item = T> + Unpin {
    let (mut groups, mut started) = (groups.into_iter(), 0);
    futures_util::stream::poll_fn(move |cx| {
        started += 1;
        if started % (GROUPS_PER_SLICE + 1) == 0 {
            cx.waker().wake_by_ref();
            return std::task::Poll::Pending;
        }
        std::task::Poll::Ready(groups.next())
    })
}

#[cfg(test)]
mod tests {
    use tonic::Status;

    use super::*;

    #[tokio::test]
    async fn only_a_commit_of_several_groups_is_said_to_span_them() {
        for count in [1, 2] {
            let fail = async |_| Err(Failure::in_doubt(Status::unavailable("")));
            let failure = commit_parts(0..count, || 2, fail).await.unwrap_err();
            assert_eq!(
                failure.into_status(crate::Library::Go).message().contains("spans entity groups"),
                count > 1
            );
        }
    }
}
