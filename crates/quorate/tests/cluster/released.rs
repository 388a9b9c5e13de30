//! The folders that a released version left when it was killed. `tests/fixtures/11/make_cluster.rs` says what they hold.

use std::collections::BTreeMap;
use std::fs;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use pb::datastore_client::DatastoreClient;
use pb::query_result_batch::MoreResultsType;
use pb::value::ValueType;
use prost::Message;
use quorate_entity::describe;
use quorate_lab::{Fault, NodeInfo};
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};
use tonic::{Code, Request, Result};

use crate::client::{key, pb, upsert};
use crate::exports::failure;
use crate::rig::{Rig, eventually};

const PROJECT: &str = "mail";

/// A client of one node, with one of the fixture's tokens.
struct Caller {
    client: DatastoreClient<Channel>,
    token: String,
}

impl Caller {
    fn new(rig: &Rig, node: &NodeInfo, token: &str) -> Caller {
        let read = |name: &str| fs::read_to_string(rig.demo.dir().join(name)).unwrap();
        let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(read("certs/ca.pem")));
        let endpoint = Endpoint::new(format!("https://{}", node.endpoint)).unwrap().tls_config(tls).unwrap();
        Caller {
            client: DatastoreClient::new(endpoint.connect_lazy()),
            token: read(&format!("{token}.token")),
        }
    }

    fn request<T>(&self, message: T) -> Request<T> {
        let mut request = Request::new(message);
        request
            .metadata_mut()
            .insert("authorization", format!("Bearer {}", self.token.trim()).parse().unwrap());
        request
    }

    /// All the entities of a group, by their described keys.
    async fn group(&self, root: &pb::Key) -> Result<BTreeMap<String, pb::EntityResult>> {
        let filter_type = Some(pb::filter::FilterType::PropertyFilter(pb::PropertyFilter {
            property: Some(pb::PropertyReference { name: "__key__".into() }),
            op: pb::property_filter::Operator::HasAncestor.into(),
            value: Some(pb::Value {
                value_type: Some(ValueType::KeyValue(root.clone())),
                ..Default::default()
            }),
        }));
        let mut query = pb::Query { filter: Some(pb::Filter { filter_type }), ..Default::default() };
        let mut found = BTreeMap::new();
        loop {
            let query_type = Some(pb::run_query_request::QueryType::Query(query.clone()));
            let request =
                pb::RunQueryRequest { project_id: PROJECT.into(), query_type, ..Default::default() };
            let batch =
                self.client.clone().run_query(self.request(request)).await?.into_inner().batch.unwrap();
            let is_last = batch.more_results() != MoreResultsType::NotFinished;
            for result in batch.entity_results {
                found.insert(
                    describe(key_of(&result)),
                    pb::EntityResult { cursor: Default::default(), ..result },
                );
            }
            if is_last {
                return Ok(found);
            }
            query.start_cursor = batch.end_cursor;
        }
    }

    async fn commit(&self, mutations: Vec<pb::Mutation>) -> Result<Vec<pb::MutationResult>> {
        let mode = pb::commit_request::Mode::NonTransactional.into();
        let request = pb::CommitRequest { project_id: PROJECT.into(), mode, mutations, ..Default::default() };
        Ok(self.client.clone().commit(self.request(request)).await?.into_inner().mutation_results)
    }
}

fn key_of(result: &pb::EntityResult) -> &pb::Key {
    result.entity.as_ref().unwrap().key.as_ref().unwrap()
}

fn root_of(key: &pb::Key) -> pb::Key {
    pb::Key { path: key.path[..1].to_vec(), ..key.clone() }
}

/// The nodes keep their peer addresses, as they do in a real upgrade. So tests on one machine take turns.
async fn take_turn() -> UnixDatagram {
    loop {
        match UnixDatagram::bind_addr(&SocketAddr::from_abstract_name("quorate-fixture-11").unwrap()) {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {}
            turn => return turn.unwrap(),
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

fn unpack(dir: &Path) {
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/fixtures/11/cluster.tar.gz");
    assert!(Command::new("tar").args(["-xzmf", archive]).current_dir(dir).status().unwrap().success());
}

async fn assert_whole(rig: &Rig, acknowledged: &[pb::EntityResult]) {
    let mut groups = BTreeMap::<String, Vec<&pb::EntityResult>>::new();
    acknowledged.iter().for_each(|it| groups.entry(describe(&root_of(key_of(it)))).or_default().push(it));
    assert!(groups.len() > 10);
    groups.remove("Stopped/1").unwrap();
    let check = async |node: &NodeInfo, written: &[&pb::EntityResult]| {
        let mut found = Caller::new(rig, node, "reader").group(&root_of(key_of(written[0]))).await.unwrap();
        for &expected in written {
            // Encodings are compared, because a value may be NaN.
            let found = found.remove(&describe(key_of(expected))).unwrap_or_default();
            assert!(
                found.encode_to_vec() == expected.encode_to_vec(),
                "{}: {found:?}, not {expected:?}",
                node.name
            );
        }
        // What is left had no answer when the cluster was killed. Each of those commits has written two entities.
        for key in found.keys() {
            let halves = [key.replace("/Left/", "/Right/"), key.replace("/Right/", "/Left/")];
            assert!(key.starts_with("Load/") && halves.iter().all(|half| found.contains_key(half)), "{key}");
        }
    };
    let checks = rig.nodes.iter().flat_map(|node| groups.values().map(|written| check(node, written)));
    futures_util::future::join_all(checks).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_killed_cluster_of_version_11_opens_with_all_that_it_had() {
    let _turn = take_turn().await;
    let rig = Rig::start_with(|options| {
        unpack(&options.dir);
        options.partitions = None;
        options.settings.push(format!("counter_dir={}", options.dir.join("counters").display()));
    })
    .await;
    let acknowledged = fs::read(rig.demo.dir().join("acknowledged.pb")).unwrap();
    let acknowledged = pb::LookupResponse::decode(&acknowledged[..]).unwrap().found;
    assert_eq!(rig.nodes.len(), 6);
    assert_whole(&rig, &acknowledged).await;

    let stopped = key(&[("Stopped", 1)]);
    for node in &rig.nodes {
        let (reader, revoked) = (Caller::new(&rig, node, "reader"), Caller::new(&rig, node, "revoked"));
        assert_eq!(revoked.group(&key(&[("Load", 1)])).await.unwrap_err().code(), Code::Unauthenticated);
        assert_eq!(
            reader.commit(vec![upsert(key(&[("No", 1)]))]).await.unwrap_err().code(),
            Code::PermissionDenied
        );
        let refusal = reader.group(&stopped).await.unwrap_err();
        assert!(refusal.message().contains("its replicas differ"), "{refusal}");
        let set_aside = ["damaged", "diverged"].map(|name| node.data.join(name).exists());
        assert_eq!(set_aside, [false; 2], "{}", node.name);
    }
    // A scan never passes over a stopped group of its own project, and needs no more rights than a read.
    let reader = fs::read_to_string(rig.demo.dir().join("reader.token")).unwrap();
    let scan = |project| rig.try_command(&format!("groups --project {project} --token {}", reader.trim()));
    assert!(failure(scan("other")).contains("PermissionDenied"));
    assert_eq!(rig.command("groups --project other"), "");
    let said = failure(scan("mail"));
    assert!(said.contains("its replicas differ"), "{said}");

    let indexes = rig.command("index list");
    assert!(indexes.contains("Message(folder, time desc)") && indexes.contains("K(a, b)"), "{indexes}");
    let members: quorate_node::Progress = serde_json::from_str(&rig.command("cluster list --json")).unwrap();
    assert_eq!(Vec::from_iter(members.nodes.iter().map(|node| node.held)), [8, 8, 16, 16, 16, 16]);

    let admin = Caller::new(&rig, &rig.nodes[0], "root");
    rig.command("diverged keep Stopped/1 --project mail --region us-central");
    let chosen = admin.group(&stopped).await.unwrap().remove("Stopped/1").unwrap().entity.unwrap();
    assert_eq!(chosen.properties["count"].value_type, Some(ValueType::IntegerValue(2)));

    assert_eq!(String::from_utf8(scan("mail").stdout).unwrap().lines().count(), 13);

    let mut incomplete = key(&[("Later", 1), ("Message", 1)]);
    incomplete.path[1].id_type = None;
    for result in admin.commit(vec![upsert(incomplete); 300]).await.unwrap() {
        let allocated = &result.key.unwrap().path[1];
        assert!(acknowledged.iter().all(|old| key_of(old).path.get(1) != Some(allocated)), "{allocated:?}");
    }
    eventually("verify passes", async || rig.try_command("verify").status.success()).await;

    // What the first start has made of the folders must open too.
    for node in &rig.nodes {
        rig.inject(Fault::Kill { node: node.name.clone() }).await;
    }
    rig.mend().await;
    assert_whole(&rig, &acknowledged).await;
}
