//! Whether the answers to a comparison confirm a book.

use std::collections::BTreeMap;

use quorate_node::ClusterMap;
use quorate_protocol::{NodeId, Quorum, Shard, Table};
use serde::{Deserialize, Serialize};

use super::ledger::Ledger;

/// Whether one of the `others` knows a later incarnation of the node than it does itself. A node does not know at once that
/// a copy has served in its name. One of any two other holders does.
pub fn is_displaced<'a>(node: NodeId, own: &Table, others: impl Iterator<Item = &'a Table>) -> bool {
    let region = node.region.index();
    others.filter_map(|table| table[region]).any(|holder| holder.node == node && Some(holder) > own[region])
}

/// What a node's book holds.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Holding {
    /// An empty book confirms nothing, because its disk may have been lost.
    Nothing,
    /// The book may come from an old disk, or from before the node had a part in the shard.
    Doubtful,
    /// The book has every revocation that was counted as stored in this node's region.
    Reliable,
}

impl Holding {
    /// What a node answers when it is asked as one of the shard's nodes.
    pub fn of(ledger: &Ledger, shard: Shard, is_in_good_standing: bool) -> Holding {
        match &ledger.speaks_for {
            _ if ledger.book.is_empty() => Holding::Nothing,
            Some(shards) if is_in_good_standing && shards.contains(&shard) => Holding::Reliable,
            _ => Holding::Doubtful,
        }
    }
}

/// How many of the partners answered, by what their books hold.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub answers: usize,
    pub empty: usize,
    pub reliable: usize,
}

impl Tally {
    pub fn of(map: &ClusterMap, shard: Shard, answers: &BTreeMap<NodeId, (Holding, Table)>) -> Tally {
        let partners = map.contacts(shard).into_iter().filter(|&node| !map.is_retired(node));
        let holdings = partners.filter_map(|node| {
            let (holding, own) = answers.get(&node)?;
            let is_displaced = is_displaced(node, own, answers.values().map(|(_, holders)| holders));
            Some(if is_displaced && *holding == Holding::Reliable { Holding::Doubtful } else { *holding })
        });
        holdings.fold(Tally::default(), |tally, holding| Tally {
            answers: tally.answers + 1,
            empty: tally.empty + usize::from(holding == Holding::Nothing),
            reliable: tally.reliable + usize::from(holding == Holding::Reliable),
        })
    }

    /// Whether one of those that answered must know of any revocation that a majority has ever stored.
    pub fn confirms(self, quorum: Quorum) -> bool {
        self.upholds(quorum) || (self.answers == quorum.count() && self.empty < quorum.count())
    }

    /// Whether that holds however many disks have been lost.
    pub fn upholds(self, quorum: Quorum) -> bool {
        self.reliable >= quorum.majority()
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol as protocol;

    use super::*;
    use crate::auth::{Grant, Hash, Token};

    /// Bug 571.
    #[test]
    fn an_answer_does_not_count_if_another_knows_a_later_incarnation_of_its_node() {
        let map = quorate_cluster::testing::cluster(1, 1);
        let holders = map.holders(Shard(0));
        let table = holders.map(|node| Some(protocol::Holder { incarnation: Default::default(), node }));
        let mut answers = BTreeMap::from_iter(
            holders[..Quorum::FIVE.majority()].iter().map(|&node| (node, (Holding::Reliable, table))),
        );
        assert!(Tally::of(&map, Shard(0), &answers).confirms(Quorum::FIVE));
        answers.get_mut(&holders[2]).unwrap().1[0].as_mut().unwrap().incarnation.counter += 1;
        assert!(!Tally::of(&map, Shard(0), &answers).confirms(Quorum::FIVE));
    }

    #[test]
    fn the_target_of_a_move_confirms_no_list_until_its_own_is_confirmed_under_its_claim() {
        let mut ledger = Ledger::default();
        ledger.book.merge(vec![Token::new(Hash::draw().1, "", Grant::EVERYTHING, None)]);
        ledger.speaks_for = Some([Shard(1)].into());
        let is_reliable = |shard| Holding::of(&ledger, Shard(shard), true) == Holding::Reliable;
        assert_eq!([0, 1].map(is_reliable), [false, true]);
    }

    /// Bug 715. The disk has been put back to an orderly stop. Shard 0 had recovered since, and had helped to make a
    /// revocation final, so only the witnesses of shard 1 bear the disk out. Two nodes of shard 0 have missed the revocation.
    #[test]
    fn the_witnesses_of_one_shard_let_no_old_list_count_in_another() {
        let map = quorate_cluster::testing::cluster(2, 2);
        let mut ledger = Ledger::default();
        ledger.book.merge(vec![Token::new(Hash::draw().1, "", Grant::EVERYTHING, None)]);
        ledger.speaks_for = Some([Shard(0), Shard(1)].into());
        let confirms = |ledger: &Ledger| {
            [Shard(0), Shard(1)].map(|shard| {
                let holdings = [Holding::of(ledger, shard, true), Holding::Reliable, Holding::Reliable];
                let answers =
                    map.holders(shard).into_iter().zip(holdings.map(|it| (it, Table::from([None; 5]))));
                Tally::of(&map, shard, &answers.collect()).confirms(Quorum::FIVE)
            })
        };
        ledger.excuse(&(0..1), &[Shard(1)].into());
        assert_eq!(confirms(&ledger), [false, true]);

        // The witnesses of a later stop do not make up for those of the first, which may also just be late.
        let mut stopped_again = ledger.clone();
        stopped_again.excuse(&(1..2), &[Shard(0), Shard(1)].into());
        assert_eq!(confirms(&stopped_again), [false, true]);
        ledger.excuse(&(0..1), &[Shard(0), Shard(1)].into());
        assert_eq!(confirms(&ledger), [true, true]);
    }

    #[test]
    fn an_answer_stops_counting_when_a_newer_map_has_moved_that_replica() {
        let mut map = quorate_cluster::testing::cluster(2, 1);
        let holders = map.holders(Shard(0));
        let answers = holders[..Quorum::FIVE.majority()]
            .iter()
            .map(|&node| (node, (Holding::Reliable, Table::from([None; 5]))))
            .collect();
        assert!(Tally::of(&map, Shard(0), &answers).confirms(Quorum::FIVE));
        map.place_mut(Shard(0), holders[0].region).holder = 1;
        assert!(!Tally::of(&map, Shard(0), &answers).confirms(Quorum::FIVE));
    }
}
