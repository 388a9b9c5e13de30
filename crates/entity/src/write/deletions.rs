//! A group's record of its latest deletions, by which the base version of a missing entity is checked, and a client learns what
//! has been deleted since a version.
//!
//! An entity that is missing now has been missing since a version unless it was deleted after that version. Unlike the
//! record of recent changes, this one counts in versions, and does not forget with time, since a program may keep a
//! version for as long as it likes.
//!
//! The record is replicated, and only `apply` writes it. None of it is in the head, so a commit that deletes nothing
//! writes none of it, and a group that has deleted nothing has none. The newest page has a row of its own. Full pages
//! lie in a ring of rows, where each overwrites the oldest, so nothing has to be trimmed.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Format;
use super::budget::{Budget, Interrupt};
use crate::head::{Head, UNWRITTEN};
use crate::message::wire::{put_varint, take_bytes};
use crate::meter::{Meter, cost};
use crate::{Changes, Corrupt, Rows, codec, layout};

const FORMAT: u8 = 1;
/// The format of a page that is followed by its [`DeletionPage::paths`].
const WITH_PATHS: u8 = 2;
/// A longer path is not kept, so that a group's record stays small.
const MAX_PATH_BYTES: usize = 1024;
const DAMAGED: Corrupt = Corrupt("the record of deletions");
/// Every commit that deletes rewrites the newest page, so pages are short.
const PAGE_DELETIONS: usize = 16;
const RING_PAGES: u64 = 128;
/// A version can be checked as long as fewer deletions than this have followed it.
pub const KEPT_DELETIONS: usize = PAGE_DELETIONS * RING_PAGES as usize;

/// Some consecutive deletions of one group.
#[derive(Serialize, Deserialize)]
pub struct DeletionPage {
    /// The version of the group's first commit. The head has it only until the first deletion.
    first_version: u64,
    /// How many pages the group has filled before this one.
    number: u64,
    /// The version of each deletion and the [`layout::row_hash`] of its entity, oldest first.
    deletions: Vec<(u64, [u8; 8])>,
    /// The [`layout::path`] of each of those entities, after its length. It is empty if it is too long, or if a transaction of format 4
    /// has deleted the entity. In a page that only those have written, the lengths are missing too.
    #[serde(skip)]
    paths: Vec<u8>,
}

#[derive(Serialize)]
struct Paths<'a>(#[serde(serialize_with = "codec::as_bytes")] &'a [u8]);

impl DeletionPage {
    /// Decodes and checks the value of a page's row.
    pub fn decode(row: &[u8]) -> Result<DeletionPage, Corrupt> {
        let whole = |(page, paths): (DeletionPage, &[u8])| DeletionPage { paths: paths.to_vec(), ..page };
        let page = match row.first() {
            Some(&WITH_PATHS) => codec::decode(WITH_PATHS, row, DAMAGED.0).map(whole)?,
            _ => codec::decode(FORMAT, row, DAMAGED.0)?,
        };
        let is_plausible = page.deletions.len() <= PAGE_DELETIONS && page.number < u64::MAX / 2;
        is_plausible.then_some(page).ok_or(DAMAGED)
    }

    fn encode(&self) -> Bytes {
        match self.paths.is_empty() {
            true => codec::encode(FORMAT, self),
            false => codec::encode(WITH_PATHS, &(self, Paths(&self.paths))),
        }
    }

    fn push(&mut self, (version, format): (u64, Format), row: &[u8]) -> Result<(), Corrupt> {
        if format != Format::Four || !self.paths.is_empty() {
            let (_, path) = layout::split_entity_row(row)?;
            let path = if format != Format::Four && path.len() <= MAX_PATH_BYTES { path } else { &[] };
            self.paths.resize(self.paths.len().max(self.deletions.len()), 0);
            put_varint(&mut self.paths, path.len() as u64);
            self.paths.extend_from_slice(path);
        }
        self.deletions.push((version, layout::row_hash(row)));
        Ok(())
    }

    /// The newest page of a group that has deleted nothing.
    fn first(head: &Head) -> DeletionPage {
        DeletionPage {
            first_version: head.missing_since,
            number: 0,
            deletions: Vec::new(),
            paths: Vec::new(),
        }
    }

    /// The numbers of the full pages that are kept while this is the newest.
    fn earlier(&self) -> std::ops::Range<u64> {
        self.number.saturating_sub(RING_PAGES)..self.number
    }

    /// The group's newest page, which is never full.
    fn newest<R: Rows>(rows: &R, head: &Head, budget: &mut Budget) -> Result<Self, Interrupt<R::Error>> {
        Ok(DeletionPage::load(rows, layout::DELETIONS, budget)?.unwrap_or_else(|| DeletionPage::first(head)))
    }

    fn load<R: Rows>(rows: &R, key: &[u8], budget: &mut Budget) -> Result<Option<Self>, Interrupt<R::Error>> {
        let row = rows.get(key).map_err(Interrupt::Failed)?;
        budget.use_deletions(row.as_ref().map_or(0, Bytes::len))?;
        Ok(row.as_deref().map(DeletionPage::decode).transpose()?)
    }
}

/// The key of the row of the full page with this number.
fn ring_row(number: u64) -> Vec<u8> {
    layout::deletions_row((number % RING_PAGES) as u8)
}

/// The pages to write when a `commit` of this version and format, which the head does not show yet, deletes these entities.
pub(super) fn pages_after<'a, R: Rows>(
    rows: &R,
    head: &Head,
    commit: (u64, Format),
    deleted: impl Iterator<Item = &'a [u8]>,
    budget: &mut Budget,
) -> Result<Changes, Interrupt<R::Error>> {
    let (mut page, mut pages) = (DeletionPage::newest(rows, head, budget)?, Changes::new());
    for row in deleted {
        page.push(commit, row)?;
        if page.deletions.len() >= PAGE_DELETIONS {
            pages.insert(ring_row(page.number), Some(page.encode()));
            page.number += 1;
            page.deletions.clear();
            page.paths.clear();
        }
    }
    pages.insert(layout::DELETIONS.to_vec(), Some(page.encode()));
    Ok(pages)
}

/// Whether a group with this first version never had that one. It may be of a store that this one has replaced.
fn is_foreign(version: u64, first_version: u64) -> bool {
    UNWRITTEN < version && version < first_version
}

/// The version of a deletion, and its entity's [`layout::path`].
pub type Deleted = (u64, Vec<u8>);

/// Every deletion after the version `since`, newest first, or `None` if the record may lack one. Since zero, it has those that it has.
/// The list is cut short if `meter` stops.
pub fn deleted_since<R: Rows>(
    rows: &R,
    head: &Head,
    since: u64,
    meter: &Meter,
) -> Result<Option<Vec<Deleted>>, R::Error> {
    let load =
        |key: &[u8]| Ok::<_, R::Error>(rows.get(key)?.as_deref().map(DeletionPage::decode).transpose()?);
    let mut deleted = Vec::new();
    if head.given_up.contains(&since) {
        return Ok(None);
    }
    if since >= head.missing_since {
        return Ok(Some(deleted));
    }
    let mut page = load(layout::DELETIONS)?.unwrap_or_else(|| DeletionPage::first(head));
    if is_foreign(since, page.first_version) {
        return Ok(None);
    }
    let mut earlier = page.earlier();
    while meter.spend(cost::GET + 16 * page.deletions.len() + page.paths.len()).is_continue() {
        let rest = &mut &page.paths[..];
        let own = Vec::from_iter(page.deletions.iter().map(|&(version, _)| (version, take_bytes(rest))));
        for (version, path) in own.into_iter().rev() {
            match path {
                _ if version <= since => return Ok(Some(deleted)),
                Some(path @ [_, ..]) => deleted.push((version, path.to_vec())),
                _ if since > 0 => return Ok(None),
                _ => {}
            }
        }
        let Some(number) = earlier.next_back() else {
            return Ok((page.number == 0 || since == 0).then_some(deleted));
        };
        page = load(&ring_row(number))?.filter(|page| page.number == number).ok_or(DAMAGED)?;
    }
    Ok(Some(deleted))
}

/// As much of the record as one transaction has had to read. It reads no page twice, however many mutations it has.
pub(super) struct Deletions {
    first_version: u64,
    /// The numbers of the full pages that are kept, and that have not been read yet.
    unread: std::ops::Range<u64>,
    /// Every deletion after this version has been read.
    complete_after: u64,
    /// The version of the last deletion of each entity, by the hash of its row.
    latest: BTreeMap<[u8; 8], u64>,
}

impl Deletions {
    /// Reads the newest page.
    pub fn open<R: Rows>(rows: &R, head: &Head, budget: &mut Budget) -> Result<Self, Interrupt<R::Error>> {
        let page = DeletionPage::newest(rows, head, budget)?;
        let mut deletions = Deletions {
            first_version: page.first_version,
            unread: page.earlier(),
            complete_after: head.missing_since,
            latest: BTreeMap::new(),
        };
        deletions.take_in(page);
        Ok(deletions)
    }

    /// Whether an entity that is missing now has been missing since `version`. It is `None` if the record does not
    /// reach back so far, and has no deletion of the entity.
    pub fn is_missing_since<R: Rows>(
        &mut self,
        rows: &R,
        row: &[u8],
        version: u64,
        budget: &mut Budget,
    ) -> Result<Option<bool>, Interrupt<R::Error>> {
        if is_foreign(version, self.first_version) {
            return Ok(Some(false));
        }
        let hash = layout::row_hash(row);
        loop {
            if let Some(&deleted) = self.latest.get(&hash) {
                return Ok(Some(deleted <= version));
            }
            if self.complete_after <= version {
                return Ok(Some(true));
            }
            let Some(number) = self.unread.next_back() else { return Ok(None) };
            let page = DeletionPage::load(rows, &ring_row(number), budget)?;
            self.take_in(page.filter(|page| page.number == number).ok_or(DAMAGED)?);
        }
    }

    /// Adds the page before those that have been read.
    fn take_in(&mut self, page: DeletionPage) {
        for (version, hash) in page.deletions.into_iter().rev() {
            self.latest.entry(hash).or_insert(version);
            self.complete_after = version;
        }
        if page.number == 0 {
            self.complete_after = UNWRITTEN;
        }
    }
}
