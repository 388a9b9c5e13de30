//! Bug 961: keys and values that are chosen to have the same XXH3 hash change no answer.

use prost::Message;
use quorate_entity::{Fingerprint, Mutation, Read, pb};
use xxhash_rust::xxh3::xxh3_64;

use crate::build::*;
use crate::replica::{Replica, listing};
use crate::replies::follow_deferred;

/// Pairs of texts. XXH3 multiplies the letters after `xAAA` and `1bwr` by the same number if the first of those lies 88 bytes
/// into its input, so swapping them leaves the hash as it is. One of the pairs has that place, whatever the encoding puts before it.
fn chosen_pairs() -> impl Iterator<Item = [String; 2]> {
    let dots = |count| ".".repeat(count);
    let chosen = move |start, [one, other]: [char; 2]| {
        format!("{}xAAA{one}{}1bwr{other}{}", dots(start), dots(59), dots(300))
    };
    (0..=88).map(move |start| [['a', 'b'], ['b', 'a']].map(|letters| chosen(start, letters)))
}

fn note(name: &str) -> String {
    format!("User/ada/Note/{name}")
}

fn notes(projected: &str) -> pb::Query {
    pb::Query { projection: projection(&[projected]), ..query("User/ada", "Note", vec![], &[]) }
}

#[test]
fn a_sum_over_a_projection_counts_every_entity() {
    let (mut replica, names) = (Replica::default(), Vec::from_iter(chosen_pairs().flatten()));
    replica.write(names.iter().map(|name| upsert(&note(name), &[("tag", int(7)), ("size", int(1))])));
    assert_eq!(replica.aggregate(aggregation(notes("tag"), "size"))[1], int(names.len() as i64));
}

#[test]
fn another_commit_does_not_pass_for_a_copy() {
    let fingerprint = |body: String| {
        let mutation = upsert("User/ada", &[("body", text(&body))]);
        Fingerprint::of(&[Mutation::new(scope(), mutation, || unreachable!()).unwrap()])
    };
    for [one, other] in chosen_pairs() {
        assert_ne!(fingerprint(one), fingerprint(other));
    }
}

#[test]
fn a_query_does_not_go_on_in_a_state_that_has_another_key_among_its_earlier_results() {
    let mut replica = Replica::default();
    replica.write((0..1001).map(|number| upsert(&note(&format!("z{number}")), &[])));
    for [one, other] in chosen_pairs().map(|pair| pair.map(|name| note(&name))) {
        replica.write([upsert(&one, &[])]);
        let start_cursor = replica.batch(&notes("__key__")).end_cursor;
        replica.write([delete(&one), upsert(&other, &[])]);
        let rest = listing(&pb::Query { start_cursor, ..notes("__key__") });
        assert!(replica.read(&rest.in_one_state()).is_other_state, "the query shows two states");
        replica.write([delete(&other)]);
    }
}

#[test]
fn a_cursor_is_refused_by_another_query() {
    let titled = |title: &str| {
        let is_titled = filter("title", pb::property_filter::Operator::Equal, text(title));
        query("User/ada", "Note", vec![is_titled], &[])
    };
    for [one, other] in chosen_pairs() {
        let mut replica = Replica::default();
        replica.write([upsert(&note("first"), &[("title", text(&one))])]);
        let start_cursor = replica.batch(&titled(&one)).end_cursor;
        assert!(Read::query(scope(), None, pb::Query { start_cursor, ..titled(&other) }, None).is_err());
    }
}

/// The order of the deferred keys' hashes counts the replies. The Python client stops after 128, and says nothing of the rest.
#[test]
fn a_lookup_ends_within_the_replies_that_every_client_follows_or_is_refused() {
    // Bits are swapped as in `chosen_pairs`, but in two places, which gives many names with one hash.
    let name = |start, number: u16| {
        let mut name = vec![b'.'; start + 400];
        for (place, bits) in [(start, number as u8 & 31), (start + 56, (number >> 5) as u8)] {
            name[place..][..5].copy_from_slice(&[b'x', b'A', b'A', b'A', b'@' | bits]);
            name[place + 64..][..5].copy_from_slice(&[b'1', b'b', b'w', b'r', b'_' ^ bits]);
        }
        String::from_utf8(name).unwrap()
    };
    let hash = |start, number| xxh3_64(&key(&note(&name(start, number))).encode_to_vec());
    let start = (0..=88).find(|&start| hash(start, 0) == hash(start, 599)).unwrap();
    let names = Vec::from_iter((0..600).map(|number| name(start, number)));

    // All the entities share the memory of one row.
    let mut replica = Replica::default();
    replica.write([upsert(&note(&names[0]), &[("text", filler(1_000_000))])]);
    let (row, entity) = replica.rows.0.pop_first().unwrap();
    let place = row.windows(names[0].len()).position(|bytes| bytes == names[0].as_bytes()).unwrap();
    for name in &names {
        let own = [&row[..place], name.as_bytes(), &row[place + name.len()..]].concat();
        replica.rows.0.insert(own, entity.clone());
    }
    let keys = names.iter().map(|name| key(&note(name))).collect();
    let refusal = follow_deferred(&replica, keys).map(|replies| replies.len()).unwrap_err();
    assert!(refusal.contains("has taken 112 replies"), "{refusal}");
}

/// Bug 1017. One core has found these two in half a minute, when a fingerprint had 64 bits.
#[test]
fn a_commit_that_a_search_has_found_does_not_pass_for_a_copy() {
    let [one, other] = ["bapadoamhnnlhpmj", "imoobbemmogalbcm"].map(|body| {
        let mutation = upsert("U/a", &[("b", text(body))]);
        Fingerprint::of(&[Mutation::new(scope(), mutation, || unreachable!()).unwrap()])
    });
    assert_ne!(one, other);
}

/// Bug 1060. A search of some seconds has found these two, when the digest of a query's results had 64 bits.
#[test]
fn a_query_does_not_go_on_after_a_key_is_replaced_by_one_that_a_search_has_found() {
    let [one, other] = ["nnnanjpfcdmfgeddoco", "nnnflkklfdbknpobfnl"].map(note);
    let mut replica = Replica::default();
    replica.write((0..1001).map(|number| upsert(&note(&format!("z{number}")), &[])));
    replica.write([upsert(&one, &[])]);
    let start_cursor = replica.batch(&notes("__key__")).end_cursor;
    replica.write([delete(&one), upsert(&other, &[])]);
    let rest = listing(&pb::Query { start_cursor, ..notes("__key__") });
    assert!(replica.read(&rest.in_one_state()).is_other_state, "the query shows two states");
}
