//! A transaction as the log holds it: what it read and what it wants to write, not yet decided.

use quorate_protocol::rules::QueueRule;
use quorate_protocol::{Footprint, GroupId, Tenant, Txn, TxnId};
use serde::{Deserialize, Serialize};

use super::intent::{Finish, Holder, Phase};
use super::mutation::{Change, Fingerprint, Mutation};
use super::packing::{pack, seal, unpack, unseal};
use crate::{Committed, Offsets, Position, ReadSet, codec, layout};

/// The first byte of a transaction, which names the rules by which it is decided, for ever. All formats have the same [`Body`].
///
/// A replica refuses a transaction in any other format. So a release that adds one must not write it
/// while an older release is in the cluster, or the two would decide differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    /// Arrays count as levels of nesting, an entity's size is that of its encoding, and refusals are stored in words.
    Four = 4,
    /// Nesting and sizes are counted as in Datastore, and a refusal is stored as a [`Refusal`](super::Refusal).
    /// A [`Phase`] may follow the body.
    Five = 5,
    /// As [`Format::Five`], but from the first such transaction on, its group's head notes its last shared commit.
    /// The [offset](Offsets) of its stamp comes before the body. It needs version 14.
    Six = 6,
    /// As [`Format::Six`], but a write of the root that carries back a counter undoes no [numbers](super::numbers). It needs version 15.
    Seven = 7,
}

impl Format {
    /// The format of clients' writes, once the cluster's version allows it.
    pub const NEWEST: Format = Format::Seven;

    fn of(unpacked: &[u8]) -> Option<Format> {
        [Format::Seven, Format::Six, Format::Five, Format::Four]
            .into_iter()
            .find(|&it| unpacked.starts_with(&[it as u8]))
    }
}

/// A checked transaction, or the cancellation of one, that is ready to be proposed. Its stamps are in
/// microseconds: `now` since 1970, and `begun` of a time that never goes far back, whatever wall clocks do.
#[derive(Clone, Debug)]
pub struct Commit {
    format: Format,
    id: TxnId,
    tenant: Tenant,
    begun: u64,
    /// The stamp of the commit. A cancellation has none.
    now: Option<u64>,
    /// By how much that is above its time.
    offset: u64,
    referral: Option<GroupId>,
    read_set: ReadSet,
    changes: Vec<Change<'static>>,
    phase: Option<Box<Phase>>,
    /// The sum of the mutations' checksums, and of one of the id, the stamps and the read set.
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
    /// By how much that is above its time. It is stored before the body.
    #[serde(skip)]
    pub offset: u64,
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
        let rest = codec::checksum(&(id, begun, now, read_set.checksum()));
        let checksum = mutations.iter().map(|mutation| mutation.checksum).fold(rest, u64::wrapping_add);
        let changes = mutations.into_iter().map(|mutation| mutation.change).collect();
        Commit {
            format: Format::Five,
            id,
            tenant,
            begun,
            now: Some(now),
            offset: 0,
            referral: None,
            read_set,
            changes,
            phase: None,
            checksum,
        }
    }

    /// Records that the log of `group` decides the transaction, unless a cancellation comes first. Only the node that
    /// has stamped `begun` may send this, because it expires outcomes by that stamp.
    pub fn refer(id: TxnId, begun: u64, group: GroupId) -> Commit {
        Commit { now: Some(0), referral: Some(group), ..Commit::cancel(id, begun) }
    }

    /// Makes sure that the transaction never commits, or else learns its outcome.
    pub fn cancel(id: TxnId, begun: u64) -> Commit {
        let (tenant, read_set, changes) = Default::default();
        Commit {
            format: Format::Five,
            id,
            tenant,
            begun,
            now: None,
            offset: 0,
            referral: None,
            read_set,
            changes,
            phase: None,
            checksum: 0,
        }
    }

    /// Locks one participant of a transaction over several groups. Its primary must be told the `others`.
    pub fn lock(
        holder: Holder,
        others: Option<Vec<GroupId>>,
        now: u64,
        read_set: ReadSet,
        mutations: Vec<Mutation>,
    ) -> Commit {
        Commit::new(holder.lock_id(), holder.begun, now, read_set, mutations)
            .in_phase(Phase::Lock { holder, others })
    }

    /// Commits such a transaction in a primary that it has not locked, unless a cancellation comes first. All other groups that it
    /// has read or written must be locked.
    pub fn finish(finish: Finish, now: u64, read_set: ReadSet, mutations: Vec<Mutation>) -> Commit {
        let Holder { txn, begun, .. } = finish.holder;
        Commit::new(txn, begun, now, read_set, mutations)
            .in_phase(Phase::Finish(finish))
            .in_format(Format::Six)
    }

    /// Asks the primary whether it has decided a transaction. If it has not, the answer is [`Outcome::Done`](super::Outcome::Done).
    pub fn inquire(holder: Holder) -> Commit {
        Commit::step(holder, 4, Phase::Inquire(holder.txn)).in_format(Format::Six)
    }

    /// Has a group forget the deletions and the outcomes that have had their time. It changes no entity and no version, and may be repeated.
    pub fn tidy(id: TxnId, begun: u64, now: u64) -> Commit {
        Commit::new(id, begun, now, ReadSet::default(), Vec::new())
            .in_phase(Phase::Tidy)
            .in_format(Format::Six)
    }

    /// Gives a receiver the mutations of that sender's letters at these positions, at a version above theirs.
    pub(crate) fn deliver(
        sender: GroupId,
        positions: Vec<Position>,
        now: u64,
        mutations: Vec<Mutation>,
    ) -> Commit {
        let sent = positions.last().filter(|_| QueueRule::DeliveryIsAboveTheCommit.holds());
        let now = now.max(sent.map_or(0, |it| it.version.saturating_add(1)));
        Commit::of_queue(Phase::Deliver { sender, positions }, now, mutations)
    }

    /// Takes the letters for these receivers and at these positions out of an outbox. `now` must be above the versions of their deliveries.
    pub fn remove(letters: Vec<(GroupId, Position)>, now: u64) -> Commit {
        Commit::of_queue(Phase::Remove(letters), now, Vec::new())
    }

    /// Steps that do the same have the same id, so a leader merges them.
    fn of_queue(phase: Phase, now: u64, mutations: Vec<Mutation>) -> Commit {
        let id = TxnId(codec::with_encoded(&phase, codec::strong_hash));
        Commit::new(id, 0, now, ReadSet::default(), mutations).in_phase(phase)
    }

    /// The same in a later format than [`Format::Five`], which every cluster knows. Copies of one transaction may differ in that, and it still applies once.
    #[must_use]
    pub fn in_format(self, format: Format) -> Commit {
        Commit { format, ..self }
    }

    /// The same in a cluster with these offsets, so that its entities get true times. It needs [`Format::Six`] unless there are none.
    #[must_use]
    pub fn dated_by(self, offsets: &Offsets) -> Commit {
        Commit { offset: self.now.map_or(0, |now| now.saturating_sub(offsets.time_of(now))), ..self }
    }

    fn in_phase(self, phase: Phase) -> Commit {
        Commit { checksum: self.checksum ^ codec::checksum(&phase), phase: Some(phase.into()), ..self }
    }

    /// Whether it puts letters in its group's outbox.
    pub fn sends(&self) -> bool {
        self.changes.iter().any(|change| layout::is_letter(&change.row))
    }

    /// Commits such a transaction in its primary, unless a cancellation comes first. All participants must be locked.
    pub fn decide(holder: Holder, results: Committed) -> Commit {
        Commit::step(holder, 0, Phase::Decide(results))
    }

    /// Tells another participant the version at which the primary has committed, or that it never will.
    pub fn resolve(holder: Holder, version: Option<u64>) -> Commit {
        Commit::step(holder, 2, Phase::Resolve { holder, version })
    }

    /// Tells the primary that these participants have been resolved.
    pub fn clear(holder: Holder, resolved: &[GroupId]) -> Commit {
        Commit::step(holder, 3, Phase::Clear { txn: holder.txn, resolved: codec::checksum(&resolved) })
    }

    fn step(holder: Holder, number: u8, phase: Phase) -> Commit {
        Commit { phase: Some(phase.into()), ..Commit::cancel(holder.txn.step(number), holder.begun) }
    }

    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        let phase = postcard::experimental::serialized_size(&self.phase).unwrap_or(0);
        phase + self.read_set.size() + self.changes.iter().map(|it| it.row.len() + it.size()).sum::<usize>()
    }

    /// Does the same as [`Commit::into_txn`], and then decodes the result as a replica will. It returns `None` if anything
    /// has changed in memory, while it waited or while it was encoded, or if the mutations are not for this `group`.
    pub fn into_checked_txn(self, group: GroupId) -> Option<Txn> {
        let (checksum, format) = (self.now.map(|_| (self.checksum, self.offset)), self.format);
        Some(self.into_txn()).filter(|txn| checksum_of(txn, format, group) == checksum)
    }

    /// Encodes and compresses the transaction for the log.
    pub fn into_txn(self) -> Txn {
        let Commit { format, id, tenant, begun, now, offset, referral, read_set, changes, phase, .. } = self;
        let writes = footprint(&changes);
        let size = changes.iter().map(|change| change.row.len() + change.size() + 32).sum::<usize>();
        let fingerprint = Fingerprint::of_changes(changes.iter());
        let plain = codec::with_encoded(&read_set, |read_set| {
            let body = Body {
                begun,
                proposal: now.map(|now| Proposal { now, offset, referral, fingerprint, read_set, changes }),
            };
            let buffer = Vec::with_capacity(size + read_set.len() + 64);
            let plain = match format >= Format::Six {
                true => postcard::to_io(&(format as u8, offset, body), buffer),
                false => postcard::to_io(&(format as u8, body), buffer),
            };
            let add = |plain, phase| postcard::to_io(phase, plain);
            plain.and_then(|plain| phase.iter().try_fold(plain, add)).expect("a vector takes any value")
        });
        #[cfg(test)]
        let plain = tests::flip(plain);
        Txn { id, tenant, writes, body: seal(id, pack(plain)) }
    }
}

fn footprint(changes: &[Change]) -> Footprint {
    let mut touched = Vec::with_capacity(2 * changes.len());
    let mut touch = |row: &[u8]| {
        let kind = layout::split_entity_row(row).map_or(&[][..], |(kind, _)| kind);
        touched.extend([layout::footprint(row), layout::footprint(kind)]);
    };
    for change in changes {
        touch(&change.row);
        // Otherwise a current read of the root would not wait for this slot.
        if change.takes_numbers()
            && let Ok((root, _)) = super::numbers::root_of(&change.entity)
        {
            touch(&root);
        }
    }
    Footprint::of(touched)
}

/// The checksum and the offset of the [`Commit`] that an encoded transaction stands for, if its parts fit together.
fn checksum_of(txn: &Txn, format: Format, group: GroupId) -> Option<(u64, u64)> {
    let unpacked = unpack(unseal(txn)?)?;
    let (Body { begun, proposal }, phase) = Body::split(format, &unpacked)?;
    let Proposal { now, offset, referral, fingerprint, read_set, changes } = proposal?;
    let read_set: ReadSet = postcard::from_bytes(read_set).ok()?;
    let is_sound = referral.is_none()
        && read_set.is_sound()
        && fingerprint == Fingerprint::of_changes(changes.iter())
        && txn.writes == footprint(&changes);
    let rest = codec::checksum(&(txn.id, begun, now, read_set.checksum()));
    let all = changes.iter().map(|it| codec::checksum(&(group, it))).fold(rest, u64::wrapping_add);
    is_sound.then(|| (all ^ phase.map_or(0, |phase| codec::checksum(&phase)), offset))
}

/// An encoded `EntityResult` for each mutation of a transaction, whatever came of it. That of a delete has only a key,
/// and that of a masked write only the properties that it was given.
pub fn proposed_entities(txn: &Txn) -> Vec<Vec<u8>> {
    let unpacked = unseal(txn).and_then(unpack);
    let Some((_, body, _)) = unpacked.as_deref().and_then(Body::decode) else { return Vec::new() };
    let result = |change: &Change| {
        let mut result = Vec::new();
        crate::message::wire::put_bytes(&mut result, crate::stored::ENTITY, &[&change.entity]);
        result
    };
    body.changes().iter().map(result).collect()
}

/// The version at which a transaction over several groups commits, if this is the step that commits it in one of them. For a Finish, and
/// for a step of a queue, which also rests on another group's state, it is the least version that the step can have.
pub fn shared_version(txn: &Txn) -> Option<u64> {
    let unpacked = unseal(txn).and_then(unpack)?;
    let (body, phase) = Body::split(Format::of(&unpacked)?, &unpacked)?;
    match *phase? {
        Phase::Deliver { .. } | Phase::Remove(_) => Some(body.proposal?.now),
        Phase::Decide(results) => Some(results.version),
        Phase::Resolve { version, .. } => version,
        Phase::Finish(finish) => Some(finish.version),
        Phase::Lock { .. } | Phase::Clear { .. } | Phase::Inquire(_) | Phase::Tidy => None,
    }
}

/// Whether the transaction only records which other group decides it.
pub fn is_referral(txn: &Txn) -> bool {
    // Those that are large are none, and are not worth unpacking.
    let unpacked = (txn.body.len() < 256).then_some(txn).and_then(unseal).and_then(unpack);
    unpacked.and_then(|it| Body::decode(&it)?.1.proposal?.referral).is_some()
}

/// What a step says of the other groups that it concerns.
pub enum Dealing {
    /// The primary locks for this transaction, which has these other participants.
    Locks(TxnId, Vec<GroupId>),
    /// The primary commits the transaction that has the step's id.
    Decides,
    /// The primary commits a transaction that writes these other groups, at a version that only its execution shows.
    Finishes(Vec<GroupId>),
    /// It locks its group for this transaction, which has only read there.
    Reads(TxnId),
    /// It commits its group's part of this transaction, which that primary has decided.
    Resolves(TxnId, GroupId),
    /// It has a message from or for these.
    With(Vec<GroupId>),
}

/// The counters from which a transaction asks for numbers, whether or not it has applied.
pub fn counters_of(txn: &Txn) -> Vec<super::Counter> {
    let unpacked = unseal(txn).and_then(unpack);
    let body = unpacked.as_ref().and_then(|it| Body::decode(it));
    body.iter().flat_map(|(_, body, _)| body.changes()).flat_map(super::Counter::of).collect()
}

/// That, if this is a step of a transaction over several groups or of a queue.
pub fn dealing(txn: &Txn) -> Option<Dealing> {
    let unpacked = unseal(txn).and_then(unpack)?;
    let (_, body, phase) = Body::decode(&unpacked)?;
    Some(match *phase? {
        Phase::Lock { holder, others: None } if body.changes().is_empty() => Dealing::Reads(holder.txn),
        Phase::Lock { holder, others } => Dealing::Locks(holder.txn, others?),
        Phase::Decide(_) => Dealing::Decides,
        Phase::Resolve { holder, .. } => Dealing::Resolves(holder.txn, holder.primary),
        Phase::Deliver { sender, .. } => Dealing::With(vec![sender]),
        Phase::Remove(letters) => Dealing::With(letters.into_iter().map(|(receiver, _)| receiver).collect()),
        Phase::Finish(finish) => {
            let written = finish.others.into_iter().filter(|(_, places, _)| !places.is_empty());
            Dealing::Finishes(written.map(|it| it.0).collect())
        }
        Phase::Clear { .. } | Phase::Inquire(_) | Phase::Tidy => return None,
    })
}

impl<'a> Body<'a> {
    /// Decodes and validates an unpacked body. Returns `None` for garbage, which only a faulty node sends.
    pub fn decode(unpacked: &'a [u8]) -> Option<(Format, Body<'a>, Option<Box<Phase>>)> {
        let format = Format::of(unpacked)?;
        let (body, phase) = Body::split(format, unpacked)?;
        body.changes().iter().all(Change::is_well_formed).then_some((format, body, phase))
    }

    fn split(format: Format, unpacked: &'a [u8]) -> Option<(Body<'a>, Option<Box<Phase>>)> {
        let rest = unpacked.strip_prefix(&[format as u8])?;
        let (offset, rest) =
            if format >= Format::Six { postcard::take_from_bytes(rest).ok()? } else { (0, rest) };
        let (mut body, rest): (Body, _) = postcard::take_from_bytes(rest).ok()?;
        body.proposal.iter_mut().for_each(|it| it.offset = offset);
        let has_phase = format != Format::Four && !rest.is_empty();
        let phase: Option<Box<Phase>> = has_phase.then(|| postcard::from_bytes(rest)).transpose().ok()?;
        let needs_six = matches!(phase.as_deref(), Some(Phase::Finish(_) | Phase::Inquire(_) | Phase::Tidy));
        (format >= Format::Six || !(needs_six || body.changes().iter().any(Change::takes_numbers)))
            .then_some((body, phase))
    }

    fn changes(&self) -> &[Change<'a>] {
        self.proposal.as_ref().map_or(&[], |proposal| &proposal.changes)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::pb::key::{PathElement, path_element::IdType};
    use crate::{Scope, pb};

    thread_local!(static BIT: Cell<Option<usize>> = const { Cell::new(None) });

    /// Flips the planned bit of a transaction that is about to be compressed, if it is that long.
    pub fn flip(mut plain: Vec<u8>) -> Vec<u8> {
        if let Some(bit) = BIT.get().filter(|bit| bit / 8 < plain.len()) {
            plain[bit / 8] ^= 1 << (bit % 8);
            BIT.set(None);
        }
        plain
    }

    /// Bug 990.
    #[test]
    fn a_commit_that_changes_while_it_is_encoded_is_not_sent() {
        let path = vec![PathElement { kind: "K".repeat(40), id_type: Some(IdType::Id(1)) }];
        let entity = pb::Entity { key: Some(pb::Key { partition_id: None, path }), ..Default::default() };
        let operation = Some(pb::mutation::Operation::Upsert(entity));
        let upsert = pb::Mutation { operation, ..Default::default() };
        let mutation = Mutation::new(Scope::new("p", "").unwrap(), upsert, || unreachable!()).unwrap();
        let (group, read_set) = (mutation.group, ReadSet::at(quorate_protocol::Slot(3)));
        let commit = Commit::new(TxnId([1; 16]), 5, 7, read_set, vec![mutation]);
        for bit in 0.. {
            BIT.set(Some(bit));
            let is_sent = commit.clone().into_checked_txn(group).is_some();
            if BIT.take().is_some() {
                return assert!(is_sent && bit > 800);
            }
            assert!(!is_sent, "bit {bit}");
        }
    }
}
