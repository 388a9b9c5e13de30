//! Deciding transactions in log order.
//!
//! Every replica does this, and all must agree. So nothing here may depend on a clock, on which
//! indexes the replica has, or on how many entries it applies at a time.

use bytes::Bytes;
use quorate_protocol::{Entry, Slot, Txn};

use super::commit::{Body, Work};
use super::draft::Draft;
use super::overlay::Overlay;
use super::{Committed, Outcome};
use crate::head::{Head, UNWRITTEN};
use crate::query::Searcher;
use crate::{Catalog, Changes, Index, Invalid, Rows, index, layout};

#[derive(Debug, Default)]
pub struct Applied {
    pub changes: Changes,
    /// One encoded [`Outcome`] for each transaction, in order.
    pub outcomes: Vec<Bytes>,
    /// As [`Reply::wanted`](crate::Reply::wanted).
    pub wanted: Option<Index>,
}

/// Applies the entries of slots `first` and on. A new group is born with the catalog's indexes.
pub fn apply<R: Rows>(
    rows: &R,
    catalog: &Catalog,
    first: Slot,
    entries: &[Entry],
) -> Result<Applied, R::Error> {
    if entries.iter().all(|entry| entry.txns.is_empty()) {
        return Ok(Applied::default());
    }
    let head = Head::load(rows)?.unwrap_or_else(|| Head::new(catalog.at_birth()));
    let mut group = Group { rows: Overlay::new(rows), head, slot: first, wanted: None };
    let mut outcomes = Vec::new();
    for entry in entries {
        for txn in entry.txns.iter() {
            outcomes.push(group.once(txn)?);
        }
        group.slot = group.slot.next();
    }
    let mut changes = group.rows.changes;
    changes.insert(layout::HEAD.to_vec(), Some(group.head.encode()));
    Ok(Applied { changes, outcomes, wanted: group.wanted })
}

struct Group<'a, R> {
    rows: Overlay<'a, R>,
    head: Head,
    slot: Slot,
    wanted: Option<Index>,
}

impl<R: Rows> Group<'_, R> {
    /// Decides the first copy of a transaction, and gives later ones its outcome.
    fn once(&mut self, txn: &Txn) -> Result<Bytes, R::Error> {
        // Every replica has the same bytes. Were this an error, it would stop them all, for good.
        let Some(Body { begun, work }) = Body::decode(txn) else {
            let why = "the transaction was garbled inside the cluster, which is a bug: nothing was written";
            return Ok(Outcome::Invalid(Invalid::Argument(why.into())).encode());
        };
        if let Some(outcome) = self.head.ledger.recall(&self.rows, txn.id, begun)? {
            return Ok(outcome);
        }
        let outcome = match work {
            Some(work) => {
                self.head.ledger.expire(&mut self.rows, work.now)?;
                self.decide(&work)?.encode()
            }
            // Its stamp comes from an id that a client handed in, so it is not taken for the time.
            None => Outcome::Cancelled.encode(),
        };
        self.head.ledger.record(&mut self.rows, txn.id, begun, outcome.clone());
        Ok(outcome)
    }

    fn decide(&mut self, work: &Work) -> Result<Outcome, R::Error> {
        let meter = crate::Meter::allowing(u64::MAX);
        let mut searcher = Searcher::new(&self.rows, &self.head.indexes, &meter);
        let overlap = work.observed.overlap(&mut searcher, self.head.written)?;
        self.wanted = self.wanted.take().or(searcher.wanted);
        if let Some(why) = overlap {
            return Ok(Outcome::Aborted { why });
        }
        let mut draft = Draft::new(&self.head, work.now);
        let mut effects = Vec::with_capacity(work.changes.len());
        for change in &work.changes {
            match draft.add(&self.rows, &self.head, change)? {
                Ok(effect) => effects.push(effect),
                Err(refusal) => return Ok(refusal),
            }
        }
        let version = draft.version;
        self.adopt(draft)?;
        Ok(Outcome::Committed(Committed { version, effects }))
    }

    fn adopt(&mut self, draft: Draft) -> Result<(), R::Error> {
        let deletes = draft.revisions.values().any(|revision| revision.after.is_none());
        if deletes || self.head.version == UNWRITTEN {
            self.head.missing_since = draft.version;
        }
        self.head.version = draft.version;
        for (row, revision) in draft.revisions {
            if index::follows(&self.head.indexes, row) {
                let before = revision.before.map_or_else(|| self.rows.get(row), Ok)?;
                let (before, after) = (before.as_deref(), revision.after.as_deref());
                index::revise(&mut self.head.indexes, row, before, after, &mut self.rows.changes)?;
            }
            self.rows.changes.insert(row.to_vec(), revision.after);
            self.head.written = self.slot;
        }
        Ok(())
    }
}
