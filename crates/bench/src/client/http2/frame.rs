//! The frames of HTTP/2, as RFC 9113 defines them.

use anyhow::{Context, Result, ensure};

/// What a client sends first.
pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// The largest payload that this client takes.
pub const MAX_PAYLOAD: usize = 64 << 10;
/// The largest payload that every server takes.
pub const MAX_SENT_PAYLOAD: usize = 16 << 10;
/// The size of every flow-control window until the receiver changes it.
pub const DEFAULT_WINDOW: u32 = 65_535;
/// The highest stream id, which is also the mask of a window's increment.
pub const MAX_ID: u32 = (1 << 31) - 1;
/// The error code of a stream that is no longer needed.
pub const CANCEL: u32 = 8;
const HEADER_BYTES: usize = 9;

/// The types of frame.
pub mod kind {
    pub const DATA: u8 = 0;
    pub const HEADERS: u8 = 1;
    pub const RST_STREAM: u8 = 3;
    pub const SETTINGS: u8 = 4;
    pub const PUSH_PROMISE: u8 = 5;
    pub const PING: u8 = 6;
    pub const GOAWAY: u8 = 7;
    pub const WINDOW_UPDATE: u8 = 8;
    pub const CONTINUATION: u8 = 9;
}

/// The flags of a frame.
pub mod flag {
    pub const END_STREAM: u8 = 1;
    pub const ACK: u8 = 1;
    pub const END_HEADERS: u8 = 4;
    pub const PADDED: u8 = 8;
    pub const PRIORITY: u8 = 32;
}

/// The identifiers of settings.
pub mod setting {
    pub const HEADER_TABLE_SIZE: u16 = 1;
    pub const ENABLE_PUSH: u16 = 2;
    pub const MAX_CONCURRENT_STREAMS: u16 = 3;
    pub const INITIAL_WINDOW_SIZE: u16 = 4;
    pub const MAX_FRAME_SIZE: u16 = 5;
}

/// One frame, which borrows its payload.
#[derive(Clone, Copy)]
pub struct Frame<'a> {
    /// One of `kind`.
    pub kind: u8,
    /// Any of `flag`.
    pub flags: u8,
    /// Zero if the frame is about the whole connection.
    pub stream: u32,
    /// All that follows the frame's header.
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Takes the first frame off `input`, if all of it is there.
    pub fn take(input: &mut &'a [u8]) -> Result<Option<Frame<'a>>> {
        let Some((&[l0, l1, l2, kind, flags, stream @ ..], rest)) = input.split_first_chunk::<HEADER_BYTES>()
        else {
            return Ok(None);
        };
        let length = u32::from_be_bytes([0, l0, l1, l2]) as usize;
        ensure!(length <= MAX_PAYLOAD, "what the node sent is not HTTP/2. Does it expect TLS?");
        let Some((payload, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        *input = rest;
        Ok(Some(Frame { kind, flags, stream: u32::from_be_bytes(stream) & MAX_ID, payload }))
    }

    /// Appends the frame to `output`.
    pub fn write(self, output: &mut Vec<u8>) {
        let [_, l0, l1, l2] = (self.payload.len() as u32).to_be_bytes();
        let [s0, s1, s2, s3] = self.stream.to_be_bytes();
        output.extend_from_slice(&[l0, l1, l2, self.kind, self.flags, s0, s1, s2, s3]);
        output.extend_from_slice(self.payload);
    }

    /// Whether this flag is set.
    pub fn has(self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// The 32-bit number at this offset of the payload.
    pub fn number(self, offset: usize) -> Result<u32> {
        let bytes = self.payload.get(offset..).and_then(<[u8]>::first_chunk);
        Ok(u32::from_be_bytes(*bytes.context("a frame is too short")?))
    }

    /// The payload of a DATA or HEADERS frame, without padding and priority.
    pub fn contents(self) -> Result<&'a [u8]> {
        let padded = self.has(flag::PADDED);
        let padding = self.payload.first().filter(|_| padded).map_or(0, |&length| usize::from(length));
        let start =
            usize::from(padded) + if self.kind == kind::HEADERS && self.has(flag::PRIORITY) { 5 } else { 0 };
        let end = self.payload.len().checked_sub(padding);
        end.and_then(|end| self.payload.get(start..end)).context("a frame is shorter than its padding")
    }
}
