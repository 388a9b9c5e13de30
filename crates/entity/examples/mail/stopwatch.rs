//! Measures the time and the allocations of each step.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::Instant;

use mimalloc::MiMalloc;

thread_local! {
    /// How many allocations this thread has made, and how many bytes they asked for.
    static ALLOCATED: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call is passed unchanged to the allocator that nodes use.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED.with(|cell| cell.update(|(count, bytes)| (count + 1, bytes + layout.size() as u64)));
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }
}

/// The sums over all runs of one step.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub runs: f64,
    pub micros: f64,
    pub allocations: f64,
    pub bytes: f64,
}

#[derive(Default)]
pub struct Stopwatch {
    pub steps: BTreeMap<&'static str, Totals>,
    /// This memory is read before each step, to push the step's code and data out of the core's own caches.
    pub ballast: Vec<u8>,
}

impl Stopwatch {
    /// Runs `step`, and adds its cost to the totals under `name`.
    #[inline(never)]
    pub fn time<T>(&mut self, name: &'static str, step: impl FnOnce() -> T) -> T {
        black_box(self.ballast.iter().step_by(64).fold(0, |sum: u8, byte| sum.wrapping_add(*byte)));
        let (before, began) = (ALLOCATED.get(), Instant::now());
        let result = black_box(step());
        let (took, after) = (began.elapsed(), ALLOCATED.get());
        let totals = self.steps.entry(name).or_default();
        totals.runs += 1.0;
        // A longer run was interrupted by another process.
        totals.micros += (took.as_secs_f64() * 1e6).min(100.0);
        totals.allocations += (after.0 - before.0) as f64;
        totals.bytes += (after.1 - before.1) as f64;
        result
    }
}
