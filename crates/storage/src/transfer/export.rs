//! Sending a group's state.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::ops::ControlFlow;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_protocol::{GroupId, Page};
use serde::{Deserialize, Serialize};

use super::page::{self, Format, Packer};
use super::patch;
use crate::engine::layout;
use crate::engine::reader::Reach;
use crate::group::{seal, undo};
use crate::parts::Parts;
use crate::{Result, View};

pub const PAGE_BYTES: usize = 1 << 20;
const LEAST_ZSTD_BYTES: usize = 16 << 10;
/// Each holds a view. There is room for all that four peers have in their catch-up windows, so
/// that transfers which take turns cannot push each other out.
const MAX_EXPORTS: usize = 4 * 8192;
/// Ages count rounds of tidying, about a second each, so that a pause of the process expires nothing.
const MAX_IDLE_ROUNDS: u32 = 120;

/// What [`Page::next`] begins with. The size of the page's rows follows it.
#[derive(Default, Serialize, Deserialize)]
pub struct Bookmark<'a> {
    export: u64,
    pub row: &'a [u8],
}

struct Export {
    group: GroupId,
    /// `None` once the last page has been sent.
    view: Option<View>,
    /// Where the log was when the transfer began, or the place of the group's first vote that was undecided then.
    began_at: u64,
    idle_rounds: u32,
}

/// The states of more than one page that peers are fetching, or have just fetched.
#[derive(Default)]
pub struct Exports(Mutex<HashMap<u64, Export>>);

impl Exports {
    /// The first page of a group, or the one that a bookmark names. `None` if that transfer has expired. With an
    /// outline, it is a [`patch`].
    pub fn page(
        &self,
        parts: &Parts,
        group: GroupId,
        from: Option<&Bytes>,
        outline: Option<&[u8]>,
    ) -> Result<Option<Page>> {
        // The entries that are applied next may be in the log already, as votes. A restored vote has no position.
        let position = {
            let (synced, memory) = (parts.log.synced(), parts.memory_of(group));
            let votes = memory.metadata.votes.get(&group).into_iter().flatten();
            votes.map(|vote| vote.position.0).filter(|&at| at > 0).fold(synced, u64::min)
        };
        let (view, start) = match from {
            None => {
                // Random, so that a bookmark from before a restart names no transfer after it.
                let export = RandomState::new().hash_one(group);
                let view = undo::with_rows(parts, &View::new(parts, group, Reach::Sweep)?)?;
                (view, Bookmark { export, row: &[] })
            }
            Some(from) => match self.resume(group, from) {
                Some(resumed) => resumed,
                None => return Ok(None),
            },
        };
        let mut plain = Vec::new();
        let (checksum, next) = seal::twice(|| {
            let (last_bytes, next);
            (plain, last_bytes, next) = match outline {
                Some(outline) => patch::make(&view, start.row, outline)?,
                None => pack(&view, start.row)?,
            };
            let next = next.map(|row| layout::encode(&(Bookmark { row: &row, ..start }, last_bytes)));
            Ok((page::checksum(&plain), next.map(Bytes::from)))
        })?;
        // A small page gains a few bytes, for several times the CPU.
        let is_zstd = plain.len() >= LEAST_ZSTD_BYTES && parts.sends_zstd.load(Relaxed);
        let rows = page::close(&plain, checksum, if is_zstd { Format::Zstd } else { Format::Lz4 });
        let head = view.head();
        if next.is_some() {
            self.pin(start.export, view, position);
        } else if from.is_some() {
            let mut exports = self.0.lock();
            exports.entry(start.export).and_modify(|export| (export.view, export.idle_rounds) = (None, 0));
        }
        Ok(Some(Page { head, from: from.cloned(), next, rows }))
    }

    fn resume<'a>(&self, group: GroupId, from: &'a [u8]) -> Option<(View, Bookmark<'a>)> {
        let bookmark: Bookmark = postcard::from_bytes(from).ok()?;
        let view = self.0.lock().get(&bookmark.export)?.view.clone()?;
        (view.group() == group).then_some((view, bookmark))
    }

    fn pin(&self, export: u64, view: View, position: u64) {
        let mut exports = self.0.lock();
        if exports.len() >= MAX_EXPORTS && !exports.contains_key(&export) {
            let idlest = exports
                .iter()
                .max_by_key(|(_, it)| (it.view.is_none(), it.idle_rounds))
                .map(|(&export, _)| export);
            exports.retain(|&export, _| Some(export) != idlest);
        }
        let new = Export { group: view.group(), view: Some(view), began_at: position, idle_rounds: 0 };
        exports.entry(export).or_insert(new).idle_rounds = 0;
    }

    /// The position from which peers need the log. A peer that fetches a large state needs the entries that were
    /// applied meanwhile, or it would have to fetch the state again.
    pub fn needed_from(&self) -> Option<u64> {
        self.0.lock().values().map(|export| export.began_at).min()
    }

    /// Ends the transfers of a state that is about to be replaced, so that no peer completes a copy of it.
    pub fn withdraw(&self, group: GroupId) {
        self.0.lock().retain(|_, export| export.group != group);
    }

    /// One round of tidying: ends the transfers that peers have abandoned, and those that keep too much memory
    /// alive. Returns whether any are left.
    pub fn age(&self) -> bool {
        let mut exports = self.0.lock();
        exports.retain(|_, export| {
            export.idle_rounds += 1;
            export.idle_rounds < MAX_IDLE_ROUNDS && !export.view.as_ref().is_some_and(View::is_burden)
        });
        !exports.is_empty()
    }
}

/// The page that begins at the row `from` before it is compressed, the size of its rows, and the key at which the next begins.
fn pack(view: &View, from: &[u8]) -> Result<(Vec<u8>, usize, Option<Vec<u8>>)> {
    let (mut packer, mut next) = (Packer::default(), None);
    view.scan_from(from, &mut |row, value| {
        if packer.rows().len() + row.len() + value.len() > PAGE_BYTES && !packer.rows().is_empty() {
            next = Some(row.to_vec());
            return ControlFlow::Break(());
        }
        packer.add(row, value);
        ControlFlow::Continue(())
    })?;
    Ok(([&packer.header(view.record().state), packer.rows()].concat(), packer.rows().len(), next))
}
