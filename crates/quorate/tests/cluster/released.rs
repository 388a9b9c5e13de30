//! The folders that a released version left when it was killed. `tests/fixtures/*/make_cluster.rs` say what they hold.

mod restored;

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
use quorate_entity::{Backlog, Intent, Record, describe, group_of};
use quorate_lab::{Fault, NodeInfo};
use quorate_storage::{Options, Reach, Store};
use quorate_worker::file_identity;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};
use tonic::{Code, Request, Result};

use crate::build::{self, Op};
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
        self.all(pb::Query { filter: Some(pb::Filter { filter_type }), ..Default::default() }).await
    }

    async fn all(&self, mut query: pb::Query) -> Result<BTreeMap<String, pb::EntityResult>> {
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
pub async fn take_turn(version: u32) -> UnixDatagram {
    loop {
        match UnixDatagram::bind_addr(
            &SocketAddr::from_abstract_name(format!("quorate-fixture-{version}")).unwrap(),
        ) {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {}
            turn => return turn.unwrap(),
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

fn unpack(version: u32, dir: &Path) {
    unpack_archive(&format!("{version}/cluster.tar.gz"), dir);
}

fn unpack_archive(name: &str, dir: &Path) {
    let archive = &format!("{}/../../tests/fixtures/{name}", env!("CARGO_MANIFEST_DIR"));
    assert!(Command::new("tar").args(["-xzmf", archive]).current_dir(dir).status().unwrap().success());
}

fn open_store(data: &Path) -> Store {
    Store::open(data, &Options { shards: 16, partitions: 2, cache_bytes: 16 << 20 }).unwrap().0
}

/// From version 12 on, a store notes which folder it is in, and a cluster of copies waits for a salvage. An upgrade
/// has the originals, so this puts the unpacked folders in those notes. A store of version 11 is not opened.
fn pass_for_originals(dir: &Path) {
    let folders = fs::read_dir(dir).unwrap().map(|node| node.unwrap().path().join("data"));
    for data in folders
        .filter(|data| ["12", "13", "14"].iter().any(|it| data.join(format!("state/VERSION-{it}")).exists()))
    {
        let identities = [&data, &data.join("state")].map(|it| file_identity(&it.metadata().unwrap()));
        let (has_served, volume) = (true, None::<()>);
        let origin = postcard::to_stdvec(&(identities, has_served, volume)).unwrap();
        open_store(&data).set_local("origin", &origin).unwrap();
    }
}

fn read_acknowledged(dir: &Path) -> Vec<pb::EntityResult> {
    pb::LookupResponse::decode(&fs::read(dir.join("acknowledged.pb")).unwrap()[..]).unwrap().found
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

async fn start(version: u32) -> Rig {
    start_without(version, &[]).await
}

/// Without its root token's files, the demo asks for no tokens.
pub async fn start_without(version: u32, files: &[&str]) -> Rig {
    start_with_settings(version, files, &[]).await
}

/// The same, with further lines in each node's configuration.
pub async fn start_with_settings(version: u32, files: &[&str], settings: &[&str]) -> Rig {
    Rig::start_with(|options| {
        unpack(version, &options.dir);
        files.iter().for_each(|it| std::fs::remove_file(options.dir.join(it)).unwrap());
        pass_for_originals(&options.dir);
        options.partitions = None;
        options.settings.extend(settings.iter().map(|&it| it.into()));
        options.settings.push(format!("counter_dir={}", options.dir.join("counters").display()));
    })
    .await
}

/// `assert_the_rest` checks what only this version's fixture has, after each of two starts.
async fn assert_opens(version: u32, groups: usize, assert_the_rest: impl AsyncFn(&Rig)) {
    let _turn = take_turn(version).await;
    let rig = start(version).await;
    let acknowledged = read_acknowledged(rig.demo.dir());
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

    assert_the_rest(&rig).await;
    assert_eq!(String::from_utf8(scan("mail").stdout).unwrap().lines().count(), groups);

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
    assert_the_rest(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_killed_cluster_of_version_11_opens_with_all_that_it_had() {
    assert_opens(11, 13, async |_| {}).await;
}

/// So many clients were noting numbers in a `Sender` and a `Partner` at once, and sending them to a `Receiver`.
const WRITERS: usize = 8;

async fn assert_settled_and_delivered(rig: &Rig, writer: usize) {
    let caller = Caller::new(rig, &rig.nodes[writer % rig.nodes.len()], "root");
    // The numbers and their versions, in the order in which they were written.
    let notes = async |kind: &str| -> (Vec<String>, Vec<i64>) {
        let mut found = Vec::from_iter(caller.group(&build::key(&format!("{kind}/{writer}"))).await.unwrap());
        assert!(found.iter().all(|(_, it)| it.create_time == it.update_time), "written twice: {found:?}");
        found.sort_by_key(|(_, it)| it.version);
        found.iter().map(|(key, it)| (key.rsplit('/').next().unwrap().to_owned(), it.version)).unzip()
    };
    let acknowledged = fs::read_to_string(rig.demo.dir().join(format!("spanned-{writer}.txt"))).unwrap();
    assert!(!acknowledged.is_empty());
    let has_all = |numbers: Vec<String>| acknowledged.lines().all(|it| numbers.contains(&it.into()));
    eventually("the acknowledged messages arrive", async || has_all(notes("Receiver").await.0)).await;

    // These commit only in a group that is no longer locked.
    for kind in ["Sender", "Partner"] {
        caller.commit(vec![build::delete(&format!("{kind}/{writer}"))]).await.unwrap();
    }
    let (mut sent, versions) = notes("Sender").await;
    assert_eq!(notes("Partner").await, (sent.clone(), versions));
    eventually("all messages arrive", async || notes("Receiver").await.0.len() >= sent.len()).await;
    let (numbers, versions) = notes("Receiver").await;
    let arrivals = BTreeMap::from_iter(numbers.into_iter().zip(versions));
    assert!(sent.is_sorted_by_key(|number| arrivals[number]), "{arrivals:?}");
    sent.sort();
    assert!(arrivals.keys().eq(&sent), "{arrivals:?}, not {sent:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_killed_cluster_of_version_12_opens_with_all_that_it_had() {
    assert_opens_with_unfinished_work(12).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_killed_cluster_of_version_13_opens_with_all_that_it_had() {
    assert_opens_with_unfinished_work(13).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_killed_cluster_of_version_14_opens_with_all_that_it_had() {
    assert_opens_with_unfinished_work(14).await;
}

async fn assert_opens_with_unfinished_work(version: u32) {
    assert_opens(version, 13 + 3 * WRITERS, async |rig| {
        futures_util::future::join_all((1..=WRITERS).map(|it| assert_settled_and_delivered(rig, it))).await;

        let has_index = |project| {
            rig.command(&format!("index list --project {project}")).contains("Message(time, folder)")
        };
        assert_eq!(["mail", "other"].map(has_index), [true, false]);

        let of_bob = read_acknowledged(rig.demo.dir())
            .into_iter()
            .filter(|it| root_of(key_of(it)) == build::key("User/bob"));
        let first = of_bob.map(|it| it.version).min().unwrap();
        let since = vec![build::filter("__version__", Op::GreaterThan, build::int(first))];
        for node in &rig.nodes {
            let reader = Caller::new(rig, node, "reader");
            let deleted =
                reader.all(build::query("User/bob", "__deleted__", since.clone(), &[])).await.unwrap();
            assert_eq!(
                Vec::from_iter(deleted.into_keys()),
                [2, 3, 4].map(|it| format!("User/bob/Draft/{it}"))
            );
            let everywhere =
                pb::Query { filter: None, ..build::query("User/bob", "Message", Vec::new(), &["time"]) };
            assert_eq!(reader.all(everywhere).await.unwrap().len(), 240, "{}", node.name);
        }
    })
    .await;
}

/// Bug 4103.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_waits_for_queued_messages_in_a_cluster_from_version_12() {
    let (_turn, rig) = (take_turn(12).await, start(12).await);
    // A stopped group cannot tell what it has queued.
    rig.command("diverged keep Stopped/1 --project mail --region us-central");
    let export = rig.try_command("export User/bob --project mail");
    assert!(!String::from_utf8_lossy(&export.stderr).contains("lacks the messages"), "{export:?}");
    assert!(export.status.success(), "{export:?}");
}

#[test]
fn the_stores_of_version_12_have_locks_records_and_queued_messages() {
    assert_has_unfinished_work(12);
}

#[test]
fn the_stores_of_version_13_have_locks_records_and_queued_messages() {
    assert_has_unfinished_work(13);
}

#[test]
fn the_stores_of_version_14_have_locks_records_and_queued_messages() {
    assert_has_unfinished_work(14);
}

fn assert_has_unfinished_work(version: u32) {
    let dir = tempfile::tempdir().unwrap();
    unpack(version, dir.path());
    for node in ["us-central-1", "us-west-1", "eu-west-1"] {
        let store = open_store(&dir.path().join(node).join("data"));
        let roots = (1..=WRITERS)
            .flat_map(|it| ["Sender", "Partner"].map(|kind| build::key(&format!("{kind}/{it}"))));
        let views =
            Vec::from_iter(roots.map(|root| store.view(group_of(&root).unwrap(), Reach::Disk).unwrap()));
        let counts = [
            views.iter().filter_map(|it| Intent::of(it).unwrap()).count(),
            views.iter().flat_map(|it| Record::all(it).unwrap()).count(),
            views.iter().filter_map(|it| Backlog::of(it).unwrap()).count(),
        ];
        assert!(!counts.contains(&0), "{node}: {counts:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_of_version_12_is_imported_whole() {
    assert_export_is_imported(12).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_of_version_13_is_imported_whole() {
    assert_export_is_imported(13).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_of_version_14_is_imported_whole() {
    assert_export_is_imported(14).await;
}

async fn assert_export_is_imported(version: u32) {
    let (rig, dir) = (
        Rig::start_with(|options| (options.secure, options.shards) = (true, Some(16))).await,
        tempfile::tempdir().unwrap(),
    );
    unpack(version, dir.path());
    rig.command(&format!("import {} --project mail", dir.path().join("export.jsonl").display()));
    let acknowledged = read_acknowledged(dir.path());
    let content = |it: &pb::EntityResult| (describe(key_of(it)), it.entity.as_ref().unwrap().encode_to_vec());
    for root in ["User/ada", "User/bob", "K/root"].map(build::key) {
        let expected =
            BTreeMap::from_iter(acknowledged.iter().filter(|it| root_of(key_of(it)) == root).map(content));
        let found = Caller::new(&rig, &rig.nodes[0], "root").group(&root).await.unwrap();
        assert!(
            expected.len() > 10 && BTreeMap::from_iter(found.values().map(content)) == expected,
            "{found:?}"
        );
    }
}
