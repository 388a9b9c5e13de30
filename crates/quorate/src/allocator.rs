//! The program's allocator: mimalloc, made to reuse blocks soon.
//!
//! A block that another thread frees stays with the thread that took it. mimalloc has that thread look at such blocks only once
//! in a hundred of its slower allocations, whatever their size. Entries, rows and replies of megabytes are nearly all freed by
//! another thread, so each thread that makes them would keep dozens, which no limit counts (bugs 542 and 840).

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

mod recent;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::{c_int, c_long, c_void};

use mimalloc::MiMalloc;
use nix::libc::{MADV_HUGEPAGE, madvise};
use recent::Class;

/// A hundred blocks of up to this size matter little. Sockets' buffers are among them, and taking back walks all of a thread's pages.
const SMALL_BYTES: usize = 128 << 10;
/// A thread takes back what others have freed each time that it has asked for this much in larger ones.
const RECLAIM_EVERY_BYTES: usize = 2 << 20;

#[global_allocator]
static ALLOCATOR: Reclaiming = Reclaiming;

struct Reclaiming;

// SAFETY: `MiMalloc` links these functions. Any thread may call them at any time, and they never call the global allocator.
unsafe extern "C" {
    safe fn mi_collect(force: bool);
    safe fn mi_option_set(option: c_int, value: c_long);
    safe fn mi_arena_area(arena: c_int, bytes: &mut usize) -> *mut c_void;
}

/// `mi_option_purge_delay`, in milliseconds. Whole segments are kept ten times as long.
const PURGE_DELAY: c_int = 15;

/// Keeps freed memory for some seconds. Otherwise each large message and each burst of calls has to fault its pages in again.
pub fn keep_freed_memory() {
    mi_option_set(PURGE_DELAY, 1000);
}

/// Does that, and uses huge pages, which each piece that is given back would split. That takes a few hundred megabytes more.
pub fn spend_memory_on_speed() {
    keep_freed_memory();
    // mimalloc asks for huge pages by itself for all but its first gigabyte.
    let mut bytes = 0;
    let first = mi_arena_area(1, &mut bytes);
    // SAFETY: this advice changes no contents.
    unsafe { madvise(first, bytes, MADV_HUGEPAGE) };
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

// SAFETY: a block belongs to the class of its layout for all its life. Calls for other blocks are passed on unchanged to `MiMalloc`,
// whose contract is the same.
unsafe impl GlobalAlloc for Reclaiming {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if let Some(class) = Class::of(layout.size(), layout.align()) {
            return class.take();
        }
        reclaim_if_due(layout.size());
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let Some(block) = Class::of(layout.size(), layout.align()).map(Class::take) else {
            reclaim_if_due(layout.size());
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        match [layout.size(), bytes].map(|bytes| Class::of(bytes, layout.align())) {
            [None, None] => {
                reclaim_if_due(bytes);
                unsafe { MiMalloc.realloc(block, layout, bytes) }
            }
            [old, new] if old == new => block,
            _ => unsafe {
                let moved = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, bytes.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match Class::of(layout.size(), layout.align()) {
            Some(class) => unsafe { class.give_back(block) },
            None => unsafe { MiMalloc.dealloc(block, layout) },
        }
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
