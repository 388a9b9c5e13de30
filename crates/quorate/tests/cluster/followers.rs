//! Bug 3055: a client that follows a group's changes is told when an operator has taken writes back.

use quorate_lab::Region::UsEast;
use tempfile::TempDir;
use tonic::Code;

use crate::build::{Op, filter, int, join, value};
use crate::client::{Client, key, pb, upsert};
use crate::rig::{Rig, eventually};
use crate::serve::{Server, quorate};

/// Writes a message to `Box/1`, and returns its version.
pub async fn deliver(client: &Client, id: i64) -> u64 {
    commit(client, upsert(key(&[("Box", 1), ("Message", id)]))).await.version as u64
}

async fn commit(client: &Client, mutation: pb::Mutation) -> pb::MutationResult {
    crate::open::insist(async || client.commit(None, vec![mutation.clone()]).await)
        .await
        .mutation_results
        .remove(0)
}

/// Whether `Box/1` can tell what it has deleted since a version.
pub async fn can_follow(client: &Client, since: u64) -> bool {
    let root = filter("__key__", Op::HasAncestor, value(pb::value::ValueType::KeyValue(key(&[("Box", 1)]))));
    let filters = vec![root, filter("__version__", Op::GreaterThan, int(since as i64))];
    let filter = Some(join(pb::composite_filter::Operator::And, filters));
    let asked = pb::Query { filter, ..crate::open::all_of("__deleted__") };
    crate::open::insist(async || match client.query(None, asked.clone()).await {
        Err(refusal) if refusal.code() == Code::OutOfRange => Ok(false),
        answer => answer.map(|_| true),
    })
    .await
}

/// A version of `Box/1` stays refused after a write, and a client that begins anew can follow again.
pub async fn assert_is_given_up(client: &Client, version: u64) {
    deliver(client, 3).await;
    assert!(!can_follow(client, version).await, "the follower keeps what was taken back");
    eventually("a new follower can go on", async || {
        let known = deliver(client, 4).await;
        deliver(client, 5).await;
        can_follow(client, known).await
    })
    .await;
    assert!(!can_follow(client, version).await);
}

#[tokio::test]
async fn a_restored_group_refuses_the_later_versions_of_its_original() {
    let folder = TempDir::new().unwrap();
    let (original, url) =
        (Server::start(folder.path(), &[]), format!("file://{}/backup", folder.path().display()));
    quorate(folder.path(), &format!("backup start --to {url}")).unwrap();
    let old = Client::new(&original.address);
    let (kept, lost) = (deliver(&old, 1).await, deliver(&old, 2).await);
    quorate(folder.path(), "backup wait").unwrap();

    let time = quorate_backup::show_time(kept);
    let restored = Server::start(folder.path(), &["--dir", "new", "--restore-from", &url, "--time", &time]);
    let (new, meanwhile) = (Client::new(&restored.address), deliver(&old, 9).await);
    assert_is_given_up(&new, lost).await;
    assert_eq!([can_follow(&new, kept).await, can_follow(&new, meanwhile).await], [true, false]);
    for (id, base, conflicts) in [(7, lost, true), (8, kept, false)] {
        let conflict_detection_strategy =
            Some(pb::mutation::ConflictDetectionStrategy::BaseVersion(base as i64));
        let put = pb::Mutation { conflict_detection_strategy, ..upsert(key(&[("Box", 1), ("Message", id)])) };
        assert_eq!(commit(&new, put).await.conflict_detected, conflicts);
    }
}

/// Each cluster is written before and after every other one. The third is a second restore of the first, and the last a restore of the second.
#[tokio::test]
async fn clusters_that_take_writes_side_by_side_refuse_each_others_versions() {
    let folder = TempDir::new().unwrap();
    let url = |name: &str| format!("file://{}/{name}.backup", folder.path().display());
    let mut clusters = Vec::new();
    for (name, source) in
        [("first", None), ("second", Some("first")), ("third", Some("first")), ("last", Some("second"))]
    {
        let from = source.map(url);
        let flags = Vec::from_iter(
            ["--dir", name].into_iter().chain(from.iter().flat_map(|it| ["--restore-from", it])),
        );
        let server = Server::start(folder.path(), &flags);
        let client = Client::new(&server.address);
        quorate(folder.path(), &format!("backup start --to {} --dir {name}", url(name))).unwrap();
        let written = commit(&client, upsert(key(&[("Box", 1), ("Message", 1)]))).await;
        let time = std::time::SystemTime::try_from(written.update_time.unwrap()).unwrap();
        assert!(time.elapsed().is_ok_and(|age| age.as_secs() < 600), "{written:?}");
        quorate(folder.path(), &format!("backup wait --dir {name}")).unwrap();
        clusters.push((server, client));
    }
    let mut known = Vec::new();
    for (_, client) in &clusters {
        known.push(deliver(client, 2).await);
    }
    for (own, (_, client)) in clusters.iter().enumerate() {
        deliver(client, 3).await;
        for (maker, &version) in known.iter().enumerate() {
            assert_eq!(can_follow(client, version).await, maker == own, "{maker}'s version at {own}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_choice_of_a_copy_makes_its_followers_begin_anew() {
    let rig = Rig::with_few_shards().await;
    let client = rig.client(UsEast);
    let known = deliver(&client, 1).await;
    assert!(can_follow(&client, known).await);
    let keep = || rig.try_command("diverged keep Box/1 --project test --region us-east");
    eventually("a copy is chosen", async || keep().status.success()).await;
    assert!(!can_follow(&client, known).await);
    assert_is_given_up(&client, known).await;
}
