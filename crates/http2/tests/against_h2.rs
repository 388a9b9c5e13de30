//! The server against the `h2` crate's client, which ends a connection at any breach of the protocol.

use bytes::Bytes;
use fastrand::Rng;
use http::{HeaderValue, Request};
use quorate_http2::{Answer, Code, Connection, Event, Limits, put_field};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

const LIMITS: Limits = Limits { streams: 100, head_bytes: 40_000, window: 1 << 16 };
const TRAILERS: &[u8] = b"\x00\x04last\x01!";

/// Answers each request with its own fields and body. It reads in pieces of random lengths, and goes away at the last call.
async fn echo(mut socket: DuplexStream, mut random: Rng, mut calls: usize) {
    let (mut server, mut events) = (Connection::new(LIMITS), Vec::new());
    let mut requests = std::collections::BTreeMap::new();
    loop {
        while let output @ [_, ..] = server.output() {
            // A client that has been told to go away hangs up as soon as it has cancelled its last call.
            let Ok(sent) = socket.write(output).await else { return };
            server.note_sent(sent);
        }
        if server.is_over() {
            return;
        }
        let mut piece = vec![0; 1 << random.usize(..16)];
        let Ok(read @ 1..) = socket.read(&mut piece).await else { return };
        server.receive(&piece[..read], &mut events).unwrap();
        for event in events.drain(..) {
            let id = match event {
                Event::Request(id, _) | Event::Body(id) => id,
                Event::GivenUp { .. } | Event::Reset(_) | Event::Abandoned => continue,
                _ => panic!("nothing else happens"),
            };
            let (head, body) = requests.entry(id).or_insert((vec![0x88], Vec::new()));
            if let Event::Request(_, fields) = event {
                let plain = fields.fields().filter(|(name, _)| !name.starts_with(b":"));
                plain.for_each(|(name, value)| put_field(head, str::from_utf8(name).unwrap(), value));
                calls -= 1;
                (calls == 0).then(|| server.go_away());
            }
            let Some((more, is_whole)) = server.take_body(id) else { continue };
            body.extend(more);
            server.ask_for_more(id);
            if is_whole {
                server.answer(id, Answer { head, body: std::mem::take(body).into(), trailers: TRAILERS });
            }
        }
    }
}

async fn call(client: h2::client::SendRequest<Bytes>, mut random: Rng) {
    let mut request = Request::post("http://a/b");
    for _ in 0..random.usize(..5) {
        let (name, length) =
            (["a", "cookie", "via"][random.usize(..3)], [0, 1, 127, 255, 6000][random.usize(..5)]);
        let value = Vec::from_iter((0..length).map(|_| random.u8(b'!'..)).filter(|&byte| byte != 0x7f));
        request = request.header(name, HeaderValue::from_bytes(&value).unwrap());
    }
    let (request, most) = (request.body(()).unwrap(), 1 << random.usize(..19));
    let (fields, body) =
        (request.headers().clone(), Bytes::from_iter((0..random.usize(..most)).map(|n| (n % 251) as u8)));
    let (answer, mut stream) = client.ready().await.unwrap().send_request(request, false).unwrap();
    let (has_trailers, gives_up) = (random.bool(), random.u8(..8) == 0);
    stream.send_data(body.clone(), !has_trailers).unwrap();
    if has_trailers && gives_up {
        return tokio::task::yield_now().await;
    }
    has_trailers.then(|| stream.send_trailers(Default::default()).unwrap());
    let ((head, mut answer), mut echoed) = (answer.await.unwrap().into_parts(), Vec::new());
    while let Some(piece) = answer.data().await.transpose().unwrap() {
        answer.flow_control().release_capacity(piece.len()).unwrap();
        echoed.extend(piece);
        if gives_up {
            return;
        }
    }
    assert!(head.headers == fields && echoed == body);
    assert_eq!(answer.trailers().await.unwrap().unwrap()["last"], "!");
}

#[tokio::test]
async fn heads_and_bodies_of_any_size_come_back_whole_through_any_windows_while_other_calls_are_cancelled() {
    for seed in 0..std::env::var("QUORATE_SEEDS").map_or(20, |it| it.parse().unwrap()) {
        let (mut random, (ours, theirs)) = (Rng::with_seed(seed), tokio::io::duplex(1 << 24));
        let mut tasks = tokio::task::JoinSet::new();
        tasks.spawn(echo(ours, random.fork(), 30));
        let mut client = h2::client::Builder::new();
        client.initial_window_size(1 << random.u32(10..22)).header_table_size(random.u32(..8192));
        let (client, mut driver) = client.handshake(theirs).await.unwrap();
        let (mut rounds, window) = (random.i32(2..10), 1 << random.u32(21..23));
        tasks.spawn(std::future::poll_fn(move |cx| {
            rounds -= 1;
            (rounds == 0).then(|| driver.set_initial_window_size(window));
            std::pin::Pin::new(&mut driver)
                .poll(cx)
                .map(|end| assert!(end.as_ref().err().is_none_or(h2::Error::is_io), "{seed}: {end:?}"))
        }));
        (0..30).for_each(|_| _ = tasks.spawn(call(client.clone(), random.fork())));
        tasks.join_all().await;
    }
}

fn frame(kind: u8, flags: u8, stream: u8, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, stream], payload].concat()
}

/// The body of the first stream after these frames, and whether it is whole.
fn body_after(frames: &[Vec<u8>]) -> Result<Option<(Vec<u8>, bool)>, Code> {
    let (mut server, bytes) =
        (Connection::new(LIMITS), [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".into(), frames.concat()]);
    server.receive(&bytes.concat(), &mut Vec::new()).map(|()| server.take_body(1))
}

#[test]
fn no_request_that_is_cut_short_or_malformed_counts_as_whole() {
    let head = |fields: &[u8]| frame(1, 4, 1, &[b"\x83\x86\x84", fields].concat());
    let (of_two_bytes, data) = (|| head(b"\x0f\x0d\x012"), |text| frame(0, 1, 1, text));
    assert_eq!(body_after(&[of_two_bytes(), frame(0, 9, 1, b"\x02ab\0\0")]), Ok(Some((b"ab".into(), true))));
    let beyond_the_window = frame(0, 0, 1, &[0; 1 << 14]).repeat(5);
    let bomb = head(&[&b"\x7a\x7e"[..], &[b'a'; 126], &[0xbe; 300]].concat());
    for frames in [
        [of_two_bytes(), data(b"a")],
        [of_two_bytes(), data(b"abc")],
        [head(b""), [data(b"a"), data(b"b")].concat()],
        [head(b""), [data(b"a"), frame(3, 0, 1, &[0; 4])].concat()],
        [head(b""), beyond_the_window],
        [head(b"\x84"), data(b"")],
        [head(b"\x00\x01A\x00"), data(b"")],
        [head(b"\x88"), data(b"")],
        [head(b"\x00\x02te\x01a"), data(b"")],
        [frame(1, 4, 1, b"\x83\x86\x04\x00"), data(b"")],
        [bomb, data(b"")],
    ] {
        assert_eq!(body_after(&frames), Ok(None));
    }
    assert_eq!(body_after(&[head(b"\xbe")]), Err(Code::Compression));
    assert_eq!(body_after(&[head(b"\x20")]), Err(Code::Compression));
    assert_eq!(body_after(&[frame(4, 0, 0, b"\0\x05\0\0\0\x01")]), Err(Code::Protocol));
    assert_eq!(body_after(&[frame(2, 0, 1, b"")]), Err(Code::FrameSize));
    assert_eq!(body_after(&[head(b"\x00\x01a\x81\x00")]), Err(Code::Compression));
    assert_eq!(body_after(&[head(b""), frame(0, 9, 1, b"\x02a")]), Err(Code::Protocol));
    assert_eq!(
        body_after(&[frame(1, 0, 1, b"\x83"), frame(9, 0, 1, &[0x83; 999]).repeat(99)]),
        Err(Code::TooMuch)
    );
}
