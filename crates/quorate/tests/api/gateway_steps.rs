//! A node checks a gateway's steps as it does a client's calls, so a faulty gateway can harm only its own project.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use quorate_call::prepare::NOTE_FIELD;
use quorate_call::wire::{self, Head, Preface, Reply, Request};
use quorate_call::{Library, Method, Order};
use quorate_entity::pb::commit_request::TransactionSelector;
use quorate_entity::pb::read_options::{ConsistencyType, ReadConsistency};
use quorate_entity::{Period, group_of, pb, put_bytes};
use quorate_lab::{Fault, NodeInfo};
use quorate_protocol::{NodeId, Partition, ReadStamp, RegionId};
use quorate_transport::frame::Connection;
use quorate_transport::uptime;
use quorate_txn::{Fate, Handle, Issuer, Step, Terms, Ticket};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tonic::Code;

use crate::Running;
use crate::calls::{Client, add, key};
use crate::expensive::patiently;
use crate::holding::{lookup, metric};

const DEMO: [&str; 2] = ["demo", ""];

/// Sends a `Hello`, with what follows it in its frame.
async fn greet(node: &NodeInfo, worker: u16, rest: impl serde::Serialize) -> (Connection, Reply) {
    let mut socket = TcpStream::connect(&node.endpoint).await.unwrap();
    let preface = Preface { version: wire::VERSION, is_encrypted: false, partition: Partition(worker) };
    socket.write_all(&preface.encode()).await.unwrap();
    let mut connection = Connection::over(socket);
    connection.send(&(Head::of(1), Request::Hello(None), rest)).await.unwrap();
    let (_, reply) = connection.inbox.next::<(u64, Reply)>().await.unwrap();
    (connection, reply)
}

/// Connects as a gateway on another machine.
async fn connect(node: &NodeInfo, worker: u16) -> Connection {
    greet(node, worker, quorate_protocol::ClockName(!quorate_transport::clock_name().0)).await.0
}

/// Bug 1400.
#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_does_not_name_its_clock_is_refused() {
    let running = Running::start(|_| {}).await;
    let (_, reply) = greet(&running.nodes[0], 0, ()).await;
    assert!(matches!(reply, Reply::Refusal(_, why) if why.contains("Upgrade the older one")));
}

/// The cut-off node still has the group in memory, and is still one of its lease regions. One of the two links is that of
/// a worker which does not own the group.
#[tokio::test(flavor = "multi_thread")]
async fn a_read_is_warm_on_any_workers_link_but_only_while_its_node_holds_a_lease() {
    let settings = vec!["workers=2".into(), "min_workers=2".into()];
    let running =
        Running::start(|options| (options.partitions, options.settings) = (Some(2), settings)).await;
    let (node, other) = (&running.nodes[0], &Client::plain(&running.nodes[1]));
    let mut links = [connect(node, 0).await, connect(node, 1).await];
    let request = Bytes::from(lookup(&["a"], None).encode_to_vec());
    let read = async |connection: &mut Connection| {
        // The node has this machine's clock.
        let (now, elapsed) = (uptime(), Duration::from_millis(600));
        let call = Request::Call {
            traced: None,
            needs: None,
            origin: None,
            stamps: [(
                NodeId { region: RegionId::new(0), number: 0 },
                ReadStamp { reading: now - elapsed, elapsed },
            )]
            .into(),
            order: Cow::Owned(Order::plain(Method::Lookup, Library::None, request.clone())),
            expires: now + Duration::from_millis(500),
        };
        connection.send(&(Head::of(2), call)).await.unwrap();
        let (2u64, Reply::Answer(answer)) = connection.inbox.next().await.unwrap() else { return None };
        let response = pb::LookupResponse::decode(answer.result.ok()?.bytes()).unwrap();
        assert!(response.read_time.is_some());
        Some(response.found)
    };
    let own = &Client::plain(node);
    own.commit(None, &[add("a", 1)]).await.unwrap();
    let written = own.lookup(vec![key("a")]).await.unwrap().found;
    let warming = async {
        for (link, warm_reads) in links.iter_mut().zip([3, 6]) {
            while metric(node, "quorate_warm_reads_total").await < Some(warm_reads) {
                assert!(read(link).await.is_none_or(|found| found == written));
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(60), warming).await.expect("no read was warm");

    running.demo.inject(Fault::Dark { region: node.region }).await.unwrap();
    patiently(async || other.commit(None, &[add("a", 1)]).await).await.unwrap();
    for link in &mut links {
        assert_eq!(read(link).await, None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_takes_no_step_that_is_late_or_early_or_that_names_another_group() {
    let running = Running::start(|_| {}).await;
    let client = Client::plain(&running.nodes[0]);
    let mut connection = connect(&running.nodes[0], 0).await;
    let mut commit = async |terms: Terms, step: Step, seconds: u64| {
        let transaction_selector =
            Some(TransactionSelector::Transaction(Handle::new(DEMO, terms).to_bytes(DEMO)));
        let (project_id, mutations) = ("demo".into(), vec![add("mailbox", 1)]);
        let request = pb::CommitRequest { project_id, mutations, transaction_selector, ..Default::default() };
        let order =
            Order { step, ..Order::plain(Method::Commit, Library::None, request.encode_to_vec().into()) };
        let call = Request::Call {
            traced: None,
            needs: None,
            origin: None,
            stamps: Default::default(),
            order: Cow::Owned(order),
            expires: uptime() + Duration::from_secs(seconds),
        };
        connection.send(&(Head::of(2), call)).await.unwrap();
        let (2u64, Reply::Answer(answer)) = connection.inbox.next().await.unwrap() else {
            panic!("the call has no answer")
        };
        (answer.result.map_or_else(|why| why.0.into(), |_| Code::Ok), answer.report.fate)
    };
    let of_node = *Handle::parse(DEMO, &client.begin().await.unwrap()).unwrap();
    let terms = Terms { issuer: Issuer::Gateway { list: [1; 8] }, ..of_node };
    let step = |ticket, root| Step::Commit { ticket, primary: key(root).encode_to_vec().into() };
    let partition_id = Some(pb::PartitionId { project_id: "other".into(), ..Default::default() });
    let invalid = [
        (of_node, step(None, "mailbox")),
        (terms, step(None, "unwritten")),
        (terms, Step::Read(None)),
        (terms, Step::Settle(pb::Key { partition_id, ..key("mailbox") }.encode_to_vec().into())),
        (Terms { read_only: true, ..terms }, step(None, "mailbox")),
    ];
    for (terms, step) in invalid {
        assert_eq!(commit(terms, step.clone(), 4).await, (Code::InvalidArgument, Fate::Nothing), "{step:?}");
    }
    let made_up = Ticket { partition: Partition(u16::MAX), secret: [0; 16], is_provisional: false };
    assert_eq!(commit(terms, step(Some(made_up), "mailbox"), 4).await, (Code::Aborted, Fate::NoHome));
    for begun in [terms.begun + 30_000_000, u64::MAX] {
        assert_eq!(
            commit(Terms { begun, ..terms }, step(None, "mailbox"), 4).await,
            (Code::Unavailable, Fate::Nothing)
        );
    }
    assert_eq!(commit(terms, step(None, "mailbox"), 0).await.1, Fate::Nothing);
    assert_eq!(client.get(None, "mailbox").await.unwrap(), 0);
    for _copy in 0..2 {
        assert_eq!(commit(terms, step(None, "mailbox"), 4).await, (Code::Ok, Fate::Committed));
    }
    assert_eq!(client.get(None, "mailbox").await.unwrap(), 1);
}

/// A gateway of `8ca22a63` passes on the note that Go's keys have carried, and does not say that they have.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue 10906:")]
async fn known_issue_10906_a_crossed_snapshot_lookup_is_answered_through_an_old_gateway() {
    let running = Running::start(|_| {}).await;
    let (client, mut connection) = (Client::plain(&running.nodes[0]), connect(&running.nodes[0], 0).await);
    let transfer = async || client.commit(Some(&client.begin().await?), &[add("a", -1), add("b", 1)]).await;
    patiently(&transfer).await.unwrap();
    let shown = patiently(async || client.lookup(vec![key("a")]).await).await.unwrap().found.remove(0);
    patiently(&transfer).await.unwrap();
    patiently(async || client.lookup(vec![key("a"), key("b")]).await).await.unwrap();

    let (group, from) = (group_of(&shown.entity.unwrap().key.unwrap()).unwrap(), shown.version as u64);
    let note = postcard::to_stdvec(&BTreeMap::from([(group, Period { from, until: from + 1 })])).unwrap();
    let eventual = ConsistencyType::ReadConsistency(ReadConsistency::Eventual.into());
    let read_options = Some(pb::ReadOptions { consistency_type: Some(eventual) });
    let mut request = pb::LookupRequest { read_options, ..lookup(&["b"], None) }.encode_to_vec();
    put_bytes(&mut request, NOTE_FIELD, &[&note]);
    let call = Request::Call {
        traced: None,
        needs: None,
        origin: None,
        stamps: Default::default(),
        order: Cow::Owned(Order::plain(Method::Lookup, Library::Go, request.into())),
        expires: uptime() + Duration::from_secs(4),
    };
    connection.send(&(Head::of(2), call)).await.unwrap();
    let (2u64, Reply::Answer(answer)) = connection.inbox.next().await.unwrap() else { panic!("no answer") };
    assert!(answer.result.is_ok(), "known issue 10906: the note passes for a guess");
}
