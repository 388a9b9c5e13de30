//! Bug 1406. An HTTP proxy prefers HTTP/2, and sends all sorts of requests of many clients over one connection.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;

use prost::Message;
use quorate_entity::pb;
use quorate_lab::Fault;
use rustls::{ClientConnection, StreamOwned};

use crate::calls::{add, key};
use crate::hostile::{HTTP2_PREFACE, frame};
use crate::security::{Secure, trusting};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const GOAWAY: u8 = 7;
const GRPC: &str = "application/grpc";
const LOOKUP: &str = "/google.datastore.v1.Datastore/Lookup";
/// `:status: 200`, by its number in HPACK's static table.
const OK: u8 = 0x88;

/// Without a content type, it is a `GET`.
fn request(stream: u32, path: &str, kind: &str, token: &str, body: &[u8]) -> Vec<u8> {
    let (method, token) = (if kind.is_empty() { "GET" } else { "POST" }, format!("Bearer {token}"));
    let fields = [
        [":method", method],
        [":scheme", "https"],
        [":path", path],
        [":authority", "localhost"],
        ["content-type", kind],
        ["authorization", &token],
    ];
    let literal = |[name, value]: [&str; 2]| {
        [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
    };
    let length =
        if kind == GRPC { [&[0][..], &(body.len() as u32).to_be_bytes()].concat() } else { Vec::new() };
    [
        frame(HEADERS, 4, stream, &fields.map(literal).concat()),
        frame(DATA, 1, stream, &[&length, body].concat()),
    ]
    .concat()
}

/// Offers both protocols, and returns the first frame of each kind that has come by the end of stream 1.
fn exchange(secure: &Secure, requests: &[u8]) -> BTreeMap<u8, Vec<u8>> {
    let mut config = trusting(&secure.ca).with_no_client_auth();
    config.alpn_protocols = vec![b"http/1.1".into(), b"h2".into()];
    let tls = ClientConnection::new(config.into(), "127.0.0.1".try_into().unwrap()).unwrap();
    let mut socket = StreamOwned::new(tls, TcpStream::connect(&secure.running.nodes[0].endpoint).unwrap());
    socket.write_all(&[HTTP2_PREFACE, &frame(4, 0, 0, &[]), requests].concat()).unwrap();
    assert_eq!(socket.conn.alpn_protocol(), Some(&b"h2"[..]));
    let mut frames = BTreeMap::new();
    loop {
        let mut head = [0; 9];
        socket.read_exact(&mut head).expect("the node has hung up");
        let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
        socket.read_exact(&mut payload).unwrap();
        let (kind, is_first) = (head[3], head[5..] == [0, 0, 0, 1]);
        if is_first || kind == GOAWAY {
            frames.entry(kind).or_insert(payload);
        }
        if is_first && (kind > HEADERS || head[4] & 1 == 1) {
            return frames;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_connection_of_http2_serves_all_of_a_proxys_clients() {
    let secure = &Secure::start().await;
    let token = &secure.token("--access admin --all-projects");
    let lookup = |name| {
        pb::LookupRequest { project_id: "mail".into(), keys: vec![key(name)], ..Default::default() }
            .encode_to_vec()
    };
    let body_of = |path, kind, token, body: &[u8]| {
        let mut frames = exchange(secure, &request(1, path, kind, token, body));
        frames.remove(&DATA).filter(|_| frames[&HEADERS][0] == OK)
    };

    let commit = pb::CommitRequest { mode: 2, mutations: vec![add("a", 1)], ..Default::default() };
    body_of("/v1/projects/mail:commit", quorate_port::PROTOBUF, token, &commit.encode_to_vec()).unwrap();
    let found = body_of("/v1/projects/mail:lookup", quorate_port::PROTOBUF, token, &lookup("a")).unwrap();
    assert_eq!(pb::LookupResponse::decode(&found[..]).unwrap().found.len(), 1);
    assert!(body_of("/livez", "", "x", &[]).is_some() && body_of("/admin/tokens", "", token, &[]).is_some());
    assert_eq!(body_of("/admin/tokens", "", "x", &[]), None);
    assert_eq!(body_of("/v1/projects/mail:lookup", quorate_port::PROTOBUF, "x", &lookup("a")), None);

    // That is `UNIMPLEMENTED`.
    let watch = exchange(secure, &request(1, "/grpc.health.v1.Health/Watch", GRPC, "x", &[]));
    assert!(watch[&HEADERS].windows(14).any(|it| it == b"grpc-status\x0212"), "{watch:?}");

    // The good call takes a round trip, and so is in progress while the others are refused.
    secure.running.demo.inject(Fault::Slow { region: secure.running.nodes[0].region, ms: 50 }).await.unwrap();
    let refused = (1..150).flat_map(|call| request(2 * call + 1, LOOKUP, GRPC, "x", &lookup("b")));
    let burst = Vec::from_iter(request(1, LOOKUP, GRPC, token, &lookup("b")).into_iter().chain(refused));
    let frames = exchange(secure, &burst);
    assert!(frames.contains_key(&DATA) && frames.contains_key(&GOAWAY), "{frames:?}");
}
