//! What can go wrong, and times as people write them.

use chrono::{DateTime, SecondsFormat};

/// The result of anything that touches a backup.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a backup could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file is missing, or is not what was written. Trying again will not help.
    #[error("the backup's file {file} {problem}")]
    Damaged {
        /// The file's URL.
        file: String,
        /// What is wrong with it.
        problem: String,
    },
    /// The folder or the bucket has failed, which may pass.
    #[error("cannot use {file}: {why}")]
    Unreachable {
        /// The URL of a file or a folder.
        file: String,
        /// What the library has said.
        why: String,
    },
    /// Somebody else has created the file first.
    #[error("{0} has been written by another node")]
    Rival(String),
    /// The backup is in order, but cannot give what was asked for.
    #[error("{0}")]
    Refused(String),
    /// The node's own store has failed.
    #[error(transparent)]
    Store(#[from] quorate_storage::Error),
}

/// A time in microseconds since 1970, in RFC 3339.
pub fn show_time(micros: u64) -> String {
    let time = i64::try_from(micros).ok().and_then(DateTime::from_timestamp_micros);
    time.map_or("the end of time".into(), |time| time.to_rfc3339_opts(SecondsFormat::AutoSi, true))
}

/// Reads a time in RFC 3339, as microseconds since 1970.
pub fn parse_time(text: &str) -> Result<u64> {
    let time =
        DateTime::parse_from_rfc3339(text.trim()).ok().and_then(|it| it.timestamp_micros().try_into().ok());
    time.ok_or(Error::Refused(
        "write a time in RFC 3339, as in 2027-01-08T14:05:00Z or 2027-01-08T15:05:00+01:00".into(),
    ))
}

/// The library's message leaves out the first cause, such as that the machine has no certificate authorities.
pub fn with_cause(error: &dyn std::error::Error) -> String {
    let cause = std::iter::successors(error.source(), |it| it.source()).last().map(ToString::to_string);
    let said = error.to_string();
    cause.filter(|cause| !said.contains(cause)).map_or(said.clone(), |cause| format!("{said}: {cause}"))
}
