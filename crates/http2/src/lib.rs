//! The server's side of HTTP/2 (RFC 9113), for calls that have one request, and one reply or an open-ended answer. It does no I/O.
//!
//! A [`Connection`] is given the bytes that arrive, and reports [`Event`]s. It is given answers, and returns the bytes
//! to send. It keeps nothing of a stream that has ended, and no buffer while it is idle.
//! `journal/network/our-own-http2.md` says why this is not a library's.

#![warn(missing_docs)]

#[expect(missing_docs, reason = "the names are those of RFC 9113")]
pub mod frame;
mod head;
mod hpack;
mod receive;
mod send;

use std::collections::VecDeque;

use bytes::Bytes;
use foldhash::HashMap;

pub use frame::Code;
use frame::{kind, setting};
pub use head::Head;
pub use hpack::put_field;
pub use send::Answer;

/// The number of a stream.
pub type StreamId = u32;

/// The client's window for the whole connection. Only its streams' windows are meant to hold it back.
const CONNECTION_WINDOW: u32 = 512 << 20;
/// Every window, until a setting or an update changes it.
const FIRST_WINDOW: u32 = 65_535;
const FAREWELL_PING: [u8; 8] = *b"farewell";
const PLAIN_PING: [u8; 8] = [0; 8];

/// What a server allows its client.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The streams that may be open at once.
    pub streams: u32,
    /// The size of a request's head, as HPACK counts it.
    pub head_bytes: u32,
    /// How much of a body may arrive before it is taken. It must be 64 KiB at least.
    pub window: u32,
}

/// What has happened on a connection.
pub enum Event {
    /// A stream has begun.
    Request(StreamId, Head),
    /// More of its body has come, or its end, since [`Connection::take_body`] was called.
    Body(StreamId),
    /// The client has given a stream up, whose answer may be on its way already. This precedes the next two.
    GivenUp {
        /// That stream.
        id: StreamId,
        /// Whether the client has said that it no longer wants the answer. Otherwise it has met an error.
        is_cancelled: bool,
    },
    /// It has been reset, and needs no answer.
    Reset(StreamId),
    /// One has been reset while its answer waited for room.
    Abandoned,
    /// A request has been refused for its form.
    Malformed,
    /// The answer to the oldest [`Connection::ping`] that has had none.
    Pong,
}

/// One connection's state.
pub struct Connection {
    limits: Limits,
    streams: HashMap<StreamId, Stream>,
    /// The highest stream that the client has begun.
    last_stream: StreamId,
    phase: Phase,
    input: receive::Input,
    output: Vec<u8>,
    /// How many bytes of bodies the client can take.
    window: i64,
    /// The same for a new stream.
    stream_window: i64,
    /// The streams that have a body to send, and may have room for it. It may name some that have ended.
    turns: VecDeque<StreamId>,
    /// The client has set the size of its HPACK table, which the next head must confirm.
    must_confirm_table: bool,
    /// It has raised `stream_window`, so any stream may need a turn.
    have_windows_grown: bool,
    /// The open-ended answers that have had to wait for room, and no longer do.
    drained: Vec<StreamId>,
    is_libcurl: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Open,
    /// The client has been told to go away, but requests may still be on their way.
    Warned,
    /// No stream begins any more.
    Closing,
}

#[derive(Default)]
struct Stream {
    /// What has arrived of the request's body, and has not been taken.
    body: Vec<u8>,
    has_ended: bool,
    is_body_awaited: bool,
    /// What is still to come by the request's `content-length`.
    promised: Option<u64>,
    /// The bytes of its window that the client has used, and has not been given again.
    owed: u32,
    /// Its window for the answer, less [`Connection::stream_window`].
    credit: i64,
    /// The rest of the answer's body, and its trailers.
    unsent: Option<(Bytes, &'static [u8])>,
    has_turn: bool,
    /// More of the answer may follow what is `unsent`.
    is_open_ended: bool,
    is_dispensable: bool,
}

impl Connection {
    /// A connection of which nothing has been read. Its output begins with the server's settings.
    pub fn new(limits: Limits) -> Connection {
        assert!(limits.window >= FIRST_WINDOW, "a client may send that much before it has our settings");
        let settings = [
            (setting::MAX_STREAMS, limits.streams),
            (setting::WINDOW, limits.window),
            (setting::MAX_HEAD, limits.head_bytes),
        ];
        let settings = settings.map(|(name, value)| [&name.to_be_bytes()[..], &value.to_be_bytes()].concat());
        let mut connection = Connection {
            limits,
            streams: HashMap::default(),
            last_stream: 0,
            phase: Phase::Open,
            input: receive::Input::default(),
            output: Vec::new(),
            window: FIRST_WINDOW.into(),
            stream_window: FIRST_WINDOW.into(),
            turns: VecDeque::new(),
            must_confirm_table: false,
            have_windows_grown: false,
            drained: Vec::new(),
            is_libcurl: false,
        };
        connection.put(kind::SETTINGS, 0, 0, &settings.concat());
        connection.put(kind::WINDOW_UPDATE, 0, 0, &(CONNECTION_WINDOW - FIRST_WINDOW).to_be_bytes());
        connection
    }

    /// Takes what has arrived of a request's body, and says whether that was all. It is `None` if the stream has ended.
    pub fn take_body(&mut self, id: StreamId) -> Option<(Vec<u8>, bool)> {
        let stream = self.streams.get_mut(&id)?;
        stream.is_body_awaited = true;
        Some((std::mem::take(&mut stream.body), stream.has_ended))
    }

    /// Lets the client send as much more of a body as has been taken.
    pub fn ask_for_more(&mut self, id: StreamId) {
        let Some(stream) = self.streams.get_mut(&id).filter(|it| !it.has_ended) else { return };
        let taken = stream.owed - stream.body.len() as u32;
        if taken >= self.limits.window / 4 {
            stream.owed -= taken;
            self.put(kind::WINDOW_UPDATE, 0, id, &taken.to_be_bytes());
        }
    }

    /// Ends a stream without an answer.
    pub fn reset(&mut self, id: StreamId, why: Code) {
        self.forget(id);
        self.put(kind::RESET, 0, id, &(why as u32).to_be_bytes());
    }

    /// Notes that it would do no harm if the client sent this request again.
    pub fn mark_dispensable(&mut self, id: StreamId) {
        self.streams.entry(id).and_modify(|stream| stream.is_dispensable = true);
    }

    /// Refuses each such request whose answer waits for room, which frees that answer.
    pub fn drop_dispensable_answers(&mut self) {
        let waiting = self.streams.iter().filter(|(_, it)| it.is_dispensable && it.unsent.is_some());
        for id in Vec::from_iter(waiting.map(|(&id, _)| id)) {
            self.reset(id, Code::Refused);
        }
    }

    /// Whether a stream has begun, and has neither been reset nor had its whole answer put in the output.
    pub fn is_open(&self, id: StreamId) -> bool {
        self.streams.contains_key(&id)
    }

    /// Asks the client for an [`Event::Pong`].
    pub fn ping(&mut self) {
        self.put(kind::PING, 0, 0, &PLAIN_PING);
    }

    /// Tells the client to begin no more streams. Those that it begins before it has heard that are still served.
    pub fn go_away(&mut self) {
        if self.phase == Phase::Open {
            self.phase = Phase::Warned;
            self.put_go_away(frame::MAX_NUMBER, Code::NoError);
            self.put(kind::PING, 0, 0, &FAREWELL_PING);
        }
    }

    /// Whether the client has sent the settings that libcurl does, in its order. No program can change those.
    pub fn is_libcurl(&self) -> bool {
        self.is_libcurl
    }

    /// How many streams are open.
    pub fn streams(&self) -> usize {
        self.streams.len()
    }

    /// Whether it may be closed: the client has gone away, and all has been sent.
    pub fn is_over(&self) -> bool {
        self.phase == Phase::Closing && self.streams.is_empty() && self.output.is_empty()
    }

    fn forget(&mut self, id: StreamId) -> Option<Stream> {
        let stream = self.streams.remove(&id);
        if self.streams.capacity() > 8 * self.streams.len().max(32) {
            self.streams.shrink_to(2 * self.streams.len());
        }
        if self.turns.len() > 2 * self.streams.len().max(32) {
            self.turns.retain(|id| self.streams.contains_key(id));
        }
        stream
    }

    fn put_go_away(&mut self, last: StreamId, why: Code) {
        self.put(kind::GO_AWAY, 0, 0, [last, why as u32].map(u32::to_be_bytes).as_flattened());
    }
}
