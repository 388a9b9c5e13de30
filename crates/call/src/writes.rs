//! What a commit is to write, and the checks of it that need only the request.

use std::collections::BTreeSet;

use quorate_entity::pb::commit_request::{Mode, TransactionSelector};
use quorate_entity::{Mutation, pb};
use quorate_protocol::TxnId;
use quorate_txn::Handle;
use tonic::Status;

use crate::options::is_read_only;
use crate::results::Results;

/// The longest reply that all official clients accept.
const MAX_REPLY_BYTES: usize = 4 << 20;

/// What a reply has beside its results, which is the time of the commit.
const REPLY_TIME_BYTES: usize = 14;

/// What a commit is to write.
pub struct Writes {
    /// The id of its transaction, or a new one if it names none.
    pub id: TxnId,
    pub transactional: bool,
    pub mutations: Vec<Mutation>,
    pub results: Results,
}

/// Checks that a commit's mode fits its transaction, and returns whether it is transactional.
pub fn check_mode(request: &pb::CommitRequest, handle: Option<Handle>, writes: bool) -> Result<bool, Status> {
    let read_only = match (Mode::try_from(request.mode), &request.transaction_selector) {
        (Ok(Mode::NonTransactional), None) => return Ok(false),
        (Ok(Mode::Transactional | Mode::Unspecified), Some(selector)) => match selector {
            TransactionSelector::SingleUseTransaction(options) => is_read_only(options),
            TransactionSelector::Transaction(_) => handle.is_some_and(|handle| handle.read_only),
        },
        _ => {
            return Err(Status::invalid_argument(
                "a commit is either TRANSACTIONAL and has a transaction, or NON_TRANSACTIONAL and has none.",
            ));
        }
    };
    if read_only && writes {
        return Err(Status::invalid_argument("a read-only transaction cannot write. Nothing was written."));
    }
    Ok(true)
}

/// How many groups some mutations are in, if that is more than `few`.
pub fn groups_beyond(few: usize, mutations: &[Mutation]) -> Option<usize> {
    let count =
        || BTreeSet::from_iter(mutations.chunk_by(|a, b| a.group == b.group).map(|it| it[0].group)).len();
    (mutations.len() > few).then(count).filter(|&count| count > few)
}

/// Refuses a commit whose client would reject the reply, and so take it for failed although it had applied.
pub fn check_reply_size(mutations: &[Mutation]) -> Result<(), Status> {
    if REPLY_TIME_BYTES + mutations.iter().map(Mutation::max_result_bytes).sum::<usize>() > MAX_REPLY_BYTES {
        return Err(Status::invalid_argument(
            "the reply to this commit could exceed the limit of 4 MiB that clients accept. It has about 40 bytes for \
             each mutation, 20 for each transform, and every key that was incomplete. Nothing was written. Split it up.",
        ));
    }
    Ok(())
}
