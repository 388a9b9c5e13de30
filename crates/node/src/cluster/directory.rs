//! This node's copy of the map. It only ever gets newer, also across restarts.

use std::sync::Arc;

use parking_lot::Mutex;
use quorate_protocol::{NodeId, Shard};
use quorate_storage::{Error, Store};
use tokio::sync::watch;

use crate::net::identity::Refusal;
use crate::{ClusterMap, Member, Node};

const STORED_AS: &str = "map";

pub struct Directory {
    map: watch::Sender<Arc<ClusterMap>>,
    adopting: Mutex<()>,
}

impl Directory {
    pub fn new(map: ClusterMap) -> Arc<Directory> {
        Arc::new(Directory { map: watch::Sender::new(Arc::new(map)), adopting: Mutex::new(()) })
    }

    pub fn load(store: &Store, shards: u16) -> Result<Option<ClusterMap>, Error> {
        store
            .local(STORED_AS)?
            .map(|bytes| ClusterMap::decode(&bytes, shards).map_err(Error::Incompatible))
            .transpose()
    }

    pub fn save(store: &Store, map: &ClusterMap) -> Result<(), Error> {
        store.set_catalog(map.catalog.clone())?;
        store.set_local(STORED_AS, &map.encode())
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    pub fn changes(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.map.subscribe()
    }

    pub fn member(&self, id: NodeId) -> Option<Member> {
        self.map.borrow().member(id).cloned()
    }

    pub fn name(&self, id: NodeId) -> String {
        self.member(id).map_or_else(|| "a node that is not in the map".into(), |member| member.name)
    }

    pub fn first_choice(&self, shard: Shard, me: NodeId) -> NodeId {
        self.map.borrow().occupants(shard, me.region).next().unwrap_or(me)
    }
}

impl ClusterMap {
    /// Whether this can be a later version of `earlier`: the cluster is the same, every number keeps
    /// its name, and no retired node has come back.
    fn can_follow(&self, earlier: &ClusterMap) -> bool {
        self.creation == earlier.creation
            && earlier.members().all(|before| {
                self.member(before.id).is_some_and(|after| after.name == before.name)
                    && (self.is_retired(before.id) || !earlier.is_retired(before.id))
            })
    }
}

impl Node {
    /// Keeps the map if it is newer. It is on disk before any seat is taken on its authority.
    pub(super) async fn adopt(&self, map: ClusterMap) {
        let (directory, store, driver) = (self.directory.clone(), self.store.clone(), self.driver.clone());
        if map.version <= directory.map().version {
            return;
        }
        let (peers, me) = (self.peers.clone(), self.id);
        crate::on_control_thread(move || {
            let _alone = directory.adopting.lock();
            let ours = directory.map();
            if map.version > ours.version && !map.can_follow(&ours) {
                tracing::warn!(map.version, "ignored a map that cannot be a later version of this cluster's");
            } else if map.version > ours.version {
                Directory::save(&store, &map).unwrap_or_else(|error| driver.halt(error));
                tracing::debug!(map.version, "adopted a newer map");
                let map = Arc::new(map);
                directory.map.send_replace(map.clone());
                peers.enforce(&map);
                if map.is_retired(me) {
                    peers.expel(Refusal::Retired { name: directory.name(me) });
                }
            }
        })
        .await;
    }

    pub(crate) async fn adopt_encoded(&self, bytes: &[u8]) {
        match ClusterMap::decode(bytes, self.config.cluster.shards) {
            Ok(map) => self.adopt(map).await,
            Err(error) => tracing::warn!(error, "ignored a peer's map"),
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::RegionId;

    use crate::Role;
    use crate::cluster::testing::{cluster, enrol};

    #[test]
    fn no_later_map_can_bring_a_retired_node_back_or_change_who_is_who() {
        let mut ours = cluster(2, 4);
        ours.members[0][1].role = Role::Retired;
        let follows = |change: fn(&mut crate::ClusterMap)| {
            let mut later = ours.clone();
            change(&mut later);
            later.can_follow(&ours)
        };
        assert!(follows(|map| drop(enrol(map, &RegionId::ALL, 2..3))));
        assert!(!follows(|map| map.members[0][1].role = Role::Spare));
        assert!(!follows(|map| map.members[0][1].name = "another".into()));
        assert!(!follows(|map| drop(map.members[0].pop())));
        assert!(!follows(|map| map.creation.cluster += 1));
    }
}
