//! Finishing the transactions over several groups that their homes have left, even if no client waits for their groups.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use prometheus::{IntGaugeVec, register_int_gauge_vec};
use quorate_route::{ROUTE_TIMEOUT, Settler};
use quorate_txn::spanning::{finish, settle};
use quorate_worker::Debt;
use tokio::task::spawn_local;

use super::Router;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A transaction is left to its home for this long. Each region waits one look longer than the one before, so that one does the work.
const PATIENCE: Duration = Duration::from_secs(4);

static OVERDUE: LazyLock<IntGaugeVec> = LazyLock::new(|| {
    let help = "The locks and records in each worker's groups that transactions over several groups have left for over 4 s.";
    register_int_gauge_vec!("quorate_overdue_locks", help, &["worker"]).expect("the name is used once")
});

impl Router {
    pub(super) async fn keep_finishing(self: Rc<Self>) {
        let patience = PATIENCE + LOOK_EVERY * self.replicas().me.region.index() as u32;
        let overdue = OVERDUE.with_label_values(&[self.worker().index().to_string()]);
        // When each debt was first seen, and when it is next due.
        let mut known = BTreeMap::new();
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let (debts, now, before) =
                (self.worker().debts().await, Instant::now(), std::mem::take(&mut known));
            for debt in debts {
                let key = (debt.group, debt.holder.txn);
                let (seen, mut due) = before.get(&key).copied().unwrap_or((now, now + patience));
                if due <= now {
                    due = now + patience;
                    self.finish_later(debt, None);
                }
                known.insert(key, (seen, due));
            }
            overdue.set(known.values().filter(|(seen, _)| *seen + PATIENCE < now).count() as i64);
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
