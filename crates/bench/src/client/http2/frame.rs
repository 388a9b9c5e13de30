//! What a client needs to know of frames, beyond what it shares with the server.

use anyhow::{Context, Result};
pub use quorate_http2::frame::{
    Frame, MAX_NUMBER as MAX_ID, MAX_PAYLOAD as MAX_SENT_PAYLOAD, PREFACE, flag, kind, put, setting,
};

/// The largest payload that this client takes.
pub const MAX_PAYLOAD: usize = 64 << 10;
/// The size of every flow-control window until the receiver changes it.
pub const DEFAULT_WINDOW: u32 = 65_535;
/// The error code of a stream that is no longer needed.
pub const CANCEL: u32 = 8;

/// Takes the first frame off `input`, if all of it is there.
pub fn take<'a>(input: &mut &'a [u8]) -> Result<Option<Frame<'a>>> {
    let length = Frame::length(input, MAX_PAYLOAD).ok();
    let length = length.context("what the node sent is not HTTP/2. Does it expect TLS?")?;
    Ok(input.split_off(..length).map(Frame::of))
}

/// The 32-bit number at this offset of the payload.
pub fn number(frame: Frame, offset: usize) -> Result<u32> {
    let bytes = frame.payload.get(offset..).and_then(<[u8]>::first_chunk);
    Ok(u32::from_be_bytes(*bytes.context("a frame is too short")?))
}

/// The payload of a DATA or HEADERS frame, without padding and priority.
pub fn contents(frame: Frame<'_>) -> Result<&[u8]> {
    frame.content().ok().context("a frame is shorter than its padding")
}
