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
use quorate_admission::{Class, Request};
use quorate_entity::global::{Cutoff, GlobalQuery};
use quorate_entity::{Heed, Holder, Intent};
use quorate_protocol::{GroupId, Shard, Slot};
use quorate_storage::{Error, Reach, Store, View};
use quorate_txn::spanning::Checked;

use super::sessions::Session;
use crate::{AttemptError, Worker};

/// A check that looks at more groups than this is a long read.
const FEW_GROUPS: usize = 256;

/// What a session that is kept for a transaction has beside its snapshot.
pub struct Guard {
    pub query: Arc<GlobalQuery>,
    /// A check has passed over a change of the kind. Until then, the snapshot also answers the transaction's other queries of it.
    pub is_touched: AtomicBool,
}

/// The groups that have been looked at, each with its last slot.
type Examined = Vec<(GroupId, Slot)>;

impl super::Gatherer {
    /// The session of a guard, if its snapshot shows this query's kind as it was when its transaction last checked.
    pub(super) fn untouched(&self, number: u64, query: &GlobalQuery) -> Option<Arc<Session>> {
        let fits =
            |guard: &Arc<Guard>| guard.query.scope() == query.scope() && !guard.is_touched.load(SeqCst);
        self.guards.get(number).filter(|session| session.guard.as_ref().is_some_and(fits))
    }
}

impl Worker {
    /// The intents in these shards that write the query's kind, as this node has them now.
    pub(super) async fn intents_for(
        &self,
        query: &GlobalQuery,
        shards: &BTreeMap<Shard, u32>,
        heed: Heed,
    ) -> Result<Vec<(GroupId, Holder)>, AttemptError> {
        let (options, footprint, mut found) = (self.options(), query.footprint(), Vec::new());
        for partition in (0..options.partitions).map(quorate_protocol::Partition) {
            for group in self.shared.store.unfinished_groups(partition) {
                if shards.contains_key(&group.shard(options.protocol.shards))
                    && let Some(intent) = self.present_intent(group).await?
                    && intent.holder.tenant == query.tenant()
                    && intent.holds_up(&footprint, heed)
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
    pub async fn check_guard(
        &self,
        number: u64,
        heed: Heed,
        cutoff: &Cutoff,
        deadline: Instant,
    ) -> Result<Checked, AttemptError> {
        self.check_in_service()?;
        let session = self.shared.gatherer.guards.get(number);
        let Some((guard, session)) = session.and_then(|it| Some((it.guard.clone()?, it))) else {
            return Ok(Checked::Changed);
        };
        let query = &Arc::new(guard.query.up_to(cutoff));
        let shards = Vec::from_iter(session.shards.keys().copied());
        let Ok(held) = self.hold_all(&shards, false).await else { return Ok(Checked::Changed) };
        if super::deletions(&held) != session.shards
            || self.make_all_current(&held, query, false).await.is_err()
        {
            return Ok(Checked::Changed);
        }
        let intents = self.intents_for(query, &session.shards, heed).await?;
        let (bearing, mut examined) = self
            .sift(&guard, query, intents, deadline, |store, query, &(group, holder)| {
                let view = store.view(group, Reach::Disk)?;
                let intent = Intent::of(&view)?.filter(|intent| intent.holder == holder);
                Ok((
                    intent.map_or(Ok(false), |it| query.may_change(group, &view, &it))?,
                    group,
                    view.head().applied,
                ))
            })
            .await?;
        if let Some(&(group, holder)) = self.outwait_all(bearing, heed).await.first() {
            return Ok(Checked::Blocked(group, holder));
        }
        // An intent that has committed meanwhile is among these.
        let Some(mut changed) = session.watch.changed() else { return Ok(Checked::Changed) };
        changed.retain(|it| session.shards.contains_key(&it.shard(self.options().protocol.shards)));
        let (bearing, more) = self
            .sift(&guard, query, changed, deadline, move |store, query, &group| {
                let (earlier, present) =
                    (session.watch.earlier_state(group, Reach::Disk)?, store.view(group, Reach::Disk)?);
                let slot = present.head().applied;
                // A copy that has been replaced in the same slot has no record of what that has changed.
                let earlier = earlier.filter(|earlier| earlier.head().applied < slot);
                let compare = |it: View| query.may_have_changed(group, (&it, it.head().applied), &present);
                Ok((earlier.map_or(Ok(true), compare)?, group, slot))
            })
            .await?;
        examined.extend(more);
        let holds = bearing.is_empty() && self.confirm_in_all(held, &examined).await.is_ok();
        Ok(if holds { Checked::QUERY_HOLDS } else { Checked::Changed })
    }

    /// Returns those of some changes that bear on `query`, which is a guard's up to its cutoff. `examine` says whether one does, and by which state of which group.
    async fn sift<T: Send + 'static>(
        &self,
        guard: &Arc<Guard>,
        query: &Arc<GlobalQuery>,
        changes: Vec<T>,
        deadline: Instant,
        examine: impl Fn(&Store, &GlobalQuery, &T) -> Result<(bool, GroupId, Slot), Error> + Send + 'static,
    ) -> Result<(Vec<T>, Examined), AttemptError> {
        if changes.is_empty() {
            return Ok(Default::default());
        }
        let class = if changes.len() > FEW_GROUPS { Class::LongRead } else { Class::MediumRead };
        let (store, guard, query) = (self.shared.store.clone(), guard.clone(), query.clone());
        let asked = Request::new(class, query.tenant()).by(deadline);
        let sifting = self.run_in_background(asked, move |is_abandoned| {
            let (mut bearing, mut examined) = (Vec::new(), Vec::new());
            for change in changes {
                if is_abandoned() {
                    return Ok((vec![change], examined));
                }
                let (bears, group, slot) = examine(&store, &query, &change)?;
                // Another project's group must neither abort the transaction nor hold it up.
                if !query.rules_out(&store.view(group, Reach::Disk)?, group)? {
                    guard.is_touched.store(true, SeqCst);
                    bearing.extend(bears.then_some(change));
                    examined.push((group, slot));
                }
            }
            Ok((bearing, examined))
        });
        self.or_fail(sifting.await?)
    }
}
