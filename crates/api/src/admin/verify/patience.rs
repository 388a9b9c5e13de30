//! A group may take longer to read than any request may last. So work is waited for while it makes progress.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_protocol::GroupId;
use quorate_storage::{DiskCheck, check_disk};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::Verdict;
use crate::admin::asking::Answer;

/// A command asks again at once, so one that has not by then has ended.
const FORGET_AFTER: Duration = Duration::from_secs(120);

/// Names a part of a shard: by the random number of one run of the command, and the group with which it begins.
type PartName = (u64, GroupId);

static UNFINISHED: Mutex<BTreeMap<PartName, (Instant, AbortOnDropHandle<Verdict>)>> =
    Mutex::new(BTreeMap::new());

/// Waits for a `comparison`, or for the one that an earlier request has begun. If time runs out, it is kept for the next.
pub async fn across_requests(
    name: PartName,
    wait: Duration,
    comparison: impl Future<Output = Verdict> + Send + 'static,
) -> Option<Verdict> {
    UNFINISHED.lock().retain(|_, (left, _)| left.elapsed() < FORGET_AFTER);
    let earlier = UNFINISHED.lock().remove(&name);
    let mut task = earlier.map_or_else(|| AbortOnDropHandle::new(tokio::spawn(comparison)), |(_, task)| task);
    let Ok(verdict) = timeout(wait, &mut task).await else {
        UNFINISHED.lock().insert(name, (Instant::now(), task));
        return None;
    };
    Some(verdict.expect("only dropping a comparison ends it"))
}

/// The thread that reads the disk for a question. A long read keeps it running, and one that hangs does not.
#[derive(Clone, Default)]
pub struct Reader {
    /// The file in which the kernel counts the thread's running time.
    times: Arc<Mutex<Option<PathBuf>>>,
    check: DiskCheck,
}

impl Reader {
    /// Reads on this thread, past all caches.
    pub fn run<T>(&self, read: impl FnOnce() -> T) -> T {
        *self.times.lock() = Path::new("/proc/thread-self/schedstat").canonicalize().ok();
        let result = check_disk(&self.check, read);
        *self.times.lock() = None;
        result
    }

    /// Gives the `work` up after a `period` in which the thread has not run, or when one read of the disk has taken a
    /// quarter of that. A thread can run while its read hangs, if a driver polls or tries again.
    pub async fn watch<T>(&self, period: Duration, work: impl Future<Output = Answer<T>>) -> Answer<T> {
        let (mut work, mut last, mut moved) = (pin!(work), (None, None), Instant::now());
        while moved.elapsed() < if last.0.is_some() { period / 4 } else { period } {
            if let Ok(answer) = timeout(period / 20, &mut work).await {
                return answer;
            }
            let read = self.check.current_read();
            let times = self
                .times
                .lock()
                .as_ref()
                .filter(|_| read.is_none())
                .and_then(|file| std::fs::read(file).ok());
            let state = (read, times);
            if state != last {
                (last, moved) = (state, Instant::now());
            }
        }
        Err("its reading makes no progress".into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_secs(2);

    #[tokio::test]
    async fn a_long_read_is_waited_for_and_one_that_hangs_is_not() {
        let watch = async |read: Box<dyn FnOnce() + Send>| {
            let reader = Reader::default();
            let own = reader.clone();
            let work = tokio::task::spawn_blocking(move || own.run(read));
            reader.watch(PERIOD, async { work.await.map_err(|it| it.to_string()) }).await
        };
        let (_never, hung) = std::sync::mpsc::channel::<()>();
        let (long, hung) = tokio::join!(
            watch(Box::new(|| (0..50).for_each(|_| std::thread::sleep(PERIOD / 25)))),
            watch(Box::new(move || _ = hung.recv()))
        );
        assert!(long.is_ok() && hung.is_err());
    }

    #[tokio::test]
    async fn a_comparison_outlasts_its_request_and_serves_no_other_run() {
        let (end, ended) = tokio::sync::oneshot::channel();
        let finding = async |same| Verdict { same, ..Verdict::default() };
        let name = |run| (run, GroupId::default());
        assert!(across_requests(name(1), Duration::ZERO, async { ended.await.unwrap() }).await.is_none());
        end.send(finding(1).await).unwrap();
        assert_eq!(across_requests(name(2), FORGET_AFTER, finding(2)).await.unwrap().same, 2);
        assert_eq!(across_requests(name(1), FORGET_AFTER, finding(3)).await.unwrap().same, 1);
    }
}
