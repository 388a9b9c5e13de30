//! Finishing the transactions over several groups and the deliveries that their homes have left, even if no client waits for their groups.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use prometheus::{IntGaugeVec, register_int_gauge_vec};
use quorate_route::{ROUTE_TIMEOUT, Settler};
use quorate_txn::spanning::{finish, settle};
use quorate_worker::{Debt, Debts};
use tokio::task::spawn_local;

use super::Router;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A debt is left to its home for this long. Each region waits one look longer than the one before, so that one does the work.
const PATIENCE: Duration = Duration::from_secs(4);

static OVERDUE: LazyLock<IntGaugeVec> = LazyLock::new(|| {
    let help = "The locks and records in each worker's groups that transactions over several groups have left for over 4 s.";
    register_int_gauge_vec!("quorate_overdue_locks", help, &["worker"]).expect("the name is used once")
});

static QUEUED: LazyLock<IntGaugeVec> = LazyLock::new(|| {
    let help = "The messages in the outboxes of each worker's groups.";
    register_int_gauge_vec!("quorate_queued_messages", help, &["worker"]).expect("the name is used once")
});

/// When each debt was first seen, and when it is next due.
struct Agenda<K> {
    patience: Duration,
    known: BTreeMap<K, (Instant, Instant)>,
}

impl<K: Ord> Agenda<K> {
    /// Forgets all but these debts, and returns those that are due.
    fn due<T>(&mut self, mut debts: Vec<T>, key: impl Fn(&T) -> K) -> Vec<T> {
        let (now, before) = (Instant::now(), std::mem::take(&mut self.known));
        let later = now + self.patience;
        debts.retain(|debt| {
            let (seen, due) = before.get(&key(debt)).copied().unwrap_or((now, later));
            self.known.insert(key(debt), (seen, if due <= now { later } else { due }));
            due <= now
        });
        debts
    }
}

impl Router {
    pub(super) async fn keep_finishing(self: Rc<Self>) {
        let patience = PATIENCE + LOOK_EVERY * self.replicas().me.region.index() as u32;
        let [overdue, queued] =
            [&OVERDUE, &QUEUED].map(|it| it.with_label_values(&[self.worker().index().to_string()]));
        let mut locks = Agenda { patience, known: BTreeMap::new() };
        let mut senders = Agenda { patience, known: BTreeMap::new() };
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let Debts { transactions, outboxes } = self.worker().debts().await;
            queued.set(outboxes.iter().map(|(_, backlog)| backlog.letters as i64).sum());
            for debt in locks.due(transactions, |debt| (debt.group, debt.holder.txn)) {
                self.finish_later(debt, None);
            }
            for (sender, _) in senders.due(outboxes, |(sender, backlog)| (*sender, backlog.stalled_since)) {
                self.deliver_later(sender, 0);
            }
            overdue.set(locks.known.values().filter(|(seen, _)| seen.elapsed() > PATIENCE).count() as i64);
        }
    }

    /// Settles a transaction in the background, as [`finish`] does. If that fails, its groups' replicas try again.
    pub fn finish_later(self: &Rc<Self>, Debt { group, holder, others }: Debt, known: Option<Option<u64>>) {
        let router = self.clone();
        spawn_local(async move {
            let logs = &Settler(&router.routes, Instant::now() + 2 * ROUTE_TIMEOUT);
            match others {
                Some(others) => finish(logs, holder, &others, known).await,
                None => settle(logs, holder, group).await,
            }
        });
    }
}
