//! `ScanGroups` lists every group of a project once, whatever state its replicas are in.

use std::collections::BTreeSet;

use quorate_entity::scan::{ScanGroupsRequest, ScanGroupsResponse};
use quorate_lab::Region::{EuEast, EuWest, UsEast, UsWest};
use quorate_lab::{Fault, Region};
use serde_json::json;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::Endpoint;
use tonic::{Code, Request, Result};

use crate::exports::{key, lines, sorted};
use crate::operator::SHARDS;
use crate::rig::{Rig, eventually};

pub async fn page(rig: &Rig, region: Region, request: &ScanGroupsRequest) -> Result<ScanGroupsResponse> {
    let channel = Endpoint::new(format!("http://{}", rig.node(region).endpoint)).unwrap().connect_lazy();
    let (mut client, path) =
        (tonic::client::Grpc::new(channel), PathAndQuery::from_static("/quorate.v1.Quorate/ScanGroups"));
    client.ready().await.unwrap();
    Ok(client
        .unary(Request::new(request.clone()), path, tonic_prost::ProstCodec::default())
        .await?
        .into_inner())
}

fn of(project: &str) -> ScanGroupsRequest {
    ScanGroupsRequest { project_id: project.into(), ..Default::default() }
}

async fn roots(rig: &Rig, region: Region, mut request: ScanGroupsRequest) -> BTreeSet<String> {
    let mut roots = BTreeSet::new();
    loop {
        let ScanGroupsResponse { groups, next, .. } = page(rig, region, &request).await.unwrap();
        assert!(request.limit == 0 || groups.len() <= request.limit as usize);
        groups.into_iter().for_each(|it| assert!(roots.insert(quorate_entity::describe(&it.root.unwrap()))));
        if next.is_empty() {
            return roots;
        }
        request.start = next;
    }
}

/// Makes groups that have a child and no root entity.
fn create(rig: &Rig, roots: &BTreeSet<String>) {
    let entities = roots.iter().map(|root| json!({ "key": key(&json!({}), &format!("{root}/Mark/a")) }));
    rig.command(&format!("import {} --project test", rig.save("in", lines(entities))));
}

fn users(numbers: std::ops::RangeInclusive<u32>) -> BTreeSet<String> {
    numbers.map(|number| format!("User/u{number}")).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_lags_lists_the_groups_that_it_lacks_and_not_those_that_were_emptied() {
    let rig = Rig::start_with(|options| {
        options.shards = Some(SHARDS.into());
        options.settings.push("catch_up_window=0".into());
    })
    .await;
    create(&rig, &users(1..=10));
    assert_eq!(roots(&rig, EuEast, ScanGroupsRequest { limit: 3, ..of("test") }).await, users(1..=10));
    rig.inject(Fault::Dark { region: EuEast }).await;
    create(&rig, &users(11..=300));
    rig.command("delete --recursive User/u1 --project test");
    assert_eq!(page(&rig, EuEast, &of("test")).await.unwrap_err().code(), Code::Unavailable);
    rig.mend().await;
    assert_eq!(roots(&rig, EuEast, of("test")).await, users(2..=300));

    // This region hears of a write only well after it has been acknowledged.
    rig.inject(Fault::Slow { region: EuWest, ms: 400 }).await;
    for tally in 1..=3 {
        let root = crate::client::key(&[("Tally", tally)]);
        let partition_id =
            Some(crate::client::pb::PartitionId { project_id: "test".into(), ..Default::default() });
        let start = quorate_entity::group_of(&crate::client::pb::Key { partition_id, ..root.clone() })
            .unwrap()
            .0
            .into();
        rig.client(UsWest).mark(tally, 1).await.unwrap();
        let first = page(&rig, EuWest, &ScanGroupsRequest { start, limit: 1, ..of("test") }).await.unwrap();
        assert_eq!(first.groups[0].root.as_ref().unwrap().path, root.path);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scans_are_exact_while_shards_move_and_show_none_of_the_clusters_own_groups() {
    let (rig, mut expected) = (Rig::with_few_shards().await, users(1..=300));
    create(&rig, &expected);
    rig.command("cluster add --new 1 --region us-east --no-wait");
    rig.command("cluster drain us-east-1 --no-wait --at-once 2");
    let mut tally = 0;
    eventually("the shards have moved", async || {
        tally += 1;
        rig.client(UsWest).mark(tally, 1).await.unwrap();
        expected.insert(format!("Tally/{tally}"));
        let has_ended = serde_json::from_str::<quorate_node::Progress>(&rig.command("cluster list --json"))
            .unwrap()
            .moves_left
            == 0;
        assert_eq!(roots(&rig, UsEast, ScanGroupsRequest { limit: 100, ..of("test") }).await, expected);
        has_ended
    })
    .await;
    assert!(tally > 1);

    rig.client(UsEast).allocate_an_id().await.unwrap();
    for project in ["quorate", "quorate-system"] {
        assert_eq!(rig.command(&format!("export --project {project}")), "");
    }
    assert!(sorted(&rig.command("groups --project test")).into_iter().eq(&expected));
    let too_long = ScanGroupsRequest { start: vec![0; 17], ..of("test") };
    assert_eq!(page(&rig, UsEast, &too_long).await.unwrap_err().code(), Code::InvalidArgument);
}
