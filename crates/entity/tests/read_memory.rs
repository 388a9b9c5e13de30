//! What reads really allocate. This is a program of its own, because it replaces the allocator.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

#[allow(dead_code, reason = "it is shared with the other tests")]
#[path = "entity/build.rs"]
mod build;
#[allow(dead_code, reason = "it is shared with the other tests")]
#[path = "entity/replica.rs"]
mod replica;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use build::*;
use quorate_entity::pb::composite_filter::Operator as Junction;
use quorate_entity::pb::value::ValueType;
use quorate_entity::{CachedListing, Read, pb};
use replica::{Replica, listing};

thread_local! {
    /// The bytes that this thread holds, and the most that it has held.
    static HELD: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn count(bytes: isize) {
    HELD.with(|held| held.update(|(now, peak)| (now + bytes, peak.max(now + bytes))));
}

// SAFETY: every call goes to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// What `work` returns, how many bytes it has left allocated, and the most that it held.
fn measure<T>(work: impl FnOnce() -> T) -> (T, usize, usize) {
    HELD.set((0, 0));
    let result = work();
    let (now, peak) = HELD.get();
    (result, now.max(0) as usize, peak as usize)
}

#[test]
fn a_cached_listing_holds_no_more_than_it_is_weighed_at() {
    let mut replica = Replica::default();
    replica.write([upsert("User/ada/Message/1", &[("a", int(100))])]);
    let repeated = |n| join(Junction::And, vec![filter("a", Op::NotEqual, int(n)); 99]);
    let repetitive =
        query("User/ada", "Message", vec![join(Junction::Or, (0..30).map(repeated).collect())], &[]);
    let wordy = aggregation(query("User/ada", &"k".repeat(1500), vec![], &[]), &"p".repeat(1500));
    let reads: [&dyn Fn() -> Read; 2] =
        [&|| listing(&repetitive), &|| Read::aggregation(scope(), None, wordy.clone()).unwrap().1];
    for parse in reads {
        let (cached, held, _) = measure(|| {
            let read = parse();
            CachedListing::new(&replica, &read, &replica.read(&read)).unwrap()
        });
        assert!(held <= cached.size() + 256, "it holds {held} bytes, and is weighed at {}", cached.size());
    }
}

/// Every value of these cursors could be real.
#[test]
fn a_query_does_not_copy_long_cursors_for_each_of_its_cases() {
    let far = value(ValueType::KeyValue(key(&vec![format!("K/{}", "\0".repeat(1400)); 4].join("/"))));
    let names = Vec::from_iter((0..90).map(|number| format!("p{number}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let columns = names.iter().map(|name| format!("{{name: {name}}}")).collect::<Vec<_>>().join(", ");
    let mut replica = Replica::with(&format!(
        "indexes: [{{kind: Doc, ancestor: yes, properties: [{{name: zone}}, {columns}]}}]"
    ));
    let ordered = query("User/ada", "Doc", vec![filter("zone", Op::In, array((0..30).map(int)))], &names);
    // The cursor comes from another replica, since an index with such a row would be given up.
    let mut other = Replica::default();
    let properties = names.iter().map(|name| (*name, far.clone())).chain([("zone", int(1))]);
    other.write([upsert("User/ada/Doc/1", &Vec::from_iter(properties))]);
    replica.write([upsert("User/ada", &[])]);
    let cursor = other.batch(&ordered).end_cursor;
    let read = listing(&pb::Query { start_cursor: cursor.clone(), end_cursor: cursor, ..ordered });
    let (_, _, peak) = measure(|| replica.read(&read));
    assert!(peak < 16 << 20, "the query took {} MiB", peak >> 20);
}
