//! Whose a group is. A group's id is a hash of its partition and its root, so that never changes.

use std::ops::ControlFlow;

use quorate_protocol::{GroupId, Tenant, Txn};
use serde::{Deserialize, Serialize};

use super::{GlobalQuery, Metadata, row_prefix};
use crate::message::Partition;
use crate::ordered::Edge;
use crate::rows::try_scan;
use crate::stored::Stored;
use crate::write::is_referral;
use crate::{Rows, codec, tenant_of};

/// A project, or one namespace of one of its databases, as hashes. It only serves to rule groups out, so a collision costs only work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Realm {
    project: u32,
    /// Zero stands for any.
    namespace: u32,
}

impl Realm {
    pub(super) fn of(partition: Partition) -> Realm {
        let namespace = codec::checksum(&partition.parts()) as u32;
        Realm { namespace, ..Realm::of_project(tenant_of(partition.project)) }
    }

    /// All of a project.
    pub fn of_project(tenant: Tenant) -> Realm {
        Realm { project: tenant.0 as u32, namespace: 0 }
    }

    /// That of a group, if the key in this row of an entity leads to the group. So a row that is stale or wrong never misleads.
    pub fn of_entity(group: GroupId, row: &[u8]) -> Option<Realm> {
        let key = Stored::parse(row).and_then(Stored::key).ok()?;
        key.partition.filter(|_| key.group() == Ok(group)).map(Realm::of)
    }

    /// The same for the first of a group's entities, if it has any.
    pub fn of_group<R: Rows>(group: GroupId, rows: &R) -> Result<Option<Realm>, R::Error> {
        let (all, mut realm) = (row_prefix(None), None);
        try_scan(rows, &(all.clone()..Edge::LAST.under(&all)), false, |_, row| {
            realm = Realm::of_entity(group, row);
            Ok(ControlFlow::Break(()))
        })?;
        Ok(realm)
    }

    /// That of the group whose log has this transaction, if it tells. A referral goes only to its own project's groups.
    pub fn of_txn(txn: &Txn) -> Option<Realm> {
        let refers = || txn.tenant != Tenant::default() && is_referral(txn);
        (txn.owner().is_some() || refers()).then(|| Realm::of_project(txn.tenant))
    }

    /// Stands for its project.
    pub fn project_hash(self) -> u32 {
        self.project
    }

    /// Whether a group can be in both.
    pub fn overlaps(self, other: Realm) -> bool {
        let namespaces = [self.namespace, other.namespace];
        self.project == other.project && (namespaces[0] == namespaces[1] || namespaces.contains(&0))
    }
}

impl GlobalQuery {
    /// Where it may have results.
    pub fn realm(&self) -> Realm {
        let own = Realm::of(self.namespace.partition());
        if self.metadata() == Some(Metadata::Namespaces) { Realm { namespace: 0, ..own } } else { own }
    }
}
