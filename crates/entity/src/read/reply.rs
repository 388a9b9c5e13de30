//! The answer to a read, with the checksums that guard it until it leaves.

use bytes::Bytes;
use quorate_protocol::Slot;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Read;
use crate::error::require;
use crate::query::{CursorNote, Overlap};
use crate::write::{KEPT_DAYS, MAX_DELETIONS};
use crate::{Index, IndexRequest, Invalid, ReadSet, codec};

/// The answer to a [`Read`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reply {
    /// An encoded `LookupResponse`, `RunQueryResponse` or `RunAggregationQueryResponse` of at most
    /// [`Reply::MAX_BYTES`], with no `transaction` or `read_time`. Protobuf merges messages joined end to end.
    pub body: Bytes,
    /// What the read saw, for its transaction's commit to check. It is empty unless the read was
    /// [observing](Read::observing).
    pub observed: ReadSet,
    /// If this is set, the body is empty. It would have about this many bytes, which is more than
    /// a reply may have, or than [`Read::within`] allowed.
    pub needs_room: Option<usize>,
    /// If this is set, the body is empty. The query's earlier batches had results that this state does not have.
    pub is_other_state: bool,
    /// If this is set, the body is a batch that says `NOT_FINISHED`, and its end cursor has a blank [`CursorNote`] at
    /// this offset.
    pub unfinished: Option<usize>,
    /// What a batch has in common with the state of its query's earlier batches, if it is to be one of them.
    pub overlap: Option<Box<Overlap>>,
    /// If this is set, the body is empty. A result lies beyond the end of a query that the request may or may not continue.
    pub(crate) is_past_unclear_end: bool,
    /// If this is set, the body is empty. The query asks for the deletions since a version of which the group cannot tell.
    pub(crate) is_too_far_behind: bool,
    /// The last slot of the state that it shows.
    pub slot: Slot,
    /// The group's version in that state.
    pub version: u64,
    /// The group has no later version up to this time, and will never get one. It is 0 if the replica has not told.
    #[serde(skip)]
    pub holds_until: u64,
    /// The group may have an [`Intent`](crate::Intent) in that state, for which a current read may have to wait.
    pub is_unfinished: bool,
    /// The work that the read took, as its [`Meter`](crate::Meter) counted it.
    pub work: u64,
    /// What would have shortened the scan, if it was long.
    #[serde(skip)]
    pub wish: Option<IndexRequest>,
    /// The checksum of the request, as it was when it had been answered.
    pub(crate) request: u64,
    /// Of what the client is to be told. A reply may wait for seconds for its confirmation, and for other replies.
    pub(crate) checksum: u64,
}

impl Reply {
    /// Several clients refuse a message of over 4 MiB. This leaves room for the id of a transaction.
    pub const MAX_BYTES: usize = (4 << 20) - 1024;

    /// What takes its place if the group cannot tell what it has deleted since the version that `read` names.
    #[must_use]
    pub fn out_of_range(self, read: &Read) -> Reply {
        let Reply { slot, version, is_unfinished, work, .. } = self;
        Reply { is_too_far_behind: true, slot, version, is_unfinished, work, ..Reply::default() }.sealed(read)
    }

    /// Gives it its checksums, once `read` has been answered.
    pub(crate) fn sealed(self, read: &Read) -> Reply {
        Reply { request: read.checksum(), checksum: self.checksum(), ..self }
    }

    fn checksum(&self) -> u64 {
        let verdicts = (
            self.needs_room,
            self.is_other_state,
            self.is_past_unclear_end,
            self.is_too_far_behind,
            &self.overlap,
        );
        xxh3_64_with_seed(
            &self.body,
            codec::checksum(&(verdicts, self.unfinished, self.slot, self.version, self.is_unfinished)),
        )
    }

    /// Fails if the reply to a query has no body, because no answer would surely be right.
    pub fn check_end(&self) -> Result<(), Invalid> {
        if self.is_too_far_behind {
            return Err(Invalid::OutOfRange(format!(
                "the group cannot tell what has been deleted since that version. The group has been erased since, or the version \
                 is over {KEPT_DAYS} days or {MAX_DELETIONS} deletions old, or it is not one of this group's, or an operator \
                 may have taken writes back since. Read all the entities again"
            )));
        }
        require!(
            !self.is_past_unclear_end,
            "the start cursor is from an unfinished query that had an end cursor, and this request has none, so it is \
             unclear whether to stop there. To read that much up to an end cursor, ask for it in pages of under 4 MiB. \
             To read on beyond it, give the new query a higher limit than the old one had, or any if that had none"
        );
        Ok(())
    }

    /// Whether its query will ask for another batch.
    pub fn expects_more(&self) -> bool {
        self.unfinished.is_some() || self.overlap.as_ref().is_some_and(|overlap| overlap.is_unfinished)
    }

    /// Whether it has not changed since it was made.
    pub fn is_sound(&self) -> bool {
        self.checksum == self.checksum()
    }

    pub(crate) fn is_same_as(&self, other: &Reply) -> bool {
        let checksums = |it: &Reply| (it.request, it.checksum, it.observed.checksum());
        checksums(self) == checksums(other)
    }

    /// Whether it is sound, and the request that it answers was still what `read` was made with.
    pub fn answers(&self, read: &Read) -> bool {
        self.request == read.checksum && self.is_sound()
    }

    /// Whether a `read` that has been kept beside it is still the one that it has answered.
    pub fn is_still_for(&self, read: &Read) -> bool {
        self.request == read.checksum()
    }

    /// Fills in the note of an unfinished batch's end cursor, in a `copy` of the body.
    pub fn write_note(&self, copy: &mut [u8], note: &CursorNote) {
        let blank = self.unfinished.and_then(|offset| copy.get_mut(offset..)?.first_chunk_mut());
        blank.into_iter().for_each(|blank| *blank = *note);
    }

    /// The index that the read asks for, if the group has room for it.
    pub fn wanted(&self) -> Option<Index> {
        match &self.wish {
            Some(IndexRequest::Build(index)) => Some(index.clone()),
            _ => None,
        }
    }
}
