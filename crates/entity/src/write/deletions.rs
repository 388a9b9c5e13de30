//! A group's record of its latest deletions, by which the base version of a missing entity is checked, and a client learns what
//! has been deleted since a version.
//!
//! An entity that is missing now has been missing since a version unless it was deleted after that version.
//!
//! The record is replicated, and only `apply` writes it. None of it is in the head, so a commit that deletes nothing
//! writes none of it, and a group that has deleted nothing has none. The newest page has a row of its own, and its
//! [`Extent`] says which full pages are kept. A commit that deletes also drops the pages that have had their time,
//! and the step `Tidy` does that in a group that is idle.
//!
//! Before a group's first transaction of [`Format::Six`] it has no extent. Its full pages then lie in a ring of rows,
//! where each overwrites the oldest.

pub(super) mod tidy;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Format;
use super::budget::{Budget, Interrupt};
use super::overlay::Overlay;
use crate::head::{Head, UNWRITTEN};
use crate::message::wire::{put_varint, take_bytes};
use crate::meter::{Meter, cost};
use crate::{Changes, Corrupt, RowChange, Rows, codec, layout};

const FORMAT: u8 = 1;
/// The format of a page that is followed by its [`DeletionPage::paths`].
const WITH_PATHS: u8 = 2;
/// The format of a newest page that is followed by its paths and its [`Extent`].
const WITH_EXTENT: u8 = 3;
/// A longer path is not kept, so that a group's record stays small.
const MAX_PATH_BYTES: usize = 1024;
const DAMAGED: Corrupt = Corrupt("the record of deletions");
/// Every commit that deletes rewrites the newest page, so pages are short.
const PAGE_DELETIONS: usize = 16;
const RING_PAGES: u64 = 128;
/// A base version can be checked as long as fewer deletions than this have followed it.
pub const CHECKED_DELETIONS: usize = PAGE_DELETIONS * RING_PAGES as usize;
/// A deletion is remembered for at least so many days.
pub const KEPT_DAYS: u64 = 30;
const KEPT_MICROS: u64 = KEPT_DAYS * 86_400_000_000;
/// A group keeps no more full pages than this, since a query may read them all, and an erasure drops them in one slot.
const MAX_PAGES: u64 = 4096;
/// It remembers this many deletions, if they are recent.
pub const MAX_DELETIONS: u64 = PAGE_DELETIONS as u64 * MAX_PAGES;
/// One commit looks at no more pages than this for their age.
const MAX_AGED_PAGES: usize = 64;

/// Which full pages a group keeps.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Extent {
    /// The number of the oldest.
    oldest: u64,
    /// The pages below this number lie in the ring.
    ring_end: u64,
    /// No deletion that has been dropped has a higher version. It is `u64::MAX` if only the ring has dropped any.
    forgotten: u64,
    /// The oldest page has a deletion of at least this version, so it need not be read before that has had its time.
    oldest_until: u64,
    /// The version of the group's last erasure, or 0.
    erased: u64,
}

impl Extent {
    fn row_of(&self, number: u64) -> Vec<u8> {
        match number < self.ring_end {
            true => layout::deletions_row((number % RING_PAGES) as u8),
            false => layout::listed_deletions_row(number),
        }
    }
}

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
    /// Only the newest page has one.
    #[serde(skip)]
    extent: Option<Extent>,
}

#[derive(Serialize)]
struct Paths<'a>(#[serde(serialize_with = "codec::as_bytes")] &'a [u8]);

impl DeletionPage {
    /// Decodes and checks the value of a page's row.
    pub fn decode(row: &[u8]) -> Result<DeletionPage, Corrupt> {
        let whole = |(page, paths): (DeletionPage, &[u8])| DeletionPage { paths: paths.to_vec(), ..page };
        let page = match row.first() {
            Some(&WITH_PATHS) => codec::decode(WITH_PATHS, row, DAMAGED.0).map(whole)?,
            Some(&WITH_EXTENT) => {
                let (page, paths, extent) = codec::decode(WITH_EXTENT, row, DAMAGED.0)?;
                DeletionPage { extent: Some(extent), ..whole((page, paths)) }
            }
            _ => codec::decode(FORMAT, row, DAMAGED.0)?,
        };
        let is_plausible = page.deletions.len() <= PAGE_DELETIONS
            && page.number < u64::MAX / 2
            && page.number.checked_sub(page.extent().oldest).is_some_and(|pages| pages <= MAX_PAGES);
        is_plausible.then_some(page).ok_or(DAMAGED)
    }

    fn encode(&self) -> Bytes {
        match self.extent {
            Some(extent) => codec::encode(WITH_EXTENT, &(self, Paths(&self.paths), extent)),
            None if self.paths.is_empty() => codec::encode(FORMAT, self),
            None => codec::encode(WITH_PATHS, &(self, Paths(&self.paths))),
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
            extent: None,
        }
    }

    /// Which full pages are kept while this is the newest.
    fn extent(&self) -> Extent {
        let oldest = self.number.saturating_sub(RING_PAGES);
        let forgotten = if oldest == 0 { UNWRITTEN } else { u64::MAX };
        self.extent.unwrap_or(Extent { oldest, ring_end: u64::MAX, forgotten, oldest_until: 0, erased: 0 })
    }

    /// The same, for a record whose next pages no longer go into the ring.
    fn leave_the_ring(&mut self) -> &mut Extent {
        let extent = self.extent();
        self.extent.insert(Extent { ring_end: extent.ring_end.min(self.number), ..extent })
    }

    /// Empties this newest page, and returns it as it was.
    fn turn(&mut self) -> DeletionPage {
        let (deletions, paths) = (std::mem::take(&mut self.deletions), std::mem::take(&mut self.paths));
        self.number += 1;
        DeletionPage {
            first_version: self.first_version,
            number: self.number - 1,
            deletions,
            paths,
            extent: None,
        }
    }

    /// Drops every deletion. The last had the version `missing_since`.
    fn forget_all(&mut self, missing_since: u64, pages: &mut Changes) {
        let extent = *self.leave_the_ring();
        if self.number > 0 || !self.deletions.is_empty() {
            pages.extend((extent.oldest..self.number).map(|number| (extent.row_of(number), None)));
            self.turn();
            self.extent = Some(Extent { oldest: self.number, forgotten: missing_since, ..extent });
        }
    }

    /// Drops the oldest pages while there are too many, or while all their deletions are below the version `due`.
    fn trim<R: Rows>(
        &mut self,
        rows: &R,
        due: u64,
        pages: &mut Changes,
        budget: &mut Budget,
    ) -> Result<(), Interrupt<R::Error>> {
        let (newest, mut aged) = (self.number, 0);
        let Some(extent) = &mut self.extent else { return Ok(()) };
        while extent.oldest < newest {
            let has_too_many = newest - extent.oldest > MAX_PAGES;
            if !has_too_many && (extent.oldest_until >= due || aged == MAX_AGED_PAGES) {
                break;
            }
            let (row, changed) = (extent.row_of(extent.oldest), Overlay { base: rows, changes: &*pages });
            let page = DeletionPage::load(&changed, &row, budget)?.ok_or(DAMAGED)?;
            extent.oldest_until = page.deletions.last().ok_or(DAMAGED)?.0;
            if has_too_many || extent.oldest_until < due {
                pages.insert(row, None);
                (extent.oldest, extent.forgotten) = (extent.oldest + 1, extent.oldest_until);
                aged += usize::from(!has_too_many);
            }
        }
        Ok(())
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

/// The pages to write when a `commit` of this version and format, which the head does not show yet, deletes these entities.
pub(super) fn pages_after<'a, R: Rows>(
    rows: &R,
    head: &Head,
    commit: (u64, Format),
    deleted: impl Iterator<Item = &'a [u8]>,
    budget: &mut Budget,
) -> Result<Changes, Interrupt<R::Error>> {
    let (mut page, mut pages) = (DeletionPage::newest(rows, head, budget)?, Changes::new());
    let due = commit.0.saturating_sub(KEPT_MICROS);
    if head.has_met_format_six() {
        page.leave_the_ring();
        if head.missing_since < due {
            page.forget_all(head.missing_since, &mut pages);
        }
    }
    for row in deleted {
        page.push(commit, row)?;
        if page.deletions.len() >= PAGE_DELETIONS {
            pages.insert(page.extent().row_of(page.number), Some(page.turn().encode()));
        }
    }
    page.trim(rows, due, &mut pages, budget)?;
    pages.insert(layout::DELETIONS.to_vec(), Some(page.encode()));
    Ok(pages)
}

/// The pages to write and to drop when the commit that the head shows last has erased its group.
pub(super) fn pages_after_erasure<R: Rows>(
    rows: &R,
    head: &Head,
    budget: &mut Budget,
) -> Result<Changes, Interrupt<R::Error>> {
    let (mut page, mut pages) = (DeletionPage::newest(rows, head, budget)?, Changes::new());
    page.forget_all(head.missing_since, &mut pages);
    pages.keys().try_for_each(|row| budget.use_deletions(row.len()))?;
    page.leave_the_ring().erased = head.version;
    pages.insert(layout::DELETIONS.to_vec(), Some(page.encode()));
    Ok(pages)
}

/// The version of the commit that has last erased the group, or 0.
pub fn erased_at<R: Rows>(rows: &R) -> Result<u64, R::Error> {
    let page = rows.get(layout::DELETIONS)?.as_deref().map(DeletionPage::decode).transpose()?;
    Ok(page.map_or(0, |page| page.extent().erased))
}

/// Whether this change writes the newest page of a group that has been erased. Every erasure does.
pub fn shows_erasure((key, row): RowChange) -> bool {
    // The page ends with `Extent::erased`, and only the varint of zero ends with a zero.
    key == layout::DELETIONS && matches!(row, Some([WITH_EXTENT, .., 1..=u8::MAX]))
}

/// The numbers of the full pages that hold the last [`CHECKED_DELETIONS`], as far as they are kept.
fn latest_pages(newest: &DeletionPage) -> std::ops::Range<u64> {
    newest.extent().oldest.max(newest.number.saturating_sub(RING_PAGES))..newest.number
}

/// Whether a group with this first version never had that one. It may be of a store that this one has replaced.
fn is_foreign(version: u64, first_version: u64) -> bool {
    UNWRITTEN < version && version < first_version
}

/// Whether the group's first commit came after this version, which is above that of an unwritten group.
pub fn has_begun_after<R: Rows>(rows: &R, head: &Head, version: u64) -> Result<bool, R::Error> {
    let page = rows.get(layout::DELETIONS)?.as_deref().map(DeletionPage::decode).transpose()?;
    Ok(is_foreign(version, page.map_or(head.missing_since, |page| page.first_version)))
}

/// The version of a deletion, and its entity's [`layout::path`].
pub type Deleted = (u64, Vec<u8>);

/// Every deletion after the version `since`, newest first, or `None` if the record may lack one. Since zero, it has only
/// the latest, since whoever has seen nothing has nothing to delete. The list is cut short if `meter` stops.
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
    let extent = page.extent();
    let mut earlier = if since == 0 { latest_pages(&page) } else { extent.oldest..page.number };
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
            return Ok((since >= extent.forgotten || since == 0).then_some(deleted));
        };
        page = load(&extent.row_of(number))?.filter(|page| page.number == number).ok_or(DAMAGED)?;
    }
    Ok(Some(deleted))
}

/// As much of the record as one transaction has had to read. It reads no page twice, however many mutations it has.
pub(super) struct Deletions {
    first_version: u64,
    extent: Extent,
    /// The numbers of the full pages that may be read, and that have not been read yet.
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
            extent: page.extent(),
            unread: latest_pages(&page),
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
            let page = DeletionPage::load(rows, &self.extent.row_of(number), budget)?;
            self.take_in(page.filter(|page| page.number == number).ok_or(DAMAGED)?);
        }
    }

    /// Adds the page before those that have been read.
    fn take_in(&mut self, page: DeletionPage) {
        for (version, hash) in page.deletions.into_iter().rev() {
            self.latest.entry(hash).or_insert(version);
            self.complete_after = version;
        }
        if page.number == self.extent.oldest {
            self.complete_after = self.complete_after.min(self.extent.forgotten);
        }
    }
}
