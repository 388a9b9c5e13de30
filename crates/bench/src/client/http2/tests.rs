//! The client against the `h2` crate's server, which ends a connection at any breach of the protocol.

use std::time::Instant;

use futures_util::future::join_all;
use h2::server::{Builder, SendResponse};
use h2::{Reason, RecvStream};
use http::{HeaderMap, Response};
use tokio::io::{AsyncWriteExt, DuplexStream, duplex};
use tokio::task::{LocalSet, spawn_local};
use tonic::Code;

use super::frame::{self, flag, kind};
use super::*;

type Server = h2::server::Connection<DuplexStream, Bytes>;

/// No test waits for this long, unless it has hung.
const LONG: Duration = Duration::from_secs(60);

async fn run(test: impl Future<Output = ()>) {
    timeout(LONG, LocalSet::new().run_until(test)).await.expect("the test has hung");
}

async fn open(socket: DuplexStream, silence: Duration) -> Connection {
    let origin =
        Origin { authority: "node:1".into(), is_secure: false, authorization: Some("Bearer t".into()) };
    let (connection, driver) = Connection::open(socket, origin, silence).await.unwrap();
    spawn_local(driver);
    connection
}

/// The pipe holds only `pipe_bytes`, so frames are written and read in pieces.
async fn connect(builder: &Builder, pipe_bytes: usize) -> (Connection, Server) {
    let (near, far) = duplex(pipe_bytes);
    let server = spawn_local(builder.handshake(far));
    // The server sends the rest of its settings only while it is polled.
    let (client, server) = tokio::join!(open(near, LONG), server);
    (client, server.unwrap().unwrap())
}

fn framed(message: &[u8]) -> Bytes {
    [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat().into()
}

fn request(message: &[u8]) -> Request {
    Request { method: Method::Lookup, body: framed(message), deadline: Instant::now() + LONG, project: None }
}

fn status(code: &str) -> HeaderMap {
    HeaderMap::from_iter([("grpc-status".parse().unwrap(), code.parse().unwrap())])
}

fn answer(mut respond: SendResponse<Bytes>, body: Bytes) {
    let mut stream = respond.send_response(Response::new(()), false).unwrap();
    stream.send_data(body, false).unwrap();
    stream.send_trailers(status("0")).unwrap();
}

async fn echo(request: http::Request<RecvStream>, respond: SendResponse<Bytes>) {
    let (mut body, mut whole) = (request.into_body(), Vec::new());
    while let Some(piece) = body.data().await {
        whole.extend_from_slice(piece.as_ref().unwrap());
        body.flow_control().release_capacity(piece.unwrap().len()).unwrap();
    }
    answer(respond, whole.into());
}

fn serve<F: Future<Output = ()> + 'static>(
    mut server: Server,
    mut handle: impl FnMut(http::Request<RecvStream>, SendResponse<Bytes>) -> F + 'static,
) {
    spawn_local(async move {
        while let Some(Ok((request, respond))) = server.accept().await {
            spawn_local(handle(request, respond));
        }
    });
}

#[tokio::test]
async fn calls_of_all_sizes_keep_within_the_servers_windows_and_its_limit_on_streams() {
    run(async {
        for (window, streams, pipe_bytes) in [(1000, 1, 777), (65_535, 3, 1 << 20), (1 << 22, 100, 5000)] {
            let mut builder = Builder::new();
            builder.initial_window_size(window).max_concurrent_streams(streams);
            let (client, server) = connect(&builder, pipe_bytes).await;
            serve(server, echo);
            let call = async |size: usize| {
                let message = Vec::from_iter((0..size).map(|at| (at % 251 + size) as u8));
                assert!(client.call(request(&message)).await.unwrap() == message);
            };
            join_all(
                [0, 1, 1 << 20, 995, 996, 16_379, 16_380, 65_530, 300_000, 7].repeat(3).into_iter().map(call),
            )
            .await;
        }
    })
    .await;
}

#[tokio::test]
async fn answers_keep_coming_after_the_first_window_of_the_connection_is_used_up() {
    run(async {
        let (client, server) = connect(&Builder::new(), 1 << 20).await;
        let body = framed(&vec![7; 4 << 20]);
        serve(server, move |_, respond| {
            answer(respond, body.clone());
            async {}
        });
        for _ in 0..270 {
            assert_eq!(client.call(request(b"")).await.unwrap().len(), 4 << 20);
        }
    })
    .await;
}

#[tokio::test]
async fn headers_stay_right_when_the_servers_table_is_full_or_small() {
    run(async {
        for table_bytes in [4096, 200, 0] {
            let (client, server) = connect(Builder::new().header_table_size(table_bytes), 1 << 20).await;
            serve(server, async |request, respond| {
                let field = |name| request.headers().get(name).map_or("-", |value| value.to_str().unwrap());
                let fields = ["content-type", "te", "authorization", "x-goog-request-params", "grpc-timeout"];
                let text = format!("{} {} {}", request.method(), request.uri(), fields.map(field).join(" "));
                answer(respond, framed(text.as_bytes()));
            });
            let methods =
                [(Method::Lookup, "Lookup"), (Method::RunQuery, "RunQuery"), (Method::Commit, "Commit")];
            for (tenths, (method, name)) in (1..400).chain(1..400).zip(methods.into_iter().cycle()) {
                let project = (tenths % 7 == 0).then(|| "p".repeat(tenths));
                let parameters = project.as_ref().map_or("-".into(), |name| format!("project_id={name}"));
                let given = Duration::from_millis(100 * tenths as u64 + 99);
                let sent = Instant::now();
                let text =
                    client.call(Request { method, project, deadline: sent + given, ..request(b"") }).await;
                let text = String::from_utf8(text.unwrap().into()).unwrap();
                let (text, left) = text.strip_suffix('m').unwrap().rsplit_once(' ').unwrap();
                let path = format!("http://node:1/google.datastore.v1.Datastore/{name}");
                assert_eq!(text, format!("POST {path} application/grpc trailers Bearer t {parameters}"));
                let least = given.saturating_sub(sent.elapsed()).as_millis() / 100 * 100;
                assert!((least..=given.as_millis()).contains(&left.parse().unwrap()));
            }
        }
    })
    .await;
}

#[tokio::test]
async fn a_refusal_before_the_end_of_a_request_gives_its_status_and_frees_its_stream() {
    run(async {
        let (client, server) = connect(Builder::new().max_concurrent_streams(1), 1 << 20).await;
        // This is too long for one frame.
        let reason = "~".repeat(100_000);
        let (encoded, mut unread) = (format!("too%20much{reason}"), Vec::new());
        serve(server, move |request, mut respond| {
            let refusal = Response::builder().header("grpc-status", "8").header("grpc-message", &encoded);
            respond.send_response(refusal.body(()).unwrap(), true).unwrap();
            // While the body is kept, the server does not reset the stream itself.
            unread.push(request);
            async {}
        });
        for _ in 0..3 {
            let status = client.call(request(&[0; 100_000])).await.unwrap_err();
            assert!(
                status.code() == Code::ResourceExhausted && status.message() == format!("too much{reason}")
            );
        }
    })
    .await;
}

#[tokio::test]
async fn an_answer_that_is_reset_cut_short_or_without_a_status_is_an_error() {
    run(async {
        let (client, server) = connect(&Builder::new(), 1 << 20).await;
        let mut calls = 0..;
        serve(server, move |_, mut respond| {
            match calls.next().unwrap() {
                0 => respond.send_reset(Reason::REFUSED_STREAM),
                1 => answer(respond, framed(b"abc").slice(..7)),
                2 => answer(respond, [framed(b"a"), framed(b"b")].concat().into()),
                3 => drop(respond.send_response(Response::new(()), true)),
                4 => respond
                    .send_response(Response::new(()), false)
                    .unwrap()
                    .send_data(framed(b"a"), true)
                    .unwrap(),
                _ => answer(respond, framed(b"fine")),
            }
            async {}
        });
        for code in [Code::Unavailable, Code::DataLoss, Code::DataLoss, Code::Unknown, Code::Unknown] {
            assert_eq!(client.call(request(b"")).await.unwrap_err().code(), code);
        }
        assert_eq!(client.call(request(b"")).await.unwrap(), "fine");
    })
    .await;
}

#[tokio::test]
async fn a_dropped_call_is_cancelled_at_the_server_and_makes_room_for_the_next() {
    run(async {
        let (client, mut server) = connect(Builder::new().max_concurrent_streams(1), 1 << 20).await;
        let (_body, mut respond) = tokio::select! {
            _ = join_all([client.call(request(b"sent")), client.call(request(b"never sent"))]) => unreachable!(),
            accepted = server.accept() => accepted.unwrap().unwrap(),
        };
        serve(server, echo);
        assert_eq!(poll_fn(|cx| respond.poll_reset(cx)).await.unwrap(), Reason::CANCEL);
        assert_eq!(client.call(request(b"next")).await.unwrap(), "next");
    })
    .await;
}

#[tokio::test]
async fn a_graceful_shutdown_lets_open_calls_finish_and_fails_the_others() {
    run(async {
        let (client, mut server) = connect(Builder::new().max_concurrent_streams(1), 1 << 20).await;
        let shut_down = async {
            let (_, respond) = server.accept().await.unwrap().unwrap();
            server.graceful_shutdown();
            serve(server, echo);
            while client.takes_calls() {
                tokio::task::yield_now().await;
            }
            answer(respond, framed(b"done"));
        };
        let (open, waiting, ()) =
            tokio::join!(biased; client.call(request(b"")), client.call(request(b"")), shut_down);
        assert_eq!((open.unwrap(), waiting.unwrap_err().code()), ("done".into(), Code::Unavailable));
        assert_eq!(client.call(request(b"")).await.unwrap_err().code(), Code::Unavailable);
    })
    .await;
}

/// Opens a connection to a server that has sent its settings, and does nothing by itself.
async fn connect_to_script(silence: Duration) -> (Connection, DuplexStream) {
    let (near, mut far) = duplex(1 << 20);
    far.write_all(&bytes_of(kind::SETTINGS, 0, 0, &[])).await.unwrap();
    (open(near, silence).await, far)
}

fn bytes_of(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::put(&mut bytes, kind, flags, stream, payload);
    bytes
}

#[tokio::test]
async fn calls_fail_when_the_server_is_silent_closes_the_socket_or_sends_garbage() {
    run(async {
        let (client, _silent) = connect_to_script(Duration::from_millis(50)).await;
        assert!(client.call(request(b"")).await.unwrap_err().message().contains("ping"));
        let endings = [
            b"HTTP/1.1 400 Bad Request\r\n".to_vec(),
            bytes_of(kind::DATA, flag::PADDED, 1, &[9, 0]),
            bytes_of(kind::HEADERS, flag::END_HEADERS, 1, &[0xfe]),
            bytes_of(kind::CONTINUATION, flag::END_HEADERS, 1, &[]),
            bytes_of(kind::WINDOW_UPDATE, 0, 0, &[1]),
            bytes_of(kind::GO_AWAY, 0, 0, &[0; 8]),
            Vec::new(),
        ];
        for ending in endings {
            let (client, mut server) = connect_to_script(2 * LONG).await;
            let end = async {
                if ending.is_empty() { server.shutdown().await } else { server.write_all(&ending).await }
            };
            let (answer, _) = tokio::join!(biased; client.call(request(b"")), end);
            assert_eq!((answer.unwrap_err().code(), client.takes_calls()), (Code::Unavailable, false));
        }
    })
    .await;
}

#[tokio::test]
async fn padding_and_priorities_are_no_part_of_an_answer() {
    run(async {
        let (client, mut server) = connect_to_script(LONG).await;
        let all = flag::PADDED | flag::PRIORITY | flag::END_HEADERS | flag::END_STREAM;
        let frames = [
            bytes_of(kind::DATA, flag::PADDED, 1, b"\x02\0\0\0\0\x02hiXX"),
            bytes_of(kind::HEADERS, all, 1, b"\x01\0\0\0\0\x10\0\x0bgrpc-status\x010X"),
        ];
        let reply = async {
            tokio::task::yield_now().await;
            server.write_all(&frames.concat()).await
        };
        assert_eq!(tokio::join!(biased; client.call(request(b"")), reply).0.unwrap(), "hi");
    })
    .await;
}
