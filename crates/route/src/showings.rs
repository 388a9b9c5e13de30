//! Who has answered snapshot reads, as far as a gateway must know to keep its own in order.

use std::time::Duration;

use quorate_cluster::Directory;
use quorate_protocol::{Instant, NodeId, RegionId, Shard};
use serde::{Deserialize, Serialize};

/// For each shard, the node that one version of the map puts first in one region. They are the same whichever node routes a read.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Holders {
    /// The region.
    pub region: RegionId,
    /// The version of the map.
    pub map: u64,
}

impl Holders {
    /// Those that this node is among when it serves this shard, if any.
    pub fn of(node: NodeId, shard: Shard, directory: &Directory) -> Option<Holders> {
        let (map, region) = (directory.map(), node.region);
        (map.occupants(shard, region).next() == Some(node)).then_some(Holders { region, map: map.version })
    }
}

/// A gateway's limits on the [lag](crate::ReadRequest::max_lag) of a snapshot read. Either is enough to keep it in order.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LagLimit {
    /// The limit for any replica.
    pub anywhere: Duration,
    /// The limit for these replicas, which leaves out what they have shown themselves.
    pub at_holders: (Holders, Duration),
}

impl LagLimit {
    /// The limits that `narrow` makes of these. A replica that need only have been level once keeps that allowance.
    pub fn narrowed(self, narrow: impl Fn(Duration) -> Duration) -> LagLimit {
        let (holders, theirs) = self.at_holders;
        let theirs = if theirs == Duration::MAX { theirs } else { narrow(theirs) };
        LagLimit { anywhere: narrow(self.anywhere), at_holders: (holders, theirs) }
    }

    /// The limit for this node's replica of this shard.
    pub fn at(self, node: NodeId, shard: Shard, directory: &Directory) -> Duration {
        let (holders, theirs) = self.at_holders;
        match Holders::of(node, shard, directory) == Some(holders) {
            true => self.anywhere.max(theirs),
            false => self.anywhere,
        }
    }
}

/// When some groups have last been shown, and by which source.
#[derive(Clone, Copy, Default)]
pub struct Showings<Source> {
    /// The last source, and its last time.
    pub last: (Source, Instant),
    /// The last time that it was by another source than that.
    by_another: Instant,
}

impl<Source: Copy + PartialEq> Showings<Source> {
    /// Notes a showing that is no earlier than the last.
    pub fn note(&mut self, source: Source, now: Instant) {
        *self = Showings { by_another: self.last_without(source), last: (source, now) };
    }

    /// The time of the last showing by any other source.
    pub fn last_without(&self, source: Source) -> Instant {
        if self.last.0 == source { self.by_another } else { self.last.1 }
    }
}

#[cfg(test)]
mod tests {
    use quorate_cluster::testing::cluster;

    use super::*;

    /// Bug 4880.
    #[test]
    fn only_the_holder_in_that_region_and_map_has_the_looser_limit() {
        let (directory, shard) = (Directory::new(cluster(2, 1)), Shard(0));
        let (holders, map) = (directory.map().holders(shard), directory.map().version);
        let (holder, abroad) = (holders[0], holders[1]);
        let neighbour = NodeId { number: holder.number ^ 1, ..holder };
        let seconds = |(node, map)| {
            let at_holders = (Holders { region: holder.region, map }, Duration::from_secs(9));
            LagLimit { anywhere: Duration::from_secs(1), at_holders }.at(node, shard, &directory).as_secs()
        };
        assert_eq!(
            [(holder, map), (holder, map + 1), (neighbour, map), (abroad, map)].map(seconds),
            [9, 1, 1, 1]
        );
    }
}
