//! Where a cluster's nodes are. The workloads' users always live in five regions, so that all clusters get the same load.

use std::time::Duration;

use quorate_lab::Region;

/// The regions that have nodes.
#[derive(Clone, Copy)]
pub struct Geography(pub &'static [Region]);

impl Default for Geography {
    fn default() -> Geography {
        Geography(&Region::ALL)
    }
}

impl Geography {
    pub const ONE_NODE: Geography = Geography(&[Region::UsEast]);

    /// The region whose nodes these users have beside them.
    pub fn serving(self, users: Region) -> Region {
        self.0[users.index() % self.0.len()]
    }

    /// The users who have that region's nodes beside them.
    pub fn served_in(self, region: Region) -> impl Iterator<Item = Region> {
        Region::ALL.into_iter().filter(move |&users| self.serving(users) == region)
    }

    /// The users who have no nodes of their own.
    pub fn guests(self) -> impl Iterator<Item = Region> {
        Region::ALL.into_iter().skip(self.0.len())
    }

    /// The least that a commit from `origin` to a group led at `leader` can take, if `without` does
    /// not help.
    pub fn floor(self, origin: Region, leader: Region, without: Option<Region>) -> Duration {
        let (origin, leader) = (self.serving(origin), self.serving(leader));
        let by_way_of = |third: Region| {
            if third == origin || third == leader || Some(third) == without || !self.0.contains(&third) {
                return Duration::MAX;
            }
            (origin.round_trip(leader) + leader.round_trip(third) + third.round_trip(origin)) / 2
        };
        let mut trips = Region::SEVEN.map(by_way_of);
        trips.sort_unstable();
        // Origin and leader are two votes if they differ, and otherwise one.
        let missing = self.0.len() / 2 - usize::from(origin != leader);
        trips[..missing].last().copied().unwrap_or(origin.round_trip(leader))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Region::*;

    #[test]
    fn floors_are_those_of_the_specification() {
        let micros =
            |origin, leader, without| Geography::default().floor(origin, leader, without).as_micros();
        assert_eq!(Region::ALL.map(|home| micros(home, home, None) / 1000), [65, 40, 65, 70, 95]);
        assert_eq!(Region::ALL.map(|from| micros(from, EuEast, None) / 100), [1000, 1225, 1550, 1000, 950]);
        assert_eq!(micros(UsCentral, UsCentral, Some(UsEast)), 95_000);
    }

    #[test]
    fn floors_follow_the_number_of_regions() {
        let at_home = |count| {
            Region::ALL.map(|home| Geography(&Region::SEVEN[..count]).floor(home, home, None).as_millis())
        };
        assert_eq!([1, 3, 7].map(at_home), [[0; 5], [30, 30, 40, 30, 30], [65, 40, 65, 70, 95]]);
    }
}
