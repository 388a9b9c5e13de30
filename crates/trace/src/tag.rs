//! The names of a call: its own id, and its caller's place in a distributed trace.

use std::cell::Cell;
use std::fmt;

use serde::{Deserialize, Serialize};

/// A number that the port gives each call. A node knows a gateway's call by the gateway's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallId(pub u64);

impl fmt::Display for CallId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A `traceparent` header of W3C's Trace Context. It is kept as numbers, so no text of a client's reaches a log by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parent {
    trace: [u8; 16],
    span: [u8; 8],
    flags: u8,
}

impl Parent {
    /// `None` for a malformed header, which the standard says to ignore. A later version may have further fields.
    pub fn parse(header: &str) -> Option<Parent> {
        let mut fields = header.split('-');
        let mut number = |digits| {
            let is_hex = |field: &&str| field.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'));
            u128::from_str_radix(fields.next().filter(|it| it.len() == digits).filter(is_hex)?, 16).ok()
        };
        let (version, trace, span, flags) = (number(2)?, number(32)?, number(16)?, number(2)?);
        let is_valid = version != 0xff && trace != 0 && span != 0 && (version > 0 || fields.next().is_none());
        is_valid.then(|| Parent {
            trace: trace.to_be_bytes(),
            span: (span as u64).to_be_bytes(),
            flags: flags as u8,
        })
    }

    /// Whether the caller is recording this trace.
    pub fn is_sampled(self) -> bool {
        self.flags & 1 != 0
    }
}

impl fmt::Display for Parent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (trace, span) = (u128::from_be_bytes(self.trace), u64::from_be_bytes(self.span));
        write!(f, "00-{trace:032x}-{span:016x}-{:02x}", self.flags)
    }
}

/// What names a call in errors and logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    /// Its own id.
    pub id: CallId,
    /// The header that its client has sent.
    pub parent: Option<Parent>,
}

impl Tag {
    /// The tag of a new call, which has this `traceparent` header.
    pub fn new(traceparent: Option<&str>) -> Tag {
        // An id is no secret. So each thread counts on from a random start, in steps that change all digits.
        const STEP: u64 = 0x9e37_79b9_7f4a_7c15;
        thread_local!(static LAST: Cell<u64> = const { Cell::new(0) });
        let id = if LAST.get() == 0 { rand::random() } else { LAST.get().wrapping_add(STEP) };
        LAST.set(id);
        Tag { id: CallId(id), parent: traceparent.and_then(Parent::parse) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_is_kept_exactly_or_not_at_all() {
        let good = "00-00112233445566778899aabbccddeeff-0123456789abcdef-01";
        let kept = |header: &str| Parent::parse(header).map(|it| it.to_string());
        assert_eq!(kept(good).as_deref(), Some(good));
        assert_eq!(kept(&format!("07{}-more", &good[2..])).as_deref(), Some(good));
        let bad = [
            format!("{good}-more"),
            format!("{good}\n"),
            format!("ff{}", &good[2..]),
            good.to_uppercase(),
            good.replace("-01234", "-+1234"),
            good.replace("0123456789abcdef", &"0".repeat(16)),
            good.replace("00112233445566778899aabbccddeeff", &"0".repeat(32)),
        ];
        for header in bad.iter().map(String::as_str).chain((0..good.len()).map(|cut| &good[..cut])) {
            assert_eq!(kept(header), None, "{header}");
        }
    }
}
