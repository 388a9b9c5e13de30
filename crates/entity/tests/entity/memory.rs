//! What a transaction has read or will write holds no more memory than is counted for it.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use quorate_entity::{Mutation, Read, ReadSet, pb};

use crate::build::*;
use crate::replica::{Replica, listing, lookup};

thread_local! {
    /// The bytes that this thread has allocated, less those that it has freed.
    static HELD: Cell<isize> = const { Cell::new(0) };
    /// The bytes that it has ever allocated.
    static TAKEN: Cell<usize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: Both methods leave all of the work to the system's allocator.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD.set(HELD.get() + layout.size() as isize);
        TAKEN.set(TAKEN.get() + layout.size());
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

#[test]
fn a_mutation_with_an_allocated_key_holds_about_what_is_counted() {
    let mut given = upsert(&["U/1"; 100].join("/"), &[]);
    let Some(pb::mutation::Operation::Upsert(entity)) = &mut given.operation else { unreachable!() };
    entity.key.as_mut().unwrap().path.last_mut().unwrap().id_type = None;
    let mutation = Mutation::new(scope(), given, || 7).unwrap();
    let (counted, before) = (mutation.size() as isize, HELD.get());
    drop(mutation);
    let held = before - HELD.get();
    assert!(held <= counted * 5 / 4, "it holds {held} bytes, and counts as {counted}");
}

/// Bug 565. The keys fill hundreds of pages of the record of recent changes.
#[test]
fn a_commit_of_many_long_keys_copies_them_only_a_few_times() {
    let name = "n".repeat(1400);
    let deliver = |number| upsert(&format!("U/1/M/{name}/M/{name}/M/{name}{number}"), &[]);
    let (mut replica, mutations) = (Replica::default(), Vec::from_iter((0..1024).map(deliver)));
    let before = TAKEN.get();
    replica.write(mutations);
    let copies = (TAKEN.get() - before) / (1024 * 3 * name.len());
    assert!(copies < 50, "it has allocated {copies} times the size of its keys");
}
