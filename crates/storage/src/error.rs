//! What can go wrong, sorted by what the caller should do about it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rocksdb::ErrorKind;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Only with [`Reach::Memory`](crate::Reach::Memory). Ask again where blocking is allowed.
    #[error("the data is not in memory")]
    WouldBlock,
    /// Counts as a lost disk. The folder is marked, so that it will not open again.
    #[error("the store is damaged, and must be set aside and recovered from the other regions: {0}")]
    Damaged(String),
    /// This node's copy of one group cannot be read. The rest of the store is in order, and the group will be
    /// repaired from a peer. Until then another region must serve it.
    #[error("this node's copy of the group is damaged, and is being replaced from another region: {0}")]
    GroupDamaged(String),
    /// A full or failing disk. What was saved before is intact.
    #[error("the disk failed, and the write was not saved (free some space or mend it, then restart): {0}")]
    Io(String),
    /// The folder is intact, but is not one for this program or this cluster. It was left as it is.
    #[error("the data folder cannot be used: {0}")]
    Incompatible(String),
    /// Another release has written it. That is never damage, so nothing is set aside, repaired or begun afresh.
    #[error(
        "the data folder is from another release, and was left as it is: {0}. Run the release that wrote it"
    )]
    UnknownFormat(String),
    /// The bytes are what was written, so this is a bug, and likely the same on every replica.
    /// That is why it is not damage: all five would set their disks aside.
    #[error("a record has a good checksum but does not decode: {0}")]
    Unreadable(String),
    /// The caller broke the contract of [`Disk`](quorate_protocol::Disk). Nothing was written.
    #[error("refused a write that would have corrupted a group: {0}")]
    Refused(String),
}

impl Error {
    /// Whether a write failed for want of room, which passes by itself once room is made.
    pub fn is_full_disk(&self) -> bool {
        let signs = ["No space left", "quota exceeded", "File too large"];
        matches!(self, Error::Io(why) if signs.iter().any(|sign| why.contains(sign)))
    }

    /// What went wrong, without the advice.
    pub fn cause(&self) -> &str {
        match self {
            Error::WouldBlock => "the data is not in memory",
            Error::Damaged(why)
            | Error::GroupDamaged(why)
            | Error::Io(why)
            | Error::Incompatible(why)
            | Error::UnknownFormat(why)
            | Error::Unreadable(why)
            | Error::Refused(why) => why,
        }
    }
}

impl From<rocksdb::Error> for Error {
    fn from(error: rocksdb::Error) -> Error {
        let kind = error.kind();
        let text = error.into_string();
        match kind {
            ErrorKind::Incomplete => Error::WouldBlock,
            // The files are intact, and a restart makes the memtable's rows again from the log.
            ErrorKind::Corruption if text.to_lowercase().contains("memtable") => Error::Io(text),
            ErrorKind::Corruption | ErrorKind::NotFound => Error::Damaged(text),
            ErrorKind::IOError if text.contains("No such file or directory") => Error::Damaged(text),
            _ => Error::Io(text),
        }
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Error {
        Error::Io(error.to_string())
    }
}

impl From<postcard::Error> for Error {
    fn from(error: postcard::Error) -> Error {
        Error::Unreadable(error.to_string())
    }
}

/// Rows that make no sense cost only their group. A read of them goes to another region, and an apply marks the group. That
/// mark is not final, since all five copies may share a bug that a later release gets past.
impl From<quorate_entity::Corrupt> for Error {
    fn from(error: quorate_entity::Corrupt) -> Error {
        // A client can make this happen as often as it likes.
        static TIMES: AtomicU64 = AtomicU64::new(0);
        let times = TIMES.fetch_add(1, Relaxed) + 1;
        if times.is_power_of_two() {
            tracing::error!(%error, times, "a group's rows make no sense; `quorate verify` compares its copies");
        }
        Error::GroupDamaged(error.to_string())
    }
}
