//! A replica's side of watches. A *feed* tells one watch of the versions of some groups that this node holds.
//!
//! A feed is entered in the tables of its groups' partitions, and only then passes a barrier and looks at each group. So no write
//! falls between the two. From then on the partition's `vigil` gives it every new version that is confirmed. A feed keeps only each
//! group's newest, so one that is read slowly does not grow. If any of its groups cannot be followed here, the whole feed fails, and
//! its watch opens another elsewhere. `journal/protocol/watching-a-group.md` has the reasons.

mod quota;
mod vigil;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use parking_lot::Mutex;
use quorate_admission::{Class, Request};
use quorate_entity::watch::Sighting;
use quorate_protocol::{GroupId, Instant, Partition, Tenant};
use quorate_storage::{Error, Store};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout, timeout_at};

use crate::survey::view_on_disk;
use crate::{AttemptError, Worker, uptime};
pub use quota::{WatchQuota, WatchShare};
pub(crate) use vigil::Watched;

/// A feed or a watch that has nothing new says so after this long at most. With a watch's wait for a peer, that is within 4 s.
const HEARTBEAT: Duration = Duration::from_millis(3500);
const LISTEN_EVERY: Duration = Duration::from_millis(25);
/// A feed fails if it may lack a write that was acknowledged longer ago.
const MAX_LAG: Duration = Duration::from_secs(8);
const ABANDONED_AFTER: Duration = Duration::from_secs(30);
/// Looking at more groups than this is a long read.
const FEW_GROUPS: usize = 64;

/// When a heartbeat is next due. Waking a thread costs more than a heartbeat does, so a few hundred share each moment.
pub fn next_heartbeat() -> tokio::time::Instant {
    const SHARED_BY: u32 = 256;
    thread_local!(static LATEST: Cell<Option<(tokio::time::Instant, u32)>> = const { Cell::new(None) });
    let now = tokio::time::Instant::now();
    let shared = LATEST.get().filter(|&(moment, count)| moment > now + HEARTBEAT / 2 && count < SHARED_BY);
    let (moment, count) = shared.unwrap_or((now + HEARTBEAT, 0));
    LATEST.set(Some((moment, count + 1)));
    moment
}

/// What a watch asks of a node. It chooses its feeds' numbers at random.
#[derive(Clone, Serialize, Deserialize)]
pub enum FeedRequest {
    /// Opens a feed of a project's groups, which are in order. The answer has a current sighting of each.
    Open(u64, Tenant, Arc<[GroupId]>),
    /// Waits for what has been sighted since the last answer. A feed whose answer was lost must not be asked again.
    Next(u64),
}

/// All of a node's feeds.
#[derive(Default)]
pub(crate) struct Feeds {
    open: Mutex<FxHashMap<u64, Arc<Feed>>>,
    /// For each partition, its feeds have been given every write that was acknowledged before then.
    vouched: Mutex<BTreeMap<Partition, Instant>>,
    of_feeds: WatchQuota,
    of_clients: WatchQuota,
}

struct Feed {
    number: u64,
    partitions: Vec<Partition>,
    opened: Instant,
    state: Mutex<State>,
    has_news: Notify,
    has_failed: Notify,
}

struct State {
    news: FxHashMap<GroupId, Sighting>,
    failure: Option<AttemptError>,
    asked: Instant,
}

impl Feed {
    fn tell(&self, sighting: Result<Sighting, AttemptError>) {
        match sighting {
            Ok(sighting) => _ = self.state.lock().news.insert(sighting.group, sighting),
            Err(failure) => {
                self.state.lock().failure.get_or_insert(failure);
                self.has_failed.notify_one();
            }
        }
        self.has_news.notify_one();
    }

    fn take_news(&self) -> Result<FxHashMap<GroupId, Sighting>, AttemptError> {
        let mut state = self.state.lock();
        state.asked = uptime();
        state.failure.map_or_else(|| Ok(std::mem::take(&mut state.news)), Err)
    }
}

impl Worker {
    /// Counts the groups that this node's own clients watch, wherever their feeds are.
    pub fn watch_quota(&self) -> &WatchQuota {
        &self.shared.feeds.of_clients
    }

    /// Ends once another region has answered a ping that was sent after this call, or at once with `false` if this node has no peers.
    /// If the node's clocks have stood still before the call, that answer has shown it, and [`uptime`] has made up for it.
    pub async fn hear_a_peer(&self) -> bool {
        let (began, partitions) = (crate::boot_clock(), self.options().partitions);
        let ask = |partition| {
            self.shared
                .owners
                .ask(Partition(partition), move |driver| driver.look(|host, _| host.has_heard_since(began)))
        };
        loop {
            match join_all((0..partitions).map(ask)).await.into_iter().max().flatten() {
                Some(false) => sleep(LISTEN_EVERY).await,
                heard => return heard.is_some(),
            }
        }
    }

    /// Answers a watch. It may be dropped at any time, after which the feed must be closed.
    pub async fn feed(self: &Rc<Self>, request: FeedRequest) -> Result<Vec<Sighting>, AttemptError> {
        self.check_in_service()?;
        match request {
            FeedRequest::Open(number, tenant, groups) => {
                Box::pin(self.open_feed(number, tenant, groups)).await
            }
            FeedRequest::Next(number) => self.await_news(number).await,
        }
    }

    /// Lets a feed go before it is found to be abandoned.
    pub fn close_feed(&self, number: u64) {
        let feed = self.shared.feeds.open.lock().remove(&number);
        feed.inspect(|feed| feed.tell(Err(AttemptError::Elsewhere)));
    }

    async fn await_news(&self, number: u64) -> Result<Vec<Sighting>, AttemptError> {
        let feeds = &self.shared.feeds;
        let feed = feeds.open.lock().get(&number).cloned().ok_or(AttemptError::Elsewhere)?;
        _ = timeout_at(next_heartbeat(), feed.has_news.notified()).await;
        let now = uptime();
        let is_recent = |time: &Instant| now.since(*time) < MAX_LAG;
        let is_vouched_for = |partition| feeds.vouched.lock().get(partition).is_some_and(is_recent);
        if !is_recent(&feed.opened) && !feed.partitions.iter().all(is_vouched_for) {
            return Err(AttemptError::Elsewhere);
        }
        Ok(feed.take_news()?.into_values().collect())
    }

    fn by_partition(&self, groups: &[GroupId]) -> BTreeMap<Partition, Vec<GroupId>> {
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        groups
            .iter()
            .for_each(|&group| parts.entry(self.options().partition_of(group)).or_default().push(group));
        parts
    }

    async fn open_feed(
        self: &Rc<Self>,
        number: u64,
        tenant: Tenant,
        groups: Arc<[GroupId]>,
    ) -> Result<Vec<Sighting>, AttemptError> {
        let share = self.shared.feeds.of_feeds.take(tenant, groups.len()).ok_or(AttemptError::Elsewhere)?;
        let (parts, opened) = (self.by_partition(&groups), uptime());
        let feed = Arc::new(Feed {
            number,
            partitions: parts.keys().copied().collect(),
            opened,
            state: Mutex::new(State { news: FxHashMap::default(), failure: None, asked: opened }),
            has_news: Notify::new(),
            has_failed: Notify::new(),
        });
        self.shared.feeds.open.lock().insert(number, feed.clone());
        let entering = Vec::from_iter(parts.into_iter().map(|(partition, groups)| {
            let feed = feed.clone();
            let enter =
                move |worker: Rc<Worker>| async move { worker.enter_feed(partition, feed, groups).await };
            self.shared.owners.call(partition, enter)
        }));
        spawn_local(self.clone().keep_feed(feed.clone(), groups.clone(), share));
        let lagging = try_join_all(entering).await?.into_iter().flatten().collect();

        let class = if groups.len() > FEW_GROUPS { Class::LongRead } else { Class::Background };
        let store = self.shared.store.clone();
        let looking = self.run_in_background(Request::new(class, tenant), move |_| {
            sight_on_disk(&store, &groups, &lagging)
        });
        let (mut sightings, doubtful) = self.or_fail(looking.await?)?;
        let settling = self.by_partition(&doubtful).into_iter().map(|(partition, groups)| {
            let settle = move |worker: Rc<Worker>| async move { worker.sight_current(groups).await };
            self.shared.owners.call(partition, settle)
        });
        sightings.extend(try_join_all(settling).await?.into_iter().flatten());
        let news = feed.take_news()?;
        let newest =
            |it: Sighting| *news.get(&it.group).filter(|new| new.version > it.version).unwrap_or(&it);
        Ok(sightings.into_iter().map(newest).collect())
    }

    /// Takes a feed out of the tables once it has failed, or has been closed or abandoned.
    async fn keep_feed(self: Rc<Self>, feed: Arc<Feed>, groups: Arc<[GroupId]>, _share: WatchShare) {
        while timeout(ABANDONED_AFTER, feed.has_failed.notified()).await.is_err()
            && uptime().since(feed.state.lock().asked) < ABANDONED_AFTER
        {}
        let number = feed.number;
        self.close_feed(number);
        for (partition, groups) in self.by_partition(&groups) {
            self.shared.owners.run(partition, move |_, driver| driver.watched.note_end(number, groups));
        }
    }
}

/// Looks at the groups whose copies are current and confirmed, without loading or caching any, and names the others.
fn sight_on_disk(
    store: &Store,
    groups: &[GroupId],
    lagging: &BTreeSet<GroupId>,
) -> Result<(Vec<Sighting>, Vec<GroupId>), Error> {
    let (mut sightings, mut doubtful) = (Vec::with_capacity(groups.len()), Vec::new());
    for &group in groups {
        let sighting = view_on_disk(store, group).and_then(|(view, is_confirmed)| {
            (is_confirmed && !lagging.contains(&group)).then(|| Sighting::of(group, &view)).transpose()
        });
        match sighting {
            Ok(None) | Err(Error::GroupDamaged(_)) => doubtful.push(group),
            sighting => sightings.extend(sighting?),
        }
    }
    Ok((sightings, doubtful))
}
