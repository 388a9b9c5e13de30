//! The warm reads that a worker has last answered, by their requests' bytes. One that comes again is not parsed again, and
//! while its group is in the same state it is not evaluated again either. See journal/speed/twice-the-reads.md.
//!
//! Nothing here makes an answer current or allowed. Each use checks the token, and asks the protocol, as any read does.

use std::cell::Cell;
use std::time::Duration;

use quick_cache::unsync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use quorate_call::{Library, Method};
use quorate_entity::Read;
use quorate_protocol::{GroupId, Instant};
use quorate_worker::WarmReply;
use rustc_hash::FxBuildHasher;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What the cache and the allocator take for each read beside its parts, at most.
const OVERHEAD_BYTES: usize = 512;
/// A read that has not been answered for this long is dropped within as long again. So is what it has of an erased group.
const KEPT_FOR: Duration = Duration::from_secs(60);

/// One read, and its last answer.
pub struct KeptRead {
    request: Box<[u8]>,
    pub group: GroupId,
    pub read: Read,
    pub last: Option<WarmReply>,
    /// What it takes without that answer.
    bytes: usize,
    is_in_use: Cell<bool>,
}

impl KeptRead {
    /// An answer that depends on more than the group's state, such as a query's explanation, is made anew each time.
    fn trim(&mut self) {
        let is_of_its_state = self.read.is_lookup() || self.read.is_cacheable();
        self.last.take_if(|it| !is_of_its_state || it.reply.body.len() > WarmReply::MAX_KEPT_BYTES);
    }
}

#[derive(Clone)]
struct BySize;

impl Weighter<u64, KeptRead> for BySize {
    fn weight(&self, _: &u64, kept: &KeptRead) -> u64 {
        // The allocator rounds a reply's buffer up, and keeps some of what has been freed beside it.
        (kept.bytes + kept.last.as_ref().map_or(0, |it| 2 * it.reply.body.len())) as u64
    }
}

pub struct KeptReads {
    /// By a hash of the request. Both that and the bytes must match, so no flipped bit turns one request into another.
    reads: Cache<u64, KeptRead, BySize, FxBuildHasher>,
    seed: u64,
    swept: Instant,
}

impl KeptReads {
    /// It takes up to about so many bytes.
    pub fn new(bytes: usize, now: Instant) -> KeptReads {
        let options = OptionsBuilder::new().weight_capacity(bytes as u64).build().expect("it has a capacity");
        let reads = Cache::with_options(options, BySize, FxBuildHasher, DefaultLifecycle::default());
        KeptReads { reads, seed: rand::random(), swept: now }
    }

    /// Has `answer` work on the read that a `request` means, which `parse` gives unless it is kept. It stays only if that succeeds.
    pub fn answer<T>(
        &mut self,
        (method, library): (Method, Library),
        request: &[u8],
        parse: impl FnOnce() -> Option<(GroupId, Read)>,
        answer: impl FnOnce(&mut KeptRead) -> Option<T>,
    ) -> Option<T> {
        let key = xxh3_64_with_seed(request, self.seed ^ ((method as u64) << 8 | library as u64));
        let answer = |kept: &mut KeptRead| {
            kept.is_in_use.set(true);
            answer(kept).inspect(|_| kept.trim())
        };
        let mut found = self.reads.get_mut(&key).filter(|it| *it.request == *request);
        if let Some(kept) = &mut found {
            let answered = answer(kept);
            drop(found);
            if answered.is_none() {
                self.reads.remove(&key);
            } else if self.reads.weight() > self.reads.capacity() {
                // An answer that has grown in its place has pushed nothing out.
                self.reads.set_capacity(self.reads.capacity());
            }
            return answered;
        }
        drop(found);
        let (group, read) = parse()?;
        let bytes = OVERHEAD_BYTES + size_of::<KeptRead>() + request.len() + read.size();
        let mut kept =
            KeptRead { request: Box::default(), group, read, last: None, bytes, is_in_use: true.into() };
        let answered = answer(&mut kept)?;
        self.reads.insert(key, KeptRead { request: request.into(), ..kept });
        Some(answered)
    }

    /// Call it every few seconds.
    pub fn expire(&mut self, now: Instant) {
        if now.since(self.swept) >= KEPT_FOR {
            self.swept = now;
            self.reads.retain(|_, kept| kept.is_in_use.replace(false));
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_entity::pb::key::{PathElement, path_element::IdType};
    use quorate_entity::{Scope, pb};

    use super::*;

    /// Whether the request had to be parsed.
    fn is_parsed(
        kept: &mut KeptReads,
        library: Library,
        request: u32,
        then: impl FnOnce(&mut KeptRead) -> Option<()>,
    ) -> bool {
        let was_parsed = Cell::new(false);
        let parse = || {
            was_parsed.set(true);
            let path = vec![PathElement { kind: "K".into(), id_type: Some(IdType::Id(1)) }];
            Read::lookups(Scope::new("p", "").unwrap(), vec![pb::Key { partition_id: None, path }], None)
                .unwrap()
                .pop()
        };
        kept.answer((Method::Lookup, library), &request.to_le_bytes(), parse, then);
        was_parsed.get()
    }

    #[test]
    fn a_read_is_parsed_again_for_another_library_after_a_failure_or_a_flipped_bit_and_once_it_is_idle() {
        let kept = &mut KeptReads::new(1 << 20, Instant(0));
        let ask = |kept: &mut _| is_parsed(kept, Library::Go, 1, |_| Some(()));
        assert!(ask(kept) && !ask(kept) && is_parsed(kept, Library::Java, 1, |_| Some(())));
        assert!(!is_parsed(kept, Library::Go, 1, |_| None) && ask(kept));
        is_parsed(kept, Library::Go, 1, |it| {
            it.request[0] ^= 2;
            Some(())
        });
        assert!(is_parsed(kept, Library::Go, 3, |_| Some(())) && ask(kept));
        kept.expire(Instant(0) + KEPT_FOR);
        assert!(!ask(kept));
        kept.expire(Instant(0) + 2 * KEPT_FOR);
        assert_eq!(kept.reads.len(), 1);
        kept.expire(Instant(0) + 3 * KEPT_FOR);
        assert!(ask(kept));
    }

    #[test]
    fn it_keeps_to_its_bytes() {
        for bytes in [0, 64 << 10] {
            let kept = &mut KeptReads::new(bytes, Instant(0));
            (0..10_000).for_each(|request| _ = is_parsed(kept, Library::Go, request, |_| Some(())));
            assert!((bytes / 2048..=bytes / OVERHEAD_BYTES).contains(&kept.reads.len()));
        }
    }
}
