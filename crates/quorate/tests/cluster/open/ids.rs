//! Ids that are allocated although they are spoken for.

use super::connect;
use crate::client::{Client, key, pb, upsert};
use crate::serve::Server;

/// The test works out the id that the commit will draw, where a program would meet it by a chance of one in 2^52.
#[tokio::test]
#[should_panic(expected = "known issue 3057:")]
async fn known_issue_3057_a_commit_allocates_no_reserved_id() {
    let folder = tempfile::tempdir().unwrap();
    let server = Server::start(folder.path(), &[]);
    let client = Client::new(&server.address);
    let transaction = client.begin().await.unwrap();
    let id = quorate_txn::Handle::parse(["test", ""], &transaction).unwrap().id;
    let hash =
        i64::from_le_bytes(*blake3::hash(&[&id.0[..], &[0; 8]].concat()).as_bytes().first_chunk().unwrap());
    let reserved = key(&[("Note", (1 << 52) + hash.rem_euclid(1 << 52))]);
    let request = pb::ReserveIdsRequest {
        project_id: "test".into(),
        keys: vec![reserved.clone()],
        ..Default::default()
    };
    connect(&server.address).reserve_ids(request).await.unwrap();

    let mut incomplete = reserved.clone();
    incomplete.path[0].id_type = None;
    let mut results =
        client.commit(Some(transaction), vec![upsert(incomplete)]).await.unwrap().mutation_results;
    assert_ne!(results.remove(0).key.unwrap().path, reserved.path, "known issue 3057: the id was reserved");
}
