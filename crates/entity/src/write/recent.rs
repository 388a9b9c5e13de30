//! A group's record of which entities have changed lately, by which queries are checked at commit.
//!
//! The record is replicated: only `apply` writes and trims it, by the transactions' own stamps. So a
//! replica that has restarted, or has installed a peer's state, has the same record as the others.
//!
//! The newest changes are in the head, where they cost no write of their own. Older ones are in
//! numbered rows, called pages. The pages form two generations. When the newer is full or old, the
//! older is deleted, so trimming reads nothing.

use std::ops::ControlFlow;

use quorate_protocol::Slot;
use serde::{Deserialize, Serialize};

use super::budget::{Budget, Interrupt, Work};
use crate::packed_list::{Item, PackedList};
use crate::{Changes, Corrupt, Rows, codec, layout};

const FORMAT: u8 = 2;
/// At least this many changes are remembered, and usually up to twice as many.
pub const KEPT_CHANGES: usize = 2048;
/// Changes may be forgotten after this many microseconds, which is longer than a transaction lives.
const KEPT_FOR: u64 = 300_000_000;
const MAX_INLINE_BYTES: usize = 192;
const MAX_PAGE_BYTES: usize = 32 << 10;

/// The key of an entity's row, and the slot that wrote or deleted it.
type Change = (Slot, Vec<u8>);

/// The part of the record that lies in a group's head.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RecentChanges {
    /// Every change in a later slot than this is in the record.
    floor: Slot,
    /// The newest changes, oldest first, and each entity once. An item has a slot and the key of a row.
    inline: PackedList,
    /// The stamp of the newest change.
    last_stamp: u64,
    /// The number of the oldest page.
    first_page: u64,
    /// The generation that is deleted next, and the one that pages are added to.
    older: Generation,
    newer: Generation,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Generation {
    pages: u64,
    changes: usize,
    /// The stamp of the transaction that wrote its first page.
    began: u64,
    last_slot: Slot,
}

impl RecentChanges {
    /// The record of a group of which anything may have changed up to this slot.
    pub(crate) fn forgetting_up_to(floor: Slot) -> RecentChanges {
        RecentChanges { floor, ..RecentChanges::default() }
    }

    /// Notes that a transaction in `slot`, stamped `now`, has written or deleted these entities.
    pub(super) fn record(&mut self, changes: &mut Changes, slot: Slot, now: u64, rows: &[&[u8]]) {
        if rows.len() > KEPT_CHANGES {
            return self.forget_all(changes, slot);
        }
        if now.saturating_sub(self.last_stamp) > KEPT_FOR {
            self.forget_all(changes, self.last_slot());
        }
        self.last_stamp = now;
        self.inline.retain(|(_, row)| rows.binary_search(&row).is_err());
        rows.iter().for_each(|row| self.inline.push(slot.0, &[row]));
        if self.inline.iter().map(size).sum::<usize>() <= MAX_INLINE_BYTES {
            return;
        }
        let is_old = self.newer.pages > 0 && now.saturating_sub(self.newer.began) > KEPT_FOR;
        if self.newer.changes >= KEPT_CHANGES || is_old {
            self.forget_older_generation(changes);
        }
        if self.newer.pages == 0 {
            self.newer.began = now;
        }
        self.write_pages(changes);
    }

    /// Every change in a later slot than this is in the record.
    pub(crate) fn floor(&self) -> Slot {
        self.floor
    }

    /// The changes after `slot`, which must be no lower than the floor. An entity may have several.
    pub(crate) fn since<R: Rows>(
        &self,
        rows: &R,
        slot: Slot,
        budget: &mut Budget,
    ) -> Result<Vec<Change>, Interrupt<R::Error>> {
        let (mut changed, mut list) = (Vec::new(), self.inline.clone());
        let mut pages = (self.first_page..self.next_page()).rev();
        loop {
            let is_far_enough = list.iter().next().is_some_and(|(oldest, _)| oldest <= slot.0);
            let later = list.iter().filter(|(written, _)| *written > slot.0);
            changed.extend(later.map(|(written, row)| (Slot(written), row.to_vec())));
            let Some(number) = pages.next().filter(|_| !is_far_enough) else { return Ok(changed) };
            let page = rows.get(&layout::recent_row(number)).map_err(Interrupt::Failed)?.ok_or(DAMAGED)?;
            budget.fill_cache(page.len(), 4 * page.len() as Work)?;
            list = decode_page(&page)?;
        }
    }

    /// Shows the slot and the row of each change, until `visit` breaks. An entity may have several.
    pub(crate) fn visit_newest_first<R: Rows>(
        &self,
        rows: &R,
        mut visit: impl FnMut(Slot, &[u8]) -> Result<ControlFlow<()>, R::Error>,
    ) -> Result<ControlFlow<()>, R::Error> {
        let (mut list, mut pages) = (self.inline.clone(), (self.first_page..self.next_page()).rev());
        loop {
            for (slot, row) in Vec::from_iter(list.iter()).into_iter().rev() {
                if visit(Slot(slot), row)?.is_break() {
                    return Ok(ControlFlow::Break(()));
                }
            }
            let Some(number) = pages.next() else { return Ok(ControlFlow::Continue(())) };
            list = decode_page(&rows.get(&layout::recent_row(number))?.ok_or(DAMAGED)?)?;
        }
    }

    /// Whether [`RecentChanges::record`] could have made these counts. An apply loops over the pages that they
    /// claim, so huge ones would hold it up for ever.
    pub(crate) fn is_plausible(&self) -> bool {
        let is_small = |generation: &Generation| {
            generation.changes <= 4 * KEPT_CHANGES && generation.pages <= generation.changes as u64
        };
        is_small(&self.older) && is_small(&self.newer) && self.first_page < u64::MAX / 2
    }

    fn next_page(&self) -> u64 {
        self.first_page + self.older.pages + self.newer.pages
    }

    /// The slot of the newest change.
    pub(super) fn last_slot(&self) -> Slot {
        let inline = self.inline.iter().last().map(|(slot, _)| Slot(slot));
        inline.unwrap_or(self.floor.max(self.older.last_slot).max(self.newer.last_slot))
    }

    /// Moves the inline changes to pages, the oldest first.
    fn write_pages(&mut self, changes: &mut Changes) {
        let inline = std::mem::take(&mut self.inline);
        let mut rest = inline.iter().peekable();
        while rest.peek().is_some() {
            let (mut page, mut bytes) = (PackedList::default(), 0);
            while let Some((slot, row)) = rest.next_if(|&it| bytes == 0 || bytes + size(it) <= MAX_PAGE_BYTES)
            {
                page.push(slot, &[row]);
                bytes += size((slot, row));
                (self.newer.changes, self.newer.last_slot) = (self.newer.changes + 1, Slot(slot));
            }
            changes.insert(layout::recent_row(self.next_page()), Some(codec::encode(FORMAT, &page)));
            self.newer.pages += 1;
        }
    }

    fn forget_older_generation(&mut self, changes: &mut Changes) {
        let gone = std::mem::replace(&mut self.older, std::mem::take(&mut self.newer));
        let pages = self.first_page..self.first_page + gone.pages;
        self.first_page = pages.end;
        self.floor = self.floor.max(gone.last_slot);
        changes.extend(pages.map(|number| (layout::recent_row(number), None)));
    }

    pub(super) fn forget_all(&mut self, changes: &mut Changes, up_to: Slot) {
        self.forget_older_generation(changes);
        self.forget_older_generation(changes);
        self.inline = PackedList::default();
        self.floor = up_to;
    }
}

const DAMAGED: Corrupt = Corrupt("the record of recent changes");

fn size((_, row): Item) -> usize {
    row.len() + 4
}

/// Decodes the row of a page. Its items are like those in the head.
pub fn decode_page(page: &[u8]) -> Result<PackedList, Corrupt> {
    codec::decode(FORMAT, page, DAMAGED.0)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use quorate_protocol::Effort;

    use super::*;
    use crate::MemoryRows;

    /// Compares the record with a complete history, under commits of every size and pauses of every length.
    #[test]
    fn it_lists_exactly_what_has_changed_or_says_that_it_has_forgotten() {
        let mut rng = fastrand::Rng::with_seed(0);
        let (mut record, mut rows, mut history) =
            (RecentChanges::default(), MemoryRows::default(), Vec::new());
        let (mut slot, mut now, mut forgotten) = (Slot(0), 0, 0);
        for _ in 0..6000 {
            slot = Slot(slot.0 + rng.u64(..2)).max(Slot(1));
            now += if rng.u16(..2000) == 0 { KEPT_FOR + 1 } else { rng.u64(..100_000) };
            let count = if rng.u16(..500) == 0 { rng.usize(..2 * KEPT_CHANGES) } else { rng.usize(1..4) };
            let written: BTreeSet<Vec<u8>> =
                (0..count).map(|_| rng.u16(..).to_be_bytes().repeat(9)).collect();
            let mut changes = Changes::new();
            record.record(&mut changes, slot, now, &Vec::from_iter(written.iter().map(Vec::as_slice)));
            rows.write(changes);
            history.extend(written.into_iter().map(|row| (slot, now, row)));

            let since = Slot(slot.0.saturating_sub(rng.choice([1, 5, 200, 2000]).unwrap()));
            let later = &history[history.partition_point(|(written, ..)| *written <= since)..];
            if since < record.floor() {
                forgotten += 1;
                assert!(later.len() > KEPT_CHANGES || now - later[0].1 > KEPT_FOR, "it forgot too soon");
            } else {
                let changed = record.since(&rows, since, &mut Budget::new(Effort::Long)).ok().unwrap();
                let changed: BTreeSet<_> = changed.into_iter().map(|(_, row)| row).collect();
                assert!(changed == later.iter().map(|(.., row)| row.clone()).collect());
            }
            assert!(rows.0.len() as u64 == record.older.pages + record.newer.pages, "a page was left behind");
            assert!(record.older.changes + record.newer.changes < 5 * KEPT_CHANGES);
        }
        assert!((100..3000).contains(&forgotten), "{forgotten}");
    }

    #[test]
    fn a_head_that_claims_billions_of_pages_is_damaged() {
        let mut head = crate::head::Head::unwritten();
        head.recent.older.pages = 1 << 40;
        assert!(crate::head::Head::decode(&head.encode()).is_err());
    }
}
