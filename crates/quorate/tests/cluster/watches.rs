//! Watching groups: over both protocols, through nodes and gateways, and while those fail.

use std::process::Stdio;
use std::sync::{Arc, Mutex};

use futures_util::future::join_all;
use prost::Message;
use quorate_api::admin::GroupLog;
use quorate_entity::watch::{Change, GRPC_PATH, MAX_GROUPS, WatchRequest, WatchResponse, WatchedGroup};
use quorate_lab::Fault;
use quorate_lab::Region::{EuEast, EuWest, UsCentral, UsEast, UsWest};
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStderr, ChildStdout, Command};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tonic::{Code, Result, Status, Streaming};

use crate::client::{Client, key, upsert};
use crate::divergence::{TALLY, plant, with_one_mark};
use crate::recovery::to_nodes;
use crate::rig::{BINARY, PATIENCE, Rig, eventually};

const UNWRITTEN: u64 = 1;

struct Watch(Streaming<WatchResponse>);

impl Watch {
    /// Watches the groups `Box/1` and on, from these versions.
    async fn open(endpoint: &str, versions: &[u64]) -> Result<Watch> {
        let named =
            |(id, &version)| WatchedGroup { key: key(&[("Box", id)]).encode_to_vec().into(), version };
        Watch::of(endpoint, (1..).zip(versions).map(named).collect()).await
    }

    async fn of(endpoint: &str, groups: Vec<WatchedGroup>) -> Result<Watch> {
        // Most messages have to wait for this window.
        let endpoint = tonic::transport::Endpoint::new(format!("http://{endpoint}")).unwrap();
        Watch::over(endpoint.initial_stream_window_size(100).connect_lazy(), groups).await
    }

    async fn over(channel: tonic::transport::Channel, groups: Vec<WatchedGroup>) -> Result<Watch> {
        let mut grpc = tonic::client::Grpc::new(channel);
        grpc.ready().await.unwrap();
        let request =
            tonic::Request::new(WatchRequest { groups, project_id: "test".into(), ..Default::default() });
        let opening =
            grpc.server_streaming(request, GRPC_PATH.try_into().unwrap(), tonic_prost::ProstCodec::default());
        Ok(Watch(opening.await?.into_inner()))
    }

    async fn message(&mut self) -> Result<Vec<(u32, u64)>> {
        let message =
            timeout(PATIENCE, self.0.message()).await.unwrap()?.expect("a watch ends with an error");
        Ok(message.changes.into_iter().map(|Change { group, version }| (group, version)).collect())
    }

    /// The next message that is no heartbeat.
    async fn changes(&mut self) -> Result<Vec<(u32, u64)>> {
        let mut next = Ok(Vec::new());
        let has_news = async || {
            next = self.message().await;
            !next.as_ref().is_ok_and(Vec::is_empty)
        };
        eventually("the watch has news", has_news).await;
        next
    }
}

async fn write(client: &Client, group: i64) -> Result<u64> {
    let reply = client.commit(None, vec![upsert(key(&[("Box", group), ("Letter", 1)]))]).await?;
    Ok(reply.mutation_results[0].version as u64)
}

async fn watched_at(node: &quorate_lab::NodeInfo) -> Option<usize> {
    Some(quorate_lab::metric(&node.endpoint, "quorate_watched_groups").await.ok()?.unwrap_or(0) as usize)
}

fn assert_refused<T>(result: Result<T>, code: Code, advice: &str) {
    let refusal = result.map(drop).unwrap_err();
    assert!(refusal.code() == code && refusal.message().contains(advice), "{refusal}");
}

#[tokio::test]
async fn a_watch_tells_of_its_own_groups_and_resumes_in_any_region() {
    let rig = Rig::start_with(|it| (it.gateways, it.nodes_per_region) = (true, Some(2))).await;
    let (gateways, writer) = (rig.demo.gateways().await.unwrap(), rig.client(UsEast));
    let mut known = [UNWRITTEN; 8];
    for endpoint in
        [&rig.node(EuEast).endpoint, &gateways[UsWest.index()].endpoint, &rig.node(UsEast).endpoint]
    {
        let from_nothing = Watch::open(endpoint, &[0; 8]).await.unwrap().message().await.unwrap();
        assert_eq!(from_nothing, Vec::from_iter((0..).zip(known)));

        let missed = write(&writer, 3).await.unwrap();
        let mut watch = Watch::open(endpoint, &known).await.unwrap();
        assert_eq!(watch.message().await.unwrap(), [(2, missed)]);
        for (place, version) in (0..).zip(&mut known) {
            write(&writer, 9).await.unwrap();
            *version = write(&writer, i64::from(place) + 1).await.unwrap();
            assert_eq!(watch.changes().await.unwrap(), [(place, *version)]);
        }
        assert_eq!(watch.message().await.unwrap(), [], "a heartbeat");
    }

    let mut watch = Watch::open(&rig.node(EuWest).endpoint, &known).await.unwrap();
    let both = writer.commit(None, [1, 2].map(|id| upsert(key(&[("Box", id)]))).into()).await.unwrap();
    let version = both.mutation_results[0].version as u64;
    // One of the groups may not have that version yet.
    Watch::open(&rig.node(UsEast).endpoint, &[version; 2]).await.unwrap();
    let mut told = watch.changes().await.unwrap();
    if told.len() == 1 {
        told.extend(watch.changes().await.unwrap());
    }
    told.sort_unstable();
    assert_eq!(told, [(0, version), (1, version)]);
}

#[tokio::test]
async fn a_watch_misses_nothing_while_its_partitions_move_between_workers() {
    let rig = crate::workers::restless().await;
    let (node, writer) = (rig.node(UsWest), rig.client(UsEast));
    let mut watch = Watch::open(&node.endpoint, &[UNWRITTEN; 8]).await.unwrap();
    for place in (0..8).cycle().take(100) {
        let version = write(&writer, i64::from(place) + 1).await.unwrap();
        assert_eq!(watch.changes().await.unwrap(), [(place, version)]);
    }
    drop(watch);
    eventually("its feed is gone", async || watched_at(node).await == Some(0)).await;
}

/// Bug 2640. They are more than the gateway's link to its own region has room for.
#[tokio::test]
async fn many_watches_leave_a_gateway_room_for_other_calls() {
    let rig = Rig::start_with(|options| options.gateways = true).await;
    let gateway = &rig.demo.gateways().await.unwrap()[0].endpoint;
    let (client, mut watches) = (Client::new(gateway), Vec::new());
    let group = WatchedGroup { key: key(&[("Box", 1)]).encode_to_vec().into(), version: 0 };
    for _ in 0..28 {
        let channel = tonic::transport::Endpoint::new(format!("http://{gateway}")).unwrap().connect_lazy();
        let opened = join_all((0..500).map(|_| Watch::over(channel.clone(), vec![group.clone()]))).await;
        watches.extend(opened.into_iter().map(Result::unwrap));
    }
    let counts = Vec::from_iter(join_all(rig.nodes.iter().map(watched_at)).await.into_iter().flatten());
    assert!(counts.iter().sum::<usize>() > 13_000 && counts.iter().all(|&it| it < 10_500), "{counts:?}");
    write(&client, 2).await.unwrap();
}

#[tokio::test]
async fn a_bad_position_or_key_and_too_many_groups_are_explained() {
    let rig = Rig::start_with(|options| options.gateways = true).await;
    let version = write(&rig.client(UsEast), 2).await.unwrap();
    for endpoint in [&rig.node(EuWest).endpoint, &rig.demo.gateways().await.unwrap()[0].endpoint] {
        let ahead = format!("group 1 of the watch has version {version}");
        assert_refused(Watch::open(endpoint, &[0, version + 1]).await, Code::OutOfRange, &ahead);
        assert_refused(Watch::open(endpoint, &[u64::MAX]).await, Code::InvalidArgument, "negative");
        assert_refused(Watch::open(endpoint, &[]).await, Code::InvalidArgument, "must name 1 to 10000");
        assert_refused(
            Watch::open(endpoint, &vec![0; MAX_GROUPS + 1]).await,
            Code::InvalidArgument,
            "open several",
        );
        assert_refused(
            Watch::of(endpoint, vec![WatchedGroup::default()]).await,
            Code::InvalidArgument,
            "group 0",
        );
        let mut foreign = key(&[("Box", 2)]);
        foreign.partition_id.get_or_insert_default().project_id = "other".into();
        let foreign = WatchedGroup { key: foreign.encode_to_vec().into(), version: 0 };
        assert_refused(Watch::of(endpoint, vec![foreign]).await, Code::InvalidArgument, "project");

        let mut most = Watch::open(endpoint, &vec![0; MAX_GROUPS]).await.unwrap();
        assert_eq!(most.message().await.unwrap().len(), MAX_GROUPS);
        drop(most);
        for node in &rig.nodes {
            eventually("the node has let the watch go", async || watched_at(node).await == Some(0)).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_watch_moves_no_leader_and_ends_at_a_node_that_is_cut_off() {
    // What the node misses stays stale until the watch asks for it.
    let rig = Rig::start_with(|options| options.settings.push("catch_up_window=0".into())).await;
    let (writer, endpoint) = (rig.client(UsEast), &rig.node(EuEast).endpoint);
    let placement = || {
        let log: GroupLog = serde_json::from_str(&rig.command("log Box/1 --project test --json")).unwrap();
        (log.leader, log.lease_regions.contains(&EuEast.to_string()))
    };
    let mut version = write(&writer, 1).await.unwrap();
    for _ in 0..30 {
        // Each opens while a write is under way, and so has to wait for that as a read would.
        let (watch, written) =
            tokio::join!(Watch::open(endpoint, std::slice::from_ref(&version)), write(&writer, 1));
        version = written.unwrap();
        assert_eq!(watch.unwrap().changes().await.unwrap(), [(0, version)]);
    }
    assert_eq!(placement(), (Some(UsEast.to_string()), false));

    let mut watch = Watch::open(endpoint, &[version]).await.unwrap();
    rig.inject(Fault::Dark { region: EuEast }).await;
    assert_refused(watch.changes().await, Code::Unavailable, "you will miss nothing");
    let missed = write(&writer, 1).await.unwrap();
    assert_refused(Watch::open(endpoint, &[version]).await, Code::Unavailable, "you will miss nothing");
    rig.inject(Fault::Heal).await;
    let resumes = async || {
        let Ok(mut watch) = Watch::open(endpoint, &[version]).await else { return false };
        assert_eq!(watch.message().await.unwrap(), [(0, missed)]);
        true
    };
    eventually("the watch resumes", resumes).await;
    assert_eq!(placement(), (Some(UsEast.to_string()), false));
}

/// Whether a watch of these roots is refused for the group at this place.
pub async fn is_refused_for(endpoint: &str, roots: &[(&str, i64)], place: usize) -> bool {
    let watched = |&root| WatchedGroup { key: key(&[root]).encode_to_vec().into(), version: 0 };
    let refusal = Watch::of(endpoint, roots.iter().map(watched).collect()).await.err();
    refusal.is_some_and(|why| why.message().contains(&format!("group {place} of the watch is stopped")))
}

/// A cluster in which the next mark stops the tally's group.
async fn about_to_differ() -> Rig {
    let rig = with_one_mark().await;
    for (region, count) in [(UsWest, 11), (EuWest, 21), (EuEast, 31)] {
        plant(&rig, region, count).await;
    }
    rig
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_watch_that_a_stopped_group_ends_names_that_group() {
    let rig = about_to_differ().await;
    let of = async |region, roots: &[(&str, i64)]| {
        let watched = |&root| WatchedGroup { key: key(&[root]).encode_to_vec().into(), version: 0 };
        Watch::of(&rig.node(region).endpoint, roots.iter().map(watched).collect()).await
    };
    let roots = [("Box", 1), ("Box", 2), ("Tally", TALLY), ("Box", 3)];
    let mut watch = of(UsEast, &roots).await.unwrap();
    assert_eq!(watch.message().await.unwrap().len(), 4);
    rig.client(UsEast).mark(TALLY, 2).await.unwrap_err();
    assert_refused(watch.changes().await, Code::Unavailable, "group 2 of the watch is stopped");
    assert_refused(of(EuWest, &roots[1..]).await, Code::Unavailable, "group 1 of the watch is stopped");
    assert_eq!(of(UsEast, &roots[..2]).await.unwrap().message().await.unwrap().len(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_version_that_no_majority_confirms_is_not_reported_until_an_operator_chooses_it() {
    let rig = about_to_differ().await;
    let from = async |version| {
        let group = WatchedGroup { key: key(&[("Tally", TALLY)]).encode_to_vec().into(), version };
        Watch::of(&rig.node(UsEast).endpoint, vec![group]).await
    };
    let mut watch = from(0).await.unwrap();
    let [(_, known)] = watch.message().await.unwrap()[..] else { panic!("one group is watched") };
    rig.client(UsEast).mark(TALLY, 2).await.unwrap_err();
    assert_refused(watch.changes().await, Code::Unavailable, "Watch again");
    assert_refused(from(known).await, Code::Unavailable, "Watch again");
    rig.command(&format!("diverged keep Tally/{TALLY} --project test --region us-east"));
    let resumes = async || {
        let Ok(mut watch) = from(known).await else { return false };
        assert!(matches!(watch.message().await.unwrap()[..], [(0, version)] if version > known));
        true
    };
    eventually("the watch resumes", resumes).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_version_that_a_salvage_has_lost_is_out_of_range() {
    let clock = crate::leases::FakeClock::new();
    let rig = Rig::start_with(|options| {
        options.shards = Some(crate::operator::SHARDS.into());
        clock.give_to("eu-east-1", options);
    })
    .await;
    let (writer, europe) = (rig.client(UsEast), [EuWest, EuEast]);
    let kept = write(&writer, 1).await.unwrap();
    rig.mark_tallies(1).await;
    eventually("verify passes", async || rig.verifies()).await;
    to_nodes(&rig, &europe, |node| Fault::Kill { node }).await;
    let lost = write(&writer, 1).await.unwrap();
    to_nodes(&rig, &[UsEast, UsCentral, UsWest], |node| Fault::Kill { node }).await;
    to_nodes(&rig, &europe, |node| Fault::Start { node }).await;
    rig.lose_disks(&[UsEast, UsCentral, UsWest], crate::operator::SHARDS).await;
    rig.salvage().await;
    let endpoint = &rig.node(EuEast).endpoint;
    assert_refused(Watch::open(endpoint, &[lost]).await, Code::OutOfRange, &format!("has version {kept}"));
    // A clock that is outvoted makes no later version seem to lie in the future.
    for error in ["+0", "-1h"] {
        clock.set(error);
        crate::followers::assert_is_given_up(&rig.client(EuEast), lost).await;
    }
}

/// Bug 3083. A gateway keeps the keys, so that it can move a watch to another node.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_counts_the_long_keys_of_its_watches() {
    let folder = tempfile::tempdir().unwrap();
    let server = crate::serve::Server::start(folder.path(), &[]);
    let (_gateway, endpoint) =
        crate::gateways::start_ready(folder.path(), &format!("--nodes {}", server.address)).await;
    let long = |id| WatchedGroup { key: key(&[(&"K".repeat(1500), id)]).encode_to_vec().into(), version: 0 };
    let (groups, mut open) = (Vec::from_iter((1..=1300).map(long)), Vec::new());
    while let Ok(mut watch) = Watch::of(&endpoint, groups.clone()).await
        && watch.message().await.is_ok()
    {
        open.push(watch);
        assert!(open.len() < 140, "the gateway keeps over 256 MiB of keys");
    }
    assert!(open.len() > 10, "{}", open.len());
    eventually("an ordinary watch opens", async || Watch::open(&endpoint, &[0]).await.is_ok()).await;
    open.clear();
    eventually("there is room again", async || Watch::of(&endpoint, groups.clone()).await.is_ok()).await;
}

/// One watch that must never end, and whose versions must rise.
struct Audience {
    heard: Arc<Mutex<Vec<u64>>>,
    listener: JoinSet<Status>,
}

impl Audience {
    const GROUPS: usize = 24;

    async fn of(endpoint: &str) -> Audience {
        let (heard, mut listener) = (Arc::new(Mutex::new(vec![0; Audience::GROUPS])), JoinSet::new());
        let (mut watch, noted) =
            (Watch::open(endpoint, &[0; Audience::GROUPS]).await.unwrap(), heard.clone());
        listener.spawn(async move {
            loop {
                match watch.message().await {
                    Ok(changes) => changes.into_iter().for_each(|(group, version)| {
                        assert!(
                            std::mem::replace(&mut noted.lock().unwrap()[group as usize], version) < version
                        )
                    }),
                    Err(end) => return end,
                }
            }
        });
        Audience { heard, listener }
    }

    /// Each group is written a different number of times while the `fault` strikes, so that some group's last write meets each
    /// moment of it. No later write can then make up for a miss.
    async fn hears_all(&mut self, writer: &Client, fault: impl Future<Output = ()>) {
        let writing = (1..=Audience::GROUPS as i64).map(async |group| {
            let mut last = 0;
            for _ in 0..group {
                eventually("a write succeeds", async || {
                    write(writer, group).await.map(|it| last = it).is_ok()
                })
                .await;
            }
            last
        });
        let (written, ()) = tokio::join!(join_all(writing), fault);
        let has_heard = async || {
            assert!(
                self.listener.try_join_next().inspect(|end| println!("{end:?}")).is_none(),
                "the watch has ended"
            );
            *self.heard.lock().unwrap() == written
        };
        eventually("the watcher has heard of every write", has_heard).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_watch_at_a_gateway_misses_nothing_while_its_nodes_fail() {
    let rig = Rig::start_with(|options| options.gateways = true).await;
    let mut audience = Audience::of(&rig.demo.gateways().await.unwrap()[UsEast.index()].endpoint).await;
    let is_home = async || watched_at(rig.node(UsEast)).await == Some(Audience::GROUPS);
    let (writer, node) = (rig.client(UsWest), || rig.name(UsEast));
    let next = || rig.name(UsCentral);
    for outage in [
        vec![
            Fault::Dark { region: UsEast },
            Fault::Kill { node: next() },
            Fault::Heal,
            Fault::Start { node: next() },
        ],
        vec![Fault::Pause { node: node() }, Fault::Resume { node: node() }],
        vec![Fault::Wipe { node: node() }, Fault::Start { node: node() }],
    ] {
        eventually("the watch is in the gateway's own region", is_home).await;
        for fault in outage {
            audience.hears_all(&writer, rig.inject(fault)).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_watch_at_a_node_misses_nothing_while_shards_move_and_their_holders_fail() {
    let rig = Rig::with_two_nodes_a_region(&[]).await;
    let mut audience = Audience::of(&rig.node(UsEast).endpoint).await;
    let (writer, node) = (rig.client(UsWest), || "us-east-2".to_owned());
    audience.hears_all(&writer, async { drop(rig.cluster("drain us-east-1 --no-wait")) }).await;
    rig.settles().await;
    let holder = rig.demo.nodes().await.unwrap().into_iter().find(|it| it.name == node()).unwrap();
    eventually("the watch has followed the shards", async || {
        watched_at(&holder).await == Some(Audience::GROUPS)
    })
    .await;
    for fault in [
        Fault::Cut { a: UsWest, b: UsEast, one_way: true },
        Fault::Heal,
        Fault::Pause { node: node() },
        Fault::Resume { node: node() },
        Fault::Wipe { node: node() },
        Fault::Start { node: node() },
    ] {
        audience.hears_all(&writer, rig.inject(fault)).await;
    }
}

/// `quorate watch`, which speaks plain HTTP.
struct Terminal {
    child: Child,
    printed: Lines<BufReader<ChildStdout>>,
    remarks: Lines<BufReader<ChildStderr>>,
}

impl Terminal {
    fn run(rig: &Rig, words: &str) -> Terminal {
        let mut command = Command::new(BINARY);
        command.args(["watch", "--dir"]).arg(rig.demo.dir()).args(words.split(' '));
        let mut child =
            command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let (printed, remarks) = (child.stdout.take().unwrap(), child.stderr.take().unwrap());
        Terminal { child, printed: BufReader::new(printed).lines(), remarks: BufReader::new(remarks).lines() }
    }

    async fn line(&mut self) -> Option<String> {
        timeout(PATIENCE, self.printed.next_line()).await.unwrap().unwrap()
    }

    async fn remarks(&mut self, words: &str) {
        let remark = timeout(PATIENCE, self.remarks.next_line()).await.unwrap().unwrap().unwrap();
        assert!(remark.contains(words), "{remark}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_command_prints_each_change_across_a_restart_until_its_token_is_revoked() {
    let rig = Rig::start_with(|options| options.secure = true).await;
    let json = |line: &str| serde_json::from_str::<serde_json::Value>(&rig.command(line)).unwrap();
    let put = || format!("User/ada {}", json("put User/ada/Message --json --via us-west")["version"]);
    let created = json("token create phone --access read --project demo --json");
    let token = created["token"].as_str().unwrap();
    Terminal::run(&rig, &format!("User/ada --project other --token {token}"))
        .remarks("PERMISSION_DENIED")
        .await;

    let flags = format!("--nodes {} --ca certs/ca.pem --token {token}", rig.node(UsWest).endpoint);
    let (_gateway, gateway) = crate::gateways::start(rig.demo.dir(), &flags).await;
    let mut terminals = [format!("User/ada --token {token}"), format!("User/ada --endpoint {gateway}")]
        .map(|it| Terminal::run(&rig, &it));
    for terminal in &mut terminals {
        terminal.remarks("watching User/ada from version 1").await;
    }
    for restarts in [false, true] {
        if restarts {
            rig.inject(Fault::Restart { node: rig.name(UsEast) }).await;
            terminals[0].remarks("connecting again").await;
        }
        let line = Some(put());
        assert_eq!([terminals[0].line().await, terminals[1].line().await], [line.clone(), line]);
    }
    rig.mend().await;
    rig.command(&format!("token revoke {}", created["id"].as_str().unwrap()));
    put();
    for terminal in &mut terminals {
        assert_eq!(terminal.line().await, None);
        terminal.remarks("UNAUTHENTICATED").await;
        assert!(!terminal.child.wait().await.unwrap().success());
    }
}

/// Bug 3503. The group keeps sending messages, so it always has something unfinished.
#[tokio::test]
async fn a_version_that_is_too_high_is_refused_in_a_busy_group_too() {
    let rig = Rig::with_few_shards().await;
    let (client, mut senders) = (rig.client(UsEast), JoinSet::new());
    let tomorrow = write(&client, 1).await.unwrap() + 86_400_000_000;
    for receiver in 2..22 {
        let (client, letter) =
            (client.clone(), crate::build::send(key(&[("Box", 1)]), upsert(key(&[("Box", receiver)]))));
        senders.spawn(async move {
            loop {
                _ = client.commit(None, vec![letter.clone()]).await;
            }
        });
        tokio::time::sleep(std::time::Duration::from_millis(13)).await;
    }
    let watching = async { Watch::open(&rig.node(UsEast).endpoint, &[tomorrow]).await?.changes().await };
    assert_refused(watching.await, Code::OutOfRange, "below the client's");
}

/// Bug 4734. The node is paused shortly before a heartbeat is due, and wakes cut off.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_heartbeat_lacks_an_old_write_after_a_node_was_paused_with_its_clocks() {
    use std::time::Duration;

    const PROMISED_LAG: Duration = Duration::from_secs(30);
    let (_scratch, library) = crate::late_writes::build_pausing_clocks(true);
    let preload = (format!("{UsEast}-1"), "LD_PRELOAD".into(), library.into());
    let rig = crate::open::three_regions(|options| options.environment = vec![preload]).await;
    let mut has_paused_in_time = false;
    let is_stale = crate::open::ever(async |_| {
        rig.mend().await;
        let mut watch =
            crate::open::insist(async || Watch::open(&rig.node(UsEast).endpoint, &[0]).await).await;
        _ = watch.message().await;
        tokio::time::sleep(Duration::from_millis(3200)).await;
        rig.inject(Fault::Pause { node: rig.name(UsEast) }).await;
        rig.inject(Fault::Dark { region: UsEast }).await;
        crate::open::insist(async || write(&rig.client(UsWest), 1).await).await;
        let was_in_time = timeout(PROMISED_LAG, watch.0.message()).await.is_err();
        rig.inject(Fault::Resume { node: rig.name(UsEast) }).await;
        has_paused_in_time |= was_in_time;
        was_in_time && watch.message().await.is_ok_and(|changes| changes.is_empty())
    })
    .await;
    assert!(has_paused_in_time, "the heartbeat always came before the pause");
    assert!(!is_stale, "a heartbeat has vouched for a stale version");
}

/// Bug 4734. Such a node has no pongs to learn of its pause from. Its neighbour stays paused, so that it hears nobody.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_without_shards_that_was_paused_with_its_clocks_sends_no_heartbeat_unheard() {
    use std::time::Duration;

    let (_scratch, library) = crate::late_writes::build_pausing_clocks(true);
    let preload = (format!("{UsEast}-2"), "LD_PRELOAD".into(), library.into());
    let rig = crate::open::three_regions(|options| options.environment = vec![preload]).await;
    let spare = rig.demo.add_node(UsEast).await.unwrap();
    let mut watch = crate::open::insist(async || Watch::open(&spare.endpoint, &[0]).await).await;
    _ = watch.message().await;
    tokio::time::sleep(Duration::from_millis(3200)).await;
    for node in [spare.name.clone(), format!("{UsEast}-1")] {
        rig.inject(Fault::Pause { node }).await;
    }
    rig.inject(Fault::Dark { region: UsEast }).await;
    let was_in_time = timeout(Duration::from_secs(5), watch.0.message()).await.is_err();
    rig.inject(Fault::Resume { node: spare.name }).await;
    assert!(!was_in_time || watch.message().await.is_err(), "it has vouched for its version");
}

/// The gateway is paused before a heartbeat is due, and wakes cut off from its node.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 4734:")]
async fn known_issue_4734_no_heartbeat_lacks_an_old_write_after_a_gateway_was_paused_with_its_clocks() {
    use nix::sys::signal::{Signal, kill};

    const PROMISED_LAG: std::time::Duration = std::time::Duration::from_secs(30);
    let (scratch, library) = crate::late_writes::build_pausing_clocks(true);
    let server = crate::serve::Server::start(scratch.path(), &[]);
    let relay = crate::gateways::Relay::to(&server.address).await;
    let mut command = crate::gateways::command(scratch.path(), &format!("--nodes {}", relay.endpoint));
    let (gateway, endpoint) = crate::gateways::spawn(command.env("LD_PRELOAD", library)).await;
    let signal = |signal| kill(nix::unistd::Pid::from_raw(gateway.id().unwrap() as i32), signal).unwrap();
    let is_stale = crate::open::ever(async |_| {
        relay.pass_answers(true);
        let mut watch = crate::open::insist(async || Watch::open(&endpoint, &[0]).await).await;
        _ = watch.message().await;
        relay.pass_answers(false);
        signal(Signal::SIGSTOP);
        crate::open::insist(async || write(&Client::new(&server.address), 1).await).await;
        let was_in_time = timeout(PROMISED_LAG, watch.0.message()).await.is_err();
        signal(Signal::SIGCONT);
        was_in_time && watch.message().await.is_ok_and(|changes| changes.is_empty())
    })
    .await;
    assert!(!is_stale, "known issue 4734: a heartbeat has vouched for a stale version");
}
