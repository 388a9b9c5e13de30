//! The bytes of the write-ahead log. A segment is a run of frames, and a frame is what one system call
//! wrote: a header, and then consecutive commits, each behind its length.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Lets a reader find the next header behind bytes that it cannot read.
const MAGIC: [u8; WORD] = *b"\xf7quorWAL";
const WORD: usize = size_of::<u64>();
/// The magic number, the three fields of [`Frame`], the body's checksum, and the header's own.
const HEADER_BYTES: usize = 6 * WORD;

/// Commits that have not been written yet, with room for a header in front of them.
pub struct Draft(Vec<u8>);

impl Draft {
    pub fn new() -> Draft {
        Draft(vec![0; HEADER_BYTES])
    }

    pub fn push(&mut self, commit: &[u8]) {
        // Without room to spare, the small commit after a huge one would copy all of that again.
        self.0.reserve(WORD + commit.len() + commit.len() / 4);
        self.0.extend((commit.len() as u64).to_le_bytes());
        self.0.extend_from_slice(commit);
    }

    /// The size of the commits.
    pub fn bytes(&self) -> usize {
        self.0.len() - HEADER_BYTES
    }

    /// Empties the draft, and keeps at most `capacity` bytes of its memory.
    pub fn clear(&mut self, capacity: usize) {
        self.0.truncate(HEADER_BYTES);
        self.0.shrink_to(capacity);
    }

    /// Fills in the header, and returns the whole frame. The checksums depend on `salt`, so neither a
    /// frame of another log nor one that a client has put inside an entity can pass for one of this log.
    pub fn seal(&mut self, salt: u64, first: u64, synced: u64) -> &[u8] {
        let (header, body) = self.0.split_at_mut(HEADER_BYTES);
        let fields = [first, synced, body.len() as u64, xxh3_64_with_seed(body, salt)];
        let words = header.as_chunks_mut::<WORD>().0;
        words[0] = MAGIC;
        words[1..5].copy_from_slice(&fields.map(u64::to_le_bytes));
        words[5] = xxh3_64_with_seed(words[..5].as_flattened(), salt).to_le_bytes();
        &self.0
    }
}

/// A frame whose header is intact.
pub struct Frame<'a> {
    /// The number of its first commit.
    pub first: u64,
    /// Every commit with a lower number had been synced before this frame was written.
    pub synced: u64,
    /// Empty if the body is cut short or does not match its checksum.
    body: &'a [u8],
}

impl<'a> Frame<'a> {
    /// The commits, each with its number.
    pub fn commits(&self) -> impl Iterator<Item = (u64, &'a [u8])> + use<'a> {
        let mut rest = self.body;
        (self.first..).zip(std::iter::from_fn(move || {
            let (length, after) = rest.split_first_chunk::<WORD>()?;
            let (commit, after) = after.split_at_checked(u64::from_le_bytes(*length) as usize)?;
            rest = after;
            Some(commit)
        }))
    }
}

/// Every frame of a segment whose header is intact, however much unreadable lies between them.
pub fn frames(mut segment: &[u8], salt: u64) -> impl Iterator<Item = Frame<'_>> {
    std::iter::from_fn(move || {
        loop {
            let (header, rest) = segment.split_first_chunk::<HEADER_BYTES>()?;
            let words = header.as_chunks::<WORD>().0;
            let [first, synced, length, of_body, of_header] =
                std::array::from_fn(|index| u64::from_le_bytes(words[index + 1]));
            if words[0] != MAGIC || of_header != xxh3_64_with_seed(words[..5].as_flattened(), salt) {
                segment = &segment[1..];
                continue;
            }
            let body = rest.get(..length as usize).filter(|body| xxh3_64_with_seed(body, salt) == of_body);
            let body = body.unwrap_or_default();
            segment = &rest[body.len()..];
            return Some(Frame { first, synced, body });
        }
    })
}
