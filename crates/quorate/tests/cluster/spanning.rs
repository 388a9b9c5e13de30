//! Transactions over several groups.

use std::cell::Cell;

use futures_util::future::join_all;
use pb::read_options::{ConsistencyType, ReadConsistency};
use prost::bytes::Bytes;
use quorate_lab::{Fault, GatewayInfo, Region};
use tonic::{Code, Result};

use crate::build::int;
use crate::client::{Client, integer, key, pb, write};
use crate::rig::{Rig, eventually};

const STRONG: ConsistencyType = ConsistencyType::ReadConsistency(ReadConsistency::Strong as i32);
const EVENTUAL: ConsistencyType = ConsistencyType::ReadConsistency(ReadConsistency::Eventual as i32);

pub fn set(kind: &str, group: i64, count: i64) -> pb::Mutation {
    write(pb::Entity { key: Some(key(&[(kind, group)])), properties: [("count".into(), int(count))].into() })
}

pub fn insert(kind: &str, group: i64) -> pb::Mutation {
    let entity = pb::Entity { key: Some(key(&[(kind, group)])), ..Default::default() };
    pb::Mutation { operation: Some(pb::mutation::Operation::Insert(entity)), ..Default::default() }
}

fn within(transaction: &Bytes) -> ConsistencyType {
    ConsistencyType::Transaction(transaction.clone())
}

pub async fn sum(
    client: &Client,
    how: ConsistencyType,
    kind: &str,
    groups: impl IntoIterator<Item = i64>,
) -> Result<i64> {
    let found = client.lookup(how, groups.into_iter().map(|group| key(&[(kind, group)])).collect()).await?;
    Ok(found.iter().map(|entity| integer(&entity.properties["count"])).sum())
}

/// How many entities of this kind have this count, by a query without an ancestor.
async fn having(client: &Client, how: ConsistencyType, kind: &str, count: i64) -> Result<usize> {
    let filter_type = Some(pb::filter::FilterType::PropertyFilter(pb::PropertyFilter {
        property: Some(pb::PropertyReference { name: "count".into() }),
        op: pb::property_filter::Operator::Equal.into(),
        value: Some(int(count)),
    }));
    let (kind, filter) = (vec![pb::KindExpression { name: kind.into() }], Some(pb::Filter { filter_type }));
    Ok(client.query(Some(how), pb::Query { kind, filter, ..Default::default() }).await?.entity_results.len())
}

async fn begin_read_only(client: &Client) -> Result<Bytes> {
    let mode = Some(pb::transaction_options::Mode::ReadOnly(Default::default()));
    client.begin_with(pb::TransactionOptions { mode }).await
}

/// A cluster with a client of one node, and one of a gateway in another region.
pub async fn start() -> (Rig, [Client; 2]) {
    let rig = Rig::start_with(|options| options.gateways = true).await;
    let listing = std::fs::read(rig.demo.dir().join("cluster.json")).unwrap();
    let gateways = serde_json::from_slice::<serde_json::Value>(&listing).unwrap()["gateways"].take();
    let gateways: Vec<GatewayInfo> = serde_json::from_value(gateways).unwrap();
    let clients = [rig.client(Region::UsEast), Client::new(&gateways[Region::UsCentral.index()].endpoint)];
    (rig, clients)
}

#[tokio::test]
async fn transactions_span_groups_at_a_node_and_through_a_gateway() {
    let (_rig, [direct, gateway]) = &start().await;
    join_all([(direct, gateway, "A"), (gateway, direct, "B")].map(async |(client, other, name)| {
        let kinds = [1, 2, 3, 4].map(|number| format!("{name}{number}"));
        tokio::join!(
            all_or_nothing(client, other, &kinds[0]),
            what_was_only_read_is_checked(client, other, &kinds[1]),
            a_query_keeps_a_value_unique(client, other, &kinds[2]),
            a_read_only_transaction_keeps_its_kind(client, other, &kinds[3]),
        )
    }))
    .await;
}

async fn all_or_nothing(client: &Client, other: &Client, kind: &str) {
    let all = Vec::from_iter((1..=40).map(|group| set(kind, group, group)));
    let first = client.commit(None, all.clone()).await.unwrap();
    assert_eq!(sum(other, STRONG, kind, 1..=40).await.unwrap(), 820);

    let transaction = client.begin().await.unwrap();
    sum(client, within(&transaction), kind, [7]).await.unwrap();
    let second = client.commit(Some(transaction.clone()), all.clone()).await.unwrap();
    for result in &second.mutation_results {
        assert_eq!((result.create_time, result.update_time), (first.commit_time, second.commit_time));
    }
    assert_eq!(other.commit(Some(transaction.clone()), all).await.unwrap(), second);
    assert_eq!(client.rollback(transaction).await.unwrap_err().code(), Code::Unknown);

    let refusal = client.commit(None, vec![set(kind, 41, 1), insert(kind, 1)]).await.unwrap_err();
    assert_eq!(refusal.code(), Code::AlreadyExists);
    assert_eq!(sum(other, STRONG, kind, [41]).await.unwrap(), 0);
}

async fn what_was_only_read_is_checked(client: &Client, other: &Client, kind: &str) {
    for (changed, expected) in [(3, Ok(())), (1, Err(Code::Aborted)), (2, Err(Code::Aborted))] {
        let transaction = client.begin().await.unwrap();
        sum(client, within(&transaction), kind, [1, 2]).await.unwrap();
        other.commit(None, vec![set(kind, changed, 1)]).await.unwrap();
        // The insert fails in the later rounds, but the outdated read is what the client must hear of.
        let commit = client.commit(Some(transaction.clone()), vec![insert(kind, 9)]).await;
        assert_eq!(commit.map(drop).map_err(|it| it.code()), expected);
        assert_eq!(client.rollback(transaction).await.is_ok(), expected.is_err());
    }
    let transaction = begin_read_only(client).await.unwrap();
    assert_eq!(sum(client, within(&transaction), kind, [1, 3]).await.unwrap(), 2);
    other.commit(None, vec![set(kind, 1, 0), set(kind, 2, 2)]).await.unwrap();
    assert_eq!(sum(client, within(&transaction), kind, [1, 3]).await.unwrap(), 2);
    assert_eq!(sum(client, within(&transaction), kind, [2]).await.unwrap_err().code(), Code::Aborted);
}

async fn a_query_keeps_a_value_unique(client: &Client, other: &Client, kind: &str) {
    let begin = async |client: &Client, value| {
        let transaction = client.begin().await.unwrap();
        assert_eq!(having(client, within(&transaction), kind, value).await.unwrap(), 0);
        Some(transaction)
    };
    let (first, rival, unrelated) = tokio::join!(begin(client, 7), begin(other, 7), begin(other, 8));
    let (first, rival, unrelated) = tokio::join!(
        client.commit(first, vec![set(kind, 1, 7)]),
        other.commit(rival, vec![set(kind, 2, 7)]),
        other.commit(unrelated, vec![set(kind, 3, 8)]),
    );
    unrelated.unwrap();
    assert_eq!(
        Vec::from_iter([first, rival].into_iter().filter_map(|it| Some(it.err()?.code()))),
        [Code::Aborted]
    );
    assert_eq!(having(client, STRONG, kind, 7).await.unwrap(), 1);

    let transaction = begin(client, 9).await;
    other.commit(None, vec![set(kind, 3, 9)]).await.unwrap();
    other.commit(None, vec![set(kind, 3, 8)]).await.unwrap();
    assert_eq!(client.commit(transaction, vec![set(kind, 4, 9)]).await.unwrap_err().code(), Code::Aborted);
}

async fn a_read_only_transaction_keeps_its_kind(client: &Client, other: &Client, kind: &str) {
    other.commit(None, vec![set(kind, 1, 1), set(kind, 2, 2)]).await.unwrap();
    let transaction = begin_read_only(client).await.unwrap();
    assert_eq!(having(client, within(&transaction), kind, 2).await.unwrap(), 1);
    other.commit(None, vec![set(kind, 1, 2), set(kind, 3, 2)]).await.unwrap();
    assert_eq!(having(client, STRONG, kind, 2).await.unwrap(), 3);
    for count in [1, 2] {
        assert_eq!(having(client, within(&transaction), kind, count).await.unwrap(), 1);
    }
    client.commit(Some(transaction), Vec::new()).await.unwrap();
}

/// Bugs 2630, 2631 and 2633.
#[tokio::test]
async fn a_query_with_a_limit_conflicts_only_with_changes_up_to_its_last_result() {
    let (_rig, [direct, gateway]) = &start().await;
    let cases = [
        ((9, 99), false),
        ((3, 21), false),
        ((9, 20), false),
        ((9, 19), true),
        ((3, 5), true),
        ((2, 99), true),
        ((1, 99), true),
    ];
    let run = async |client: &Client, kind: String, ((group, count), conflicts): (_, bool)| {
        client.commit(None, Vec::from_iter((1..=3).map(|it| set(&kind, it, 10 * it)))).await.unwrap();
        let by_count = crate::build::query("K/1", &kind, Vec::new(), &["count"]);
        let second = pb::Query { filter: None, offset: 1, limit: Some(1), ..by_count };
        let [writer, reader] = [client.begin().await.unwrap(), begin_read_only(client).await.unwrap()];
        for transaction in [&writer, &reader] {
            let batch = client.query(Some(within(transaction)), second.clone()).await.unwrap();
            assert_eq!((batch.entity_results.len(), batch.read_time.is_some()), (1, true));
        }
        client.commit(None, vec![set(&kind, group, count)]).await.unwrap();
        let other = format!("Other{kind}");
        let read = sum(client, within(&reader), &other, [1]).await.err();
        assert!(read.iter().all(|why| why.message().contains("contention")), "{read:?}");
        for refusal in [read, client.commit(Some(writer), vec![set(&other, 1, 0)]).await.err()] {
            assert_eq!(refusal.map(|why| why.code()), conflicts.then_some(Code::Aborted), "{kind}");
        }
    };
    let all = [(direct, "Direct"), (gateway, "Gateway")]
        .into_iter()
        .flat_map(|(client, name)| cases.map(|case| run(client, format!("{name}{case:?}"), case)));
    join_all(all).await;
}

/// Bug 2638.
#[tokio::test]
async fn no_order_of_reads_aborts_a_transaction_while_nothing_is_written() {
    let (_rig, [_, client]) = &start().await;
    client.commit(None, vec![set("A", 1, 1), set("B", 1, 1)]).await.unwrap();
    let read = async |transaction: &Bytes, choice: u8| match choice % 4 {
        0 => having(client, within(transaction), "A", 1).await,
        1 => having(client, within(transaction), "B", 1).await,
        2 => sum(client, within(transaction), "A", [1]).await.map(|it| it as usize),
        _ => sum(client, within(transaction), "B", [1, 2]).await.map(|it| it as usize),
    };
    join_all((0..16).map(async |first_two| {
        for transaction in [client.begin().await.unwrap(), begin_read_only(client).await.unwrap()] {
            for choice in [first_two / 4, first_two, 0, 1, 2, 3] {
                assert_eq!(read(&transaction, choice).await.unwrap(), 1, "{first_two}");
            }
            client.commit(Some(transaction), Vec::new()).await.unwrap();
        }
    }))
    .await;
}

/// The home is slow, so it goes dark before any other region has heard of its Resolves.
#[tokio::test]
async fn every_sort_of_read_shows_a_commit_whose_home_has_died_before_it_could_resolve() {
    let (rig, [home, gateway]) = &start().await;
    let direct = &rig.client(Region::UsCentral);
    let all = |count| {
        Vec::from_iter((1..=7).map(|group| set("Tally", group, count)).chain([set("Other", 1, count)]))
    };
    direct.commit(None, all(1)).await.unwrap();
    sum(gateway, STRONG, "Tally", 1..=7).await.unwrap();
    rig.inject(Fault::Slow { region: Region::UsEast, ms: 500 }).await;
    let time = home.commit(None, all(5)).await.unwrap().commit_time.unwrap();
    rig.inject(Fault::Dark { region: Region::UsEast }).await;

    let listed = async {
        Ok(integer(
            &direct.batch(4, Bytes::new()).await?.entity_results[0].entity.as_ref().unwrap().properties["count"],
        ))
    };
    let seen = tokio::try_join!(
        sum(gateway, STRONG, "Tally", [2]),
        sum(direct, ConsistencyType::ReadTime(time), "Tally", [3]),
        listed,
        async { sum(gateway, within(&gateway.begin().await?), "Tally", [5]).await },
        direct.mark(6, 1),
        having(direct, STRONG, "Other", 5),
        having(direct, ConsistencyType::ReadTime(time), "Other", 5),
    );
    assert_eq!(seen.unwrap(), (5, 5, 5, 5, 6, 1, 1));
    println!("the untouched group has {:?}", sum(direct, EVENTUAL, "Tally", [7]).await);
    eventually("its replicas have resolved it", async || {
        sum(direct, EVENTUAL, "Tally", [7]).await.ok() == Some(5)
    })
    .await;
}

/// Bug 4000. The home goes dark as in the test above.
#[tokio::test]
async fn a_lookup_that_is_refused_as_too_large_leaves_its_transaction_a_current_snapshot() {
    let (rig, [home, _]) = &start().await;
    let (reader, directories) =
        (&rig.client(Region::UsCentral), format!("/Dir/{}", "d".repeat(1400)).repeat(3));
    let long = |file| pb::Key {
        partition_id: None,
        ..crate::build::key(&format!("B/1{directories}/File/f{file:01000}"))
    };
    let keys = Vec::from_iter((0..900).map(long));
    rig.inject(Fault::Slow { region: Region::UsEast, ms: 500 }).await;
    home.commit(None, vec![set("A", 1, 5), set("B", 1, 5)]).await.unwrap();
    rig.inject(Fault::Dark { region: Region::UsEast }).await;
    eventually("the lookup is refused", async || {
        let transaction = begin_read_only(reader).await.unwrap();
        let refusal = reader.lookup(within(&transaction), keys.clone()).await.unwrap_err();
        let count = sum(reader, within(&transaction), "B", [1]).await;
        count.inspect(|&count| assert_eq!(count, 5)).is_ok() && refusal.code() == Code::InvalidArgument
    })
    .await;
}

/// Bug 3655.
#[tokio::test]
async fn of_two_that_read_one_version_of_a_group_and_only_send_messages_one_commits() {
    let (_rig, clients) = &start().await;
    for (client, user) in clients.iter().zip(1..) {
        let (root, mut outcomes) = (key(&[("User", user)]), Vec::new());
        let under_root = crate::build::value(pb::value::ValueType::KeyValue(root.clone()));
        let filter = Some(crate::build::filter("__key__", crate::build::Op::HasAncestor, under_root));
        let version = pb::Query { filter, ..crate::build::query("K/1", "__entity_group__", Vec::new(), &[]) };
        let transactions = [client.begin().await.unwrap(), client.begin().await.unwrap()];
        for transaction in &transactions {
            client.query(Some(within(transaction)), version.clone()).await.unwrap();
        }
        for transaction in transactions {
            let message = crate::build::send(root.clone(), set("Log", user, 1));
            outcomes.push(client.commit(Some(transaction), vec![message]).await.err().map(|why| why.code()));
        }
        assert_eq!(outcomes, [None, Some(Code::Aborted)]);
    }
}

/// Bug 4002. A reply's time lies 20 s back, which hides the fault for that long.
#[tokio::test]
async fn a_reply_from_a_kept_snapshot_names_a_time_before_the_next_write() {
    let (_rig, clients) = &start().await;
    join_all(clients.iter().zip(["A", "B"]).map(async |(client, kind)| {
        client.commit(None, vec![set(kind, 1, 1)]).await.unwrap();
        let root = crate::build::value(pb::value::ValueType::KeyValue(key(&[(kind, 1)])));
        let query = pb::Query {
            filter: Some(crate::build::filter("__key__", crate::build::Op::HasAncestor, root)),
            ..crate::build::query("K/1", kind, Vec::new(), &[])
        };
        let transaction = begin_read_only(client).await.unwrap();
        client.query(Some(within(&transaction)), query.clone()).await.unwrap();
        sum(client, within(&transaction), kind, [2]).await.unwrap();
        client.commit(None, vec![set(kind, 1, 2)]).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(21)).await;
        let time = client.query(Some(within(&transaction)), query).await.unwrap().read_time.unwrap();
        assert_eq!(sum(client, ConsistencyType::ReadTime(time), kind, [1]).await.unwrap(), 1);
    }))
    .await;
}

/// Bug 6051. With a lock on the calendar, most of these would be aborted.
#[tokio::test]
async fn bookings_that_share_only_a_calendar_all_commit_whichever_group_decides() {
    let (_rig, clients) = &start().await;
    let event = |number| {
        write(pb::Entity { key: Some(key(&[("Calendar", 1), ("Event", number)])), ..Default::default() })
    };
    let book = async |number: i64, is_guest_first: bool| {
        let [client, other] = [number, number + 1].map(|it| &clients[it as usize % 2]);
        let mut mutations = vec![event(number), set("Guest", number, 1)];
        mutations.rotate_left(is_guest_first.into());
        let transaction = client.begin().await?;
        client.lookup(within(&transaction), vec![key(&[("Calendar", 1), ("Event", number)])]).await?;
        let first = client.commit(Some(transaction.clone()), mutations.clone()).await?;
        // Whoever settles the transaction is led to the group that has decided it.
        for client in [client, other] {
            assert_eq!(client.commit(Some(transaction.clone()), mutations.clone()).await.unwrap(), first);
        }
        Ok::<_, tonic::Status>(())
    };
    join_all((1..=60).map(|number| book(number, false))).await.into_iter().for_each(Result::unwrap);

    let is_over = Cell::new(false);
    let keep_busy = async |number: i64| {
        while !is_over.get() {
            _ = clients[0].commit(None, vec![event(1000 + number)]).await;
        }
    };
    let guests_first = async {
        let booked = join_all((61..=80).map(|number| book(number, true))).await;
        is_over.set(true);
        booked
            .into_iter()
            .filter(|it| it.as_ref().inspect_err(|why| assert_eq!(why.code(), Code::Aborted)).is_ok())
            .count()
    };
    let (booked, _) = tokio::join!(guests_first, join_all((0..4).map(keep_busy)));
    let events = Vec::from_iter((1..=80).map(|number| key(&[("Calendar", 1), ("Event", number)])));
    assert_eq!(clients[1].lookup(STRONG, events).await.unwrap().len(), 60 + booked);
    assert_eq!(sum(&clients[1], STRONG, "Guest", 1..=80).await.unwrap(), 60 + booked as i64);
}

const ACCOUNTS: i64 = 24;

/// Moves money between two accounts of the same four. Those always add up to nothing.
async fn transfer(client: &Client) -> Result<()> {
    let (base, from, by) =
        (4 * rand::random_range(0..ACCOUNTS / 4) + 1, rand::random_range(0..4), rand::random_range(1..4));
    let (from, to, transaction) = (base + from, base + (from + by) % 4, client.begin().await?);
    let debit = sum(client, within(&transaction), "Account", [from]).await? - by;
    let credit = sum(client, within(&transaction), "Account", [to]).await? + by;
    assert_eq!(sum(client, within(&transaction), "Account", base..base + 4).await?, 0);
    client
        .commit(Some(transaction), vec![set("Account", to, credit), set("Account", from, debit)])
        .await
        .map(drop)
}

#[tokio::test]
async fn no_money_is_lost_and_no_group_stays_locked_when_all_nodes_die_at_once() {
    let (rig, clients) = &start().await;
    let (commits, is_over) = (Cell::new(0), Cell::new(false));
    let keep_moving = async |client| {
        while !is_over.get() {
            let has_committed = transfer(client).await.is_ok();
            commits.update(|count| count + usize::from(has_committed));
        }
    };
    let crash = async {
        eventually("money has moved", async || commits.get() >= 60).await;
        is_over.set(true);
        join_all(rig.nodes.iter().map(|node| rig.inject(Fault::Kill { node: node.name.clone() }))).await;
    };
    tokio::join!(join_all(clients.iter().cycle().take(8).map(keep_moving)), crash);
    rig.mend().await;
    // A snapshot read settles nothing, so the replicas must do that by themselves.
    let is_whole =
        async || sum(&clients[0], EVENTUAL, "Account", 1..=ACCOUNTS).await.is_ok_and(|total| total == 0);
    eventually("the transfers are whole", is_whole).await;
    for base in (1..=ACCOUNTS).step_by(4) {
        assert_eq!(sum(&clients[0], STRONG, "Account", base..base + 4).await.unwrap(), 0);
    }
}

#[tokio::test]
#[should_panic(expected = "known issue 3067:")]
async fn known_issue_3067_a_transaction_that_has_queried_outlasts_the_restart_of_another_node() {
    let rig =
        Rig::start_with(|it| (it.regions, it.nodes_per_region, it.shards) = (Some(3), Some(2), Some(8)))
            .await;
    let client = Client::new(&rig.nodes.iter().find(|it| it.name == "us-east-1").unwrap().endpoint);
    let transaction = crate::open::insist(async || {
        let transaction = client.begin().await?;
        having(&client, within(&transaction), "A", 1).await.map(|_| transaction)
    })
    .await;
    rig.inject(Fault::Kill { node: "us-east-2".into() }).await;
    rig.mend().await;
    client.commit(Some(transaction), vec![set("B", 1, 1)]).await.expect("known issue 3067: it has no rival");
}

#[tokio::test]
#[should_panic(expected = "known issue 3073:")]
async fn known_issue_3073_every_read_of_an_aborted_transaction_is_told_the_reason() {
    let rig = crate::open::three_regions(|_| {}).await;
    let client = rig.client(Region::UsEast);
    let (first, second) = crate::open::insist(async || {
        let transaction = client.begin().await?;
        let read = async |group| sum(&client, within(&transaction), "A", [group]).await;
        read(1).await?;
        client.commit(None, vec![set("A", 1, 1)]).await?;
        Ok((read(2).await.unwrap_err(), read(3).await.unwrap_err()))
    })
    .await;
    let [first, second] = [&first, &second].map(|error| crate::top::split_id(error).0);
    assert_eq!(first, second, "known issue 3073: only the first is");
}
