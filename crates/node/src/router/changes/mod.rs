//! One page of a feed: the next changes of some shards, each from one of its replicas, which is found as for any read.

mod position;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use quorate_entity::feed::{FeedPage, Selection};
use quorate_protocol::{GroupId, Shard};
use quorate_worker::{Changes, ChangesRequest};

use super::Router;
use crate::Error;
use crate::peer_rpc::WorkerRequest;
use position::Position;

/// What the shards of one page share. Those whose last pages were full share as much again. Each takes one entity in any case.
const PAGE_BYTES: usize = 2 << 20;
/// Shards that would take a page and its position beyond this are left to the next, since clients accept 4 MiB.
const MAX_PAGE_BYTES: usize = 7 << 19;
const WIDTHS: RangeInclusive<usize> = 2..=128;
/// A shard that is down delays the page of the others by this much.
const MAX_WAIT: Duration = Duration::from_secs(4);
const MAX_TROUBLES: usize = 8;

/// Why a feed has no page.
#[derive(Debug, thiserror::Error)]
pub enum FeedError {
    /// The client has given a wrong position.
    #[error("{0}.")]
    BadPosition(&'static str),
    /// The position is of no use here.
    #[error(
        "the position is that of another cluster, or of the one that this was restored from. Drop your copy, and begin again \
         without a position."
    )]
    OtherCluster,
    /// The consumer may have writes that were given up.
    #[error(
        "shard {0} has been salvaged since this position, which may have taken writes back. Drop your copy of this part, and \
         begin again without a position."
    )]
    Salvaged(u16),
    /// None of the feed's shards could be read.
    #[error(transparent)]
    Failed(#[from] Error),
}

impl Router {
    /// The changes after a client's position, as parts of an encoded page, and the rest of that page. `time` is the present, which is closed.
    pub async fn changes(
        &self,
        selection: Selection,
        range: RangeInclusive<GroupId>,
        position: &[u8],
        time: u64,
        deadline: Instant,
    ) -> Result<(Vec<Bytes>, FeedPage), FeedError> {
        let shards = self.replicas().config.cluster.shards;
        let selection = Arc::new(selection.in_cluster(self.replicas().directory.map().creation.cluster));
        let most = MAX_PAGE_BYTES.saturating_sub(position.len());
        let page_bytes = PAGE_BYTES.min(most * 2 / 3);
        let mut position = match position {
            [] => Position::new(&selection, range, shards, time),
            bytes => Position::decode(bytes, &selection, range, shards)?,
        };
        let was_salvaged = |shard: &Shard| {
            self.replicas().directory.map().breaks().is_none_or(|it| it.has_salvage_after(*shard, 0))
        };
        if let Some(shard) = position.hold_below(time, shards).into_iter().find(was_salvaged) {
            return Err(FeedError::Salvaged(shard.0));
        }
        let width = position.width.clamp(*WIDTHS.start(), *WIDTHS.end());
        let (lanes, has_room) = (position.next_lanes(width), position.has_room_for_bookmarks());
        let deadline =
            Instant::now() + MAX_WAIT.min(deadline.saturating_duration_since(Instant::now()) * 3 / 4);
        let busy = lanes.iter().filter(|&&it| position.lanes[it].pass.is_some()).count();
        let asking = lanes.iter().map(|&place| {
            let ((shard, groups), lane) = (position.groups_of(place, shards), &position.lanes[place]);
            let request = ChangesRequest {
                selection: selection.clone(),
                range: lane.pass.as_ref().map_or(*groups.start(), |it| it.next)..=*groups.end(),
                bookmark: lane.bookmark().cloned(),
                since: lane.since,
                began: position.began,
                time,
                room: page_bytes / if lane.pass.is_some() { busy } else { lanes.len() },
            };
            async move { (place, shard, self.changes_in(shard, request, deadline).await) }
        });
        let answers = join_all(asking).await;

        let (mut parts, mut bytes, mut failures) = (Vec::new(), 0, Vec::new());
        for (place, shard, answer) in answers {
            let size = answer.as_ref().map_or(0, Changes::size);
            if bytes > 0 && bytes + size > most {
                bytes += size;
                break;
            }
            position.note_asked(place);
            bytes += size;
            match answer {
                // The shards that have the bookmarks are down, and hold up only those that would need one too.
                Ok(Changes::Page { next: Some((_, Some(_))), .. })
                    if !has_room && position.lanes[place].bookmark().is_none() => {}
                Ok(Changes::Page { groups, next, until }) => {
                    parts.push(groups);
                    position.lanes[place].advance(until, next);
                }
                Ok(Changes::Salvaged) => return Err(FeedError::Salvaged(shard.0)),
                Err(error) => {
                    position.lanes[place].has_failed = true;
                    failures.push((shard, error));
                }
            }
        }
        if failures.len() == position.lanes.len() {
            return Err(failures.swap_remove(0).1.into());
        }
        position.width = match bytes {
            _ if bytes > page_bytes * 3 / 4 => lanes.len() / 2,
            _ if bytes < page_bytes / 4 => width * 2,
            _ => width,
        };
        let (offsets, since) = (self.offsets(), position.complete_until());
        let trouble = |(shard, why): &(Shard, Error)| format!("shard {} cannot be read: {why}", shard.0);
        let page = FeedPage {
            groups: Vec::new(),
            has_more: position.turn > 0
                || position.lanes.iter().any(|it| it.pass.is_some() && !it.has_failed),
            complete_until: offsets.true_time_of(since).filter(|_| since > 0).unwrap_or(0),
            time: offsets.time_of(time),
            troubles: failures.iter().take(MAX_TROUBLES).map(trouble).collect(),
            position: position.encode(),
        };
        Ok((parts, page))
    }

    async fn changes_in(
        &self,
        shard: Shard,
        request: ChangesRequest,
        deadline: Instant,
    ) -> Result<Changes, Error> {
        let (peers, request) = (self.replicas(), &request);
        let attempt = |node, is_overflow, deadline| async move {
            if node == peers.me {
                return peers.worker.changes(request.clone(), deadline).await;
            }
            let question = WorkerRequest::Changes { request: Box::new(request.clone()), is_overflow };
            question.ask(&peers.client, node, deadline).await
        };
        self.route(request.selection.tenant(), shard, false, deadline, attempt).await
    }
}
