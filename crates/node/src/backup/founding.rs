//! A founder fills its shards from a backup, if the cluster's first map names one.
//!
//! It does so before it founds its replicas. So a node that is interrupted, or meets a damaged file, never votes or answers
//! with a part of the data, and at its next start it goes on with the backup's shards that it had not finished.
//! The map decides this, and not the configuration, which a node that has lost its disk still has.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_backup::{Backup, Error, Origin, Patience, Restored, Seed, show_time};
use quorate_cluster::{ClusterMap, ID_COUNTER_GROUP};
use quorate_protocol::Shard;
use quorate_storage::{Founded, Store};

use super::secrets::with_own_secrets;
use crate::{Config, StartError, Waiting};

const TELL_EVERY: Duration = Duration::from_secs(5);
/// The name under which a store keeps [`Progress::finished`].
const STORED_AS: &str = "restored shards";

/// How far a restore has come, which it tells the store, the log and `/readyz`.
struct Progress {
    store: Arc<Store>,
    url: String,
    waiting: Waiting,
    /// A bit for each shard of the backup, which is set once the store durably has all that this node needs of it.
    finished: Vec<u8>,
    percent: usize,
    logged: Instant,
}

impl Progress {
    fn place_of(shard: Shard) -> (usize, u8) {
        (usize::from(shard.0 / 8), 1 << (shard.0 % 8))
    }

    fn is_finished(&self, shard: Shard) -> bool {
        let (byte, bit) = Progress::place_of(shard);
        self.finished.get(byte).is_some_and(|it| it & bit != 0)
    }

    fn finish(&mut self, shard: Shard, all: usize) -> quorate_backup::Result<()> {
        let (byte, bit) = Progress::place_of(shard);
        self.finished.resize(self.finished.len().max(byte + 1), 0);
        self.finished[byte] |= bit;
        // The shard's groups must be durable before the note that says so.
        self.store.sync()?;
        self.store.set_local(STORED_AS, &self.finished)?;
        self.percent = 100 * self.finished.iter().map(|it| it.count_ones() as usize).sum::<usize>() / all;
        self.tell(None);
        Ok(())
    }

    fn tell(&mut self, obstacle: Option<&Error>) {
        let share = (self.percent > 0).then(|| format!(", and has {}% so far", self.percent.min(100)));
        let wait = obstacle.map(|it| format!(". It waits for the backup's store, and keeps trying: {it}"));
        let news =
            format!("it is restoring {}{}{}", self.url, share.unwrap_or_default(), wait.unwrap_or_default());
        if obstacle.is_some() || self.logged.elapsed() > TELL_EVERY {
            tracing::warn!("this node does not serve yet: {news}");
            self.logged = Instant::now();
        }
        self.waiting.send_replace(Some(news));
    }
}

/// `shards` are those that the node is about to found.
pub async fn restore_shards(
    store: &Arc<Store>,
    config: &Arc<Config>,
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
    let time = show_time(map.offsets().time_of(origin.point.whole_until));
    let Some(Seed { location, origin: asked, .. }) = seed else {
        let flag = if origin.point.time.is_some() { "that time" } else { "no --time" };
        return Err(format!(
            "a restore to {time} has not ended in {}. Start it with the same backup and {flag} again, or begin again with new data folders",
            config.data.display()
        )
        .into());
    };
    if asked.point.whole_until != origin.point.whole_until {
        tracing::warn!(
            "going on with an interrupted restore as of {time}, which may lack the backup's later writes. To have those, begin again with new data folders"
        );
    }
    let ranges = shards.iter().map(|shard| shard.bounds(config.cluster.shards));
    let ranges = Vec::from_iter(ranges.map(|(first, last)| first..=last));
    // Without its version, an emptied group would seem to have been empty at any `read_time`. Founders of version 12 leave
    // it out, and all founders must make the same groups.
    let (keeps_emptied, cluster_version) = (map.cluster_version >= 13, map.cluster_version);
    let (store, config, url) = (store.clone(), config.clone(), location.url.clone());
    let (finished, logged) = (store.local(STORED_AS)?.unwrap_or_default(), Instant::now());
    let progress =
        Progress { store: store.clone(), url, waiting: waiting.clone(), finished, percent: 0, logged };
    let progress = Arc::new(Mutex::new(progress));
    progress.lock().tell(None);
    let restoring = tokio::task::spawn_blocking(move || {
        let location = with_own_secrets(&config, &location, origin.label.key_check.is_some(), |it| {
            origin.label.is_opened_by(it)
        })?;
        let listener = progress.clone();
        let patience = Patience::new(Duration::MAX, move |obstacle| listener.lock().tell(obstacle));
        let backup = Backup::open_patiently(&location, patience)?;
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
        let (began, is_finished) = (Instant::now(), |shard| progress.lock().is_finished(shard));
        let finish = |shard, all| progress.lock().finish(shard, all);
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        origin.point.resume(&backup, &ranges, threads, &install, &is_finished, &finish)?;
        // The indexes have counted as built since the store was empty. Declaring them anew builds them in these groups.
        let catalog = store.catalog().as_ref().clone();
        store.set_catalog(Default::default()).and_then(|()| store.set_catalog(catalog))?;
        store.checkpoint()?;
        tracing::info!(
            url = location.url,
            seconds = began.elapsed().as_secs_f32(),
            "restored this node's shards"
        );
        Ok::<_, Error>(())
    });
    restoring
        .await?
        .map_err(|error| format!("the restore has failed, and this node serves nothing of it: {error}"))?;
    waiting.send_replace(None);
    Ok(())
}
