//! `ScanGroups`, which lists the groups of a project: its messages, and what it reads of each group.
//!
//! `docs/quorate.proto` has the messages in protobuf's own language.

use std::ops::{ControlFlow, RangeInclusive};

use bytes::Bytes;
use prost::Message;
use quorate_protocol::GroupId;
use serde::{Deserialize, Serialize};

use crate::error::require;
use crate::feed::{FeedPage, FeedRequest};
use crate::message::{Key, wire};
use crate::ordered::Edge;
use crate::queue::OUTBOX_KIND;
pub use crate::queue::{OutboxSpan, Posted};
use crate::rows::{continue_if, try_scan_metered};
use crate::stored::Stored;
use crate::{Invalid, Meter, Rows, layout, pb, root_of};

const GROUPS: u32 = 1;
const ROOT: u32 = 1;
const ENTITIES: u32 = 2;
const VERSION: u32 = 3;
const MAX_NAME_BYTES: usize = 1500;
/// The work that an entity counts as, beside one unit for each byte. So a limit on work bounds the size of a reply.
const WORK_PER_ENTITY: usize = 32;

/// Asks for the groups in a range of positions.
///
/// A group's position is a hash of its root key. It is written as up to 16 bytes, which are padded with zeros and compare
/// as one big-endian number. So equal ranges have about equally many groups.
#[derive(Clone, PartialEq, Eq, Hash, Message, Serialize, Deserialize)]
pub struct ScanGroupsRequest {
    /// The first position.
    #[prost(bytes = "vec", tag = "1")]
    pub start: Vec<u8>,
    /// The position before which the scan ends. If it is empty, the scan goes on to the last.
    #[prost(bytes = "vec", tag = "2")]
    pub end: Vec<u8>,
    /// The most groups in the reply, unless it is zero.
    #[prost(uint32, tag = "3")]
    pub limit: u32,
    /// Unless it is empty, only entities of this kind count.
    #[prost(string, tag = "4")]
    pub kind: String,
    /// Small groups are to come with their entities.
    #[prost(bool, tag = "5")]
    pub with_entities: bool,
    /// `database_id` is ignored.
    #[prost(bool, tag = "6")]
    pub all_databases: bool,
    /// `namespace_id` is ignored.
    #[prost(bool, tag = "7")]
    pub all_namespaces: bool,
    /// The project.
    #[prost(string, tag = "8")]
    pub project_id: String,
    /// The database.
    #[prost(string, tag = "9")]
    pub database_id: String,
    /// The namespace.
    #[prost(string, tag = "10")]
    pub namespace_id: String,
    /// Unless it is zero, each group is shown at its last version up to this time, in microseconds since 1970.
    /// Nodes send it beside the request, whose encoding version 12 must know.
    #[prost(uint64, tag = "11")]
    #[serde(skip)]
    pub read_time: u64,
    /// The last reply's `next_message`.
    #[prost(bytes = "vec", tag = "12")]
    #[serde(skip)]
    pub start_message: Vec<u8>,
    /// A scan of outboxes with a `read_time` lists no messages. It waits until all that were sent up to that time have arrived.
    #[prost(bool, tag = "13")]
    #[serde(skip)]
    pub awaits_messages: bool,
    /// The reply has only the [`Marks`] of this encoded key's group, from `start_message` on.
    #[prost(bytes = "bytes", optional, tag = "14")]
    #[serde(skip)]
    pub marks_of: Option<Bytes>,
    /// The reply has only the next page of the range's changes.
    #[prost(message, optional, tag = "15")]
    #[serde(skip)]
    pub feed: Option<FeedRequest>,
}

/// The first groups of the range, in the order of their positions. There may be none, although more follow.
#[derive(Clone, PartialEq, Message)]
pub struct ScanGroupsResponse {
    /// The groups that have any entities.
    #[prost(message, repeated, tag = "1")]
    pub groups: Vec<ScannedGroup>,
    /// The `start` of the next request. It is empty at the end of the range, and never expires.
    #[prost(bytes = "vec", tag = "2")]
    pub next: Vec<u8>,
    /// The request was [of outboxes](ScanGroupsRequest::is_of_outboxes), and the cluster's version knows what that means.
    #[prost(bool, tag = "3")]
    pub has_waited: bool,
    /// A `read_time` that covers all that the page's groups have, deletions included. It is zero if no such time can be read.
    #[prost(uint64, tag = "4")]
    pub covered_by: u64,
    /// For a scan of outboxes with a `read_time`: what the messages will do that were on their way then. Each queue is in its order.
    #[prost(message, repeated, tag = "6")]
    pub messages: Vec<pb::Mutation>,
    /// The `start_message` of the next request.
    #[prost(bytes = "vec", tag = "7")]
    pub next_message: Vec<u8>,
    /// The answer to `marks_of`. It is missing until the cluster has been upgraded to version 14, and for a group that has been erased.
    #[prost(message, optional, tag = "8")]
    pub marks: Option<Marks>,
    /// A group's `version` plus this is the `read_time` that shows its state.
    #[prost(uint64, tag = "9")]
    pub version_to_time: u64,
    /// The answer to `feed`.
    #[prost(message, optional, tag = "10")]
    pub feed: Option<FeedPage>,
    /// From version 15, `covered_by` as a `read_time` that is no date, and so keeps its meaning when wrong clocks are put right.
    #[prost(uint64, tag = "11")]
    pub exactly_covered_by: u64,
}

impl ScanGroupsResponse {
    /// The number of `feed`.
    pub const FEED_FIELD: u32 = 10;
}

/// How far a group has taken the messages of each group that has ever sent it one.
#[derive(Clone, PartialEq, Message)]
pub struct Marks {
    /// Each is the 16 bytes of a sender's position, and then some that change whenever a message arrives from that sender.
    #[prost(bytes = "vec", repeated, tag = "1")]
    pub marks: Vec<Vec<u8>>,
    /// The `start_message` of the next request. It is empty after the last mark.
    #[prost(bytes = "vec", tag = "2")]
    pub next: Vec<u8>,
}

impl Marks {
    /// What a group tells its own node in place of a page that no client may see. No other page is empty and has a `next`.
    pub fn withheld() -> Marks {
        Marks { marks: Vec::new(), next: vec![u8::MAX; 17] }
    }
}

/// A group that has entities.
#[derive(Clone, PartialEq, Message)]
pub struct ScannedGroup {
    /// Its root key, which need not have an entity itself.
    #[prost(message, optional, tag = "1")]
    pub root: Option<pb::Key>,
    /// All its entities in the order of their keys, or else none. Then an ancestor query gets them.
    #[prost(message, repeated, tag = "2")]
    pub entities: Vec<pb::EntityResult>,
    /// If they were too large, its version. A query shows the same state at the `read_time` that `version_to_time` gives.
    #[prost(uint64, tag = "3")]
    pub version: u64,
}

/// The number that a position stands for.
pub fn position(bytes: &[u8]) -> Result<u128, Invalid> {
    require!(bytes.len() <= 16, "a position of a scan has {} bytes, and the most is 16", bytes.len());
    Ok(u128::from_be_bytes(std::array::from_fn(|place| bytes.get(place).copied().unwrap_or(0))))
}

impl ScanGroupsRequest {
    /// The ids of the groups in its range, unless that is empty.
    pub fn range(&self) -> Result<Option<RangeInclusive<GroupId>>, Invalid> {
        let (first, id) = (position(&self.start)?, |position: u128| GroupId(position.to_be_bytes()));
        let last = if self.end.is_empty() { Some(u128::MAX) } else { position(&self.end)?.checked_sub(1) };
        Ok(last.filter(|&last| first <= last).map(|last| id(first)..=id(last)))
    }

    /// A scan of the kind `__outbox__` lists no groups. Each page waits until the messages that its groups have queued so far
    /// have arrived, in all of the project's databases and namespaces. With a `read_time` it lists messages instead.
    pub fn is_of_outboxes(&self) -> bool {
        self.kind.as_bytes() == OUTBOX_KIND
    }

    /// The request is hashed for every group, so it must be short.
    pub(crate) fn check(&self) -> Result<(), Invalid> {
        let longest = self.kind.len().max(self.namespace_id.len()).max(self.start_message.len());
        require!(
            longest <= MAX_NAME_BYTES,
            "a scan's kind, namespace or start_message has more than {MAX_NAME_BYTES} bytes"
        );
        Ok(())
    }

    pub(crate) fn covers(&self, root: &Key) -> bool {
        let partition = root.partition.unwrap_or_default();
        partition.project == self.project_id.as_bytes()
            && (self.is_of_outboxes()
                || (self.all_databases || partition.database == self.database_id.as_bytes())
                    && (self.all_namespaces || partition.namespace == self.namespace_id.as_bytes()))
    }

    /// See [`Read::rules_out`](crate::Read::rules_out). A root that hashes to the group's id is right, whatever else is not.
    pub(crate) fn rules_out<R: Rows>(&self, rows: &R, group: GroupId) -> Result<bool, R::Error> {
        let Some(root) = root_of(rows)? else { return Ok(false) };
        let root = Key::from(&root);
        Ok(root.group() == Ok(group) && !self.covers(&root))
    }

    /// An encoded response with this group, if it belongs in one. Its entities are left out if they take more than `room`.
    pub(crate) fn answer<R: Rows>(
        &self,
        rows: &R,
        group: GroupId,
        room: usize,
        meter: &Meter,
    ) -> Result<Vec<u8>, R::Error> {
        if self.is_of_outboxes() {
            return OutboxSpan::read(rows, group, &self.project_id, meter);
        }
        let prefix =
            if self.kind.is_empty() { [layout::ENTITY][..].into() } else { layout::kind_prefix(&self.kind) };
        let (mut scanned, mut entities, mut size) = (Vec::new(), Vec::new(), 0);
        try_scan_metered(rows, &(prefix.clone()..Edge::LAST.under(&prefix)), false, meter, |row, entity| {
            if scanned.is_empty() {
                let mut root = Stored::parse(entity)?.key()?;
                root.path.truncate(1);
                // The entities of the cluster's own groups have keys that do not lead to them.
                if !self.covers(&root) || root.group() != Ok(group) {
                    return Ok(ControlFlow::Break(()));
                }
                root.put(&mut scanned, ROOT);
                meter.note(scanned.len());
            }
            if self.with_entities {
                meter.note(entity.len() + WORK_PER_ENTITY);
                size += entity.len() + WORK_PER_ENTITY;
                entities.push((layout::split_entity_row(row)?.1.to_vec(), entity.to_vec()));
            }
            Ok(continue_if(self.with_entities && size <= room))
        })?;
        if size <= room {
            entities.sort_unstable();
            entities.iter().for_each(|(_, entity)| wire::put_bytes(&mut scanned, ENTITIES, &[entity]));
        } else {
            prost::encoding::uint64::encode(VERSION, &crate::version_of(rows)?.unwrap_or(0), &mut scanned);
        }
        let mut response = Vec::new();
        if !scanned.is_empty() {
            wire::put_bytes(&mut response, GROUPS, &[&scanned]);
        }
        Ok(response)
    }
}
