//! A transaction as the log holds it: what it read and what it wants to write, not yet decided.

use quorate_protocol::{Footprint, GroupId, Tenant, Txn, TxnId};
use serde::{Deserialize, Serialize};

use super::mutation::{Change, Fingerprint, Mutation};
use super::packing::{pack, seal, unpack, unseal};
use crate::{ReadSet, codec, layout};

/// A replica refuses a transaction in any other format. So a release that adds one must not write it
/// while an older release is in the cluster, or the two would decide differently.
const FORMAT: u8 = 4;

/// A checked transaction, or the cancellation of one, that is ready to be proposed. Its stamps are in
/// microseconds: `now` since 1970, and `begun` of a time that never goes far back, whatever wall clocks do.
#[derive(Clone, Debug)]
pub struct Commit {
    id: TxnId,
    tenant: Tenant,
    begun: u64,
    /// The stamp of the commit. A cancellation has none.
    now: Option<u64>,
    referral: Option<GroupId>,
    read_set: ReadSet,
    changes: Vec<Change<'static>>,
    /// The sum of the mutations' checksums.
    checksum: u64,
}

/// The body of a [`Txn`], once it is unpacked. It borrows from the unpacked bytes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Body<'a> {
    /// The stamp with which the transaction began.
    pub begun: u64,
    /// `None` cancels the transaction.
    #[serde(borrow)]
    pub proposal: Option<Proposal<'a>>,
}

/// What a transaction asks its group to do.
#[derive(Debug, Serialize, Deserialize)]
pub struct Proposal<'a> {
    /// The stamp of the commit.
    pub now: u64,
    /// If this is set, the group decides nothing. It only records that this other group decides the transaction.
    pub referral: Option<GroupId>,
    /// The fingerprint of the changes, which is kept with their outcome.
    pub fingerprint: Fingerprint,
    /// The encoded [`ReadSet`]. It is decoded only if the group has been written since the transaction read it.
    #[serde(serialize_with = "codec::as_bytes")]
    pub read_set: &'a [u8],
    /// The mutations, in the order of the request.
    #[serde(borrow)]
    pub changes: Vec<Change<'a>>,
}

impl Commit {
    /// A transaction whose mutations are all in one group. Versions and update times follow `now`. Every copy
    /// of one `id`, and its cancellation, must have the same `begun`, because the outcome is filed under both.
    pub fn new(id: TxnId, begun: u64, now: u64, read_set: ReadSet, mutations: Vec<Mutation>) -> Commit {
        let tenant = mutations.first().map(|mutation| mutation.tenant).unwrap_or_default();
        let checksum = mutations.iter().map(|mutation| mutation.checksum).fold(0, u64::wrapping_add);
        let changes = mutations.into_iter().map(|mutation| mutation.change).collect();
        Commit { id, tenant, begun, now: Some(now), referral: None, read_set, changes, checksum }
    }

    /// Records that the log of `group` decides the transaction, unless a cancellation comes first. Only the node that
    /// has stamped `begun` may send this, because it expires outcomes by that stamp.
    pub fn refer(id: TxnId, begun: u64, group: GroupId) -> Commit {
        Commit { now: Some(0), referral: Some(group), ..Commit::cancel(id, begun) }
    }

    /// Makes sure that the transaction never commits, or else learns its outcome.
    pub fn cancel(id: TxnId, begun: u64) -> Commit {
        let (tenant, read_set, changes) = Default::default();
        Commit { id, tenant, begun, now: None, referral: None, read_set, changes, checksum: 0 }
    }

    /// Does the same as [`Commit::into_txn`], unless the mutations or what the transaction has read have changed while they
    /// waited in memory, or the mutations are not for this `group`.
    pub fn into_checked_txn(self, group: GroupId) -> Option<Txn> {
        let checksums = self.changes.iter().map(|change| codec::checksum(&(group, change)));
        (checksums.fold(0, u64::wrapping_add) == self.checksum && self.read_set.is_sound())
            .then(|| self.into_txn())
    }

    /// Encodes and compresses the transaction for the log.
    pub fn into_txn(self) -> Txn {
        let Commit { id, tenant, begun, now, referral, read_set, changes, .. } = self;
        let mut touched = Vec::with_capacity(2 * changes.len());
        for change in &changes {
            let kind = layout::split_entity_row(&change.row).map_or(&[][..], |(kind, _)| kind);
            touched.extend([layout::footprint(&change.row), layout::footprint(kind)]);
        }
        let size = changes.iter().map(|change| change.row.len() + change.size() + 32).sum::<usize>();
        let fingerprint = Fingerprint::of_changes(changes.iter());
        let plain = codec::with_encoded(&read_set, |read_set| {
            let body = Body {
                begun,
                proposal: now.map(|now| Proposal { now, referral, fingerprint, read_set, changes }),
            };
            let buffer = Vec::with_capacity(size + read_set.len() + 64);
            postcard::to_io(&(FORMAT, body), buffer).expect("a vector takes any value")
        });
        Txn { id, tenant, writes: Footprint::of(touched), body: seal(id, pack(plain)) }
    }
}

/// An encoded `EntityResult` for each mutation of a transaction, whatever came of it. That of a delete has only a key,
/// and that of a masked write only the properties that it was given.
pub fn proposed_entities(txn: &Txn) -> Vec<Vec<u8>> {
    let unpacked = unseal(txn).and_then(unpack);
    let Some(body) = unpacked.as_deref().and_then(Body::decode) else { return Vec::new() };
    let result = |change: &Change| {
        let mut result = Vec::new();
        crate::message::wire::put_bytes(&mut result, crate::stored::ENTITY, &[&change.entity]);
        result
    };
    body.changes().iter().map(result).collect()
}

impl<'a> Body<'a> {
    /// Decodes and validates an unpacked body. Returns `None` for garbage, which only a faulty node sends.
    pub fn decode(unpacked: &'a [u8]) -> Option<Body<'a>> {
        let body: Body = codec::decode(FORMAT, unpacked, "a transaction").ok()?;
        body.changes().iter().all(Change::is_well_formed).then_some(body)
    }

    fn changes(&self) -> &[Change<'a>] {
        self.proposal.as_ref().map_or(&[], |proposal| &proposal.changes)
    }
}
