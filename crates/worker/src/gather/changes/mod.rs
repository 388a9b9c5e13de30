//! One page of a feed, in one shard.
//!
//! 1. The replica closes the present time and passes a barrier, and then applies the slots that it knows of. From then on, only an
//!    intent that is on its disk can add a version up to that time.
//! 2. It visits the groups that the ledger names, on a background thread. That counts as no use, and so moves no leader or lease.
//! 3. It waits until the states that it has read are confirmed.

mod ledger;

use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use quorate_entity::feed::{Bookmark, Question, Room, Selection};
use quorate_entity::global::Realm;
use quorate_protocol::{GroupId, Slot};
use quorate_storage::{Error, Reach};
use serde::{Deserialize, Serialize};

use super::search::Ending;
use crate::shared::Shared;
use crate::survey::boundary;
use crate::{AttemptError, Worker};
pub(super) use ledger::Ledger;
use ledger::{Entry, Inquiry, Life};

/// A replica with more stale or busy groups than this leaves the page to another.
const MAX_UNSETTLED: usize = 4096;
const GROUPS_AT_ONCE: usize = 256;
const MAX_VISITS: usize = 4096;
/// A page ends after so many bytes of rows, or after this time on its thread, so that it is not hedged.
const MAX_WORK: usize = 32 << 20;
const MAX_TIME: Duration = Duration::from_millis(100);

/// Asks a replica for a page of changes.
#[derive(Clone, Serialize, Deserialize)]
pub struct ChangesRequest {
    /// Which entities count.
    pub selection: Arc<Selection>,
    /// The groups, which are all of one shard.
    pub range: RangeInclusive<GroupId>,
    /// Where the first of them goes on.
    pub bookmark: Option<Bookmark>,
    /// The consumer has every change up to this version.
    pub since: u64,
    /// The version of the time at which the consumer began.
    pub began: u64,
    /// The present time, by a confirmed clock.
    pub time: u64,
    /// About how many bytes the page may have.
    pub room: usize,
}

/// A replica's answer to a [`ChangesRequest`].
#[derive(Serialize, Deserialize)]
pub enum Changes {
    /// The changes in the first groups of the range.
    Page {
        /// An encoded `FeedPage` with only groups.
        groups: Bytes,
        /// Where the rest of the range begins, if there is any.
        next: Option<(GroupId, Option<Bookmark>)>,
        /// In the groups that the page covers, no other change can get a version up to this.
        until: u64,
    },
    /// A salvage may have taken back what the consumer has.
    Salvaged,
}

impl Changes {
    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        match self {
            Changes::Page { groups, next, .. } => {
                groups.len() + next.iter().flat_map(|it| &it.1).map(Bookmark::size).sum::<usize>()
            }
            Changes::Salvaged => 0,
        }
    }
}

/// The visits of one page.
struct Round {
    shared: Arc<Shared>,
    request: ChangesRequest,
    life: Life,
    /// The groups of which an operator has chosen a copy since the consumer's version.
    doubted: Vec<GroupId>,
}

struct Visited {
    changes: Changes,
    unconfirmed: Vec<(GroupId, Slot)>,
    /// The number of the ledger's book, and what it is to learn.
    lessons: (u64, Vec<(GroupId, Entry)>),
}

impl Worker {
    /// Makes a page at this node's replica, on whichever worker owns the shard. It may be dropped at any time.
    pub async fn changes(&self, request: ChangesRequest, deadline: Instant) -> Result<Changes, AttemptError> {
        let partition = self.options().partition_of(*request.range.start());
        let paging = move |worker: Rc<Worker>| async move {
            let (tenant, shape) = (request.selection.tenant(), quorate_entity::Outline::named("feed"));
            crate::costs::of_search(tenant, shape, worker.changes_in_own_shard(request, deadline)).await
        };
        self.shared.owners.call(partition, paging).await
    }

    async fn changes_in_own_shard(
        &self,
        request: ChangesRequest,
        deadline: Instant,
    ) -> Result<Changes, AttemptError> {
        let (first, tenant) = (*request.range.start(), request.selection.tenant());
        let (shard, driver) =
            (first.shard(self.options().protocol.shards), self.driver(self.options().partition_of(first)));
        self.check_majority(first)?;
        let held = self.hold_all(&[shard], false).await.map_err(|_| AttemptError::Elsewhere)?;
        let salvage = driver.look(|host, _| host.replica(shard)?.salvage);
        let life = (driver.deletions_of(shard), driver.all_stops(), salvage);
        self.settle_for_feed(&request, deadline).await?;

        // The map tells the time of a salvage only a little after the replica serves again.
        let breaks = self.shared.directory.map().breaks();
        let breaks = breaks.filter(|it| salvage.is_none_or(|salvage| !it.lack(shard, salvage)));
        let (breaks, known) = (breaks.ok_or(AttemptError::Elsewhere)?, request.since.max(request.began));
        if breaks.has_salvage_after(shard, known) {
            return Ok(Changes::Salvaged);
        }
        let doubted = breaks.choices_after(known).filter(|it| request.range.contains(it)).collect();
        let round = Round { shared: self.shared.clone(), request, life, doubted };
        let visited = self.read_in_background(tenant, deadline, move |_| round.run()).await?;
        let Visited { changes, unconfirmed, lessons } = match visited {
            Ok(visited) => visited,
            Err(Ending::Damaged(group)) => return Err(AttemptError::OneStopped(group)),
            Err(Ending::Failed(error)) => return self.or_fail(Err(error)),
            Err(_) => return Err(AttemptError::Elsewhere),
        };
        self.confirm_in_all(held, &unconfirmed).await.map_err(|_| AttemptError::Elsewhere)?;
        if !lessons.1.is_empty() {
            // The ledger's lock may be held for milliseconds.
            let shared = self.shared.clone();
            self.shared
                .pools
                .expensive
                .spawn(move || shared.gatherer.ledger.learn(shard, lessons.0, &lessons.1));
        }
        Ok(changes)
    }

    /// Ends when this disk has every acknowledged write in the request's groups, and every version and intent up to its time.
    async fn settle_for_feed(&self, request: &ChangesRequest, deadline: Instant) -> Result<(), AttemptError> {
        let find = |closing| self.find_unsettled(request.range.clone(), closing, MAX_UNSETTLED, deadline);
        let (mut unsettled, others) = tokio::try_join!(find(Some(request.time)), find(None))?;
        unsettled.extend(others);
        if unsettled.len() >= MAX_UNSETTLED {
            return Err(AttemptError::Elsewhere);
        }
        let realm = Realm::of_project(request.selection.tenant());
        let settle = async |group| {
            let Err(error) = self.make_group_current(group).await else { return Ok(()) };
            let store = self.shared.store.clone();
            match self.shared.pools.reads.run(move || store.is_foreign(group, realm)).await {
                true => Ok(()),
                false if error == AttemptError::Stopped => Err(AttemptError::OneStopped(group)),
                false => Err(error),
            }
        };
        stream::iter(unsettled).map(settle).buffer_unordered(GROUPS_AT_ONCE).try_collect().await
    }
}

impl Round {
    fn run(&self) -> Result<Visited, Ending> {
        let (ChangesRequest { selection, range, bookmark, since, time, room, .. }, began) =
            (&self.request, Instant::now());
        let (store, first, realm) =
            (&*self.shared.store, *range.start(), Realm::of_project(selection.tenant()));
        let inquiry = Inquiry {
            store,
            shards: self.shared.options.protocol.shards,
            life: self.life,
            range: range.clone(),
            realm,
            since: *since,
            doubted: &self.doubted,
            most: MAX_VISITS,
        };
        let due = self.shared.gatherer.ledger.due(&inquiry).map_err(Ending::Failed)?;
        let mut room = Room { page: Vec::new(), bytes: *room, work: MAX_WORK };
        let (mut unconfirmed, mut lessons, mut until, mut next) = (Vec::new(), Vec::new(), *time, None);
        for (place, &(group, mut entry)) in due.groups.iter().enumerate() {
            let is_full = room.page.len() >= room.bytes || room.work == 0 || place + 1 == MAX_VISITS;
            if place > 0 && (is_full || began.elapsed() > MAX_TIME) {
                next = Some((boundary(due.groups[place - 1].0, group), None));
                break;
            }
            let is_doubted = self.doubted.contains(&group);
            let question = Question {
                selection,
                group,
                since: if is_doubted { 0 } else { *since },
                bookmark: bookmark.as_ref().filter(|_| group == first),
                marks: entry.marks,
            };
            entry.realm = entry.realm.or_else(|| store.owner(group));
            let mut visit = || -> Result<_, Error> {
                if entry.realm.map_or_else(|| store.is_foreign(group, realm), |own| !own.overlaps(realm)) {
                    return Ok(None);
                }
                let view = store.view(group, Reach::Sweep)?;
                let applied = view.head().applied;
                let found = question.answer(&view, applied, &mut room)?;
                unconfirmed.extend((!store.is_confirmed(&view)?).then_some((group, applied)));
                Ok(Some(found))
            };
            let found = store.unless_foreign(group, realm, visit()).map_err(Ending::of(group))?.flatten();
            if let Some(found) = &found {
                (entry.marks, entry.is_settled) = (found.marks, found.intent.is_none());
                until = until.min(found.intent.map_or(u64::MAX, |version| version.saturating_sub(1)));
            }
            lessons.push((group, entry));
            if let Some(rest) = found.and_then(|it| it.rest) {
                next = Some((group, Some(rest)));
                break;
            }
        }
        let changes = Changes::Page { groups: room.page.into(), next, until };
        Ok(Visited { changes, unconfirmed, lessons: (due.number, lessons) })
    }
}
