//! A founder fills its shards from a backup, if the cluster's first map names one.
//!
//! It does so before it founds its replicas. So a node that is interrupted, or meets a damaged file, never votes or answers
//! with a part of the data. The map decides this, and not the configuration, which a node that has lost its disk still has.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_backup::{Backup, Origin, Restored, show_time};
use quorate_cluster::{ClusterMap, Holdings, ID_COUNTER_GROUP};
use quorate_protocol::{NodeId, Shard};
use quorate_storage::{Founded, Store};

use crate::peer_rpc::ControlRequest;
use crate::{Config, Node, StartError, Waiting};

const TELL_EVERY: Duration = Duration::from_secs(5);
const ASK_EVERY: Duration = Duration::from_secs(2);

/// `shards` are those that the node is about to found.
pub async fn restore_shards(
    store: &Arc<Store>,
    config: &Config,
    map: &ClusterMap,
    shards: Vec<Shard>,
    waiting: &Waiting,
) -> Result<(), StartError> {
    let origin = Origin::find(&map.sections)?.filter(|_| !shards.is_empty());
    let Some(origin) = origin else {
        let data = config.data.display();
        let is_ignored = config.is_standalone && config.seed.is_some();
        let why = format!(
            "{data} has data already, and was left as it is. Leave out --restore-from, or choose another --dir"
        );
        return if is_ignored { Err(why.into()) } else { Ok(()) };
    };
    let seed = config.seed()?.filter(|seed| seed.origin.is_same_moment(&origin));
    let location = seed.map(|seed| seed.location).ok_or_else(|| {
        format!(
            "a restore to {} has not ended in {}. Start it with the same backup and time again, or begin again with new data folders",
            show_time(origin.point.whole_until),
            config.data.display()
        )
    })?;
    let ranges = shards.iter().map(|shard| shard.bounds(config.cluster.shards));
    let ranges = Vec::from_iter(ranges.map(|(first, last)| first..=last));
    // Without its version, an emptied group would seem to have been empty at any `read_time`. Founders of version 12 leave
    // it out, and all founders must make the same groups.
    let (keeps_emptied, cluster_version) = (map.cluster_version >= 13, map.cluster_version);
    let (store, progress) = (store.clone(), waiting.clone());
    waiting.send_replace(Some(format!("it is restoring {}", location.url)));
    let restoring = tokio::task::spawn_blocking(move || {
        let backup = Backup::open(&location)?;
        backup.check_id(origin.label.id)?;
        let install = |groups: Vec<Restored>| {
            // The counter may be behind the ids that were given out. A new one begins somewhere else.
            let groups = groups.into_iter().filter(|it| it.group != ID_COUNTER_GROUP);
            let groups =
                groups.filter(|it| keeps_emptied || !(it.entities.is_empty() && it.queues.is_empty()));
            Ok(store
                .found(&Vec::from_iter(groups.map(|it| {
                    Founded::new(it.group, it.version, &it.entities, &it.queues, cluster_version)
                })))?)
        };
        let (began, told) = (Instant::now(), Mutex::new((0, Instant::now())));
        let tell = |all| {
            let (done, last) = &mut *told.lock();
            *done += 1;
            if last.elapsed() > TELL_EVERY {
                let news = format!("it is restoring {}, and has {}% so far", location.url, 100 * *done / all);
                tracing::warn!("this node does not serve yet: {news}");
                (*last, _) = (Instant::now(), progress.send_replace(Some(news)));
            }
        };
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        origin.point.read(&backup, &ranges, threads, &install, &tell)?;
        // The indexes have counted as built since the store was empty. Declaring them anew builds them in these groups.
        let catalog = store.catalog().as_ref().clone();
        store.set_catalog(Default::default()).and_then(|()| store.set_catalog(catalog))?;
        store.checkpoint()?;
        tracing::info!(
            url = location.url,
            seconds = began.elapsed().as_secs_f32(),
            "restored this node's shards"
        );
        Ok::<_, quorate_backup::Error>(())
    });
    restoring
        .await?
        .map_err(|error| format!("the restore has failed, and this node serves nothing of it: {error}"))?;
    waiting.send_replace(None);
    Ok(())
}

/// Takes the key and the credentials out of the file `restore_from`, once every founder has restored its shards. Founders on one machine
/// may share the file. The rest of it stays, so that `quorate cluster create` can still be repeated.
pub async fn forget_secrets(node: Arc<Node>) {
    let (Some(path), Ok(Some(mut seed))) = (&node.config().restore_from, node.config().seed()) else {
        return;
    };
    let (key, variables) = (seed.location.key.take(), std::mem::take(&mut seed.location.variables));
    let is_used = Origin::find(&node.map().sections)
        .is_ok_and(|it| it.is_some_and(|it| it.is_same_moment(&seed.origin)));
    if !is_used || (key.is_none() && variables.is_empty()) {
        return;
    }
    let map = node.map();
    let is_founder = |id: NodeId| usize::from(id.number) < map.creation.tickets[id.region.index()].len();
    for peer in Vec::from_iter(map.members().map(|it| it.id).filter(|&id| id != node.id() && is_founder(id)))
    {
        // A node answers its peers only after its restore.
        let ask = || {
            node.membership().ask::<Option<Holdings>>(
                peer,
                ControlRequest::Holdings,
                Instant::now() + ASK_EVERY,
            )
        };
        while !node.map().is_retired(peer) && ask().await.is_err() {
            tokio::time::sleep(ASK_EVERY).await;
        }
    }
    // It is overwritten in place, since its folder is usually not the node's to change.
    if let Err(error) = std::fs::write(path, serde_json::to_string(&seed).expect("it is plain data")) {
        tracing::warn!(%error, "{} still has the backup's secrets, and is no longer needed. Delete it", path.display());
    }
}
