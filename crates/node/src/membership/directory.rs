//! This node's copy of the map. It only ever gets newer, also across restarts.

use std::sync::Arc;

use quorate_cluster::ClusterMap;
use quorate_protocol::version::Feature;
use quorate_storage::{Error, Store};
use quorate_transport::identity::Refusal;
use tokio::sync::watch;

use super::Parts;
use crate::disk;

const STORED_AS: &str = "map";

/// The map that [`save_map`] last stored, or a later one of the same history that a store had before it was restored.
pub fn load_map(store: &Store, shards: u16) -> Result<Option<ClusterMap>, Error> {
    let decode = |bytes: &Vec<u8>| ClusterMap::decode(bytes, shards).map_err(Error::Incompatible);
    let Some(mut map) = store.local(STORED_AS)?.as_ref().map(decode).transpose()? else { return Ok(None) };
    for former in store.former_values()?.iter().filter_map(|values| values.get(STORED_AS)) {
        let former = decode(former)?;
        let cluster_version = map.cluster_version.max(former.cluster_version);
        if former.full_version() > map.full_version() && former.can_follow(&map) {
            map = former;
        }
        map.cluster_version = cluster_version;
    }
    Ok(Some(map))
}

/// Stores the map, and tells the store about its version and its indexes.
pub fn save_map(store: &Store, map: &ClusterMap) -> Result<(), Error> {
    store.raise_version(map.cluster_version)?;
    store.set_sends_zstd(map.allows(Feature::ZstdPagesAndBackups));
    let mut catalog = quorate_entity::Catalog { of_projects: map.project_indexes(), ..map.catalog.clone() };
    if map.allows(Feature::GlobalIndexes) {
        catalog.add_global_indexes(&map.project_indexes());
    }
    catalog.of_projects.remove(quorate_entity::ALL_PROJECTS);
    map.expiry().policies.add_indexes(&mut catalog);
    store.set_catalog(catalog)?;
    store.set_local(STORED_AS, &map.encode())
}

/// Replaces this node's copy of the map with newer ones, and stores them.
pub(super) struct MapCopy {
    node: Arc<Parts>,
    changed: watch::Sender<()>,
}

impl MapCopy {
    pub fn new(node: Arc<Parts>) -> MapCopy {
        MapCopy { node, changed: watch::Sender::default() }
    }

    /// Raises the cluster's version in this copy alone. The node's next change of the map raises it for all.
    pub async fn raise_cluster_version(&self, version: u32) -> Result<(), Error> {
        let node = self.node.clone();
        let raise = move || {
            let mut map = ClusterMap::clone(&node.map());
            map.cluster_version = map.cluster_version.max(version);
            save_map(&node.store, &map).map(|()| node.directory.replace(map.into()))
        };
        disk::on_storing_thread(raise).await.map(|()| self.changed.send_replace(()))
    }

    /// A receiver that is told whenever a newer map has been adopted.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.changed.subscribe()
    }

    /// Keeps the map if it is newer. It is on disk before any replica is taken on its authority.
    ///
    /// A new epoch may lack a member, or undo a retirement. A retired node could offer such a map too, so it is kept only
    /// if it `is_stored` in the system group.
    pub async fn adopt(&self, mut map: ClusterMap, is_stored: bool) {
        if map.full_version() <= self.node.map().full_version() {
            return;
        }
        let Parts { directory, store, peers, workers, .. } = &*self.node;
        let (directory, store, peers, workers) =
            (directory.clone(), store.clone(), peers.clone(), workers.clone());
        let (changed, me) = (self.changed.clone(), self.node.id);
        let clock = self.node.clock.clone();
        disk::on_storing_thread(move || {
            let ours = directory.map();
            // A salvage can bring back a map from before an upgrade.
            map.cluster_version = map.cluster_version.max(ours.cluster_version);
            let is_newer = map.full_version() > ours.full_version()
                && ours.epochs.may_become(&map.epochs, peers.has_served());
            let overrules = is_stored
                && map.epochs != ours.epochs
                && map.creation == ours.creation
                && map.member(me).is_some_and(|it| it.name == directory.name(me));
            if is_newer && !overrules && !map.can_follow(&ours) {
                tracing::warn!(
                    map.version,
                    "ignored a map that lacks a member or a retirement which this node knows of"
                );
            } else if is_newer {
                save_map(&store, &map).unwrap_or_else(|error| workers.failure().report(error));
                tracing::debug!(map.version, "adopted a newer map");
                let map = Arc::new(map);
                clock.expect_offsets(&map.offsets());
                directory.replace(map.clone());
                changed.send_replace(());
                peers.enforce(&map);
                if map.is_retired(me) {
                    peers.expel(Refusal::Retired {
                        name: directory.name(me),
                        map_version: map.full_version(),
                    });
                }
            }
        })
        .await;
    }
}
