//! Bugs 135, 305, 307 and 3094. A node refuses the commits that their library may repeat, and a gateway takes them.

use prost::Message;
use quorate_entity::pb;
use quorate_entity::pb::commit_request::{Mode, TransactionSelector};
use quorate_http2::frame::{self, flag, kind};
use quorate_http2::put_field;
use quorate_lab::NodeInfo;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::{Code, Status};

use crate::Running;
use crate::calls::{Client, add};
use crate::commits::{JAVA, without_id};
use crate::expensive::patiently;
use crate::first_reads::{GO, NODE, PYTHON};
use crate::over_http::post;
use crate::retries::RUBY;

const OLD_PHP: &str = "gl-php/8.2.7 gccl/1.34.2 gapic/1.34.2 gax/1.36.0 grpc/1.65.0";
const PHP: &str = "gl-php/8.2.37 gapic/2.4.3 gax/1.52.2 grpc/ rest/1.52.2 pb/+n";
const DISCOVERY: &str = "gdcl/2.205.0 gl-python/3.11.7";
const WAYS: [&str; 3] = ["outside a transaction", "single-use", "begun"];

/// A demo whose nodes take every library's commits.
pub async fn start_allowing_repeats() -> Running {
    Running::start(|options| options.settings = vec!["allow_repeatable_commits=true".into()]).await
}

/// Counts once, in one of the [`WAYS`]. A transaction that is begun has its home at `home`.
async fn count(at: &NodeInfo, home: &NodeInfo, library: &str, way: &str) -> Result<(), Status> {
    let transaction_selector = match way {
        "begun" => Some(TransactionSelector::Transaction(Client::plain(home).begin().await?)),
        "single-use" => Some(TransactionSelector::SingleUseTransaction(Default::default())),
        _ => None,
    };
    let mode = if transaction_selector.is_some() { Mode::Transactional } else { Mode::NonTransactional };
    let request =
        pb::CommitRequest { mode: mode.into(), transaction_selector, ..without_id(vec![add(&at.name, 1)]) };
    post(at, "commit", library, &request.encode_to_vec()).await.map(drop)
}

/// libcurl repeats a request only on a connection that has been kept open.
async fn keeps_the_connection(at: &NodeInfo, library: &str) -> bool {
    let request = format!(
        "POST /v1/projects/demo:lookup HTTP/1.1\r\nHost: {}\r\nX-Goog-Api-Client: {library}\r\n\
         Content-Type: application/x-protobuf\r\nContent-Length: 0\r\n\r\n",
        at.endpoint
    );
    let (mut socket, mut head) = (TcpStream::connect(&at.endpoint).await.unwrap(), String::new());
    socket.write_all(request.as_bytes()).await.unwrap();
    while !head.ends_with("\r\n\r\n") {
        head.push(socket.read_u8().await.unwrap().into());
    }
    !head.contains("connection: close")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_refuses_exactly_the_commits_that_their_library_may_repeat_and_a_gateway_takes_them() {
    let (running, gateways) = crate::through_gateways::start().await;
    let (node, home, gateway, mut taken) = (&running.nodes[0], &running.nodes[1], &gateways[0], 0);
    let libraries = [
        (JAVA, 3),
        (GO, 2),
        (OLD_PHP, 2),
        (PHP, 2),
        (DISCOVERY, 2),
        (RUBY, 0),
        (PYTHON, 0),
        (NODE, 0),
        ("", 0),
    ];
    for (library, refused_ways) in libraries {
        for (place, way) in WAYS.into_iter().enumerate() {
            patiently(async || count(gateway, gateway, library, way).await).await.unwrap();
            match patiently(async || count(node, home, library, way).await).await {
                Ok(()) if place >= refused_ways => taken += 1,
                Err(why) if place < refused_ways => {
                    assert!(
                        why.code() == Code::FailedPrecondition && why.message().contains("quorate gateway")
                    );
                }
                answer => panic!("{library}, {way}: {answer:?}"),
            }
        }
    }
    assert_eq!(Client::plain(node).get(None, &node.name).await.unwrap(), taken);
    let stream = TcpStream::connect(&node.endpoint).await.unwrap();
    let (mut calls, connection) = h2::client::handshake(stream).await.unwrap();
    let request = ureq::http::Request::get(format!("http://{}/readyz", node.endpoint)).body(()).unwrap();
    let (connection, reply) = (tokio::spawn(connection), calls.send_request(request, true).unwrap().0);
    drop(reply.await.unwrap());
    let ended = tokio::time::timeout(std::time::Duration::from_secs(25), connection).await;
    assert!(ended.is_ok(), "an unknown caller keeps its connection over HTTP/2");
    let (mut calls, connection) =
        h2::client::handshake(TcpStream::connect(&node.endpoint).await.unwrap()).await.unwrap();
    tokio::spawn(connection);
    for _ in 0..3 {
        let request = ureq::http::Request::get(format!("http://{}/readyz", node.endpoint));
        let request = request.header("user-agent", "Java-http-client/17").body(()).unwrap();
        calls = calls.ready().await.unwrap();
        calls.send_request(request, true).unwrap().0.await.expect("Java's own client keeps its connection");
    }
    for (at, library, expected) in [(node, "curl", false), (node, PYTHON, true), (gateway, "curl", true)] {
        assert_eq!(keeps_the_connection(at, library).await, expected, "{library}");
    }
}

/// Sends an empty request over HTTP/2 after the settings with these numbers. Returns whether it is sent to HTTP/1.1.
async fn is_downgraded(at: &NodeInfo, settings: [u8; 3], method: &str) -> bool {
    let (mut bytes, mut head) = (frame::PREFACE.to_vec(), Vec::new());
    frame::put(
        &mut bytes,
        kind::SETTINGS,
        0,
        0,
        &settings.map(|it| [0, it, 0, 0, u8::from(it != 2), 0]).concat(),
    );
    let path = format!("/v1/projects/demo:{method}");
    for (name, value) in [(":method", "POST"), (":scheme", "http"), (":path", &path), ("user-agent", "mine")]
    {
        put_field(&mut head, name, value.as_bytes());
    }
    frame::put(&mut bytes, kind::HEADERS, flag::END_HEADERS | flag::END_STREAM, 1, &head);
    let mut socket = TcpStream::connect(&at.endpoint).await.unwrap();
    socket.write_all(&bytes).await.unwrap();
    loop {
        let mut header = [0; frame::HEADER_BYTES];
        socket.read_exact(&mut header).await.unwrap();
        let mut payload = vec![0; u16::from_be_bytes([header[1], header[2]]).into()];
        socket.read_exact(&mut payload).await.unwrap();
        if header[8] == 1 {
            return header[3] == kind::RESET && payload == [0, 0, 0, 13];
        }
    }
}

/// Bug 11202.
#[tokio::test(flavor = "multi_thread")]
async fn libcurl_commits_at_a_node_only_over_http_1_whatever_it_is_called() {
    let (running, gateways) = crate::through_gateways::start().await;
    let (node, libcurl, other) = (&running.nodes[0], [3, 4, 2], [2, 4, 3]);
    for (at, settings, method, expected) in [
        (node, libcurl, "commit", true),
        (node, libcurl, "commit?alt=json", true),
        (node, libcurl, "lookup", false),
        (node, other, "commit", false),
        (&gateways[0], libcurl, "commit", false),
    ] {
        assert_eq!(is_downgraded(at, settings, method).await, expected, "{settings:?}, {method}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_setting_lets_a_node_take_them() {
    let running = start_allowing_repeats().await;
    let node = &running.nodes[0];
    for way in WAYS {
        patiently(async || count(node, node, JAVA, way).await).await.unwrap();
    }
    assert!(keeps_the_connection(node, "curl").await);
}
