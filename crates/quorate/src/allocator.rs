#![allow(unsafe_code)]
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

const ALIGN: usize = 16;
const LARGEST: usize = 32 << 10;
const CLASSES: usize = 48;
const DEPTH: usize = 63;
const BYTES_PER_CLASS: usize = 64 << 10;

struct Stack { len: Cell<usize>, blocks: [Cell<*mut u8>; DEPTH] }
thread_local! {
    static FREED: [Stack; CLASSES] = const { [const { Stack { len: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; DEPTH] } }; CLASSES] };
}

#[inline]
fn class(layout: Layout) -> Option<(usize, usize)> {
    if layout.size() > LARGEST || layout.align() > ALIGN { return None; }
    let last = layout.size().wrapping_sub(1);
    let shift = (last | 64).ilog2() as usize - 2;
    let steps = last >> shift;
    Some((4 * (shift - 4) + steps, (steps + 1) << shift))
}

pub struct Warm;

unsafe impl GlobalAlloc for Warm {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some((class, size)) = class(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        FREED.with(|freed| {
            let stack = &freed[class];
            match stack.len.get().checked_sub(1) {
                Some(top) => { stack.len.set(top); stack.blocks[top].get() }
                None => unsafe { MiMalloc.alloc(Layout::from_size_align_unchecked(size, ALIGN)) },
            }
        })
    }
    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some((class, size)) = class(layout) else { return unsafe { MiMalloc.dealloc(block, layout) } };
        FREED.with(|freed| {
            let stack = &freed[class];
            let len = stack.len.get();
            if len < DEPTH && len * size < BYTES_PER_CLASS { stack.blocks[len].set(block); stack.len.set(len + 1) } else { unsafe { MiMalloc.dealloc(block, layout) } }
        })
    }
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
        let wanted = Layout::from_size_align_unchecked(size, layout.align());
        match (class(layout), class(wanted)) {
            (None, None) => MiMalloc.realloc(block, layout, size),
            (old, new) if old == new => block,
            _ => { let moved = self.alloc(wanted);
                if !moved.is_null() { moved.copy_from_nonoverlapping(block, size.min(layout.size())); self.dealloc(block, layout); }
                moved }
        } }
    }
}
