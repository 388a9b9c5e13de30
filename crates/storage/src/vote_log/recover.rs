//! Reading the log back after a restart, and telling a crash from damage.
//!
//! A frame is written only once the frame before it has been synced. So the log ends at the first frame that is
//! not whole, and that is what a crash leaves, unless the header of a later frame can be found. Then a synced
//! frame has been lost, which is damage. Damage to the very last frame cannot be told from a torn write. It
//! costs the store its newest stamps, and the freshness counter notices that.
//!
//! A frame is also written only once there are segments for it and for the beginning of the next. So a log that
//! ends where its segments end has lost a file, or the end of one.

use std::collections::BTreeMap;

use super::Cut;
use super::frame::{BLOCK, HEADER_BYTES, Header};
use super::record::{Logged, Position};
use super::segments::SegmentLog;
use crate::{Error, Result};

const READ_BYTES: usize = 1 << 20;
/// More than any frame holds.
const MAX_SEARCHED_BYTES: u64 = 1 << 30;

/// What to do about a block that the disk cannot give back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BadBlocks {
    /// Return the error, unless the block lies beyond the end of the log.
    Fail,
    /// Take the block for zeros.
    Skip,
}

/// How far the log could be read.
pub struct Ending {
    /// The position of the first frame that is missing.
    pub position: u64,
    /// What is wrong, if that frame is known to have been synced.
    pub gap: Option<Error>,
}

/// Refuses a checkpoint that the log does not continue. The segment in which a checkpoint was taken stays until a
/// later checkpoint is durable, so either that segment is gone, or the tables are older than they were.
pub fn check_beginning(segments: &SegmentLog, cut: Cut) -> Result<()> {
    if segments.reaching(cut.position).iter().any(|segment| segment.start <= cut.position) {
        return Ok(());
    }
    Err(Error::Damaged(format!(
        "the tables end at position {}, and the vote log does not go on from there",
        cut.position
    )))
}

/// Gives `visit` each record after the cut, in order. It sees all records of a frame, or none.
pub fn read_from(
    segments: &SegmentLog,
    cut: Cut,
    bad_blocks: BadBlocks,
    mut visit: impl FnMut(Logged, Position) -> Result<()>,
) -> Result<Ending> {
    segments.reaching(cut.position).iter().for_each(|segment| segment.drop_cached());
    let mut window = Window { segments, bad_blocks, start: 0, bytes: Vec::new(), failures: BTreeMap::new() };
    let mut position = cut.position;
    while let Some(header) = window.header(cut.salt, position)?.filter(|header| header.run == cut.run) {
        let mut at = position + HEADER_BYTES;
        let mut body = window.get(at, header.length as usize)?;
        if !header.covers(body) {
            break;
        }
        while let Some(size) = Logged::claimed_size(body) {
            let unreadable = || Error::Unreadable(format!("the record at position {at} of the vote log"));
            visit(Logged::decode(body, cut.salt, Position(at)).ok_or_else(unreadable)?, Position(at))?;
            (body, at) = (&body[size..], at + size as u64);
        }
        position = at.next_multiple_of(BLOCK);
    }

    let header = window.header(cut.salt, position)?;
    let end =
        header.map_or(position, |header| (position + HEADER_BYTES + header.length).next_multiple_of(BLOCK));
    let lacks = |what: String| {
        Ok(Ending { position, gap: Some(Error::Damaged(format!("the vote log lacks {what}"))) })
    };
    if let Some(missing) = segments.first_missing(position, end)? {
        return lacks(format!("position {missing}, whose file is missing or has been cut short"));
    }
    // A later run begins beyond the end that it found, so its frames count as later ones too.
    if let Some(at) = window.next_frame(cut.salt, position) {
        return lacks(format!("the frame at position {position}, but has one at {at}"));
    }
    // A block that could not be read may have been the last frame's.
    match window.failure_within(position, end.max(position + BLOCK)) {
        Some(error) => lacks(format!("a readable frame at position {position}: {}", error.cause())),
        None => Ok(Ending { position, gap: None }),
    }
}

/// Gives `visit` each record from the frame at `position` on that can still be read, whatever lies between them.
pub fn read_remains(
    segments: &SegmentLog,
    salt: u64,
    position: u64,
    mut visit: impl FnMut(Logged, Position) -> Result<()>,
) -> Result<()> {
    let (bad_blocks, failures) = (BadBlocks::Skip, BTreeMap::new());
    let mut window = Window { segments, bad_blocks, start: 0, bytes: Vec::new(), failures };
    let mut frame = Some(position);
    while let Some(position) = frame {
        let (header, mut at) = (window.header(salt, position)?, position + HEADER_BYTES);
        let last_block = header.map_or(position, |header| (at + header.length - 1) / BLOCK * BLOCK);
        frame = window.next_frame(salt, last_block);
        // Frames whose headers are lost reach up to the next one that has its own.
        let end = frame.or(header.map(|header| at + header.length)).unwrap_or(at);
        let mut body = window.get(at, (end - at).min(MAX_SEARCHED_BYTES) as usize)?;
        while !body.is_empty() {
            let record = Logged::decode(body, salt, Position(at));
            let size = record.as_ref().and(Logged::claimed_size(body)).unwrap_or(1);
            record.map_or(Ok(()), |record| visit(record, Position(at)))?;
            (body, at) = (&body[size..], at + size as u64);
        }
    }
    Ok(())
}

/// Whether the disk still has every frame from the cut up to `end`, which has been synced. The log may be in use, so
/// this reads nothing beyond `end`.
pub fn verify(segments: &SegmentLog, cut: Cut, end: u64) -> bool {
    segments.reaching(cut.position).iter().for_each(|segment| segment.drop_cached());
    let read = |position, length| segments.read_exactly(position, length);
    let next_frame = |position: u64| {
        let header = Header::decode(&read(position, HEADER_BYTES)?, cut.salt, Position(position))?;
        let is_whole = header.covers(&read(position + HEADER_BYTES, header.length)?);
        is_whole.then(|| (position + HEADER_BYTES + header.length).next_multiple_of(BLOCK))
    };
    let mut position = Some(cut.position);
    while let Some(frame) = position.filter(|&position| position < end) {
        position = next_frame(frame);
    }
    position.is_some()
}

/// Reads the log forwards in large pieces. What no file has is taken for zeros.
struct Window<'a> {
    segments: &'a SegmentLog,
    bad_blocks: BadBlocks,
    start: u64,
    bytes: Vec<u8>,
    /// The blocks that could not be read, by their positions.
    failures: BTreeMap<u64, Error>,
}

impl Window<'_> {
    fn header(&mut self, salt: u64, position: u64) -> Result<Option<Header>> {
        Ok(Header::decode(self.get(position, HEADER_BYTES as usize)?, salt, Position(position)))
    }

    /// The position of the first header that can be read in a block after the one at `position`.
    fn next_frame(&mut self, salt: u64, position: u64) -> Option<u64> {
        for segment in self.segments.reaching(position) {
            for at in (segment.start.max(position + BLOCK)..segment.end).step_by(BLOCK as usize) {
                if Header::decode(self.get_or_zeros(at, HEADER_BYTES as usize), salt, Position(at)).is_some()
                {
                    return Some(at);
                }
            }
        }
        None
    }

    fn get(&mut self, position: u64, length: usize) -> Result<&[u8]> {
        self.get_or_zeros(position, length);
        match self.failure_within(position, position + length as u64) {
            Some(error) if self.bad_blocks == BadBlocks::Fail => Err(error),
            _ => Ok(self.get_or_zeros(position, length)),
        }
    }

    fn failure_within(&self, start: u64, end: u64) -> Option<Error> {
        self.failures.range(start - start % BLOCK..end).next().map(|(_, error)| error.clone())
    }

    fn get_or_zeros(&mut self, position: u64, length: usize) -> &[u8] {
        if position < self.start || position + length as u64 > self.start + self.bytes.len() as u64 {
            self.start = position - position % BLOCK;
            self.bytes.clear();
            self.bytes.resize(READ_BYTES.max(length + BLOCK as usize), 0);
            self.fill();
        }
        &self.bytes[(position - self.start) as usize..][..length]
    }

    fn fill(&mut self) {
        // After a failure it goes on a block at a time, to lose no more than the disk has.
        let (mut done, mut most) = (0, usize::MAX);
        while done < self.bytes.len() {
            let (at, rest) = (self.start + done as u64, &mut self.bytes[done..]);
            let length = rest.len().min(most);
            let read = match self.segments.read(at, &mut rest[..length]) {
                Err(_) if most == usize::MAX => {
                    most = BLOCK as usize;
                    continue;
                }
                Err(error) => {
                    self.failures.insert(at, error.into());
                    0
                }
                Ok(read) => read,
            };
            // After a hole there may be more.
            done = (done + read.max(1)).next_multiple_of(BLOCK as usize);
        }
    }
}
