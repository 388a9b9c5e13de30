//! What each frame from the client does.

use crate::frame::{Frame, MAX_NUMBER, MAX_PAYLOAD, PREFACE, flag, kind, setting};
use crate::hpack::Decoder;
use crate::{
    CONNECTION_WINDOW, Code, Connection, Event, FAREWELL_PING, Head, PLAIN_PING, Phase, Stream, StreamId,
};

/// Google's clients send up to so many fields.
const USUAL_FIELDS: usize = 14;
/// The code with which a client resets a stream that it no longer needs.
const CANCEL: u32 = 8;

#[derive(Default)]
pub struct Input {
    /// How much of the [`PREFACE`] has come.
    greeted: usize,
    /// The beginning of a frame.
    partial: Vec<u8>,
    /// A head that continues in the next frame: its stream, whether it ends that, and its bytes so far.
    unfinished: Option<(StreamId, bool, Vec<u8>)>,
    decoder: Decoder,
    /// As [`Stream::owed`], for the whole connection.
    owed: u32,
}

impl Connection {
    /// Takes in the next bytes from the client. After an error the connection must be closed, and its output says why.
    pub fn receive(&mut self, bytes: &[u8], events: &mut Vec<Event>) -> Result<(), Code> {
        self.cut_into_frames(bytes, events).inspect_err(|&why| self.put_go_away(self.last_stream, why))
    }

    fn cut_into_frames(&mut self, mut bytes: &[u8], events: &mut Vec<Event>) -> Result<(), Code> {
        let mut take = |most: usize| bytes.split_off(..most.min(bytes.len())).unwrap_or_default();
        let greeting = take(PREFACE.len() - self.input.greeted);
        if !PREFACE[self.input.greeted..].starts_with(greeting) {
            return Err(Code::Protocol);
        }
        self.input.greeted += greeting.len();
        while !self.input.partial.is_empty() {
            match Frame::length(&self.input.partial, MAX_PAYLOAD)? - self.input.partial.len() {
                0 => {
                    let whole = std::mem::take(&mut self.input.partial);
                    self.handle(Frame::of(&whole), events)?;
                }
                missing => match take(missing) {
                    [] => return Ok(()),
                    more => self.input.partial.extend_from_slice(more),
                },
            }
        }
        while let Some(whole) = bytes.split_off(..Frame::length(bytes, MAX_PAYLOAD)?) {
            self.handle(Frame::of(whole), events)?;
        }
        self.input.partial.extend_from_slice(bytes);
        Ok(())
    }

    fn handle(&mut self, frame: Frame, events: &mut Vec<Event>) -> Result<(), Code> {
        let id = frame.stream;
        if let Some((unfinished, ends, mut block)) = self.input.unfinished.take() {
            if (frame.kind, id) != (kind::CONTINUATION, unfinished) {
                return Err(Code::Protocol);
            }
            if block.len() + frame.payload.len() > 2 * self.limits.head_bytes as usize {
                return Err(Code::TooMuch);
            }
            block.extend_from_slice(frame.payload);
            if frame.has(flag::END_HEADERS) {
                return self.take_head(id, ends, &block, events);
            }
            self.input.unfinished = Some((id, ends, block));
            return if frame.payload.is_empty() { Err(Code::TooMuch) } else { Ok(()) };
        }
        let (is_a_clients, ends) = (id % 2 == 1, frame.has(flag::END_STREAM));
        let has_begun = is_a_clients && id <= self.last_stream;
        match frame.kind {
            kind::HEADERS if is_a_clients && frame.has(flag::END_HEADERS) => {
                self.take_head(id, ends, frame.content()?, events)?
            }
            kind::HEADERS if is_a_clients => {
                self.input.unfinished = Some((id, ends, frame.content()?.into()))
            }
            kind::DATA if has_begun => {
                self.input.owed += frame.payload.len() as u32;
                if self.input.owed >= CONNECTION_WINDOW / 2 {
                    let owed = std::mem::take(&mut self.input.owed);
                    self.put(kind::WINDOW_UPDATE, 0, 0, &owed.to_be_bytes());
                }
                self.take_data(id, frame.content()?, frame.payload.len() as u32, ends, events);
            }
            kind::RESET if has_begun => {
                let is_cancelled = u32::from_be_bytes(frame.exactly()?) == CANCEL;
                events.push(Event::GivenUp { id, is_cancelled });
                events.extend(self.forget(id).map(|it| match it.unsent {
                    Some(_) if !it.is_open_ended => Event::Abandoned,
                    _ => Event::Reset(id),
                }));
            }
            kind::WINDOW_UPDATE if id == 0 || has_begun => {
                self.widen(id, u32::from_be_bytes(frame.exactly()?) & MAX_NUMBER)?
            }
            kind::SETTINGS if id == 0 && frame.has(flag::ACK) => _ = frame.exactly::<0>()?,
            kind::SETTINGS if id == 0 => self.take_settings(frame.payload)?,
            kind::PING if id == 0 => match frame.exactly()? {
                payload if !frame.has(flag::ACK) => self.put(kind::PING, flag::ACK, 0, &payload),
                PLAIN_PING => events.push(Event::Pong),
                FAREWELL_PING if self.phase == Phase::Warned => self.close(),
                _ => {}
            },
            kind::GO_AWAY if id == 0 => self.close(),
            kind::PRIORITY if id != 0 => _ = frame.exactly::<5>()?,
            kind::DATA..=kind::CONTINUATION => return Err(Code::Protocol),
            // Extensions.
            _ => {}
        }
        Ok(())
    }

    fn close(&mut self) {
        if std::mem::replace(&mut self.phase, Phase::Closing) != Phase::Closing {
            self.put_go_away(self.last_stream, Code::NoError);
        }
    }

    fn take_head(
        &mut self,
        id: StreamId,
        ends: bool,
        block: &[u8],
        events: &mut Vec<Event>,
    ) -> Result<(), Code> {
        let (mut head, mut size, most) =
            (Head(Vec::with_capacity(USUAL_FIELDS)), 0, self.limits.head_bytes as usize);
        // Even a head that nobody wants changes the table.
        let decoded = self.input.decoder.decode(block, |field| {
            size += field.size();
            if size <= most {
                head.0.push(field);
            }
        });
        decoded.ok_or(Code::Compression)?;
        if id <= self.last_stream {
            // These are trailers, which nobody needs.
            self.take_data(id, &[], 0, true, events);
            return if ends { Ok(()) } else { Err(Code::Protocol) };
        }
        self.last_stream = id;
        let promised = head.all("content-length").next().map(|it| str::from_utf8(it).ok()?.parse().ok());
        if self.phase == Phase::Closing || self.streams.len() >= self.limits.streams as usize {
            self.reset(id, Code::Refused);
        } else if size > most {
            self.streams.insert(id, Stream { has_ended: ends, ..Stream::default() });
            self.answer(id, crate::Answer { head: b"\x08\x03431", ..Default::default() });
            events.push(Event::Malformed);
        } else if !head.is_a_request() || promised.is_some_and(|it| it.is_none_or(|bytes| ends && bytes > 0))
        {
            self.reset(id, Code::Protocol);
            events.push(Event::Malformed);
        } else {
            self.streams
                .insert(id, Stream { has_ended: ends, promised: promised.flatten(), ..Stream::default() });
            events.push(Event::Request(id, head));
        }
        Ok(())
    }

    /// Adds to a body. With its padding, the piece has `used` so much of the window.
    fn take_data(&mut self, id: StreamId, piece: &[u8], used: u32, ends: bool, events: &mut Vec<Event>) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        let left = stream.promised.map(|it| it.checked_sub(piece.len() as u64));
        let why = if stream.has_ended {
            Code::StreamClosed
        } else if stream.owed + used > self.limits.window {
            Code::FlowControl
        } else if left.is_some_and(|it| it.is_none_or(|bytes| ends && bytes > 0)) {
            Code::Protocol
        } else {
            (stream.owed, stream.promised, stream.has_ended) = (stream.owed + used, left.flatten(), ends);
            if stream.unsent.is_none() {
                stream.body.extend_from_slice(piece);
                events.extend(std::mem::take(&mut stream.is_body_awaited).then_some(Event::Body(id)));
            }
            return;
        };
        self.reset(id, why);
        events.extend([Event::Reset(id), Event::Malformed]);
    }

    fn widen(&mut self, id: StreamId, by: u32) -> Result<(), Code> {
        let window = match self.streams.get_mut(&id) {
            _ if by == 0 => return Err(Code::Protocol),
            Some(stream) => {
                stream.credit += i64::from(by);
                self.turns.extend(stream.needs_turn().then_some(id));
                stream.credit + self.stream_window
            }
            None if id == 0 => {
                self.window += i64::from(by);
                self.window
            }
            None => 0,
        };
        if window <= MAX_NUMBER.into() { Ok(()) } else { Err(Code::FlowControl) }
    }

    fn take_settings(&mut self, payload: &[u8]) -> Result<(), Code> {
        let (settings, []) = payload.as_chunks::<6>() else { return Err(Code::FrameSize) };
        let names = settings.iter().map(|&[high, low, ..]| u16::from_be_bytes([high, low]));
        self.is_libcurl |= names.eq([setting::MAX_STREAMS, setting::WINDOW, setting::PUSH]);
        let before = self.stream_window;
        for &[high, low, value @ ..] in settings {
            match (u16::from_be_bytes([high, low]), u32::from_be_bytes(value)) {
                (setting::TABLE_SIZE, _) => self.must_confirm_table = true,
                (setting::WINDOW, window @ ..=MAX_NUMBER) => self.stream_window = window.into(),
                (setting::WINDOW, _) => return Err(Code::FlowControl),
                (setting::PUSH, 2..) | (setting::MAX_FRAME, ..0x4000 | 0x100_0000..) => {
                    return Err(Code::Protocol);
                }
                _ => {}
            }
        }
        self.have_windows_grown |= self.stream_window > before;
        self.put(kind::SETTINGS, flag::ACK, 0, &[]);
        Ok(())
    }
}
