//! What such queries may take of a node, and that other projects' data costs them nothing.

use std::time::Duration;

use quorate_lab::NodeInfo;

use super::*;
use crate::client::{self, Client};

/// A cluster, with clients of two projects at its first node.
async fn start() -> (Rig, Mail, Client) {
    let rig = Rig::start_with(|options| (options.regions, options.shards) = (Some(3), Some(12))).await;
    let endpoint = rig.nodes[0].endpoint.clone();
    (rig, Mail::at(&endpoint), Client::new(&endpoint))
}

/// The most memory that a node has had.
fn peak_mib(node: &NodeInfo) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", node.pid.unwrap())).unwrap();
    let mut words = status.split_whitespace().skip_while(|&word| word != "VmHWM:");
    words.nth(1).unwrap().parse::<usize>().unwrap() >> 10
}

/// The processor time that a node has used, in hundredths of a second. Waiting for a busy core adds nothing to it.
fn processor_ticks(node: &NodeInfo) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/stat", node.pid.unwrap())).unwrap();
    status.rsplit(") ").next().unwrap().split(' ').nth(11).unwrap().parse().unwrap()
}

/// Writes so many hundred root entities of the kind `Order`.
async fn write_orders(project: &Client, hundreds: i64) {
    for hundred in 0..hundreds {
        let write = async |id| {
            let order = client::upsert(client::key(&[("Order", 100 * hundred + id)]));
            eventually("an order is written", async || {
                project.commit(None, vec![order.clone()]).await.is_ok()
            })
            .await
        };
        join_all((1..=100).map(write)).await;
    }
}

/// Bug 3750. Each case needs an index of 40 MB.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_indexes_of_one_query_stay_within_the_limit_for_all() {
    let (rig, mail, _) = start().await;
    let flags = Vec::from_iter((0..30).map(|number| format!("flag{number}")));
    let long = array((0..150).map(|number| text(&format!("{number:01400}"))));
    let properties = Vec::from_iter(flags.iter().map(|flag| (&flag[..], int(1))).chain([("a", long)]));
    for first in (1..=180).step_by(20) {
        mail.write((first..first + 20).map(|id| upsert(&format!("Doc/{id}"), &properties))).await;
    }
    let cases = flags.iter().map(|flag| filter(flag, Op::Equal, int(1))).collect();
    let any = all("Doc", vec![build::join(pb::composite_filter::Operator::Or, cases)], &["a"]);
    let before = peak_mib(&rig.nodes[0]);
    assert_eq!(mail.keys(&pb::Query { limit: Some(2), ..any }).await, ["Doc/1", "Doc/2"]);
    let grown = peak_mib(&rig.nodes[0]) - before;
    println!("the node has grown by {grown} MiB");
    assert!(grown < 600);
}

/// Bug 3751. The dotted names of the one entity have 540 MB.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_of_properties_stops_within_an_entity_whose_names_do_not_fit() {
    let (rig, mail, _) = start().await;
    let (leaves, long) = (Vec::from_iter((0..19_000).map(|leaf| leaf.to_string())), "x".repeat(1500));
    let innermost = embedded(&Vec::from_iter(leaves.iter().map(|leaf| (&leaf[..], int(1)))));
    let nested = (0..18).fold(innermost, |inner, _| embedded(&[(&long, inner)]));
    mail.write([upsert("Doc/1", &[(&long, nested)])]).await;
    let before = peak_mib(&rig.nodes[0]);
    let refusal = mail.results(&all("__property__", Vec::new(), &[])).await.unwrap_err();
    assert_eq!(refusal.code(), Code::InvalidArgument, "{refusal}");
    let grown = peak_mib(&rig.nodes[0]) - before;
    println!("the node has grown by {grown} MiB");
    assert!(grown < 250);
}

/// Bug 3752.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_indexes_take_no_note_of_other_namespaces_writes() {
    let (rig, mail, neighbour) = start().await;
    let eventual = pb::read_options::ConsistencyType::ReadConsistency(
        pb::read_options::ReadConsistency::Eventual.into(),
    );
    let mail = Mail(mail.0, Some(pb::ReadOptions { consistency_type: Some(eventual) }));
    for customer in 0..500 {
        let partition_id =
            Some(pb::PartitionId { namespace_id: format!("c{customer}"), ..Default::default() });
        let request = pb::RunQueryRequest { partition_id, ..Default::default() };
        mail.ask(&all("Order", Vec::new(), &[]), request).await.unwrap();
    }
    let before = peak_mib(&rig.nodes[0]);
    write_orders(&neighbour, 150).await;
    let grown = peak_mib(&rig.nodes[0]) - before;
    println!("the node has grown by {grown} MiB");
    assert!(grown < 250);
}

/// Bug 3755. The writes are the project's own, so every snapshot would have to keep their earlier states.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queries_that_wait_for_their_turn_hold_no_snapshots() {
    let (rig, _, project) = start().await;
    write_orders(&project, 50).await;
    let before = peak_mib(&rig.nodes[0]);
    let readers = Vec::from_iter((0..20).map(|_| Client::new(&rig.nodes[0].endpoint)));
    let asking = readers.iter().cycle().take(2000).map(|it| it.query(None, all("__kind__", Vec::new(), &[])));
    let writing = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        write_orders(&project, 20).await
    };
    tokio::select! { _ = join_all(asking) => {}, () = writing => {} }
    let grown = peak_mib(&rig.nodes[0]) - before;
    println!("the node has grown by {grown} MiB");
    assert!(grown < 250);
}

/// Bug 3757. The neighbour's earlier state is too large to be made again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_of_the_past_shows_its_own_emptied_group_and_passes_over_a_neighbours() {
    let (_rig, mail, neighbour) = start().await;
    let body = pb::Entity { properties: [("body".into(), filler(1_000_000))].into(), ..Default::default() };
    let parts = Vec::from_iter((1..=80).map(|part| client::key(&[("Job", 1), ("Part", part)])));
    for part in &parts {
        neighbour
            .commit(None, vec![client::write(pb::Entity { key: Some(part.clone()), ..body.clone() })])
            .await
            .unwrap();
    }
    let time = mail.write([upsert("Note/1", &[]), upsert("Note/2", &[])]).await;
    let deletions = parts.into_iter().map(|part| build::mutation(pb::mutation::Operation::Delete(part)));
    neighbour.commit(None, deletions.collect()).await.unwrap();
    mail.write([delete("Note/2")]).await;
    assert_eq!(mail.as_of(time).keys(&all("Note", Vec::new(), &[])).await, ["Note/1", "Note/2"]);
}

/// Queries a time before a neighbour deleted a root entity, once no log has that write.
async fn query_before_a_forgotten_delete(has_existed: bool, is_copied: bool) -> tonic::Result<Vec<String>> {
    let (rig, mail, neighbour) = start().await;
    let session = client::key(&[("Session", 1)]);
    let commit = async |it: pb::Mutation| {
        crate::open::insist(async || neighbour.commit(None, vec![it.clone()]).await).await
    };
    if has_existed {
        commit(client::upsert(session.clone())).await;
    }
    let time = mail.write([upsert("Note/1", &[])]).await;
    commit(build::mutation(pb::mutation::Operation::Delete(session))).await;
    rig.forget_logs().await;
    if is_copied {
        rig.refill_each_disk().await;
    }
    let mail = Mail::at(&rig.nodes[0].endpoint).as_of(time);
    crate::open::insist(async || match mail.results(&all("Note", Vec::new(), &[])).await {
        Err(refusal) if refusal.code() != tonic::Code::FailedPrecondition => Err(refusal),
        answer => Ok(answer.map(|results| names(&results))),
    })
    .await
}

/// Bug 4231. No checkpoint has seen the neighbour's entity.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_of_the_past_passes_over_a_neighbours_emptied_group_without_its_log() {
    assert_eq!(query_before_a_forgotten_delete(true, false).await.unwrap(), ["Note/1"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_of_the_past_passes_over_a_neighbours_group_that_never_had_an_entity() {
    assert_eq!(query_before_a_forgotten_delete(false, false).await.unwrap(), ["Note/1"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 4231:")]
async fn known_issue_4231_a_query_of_the_past_passes_over_a_neighbours_group_that_was_copied_empty() {
    let answer = query_before_a_forgotten_delete(false, true).await;
    assert_eq!(answer.expect("known issue 4231: a neighbour's group has failed the query"), ["Note/1"]);
}

/// Bug 4230. With so small a cache, the log is short.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_neighbours_writes_do_not_trim_the_entries_that_a_check_needs() {
    let rig = Rig::start_with(|options| {
        (options.regions, options.shards) = (Some(3), Some(12));
        options.settings.push("cache_mib=8".into());
    })
    .await;
    let (mail, neighbour) = (Mail::at(&rig.nodes[0].endpoint), rig.client(UsEast));
    let transaction = mail.begin().await;
    transaction.keys(&all("Task", vec![filter("open", Op::Equal, int(1))], &[])).await;
    mail.write([upsert("Task/1", &[("open", int(0))])]).await;
    for _ in 0..12 {
        let write = async |group| {
            let commits =
                async || neighbour.commit(None, vec![client::put_noise(group, 1, 1_000_000)]).await.is_ok();
            eventually("the neighbour has written", commits).await
        };
        join_all((1..=5).map(write)).await;
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    transaction.commit(vec![upsert("Report/1", &[])]).await.unwrap();
}

/// Bug 3756.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn listing_indexes_takes_no_work_for_those_of_other_projects() {
    #[derive(Message)]
    struct Listed {
        #[prost(message, repeated, tag = "1")]
        indexes: Vec<quorate_entity::IndexMessage>,
    }
    let (rig, ..) = start().await;
    let channel = Endpoint::new(format!("http://{}", rig.nodes[0].endpoint)).unwrap().connect_lazy();
    let list = async |_| {
        let (mut client, path) = (
            tonic::client::Grpc::new(channel.clone()),
            "/google.datastore.admin.v1.DatastoreAdmin/ListIndexes",
        );
        client.ready().await.unwrap();
        // A string is encoded as field 1, which is the request's project.
        let (request, codec) =
            (tonic::Request::new(String::from("mail")), tonic_prost::ProstCodec::<_, Listed>::default());
        client.unary(request, path.parse().unwrap(), codec).await.unwrap().into_inner().indexes.len()
    };
    let declare = |project: &str, count| {
        let indexes = (0..count).map(|kind| {
            format!("- {{kind: K{kind}, properties: [{{name: a}}, {{name: b}}, {{name: c}}]}}\n")
        });
        let file = rig.save("index.yaml", format!("indexes:\n{}", String::from_iter(indexes)));
        rig.command(&format!("index apply {file} --project {project}"));
    };
    let work_of_listing = async |count| {
        declare("mail", count);
        let before = processor_ticks(&rig.nodes[0]);
        for _ in 0..40 {
            assert_eq!(join_all((0..100).map(list)).await, [count; 100]);
        }
        processor_ticks(&rig.nodes[0]) - before
    };
    let alone = work_of_listing(1).await;
    (0..25).for_each(|project| declare(&format!("p{project}"), 200));
    let among_others = work_of_listing(2).await;
    assert!(among_others < 3 * alone + 50, "{among_others} ticks, after {alone}");
}
