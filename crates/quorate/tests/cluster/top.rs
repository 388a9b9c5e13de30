//! Finding the cause of slow calls: `quorate top`, the ids of calls, and the log of slow ones.

use std::path::Path;

use futures_util::future::join_all;
use pb::key::path_element::IdType;
use quorate_api::admin::top::Top;
use quorate_lab::Region::{UsCentral, UsEast, UsWest};
use quorate_lab::{Fault, get};
use tonic::Code;

use crate::client::{Client, key, pb, upsert};
use crate::gateways;
use crate::open::{STRONG, all_of, connect, insist, three_regions};
use crate::rig::{Rig, eventually};

const HOSTILE: &str = "ada\n\t\u{1b}[2K\u{202e}";
const ESCAPED: &str = r"User/ada\n\t\u{1b}[2K\u{202e}";
const TRACEPARENT: &str = "00-00112233445566778899aabbccddeeff-0123456789abcdef-01";
const SLOW_VARIABLE: &str = "QUORATE_SLOW_CALL_MS";

fn hostile_key(rest: &[(&str, i64)]) -> pb::Key {
    let mut key = key(&[&[("User", 0)], rest].concat());
    key.path[0].id_type = Some(IdType::Name(HOSTILE.into()));
    key
}

fn top(rig: &Rig) -> Top {
    serde_json::from_str(&rig.command("top --json --via us-west")).unwrap()
}

/// An error's own words, and the id of its call.
pub fn split_id(error: &tonic::Status) -> (&str, &str) {
    error.message().strip_suffix(')').and_then(|it| it.rsplit_once(" (call ")).expect("it names its call")
}

fn line_with(log: &Path, words: &str) -> Option<String> {
    std::fs::read_to_string(log).unwrap().lines().find(|line| line.contains(words)).map(String::from)
}

/// Bug 6054.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_node_names_the_user_and_the_query_that_make_the_load_and_no_metric_does() {
    let rig = three_regions(|_| {}).await;
    let client = rig.client(UsEast);
    let messages = Vec::from_iter((1..=400).map(|id| upsert(hostile_key(&[("Message", id)]))));
    insist(async || client.commit(None, messages.clone()).await).await;
    let value = pb::Value {
        value_type: Some(pb::value::ValueType::KeyValue(hostile_key(&[]))),
        ..Default::default()
    };
    let property = Some(pb::PropertyReference { name: "__key__".into() });
    let ancestor = pb::PropertyFilter {
        property,
        op: pb::property_filter::Operator::HasAncestor.into(),
        value: Some(value),
    };
    let filter = Some(pb::Filter { filter_type: Some(pb::filter::FilterType::PropertyFilter(ancestor)) });
    let is_named = async || {
        // Each has a limit of its own, and they are all of one shape.
        join_all((401..450).map(|it| {
            client.query(None, pb::Query { filter: filter.clone(), limit: Some(it), ..all_of("Message") })
        }))
        .await;
        join_all((1..20).map(|tally| client.count(tally))).await;
        let Top { groups, shapes, projects, shards, .. } = top(&rig);
        let ([group, ..], [shape, ..], [project, ..], [shard, ..]) =
            (&groups[..], &shapes[..], &projects[..], &shards[..])
        else {
            return false;
        };
        [&group.name, &group.node, &shape.name, &project.name]
            == [ESCAPED, &rig.name(UsEast), "query of Message", "test"]
            && group
                .group
                .as_ref()
                .is_some_and(|it| it.project == "test" && it.shard.to_string() == shard.name)
            && group.reads > 0.0
    };
    eventually("the reader is first", is_named).await;
    eventually("the terminal shows it", async || {
        _ = client.commit(None, messages.clone()).await;
        let shown = rig.command("top");
        assert!(shown.is_ascii() && !shown.contains(['\u{1b}', '\t']), "{shown:?}");
        shown.contains(ESCAPED)
    })
    .await;
    let metrics = get(&rig.node(UsEast).endpoint, "/metrics").await.unwrap();
    assert!(!["User", "Message", "Tally", "\"test\""].iter().any(|name| metrics.contains(name)), "{metrics}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_an_admin_of_all_projects_is_shown_who_makes_the_load() {
    let rig = three_regions(|options| options.secure = true).await;
    for (name, rights) in
        ["--access write --project test", "--access admin --project test"].iter().enumerate()
    {
        let created = rig.command(&format!("token create t{name} {rights} --json"));
        let created: serde_json::Value = serde_json::from_str(&created).unwrap();
        let refused = rig.try_command(&format!("top --token {}", created["token"].as_str().unwrap()));
        let why = String::from_utf8(refused.stderr).unwrap();
        assert!(!refused.status.success() && refused.stdout.is_empty() && why.contains("admin"), "{why}");
    }
    eventually("the root token is shown all nodes", async || top(&rig).nodes.len() == 3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_id_in_an_error_and_the_traceparent_are_in_the_logs_of_the_gateway_and_its_node() {
    let all_are_slow = |node: &str| (node.to_owned(), SLOW_VARIABLE.into(), "0".into());
    let rig = three_regions(|options| {
        options.environment = ["us-east-1", "us-central-1", "us-west-1"].map(all_are_slow).into()
    })
    .await;
    let (log, port) = (rig.demo.dir().join("own-gateway.log"), rig.node(UsEast).endpoint.clone());
    let mut command = gateways::command(rig.demo.dir(), &format!("--nodes {port} --region us-east"));
    let _gateway =
        command.env(SLOW_VARIABLE, "0").stderr(std::fs::File::create(&log).unwrap()).spawn().unwrap();
    eventually("the gateway listens", async || line_with(&log, "address=").is_some()).await;
    let endpoint = line_with(&log, "address=").unwrap().split_once("address=").unwrap().1.to_owned();
    // Bug 6500.
    eventually("the gateway answers as the emulator does", async || get(&endpoint, "/").await.is_ok()).await;

    let entity = pb::Entity { key: Some(hostile_key(&[])), ..Default::default() };
    let update =
        pb::Mutation { operation: Some(pb::mutation::Operation::Update(entity)), ..Default::default() };
    let mut ids = Vec::new();
    // The log is a sample, and a line may be written after its call's answer.
    let is_in_both_logs = async || {
        let mut request = crate::open::outside_a_transaction(vec![update.clone()]);
        request.metadata_mut().insert("traceparent", TRACEPARENT.parse().unwrap());
        let error = connect(&endpoint).commit(request).await.unwrap_err();
        ids.extend((error.code() == Code::NotFound).then(|| split_id(&error).1.to_owned()));
        let lines = |id: &String| {
            Some([line_with(&log, id)?, rig.nodes.iter().find_map(|node| line_with(&node.log, id))?])
        };
        ids.iter().filter_map(lines).any(|[own, of_node]| {
            for line in [&own, &of_node] {
                assert!(line.contains(TRACEPARENT) && line.contains(r#"root="User/ada\\n"#), "{line}");
                assert!(line.is_ascii() && !line.contains(char::is_control), "{line:?}");
            }
            own.contains("consensus ") && own.contains("node=\"us-")
        })
    };
    eventually("a commit is logged with its wait for votes", is_in_both_logs).await;

    let direct = rig.client(UsEast).lookup(STRONG, vec![pb::Key::default()]).await.unwrap_err();
    assert_eq!(split_id(&direct).1.len(), 16);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_hangs_and_a_starved_gateway_are_named() {
    let rig = three_regions(|options| options.gateways = true).await;
    let gateway = rig.demo.gateways().await.unwrap().remove(UsWest.index());
    let (client, port) =
        (Client::new(&gateway.endpoint), gateway.endpoint.rsplit(':').next().unwrap().to_owned());
    insist(async || client.mark(1, 1).await).await;
    eventually("the gateway is found", async || {
        rig.inject(Fault::Pause { node: gateway.name() }).await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        rig.inject(Fault::Resume { node: gateway.name() }).await;
        _ = client.count(1).await;
        top(&rig)
            .findings
            .iter()
            .any(|it| it.starts_with("The gateway ") && it.contains(&format!(":{port} is starved")))
    })
    .await;
    rig.inject(Fault::Stall { node: rig.name(UsCentral) }).await;
    eventually("the disk is found", async || {
        _ = client.mark(1, 2).await;
        top(&rig).findings.iter().any(|it| it.starts_with("The disk of us-central-1 is slow"))
    })
    .await;
    rig.inject(Fault::Resume { node: rig.name(UsCentral) }).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dark_region_stands_out() {
    let rig = Rig::with_few_shards().await;
    rig.inject(quorate_lab::Fault::Dark { region: quorate_lab::Region::EuEast }).await;
    let shown = rig.command("top --via us-west");
    assert!(shown.contains("No answer has come from") && !shown.contains("Nothing stands out"), "{shown}");
}
