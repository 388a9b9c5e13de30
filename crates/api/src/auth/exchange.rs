//! What the keepers of two nodes say to each other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_call::token::Hash;
use quorate_node::{ClusterMap, MapVersion, Node};
use quorate_protocol::{NodeId, Shard, Table};
use serde::{Deserialize, Serialize};

use super::book::Token;
use super::sponsors::Sponsors;
use super::tally::Holding;

/// The only question between keepers: take note of these tokens, and send your book unless it then has this digest.
#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    pub tokens: Vec<Token>,
    /// Whether the answer should wait until the tokens have entered the book.
    pub is_urgent: bool,
    pub digest: Hash,
    pub sponsors: Sponsors,
    /// The shard as one of whose nodes the answering node is asked.
    pub shard: Shard,
    /// An answer counts only if it was given under a map that is at least this new.
    pub map_version: MapVersion,
    /// The asker's map, if the answering node has turned out to need it.
    pub map: Option<Bytes>,
}

impl Question {
    /// The answering node's map, if the asker needs it.
    pub fn newer(&self, map: &ClusterMap) -> Option<Bytes> {
        (map.full_version() > self.map_version).then(|| map.encode())
    }
}

#[derive(Serialize, Deserialize)]
pub struct Answer {
    /// The answering node's whole book, or `None` if that is the same as the asker's.
    pub tokens: Option<Vec<Token>>,
    pub holding: Holding,
    pub sponsors: Sponsors,
    /// Whether the asker's sponsors are discredited, by the answering node's map.
    pub distrusts_asker: bool,
    /// The holders of the question's shard, as far as the answering node knows.
    pub holders: Table,
    /// For an urgent question: the shards in which the answering node is in good standing, with their holders.
    pub good_shards: BTreeMap<Shard, Table>,
    /// Whether the question's tokens are in that book, and not merely hearsay.
    pub has_entered: bool,
    pub map_version: MapVersion,
    /// The answering node's map, if it is newer than the question's.
    pub map: Option<Bytes>,
    /// For an urgent question: the nodes whose leases may rest on earlier answers, each with the time that it has left.
    pub leases: Vec<(NodeId, Duration)>,
}

pub fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("a vector grows").into()
}

/// One node's copy of the map.
pub trait HasMap {
    fn current(&self) -> Arc<ClusterMap>;

    /// Takes the map that a message has brought, if there is one and it is newer.
    async fn adopt(&self, encoded: &Option<Bytes>);
}

impl HasMap for Node {
    fn current(&self) -> Arc<ClusterMap> {
        self.map()
    }

    async fn adopt(&self, encoded: &Option<Bytes>) {
        if let Some(encoded) = encoded {
            self.membership().offer_map(encoded).await;
        }
    }
}

/// Asks a question through `call`, and brings the older of the two nodes' maps up to date. The answer counts only if
/// that has worked, which the second result says.
pub async fn ask_in_step<F: Future<Output = Option<Answer>>>(
    asker: &impl HasMap,
    question: &Question,
    call: impl Fn(Bytes) -> F,
) -> Option<(Answer, bool)> {
    let mut answer = call(encode(question)).await?;
    if answer.map_version < question.map_version {
        answer = call(encode(&Question { map: Some(asker.current().encode()), ..question.clone() })).await?;
    }
    asker.adopt(&answer.map.take()).await;
    let is_in_step =
        question.map_version <= answer.map_version && answer.map_version <= asker.current().full_version();
    Some((answer, is_in_step))
}

#[cfg(test)]
mod tests {
    use arc_swap::ArcSwap;
    use futures_util::FutureExt;

    use super::*;

    /// A node's map. Unless it `is_able`, it cannot take a newer one.
    struct MapCopy {
        map: ArcSwap<ClusterMap>,
        is_able: bool,
    }

    impl HasMap for MapCopy {
        fn current(&self) -> Arc<ClusterMap> {
            self.map.load_full()
        }

        async fn adopt(&self, encoded: &Option<Bytes>) {
            let maps = encoded.iter().filter(|_| self.is_able).map(|it| ClusterMap::decode(it, 1).unwrap());
            maps.filter(|it| it.version > self.current().version).for_each(|it| self.map.store(it.into()));
        }
    }

    /// Returns the versions of the asker's and the answering node's maps after a question, and whether its answer counts.
    fn exchange(versions: [u64; 2], is_able: bool) -> ([u64; 2], bool) {
        let [asker, peer] = &versions.map(|version| {
            let mut map = quorate_cluster::testing::cluster(1, 1);
            map.version = version;
            MapCopy { map: ArcSwap::from_pointee(map), is_able }
        });
        let (tokens, digest, map_version) = (Vec::new(), Hash::of(b""), asker.current().full_version());
        let question = Question {
            tokens,
            is_urgent: false,
            digest,
            sponsors: Sponsors::default(),
            shard: Shard(0),
            map_version,
            map: None,
        };
        let answer = |question: Bytes| async move {
            let question: Question = postcard::from_bytes(&question).unwrap();
            peer.adopt(&question.map).await;
            let (map_version, map) = (peer.current().full_version(), question.newer(&peer.current()));
            let (holding, holders, (good_shards, leases)) =
                (Holding::Reliable, Table::from([None; 5]), Default::default());
            Some(Answer {
                tokens: None,
                holding,
                sponsors: Sponsors::default(),
                distrusts_asker: false,
                holders,
                good_shards,
                has_entered: true,
                map_version,
                map,
                leases,
            })
        };
        let (_, counts) = ask_in_step(asker, &question, answer).now_or_never().unwrap().unwrap();
        ([asker, peer].map(|node| node.current().version), counts)
    }

    #[test]
    fn an_answer_about_tokens_counts_only_once_both_nodes_have_the_newer_map() {
        for versions in [[7, 9], [9, 7]] {
            assert_eq!(exchange(versions, true), ([9, 9], true));
            assert_eq!(exchange(versions, false), (versions, false));
        }
        assert_eq!(exchange([7, 7], false), ([7, 7], true));
    }
}
