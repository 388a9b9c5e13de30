//! The running backup. `docs/backup.md` says what it promises, and [`quorate_backup`] what its files are.
//!
//! The map says where it goes. One node, the `keeper`, asks a replica of each shard for a `round` every few seconds, and
//! writes down how far all have got. Nothing but speed depends on there being only one keeper, or one replica at work.

mod founding;
mod keeper;
mod moves;
mod owner;
mod parting;
mod retention;
mod round;
mod search;
pub(crate) mod secrets;
mod tallies;
mod wait;

use std::sync::Arc;
use std::time::{Duration, Instant};

pub(crate) use founding::restore_shards;
pub(crate) use moves::BeforeMoves;
use parking_lot::Mutex;
pub(crate) use parting::Partings;
use quorate_backup::{Backup, KeyFingerprint, Location, MAX_SKEW_MICROS, Origin, Settings, Tally, TallyFile};
use quorate_protocol::Shard;
use quorate_protocol::version::Feature;
pub(crate) use retention::keep_log;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

use crate::{Node, Service};

const MAP_TIMEOUT: Duration = Duration::from_secs(10);
/// How many of the control plane's threads the backup may keep waiting for disks and buckets.
const THREADS: usize = 12;
/// How many of those the rounds may have. The others are for tallies and for the operator.
const ROUND_THREADS: usize = 8;
/// A store that takes this long over a small file counts as silent.
const MAX_SILENCE: Duration = Duration::from_secs(10);
/// For how long `status` looks for gaps that no tally lists.
const SEEK_GAPS_FOR: Duration = Duration::from_secs(5);
/// The keeper writes a tally every few seconds. One that is this old says nothing about the backup's health.
const MAX_TALLY_AGE: Duration = Duration::from_secs(30);

/// How the error of a start begins that may have taken effect.
pub const IN_DOUBT: &str = "its settings may not have been saved";

/// Why something failed, in words for the operator.
type Answer<T> = Result<T, String>;

/// What `quorate backup start` asks for.
#[derive(Serialize, Deserialize)]
pub struct BackupOrder {
    /// Where the backup goes. It needs secrets only until [`BackupStatus::nodes_have_secrets`].
    pub location: Location,
    /// As in [`Settings::fingerprint`]. A node of the release before would ignore it, and encrypt nothing.
    #[serde(default)]
    pub fingerprint: Option<KeyFingerprint>,
    /// As in [`Settings::retention_s`].
    pub retention_s: u64,
    /// As in [`Settings::pace`].
    pub pace: u64,
}

/// What `quorate backup status` shows. It has no secrets.
#[derive(Serialize, Deserialize)]
pub struct BackupStatus {
    /// The [clusters](quorate_backup::Label::cluster) whose backups are this one's: itself, and any that it was copied or restored from.
    pub clusters: Vec<String>,
    /// The time by the node's clock.
    pub now: u64,
    /// Whether the cluster is at a version at which each node has its own key and credentials.
    #[serde(default)]
    pub nodes_have_secrets: bool,
    /// The backup, if one is running.
    pub running: Option<RunningBackup>,
}

/// How the running backup is getting on.
#[derive(Serialize, Deserialize)]
pub struct RunningBackup {
    /// Its URL.
    pub url: String,
    /// Its [id](quorate_backup::Label::id).
    pub id: u64,
    /// Whether it has a key.
    pub is_encrypted: bool,
    /// As in [`Settings::retention_s`].
    pub retention_s: u64,
    /// The first and the last time that can be restored, once it has every group.
    pub covers: Option<(u64, u64)>,
    /// The times between those of each pair are excepted.
    #[serde(default)]
    pub gaps: Vec<(u64, u64)>,
    /// Version 12 has listed none, and its files have not all been searched yet.
    #[serde(default)]
    pub may_have_more_gaps: bool,
    /// The lag counts from this time, and otherwise from the last one that can be restored.
    #[serde(default)]
    pub saved_until: Option<u64>,
    /// Why it is not getting on.
    pub trouble: Option<String>,
    /// For how many seconds of the cluster's running time its oldest [garbage](quorate_backup::Garbage) has lain there, if it has any.
    #[serde(default)]
    pub garbage_age_s: Option<u64>,
    /// Why some of that has not gone yet, although it has expired.
    #[serde(default)]
    pub undeleted: Option<String>,
    /// Says so if it has outlasted the promise.
    #[serde(default)]
    pub overdue: Option<String>,
}

/// This node's part in the backup. It runs on the control plane, and does next to nothing while there is no backup.
pub struct Backups {
    node: Arc<Node>,
    opened: Mutex<Option<(Settings, Arc<Backup>)>>,
    /// The shards in which this node has made a round lately.
    followed: Mutex<FxHashMap<Shard, Arc<tokio::sync::Mutex<round::Followed>>>>,
    threads: Arc<Semaphore>,
    round_threads: Semaphore,
    /// The id of a backup whose store does not answer this node, which therefore leaves the rounds to others.
    silent: watch::Sender<Option<u64>>,
    /// One shard at a time takes images.
    sweeping: Arc<Semaphore>,
    /// Searches of the log must leave the disk to the votes.
    searching: Semaphore,
    /// One `status` at a time looks for gaps, which may keep a thread for long.
    seeking: Arc<Semaphore>,
    /// Up to when the backup is complete, if this node is one of those that may keep it.
    covered: Mutex<Option<u64>>,
    /// What such a node has found wrong at its last look. A store that takes no tally cannot say so itself.
    trouble: Mutex<Option<String>>,
    /// From when to when this node has seen a shard's rounds leave out groups. A store that often fails must not reset that.
    lacking: Mutex<FxHashMap<Shard, std::ops::Range<Instant>>>,
    recent_tally: tokio::sync::Mutex<Option<(Instant, u64, Answer<Tally>)>>,
    recent_census: tokio::sync::Mutex<Option<(Instant, Arc<quorate_cluster::Census>)>>,
}

impl Backups {
    /// From now on the node follows the map's settings, and makes the rounds that it is asked for.
    pub fn start(node: &Arc<Node>) -> Arc<Backups> {
        let (opened, followed, covered, trouble, lacking, silent, recent_tally, recent_census) =
            Default::default();
        let [threads, sweeping, seeking] = [THREADS, 1, 1].map(Semaphore::new).map(Arc::new);
        let round_threads = Semaphore::new(ROUND_THREADS);
        let backups = Arc::new(Backups {
            node: node.clone(),
            opened,
            followed,
            threads,
            round_threads,
            silent,
            sweeping,
            seeking,
            searching: Semaphore::new(2),
            covered,
            trouble,
            lacking,
            recent_tally,
            recent_census,
        });
        let this = backups.clone();
        node.handle(Service::Backup, move |ask, _| this.clone().answer(ask));
        let this = backups.clone();
        node.handle(Service::Parting, move |question, _| this.clone().answer_parting(question));
        let this = backups.clone();
        node.handle(Service::LogSearch, move |question, _| this.clone().answer_search(question));
        let this = backups.clone();
        node.handle(Service::BackupSecrets, move |question, _| this.clone().answer_secrets(question));
        node.control().spawn(backups.clone().probe_store());
        node.control().spawn(backups.clone().keep());
        node.control().spawn(backups.clone().retain_log());
        _ = node.membership().partings.backups.set(Arc::downgrade(&backups));
        backups
    }

    /// A round may rightly take minutes, so its length does not show that the store is silent. Reading the label does.
    async fn probe_store(self: Arc<Self>) {
        loop {
            sleep(MAX_SILENCE / 4).await;
            let is_used = !self.followed.lock().is_empty() || self.silent.borrow().is_some();
            if is_used && let Ok(Some(settings)) = Settings::find(&self.node.map().sections) {
                let mut probe = std::pin::pin!(self.with_backup(&settings, |backup, id| backup.check_id(id)));
                let is_silent = timeout(MAX_SILENCE, &mut probe).await.is_err();
                self.silent.send_replace(is_silent.then_some(settings.id));
                if is_silent {
                    _ = probe.await;
                }
            }
        }
    }

    /// For how long the backup has lacked acknowledged writes. Only the holders of the first shard know.
    pub fn lag(&self) -> Option<Duration> {
        let (covered, now) = ((*self.covered.lock())?, self.node.stamp());
        // A time from a wrong date proves nothing, and must not silence the alert.
        let is_plausible = covered <= now + MAX_SKEW_MICROS;
        Some(Duration::from_micros(if is_plausible { now.saturating_sub(covered) } else { covered - now }))
    }

    /// Starts a backup, or changes the settings of the one that runs at the same URL.
    pub async fn begin(&self, order: BackupOrder) -> Answer<()> {
        let BackupOrder { mut location, mut fingerprint, retention_s, pace } = order;
        let (url, map) = (location.url.clone(), self.current_map().await?);
        let is_own = match Settings::find(&map.sections).map_err(text)? {
            Some(running) => self.check_owner(&running).await.is_ok(),
            None => true,
        };
        let check = |sections: &_| match Settings::find(sections).map_err(text)? {
            Some(other) if other.location.url != url && is_own => {
                Err(format!("a backup to {} is running. Run `quorate backup stop` first", other.location.url))
            }
            _ => Ok(()),
        };
        check(&map.sections)?;
        let are_secrets_own = map.allows(Feature::SecretsInFiles);
        if are_secrets_own {
            (fingerprint, location) = (location.fingerprint().or(fingerprint), location.without_secrets());
            self.check_all_have_secrets(&location, fingerprint).await?;
        } else if fingerprint.is_some() {
            return Err("the cluster needs the key itself until `quorate cluster upgrade`".into());
        }
        let (node, to) = (self.node.clone(), location.clone());
        let started = self.node.stamp();
        let open = move || {
            let (cluster, to) = (&node.config().cluster, secrets::locate(node.config(), &to, fingerprint)?);
            let backup = Backup::open_or_begin(&to, map.identity(), &cluster.id, cluster.shards)?;
            // A start under a fast clock must not pass for a later one than this.
            for file in TallyFile::BOTH {
                let tally = backup.tally_in(file)?;
                if tally.serial.0 > started {
                    backup.put_tally(file, &Tally { serial: (0, 0), ..tally })?;
                }
            }
            Ok(backup)
        };
        let id = self.blocking(open).await?.label().id;
        let settings =
            Settings { location, id, owner: self.owner(), started, retention_s, pace, fingerprint };
        self.change_map(|map| {
            if map.allows(Feature::SecretsInFiles) != are_secrets_own {
                return Err("the cluster has just been upgraded".into());
            }
            check(&map.sections)
                .map(|()| drop(map.sections.insert(Settings::SECTION.into(), settings.encode())))
        })
        .await
        .map_err(|why| format!("{IN_DOUBT}: {why}"))?;
        // This claims the folder, before anybody can copy it.
        _ = self.check_owner(&settings).await;
        Ok(())
    }

    /// Ends the backup, and leaves its files. Returns its URL, unless none was running.
    pub async fn stop(&self) -> Answer<Option<String>> {
        let settings = Settings::find(&self.current_map().await?.sections).map_err(text)?;
        self.change_map(|map| {
            map.sections.remove(Settings::SECTION);
            Ok(())
        })
        .await?;
        Ok(settings.map(|settings| settings.location.url))
    }

    /// What the map and the backup's own files say.
    pub async fn status(&self) -> Answer<BackupStatus> {
        // An operator needs this most when there is no majority.
        let map = self.current_map().await.unwrap_or_else(|_| self.node.map());
        let origin = Origin::find(&map.sections).map_err(text)?.map(|origin| origin.label.cluster);
        let clusters = [map.identity(), map.creation.cluster]
            .into_iter()
            .chain(origin)
            .map(|it| it.to_string())
            .collect();
        let (mut running, offsets) = (None, map.offsets());
        if let Some(settings) = Settings::find(&map.sections).map_err(text)? {
            let tally =
                self.with_backup(&settings, |backup, id| backup.check_id(id).and_then(|()| backup.tally()));
            let tally = async { self.check_author(&settings, tally.await?).await };
            let tally =
                timeout(MAX_SILENCE, tally).await.unwrap_or_else(|_| Err(silence_of(&settings.location.url)));
            let tally = tally.unwrap_or_else(|why| Tally { trouble: Some(why), ..Tally::default() });
            let unlisted = match tally.is_whole() && !tally.has_all_gaps {
                true => self.seek_gaps(&settings).await,
                false => Some(Vec::new()),
            };
            let may_have_more_gaps = unlisted.is_none();
            let (overdue, garbage) = (self.check_garbage(&settings, &tally).err(), tally.garbage.clone());
            let Settings { location, id, retention_s, started, fingerprint, .. } = settings;
            // Such an end is about to be set back.
            let is_valid = tally.is_whole() && !self.is_ahead(tally.written);
            let covers = tally.earliest.filter(|_| is_valid);
            let covers = covers.map(|first| (offsets.time_of(first), offsets.time_of(tally.end())));
            let saved_until = covers.and(Some(offsets.time_of(tally.saved_until())));
            let (gaps, trouble) =
                (tally.gaps_with(unlisted.unwrap_or_default()), self.trouble_with(tally, started));
            let gaps = gaps.into_iter().map(|it| offsets.times_of(it)).collect();
            let is_encrypted = location.key.is_some() || fingerprint.is_some();
            running = Some(RunningBackup {
                url: location.url,
                id,
                is_encrypted,
                retention_s,
                covers,
                gaps,
                may_have_more_gaps,
                saved_until,
                trouble,
                garbage_age_s: garbage
                    .as_ref()
                    .map(|it| self.node.running_time().saturating_sub(it.since) / 1_000_000),
                undeleted: garbage.and_then(|it| it.obstacle),
                overdue,
            });
        }
        let nodes_have_secrets = map.allows(Feature::SecretsInFiles);
        Ok(BackupStatus { clusters, now: offsets.time_of(self.node.stamp()), nodes_have_secrets, running })
    }

    /// The gaps that the increments show, unless finding them takes too long. The keeper has all the time that it needs.
    async fn seek_gaps(&self, settings: &Settings) -> Option<Vec<(u64, u64)>> {
        let seek = async {
            let (mut gaps, turn) = (Vec::new(), Arc::new(self.seeking.clone().acquire_owned().await));
            for shard in (0..self.node.config().cluster.shards).map(Shard) {
                let turn = turn.clone();
                gaps.extend(
                    self.with_backup(settings, move |backup, _| (backup.gaps_in(shard), turn).0)
                        .await
                        .ok()?,
                );
            }
            Some(gaps)
        };
        timeout(SEEK_GAPS_FOR, seek).await.ok()?
    }

    fn check_garbage(&self, settings: &Settings, tally: &Tally) -> Answer<()> {
        let uptime = self.node.stamp().saturating_sub(settings.started);
        tally.garbage.iter().try_for_each(|it| it.check(settings, self.node.running_time(), uptime))
    }

    fn trouble_with(&self, tally: Tally, started: u64) -> Option<String> {
        let now = self.node.stamp();
        let age = Duration::from_micros(now.saturating_sub(tally.written.max(started)));
        let silence = (age > MAX_TALLY_AGE).then(|| {
            let why = self.trouble.lock().clone().unwrap_or("see the nodes' logs".into());
            format!("no node has recorded its progress for {} s: {why}", age.as_secs())
        });
        let future = self.is_ahead(tally.written).then(|| {
            format!("its progress was last recorded under the wrong date {}", tally.show(tally.written))
        });
        tally.trouble.or(silence).or(future)
    }

    async fn current_map(&self) -> Answer<Arc<quorate_cluster::ClusterMap>> {
        self.node.membership().current_map(Instant::now() + MAP_TIMEOUT).await.map(Arc::new).map_err(text)
    }

    async fn change_map(
        &self,
        change: impl Fn(&mut quorate_cluster::ClusterMap) -> Answer<()>,
    ) -> Answer<()> {
        self.node.membership().change_map(Instant::now() + MAP_TIMEOUT, change).await.map_err(text)
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> quorate_backup::Result<T> + Send + 'static,
    ) -> Answer<T> {
        // The caller may give up, while the thread cannot.
        let thread = self.threads.clone().acquire_owned().await;
        let work = move || (work(), thread).0;
        self.node.control().spawn_blocking(work).await.map_err(text)?.map_err(text)
    }

    /// Does some I/O in the backup that these settings name. It is given the id that the backup must have.
    async fn with_backup<T: Send + 'static>(
        &self,
        settings: &Settings,
        work: impl FnOnce(Arc<Backup>, u64) -> quorate_backup::Result<T> + Send + 'static,
    ) -> Answer<T> {
        self.check_owner(settings).await?;
        let (backup, id) = (self.opened(settings).await?, settings.id);
        self.blocking(move || work(backup, id)).await
    }

    async fn opened(&self, settings: &Settings) -> Answer<Arc<Backup>> {
        let id = settings.id;
        let known = self.opened.lock().as_ref().filter(|(of, _)| of == settings).map(|(_, it)| it.clone());
        match known {
            Some(backup) => Ok(backup),
            None => {
                let (node, Settings { location, fingerprint, .. }) = (self.node.clone(), settings.clone());
                let open = move || {
                    let backup = Backup::open(&secrets::locate(node.config(), &location, fingerprint)?)?;
                    backup.check_id(id).map(|()| Arc::new(backup))
                };
                let backup = self.blocking(open).await?;
                *self.opened.lock() = Some((settings.clone(), backup.clone()));
                Ok(backup)
            }
        }
    }
}

fn silence_of(url: &str) -> String {
    format!("{url} has not answered for {} s", MAX_SILENCE.as_secs())
}

fn text(error: impl ToString) -> String {
    error.to_string()
}
