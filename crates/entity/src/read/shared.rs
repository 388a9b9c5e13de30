//! The commits that a group has shared with other groups, as reads need to know them.

use crate::Rows;
use crate::head::HeadVersion;

/// No transaction over several groups that has written this group has a higher version. Unless the head is older than version 14,
/// this is the version of the last one.
pub fn shared_of<R: Rows>(rows: &R) -> Result<u64, R::Error> {
    Ok(HeadVersion::load(rows)?.version)
}
