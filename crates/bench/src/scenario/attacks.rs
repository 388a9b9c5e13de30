//! The ways in which `quorate bench hostile` misuses a node's ports.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use quorate_lab::NodeInfo;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest, copy, sink};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_rustls::rustls::{ClientConnection, RootCertStore};

use crate::client::{pb, tls_config};

/// Between two connections, and before one that was closed is opened again.
const PACE: Duration = Duration::from_micros(500);
const AGAIN_AFTER: Duration = Duration::from_secs(2);
const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

// HTTP/2's frames, by their type and flags.
const DATA_THAT_ENDS: [u8; 2] = [0, 1];
const FIRST_HEADERS: [u8; 2] = [1, 0];
const WHOLE_HEADERS: [u8; 2] = [1, 4];
const RESET: [u8; 2] = [3, 0];
const SETTINGS: [u8; 2] = [4, 0];
const PING: [u8; 2] = [6, 0];
const WINDOW_UPDATE: [u8; 2] = [8, 0];
const MORE_HEADERS: [u8; 2] = [9, 0];
/// POST and http, then :path and content-type by their numbers in HPACK's static table.
const LOOKUP: &[u8] = b"\x83\x86\x04\x25/google.datastore.v1.Datastore/Lookup\x0f\x10\x10application/grpc";

/// So many connections each send these bytes.
pub struct Attack {
    pub name: &'static str,
    address: String,
    connections: u32,
    bytes: Bytes,
    manner: Manner,
}

#[derive(Clone, Copy)]
enum Manner {
    /// Neither reads nor hangs up.
    Deaf,
    /// Takes all answers, so that nothing slows it.
    Greedy,
    /// Hangs up at the first answer, and calls again at once.
    Restless,
}

pub fn against(node: &NodeInfo) -> Result<Vec<Attack>> {
    use Manner::{Deaf, Greedy, Restless};
    let at = |address: &String| {
        let address = address.clone();
        move |name, connections, manner, bytes: &[u8]| Attack {
            name,
            address: address.clone(),
            connections,
            bytes: bytes.to_vec().into(),
            manner,
        }
    };
    let (client, peer) = (at(&node.endpoint), at(&node.peer));
    let garbage: Vec<u8> = std::iter::repeat_with(|| fastrand::u8(..)).take(4096).collect();
    let post = "POST /v1/projects/bench:commit HTTP/1.1\r\nContent-Type: application/x-protobuf\r\n\
                Content-Length: 10000000\r\n\r\n";
    let call = |stream, message: &[u8]| {
        [frame(WHOLE_HEADERS, stream, LOOKUP), frame(DATA_THAT_ENDS, stream, message)].concat()
    };
    let of_no_project = |stream| call(stream, &[0; 5]);
    let reset =
        |stream| [frame(WHOLE_HEADERS, stream, LOOKUP), frame(RESET, stream, &8u32.to_be_bytes())].concat();
    let ping = |_| frame(PING, 0, &[0; 8]);
    let header = |stream| {
        if stream == 1 { frame(FIRST_HEADERS, 1, LOOKUP) } else { frame(MORE_HEADERS, 1, b"\x00\x01a\x01b") }
    };
    let good = crate::client::frame(&pb::LookupRequest { project_id: "bench".into(), ..Default::default() });
    let in_turn = |stream| match stream {
        1 => call(stream, &good),
        _ if stream % 4 == 1 => ping(0),
        _ => of_no_project(stream),
    };
    let with_room = |stream| [call(stream, &good), frame(WINDOW_UPDATE, 0, &1000u32.to_be_bytes())].concat();
    Ok(vec![
        client("garbage", 4000, Deaf, &garbage),
        client("half-open connections", 12_000, Deaf, &HTTP2_PREFACE[..9]),
        client("bodies that never end", 400, Deaf, &[post.as_bytes(), &vec![0; 9 << 20]].concat()),
        client("calls whose answers are never read", 40, Deaf, &http2(of_no_project)),
        client("calls that are reset at once", 40, Greedy, &http2(reset)),
        client("pings", 40, Greedy, &http2(ping)),
        client("settings", 40, Greedy, &http2(|_| frame(SETTINGS, 0, &[]))),
        client("headers that never end", 400, Greedy, &http2(header)),
        client("nonsense after a good call", 40, Greedy, &http2(in_turn)),
        client("good calls that are never read", 4, Deaf, &http2(|stream| call(stream, &good))),
        client("good calls without a pause", 4, Greedy, &http2(with_room)),
        client("half a request for the console", 4000, Deaf, b"GET / HTTP/1.1\r\nHost: "),
        client("scrapes", 40, Greedy, &b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(10_000)),
        client("handshakes", 100, Restless, &tls_hello()?),
        peer("garbage on the peer port", 4000, Deaf, &garbage),
        peer("handshakes on the peer port", 100, Restless, &tls_hello()?),
    ])
}

fn frame(kind: [u8; 2], stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &kind, &stream.to_be_bytes(), payload].concat()
}

/// A connection's worth of frames. `each` is given the number of a new stream.
fn http2(each: impl Fn(u32) -> Vec<u8>) -> Vec<u8> {
    let rest = (0..200_000).map(|number| each(2 * number + 1));
    [HTTP2_PREFACE.into(), frame(SETTINGS, 0, &[])].into_iter().chain(rest).flatten().collect()
}

/// It costs nothing to send again, and a node that has TLS answers each with a key exchange and a signature.
fn tls_hello() -> Result<Vec<u8>> {
    let (config, mut hello) = (tls_config(RootCertStore::empty()), Vec::new());
    ClientConnection::new(Arc::new(config), "localhost".try_into()?)?.write_tls(&mut hello)?;
    Ok(hello)
}

impl Attack {
    /// Goes on until the set is dropped.
    pub fn launch(self, runtime: &Handle) -> JoinSet<()> {
        let _there = runtime.enter();
        let attack = Arc::new(self);
        let attacker = |number: u32| {
            let attack = attack.clone();
            async move {
                sleep(PACE * number).await;
                loop {
                    if let Ok(socket) = TcpStream::connect(&attack.address).await {
                        _ = attack.strike(socket).await;
                    }
                    sleep(if let Manner::Restless = attack.manner { PACE } else { AGAIN_AFTER }).await;
                }
            }
        };
        (0..attack.connections).map(attacker).collect()
    }

    /// Ends when either side hangs up.
    async fn strike(&self, mut socket: TcpStream) -> std::io::Result<()> {
        match self.manner {
            Manner::Deaf => {
                socket.write_all(&self.bytes).await?;
                while !socket.ready(Interest::READABLE).await?.is_read_closed() {
                    sleep(AGAIN_AFTER).await;
                }
            }
            Manner::Greedy => {
                let ((mut answers, mut requests), mut nowhere) = (socket.split(), sink());
                tokio::try_join!(requests.write_all(&self.bytes), copy(&mut answers, &mut nowhere))?;
            }
            Manner::Restless => {
                socket.write_all(&self.bytes).await?;
                socket.read_u8().await?;
            }
        }
        Ok(())
    }
}
