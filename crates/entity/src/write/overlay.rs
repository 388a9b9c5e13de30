//! A group's rows as they will be once the changes so far are written.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;

use crate::rows::within;
use crate::{Changes, Rows, Visit};

pub struct Overlay<'a, R> {
    base: &'a R,
    pub changes: Changes,
}

impl<'a, R> Overlay<'a, R> {
    pub fn new(base: &'a R) -> Self {
        Overlay { base, changes: Changes::new() }
    }
}

impl<R: Rows> Rows for Overlay<'_, R> {
    type Error = R::Error;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, R::Error> {
        match self.changes.get(key) {
            Some(changed) => Ok(changed.clone()),
            None => self.base.get(key),
        }
    }

    fn scan(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<(), R::Error> {
        let mut changes = within(&self.changes, range.clone(), reverse).peekable();
        let mut show = |key: &[u8], value: Option<&[u8]>| {
            value.map_or(ControlFlow::Continue(()), |value| visit(key, value))
        };
        let mut flow = ControlFlow::Continue(());
        self.base.scan(range, reverse, &mut |key, value| {
            let comes_first = |changed: &[u8]| if reverse { changed > key } else { changed < key };
            while let Some((changed, value)) = changes.next_if(|(changed, _)| comes_first(changed)) {
                flow = show(changed, value.as_deref());
                flow?;
            }
            let replaced = changes.next_if(|(changed, _)| *changed == key);
            flow = show(key, replaced.map_or(Some(value), |(_, value)| value.as_deref()));
            flow
        })?;
        if flow.is_continue() {
            let _ = changes.try_for_each(|(key, value)| show(key, value.as_deref()));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryRows;
    use crate::rows::go_on;

    fn first(rows: &impl Rows, reverse: bool, most: usize) -> Vec<(u8, u8)> {
        let mut seen = Vec::new();
        let scanned = rows.scan(&[1][..]..&[7][..], reverse, &mut |key, value| {
            seen.push((key[0], value[0]));
            go_on(seen.len() < most)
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
