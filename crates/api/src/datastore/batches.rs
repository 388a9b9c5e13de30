//! A read of one group outside a transaction. If it is a query of several batches, they all show one state.
//!
//! The replica that answers a batch with `NOT_FINISHED` keeps its snapshot, and the batch's end cursor names that
//! snapshot, and sums up the results so far. The official clients send the cursor back, to any node, without telling their caller.

use quorate_entity::{CursorNote, Read};
use quorate_node::Error;
use quorate_protocol::GroupId;
use quorate_worker::{Consistency, ReadRequest, SnapshotId, SnapshotUse};
use serde::{Deserialize, Serialize};
use tonic::Status;

use super::{Call, errors};
use crate::message::Message;

/// What the cursor of an unfinished batch says of its state. The batches of a transaction leave it blank, which
/// decodes as the default.
#[derive(Default, Serialize, Deserialize)]
struct Source {
    /// The query began as a snapshot read, so a current read must not go on from its state.
    may_lag: bool,
    snapshot: Option<SnapshotId>,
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
            (may_lag || !source.may_lag).then(|| (source.snapshot, !may_lag && rest.prefers_the_present()))
        });
        let request = ReadRequest { group, consistency: how, snapshot: SnapshotUse::KeepIfUnfinished, read };
        let answer = match earlier {
            Some((snapshot, is_present_first)) => {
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
        Ok(Message::build(reply.body.len(), |out| {
            let start = out.len();
            out.extend_from_slice(&reply.body);
            if reply.unfinished.is_some() {
                let mut note = CursorNote::default();
                postcard::to_slice(&Source { may_lag, snapshot }, &mut note)
                    .expect("a note has room for a source");
                reply.write_note(&mut out[start..], &note);
            }
        }))
    }
}
