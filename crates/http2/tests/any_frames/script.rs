//! Any frames from a client, and a server that reads and answers at any time. The fuzzer uses this too.

use quorate_http2::{Answer, Connection, Event, Limits};

const LIMITS: Limits = Limits { streams: 8, head_bytes: 600, window: 1 << 16 };

/// All that the server sends, if it reads at most `piece` bytes at a time. Each step of the script is five bytes and a payload.
fn converse(mut script: &[u8], piece: usize) -> Vec<u8> {
    let (mut server, mut events, mut sent, mut window) =
        (Connection::new(LIMITS), Vec::new(), Vec::new(), 65_535i64);
    server.receive(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &mut events).unwrap();
    while let Some(&[kind, flags, stream, length, action]) = script.split_off(..5) {
        let mut payload = script.split_off(..usize::from(length)).unwrap_or_default().to_vec();
        match action >> 4 {
            1 => payload.resize(usize::from(length) * 65, 0),
            2..8 if kind == 1 => payload = [b"\x83\x86\x84", &payload[..]].concat(),
            _ => {}
        }
        let frame =
            [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, stream], &payload].concat();
        if frame.chunks(piece).any(|bytes| server.receive(bytes, &mut events).is_err()) {
            script = &[];
        } else if (kind, stream) == (8, 0) {
            window += i64::from(u32::from_be_bytes(payload.try_into().unwrap()) & u32::MAX >> 1);
        }
        for event in events.drain(..) {
            if let Event::Request(_, head) = event {
                assert!(
                    head.fields().map(|(name, value)| 32 + name.len() + value.len()).sum::<usize>() <= 600
                );
                assert_eq!(head.all(":path").count(), 1);
            }
        }
        let (id, body) = (stream.into(), vec![7; usize::from(flags).pow(2)].into());
        match action & 15 {
            1 => server.answer(id, Answer { head: b"\x88", body, trailers: b"" }),
            2 => server.answer(id, Answer { head: b"\x88", body, trailers: b"\x00\x01a\x00" }),
            3 => assert!(server.take_body(id).is_none_or(|(body, _)| body.len() <= 1 << 16)),
            4 => server.ask_for_more(id),
            5 => server.go_away(),
            6 => continue,
            7 if server.is_drained(id) => {
                server.begin_answer(id, b"\x88");
                server.continue_answer(id, body);
            }
            8 => server.end_answer(id, &b"\x00\x01a\x00"[..4 * usize::from(flags % 2)]),
            _ => {}
        }
        assert!(server.streams() <= 8);
        while let mut output @ [_, ..] = server.output() {
            let bytes = output.len();
            sent.extend_from_slice(output);
            while let &[high, middle, low, kind, ..] = output {
                let length = u32::from_be_bytes([0, high, middle, low]);
                window -= i64::from(length) * i64::from(kind == 0);
                assert!(length <= 1 << 14 && window >= 0);
                output = &output[9 + length as usize..];
            }
            server.note_sent(bytes);
        }
    }
    sent
}

pub fn check(script: &[u8]) {
    assert!(converse(script, usize::MAX) == converse(script, 1 << (script.len() % 8)));
}
