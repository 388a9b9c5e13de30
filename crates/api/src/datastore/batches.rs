//! A read of one group outside a transaction, which may be a later batch of a query.
//!
//! The replica that answers a batch with `NOT_FINISHED` keeps its snapshot, and the batch's end cursor names that
//! snapshot, and sums up the results so far. The official clients send the cursor back, to any node, without telling their caller.
//!
//! Some programs store such a cursor, and begin a new query from it later. Where that may be the very request for the
//! next batch, it is always answered from the present state, or else refused. The snapshot only says whether that answer
//! fits the earlier batches. See journal/bugs/bug-415-a-stored-cursor-is-taken-for-a-continuation.md.

use quorate_call::errors;
use quorate_call::message::Message;
use quorate_entity::{CursorNote, Read};
use quorate_node::Error;
use quorate_protocol::GroupId;
use quorate_worker::{Consistency, ReadRequest, ReadResult, SnapshotId, SnapshotUse};
use serde::{Deserialize, Serialize};
use tonic::Status;

use super::read::join;
use super::{Call, read_time};

/// What the cursor of an unfinished batch says of its state. The batches of a transaction leave it blank, which
/// decodes as the default.
#[derive(Default, Serialize, Deserialize)]
struct Source {
    /// The query began as a snapshot read, so a current read must not go on from its state.
    may_lag: bool,
    snapshot: Option<SnapshotId>,
    /// No program has got any cursor of this query, so none can have passed it to another library as a new query's start.
    is_hidden: bool,
}

impl Call<'_> {
    pub(super) async fn read_alone(
        &self,
        group: GroupId,
        how: Consistency,
        read: Read,
    ) -> Result<Message, Status> {
        let may_lag = how == Consistency::Snapshot;
        let source =
            read.continuation().map(|rest| postcard::from_bytes::<Source>(&rest.note).unwrap_or_default());
        // A later batch may come from a state of any age.
        let age = if source.is_some() { u64::MAX } else { 0 };
        // A current query from a snapshot query's cursor is a new one, unless its client may have dropped the option, as Ruby's does.
        let habits = self.caller.library.habits();
        let source = source.filter(|source| may_lag || !source.may_lag || habits.is_unexamined);
        let was_hidden = source.as_ref().is_none_or(|it| it.is_hidden);
        let must_be_current = !may_lag && (read.may_be_new() || !was_hidden);
        let is_hidden = was_hidden && habits.hides_cursors;
        let request = self.stamped(ReadRequest::new(group, how, SnapshotUse::KeepIfUnfinished, read));
        let answer = match source {
            Some(source) if must_be_current => {
                Box::pin(self.read_current_batch(request, source.snapshot)).await
            }
            Some(source) => {
                let request = request.with(|it| it.read = it.read.clone().in_one_state());
                Box::pin(self.router.read_later_batch(request, source.snapshot, self.deadline)).await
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
        reply.check_end().map_err(errors::invalid)?;
        join(std::slice::from_ref(&reply), reply.body.len() + read_time::MAX_BYTES, |out| {
            let start = out.len() - reply.body.len();
            if reply.unfinished.is_some() {
                let mut note = CursorNote::default();
                postcard::to_slice(&Source { may_lag, snapshot, is_hidden }, &mut note)
                    .expect("a note has room for a source");
                reply.write_note(&mut out[start..], &note);
            }
            read_time::put(self.method, self.time_of(std::slice::from_ref(&reply), how, age), out, start);
        })
    }

    /// Reads a batch from the present state. It must fit the earlier batches: either their `snapshot` has the same
    /// results in the batch's range, or the present state has the same before it. Returns the snapshot to go on with.
    async fn read_current_batch(
        &self,
        request: ReadRequest,
        snapshot: Option<SnapshotId>,
    ) -> Result<ReadResult, Error> {
        let (router, deadline) = (self.router, self.deadline);
        let release =
            |unneeded: Option<SnapshotId>| unneeded.into_iter().for_each(|it| router.drop_snapshot(it));
        let (present, taken) =
            router.read(request.with(|it| it.read = it.read.clone().comparing()), deadline).await?;
        let answer = match present.overlap.clone() {
            None => (present, taken),
            Some(overlap) => {
                release(taken);
                let request = request.with(|it| it.read = it.read.clone().confirming(overlap));
                match router.read_later_batch(request, snapshot, deadline).await? {
                    (confirmation, _) if confirmation.overlap.is_some() => return Ok((present, snapshot)),
                    answer => answer,
                }
            }
        };
        release(snapshot.filter(|it| self.node.map().member(it.node).is_some()));
        Ok(answer)
    }
}
