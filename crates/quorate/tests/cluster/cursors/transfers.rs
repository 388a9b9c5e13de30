//! Bug 4600. The replies of one read of several groups show all of a transaction or none.

use std::collections::BTreeMap;

use prost::Message;
use prost::bytes::Bytes;
use tempfile::TempDir;
use tonic::{Code, Result};

use super::libraries::{GO, JAVA, Library, NODE, RUBY, WholeKeys, entities, is_unfinished};
use crate::build::{filler, int, mutation};
use crate::client::pb::read_options::{ConsistencyType, ReadConsistency};
use crate::client::{Client, integer, key, pb, write};
use crate::open::{all_of, connect, insist, outside_a_transaction, three_regions};
use crate::serve::Server;
use crate::spanning::set;

pub const EVENTUAL: Option<ConsistencyType> =
    Some(ConsistencyType::ReadConsistency(ReadConsistency::Eventual as i32));
/// A reply has room for three of these accounts at most.
const ACCOUNTS: i64 = 9;

pub fn account(number: i64, balance: i64) -> pb::Mutation {
    let properties = [("balance", int(balance)), ("rank", int(number)), ("a", filler(1_040_000))];
    write(pb::Entity {
        key: Some(key(&[("Account", number)])),
        properties: properties.map(|(name, value)| (name.into(), value)).into(),
    })
}

fn close(number: i64) -> pb::Mutation {
    mutation(pb::mutation::Operation::Delete(key(&[("Account", number)])))
}

pub fn balances(accounts: impl IntoIterator<Item = pb::Entity>) -> BTreeMap<i64, i64> {
    accounts
        .into_iter()
        .map(|it| (integer(&it.properties["rank"]), integer(&it.properties["balance"])))
        .collect()
}

fn found_in(reply: &WholeKeys) -> Vec<pb::EntityResult> {
    reply.found_or_options.iter().map(|it| Message::decode(&it[..]).unwrap()).collect()
}

/// The balances if these have changed.
fn all_but<const N: usize>(changed: [(i64, i64); N]) -> Result<BTreeMap<i64, i64>, Code> {
    Ok((1..=ACCOUNTS).map(|number| (number, 100)).chain(changed).collect())
}

async fn open_accounts(client: &Client) {
    for number in 1..=ACCOUNTS {
        insist(async || client.commit(None, vec![account(number, 100)]).await).await;
    }
}

#[derive(Clone, Copy, Debug)]
enum Way {
    ByKeys,
    InKeyOrder,
    ByRank,
}

/// A read of all accounts, after its first reply.
struct Begun<'a> {
    library: Library<'a>,
    how: Option<ConsistencyType>,
    query: Option<(pb::Query, pb::QueryResultBatch)>,
    lookup: WholeKeys,
}

impl<'a> Begun<'a> {
    /// Its first reply has account 1, and none of the last three.
    async fn new(library: Library<'a>, how: Option<ConsistencyType>, way: Way) -> Begun<'a> {
        let mut begun = Begun { library, how: how.clone(), query: None, lookup: Default::default() };
        let by_rank =
            pb::PropertyOrder { property: Some(pb::PropertyReference { name: "rank".into() }), direction: 1 };
        let query = pb::Query {
            order: Vec::from_iter(matches!(way, Way::ByRank).then_some(by_rank)),
            ..all_of("Account")
        };
        let shown = if let Way::ByKeys = way {
            let keys =
                Vec::from_iter((1..=ACCOUNTS).map(|number| key(&[("Account", number)]).encode_to_vec()));
            begun.lookup = insist(async || library.lookup_whole(how.clone(), keys.clone()).await).await;
            found_in(&begun.lookup)
        } else {
            let first = insist(async || library.batch(how.clone(), query.clone()).await).await;
            assert!(is_unfinished(&first));
            begun.query.insert((query, first)).1.entity_results.clone()
        };
        let shown = balances(entities(shown));
        assert!(
            shown.contains_key(&1) && shown.contains_key(&2) && shown.range(ACCOUNTS - 2..).next().is_none()
        );
        begun
    }

    async fn finish(self) -> Result<BTreeMap<i64, i64>, Code> {
        let Begun { library, how, query, lookup: mut reply } = self;
        if let Some((query, first)) = query {
            return library.follow(how, &query, first).await.map(balances).map_err(|it| it.code());
        }
        let mut found = balances(entities(found_in(&reply)));
        while !reply.keys.is_empty() {
            reply = library.lookup_whole(how.clone(), reply.keys).await.map_err(|it| it.code())?;
            found.extend(balances(entities(found_in(&reply))));
        }
        Ok(found)
    }
}

/// Has a read of each sort meet these transactions after its first reply. Go's current reads must give the one result, and all that can
/// go on at their time the other. Java's current lookups are refused where Go's are, with a code that it does not retry.
async fn examine(
    transactions: &[Vec<pb::Mutation>],
    [current, going_on]: [Result<BTreeMap<i64, i64>, Code>; 2],
) {
    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), &[]);
    let (client, [go, java]) =
        (Client::new(&server.address), [GO, JAVA].map(|it| Library(&server.address, it)));
    open_accounts(&client).await;
    let (mut reads, unretried) = (Vec::new(), current.clone().map_err(|_| Code::FailedPrecondition));
    for way in [Way::ByKeys, Way::InKeyOrder, Way::ByRank] {
        let of_java = if let Way::ByKeys = way { &unretried } else { &going_on };
        for (library, how, expected) in
            [(go, None, &current), (java, None, of_java), (go, EVENTUAL, &going_on)]
        {
            reads.push((
                format!("{way:?}, {}, {how:?}", library.1),
                Begun::new(library, how, way).await,
                expected,
            ));
        }
    }
    for mutations in transactions {
        client.commit(None, mutations.clone()).await.unwrap();
    }
    for (name, read, expected) in reads {
        assert_eq!(&read.finish().await, expected, "{name}");
    }
    let again = Begun::new(go, None, Way::ByKeys).await.finish().await;
    assert!(again.is_ok(), "a new read meets nothing");
}

#[tokio::test]
async fn a_transfer_across_the_replies_is_left_out_or_refused() {
    examine(&[vec![account(1, 50), account(9, 150)]], [Err(Code::Aborted), all_but([])]).await;
}

#[tokio::test]
async fn so_is_one_that_takes_the_last_result_from_a_group() {
    examine(&[vec![account(1, 200), close(9)]], [Err(Code::Aborted), all_but([])]).await;
}

/// The head of neither group names the transfer any more. The last transaction must be left out with it, since it follows it in account 9.
#[tokio::test]
async fn so_is_one_that_later_transactions_have_followed() {
    let transactions = [
        vec![account(1, 50), account(9, 150)],
        vec![account(1, 40), account(2, 110)],
        vec![account(9, 140), account(7, 110)],
    ];
    examine(&transactions, [Err(Code::Aborted), all_but([])]).await;
}

/// The first is what a job does that rewrites each batch. Two more each write an account together with a group of another kind.
#[tokio::test]
async fn transactions_that_stay_on_one_side_hold_nothing_up() {
    let transactions = [
        vec![account(1, 50), account(2, 150)],
        vec![account(8, 50), account(9, 150)],
        vec![account(1, 51), set("Audit", 1, 1)],
        vec![account(7, 101), set("Audit", 2, 1)],
        vec![account(2, 151)],
        vec![account(8, 51)],
    ];
    let shown = all_but([(7, 101), (8, 51), (9, 150)]);
    examine(&transactions, [shown.clone(), shown]).await;
}

/// All parts of a commit outside a transaction may have one version, and a busy group has more commits than a node would follow back.
#[tokio::test]
async fn writes_on_both_sides_that_share_no_transaction_hold_nothing_up() {
    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), &[]);
    open_accounts(&Client::new(&server.address)).await;
    for (way, last) in [(Way::ByKeys, 120), (Way::InKeyOrder, 140), (Way::ByRank, 160)] {
        let read = Begun::new(Library(&server.address, GO), None, way).await;
        for balance in last - 11..=last {
            let commit = outside_a_transaction(vec![account(1, balance), account(9, balance)]);
            connect(&server.address).commit(commit).await.unwrap();
        }
        assert_eq!(read.finish().await.map(|it| it[&9]), Ok(last), "{way:?}");
    }
}

/// Bug 5700. One thread's lookup defers a key, and another thread commits to it and gets it.
#[tokio::test]
async fn a_get_of_a_key_that_another_lookup_has_deferred_never_lacks_an_earlier_commit() {
    let folder = TempDir::new().unwrap();
    let server = Server::start(folder.path(), &[]);
    let (client, java) = (Client::new(&server.address), Library(&server.address, JAVA));
    open_accounts(&client).await;
    let keys = Vec::from_iter((1..=6).map(|number| key(&[("Account", number)])));
    let deferred = java.lookup(None, keys).await.unwrap().deferred;
    assert!(!deferred.is_empty());
    client.commit(None, vec![account(1, 50), account(6, 150)]).await.unwrap();
    let get = async || {
        let reply = java.lookup(None, deferred.clone()).await.map_err(|it| it.code())?;
        Ok(balances(entities(reply.found))[&6])
    };
    assert_eq!([get().await, get().await], [Err(Code::FailedPrecondition), Ok(150)]);
}

/// A query in the order of the keys outlasts the loss of any session but that of its cursor's group.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transfer_is_noticed_in_shards_whose_sessions_are_lost() {
    let rig = three_regions(|options| options.nodes_per_region = Some(2)).await;
    let (region, mut outcomes) = (quorate_lab::Region::UsEast, Vec::new());
    let (client, go) = (rig.client(region), Library(&rig.node(region).endpoint, GO));
    for (lost, payer) in [(0, 1), (1, 1), (0, 8), (1, 8)] {
        open_accounts(&client).await;
        let mut read = Begun::new(go, None, Way::InKeyOrder).await;
        let cursor = &mut read.query.as_mut().unwrap().1.end_cursor;
        *cursor = without_session(cursor, lost);
        // The first batch is then not to be read again.
        insist(async || client.commit(None, vec![account(2, 100)]).await).await;
        insist(async || client.commit(None, vec![account(payer, 50), account(9, 150)]).await).await;
        outcomes.push(read.finish().await);
    }
    assert_eq!(outcomes[..2], [Err(Code::Aborted), Err(Code::Aborted)]);
    assert!(outcomes[2..].contains(&all_but([(8, 50), (9, 150)])), "{outcomes:?}");
}

/// The cursor of a query without an ancestor, with a wrong number for one of its sessions.
fn without_session(cursor: &[u8], place: usize) -> Bytes {
    let (rest, length) = cursor.split_last_chunk().unwrap();
    let (position, note) = rest.split_at(rest.len() - u32::from_le_bytes(*length) as usize);
    let (mut sessions, tail) =
        postcard::take_from_bytes::<Vec<(quorate_protocol::NodeId, u64)>>(note).unwrap();
    sessions.sort_unstable();
    sessions[place].1 ^= 1;
    [position, &postcard::to_stdvec(&sessions).unwrap(), tail, length].concat().into()
}

/// The request after the first reply goes to another node, which remembers nothing of that.
async fn transfer_before_a_sequel_elsewhere(library: &str) -> bool {
    let rig = three_regions(|_| {}).await;
    let look_up = |node: usize, keys: Vec<Vec<u8>>| {
        let body = WholeKeys { keys, ..Default::default() }.encode_to_vec();
        let post = ureq::post(format!("http://{}/v1/projects/test:lookup", rig.nodes[node].endpoint))
            .header("content-type", "application/x-protobuf")
            .header("x-goog-api-client", library);
        tokio::task::block_in_place(|| post.send(body)?.into_body().read_to_vec())
    };
    let client = Client::new(&rig.nodes[0].endpoint);
    open_accounts(&client).await;
    let keys = Vec::from_iter((1..=6).map(|number| key(&[("Account", number)]).encode_to_vec()));
    let deferred = WholeKeys::decode(&look_up(0, keys).unwrap()[..]).unwrap().keys;
    let last = look_up(1, deferred.clone()).unwrap();
    assert!(balances(entities(pb::LookupResponse::decode(&last[..]).unwrap().found)).contains_key(&6));
    insist(async || client.commit(None, vec![account(1, 50), account(6, 150)]).await).await;
    matches!(look_up(2, deferred), Err(ureq::Error::StatusCode(400 | 409)))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keys_that_carry_their_note_show_a_transfer_to_another_node() {
    for library in [JAVA, NODE] {
        assert!(transfer_before_a_sequel_elsewhere(library).await, "{library}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 4600:")]
async fn known_issue_4600_another_node_notices_a_transfer_across_the_replies_of_rubys_library() {
    let is_refused = transfer_before_a_sequel_elsewhere(RUBY).await;
    assert!(is_refused, "known issue 4600: the lookup has shown a credit without its debit");
}
