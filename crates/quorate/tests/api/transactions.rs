//! A commit applies at most once, and every answer about it is true, whichever node is asked.

use std::time::{Duration, Instant};

use quorate_lab::{ChildDemo, DemoOptions, Fault};
use tokio::task::JoinSet;
use tonic::Code;

use crate::calls::{Client, add, code};
use crate::over_http::{field, post, post_part};
use crate::revocation::inject;
use crate::security::Secure;
use crate::{BINARY, Running};

#[tokio::test(flavor = "multi_thread")]
async fn transactions_tell_the_truth_at_any_node() {
    let running = Running::start(|_| {}).await;
    let (home, other) = (&Client::plain(&running.nodes[0]), &Client::plain(&running.nodes[1]));
    tokio::join!(
        resends_change_nothing(home, other),
        a_rolled_back_transaction_never_commits(home, other),
        reads_see_one_state(home, other),
        racing_ends_agree(home, other),
        mistakes_leave_it_open(home),
        a_commit_that_is_sent_twice_at_once_succeeds(home),
    );
    the_log_decides_once_the_home_is_gone(&running, home, other).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn transactions_tell_the_truth_at_any_worker() {
    let running = Running::start(|options| {
        (options.partitions, options.settings) = (Some(4), vec!["workers=3".into()]);
    })
    .await;
    // Connections that are open together go to different workers.
    let [home, neighbour, third] = &[(); 3].map(|()| Client::plain(&running.nodes[0]));
    let abroad = &[(); 3].map(|()| Client::plain(&running.nodes[1]));
    for client in [home, neighbour, third].into_iter().chain(abroad) {
        client.get(None, "first").await.unwrap();
    }
    tokio::join!(
        resends_change_nothing(home, neighbour),
        a_rolled_back_transaction_never_commits(neighbour, third),
        reads_see_one_state(third, home),
        racing_ends_agree(neighbour, home),
    );
    for (home, other) in
        [home, neighbour, third].into_iter().flat_map(|home| abroad.iter().map(move |it| (home, it)))
    {
        // A commit that reached a worker without the transaction's reads would pass unchecked.
        let transaction = &home.begin().await.unwrap();
        let before = other.get(Some(transaction), "contended").await.unwrap();
        home.commit(None, &[add("contended", 1)]).await.unwrap();
        assert_eq!(third.get(Some(transaction), "contended").await.unwrap(), before);
        assert_eq!(code(neighbour.commit(Some(transaction), &[add("contended", 100)]).await), Code::Aborted);
    }
    assert_eq!(home.get(None, "contended").await.unwrap(), 9);
}

pub async fn resends_change_nothing(home: &Client, other: &Client) {
    let (transaction, mutations) = (&home.begin().await.unwrap(), [add("resent", 1), add("resent/?", 1)]);
    let first = other.commit(Some(transaction), &mutations).await.unwrap();
    assert!(first.mutation_results[1].key.is_some());
    for node in [home, other] {
        assert_eq!(node.commit(Some(transaction), &mutations).await.unwrap(), first);
        for another in [&mutations[..1], &[add("resent", 5)], &[add("elsewhere", 5)], &[]] {
            assert_eq!(code(node.commit(Some(transaction), another).await), Code::InvalidArgument);
        }
        assert_eq!(code(node.rollback(transaction).await), Code::Unknown);
    }
    assert_eq!(home.get(None, "resent").await.unwrap(), 1);
    assert_eq!(home.get(None, "elsewhere").await.unwrap(), 0);
}

pub async fn a_rolled_back_transaction_never_commits(home: &Client, other: &Client) {
    let transaction = &home.begin().await.unwrap();
    other.rollback(transaction).await.unwrap();
    home.rollback(transaction).await.unwrap();
    assert_eq!(code(home.commit(Some(transaction), &[add("undone", 1)]).await), Code::InvalidArgument);
    assert_eq!(home.get(None, "undone").await.unwrap(), 0);
}

pub async fn reads_see_one_state(home: &Client, other: &Client) {
    let transaction = &home.begin().await.unwrap();
    let (a, b) = tokio::join!(home.get(Some(transaction), "pair/a"), other.get(Some(transaction), "pair/b"));
    assert_eq!((a.unwrap(), b.unwrap()), (0, 0));
    other.commit(None, &[add("pair/b", 1), add("pair/c", 1)]).await.unwrap();
    assert_eq!(home.get(Some(transaction), "pair/c").await.unwrap(), 0);
    assert_eq!(code(home.commit(Some(transaction), &[add("pair/a", 1)]).await), Code::Aborted);
    other.rollback(transaction).await.unwrap();
}

pub async fn racing_ends_agree(home: &Client, other: &Client) {
    let mut committed = 0;
    for (committer, canceller) in [(home, other), (other, home), (home, home)] {
        let (transaction, mutations) = (&home.begin().await.unwrap(), [add("raced", 1)]);
        let commit = || committer.commit(Some(transaction), &mutations);
        let (first, second, rollback) = tokio::join!(commit(), commit(), canceller.rollback(transaction));
        assert_eq!(first.is_ok(), second.is_ok());
        assert_ne!(first.is_ok(), rollback.is_ok());
        committed += i64::from(first.is_ok());
    }
    assert_eq!(home.get(None, "raced").await.unwrap(), committed);
}

/// Bug 4593. A commit of several groups takes longer than a cancellation.
pub async fn a_commit_that_is_sent_twice_at_once_succeeds(home: &Client) {
    let mutations = [add("twice", 1), add("twice too", 1)];
    for mutations in [&mutations[..1], &mutations] {
        let transaction = &home.begin().await.unwrap();
        home.get(Some(transaction), "twice").await.unwrap();
        let commit = || home.commit(Some(transaction), mutations);
        let (first, second) = tokio::join!(commit(), commit());
        assert_eq!(first.unwrap(), second.unwrap());
    }
}

pub async fn mistakes_leave_it_open(home: &Client) {
    let transaction = &home.begin().await.unwrap();
    home.get(Some(transaction), "here").await.unwrap();
    let too_many = Vec::from_iter((0..501).map(|group| add(&format!("there{group}"), 1)));
    assert_eq!(code(home.commit(Some(transaction), &too_many).await), Code::InvalidArgument);
    assert_eq!(
        code(home.commit(Some(&transaction.slice(1..)), &[add("here", 1)]).await),
        Code::InvalidArgument
    );
    home.commit(Some(transaction), &[add("here", 1)]).await.unwrap();
}

async fn the_log_decides_once_the_home_is_gone(running: &Running, home: &Client, other: &Client) {
    let (done, open, mutations) =
        (&home.begin().await.unwrap(), &home.begin().await.unwrap(), [add("orphan/?", 1)]);
    let first = home.commit(Some(done), &mutations).await.unwrap();
    running.demo.inject(Fault::Dark { region: running.nodes[0].region }).await.unwrap();

    assert_eq!(code(other.rollback(done).await), Code::Unknown);
    assert_eq!(other.commit(Some(done), &mutations).await.unwrap(), first);
    assert_eq!(code(other.commit(Some(open), &[add("orphan", 1)]).await), Code::Aborted);
    other.rollback(open).await.unwrap();

    // The home was only cut off, and still holds the transaction open.
    running.demo.inject(Fault::Heal).await.unwrap();
    running.demo.ready(Duration::from_secs(60)).await.unwrap();
    assert_eq!(code(home.commit(Some(open), &[add("orphan", 1)]).await), Code::Aborted);
    assert_eq!(other.get(None, "orphan").await.unwrap(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_was_aborted_without_its_home_commits_in_no_group() {
    let running = Running::start(|_| {}).await;
    let (home, other) = (&Client::plain(&running.nodes[0]), &Client::plain(&running.nodes[4]));
    let (a, b) = (running.nodes[0].region, running.nodes[4].region);
    let heal = async || {
        running.demo.inject(Fault::Heal).await.unwrap();
        running.demo.ready(Duration::from_secs(60)).await.unwrap();
    };
    for fault in [Fault::Cut { a, b, one_way: false }, Fault::Dark { region: a }] {
        let done = &home.begin().await.unwrap();
        home.commit(Some(done), &[add("done", 1)]).await.unwrap();
        let [read, written, empty, slow] =
            &[home.begin().await, home.begin().await, home.begin().await, home.begin().await]
                .map(Result::unwrap);
        running.demo.inject(fault).await.unwrap();

        assert_ne!(code(other.get(Some(done), "elsewhere").await), Code::Aborted);
        assert_ne!(code(other.rollback(done).await), Code::Ok);
        let told = [code(other.get(Some(read), "elsewhere").await), code(other.rollback(read).await)];
        for transaction in [written, empty] {
            assert_eq!(code(other.commit(Some(transaction), &[add("elsewhere", 1)]).await), Code::Aborted);
            other.rollback(transaction).await.unwrap();
        }

        heal().await;
        let is_final = told[0] == Code::Aborted || told[1] == Code::Ok;
        assert_eq!(home.commit(Some(read), &[add("read", 1)]).await.is_err(), is_final);
        assert_eq!(code(home.commit(Some(written), &[add("written", 1)]).await), Code::Aborted);
        assert_eq!(code(home.commit(Some(empty), &[]).await), Code::Aborted);
        assert_eq!(home.get(None, "written").await.unwrap(), 0);
        // A transaction that nobody has asked about commits, however old it is.
        home.commit(Some(slow), &[add("slow", 1)]).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_that_has_committed_is_never_called_aborted_after_its_home_is_lost() {
    let running = Running::start(|_| {}).await;
    let [home, other, third] = &[0, 1, 2].map(|node| Client::plain(&running.nodes[node]));
    let [wrote, read, idle] =
        &[home.begin().await, home.begin().await, home.begin().await].map(Result::unwrap);
    let first = [add("first", 1)];
    home.get(Some(read), "first").await.unwrap();
    let commits = [(wrote, &first[..]), (read, &[]), (idle, &[])];
    for (transaction, mutations) in commits {
        home.commit(Some(transaction), mutations).await.unwrap();
    }
    let ask = async |node: &Client| {
        for (transaction, mutations) in commits {
            assert_eq!(
                code(node.commit(Some(transaction), &[add("second", 1)]).await),
                Code::InvalidArgument
            );
            assert_eq!(code(node.get(Some(transaction), "second").await), Code::InvalidArgument);
            assert_eq!(code(node.rollback(transaction).await), Code::Unknown);
            node.commit(Some(transaction), mutations).await.unwrap();
        }
    };
    running.demo.inject(Fault::Kill { node: running.nodes[0].name.clone() }).await.unwrap();
    assert_eq!(code(third.rollback(wrote).await), Code::Unknown);
    ask(other).await;
    running.demo.inject(Fault::Start { node: running.nodes[0].name.clone() }).await.unwrap();
    running.demo.ready(Duration::from_secs(60)).await.unwrap();
    ask(&Client::plain(&running.nodes[0])).await;
    assert_eq!((other.get(None, "first").await.unwrap(), other.get(None, "second").await.unwrap()), (1, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_whose_home_is_dark_can_be_rolled_back_anywhere() {
    let running = Running::start(|_| {}).await;
    let [home, other, third] = &[0, 1, 2].map(|node| Client::plain(&running.nodes[node]));
    let [idle, read, reading] =
        &[home.begin().await, home.begin().await, home.begin().await].map(Result::unwrap);
    home.get(Some(read), "counter").await.unwrap();
    running.demo.inject(Fault::Dark { region: running.nodes[0].region }).await.unwrap();

    assert_eq!(code(other.get(Some(reading), "counter").await), Code::Aborted);
    for transaction in [idle, read, reading] {
        third.rollback(transaction).await.unwrap();
    }
    running.demo.inject(Fault::Heal).await.unwrap();
    running.demo.ready(Duration::from_secs(60)).await.unwrap();
    for transaction in [idle, read, reading] {
        // The Rollback that was passed to the home may have waited in the dark link, and have reached it since.
        let refusal = home.commit(Some(transaction), &[add("counter", 1)]).await.unwrap_err();
        let is_told = refusal.code() == Code::InvalidArgument && refusal.message().contains("rolled back");
        assert!(refusal.code() == Code::Aborted || is_told, "{refusal:?}");
    }
}

/// After any other code, Java's client or ndb would run the transaction again, or report it as refused.
#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_that_does_not_succeed_gets_unknown() {
    let running = Running::start(|_| {}).await;
    let (home, other) = (Client::plain(&running.nodes[0]), &running.nodes[1]);
    let transaction = &home.begin().await.unwrap();
    home.commit(Some(transaction), &[add("counter", 1)]).await.unwrap();
    assert_eq!(code(home.rollback(transaction).await), Code::Unknown);

    running.demo.inject(Fault::Dark { region: other.region }).await.unwrap();
    let (request, client) = (field(1, transaction), Client::plain(other));
    let (without_majority, over_http, before_admission) = tokio::join!(
        client.rollback(transaction),
        post(other, "rollback", "", &request),
        post_part(other, "rollback", "", &request, 1000),
    );
    assert_eq!([code(without_majority), code(over_http), code(before_admission)], [Code::Unknown; 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transactions_reads_do_not_fail_one_after_another() {
    let running = Running::start(|_| {}).await;
    let client = Client::plain(&running.nodes[0]);
    let transaction = client.begin().await.unwrap();
    running.demo.inject(Fault::Dark { region: running.nodes[0].region }).await.unwrap();
    let began = Instant::now();
    let reads = (0..8).map(|_| (client.clone(), transaction.clone()));
    let reads =
        reads.map(|(client, transaction)| async move { client.get(Some(&transaction), "counter").await });
    for answer in JoinSet::from_iter(reads).join_all().await {
        assert_eq!(code(answer), Code::Unavailable);
    }
    // Each takes 4.5 s.
    assert!(began.elapsed() < Duration::from_secs(18), "the last failed after {:?}", began.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn no_setting_lets_a_transaction_read_without_a_majority() {
    let dir = tempfile::tempdir().unwrap();
    let options =
        DemoOptions { settings: vec!["optimistic_reads=true".into()], ..DemoOptions::new(dir.path()) };
    assert!(ChildDemo::start(BINARY.as_ref(), &options).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_node_still_rolls_back() {
    let running = Running::start(|options| {
        (options.partitions, options.settings) = (Some(1), vec!["max_requests=16".into()]);
    })
    .await;
    let (client, mut transactions) = (Client::plain(&running.nodes[0]), Vec::new());
    for _ in 0..40 {
        transactions.push(client.begin().await.unwrap());
    }
    running.demo.inject(Fault::Dark { region: running.nodes[0].region }).await.unwrap();
    let (mut crowd, (filled, mut is_full)) = (JoinSet::new(), tokio::sync::watch::channel(false));
    for _ in 0..100 {
        let (client, filled) = (client.clone(), filled.clone());
        crowd.spawn(async move {
            loop {
                if client.get(None, "counter").await.is_err_and(|it| it.message().contains("limit: call/")) {
                    filled.send_replace(true);
                }
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        });
    }
    tokio::time::timeout(Duration::from_secs(60), is_full.wait_for(|&is_full| is_full))
        .await
        .unwrap()
        .unwrap();
    for transaction in &transactions {
        client.rollback(transaction).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_succeeds_although_its_home_refuses_it() {
    let secure = &Secure::start().await;
    let (token, nodes) = (secure.token("--access write --project mail"), &secure.running.nodes);
    let [home, other] = [0, 1].map(|node| secure.client(node, "mail", Some(&token)));
    let transaction = &home.begin().await.unwrap();
    // The home still hears the other node. But it has no majority, so it soon cannot judge a token.
    for node in &nodes[2..] {
        inject(secure, Fault::Cut { a: nodes[0].region, b: node.region, one_way: false }).await;
    }
    let refuses = async {
        while home.begin().await.is_ok() {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), refuses).await.unwrap();
    other.rollback(transaction).await.unwrap();
}

/// The transactions of a node that is lost all come to the others at once.
#[tokio::test(flavor = "multi_thread")]
async fn rollbacks_wait_for_room_instead_of_leaving_their_clients_in_doubt() {
    let running = Running::start(|options| {
        (options.partitions, options.settings) = (Some(1), vec!["max_requests=16".into()]);
    })
    .await;
    let (home, other) = (Client::plain(&running.nodes[0]), Client::plain(&running.nodes[1]));
    let mut transactions = Vec::new();
    for _ in 0..150 {
        transactions.push(home.begin().await.unwrap());
    }
    running.demo.inject(Fault::Kill { node: running.nodes[0].name.clone() }).await.unwrap();
    let rollbacks = transactions.into_iter().map(|transaction| {
        let other = other.clone();
        async move { other.rollback(&transaction).await }
    });
    for failure in JoinSet::from_iter(rollbacks).join_all().await.into_iter().filter_map(Result::err) {
        // On a starved machine a majority may not answer in time.
        assert!(!failure.message().contains("refused this call"), "{failure}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_rollback_succeeds_under_an_overload_that_lasts() {
    let running = Running::start(|options| {
        (options.partitions, options.settings) = (Some(1), vec!["max_requests=16".into()]);
    })
    .await;
    let (home, other) = (Client::plain(&running.nodes[0]), Client::plain(&running.nodes[1]));
    let mut transactions = Vec::new();
    for _ in 0..6000 {
        transactions.push(home.begin().await.unwrap());
    }
    running.demo.inject(Fault::Kill { node: running.nodes[0].name.clone() }).await.unwrap();
    running.demo.inject(Fault::Slow { region: running.nodes[1].region, ms: 200 }).await.unwrap();
    let mut rollbacks = tokio::task::JoinSet::new();
    for (transaction, other) in transactions.into_iter().zip(std::iter::repeat(other)) {
        rollbacks.spawn(async move { code(other.rollback(&transaction).await) });
    }
    let in_doubt = rollbacks.join_all().await.into_iter().filter(|&code| code == Code::Unknown).count();
    assert_eq!(in_doubt, 0, "a majority could have told");
}
