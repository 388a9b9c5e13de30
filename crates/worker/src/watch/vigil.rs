//! How one partition follows its watched groups.
//!
//! Whenever the protocol has changed such a group's rows, the worker *looks* at it, and tells its feeds once that state is confirmed.
//! A replica that is cut off or behind changes no rows, and would seem to have quiet groups. So the partition also makes *rounds*: it
//! passes a barrier, brings the watched groups that lag up to date, and fails the feeds for which it cannot. A round costs the same
//! however many idle groups are watched.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::ops::Bound::{Excluded, Unbounded};
use std::rc::Rc;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use prometheus::{IntGauge, register_int_gauge};
use quorate_entity::watch::Sighting;
use quorate_protocol::{Answer, Footprint, Freshness, GroupId, Host, Lag, Partition, ReadStamp, Shard};
use quorate_storage::{Error, Reach};
use rustc_hash::FxHashMap;
use tokio::task::yield_now;
use tokio::time::{sleep, sleep_until};

use super::Feed;
use crate::signal::Signal;
use crate::{AttemptError, Driver, Worker, uptime};

const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_secs(1);
/// The longest wait for a barrier, or for a turn at the disk.
const PATIENCE: Duration = Duration::from_secs(2);
const POLL_EVERY: Duration = Duration::from_millis(20);
/// A partition that has this many stale groups leaves watches to other regions.
const MAX_STALE: usize = 1024;
const GROUPS_AT_ONCE: usize = 64;
/// Each thousand of a group's feeds put its next look off by this long, so that a hot group with many watchers takes a core at most.
const PAUSE_PER_THOUSAND_FEEDS: Duration = Duration::from_millis(10);

static WATCHED: LazyLock<IntGauge> = LazyLock::new(|| {
    let help = "The groups that are watched at this node's replicas, counted once for each watch.";
    register_int_gauge!("quorate_watched_groups", help).expect("the name is used once")
});

/// The watched groups of one partition.
#[derive(Default)]
pub(crate) struct Watched {
    /// Each group's feeds, by their numbers. In this order a shard's groups are together.
    feeds: RefCell<BTreeMap<(GroupId, u64), Arc<Feed>>>,
    looks: RefCell<FxHashMap<GroupId, Look>>,
    /// The groups whose looks have yet to begin.
    due: RefCell<Vec<GroupId>>,
    has_due: Signal,
    has_feeds: Signal,
    /// The feeds that have ended, each with its groups.
    ended: RefCell<Vec<(u64, Vec<GroupId>)>>,
    has_ended: Signal,
    /// How many rounds have brought their groups up to date.
    rounds: Cell<u64>,
    /// When the round is due that has yet to end. A move does not put it off.
    next_round: Cell<Option<Instant>>,
}

/// A group has one look at a time, so that its feeds get its versions in order. The fields are values of [`Watched::rounds`].
struct Look {
    /// At the first change that the feeds have not been told of.
    since: u64,
    /// At the first change that may need another look.
    again: Option<u64>,
}

impl Watched {
    /// Takes out all that the partition's next worker needs.
    pub fn leave(&self) -> Watched {
        let luggage = Watched::default();
        self.swap(&luggage);
        self.due.take();
        self.has_feeds.lower();
        luggage
    }

    /// The looks that were under way begin again.
    pub fn arrive(&self, luggage: Watched) {
        self.swap(&luggage);
        self.due.replace(self.looks.borrow().keys().copied().collect());
        self.has_due.raise();
        self.has_ended.raise();
        if !self.feeds.borrow().is_empty() {
            self.has_feeds.raise();
        }
    }

    fn swap(&self, other: &Watched) {
        self.feeds.swap(&other.feeds);
        self.looks.swap(&other.looks);
        self.ended.swap(&other.ended);
        self.rounds.swap(&other.rounds);
        self.next_round.swap(&other.next_round);
    }

    fn change(&self, change: impl FnOnce(&mut BTreeMap<(GroupId, u64), Arc<Feed>>)) {
        let feeds = &mut *self.feeds.borrow_mut();
        let before = feeds.len();
        change(feeds);
        WATCHED.add(feeds.len() as i64 - before as i64);
    }

    fn has(&self, group: GroupId) -> bool {
        self.feeds.borrow().range((group, 0)..=(group, u64::MAX)).next().is_some()
    }

    /// Takes note of groups whose rows have changed.
    pub fn note_changes(&self, groups: impl Iterator<Item = GroupId>) {
        for group in groups.filter(|&group| self.has(group)) {
            match self.looks.borrow_mut().entry(group) {
                Entry::Occupied(look) => _ = look.into_mut().again.get_or_insert(self.rounds.get()),
                Entry::Vacant(place) => {
                    place.insert(Look { since: self.rounds.get(), again: None });
                    self.due.borrow_mut().push(group);
                    self.has_due.raise();
                }
            }
        }
    }

    /// Has a feed taken out of the table soon.
    pub(super) fn note_end(&self, number: u64, groups: Vec<GroupId>) {
        self.ended.borrow_mut().push((number, groups));
        self.has_ended.raise();
    }

    /// Fails the feeds of the groups within these bounds.
    pub fn send_elsewhere(&self, bounds: (GroupId, GroupId)) {
        self.tell(bounds, Err(AttemptError::Elsewhere));
    }

    /// Returns how many were told.
    fn tell(&self, (first, last): (GroupId, GroupId), sighting: Result<Sighting, AttemptError>) -> usize {
        self.feeds
            .borrow()
            .range((first, 0)..=(last, u64::MAX))
            .inspect(|(_, feed)| feed.tell(sighting))
            .count()
    }

    /// Those of so many shards that have watched groups, in order.
    fn shards(&self, count: u16) -> Vec<Shard> {
        let feeds = self.feeds.borrow();
        let first_after =
            |bound| feeds.range((bound, Unbounded)).next().map(|(&(group, _), _)| group.shard(count));
        let next = |shard: &Shard| first_after(Excluded((shard.bounds(count).1, u64::MAX)));
        std::iter::successors(first_after(Unbounded), next).collect()
    }
}

impl Worker {
    /// Follows the watched groups of a partition until it leaves. While it has none, nothing wakes this.
    pub(crate) fn start_vigil(self: &Rc<Self>, driver: &Rc<Driver>) {
        driver.spawn_while_here(self.clone().keep_vigil(driver.clone()));
    }

    async fn keep_vigil(self: Rc<Self>, driver: Rc<Driver>) {
        let watched = &driver.watched;
        let looks = async {
            loop {
                watched.has_due.raised().await;
                watched.has_due.lower();
                watched
                    .due
                    .take()
                    .into_iter()
                    .for_each(|group| driver.spawn_while_here(self.clone().look_at(group)));
            }
        };
        let rounds = async {
            loop {
                watched.has_feeds.raised().await;
                let due = watched.next_round.get().unwrap_or_else(|| Instant::now() + PAUSE_BETWEEN_ROUNDS);
                watched.next_round.set(Some(due));
                sleep_until(due.into()).await;
                self.make_round(&driver).await;
                watched.next_round.set(None);
            }
        };
        // A broken connection can end a million watches at once, so the worker looks at its sockets after each feed.
        let removals = async {
            loop {
                watched.has_ended.raised().await;
                watched.has_ended.lower();
                for (number, groups) in std::iter::from_fn(|| watched.ended.borrow_mut().pop()) {
                    remove_feed(&driver, number, &groups);
                    yield_now().await;
                }
            }
        };
        tokio::join!(looks, rounds, removals);
    }

    /// Has a feed told of some groups' changes, and returns those of them whose copies may lack an acknowledged write.
    pub(super) async fn enter_feed(
        &self,
        partition: Partition,
        feed: Arc<Feed>,
        mut groups: Vec<GroupId>,
    ) -> Result<Vec<GroupId>, AttemptError> {
        let driver = self.driver(partition);
        // A feed that has failed may have been taken out already.
        feed.state.lock().failure.map_or(Ok(()), Err)?;
        driver
            .watched
            .change(|feeds| feeds.extend(groups.iter().map(|&it| ((it, feed.number), feed.clone()))));
        driver.watched.has_feeds.raise();
        driver.act(|host, _| _ = host.output().changed.get_or_insert_default());
        let mut shards = Vec::from_iter(groups.iter().map(|it| it.shard(self.options().protocol.shards)));
        shards.dedup();
        let lagging = self.find_lagging(driver, shards).await;
        groups.retain(|group| lagging.contains_key(group));
        feed.state.lock().failure.map_or(Ok(groups), Err)
    }

    async fn look_at(self: Rc<Self>, group: GroupId) {
        let watched = &self.driver(self.options().partition_of(group)).watched;
        loop {
            let thousands = watched.tell((group, group), self.sight(group).await) / 1000;
            if thousands > 0 {
                sleep(PAUSE_PER_THOUSAND_FEEDS * thousands as u32).await;
            }
            let mut looks = watched.looks.borrow_mut();
            let Some(since) = looks.remove(&group).and_then(|look| look.again) else { return };
            looks.insert(group, Look { since, again: None });
        }
    }

    async fn make_round(&self, driver: &Driver) {
        let (watched, began) = (&driver.watched, uptime());
        let lagging = self.find_lagging(driver, watched.shards(self.options().protocol.shards)).await;
        let catch_up = async |group| {
            if let Err(failure) = self.await_current(group).await {
                watched.tell((group, group), Err(failure));
            }
        };
        let lagging = lagging.into_keys().filter(|&group| watched.has(group));
        stream::iter(lagging).for_each_concurrent(None, catch_up).await;
        let round = watched.rounds.replace(watched.rounds.get() + 1);
        while watched.looks.borrow().values().any(|look| look.since <= round) {
            sleep(POLL_EVERY).await;
        }
        self.shared.feeds.vouched.lock().insert(driver.partition, began);
    }

    /// Passes a barrier in these shards, which are in order, and returns the groups whose copies may lack a write that was
    /// acknowledged before. It fails the feeds of each shard of which it cannot tell that.
    async fn find_lagging(&self, driver: &Driver, shards: Vec<Shard>) -> BTreeMap<GroupId, Lag> {
        let give_up =
            |shard: Shard| driver.watched.send_elsewhere(shard.bounds(self.options().protocol.shards));
        let deadline = Instant::now() + PATIENCE;
        let is_serving = || self.check_in_service().is_ok() && !self.shared.failure.has_happened();
        let may_wait =
            |host: &Host| is_serving() && Instant::now() < deadline && host.cut_off_from().is_none();
        let failed = driver.pass_barriers(&shards, POLL_EVERY, may_wait).await;
        (if is_serving() { &failed } else { &shards }).iter().copied().for_each(give_up);
        let lagging = driver.look(|host, _| host.lagging(&shards, &Footprint::Everything, MAX_STALE));
        lagging.unwrap_or_else(|| {
            shards.into_iter().for_each(give_up);
            BTreeMap::new()
        })
    }

    /// Waits until a group of this worker's has every acknowledged write.
    async fn await_current(&self, group: GroupId) -> Result<(), AttemptError> {
        let reading = self.driver(self.options().partition_of(group)).ask(None, |host, now, ticket| {
            host.read(now, ticket, group, Freshness::Watching, Footprint::Everything, ReadStamp::NONE)
        });
        match reading.await {
            Answer::Readable => Ok(()),
            refusal => Err(self.naming(group, self.explain(group, refusal))),
        }
    }

    /// A current sighting of each of these groups of this worker's.
    pub(super) async fn sight_current(&self, groups: Vec<GroupId>) -> Result<Vec<Sighting>, AttemptError> {
        let current = async |group| {
            self.await_current(group).await?;
            self.sight(group).await
        };
        stream::iter(groups).map(current).buffer_unordered(GROUPS_AT_ONCE).try_collect().await
    }

    /// A sighting of the group's applied state, once that is confirmed.
    async fn sight(&self, group: GroupId) -> Result<Sighting, AttemptError> {
        let view = self.confirmed_view(group, false, Instant::now() + PATIENCE).await;
        let view = view.map_err(|error| self.naming(group, error))?;
        let sighting = match Sighting::of(group, &view.reaching(Reach::Memory)) {
            Err(Error::WouldBlock) => {
                self.shared.pools.reads.run(move || Sighting::of(group, &view.reaching(Reach::Disk))).await
            }
            sighting => sighting,
        };
        self.or_fail(sighting).map_err(|error| self.naming(group, error))
    }

    /// What an error about one group is to a feed. It names the group if this copy is not served, for whichever reason, so that the
    /// client can watch the others without it.
    fn naming(&self, group: GroupId, error: AttemptError) -> AttemptError {
        let driver = self.driver(self.options().partition_of(group));
        let is_unserved = driver.is_here() && driver.look(|host, _| host.stop(group).is_some());
        if is_unserved { AttemptError::OneStopped(group) } else { error }
    }
}

fn remove_feed(driver: &Driver, number: u64, groups: &[GroupId]) {
    driver.watched.change(|feeds| groups.iter().for_each(|&group| _ = feeds.remove(&(group, number))));
    if driver.watched.feeds.borrow().is_empty() {
        driver.watched.has_feeds.lower();
        driver.act(|host, _| host.output().changed = None);
    }
}
