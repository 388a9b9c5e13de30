//! The commits that a group has shared with other groups, as reads need to know them.

use quorate_protocol::{GroupId, Tenant};

use super::{Read, Reply, Request};
use crate::head::{Head, UNWRITTEN};
use crate::{Rows, stored, tenant_of};

/// No transaction over several groups that has written this group has a higher version. If there has been one since the group was
/// first written at version 14, this is the version of the last.
pub fn shared_of<R: Rows>(rows: &R) -> Result<u64, R::Error> {
    Ok(Head::load(rows)?.map_or(0, |head| head.last_shared_commit()))
}

/// The body of the answer to [`Read::last_shared_commit`]. A client can name any group in a note, so another project's has an empty one.
pub(super) fn answer<R: Rows>(rows: &R, asker: Tenant) -> Result<Vec<u8>, R::Error> {
    let owner = stored::root_of(rows)?.and_then(|root| root.partition_id);
    let is_foreign = owner.is_some_and(|it| tenant_of(it.project_id.as_bytes()) != asker);
    Ok(if is_foreign { Vec::new() } else { shared_of(rows)?.to_le_bytes().into() })
}

impl Read {
    /// The read of what [`shared_of`] says of a group. It needs version 14.
    pub fn last_shared_commit(tenant: Tenant, group: GroupId) -> Read {
        Read::of_tenant(tenant, group, Request::LastSharedCommit).1
    }
}

impl Reply {
    /// The answer to [`Read::last_shared_commit`] and the group's version, unless they have changed in memory. Another project's group
    /// looks as if it had never been written.
    pub fn last_shared_commit(&self) -> Option<(u64, u64)> {
        let own = self.body[..].try_into().ok().map(|shared| (u64::from_le_bytes(shared), self.version));
        own.or(self.body.is_empty().then_some((0, UNWRITTEN))).filter(|_| self.is_sound())
    }
}
