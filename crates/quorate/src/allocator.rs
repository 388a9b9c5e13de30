//! The program's allocator: mimalloc, made to reuse large blocks soon.
//!
//! A block that another thread frees stays with the thread that took it. mimalloc has that thread look at such blocks only once
//! in a hundred of its slower allocations, whatever their size. Entries, rows and replies of megabytes are nearly all freed by
//! another thread, so each thread that makes them would keep dozens, which no limit counts (bugs 542 and 840).

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use mimalloc::MiMalloc;

/// A hundred blocks of up to this size matter little.
const SMALL_BYTES: usize = 16 << 10;
/// A thread takes back what others have freed each time that it has asked for this much in larger ones.
const RECLAIM_EVERY_BYTES: usize = 2 << 20;

#[global_allocator]
static ALLOCATOR: Reclaiming = Reclaiming;

struct Reclaiming;

// SAFETY: `MiMalloc` links this function. Any thread may call it at any time, and it never calls the global allocator.
unsafe extern "C" {
    safe fn mi_collect(force: bool);
}

#[inline]
fn reclaim_if_due(bytes: usize) {
    thread_local!(static TAKEN: Cell<usize> = const { Cell::new(0) });
    if bytes > SMALL_BYTES {
        TAKEN.set(TAKEN.get() + bytes);
        if TAKEN.get() >= RECLAIM_EVERY_BYTES {
            TAKEN.set(0);
            mi_collect(false);
        }
    }
}

// SAFETY: each call is passed on unchanged to `MiMalloc`, whose contract is the same.
unsafe impl GlobalAlloc for Reclaiming {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        reclaim_if_due(layout.size());
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        reclaim_if_due(layout.size());
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        reclaim_if_due(bytes);
        unsafe { MiMalloc.realloc(block, layout, bytes) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    /// Bug 840. With mimalloc alone, nearly each block is in a new place.
    #[test]
    fn large_blocks_that_other_threads_have_freed_are_used_again() {
        let mut places = BTreeSet::new();
        for _ in 0..200 {
            let block = vec![1u8; 4 << 20];
            places.insert(block.as_ptr().addr() >> 22);
            std::thread::spawn(move || drop(block)).join().unwrap();
        }
        assert!(places.len() <= 16, "the blocks were in {} places", places.len());
    }
}
