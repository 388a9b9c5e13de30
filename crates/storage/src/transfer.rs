//! State transfer: a whole group, in pages, for a seat that is behind the trimmed log.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_entity::{Corrupt, vet_row};
use quorate_protocol::{GroupId, Page};
use rocksdb::WriteBatch;
use serde::{Deserialize, Serialize};

use crate::engine::{Engine, Reach};
use crate::front::{ALL_KEYS, Front};
use crate::layout::{self, Family, State};
use crate::log::Trail;
use crate::page::Content;
use crate::rows::GroupRows;
use crate::{Error, Result, View};

const PAGE_BYTES: usize = 1 << 20;
/// Each holds a snapshot. There is room for all that four peers have in their catch-up windows, so
/// that transfers which take turns cannot push each other out.
const MAX_EXPORTS: usize = 4 * 8192;
/// Ages count rounds of tidying, about a second each, so that a pause of the process expires nothing.
const EXPORT_ROUNDS: u32 = 120;
/// Far longer than an export lasts, so that no page can follow.
const STAGING_ROUNDS: u32 = 1800;
/// A group with more rows than this is replaced through its spare generation, not row by row.
const MAX_ROWS_REPLACED: usize = 10_000;

/// What [`Page::next`] holds.
#[derive(Serialize, Deserialize)]
struct Bookmark<'a> {
    export: u64,
    row: &'a [u8],
}

struct Aging<T> {
    value: T,
    rounds: u32,
}

/// The transfers of more than one page that are under way, in either direction.
#[derive(Default)]
pub struct Transfers {
    exports: Mutex<HashMap<u64, Aging<View>>>,
    /// For each group with staged rows, the `from` of the page that must come next.
    staged: Mutex<HashMap<GroupId, Aging<Bytes>>>,
}

impl Transfers {
    pub fn export(&self, engine: &Arc<Engine>, group: GroupId, from: Option<&Bytes>) -> Result<Option<Page>> {
        let (view, start) = match from {
            None => {
                // Random, so that a bookmark from before a restart names no transfer after it.
                let export = RandomState::new().hash_one(group);
                (View::new(engine, group, Reach::Sweep)?, Bookmark { export, row: &[] })
            }
            Some(from) => match self.resume(group, from) {
                Some(resumed) => resumed,
                None => return Ok(None),
            },
        };
        let (mut rows, mut bytes, mut next) = (Vec::new(), 0, None);
        view.scan_from(start.row, &mut |row, value| {
            bytes += row.len() + value.len() + 4;
            if bytes > PAGE_BYTES && !rows.is_empty() {
                next = Some(layout::encode(&Bookmark { export: start.export, row }).into());
                return ControlFlow::Break(());
            }
            rows.push((row.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        })?;
        let State { head, log_digest, digest, .. } = view.state();
        if next.is_some() {
            self.pin(start.export, view);
        } else if from.is_some() {
            self.exports.lock().remove(&start.export);
        }
        let rows = rows.iter().map(|(row, value)| (row.as_slice(), value.as_slice())).collect();
        let rows = Content { log_digest, digest, rows }.pack();
        Ok(Some(Page { head, from: from.cloned(), next, rows }))
    }

    fn resume<'a>(&self, group: GroupId, from: &'a [u8]) -> Option<(View, Bookmark<'a>)> {
        let bookmark: Bookmark = postcard::from_bytes(from).ok()?;
        let view = self.exports.lock().get(&bookmark.export)?.value.clone();
        (view.group() == group).then_some((view, bookmark))
    }

    fn pin(&self, export: u64, view: View) {
        let mut exports = self.exports.lock();
        if exports.len() >= MAX_EXPORTS && !exports.contains_key(&export) {
            let idlest = exports.iter().max_by_key(|(_, pinned)| pinned.rounds).map(|(&export, _)| export);
            exports.retain(|&export, _| Some(export) != idlest);
        }
        exports.insert(export, Aging { value: view, rounds: 0 });
    }

    /// All in one write, or none.
    pub fn install(&self, engine: &Engine, pages: &[(GroupId, &Page)]) -> Result<()> {
        let groups: Vec<_> = pages.iter().map(|&(group, _)| group).collect();
        let locked = engine.fronts.lock_each(&groups);
        let mut batch = WriteBatch::default();
        pages.iter().try_for_each(|&(group, page)| self.add_page(engine, &mut batch, group, page))?;
        locked.change(Vec::new(), || {
            engine.commit(batch)?;
            let mut staged = self.staged.lock();
            for &(group, page) in pages {
                match &page.next {
                    Some(next) => staged.insert(group, Aging { value: next.clone(), rounds: 0 }),
                    None => staged.remove(&group),
                };
            }
            Ok(())
        })
    }

    /// The caller holds the group's lock.
    fn add_page(&self, engine: &Engine, batch: &mut WriteBatch, group: GroupId, page: &Page) -> Result<()> {
        let refuse = |why: &str| Error::Refused(format!("a page of group {group} {why}"));
        let mut buffer = Vec::new();
        let content =
            Content::unpack(&page.rows, &mut buffer).ok_or_else(|| refuse("is in an unknown format"))?;
        let reader = engine.latest(Reach::Sweep);
        let old = engine.front(group, Reach::Sweep)?;
        if page.next.is_none() && page.head.applied < old.state.head.applied {
            return Err(refuse("is older than the stored state"));
        }
        let expected = self.staged.lock().get(&group).map(|staged| staged.value.clone());
        if page.from.is_some() && page.from != expected {
            return Err(refuse("does not follow the one before it"));
        }

        if page.from.is_none() && expected.is_some() {
            discard_staged(engine, batch, group)?;
        }
        let (head, Content { log_digest, digest, .. }) = (page.head, &content);
        let (trail, generation) = (Trail::default(), old.state.generation);
        let state = State {
            head,
            log_digest: *log_digest,
            digest: *digest,
            installed: head.applied,
            trail,
            generation,
        };
        let rows = GroupRows { reader, group, front: &old };
        let whole = page.from.is_none() && page.next.is_none();
        let replaced = if whole { replace(&rows, batch, state, &content)? } else { None };
        let last = page.next.is_none().then_some(state);
        if let Some(front) = replaced.or_else(|| stage(&rows, batch, last, &content)) {
            engine.put_front(batch, group, &front);
        }
        Ok(())
    }

    /// Ends the transfers of a state that is about to be replaced, so that no peer completes a copy of it.
    pub fn withdraw(&self, group: GroupId) {
        self.exports.lock().retain(|_, export| export.value.group() != group);
    }

    /// What was staged for these groups is gone, so no later page may complete it.
    pub fn forget(&self, gone: impl Fn(GroupId) -> bool) {
        self.staged.lock().retain(|&group, _| !gone(group));
    }

    /// One round of tidying: lets go of transfers that the other side has abandoned.
    pub fn age(&self, engine: &Engine) -> Result<()> {
        self.exports.lock().retain(|_, export| {
            export.rounds += 1;
            export.rounds < EXPORT_ROUNDS
        });
        let mut abandoned = Vec::new();
        for (&group, staged) in self.staged.lock().iter_mut() {
            staged.rounds += 1;
            abandoned.extend((staged.rounds >= STAGING_ROUNDS).then_some(group));
        }
        for group in abandoned {
            let _exclusive = engine.fronts.lock(group);
            if self.staged.lock().get(&group).is_some_and(|staged| staged.rounds >= STAGING_ROUNDS) {
                self.staged.lock().remove(&group);
                let mut batch = WriteBatch::default();
                discard_staged(engine, &mut batch, group)?;
                engine.commit(batch)?;
            }
        }
        Ok(())
    }
}

/// Whether a page from a peer can be unpacked, and each of its rows read. Installing it does not look at them.
pub fn vet_page(page: &Page) -> std::result::Result<(), Corrupt> {
    let mut buffer = Vec::new();
    let content = Content::unpack(&page.rows, &mut buffer).ok_or(Corrupt("a page"))?;
    content.rows.iter().try_for_each(|(key, value)| vet_row(key, value))
}

/// Writes the rows that differ, and returns the new front, unless there are too many to look through.
/// A recovery installs millions of small groups, and a range tombstone for each would cripple reads.
fn replace(old: &GroupRows, batch: &mut WriteBatch, state: State, new: &Content) -> Result<Option<Front>> {
    let empty = Front::empty(state);
    let (front, passed) = empty.revise(new.changes());
    let (mut wanted, mut absent) = (BTreeMap::from_iter(passed), Vec::new());
    old.scan_behind(ALL_KEYS, false, &mut |row, value| {
        match wanted.get(row) {
            Some(&new) if new == Some(value) => drop(wanted.remove(row)),
            Some(_) => {}
            None => absent.push(row.to_vec()),
        }
        if absent.len() > MAX_ROWS_REPLACED { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    if absent.len() > MAX_ROWS_REPLACED {
        return Ok(None);
    }
    old.write_behind(batch, state.generation, absent.iter().map(|row| (&row[..], None)).chain(wanted));
    Ok(Some(front))
}

/// Adds rows to the spare generation. If they are the `last`, returns the front that makes it the live one.
fn stage(old: &GroupRows, batch: &mut WriteBatch, last: Option<State>, new: &Content) -> Option<Front> {
    let (engine, group, live) = (old.reader.engine, old.group, old.front.state.generation);
    old.write_behind(batch, live.spare(), new.changes());
    let Some(state) = last else {
        engine.put(batch, Family::Meta, &layout::staged_key(group), &());
        return None;
    };
    batch.delete_cf(engine.family(Family::Meta), layout::staged_key(group));
    if !old.front.behind().is_empty() {
        engine.delete_span(batch, Family::Rows, &layout::row_span(group, live));
    }
    Some(Front::bare(State { generation: live.spare(), ..state }))
}

fn discard_staged(engine: &Engine, batch: &mut WriteBatch, group: GroupId) -> Result<()> {
    let live = engine.front(group, Reach::Disk)?.state.generation;
    engine.delete_span(batch, Family::Rows, &layout::row_span(group, live.spare()));
    batch.delete_cf(engine.family(Family::Meta), layout::staged_key(group));
    Ok(())
}

/// No transfer outlives the process.
pub fn discard_all_staged(engine: &Engine, batch: &mut WriteBatch) -> Result<()> {
    engine.latest(Reach::Disk).each(Family::Meta, layout::meta_span(layout::STAGED), |key, _| {
        discard_staged(engine, batch, GroupId(layout::field(key, layout::STAGED.len())?))
    })
}
