//! Asking the processor for memory before it is needed.
//!
//! A replica touches a group a few times for each write, tens of milliseconds apart, and finds none of it in the processor's caches.
//! So a worker first asks for what a whole batch of messages or jobs will need, and those misses then overlap.
//! `journal/speed/the-write-path-near-its-limit.md` has the trials.

const LINE_BYTES: usize = 64;
/// The processor follows a longer run by itself.
const MAX_BYTES: usize = 4096;

/// Begins to load a value into the processor's cache, without what it points to. It has no other effect.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let (start, bytes) = (std::ptr::from_ref(value).cast::<i8>(), size_of_val(value).min(MAX_BYTES));
    let end = if bytes == 0 { 0 } else { start.addr() % LINE_BYTES + bytes };
    for offset in (0..end).step_by(LINE_BYTES) {
        prefetch_line(start.wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "the standard library has no safe form of the instruction")]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every such processor has the instruction, and it accepts any address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const i8) {}
