//! A request to list groups, or their changes.

use std::ops::RangeInclusive;

use bytes::Bytes;
use quorate_entity::feed::{FeedRequest, Selection};
use quorate_entity::scan::ScanGroupsRequest;
use quorate_entity::{Invalid, Read, Scope};
use quorate_protocol::GroupId;

/// A page and its last group must fit in the 4 MiB that clients accept.
const GROUP_BYTES: usize = 1 << 20;

/// A checked request.
pub struct Scan {
    pub read: Read,
    pub range: Option<RangeInclusive<GroupId>>,
    pub groups: usize,
    pub time: Option<u64>,
    pub lists_messages: bool,
    /// The group whose marks it lists, in place of a range.
    pub receiver: Option<GroupId>,
}

impl Scan {
    pub fn new(scope: Scope, request: ScanGroupsRequest) -> Result<Scan, Invalid> {
        let groups = if request.limit == 0 { usize::MAX } else { request.limit as usize };
        let time = (request.read_time != 0).then_some(request.read_time);
        let lists_messages = time.is_some() && request.is_of_outboxes() && !request.awaits_messages;
        let range = request.range()?;
        let (receiver, read) = match &request.marks_of {
            Some(key) => Read::marks(scope, key, &request).map(|(group, read)| (Some(group), read))?,
            None if lists_messages => (None, Read::letters(scope, request)?),
            None => (None, Read::scan(scope, request)?.within(GROUP_BYTES)),
        };
        Ok(Scan { read, range, groups, time, lists_messages, receiver })
    }
}

/// A checked request for the next page of a feed.
pub struct Feed {
    pub selection: Selection,
    pub range: RangeInclusive<GroupId>,
    pub position: Bytes,
}

impl Feed {
    pub fn new(scan: &ScanGroupsRequest, feed: &FeedRequest) -> Result<Feed, Invalid> {
        let range =
            scan.range()?.ok_or_else(|| Invalid::Argument("a feed's end must be after its start".into()))?;
        Ok(Feed { selection: Selection::new(scan, &feed.kinds)?, range, position: feed.position.clone() })
    }
}
