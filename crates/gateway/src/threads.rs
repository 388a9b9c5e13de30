//! A gateway's event loops. It has one until that is nearly full, since calls on one thread share packets.
//!
//! Each thread has its own connections and its own links to the nodes. A full one asks a busy connection to end, and its
//! client's next connection goes to the first thread that has room.

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_port::Accepted;
use quorate_turn::batch_window;
use quorate_turn::cpu::thread_time;
use tokio::runtime::{Builder, LocalOptions, LocalRuntime};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::port::Gateway;

pub const MEASURE_EVERY: Duration = Duration::from_millis(250);
/// A thread that is busy for more than this share of the time gets no new connections. If all are, another starts.
const HAS_ROOM: f64 = 0.65;
/// One that is busier than this gives connections away.
const IS_FULL: f64 = 0.8;
/// A further thread gets connections once it has been in touch with the nodes for this long. Reads need its stamps.
const WARMS_UP_IN: Duration = Duration::from_secs(1);

pub struct Threads {
    all: Mutex<Vec<Thread>>,
    most: usize,
}

struct Thread {
    connections: UnboundedSender<Accepted>,
    /// The share of the time that it works, once it is fit for connections.
    busy: Option<f64>,
}

pub fn event_loop() -> std::io::Result<LocalRuntime> {
    Builder::new_current_thread()
        .on_thread_park(batch_window::rest)
        .on_thread_unpark(batch_window::begin_turn)
        .enable_all()
        .build_local(LocalOptions::default())
}

/// The first thread that has room, or else the least busy.
fn choose(busy: impl Iterator<Item = Option<f64>>) -> (usize, f64) {
    let fit = busy.enumerate().filter_map(|(number, busy)| Some((number, busy?.max(HAS_ROOM))));
    fit.min_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or((0, HAS_ROOM))
}

impl Threads {
    /// Makes this thread the first.
    pub fn begin(gateway: Rc<Gateway>) -> Arc<Threads> {
        let (connections, arriving) = unbounded_channel();
        let most = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = Arc::new(Threads { all: vec![Thread { connections, busy: None }].into(), most });
        spawn_local(threads.clone().serve(0, gateway, arriving));
        threads
    }

    pub fn hand_over(&self, accepted: Accepted) {
        let all = self.all.lock();
        _ = all[choose(all.iter().map(|it| it.busy)).0].connections.send(accepted);
    }

    async fn serve(
        self: Arc<Self>,
        number: usize,
        gateway: Rc<Gateway>,
        mut arriving: UnboundedReceiver<Accepted>,
    ) {
        spawn_local(quorate_turn::attention::keep_watch());
        spawn_local(quorate_turn::pulse::keep());
        let (mut connections, mut tick) = (JoinSet::new(), interval(MEASURE_EVERY));
        tick.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut last, mut unready, mut busy) = ((Instant::now(), thread_time()), Instant::now(), 0.0);
        loop {
            tokio::select! {
                Some(accepted) = arriving.recv() => drop(connections.spawn_local(accepted.serve(gateway.clone()))),
                Some(_) = connections.join_next() => {}
                _ = tick.tick() => {
                    let (then, worked) = std::mem::replace(&mut last, (Instant::now(), thread_time()));
                    let elapsed = (last.0 - then).max(MEASURE_EVERY);
                    busy = (busy + (last.1 - worked).div_duration_f64(elapsed)) / 2.0;
                    gateway.pace.adjust(&gateway.cluster, elapsed, busy);
                    quorate_port::metrics::flush();
                    if gateway.cluster.readiness().is_err() {
                        unready = last.0;
                    }
                    let is_fit = number == 0 || unready.elapsed() >= WARMS_UP_IN;
                    let is_room_left = self.report(number, is_fit.then_some(busy), &gateway);
                    gateway.must_shed.set(busy > IS_FULL && is_room_left && connections.len() > 1);
                }
            }
        }
    }

    /// Notes how busy a thread is, and returns whether any has room. If none has, it starts one.
    fn report(self: &Arc<Self>, number: usize, busy: Option<f64>, gateway: &Gateway) -> bool {
        let mut all = self.all.lock();
        all[number].busy = busy;
        let is_room_left = choose(all.iter().map(|it| it.busy)).1 <= HAS_ROOM;
        if !is_room_left && all.len() < self.most && all.iter().all(|it| it.busy.is_some()) {
            match self.clone().start(all.len(), gateway) {
                Ok(connections) => all.push(Thread { connections, busy: None }),
                Err(error) => tracing::warn!(%error, "cannot start another thread"),
            }
        }
        is_room_left
    }

    fn start(self: Arc<Self>, number: usize, like: &Gateway) -> std::io::Result<UnboundedSender<Accepted>> {
        let ((connections, arriving), calls, cluster) =
            (unbounded_channel(), like.calls.clone(), like.cluster.for_another_thread());
        let run = move || {
            event_loop()?.block_on(async {
                tracing::info!(threads = number + 1, "the load needs another thread");
                let gateway = Rc::new(Gateway::new(calls, cluster()));
                spawn_local(self.serve(number, gateway.clone(), arriving));
                loop {
                    tracing::warn!("{:#}", gateway.cluster.keep_in_touch().await);
                    sleep(WARMS_UP_IN).await;
                }
            })
        };
        std::thread::Builder::new().name(format!("gateway-{number}")).spawn::<_, std::io::Result<()>>(run)?;
        Ok(connections)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn connections_stay_together_until_their_thread_has_no_room() {
        let choose = |busy: &[Option<f64>]| super::choose(busy.iter().copied()).0;
        assert_eq!(choose(&[Some(0.6), Some(0.0)]), 0);
        assert_eq!(choose(&[Some(0.9), Some(0.5), Some(0.0)]), 1);
        assert_eq!(choose(&[Some(0.9), Some(0.8), None]), 1);
    }
}
