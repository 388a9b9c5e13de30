//! All that one node stores about tokens: its book, and what peers have told it that is not in the book yet.
//!
//! A node that is cut off cannot know whether the peer that speaks to it has been retired, and its files stolen. So
//! what a peer says is only *hearsay* at first. Hearsay can make this node refuse a token, but it lets nobody in, and is
//! never passed on. It enters the book when a majority has shown that the peer is still a member.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use quorate_call::token::Hash;
use quorate_node::ClusterMap;
use quorate_protocol::{NodeId, Shard};
use serde::{Deserialize, Serialize};

use super::book::{Book, Token};
use super::sponsors::Sponsors;

/// A node's stored knowledge of tokens.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// What this node answers for, and passes on.
    pub book: Book,
    /// What each peer has said, as far as the book lacked it.
    hearsay: BTreeMap<NodeId, Book>,
    /// The shards of which this node had or had claimed a replica when a majority last confirmed its book. From then
    /// on every revocation has had to reckon with this node, so it may confirm other books as one of those shards' nodes.
    /// `None` means that the book may lack revocations which this node once acknowledged.
    pub speaks_for: Option<BTreeSet<Shard>>,
    /// How many of the node's [doubts](quorate_node::Provenance::doubts) `speaks_for` takes into account. One more voids it.
    pub doubts: u64,
    /// The shards that `speaks_for` had at an orderly stop, and that still wait for their own witnesses.
    pub awaited: BTreeSet<Shard>,
    /// They are stored under a key of their own.
    #[serde(skip)]
    pub sponsors: Sponsors,
}

impl Ledger {
    /// Lets the book count for these shards as it did at an orderly stop, although the node has been rebooted since.
    /// `reboots` goes from the count of doubts at the stop to the count after the last of those starts.
    ///
    /// Witnesses speak only for their own shard. Another shard's replica may have recovered on a later state of this disk,
    /// and have made a revocation final there.
    pub fn excuse(&mut self, reboots: &Range<u64>, shards: &BTreeSet<Shard>) {
        if self.doubts == reboots.start {
            self.doubts = reboots.end;
            self.awaited = self.speaks_for.as_mut().map(std::mem::take).unwrap_or_default();
        }
        let excused = Vec::from_iter(self.awaited.extract_if(.., |shard| shards.contains(shard)));
        if let Some(speaks_for) = &mut self.speaks_for {
            speaks_for.extend(excused);
        }
    }

    /// Adds what another of this node's stores knew. A book that rests on retired nodes is never mixed with a good one.
    pub fn take_in(&mut self, other: Ledger, map: &ClusterMap) {
        if other.sponsors.are_discredited(map) {
            return;
        }
        if self.sponsors.are_discredited(map) {
            *self = Ledger::default();
        }
        if self.sponsors.0.is_empty() {
            self.sponsors = other.sponsors;
        }
        self.book.merge(other.book.tokens().cloned().collect());
        for (from, heard) in other.hearsay {
            self.hear(from, heard.tokens().cloned().collect());
        }
    }

    /// The records that revoke every token in the book with that id, or only suspend them in an author's name. Hearsay
    /// has no part in this, since it would enter the book with them.
    pub fn revocations(&self, id: &str, suspended_by: Option<Hash>) -> Vec<Token> {
        let revoke = |token: &Token| match suspended_by.filter(|_| !token.revoked) {
            Some(author) => Token { suspended_by: [author].into(), ..token.clone() },
            None => token.to_revoked(),
        };
        // A hash in a configuration can be made to begin like any other, so every token that matches is revoked.
        self.book.tokens().filter(|token| token.hash.has_id(id)).map(revoke).collect()
    }

    /// Whether a peer's record would add anything.
    pub fn is_news(&self, from: NodeId, token: &Token) -> bool {
        self.book.lacks(token) && self.hearsay.get(&from).is_none_or(|heard| heard.lacks(token))
    }

    /// Takes note of what a peer has said.
    pub fn hear(&mut self, from: NodeId, mut tokens: Vec<Token>) {
        tokens.retain(|token| self.book.lacks(token));
        if !tokens.is_empty() {
            self.hearsay.entry(from).or_default().merge(tokens);
        }
    }

    /// The records that are only hearsay.
    pub fn hearsay(&self) -> impl Iterator<Item = &Token> {
        self.hearsay.values().flat_map(Book::tokens)
    }

    /// A record of that token, if there is one among the hearsay.
    pub fn heard_of(&self, hash: Hash) -> Option<&Token> {
        self.hearsay.values().find_map(|heard| heard.get(hash))
    }

    /// Enters in the book what members have said, and forgets what anybody else has.
    pub fn settle(&mut self, is_member: impl Fn(NodeId) -> bool) {
        for (_, heard) in std::mem::take(&mut self.hearsay).into_iter().filter(|(from, _)| is_member(*from)) {
            self.book.merge(heard.tokens().cloned().collect());
        }
    }

    /// The book by which requests are judged. It has the hearsay that refuses tokens, and none that grants one.
    pub fn in_force(&self) -> Book {
        let refusals = self.hearsay().filter(|token| token.revoked || self.book.get(token.hash).is_some());
        let mut book = self.book.clone();
        book.merge(refusals.cloned().collect());
        // Hearsay that revokes the author of a suspension would otherwise lift it.
        book.merge(
            self.book.tokens().filter(|it| self.book.is_suspended(it)).map(Token::to_revoked).collect(),
        );
        book
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::RegionId;

    use super::*;
    use quorate_call::Grant;

    #[test]
    fn a_retired_node_can_neither_grant_nor_revoke_a_token_for_good() {
        let [honest, planted, late] =
            [(); 3].map(|()| Token::new(Hash::draw().1, "", Grant::EVERYTHING, None));
        let [member, retired] = [0, 1].map(RegionId::new).map(|region| NodeId { region, number: 0 });
        let mut ledger = Ledger::default();
        ledger.book.merge(vec![honest.clone()]);
        ledger.hear(retired, vec![planted.clone(), honest.to_revoked()]);
        ledger.hear(member, vec![late.clone()]);
        let honoured = |book: Book| [&honest, &planted, &late].map(|token| book.grant(token.hash).is_some());
        assert_eq!(honoured(ledger.in_force()), [false, false, false]);
        assert_eq!(honoured(ledger.book.clone()), [true, false, false]);

        ledger.settle(|node| node == member);
        assert_eq!(honoured(ledger.in_force()), [true, false, true]);
    }

    #[test]
    fn a_revoked_token_cannot_make_a_retired_nodes_revocation_last() {
        let [honest, leaked] = [(); 2].map(|()| Token::new(Hash::draw().1, "", Grant::EVERYTHING, None));
        let mut ledger = Ledger::default();
        ledger.book.merge(vec![honest.clone(), leaked.clone()]);
        ledger.hear(NodeId { region: RegionId::new(0), number: 0 }, vec![honest.to_revoked()]);
        ledger.book.merge(ledger.revocations(&honest.hash.id(), Some(leaked.hash)));

        ledger.settle(|_| false);
        ledger.book.merge(vec![leaked.to_revoked()]);
        assert!(ledger.in_force().grant(honest.hash).is_some());
    }

    #[test]
    fn a_restored_store_takes_in_no_book_that_only_retired_nodes_have_confirmed() {
        use quorate_cluster::testing::{cluster, name};

        let mut map = cluster(2, 1);
        let holders = map.holders(Shard(0));
        map.obey(&quorate_cluster::Command::Replace {
            node: name(holders[0].region, 0),
            with: Some(name(holders[0].region, 1)),
        })
        .unwrap();
        let [planted, honest] = [0, 1].map(|sponsor| {
            let mut ledger = Ledger { sponsors: Sponsors(vec![holders[sponsor]]), ..Ledger::default() };
            ledger.book.merge(vec![Token::new(Hash::draw().1, "", Grant::EVERYTHING, None)]);
            ledger
        });
        for (mut ledger, former) in [(planted.clone(), honest.clone()), (honest.clone(), planted)] {
            ledger.take_in(former, &map);
            assert!(ledger.book.digest() == honest.book.digest() && ledger.sponsors == honest.sponsors);
        }
    }

    #[test]
    fn hearsay_does_not_lift_a_provisional_revocation() {
        let [operator, leaked] = [(); 2].map(|()| Token::new(Hash::draw().1, "", Grant::EVERYTHING, None));
        let mut ledger = Ledger::default();
        ledger.book.merge(vec![operator.clone(), leaked.clone()]);
        ledger.book.merge(ledger.revocations(&leaked.hash.id(), Some(operator.hash)));
        ledger.hear(NodeId { region: RegionId::new(0), number: 0 }, vec![operator.to_revoked()]);
        assert!(ledger.in_force().grant(leaked.hash).is_none());

        // If a member has said it, the suspension lapses.
        ledger.settle(|_| true);
        assert!(ledger.in_force().grant(leaked.hash).is_some());
    }
}
