//! Turning answers into frames, as fast as the client's windows allow.

use std::cell::Cell;

use bytes::{Buf, Bytes};

use crate::frame::{self, MAX_PAYLOAD, flag, kind};
use crate::hpack::NO_TABLE;
use crate::{Code, Connection, Stream, StreamId};

/// No more of any body is copied to the output while that has this much.
const ENOUGH_OUTPUT: usize = 48 << 10;

thread_local! {
    /// A thread's connections write to one buffer in turn, which so stays in the processor's cache. A connection keeps it
    /// only while its socket is full.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// The whole answer to a request.
#[derive(Default)]
pub struct Answer<'a> {
    /// Its fields, from [`put_field`](crate::put_field).
    pub head: &'a [u8],
    /// It is dropped once all of it is in the output, or its stream has ended.
    pub body: Bytes,
    /// The fields that follow the body, if any do.
    pub trailers: &'static [u8],
}

impl Stream {
    /// Whether it must now be added to [`Connection::turns`].
    pub(crate) fn needs_turn(&mut self) -> bool {
        self.unsent.is_some() && !std::mem::replace(&mut self.has_turn, true)
    }
}

impl Connection {
    /// Answers a request, unless its stream has ended.
    pub fn answer(&mut self, id: StreamId, Answer { head, body, trailers }: Answer) {
        let Some(stream) = self.streams.get_mut(&id).filter(|it| it.unsent.is_none()) else { return };
        if body.is_empty() && trailers.is_empty() {
            self.put_fields(id, flag::END_STREAM, head);
            return self.finish(id);
        }
        (stream.body, stream.unsent) = (Vec::new(), Some((body, trailers)));
        self.put_fields(id, 0, head);
        self.send_piece(id);
    }

    /// Begins an open-ended answer with these fields, unless its stream has ended.
    pub fn begin_answer(&mut self, id: StreamId, head: &[u8]) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        stream.is_open_ended = true;
        self.put_fields(id, 0, head);
    }

    /// Adds to the body of such an answer, which must be [drained](Connection::is_drained).
    pub fn continue_answer(&mut self, id: StreamId, piece: Bytes) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        assert!(stream.unsent.replace((piece, &[])).is_none(), "the last piece is still waiting");
        self.send_piece(id);
    }

    /// Whether its stream is open, and all of its body so far is in the output.
    pub fn is_drained(&self, id: StreamId) -> bool {
        self.streams.get(&id).is_some_and(|stream| stream.unsent.is_none())
    }

    /// The open-ended answers that [`Connection::output`] has drained since the last call.
    pub fn take_drained(&mut self) -> impl Iterator<Item = StreamId> {
        self.drained.drain(..)
    }

    /// Ends an open-ended answer that is drained.
    pub fn end_answer(&mut self, id: StreamId, trailers: &[u8]) {
        match trailers {
            _ if !self.is_drained(id) => return,
            [] => self.put(kind::DATA, flag::END_STREAM, id, &[]),
            _ => self.put_fields(id, flag::END_STREAM, trailers),
        }
        self.finish(id);
    }

    /// The bytes that should be sent next.
    pub fn output(&mut self) -> &[u8] {
        if std::mem::take(&mut self.have_windows_grown) {
            self.turns.extend(self.streams.iter_mut().filter_map(|(&id, it)| it.needs_turn().then_some(id)));
            self.turns.make_contiguous().sort_unstable();
        }
        while self.window > 0
            && self.output.len() < ENOUGH_OUTPUT
            && let Some(id) = self.turns.pop_front()
        {
            self.send_piece(id);
        }
        &self.output
    }

    /// So many bytes of the [output](Connection::output) have been sent.
    pub fn note_sent(&mut self, bytes: usize) {
        self.output.drain(..bytes);
        if self.output.is_empty() {
            let mut spare = std::mem::take(&mut self.output);
            spare.shrink_to(2 * ENOUGH_OUTPUT);
            SPARE.set(spare);
        }
    }

    /// Sends at most one frame of an answer's body, so that a long one holds up no other.
    fn send_piece(&mut self, id: StreamId) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        let (mut body, trailers) = stream.unsent.take().expect("only such a stream has a turn");
        let own_window = stream.credit + self.stream_window;
        // New answers must not keep taking the room that others wait for.
        let has_waited = std::mem::take(&mut stream.has_turn);
        let is_next = has_waited || (self.turns.is_empty() && self.output.len() < ENOUGH_OUTPUT);
        let room = if is_next { own_window.min(self.window).max(0) as usize } else { 0 };
        let bytes = body.len().min(MAX_PAYLOAD).min(room);
        stream.credit -= bytes as i64;
        self.window -= bytes as i64;
        if bytes < body.len() {
            if bytes > 0 {
                frame::put(buffer(&mut self.output), kind::DATA, 0, id, &body[..bytes]);
            }
            body.advance(bytes);
            stream.unsent = Some((body, trailers));
            return self.turns.extend((own_window > bytes as i64 && stream.needs_turn()).then_some(id));
        }
        if stream.is_open_ended {
            self.drained.extend(has_waited.then_some(id));
            return self.put(kind::DATA, 0, id, &body);
        }
        self.put(kind::DATA, if trailers.is_empty() { flag::END_STREAM } else { 0 }, id, &body);
        if !trailers.is_empty() {
            self.put_fields(id, flag::END_STREAM, trailers);
        }
        self.finish(id);
    }

    /// The whole answer is in the output. If the request is not whole, its client is told to stop.
    fn finish(&mut self, id: StreamId) {
        if self.forget(id).is_some_and(|stream| !stream.has_ended) {
            self.reset(id, Code::NoError);
        }
    }

    fn put_fields(&mut self, id: StreamId, mut flags: u8, mut block: &[u8]) {
        if std::mem::take(&mut self.must_confirm_table) {
            return self.put_fields(id, flags, &[&[NO_TABLE], block].concat());
        }
        let mut kind = kind::HEADERS;
        while let Some(piece) = block.split_off(..MAX_PAYLOAD) {
            self.put(std::mem::replace(&mut kind, kind::CONTINUATION), std::mem::take(&mut flags), id, piece);
        }
        self.put(kind, flags | flag::END_HEADERS, id, block);
    }

    pub(crate) fn put(&mut self, kind: u8, flags: u8, id: StreamId, payload: &[u8]) {
        frame::put(buffer(&mut self.output), kind, flags, id, payload);
    }
}

fn buffer(output: &mut Vec<u8>) -> &mut Vec<u8> {
    if output.capacity() == 0 {
        *output = SPARE.take();
    }
    output
}
