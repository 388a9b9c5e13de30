//! Finishing the transactions over several groups and the deliveries that their homes have left, even if no client waits for their groups.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use prometheus::{IntGaugeVec, register_int_gauge_vec};
use quorate_protocol::GroupId;
use quorate_route::{ROUTE_TIMEOUT, Settler};
use quorate_turn::chores;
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
    /// The debts that this pass through the groups has found so far, and the others of the last pass.
    found: BTreeMap<K, (Instant, Instant)>,
    earlier: BTreeMap<K, (Instant, Instant)>,
}

impl<K: Ord> Agenda<K> {
    fn new(patience: Duration) -> Agenda<K> {
        Agenda { patience, found: BTreeMap::new(), earlier: BTreeMap::new() }
    }

    /// Takes note of a debt, and says whether it is due.
    fn is_due(&mut self, debt: K) -> bool {
        let now = Instant::now();
        let later = now + self.patience;
        let (seen, due) = self.earlier.remove(&debt).unwrap_or((now, later));
        self.found.insert(debt, (seen, if due <= now { later } else { due }));
        due <= now
    }

    /// Forgets the debts that a whole pass has not found. Returns how many of the others are overdue.
    fn end_pass(&mut self) -> usize {
        self.earlier = std::mem::take(&mut self.found);
        self.earlier.values().filter(|(seen, _)| seen.elapsed() > PATIENCE).count()
    }
}

impl<T> Agenda<(GroupId, T)> {
    /// Fails if the last pass has found debts that the replicas should have ended by now. Any region may end one, so this
    /// goes by what is left, and not by this node's own attempts.
    fn check_progress(&self) -> Result<(), String> {
        let mut stuck = self.earlier.iter().filter(|(_, (seen, _))| seen.elapsed() > 2 * PATIENCE);
        stuck.next().map_or(Ok(()), |((group, _), _)| {
            Err(format!("group {group} and {} more make no progress", stuck.count()))
        })
    }
}

impl Router {
    pub(super) async fn keep_finishing(self: Rc<Self>) {
        let patience = PATIENCE + LOOK_EVERY * self.replicas().me.region.index() as u32;
        let [overdue, queued] =
            [&OVERDUE, &QUEUED].map(|it| it.with_label_values(&[self.worker().index().to_string()]));
        let (mut locks, mut senders) = (Agenda::new(patience), Agenda::new(patience));
        loop {
            let mut letters = 0;
            for round in self.worker().debtors() {
                for (group, debts) in self.worker().debts(round).await {
                    // The store reports a copy that it cannot read, and the other regions finish that group.
                    let Debts { transactions, outbox } = debts.unwrap_or_default();
                    for debt in transactions.into_iter().filter(|it| locks.is_due((group, it.holder.txn))) {
                        self.finish_later(debt, None);
                    }
                    letters += outbox.map_or(0, |it| it.letters);
                    if outbox.is_some_and(|it| senders.is_due((group, it.stalled_since))) {
                        self.deliver_later(group, 0);
                    }
                }
                tokio::time::sleep(LOOK_EVERY).await;
            }
            senders.end_pass();
            overdue.set(locks.end_pass() as i64);
            queued.set(letters as i64);
            let worker = self.worker().index();
            chores::note(&format!("delivering messages at worker {worker}"), senders.check_progress());
            chores::note(&format!("finishing transactions at worker {worker}"), locks.check_progress());
        }
    }

    /// Settles a transaction in the background, as [`finish`] does. If that fails, its groups' replicas try again.
    pub fn finish_later(self: &Rc<Self>, Debt { group, holder, others }: Debt, known: Option<Option<u64>>) {
        let router = self.clone();
        spawn_local(async move {
            let logs = &Settler(&router.routes, Instant::now() + 2 * ROUTE_TIMEOUT);
            let ending = match others {
                Some(others) => finish(logs, holder, &others, known).await,
                None => settle(logs, holder, group).await,
            };
            ending.inspect_err(|error| tracing::debug!(%error, %group, "a transaction could not be finished"))
        });
    }
}
