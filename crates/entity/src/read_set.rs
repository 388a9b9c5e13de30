//! What a transaction read, and whether it would still read the same at its place in the log.
//!
//! If it would, the transaction may as well have run there, which is all that serializability asks. Every
//! replica makes this check, so the check uses replicated rows only, and never an index or a query
//! plan. A key is checked by its version. A query is tried on each entity that has changed since it
//! ran, which the group's [record of recent changes](crate::write::RecentChanges) names.
//!
//! A *provisional* read set has no snapshot. Its lookups may have seen writes that are never chosen, and another write may then get
//! the same version. So each of its keys is checked by a hash of the whole entity, even if the group has not been written since.
//! A write that has no slot yet has no version either, so it is shown and checked [without one](without_versions).

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use quorate_protocol::{Footprint, Slot};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::error::require;
use crate::head::Head;
use crate::meter::cost;
use crate::query::{Detail, Order, Probe, Query, Search, Searcher};
use crate::short_bytes::ShortBytes;
use crate::stored::Stored;
use crate::write::{Budget, Change, Changed, Format, Interrupt, Refusal, Subject, Window, Work};
use crate::{Changes, Corrupt, Invalid, Outcome, Rows, codec, layout};

/// The largest read set. It crosses the WAN with the commit, and every replica may have to check it.
const MAX_BYTES: usize = 4 << 20;
/// A query with more results than this does not list them.
const MAX_LISTED_RESULTS: usize = 131_072;

/// So many of the entities that a transaction has read are looked at before its commit is sent.
const MAX_FORESEEN: usize = 8;

/// So many of a query's results are looked at to tell whether its transaction should take a turn.
const FIRST_RESULTS: usize = 32;

/// No entity has this row. It is noted as missing if a query without an ancestor may have found any entity of the group.
const SEARCHED: &[u8] = &[layout::ENTITY];

/// The version that is noted for a missing entity.
const MISSING: u64 = 0;
/// The version that is noted for an entity that was seen at two versions. No entity has it.
const CHANGED: u64 = 1;

/// What a transaction has read, which is checked when it commits.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadSet {
    /// The slot of the earliest snapshot that was read, unless the set is empty or provisional. [`ReadSet::check`] relies on
    /// this field coming first.
    since: Option<Slot>,
    /// The version of each entity that was looked up, or in a provisional set its hash, by the key of its row.
    entities: BTreeMap<ShortBytes, u64>,
    /// Each [`Query`] that was run, with its [`Results`]. They are encoded, because an open transaction holds them for
    /// minutes, and a decoded query can take sixteen times as much memory. The slot that it ran after follows in a provisional set.
    queries: Vec<Bytes>,
    /// The sum of a checksum of each item above, so that a merge need not go through them all.
    checksum: u64,
    /// The sizes of all that was merged into it, so that a long transaction is not measured again and again.
    #[serde(skip)]
    merged: Option<usize>,
    /// See [`ReadSet::first_results`].
    #[serde(skip)]
    first_results: Box<[u32]>,
}

/// The entities that a query found. A changed entity's old value is gone by the time of the check,
/// so only this can tell that it has left the results.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Results {
    /// The hashes of their rows' keys, in order. A collision only aborts a transaction needlessly.
    Listed(Vec<[u8; 8]>),
    /// Any entity that the query covers may have been among them.
    TooMany,
}

impl Results {
    /// Whether any of the changed entities may have been among them.
    fn may_include<E>(
        &self,
        probe: &Probe,
        changed: &[Changed],
        budget: &mut Budget,
    ) -> Result<bool, Interrupt<E>> {
        let Results::Listed(hashes) = self else {
            for changed in changed {
                if probe.covers(changed, budget)? {
                    return Ok(true);
                }
            }
            return Ok(false);
        };
        budget.compare(changed.len() as Work * Work::from(usize::BITS - hashes.len().leading_zeros()))?;
        Ok(changed.iter().any(|changed| hashes.binary_search(&changed.hash()).is_ok()))
    }
}

impl ReadSet {
    /// An empty read set for a read of the state after the slot `applied`.
    pub(crate) fn at(applied: Slot) -> ReadSet {
        ReadSet { since: Some(applied), checksum: codec::checksum(&applied), ..ReadSet::default() }
    }

    /// Whether it has reads that mean nothing until they have been checked, even if the transaction writes nothing.
    pub fn is_provisional(&self) -> bool {
        self.since.is_none() && !(self.entities.is_empty() && self.queries.is_empty())
    }

    /// What is noted of a stored entity, to tell later whether it is the same.
    fn mark_of(&self, stored: &[u8]) -> Result<u64, Corrupt> {
        match self.since {
            Some(_) => Ok(Stored::parse(stored)?.version),
            None => Ok(xxh3_64(stored).max(CHANGED + 1)),
        }
    }

    /// Notes the stored entity that was looked up, or that it was missing.
    pub(crate) fn add_entity(&mut self, row: &[u8], stored: Option<&[u8]>) -> Result<(), Corrupt> {
        let version = stored.map_or(Ok(MISSING), |stored| self.mark_of(stored))?;
        let earlier = self.entities.insert(row.into(), version);
        self.account(earlier.map(|earlier| of_entity(row, earlier)), Some(of_entity(row, version)));
        Ok(())
    }

    /// Notes that the transaction has run a query without an ancestor, whose results are checked apart from the group's log.
    pub fn note_search(&mut self) {
        self.add_entity(SEARCHED, None).expect("no stored entity is parsed");
    }

    /// The checksum of what was put into it.
    pub(crate) fn checksum(&self) -> u64 {
        self.checksum
    }

    /// Brings the checksum up to date. An item that has changed in memory leaves it wrong when it is removed.
    fn account(&mut self, removed: Option<u64>, added: Option<u64>) {
        self.checksum = self.checksum.wrapping_sub(removed.unwrap_or(0)).wrapping_add(added.unwrap_or(0));
    }

    /// Whether it is still what the reads have noted.
    pub(crate) fn is_sound(&self) -> bool {
        let entities = self.entities.iter().map(|(row, &version)| of_entity(row, version));
        let all = entities
            .chain(self.since.iter().map(codec::checksum))
            .chain(self.queries.iter().map(|it| xxh3_64(it)));
        all.fold(0, u64::wrapping_add) == self.checksum
    }

    /// Runs a query again to note which entities it finds in the state after the slot `applied`.
    pub(crate) fn add_query<R: Rows>(
        &mut self,
        searcher: &mut Searcher<R>,
        query: Query,
        applied: Slot,
    ) -> Result<(), R::Error> {
        let (mut hashes, mut first, meter) = (Vec::new(), Vec::new(), searcher.meter);
        searcher.each(&query, Order::Any, Detail::Places, usize::MAX, &mut |hit| {
            let row = ShortBytes::join(&hit.key);
            meter.note(cost::FIELD * row.len());
            hashes.push(layout::row_hash(&row));
            first.extend((first.len() < FIRST_RESULTS).then(|| layout::footprint(&row)));
            Ok(if hashes.len() > MAX_LISTED_RESULTS {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            })
        })?;
        self.first_results = first.into();
        let results = if hashes.len() > MAX_LISTED_RESULTS {
            Results::TooMany
        } else {
            hashes.sort_unstable();
            hashes.dedup();
            Results::Listed(hashes)
        };
        self.add_results(query, results, applied);
        Ok(())
    }

    /// Notes a query whose results any change under its ancestor may have touched.
    pub(crate) fn add_all_under(&mut self, query: &Query, applied: Slot) {
        self.add_results(query.of_every_kind(), Results::TooMany, applied);
    }

    fn add_results(&mut self, query: Query, results: Results, applied: Slot) {
        let encoded = match self.since {
            Some(_) => codec::with_encoded(&(query, results), Bytes::copy_from_slice),
            None => codec::with_encoded(&(query, results, applied), Bytes::copy_from_slice),
        };
        self.account(None, Some(xxh3_64(&encoded)));
        self.queries.push(encoded);
    }

    /// The first few entities that its query has found. Only the node that has run the query knows them.
    pub fn first_results(&self) -> Footprint {
        Footprint::of(self.first_results.iter().copied())
    }

    /// Adds a later read of the same transaction. Fails if it has read too much.
    pub fn merge(&mut self, mut later: ReadSet) -> Result<(), Invalid> {
        let size = self.size() + later.size();
        require!(
            size <= MAX_BYTES,
            "the transaction has read too many keys and ranges to be checked: split it, or make it read-only"
        );
        self.merged = Some(size);
        let dropped = self.since.zip(later.since).map(|(one, other)| codec::checksum(&one.max(other)));
        self.account(dropped, Some(later.checksum));
        self.since = self.since.into_iter().chain(later.since).min();
        if self.entities.is_empty() {
            std::mem::swap(&mut self.entities, &mut later.entities);
        }
        for (row, version) in later.entities {
            let Some(seen) = self.entities.get_mut(&row) else {
                self.entities.insert(row, version);
                continue;
            };
            let merged = if *seen == version { version } else { CHANGED };
            let both =
                of_entity(&row, std::mem::replace(seen, merged)).wrapping_add(of_entity(&row, version));
            self.account(Some(both), Some(of_entity(&row, merged)));
        }
        self.queries.extend(later.queries);
        Ok(())
    }

    /// The most memory that it holds, which is more than its [`size`](ReadSet::size).
    pub fn memory(&self) -> usize {
        // The nodes of a tree have room for eleven entries, and may hold five. The last term is the allocator's own.
        let places = if self.entities.is_empty() { 0 } else { 11 + self.entities.len() * 5 / 2 };
        self.size()
            + places * size_of::<(ShortBytes, u64)>()
            + self.queries.capacity() * (size_of::<Bytes>() + 16)
    }

    /// About how many bytes it takes in a commit.
    pub fn size(&self) -> usize {
        self.merged.or_else(|| postcard::experimental::serialized_size(self).ok()).unwrap_or(MAX_BYTES)
    }

    /// The abort that the log would give, with the entity that causes it, if `rows` show that already. They are the state after
    /// the slot `applied`. Versions only rise, so no later state can take that back.
    pub fn foresee_abort(&self, rows: &impl Rows, applied: Slot) -> Option<(Outcome, Footprint)> {
        self.since.filter(|&since| applied > since)?;
        let mut found = self.entities.iter().take(MAX_FORESEEN).filter(|(_, version)| **version > CHANGED);
        found.find_map(|(row, &version)| {
            let now = rows.get(row).ok()??;
            let now = Stored::parse(&now).ok().filter(|now| now.version > version)?;
            let abort = Refusal::ReadChanged(Subject::of(now.entity)).worded(Format::NEWEST);
            Some((abort, Footprint::of([layout::footprint(row)])))
        })
    }

    /// Whether the transaction whose read set is `encoded` has looked up the entity of this row, or a query of its may have found it.
    pub(crate) fn includes(encoded: &[u8], row: &[u8]) -> bool {
        let has_found = |query: &Bytes| match postcard::from_bytes::<(Query, Results)>(query) {
            Ok((_, Results::Listed(hashes))) => hashes.binary_search(&layout::row_hash(row)).is_ok(),
            Ok((_, Results::TooMany)) => true,
            Err(_) => false,
        };
        postcard::from_bytes::<ReadSet>(encoded).is_ok_and(|it| {
            it.entities.keys().any(|it| [row, SEARCHED].contains(&&it[..]))
                || it.queries.iter().any(has_found)
        })
    }

    /// Refuses the transaction whose read set is `encoded`, unless all that it read is as it was. It makes these `changes`.
    pub(crate) fn check<R: Rows>(
        encoded: &[u8],
        changes: &[Change],
        format: Format,
        rows: &R,
        head: &Head,
        window: &mut Window,
        budget: &mut Budget,
    ) -> Result<(), Interrupt<R::Error>> {
        let garbled = |_| Interrupt::Refused(Refusal::Garbled);
        // Usually nobody has written the group since, and then the first field is all that need be decoded.
        let since: Option<Slot> = postcard::from_bytes(encoded).map_err(garbled)?;
        if since.map_or(format == Format::Four, |since| head.written <= since) {
            return Ok(());
        }
        let read_set: ReadSet = postcard::from_bytes(encoded).map_err(garbled)?;
        read_set.check_entities(changes, format, rows, budget)?;
        let slots = read_set.queries.iter().filter(|_| since.is_none()).map(|encoded| {
            postcard::from_bytes(encoded).map(|(_, _, slot): (Query, Results, Slot)| slot).map_err(garbled)
        });
        let earliest = slots.collect::<Result<Vec<_>, _>>()?.into_iter().chain(since).min();
        match earliest.filter(|&since| head.written > since && !read_set.queries.is_empty()) {
            Some(since) => read_set.check_queries(since, format, rows, head, window, budget),
            None => Ok(()),
        }
    }

    /// Refuses the transaction if a change after the slot `since` has touched the results of its queries.
    #[inline(never)]
    fn check_queries<R: Rows>(
        &self,
        since: Slot,
        format: Format,
        rows: &R,
        head: &Head,
        window: &mut Window,
        budget: &mut Budget,
    ) -> Result<(), Interrupt<R::Error>> {
        let queries = self.queries.iter().map(|encoded| postcard::from_bytes(encoded));
        let mut queries: Vec<(Query, Results)> =
            queries.collect::<Result<_, _>>().map_err(|_| Interrupt::Refused(Refusal::Garbled))?;
        if format == Format::Four {
            queries.iter_mut().for_each(|(query, _)| query.ignore_versions());
        }
        let mut probes = Vec::with_capacity(queries.len());
        for (query, _) in &queries {
            budget.compare(Probe::work_to_make(query))?;
            probes.push(Probe::new(query, window));
        }
        let Some(mut changed) = window.since(&head.recent, rows, since, budget)? else {
            return abort(Refusal::QueryTooOld);
        };
        for (mut probe, (_, results)) in probes.into_iter().zip(&queries) {
            if results.may_include(&probe, &changed, budget)?
                || finds_any(&mut probe, rows, &mut changed, budget)?
            {
                return abort(Refusal::ResultsChanged);
            }
        }
        Ok(())
    }

    fn check_entities<R: Rows>(
        &self,
        changes: &[Change],
        format: Format,
        rows: &R,
        budget: &mut Budget,
    ) -> Result<(), Interrupt<R::Error>> {
        // A mutation that expects the zero that was shown would be skipped, while the others applied (bug 6890).
        let expects_zero = |it: &Change| it.precondition.is_some_and(|it| it.version == 0);
        let has_value = |row: &[u8], stored: &[u8], mark| -> Result<bool, Corrupt> {
            Ok(self.since.is_none()
                && format >= Format::Six
                && self.mark_of(&without_version(stored)?)? == mark
                && !changes.iter().any(|it| expects_zero(it) && *it.row == *row))
        };
        for (row, &version) in &self.entities {
            let now = rows.get(row).map_err(Interrupt::Failed)?;
            budget.load_to_check(now.as_ref().map_or(0, |now| now.len()))?;
            match now.as_deref() {
                Some(now) if self.mark_of(now)? != version && !has_value(row, now, version)? => {
                    return abort(Refusal::ReadChanged(Subject::of(Stored::parse(now)?.entity)));
                }
                None if version != MISSING => {
                    return abort(Refusal::ReadDeleted);
                }
                _ => {}
            }
        }
        Ok(())
    }
}

fn without_version(stored: &[u8]) -> Result<Bytes, Corrupt> {
    Ok(Stored::encode(Stored::parse(stored)?.entity, 0, 0))
}

/// Gives the entities among these changes zero for their versions and times. From format 6 on, a provisional read of such an entity
/// holds if the entity has the same value, whatever its version is, unless a mutation of the entity expects that zero.
pub fn without_versions(mut changes: Changes) -> Result<Changes, Corrupt> {
    for stored in changes.iter_mut().filter(|(row, _)| layout::is_entity(row)).flat_map(|it| it.1) {
        *stored = without_version(stored)?;
    }
    Ok(changes)
}

fn of_entity(row: &[u8], version: u64) -> u64 {
    xxh3_64_with_seed(row, codec::checksum(&version))
}

/// Whether any of the changed entities is now a result of the query.
fn finds_any<R: Rows>(
    probe: &mut Probe,
    rows: &R,
    changed: &mut [Changed],
    budget: &mut Budget,
) -> Result<bool, Interrupt<R::Error>> {
    budget.compare(changed.len() as Work * probe.work_to_rule_out())?;
    for place in probe.candidates(rows, changed, budget)? {
        let changed = &changed[place];
        if !probe.covers(changed, budget)? {
            continue;
        }
        let now = rows.get(changed.row).map_err(Interrupt::Failed)?;
        budget.load_to_try(now.as_ref().map_or(0, |now| now.len()))?;
        if let Some(now) = &now
            && probe.finds(changed.path(), Stored::parse(now)?, budget)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn abort<E>(why: Refusal) -> Result<(), Interrupt<E>> {
    Err(Interrupt::Refused(why))
}
