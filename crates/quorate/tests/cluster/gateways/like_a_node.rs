//! Promises that a gateway keeps as a node does, although its calls reach several nodes, or none.

use pb::read_options::ConsistencyType;
use pb::read_options::ReadConsistency::Eventual;
use quorate_lab::Region::{UsCentral, UsEast, UsWest};

use super::*;
use crate::open::{all_of, connect, insist, outside_a_transaction, three_regions};
use crate::recovery::to_nodes;
use crate::spanning::set;

/// Bug 3056.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn snapshot_reads_through_one_gateway_never_go_backwards() {
    let rig = three_regions(|_| {}).await;
    let flags =
        format!("--nodes {},{} --region us-east", rig.node(UsEast).endpoint, rig.node(UsWest).endpoint);
    let (_gateway, endpoint) = start_ready(rig.demo.dir(), &flags).await;
    let (gateway, writer) = (Client::new(&endpoint), rig.client(UsEast));
    let show = async |reader: &Client, tally, count| {
        insist(async || writer.commit(None, vec![set("Tally", tally, count)]).await).await;
        let is_shown = async || reader.count_as(Eventual, tally).await.is_ok_and(|it| it == count);
        eventually("the count is shown", is_shown).await;
    };
    for tally in [1, 2] {
        show(&rig.client(UsWest), tally, 1).await;
    }
    rig.inject(Fault::Dark { region: UsWest }).await;
    show(&gateway, 1, 2).await;
    to_nodes(&rig, &[UsEast, UsCentral], |node| Fault::Kill { node }).await;
    assert_eq!(
        insist(async || gateway.count_as(Eventual, 2).await).await,
        1,
        "no other node has shown this group"
    );

    let eventual = || ConsistencyType::ReadConsistency(Eventual.into());
    let both = [1, 2].map(|tally| key(&[("Tally", tally)])).into();
    let (one, several, all) = tokio::join!(
        gateway.count_as(Eventual, 1),
        gateway.lookup(eventual(), both),
        gateway.query(Some(eventual()), all_of("Tally"))
    );
    let codes = [one.err(), several.err(), all.err()].map(|it| it.map(|it| it.code()));
    assert_eq!(codes, [Some(Code::Unavailable); 3], "the only node that is left has an older count");
    rig.mend().await;
    assert_eq!(insist(async || gateway.count_as(Eventual, 1).await).await, 2);
}

/// Bug 5702. By its own clock, the node that wakes was level a moment ago.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_do_they_at_a_node_that_was_paused_with_its_clocks() {
    let (_scratch, library) = crate::late_writes::build_pausing_clocks(true);
    let preload = (format!("{UsEast}-1"), "LD_PRELOAD".into(), library.into());
    let rig = three_regions(|options| options.environment = vec![preload]).await;
    let flags =
        format!("--nodes {},{} --region us-east", rig.node(UsEast).endpoint, rig.node(UsWest).endpoint);
    let (_gateway, endpoint) = start_ready(rig.demo.dir(), &flags).await;
    let (gateway, writer) = (Client::new(&endpoint), rig.client(UsWest));
    let show = async |count| {
        insist(async || writer.commit(None, vec![set("Tally", 1, count)]).await).await;
        let is_shown = async || gateway.count_as(Eventual, 1).await.is_ok_and(|it| it == count);
        eventually("the count is shown", is_shown).await;
    };
    show(1).await;
    rig.inject(Fault::Pause { node: rig.name(UsEast) }).await;
    rig.inject(Fault::Dark { region: UsEast }).await;
    show(2).await;
    to_nodes(&rig, &[UsWest, UsCentral], |node| Fault::Kill { node }).await;
    tokio::time::sleep(std::time::Duration::from_secs(8)).await;
    rig.inject(Fault::Resume { node: rig.name(UsEast) }).await;
    let read_after = async |millis| {
        tokio::time::sleep(std::time::Duration::from_millis(millis)).await;
        gateway.count_as(Eventual, 1).await.ok()
    };
    let counts = futures_util::future::join_all((0..30).map(|round| read_after(100 * round))).await;
    assert!(!counts.contains(&Some(1)), "{counts:?}");
    rig.mend().await;
    assert_eq!(insist(async || gateway.count_as(Eventual, 1).await).await, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 5231:")]
async fn known_issue_5231_a_gateway_shows_an_unchanged_group_again_when_its_node_and_the_majority_are_lost() {
    let rig = three_regions(|_| {}).await;
    let flags =
        format!("--nodes {},{} --region us-east", rig.node(UsEast).endpoint, rig.node(UsWest).endpoint);
    let (child, endpoint) = start_ready(rig.demo.dir(), &flags).await;
    let (gateway, east, west) = (Client::new(&endpoint), rig.client(UsEast), rig.client(UsWest));
    for tally in [1, 2] {
        insist(async || east.commit(None, vec![set("Tally", tally, 1)]).await).await;
        let is_shown = async || west.count_as(Eventual, tally).await.is_ok_and(|it| it == 1);
        eventually("the count is shown", is_shown).await;
    }
    rig.inject(Fault::Dark { region: UsWest }).await;
    // A write that the dark region lacks shows that the gateway is using another.
    insist(async || east.commit(None, vec![set("Tally", 3, 1)]).await).await;
    eventually("the gateway shows it", async || gateway.count_as(Eventual, 3).await.is_ok_and(|it| it == 1))
        .await;
    assert_eq!(insist(async || gateway.count_as(Eventual, 1).await).await, 1);
    to_nodes(&rig, &[UsEast, UsCentral], |node| Fault::Kill { node }).await;
    assert_eq!(insist(async || gateway.count_as(Eventual, 2).await).await, 1);
    assert_eq!(insist(async || west.count_as(Eventual, 1).await).await, 1);
    let again = gateway.count_as(Eventual, 1).await;
    drop((child, rig));
    again.expect("known issue 5231: it is refused");
}

/// Bug 5314.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transaction_that_has_read_commits_while_the_only_majority_is_slow() {
    let rig = three_regions(|options| options.gateways = true).await;
    let endpoint = rig.demo.gateways().await.unwrap().remove(UsEast.index()).endpoint;
    let gateway = Client::new(&endpoint);
    insist(async || gateway.count(1).await).await;
    rig.inject(Fault::Dark { region: UsWest }).await;
    rig.inject(Fault::Slow { region: UsCentral, ms: 500 }).await;
    eventually("its nodes call themselves cut off", async || {
        quorate_lab::get(&endpoint, "/readyz")
            .await
            .is_err_and(|why| format!("{why:#}").contains("no majority"))
    })
    .await;
    insist(async || {
        let transaction = gateway.begin().await?;
        gateway.lookup(ConsistencyType::Transaction(transaction.clone()), vec![key(&[("Tally", 1)])]).await?;
        gateway.commit(Some(transaction), vec![set("Tally", 1, 1)]).await
    })
    .await;
}

/// Bug 4880.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn narrow_and_wide_snapshot_reads_of_the_same_replicas_go_on_without_a_majority() {
    let rig = three_regions(|options| options.nodes_per_region = Some(2)).await;
    let flags = format!("--nodes {} --region us-east", rig.node(UsEast).endpoint);
    let (_gateway, endpoint) = start_ready(rig.demo.dir(), &flags).await;
    let (gateway, node, tallies) = (Client::new(&endpoint), rig.client(UsEast), || 1..=12);
    for tally in tallies() {
        insist(async || gateway.commit(None, vec![set("Tally", tally, 1)]).await).await;
    }
    let eventual = || ConsistencyType::ReadConsistency(Eventual.into());
    let keys = || Vec::from_iter(tallies().map(|tally| key(&[("Tally", tally)])));
    insist(async || node.query(None, all_of("Tally")).await).await;
    for region in [UsWest, UsCentral] {
        rig.inject(Fault::Dark { region }).await;
    }
    for _ in 0..2 {
        for tally in tallies() {
            assert_eq!(insist(async || gateway.count_as(Eventual, tally).await).await, 1);
        }
        insist(async || gateway.lookup(eventual(), keys()).await).await;
        insist(async || gateway.query(Some(eventual()), all_of("Tally")).await).await;
    }
}

/// Bug 3107.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_refuses_an_empty_transaction_in_another_project() {
    let rig = three_regions(|options| options.secure = true).await;
    let created = rig.command("token create app --access write --project other --json");
    let created: serde_json::Value = serde_json::from_str(&created).unwrap();
    let (node, token) = (&rig.node(UsEast).endpoint, created["token"].as_str().unwrap());
    let flags = format!("--nodes {node} --ca certs/ca.pem --token {token}");
    let (_gateway, endpoint) = start_ready(rig.demo.dir(), &flags).await;
    let client = Client::new(&endpoint);
    let is_denied = async || client.count(1).await.unwrap_err().code() == Code::PermissionDenied;
    eventually("a read is denied", is_denied).await;
    let outcome = async { client.commit(Some(client.begin().await?), Vec::new()).await }.await;
    drop(rig);
    assert_eq!(outcome.expect_err("it has committed").code(), Code::PermissionDenied);
}

/// Bug 4762.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_call_is_refused_for_a_token_that_was_replaced_before_it_was_revoked() {
    let rig = three_regions(|options| options.secure = true).await;
    let install = |name| {
        let created = rig.command(&format!("token create app{name} --access write --project test --json"));
        let token = serde_json::from_str::<serde_json::Value>(&created).unwrap()["token"]
            .as_str()
            .unwrap()
            .to_owned();
        std::fs::write(rig.demo.dir().join("app.token"), &token).unwrap();
        token
    };
    let mut token = install(0);
    let flags = format!("--nodes {} --ca certs/ca.pem --token-file app.token", rig.node(UsEast).endpoint);
    let (_gateway, endpoint) = start_ready(rig.demo.dir(), &flags).await;
    let reading = tokio::spawn(async move {
        let client = Client::new(&endpoint);
        while !client.count(1).await.is_err_and(|it| it.code() == Code::Unauthenticated) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    });
    for name in 1..=3 {
        let old = std::mem::replace(&mut token, install(name));
        rig.command(&format!("token revoke {old}"));
    }
    assert!(!reading.is_finished(), "a call was refused");
}

/// Bugs 3064 and 3124. A fixed share used to hold such a project back after about 2,700 groups.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateways_wide_commits_and_a_quiet_neighbour_are_both_served_without_a_share() {
    let rig = three_regions(|_| {}).await;
    let flags = format!("--nodes {} --region us-east", rig.node(UsEast).endpoint);
    let (_gateway, endpoint) = start_ready(rig.demo.dir(), &flags).await;
    let commit = async |project: &str, groups, count| {
        let mut request =
            outside_a_transaction(Vec::from_iter((1..=groups).map(|it| set("Tally", it, count))));
        request.get_mut().project_id = project.into();
        let answer = connect(&endpoint).commit(request).await;
        let why = answer.as_ref().err().map_or("", |it| it.message());
        assert!(!why.contains("bulk_write") && !why.contains("/quota"), "{why}");
        answer
    };
    for count in 1..=4 {
        let wide = [(); 4].map(|()| insist(async || commit("test", 510, count).await));
        tokio::join!(futures_util::future::join_all(wide), insist(async || commit("other", 1, count).await));
    }
    assert_eq!(insist(async || Client::new(&endpoint).count(510).await).await, 4);
}

/// Bug 3504.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateways_watch_has_heartbeats_while_its_node_is_silent() {
    let (rig, no_way) = (three_regions(|_| {}).await, closed_port());
    let relay = Relay::to(&rig.node(UsEast).endpoint).await;
    let flags =
        format!("--nodes {} --region us-east --wan-proxy {}", relay.endpoint, no_way.local_addr().unwrap());
    let (_gateway, endpoint) = start_ready(rig.demo.dir(), &flags).await;
    let body = r#"{"groups":[{"key":{"path":[{"kind":"Tally","id":"1"}]}}]}"#;
    let head = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
    let mut socket = tokio::net::TcpStream::connect(&endpoint).await.unwrap();
    socket
        .write_all(format!("POST /v1/projects/test:watch HTTP/1.0\r\n{head}\r\n\r\n{body}").as_bytes())
        .await
        .unwrap();
    let mut lines = BufReader::new(socket).lines();
    let mut next_line = async || {
        tokio::time::timeout(PATIENCE, lines.next_line()).await.expect("it is silent").unwrap().unwrap()
    };
    while !next_line().await.contains("changes") {}
    relay.pass_answers(false);
    assert_eq!(next_line().await, r#"{"changes":[]}"#);
}
