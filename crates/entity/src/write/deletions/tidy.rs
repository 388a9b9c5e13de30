//! Forgetting the deletions that have had their time, in a group that may never delete again.

use super::{Budget, DAMAGED, DeletionPage, Interrupt, KEPT_MICROS, Overlay};
use crate::head::Head;
use crate::message::wire::take_bytes;
use crate::{Changes, Rows, layout};

impl DeletionPage {
    /// Drops its deletions below the version `due`, and returns the version of the last of those.
    fn drop_below(&mut self, due: u64) -> Option<u64> {
        let aged = self.deletions.partition_point(|&(version, _)| version < due);
        let mut rest = &self.paths[..];
        (0..aged).for_each(|_| _ = take_bytes(&mut rest));
        self.paths = rest.to_vec();
        self.deletions.drain(..aged).next_back().map(|(version, _)| version)
    }
}

/// The pages to write and to drop for a `Tidy` with this stamp. One step may leave some of a long record for the next.
pub(in crate::write) fn pages_after_tidy<R: Rows>(
    rows: &R,
    head: &Head,
    now: u64,
    budget: &mut Budget,
) -> Result<Changes, Interrupt<R::Error>> {
    let (due, mut pages) = (now.saturating_sub(KEPT_MICROS), Changes::new());
    let Some(mut newest) = DeletionPage::load(rows, layout::DELETIONS, budget)? else { return Ok(pages) };
    newest.leave_the_ring();
    if head.missing_since < due {
        newest.forget_all(head.missing_since, &mut pages);
        pages.keys().try_for_each(|row| budget.use_deletions(row.len()))?;
    }
    newest.trim(rows, due, &mut pages, budget)?;
    let extent = newest.extent();
    let mut forgotten = None;
    if extent.oldest == newest.number {
        forgotten = newest.drop_below(due);
    } else if extent.oldest_until >= due {
        // That page keeps at least its last deletion.
        let (row, changed) = (extent.row_of(extent.oldest), Overlay { base: rows, changes: &pages });
        let mut oldest = DeletionPage::load(&changed, &row, budget)?.ok_or(DAMAGED)?;
        forgotten = oldest.drop_below(due);
        pages.extend(forgotten.map(|_| (row, Some(oldest.encode()))));
    }
    newest.leave_the_ring().forgotten = forgotten.unwrap_or(extent.forgotten);
    pages.insert(layout::DELETIONS.to_vec(), Some(newest.encode()));
    Ok(pages)
}

/// The stamp from which a `Tidy` forgets a deletion of this version.
pub fn forgettable_from(version: u64) -> u64 {
    version.saturating_add(KEPT_MICROS + 1)
}

/// The version of the oldest deletion that the group remembers.
pub fn oldest_deletion<R: Rows>(rows: &R) -> Result<Option<u64>, R::Error> {
    let Some(row) = rows.get(layout::DELETIONS)? else { return Ok(None) };
    let mut page = DeletionPage::decode(&row)?;
    let extent = page.extent();
    if extent.oldest < page.number {
        page = DeletionPage::decode(&rows.get(&extent.row_of(extent.oldest))?.ok_or(DAMAGED)?)?;
    }
    Ok(page.deletions.first().map(|&(version, _)| version))
}
