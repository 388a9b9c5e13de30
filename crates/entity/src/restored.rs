//! What a backup needs to know of a group's rows.

use bytes::Bytes;
use quorate_protocol::Slot;

use crate::Rows;
use crate::head::{Head, HeadVersion, UNWRITTEN};

/// The version of the group's last commit, which is a time in microseconds, unless nobody has written the group.
pub fn version_of<R: Rows>(rows: &R) -> Result<Option<u64>, R::Error> {
    Ok(Some(HeadVersion::load(rows)?.version).filter(|&version| version != UNWRITTEN))
}

/// The head's row of a group that begins, at slot `written`, with entities of up to this version. It has no outcomes,
/// since no transaction of another cluster may count in this one.
pub fn founding_head(version: u64, written: Slot) -> Bytes {
    Head { version, missing_since: version, written, ..Head::unwritten() }.encode()
}
