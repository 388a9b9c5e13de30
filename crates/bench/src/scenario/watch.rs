//! `quorate bench watch`: what idle watches cost, and how soon a watcher hears of a write.
//!
//! The generator's own client has no streamed answers, so this uses tonic's.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pb::datastore_client::DatastoreClient;
use pb::read_options::{ConsistencyType, ReadConsistency};
use prost::Message;
use quorate_entity::watch::{Change, MAX_GROUPS, WatchRequest, WatchResponse, WatchedGroup};
use quorate_lab::{Cluster, Region};
use rustc_hash::FxHashMap;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Streaming};

use crate::Report;
use crate::client::pb;
use crate::load::{Histogram, dice};
use crate::meter::Sample;
use crate::options::{SiteOptions, seconds};
use crate::site::Site;

const PROJECT: &str = "bench";
const HOME: Region = Region::UsEast;
const ABROAD: Region = Region::EuWest;
const PRELOADS_AT_ONCE: usize = 2000;
const OPENED_AT_ONCE: usize = 4;
/// For checkpoints to end, and for the allocator to give back what has been freed.
const SETTLE: Duration = Duration::from_secs(15);
const POLL_EVERY: Duration = Duration::from_millis(1);
/// A write that has not been heard of after this long has been missed.
const PROMISED: Duration = Duration::from_secs(30);

/// Watch many groups at one node: what does that cost while they are idle, and how soon is a write heard of?
///
/// The watcher is in us-east. Half of the groups are written from there, and half from eu-west. A few get most of the writes.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Groups that are written once, and then watched
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u32).range(2..=2_000_000))]
    groups: u32,
    /// Do not write them first. The watches then cannot hide in memory that those writes have freed
    #[arg(long)]
    unwritten: bool,
    /// Groups that share a stream
    #[arg(long, default_value_t = MAX_GROUPS as u32, value_parser = clap::value_parser!(u32).range(1..=MAX_GROUPS as i64))]
    per_stream: u32,
    /// Writes a second, after the idle time
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..=1000))]
    writes: u32,
    /// How long each part lasts: idle without watches, idle with them, and writing
    #[arg(long, default_value_t = 20, value_parser = seconds())]
    seconds: u32,
    #[command(flatten)]
    site: SiteOptions,
}

/// For each group, the versions that the watcher has been told of, and when.
type Heard = Arc<Mutex<FxHashMap<u32, Vec<(u64, Instant)>>>>;

struct Run {
    seed: u32,
    /// To the watcher's region, and to the other.
    channels: [Channel; 2],
    heard: Heard,
}

/// How long after its acknowledgment a write was heard of, and how long after the watcher's region had confirmed it.
struct Delays {
    is_from_abroad: bool,
    after_commit: Duration,
    after_confirmation: Duration,
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let site = Site::open(&self.site).await?;
        let (demo, mut report) = (site.demo()?, site.report());
        let channels = [connect(&site, HOME).await?, connect(&site, ABROAD).await?];
        let run = &Run { seed: site.seed, channels, heard: Heard::default() };
        let preloading = stream::iter(0..self.groups)
            .map(async |group| if self.unwritten { Ok(1) } else { run.write(group).await });
        let versions: Vec<u64> = preloading.buffered(PRELOADS_AT_ONCE).try_collect().await?;
        let without = self.idle(demo).await?;

        let (began, mut listeners, watching) = (Instant::now(), JoinSet::new(), connect(&site, HOME).await?);
        let parts = (0..).step_by(self.per_stream as usize).zip(versions.chunks(self.per_stream as usize));
        let mut opening = stream::iter(parts)
            .map(|(first, versions)| run.open(&watching, first, versions))
            .buffered(OPENED_AT_ONCE);
        while let Some((first, messages)) = opening.try_next().await? {
            listeners.spawn(listen(first, messages, run.heard.clone()));
        }
        let (figures, groups) = (&mut report.figures, f64::from(self.groups));
        figures.add("groups_opened_per_second", groups / began.elapsed().as_secs_f64());
        let with = self.idle(demo).await?;
        // Another region's node shows what has changed by itself meanwhile.
        for (name, region) in [("watching_node", HOME.index()), ("another_node", ABROAD.index())] {
            let grown = with[1].resident_bytes[region] as f64 - without[1].resident_bytes[region] as f64;
            figures.add(format!("{name}_growth_per_watch_bytes"), grown / groups);
        }
        for (when, [before, after]) in [("without", without), ("with", with)] {
            let mut add = |name: &str, micros: fn(&Sample) -> u64| {
                let percent =
                    micros(&after).saturating_sub(micros(&before)) as f64 / 1e4 / f64::from(self.seconds);
                figures.add(format!("{name}_cpu_{when}_watches_percent"), percent);
            };
            add("watching_node", |it| it.cpu_micros_by_region[HOME.index()]);
            add("another_node", |it| it.cpu_micros_by_region[ABROAD.index()]);
            add("all_gateways", |it| it.gateway_cpu_micros);
        }

        let (began, mut random) = (tokio::time::Instant::now(), dice(site.seed));
        let writes = (0..self.writes * self.seconds).map(|number| {
            let group = (groups + 1.0).powf(random.f64()) as u32 - 1;
            async move {
                sleep_until(began + Duration::from_secs(number.into()) / self.writes).await;
                run.time_a_write(group).await
            }
        });
        let delays = tokio::select! {
            delays = try_join_all(writes) => delays?,
            Some(ended) = listeners.join_next() => return Err(ended?.context("a watch has ended")),
        };
        for (writer, is_from_abroad) in [("local", false), ("distant", true)] {
            let (mut after_commit, mut after_confirmation) = (Histogram::default(), Histogram::default());
            for delays in delays.iter().filter(|it| it.is_from_abroad == is_from_abroad) {
                after_commit.add(Some(delays.after_commit), Histogram::FINE);
                after_confirmation.add(Some(delays.after_confirmation), Histogram::FINE);
            }
            for (event, histogram) in
                [("region_confirmed", after_confirmation), ("acknowledged", after_commit)]
            {
                for (name, quantile) in [("p50", 0.5), ("p99", 0.99), ("max", 1.0)] {
                    figures.add(
                        format!("{writer}_write_heard_after_{event}_{name}_ms"),
                        histogram.quantile_ms(quantile),
                    );
                }
            }
        }
        figures.add("writes_heard", delays.len() as f64);
        Ok(report)
    }

    /// The samples before and after a time in which nothing is sent.
    async fn idle(&self, demo: &Cluster) -> Result<[Sample; 2]> {
        let time = Duration::from_secs(self.seconds.into());
        sleep(SETTLE.min(time)).await;
        let before = Sample::take(demo).await?;
        sleep(time).await;
        Ok([before, Sample::take(demo).await?])
    }
}

async fn connect(site: &Site, region: Region) -> Result<Channel> {
    let endpoint = match site.has_gateways {
        true => {
            site.demo()?.gateways().await?.into_iter().find(|it| it.region == region).map(|it| it.endpoint)
        }
        false => site.demo()?.nodes().await?.into_iter().find(|it| it.region == region).map(|it| it.endpoint),
    };
    let is_secure = quorate_lab::Credentials::of_demo(site.demo()?.dir()).is_some();
    ensure!(site.has_gateways || !is_secure, "this benchmark calls a secure demo only through its gateways");
    Ok(Endpoint::new(format!("http://{}", endpoint.context("the demo lacks a region")?))?.connect().await?)
}

/// Notes what a watch of the groups from `first` on says, and returns why it has ended.
async fn listen(first: u32, mut messages: Streaming<WatchResponse>, heard: Heard) -> anyhow::Error {
    loop {
        let changes = match messages.message().await {
            Ok(Some(message)) => message.changes,
            end => return anyhow::anyhow!("{end:?}"),
        };
        for Change { group, version } in changes {
            let mut heard = heard.lock();
            let versions = heard.entry(first + group).or_default();
            if versions.last().is_some_and(|&(last, _)| last >= version) {
                return anyhow::anyhow!("the version of group {} has not risen", first + group);
            }
            versions.push((version, Instant::now()));
        }
    }
}

impl Run {
    fn key(&self, group: u32) -> pb::Key {
        let id_type = Some(pb::key::path_element::IdType::Name(format!("{}-{group}", self.seed)));
        pb::Key { partition_id: None, path: vec![pb::key::PathElement { kind: "Watched".into(), id_type }] }
    }

    /// Writes a group from its own region, and returns its version.
    async fn write(&self, group: u32) -> Result<u64> {
        let entity = pb::Entity { key: Some(self.key(group)), ..Default::default() };
        let operation = Some(pb::mutation::Operation::Upsert(entity));
        let request = pb::CommitRequest {
            project_id: PROJECT.into(),
            mode: pb::commit_request::Mode::NonTransactional.into(),
            mutations: vec![pb::Mutation { operation, ..Default::default() }],
            ..Default::default()
        };
        let (mut client, began) =
            (DatastoreClient::new(self.channels[group as usize % 2].clone()), Instant::now());
        loop {
            match client.commit(request.clone()).await {
                Err(why) if why.code() == Code::Unavailable && began.elapsed() < PROMISED => {
                    sleep(100 * POLL_EVERY).await
                }
                reply => {
                    return Ok(reply?.get_ref().mutation_results.first().context("no result")?.version as u64);
                }
            }
        }
    }

    /// Watches the groups from `first` on, and checks that the first message has their `versions`.
    async fn open(
        &self,
        channel: &Channel,
        first: u32,
        versions: &[u64],
    ) -> Result<(u32, Streaming<WatchResponse>)> {
        let named = |group| WatchedGroup { key: self.key(group).encode_to_vec().into(), version: 0 };
        let groups = (first..).take(versions.len()).map(named).collect();
        let request =
            tonic::Request::new(WatchRequest { groups, project_id: PROJECT.into(), ..Default::default() });
        let (mut grpc, path) =
            (tonic::client::Grpc::new(channel.clone()), quorate_entity::watch::GRPC_PATH.try_into()?);
        grpc.ready().await?;
        let mut messages: Streaming<WatchResponse> =
            grpc.server_streaming(request, path, tonic_prost::ProstCodec::default()).await?.into_inner();
        let told = messages.message().await?.context("a watch has no first message")?.changes;
        let expected = (0..).zip(versions).map(|(group, &version)| Change { group, version });
        ensure!(told.into_iter().eq(expected), "a watch has begun with wrong versions");
        Ok((first, messages))
    }

    /// The version that the watcher's region has confirmed, which is what a snapshot read shows there.
    async fn confirmed_version(&self, group: u32) -> Result<u64> {
        let consistency_type = Some(ConsistencyType::ReadConsistency(ReadConsistency::Eventual.into()));
        let request = pb::LookupRequest {
            project_id: PROJECT.into(),
            read_options: Some(pb::ReadOptions { consistency_type }),
            keys: vec![self.key(group)],
            ..Default::default()
        };
        let reply = DatastoreClient::new(self.channels[0].clone()).lookup(request).await?;
        Ok(reply.get_ref().found.first().map_or(0, |found| found.version as u64))
    }

    async fn time_a_write(&self, group: u32) -> Result<Delays> {
        let (is_from_abroad, written) = (group % 2 == 1, std::sync::OnceLock::new());
        let writing = async {
            let version = self.write(group).await?;
            anyhow::Ok(*written.get_or_init(|| (version, Instant::now())))
        };
        // In the watcher's own region, the acknowledgment is the confirmation.
        let polling = async {
            let mut seen: Vec<(u64, Instant)> = Vec::new();
            while is_from_abroad
                && written.get().zip(seen.last()).is_none_or(|(written, seen)| seen.0 < written.0)
            {
                seen.push((self.confirmed_version(group).await?, Instant::now()));
                sleep(POLL_EVERY).await;
            }
            Ok(seen)
        };
        let ((version, acknowledged), seen) = tokio::try_join!(writing, polling)?;
        let first_with_it = |all: &[(u64, Instant)]| all.iter().find(|it| it.0 >= version).map(|it| it.1);
        loop {
            if let Some(heard) = self.heard.lock().get(&group).and_then(|all| first_with_it(all)) {
                let confirmed = first_with_it(&seen).unwrap_or(acknowledged);
                return Ok(Delays {
                    is_from_abroad,
                    after_commit: heard - acknowledged,
                    after_confirmation: heard - confirmed,
                });
            }
            ensure!(acknowledged.elapsed() < PROMISED, "the watcher has missed a write to group {group}");
            sleep(100 * POLL_EVERY).await;
        }
    }
}
