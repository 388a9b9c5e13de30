//! Follows where the frames of HTTP/2 begin, so that a round need take only so many from its socket.
//!
//! Each may leave a refusal that nobody is charged for. Bytes are no measure of that, since a frame may have nine or 16,000.

pub const PREFACE_BYTES: usize = 24;
/// A frame's header begins with three bytes that give the length of the payload behind it.
const HEADER_BYTES: usize = 9;

/// A place in what a client sends.
pub struct Frames {
    /// What is left of the current payload, or of the connection's preface.
    payload: usize,
    header: [u8; HEADER_BYTES],
    /// How much of the next header has come.
    filled: usize,
}

impl Frames {
    pub fn from_start() -> Frames {
        Frames { payload: PREFACE_BYTES, header: [0; HEADER_BYTES], filled: 0 }
    }

    /// The most bytes that cannot hold more than so many further headers. That must be one at least.
    pub fn room_for(&self, frames: usize) -> usize {
        self.payload + frames * HEADER_BYTES - self.filled
    }

    /// Moves on by these bytes, and returns how many headers end in them.
    pub fn follow(&mut self, mut bytes: &[u8]) -> usize {
        let mut frames = 0;
        while !bytes.is_empty() {
            let skipped = self.payload.min(bytes.len());
            let taken = (HEADER_BYTES - self.filled).min(bytes.len() - skipped);
            self.header[self.filled..][..taken].copy_from_slice(&bytes[skipped..][..taken]);
            (self.payload, self.filled) = (self.payload - skipped, self.filled + taken);
            bytes = &bytes[skipped + taken..];
            if self.filled == HEADER_BYTES {
                let [high, middle, low, ..] = self.header;
                (self.payload, self.filled) = (u32::from_be_bytes([0, high, middle, low]) as usize, 0);
                frames += 1;
            }
        }
        frames
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    /// A preface, and frames with payloads of these lengths.
    pub fn conversation(lengths: &[usize]) -> Vec<u8> {
        let frame = |&length: &usize| {
            [&(length as u32).to_be_bytes()[1..], &vec![0xff; HEADER_BYTES - 3 + length]].concat()
        };
        vec![0xff; PREFACE_BYTES].into_iter().chain(lengths.iter().flat_map(frame)).collect()
    }

    #[test]
    fn frames_are_found_wherever_the_reads_end() {
        let lengths = [0, 0, 1, 8, 9, 300, 0, 70_000, 5];
        for size in (1..40).chain([usize::MAX]) {
            let mut frames = Frames::from_start();
            let found: usize = conversation(&lengths).chunks(size).map(|read| frames.follow(read)).sum();
            assert_eq!((found, frames.room_for(1)), (lengths.len(), HEADER_BYTES));
        }
    }
}
