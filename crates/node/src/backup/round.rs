//! A *round*: one replica brings a shard's increments up to date.
//!
//! The order of its steps is what makes its time true. It reads the clock and the chain, and only then passes a barrier. So
//! the replica knows of every write that was acknowledged by that time, and of every slot that the chain has. It
//! also closes the time before the barrier, so that no slow clock can give a later commit a version up to it.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use quorate_backup::{
    Appended, Chain, Draft, Error, Garbage, KeyFingerprint, Result, Saving, Settings, TallyFile,
};
use quorate_cluster::{ClusterMap, SYSTEM_GROUP};
use quorate_protocol::version::Feature;
use quorate_protocol::{AcceptorState, Disk, GroupId, NodeId, Shard};
use quorate_storage::{Reach, View};
use quorate_worker::{AttemptError, Worker};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::search::{NOT_ALL_SEARCHED, search_logs};
use super::{Answer, Backups, text};
use crate::Node;

const BARRIER_TIMEOUT: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(5);
pub const GROUP_TIMEOUT: Duration = Duration::from_secs(3);
/// A replica with more stale or busy groups than this leaves the round to another.
const MAX_UNSETTLED: usize = 8192;
pub const GROUPS_AT_ONCE: usize = 512;
/// One search is for about this many groups at most.
const MAX_SEARCHED: usize = 16384;
/// The images that one round adds, unless a single group has more.
const SWEEP_STEP_BYTES: usize = 16 << 20;
/// A round waits this long for its turn to take images, and then saves only what has changed.
const MAX_WAIT_FOR_SWEEP: Duration = Duration::from_secs(5);
/// A replica that has not been asked for this long forgets the chain, and stops noting which groups move.
const MAX_IDLE: Duration = Duration::from_secs(60);
/// A file that cannot be read gets this long to come back, since a break leaves a gap.
const AWAIT_FILE_FOR: Duration = Duration::from_secs(20);

/// Asks for a round.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ask {
    pub settings: Settings,
    pub shard: Shard,
    /// The shard's increments have reached this number.
    pub least_end: u64,
    /// They have every write that was acknowledged before this time.
    pub covered: u64,
    /// As in [`Saving::may_leave_gap`]. A break needs it too.
    pub may_leave_gap: bool,
    /// The round closes at least this time, whatever its clock shows.
    pub goal: Appended<u64>,
    /// The backup's end has been set back, so the chain's own time counts only up to `covered`.
    pub is_set_back: Appended<bool>,
    /// Entries that the replica's history lacks are [searched for](super::search).
    pub may_search: Appended<bool>,
    /// That of the settings, whose own encoding has no place for it.
    pub fingerprint: Appended<Option<KeyFingerprint>>,
}

/// How far a shard's increments have got. The fields are those of its [`Chain`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    pub end: u64,
    pub time: u64,
    pub earliest: Option<u64>,
    pub gap_end: u64,
    pub is_sweeping: bool,
    /// Why the round has had to leave out some group.
    pub trouble: Option<String>,
    pub newest: Appended<u64>,
    /// As in [`Dating::firm`](quorate_backup::Dating::firm).
    pub firm: Appended<u64>,
    pub mark: Appended<u64>,
    pub garbage: Appended<Option<Garbage>>,
    /// As in [`Ask`]. The node that asks keeps it.
    #[serde(skip)]
    pub is_set_back: bool,
    /// When the last round that left out nothing was asked for, by the clock of the node that asks.
    #[serde(skip)]
    pub asked: u64,
}

/// What a replica keeps between rounds.
#[derive(Default)]
pub struct Followed {
    /// With the settings that it was loaded under, and the groups that the last round has left out.
    chain: Option<(Settings, Chain, BTreeSet<GroupId>)>,
    asked: Option<Instant>,
    /// What has kept the chain from being loaded, and since when.
    damage: Option<(String, Instant)>,
}

impl Followed {
    fn has_awaited(&mut self, damage: &str) -> bool {
        self.damage.take_if(|(known, _)| known != damage);
        self.damage.get_or_insert_with(|| (damage.into(), Instant::now())).1.elapsed() > AWAIT_FILE_FOR
    }
}

impl Ask {
    pub fn after(known: &Progress, settings: &Settings, shard: Shard, goal: u64) -> Ask {
        Ask {
            settings: settings.clone(),
            shard,
            least_end: known.end,
            covered: known.time,
            may_leave_gap: false,
            goal: Appended(goal),
            is_set_back: Appended(known.is_set_back),
            may_search: Appended(false),
            fingerprint: Appended(settings.fingerprint),
        }
    }

    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a question is plain data").into()
    }

    fn decode(question: &[u8]) -> Answer<Ask> {
        let ask: Ask = postcard::from_bytes(question).map_err(text)?;
        Ok(Ask { settings: Settings { fingerprint: ask.fingerprint.0, ..ask.settings }, ..ask })
    }
}

/// A shard's holders in the order in which they are asked. It is fixed, since each new writer must load the chain.
pub fn writers(map: &ClusterMap, shard: Shard) -> Vec<NodeId> {
    let mut holders = map.holders(shard).to_vec();
    let first = usize::from(shard.0) % holders.len();
    holders.rotate_left(first);
    holders
}

impl Progress {
    pub fn decode(reply: &[u8]) -> Answer<Progress> {
        postcard::from_bytes(reply).map_err(text)?
    }

    fn of(chain: &Chain, trouble: Option<String>) -> Progress {
        Progress {
            end: chain.end(),
            time: chain.time(),
            earliest: chain.earliest(),
            gap_end: chain.gap_end(),
            is_sweeping: chain.sweep().is_some(),
            trouble,
            newest: Appended(chain.newest()),
            mark: Appended(chain.mark()),
            garbage: Appended(chain.garbage()),
            ..Progress::default()
        }
    }
}

impl Backups {
    pub(super) async fn answer(self: Arc<Self>, ask: Bytes) -> Bytes {
        let answer = async {
            let (ask, mut silent) = (Ask::decode(&ask)?, self.silent.subscribe());
            let (id, url, this) = (ask.settings.id, ask.settings.location.url.clone(), self.clone());
            // A round must run to its end, even if nobody waits for it any more.
            let round = async { self.node.control().spawn(async move { this.round(ask).await }).await };
            tokio::select! {
                biased;
                _ = silent.wait_for(|it| *it == Some(id)) => Err(super::silence_of(&url)),
                progress = round => progress.map_err(text)?,
            }
        };
        postcard::to_stdvec(&answer.await).expect("an answer is plain data").into()
    }

    pub(super) fn forget_idle_shards(&self) {
        self.followed.lock().retain(|&shard, followed| {
            let is_old = |it: &Followed| it.asked.is_none_or(|asked| asked.elapsed() > MAX_IDLE);
            let is_idle = Arc::strong_count(followed) == 1 && followed.try_lock().is_ok_and(|it| is_old(&it));
            if is_idle {
                self.node.store().unfollow(shard);
            }
            !is_idle
        });
    }

    /// An error drops the chain, so the next round begins with what the files say.
    async fn round(&self, ask: Ask) -> Answer<Progress> {
        let (&Ask { shard, mut least_end, mut covered, may_leave_gap, goal, is_set_back, .. }, node) =
            (&ask, self.node.clone());
        let followed = self.followed.lock().entry(shard).or_default().clone();
        let mut followed = followed.lock().await;
        followed.asked = Some(Instant::now());
        let stamp = node.confirmed_stamp(Instant::now() + BARRIER_TIMEOUT).await.map_err(text)?;
        let (now, running) = (stamp.surely_passed(), node.running_time());
        let time = now.max(goal.0);
        // Closing a wrong date would put all later versions there. So a clock that no other has checked closes only what versions have used.
        let firm = if self.has_one_clock() { goal.0 } else { time };
        // This only spares a replica that is of no use the loading of the chain.
        if followed.chain.is_none() {
            pass_barrier(&node, shard, 0).await?;
        }

        let kept = followed.chain.take().filter(|(settings, ..)| *settings == ask.settings);
        let (store, retention) = (node.store().clone(), ask.settings.retention_s.saturating_mul(1_000_000));
        let (plausible, is_zstd) =
            (self.last_plausible_time(), node.map().allows(Feature::ZstdPagesAndBackups));
        let thread = self.round_threads.acquire().await;
        let loading = self.with_backup(&ask.settings, move |backup, _| {
            // A gap must not seem to begin before a time that somebody else has been promised.
            if may_leave_gap {
                let tally = backup.sound_tallies(&TallyFile::BOTH)?;
                (least_end, covered) =
                    (least_end.max(tally.ends[usize::from(shard.0)]), covered.max(tally.end()));
            }
            let (mut chain, left_out) = match kept {
                Some((_, chain, left_out)) if chain.end() >= least_end && !chain.has_been_continued()? => {
                    (chain, left_out)
                }
                _ => {
                    store.unfollow(shard);
                    (Chain::load(backup, shard, least_end)?, BTreeSet::new())
                }
            };
            chain.set_zstd(is_zstd);
            // A round under a wrong date may have ended before any tally told of it.
            if is_set_back.0 || chain.time() > plausible {
                chain.set_back(covered);
            }
            chain
                .tidy(now.saturating_sub(retention), running.saturating_sub(retention)..running)
                .map(|()| (chain, left_out, covered))
        });
        let (mut chain, left_out, covered) = loading.await?;
        drop(thread);
        if let Some(damage) = chain.damage().map(text)
            && !(followed.has_awaited(&damage) && may_leave_gap)
        {
            return Ok(Progress { time: chain.time().max(covered), ..Progress::of(&chain, Some(damage)) });
        }

        let unsettled = match pass_barrier(&node, shard, firm).await {
            Ok(unsettled) => unsettled,
            Err(why) => {
                followed.chain = Some((ask.settings, chain, left_out));
                return Err(why);
            }
        };
        let turn = match chain.sweep() {
            Some(_) => timeout(MAX_WAIT_FOR_SWEEP, self.sweeping.clone().acquire_owned()).await.ok(),
            None => None,
        };
        let (_thread, settings) = (self.round_threads.acquire().await, ask.settings.clone());
        let working = self.blocking(move || {
            let draft = chain.draft(covered, time)?;
            let mut round = Round { node: &node, ask: &ask, draft, unsettled, left_out, trouble: None };
            round.save_changes()?;
            if let Some(turn) = turn {
                let (began, bytes) = (tokio::time::Instant::now(), round.sweep()?);
                let rested = began + Duration::from_secs_f64(bytes as f64 / ask.settings.pace.max(1) as f64);
                node.control().spawn(async move { (tokio::time::sleep_until(rested).await, turn) });
            }
            let Round { draft, left_out, trouble, .. } = round;
            draft.finish(trouble.is_none(), firm)?;
            Ok((chain, left_out, trouble))
        });
        let (chain, left_out, trouble) = working.await?;
        let progress = Progress { firm: Appended(firm.min(chain.time())), ..Progress::of(&chain, trouble) };
        // A sweep that is held up must not be asked to go on at once.
        let progress =
            Progress { is_sweeping: chain.sweep().is_some_and(|next| !left_out.contains(&next)), ..progress };
        *followed =
            Followed { chain: Some((settings, chain, left_out)), asked: Some(Instant::now()), damage: None };
        Ok(progress)
    }
}

fn on_owner<R: Send + 'static, F: Future<Output = R> + 'static>(
    node: &Node,
    group: GroupId,
    start: impl FnOnce(Rc<Worker>) -> F + Clone + Send + 'static,
) -> impl Future<Output = R> + Send {
    let options = node.workers().options();
    node.workers().owners().call(options.partition_of(group), start)
}

/// Returns the groups whose copies on this disk may lack an acknowledged write, or a version or an intent up to `closed`.
async fn pass_barrier(node: &Node, shard: Shard, closed: u64) -> Answer<BTreeSet<GroupId>> {
    let ((first, last), deadline) =
        (shard.bounds(node.config().cluster.shards), || Instant::now() + BARRIER_TIMEOUT);
    let passing = move |worker: Rc<Worker>| async move {
        let driver = worker.drivers().find(|it| it.covers(shard)).ok_or(AttemptError::Elsewhere)?;
        let until = deadline();
        if closed > 0
            && !driver.close(&[shard], closed, LOOK_EVERY, |_| Instant::now() < until).await.is_empty()
        {
            return Err(AttemptError::Elsewhere);
        }
        worker.pass_barrier(first..=last, MAX_UNSETTLED, deadline()).await
    };
    match on_owner(node, first, passing).await {
        Ok(unsettled) if unsettled.len() < MAX_UNSETTLED => Ok(unsettled),
        Ok(_) => Err("its replica is far behind".into()),
        Err(_) => Err("its replica is out of service, or reaches no majority".into()),
    }
}

/// See [`Worker::confirmed_view`].
pub async fn confirmed_view(
    node: &Node,
    group: GroupId,
    is_unsettled: bool,
    deadline: Instant,
) -> Option<View> {
    let ask =
        move |worker: Rc<Worker>| async move { worker.confirmed_view(group, is_unsettled, deadline).await };
    timeout(GROUP_TIMEOUT, on_owner(node, group, ask)).await.ok()?.ok()
}

/// Compares the whole shard with the chain. After a salvage, or in an older copy of a single node's folder, a group may be
/// missing, or have other writes in the slots that the backup has.
pub fn differing_groups(node: &Node, chain: &Chain, shard: Shard) -> Result<FxHashSet<GroupId>> {
    let store = node.store();
    let mut groups = FxHashSet::from_iter(chain.groups());
    let (first, last) = shard.bounds(node.config().cluster.shards);
    store.scan(first, last, &mut |group, AcceptorState { confirmed, .. }, head| {
        match confirmed.slot == head.applied && chain.has(group, (confirmed.slot, confirmed.digest)) {
            true => groups.remove(&group),
            false => groups.insert(group),
        };
        ControlFlow::Continue(())
    })?;
    // A scan shows only the digests that have been confirmed.
    groups.retain(|&group| {
        let milestone = store.view(group, Reach::Sweep).map(|view| view.milestone());
        !milestone.is_ok_and(|it| chain.has(group, (it.head.applied, it.digest)))
    });
    Ok(groups)
}

/// The part of a round that may block.
struct Round<'a> {
    node: &'a Node,
    ask: &'a Ask,
    draft: Draft<'a>,
    unsettled: BTreeSet<GroupId>,
    left_out: BTreeSet<GroupId>,
    trouble: Option<String>,
}

impl Round<'_> {
    fn save_changes(&mut self) -> Result<()> {
        let (store, shard, chain) = (self.node.store(), self.ask.shard, self.draft.chain());
        let mut groups = std::mem::take(&mut self.left_out);
        groups.extend(&self.unsettled);
        // A group that is still locked holds the round's time back. One that leaves this list from now on has moved.
        let unfinished = store.unfinished_groups(shard.partition(self.node.workers().options().partitions));
        groups
            .extend(unfinished.into_iter().filter(|it| it.shard(self.node.config().cluster.shards) == shard));
        match store.take_moved(shard) {
            Some(moved) => groups.extend(moved),
            None => {
                groups.extend(differing_groups(self.node, chain, shard)?);
                if chain.may_hide_versions_after(self.node.stamp()) {
                    groups.extend(chain.groups());
                }
            }
        }
        let groups = Vec::from_iter(groups.into_iter().filter(|&group| !chain.awaits_sweep(group)));
        let mut lacking = Vec::new();
        for groups in groups.chunks(GROUPS_AT_ONCE) {
            for (group, view) in self.confirmed_views(groups, Reach::Disk)? {
                match view {
                    Some(view) if self.draft.save(store, &view, Saving::ENTRIES)? => {}
                    Some(view) => lacking.push(view),
                    None => drop(self.save(group, None, false)?),
                }
            }
            if lacking.len() >= MAX_SEARCHED {
                self.save_lacking(std::mem::take(&mut lacking))?;
            }
        }
        self.save_lacking(lacking)
    }

    /// Saves groups whose histories here do not reach back to the chain's tips.
    fn save_lacking(&mut self, mut views: Vec<View>) -> Result<()> {
        let (node, chain, mut is_partial) = (self.node, self.draft.chain(), false);
        if self.ask.may_search.0 && chain.earliest().is_some() {
            let wanted = views.iter().map(|view| (view.group(), chain.slots_up_to(view)));
            let wanted = wanted.filter(|(_, slots)| !slots.is_empty()).collect();
            let found = node.control().block_on(search_logs(node, chain, wanted));
            views = self.draft.save_found(node.store(), views, |group, slot| found.entry(group, slot))?;
            is_partial = found.is_partial;
        }
        let Some(first) = views.first() else { return Ok(()) };
        let (group, slots) = (first.group(), self.draft.chain().slots_up_to(first));
        if self.ask.may_leave_gap {
            tracing::warn!(
                shard = self.ask.shard.0, groups = views.len(), first = %group, ?slots, some_log_unread = is_partial,
                "the backup gets a gap, since no entries were found that lead from what it has of these groups to their states"
            );
        } else if is_partial {
            // No other replica gives this reason, so the keeper waits.
            self.trouble = Some(format!("group {group} has entries for which {NOT_ALL_SEARCHED}"));
        }
        views.into_iter().try_for_each(|view| self.save(view.group(), Some(view), false).map(drop))
    }

    /// Takes the next images, and returns their size. It stops at a group that it cannot save.
    fn sweep(&mut self) -> Result<usize> {
        let (_, last) = self.ask.shard.bounds(self.node.config().cluster.shards);
        let (mut next, before) = (self.draft.chain().sweep(), self.draft.bytes());
        'sweep: while let Some(first) = next.take() {
            let mut groups = BTreeSet::new();
            self.node.store().scan(first, last, &mut |group, _, _| {
                groups.insert(group);
                if groups.len() > GROUPS_AT_ONCE { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            })?;
            self.check_shard_has_stayed()?;
            groups.extend(self.unsettled.range(first..).take(GROUPS_AT_ONCE + 1));
            next = groups.iter().nth(GROUPS_AT_ONCE).copied();
            let groups = Vec::from_iter(groups.into_iter().take(GROUPS_AT_ONCE));
            for (group, view) in self.confirmed_views(&groups, Reach::Sweep)? {
                if self.draft.bytes() - before >= SWEEP_STEP_BYTES || !self.save(group, view, true)? {
                    next = Some(group);
                    break 'sweep;
                }
            }
        }
        self.draft.swept_to(next);
        Ok(self.draft.bytes() - before)
    }

    /// Returns whether the group is in the backup now.
    fn save(&mut self, group: GroupId, view: Option<View>, is_swept: bool) -> Result<bool> {
        let how = Saving { may_leave_gap: self.ask.may_leave_gap, is_swept };
        let why = match view {
            Some(view) if self.draft.save(self.node.store(), &view, how)? => return Ok(true),
            Some(_) => "has entries that are no longer in the log",
            None if self.has_all_of(group) => {
                self.left_out.insert(group);
                return Ok(false);
            }
            None => "cannot be read",
        };
        self.left_out.insert(group);
        self.trouble.get_or_insert_with(|| format!("group {group} {why}"));
        Ok(false)
    }

    /// Whether the chain has every write of a group that cannot be read. Such a group holds up only the sweep, so that its last
    /// image does not expire.
    fn has_all_of(&self, group: GroupId) -> bool {
        let (node, chain) = (self.node, self.draft.chain());
        let look = move |driver: &quorate_worker::Driver| driver.look(|host, _| host.has_applied_all(group));
        chain.earliest().is_some()
            && node.control().block_on(node.workers().on_shard(self.ask.shard, look))
            && node
                .store()
                .latest_states(group)
                .is_ok_and(|states| states.iter().any(|&it| chain.has(group, it)))
            && !node.store().unfinished_groups(node.workers().options().partition_of(group)).contains(&group)
    }

    /// A view of each group that a majority has confirmed, and that has all that was known at the barrier. The map is left out: it
    /// may have the backup's secrets, and means nothing to another cluster.
    fn confirmed_views(&self, groups: &[GroupId], reach: Reach) -> Result<Vec<(GroupId, Option<View>)>> {
        let (store, deadline) = (self.node.store(), Instant::now() + GROUP_TIMEOUT);
        let from_disk = |group| {
            let view = store.view(group, reach).ok()?;
            (store.is_confirmed(&view).ok()? && !store.is_stopped(group)).then_some(view)
        };
        let groups = groups.iter().copied().filter(|&group| group != SYSTEM_GROUP);
        let is_unsettled = |group| self.unsettled.contains(&group);
        let mut views = Vec::from_iter(
            groups.map(|group| (group, (!is_unsettled(group)).then(|| from_disk(group)).flatten())),
        );
        let from_worker = async |(group, view): &mut (GroupId, Option<View>)| {
            let answer = confirmed_view(self.node, *group, is_unsettled(*group), deadline).await;
            *view = answer.map(|view| view.reaching(reach));
        };
        self.node
            .control()
            .block_on(join_all(views.iter_mut().filter(|(_, view)| view.is_none()).map(from_worker)));
        self.check_shard_has_stayed().map(|()| views)
    }

    /// A shard that has moved away and been deleted would look empty.
    fn check_shard_has_stayed(&self) -> Result<()> {
        let has_stayed = self.node.store().is_followed(self.ask.shard);
        has_stayed.then_some(()).ok_or_else(|| Error::Refused("its replica has moved away".into()))
    }
}
