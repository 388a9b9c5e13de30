//! The layout of frames, and their numbers.

use crate::StreamId;

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub const HEADER_BYTES: usize = 9;
/// Every peer takes frames of this size, and we neither send nor allow larger ones.
pub const MAX_PAYLOAD: usize = 1 << 14;
/// The highest stream, and the largest window.
pub const MAX_NUMBER: u32 = u32::MAX >> 1;

pub mod kind {
    pub const DATA: u8 = 0;
    pub const HEADERS: u8 = 1;
    pub const PRIORITY: u8 = 2;
    pub const RESET: u8 = 3;
    pub const SETTINGS: u8 = 4;
    pub const PUSH_PROMISE: u8 = 5;
    pub const PING: u8 = 6;
    pub const GO_AWAY: u8 = 7;
    pub const WINDOW_UPDATE: u8 = 8;
    pub const CONTINUATION: u8 = 9;
}

pub mod flag {
    pub const ACK: u8 = 1;
    pub const END_STREAM: u8 = 1;
    pub const END_HEADERS: u8 = 4;
    pub const PADDED: u8 = 8;
    pub const PRIORITY: u8 = 32;
}

pub mod setting {
    pub const TABLE_SIZE: u16 = 1;
    pub const PUSH: u16 = 2;
    pub const MAX_STREAMS: u16 = 3;
    pub const WINDOW: u16 = 4;
    pub const MAX_FRAME: u16 = 5;
    pub const MAX_HEAD: u16 = 6;
}

/// Why a stream or a connection is ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    /// Nothing is wrong.
    NoError = 0,
    /// The client has broken a rule.
    Protocol = 1,
    /// It has gone beyond a window, or made one too large.
    FlowControl = 3,
    /// It has sent more after the end of its request.
    StreamClosed = 5,
    /// A frame has a wrong length.
    FrameSize = 6,
    /// Nothing was done for the request, so it may be sent again.
    Refused = 7,
    /// A head cannot be decoded.
    Compression = 9,
    /// A head does not end.
    TooMuch = 11,
    /// Nothing was done for the request, and it must be sent over HTTP/1.1.
    Http1Required = 13,
}

#[derive(Clone, Copy)]
pub struct Frame<'a> {
    pub kind: u8,
    pub flags: u8,
    pub stream: StreamId,
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// The length of the frame that begins so, as far as these bytes tell.
    pub fn length(beginning: &[u8], max_payload: usize) -> Result<usize, Code> {
        let &[high, middle, low, ..] = beginning else { return Ok(HEADER_BYTES) };
        let payload = u32::from_be_bytes([0, high, middle, low]) as usize;
        if payload <= max_payload { Ok(HEADER_BYTES + payload) } else { Err(Code::FrameSize) }
    }

    /// Reads exactly one whole frame.
    pub fn of(bytes: &'a [u8]) -> Frame<'a> {
        let (&[.., kind, flags, a, b, c, d], payload) =
            bytes.split_first_chunk::<HEADER_BYTES>().expect("it is whole");
        Frame { kind, flags, stream: u32::from_be_bytes([a, b, c, d]) & MAX_NUMBER, payload }
    }

    pub fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// The payload of a frame that has a fixed length.
    pub fn exactly<const N: usize>(&self) -> Result<[u8; N], Code> {
        self.payload.try_into().map_err(|_| Code::FrameSize)
    }

    /// The payload of `DATA` or `HEADERS`, without padding and priority.
    pub fn content(&self) -> Result<&'a [u8], Code> {
        let padding = if self.has(flag::PADDED) { self.payload.first().copied().unwrap_or(0) } else { 0 };
        let has_priority = self.kind == kind::HEADERS && self.has(flag::PRIORITY);
        let start = usize::from(self.has(flag::PADDED)) + 5 * usize::from(has_priority);
        self.payload.get(start..self.payload.len().saturating_sub(padding.into())).ok_or(Code::Protocol)
    }
}

pub fn put(out: &mut Vec<u8>, kind: u8, flags: u8, stream: StreamId, payload: &[u8]) {
    let ([_, high, middle, low], [a, b, c, d]) = ((payload.len() as u32).to_be_bytes(), stream.to_be_bytes());
    out.extend_from_slice(&[high, middle, low, kind, flags, a, b, c, d]);
    out.extend_from_slice(payload);
}
