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
use quorate_cluster::{Census, ClusterMap, SYSTEM_GROUP};
use quorate_protocol::{Digest, GroupId, Holder, NodeId, ReplicaState, Shard, Slot};
use quorate_storage::{Reach, View};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::keeper::ROUND_TIMEOUT;
use super::round::{GROUP_TIMEOUT, GROUPS_AT_ONCE, confirmed_view, differing_groups};
use super::{Answer, Backups};
use crate::{Node, Service};

/// A healthy backup has passed the move by then, from the other regions' logs. That spares two nodes the loading of the chain.
const AWAIT_ROUNDS_FOR: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A node that gives a shard up meanwhile is in the census as its holder.
const CENSUS_LASTS: Duration = Duration::from_secs(10);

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
            let task = tokio::spawn(async move { backups.part_with(shard).await });
            begun.insert(shard, Parting { successor, task });
        }
    }
}

/// What one node asks another. The answer is a list of truth values.
#[derive(Serialize, Deserialize)]
enum Question {
    /// Which of these states can a holder confirm? The old copy has not heard so of its last slots.
    Confirm(Vec<(GroupId, (Slot, Digest))>),
    /// Has a former holder now saved all that it can?
    Save(Shard),
}

impl Question {
    /// The answer is empty if there is none.
    async fn ask(&self, node: &Node, to: NodeId, patience: Duration) -> Vec<bool> {
        let question = postcard::to_stdvec(self).expect("a question is plain data").into();
        let reply = node.call(to, Service::Parting, question, Instant::now() + patience).await;
        reply.ok().and_then(|reply| postcard::from_bytes(&reply).ok()).unwrap_or_default()
    }
}

fn tip_of(view: &View) -> (Slot, Digest) {
    (view.head().applied, view.milestone().digest)
}

impl Backups {
    pub(super) async fn answer_parting(self: Arc<Self>, question: Bytes) -> Bytes {
        let (node, deadline) = (&self.node, Instant::now() + GROUP_TIMEOUT);
        let confirms = async |(group, tip)| {
            let view = confirmed_view(node, group, false, deadline).await;
            view.is_some_and(|view| {
                tip_of(&view) == tip || node.store().entries_towards(&view, tip, 0).is_some()
            })
        };
        let answer = match (postcard::from_bytes(&question), Settings::find(&node.map().sections)) {
            (Ok(Question::Confirm(tips)), _) => join_all(tips.into_iter().map(confirms)).await,
            (Ok(Question::Save(shard)), Ok(Some(settings))) => {
                vec![self.save_leftover(&settings, shard).await.is_ok()]
            }
            _ => Vec::new(),
        };
        postcard::to_stdvec(&answer).expect("an answer is plain data").into()
    }

    async fn part_with(&self, shard: Shard) {
        let (began, left) = (Instant::now(), self.node.stamp());
        while let Ok(Some(settings)) = Settings::find(&self.node.map().sections) {
            match self.recent_tally(&settings).await {
                Ok(tally) if tally.saved_until() > left => return,
                Ok(tally) if tally.trouble.is_none() && began.elapsed() < AWAIT_ROUNDS_FOR => {}
                Ok(_) if self.save_leftover(&settings, shard).await == Ok(true) => return,
                // A backup that does not get on must not keep the disk full. The copy is of no use to it without the log.
                _ if !self.node.store().keeps_log_for_backup() => return,
                _ => {}
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Has the nodes that still have an old copy of the shard save their entries. Returns whether it is certain that none has more.
    pub(super) async fn gather_leftovers(&self, shard: Shard) -> bool {
        let (census, map) = (self.recent_census().await, self.node.map());
        let former =
            census.replicas(shard).filter(|(node, it)| !it.is_obsolete && !map.holders(shard).contains(node));
        let former = Vec::from_iter(former.map(|(node, _)| node));
        let mut is_certain = map.members().all(|it| map.is_retired(it.id) || census.has_answered(it.id));
        // One's entries may only continue another's.
        for node in former.repeat(former.len()) {
            is_certain &= Question::Save(shard).ask(&self.node, node, ROUND_TIMEOUT).await == [true];
        }
        is_certain
    }

    async fn recent_census(&self) -> Arc<Census> {
        let mut recent = self.recent_census.lock().await;
        if let Some((_, census)) = recent.as_ref().filter(|(taken, _)| taken.elapsed() < CENSUS_LASTS) {
            return census.clone();
        }
        let map = self.node.map();
        let nodes = Vec::from_iter(map.members().map(|it| it.id).filter(|&id| !map.is_retired(id)));
        let census = Arc::new(self.node.membership().census(nodes, LOOK_EVERY).await);
        recent.insert((Instant::now(), census)).1.clone()
    }

    /// All of a node's partings share one reading, and so does the retention of its log.
    pub(super) async fn recent_tally(&self, settings: &Settings) -> Answer<Tally> {
        let mut recent = self.recent_tally.lock().await;
        if let Some((read, id, tally)) = &*recent
            && (read.elapsed() < LOOK_EVERY && *id == settings.id)
        {
            return tally.clone();
        }
        let tally = self.read_tally(settings, TallyFile::Latest).await;
        recent.insert((Instant::now(), settings.id, tally)).2.clone()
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
            left_out -= usize::from(draft.save(node.store(), &view, Saving::ENTRIES)?);
        }
    }
    draft.finish(false, 0).map(|()| left_out == 0)
}

fn those_confirmed(node: &Node, shard: Shard, views: Vec<View>) -> Vec<View> {
    let (mut confirmed, others): (Vec<_>, Vec<_>) =
        views.into_iter().partition(|view| node.store().is_confirmed(view).unwrap_or(false));
    if !others.is_empty() {
        let question = Question::Confirm(others.iter().map(|view| (view.group(), tip_of(view))).collect());
        let ask = |holder| question.ask(node, holder, 2 * GROUP_TIMEOUT);
        let answers = node.control().block_on(join_all(node.map().holders(shard).into_iter().map(ask)));
        let is_confirmed = |place| answers.iter().any(|answer| answer.get(place) == Some(&true));
        confirmed.extend(
            (0..).zip(others).filter(|&(place, _): &(usize, _)| is_confirmed(place)).map(|(_, view)| view),
        );
    }
    confirmed
}
