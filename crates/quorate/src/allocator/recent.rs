//! The small blocks that a thread has freed last, which it takes again first.
//!
//! mimalloc goes through all the free blocks of a page before it reuses one. Caches leave such holes all over a node's memory, so
//! nearly every short-lived allocation would miss the processor's cache. `journal/speed/warm-memory.md` has the figures.

use std::cell::Cell;

const ALIGN: usize = 16;
const MAX_BYTES: usize = 4096;
const CLASSES: usize = 28;
/// A thread keeps up to so many blocks of each class, which is under half a megabyte.
const DEPTH: usize = 16;

/// One of mimalloc's own sizes of block: multiples of 16 up to 128, and then four for each doubling.
#[derive(Clone, Copy, PartialEq)]
pub struct Class {
    index: usize,
    bytes: usize,
}

impl Class {
    /// The class that serves a layout, if any does.
    #[inline]
    pub fn of(bytes: usize, align: usize) -> Option<Class> {
        if bytes > MAX_BYTES || align > ALIGN {
            return None;
        }
        let last = bytes.saturating_sub(1);
        let shift = (last | 64).ilog2() as usize - 2;
        Some(Class { index: 4 * (shift - 4) + (last >> shift), bytes: ((last >> shift) + 1) << shift })
    }

    /// A block of this class, or null if there is no memory.
    #[inline]
    pub fn take(self) -> *mut u8 {
        let kept = STACKS.try_with(|stacks| stacks.0[self.index].pop());
        kept.ok().flatten().unwrap_or_else(|| mi_malloc(self.bytes))
    }

    /// # Safety
    /// The block must have come from [`Class::take`] of this class, on any thread, and nobody may use it any more.
    #[inline]
    pub unsafe fn give_back(self, block: *mut u8) {
        if STACKS.try_with(|stacks| stacks.0[self.index].push(block)) != Ok(true) {
            unsafe { mi_free(block) }
        }
    }
}

// SAFETY: `MiMalloc` links these. A block whose size is a multiple of 16 is aligned to 16.
unsafe extern "C" {
    safe fn mi_malloc(bytes: usize) -> *mut u8;
    fn mi_free(block: *mut u8);
}

struct Stack {
    count: Cell<usize>,
    blocks: [Cell<*mut u8>; DEPTH],
}

impl Stack {
    fn pop(&self) -> Option<*mut u8> {
        self.count.set(self.count.get().checked_sub(1)?);
        Some(self.blocks.get(self.count.get())?.get())
    }

    fn push(&self, block: *mut u8) -> bool {
        let Some(place) = self.blocks.get(self.count.get()) else { return false };
        place.set(block);
        self.count.set(self.count.get() + 1);
        true
    }
}

struct Stacks([Stack; CLASSES]);

impl Drop for Stacks {
    fn drop(&mut self) {
        for block in self.0.iter().flat_map(|stack| std::iter::from_fn(|| stack.pop())) {
            // SAFETY: a stack owns its blocks.
            unsafe { mi_free(block) }
        }
    }
}

thread_local!(static STACKS: Stacks = const {
    Stacks([const { Stack { count: Cell::new(0), blocks: [const { Cell::new(std::ptr::null_mut()) }; DEPTH] } }; CLASSES])
});

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_small_size_has_a_class_whose_blocks_all_hold_it() {
        let mut sizes = [None; CLASSES];
        for bytes in 0..=MAX_BYTES {
            let class = Class::of(bytes, ALIGN).unwrap();
            assert!((bytes..=bytes + ALIGN.max(bytes / 4)).contains(&class.bytes));
            assert_eq!(*sizes[class.index].get_or_insert(class.bytes), class.bytes);
            assert!(class.take().addr().is_multiple_of(ALIGN));
        }
        assert!(Class::of(MAX_BYTES + 1, 1).is_none() && Class::of(32, 32).is_none());
    }
}
