//! Bad input gets a clear error, changes nothing, and stops no node.

use std::process::Command;
use std::time::Duration;

use quorate_lab::Region::{EuEast, UsEast};
use quorate_lab::{Fault, Region};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::Code;

use crate::client::pb::read_options::ConsistencyType;
use crate::client::pb::value::ValueType;
use crate::client::{key, pb, upsert, write};
use crate::load::Load;
use crate::rig::{BINARY, Rig};

const STRONG: ConsistencyType = ConsistencyType::ReadConsistency(1);

fn blob(bytes: usize, indexed: bool) -> pb::Mutation {
    let value_type = Some(ValueType::BlobValue(vec![0; bytes].into()));
    let value = pb::Value { value_type, exclude_from_indexes: !indexed, ..Default::default() };
    write(pb::Entity {
        key: Some(key(&[("Tally", 1), ("Big", 1)])),
        properties: [("blob".into(), value)].into(),
    })
}

#[tokio::test]
async fn a_commit_with_one_bad_mutation_writes_nothing() {
    let rig = Rig::start().await;
    let client = rig.client(UsEast);
    let good = key(&[("Tally", 1), ("Mark", 1)]);
    let mut gap = good.clone();
    gap.path[0].id_type = None;
    for (what, bad) in [
        ("an empty path", upsert(key(&[]))),
        ("an empty kind", upsert(key(&[("Tally", 1), ("", 1)]))),
        ("the id 0", upsert(key(&[("Tally", 1), ("Mark", 0)]))),
        ("a reserved kind", upsert(key(&[("Tally", 1), ("__mine__", 1)]))),
        ("an incomplete parent", upsert(gap)),
        ("101 path elements", upsert(key(&[("Tally", 1); 101]))),
        ("no key", write(pb::Entity::default())),
        ("no operation", pb::Mutation::default()),
        ("a long indexed value", blob(1501, true)),
        ("an entity over 1 MiB", blob(1 << 20, false)),
    ] {
        let refusal = client.commit(None, vec![upsert(good.clone()), bad]).await.expect_err(what);
        assert_eq!(refusal.code(), Code::InvalidArgument, "{what}: {refusal}");
        assert!(refusal.message().len() > 10, "{what}: {refusal}");
    }
    client.commit(None, vec![upsert(good.clone()), blob(20 << 20, false)]).await.unwrap_err();
    assert_eq!(client.lookup(STRONG, vec![key(&[])]).await.unwrap_err().code(), Code::InvalidArgument);
    assert_eq!(rig.client(EuEast).lookup(STRONG, vec![good]).await.unwrap(), []);
    assert_eq!(rig.demo.nodes().await.unwrap(), rig.nodes);
}

#[tokio::test]
async fn a_transaction_that_is_unknown_or_forgotten_writes_nothing() {
    let rig = Rig::start().await;
    let mark = key(&[("Tally", 1), ("Mark", 1)]);
    let forgotten = rig.client(UsEast).begin().await.unwrap();
    rig.inject(Fault::Kill { node: rig.name(UsEast) }).await;
    rig.mend().await;
    let mut forged = rig.client(UsEast).begin().await.unwrap().to_vec();
    *forged.last_mut().unwrap() ^= 1;

    for client in [rig.client(UsEast), rig.client(EuEast)] {
        for transaction in [forgotten.clone(), forged.clone().into(), "nonsense".into()] {
            let read = client.lookup(ConsistencyType::Transaction(transaction.clone()), vec![mark.clone()]);
            let commit = client.commit(Some(transaction), vec![upsert(mark.clone())]);
            for refusal in [read.await.unwrap_err(), commit.await.unwrap_err()] {
                assert!([Code::InvalidArgument, Code::Aborted].contains(&refusal.code()), "{refusal}");
                assert!(refusal.message().contains("transaction"), "{refusal}");
            }
        }
        assert_eq!(client.lookup(STRONG, vec![mark.clone()]).await.unwrap(), []);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn garbage_on_any_port_stops_nothing() {
    let rig = Rig::start().await;
    let load = Load::start(&rig).await;
    let mut random = fastrand::Rng::with_seed(1);
    let openings: [&[u8]; 7] = [
        b"",
        &[0; 8],
        &[0xff; 8],
        &[16, 0, 0, 0],
        b"\x16\x03\x01\x02\x00",
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
        b"POST /v1/projects/p:commit HTTP/1.1\r\nContent-Type: application/x-protobuf\r\nContent-Length: 100\r\n\r\n",
    ];
    let mut left_open = Vec::new();
    for address in Region::ALL.iter().flat_map(|&region| [&rig.node(region).endpoint, &rig.node(region).peer])
    {
        for (opening, length) in openings.iter().flat_map(|opening| [1, 100, 100_000].map(|n| (opening, n))) {
            let mut garbage = opening.to_vec();
            garbage.extend(std::iter::repeat_with(|| random.u8(..)).take(length));
            let mut socket = TcpStream::connect(address).await.unwrap();
            // The node may hang up at any point, or wait for more.
            let exchange = async { socket.write_all(&garbage).await.and(socket.read_u8().await) };
            let _ = tokio::time::timeout(Duration::from_millis(20), exchange).await;
            left_open.push(socket);
        }
    }
    load.finish(&rig).await;
    assert_eq!(rig.demo.nodes().await.unwrap(), rig.nodes);
}

#[test]
fn a_bad_configuration_is_explained_and_nothing_is_created() {
    let example = include_str!("../../../../docs/node.example.toml");
    for (text, complaint) in [
        (None, "No such file"),
        (Some("\0\u{1}[[".to_owned()), "line 1"),
        (Some(String::new()), "missing field"),
        (Some(example.replace("\nreaders =", "\nraeders =")), "raeders"),
        (Some(example.replace("\nregion = \"us-east\"", "\nregion = \"mars\"")), "mars"),
    ] {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("node.toml");
        text.iter().for_each(|text| std::fs::write(&path, text).unwrap());
        let output = Command::new(BINARY).args(["node", "--config"]).arg(&path).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1), "{said}");
        assert!(said.contains("node.toml") && said.contains(complaint), "{said}");
        assert_eq!(dir.path().read_dir().unwrap().count(), text.iter().count());
    }
}

/// Bug 5200.
#[test]
fn a_password_in_a_backups_address_is_refused_and_not_shown() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let server = listener.local_addr().unwrap();
    std::thread::spawn(move || listener.incoming().for_each(drop));
    for (url, login) in [
        ("s3://key:hidden@bucket/a", ""),
        ("s3://key:hidden/x@bucket", ""),
        ("s3:/key:hidden@bucket/a", ""),
        ("s3:///key:hidden@bucket/a", ""),
        ("file://key:hidden@host/a", ""),
        ("s3://bucket/a@b", "key:hidden@"),
    ] {
        let output = Command::new(BINARY)
            .args(["backup", "verify", "--from", url])
            .envs([("AWS_ACCESS_KEY_ID", "made-up"), ("AWS_SECRET_ACCESS_KEY", "made-up")])
            .env("AWS_ENDPOINT_URL", format!("http://{login}{server}"))
            .output()
            .unwrap();
        let (said, place) =
            (String::from_utf8_lossy(&output.stderr), if login.is_empty() { "'s URL" } else { "_URL" });
        assert!(!said.contains("hidden"), "{said}");
        assert!(
            !output.status.success() && said.contains(&format!("{place} must hold no password")),
            "{said}"
        );
    }
}
