//! A consumer's place in the feed. The consumer keeps it, so nodes need keep nothing.

use std::ops::RangeInclusive;

use quorate_entity::feed::{Bookmark, Selection};
use quorate_entity::strong_hash;
use quorate_protocol::{GroupId, Shard};
use serde::{Deserialize, Serialize};

use super::FeedError;

const FORMAT: u8 = 1;
/// The present of two nodes may differ by so many microseconds. A position that is further ahead is of a clock that has been put back.
const MAX_LEAD: u64 = 2_000_000;
/// While the bookmarks take more bytes than this, no further shard gets one, since the position is a part of every reply.
const MAX_BOOKMARK_BYTES: usize = 512 << 10;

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
    /// What `since` may become. With 0, `since` is no real time that the consumer's copy has reached until this pass has ended.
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

    /// Takes back all that it says of the present `time` and later. Commits have been made since it was given, whatever their versions.
    /// Returns the shards in which it was so far ahead that no time tells what has happened since.
    pub fn hold_below(&mut self, time: u64, shards: u16) -> Vec<Shard> {
        let mut far_ahead = Vec::new();
        let is_far_ahead = |version: u64| version > time.saturating_add(MAX_LEAD);
        if is_far_ahead(self.began) {
            self.began = time;
        }
        for place in 0..self.lanes.len() {
            if is_far_ahead(self.lanes[place].since) {
                let (shard, groups) = self.groups_of(place, shards);
                self.lanes[place].pass = Some(Pass { until: 0, next: *groups.start(), bookmark: None });
                far_ahead.push(shard);
            }
            let (lane, last) = (&mut self.lanes[place], time.saturating_sub(1));
            lane.since = lane.since.min(last);
            if let Some(pass) = &mut lane.pass {
                pass.until = if is_far_ahead(pass.until) { 0 } else { pass.until.min(last) };
            }
        }
        far_ahead
    }

    /// The consumer's copy has every entity as of this version, or newer, unless it is 0.
    pub fn complete_until(&self) -> u64 {
        let is_lacking =
            |lane: &Lane| lane.is_within_reset() || lane.pass.as_ref().is_some_and(|it| it.until == 0);
        self.lanes.iter().map(|lane| if is_lacking(lane) { 0 } else { lane.since }).min().unwrap_or(0)
    }

    /// The places of the lanes that the next page asks. Resets are finished first, or the copy might never be
    /// complete. So are all bookmarks, while they take too much.
    pub fn next_lanes(&self, width: usize) -> Vec<usize> {
        let has_room = self.has_room_for_bookmarks();
        let is_urgent = |lane: &Lane| lane.is_within_reset() || (!has_room && lane.bookmark().is_some());
        let urgent =
            (0..self.lanes.len()).filter(|&it| is_urgent(&self.lanes[it]) && !self.lanes[it].has_failed);
        let urgent = Vec::from_iter(urgent.take(width));
        if urgent.is_empty() { (self.turn..self.lanes.len()).take(width).collect() } else { urgent }
    }

    /// Notes that this lane has been asked. One that was asked out of its turn makes no other miss its own.
    pub fn note_asked(&mut self, place: usize) {
        if place == self.turn {
            self.turn = (place + 1) % self.lanes.len();
        }
    }

    /// Whether a lane without a bookmark may get one.
    pub fn has_room_for_bookmarks(&self) -> bool {
        self.lanes.iter().filter_map(Lane::bookmark).map(Bookmark::size).sum::<usize>() < MAX_BOOKMARK_BYTES
    }

    /// A lane's shard, and those of its groups that are in the range.
    pub fn groups_of(&self, lane: usize, shards: u16) -> (Shard, RangeInclusive<GroupId>) {
        let shard = Shard(self.range.start().shard(shards).0 + lane as u16);
        let (first, last) = shard.bounds(shards);
        (shard, first.max(*self.range.start())..=last.min(*self.range.end()))
    }
}

impl Lane {
    /// Where it goes on, if that is within a group.
    pub fn bookmark(&self) -> Option<&Bookmark> {
        self.pass.as_ref()?.bookmark.as_ref()
    }

    /// Whether the consumer lacks a part of a group that it has had.
    fn is_within_reset(&self) -> bool {
        self.since > 0 && self.bookmark().is_some_and(Bookmark::is_within_reset)
    }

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

#[cfg(test)]
mod tests {
    use quorate_entity::scan::ScanGroupsRequest;

    use super::*;

    const SHARDS: u16 = 2048;
    const NOW: u64 = 1 << 50;

    fn complete_until(since: u64) -> Position {
        let scan = ScanGroupsRequest { project_id: "mail".into(), ..Default::default() };
        let all = GroupId([0; 16])..=GroupId([u8::MAX; 16]);
        let mut position = Position::new(&Selection::new(&scan, &[]).unwrap(), all, SHARDS, since);
        position.lanes.iter_mut().for_each(|lane| lane.advance(since, None));
        position
    }

    fn bookmark(bytes: usize, is_within_reset: bool) -> Bookmark {
        postcard::from_bytes(&postcard::to_stdvec(&(vec![7u8; bytes], is_within_reset)).unwrap()).unwrap()
    }

    #[test]
    fn a_position_from_a_fast_clock_vouches_for_nothing_until_each_shard_has_been_read_again() {
        let mut position = complete_until(NOW + MAX_LEAD);
        assert_eq!(position.hold_below(NOW, SHARDS), []);
        assert_eq!(position.complete_until(), NOW - 1);

        let mut position = complete_until(NOW + 30 * MAX_LEAD);
        for (lap, expected) in [(0, 0), (1, NOW - 1), (2, NOW + 1)] {
            let far_ahead = position.hold_below(NOW + lap, SHARDS);
            assert_eq!((far_ahead.len() == usize::from(SHARDS), position.began), (lap == 0, NOW));
            assert_eq!(position.complete_until(), expected);
            position.lanes.iter_mut().for_each(|lane| lane.advance(NOW + lap, None));
        }
    }

    #[test]
    fn the_copy_becomes_complete_although_every_pass_resets_a_large_group() {
        let (mut position, mut pages) = (complete_until(1), [0; SHARDS as usize]);
        let mut laps = (0..1000).map(|_| {
            for place in position.next_lanes(128) {
                pages[place] += 1;
                let goes_on = pages[place] % (2 + place % 7) != 0;
                position.lanes[place]
                    .advance(NOW, goes_on.then(|| (GroupId::default(), Some(bookmark(8, true)))));
                position.note_asked(place);
            }
            position.complete_until()
        });
        assert!(laps.any(|it| it == NOW));
    }

    #[test]
    fn a_shard_that_fails_within_a_reset_holds_up_no_other() {
        let (mut position, mut is_due) = (complete_until(1), true);
        let (busy, failing, reset) = (0, 2000, || Some((GroupId::default(), Some(bookmark(8, true)))));
        position.lanes[failing].advance(NOW, reset());
        for _ in 0..100 {
            for place in position.next_lanes(128) {
                match place {
                    _ if place == failing => position.lanes[place].has_failed = true,
                    _ if place == busy && is_due => position.lanes[place].advance(NOW, reset()),
                    _ => position.lanes[place].advance(NOW, None),
                }
                is_due ^= place == busy;
                position.note_asked(place);
            }
        }
        assert_eq!(position.lanes.iter().filter(|it| it.since < NOW).count(), 1);
    }

    #[test]
    fn shards_with_long_keys_are_all_copied_with_a_short_position() {
        let (mut position, mut pages) = (complete_until(1), [0; SHARDS as usize]);
        while position.complete_until() < NOW {
            for place in position.next_lanes(128) {
                pages[place] += 1;
                let next = (pages[place] < 3).then(|| (GroupId::default(), Some(bookmark(6000, false))));
                position.lanes[place].advance(NOW, next);
                position.note_asked(place);
            }
            assert!(position.encode().len() < 3 * MAX_BOOKMARK_BYTES);
        }
    }
}
