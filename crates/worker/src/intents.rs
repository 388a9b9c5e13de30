//! Current reads that find the intent of a transaction over several groups.
//!
//! That transaction may have committed in its primary, and been acknowledged. So the read waits until the intent is gone. It ignores
//! any later one, whose Lock was not chosen when the read began.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use quorate_entity::{Backlog, Heed, Holder, Intent, Record};
use quorate_protocol::{Footprint, GroupId};
use quorate_route::WAIT_FOR_INTENT;
use quorate_storage::{Error, Reach, View};
use rustc_hash::FxHashMap;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::{AttemptError, Worker};

const LOOK_EVERY: Duration = Duration::from_millis(2);
/// So many of a partition's groups are looked at in one round. A node that is being refilled lists all its large ones.
const GROUPS_AT_ONCE: usize = 2048;

/// The reads that wait for each group's intent. Only the first of them keeps looking.
#[derive(Default)]
pub(crate) struct Lines(RefCell<FxHashMap<GroupId, Weak<Mutex<()>>>>);

impl Lines {
    fn of(&self, group: GroupId) -> Rc<Mutex<()>> {
        let mut lines = self.0.borrow_mut();
        if lines.len() == lines.capacity() {
            lines.retain(|_, line| line.strong_count() > 0);
        }
        let line = lines.get(&group).and_then(Weak::upgrade).unwrap_or_default();
        lines.insert(group, Rc::downgrade(&line));
        line
    }
}

/// A transaction that one of this node's groups is not finished with.
pub struct Debt {
    /// That group.
    pub group: GroupId,
    /// The transaction.
    pub holder: Holder,
    /// Its other participants, if the group is its primary and there are any.
    pub others: Option<Vec<GroupId>>,
}

/// All that some groups are not finished with.
#[derive(Default)]
pub struct Debts {
    /// Transactions over several groups.
    pub transactions: Vec<Debt>,
    /// Outboxes that are not empty.
    pub outboxes: Vec<(GroupId, Backlog)>,
}

impl Worker {
    /// Waits for the intent in a view, if that holds up a read of these things. Returns whether it has, so that the view is outdated.
    pub(crate) async fn outwait(
        &self,
        view: &View,
        reads: &Footprint,
        heed: Heed,
    ) -> Result<bool, AttemptError> {
        let (group, view) = (view.group(), view.clone());
        let intent = self.find_intent(move |reach| Ok(view.reaching(reach))).await?;
        let Some(Intent { holder, .. }) = intent.filter(|it| it.holds_up(reads, heed)) else {
            return Ok(false);
        };
        self.await_release(group, holder, heed).await.map(|()| true)
    }

    /// Waits until this node's copy of a group no longer has that transaction's intent.
    pub(crate) async fn await_release(
        &self,
        group: GroupId,
        holder: Holder,
        heed: Heed,
    ) -> Result<(), AttemptError> {
        if let Heed::Report(_) = heed {
            return Err(AttemptError::Locked(holder));
        }
        let line = self.lines.of(group);
        let release = async {
            let _first = line.lock().await;
            while self.present_intent(group).await?.is_some_and(|intent| intent.holder == holder) {
                sleep(LOOK_EVERY).await;
            }
            Ok(())
        };
        timeout(WAIT_FOR_INTENT, release).await.unwrap_or(Err(AttemptError::Locked(holder)))
    }

    pub(crate) async fn present_intent(&self, group: GroupId) -> Result<Option<Intent>, AttemptError> {
        let store = self.shared.store.clone();
        self.find_intent(move |reach| store.view(group, reach)).await
    }

    async fn find_intent(
        &self,
        view: impl Fn(Reach) -> Result<View, Error> + Send + 'static,
    ) -> Result<Option<Intent>, AttemptError> {
        let find = move |reach| Intent::of(&view(reach)?);
        self.or_fail(match find(Reach::Memory) {
            Err(Error::WouldBlock) => self.shared.pools.reads.run(move || find(Reach::Disk)).await,
            found => found,
        })
    }

    /// What this worker's groups are not finished with. Their copies may be stale or unconfirmed, so this only says what to ask about.
    pub async fn debts(&self) -> Debts {
        let store = self.shared.store.clone();
        let mut groups = Vec::new();
        for partition in self.usual_partitions() {
            let mut listed = store.unfinished_groups(partition);
            // Groups that cannot be finished must not keep the others from being looked at.
            let first = rand::random_range(0..=listed.len());
            listed.rotate_left(first);
            groups.extend(listed.into_iter().take(GROUPS_AT_ONCE));
        }
        if groups.is_empty() {
            return Debts::default();
        }
        let add = move |all: &mut Debts, group| {
            let view = store.view_if_unfinished(group).ok()??;
            let records = Record::all(&view).ok()?.into_iter();
            let mut debts =
                Vec::from_iter(records.map(|it| Debt { group, holder: it.holder, others: Some(it.others) }));
            let intent =
                Intent::of(&view).ok()?.filter(|it| debts.iter().all(|debt| debt.holder != it.holder));
            debts.extend(intent.map(|Intent { holder, .. }| Debt { group, holder, others: None }));
            all.transactions.extend(debts);
            all.outboxes.extend(Backlog::of(&view).ok()?.map(|backlog| (group, backlog)));
            Some(())
        };
        let gather = move || {
            let mut all = Debts::default();
            groups.into_iter().for_each(|group| _ = add(&mut all, group));
            all
        };
        self.shared.pools.bulk.run(gather).await
    }
}
