//! One client's watch. It has a feed at each node that holds some of its groups, in this region if it can.
//!
//! A group's versions are the same in every region, and only rise. So the watch needs no history: it keeps the last version that it
//! has reported of each group, and replaces a feed that fails with others, whose first answers show what it has missed.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{LocalBoxFuture, Shared};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use quorate_cluster::Directory;
use quorate_entity::watch::{Change, Sighting, WatchResponse};
use quorate_protocol::{GroupId, Instant, NodeId, Shard, Tenant};
use quorate_route::Vantage;
use quorate_transport::rpc::Client;
use quorate_worker::{AttemptError, FeedRequest, WatchQuota, WatchShare, next_heartbeat, uptime};
use rustc_hash::FxHashMap;
use tokio::time::{sleep_until, timeout, timeout_at};

use super::Router;
use crate::peer_rpc::WorkerRequest;
use crate::reachability::NO_MAJORITY;

/// A watch ends once no feed has answered for some group for this long. With a feed's own lag, that is within the 30 s of `docs/guarantees.md`.
const MAX_SILENCE: Duration = Duration::from_secs(20);
/// A node whose feed has failed gets no other for this long at first, and for twice as long after each further failure.
const FIRST_SHUN: Duration = Duration::from_secs(1);
const LONGEST_SHUN: Duration = Duration::from_secs(32);

/// Why a watch has ended.
#[derive(Debug, thiserror::Error)]
pub enum WatchError {
    /// The node's [`WatchQuota`] has no room for it.
    #[error(
        "too many groups are watched at this node: the most is {} of one project, and {} in all",
        WatchQuota::OF_PROJECT,
        WatchQuota::IN_ALL
    )]
    Full,
    /// The client's version is higher than the group's, which is given.
    #[error("group {} of the watch has version {}, which is below the client's {known}", actual.group, actual.version)]
    Ahead {
        /// The group, and its version.
        actual: Change,
        /// The client's version.
        known: u64,
    },
    /// No replica can follow a group, and some replica has said that it is stopped.
    #[error(
        "group {place} of the watch is stopped, because its replicas differ or are damaged: an operator must look for {group} in `quorate status`. The other groups can be watched without it"
    )]
    Stopped {
        /// Its place in the client's request.
        place: u32,
        /// Its id.
        group: GroupId,
    },
    /// No replica can follow some group, for this reason.
    #[error("{0}")]
    Unavailable(&'static str),
}

/// A watch of some groups. It does something only while [`Watch::next`] is awaited.
pub struct Watch {
    router: Rc<Router>,
    tenant: Tenant,
    /// In the order of their groups.
    members: Box<[Member]>,
    /// How many of them no feed has answered for yet.
    unsighted: usize,
    /// What has yet to be reported: the version of each group, by its place.
    changed: BTreeMap<u32, u64>,
    questions: FuturesUnordered<LocalBoxFuture<'static, Answered>>,
    /// For each feed, when the last question was asked that has been answered for its groups.
    heard: FxHashMap<u64, Instant>,
    /// Until when each node gets no feed, and for how long that was.
    shunned: FxHashMap<NodeId, (Instant, Duration)>,
    /// The stopped group that each node has named since it was last shunned anew.
    stopped: FxHashMap<NodeId, GroupId>,
    _share: WatchShare,
}

struct Member {
    group: GroupId,
    version: u64,
    /// Its place in the client's request.
    place: u32,
    is_sighted: bool,
    /// The group's own version, if that was below the client's, and a transaction over several groups could explain it. The
    /// group's next version is then that transaction's, since a lock lets no other write in.
    locked_at: Option<u64>,
}

/// A feed at some node, which is closed when this is dropped.
struct Feed {
    router: Rc<Router>,
    node: NodeId,
    number: u64,
    groups: Arc<[GroupId]>,
    is_open: bool,
    /// The nodes of this region that it stands in for.
    instead_of: Vec<NodeId>,
}

/// A feed, when it was asked, and its answer.
type Answered = (Feed, Instant, Result<Vec<Sighting>, AttemptError>);

impl Drop for Feed {
    fn drop(&mut self) {
        match self.router.replicas() {
            peers if peers.me == self.node => peers.worker.close_feed(self.number),
            peers => peers.client.tell(self.node, &WorkerRequest::CloseFeed(self.number)),
        }
    }
}

impl Feed {
    async fn ask(self, request: FeedRequest) -> Answered {
        let (peers, asked) = (self.router.replicas(), uptime());
        let asking = async {
            if self.node == peers.me {
                return peers.worker.feed(request).await;
            }
            let deadline = std::time::Instant::now() + MAX_SILENCE / 2;
            Box::pin(WorkerRequest::Feed(request).ask(&peers.client, self.node, deadline)).await
        };
        let answer = timeout(MAX_SILENCE / 2, asking).await.unwrap_or(Err(AttemptError::Elsewhere));
        (self, asked, answer)
    }
}

/// A worker's last wait for a peer, and when that began. The heartbeats that were due by then share it.
pub(super) type Hearing = Cell<Option<(tokio::time::Instant, Shared<LocalBoxFuture<'static, ()>>)>>;

impl Router {
    /// Ends when a heartbeat that is `due` then may be judged by this node's clock. A machine that was paused with its clocks
    /// learns of that only from a peer (bug 4734).
    async fn await_heartbeat(&self, due: tokio::time::Instant) {
        sleep_until(due).await;
        let (began, heard) = self.hearing.take().filter(|&(began, _)| began >= due).unwrap_or_else(|| {
            let (worker, peers) = (self.worker().clone(), self.replicas());
            let (client, directory, me) = (peers.client.clone(), peers.directory.clone(), peers.me);
            let hearing = async move {
                if !worker.hear_a_peer().await {
                    hear_a_holder(&client, &directory, me).await;
                }
            };
            (tokio::time::Instant::now(), hearing.boxed_local().shared())
        });
        self.hearing.set(Some((began, heard.clone())));
        heard.await
    }
}

/// A node without shards has no pongs, but the answer to a call shows a pause too. So it asks the other regions for a feed that does not exist.
async fn hear_a_holder(client: &Arc<Client>, directory: &Directory, me: NodeId) {
    let question = WorkerRequest::Feed(FeedRequest::Next(0));
    loop {
        let (map, deadline) = (directory.map(), std::time::Instant::now() + MAX_SILENCE / 10);
        let holders = map.holders(Shard(me.number % map.shards().count() as u16));
        let ask = |&node| timeout_at(deadline.into(), question.ask::<Vec<Sighting>>(client, node, deadline));
        let answers =
            FuturesUnordered::from_iter(holders.iter().filter(|it| it.region != me.region).map(ask));
        if answers.is_empty() || answers.any(async |it| matches!(it, Ok(Err(AttemptError::Elsewhere)))).await
        {
            return;
        }
        sleep_until(deadline.into()).await;
    }
}

impl Watch {
    /// A watch of a project's groups, each with the last version that the client knows.
    pub fn new(router: Rc<Router>, tenant: Tenant, groups: Vec<(GroupId, u64)>) -> Result<Watch, WatchError> {
        let _share = router.worker().watch_quota().take(tenant, groups.len()).ok_or(WatchError::Full)?;
        let member =
            |((group, version), place)| Member { group, version, place, is_sighted: false, locked_at: None };
        let mut members: Box<[Member]> = groups.into_iter().zip(0..).map(member).collect();
        members.sort_unstable_by_key(|member| member.group);
        let mut groups = Vec::from_iter(members.iter().map(|member| member.group));
        groups.dedup();
        let (unsighted, (changed, questions, heard, shunned, stopped)) = (members.len(), Default::default());
        let mut watch =
            Watch { router, tenant, members, unsighted, changed, questions, heard, shunned, stopped, _share };
        watch.open_feeds(&groups, uptime())?;
        Ok(watch)
    }

    /// Waits for changes, or until a heartbeat is due. The first message has every group that the client is behind on.
    pub async fn next(&mut self) -> Result<WatchResponse, WatchError> {
        let (is_first, mut heartbeat) = (self.unsighted > 0, next_heartbeat());
        loop {
            let mut answered = tokio::select! {
                biased;
                answered = self.questions.next() => answered,
                () = self.router.await_heartbeat(heartbeat) => None,
            };
            let (is_due, mut left) = (answered.is_none(), self.questions.len());
            while let Some(answer) = answered.take() {
                self.take_in(answer)?;
                if left > 0 {
                    (answered, left) = (self.questions.next().now_or_never().flatten(), left - 1);
                }
            }
            let now = uptime();
            if self.heard.values().any(|&heard| now.since(heard) > MAX_SILENCE) {
                return Err(WatchError::Unavailable(
                    "the watch has fallen behind, or its client has not read it",
                ));
            }
            if self.unsighted == 0 && (is_first || is_due || !self.changed.is_empty()) {
                let changes = std::mem::take(&mut self.changed).into_iter();
                return Ok(WatchResponse {
                    changes: changes.map(|(group, version)| Change { group, version }).collect(),
                });
            }
            if is_due {
                heartbeat = next_heartbeat();
            }
        }
    }

    /// For how long from now on the last message is recent enough to stand behind a heartbeat.
    pub fn vouches_for(&self) -> Duration {
        self.heard.values().min().map_or(MAX_SILENCE, |&heard| (heard + MAX_SILENCE).since(uptime()))
    }

    fn take_in(&mut self, (mut feed, asked, answer): Answered) -> Result<(), WatchError> {
        let heard = self.heard.remove(&feed.number).expect("every feed has a time");
        let Ok(sightings) = answer else {
            self.shun(feed.node);
            if let Err(AttemptError::OneStopped(group)) = answer {
                self.stopped.insert(feed.node, group);
            }
            return self.open_feeds(&feed.groups, heard);
        };
        let mut is_to_be_replaced = feed.instead_of.iter().any(|&node| !self.is_shunned(node));
        for Sighting { group, version, is_unfinished } in sightings {
            let first = self.members.partition_point(|member| member.group < group);
            for member in self.members[first..].iter_mut().take_while(|member| member.group == group) {
                self.unsighted -= usize::from(!std::mem::replace(&mut member.is_sighted, true));
                let locked_at = member.locked_at.take();
                if version > member.version {
                    member.version = version;
                    self.changed.insert(member.place, version);
                } else if version < member.version {
                    // Only a feed's first answer is surely current.
                    if !(feed.is_open || is_unfinished) || locked_at.is_some_and(|it| it < version) {
                        let actual = Change { group: member.place, version };
                        return Err(WatchError::Ahead { actual, known: member.version });
                    }
                    member.locked_at = locked_at.or((!feed.is_open).then_some(version));
                    is_to_be_replaced |= !is_unfinished;
                }
            }
        }
        if std::mem::replace(&mut feed.is_open, true) && is_to_be_replaced {
            return self.open_feeds(&feed.groups, asked);
        }
        self.ask(FeedRequest::Next(feed.number), feed, asked);
        Ok(())
    }

    fn ask(&mut self, request: FeedRequest, feed: Feed, heard: Instant) {
        self.heard.insert(feed.number, heard);
        self.questions.push(feed.ask(request).boxed_local());
    }

    /// Opens feeds for groups that were last `heard` of then, each at the nearest of its replicas that is not shunned.
    fn open_feeds(&mut self, groups: &[GroupId], heard: Instant) -> Result<(), WatchError> {
        let (router, mut feeds) = (self.router.clone(), BTreeMap::<NodeId, (Vec<_>, Vec<_>)>::new());
        let peers = router.replicas();
        if peers.lacks_a_majority() {
            return Err(WatchError::Unavailable(NO_MAJORITY));
        }
        for groups in groups.chunk_by(|&a, &b| peers.shard_of(a) == peers.shard_of(b)) {
            let shard = peers.shard_of(groups[0]);
            let (first, is_welcome) = (peers.first_choice(shard), |node: &NodeId| !self.is_shunned(*node));
            let node = Some(first)
                .filter(is_welcome)
                .or_else(|| router.candidates(shard).into_iter().rfind(is_welcome));
            let node = node.ok_or_else(|| self.lack_of_replicas())?;
            let (all, instead_of) = feeds.entry(node).or_default();
            all.extend_from_slice(groups);
            instead_of.extend((node != first && !instead_of.contains(&first)).then_some(first));
        }
        for (node, (groups, instead_of)) in feeds {
            let (router, number, groups) = (router.clone(), rand::random(), Arc::<[_]>::from(groups));
            let request = FeedRequest::Open(number, self.tenant, groups.clone());
            self.ask(request, Feed { router, node, number, groups, is_open: false, instead_of }, heard);
        }
        Ok(())
    }

    /// Why all replicas of some shard are shunned. The group at fault may be in another shard.
    fn lack_of_replicas(&self) -> WatchError {
        let mut stopped = self.stopped.iter().filter(|(node, _)| self.is_shunned(**node));
        match stopped.find_map(|(_, &group)| self.members.iter().find(|member| member.group == group)) {
            Some(&Member { place, group, .. }) => WatchError::Stopped { place, group },
            None => WatchError::Unavailable("no replica can follow all of the watch's groups"),
        }
    }

    fn is_shunned(&self, node: NodeId) -> bool {
        self.shunned.get(&node).is_some_and(|&(until, _)| uptime() < until)
    }

    fn shun(&mut self, node: NodeId) {
        if !self.is_shunned(node) {
            let last = self.shunned.get(&node).filter(|(until, _)| uptime().since(*until) < LONGEST_SHUN);
            let time = last.map_or(FIRST_SHUN, |&(_, time)| LONGEST_SHUN.min(2 * time));
            self.shunned.insert(node, (uptime() + time, time));
            self.stopped.remove(&node);
        }
    }
}
