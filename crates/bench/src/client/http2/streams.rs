//! The state of one connection and of its calls. It turns received bytes into answers, and calls into bytes to send.

use std::collections::VecDeque;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use bytes::{Buf, Bytes};
use rustc_hash::FxHashMap;
use tonic::Status;

use super::frame::{self, Frame, flag, kind, setting};
use super::headers::{Decoder, Encoder, Method, Origin};
use crate::client::wire::FRAME_HEADER;

/// What the server may send ahead, on the connection and on each stream. No answer is nearly as large, so a
/// stream's window is never renewed.
const RECEIVE_WINDOW: u32 = 1 << 30;
/// The connection's window is renewed after this many bytes.
const RENEW_AFTER: u32 = 1 << 24;
/// Requests are added to the output until it has this size, so a small one never waits behind all of a large one.
const OUTPUT_BYTES: usize = 64 << 10;
/// The length that an answer announces is trusted up to this size, for the allocation of its buffer.
const MAX_RESERVED_BYTES: usize = 16 << 20;

/// A unary call.
pub struct Request {
    /// Which call it is.
    pub method: Method,
    /// The message, with the prefix of gRPC.
    pub body: Bytes,
    /// The server is told how much time is left until then.
    pub deadline: Instant,
    /// The project to name in a header, if any.
    pub project: Option<String>,
}

enum State {
    /// Nothing of the request has been sent.
    Waiting,
    Open,
    /// The caller has yet to take the outcome. A success leaves the message in `received`.
    Ended(Result<(), Status>),
}

struct Stream {
    state: State,
    /// Its body is what remains to be sent.
    request: Request,
    /// What the stream's window has gained and lost. The server's initial size is added when it is used.
    window_change: i64,
    /// The body waits for the stream's window, and is in no queue.
    is_blocked: bool,
    received: Vec<u8>,
    caller: Option<Waker>,
}

/// One connection's calls, from when they are made until their callers have the answers.
pub struct Streams {
    origin: Origin,
    streams: FxHashMap<u32, Stream>,
    next_id: u32,
    /// Streams that are yet to be opened, in the order of their ids.
    waiting: VecDeque<u32>,
    /// Open streams with more to send, which take turns.
    sending: VecDeque<u32>,
    open_count: u32,
    max_open: u32,
    send_window: i64,
    initial_stream_window: i64,
    received_since_renewal: u32,
    encoder: Encoder,
    decoder: Decoder,
    /// A header block that is not complete, and the flags of its first frame.
    partial_headers: Option<(u8, Vec<u8>)>,
    output: Vec<u8>,
    /// Frames other than those of requests, which are sent first.
    control: Vec<u8>,
    driver: Option<Waker>,
    has_settings: bool,
    awaits_pong: bool,
    takes_calls: bool,
}

impl Streams {
    /// The state of a new connection, whose output begins the handshake.
    pub fn new(origin: Origin) -> Streams {
        let mut streams = Streams {
            origin,
            streams: FxHashMap::default(),
            next_id: 1,
            waiting: VecDeque::new(),
            sending: VecDeque::new(),
            open_count: 0,
            max_open: u32::MAX,
            send_window: frame::DEFAULT_WINDOW.into(),
            initial_stream_window: frame::DEFAULT_WINDOW.into(),
            received_since_renewal: 0,
            encoder: Encoder::new(),
            decoder: Decoder::new(),
            partial_headers: None,
            output: Vec::new(),
            control: frame::PREFACE.into(),
            driver: None,
            has_settings: false,
            awaits_pong: false,
            takes_calls: true,
        };
        let settings = [
            (setting::PUSH, 0),
            (setting::WINDOW, RECEIVE_WINDOW),
            (setting::MAX_FRAME, frame::MAX_PAYLOAD as u32),
        ];
        let settings = settings.map(|(id, value)| [&id.to_be_bytes()[..], &value.to_be_bytes()].concat());
        streams.send_control(kind::SETTINGS, 0, 0, &settings.concat());
        streams.send_control(
            kind::WINDOW_UPDATE,
            0,
            0,
            &(RECEIVE_WINDOW - frame::DEFAULT_WINDOW).to_be_bytes(),
        );
        streams
    }

    /// Whether the server's first settings have come.
    pub fn has_settings(&self) -> bool {
        self.has_settings
    }

    /// Whether `begin` would succeed.
    pub fn takes_calls(&self) -> bool {
        self.takes_calls
    }

    /// Whether the connection has no calls, and takes no more.
    pub fn has_ended(&self) -> bool {
        !self.takes_calls && self.open_count == 0 && self.waiting.is_empty()
    }

    /// Queues a call, and returns its stream's id.
    pub fn begin(&mut self, request: Request) -> Result<u32, Status> {
        if !self.takes_calls {
            return Err(self.origin.unavailable("the connection is closing"));
        }
        let id = self.next_id;
        self.next_id += 2;
        self.takes_calls = self.next_id <= frame::MAX_ID;
        let (state, received) = (State::Waiting, Vec::new());
        let stream = Stream { state, request, window_change: 0, is_blocked: false, received, caller: None };
        self.streams.insert(id, stream);
        self.waiting.push_back(id);
        self.wake_driver();
        Ok(id)
    }

    /// Takes the outcome of a call, once there is one.
    pub fn poll_answer(&mut self, id: u32, cx: &Context) -> Poll<Result<Bytes, Status>> {
        let stream = self.streams.get_mut(&id).expect("only its caller removes a stream");
        let State::Ended(outcome) = &mut stream.state else {
            if !stream.caller.as_ref().is_some_and(|caller| caller.will_wake(cx.waker())) {
                stream.caller = Some(cx.waker().clone());
            }
            return Poll::Pending;
        };
        let answer = std::mem::replace(outcome, Ok(())).and_then(|()| message(&mut stream.received));
        self.streams.remove(&id);
        Poll::Ready(answer)
    }

    /// Forgets a call, and tells the server if it may be working on it.
    pub fn cancel(&mut self, id: u32) {
        if let Some(Stream { state: State::Open, .. }) = self.streams.remove(&id) {
            self.open_count -= 1;
            self.send_control(kind::RESET, 0, id, &frame::CANCEL.to_be_bytes());
        }
    }

    /// Sends a ping.
    pub fn ping(&mut self) {
        self.awaits_pong = true;
        self.send_control(kind::PING, 0, 0, &[0; 8]);
    }

    /// Ready if the last ping has been answered. It is polled after each read, and so needs no waker.
    pub fn poll_pong(&self) -> Poll<()> {
        if self.awaits_pong { Poll::Pending } else { Poll::Ready(()) }
    }

    /// Fails every call that has no answer, because the connection is gone.
    pub fn close(&mut self, why: &str) {
        self.fail_after(0, why);
    }

    /// The bytes to send.
    pub fn output(&self) -> &[u8] {
        &self.output
    }

    /// Replaces the output, all of which has been sent, with what may be sent next.
    pub fn refill_output(&mut self, cx: &Context) {
        self.output.clear();
        self.output.append(&mut self.control);
        let now = Instant::now();
        // New requests and the rest of large ones take turns, so both sides of the `|` must run.
        while self.output.len() < OUTPUT_BYTES && (self.open_next(now) | self.continue_next()) {}
        self.driver.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
    }

    fn open_next(&mut self, now: Instant) -> bool {
        let Some(id) = self.waiting.pop_front_if(|_| self.open_count < self.max_open) else { return false };
        if let Some(stream @ Stream { state: State::Waiting, .. }) = self.streams.get_mut(&id) {
            let Request { method, deadline, project, .. } = &stream.request;
            let left = deadline.saturating_duration_since(now);
            let payload = self.encoder.request(&self.origin, *method, left, project.as_deref());
            frame::put(&mut self.output, kind::HEADERS, flag::END_HEADERS, id, payload);
            stream.state = State::Open;
            self.open_count += 1;
            self.send_data(id);
        }
        true
    }

    fn continue_next(&mut self) -> bool {
        self.sending.pop_front_if(|_| self.send_window > 0).map(|id| self.send_data(id)).is_some()
    }

    /// Sends one frame of a body, as far as the windows allow, and queues the stream again if there is more.
    fn send_data(&mut self, id: u32) {
        let Some(stream @ Stream { state: State::Open, .. }) = self.streams.get_mut(&id) else { return };
        let (body, own_window) =
            (&mut stream.request.body, self.initial_stream_window + stream.window_change);
        let allowed = own_window.min(self.send_window).clamp(0, frame::MAX_SENT_PAYLOAD as i64);
        let length = body.len().min(allowed as usize);
        let is_last = length == body.len();
        if length > 0 || is_last {
            let flags = if is_last { flag::END_STREAM } else { 0 };
            frame::put(&mut self.output, kind::DATA, flags, id, &body[..length]);
        }
        body.advance(length);
        stream.window_change -= length as i64;
        self.send_window -= length as i64;
        stream.is_blocked = !is_last && own_window <= length as i64;
        if !is_last && !stream.is_blocked {
            self.sending.push_back(id);
        }
    }

    /// Handles the whole frames at the start of `input`, and returns their size. An error ends the connection.
    pub fn receive(&mut self, input: &[u8]) -> Result<usize> {
        let mut rest = input;
        while let Some(frame) = frame::take(&mut rest)? {
            let continues = frame.kind == kind::CONTINUATION;
            ensure!(
                continues == self.partial_headers.is_some(),
                "the frames of a header block are out of order"
            );
            match frame.kind {
                kind::DATA => self.on_data(frame)?,
                kind::HEADERS => self.on_headers(frame)?,
                kind::CONTINUATION => self.on_continuation(frame)?,
                kind::RESET => self.on_reset(frame)?,
                kind::SETTINGS if !frame.has(flag::ACK) => self.on_settings(frame)?,
                kind::PING if frame.has(flag::ACK) => self.awaits_pong = false,
                kind::PING => self.send_control(kind::PING, flag::ACK, 0, frame.payload),
                kind::GO_AWAY => {
                    let why = format!(
                        "the node is closing the connection, with error {}",
                        frame::number(frame, 4)?
                    );
                    self.fail_after(frame::number(frame, 0)? & frame::MAX_ID, &why);
                }
                kind::WINDOW_UPDATE => self.on_window_update(frame)?,
                kind::PUSH_PROMISE => bail!("the node pushed a stream, which it was asked not to do"),
                _ => {}
            }
        }
        Ok(input.len() - rest.len())
    }

    fn on_data(&mut self, frame: Frame) -> Result<()> {
        self.received_since_renewal += frame.payload.len() as u32;
        if self.received_since_renewal >= RENEW_AFTER {
            let increment = std::mem::take(&mut self.received_since_renewal);
            self.send_control(kind::WINDOW_UPDATE, 0, 0, &increment.to_be_bytes());
        }
        let contents = frame::contents(frame)?;
        if let Some(Stream { state: State::Open, received, .. }) = self.streams.get_mut(&frame.stream) {
            if received.is_empty() {
                let announced = announced_length(contents).unwrap_or(0);
                received.reserve_exact(FRAME_HEADER + announced.min(MAX_RESERVED_BYTES));
            }
            received.extend_from_slice(contents);
        }
        if frame.has(flag::END_STREAM) {
            self.on_end_of_answer(frame.stream, None);
        }
        Ok(())
    }

    fn on_headers(&mut self, frame: Frame) -> Result<()> {
        if frame.has(flag::END_HEADERS) {
            return self.on_header_block(frame.stream, frame.flags, frame::contents(frame)?);
        }
        self.partial_headers = Some((frame.flags, frame::contents(frame)?.into()));
        Ok(())
    }

    fn on_continuation(&mut self, frame: Frame) -> Result<()> {
        let (flags, mut block) = self.partial_headers.take().unwrap_or_default();
        block.extend_from_slice(frame.payload);
        if frame.has(flag::END_HEADERS) {
            return self.on_header_block(frame.stream, flags, &block);
        }
        self.partial_headers = Some((flags, block));
        Ok(())
    }

    /// The block that ends an answer has its status. In a refusal, that may be the only block.
    fn on_header_block(&mut self, id: u32, flags: u8, block: &[u8]) -> Result<()> {
        let status = self.decoder.status(block)?;
        if flags & flag::END_STREAM != 0 {
            self.on_end_of_answer(id, status);
        }
        Ok(())
    }

    fn on_end_of_answer(&mut self, id: u32, status: Option<Result<(), Status>>) {
        let outcome = status.unwrap_or_else(|| Err(Status::unknown("not a gRPC answer")));
        if self.end(id, outcome).is_some_and(|stream| !stream.request.body.is_empty()) {
            // The stream would otherwise stay open, waiting for the rest of a request that was refused.
            self.send_control(kind::RESET, 0, id, &frame::CANCEL.to_be_bytes());
        }
    }

    fn on_reset(&mut self, frame: Frame) -> Result<()> {
        let status = self
            .origin
            .unavailable(format_args!("the node reset the call, with error {}", frame::number(frame, 0)?));
        self.end(frame.stream, Err(status));
        Ok(())
    }

    fn on_settings(&mut self, frame: Frame) -> Result<()> {
        let (settings, rest) = frame.payload.as_chunks::<6>();
        ensure!(rest.is_empty(), "a frame of settings has the wrong length");
        for &[high, low, value @ ..] in settings {
            let value = u32::from_be_bytes(value);
            match u16::from_be_bytes([high, low]) {
                setting::TABLE_SIZE => self.encoder.limit_table(value as usize),
                setting::MAX_STREAMS => self.max_open = value,
                setting::WINDOW => self.initial_stream_window = value.into(),
                _ => {}
            }
        }
        for (&id, stream) in &mut self.streams {
            self.sending.extend(std::mem::take(&mut stream.is_blocked).then_some(id));
        }
        self.has_settings = true;
        self.send_control(kind::SETTINGS, flag::ACK, 0, &[]);
        Ok(())
    }

    fn on_window_update(&mut self, frame: Frame) -> Result<()> {
        let increment = i64::from(frame::number(frame, 0)? & frame::MAX_ID);
        if frame.stream == 0 {
            self.send_window += increment;
        } else if let Some(stream) = self.streams.get_mut(&frame.stream) {
            stream.window_change += increment;
            self.sending.extend(std::mem::take(&mut stream.is_blocked).then_some(frame.stream));
        }
        Ok(())
    }

    /// Takes no more calls, and fails all but the open ones with ids up to `last`.
    fn fail_after(&mut self, last: u32, why: &str) {
        self.takes_calls = false;
        self.waiting.clear();
        let fails = |(&id, stream): (&u32, &Stream)| {
            (id > last || matches!(stream.state, State::Waiting)).then_some(id)
        };
        let status = self.origin.unavailable(why);
        for id in Vec::from_iter(self.streams.iter().filter_map(fails)) {
            self.end(id, Err(status.clone()));
        }
    }

    /// Gives a call its outcome, and returns its stream, unless it had one already or was cancelled.
    fn end(&mut self, id: u32, outcome: Result<(), Status>) -> Option<&Stream> {
        let stream = self.streams.get_mut(&id).filter(|stream| !matches!(stream.state, State::Ended(_)))?;
        self.open_count -= u32::from(matches!(stream.state, State::Open));
        stream.state = State::Ended(outcome);
        if let Some(caller) = stream.caller.take() {
            caller.wake();
        }
        Some(stream)
    }

    fn send_control(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        frame::put(&mut self.control, kind, flags, stream, payload);
        self.wake_driver();
    }

    /// The driver runs after the tasks that are ready now, so all their requests leave in one write.
    fn wake_driver(&mut self) {
        if let Some(driver) = self.driver.take() {
            driver.wake();
        }
    }
}

/// The length in the prefix of a gRPC message, unless the prefix is incomplete or the message is compressed.
fn announced_length(bytes: &[u8]) -> Option<usize> {
    match bytes.first_chunk::<FRAME_HEADER>()? {
        &[0, length @ ..] => Some(u32::from_be_bytes(length) as usize),
        _ => None,
    }
}

/// The one message that the body of a successful answer must be.
fn message(received: &mut Vec<u8>) -> Result<Bytes, Status> {
    if announced_length(received).map(|length| FRAME_HEADER + length) != Some(received.len()) {
        return Err(Status::data_loss("an answer is not one whole gRPC message"));
    }
    let mut message = Bytes::from(std::mem::take(received));
    message.advance(FRAME_HEADER);
    Ok(message)
}
