//! Failures, in the codes that make the official clients do the right thing.
//!
//! They run a transaction again on `ABORTED`, so that is only for one that certainly never commits.
//! They send a call again on `UNAVAILABLE`, and not on `RESOURCE_EXHAUSTED`, so shed load is the former.
//! A commit without a transaction id applies each time that it is sent, so one that may have applied gets
//! a code that its caller's library leaves to the program: see [`Library::code_for_doubt`].

use quorate_entity::{Committed, Fingerprint, Invalid, Outcome};
use quorate_route::Error;
use quorate_txn::BadHandle;
use tonic::{Code, Status};

use super::cause::caused;
pub use super::effect::MAY_STILL_COMMIT;
use super::effect::left_in_doubt;
use super::library::Library;
use super::options::named_transaction;

/// Why a request fails whose mutations, reads or results have failed their checksums.
pub const BAD_MEMORY: &str = "a part of this call has changed in the node's memory, which may be faulty";

/// Why a transaction is refused whose id says that it begins in the future.
pub const NOT_BEGUN: &str = "by this node's clock, the transaction has not begun yet";

const ENDED: &str = "the transaction has already been";

/// The error of a request that could never succeed.
pub fn invalid(invalid: Invalid) -> Status {
    match invalid {
        Invalid::Argument(why) => Status::invalid_argument(why),
        Invalid::Unsupported(why) => Status::unimplemented(why),
        Invalid::OutOfRange(why) => Status::out_of_range(why),
    }
}

/// The error of a transaction that certainly never commits.
pub fn aborted(why: impl std::fmt::Display) -> Status {
    Status::aborted(format!("{why}. Nothing was written. Run the transaction again."))
}

/// The error of a transaction that this node no longer has.
pub fn not_open() -> Status {
    aborted("the transaction was aborted in another of its calls, has expired, or has lost its node")
}

/// The error that makes this library run a transaction again whose read, with this `request`, has failed so. After `ABORTED`, ndb
/// would only repeat the read. It runs the transaction again after any code that it takes for lasting.
pub fn of_a_read(library: Library, request: &[u8], failure: Status) -> Status {
    match (library, failure.code()) {
        (Library::Ndb, Code::Aborted) if named_transaction(request).is_some() => {
            Status::failed_precondition(failure.message())
        }
        _ => failure,
    }
}

/// The error of a call in a transaction that its client has ended.
pub fn ended(how: &str) -> Status {
    Status::invalid_argument(format!("{ENDED} {how}. Begin a new one."))
}

/// The error of a read in a transaction whose commit has been refused.
pub fn after_refusal() -> Status {
    aborted(format_args!("{ENDED} asked to commit, and was refused"))
}

/// Whether this failure of a read shows that its transaction has had a `Commit` or a `Rollback`.
pub fn was_ended_by_its_client(failure: &Status) -> bool {
    failure.message().starts_with(ENDED)
}

pub fn table_full() -> Status {
    Status::unavailable(
        "this project has too many transactions open at this node. Nothing was written. \
         Commit or roll back the ones that you have begun, and try again.",
    )
}

/// The error of a commit that adds data to a shard whose disks are nearly full.
pub fn no_room(why: String) -> Status {
    Status::unavailable(format!(
        "{why}. This call did nothing. Reads and deletes go on. Try again once data has been deleted, or disks have been added."
    ))
}

pub fn bad_handle(why: BadHandle) -> Status {
    match why {
        BadHandle::Malformed => Status::invalid_argument(
            "this is not a transaction of this project and database. Nothing was done. \
             Use the id that BeginTransaction gave you.",
        ),
        BadHandle::OtherVersion => Status::unknown(
            "another release of Quorate has begun this transaction, so this one cannot tell how it has ended. \
             It may have committed. Read the entities to find out.",
        ),
    }
}

/// The error of a call in a gateway's transaction, anywhere but at the gateway that has its record.
pub fn of_another_gateway() -> Status {
    Status::unknown(
        "only the gateway that has begun this transaction can tell how it has ended, and only while it has its commit list. \
         If its commit was sent, that may have applied. Read the entities to find out, and send all calls of a transaction to one gateway.",
    )
}

/// The error of a `Rollback` after provisional reads, upon which the program may have acted.
pub fn reads_unconfirmed() -> Status {
    aborted(
        "the transaction is rolled back, but its provisional reads were out of date, or could not be checked",
    )
}

/// The error that this library hands to its program if a `Rollback` has failed so. After `ABORTED`, Java's and ndb would only repeat
/// the call, Java's for half a minute.
pub fn of_a_rollback(library: Library, failure: Status) -> Status {
    match library {
        Library::Java | Library::Ndb if are_reads_unconfirmed(&failure) => {
            Status::failed_precondition(failure.message())
        }
        _ => failure,
    }
}

/// Whether it is the error of [`reads_unconfirmed`].
pub fn are_reads_unconfirmed(failure: &Status) -> bool {
    failure.message().starts_with(reads_unconfirmed().message())
}

pub fn has_committed() -> Status {
    Status::unknown("the transaction has committed, so it cannot be rolled back. Do not run it again.")
}

/// The same, if no earlier call has been told so.
pub fn turns_out_committed() -> Status {
    Status::unknown(
        "the transaction has committed, so it cannot be rolled back. Its commit had been in doubt. Do not run it again.",
    )
}

/// The error of a commit that a gateway has not sent, because it could not list it.
pub fn unlisted(why: String) -> Status {
    Status::unavailable(format!("this process cannot write to its commit list: {why}. Nothing was written."))
}

/// The error of a commit without a transaction id that may be its library's copy of an earlier one.
pub fn may_be_an_echo(library: Library) -> Status {
    Status::new(
        library.code_for_doubt(),
        "a commit with the same mutations may have lost its answer, when the gateway or the single node crashed or was paused, or when its client \
         timed out or lost its connection. This may be the client library's copy of it, so it was not sent again. \
         The first one may have been written. \
         Read the entities to find out. To write the same again, use a transaction, or wait for two minutes.",
    )
}

/// The error of a read that does not fit the other reads of its transaction.
pub fn outdated(read_only: bool) -> Status {
    let advice = if read_only { ". With a read_time, a read-only transaction is never aborted" } else { "" };
    aborted(format!("contention: another transaction changed something after this one read it{advice}"))
}

pub fn lookup_too_large() -> Status {
    Status::invalid_argument(
        "the lookup asks for more than one reply can hold: the entities of one group and the keys of all others \
         exceed the limit of 4 MiB. Nothing was read. Ask for fewer keys at a time, or begin the transaction first: \
         one that BeginTransaction has begun, which may be read-only, shows one state of a group in several replies.",
    )
}

/// The refusal of a lookup that has a field which only ports may add, or a note that no node has made.
pub fn foreign_field() -> Status {
    Status::invalid_argument("the lookup has a field that is not Datastore's.")
}

pub fn query_outlived_its_state() -> Status {
    Status::aborted(
        "the query cannot go on, because the results of its earlier batches have changed, and either those of the next \
         have too, or the earlier state is no longer kept. Run the query again: with a read_time, or in a \
         read-only transaction, it keeps one state. To go on from this cursor in the present state, give the query a \
         higher limit than it had, or any limit if it had none.",
    )
}

/// The port parses GQL, so a request has some here only if the port has overlooked it.
pub fn gql() -> Status {
    Status::invalid_argument("the request has GQL among many repeated fields. Encode each field once.")
}

/// The node's own account of a failure, followed by `advice`.
pub fn failed(error: Error, advice: &str) -> Status {
    let code = match error {
        Error::Invalid(why) => return invalid(why),
        Error::SnapshotLost => return aborted(error),
        Error::NoHistory => {
            return Status::failed_precondition(format!("{error}. Use `quorate restore` with a backup."));
        }
        Error::Overloaded { .. } | Error::Unavailable { .. } | Error::Locked(_) => Code::Unavailable,
        Error::Deadline { .. } => Code::DeadlineExceeded,
    };
    caused(code, format!("{error}. {advice}"), Some(error))
}

/// The error of a call that has had no effect.
pub fn failed_harmlessly(error: Error) -> Status {
    let advice = match &error {
        Error::Overloaded { rejected, .. } => {
            format!("Try again in {} ms.", rejected.retry_after.as_millis())
        }
        _ => "Try again.".into(),
    };
    failed(error, &format!("This call did nothing. {advice}"))
}

/// What the log has decided, as a result or as the error that a client expects.
pub fn verdict(outcome: Outcome) -> Result<Committed, Status> {
    Err(match outcome {
        Outcome::Committed(committed) => return Ok(committed),
        // Programs tell a conflict by this word, which Datastore uses.
        Outcome::Aborted { why } => aborted(format_args!("contention: {why}")),
        Outcome::Cancelled => aborted("the transaction was cancelled before it could commit"),
        Outcome::AlreadyExists { key } => Status::already_exists(format!(
            "entity already exists: {key}. Nothing was written. To replace it, use upsert."
        )),
        Outcome::NotFound { key } => Status::not_found(format!(
            "no entity to update: {key}. Nothing was written. To create it, use upsert."
        )),
        Outcome::Conflict { key } => Status::failed_precondition(format!(
            "{key} is not at the version that the mutation names. Nothing was written. Read it again."
        )),
        Outcome::Invalid(why) => invalid(why),
        // Only a fence refers, and that is followed before anybody asks for a verdict.
        Outcome::Forgotten | Outcome::Referred(_) => forgotten(),
        // These answer steps, and never a transaction.
        Outcome::Locked(_) | Outcome::Blocked(_) | Outcome::Done => left_in_doubt(None),
    })
}

/// The same for a commit with this fingerprint, which may not be the one that the log has taken.
pub fn verdict_on(fingerprint: Fingerprint, outcome: Outcome) -> Result<Committed, Status> {
    Some(verdict(outcome)?)
        .filter(|committed| committed.fingerprint == fingerprint)
        .ok_or_else(another_commit)
}

/// The error of a transaction whose outcome the logs no longer keep.
pub fn forgotten() -> Status {
    Status::unknown(
        "the transaction is too old for its outcome to be known. It may have committed earlier, \
         and cannot any more. Read the entities to find out.",
    )
}

/// The error of a commit that differs from the one that its transaction has committed.
pub fn another_commit() -> Status {
    Status::invalid_argument(
        "the transaction has already committed other mutations, and those of this call were not written. \
         Begin a new transaction for them.",
    )
}

/// The error of a commit that has taken effect, and whose reply has failed its checksum.
pub fn results_changed(library: Library, has_id: bool) -> Status {
    let (code, advice) = match has_id {
        true => (Code::Unavailable, "Send the same commit again for its results; it applies at most once."),
        false => (library.code_for_doubt(), "If you send it again it applies twice."),
    };
    Status::new(code, format!("{BAD_MEMORY}. The write has committed. {advice}"))
}

/// The error of a commit without a transaction id that a stopping node has no time to finish.
pub fn stopped_in_doubt(library: Library) -> Status {
    Status::new(
        library.code_for_doubt(),
        "this node is stopping, and has not finished the commit. Some or all of it may have been written, or still \
         may be, and if you send it again it may apply twice.",
    )
}
