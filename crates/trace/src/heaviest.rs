//! The heaviest of any number of keys, in a fixed amount of memory. It is Misra and Gries's summary, with weights.
//!
//! When the table is full, the median score is taken off all scores, and the keys that have none left go. So a key that has
//! more than `2 / ROOM` of all the weight is there at the end, and its tally lacks less than that share. No tally is too high.

use std::hash::Hash;

use rustc_hash::FxHashMap;

use crate::ledger::Tally;

const ROOM: usize = 448;

/// Each key has a `Label`, which is made only when the key enters the table.
pub struct Heaviest<Key, Label = ()>(FxHashMap<Key, (u64, Tally, Label)>);

impl<Key, Label> Default for Heaviest<Key, Label> {
    fn default() -> Self {
        Heaviest(FxHashMap::default())
    }
}

impl<Key: Hash + Eq, Label> Heaviest<Key, Label> {
    pub fn add(&mut self, key: Key, tally: Tally, label: impl FnOnce() -> Label) {
        let (score, sum, _) = self.0.entry(key).or_insert_with(|| (0, Tally::default(), label()));
        (*score, *sum) = (score.saturating_add(tally.nanos), *sum + tally);
        if self.0.len() >= ROOM {
            self.halve();
        }
    }

    #[cold]
    fn halve(&mut self) {
        let mut scores = Vec::from_iter(self.0.values().map(|(score, ..)| *score));
        let median = *scores.select_nth_unstable(ROOM / 2).1;
        // Removing keys in place would leave marks in the table, which then doubles.
        let kept = Vec::from_iter(self.0.drain().filter(|(_, (score, ..))| *score > median));
        self.0.extend(kept.into_iter().map(|(key, (score, sum, label))| (key, (score - median, sum, label))));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Key, &Label, Tally)> {
        self.0.iter().map(|(key, (_, sum, label))| (key, label, *sum))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_latecomer_of_many_cheap_reads_is_found_among_a_million_others_in_fixed_memory() {
        let (mut random, mut table) = (SmallRng::seed_from_u64(1), Heaviest::<u64>::default());
        let (mut all, mut own) = (0, 0);
        for number in 1..1_000_000 {
            let is_own = number > 500_000 && number % 4 == 0;
            let nanos = if is_own { 100 } else { random.random_range(1..2000) };
            (all, own) = (all + nanos, own + if is_own { nanos } else { 0 });
            table.add(if is_own { 0 } else { number }, Tally { nanos, ..Tally::default() }, || ());
            assert!(table.0.capacity() <= ROOM);
        }
        let (&key, _, tally) = table.iter().max_by_key(|(.., tally)| tally.nanos).unwrap();
        assert_eq!(key, 0);
        assert!((own - 2 * all / ROOM as u64..=own).contains(&tally.nanos), "{} of {own}", tally.nanos);
    }
}
