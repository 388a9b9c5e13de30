//! Deciding transactions in log order.
//!
//! Every replica does this, and all must agree. So no outcome and no entity may depend on a clock,
//! on which indexes the replica has, or on how many entries it applies at a time.

mod phases;
mod queues;

use std::ops::ControlFlow;

use bytes::Bytes;
use quorate_protocol::{Effort, Entry, Slot, Txn};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::budget::{Budget, Interrupt};
use super::commit::{Body, Proposal};
use super::draft::Draft;
use super::overlay::Overlay;
use super::{Committed, Format, Outcome, Refusal, Window, deletions, outcome, packing};
use crate::head::{Head, HeadSummary, UNWRITTEN, summary_beside};
use crate::{Catalog, Changes, ReadSet, Rows, index, layout};

/// What some entries do to a group.
#[derive(Debug, Default)]
pub struct Applied {
    /// The rows to put and to delete, which the caller must write atomically.
    pub changes: Changes,
    /// For each entry that was applied, a hash of its outcomes, of the entities that it wrote and deleted, and of
    /// its pages of deletions. Replicas that execute an entry alike get the same, whatever their indexes.
    pub effects: Vec<u64>,
    /// An encoded [`Outcome`] for each transaction of those entries, in order. `None` for one that was
    /// postponed because its entry had done enough, or that has failed its checksum: it has had no effect, and must be proposed again.
    pub outcomes: Vec<Option<Bytes>>,
    /// The group has an index that is half built or half deleted: see [`upkeep`](crate::upkeep).
    pub needs_upkeep: bool,
    /// The sum of the hashes that the entities among the changes have in the effects, and of the rise of the group's version.
    pub digested: u64,
}

impl Applied {
    /// Whether the changes to `rows` that a read can see are still those that the effects stand for. Whoever stores them asks this
    /// *after* giving them their checksums, so that there is no moment at which neither would show a flipped bit.
    ///
    /// Index rows are in no digest, since each replica has its own, so they are worked out again. Only executions read the other rows.
    pub fn is_intact<R: Rows>(&self, rows: &R) -> Result<bool, R::Error> {
        let Some(Some(head)) = self.changes.get(layout::HEAD) else { return Ok(self.changes.is_empty()) };
        // Few writes change what a head says of its indexes.
        let (version_before, other_indexes) = match rows.get(layout::HEAD)? {
            Some(before) => summary_beside(&before, head)?,
            None => (UNWRITTEN, None),
        };
        let after = HeadSummary::decode(head)?;
        let entities = self.changes.iter().filter(|(row, _)| layout::is_entity(row));
        let hashes = entities.map(|(row, entity)| hash_of(row, entity.as_deref()));
        Ok(hashes.fold(after.version.wrapping_sub(version_before), u64::wrapping_add) == self.digested
            && index::have_followed(rows, &other_indexes.unwrap_or_default(), after.indexes, &self.changes)?)
    }
}

fn hash_of(row: &[u8], entity: Option<&[u8]>) -> u64 {
    xxh3_64_with_seed(entity.unwrap_or_default(), xxh3_64(row))
}

/// Applies the entries of slots `first` and on, or as many of them as make a reasonable slice of work.
/// With [`Effort::Quick`] that may be none. A group's first entity of a kind brings the catalog's indexes for it.
/// `window` is what the group's last apply left there, or else an empty one.
pub fn apply<R: Rows>(
    rows: &R,
    catalog: &Catalog,
    first: Slot,
    entries: &[Entry],
    effort: Effort,
    window: &mut Window,
) -> Result<Applied, R::Error> {
    apply_observed(rows, catalog, first, entries, effort, window, &mut |_, _| {})
}

/// Is told of each entity that a commit writes or deletes: the key of its row, and what the row becomes.
pub type Observer<'a> = dyn FnMut(&[u8], Option<&Bytes>) + 'a;

/// Does the same as [`apply`]. The `observer` also hears of the writes that a later commit replaces, even in the same slot.
pub fn apply_observed<R: Rows>(
    rows: &R,
    catalog: &Catalog,
    first: Slot,
    mut entries: &[Entry],
    effort: Effort,
    window: &mut Window,
    observer: &mut Observer,
) -> Result<Applied, R::Error> {
    // A slice that turns out too long is begun again, without the entry that made it so.
    while entries.iter().any(|entry| !entry.txns.is_empty()) {
        let head = Head::load(rows)?.unwrap_or_else(Head::unwritten);
        // An attempt that is given up leaves changes in its window that were never made, so it drops the window.
        let (budget, taken) = (Budget::new(effort), std::mem::take(window));
        let rows = Overlay::new(rows);
        let mut group = Group {
            rows,
            catalog,
            head,
            slot: first,
            floor: 0,
            budget,
            window: taken,
            hash: 0,
            digested: 0,
            observer,
        };
        let mut applied = Applied::default();
        match group.apply(entries, &mut applied) {
            Ok(()) => {
                *window = group.window;
                return Ok(applied);
            }
            Err(Interrupt::TooLong) => entries = &entries[..applied.effects.len()],
            Err(Interrupt::Failed(error)) => return Err(error),
            Err(Interrupt::Refused(_)) => unreachable!("a refusal is the outcome of one transaction"),
        }
    }
    Ok(Applied { effects: vec![0; entries.len()], ..Applied::default() })
}

/// A group while entries are applied to it.
struct Group<'a, R> {
    rows: Overlay<'a, R>,
    catalog: &'a Catalog,
    head: Head,
    slot: Slot,
    /// The current entry's floor.
    floor: u64,
    budget: Budget,
    window: Window,
    /// The hash of the effects that the current entry has had so far.
    hash: u64,
    /// As in [`Applied::digested`].
    digested: u64,
    observer: &'a mut Observer<'a>,
}

type Step<T, R> = Result<T, Interrupt<<R as Rows>::Error>>;

impl<R: Rows> Group<'_, R> {
    fn apply(&mut self, entries: &[Entry], applied: &mut Applied) -> Step<(), R> {
        for entry in entries {
            self.budget.begin_entry(self.slot, entry.txns.len());
            self.floor = entry.floor;
            for txn in entry.txns.iter() {
                let outcome = self.once(txn)?.as_deref().map(outcome::seal);
                self.digest(outcome.as_deref());
                applied.outcomes.push(outcome);
            }
            applied.effects.push(std::mem::take(&mut self.hash));
            self.slot = self.slot.next();
            if !self.budget.has_room_for_an_entry() {
                break;
            }
        }
        applied.needs_upkeep = index::needs_upkeep(&self.head.indexes);
        applied.digested = self.digested;
        applied.changes = std::mem::take(&mut self.rows.changes);
        applied.changes.insert(layout::HEAD.to_vec(), Some(self.head.encode()));
        Ok(())
    }

    fn digest(&mut self, bytes: Option<&[u8]>) {
        self.hash = xxh3_64_with_seed(bytes.unwrap_or_default(), self.hash);
    }

    /// Adds a number to the digest, and also to the sum by which [`Applied::is_intact`] checks the rows.
    fn digest_and_add(&mut self, number: u64) {
        self.digested = self.digested.wrapping_add(number);
        self.digest(Some(&number.to_le_bytes()));
    }

    /// Decides the first copy of a transaction, and gives later ones its outcome.
    fn once(&mut self, txn: &Txn) -> Step<Option<Bytes>, R> {
        if !self.budget.may_recall() {
            return Ok(None);
        }
        self.budget.decode(packing::unpacked_size(&txn.body))?;
        // A copy that has changed in some node's memory decides nothing, since a sound one may have committed, or still may.
        let Some(packed) = packing::unseal(txn) else { return Ok(None) };
        // Garbage is an outcome and not an error. Every replica has the same bytes, so an error would stop all.
        let unpacked = packing::unpack(packed);
        let Some((format, Body { begun, proposal }, phase)) = unpacked.as_deref().and_then(Body::decode)
        else {
            // It has no format, and so keeps the outcome that it has always had.
            return Ok(Some(Refusal::Garbled.encode(Format::Four)));
        };
        if format >= Format::Six {
            self.head.shared = Some(self.head.last_shared_commit());
        }
        if (phase.is_some() || self.head.unfinished.is_some())
            && let ControlFlow::Break(outcome) =
                self.in_phases((txn, format), begun, proposal.as_ref(), phase)?
        {
            return Ok(outcome);
        }
        if let Some(outcome) = self.head.dedup.recall(&self.rows, txn.id, begun).map_err(Interrupt::Failed)? {
            self.budget.recall(outcome.len())?;
            return Ok(Some(outcome));
        }
        let outcome = match proposal {
            // A cancellation's stamp comes from an id that a client handed in, so it expires no outcomes.
            None => Outcome::Cancelled.encode(),
            Some(_) if !self.budget.begin_transaction() => return Ok(None),
            Some(proposal) => {
                self.head.dedup.expire(&mut self.rows, begun).map_err(Interrupt::Failed)?;
                match self.decide(&proposal, format) {
                    Err(Interrupt::Refused(refusal)) => refusal.encode(format),
                    decided => decided?.encode(),
                }
            }
        };
        self.head.dedup.record(&mut self.rows, txn.id, begun, &outcome);
        Ok(Some(outcome))
    }

    fn decide(&mut self, proposal: &Proposal, format: Format) -> Step<Outcome, R> {
        if let Some(group) = proposal.referral {
            return Ok(Outcome::Referred(group));
        }
        let (draft, committed) = self.work_out(proposal, format)?;
        // A commit without mutations leaves only its outcome, and no new version of the group.
        if !proposal.changes.is_empty() {
            self.adopt(draft, proposal.now)?;
        }
        Ok(Outcome::Committed(committed))
    }

    /// Checks what a transaction has read, and tries its mutations.
    fn work_out<'a>(&mut self, proposal: &'a Proposal, format: Format) -> Step<(Draft<'a>, Committed), R> {
        ReadSet::check(
            proposal.read_set,
            &proposal.changes,
            format,
            &self.rows,
            &self.head,
            &mut self.window,
            &mut self.budget,
        )?;
        let mut draft = Draft::new(&self.head, proposal.now, format)
            .above(self.floor)
            .with_offset(proposal.offset)
            .after_reading(proposal.read_set);
        let mut committed = Committed::new(draft.version, proposal.fingerprint);
        for change in &proposal.changes {
            committed.push(&draft.add(&self.rows, &self.head, change, &mut self.budget)?);
        }
        draft.check_outbox(&self.head).map_err(Interrupt::Refused)?;
        draft.check_erasure(&self.rows)?;
        Ok((draft, committed))
    }

    /// Drops the keys that the group remembers of its former entities.
    fn erase(&mut self) -> Step<(), R> {
        let pages = deletions::pages_after_erasure(&self.rows, &self.head, &mut self.budget)?;
        pages.values().for_each(|page| self.digest(page.as_deref()));
        self.rows.changes.extend(pages);
        self.forget_recent_changes()
    }

    fn forget_recent_changes(&mut self) -> Step<(), R> {
        let last_change = self.head.recent.last_slot();
        self.head.recent.forget_all(&mut self.rows.changes, last_change);
        Ok(self.window.follow(&self.head.recent, self.slot, &[])?)
    }

    /// The transaction has committed, so nothing in here may refuse it.
    fn adopt(&mut self, mut draft: Draft, now: u64) -> Step<(), R> {
        if !draft.letters.is_empty() {
            self.post(std::mem::take(&mut draft.letters), draft.version)?;
        }
        let is_new = self.head.version == UNWRITTEN;
        if is_new {
            self.head.missing_since = draft.version;
        }
        let deleted = draft.revisions.iter().filter(|(_, revision)| revision.after.is_none());
        if deleted.clone().next().is_some() {
            let deleted = deleted.map(|(row, _)| &row[..]);
            let pages = deletions::pages_after(
                &self.rows,
                &self.head,
                (draft.version, draft.format),
                deleted,
                &mut self.budget,
            )?;
            pages.values().for_each(|page| self.digest(page.as_deref()));
            self.rows.changes.extend(pages);
            self.head.missing_since = draft.version;
        }
        self.digest_and_add(draft.version.wrapping_sub(self.head.version));
        self.head.raise(draft.version);
        if !draft.revisions.is_empty() {
            let rows: SmallVec<[&[u8]; 8]> = draft.revisions.keys().map(|row| &row[..]).collect();
            self.head.recent.record(&mut self.rows.changes, self.slot, now, &rows);
            self.window.follow(&self.head.recent, self.slot, &rows)?;
            self.head.written = self.slot;
        }
        if draft.erases {
            self.erase()?;
        }
        for (row, revision) in draft.revisions {
            let row = &row[..];
            if let (Some(None), Some(entity)) = (&revision.before, &revision.after) {
                index::enlist_kind(
                    self.rows.base,
                    &mut self.head.indexes,
                    self.catalog,
                    [row, entity],
                    is_new,
                )
                .map_err(Interrupt::Failed)?;
            }
            if index::follows(&self.head.indexes, row) {
                let before =
                    revision.before.map_or_else(|| self.rows.get(row), Ok).map_err(Interrupt::Failed)?;
                let versions = [before.as_deref(), revision.after.as_deref()];
                index::revise(
                    &mut self.head.indexes,
                    row,
                    versions,
                    &mut self.rows.changes,
                    &mut self.budget,
                )?;
            }
            (self.observer)(row, revision.after.as_ref());
            self.digest_and_add(hash_of(row, revision.after.as_deref()));
            if let Some(replaced) = self.rows.changes.insert(row.to_vec(), revision.after) {
                self.digested = self.digested.wrapping_sub(hash_of(row, replaced.as_deref()));
            }
        }
        Ok(())
    }
}
