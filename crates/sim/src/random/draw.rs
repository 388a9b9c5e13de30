//! Distributions that the parts of a random run share.

use fastrand::Rng;
use quorate_protocol::{RegionId, RegionSet};

use crate::world::Micros;

pub trait Draw {
    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T;
    fn percent(&mut self, chance: u32) -> bool;
    /// Each order of magnitude is about as likely as any other.
    fn span(&mut self, least: Micros, most: Micros) -> Micros;
    /// From one to four regions.
    fn regions(&mut self) -> RegionSet;
}

impl Draw for Rng {
    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.usize(..choices.len())]
    }

    fn percent(&mut self, chance: u32) -> bool {
        self.u32(..100) < chance
    }

    fn span(&mut self, least: Micros, most: Micros) -> Micros {
        let top = most >> self.u32(..(most / least).ilog2().max(1));
        self.u64(top / 2..=top)
    }

    fn regions(&mut self) -> RegionSet {
        let mut regions = RegionId::ALL;
        self.shuffle(&mut regions);
        regions[..self.usize(1..regions.len())].iter().copied().collect()
    }
}
