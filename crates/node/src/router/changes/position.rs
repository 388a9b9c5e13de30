//! A consumer's place in the feed. The consumer keeps it, so nodes need keep nothing.

use std::ops::RangeInclusive;

use quorate_entity::feed::{Bookmark, Selection};
use quorate_entity::strong_hash;
use quorate_protocol::{GroupId, Shard};
use serde::{Deserialize, Serialize};

use super::FeedError;

const FORMAT: u8 = 1;

/// Each shard advances by itself, so one that is down or has much to send holds up no other.
#[derive(Serialize, Deserialize)]
pub struct Position {
    /// Those of its [`Selection`].
    fingerprints: [[u8; 8]; 2],
    /// The version of the time of the consumer's first request.
    pub began: u64,
    pub range: RangeInclusive<GroupId>,
    /// One for each shard of the range.
    pub lanes: Vec<Lane>,
    /// The lane with which the next page begins, and how many that asks at once.
    pub turn: usize,
    pub width: usize,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lane {
    /// The consumer has every change up to this version.
    pub since: u64,
    pub pass: Option<Pass>,
    /// Its last page has failed, so nobody is to hurry for its sake.
    pub has_failed: bool,
}

/// A pass over a shard's groups that has not reached the last.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pass {
    /// What `since` may become.
    pub until: u64,
    pub next: GroupId,
    pub bookmark: Option<Bookmark>,
}

fn shards_of(range: &RangeInclusive<GroupId>, shards: u16) -> RangeInclusive<usize> {
    let [first, last] = [range.start(), range.end()].map(|it| usize::from(it.shard(shards).0));
    first..=last
}

impl Position {
    pub fn new(selection: &Selection, range: RangeInclusive<GroupId>, shards: u16, began: u64) -> Position {
        let lanes = shards_of(&range, shards).map(|_| Lane::default()).collect();
        Position { fingerprints: selection.fingerprints(), began, range, lanes, turn: 0, width: 16 }
    }

    pub fn encode(&self) -> Vec<u8> {
        let content = postcard::to_stdvec(&(FORMAT, self)).expect("a position serializes");
        [&content[..], &strong_hash::<8>(&content)].concat()
    }

    /// Checks a client's position, and narrows it to `range`.
    pub fn decode(
        bytes: &[u8],
        selection: &Selection,
        range: RangeInclusive<GroupId>,
        shards: u16,
    ) -> Result<Position, FeedError> {
        const DAMAGED: FeedError = FeedError::BadPosition("the position is damaged, or is not one of a feed");
        let content = bytes.split_last_chunk::<8>().filter(|(content, sum)| strong_hash(content) == **sum);
        let Some(([FORMAT, content @ ..], _)) = content else { return Err(DAMAGED) };
        let mut position: Position = postcard::from_bytes(content).map_err(|_| DAMAGED)?;
        let [cluster, selected] = selection.fingerprints();
        if position.fingerprints[1] != selected {
            return Err(FeedError::BadPosition(
                "the position is that of another project, database, namespace or choice of kinds",
            ));
        }
        if position.fingerprints[0] != cluster {
            return Err(FeedError::OtherCluster);
        }
        if !position.range.contains(range.start()) || !position.range.contains(range.end()) {
            return Err(FeedError::BadPosition("the position does not cover this part of the groups"));
        }
        let (had, wanted) = (shards_of(&position.range, shards), shards_of(&range, shards));
        if position.lanes.len() != had.clone().count() || position.turn >= position.lanes.len() {
            return Err(DAMAGED);
        }
        if position.range != range {
            let lanes = position.lanes[wanted.start() - had.start()..=wanted.end() - had.start()].to_vec();
            position = Position { range, lanes, turn: 0, ..position };
        }
        // A pass that stands outside the range begins again.
        for lane in 0..position.lanes.len() {
            let (_, groups) = position.groups_of(lane, shards);
            position.lanes[lane].pass.take_if(|pass| !groups.contains(&pass.next));
        }
        Ok(position)
    }

    /// A lane's shard, and those of its groups that are in the range.
    pub fn groups_of(&self, lane: usize, shards: u16) -> (Shard, RangeInclusive<GroupId>) {
        let shard = Shard(self.range.start().shard(shards).0 + lane as u16);
        let (first, last) = shard.bounds(shards);
        (shard, first.max(*self.range.start())..=last.min(*self.range.end()))
    }
}

impl Lane {
    /// Notes a page that holds `until` some version, and after which the pass goes on at `next`.
    pub fn advance(&mut self, until: u64, next: Option<(GroupId, Option<Bookmark>)>) {
        let until = self.pass.take().map_or(until, |pass| pass.until.min(until));
        self.has_failed = false;
        match next {
            Some((next, bookmark)) => self.pass = Some(Pass { until, next, bookmark }),
            None => self.since = self.since.max(until),
        }
    }
}
