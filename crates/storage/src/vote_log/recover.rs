//! Reading the log back after a restart, and telling a crash from damage.
//!
//! A frame is written only once the frame before it has been synced. So the log ends at the first frame that is
//! not whole, and that is what a crash leaves, unless the header of a later frame can be found. Then a synced
//! frame has been lost, which is damage. Damage to the very last frame cannot be told from a torn write. It
//! costs the store its newest stamps, and the freshness counter notices that.

use super::Cut;
use super::frame::{BLOCK, HEADER_BYTES, Header};
use super::record::{Logged, Position};
use super::segments::SegmentLog;
use crate::{Error, Result};

const READ_BYTES: usize = 1 << 20;

/// What to do about a block that the disk cannot give back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BadBlocks {
    /// Return the error.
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
    let later = segments.reaching(cut.position);
    later.iter().for_each(|segment| segment.drop_cached());
    let mut window = Window { segments, bad_blocks, start: 0, bytes: Vec::new() };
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

    // A later run begins beyond the end that it found, so its frames count as later ones too.
    for segment in later {
        for at in (segment.start.max(position + BLOCK)..segment.end).step_by(BLOCK as usize) {
            if window.header(cut.salt, at)?.is_some() {
                let why = format!("the vote log lacks the frame at position {position}, but has one at {at}");
                return Ok(Ending { position, gap: Some(Error::Damaged(why)) });
            }
        }
    }
    Ok(Ending { position, gap: None })
}

/// Whether the disk still has every frame from the cut up to `end`, which has been synced. The log may be in use, so
/// this reads nothing beyond `end`.
pub fn verify(segments: &SegmentLog, cut: Cut, end: u64) -> bool {
    segments.reaching(cut.position).iter().for_each(|segment| segment.drop_cached());
    let read = |position: u64, length: u64| {
        let mut bytes = vec![0; length as usize];
        segments.read(position, &mut bytes).is_ok_and(|read| read == bytes.len()).then_some(bytes)
    };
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
}

impl Window<'_> {
    fn header(&mut self, salt: u64, position: u64) -> Result<Option<Header>> {
        Ok(Header::decode(self.get(position, HEADER_BYTES as usize)?, salt, Position(position)))
    }

    fn get(&mut self, position: u64, length: usize) -> Result<&[u8]> {
        if position < self.start || position + length as u64 > self.start + self.bytes.len() as u64 {
            self.start = position - position % BLOCK;
            self.bytes.clear();
            self.bytes.resize(READ_BYTES.max(length + BLOCK as usize), 0);
            self.fill()?;
        }
        Ok(&self.bytes[(position - self.start) as usize..][..length])
    }

    fn fill(&mut self) -> Result<()> {
        let mut done = 0;
        while done < self.bytes.len() {
            let (at, rest) = (self.start + done as u64, &mut self.bytes[done..]);
            let read = match self.bad_blocks {
                BadBlocks::Fail => self.segments.read(at, rest)?,
                BadBlocks::Skip => {
                    let block = rest.len().min(BLOCK as usize);
                    self.segments.read(at, &mut rest[..block]).unwrap_or(0)
                }
            };
            // After a hole there may be more.
            done = (done + read.max(1)).next_multiple_of(BLOCK as usize);
        }
        Ok(())
    }
}
