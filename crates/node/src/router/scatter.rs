//! One read of every group in a range of ids, whichever nodes hold them.
//!
//! Each shard is [surveyed](quorate_worker::Survey) by one replica, which is found as for any read. The answers are joined
//! in the order of the groups' ids, and a page ends at an id. So it does not matter where a shard is by the next page.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use quorate_entity::{Read, Reply};
use quorate_protocol::{GroupId, Shard};
use quorate_worker::{Consistency, Finding, ReadRequest, SnapshotUse, Survey, SurveyRequest};
use tokio::time::timeout_at;

use super::Router;
use crate::Error;
use crate::peer_rpc::WorkerRequest;

/// A page that has got anywhere ends after this time, which leaves a read time to be delivered.
const MAX_PAGE_TIME: Duration = Duration::from_secs(2);
const SHARDS_AT_ONCE: u64 = 32;
const GROUPS_AT_ONCE: usize = 64;
/// The room of a read of one group, of which many may be under way.
const ROOM_OF_ONE_GROUP: usize = 64 << 10;

/// The answers of the first groups of a range.
pub struct Gathered {
    /// Those that are not empty, in the order of the groups' ids.
    pub replies: Vec<Reply>,
    /// Where the rest of the range begins, if there is any.
    pub next: Option<GroupId>,
    /// No group that the read may be meant for has a higher version, even if its answer is empty.
    pub version: u64,
}

/// When a page is full.
#[derive(Clone, Copy)]
pub struct PageSize {
    /// The most replies.
    pub groups: usize,
    /// No group is added once the [work](Reply::work) of the others has reached this.
    pub work: u64,
}

impl Router {
    /// Makes a read in the first groups of a range. Each answer reflects every write that was acknowledged before this
    /// call, or else is that of this `time`. A group or a shard that cannot be read ends the page, and is an error only if it is the first.
    pub async fn scatter(
        &self,
        read: &Read,
        range: RangeInclusive<GroupId>,
        time: Option<u64>,
        size: PageSize,
        deadline: Instant,
    ) -> Result<Gathered, Error> {
        let (first, last) = range.into_inner();
        let gathered = Gathered { replies: Vec::new(), next: Some(first), version: 0 };
        let hurry =
            Instant::now() + MAX_PAGE_TIME.min(deadline.saturating_duration_since(Instant::now()) / 2);
        let mut page = Page { router: self, read, time, first, last, left: size, hurry, deadline, gathered };
        match page.fill().await {
            Err(Some(error)) if !page.has_advanced() => Err(error),
            _ => Ok(page.gathered),
        }
    }

    async fn survey(
        &self,
        shard: Shard,
        request: SurveyRequest,
        time: Option<u64>,
        deadline: Instant,
    ) -> Result<Survey, Error> {
        let (peers, request) = (self.replicas(), &request);
        let attempt = |node, is_overflow, deadline| async move {
            if node == peers.me {
                return peers.worker.survey(request.clone(), time, deadline).await;
            }
            let question = match time {
                Some(time) => WorkerRequest::SurveyAt { request: request.clone(), is_overflow, time },
                None => WorkerRequest::Survey { request: request.clone(), is_overflow },
            };
            question.ask(&peers.client, node, deadline).await
        };
        self.route(request.read.tenant(), shard, false, deadline, attempt).await
    }

    async fn read_unsettled(
        &self,
        read: &Read,
        group: GroupId,
        time: Option<u64>,
        deadline: Instant,
    ) -> Result<Reply, Error> {
        let read = read.clone().for_group(group).within(ROOM_OF_ONE_GROUP);
        // Whoever waits for an outbox's letters cares only for those that are still there.
        let with_time = if read.scans_outboxes() { Consistency::Closing } else { Consistency::At };
        let request =
            ReadRequest::new(group, time.map_or(Consistency::Current, with_time), SnapshotUse::None, read);
        match self.read(request, deadline).await {
            Err(Error::Unavailable { why, sent }) => {
                Err(Error::Unavailable { why: format!("group {group} cannot be read: {why}"), sent })
            }
            result => Ok(result?.0),
        }
    }
}

/// A page while it is filled. Whenever that stops, `gathered` is right as it is.
struct Page<'a> {
    router: &'a Router,
    read: &'a Read,
    time: Option<u64>,
    first: GroupId,
    last: GroupId,
    left: PageSize,
    hurry: Instant,
    deadline: Instant,
    gathered: Gathered,
}

/// Ends a page early: with an error, or because it is full or late.
type Ending = Option<Error>;

impl Page<'_> {
    fn has_advanced(&self) -> bool {
        self.gathered.next != Some(self.first)
    }

    /// The next of some results, unless the page has something to show and its time is up.
    async fn await_next<T>(
        &self,
        results: impl Future<Output = Option<Result<T, Error>>>,
    ) -> Result<Option<T>, Ending> {
        let next = match self.has_advanced() {
            true => timeout_at(self.hurry.into(), results).await.map_err(|_| None)?,
            false => results.await,
        };
        Ok(next.transpose()?)
    }

    /// Surveys one shard, and then as many at once as are likely to fit.
    async fn fill(&mut self) -> Result<(), Ending> {
        let &mut Page { router, read, time, last, deadline, .. } = self;
        let (shards, mut at_once) = (router.replicas().config.cluster.shards, 1);
        while let Some(first) = self.gathered.next.filter(|_| at_once > 0) {
            let (work, mut largest) = (self.left.work / at_once, 1);
            let wave = (first.shard(shards).0..=last.shard(shards).0).take(at_once as usize).map(Shard);
            let survey = async |shard: Shard| {
                let (start, end) = shard.bounds(shards);
                let request =
                    SurveyRequest { range: first.max(start)..=last.min(end), read: read.clone(), work };
                let beyond = (end < last).then(|| Shard(shard.0 + 1).bounds(shards).0);
                Ok((router.survey(shard, request, time, deadline).await?, beyond))
            };
            let mut surveys = stream::iter(wave).map(survey).buffered(at_once as usize);
            while let Some((Survey { findings, next, work }, beyond)) =
                self.await_next(surveys.next()).await?
            {
                let of_replies: u64 = findings.iter().flat_map(|it| &it.reply).map(|reply| reply.work).sum();
                self.add(findings).await?;
                self.left.work = self.left.work.saturating_sub(work.saturating_sub(of_replies));
                (self.gathered.next, largest) = (next.or(beyond), largest.max(work));
                if next.is_some() {
                    return Ok(());
                }
            }
            at_once = SHARDS_AT_ONCE.min(self.left.work.div_ceil(2 * largest));
        }
        Ok(())
    }

    async fn add(&mut self, findings: Vec<Finding>) -> Result<(), Ending> {
        let &mut Page { router, read, time, deadline, .. } = self;
        let unsettled = Vec::from_iter(findings.iter().filter(|it| it.reply.is_none()).map(|it| it.group));
        let reads = stream::iter(unsettled).map(|group| router.read_unsettled(read, group, time, deadline));
        let mut reads = reads.buffered(GROUPS_AT_ONCE);
        for Finding { reply, from, .. } in findings {
            self.gathered.next = Some(from);
            if self.left.groups == 0 || self.left.work == 0 {
                return Err(None);
            }
            let reply = match reply {
                Some(reply) => reply,
                None => self.await_next(reads.next()).await?.expect("each unsettled group is read"),
            };
            self.left.work = self.left.work.saturating_sub(reply.work);
            self.gathered.version = self.gathered.version.max(reply.version);
            if !reply.body.is_empty() {
                self.left.groups -= 1;
                self.gathered.replies.push(reply);
            }
        }
        Ok(())
    }
}
