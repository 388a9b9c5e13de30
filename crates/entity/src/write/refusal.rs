//! Why the log has refused a transaction, and the words for that.

use serde::{Deserialize, Serialize};

use super::budget::{MAX_EDITED_BYTES, MAX_EDITED_LEVELS, MAX_LOADED_BYTES};
use super::deletions::{CHECKED_DELETIONS, KEPT_DAYS};
use super::{Format, KEPT_CHANGES, Outcome};
use crate::limits::Excess;
use crate::message::{Key, field, wire};
use crate::{Backlog, Invalid, codec};

/// The first byte of an outcome that is stored as a [`Refusal`].
pub(super) const FORMAT: u8 = 4;

/// The encoded `Key` of the entity that a refusal is about.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subject(Vec<u8>);

impl Subject {
    /// The key of an encoded `Entity`.
    pub fn of(entity: &[u8]) -> Subject {
        Subject(wire::delimited(entity, field::KEY).next().unwrap_or_default().into())
    }

    fn describe(&self) -> String {
        Key::parse(&self.0).map(|key| key.describe()).unwrap_or_default()
    }
}

/// How the refusal of an erasure begins, if the cluster does not write [`Format::Six`] yet.
pub const NEEDS_UPGRADE: &str = "a group can be erased only after `quorate cluster upgrade`";
/// How it begins if its group is not empty.
pub const NOT_EMPTY: &str = "the group cannot be erased while it has entities";

/// The reason for which a transaction has had no effect. Replicas store and digest it, so variants are only ever added.
///
/// It gets its words when it is decoded, and those may change from release to release. Only a transaction of
/// [`Format::Four`] stores and digests the words. So whoever rewords a message keeps the old one for that format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Refusal {
    /// The transaction's bytes make no sense, which only a faulty node causes.
    Garbled,
    /// An entity that it has looked up has changed.
    ReadChanged(Subject),
    /// An entity that it has looked up is gone.
    ReadDeleted,
    /// One of its queries has other results.
    ResultsChanged,
    /// The group no longer knows what has changed since its queries.
    QueryTooOld,
    /// Checking its reads would load too much.
    TooMuchToCheck,
    /// Trying its queries would take too much work.
    TooMuchToCompare,
    /// An insert names an entity that exists.
    AlreadyExists(Subject),
    /// An update names an entity that does not exist.
    NotFound(Subject),
    /// A precondition has failed whose strategy was `FAIL`.
    Conflict(Subject),
    /// The base version of a missing entity can no longer be checked.
    BaseTooOld(Subject),
    /// Its mutations would load too much.
    TooMuchToReplace,
    /// Its masks and transforms would rewrite too many bytes.
    TooMuchToEdit,
    /// They would rewrite too many values.
    TooManyToEdit,
    /// They would take an entity beyond a limit.
    Excess(Subject, Excess),
    /// It sends more messages than an outbox holds.
    TooManyLetters,
    /// Its group's outbox has no room for its messages at present.
    OutboxFull,
    /// It would erase a group that has an entity.
    NotEmpty,
    /// Its masks and transforms would give an entity a property that no mutation could carry.
    TooHeavy(Subject),
    /// It would take a number from a property of this root that is no integer, or is the largest.
    NoNextNumber(Subject),
}

impl Refusal {
    /// Encodes it as the outcome of a transaction of this format.
    pub(super) fn encode(self, format: Format) -> bytes::Bytes {
        match format {
            Format::Four => self.worded(format).encode(),
            Format::Five | Format::Six | Format::Seven => codec::encode(FORMAT, &self),
        }
    }

    /// What the client of a transaction of this format is told.
    #[cold]
    pub(crate) fn worded(self, format: Format) -> Outcome {
        let aborted = |why: String| Outcome::Aborted { why };
        let invalid = |why: String| Outcome::Invalid(Invalid::Argument(why));
        match self {
            Refusal::Garbled => invalid(
                "the transaction was garbled inside the cluster, which is a bug: nothing was written".into(),
            ),
            Refusal::ReadChanged(key) => {
                aborted(format!("another transaction changed {} after this one read it", key.describe()))
            }
            Refusal::ReadDeleted => {
                aborted("another transaction deleted an entity after this one read it".into())
            }
            Refusal::ResultsChanged => {
                aborted("another transaction changed the results of a query after this one ran it".into())
            }
            Refusal::QueryTooOld => aborted(format!(
                "the group has had more than {KEPT_CHANGES} changes, or five minutes have passed, since this \
                 transaction ran a query, so the query can no longer be checked"
            )),
            Refusal::TooMuchToCheck => aborted(format!(
                "the group was written after this transaction read it, and checking its reads would take \
                 more than the limit of {} MiB of entities",
                MAX_LOADED_BYTES >> 20
            )),
            Refusal::TooMuchToCompare => aborted(
                "other transactions changed entities after this one ran its queries, and trying the queries \
                 on them would exceed the limit on the work of one transaction"
                    .into(),
            ),
            Refusal::AlreadyExists(key) => Outcome::AlreadyExists { key: key.describe() },
            Refusal::NotFound(key) => Outcome::NotFound { key: key.describe() },
            Refusal::Conflict(key) => Outcome::Conflict { key: key.describe() },
            Refusal::TooHeavy(key) => invalid(format!(
                "after its masks and transforms, a property of {} would be more than one mutation can carry, which is about \
                 400,000 values or 30,000 embedded entities or keys. Nothing was written. Spread it over several properties.",
                key.describe()
            )),
            Refusal::NoNextNumber(key) => invalid(format!(
                "a property of {} that __next__ names holds something other than an integer, or the largest one. Nothing was \
                 written. Set it to the last number that has been given.",
                key.describe()
            )),
            Refusal::NotEmpty => invalid(format!("{NOT_EMPTY}. Nothing was written. Delete them all first.")),
            Refusal::BaseTooOld(key) if format != Format::Four => invalid(format!(
                "{} is missing, and its base version is too old to be checked: the group has been erased since, or the \
                 version is over {KEPT_DAYS} days or {CHECKED_DELETIONS} deletions old. Nothing was written. Read the entity \
                 again for a newer version.",
                key.describe()
            )),
            Refusal::BaseTooOld(key) => invalid(format!(
                "{} is missing, and its base version is too old to be checked, because the group has since reached \
                 the limit of {CHECKED_DELETIONS} deletions. Nothing was written. Read the entity again for a newer version.",
                key.describe()
            )),
            Refusal::TooMuchToReplace => invalid(format!(
                "the entities that this commit replaces or deletes, with those that its transaction read, \
                 have more than {} MiB. Nothing was written. Split the commit.",
                MAX_LOADED_BYTES >> 20
            )),
            Refusal::TooMuchToEdit => invalid(format!(
                "the commit's masks and transforms would rewrite more than {} MiB. Nothing was written. \
                 Split the commit.",
                MAX_EDITED_BYTES >> 20
            )),
            Refusal::TooManyToEdit => invalid(format!(
                "the commit's masks and transforms would rewrite more than {MAX_EDITED_LEVELS} values, where a \
                 nested value counts once for each level. Nothing was written. Split the commit."
            )),
            Refusal::TooManyLetters => invalid(format!(
                "the commit sends more than the limit of {} messages from one group. Nothing was written. Split the commit.",
                Backlog::MAX_LETTERS
            )),
            Refusal::OutboxFull => aborted(format!(
                "the group's outbox would exceed the limit of {} messages or {} MiB that have yet to be delivered",
                Backlog::MAX_LETTERS,
                Backlog::MAX_BYTES >> 20
            )),
            Refusal::Excess(key, excess) => invalid(match (excess.describe(&key.describe()), format) {
                (problem, Format::Four) => problem,
                (problem, Format::Five | Format::Six | Format::Seven) => {
                    format!("after its masks and transforms, {problem}")
                }
            }),
        }
    }
}
