//! A read of one group outside a transaction. If it is a query of several batches, they all show one state.
//!
//! The replica that answers a batch with `NOT_FINISHED` keeps its snapshot, and the batch's end cursor names that
//! snapshot, and sums up the results so far. The official clients send the cursor back, to any node, without telling their caller.
//!
//! Some programs store such a cursor, and begin a new query from it later. Without a limit, that is the same request as
//! for the next batch. So after a pause, such a request gets only an answer that is right for both, or else an error. See
//! journal/bugs/bug-415-a-stored-cursor-is-taken-for-a-continuation.md.

use quorate_entity::{CursorNote, Read, are_the_same_batch};
use quorate_node::Error;
use quorate_protocol::GroupId;
use quorate_worker::{Consistency, ReadRequest, ReadResult, SnapshotId, SnapshotUse};
use serde::{Deserialize, Serialize};
use tonic::Status;

use super::read::join;
use super::{Call, errors};
use crate::message::Message;

/// A request that comes this many seconds after the batch that gave its cursor comes after a pause.
const PAUSE_SECONDS: u16 = 10;

/// What the cursor of an unfinished batch says of its state. The batches of a transaction leave it blank, which
/// decodes as the default.
#[derive(Default, Serialize, Deserialize)]
struct Source {
    /// The query began as a snapshot read, so a current read must not go on from its state.
    may_lag: bool,
    snapshot: Option<SnapshotId>,
    /// The snapshot is from before a pause, so it may be older than the query that now reads it.
    has_paused: bool,
    sent: Seconds,
}

/// The low bits of a second, by the wall clock and in running time. They last longer than any snapshot. The first can be
/// set back, and the second stands still without a majority, so either alone could hide a pause.
type Seconds = [[u8; 2]; 2];

impl Source {
    /// Nodes' clocks may differ, either way. That can only turn an answer from the snapshot into a checked one, or the reverse.
    fn is_after_a_pause(&self, now: Seconds) -> bool {
        let apart =
            |(now, sent)| u16::from_le_bytes(now).wrapping_sub(u16::from_le_bytes(sent)).cast_signed();
        self.has_paused || now.into_iter().zip(self.sent).any(|it| apart(it).unsigned_abs() >= PAUSE_SECONDS)
    }
}

impl Call<'_> {
    pub(super) async fn read_alone(
        &self,
        group: GroupId,
        how: Consistency,
        read: Read,
    ) -> Result<Message, Status> {
        let may_lag = how == Consistency::Snapshot;
        let earlier = read.continuation().and_then(|rest| {
            let source: Source = postcard::from_bytes(&rest.note).unwrap_or_default();
            (may_lag || !source.may_lag).then(|| {
                let may_be_new =
                    !may_lag && rest.is_unlimited() && self.caller.library.hands_out_unfinished_cursors();
                let has_paused = may_be_new && source.is_after_a_pause(self.seconds());
                (source.snapshot, has_paused, may_be_new && rest.prefers_the_present())
            })
        });
        let request = ReadRequest::new(group, how, SnapshotUse::KeepIfUnfinished, read);
        let mut from_before_the_pause = None;
        let answer = match earlier {
            Some((Some(snapshot), true, _)) => {
                from_before_the_pause = Some(snapshot);
                Box::pin(self.read_after_a_pause(request, snapshot)).await
            }
            Some((snapshot, _, is_present_first)) => {
                Box::pin(self.router.read_later_batch(request, snapshot, is_present_first, self.deadline))
                    .await
            }
            None => self.router.read(request, self.deadline).await,
        };
        let (reply, snapshot) = answer.map_err(|error| match error {
            Error::SnapshotLost => errors::query_outlived_its_state(),
            error => errors::failed_harmlessly(error),
        })?;
        if reply.needs_room.is_some() {
            return Err(errors::lookup_too_large());
        }
        join(std::slice::from_ref(&reply), reply.body.len(), |out| {
            let start = out.len() - reply.body.len();
            if reply.unfinished.is_some() {
                let mut note = CursorNote::default();
                let (has_paused, sent) = (snapshot == from_before_the_pause, self.seconds());
                postcard::to_slice(&Source { may_lag, snapshot, has_paused, sent }, &mut note)
                    .expect("a note has room for a source");
                reply.write_note(&mut out[start..], &note);
            }
        })
    }

    fn seconds(&self) -> Seconds {
        [self.node.stamp(), self.node.running_time()].map(|time| ((time / 1_000_000) as u16).to_le_bytes())
    }

    /// Reads a batch that is both current and of one state with the earlier ones: the snapshot's, if the present state
    /// has the same, and otherwise the present state's, if that has the same earlier ones.
    async fn read_after_a_pause(
        &self,
        request: ReadRequest,
        snapshot: SnapshotId,
    ) -> Result<ReadResult, Error> {
        let (router, deadline) = (self.router, self.deadline);
        let kept = router.read_later_batch(request.clone(), Some(snapshot), false, deadline).await?;
        if kept.1.is_some_and(|taken| taken != snapshot) {
            // The snapshot is gone, so this is the present state already.
            return Ok(kept);
        }
        let (present, _) = router.read(request.with(|it| it.snapshot = SnapshotUse::None), deadline).await?;
        let bodies = [kept.0.body.clone(), present.body];
        let size = bodies.iter().map(|body| body.len()).sum();
        if self.in_proportion(size, move || are_the_same_batch(bodies.each_ref())).await {
            return Ok(kept);
        }
        router.read_later_batch(request, None, false, deadline).await
    }
}
