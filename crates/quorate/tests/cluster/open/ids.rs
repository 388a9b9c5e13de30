//! Ids that are allocated although they are spoken for.

use super::connect;
use crate::client::{Client, key, pb, upsert};
use crate::serve::Server;

/// The test works out the id that the commit will draw, where a program would meet it by a chance of one in 2^52.
fn first_key_drawn_by(transaction: &[u8]) -> pb::Key {
    let id = quorate_txn::Handle::parse(["test", ""], transaction).unwrap().id;
    let hash =
        i64::from_le_bytes(*blake3::hash(&[&id.0[..], &[0; 8]].concat()).as_bytes().first_chunk().unwrap());
    key(&[("Note", (1 << 52) + hash.rem_euclid(1 << 52))])
}

/// Bug 3057.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_whose_random_id_is_taken_is_aborted_and_can_be_run_again() {
    let folder = tempfile::tempdir().unwrap();
    let server = Server::start(folder.path(), &[]);
    let client = Client::new(&server.address);
    let transaction = client.begin().await.unwrap();
    let mut incomplete = first_key_drawn_by(&transaction);
    client.commit(None, vec![upsert(incomplete.clone())]).await.unwrap();
    incomplete.path[0].id_type = None;
    let refusal = client.commit(Some(transaction), vec![upsert(incomplete.clone())]).await.unwrap_err();
    assert_eq!(refusal.code(), tonic::Code::Aborted, "{refusal}");
    client.commit(Some(client.begin().await.unwrap()), vec![upsert(incomplete)]).await.unwrap();
}

/// Bug 5731. An error shows only the beginning of a long key, which these two have in common.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_insert_of_an_existing_entity_is_not_blamed_on_a_random_id_beside_it() {
    let folder = tempfile::tempdir().unwrap();
    let server = Server::start(folder.path(), &[]);
    let client = Client::new(&server.address);
    let insert = |key| pb::Mutation {
        operation: Some(pb::mutation::Operation::Insert(pb::Entity { key: Some(key), ..Default::default() })),
        ..Default::default()
    };
    for length in [1, 190, 300] {
        let taken = key(&[(&"U".repeat(length), 1), ("Note", 1)]);
        client.commit(None, vec![upsert(taken.clone())]).await.unwrap();
        let mut incomplete = taken.clone();
        incomplete.path[1].id_type = None;
        let refusal = client.commit(None, vec![insert(taken), insert(incomplete)]).await.unwrap_err();
        assert_eq!(refusal.code(), tonic::Code::AlreadyExists, "{length}: {refusal}");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue 3057:")]
async fn known_issue_3057_a_commit_allocates_no_reserved_id() {
    let folder = tempfile::tempdir().unwrap();
    let server = Server::start(folder.path(), &[]);
    let client = Client::new(&server.address);
    let transaction = client.begin().await.unwrap();
    let reserved = first_key_drawn_by(&transaction);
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
