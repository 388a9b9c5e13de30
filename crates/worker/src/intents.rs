//! Current reads that find the intent of a transaction over several groups.
//!
//! That transaction may have committed in its primary, and been acknowledged. So the read waits until the intent is gone. It ignores
//! any later one, whose Lock was not chosen when the read began.

mod debts;

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

pub use debts::{Debt, Debts};
use quorate_entity::global::Realm;
use quorate_entity::{Heed, Holder, Intent};
use quorate_protocol::{Footprint, GroupId};
use quorate_route::WAIT_FOR_INTENT;
use quorate_storage::{Error, Reach, View};
use rustc_hash::FxHashMap;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::{AttemptError, Worker};

const LOOK_EVERY: Duration = Duration::from_millis(2);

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

impl Worker {
    /// Waits for the intent in a view, if that holds up a read of these things. Returns whether it has, so that the view is outdated.
    pub(crate) async fn outwait(
        &self,
        view: &View,
        reads: &Footprint,
        heed: Heed,
    ) -> Result<bool, AttemptError> {
        let (group, intent) = (view.group(), self.intent_in(view).await?);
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
        let _waiting = quorate_trace::wait(quorate_trace::Wait::Lock);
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

    pub(crate) async fn intent_in(&self, view: &View) -> Result<Option<Intent>, AttemptError> {
        let view = view.clone();
        self.find_intent(move |reach| Intent::of(&view.reaching(reach))).await
    }

    pub(crate) async fn present_intent(&self, group: GroupId) -> Result<Option<Intent>, AttemptError> {
        let store = self.shared.store.clone();
        self.find_intent(move |reach| Intent::of(&store.view(group, reach)?)).await
    }

    /// The same, but a damaged group has none if it lies outside the realm.
    pub(crate) async fn intent_within(
        &self,
        group: GroupId,
        realm: Realm,
    ) -> Result<Option<Intent>, AttemptError> {
        let store = self.shared.store.clone();
        self.find_intent(move |reach| {
            let intent = store.view(group, reach).and_then(|view| Intent::of(&view));
            if intent.is_err() && reach == Reach::Memory {
                return Err(Error::WouldBlock);
            }
            Ok(store.unless_foreign(group, realm, intent)?.flatten())
        })
        .await
    }

    async fn find_intent(
        &self,
        find: impl Fn(Reach) -> Result<Option<Intent>, Error> + Send + 'static,
    ) -> Result<Option<Intent>, AttemptError> {
        self.or_fail(match find(Reach::Memory) {
            Err(Error::WouldBlock) => self.shared.pools.reads.run(move || find(Reach::Disk)).await,
            found => found,
        })
    }
}
