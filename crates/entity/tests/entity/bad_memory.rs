//! A bit that flips in a request or a result while it waits is noticed (bug 821).

use std::cell::Cell;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use prost::Message;
use quorate_entity::{
    Commit, Corrupt, Meter, Mutation, Outcome, Read, ReadSet, Rows, Signal, Visit, Window, read_metered,
};
use quorate_protocol::{Effort, Entry, Slot};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::build::*;
use crate::replica::{Replica, START, id, listing, lookup, txn};

fn with_ada() -> Replica {
    let mut replica = Replica::default();
    replica.write([upsert("User/ada", &[("owes", text("100 euros"))])]);
    replica
}

/// Each copy of `bytes` that differs in one bit.
fn flips(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..8 * bytes.len()).map(|bit| {
        let mut copy = bytes.to_vec();
        copy[bit / 8] ^= 1 << (bit % 8);
        copy
    })
}

/// Each value whose encoding differs from that of `value` in one bit.
fn variants<T: Serialize + DeserializeOwned>(value: &T) -> Vec<T> {
    let encoded = postcard::to_stdvec(value).unwrap();
    let all = flips(&encoded).filter_map(|bytes| postcard::from_bytes(&bytes).ok());
    all.filter(|it| postcard::to_stdvec(it).unwrap() != encoded).collect()
}

fn is_sent(observed: ReadSet, mutation: Mutation) -> bool {
    let group = mutation.group;
    Commit::new(id(9), START, START, observed, vec![mutation]).into_checked_txn(group).is_some()
}

fn write() -> Mutation {
    Mutation::new(scope(), upsert("User/ada", &[]), || unreachable!()).unwrap()
}

#[test]
fn a_transaction_whose_read_set_has_changed_is_not_sent() {
    let (mut replica, mut observed) = (with_ada(), ReadSet::default());
    let reads = [
        lookup(&["User/ada", "User/ada", "User/ada/Note/1"]),
        listing(&query("User/ada", "User", vec![], &[])),
    ];
    for read in reads.iter().chain(&reads) {
        observed.merge(replica.observe(read.clone())).unwrap();
        replica.write([upsert("User/ada", &[])]);
    }
    assert!(is_sent(observed.clone(), write()));
    for mut changed in variants(&observed) {
        assert!(!is_sent(changed.clone(), write()));
        changed.merge(replica.observe(reads[0].clone())).unwrap();
        assert!(!is_sent(changed, write()));
    }
}

#[test]
fn a_mutation_that_has_changed_is_not_sent() {
    let mut mutation = write();
    mutation.group.0[3] ^= 1;
    assert!(is_sent(ReadSet::default(), write()) && !is_sent(ReadSet::default(), mutation));
}

#[test]
fn an_outcome_that_has_changed_is_not_decoded() {
    let replica = Replica::default();
    let txns = [txn(1, ReadSet::default(), vec![upsert("User/ada", &[])])].into();
    let (entries, window) = ([Entry { txns, ..Entry::default() }], &mut Window::default());
    let applied =
        quorate_entity::apply(&replica.rows, &replica.catalog, Slot(1), &entries, Effort::Long, window);
    let outcome = applied.unwrap().outcomes.remove(0).unwrap();
    assert!(Outcome::decode(&outcome).is_ok());
    assert!(flips(&outcome).all(|it| Outcome::decode(&it).is_err() && Outcome::shorten(&it, 0).is_none()));
}

#[test]
fn a_reply_is_refused_if_it_or_its_request_has_changed() {
    let (replica, read) = (with_ada(), lookup(&["User/ada"]));
    let (mut encoded, reply) = (postcard::to_stdvec(&read).unwrap(), replica.read(&read));
    assert!(replica.read(&postcard::from_bytes(&encoded).unwrap()).answers(&read));

    let place = encoded.windows(3).position(|it| it == b"ada").unwrap();
    encoded[place] ^= 2;
    let changed: Read = postcard::from_bytes(&encoded).unwrap();
    assert!(!replica.read(&changed).answers(&changed));

    let memory = File::options().write(true).open("/proc/self/mem").unwrap();
    memory.write_all_at(&[reply.body[20] ^ 1], reply.body.as_ptr().addr() as u64 + 20).unwrap();
    assert!(!std::hint::black_box(&reply).answers(&read));
}

/// Rows of which one copy, with this number, changes after its check.
struct Flipping<'a> {
    rows: &'a Replica,
    copies_to_go: Cell<isize>,
}

impl Flipping<'_> {
    fn copy(&self, row: &[u8]) -> Vec<u8> {
        let mut copy = row.to_vec();
        if let Some(place) = row.windows(3).position(|it| it == b"100")
            && self.copies_to_go.replace(self.copies_to_go.get() - 1) == 0
        {
            copy[place] ^= 8;
        }
        copy
    }
}

impl Rows for Flipping<'_> {
    type Error = Corrupt;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Corrupt> {
        Ok(self.rows.get(key)?.map(|row| self.copy(&row).into()))
    }

    fn scan(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<(), Corrupt> {
        self.rows.scan(range, reverse, &mut |key, row| visit(key, &self.copy(row)))
    }
}

/// Bug 990.
#[test]
fn a_row_that_changes_while_a_read_is_evaluated_is_not_served() {
    let replica = with_ada();
    let owing =
        |amount| listing(&query("User/ada", "User", vec![filter("owes", Op::Equal, text(amount))], &[]));
    for read in [lookup(&["User/ada"]), owing("100 euros"), owing("900 euros")] {
        for copy in [0, 1, isize::MAX] {
            let rows = Flipping { rows: &replica, copies_to_go: Cell::new(copy) };
            let reply = read_metered(&rows, replica.applied, &read, &Meter::allowing(u64::MAX));
            assert_eq!(reply.unwrap().unwrap().answers(&read), copy == isize::MAX);
        }
    }
}

/// Bug 502. The owner is asked at the start of each evaluation.
#[test]
fn a_row_that_changes_in_a_read_with_no_time_for_its_check_is_not_served() {
    let (replica, read, signal) = (with_ada(), lookup(&["User/ada"]), Cell::new(Signal::Hurry));
    let (rows, owner) =
        (Flipping { rows: &replica, copies_to_go: Cell::new(0) }, || signal.replace(Signal::Abandon));
    assert!(read_metered(&rows, replica.applied, &read, &Meter::new(u64::MAX, &owner)).unwrap().is_err());
}

/// The changed request is byte for byte one that another client might have sent, so no server can refuse it.
#[test]
#[should_panic(expected = "known issue 502:")]
fn known_issue_502_a_request_that_changes_before_it_is_decoded_is_committed() {
    let mut request = upsert("User/ada", &[("owes", text("100 euros"))]).encode_to_vec();
    let place = request.windows(3).position(|it| it == b"100").unwrap();
    request[place] ^= 8;
    let mutations = Mutation::parse_commit(scope(), [&request[..]], false, |_| unreachable!()).unwrap();
    let group = mutations[0].group;
    let commit = Commit::new(id(1), START, START, ReadSet::default(), mutations);
    let mut replica = Replica::default();
    replica.apply(commit.into_checked_txn(group).as_slice());
    let owes = replica.entity("User/ada").and_then(|mut it| it.properties.remove("owes"));
    assert!(owes != Some(text("900 euros")), "known issue 502: what no client has sent is stored");
}
