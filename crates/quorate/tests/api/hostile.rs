//! Slow, oversized and garbage connections are turned away, and others are served meanwhile.

use std::io::{Read, Write};
use std::net::TcpStream;

use bytes::Bytes;
use tonic::Code;

use crate::Running;
use crate::calls::{Client, add, code};

const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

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
