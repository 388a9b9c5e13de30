//! Prometheus' `/metrics`. No label names a group, a shard or a node, so the number of series is
//! the same in any cluster. `deploy/alerts.yaml` has rules over them.
//!
//! Histograms live in the process's registry. All else is read off the node when it is scraped.

use std::fmt::Write;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::State;
use axum::response::IntoResponse;
use http::header::CONTENT_TYPE;
use quorate_admission::Class;
use quorate_node::Node;
pub use quorate_port::metrics::{BUCKETS_MS, Calls, Stopwatch, note_warm_read};
use quorate_protocol::{LinkReport, RegionId, ReplicaReport, ReplicaStatus, Report};
use quorate_storage::DamageReport;

static RELEASE: OnceLock<&str> = OnceLock::new();

/// Gives the metric `quorate_info` the program's version, which only the last crate of a build knows.
pub fn name_release(version: &'static str) {
    RELEASE.get_or_init(|| version);
}

pub async fn scrape(
    State(node): State<Arc<Node>>,
    backups: axum::Extension<Arc<quorate_node::Backups>>,
) -> impl IntoResponse {
    quorate_port::metrics::register();
    let mut page = Page(String::new());
    let report = node.workers().report().await;
    page.node(&node).await;
    let asked = node.clone();
    let kept =
        tokio::task::spawn_blocking(move || asked.membership().kept_stores()).await.unwrap_or_default();
    page.one("kept_stores", "Damaged stores that are kept until this node has recovered.", kept.len());
    page.one("kept_store_bytes", "What those take.", kept.iter().map(|store| store.bytes).sum::<u64>());
    let help = "For how long the backup has lacked acknowledged writes. NaN without one, and unless this node holds shard 0.";
    page.one("backup_lag_seconds", help, backups.lag().map_or(f64::NAN, |lag| lag.as_secs_f64()));
    let help =
        "The kinds of background work that have been failing for over 10 s. `quorate status` says why.";
    page.one("failing_background_tasks", help, quorate_turn::chores::lasting_failures().len());
    page.replicas(&report);
    page.work(&report);
    page.divergence(&report);
    page.damage(crate::admin::symptoms::damage(&node).await, &report);
    page.links(&node, &report);
    let _ = prometheus::TextEncoder::new().encode_utf8(&prometheus::gather(), &mut page.0);
    ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], page.0)
}

struct Page(String);

impl Page {
    async fn node(&mut self, node: &Node) {
        let version = [(RELEASE.get().copied().unwrap_or_default(), 1)];
        self.by("info", "Always 1.", "version", version);
        self.one("ready", "1 if /readyz succeeds.", u8::from(node.membership().readiness().await.is_ok()));
        let (in_progress, waiting) = node.count_requests(Class::Call).await;
        self.one(
            "requests_in_progress",
            "Clients' calls that are admitted and not yet answered.",
            in_progress,
        );
        self.one("requests_waiting", "Clients' calls that wait to be admitted.", waiting);
        self.one("workers", "The threads that serve requests.", node.workers().each().workers());
        self.one(
            "active_workers",
            "The workers that the load needs, and that have partitions.",
            node.workers().active(),
        );
        let moves = node.workers().owners().moves();
        self.one("partition_moves_total", "How often a partition has gone to another worker.", moves);
        let left = crate::tls::time_left(node).map_or(f64::NAN, |(left, _)| left.as_secs() as f64);
        let help = "The time until the first certificate in this node's files expires. NaN without TLS.";
        self.one("certificate_seconds_left", help, left);
        let help = "The groups that every query of a declared index without an ancestor must search, since they have just changed.";
        self.one("pending_groups", help, node.store().pending_groups());
        let sizes = node.store().sizes();
        self.by("disk_bytes", "The store's files.", "part", [("tables", sizes.tables), ("log", sizes.log)]);
        let space = node.disk_space().await;
        self.one(
            "disk_free_bytes",
            "The room that is left for them.",
            space.map_or(f64::NAN, |it| it.free as f64),
        );
        self.one(
            "disk_size_bytes",
            "The size of their file system.",
            space.map_or(f64::NAN, |it| it.size as f64),
        );
        self.one("live_bytes", "An estimate of the data that is not deleted or overwritten.", sizes.live);
        self.one("pending_compaction_bytes", "What compaction has yet to rewrite.", sizes.pending_compaction);
        let help =
            "The time within which deleted data leaves this node's files, once it has left the history.";
        self.one("erase_within_seconds", help, node.config().erase_within_s.get());
        let memory =
            [("cache", sizes.cache), ("changes", sizes.changes), ("write_buffers", sizes.write_buffers)];
        self.by("store_memory_bytes", "The store's memory.", "part", memory);
    }

    fn replicas(&mut self, report: &Report) {
        let count = |is: fn(&ReplicaReport) -> bool| report.replicas.iter().filter(|it| is(it)).count();
        let statuses = [
            ("good", count(|replica| replica.status == ReplicaStatus::Good)),
            ("recovering", count(|replica| matches!(replica.status, ReplicaStatus::Recovering { .. }))),
            ("superseded", count(|replica| replica.status == ReplicaStatus::Superseded)),
        ];
        self.by("replicas", "This node's replicas, one for each of its shards.", "status", statuses);
        self.one(
            "leased_replicas",
            "Replicas that may answer current reads locally.",
            count(|replica| replica.leased),
        );
        let stale: usize = report.replicas.iter().map(|replica| replica.stale_groups).sum();
        self.one("stale_groups", "Groups that this node knows itself to be behind on.", stale);
        self.one("catch_up_bytes_total", "Fetched from other regions to catch up.", report.fetched_bytes);
    }

    fn work(&mut self, report: &Report) {
        self.one("groups_in_memory", "Groups whose protocol state is cached.", report.groups_in_memory);
        self.one("busy_groups", "Groups with a read, a write or a catch-up under way.", report.busy_groups);
        self.one("hot_groups", "Groups with over 20 transactions a second, up to ten.", report.hot.len());
        let queue = report.hot.iter().map(|group| group.waiting).max().unwrap_or(0);
        self.one("hot_group_queue", "The most transactions that wait for a slot in one hot group.", queue);
        self.by("events_total", "How often the protocol has taken each path.", "event", &report.events);
    }

    fn divergence(&mut self, report: &Report) {
        let events = |name: &str| report.events.get(name).copied().unwrap_or(0);
        let help = "Groups that this node has had to stop, because their replicas differed.";
        self.one("groups_diverged_total", help, events("group_stopped"));
        let help = "Stopped groups whose copy it has saved aside, and replaced with a peer's.";
        self.one("groups_repaired_total", help, events("group_repaired"));
        self.one(
            "groups_stopped",
            "Groups that it does not serve now for that reason.",
            report.stopped_groups,
        );
    }

    fn damage(&mut self, damage: DamageReport, report: &Report) {
        let events = |name: &str| report.events.get(name).copied().unwrap_or(0);
        self.one("scrubbed_bytes_total", "What the scrubber has read and checked.", damage.scrubbed_bytes);
        self.one(
            "scrub_lag_seconds",
            "How far the scrubber is behind its schedule.",
            damage.scrub_lag_seconds,
        );
        self.one(
            "bad_files_total",
            "The store's files in which a bad block has been found.",
            damage.bad_files,
        );
        let help = "Groups that this node has had to stop, because a bad block damaged its copy.";
        self.one("groups_damaged_total", help, events("group_damaged"));
        let help = "Damaged copies that it has replaced with a peer's.";
        self.one("damaged_groups_repaired_total", help, events("damaged_group_repaired"));
        self.one("groups_damaged", "Damaged copies that wait for a peer's now.", damage.damaged_groups);
    }

    fn links(&mut self, node: &Node, report: &Report) {
        let name = |region: RegionId| &node.config().cluster.regions[region.index()];
        let links = |region| report.links.iter().filter(move |link| link.peer.region == region);
        let count = |is: fn(&LinkReport) -> bool| {
            node.quorum()
                .others(node.id().region)
                .map(move |region| (name(region), links(region).filter(|link| is(link)).count()))
        };
        let by = "peer_region";
        self.by("peers", "Nodes that this one shares shards with.", by, count(|_| true));
        self.by("healthy_peers", "Those that answer in time.", by, count(|link| link.up && link.healthy));
        self.by(
            "suspended_peers",
            "Those that get no lease for a time, because they held up a write.",
            by,
            count(|link| link.grants_suspended),
        );

        let round_trip =
            |region| links(region).filter(|link| link.up).filter_map(|link| link.round_trip).min();
        let mut trips: Vec<(Duration, RegionId)> = node
            .quorum()
            .others(node.id().region)
            .filter_map(|region| Some((round_trip(region)?, region)))
            .collect();
        trips.sort();
        let seconds = trips.iter().map(|&(trip, region)| (name(region), trip.as_secs_f64()));
        self.by("round_trip_seconds", "Absent while the region is out of reach.", by, seconds);
        let floor = node
            .quorum()
            .spare()
            .checked_sub(1)
            .map_or(0.0, |last| trips.get(last).map_or(f64::NAN, |(trip, _)| trip.as_secs_f64()));
        self.one("floor_seconds", "The round trip to the nearest majority: no write can beat it.", floor);
    }

    fn one(&mut self, name: &str, help: &str, value: impl ToString) {
        self.heading(name, help);
        let _ = writeln!(self.0, "quorate_{name} {}", value.to_string());
    }

    /// Labels are our own words and regions' names, which need no escaping.
    fn by<L: AsRef<str>, V: ToString>(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        values: impl IntoIterator<Item = (L, V)>,
    ) {
        self.heading(name, help);
        for (which, value) in values {
            let _ =
                writeln!(self.0, "quorate_{name}{{{label}=\"{}\"}} {}", which.as_ref(), value.to_string());
        }
    }

    fn heading(&mut self, name: &str, help: &str) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        let _ = writeln!(self.0, "# HELP quorate_{name} {help}\n# TYPE quorate_{name} {kind}");
    }
}
