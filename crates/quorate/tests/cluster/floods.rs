//! The requests of every bug that once exhausted a node's memory, all at once. It takes minutes: `make test-floods`.

use std::collections::BTreeMap;
use std::fs;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use pb::composite_filter::Operator::{And, Or};
use pb::datastore_client::DatastoreClient;
use pb::filter::FilterType;
use pb::property_filter::Operator;
use pb::read_options::{ConsistencyType, ReadConsistency};
use pb::value::ValueType;
use prost::Message;
use quorate_lab::NodeInfo;
use quorate_lab::Region::{EuEast, UsCentral, UsEast};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tonic::Result;
use tonic::transport::{Channel, Endpoint};

use crate::client::{key, pb, put_noise, write};
use crate::recovery::{restart_into_tables, run};
use crate::rig::{Rig, eventually};

const CACHE_MIB: usize = 8;
/// The rows of the table in `docs/operations.md`, for two workers, and the store's cache.
const ALLOWED_MIB: usize =
    1280 + 3 * 256 + 96 + 128 + 768 + 384 + 96 + 96 + 256 + 192 + 96 + 1280 + CACHE_MIB * 3 / 2;
const LENGTH: Duration = Duration::from_secs(90);
const HOSTILE: &str = "hostile";
const EVENTUAL: ConsistencyType = ConsistencyType::ReadConsistency(ReadConsistency::Eventual as i32);
const STRONG: ConsistencyType = ConsistencyType::ReadConsistency(ReadConsistency::Strong as i32);

/// One connection of one project.
#[derive(Clone)]
struct Caller(DatastoreClient<Channel>, &'static str);

impl Caller {
    fn new(node: &NodeInfo, project: &'static str) -> Caller {
        let channel = Endpoint::new(format!("http://{}", node.endpoint)).unwrap().connect_lazy();
        Caller(DatastoreClient::new(channel).max_decoding_message_size(16 << 20), project)
    }

    async fn commit(&self, mutations: Vec<pb::Mutation>) -> Result<()> {
        let (project_id, mode) = (self.1.into(), pb::commit_request::Mode::NonTransactional.into());
        let request = pb::CommitRequest { project_id, mode, mutations, ..Default::default() };
        self.0.clone().commit(request).await.map(drop)
    }

    /// Writes each list in one commit, a few at a time, and sends again what is refused.
    async fn store(&self, commits: impl Iterator<Item = Vec<pb::Mutation>>) {
        for some in Vec::from_iter(commits).chunks(16) {
            let store = |mutations: &Vec<pb::Mutation>| {
                let mutations = mutations.clone();
                eventually("it is stored", async move || self.commit(mutations.clone()).await.is_ok())
            };
            join_all(some.iter().map(store)).await;
        }
    }

    async fn lookup(&self, how: ConsistencyType, keys: Vec<pb::Key>) -> Result<()> {
        self.0.clone().lookup(crate::client::keeping_ids(lookup(self.1, how, keys))).await.map(drop)
    }

    async fn query(&self, how: ConsistencyType, query: pb::Query) -> Result<pb::QueryResultBatch> {
        let request = pb::RunQueryRequest {
            project_id: self.1.into(),
            read_options: Some(pb::ReadOptions { consistency_type: Some(how) }),
            query_type: Some(pb::run_query_request::QueryType::Query(query)),
            ..Default::default()
        };
        Ok(self.0.clone().run_query(request).await?.into_inner().batch.unwrap())
    }

    async fn begin(&self, mode: Option<pb::transaction_options::Mode>) -> Result<ConsistencyType> {
        let (project_id, transaction_options) = (self.1.into(), Some(pb::TransactionOptions { mode }));
        let request = pb::BeginTransactionRequest { project_id, transaction_options, ..Default::default() };
        Ok(ConsistencyType::Transaction(
            self.0.clone().begin_transaction(request).await?.into_inner().transaction,
        ))
    }

    /// Repeats a query in a transaction, which it then leaves open.
    async fn hoard(&self, query: pb::Query) -> Result<()> {
        let transaction = self.begin(None).await?;
        for _ in 0..200 {
            self.query(transaction.clone(), query.clone()).await?;
        }
        Ok(())
    }
}

fn lookup(project: &str, how: ConsistencyType, keys: Vec<pb::Key>) -> pb::LookupRequest {
    let read_options = Some(pb::ReadOptions { consistency_type: Some(how) });
    pb::LookupRequest { project_id: project.into(), read_options, keys, ..Default::default() }
}

fn value(content: ValueType) -> pb::Value {
    pb::Value { value_type: Some(content), ..Default::default() }
}

fn number(number: i64) -> pb::Value {
    value(ValueType::IntegerValue(number))
}

fn text(text: &str) -> pb::Value {
    value(ValueType::StringValue(text.into()))
}

fn array(values: impl Iterator<Item = pb::Value>) -> pb::Value {
    value(ValueType::ArrayValue(pb::ArrayValue { values: values.collect() }))
}

fn numbers(numbers: impl IntoIterator<Item = i64>) -> pb::Value {
    array(numbers.into_iter().map(number))
}

fn put<const N: usize>(path: &[(&str, i64)], properties: [(&str, pb::Value); N]) -> pb::Mutation {
    let properties = properties.into_iter().map(|(name, value)| (name.into(), value)).collect();
    write(pb::Entity { key: Some(key(path)), properties })
}

/// The key under which [`put_noise`] writes a group's first part.
fn noise(group: i64) -> pb::Key {
    key(&[("Idle", group), ("Part", 1)])
}

fn property(name: &str) -> Option<pb::PropertyReference> {
    Some(pb::PropertyReference { name: name.into() })
}

fn test(name: &str, operator: Operator, value: pb::Value) -> pb::Filter {
    let filter = pb::PropertyFilter { property: property(name), op: operator.into(), value: Some(value) };
    pb::Filter { filter_type: Some(FilterType::PropertyFilter(filter)) }
}

fn join(op: pb::composite_filter::Operator, filters: impl IntoIterator<Item = pb::Filter>) -> pb::Filter {
    let filter = pb::CompositeFilter { op: op.into(), filters: filters.into_iter().collect() };
    pb::Filter { filter_type: Some(FilterType::CompositeFilter(filter)) }
}

fn messages(root: (&str, i64), limit: i32, filters: impl IntoIterator<Item = pb::Filter>) -> pb::Query {
    let ancestor = test("__key__", Operator::HasAncestor, value(ValueType::KeyValue(key(&[root]))));
    let (kind, filter) =
        (pb::KindExpression { name: "Message".into() }, join(And, filters.into_iter().chain([ancestor])));
    pb::Query { kind: vec![kind], filter: Some(filter), limit: Some(limit), ..Default::default() }
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// The headers of a gRPC call, in HPACK.
fn head(path: &str) -> Vec<u8> {
    [b"\x83\x86\x04", &[path.len() as u8][..], path.as_bytes(), b"\x0f\x10\x10application/grpc"].concat()
}

/// Opens a connection of HTTP/2 whose streams have no room for any reply.
async fn open_deaf(endpoint: &str) -> std::io::Result<TcpStream> {
    let mut socket = TcpStream::connect(endpoint).await?;
    socket
        .write_all(&[b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &frame(4, 0, 0, &[0, 4, 0, 0, 0, 0])[..]].concat())
        .await?;
    Ok(socket)
}

/// Loops that call until they are dropped, and how often each kind has got each answer.
#[derive(Default)]
struct Floods {
    loops: JoinSet<()>,
    answers: Arc<Mutex<BTreeMap<(&'static str, String), u64>>>,
}

impl Floods {
    /// Starts so many loops, each on a connection of its own. No two calls get the same number.
    fn add<F>(
        &mut self,
        name: &'static str,
        loops: i64,
        caller: impl Fn() -> Caller,
        call: impl Fn(Caller, i64) -> F + Clone + Send + 'static,
    ) where
        F: Future<Output = Result<()>> + Send,
    {
        for first in 0..loops {
            let (caller, call, answers) = (caller(), call.clone(), self.answers.clone());
            self.loops.spawn(async move {
                for number in (first..).step_by(loops as usize) {
                    let answer =
                        call(caller.clone(), number).await.map_or_else(|it| it.code(), |()| tonic::Code::Ok);
                    *answers.lock().unwrap().entry((name, format!("{answer:?}"))).or_default() += 1;
                    if answer != tonic::Code::Ok {
                        sleep(Duration::from_millis(10 * loops.min(200) as u64)).await;
                    }
                }
            });
        }
    }
}

fn peak_mib(node: &NodeInfo) -> usize {
    let status = fs::read_to_string(format!("/proc/{}/status", node.pid.unwrap())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim().trim_end_matches(" kB").parse::<usize>().unwrap() >> 10
}

/// The groups of [`put_noise`] that each flood uses.
const WIDE: std::ops::Range<i64> = 1..231;
const BLOBS: std::ops::Range<i64> = 1001..2201;
const HUNG: std::ops::Range<i64> = 3001..3009;
const HUGE: i64 = 4000;
const REWRITTEN: i64 = 5000;
const MAILBOXES: i64 = 600;
const LISTS: i64 = 60;

async fn preload(hostile: &Caller) {
    let tens = |puts: Vec<pb::Mutation>| Vec::from_iter(puts.chunks(10).map(<[_]>::to_vec)).into_iter();
    let body = pb::Value { exclude_from_indexes: true, ..text(&"x".repeat(1100)) };
    let mail = |user| put(&[("User", user), ("Message", 1)], [("a", number(100)), ("body", body.clone())]);
    hostile.store(tens((1..=MAILBOXES).map(mail).collect())).await;
    hostile.store(tens(WIDE.map(|group| put_noise(group, 1, 15_000)).collect())).await;
    hostile.store(BLOBS.chain(HUNG).map(|group| vec![put_noise(group, 1, 60_000)])).await;
    hostile
        .store((1..=LISTS).map(|list| vec![put(&[("List", list)], [("items", numbers(0..15_000))])]))
        .await;
    let square = put(&[("Square", 1), ("Message", 1)], [("a", numbers(0..110)), ("b", numbers(0..110))]);
    let far = put(&[("Far", 1), (&"m".repeat(100), 1), ("Message", 1)], []);
    hostile.store([put_noise(HUGE, 1, 1_000_000), square, far].into_iter().map(|it| vec![it])).await;
}

/// Writes 900,000 rows of an index and deletes them, while a transaction in each region keeps them from being compacted.
async fn empty_a_folder(nodes: &[NodeInfo]) {
    let (hostile, path) = (Caller::new(&nodes[0], HOSTILE), |id| [("Emptied", 1), ("Message", id)]);
    let trash = |id| put(&path(id), [("folder", text("trash")), ("time", numbers(0..1000))]);
    let delete = |id| pb::Mutation {
        operation: Some(pb::mutation::Operation::Delete(key(&path(id)))),
        ..Default::default()
    };
    let batches = || (0..6).map(|batch| (1..=150).map(move |id| 150 * batch + id));
    for batch in batches() {
        hostile.store([batch.map(trash).collect()].into_iter()).await;
    }
    for reader in nodes.iter().map(|node| Caller::new(node, HOSTILE)) {
        eventually("a transaction holds the rows", async || {
            let begun = reader.begin(Some(pb::transaction_options::Mode::ReadOnly(Default::default()))).await;
            reader.lookup(begun.unwrap(), vec![key(&path(1))]).await.is_ok()
        })
        .await;
    }
    for batch in batches() {
        hostile.store([batch.map(delete).collect()].into_iter()).await;
    }
}

async fn start_floods(target: &NodeInfo, writer: &NodeInfo) -> Floods {
    let (mut floods, hostile) = (Floods::default(), || Caller::new(target, HOSTILE));
    floods.add("150: queries that repeat a condition", 2, hostile, |caller, n| async move {
        let case = |case| join(And, vec![test("a", Operator::NotIn, numbers([case; 9])); 11]);
        let query =
            messages(("User", 1 + n / 4 % MAILBOXES), 5 + n as i32 % 4, [join(Or, (0..30).map(case))]);
        caller.query(EVENTUAL, query).await.map(drop)
    });
    floods.add("211: projections in open transactions", 3, hostile, |caller, _| async move {
        let projection = ["a", "b"].map(|name| pb::Projection { property: property(name) }).into();
        caller.hoard(pb::Query { projection, offset: 10_000, ..messages(("Square", 1), 1, []) }).await
    });
    floods.add("233: wide queries in open transactions", 3, hostile, |caller, _| async move {
        let conditions = (1..99).map(|name| test(&format!("p{name}"), Operator::Equal, number(0)));
        caller
            .hoard(messages(("None", 1), 10, conditions.chain([test("z", Operator::In, numbers(0..30))])))
            .await
    });
    floods.add("214: wide lookups", 2000, hostile, |caller, _| async move {
        caller.lookup(STRONG, WIDE.map(noise).collect()).await
    });
    floods.add("215: transactions that nobody ends", 16, hostile, |caller, _| async move {
        caller.lookup(ConsistencyType::NewTransaction(Default::default()), vec![noise(WIDE.start)]).await
    });
    floods.add(
        "840: large commits that replace large rows",
        2,
        || Caller::new(writer, HOSTILE),
        |caller, n| async move {
            caller.commit((1..=40).map(|part| put_noise(REWRITTEN + n % 2, part, 100_000)).collect()).await
        },
    );
    floods.add("334: reads of many blob files", 1, hostile, |caller, n| async move {
        caller.lookup(EVENTUAL, vec![noise(BLOBS.start + n % (BLOBS.end - BLOBS.start))]).await
    });
    floods.add(
        "342: writes to groups whose reads hang",
        8,
        || Caller::new(writer, HOSTILE),
        |caller, n| async move { caller.commit(vec![put_noise(HUNG.start + n % 8, 1, 500_000)]).await },
    );
    floods.add("237: queries over deleted rows", 20, hostile, |caller, n| async move {
        let labels = test("label", Operator::In, numbers(100 * n..100 * n + 29));
        let trash = join(And, [test("folder", Operator::Equal, text("trash")), labels]);
        let either = join(Or, [test("folder", Operator::Equal, text("inbox")), trash]);
        let newest = pb::PropertyOrder {
            property: property("time"),
            direction: pb::property_order::Direction::Descending.into(),
        };
        let (order, distinct_on) = (vec![newest], Vec::from_iter(property("time")));
        caller
            .query(EVENTUAL, pb::Query { order, distinct_on, ..messages(("Emptied", 1), 3, [either]) })
            .await
            .map(drop)
    });
    floods.add("216: expensive commits", LISTS, hostile, |caller, n| async move {
        let append = |item: i64| {
            let values = pb::ArrayValue { values: vec![number(-item)] };
            let transform_type = Some(pb::property_transform::TransformType::AppendMissingElements(values));
            pb::PropertyTransform { property: "items".into(), transform_type }
        };
        let (property_mask, property_transforms) =
            (Some(Default::default()), (1..=120).map(append).collect());
        caller
            .commit(vec![pb::Mutation {
                property_mask,
                property_transforms,
                ..put(&[("List", 1 + n % LISTS)], [])
            }])
            .await
    });

    let kind = "m".repeat(100);
    let keys = (1..=30).map(|id| value(ValueType::KeyValue(key(&[("Far", 1), (&kind, 1), ("Message", id)]))));
    let (query, mut cursor) =
        (messages(("Far", 1), 1, [test("__key__", Operator::In, array(keys))]), Bytes::new());
    eventually("there is a cursor to forge", async || {
        let batch = hostile().query(STRONG, query.clone()).await;
        batch.map(|mut batch| cursor = batch.entity_results.remove(0).cursor).is_ok()
    })
    .await;
    let at = cursor.windows(kind.len()).position(|part| part == kind.as_bytes()).unwrap();
    let forge =
        |letter| [&cursor[..at], &vec![letter; 5_000_000], &cursor[at + kind.len()..]].concat().into();
    let query = pb::Query { start_cursor: forge(b'z'), end_cursor: forge(b'a'), ..query };
    floods.add("234: long cursors", 4, hostile, move |caller, _| {
        let query = query.clone();
        async move { caller.query(EVENTUAL, query).await.map(drop) }
    });

    let endpoint = target.endpoint.clone();
    floods.add("218: replies that are never read", 3, hostile, move |_, _| {
        let endpoint = endpoint.clone();
        async move {
            let (mut socket, head) =
                (open_deaf(&endpoint).await?, head("/google.datastore.v1.Datastore/Lookup"));
            for (number, stream) in (1..600).step_by(2).enumerate() {
                // Small calls that succeed keep the connection from being closed.
                let key = if number % 3 == 0 { noise(HUGE + 1) } else { noise(HUGE) };
                let message = lookup(HOSTILE, EVENTUAL, vec![key]).encode_to_vec();
                let body = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
                socket.write_all(&[frame(1, 4, stream, &head), frame(0, 1, stream, &body)].concat()).await?;
                sleep(Duration::from_millis(100)).await;
            }
            Ok(())
        }
    });
    let endpoint = target.endpoint.clone();
    floods.add("267: unfinished health checks", 1500, hostile, move |_, _| {
        let endpoint = endpoint.clone();
        async move {
            let (mut socket, mut head) = (open_deaf(&endpoint).await?, head("/grpc.health.v1.Health/Check"));
            head.extend((0..450u16).flat_map(|n| [0, 2, b'a' + (n / 26) as u8, b'a' + (n % 26) as u8, 0]));
            let on_each_stream = |kind, flags, payload: &[u8]| {
                Vec::from_iter((1..16).step_by(2).flat_map(|it| frame(kind, flags, it, payload)))
            };
            socket.write_all(&on_each_stream(1, 4, &head)).await?;
            for _ in 0..5 {
                sleep(Duration::from_secs(4)).await;
                socket.write_all(&on_each_stream(0, 0, &[0])).await?;
            }
            Ok(())
        }
    });
    floods
}

/// Makes every kind of ordinary call by turns, and returns how many it has made and which have failed. It repeats none.
async fn stand_by(caller: &Caller, first_group: i64) -> (usize, Vec<String>) {
    let (began, mut calls, mut failures) = (Instant::now(), 0, Vec::new());
    for round in (0..).take_while(|_| began.elapsed() < LENGTH) {
        let (own, cold) =
            (first_group + round % 10, COLD.start + (first_group + round) % (COLD.end - COLD.start));
        let transaction = async { caller.lookup(caller.begin(None).await?, vec![noise(own)]).await };
        let answers = [
            ("a small commit", caller.commit(vec![put_noise(own, 2, 1000)]).await),
            ("a commit of 200 kB", caller.commit(vec![put_noise(own, 1, 200_000)]).await),
            ("a read of 200 kB", caller.lookup(STRONG, vec![noise(own)]).await),
            ("a cold read", caller.lookup(STRONG, vec![noise(cold)]).await),
            ("a read in a transaction", transaction.await),
        ];
        calls += answers.len();
        let failure = |(what, answer): (_, Result<()>)| {
            Some(format!("{what}, by {:.0?}: {}", began.elapsed(), answer.err()?.message()))
        };
        failures.extend(answers.into_iter().filter_map(failure));
        sleep(Duration::from_millis(300)).await;
    }
    (calls, failures)
}

/// The other project's groups, which no node has in its cache.
const COLD: std::ops::Range<i64> = 1..201;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "takes minutes, and needs its cores to itself"]
async fn all_floods_at_once_stay_within_the_memory_and_spare_another_project() {
    let files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files }).unwrap();
    let scratch = TempDir::new().unwrap();
    let [source, library, switch] =
        ["hung_reads.c", "hung_reads.so", "hang"].map(|name| scratch.path().join(name));
    fs::write(&source, include_str!("hung_reads.c")).unwrap();
    run("cc", "-shared -fPIC -o", &[&library, &source]);
    let rig = Rig::start_with(|options| {
        options.shards = Some(12);
        options.settings.push(format!("cache_mib={CACHE_MIB}"));
        let variables = [("LD_PRELOAD", library.clone()), ("HANG_READS", switch.clone())];
        options
            .environment
            .extend(variables.map(|(name, path)| (format!("{EuEast}-1"), name.into(), path.into())));
    })
    .await;
    preload(&Caller::new(rig.node(UsEast), HOSTILE)).await;
    Caller::new(rig.node(UsEast), "other").store(COLD.map(|group| vec![put_noise(group, 1, 3000)])).await;
    restart_into_tables(&rig, &[UsEast, EuEast]).await;
    let nodes = rig.demo.nodes().await.unwrap();
    empty_a_folder(&nodes).await;

    let others = [UsEast, UsCentral].map(|region| Caller::new(rig.node(region), "other"));
    for other in &others {
        other.lookup(STRONG, vec![noise(COLD.end)]).await.unwrap();
    }
    fs::write(&switch, "").unwrap();
    let floods = start_floods(rig.node(UsEast), rig.node(UsCentral)).await;
    let (here, there) = tokio::join!(stand_by(&others[0], 1000), stand_by(&others[1], 1100));
    assert_eq!(rig.demo.nodes().await.unwrap(), nodes, "a node has died");
    let (peaks, answers) =
        (Vec::from_iter(nodes.iter().map(peak_mib)), floods.answers.lock().unwrap().clone());
    drop(floods);
    fs::remove_file(switch).unwrap();

    answers.iter().for_each(|((flood, answer), count)| println!("{flood}: {count} times {answer}"));
    println!("The nodes' peaks were {peaks:?} MiB. The other project made {} and {} calls.", here.0, there.0);
    assert!(peaks.iter().all(|&peak| peak <= ALLOWED_MIB), "only {ALLOWED_MIB} MiB are allowed");
    assert!(here.1.is_empty() && there.1.is_empty(), "{:#?}", [here.1, there.1]);
}
