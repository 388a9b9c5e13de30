//! A transaction as the log holds it: what it saw and what it wants, not yet decided.

use quorate_protocol::{Footprint, Tenant, Txn, TxnId};
use serde::{Deserialize, Serialize};

use super::mutation::{Change, Mutation};
use super::packing::{pack, unpack};
use crate::{ReadSet, head, layout};

/// A replica refuses a transaction in any other format. So a release that adds one must not write it
/// while an older release is in the cluster, or the two would decide differently.
const FORMAT: u8 = 2;

/// Stamps are microseconds since 1970.
#[derive(Clone, Debug)]
pub struct Commit {
    id: TxnId,
    tenant: Tenant,
    body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Body {
    pub begun: u64,
    /// `None` cancels the transaction.
    pub work: Option<Work>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Work {
    pub now: u64,
    pub observed: ReadSet,
    pub changes: Vec<Change>,
}

impl Commit {
    /// Every copy of one `id`, and its cancellation, must have the same `begun`: its outcome is
    /// filed under both. Versions and update times follow `now`. All mutations are in one group.
    pub fn new(id: TxnId, begun: u64, now: u64, observed: ReadSet, mutations: Vec<Mutation>) -> Commit {
        let tenant = mutations.first().map(|mutation| mutation.tenant).unwrap_or_default();
        let changes = mutations.into_iter().map(|mutation| mutation.change).collect();
        Commit { id, tenant, body: Body { begun, work: Some(Work { now, observed, changes }) } }
    }

    /// Makes sure that the transaction never commits, or else learns its outcome.
    pub fn cancel(id: TxnId, begun: u64) -> Commit {
        Commit { id, tenant: Tenant::default(), body: Body { begun, work: None } }
    }

    pub fn into_txn(self) -> Txn {
        let changes = self.body.work.as_ref().map_or(&[][..], |work| &work.changes);
        let touched = changes.iter().flat_map(|change| {
            let kind = layout::split_entity_row(&change.row).map_or(&[][..], |(kind, _)| kind);
            [layout::footprint(&change.row), layout::footprint(kind)]
        });
        let size = changes.iter().map(|change| change.entity.len() + 96).sum::<usize>() + 64;
        Txn {
            id: self.id,
            tenant: self.tenant,
            writes: Footprint::of(touched),
            body: pack(head::encode(FORMAT, &self.body, size)),
        }
    }
}

impl Body {
    /// `None` if it is garbage, which only a faulty node sends.
    pub fn decode(txn: &Txn) -> Option<Body> {
        let body: Body = head::decode(FORMAT, &unpack(&txn.body)?, "a transaction").ok()?;
        body.work.iter().flat_map(|work| &work.changes).all(Change::is_well_formed).then_some(body)
    }
}
