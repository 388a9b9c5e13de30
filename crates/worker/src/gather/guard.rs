//! Queries without an ancestor, and transactions over several groups.
//!
//! Every current query waits for the intents that write its kind. A transaction's query also leaves a *guard* at each node, which
//! keeps the query's snapshot, and so notices every group in which the kind changes. A check passes a barrier, and then looks at just those
//! groups and at the intents. Running the query again would not do: it could miss an entity that moves from one group to another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use futures_util::future::join_all;
use quorate_entity::global::{Bearing, Cutoff, GlobalQuery};
use quorate_entity::{Heed, Holder, Intent};
use quorate_protocol::{GroupId, Shard, Slot};
use quorate_storage::{Error, Reach, Store, View};
use quorate_txn::spanning::Checked;

use super::current::Knowledge;
use super::search::Ending;
use super::sessions::Session;
use crate::{AttemptError, Worker};

/// What a session that is kept for a transaction has beside its snapshot.
pub struct Guard {
    pub query: Arc<GlobalQuery>,
    /// The transaction's commit must have a higher version than this, or a `read_time` could show it without what it has read.
    pub version: u64,
    /// A check has passed over a change of the kind. Until then, the snapshot also answers the transaction's other queries of it.
    pub is_touched: AtomicBool,
}

/// What some changes mean for a guard's query.
#[derive(Default)]
struct Sifted {
    /// The groups whose changes are not harmless.
    bearing: BTreeMap<GroupId, Bearing>,
    /// The states on which that rests: each group that has been looked at, with its last slot.
    examined: Vec<(GroupId, Slot)>,
}

impl super::Gatherer {
    /// The session of a guard, if its snapshot shows this query's kind as it was when its transaction last checked.
    pub(super) fn untouched(&self, number: u64, query: &GlobalQuery) -> Option<Arc<Session>> {
        let fits =
            |guard: &Arc<Guard>| guard.query.scope() == query.scope() && !guard.is_touched.load(SeqCst);
        self.guards.get(number).filter(|session| session.guard.as_ref().is_some_and(fits))
    }
}

impl Worker {
    /// The intents in these shards that write the query's kind, as this node has them now, but for those that commit after `time`.
    pub(super) async fn intents_for(
        &self,
        query: &GlobalQuery,
        shards: &BTreeMap<Shard, u32>,
        heed: Heed,
        time: Option<u64>,
    ) -> Result<Vec<(GroupId, Holder)>, AttemptError> {
        let (options, footprint, mut found) = (self.options(), query.footprint(), Vec::new());
        for partition in (0..options.partitions).map(quorate_protocol::Partition) {
            for group in self.shared.store.unfinished_groups(partition) {
                if shards.contains_key(&group.shard(options.protocol.shards))
                    && let Some(intent) = self.intent_within(group, query.realm()).await?
                    && intent.holder.tenant == query.tenant()
                    && intent.holds_up(&footprint, heed)
                    && time.is_none_or(|time| intent.may_commit_by(time))
                {
                    found.push((group, intent.holder));
                }
            }
        }
        Ok(found)
    }

    /// Waits for some intents, and returns those that are left.
    pub(super) async fn outwait_all(
        &self,
        intents: Vec<(GroupId, Holder)>,
        heed: Heed,
    ) -> Vec<(GroupId, Holder)> {
        let waits =
            join_all(intents.iter().map(|&(group, holder)| self.await_release(group, holder, heed))).await;
        intents.into_iter().zip(waits).filter_map(|(intent, wait)| wait.is_err().then_some(intent)).collect()
    }

    /// Tells whether the answer to a transaction's query has stayed the same in the shards of the guard with this number.
    /// It first closes the time that it is `closing`. It fails with [`AttemptError::SnapshotLost`] if this node has not kept enough to tell.
    pub async fn check_guard(
        &self,
        number: u64,
        heed: Heed,
        cutoff: &Cutoff,
        closing: Option<u64>,
        deadline: Instant,
    ) -> Result<Checked, AttemptError> {
        self.check_in_service()?;
        let session = self.shared.gatherer.guards.get(number).ok_or(AttemptError::SnapshotLost)?;
        let guard = session.guard.clone().ok_or(AttemptError::SnapshotLost)?;
        let query = Arc::new(guard.query.up_to(cutoff));
        let shards = Vec::from_iter(session.shards.keys().copied());
        let held =
            self.hold_all(&shards, false).await.ok().filter(|it| super::deletions(it) == session.shards);
        let held = held.ok_or(AttemptError::Elsewhere)?;
        if let Some(time) = closing {
            self.close_all(&held, time).await.map_err(|_| AttemptError::Elsewhere)?;
        }
        self.make_all_current(&held, &query, Knowledge::Barrier)
            .await
            .map_err(|_| AttemptError::Elsewhere)?;

        let mut intents = self.intents_for(&query, &session.shards, heed, None).await?;
        let (holders, asked) = (BTreeMap::from_iter(intents.clone()), query.clone());
        let locked = self.sift(&guard, holders.keys().copied().collect(), deadline, move |_, view, _| {
            let intent = Intent::of(view)?.filter(|intent| intent.holder == holders[&view.group()]);
            intent.map(|it| asked.bearing_of_intent(view.group(), view, &it)).transpose()
        });
        let locked = locked.await?;
        intents.retain(|(group, _)| locked.bearing.contains_key(group));
        if let Some(&(group, holder)) = self.outwait_all(intents, heed).await.first() {
            return Ok(Checked::Blocked(group, holder));
        }

        // An intent that has committed meanwhile is among these.
        let mut changed = session.watch.changed().ok_or(AttemptError::SnapshotLost)?;
        changed.retain(|it| session.shards.contains_key(&it.shard(self.options().protocol.shards)));
        let written = self.sift(&guard, changed, deadline, move |store, present, is_over| {
            bearing_since(&session, &query, store, present, is_over)
        });
        let written = written.await?;
        if written.bearing.values().any(|&it| it == Bearing::Conflicting) {
            return Ok(Checked::Changed);
        }
        written.bearing.is_empty().then_some(()).ok_or(AttemptError::SnapshotLost)?;
        let examined = [locked.examined, written.examined].concat();
        self.confirm_in_all(held, &examined).await.map_err(|_| AttemptError::Elsewhere)?;
        Ok(Checked::query_holds(guard.version))
    }

    /// Has `examine` tell from the present state of each of these groups how its change bears on a guard's query. It returns
    /// `None` if there turns out to be no change of the query's kind.
    async fn sift(
        &self,
        guard: &Arc<Guard>,
        groups: Vec<GroupId>,
        deadline: Instant,
        examine: impl Fn(&Store, &View, &dyn Fn() -> bool) -> Result<Option<Bearing>, Error>
        + Send
        + Sync
        + 'static,
    ) -> Result<Sifted, AttemptError> {
        if groups.is_empty() {
            return Ok(Sifted::default());
        }
        let (store, guard) = (self.shared.store.clone(), guard.clone());
        let sifting = self.read_in_background(guard.query.tenant(), deadline, move |is_over| {
            let mut sifted = Sifted::default();
            for &group in &groups {
                let ending = &Ending::of(group);
                let own = store.view(group, Reach::Disk).and_then(|view| {
                    let is_foreign =
                        guard.query.rules_out(&view, group)? || store.is_foreign(group, guard.query.realm());
                    Ok((!is_foreign).then_some(view))
                });
                // Another project's group must neither abort the transaction nor hold it up.
                if let Some(Some(view)) =
                    store.unless_foreign(group, guard.query.realm(), own).map_err(ending)?
                    && let Some(bearing) = examine(&store, &view, is_over).map_err(ending)?
                {
                    guard.is_touched.store(true, SeqCst);
                    sifted.bearing.extend((bearing != Bearing::Harmless).then_some((group, bearing)));
                    sifted.examined.push((group, view.head().applied));
                }
                if is_over() {
                    return Err(Ending::Abandoned);
                }
            }
            Ok(sifted)
        });
        match sifting.await? {
            Err(Ending::Failed(error)) => self.or_fail(Err(error)),
            sifted => sifted.map_err(|_| AttemptError::Elsewhere),
        }
    }
}

/// The bearing of all commits by which a group has come from a session's snapshot to its `present` state, unless it is another project's.
fn bearing_since(
    session: &Session,
    query: &GlobalQuery,
    store: &Store,
    present: &View,
    is_over: &dyn Fn() -> bool,
) -> Result<Option<Bearing>, Error> {
    let group = present.group();
    // A copy that has been replaced in the same slot has no record of what that has changed.
    let is_earlier = |earlier: &View| earlier.head().applied < present.head().applied;
    let Some(earlier) = session.watch.earlier_state(group, Reach::Disk)?.filter(is_earlier) else {
        return Ok(Some(Bearing::Unknown));
    };
    if query.rules_out(&earlier, group)? {
        return Ok(None);
    }
    let bearing =
        query.bearing_since(group, (&earlier, earlier.head().applied), present, |last, observer| {
            store.retrace([&earlier, present], last, is_over, observer)
        });
    bearing.map(Some)
}
