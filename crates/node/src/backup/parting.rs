//! A *parting*: a node keeps a replica that has moved away until the backup has its entries, and saves them itself if need be.
//!
//! The successor gets only states. So beside lost disks and other moves, the old copy can have the only log that reaches back to the
//! backup's tips. It can pass no barrier, so what it saves moves no time on. The next round goes on from there.

use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use parking_lot::Mutex;
use quorate_backup::{Chain, Result, Saving, Settings, Tally, TallyFile};
use quorate_cluster::{ClusterMap, SYSTEM_GROUP};
use quorate_protocol::{Digest, GroupId, Holder, ReplicaState, Shard, Slot};
use quorate_storage::{Reach, View};
use rustc_hash::FxHashMap;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::round::{GROUP_TIMEOUT, GROUPS_AT_ONCE, confirmed_view, differing_groups};
use super::{Answer, Backups};
use crate::{Node, Service};

/// A backup that does not get on must not keep the disk full.
const MAX_PARTING: Duration = Duration::from_secs(600);
/// A healthy backup has passed the move by then, from the other regions' logs. That spares two nodes the loading of the chain.
const AWAIT_ROUNDS_FOR: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// A node's partings. The mover asks for them, and [`Backups`] carries them out.
#[derive(Default)]
pub struct Partings {
    pub(super) backups: OnceLock<Weak<Backups>>,
    /// Each with the successor, since a shard may come back and leave again.
    begun: Mutex<FxHashMap<Shard, Parting>>,
}

struct Parting {
    successor: Option<Holder>,
    task: JoinHandle<()>,
}

impl Partings {
    /// Whether the backup can do without this node's copy of a shard.
    pub fn has_ended(&self, map: &ClusterMap, shard: Shard, successor: &ReplicaState) -> bool {
        !map.sections.contains_key(Settings::SECTION)
            || self
                .begun
                .lock()
                .get(&shard)
                .is_some_and(|it| it.successor == successor.occupant && it.task.is_finished())
    }

    /// Begins a parting, unless it has begun, or the node is still starting.
    pub fn begin(&self, shard: Shard, successor: &ReplicaState) {
        let (mut begun, successor) = (self.begun.lock(), successor.occupant);
        if begun.get(&shard).is_none_or(|it| it.successor != successor)
            && let Some(backups) = self.backups.get().and_then(Weak::upgrade)
        {
            let task = tokio::spawn(async move { _ = timeout(MAX_PARTING, backups.part_with(shard)).await });
            begun.insert(shard, Parting { successor, task });
        }
    }
}

fn tip_of(view: &View) -> (Slot, Digest) {
    (view.head().applied, view.milestone().digest)
}

impl Backups {
    /// Says which of some states this holder can confirm. The old copy has not heard so of its last slots.
    pub(super) async fn answer_parting(self: Arc<Self>, question: Bytes) -> Bytes {
        let (node, deadline) = (&self.node, Instant::now() + GROUP_TIMEOUT);
        let confirms = async |(group, tip)| {
            let view = confirmed_view(node, group, false, deadline).await;
            view.is_some_and(|view| {
                tip_of(&view) == tip || node.store().entries_towards(&view, tip, 0).is_some()
            })
        };
        let tips: Vec<(GroupId, (Slot, Digest))> = postcard::from_bytes(&question).unwrap_or_default();
        let confirmed = join_all(tips.into_iter().map(confirms)).await;
        postcard::to_stdvec(&confirmed).expect("an answer is plain data").into()
    }

    async fn part_with(&self, shard: Shard) {
        let (began, left) = (Instant::now(), self.node.stamp());
        while let Ok(Some(settings)) = Settings::find(&self.node.map().sections) {
            match self.recent_tally(&settings).await {
                Ok(tally) if tally.saved_until() > left => return,
                Ok(tally) if tally.trouble.is_none() && began.elapsed() < AWAIT_ROUNDS_FOR => {}
                Ok(_) if self.save_leftover(&settings, shard).await == Ok(true) => return,
                _ => {}
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// All of a node's partings share one reading.
    async fn recent_tally(&self, settings: &Settings) -> Answer<Tally> {
        let mut recent = self.recent_tally.lock().await;
        if let Some((_, tally)) = recent.as_ref().filter(|(read, _)| read.elapsed() < LOOK_EVERY) {
            return tally.clone();
        }
        let tally = self.read_tally(settings, TallyFile::Latest).await;
        recent.insert((Instant::now(), tally)).1.clone()
    }

    /// Returns whether the backup now has every slot that this node has.
    async fn save_leftover(&self, settings: &Settings, shard: Shard) -> Answer<bool> {
        let (node, _thread) = (self.node.clone(), self.round_threads.acquire().await);
        self.with_backup(settings, move |backup, _| {
            save_entries(&node, Chain::load(backup, shard, 0)?, shard)
        })
        .await
    }
}

fn save_entries(node: &Node, mut chain: Chain, shard: Shard) -> Result<bool> {
    if chain.damage().is_some() {
        return Ok(false);
    }
    let mut groups = Vec::from_iter(differing_groups(node, &chain, shard)?);
    groups.retain(|&group| group != SYSTEM_GROUP && !node.store().is_stopped(group));
    groups.sort_unstable();
    let (mut draft, mut left_out) = (chain.draft(0, 0)?, 0);
    for groups in groups.chunks(GROUPS_AT_ONCE) {
        let views = groups.iter().filter_map(|&group| node.store().view(group, Reach::Disk).ok());
        let views =
            Vec::from_iter(views.filter(|view| view.head().applied > draft.chain().last_slot(view.group())));
        left_out += views.len();
        for view in those_confirmed(node, shard, views) {
            let how = Saving { may_leave_gap: false, is_swept: false };
            left_out -= usize::from(draft.save(node.store(), &view, how)?);
        }
    }
    draft.finish(false, 0).map(|()| left_out == 0)
}

fn those_confirmed(node: &Node, shard: Shard, views: Vec<View>) -> Vec<View> {
    let (mut confirmed, others): (Vec<_>, Vec<_>) =
        views.into_iter().partition(|view| node.store().is_confirmed(view).unwrap_or(false));
    if !others.is_empty() && node.membership().versions().cluster >= 13 {
        let tips = Vec::from_iter(others.iter().map(|view| (view.group(), tip_of(view))));
        let question = Bytes::from(postcard::to_stdvec(&tips).expect("a question is plain data"));
        let ask = async |holder| {
            let reply = node
                .call(holder, Service::Parting, question.clone(), Instant::now() + 2 * GROUP_TIMEOUT)
                .await;
            reply.ok().and_then(|reply| postcard::from_bytes::<Vec<bool>>(&reply).ok()).unwrap_or_default()
        };
        let answers = node.control().block_on(join_all(node.map().holders(shard).into_iter().map(ask)));
        let is_confirmed = |place| answers.iter().any(|answer| answer.get(place) == Some(&true));
        confirmed.extend(
            (0..).zip(others).filter(|&(place, _): &(usize, _)| is_confirmed(place)).map(|(_, view)| view),
        );
    }
    confirmed
}
