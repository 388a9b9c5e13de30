//! Any three regions are enough, two are not, and no crash loses an acknowledged write.

use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use prost::Message;
use quorate_lab::Region::{EuEast, EuWest, UsCentral, UsEast, UsWest};
use quorate_lab::{Fault, Region};
use tokio::task::JoinSet;
use tonic::codegen::http;
use tonic::{Code, Status};

use crate::client::pb::read_options::ReadConsistency;
use crate::client::{Client, key, pb, put_noise};
use crate::load::Load;
use crate::rig::{Rig, eventually};

/// A tally that the load leaves alone.
const QUIET: i64 = 1000;

/// A write without a transaction is told to come again only if it certainly has not applied.
fn assert_refused(refusal: &Status) {
    let is_harmless = refusal.message().contains("This call did nothing");
    assert_eq!(
        refusal.code(),
        if is_harmless { Code::Unavailable } else { Code::DeadlineExceeded },
        "{refusal}"
    );
}

fn killed(rig: &Rig, region: Region) -> Fault {
    Fault::Kill { node: rig.name(region) }
}

fn dark(_: &Rig, region: Region) -> Fault {
    Fault::Dark { region }
}

async fn three_carry_on(fault: fn(&Rig, Region) -> Fault) {
    let rig = Rig::start().await;
    let mut load = Load::start(&rig).await;
    for first in Region::ALL {
        for second in Region::ALL.into_iter().filter(|&second| second > first) {
            rig.inject(fault(&rig, first)).await;
            rig.inject(fault(&rig, second)).await;
            let rest: Vec<_> = Region::ALL.into_iter().filter(|it| ![first, second].contains(it)).collect();
            load.progress_in(&rest).await;
            load.audit(&rig, &rest).await;
            rig.mend().await;
        }
    }
    load.finish(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_two_regions_may_be_killed() {
    three_carry_on(killed).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_two_regions_may_go_dark() {
    three_carry_on(dark).await;
}

async fn two_refuse(fault: fn(&Rig, Region) -> Fault) {
    let rig = Rig::start().await;
    let load = Load::start(&rig).await;
    rig.client(UsEast).mark(QUIET, 1).await.unwrap();
    let snapshot =
        async |region| rig.client(region).count_as(ReadConsistency::Eventual, QUIET).await.unwrap();
    eventually("eu-east has the write", async || snapshot(EuEast).await == 1).await;
    for region in [UsCentral, UsWest, EuWest] {
        rig.inject(fault(&rig, region)).await;
    }
    let refuses = async |region: Region| {
        let (client, began) = (rig.client(region), Instant::now());
        assert_refused(&client.mark(QUIET + 1, 1).await.unwrap_err());
        println!("{region} refused a write after {:?}", began.elapsed());
        // By now any lease has run out. Until then, a current read was rightly answered.
        let began = Instant::now();
        assert_eq!(client.count(QUIET).await.unwrap_err().code(), Code::Unavailable);
        println!("{region} refused a current read after {:?}", began.elapsed());
        assert_eq!(snapshot(region).await, 1);
    };
    tokio::join!(refuses(UsEast), refuses(EuEast));
    rig.mend().await;
    load.finish(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_three_killed_only_snapshot_reads_are_answered() {
    two_refuse(killed).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_three_dark_only_snapshot_reads_are_answered() {
    two_refuse(dark).await;
}

/// More than a node reads or routes at a time. Those that waited for room took up to eight seconds to fail.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_three_dark_large_commits_do_not_wait_for_room() {
    let rig = Rig::start().await;
    let client = rig.client(UsEast);
    client.mark(QUIET, 1).await.unwrap();
    for region in [UsCentral, UsWest, EuWest] {
        rig.inject(dark(&rig, region)).await;
    }
    assert_refused(&client.mark(QUIET, 2).await.unwrap_err());
    let mut commits = JoinSet::new();
    for group in 1..=40 {
        let (client, put, began) = (client.clone(), put_noise(group, 1, 1_000_000), Instant::now());
        commits.spawn(async move { (client.commit(None, vec![put]).await.unwrap_err(), began.elapsed()) });
    }
    let refusals = commits.join_all().await;
    println!("the last was refused after {:?}", refusals.iter().map(|(_, took)| took).max());
    for (refusal, _) in refusals {
        let says_why = ["regions answered", "no majority"].iter().any(|why| refusal.message().contains(why));
        assert!(says_why, "{refusal}");
        assert_refused(&refusal);
    }
}

/// The clients of the first commits have gone, but those commits still hold their replica's room.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_three_dark_a_large_commit_that_finds_no_room_is_told_that_there_is_no_majority() {
    let rig = Rig::start().await;
    let client = rig.client(UsEast);
    client.mark(QUIET, 1).await.unwrap();
    for region in [UsCentral, UsWest, EuWest] {
        rig.inject(dark(&rig, region)).await;
    }
    assert_refused(&client.mark(QUIET, 2).await.unwrap_err());
    let commit = |group| {
        let (client, put) = (client.clone(), put_noise(group, 1, 1_000_000));
        async move { client.commit(None, vec![put]).await.unwrap_err() }
    };
    let mut abandoned = JoinSet::from_iter((1..=16).map(commit));
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    abandoned.shutdown().await;
    for refusal in JoinSet::from_iter((17..=20).map(commit)).join_all().await {
        let says_why = ["regions answered", "no majority"].iter().any(|why| refusal.message().contains(why));
        assert!(says_why, "{refusal}");
        assert_refused(&refusal);
    }
}

/// Commits with a deadline that only the node keeps, as when the node itself has cut a commit's time short.
async fn refusal_of_a_commit_within(endpoint: &str, timeout: &str) -> Status {
    let socket = tokio::net::TcpStream::connect(endpoint).await.unwrap();
    let (mut client, connection) = h2::client::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    let head = http::Request::post(format!("http://{endpoint}/google.datastore.v1.Datastore/Commit"))
        .header("content-type", "application/grpc")
        .header("grpc-timeout", timeout);
    let (answer, mut body) = client.send_request(head.body(()).unwrap(), false).unwrap();
    let (mode, mutations) = (pb::commit_request::Mode::NonTransactional.into(), vec![put_noise(1, 1, 1)]);
    let commit = pb::CommitRequest { project_id: "test".into(), mode, mutations, ..Default::default() };
    let length = (commit.encoded_len() as u32).to_be_bytes();
    body.send_data([&[0], &length[..], &commit.encode_to_vec()].concat().into(), true).unwrap();
    Status::from_header_map(answer.await.unwrap().headers()).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_three_dark_a_commit_that_has_little_time_is_told_that_there_is_no_majority() {
    let rig = Rig::start().await;
    rig.client(UsEast).mark(QUIET, 1).await.unwrap();
    for region in [UsCentral, UsWest, EuWest] {
        rig.inject(dark(&rig, region)).await;
    }
    eventually("the node knows that it is cut off", async || {
        let answer = quorate_lab::get(&rig.node(UsEast).endpoint, "/readyz").await;
        answer.is_err_and(|why| why.to_string().contains("majority"))
    })
    .await;
    let refusal = refusal_of_a_commit_within(&rig.node(UsEast).endpoint, "4S").await;
    assert!(refusal.message().contains("regions answered"), "{refusal}");
    assert_refused(&refusal);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killing_every_node_loses_nothing() {
    let rig = Rig::start().await;
    let mut load = Load::start(&rig).await;
    for _ in 0..3 {
        let kill = |region| rig.inject(killed(&rig, region));
        tokio::join!(kill(UsEast), kill(UsCentral), kill(UsWest), kill(EuWest), kill(EuEast));
        rig.mend().await;
        load.progress_in(&Region::ALL).await;
    }
    load.finish(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_regions_may_be_wiped_and_then_two_others() {
    let rig = Rig::start().await;
    let mut load = Load::start(&rig).await;
    for pair in [[UsEast, UsCentral], [UsWest, EuWest]] {
        for region in pair {
            rig.inject(Fault::Wipe { node: rig.name(region) }).await;
            assert_eq!(rig.node(region).data.read_dir().unwrap().count(), 0);
        }
        rig.mend().await;
        load.progress_in(&Region::ALL).await;
    }
    load.finish(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stalled_disk_does_not_count_towards_a_majority() {
    let rig = Rig::start().await;
    let mut load = Load::start(&rig).await;
    rig.inject(Fault::Stall { node: rig.name(UsCentral) }).await;
    load.progress_in(&[UsEast, UsWest, EuWest, EuEast]).await;
    rig.inject(Fault::Dark { region: EuWest }).await;
    rig.inject(Fault::Dark { region: EuEast }).await;
    assert_refused(&rig.client(UsEast).mark(QUIET, 1).await.unwrap_err());
    quorate_lab::get(&rig.node(UsCentral).endpoint, "/livez").await.unwrap();
    rig.inject(Fault::Resume { node: rig.name(UsCentral) }).await;
    load.progress_in(&[UsEast, UsCentral, UsWest]).await;
    rig.mend().await;
    load.finish(&rig).await;
}

/// With two regions dark every vote is needed, and with no load this vote is the first to be stalled.
#[tokio::test]
async fn a_vote_waits_for_its_sync() {
    let rig = Rig::start().await;
    rig.inject(Fault::Dark { region: EuWest }).await;
    rig.inject(Fault::Dark { region: EuEast }).await;
    rig.client(UsEast).mark(QUIET, 1).await.unwrap();
    rig.inject(Fault::Stall { node: rig.name(UsCentral) }).await;
    assert_refused(&rig.client(UsEast).mark(QUIET, 2).await.unwrap_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copies_that_overtake_a_lossy_stream_change_no_answer() {
    let rig = Rig::start_with(|options| options.settings.push("stream_copies=always".into())).await;
    let mut load = Load::start(&rig).await;
    rig.inject(Fault::Loss { percent: 3.0 }).await;
    for region in [UsEast, EuEast] {
        load.progress_in(&Region::ALL).await;
        rig.inject(killed(&rig, region)).await;
        rig.inject(Fault::Start { node: rig.name(region) }).await;
    }
    load.progress_in(&Region::ALL).await;
    load.finish(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_at_a_node_that_is_starting_ends_in_its_time() {
    let rig = Rig::start().await;
    rig.inject(Fault::Kill { node: rig.name(UsEast) }).await;
    rig.inject(Fault::Dark { region: UsEast }).await;
    let began = Instant::now();
    rig.inject(Fault::Start { node: rig.name(UsEast) }).await;
    assert!(rig.client(UsEast).count(1).await.is_err());
    // A read has 4.5 s, and the rest is for the process to start.
    assert!(began.elapsed().as_millis() < 5500, "the read took {:?}", began.elapsed());
}

/// A node that holds no copy passes a snapshot read on to another region, since its neighbour is down. The region then goes
/// dark, and the neighbour comes back without the write that has been read. Returns the client of the first node.
/// It has since shown so many thousand other groups.
async fn with_a_region_behind_what_it_has_shown(thousands: i64) -> (Rig, Client) {
    let (rig, holder) = (Rig::with_two_nodes_a_region(&[]).await, || "eu-west-1".to_owned());
    rig.cluster("drain eu-west-2");
    let nodes = rig.demo.nodes().await.unwrap();
    let client_of = |name| Client::new(&nodes.iter().find(|node| node.name == name).unwrap().endpoint);
    let (client, neighbour) = (client_of("eu-west-2"), client_of("eu-west-1"));
    rig.inject(Fault::Kill { node: holder() }).await;
    let mut marks = 0;
    eventually("a mark is written", async || {
        marks += 1;
        rig.client(UsEast).mark(QUIET, marks).await.is_ok()
    })
    .await;
    eventually("another region answers", async || read_snapshot(&client, QUIET).await > Some(0)).await;
    let show_others = async |part: i64| {
        let keys = Vec::from_iter((1..=250).map(|it| key(&[("Other", 250 * part + it)])));
        let how = pb::read_options::ConsistencyType::ReadConsistency(ReadConsistency::Eventual.into());
        eventually("other groups are shown", async || client.lookup(how.clone(), keys.clone()).await.is_ok())
            .await
    };
    stream::iter(0..4 * thousands).for_each_concurrent(8, show_others).await;
    rig.inject(Fault::Dark { region: EuWest }).await;
    rig.inject(Fault::Start { node: holder() }).await;
    eventually("the neighbour shows its copy", async || read_snapshot(&neighbour, QUIET).await == Some(0))
        .await;
    if thousands == 0 {
        eventually("other groups are read", async || read_snapshot(&client, QUIET + 1).await == Some(0))
            .await;
    }
    (rig, client)
}

async fn read_snapshot(client: &Client, tally: i64) -> Option<i64> {
    client.count_as(ReadConsistency::Eventual, tally).await.ok()
}

/// Bug 827.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn snapshot_reads_at_one_address_do_not_go_backwards() {
    assert_no_step_back(0).await;
}

/// Bug 827.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn snapshot_reads_do_not_go_backwards_when_their_floor_has_been_forgotten() {
    assert_no_step_back(201).await;
}

async fn assert_no_step_back(thousands: i64) {
    let (rig, client) = with_a_region_behind_what_it_has_shown(thousands).await;
    let is_answered = async || {
        let count = read_snapshot(&client, QUIET).await;
        assert_ne!(count, Some(0), "a snapshot read has gone backwards");
        count.is_some()
    };
    is_answered().await;
    rig.inject(Fault::Heal).await;
    eventually("it is answered again", is_answered).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 987:")]
async fn known_issue_987_a_cut_off_node_refuses_a_group_that_it_has_shown_from_elsewhere() {
    let (rig, client) = with_a_region_behind_what_it_has_shown(0).await;
    let count = read_snapshot(&client, QUIET).await;
    drop(rig);
    assert!(count.is_some(), "known issue 987: a snapshot read is refused");
}

/// Bug 2321.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_query_without_an_ancestor_does_not_go_backwards() {
    let rig = Rig::with_two_nodes_a_region(&[]).await;
    let client = Client::new(&rig.nodes.iter().find(|node| node.name == "eu-west-2").unwrap().endpoint);
    let how = || pb::read_options::ConsistencyType::ReadConsistency(ReadConsistency::Eventual.into());
    rig.inject(Fault::Kill { node: rig.name(EuWest) }).await;
    for tally in 1..=20 {
        let write = || vec![crate::spanning::set("Tally", tally, 1)];
        eventually("it is written", async || rig.client(UsEast).commit(None, write()).await.is_ok()).await;
    }
    let shown = async || crate::spanning::sum(&client, how(), "Tally", 1..=20).await.ok();
    eventually("all are shown", async || shown().await == Some(20)).await;
    rig.inject(Fault::Dark { region: EuWest }).await;
    rig.inject(Fault::Start { node: rig.name(EuWest) }).await;
    let kind = vec![pb::KindExpression { name: "Tally".into() }];
    let query = pb::Query { kind, ..Default::default() };
    let count = async |client: &Client| {
        client.query(Some(how()), query.clone()).await.ok().map(|it| it.entity_results.len())
    };
    let neighbour = rig.client(EuWest);
    let lacks = async |tally| crate::spanning::sum(&neighbour, how(), "Tally", [tally]).await.ok() == Some(0);
    eventually("the neighbour shows its copies", async || {
        futures_util::future::join_all((1..=20).map(lacks)).await.contains(&true)
    })
    .await;
    assert!(count(&client).await.is_none_or(|it| it == 20), "a snapshot read has gone backwards");
    rig.inject(Fault::Heal).await;
    eventually("it is answered again", async || {
        count(&client).await.inspect(|&it| assert_eq!(it, 20)).is_some()
    })
    .await;
}

/// Bug 5400. Without the fix, its ten seconds begin only when the node runs again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_time_of_a_commit_without_an_id_includes_its_wait_for_the_node() {
    let rig = Rig::start_with(|it| (it.regions, it.shards) = (Some(3), Some(16))).await;
    let (client, node) = (rig.client(UsEast), || rig.name(UsEast));
    client.mark(QUIET, 1).await.unwrap();
    rig.inject(Fault::Pause { node: node() }).await;
    rig.inject(dark(&rig, UsEast)).await;
    let (began, pause) = (Instant::now(), Duration::from_millis(3500));
    let resume = async {
        tokio::time::sleep(pause).await;
        rig.inject(Fault::Resume { node: node() }).await;
    };
    let refusal = tokio::join!(client.commit(None, vec![put_noise(1, 1, 10)]), resume).0.unwrap_err();
    println!("after {:?}: {refusal}", began.elapsed());
    assert_refused(&refusal);
    assert!(began.elapsed() < Duration::from_secs(10) + pause - Duration::from_millis(500));
}

/// Bug 4701. Without the fix, every write waits for 2 s, and every read for 4.5 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_reboots_in_a_dark_region_comes_to_refuse_at_once() {
    let rig = Rig::start_with(|it| (it.regions, it.shards) = (Some(3), Some(16))).await;
    let (client, node) = (rig.client(UsEast), || rig.name(UsEast));
    client.mark(QUIET, 1).await.unwrap();
    for fault in [dark(&rig, UsEast), Fault::PowerOff { node: node() }, Fault::Start { node: node() }] {
        rig.inject(fault).await;
    }
    rig.await_start(UsEast).await;
    let client = rig.client(UsEast);
    for writes in [true, false] {
        let is_refused_at_once = async || {
            let began = Instant::now();
            let refusal = match writes {
                true => client.commit(None, vec![put_noise(1, 1, 10)]).await.unwrap_err(),
                false => client.count(QUIET).await.unwrap_err(),
            };
            refusal.code() == Code::Unavailable && began.elapsed().as_secs() < 1
        };
        eventually(if writes { "a write is refused at once" } else { "a read is too" }, is_refused_at_once)
            .await;
    }
    rig.mend().await;
    assert_eq!(client.mark(QUIET, 2).await.unwrap(), 2);
}
