//! A lease holder never answers stale: not after a pause, a restart or a jump of its wall clock.

use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use quorate_lab::Region::{UsEast, UsWest};
use quorate_lab::{DemoOptions, Fault, Region};
use tempfile::TempDir;

use crate::client::pb;
use crate::client::pb::read_options::ConsistencyType;
use crate::client::{key, upsert};
use crate::load::Load;
use crate::rig::{Rig, eventually, metric};

const HOLDER: Region = UsWest;
/// Longer than any lease.
const A_WHILE: Duration = Duration::from_millis(1200);

/// One round of the trap. The holder reads a new group under its lease, goes dark and suffers
/// `mishap`, while another region writes the group. Reads are then sent to it, it suffers `awakening`,
/// and is left in the dark for a while, where only its lease could make it answer.
async fn trap(rig: &Rig, tally: i64, mishap: impl AsyncFnOnce(), awakening: impl AsyncFnOnce()) {
    let holder = rig.client(HOLDER);
    holder.mark(tally, 1).await.unwrap();
    let before = lease_reads(rig).await;
    eventually("the holder reads under a lease", async || {
        assert_eq!(holder.count(tally).await.unwrap(), 1);
        lease_reads(rig).await > before
    })
    .await;

    rig.inject(Fault::Dark { region: HOLDER }).await;
    mishap().await;
    assert_eq!(rig.client(UsEast).mark(tally, 2).await.unwrap(), 2);
    let reads = async {
        eventually("the holder answers", async || {
            holder.count(tally).await.inspect(|&count| assert_eq!(count, 2, "a stale read")).is_ok()
        })
        .await;
    };
    let events = async {
        tokio::time::sleep(A_WHILE).await;
        awakening().await;
        tokio::time::sleep(A_WHILE).await;
        rig.mend().await;
    };
    tokio::join!(reads, events);
}

async fn lease_reads(rig: &Rig) -> u64 {
    metric(rig.node(HOLDER), r#"quorate_events_total{event="lease_read"}"#).await
}

/// The trap is set once with nothing else going on, so that the lease read is surely its own, and
/// once under a load that checks its own reads.
async fn quiet_and_loaded(rig: &Rig, round: impl AsyncFn(i64)) {
    round(1000).await;
    let load = Load::start(rig).await;
    round(1001).await;
    load.finish(rig).await;
}

/// A cluster whose leases answer those who call a node directly. No stamp then covers for a lease that has run out.
async fn start_trusting_clocks(change: impl FnOnce(&mut DemoOptions)) -> Rig {
    Rig::start_with(|options| {
        options.settings.push("trust_own_clock=true".into());
        change(options);
    })
    .await
}

async fn paused_and_restarted(policy: &str) {
    let rig = start_trusting_clocks(|options| options.readers = Some(policy.into())).await;
    let node = || rig.name(HOLDER);
    let (pause, resume) = (Fault::Pause { node: node() }, Fault::Resume { node: node() });
    let (kill, start) = (Fault::Kill { node: node() }, Fault::Start { node: node() });
    quiet_and_loaded(&rig, async |tally| {
        trap(&rig, tally, || rig.inject(pause.clone()), || rig.inject(resume.clone())).await;
        trap(&rig, tally + 100, || rig.inject(kill.clone()), || rig.inject(start.clone())).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_home_reader_is_paused_or_restarted() {
    paused_and_restarted("adaptive").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_of_five_readers_is_paused_or_restarted() {
    paused_and_restarted("all").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holders_wall_clock_moves_by_hours() {
    let clock = FakeClock::new();
    let rig = start_trusting_clocks(|options| clock.give_to("us-west-1", options)).await;
    let restart = async || {
        rig.inject(Fault::Kill { node: rig.name(HOLDER) }).await;
        rig.inject(Fault::Start { node: rig.name(HOLDER) }).await;
    };
    quiet_and_loaded(&rig, async |tally| {
        // Set back, a wall clock would make an old lease look young.
        trap(&rig, tally, async || clock.set("-7h"), async || {}).await;
        trap(&rig, tally + 100, async || clock.set("+7h"), restart).await;
        assert_ne!(hour_at(&rig, HOLDER), hour_at(&rig, UsEast), "the clock was not moved");
    })
    .await;
}

/// Bug 1400. The node wakes with what looks like a good lease, and hears only its neighbour. That passes on a plain read, and
/// a read of a transaction that the node has begun.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_clocks_stood_still_gives_no_stale_read_through_its_neighbour() {
    const TALLIES: std::ops::Range<i64> = 1..20;
    let (rig, _scratch) = crate::late_writes::start_regions_with_pausing_clocks(true, 2, false).await;
    let (home, neighbour) = (rig.client(UsEast), crate::client::Client::new(&rig.nodes[5].endpoint));
    try_join_all(TALLIES.map(|tally| home.mark(tally, 1))).await.unwrap();
    crate::gateways::read_until_leased(&neighbour, TALLIES, &[rig.node(UsEast)]).await;
    let transactions = try_join_all(TALLIES.map(|_| home.begin())).await.unwrap();

    rig.inject(Fault::Pause { node: rig.name(UsEast) }).await;
    rig.inject(Fault::Dark { region: UsEast }).await;
    let elsewhere = rig.client(UsWest);
    let (written, ()) = tokio::join!(
        try_join_all(TALLIES.map(|tally| elsewhere.mark(tally, 2))),
        tokio::time::sleep(Duration::from_millis(4200))
    );
    written.unwrap();
    rig.inject(Fault::Resume { node: rig.name(UsEast) }).await;
    let reads = TALLIES.zip(transactions).flat_map(|(tally, transaction)| {
        [ConsistencyType::ReadConsistency(1), ConsistencyType::Transaction(transaction)]
            .map(|how| crate::spanning::sum(&neighbour, how, "Tally", [tally]))
    });
    let counts = Vec::from_iter(join_all(reads).await.into_iter().map(Result::ok));
    assert!(!counts.contains(&Some(1)), "{counts:?}");
    rig.mend().await;
    eventually("the region serves again", async || neighbour.count(1).await.ok() == Some(2)).await;
}

/// Bug 1400. The node wakes with what looks like a good lease, and hears nobody but its client.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_clocks_stood_still_gives_no_stale_read_to_a_direct_caller() {
    let (rig, _scratch) = crate::late_writes::start_with_pausing_clocks(true).await;
    let (home, elsewhere) = (rig.client(UsEast), rig.client(UsWest));
    home.mark(1, 1).await.unwrap();
    let transaction = home.begin().await.unwrap();
    eventually("the node has a lease", async || {
        home.count(1).await.ok() == Some(1) && metric(rig.node(UsEast), "quorate_leased_replicas").await > 0
    })
    .await;

    rig.inject(Fault::Pause { node: rig.name(UsEast) }).await;
    rig.inject(Fault::Dark { region: UsEast }).await;
    let (count, ()) = tokio::join!(elsewhere.mark(1, 2), tokio::time::sleep(Duration::from_millis(4200)));
    assert_eq!(count.unwrap(), 2);
    rig.inject(Fault::Resume { node: rig.name(UsEast) }).await;
    let reads = [ConsistencyType::ReadConsistency(1), ConsistencyType::Transaction(transaction)]
        .map(|how| crate::spanning::sum(&home, how, "Tally", [1]));
    let counts = Vec::from_iter(join_all(reads).await.into_iter().map(Result::ok));
    assert!(!counts.contains(&Some(1)), "{counts:?}");
    rig.mend().await;
    eventually("the node serves again", async || home.count(1).await.ok() == Some(2)).await;
}

/// Bug 1400. A region's two nodes and its gateway wake together, and hear nobody else.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_and_a_neighbour_that_were_paused_with_a_node_get_no_stale_read() {
    use nix::sys::signal::{Signal, kill};

    const TALLIES: std::ops::Range<i64> = 1..20;
    let (rig, scratch) = crate::late_writes::start_regions_with_pausing_clocks(true, 2, true).await;
    let (nodes, closed) = ([&rig.nodes[0], &rig.nodes[5]], crate::gateways::closed_port());
    let flags = format!(
        "--nodes {} --region us-east --wan-proxy {}",
        nodes[0].endpoint,
        closed.local_addr().unwrap()
    );
    let mut gateway = crate::gateways::command(rig.demo.dir(), &flags);
    gateway.env("LD_PRELOAD", scratch.path().join("suspend.so")).env("OWN_MACHINE", "1");
    let (gateway, endpoint) = crate::gateways::spawn(&mut gateway).await;
    let signal = |signal| kill(nix::unistd::Pid::from_raw(gateway.id().unwrap() as i32), signal).unwrap();
    let clients = [&endpoint, &nodes[1].endpoint].map(|it| crate::client::Client::new(it));
    let read_all = || join_all(clients.iter().flat_map(|client| TALLIES.map(|tally| client.count(tally))));
    let set_all = async |region, count| {
        let (client, all) =
            (rig.client(region), Vec::from_iter(TALLIES.map(|it| crate::spanning::set("Tally", it, count))));
        crate::open::insist(async || client.commit(None, all.clone()).await).await
    };
    set_all(UsEast, 1).await;
    // Stamps are made of readings that are half a second old.
    for _ in 0..4 {
        eventually("the reads succeed", async || read_all().await.iter().all(Result::is_ok)).await;
        tokio::time::sleep(Duration::from_millis(500)).await;
    }

    signal(Signal::SIGSTOP);
    join_all(nodes.map(|it| rig.inject(Fault::Pause { node: it.name.clone() }))).await;
    rig.inject(Fault::Dark { region: UsEast }).await;
    tokio::join!(set_all(UsWest, 2), tokio::time::sleep(Duration::from_millis(4200)));
    join_all(nodes.map(|it| rig.inject(Fault::Resume { node: it.name.clone() }))).await;
    signal(Signal::SIGCONT);
    let counts = Vec::from_iter(read_all().await.into_iter().map(Result::ok));
    assert!(!counts.contains(&Some(1)), "{counts:?}");
    rig.mend().await;
    eventually("the region serves again", async || clients[0].count(1).await.ok() == Some(2)).await;
}

/// A stamp from hours ago would give a new entity a wrong time.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_starts_with_a_wrong_clock_stamps_its_first_commit_rightly() {
    let clock = FakeClock::new();
    let rig = Rig::start_with(|options| clock.give_to("us-west-1", options)).await;
    let version = async |region, id| {
        let reply = rig.client(region).commit(None, vec![upsert(key(&[("Stamp", id)]))]).await;
        reply.map(|reply| reply.mutation_results[0].version)
    };
    let before = version(UsEast, 1).await.unwrap();
    rig.inject(Fault::Kill { node: rig.name(HOLDER) }).await;
    clock.set("-7h");
    rig.inject(Fault::Start { node: rig.name(HOLDER) }).await;
    eventually("the node takes its first commit", async || match version(HOLDER, 2).await {
        // A node whose start takes a few seconds says so. Any other failure ends the test.
        Err(refusal) if refusal.message().contains("not ready: it is starting") => false,
        after => {
            assert!(after.unwrap() > before);
            true
        }
    })
    .await;
}

/// Bug 1840. It reaches one peer, which answers its reads.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_clock_that_no_majority_has_confirmed_neither_gives_nor_refuses_a_read_time() {
    let clock = FakeClock::new();
    let rig = Rig::start_with(|options| clock.give_to("us-west-1", options)).await;
    rig.client(UsEast).mark(1, 1).await.unwrap();
    let marked = rig.client(UsEast).batch(1, Default::default()).await.unwrap().read_time.unwrap();
    rig.inject(Fault::Kill { node: rig.name(HOLDER) }).await;
    for b in [UsEast, Region::EuWest, Region::EuEast] {
        rig.inject(Fault::Cut { a: HOLDER, b, one_way: false }).await;
    }
    clock.set("+365d");
    rig.inject(Fault::Start { node: rig.name(HOLDER) }).await;
    eventually("the node answers a current read", async || {
        let Ok(batch) = rig.client(HOLDER).batch(1, Default::default()).await else { return false };
        assert_eq!(batch.read_time, Some(marked));
        true
    })
    .await;
    let at = Some(ConsistencyType::ReadTime(marked));
    let refusal = rig.client(HOLDER).batch_as(at, 1, Default::default()).await.unwrap_err();
    assert_eq!(refusal.code(), tonic::Code::Unavailable);
}

/// A stamp from the future would stay in its group's versions.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_clock_no_majority_has_confirmed_stamps_nothing() {
    let clock = FakeClock::new();
    let rig = Rig::start_with(|options| clock.give_to("us-west-1", options)).await;
    rig.inject(Fault::Kill { node: rig.name(HOLDER) }).await;
    for b in [UsEast, quorate_lab::Region::EuWest, quorate_lab::Region::EuEast] {
        rig.inject(Fault::Cut { a: HOLDER, b, one_way: false }).await;
    }
    clock.set("+365d");
    rig.inject(Fault::Start { node: rig.name(HOLDER) }).await;
    let fast = rig.client(HOLDER);
    assert_eq!(fast.mark(1, 1).await.unwrap_err().code(), tonic::Code::Unavailable);
    assert_eq!(fast.begin().await.unwrap_err().code(), tonic::Code::Unavailable);

    rig.mend().await;
    let version =
        fast.commit(None, vec![upsert(key(&[("Stamp", 1)]))]).await.unwrap().mutation_results[0].version;
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as i64;
    assert!((version - now).abs() < 600_000_000);
}

/// Each step is longer than outcomes are kept. A node takes a block of ids once after each start.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wrong_clocks_in_most_regions_close_no_group_and_forget_no_outcome() {
    let clock = FakeClock::new();
    let wrong = ["us-east-1", "us-central-1", "us-west-1"];
    let rig = Rig::start_with(|options| wrong.iter().for_each(|node| clock.give_to(node, options))).await;
    let mut first = None;
    for offset in ["+365d", "+366d", "+0", "-2d"] {
        for node in &rig.nodes {
            rig.inject(Fault::Kill { node: node.name.clone() }).await;
        }
        clock.set(offset);
        rig.mend().await;
        let client = rig.client(UsEast);
        let commit = async |transaction| {
            let answer = client.commit(Some(transaction), vec![upsert(key(&[("Stamp", 1)]))]).await;
            let is_forgotten = answer.as_ref().is_err_and(|status| status.code() == tonic::Code::Unknown);
            assert!(!is_forgotten, "at {offset}, a transaction is taken for too old");
            answer.is_ok()
        };
        eventually("a new transaction commits", async || {
            let Ok(transaction) = client.begin().await else { return false };
            let has_committed = commit(transaction.clone()).await;
            first = first.take().or(has_committed.then_some(transaction));
            has_committed
        })
        .await;
        eventually("the first is still known", async || commit(first.clone().unwrap()).await).await;
        eventually("a write succeeds", async || client.mark(1, 1).await.is_ok()).await;
        eventually("an id is allocated", async || client.allocate_an_id().await.is_ok()).await;
    }
}

/// Waits until a new group that is written in that region gets a time which is so many seconds ahead of the true one.
async fn await_stamps(rig: &Rig, region: Region, ahead: i64) {
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
    eventually(&format!("stamps are {ahead} s ahead"), async || {
        let (before, new) = (now(), key(&[("Stamp", rand::random_range(1..i64::MAX))]));
        let transform_type = Some(pb::property_transform::TransformType::SetToServerValue(1));
        let property_transforms = vec![pb::PropertyTransform { property: "stamp".into(), transform_type }];
        let reply =
            rig.client(region).commit(None, vec![pb::Mutation { property_transforms, ..upsert(new) }]).await;
        reply.is_ok_and(|it| {
            let (result, is_now) =
                (&it.mutation_results[0], |time| (before - 2..=now() + 2).contains(&(time - ahead)));
            let Some(pb::value::ValueType::TimestampValue(stamp)) = result.transform_results[0].value_type
            else {
                panic!("it has no stamp")
            };
            // An update time is lifted above the times that have been closed.
            let times = before - 2 + ahead..=now() + 2 + ahead.max(0);
            is_now(stamp.seconds) && times.contains(&result.update_time.unwrap().seconds)
        })
    })
    .await;
}

const AMERICAN_NODES: [&str; 3] = ["us-east-1", "us-central-1", "us-west-1"];

async fn restart_with_clocks(rig: &Rig, clock: &FakeClock, offset: &str) {
    for node in AMERICAN_NODES {
        rig.inject(Fault::Kill { node: node.into() }).await;
    }
    clock.set(offset);
    rig.mend().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stamps_follow_clocks_that_most_regions_put_right_without_a_restart() {
    let clock = FakeClock::new();
    let rig =
        Rig::start_with(|options| AMERICAN_NODES.iter().for_each(|it| clock.give_to(it, options))).await;
    // The slow date comes first, since no stamp goes back behind the correction of a fast one.
    for (offset, ahead) in [("-1d", -86_400), ("+1d", 86_400)] {
        restart_with_clocks(&rig, &clock, offset).await;
        await_stamps(&rig, UsEast, ahead).await;
        clock.set("+0");
        await_stamps(&rig, UsEast, 0).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clocks_that_go_back_do_not_hide_the_age_of_a_stored_cursor() {
    let clock = FakeClock::new();
    let rig =
        Rig::start_with(|options| AMERICAN_NODES.iter().for_each(|it| clock.give_to(it, options))).await;
    let region = quorate_lab::Region::EuEast;
    let client = rig.client(region);
    // With their cursors, these keys are too long for one reply.
    let kind = "M".repeat(1500);
    let rewrite = async || {
        let marks = Vec::from_iter((1..=1500).map(|mark| upsert(key(&[("Tally", 1), (&kind, mark)]))));
        eventually("all is written", async || client.commit(None, marks.clone()).await.is_ok()).await;
    };
    rewrite().await;
    let mut first = None;
    eventually("a batch is read", async || {
        first = client.batch(1, Default::default()).await.ok();
        first.is_some()
    })
    .await;
    let (first, pause) = (first.unwrap(), tokio::time::sleep(Duration::from_secs(15)));

    restart_with_clocks(&rig, &clock, "-15").await;
    await_stamps(&rig, region, -15).await;
    rewrite().await;
    pause.await;
    if let Ok(rest) = client.batch(1, first.end_cursor).await {
        assert!(rest.entity_results[0].version > first.entity_results[0].version, "a stale read");
    }
}

/// The second node of us-east shares its shards only with second nodes, and just one of those is left.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_own_peers_are_down_has_its_clock_confirmed_by_others() {
    let rig = Rig::start_with(|options| options.nodes_per_region = Some(2)).await;
    for node in ["eu-west-2", "eu-east-2", "us-west-2", "us-east-2"] {
        rig.inject(Fault::Kill { node: node.into() }).await;
    }
    rig.inject(Fault::Start { node: "us-east-2".into() }).await;
    let node = rig.nodes.iter().find(|node| node.name == "us-east-2").unwrap();
    let client = crate::client::Client::new(&node.endpoint);
    eventually("the node begins a transaction", async || client.begin().await.is_ok()).await;
}

/// When us-east acknowledges, us-west has voted, and needs 27 ms more to learn of it. A single read of
/// another key may skip that write, but not a read that fixes a transaction's snapshot.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transactions_later_reads_are_as_current_as_its_first() {
    let rig = Rig::start_with(|options| options.readers = Some("all".into())).await;
    let (writer, reader) = (rig.client(UsEast), rig.client(HOLDER));
    for mark in 1..=20 {
        writer.mark(1, mark).await.unwrap();
        let within = ConsistencyType::Transaction(reader.begin().await.unwrap());
        reader.lookup(within.clone(), vec![key(&[("Tally", 1), ("Unrelated", 1)])]).await.unwrap();
        assert_eq!(reader.lookup(within, vec![key(&[("Tally", 1), ("Mark", mark)])]).await.unwrap().len(), 1);
    }
}

/// libfaketime, told the offset through a file.
pub struct FakeClock(TempDir);

impl FakeClock {
    pub fn new() -> Self {
        let clock = Self(TempDir::new().unwrap());
        clock.set("+0");
        clock
    }

    pub fn set(&self, offset: &str) {
        let draft = self.0.path().join("draft");
        std::fs::write(&draft, format!("{offset}\n")).unwrap();
        std::fs::rename(draft, self.0.path().join("offset")).unwrap();
    }

    pub fn give_to(&self, node: &str, options: &mut DemoOptions) {
        let variables = [
            ("LD_PRELOAD", libfaketime()),
            ("FAKETIME_TIMESTAMP_FILE", self.0.path().join("offset")),
            ("FAKETIME_NO_CACHE", "1".into()),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
        ];
        options.environment.extend(variables.map(|(name, value)| (node.into(), name.into(), value.into())));
    }
}

pub fn libfaketime() -> PathBuf {
    let multiarch = format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH);
    let places = [&multiarch, "/usr/lib64", "/usr/lib"];
    let mut libraries = places.iter().map(|place| Path::new(place).join("faketime/libfaketimeMT.so.1"));
    libraries.find(|library| library.exists()).expect("libfaketime is missing: run `scripts/setup test`")
}

/// The hour in a node's HTTP `Date` header.
fn hour_at(rig: &Rig, region: Region) -> String {
    let mut socket = std::net::TcpStream::connect(&rig.node(region).endpoint).unwrap();
    socket.write_all(b"GET /livez HTTP/1.0\r\n\r\n").unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    let date = response.lines().find_map(|line| line.strip_prefix("date: ")).unwrap();
    date.split(':').next().unwrap().to_owned()
}
