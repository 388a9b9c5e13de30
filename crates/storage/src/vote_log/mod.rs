//! The vote log: the store's only write-ahead log, and the history from which peers catch up.
//!
//! All partitions share one log, so that one sync serves them all. They share no lock. A partition reserves
//! positions by adding to one atomic counter, and keeps the bytes in a queue of its own. Whoever syncs closes
//! the open [frame](frame), collects its bytes from the queues, writes it, and waits for the disk.
//!
//! Only one frame is ever in flight, so a crash can spoil only the last one. [`recover`] relies on that.

pub mod frame;
pub mod history;
pub mod record;
pub mod recover;
pub mod search;
pub mod segments;

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use frame::{AlignedBuffer, BLOCK, HEADER_BYTES, Header};
use parking_lot::Mutex;
use quorate_entity::is_sealed;
use quorate_protocol::Partition;
use record::{Logged, Position};
use segments::{SegmentLog, SegmentWriter};
use serde::{Deserialize, Serialize};

use crate::engine::Engine;
use crate::{Error, Result};

/// Most records are shorter than this, and are read with one system call.
const USUAL_RECORD_BYTES: u64 = 2048;
/// Far more than a record holds. It keeps a spoiled length from taking all memory.
const MAX_RECORD_BYTES: usize = 256 << 20;
pub const SPOILED_VOTE: &str = "a transaction that this node votes for has changed in its memory";

/// The place in the log at which a checkpoint was taken, and from which a restart replays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// Drawn when the store is created. Every checksum depends on it.
    pub salt: u64,
    /// Drawn each time that the store is opened. Only frames of this run continue the checkpoint.
    pub run: u64,
    /// The position of the first frame that the checkpoint does not cover.
    pub position: u64,
}

/// A number that no other store, and no other run of this one, is likely to draw.
pub fn draw() -> u64 {
    RandomState::new().hash_one(std::process::id())
}

/// Records that were appended together, and the position of the first.
type Chunk = (u64, Vec<u8>);

/// One partition's records that are not known to be in a file yet.
#[derive(Default)]
struct Queue {
    waiting: VecDeque<Chunk>,
    /// Those of the last frame. They stay readable while that frame is written.
    in_flight: InFlight,
}

type InFlight = Option<Arc<Vec<Chunk>>>;

impl Queue {
    /// Returns the chunks before `end`, and those of the frame before, which the caller frees outside the lock.
    fn take_before(&mut self, end: u64) -> (InFlight, InFlight) {
        let count = self.waiting.partition_point(|(start, _)| *start < end);
        let chunks = (count > 0).then(|| Arc::new(self.waiting.drain(..count).collect()));
        (chunks.clone(), std::mem::replace(&mut self.in_flight, chunks))
    }

    /// The bytes from a position to the end of its chunk.
    fn find(&self, position: u64) -> Option<&[u8]> {
        let waiting = self.waiting.partition_point(|(start, _)| *start <= position).checked_sub(1);
        let (start, bytes) = waiting.map(|index| &self.waiting[index]).or_else(|| {
            let chunks = self.in_flight.as_ref()?;
            chunks[..chunks.partition_point(|(start, _)| *start <= position)].last()
        })?;
        bytes.get((position - start) as usize..)
    }
}

#[derive(Default)]
struct Writer {
    segment: Option<SegmentWriter>,
    buffer: AlignedBuffer,
    /// After a failed write or sync nothing is known about the log's end, so no frame may follow.
    failure: Option<Error>,
}

/// The log of one open store.
pub struct VoteLog {
    pub segments: SegmentLog,
    salt: u64,
    run: u64,
    /// The position of the next record.
    next: AtomicU64,
    /// The position of the frame that takes the next record.
    open_frame: AtomicU64,
    /// Everything before this position is durable.
    synced: AtomicU64,
    /// The size of the last few frames, on average.
    usual_frame_bytes: AtomicU64,
    /// The size of a segment that has to be begun without preparation.
    segment_bytes: AtomicU64,
    /// Whether a vote has been appended whose entry had changed in memory. No frame is written from then on, so that
    /// nobody is ever told of that vote (bug 1015).
    has_spoiled_vote: AtomicBool,
    queues: Box<[Mutex<Queue>]>,
    /// Held while a frame is written and synced. Nothing that appends or reads ever waits for it.
    writer: Mutex<Writer>,
}

impl VoteLog {
    /// A log that takes no records until [`VoteLog::begin_after`] has been called.
    pub fn new(segments: SegmentLog, salt: u64, partitions: u16, segment_bytes: u64) -> VoteLog {
        VoteLog {
            segments,
            salt,
            run: draw(),
            next: AtomicU64::default(),
            open_frame: AtomicU64::default(),
            synced: AtomicU64::default(),
            usual_frame_bytes: AtomicU64::default(),
            segment_bytes: segment_bytes.into(),
            has_spoiled_vote: AtomicBool::default(),
            queues: (0..partitions).map(|_| Mutex::default()).collect(),
            writer: Mutex::default(),
        }
    }

    /// Begins this run in a new segment, beyond `end` and beyond all that a crash may have left half written.
    /// No frame may be written until a checkpoint of this run is durable.
    pub fn begin_after(&self, end: u64) -> Result<()> {
        let start = end.max(self.segments.end()) + BLOCK;
        let segment = self.segments.open_to_write(start, self.segment_bytes.load(SeqCst))?;
        self.writer.lock().segment = Some(segment);
        self.next.store(start + HEADER_BYTES, SeqCst);
        self.open_frame.store(start, SeqCst);
        self.synced.store(start, SeqCst);
        Ok(())
    }

    /// Lets [`VoteLog::read`] find whatever the segments hold, in a log that is never going to be written.
    pub fn open_to_read(&self) {
        self.synced.store(self.segments.end(), SeqCst);
    }

    /// Adds records to the open frame, without waiting for the disk. A crash keeps all of them or none.
    /// `place` is shown each with its position, and may fill in its pointers.
    pub fn append(
        &self,
        partition: Partition,
        records: &mut [Logged],
        mut place: impl FnMut(&mut Logged, Position),
    ) {
        let mut bytes = vec![0; records.iter().map(Logged::size).sum()];
        // The positions are reserved under this lock, so a frame that is closed finds all its records queued.
        let mut queue = self.queues[partition.index()].lock();
        let (start, mut length) = (self.next.fetch_add(bytes.len() as u64, SeqCst), 0);
        for record in records {
            let at = Position(start + length as u64);
            place(record, at);
            let rest = &mut bytes[length..];
            length += record.encode(self.salt, at, rest);
            // The copy is checked, and only once it has the record's checksum, so no moment is left uncovered.
            if let Logged::Vote(_, vote) = &*record
                && !(record.is_encoded_in(rest, self.salt, at) && is_sealed(&vote.entry))
            {
                self.has_spoiled_vote.store(true, SeqCst);
            }
        }
        assert_eq!(length, bytes.len(), "placing a record must not change its size");
        queue.waiting.push_back((start, bytes));
    }

    /// Makes all earlier records durable. Their room on the disk is claimed from the `engine`.
    pub fn sync(&self, engine: &Engine) -> Result<()> {
        self.sync_at_cut(engine, |cut| _ = cut())
    }

    /// Runs `around`, which must once call the function that it is given. That call closes the open frame. When
    /// this returns, the records before the call are durable, and all later ones lie beyond the [`Cut`].
    pub fn sync_at_cut<T>(&self, engine: &Engine, around: impl FnOnce(&dyn Fn() -> Cut) -> T) -> Result<T> {
        let mut writer = self.writer.lock();
        writer.failure.clone().map_or(Ok(()), Err)?;
        let start = self.open_frame.load(SeqCst);
        let end = std::cell::Cell::new(start + HEADER_BYTES);
        let result = around(&|| {
            let is_empty = |next: u64| next == start + HEADER_BYTES;
            let close = |next: u64| (!is_empty(next)).then(|| next.next_multiple_of(BLOCK) + HEADER_BYTES);
            if let Ok(next) = self.next.fetch_update(SeqCst, SeqCst, close) {
                end.set(next);
                self.open_frame.store(next.next_multiple_of(BLOCK), SeqCst);
            }
            Cut { salt: self.salt, run: self.run, position: self.open_frame.load(SeqCst) }
        });
        if end.get() > start + HEADER_BYTES {
            let _claim = engine.claim(end.get() - start);
            let written = self.write_frame(&mut writer, start, end.get()).map_err(Error::from);
            written.inspect_err(|error| writer.failure = Some(error.clone()))?;
        }
        Ok(result)
    }

    /// Writes and syncs the frame at `start`, whose records reach up to `end`.
    fn write_frame(&self, writer: &mut Writer, start: u64, end: u64) -> io::Result<()> {
        let padded_end = end.next_multiple_of(BLOCK);
        let frame = writer.buffer.take((padded_end - start) as usize);
        let mut collected = HEADER_BYTES as usize;
        for queue in &self.queues {
            let (chunks, _written) = queue.lock().take_before(end);
            for (position, bytes) in chunks.iter().flat_map(|chunks| chunks.iter()) {
                frame[(position - start) as usize..][..bytes.len()].copy_from_slice(bytes);
                collected += bytes.len();
            }
        }
        assert_eq!(collected as u64, end - start, "a closed frame has all its records");
        if self.has_spoiled_vote.load(SeqCst) {
            return Err(io::Error::other(SPOILED_VOTE));
        }
        frame[collected..].fill(0);
        let header = Header::new(self.run, &frame[HEADER_BYTES as usize..collected]);
        frame[..HEADER_BYTES as usize].copy_from_slice(&header.encode(self.salt, Position(start)));

        // The next frame's place exists before this one does, so a log that ends with its files has lost some.
        self.segments.extend_beyond(padded_end, self.segment_bytes.load(SeqCst))?;
        let mut position = start;
        while position < padded_end {
            let segment = match writer.segment.take().filter(|segment| position < segment.end) {
                Some(segment) => segment,
                None => self.segments.open_to_write(position, self.segment_bytes.load(SeqCst))?,
            };
            let (segment, from) = (writer.segment.insert(segment), position);
            position = padded_end.min(segment.end);
            segment.write(from, &frame[(from - start) as usize..(position - start) as usize])?;
            segment.sync()?;
        }
        self.synced.store(padded_end, SeqCst);
        let usual = self.usual_frame_bytes.load(SeqCst);
        self.usual_frame_bytes.store(usual - usual / 16 + (padded_end - start) / 16, SeqCst);
        Ok(())
    }

    /// The record that a partition has appended at that position, unless it has been trimmed or damaged.
    pub fn read(&self, partition: Partition, at: Position) -> Option<Logged> {
        if at.0 >= self.synced()
            && let Some(bytes) = self.queues[partition.index()].lock().find(at.0)
        {
            return Logged::decode(bytes, self.salt, at);
        }
        let available = self.synced().checked_sub(at.0)?;
        let mut bytes = vec![0; USUAL_RECORD_BYTES.min(available) as usize];
        let read = self.segments.read(at.0, &mut bytes).ok()?;
        let size = Logged::claimed_size(&bytes[..read])?;
        if size > read && size <= MAX_RECORD_BYTES.min(available as usize) {
            bytes.resize(size, 0);
            self.segments.read(at.0 + read as u64, &mut bytes[read..]).ok()?;
        }
        Logged::decode(&bytes, self.salt, at)
    }

    /// The positions that a record takes, as far as its length can be read from the files.
    pub fn extent(&self, at: Position) -> RangeInclusive<u64> {
        let mut length = [0; 4];
        let _ = self.segments.read(at.0, &mut length);
        at.0..=at.0 + Logged::claimed_size(&length).unwrap_or(1).min(MAX_RECORD_BYTES) as u64 - 1
    }

    /// The position up to which the log is durable.
    pub fn synced(&self) -> u64 {
        self.synced.load(SeqCst)
    }

    /// The size of the records that wait for the next frame.
    pub fn waiting_bytes(&self) -> u64 {
        self.next.load(SeqCst).saturating_sub(self.open_frame.load(SeqCst) + HEADER_BYTES)
    }

    /// The size of the last few frames, on average.
    pub fn usual_frame_bytes(&self) -> u64 {
        self.usual_frame_bytes.load(SeqCst)
    }

    /// The size that the next segment should have.
    pub fn segment_bytes(&self) -> u64 {
        self.segment_bytes.load(SeqCst)
    }

    /// Sets that size.
    pub fn set_segment_bytes(&self, bytes: u64) {
        self.segment_bytes.store(bytes.next_multiple_of(BLOCK), SeqCst);
    }

    /// Whether it is time to prepare the next segment.
    pub fn is_short_of_room(&self) -> bool {
        self.segments.end().saturating_sub(self.synced()) < self.segment_bytes() / 2
    }
}
