//! Whether a transaction has written on both sides of a global query's cursor.
//!
//! Each batch shows all groups at one time, so a transaction lies wholly between two batches. The query shows a part of it only if it
//! has changed results behind the cursor, which the client has without it, and also results ahead, which the client would get with it.
//! A transaction has one version in all its groups, and that is how its two sides are matched.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// A node joins the versions on one side into a single range, if it has more than this.
const MAX_RANGES: usize = 8192;

/// One side of a query's cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// The results that earlier batches have skipped or returned.
    Behind,
    /// All later ones.
    Ahead,
}

/// The versions of the transactions over several groups that have come since a query's last batch, by the [`Side`] on which their
/// groups' results have changed. A range has several versions only where a node cannot tell which they were.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Straddle([Vec<RangeInclusive<u64>>; 2]);

impl Straddle {
    /// Notes that transactions with such versions have written a group whose results have changed on this side.
    pub fn add(&mut self, side: Side, versions: RangeInclusive<u64>) {
        let ranges = &mut self.0[side as usize];
        if ranges.last() != Some(&versions) {
            ranges.push(versions);
        }
        if ranges.len() > MAX_RANGES {
            *ranges = Vec::from_iter(
                ranges.drain(..).reduce(|a, b| *a.start().min(b.start())..=*a.end().max(b.end())),
            );
        }
    }

    /// Adds what another node has found.
    pub fn merge(&mut self, other: Straddle) {
        self.0.iter_mut().zip(other.0).for_each(|(ours, theirs)| ours.extend(theirs));
    }

    /// Whether one transaction may be on both sides.
    pub fn is_torn(&self) -> bool {
        let sides = self.0.iter().enumerate();
        let mut all =
            Vec::from_iter(sides.flat_map(|(side, ranges)| ranges.iter().map(move |it| (it, side))));
        all.sort_unstable_by_key(|(range, _)| range.start());
        let mut reached = [None; 2];
        all.into_iter().any(|(range, side)| {
            reached[side] = reached[side].max(Some(range.end()));
            reached[1 - side] >= Some(range.start())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_torn_if_and_only_if_the_two_sides_have_a_version_in_common() {
        let mut rng = fastrand::Rng::with_seed(4600);
        for _ in 0..2000 {
            let (mut straddle, mut versions) = (Straddle::default(), [0_u64; 2]);
            for _ in 0..rng.usize(..8) {
                let (side, start, mut part) =
                    ([Side::Behind, Side::Ahead][rng.usize(..2)], rng.u64(..40), Straddle::default());
                let range = start..=start + rng.u64(..2) * rng.u64(..12);
                range.clone().for_each(|it| versions[side as usize] |= 1 << it);
                part.add(side, range);
                straddle.merge(part);
            }
            assert_eq!(straddle.is_torn(), versions[0] & versions[1] != 0, "{straddle:?}");
        }
    }

    #[test]
    fn no_version_is_lost_when_there_are_too_many() {
        let mut straddle = Straddle::default();
        (1..=3 * MAX_RANGES as u64).for_each(|it| straddle.add(Side::Behind, 2 * it..=2 * it));
        straddle.add(Side::Ahead, 2..=2);
        assert!(straddle.is_torn() && straddle.0[0].len() <= MAX_RANGES);
    }
}
