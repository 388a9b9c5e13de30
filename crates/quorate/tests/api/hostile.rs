//! Slow, oversized and garbage connections are turned away, and others are served meanwhile.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use quorate_entity::pb;
use tokio::io::{AsyncWriteExt, copy, sink};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tonic::Code;

use crate::Running;
use crate::calls::{Client, add, code, key};

pub const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

fn open(endpoint: &str, opening: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(endpoint).unwrap();
    // The node may hang up at any point.
    _ = socket.write_all(opening);
    socket
}

/// All that the node says until it hangs up.
fn last_words(mut socket: TcpStream) -> String {
    let mut words = Vec::new();
    _ = socket.read_to_end(&mut words);
    String::from_utf8_lossy(&words).into_owned()
}

fn post(length: usize) -> Vec<u8> {
    let kind = "Content-Type: application/x-protobuf";
    format!("POST /v1/projects/demo:commit HTTP/1.1\r\nConnection: close\r\n{kind}\r\nContent-Length: {length}\r\n\r\n").into()
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_connections_harm_only_themselves() {
    let running = Running::start(|_| {}).await;
    let (endpoint, client) = (&running.nodes[0].endpoint, Client::plain(&running.nodes[0]));
    let garbage: Vec<u8> = (0..100_000u32).map(|n| (n.wrapping_mul(2_654_435_761) >> 13) as u8).collect();

    let stalled_body = [post(10 << 20), vec![0; 1 << 19]].concat();
    let slow: Vec<TcpStream> = [&b""[..], b"P", &HTTP2_PREFACE[..9], &stalled_body]
        .repeat(150)
        .iter()
        .map(|opening| open(endpoint, opening))
        .collect();
    for opening in [&b""[..], HTTP2_PREFACE, b"GET / HTTP/1.1\r\nX: ", &post(garbage.len())] {
        assert!(!last_words(open(endpoint, &[opening, &garbage].concat())).contains("200 OK"));
    }
    assert!(last_words(open(endpoint, &post(11 << 20))).contains("10 MiB"));
    let oversized = Bytes::from(vec![0; 11 << 20]);
    assert_eq!(code(client.rollback(&oversized).await), Code::InvalidArgument);
    let crowd = client.commit(None, &vec![Default::default(); 200_000]).await;
    assert!(crowd.unwrap_err().message().contains("more than 100000"));

    client.commit(None, &[add("served", 1)]).await.unwrap();
    assert_eq!(client.get(None, "served").await.unwrap(), 1);
    // This ends only if the node hangs up on every one of them.
    slow.into_iter().map(last_words).for_each(drop);
    assert_eq!(running.demo.nodes().await.unwrap(), running.nodes);
}

/// One frame of HTTP/2.
pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// The head of a gRPC call: POST and http, then the path and the content type, by their numbers in HPACK's static table.
pub fn grpc_head(path: &str) -> Vec<u8> {
    [b"\x83\x86\x04", &[path.len() as u8][..], path.as_bytes(), b"\x0f\x10\x10application/grpc"].concat()
}

/// Opens connections that each send a call now and then, among so many pings that the node gives them very little
/// of its time. `message` makes the request of the connection with that number.
pub fn waste_time(endpoint: &str, path: &str, message: impl Fn(usize) -> Vec<u8>) -> JoinSet<()> {
    waste_time_in_bursts(endpoint, path, 1, message)
}

/// The same, with so many calls together each time.
pub fn waste_time_in_bursts(
    endpoint: &str,
    path: &str,
    burst: usize,
    message: impl Fn(usize) -> Vec<u8>,
) -> JoinSet<()> {
    let head = grpc_head(path);
    let connection = |number| {
        let (endpoint, head, message) = (endpoint.to_owned(), head.clone(), message(number));
        let body = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
        async move {
            let mut socket = tokio::net::TcpStream::connect(endpoint).await.unwrap();
            let ((mut answers, mut requests), mut nowhere) = (socket.split(), sink());
            let send = async {
                requests.write_all(&[HTTP2_PREFACE, &frame(4, 0, 0, &[])].concat()).await?;
                for (number, stream) in (1..400).step_by(2).enumerate() {
                    let pings = frame(6, 0, 0, &[0; 8]).repeat(if number % burst == 0 { 1000 } else { 0 });
                    let call = [frame(1, 4, stream, &head), frame(0, 1, stream, &body)].concat();
                    requests.write_all(&[pings, call].concat()).await?;
                }
                std::io::Result::Ok(())
            };
            _ = tokio::join!(send, copy(&mut answers, &mut nowhere));
        }
    };
    (0..200).map(connection).collect()
}

/// Repeats a call for some seconds. Only one that is stuck misses the limit.
async fn keeps_being_answered(what: &str, call: impl AsyncFn()) {
    for _ in 0..16 {
        sleep(Duration::from_millis(500)).await;
        timeout(Duration::from_secs(15), call()).await.unwrap_or_else(|_| panic!("{what} is stuck"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn health_checks_on_connections_that_get_no_time_do_not_block_readiness() {
    let running = Running::start(|options| options.settings = vec!["workers=1".into()]).await;
    let endpoint = &running.nodes[0].endpoint;
    let _attack = waste_time(endpoint, "/grpc.health.v1.Health/Check", |_| Vec::new());
    keeps_being_answered("/readyz", async || _ = quorate_lab::get(endpoint, "/readyz").await.unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn heavy_requests_on_connections_that_get_no_time_do_not_keep_the_background_threads() {
    let running = Running::start(|options| options.settings = vec!["workers=1".into()]).await;
    let (node, keys) = (&running.nodes[0], vec![pb::Key::default(); 500]);
    let _attack = waste_time(&node.endpoint, "/google.datastore.v1.Datastore/Lookup", |number| {
        let project_id = format!("project-{number}");
        pb::LookupRequest { project_id, keys: keys.clone(), ..Default::default() }.encode_to_vec()
    });
    let client = Client::plain(node);
    let lookup = async || assert_eq!(client.lookup(vec![key("a"); 500]).await.unwrap().missing.len(), 500);
    keeps_being_answered("a heavy lookup", lookup).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unfinished_health_checks_do_not_keep_their_headers() {
    const CONNECTIONS: usize = 300;
    let running = Running::start(|options| options.settings = vec!["workers=1".into()]).await;
    let (node, path) = (&running.nodes[0], "/grpc.health.v1.Health/Check");
    let resident_kib = || {
        let pages = std::fs::read_to_string(format!("/proc/{}/statm", node.pid.unwrap())).unwrap();
        4 * pages.split(' ').nth(1).unwrap().parse::<usize>().unwrap()
    };
    let mut head = grpc_head(path);
    // These have names of two letters and no values, and take far more room decoded than on the wire.
    head.extend((0..450u16).flat_map(|n| [0, 2, b'a' + (n / 26) as u8, b'a' + (n % 26) as u8, 0]));
    let checks: Vec<u8> = (1..16).step_by(2).flat_map(|stream| frame(1, 4, stream, &head)).collect();
    let ping = frame(6, 0, 0, b"answered");
    let opening = [HTTP2_PREFACE, &frame(4, 0, 0, &[]), &checks, &ping].concat();

    let (before, mut most, mut sockets) = (resident_kib(), 0, Vec::new());
    for _ in 0..CONNECTIONS {
        let (mut socket, mut said) = (open(&node.endpoint, &opening), Vec::new());
        while !said.ends_with(b"answered") {
            let mut byte = [0];
            socket.read_exact(&mut byte).unwrap();
            said.extend(byte);
        }
        sockets.push(socket);
        most = most.max(resident_kib());
    }
    let each = most.saturating_sub(before) / CONNECTIONS;
    assert!(each < 256, "each connection takes {each} KiB");
}
