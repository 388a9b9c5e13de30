//! What a transaction has read holds no more memory than is counted for it.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use quorate_entity::{Read, ReadSet, pb};

use crate::build::*;
use crate::replica::{Replica, listing, lookup};

thread_local! {
    /// The bytes that this thread has allocated, less those that it has freed.
    static HELD: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: Both methods leave all of the work to the system's allocator.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD.set(HELD.get() + layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        HELD.set(HELD.get() - layout.size() as isize);
        unsafe { System.dealloc(memory, layout) }
    }
}

fn assert_counted(replica: &Replica, reads: impl IntoIterator<Item = Read>) {
    let mut all = ReadSet::default();
    reads.into_iter().for_each(|read| all.merge(replica.observe(read)).unwrap());
    let (counted, before) = (all.memory() as isize, HELD.get());
    drop(all);
    let held = before - HELD.get();
    assert!((counted / 4..=counted).contains(&held), "it holds {held} bytes, and counts as {counted}");
}

#[test]
fn a_query_of_many_conditions_holds_what_is_counted() {
    let mut filters = Vec::from_iter((0..98).map(|name| filter(&name.to_string(), Op::Equal, null())));
    filters.push(filter("z", Op::In, array((0..30).map(int))));
    assert_counted(&Replica::default(), vec![listing(&query("User/ada", "Doc", filters, &[])); 5]);
}

#[test]
fn a_projection_that_finds_one_entity_many_times_holds_what_is_counted() {
    let (mut replica, numbers) = (Replica::default(), array((0..110).map(int)));
    replica.write([upsert("User/ada/Doc/1", &[("a", numbers.clone()), ("b", numbers)])]);
    let (projection, all) = (projection(&["a", "b"]), query("User/ada", "Doc", Vec::new(), &[]));
    assert_counted(&replica, [listing(&pb::Query { projection, offset: 9_000, limit: Some(1), ..all })]);
}

#[test]
fn lookups_hold_what_is_counted() {
    for (count, name) in
        [(1, ""), (12, ""), (5000, ""), (500, &"long".repeat(13)[..]), (500, &"long".repeat(300))]
    {
        let reads = (1..=count).map(|number| lookup(&[&format!("U/1/M/{name}{number}")]));
        assert_counted(&Replica::default(), reads);
    }
}
