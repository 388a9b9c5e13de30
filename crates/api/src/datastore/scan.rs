//! `ScanGroups`, a method of our own, which lists the groups of a project.

use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use prost::Message as _;
use quorate_call::failed_harmlessly;
use quorate_call::message::Message;
use quorate_call::scan::Scan;
use quorate_entity::scan::{Marks, OutboxSpan, Posted, ScanGroupsResponse};
use quorate_entity::{Offsets, Read, Reply, pb};
use quorate_node::PageSize;
use quorate_protocol::GroupId;
use quorate_protocol::version::Feature;
use quorate_worker::{Consistency, ReadRequest, SnapshotUse};
use tonic::Status;

use super::Call;
use super::read::join;

/// A page and its last group must fit in the 4 MiB that clients accept.
const PAGE_BYTES: u64 = 2 << 20;
const SENDERS_AT_ONCE: usize = 256;
const MARKS_AT_ONCE: usize = 64;
const LOOK_EVERY: Duration = Duration::from_millis(200);

fn corrupt(why: quorate_entity::Corrupt) -> Status {
    Status::unavailable(why.to_string())
}

impl Call<'_> {
    pub(super) async fn scan(&self, scan: Scan) -> Result<Message, Status> {
        let Scan { read, range, groups, time, lists_messages, receiver } = scan;
        let time = match time {
            Some(time) => match self.version_at(time).await? {
                // An exact version names a state that the scan has chosen itself.
                version if time <= Offsets::EXACT && self.router.offsets().precedes_a_correction(version) => {
                    return Err(super::read_time::from_before_a_rise());
                }
                version => Some(version),
            },
            None => None,
        };
        if let Some(receiver) = receiver {
            return self.list_marks(receiver, read, time).await;
        }
        let Some(range) = range else { return Ok(Message::of(&ScanGroupsResponse::default())) };
        let has_waited = read.scans_outboxes();
        self.node.stamp_to_use(self.deadline).await.map_err(failed_harmlessly)?;
        if let Some(time) = time {
            self.check_time_of_scan(time).await?;
        }
        let page =
            self.router.scatter(&read, range, time, PageSize { groups, work: PAGE_BYTES }, self.deadline);
        let page = page.await.map_err(failed_harmlessly)?;
        let covering = page.version.max(self.node.surely_passed().unwrap_or(0));
        let offsets = self.router.offsets().clone();
        let is_covered = self.router.is_near(covering) && covering > 0;
        let is_exact = is_covered && self.node.map().allows(Feature::ExactExports);
        let mut end = ScanGroupsResponse {
            covered_by: if is_covered { offsets.time_of(covering) } else { 0 },
            exactly_covered_by: if is_exact { Offsets::EXACT + covering } else { 0 },
            version_to_time: if offsets.is_empty() { 0 } else { Offsets::EXACT },
            next: page.next.map(|id| id.0.into()).unwrap_or_default(),
            has_waited,
            ..Default::default()
        };
        if let Some(time) = time.filter(|_| lists_messages) {
            let (letters, rest) = Posted::page(&page.replies).map_err(corrupt)?;
            if let Some(rest) = rest {
                (end.next, end.next_message) = (rest.sender.0.into(), rest.place());
            }
            end.messages = self.still_underway(&read, &letters, time).await?;
            return Ok(Message::of(&end));
        }
        if has_waited {
            let senders = stream::iter(&page.replies).map(Ok);
            senders
                .try_for_each_concurrent(SENDERS_AT_ONCE, |found| self.await_delivery(&read, found))
                .await?;
            return Ok(Message::of(&end));
        }
        let size = page.replies.iter().map(|reply| reply.body.len()).sum::<usize>() + end.encoded_len();
        join(&page.replies, size, |out| end.encode_raw(out))
    }

    async fn list_marks(&self, receiver: GroupId, read: Read, time: Option<u64>) -> Result<Message, Status> {
        let mut response = ScanGroupsResponse::default();
        if self.node.map().allows(Feature::ReadsOfMarksAndSharedCommits) {
            if let Some(time) = time {
                self.check_time_of_scan(time).await?;
            }
            let reply =
                self.read_group(receiver, time.map_or(Consistency::Current, Consistency::At), read).await?;
            let marks = Marks::decode(&reply.body[..]).ok().filter(|_| reply.is_sound());
            let marks = marks.ok_or_else(|| corrupt(quorate_entity::Corrupt("a page of marks")))?;
            response.marks = Some(marks).filter(|marks| *marks != Marks::withheld());
        }
        Ok(Message::of(&response))
    }

    /// A scan may last for longer than an hour, and needs no history for the groups that stay as they were. So no time is too old.
    pub(super) async fn check_time_of_scan(&self, time: u64) -> Result<(), Status> {
        self.at(time.max(self.node.stamp())).await.map(drop)
    }

    /// What those of some `letters` will do that had not arrived at this time.
    async fn still_underway(
        &self,
        read: &Read,
        letters: &[Posted],
        time: u64,
    ) -> Result<Vec<pb::Mutation>, Status> {
        let queues =
            Vec::from_iter(letters.chunk_by(|a, b| (a.sender, a.receiver) == (b.sender, b.receiver)));
        let requests = Vec::from_iter(queues.iter().map(|queue| {
            let Posted { sender, receiver, .. } = queue[0];
            let mark = Read::mark(read.tenant(), receiver, sender);
            ReadRequest::new(receiver, Consistency::At(time), SnapshotUse::None, mark)
        }));
        let marks = stream::iter(requests).map(|request| self.router.read(request, self.deadline));
        let marks: Vec<_> = marks.buffered(MARKS_AT_ONCE).try_collect().await.map_err(failed_harmlessly)?;
        let left = queues.iter().zip(&marks).flat_map(|(queue, (mark, _))| {
            queue.iter().filter_map(|letter| letter.unless_taken(mark).transpose())
        });
        left.collect::<Result<_, _>>().map_err(corrupt)
    }

    /// Waits until the letters that were `found` in an outbox have left it, which they do only once they have arrived.
    async fn await_delivery(&self, read: &Read, found: &Reply) -> Result<(), Status> {
        let span = |reply: &Reply| OutboxSpan::of(reply).map_err(corrupt);
        let Some(OutboxSpan { sender, newest, .. }) = span(found)? else { return Ok(()) };
        while Instant::now() + 5 * LOOK_EVERY < self.deadline {
            tokio::time::sleep(LOOK_EVERY).await;
            let request = ReadRequest::new(
                sender,
                Consistency::Current,
                SnapshotUse::None,
                read.clone().for_group(sender),
            );
            let (reply, _) = self.router.read(request, self.deadline).await.map_err(failed_harmlessly)?;
            if span(&reply)?.is_none_or(|left| left.oldest > newest) {
                return Ok(());
            }
        }
        Err(Status::unavailable(format!(
            "group {sender} has queued messages that have not arrived yet. Try again."
        )))
    }
}
