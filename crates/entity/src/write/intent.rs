//! What a group stores for the transactions over several groups that it has not finished with, and the steps of those.
//!
//! A *Lock* decides a transaction's mutations as a commit would, but changes no entity. It leaves their results as an
//! *intent*, which keeps all other writes out. So nothing can refuse the transaction afterwards, and only its version is open.
//! `apply/phases.rs` takes the steps, and `txn/src/spanning` sends them.

use bytes::Bytes;
use quorate_protocol::rules::SpanRule;
use quorate_protocol::{Footprint, GroupId, Tenant, TxnId};
use serde::{Deserialize, Serialize};

use super::{Committed, Fingerprint};
use crate::head::Head;
use crate::queue::{Backlog, Position};
use crate::stored::Stored;
use crate::{Changes, Corrupt, Rows, codec, layout};

const FORMAT: u8 = 1;
const REVISION: Corrupt = Corrupt("a row of an intent");
const RECORD: Corrupt = Corrupt("the record of a transaction over several groups");

/// A transaction over several groups, with all that anybody needs in order to settle it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// Its id.
    pub txn: TxnId,
    /// The stamp with which it began.
    pub begun: u64,
    /// The participant whose log decides it.
    pub primary: GroupId,
    /// Its project.
    pub tenant: Tenant,
}

impl Holder {
    pub(super) fn lock_id(self) -> TxnId {
        self.txn.step(1)
    }
}

/// A step of such a transaction, or of a queue. It follows the [`Body`](super::commit::Body), from format 5 on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Phase {
    /// The body's proposal becomes an intent. Only the primary is told the other participants.
    Lock { holder: Holder, others: Option<Vec<GroupId>> },
    /// The primary commits with these results, if it still has the intent. Otherwise this is a cancellation.
    Decide(Committed),
    /// Another participant commits at the version that the primary has reported, or drops its intent.
    Resolve { holder: Holder, version: Option<u64> },
    /// The primary deletes its record, if the participants in that have this checksum.
    Clear { txn: TxnId, resolved: u64 },
    /// The proposal's changes are those of that sender's [letters](crate::queue) at these positions.
    Deliver { sender: GroupId, positions: Vec<Position> },
    /// These letters leave the outbox, at a version that follows the proposal's stamp. Each is named by its receiver and its position.
    Remove(Vec<(GroupId, Position)>),
    /// A primary that has no intent decides the body's proposal as an ordinary commit, and with that the transaction. It needs format 6.
    Finish(Finish),
    /// The primary tells this transaction's outcome if it has one, and changes nothing. It needs format 6.
    Inquire(TxnId),
    /// The group forgets the deletions and the outcomes that have had their time by the proposal's stamps. It needs format 6.
    Tidy,
}

/// What a primary that takes no lock is told of its transaction, once all other participants are locked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finish {
    /// The transaction.
    pub holder: Holder,
    /// The least version at which it may commit, which is no lower than that of any Lock.
    pub version: u64,
    /// That of all its mutations.
    pub fingerprint: Fingerprint,
    /// The places in the request of the primary's own mutations.
    pub places: Vec<usize>,
    /// Each other participant, in the order of their ids, with the places and the results of its mutations.
    pub others: Vec<(GroupId, Vec<usize>, Committed)>,
}

/// The end of the head of a group that is *unfinished*: it has an intent, a record, letters to send, or a waiter.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Unfinished {
    pub intent: Option<Intent>,
    /// The transactions that have a [`Record`] here.
    pub records: Vec<TxnId>,
    pub outbox: Option<Backlog>,
    /// Among commits and the steps of queues. It takes the group for no time, so every Lock gives way to it.
    pub waiting_write: Option<Waiter>,
    /// Among Locks, under its transaction's id. The younger ones give way to it.
    pub waiting_lock: Option<Waiter>,
}

/// The oldest of those that an intent has kept out. Locks give way to it, or those from nearer regions would always come first.
///
/// Its sender may be gone. Every copy of a Lock has the same stamp, so the wait is measured in refusals, each of which takes a round trip.
#[derive(Debug, Serialize, Deserialize)]
pub struct Waiter {
    pub txn: TxnId,
    /// The stamp of its commit.
    pub since: u64,
    behind: Holder,
    /// The transaction of each Lock that has been refused for it.
    refused: Vec<TxnId>,
}

impl Waiter {
    const REFUSALS_OF_ONE: usize = 4;
    const REFUSALS: usize = 32;
    /// No copy of a write is sent this long after its stamp, in microseconds.
    const LIFE: u64 = 10_000_000;

    /// Gives the place to one that has been kept out, unless an older one has it.
    pub fn enter(place: &mut Option<Waiter>, txn: TxnId, since: u64, behind: Holder) {
        if place.as_ref().is_none_or(|it| since < it.since) {
            *place = Some(Waiter { txn, since, behind, refused: Vec::new() });
        }
    }

    /// Whether a write or a Lock with this id and stamp, which no intent keeps out, ends the wait.
    pub fn ends_with(&self, txn: TxnId, now: u64) -> bool {
        self.txn == txn || now.abs_diff(self.since) > Self::LIFE
    }

    /// Refuses this transaction's Lock as if the intent were still there, unless the waiter has had its time.
    fn refuse(place: &mut Option<Waiter>, txn: TxnId) -> Option<Holder> {
        place.take_if(|Waiter { refused, .. }| {
            refused.push(txn);
            refused.iter().filter(|&&other| other == txn).count() > Self::REFUSALS_OF_ONE
                || refused.len() > Self::REFUSALS
        });
        place.as_ref().map(|it| it.behind)
    }
}

/// A group's lock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    /// The transaction that holds it.
    pub holder: Holder,
    /// Whether this group is its primary.
    pub is_primary: bool,
    /// The least version at which it can commit. Its rows have this one meanwhile.
    pub version: u64,
    /// What it may write.
    pub writes: Footprint,
    /// How many rows it has. Each has the key of an entity's row, and what that becomes.
    pub(super) rows: u32,
    /// The size of the entities in those, and of its letters.
    pub(super) bytes: u64,
    /// How many letters it sends. Each has a row too.
    pub(super) letters: u32,
}

/// What a primary keeps from its Lock or its Finish until all other participants have been resolved.
#[derive(Debug, Serialize, Deserialize)]
pub struct Record {
    /// The transaction.
    pub holder: Holder,
    /// Those participants.
    pub others: Vec<GroupId>,
    /// Its version, and the fingerprint of all its mutations, once it has committed.
    pub commit: Option<(u64, Fingerprint)>,
}

impl Unfinished {
    /// Keeps no turn for this transaction any more.
    pub fn stop_waiting_for(&mut self, txn: TxnId) {
        self.waiting_write.take_if(|it| it.txn == txn);
        self.waiting_lock.take_if(|it| it.txn == txn);
    }

    /// What a Lock with this stamp is told has kept it out, if the group has no intent, and it must give way to a waiter.
    pub fn give_way(&mut self, txn: TxnId, now: u64) -> Option<Holder> {
        self.waiting_write.take_if(|it| it.ends_with(txn, now));
        self.waiting_lock.take_if(|it| it.ends_with(txn, now));
        let is_younger = self.waiting_lock.as_ref().is_some_and(|it| it.since <= now);
        let to_write = Waiter::refuse(&mut self.waiting_write, txn);
        to_write.or(if is_younger { Waiter::refuse(&mut self.waiting_lock, txn) } else { None })
    }

    /// Whether the group is finished.
    pub fn is_empty(&self) -> bool {
        let Unfinished { intent, records, outbox, waiting_write, waiting_lock } = self;
        intent.is_none()
            && records.is_empty()
            && outbox.is_none()
            && waiting_write.is_none()
            && waiting_lock.is_none()
    }

    pub fn of<R: Rows>(rows: &R) -> Result<Option<Box<Unfinished>>, R::Error> {
        let head = rows.get(layout::HEAD)?.filter(|head| crate::is_unfinished(head));
        Ok(head.map(|head| Head::decode(&head)).transpose()?.and_then(|head| head.unfinished))
    }
}

impl Intent {
    /// The group's intent, if it has one.
    pub fn of<R: Rows>(rows: &R) -> Result<Option<Intent>, R::Error> {
        Ok(Unfinished::of(rows)?.and_then(|it| it.intent))
    }

    /// Whether it may commit at this time or earlier, so that the group's state at that time is not known yet.
    pub fn may_commit_by(&self, time: u64) -> bool {
        self.version <= time && SpanRule::CutsWaitForIntents.holds()
    }

    /// What it does to the group's entities, if it commits at this version.
    pub fn changes<R: Rows>(&self, rows: &R, version: u64) -> Result<Changes, R::Error> {
        let restamp = |entity: &[u8]| {
            let stored = Stored::parse(entity)?;
            let locked = stored.updated()?;
            let time = version.saturating_sub(stored.version.saturating_sub(locked));
            let created = Some(stored.created()?).filter(|&created| created != locked);
            Ok::<_, Corrupt>(Stored::encode_dated(stored.entity, version, [created.unwrap_or(time), time]))
        };
        let change = |number| {
            let value = rows.get(&layout::intent_row(number))?.ok_or(REVISION)?;
            let (row, entity) = decode_revision(&value)?;
            Ok((row.to_vec(), entity.map(restamp).transpose()?))
        };
        (0..self.rows).map(change).collect()
    }
}

pub(super) fn encode_revision(row: &[u8], entity: Option<Bytes>) -> Bytes {
    codec::encode(FORMAT, &(row, entity))
}

/// The key of an entity's row, and what an intent makes of it.
pub fn decode_revision(value: &[u8]) -> Result<crate::RowChange<'_>, Corrupt> {
    codec::decode(FORMAT, value, REVISION.0)
}

impl Record {
    /// All the records of a group.
    pub fn all<R: Rows>(rows: &R) -> Result<Vec<Record>, R::Error> {
        Unfinished::of(rows)?.iter().flat_map(|it| &it.records).map(|&txn| Record::load(rows, txn)).collect()
    }

    pub(super) fn load<R: Rows>(rows: &R, txn: TxnId) -> Result<Record, R::Error> {
        Ok(Record::decode(&rows.get(&layout::record_row(txn))?.ok_or(RECORD)?)?)
    }

    pub(crate) fn decode(value: &[u8]) -> Result<Record, Corrupt> {
        codec::decode(FORMAT, value, RECORD.0)
    }

    pub(crate) fn encode(&self) -> Bytes {
        codec::encode(FORMAT, self)
    }
}
