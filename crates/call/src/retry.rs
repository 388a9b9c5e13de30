//! A transaction that names a `previous_transaction` is a second run of the same work, so it begins only once the first
//! run is known never to commit. Ruby's client runs a transaction again after a commit that is in doubt, and calls no
//! `Rollback` first. See journal/bugs/bug-6400-a-retry-applies-a-transaction-twice.md.

use std::time::Duration;

use bytes::Bytes;
use prost::Message as _;
use quorate_entity::pb;
use quorate_entity::pb::commit_request::TransactionSelector;
use quorate_entity::pb::transaction_options::Mode;
use quorate_txn::Handle;
use tonic::{Code, Status};

use crate::effect::cause_of;
use crate::errors;
use crate::library::Library;

/// The logs keep an outcome for a little longer than this, from its transaction's beginning.
const MAX_AGE: Duration = Duration::from_secs(25 * 60);
/// The running times of two nodes, or of a node and a gateway, differ by less than this.
const MAX_SKEW: Duration = Duration::from_secs(60);

/// The transaction that a new one is a retry of.
pub struct Previous {
    /// What its id says.
    pub handle: Handle,
    /// How long ago it has begun.
    pub age: Duration,
}

/// The id that these options give as that of the previous transaction. It is empty if they give none.
pub fn named_by(options: &pb::TransactionOptions) -> Bytes {
    match &options.mode {
        Some(Mode::ReadWrite(options)) => options.previous_transaction.clone(),
        _ => Bytes::new(),
    }
}

/// Fails if a commit's single-use transaction names a previous one that could have written. Only a beginning settles that.
pub fn refuse_in_single_use(database: [&str; 2], request: &pb::CommitRequest) -> Result<(), Status> {
    match &request.transaction_selector {
        Some(TransactionSelector::SingleUseTransaction(options))
            if Handle::parse(database, &named_by(options)).is_ok_and(|it| !it.read_only) =>
        {
            Err(Status::invalid_argument(
                "a single-use transaction cannot name a previous_transaction, which could then apply too. Nothing was written. \
             Name it in BeginTransaction.",
            ))
        }
        _ => Ok(()),
    }
}

impl Previous {
    /// The transaction with this `id`, if it may have written something, and the cluster can tell at the running time `now`.
    /// Datastore takes the id as a mere hint, so any other id is no error. But one that is too old to tell is, if the `library` may be
    /// retrying it.
    pub fn of(
        id: &[u8],
        database: [&str; 2],
        now: u64,
        library: Library,
    ) -> Result<Option<Previous>, Status> {
        let Some(handle) = Handle::parse(database, id).ok().filter(|it| !it.read_only) else {
            return Ok(None);
        };
        let age = Duration::from_micros(now.saturating_sub(handle.begun));
        let is_of_another_cluster = Duration::from_micros(handle.begun.saturating_sub(now)) > MAX_SKEW;
        if age >= MAX_AGE {
            Previous::pass_over(library, "it has begun over 25 minutes ago")?;
        }
        Ok((age < MAX_AGE && !is_of_another_cluster).then_some(Previous { handle, age }))
    }

    /// Whether a transaction may begin although its previous one cannot be settled, for this `cause`.
    pub fn pass_over(library: Library, cause: &str) -> Result<(), Status> {
        match library.may_retry_blindly() {
            true => Previous::judge(library, Status::unknown(cause)),
            false => Ok(()),
        }
    }

    /// The encoded request that settles it.
    pub fn rollback(&self, database: [&str; 2]) -> Bytes {
        let ([project_id, database_id], transaction) =
            (database.map(String::from), self.handle.to_bytes(database));
        pb::RollbackRequest { project_id, database_id, transaction }.encode_to_vec().into()
    }

    /// Whether a retry may begin after the `Rollback` of its previous transaction has failed so. The code of a refusal is the
    /// one after which no library runs the transaction again.
    pub fn judge(library: Library, failure: Status) -> Result<(), Status> {
        let is = |error: Status| failure.message() == error.message();
        let why = match failure.code() {
            Code::Unauthenticated => return Err(failure),
            // A caller that may not write can apply nothing twice.
            Code::PermissionDenied => return Ok(()),
            _ if errors::are_reads_unconfirmed(&failure) => return Ok(()),
            // The caller has been told so before, and its program names that transaction on purpose.
            _ if is(errors::has_committed()) && !library.may_retry_unasked() => return Ok(()),
            _ if is(errors::has_committed()) || is(errors::turns_out_committed()) => {
                "has committed. Do not run it again".into()
            }
            _ => format!(
                "may have committed, or still may. Read the entities to find out. The cause: {}",
                cause_of(&failure)
            ),
        };
        Err(Status::unknown(format!(
            "no transaction was begun, because the previous one that it names {why}."
        )))
    }
}

#[cfg(test)]
mod tests {
    use quorate_txn::{Issuer, Terms};

    use super::*;

    #[test]
    fn a_single_use_transaction_may_not_name_one_that_could_have_written() {
        let terms = Terms {
            issuer: Issuer::Gateway { list: [1; 8] },
            begun: 0,
            read_only: false,
            read_time: None,
            secret: [2; 16],
        };
        let is_taken = |previous_transaction| {
            let mode = Some(Mode::ReadWrite(pb::transaction_options::ReadWrite { previous_transaction }));
            let transaction_selector =
                Some(TransactionSelector::SingleUseTransaction(pb::TransactionOptions { mode }));
            let request =
                pb::CommitRequest { project_id: "mail".into(), transaction_selector, ..Default::default() };
            crate::prepare::prepare(
                crate::Method::Commit,
                &request.encode_to_vec().into(),
                Default::default(),
            )
            .is_ok()
        };
        let id = Handle::new(["mail", ""], terms).to_bytes(["mail", ""]);
        assert_eq!([Bytes::new(), "a hint".into(), id].map(is_taken), [true, true, false]);
    }

    #[test]
    fn only_a_recent_read_write_transaction_of_this_database_and_cluster_is_settled() {
        const MINUTE: u64 = 60_000_000;
        let (mail, now) = (["mail", ""], 100 * MINUTE);
        let is_settled = |database, minute, read_only| {
            let (issuer, begun) = (Issuer::Gateway { list: [1; 8] }, minute * MINUTE);
            let terms = Terms { issuer, begun, read_only, read_time: None, secret: [2; 16] };
            let of =
                |library| Previous::of(&Handle::new(database, terms).to_bytes(database), mail, now, library);
            assert_eq!(of(Library::Other).is_err(), minute == 75);
            of(Library::Python).unwrap().is_some()
        };
        assert_eq!([75, 76, 101, 102].map(|it| is_settled(mail, it, false)), [false, true, true, false]);
        assert!(!is_settled(mail, 100, true) && !is_settled(["chat", ""], 100, false));
    }
}
