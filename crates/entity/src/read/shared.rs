//! The commits that a group has shared with other groups, as reads need to know them.

use quorate_protocol::{GroupId, Tenant};

use super::{Read, Reply, Request};
use crate::Rows;
use crate::head::Head;

/// No transaction over several groups that has written this group has a higher version. If there has been one since the group was
/// first written at version 14, this is the version of the last.
pub fn shared_of<R: Rows>(rows: &R) -> Result<u64, R::Error> {
    Ok(Head::load(rows)?.map_or(0, |head| head.last_shared_commit()))
}

impl Read {
    /// The read of what [`shared_of`] says of a group. It needs version 14.
    pub fn last_shared_commit(tenant: Tenant, group: GroupId) -> Read {
        Read::of_tenant(tenant, group, Request::LastSharedCommit).1
    }
}

impl Reply {
    /// The answer to [`Read::last_shared_commit`], unless it has changed in memory.
    pub fn last_shared_commit(&self) -> Option<u64> {
        Some(u64::from_le_bytes(self.body[..].try_into().ok()?)).filter(|_| self.is_sound())
    }
}
