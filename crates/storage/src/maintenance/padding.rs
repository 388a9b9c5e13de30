//! Closing the segments of a log that is seldom written, so that what clients have deleted leaves it in time.
//!
//! A segment expires only once it is full and a checkpoint has passed it, and one that is used again keeps its former bytes until they
//! are overwritten. So whatever segments exist at one *turn* are filled by the next, with zeros if need be. A busy log needs none.

use std::time::{Duration, Instant};

use bytes::Bytes;
use quorate_protocol::Partition;

use super::{Maintenance, Rest};
use crate::Result;
use crate::engine::layout;
use crate::vote_log::record::Logged;

/// A byte waits two turns for its segment to be filled, and two more to be overwritten. That is half the time that erasure may take.
const TURNS: u32 = 8;
/// A vote may wait behind one piece.
static ZEROS: [u8; 128 << 10] = [0; _];
const PAUSE: Duration = Duration::from_millis(5);

pub struct Turn {
    began: Instant,
    /// Where the segments ended then.
    end: u64,
}

impl Turn {
    pub fn begin(end: u64) -> Turn {
        Turn { began: Instant::now(), end }
    }
}

impl Maintenance {
    pub(super) fn pad_log(&mut self) -> Result<Rest> {
        let parts = self.parts.clone();
        let Some(length) = self.erasure_period().map(|period| period / TURNS) else {
            return Ok(Rest::until_woken(Duration::ZERO));
        };
        if let Some(left) = length.checked_sub(self.turn.began.elapsed()) {
            return Ok(Rest { least: Duration::ZERO, most: left.min(super::IDLE_ROUND) });
        }
        let before = parts.log.synced();
        if before > self.turn.end {
            parts.usage.request_checkpoint();
            self.turn = Turn::begin(parts.log.segments.end());
            return Ok(Rest::exactly(Duration::ZERO));
        }
        // Every release can replay these, and a crash keeps both or neither.
        let set = |value| Logged::NodeValue(layout::local_key("padding").into(), Bytes::from_static(value));
        parts.log.append(Partition(0), &mut [set(&ZEROS), set(&[])], |_, _| {});
        parts.sync()?;
        // Segments grow with what has been written, and zeros are no reason for that.
        self.first_position += parts.log.synced() - before;
        Ok(Rest::exactly(PAUSE))
    }
}
