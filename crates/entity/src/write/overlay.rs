//! A group's rows as they will be once the changes so far are written.

use std::borrow::Borrow;
use std::ops::Range;

use bytes::Bytes;

use crate::rows::{scan_changed, within};
use crate::{Changes, Rows, Visit};

/// Stored rows, with changes on top of them that have not been written yet.
pub struct Overlay<'a, R, C = Changes> {
    /// The rows without the changes.
    pub base: &'a R,
    /// The changes so far.
    pub changes: C,
}

impl<'a, R> Overlay<'a, R> {
    /// An overlay with no changes.
    pub fn new(base: &'a R) -> Self {
        Overlay { base, changes: Changes::new() }
    }
}

impl<R: Rows, C: Borrow<Changes>> Rows for Overlay<'_, R, C> {
    type Error = R::Error;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, R::Error> {
        match self.changes.borrow().get(key) {
            Some(changed) => Ok(changed.clone()),
            None => self.base.get(key),
        }
    }

    fn scan(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<(), R::Error> {
        let changes = within(self.changes.borrow(), range.clone(), reverse);
        let changes = changes.map(|(key, value)| (&key[..], value.as_deref()));
        scan_changed(changes, reverse, None, visit, |visit| self.base.scan(range, reverse, visit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryRows;
    use crate::rows::continue_if;

    fn first(rows: &impl Rows, reverse: bool, most: usize) -> Vec<(u8, u8)> {
        let mut seen = Vec::new();
        let scanned = rows.scan(&[1][..]..&[7][..], reverse, &mut |key, value| {
            seen.push((key[0], value[0]));
            continue_if(seen.len() < most)
        });
        assert!(scanned.is_ok());
        seen
    }

    #[test]
    fn a_scan_shows_what_writing_the_changes_would() {
        let mut rng = fastrand::Rng::with_seed(0);
        for _ in 0..2000 {
            let mut changes = |mark: u8| -> Changes {
                (0..6).map(|_| (vec![rng.u8(..8)], rng.bool().then(|| vec![mark].into()))).collect()
            };
            let mut base = MemoryRows::default();
            base.write(changes(0));
            let overlay = Overlay { base: &base, changes: changes(1) };
            let mut written = base.clone();
            written.write(overlay.changes.clone());
            let (reverse, most) = (rng.bool(), rng.usize(1..7));
            assert_eq!(first(&overlay, reverse, most), first(&written, reverse, most));
        }
    }
}
