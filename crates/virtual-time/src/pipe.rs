//! Connections in memory, which can be narrow, late or cut.

use std::cell::Cell;
use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::rc::Rc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWriteExt, DuplexStream, ReadBuf, ReadHalf, WriteHalf, duplex, split};
use tokio::sync::{Notify, mpsc};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until};

/// What a socket takes before its writer has to wait, as on Linux.
const SOCKET_BYTES: usize = 4 << 20;
/// Connections take turns on a narrow way, with so many bytes each. The rest waits in their sockets.
const BYTES_AT_A_TIME: usize = 16 << 10;
/// Timers are exact only to a millisecond, so a way may make up for so much time in which it was idle.
const BURST: Duration = Duration::from_millis(1);

/// Something that work passes through in order, such as one direction of a machine's network access, or a core.
/// At first it takes no time.
#[derive(Default)]
pub struct Way {
    /// The units that it carries in a second, if that has a limit.
    pub rate: Cell<Option<f64>>,
    /// How long a pipe's bytes take to arrive once they have passed.
    pub delay: Cell<Duration>,
    /// The units that have passed.
    pub carried: Cell<u64>,
    /// In how many pieces they have. On a pipe, each stands for a packet.
    pub pieces: Cell<u64>,
    free_at: Cell<Option<Instant>>,
    is_cut: Cell<bool>,
    mended: Notify,
}

impl Way {
    /// While it is cut, nothing passes. Nothing is lost either, as with TCP.
    pub fn cut(&self, is_cut: bool) {
        self.is_cut.set(is_cut);
        self.mended.notify_waiters();
    }

    /// For how long what came now would have to wait.
    pub fn queue(&self) -> Duration {
        self.free_at.get().map_or(Duration::ZERO, |at| at.saturating_duration_since(Instant::now()))
    }

    /// Ends when so many units have passed, after all that came before.
    pub async fn carry(&self, units: u64) {
        while self.is_cut.get() {
            self.mended.notified().await;
        }
        if let Some(rate) = self.rate.get() {
            let now = Instant::now();
            let begins = self.free_at.get().unwrap_or(now).max(now - BURST);
            let ends = begins + Duration::from_secs_f64(units as f64 / rate);
            self.free_at.set(Some(ends));
            if ends > now {
                sleep_until(ends).await;
            }
        }
        self.carried.update(|carried| carried + units);
        self.pieces.update(|pieces| pieces + 1);
    }
}

/// The two ends of a connection. What the first writes passes the ways `there`, and what the second writes those `back`.
pub fn pipe(there: Vec<Rc<Way>>, back: Vec<Rc<Way>>) -> [DuplexStream; 2] {
    let [(first, near), (second, far)] = [(); 2].map(|()| duplex(SOCKET_BYTES));
    let [(from_first, to_first), (from_second, to_second)] = [near, far].map(split);
    relay(from_first, there, to_second);
    relay(from_second, back, to_first);
    [first, second]
}

fn relay(mut from: ReadHalf<DuplexStream>, ways: Vec<Rc<Way>>, mut to: WriteHalf<DuplexStream>) {
    let (sent, mut arriving) = mpsc::channel(SOCKET_BYTES / 1024);
    spawn_local(async move {
        loop {
            let bytes = poll_fn(|cx| {
                let mut room = [MaybeUninit::uninit(); BYTES_AT_A_TIME];
                let mut read = ReadBuf::uninit(&mut room);
                Pin::new(&mut from).poll_read(cx, &mut read).map(|_| read.filled().to_vec())
            })
            .await;
            for way in &ways {
                way.carry(bytes.len() as u64).await;
            }
            let arrives = Instant::now() + ways.iter().map(|way| way.delay.get()).sum();
            if bytes.is_empty() || sent.send((arrives, bytes)).await.is_err() {
                return;
            }
        }
    });
    spawn_local(async move {
        while let Some((arrives, bytes)) = arriving.recv().await {
            if arrives > Instant::now() {
                sleep_until(arrives).await;
            }
            to.write_all(&bytes).await?;
        }
        to.shutdown().await
    });
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[test]
    fn two_pipes_share_a_narrow_way_and_lose_nothing_in_a_cut() {
        let took = crate::run(0, async || {
            let (way, began) = (Rc::<Way>::default(), Instant::now());
            way.rate.set(Some(1e6));
            way.delay.set(Duration::from_millis(30));
            way.cut(true);
            let ends = [1, 2].map(|byte| {
                let [mut near, mut far] = pipe(vec![way.clone()], Vec::new());
                spawn_local(async move { near.write_all(&vec![byte; 1_000_000]).await });
                spawn_local(async move {
                    let mut received = Vec::new();
                    far.read_to_end(&mut received).await.unwrap();
                    assert!(received == vec![byte; 1_000_000]);
                    began.elapsed().as_millis()
                })
            });
            tokio::time::sleep(Duration::from_secs(5)).await;
            way.cut(false);
            let [first, second] = ends;
            [first.await.unwrap(), second.await.unwrap()]
        });
        assert!(took.iter().all(|millis| (7000..7035).contains(millis)), "{took:?}");
    }
}
