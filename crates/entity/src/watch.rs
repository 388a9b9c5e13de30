//! `Watch`, which tells a client when groups change: its messages, and their limits.
//!
//! `docs/quorate.proto` has the messages in protobuf's own language.

use bytes::Bytes;
use prost::Message;
use quorate_protocol::GroupId;
use serde::{Deserialize, Serialize};

use crate::error::require;
use crate::head::HeadSummary;
use crate::message::{Key, wire};
use crate::{Invalid, Rows, Scope, pb};

/// The path of the call in gRPC.
pub const GRPC_PATH: &str = "/quorate.v1.Quorate/Watch";
/// The most groups in one request.
pub const MAX_GROUPS: usize = 10_000;
/// The most bytes of all its keys. The rest of a valid request takes less.
const MAX_BYTES: usize = 2 << 20;
/// No valid key takes more in any encoding, and decoding one can take many times its size.
pub const MAX_KEY_BYTES: usize = 64 << 10;
const GROUPS: u32 = 1;

/// Asks to be told whenever one of some groups has changed.
#[derive(Clone, PartialEq, Message)]
pub struct WatchRequest {
    /// The groups.
    #[prost(message, repeated, tag = "1")]
    pub groups: Vec<WatchedGroup>,
    /// The project.
    #[prost(string, tag = "8")]
    pub project_id: String,
    /// The database.
    #[prost(string, tag = "9")]
    pub database_id: String,
}

/// One group of a [`WatchRequest`].
#[derive(Clone, PartialEq, Message)]
pub struct WatchedGroup {
    /// Any encoded `Key` of the group.
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    /// The last version of the group that the client knows, or zero.
    #[prost(uint64, tag = "2")]
    pub version: u64,
}

/// One message of a watch. Without changes it is a heartbeat.
#[derive(Clone, PartialEq, Message, Serialize, Deserialize)]
pub struct WatchResponse {
    /// The groups that have changed, each once.
    #[prost(message, repeated, tag = "1")]
    pub changes: Vec<Change>,
}

/// Says that a group has a new version.
#[derive(Clone, Copy, PartialEq, Message, Serialize, Deserialize)]
pub struct Change {
    /// The group's place in the request, from zero.
    #[prost(uint32, tag = "1")]
    pub group: u32,
    /// Its version.
    #[prost(uint64, tag = "2")]
    pub version: u64,
}

/// What a watch needs to know of one state of a group.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sighting {
    /// The group.
    pub group: GroupId,
    /// Its version.
    pub version: u64,
    /// A transaction over several groups may have committed with a later version, which this group has yet to get.
    pub is_unfinished: bool,
}

impl Sighting {
    /// Looks at the group's rows.
    pub fn of<R: Rows>(group: GroupId, rows: &R) -> Result<Sighting, R::Error> {
        let HeadSummary { version, is_unfinished, .. } = HeadSummary::load(rows)?;
        Ok(Sighting { group, version, is_unfinished })
    }
}

/// How much longer an encoded request is than usual for its groups. The limits on watched groups bound only the usual part.
pub fn bytes_beyond_usual(request: &[u8]) -> usize {
    const USUAL_BYTES: usize = 96;
    request.len().saturating_sub(USUAL_BYTES * wire::delimited(request, GROUPS).take(MAX_GROUPS).count())
}

fn malformed(why: prost::DecodeError) -> Invalid {
    Invalid::Argument(format!("this is not a Watch request: {why}"))
}

impl WatchRequest {
    /// Decodes a request, but not its keys.
    pub fn parse(encoded: Bytes) -> Result<WatchRequest, Invalid> {
        let check = |groups: usize, bytes: usize| {
            require!(
                bytes <= MAX_BYTES,
                "the keys of a watch take over {} MiB. For more, open several",
                MAX_BYTES >> 20
            );
            require!(
                (1..=MAX_GROUPS).contains(&groups),
                "a watch must name 1 to {MAX_GROUPS} groups. For more, open several"
            );
            Ok(())
        };
        // This runs on a thread that serves sockets, so it does not decode what is far too large.
        check(wire::delimited(&encoded, GROUPS).take(MAX_GROUPS + 1).count(), encoded.len() / 2)?;
        let request = WatchRequest::decode(encoded).map_err(malformed)?;
        check(request.groups.len(), request.groups.iter().map(|it| it.key.len()).sum()).map(|()| request)
    }

    /// Checks the keys, and returns each one's group with the client's version.
    pub fn positions(&self) -> Result<Vec<(GroupId, u64)>, Invalid> {
        let scope = Scope::new(&self.project_id, &self.database_id)?;
        let position = |(place, it): (usize, &WatchedGroup)| {
            let group = it
                .check(scope)
                .map_err(|why| Invalid::Argument(format!("group {place} of the watch: {why}")));
            Ok((group?, it.version))
        };
        self.groups.iter().enumerate().map(position).collect()
    }

    /// The first group, if its key is valid.
    pub fn first_group(&self) -> Option<GroupId> {
        self.groups.first()?.check(Scope::new(&self.project_id, &self.database_id).ok()?).ok()
    }
}

impl WatchedGroup {
    fn check(&self, scope: Scope) -> Result<GroupId, Invalid> {
        require!(i64::try_from(self.version).is_ok(), "a version cannot be negative");
        require!(self.key.len() <= MAX_KEY_BYTES, "the key is too long");
        let regular = pb::Key::decode(&self.key[..]).map_err(malformed)?.encode_to_vec();
        let mut key = Key::parse(&regular)?;
        scope.check_own(&mut key, true)?;
        key.group()
    }
}
