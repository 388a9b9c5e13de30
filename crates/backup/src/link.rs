//! The threads and the deadlines of a backup's requests.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, timeout_at};

/// A request gets this long, and the time that the slowest link needs for all that is under way beside it.
const PATIENCE: Duration = Duration::from_secs(30);
const MIN_BYTES_A_SECOND: u64 = 100_000;

fn new_runtime() -> Runtime {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(2).max_blocking_threads(16).thread_name("quorate-backup");
    builder.enable_all().build().expect("threads can be started")
}

/// Waits for I/O. It must not be called on a thread that runs tasks.
pub fn block_on<T>(io: impl Future<Output = T>) -> T {
    /// It starts with the first use of a backup, so a node that has none has no threads for it.
    static TIMERS: LazyLock<Runtime> = LazyLock::new(new_runtime);
    TIMERS.block_on(io)
}

/// This process's way to one URL.
pub struct Link {
    /// A folder that hangs keeps the threads that have touched it. So they are few, and no other URL needs them.
    threads: Runtime,
    patience: Duration,
    bytes_under_way: AtomicU64,
}

/// Counts a request's bytes until it ends or is dropped.
struct UnderWay<'a>(&'a AtomicU64, u64);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl Link {
    pub fn to(url: &str) -> Arc<Link> {
        static LINKS: Mutex<BTreeMap<String, Arc<Link>>> = Mutex::new(BTreeMap::new());
        let new = || Arc::new(Link { threads: new_runtime(), patience: PATIENCE, bytes_under_way: 0.into() });
        LINKS.lock().expect("no thread panics").entry(url.into()).or_insert_with(new).clone()
    }

    /// Makes a request that sends or fetches so many bytes. One that has timed out may still take effect.
    pub async fn carry<T>(
        &self,
        bytes: u64,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> object_store::Result<T> {
        let mut most = self.bytes_under_way.fetch_add(bytes, Relaxed) + bytes;
        let (_counted, began) = (UnderWay(&self.bytes_under_way, bytes), Instant::now());
        let mut request = pin!(request);
        let mut on_own_threads = poll_fn(|context| {
            let _within = self.threads.enter();
            request.as_mut().poll(context)
        });
        loop {
            let patience = self.patience + Duration::from_secs(most / MIN_BYTES_A_SECOND);
            match (
                timeout_at(began + patience, &mut on_own_threads).await,
                self.bytes_under_way.load(Relaxed),
            ) {
                (Ok(answer), _) => return answer,
                (Err(_), now) if now > most => most = now,
                (Err(_), _) => {
                    let source = format!("it has not answered for {} s", patience.as_secs()).into();
                    return Err(object_store::Error::Generic { store: "store", source });
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 3854.
    #[test]
    fn a_deadline_grows_with_all_that_shares_the_link() {
        let link =
            Link { threads: new_runtime(), patience: Duration::from_millis(10), bytes_under_way: 0.into() };
        let slow = async || {
            tokio::time::sleep(20 * link.patience).await;
            Ok(())
        };
        block_on(async {
            tokio::try_join!(link.carry(32 << 20, slow()), link.carry(0, slow())).unwrap();
            assert_eq!(link.bytes_under_way.load(Relaxed), 0);
            link.carry::<()>(0, std::future::pending()).await.unwrap_err();
        });
    }
}
