//! A group's record of its latest deletions, by which the base version of a missing entity is checked.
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

use super::budget::{Budget, Interrupt};
use crate::head::{Head, UNWRITTEN};
use crate::{Changes, Corrupt, Rows, codec, layout};

const FORMAT: u8 = 1;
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
}

impl DeletionPage {
    /// Decodes and checks the value of a page's row.
    pub fn decode(row: &[u8]) -> Result<DeletionPage, Corrupt> {
        let page: DeletionPage = codec::decode(FORMAT, row, DAMAGED.0)?;
        let is_plausible = page.deletions.len() <= PAGE_DELETIONS && page.number < u64::MAX / 2;
        is_plausible.then_some(page).ok_or(DAMAGED)
    }

    /// The group's newest page, which is never full.
    fn newest<R: Rows>(rows: &R, head: &Head, budget: &mut Budget) -> Result<Self, Interrupt<R::Error>> {
        let none = DeletionPage { first_version: head.missing_since, number: 0, deletions: Vec::new() };
        Ok(DeletionPage::load(rows, layout::DELETIONS, budget)?.unwrap_or(none))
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

/// The pages to write when the commit of this `version`, which the head does not show yet, deletes these entities.
pub(super) fn pages_after<'a, R: Rows>(
    rows: &R,
    head: &Head,
    version: u64,
    deleted: impl Iterator<Item = &'a [u8]>,
    budget: &mut Budget,
) -> Result<Changes, Interrupt<R::Error>> {
    let (mut page, mut pages) = (DeletionPage::newest(rows, head, budget)?, Changes::new());
    for row in deleted {
        page.deletions.push((version, layout::row_hash(row)));
        if page.deletions.len() >= PAGE_DELETIONS {
            pages.insert(ring_row(page.number), Some(codec::encode(FORMAT, &page)));
            page.number += 1;
            page.deletions.clear();
        }
    }
    pages.insert(layout::DELETIONS.to_vec(), Some(codec::encode(FORMAT, &page)));
    Ok(pages)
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
            unread: page.number.saturating_sub(RING_PAGES)..page.number,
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
        // The group never had such a version. It may be that of an entity in a store that this one has replaced.
        if version != UNWRITTEN && version < self.first_version {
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
