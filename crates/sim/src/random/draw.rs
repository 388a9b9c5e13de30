//! Distributions that the parts of a random run share.

use fastrand::Rng;
use quorate_protocol::{Quorum, RegionId, RegionSet};

use crate::world::Micros;

pub trait Draw {
    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T;
    fn percent(&mut self, chance: u32) -> bool;
    /// Each order of magnitude is about as likely as any other.
    fn span(&mut self, least: Micros, most: Micros) -> Micros;
    fn region(&mut self, quorum: Quorum) -> RegionId;
    /// At least one region, and not all of several.
    fn regions(&mut self, quorum: Quorum) -> RegionSet;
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

    fn region(&mut self, quorum: Quorum) -> RegionId {
        RegionId::new(self.usize(..quorum.count()))
    }

    fn regions(&mut self, quorum: Quorum) -> RegionSet {
        let mut regions = quorum.each(|region| region);
        self.shuffle(&mut regions);
        regions[..self.usize(1..regions.len().max(2))].iter().copied().collect()
    }
}
