//! `ScanGroups`, a method of our own, which lists the groups of a project.

use std::ops::RangeInclusive;

use prost::Message as _;
use quorate_entity::scan::{ScanGroupsRequest, ScanGroupsResponse};
use quorate_entity::{Invalid, Read, Scope};
use quorate_node::PageSize;
use quorate_protocol::GroupId;
use tonic::Status;

use super::read::join;
use super::{Call, failed_harmlessly};
use crate::message::Message;

/// A page and its last group must fit in the 4 MiB that clients accept.
const PAGE_BYTES: u64 = 2 << 20;
const GROUP_BYTES: usize = 1 << 20;

/// A checked request.
pub struct Scan {
    pub read: Read,
    range: Option<RangeInclusive<GroupId>>,
    groups: usize,
}

impl Scan {
    pub fn new(scope: Scope, request: ScanGroupsRequest) -> Result<Scan, Invalid> {
        let groups = if request.limit == 0 { usize::MAX } else { request.limit as usize };
        Ok(Scan { range: request.range()?, groups, read: Read::scan(scope, request)?.within(GROUP_BYTES) })
    }
}

impl Call<'_> {
    pub(super) async fn scan(&self, Scan { read, range, groups }: Scan) -> Result<Message, Status> {
        let Some(range) = range else { return Ok(Message::of(&ScanGroupsResponse::default())) };
        let page = self.router.scatter(&read, range, PageSize { groups, work: PAGE_BYTES }, self.deadline);
        let page = page.await.map_err(failed_harmlessly)?;
        let end = ScanGroupsResponse {
            groups: Vec::new(),
            next: page.next.map(|id| id.0.into()).unwrap_or_default(),
        };
        let size = page.replies.iter().map(|reply| reply.body.len()).sum::<usize>() + end.encoded_len();
        join(&page.replies, size, |out| end.encode_raw(out))
    }
}
