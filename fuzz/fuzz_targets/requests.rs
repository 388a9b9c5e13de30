//! Any bytes, as a client's requests. Each is refused or served, and served alike with and without indexes.

#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use prost::Message;
use quorate_entity::{Catalog, Commit, Meter, Mutation, Read, ReadSet, pb};
use quorate_fuzz::build::{self, Op, scope};
use quorate_fuzz::generate;
use quorate_fuzz::replica::{Replica, START, id};

/// One transaction: its reads, a write by somebody else, its own writes, and its reads again.
#[derive(Message)]
struct Input {
    #[prost(message, optional, tag = "1")]
    query: Option<pb::Query>,
    #[prost(message, optional, tag = "2")]
    aggregation: Option<pb::AggregationQuery>,
    #[prost(message, repeated, tag = "3")]
    keys: Vec<pb::Key>,
    #[prost(message, optional, tag = "4")]
    mask: Option<pb::PropertyMask>,
    #[prost(message, repeated, tag = "5")]
    theirs: Vec<pb::Mutation>,
    #[prost(message, repeated, tag = "6")]
    ours: Vec<pb::Mutation>,
    #[prost(string, tag = "7")]
    index_yaml: String,
    /// Bytes to cut off the end of a cursor that the query returns, and bytes to put there instead.
    /// A cursor is sealed to its query, so mutating both at once would almost always break the seal.
    #[prost(uint32, optional, tag = "8")]
    cursor_cut: Option<u32>,
    #[prost(bytes = "vec", tag = "9")]
    cursor_tail: Vec<u8>,
    /// How many values the root entity gets in each of two arrays.
    #[prost(uint32, tag = "10")]
    array_length: u32,
}

/// Enough for any read of the small entities. The fuzzer's own time-out catches work that is not counted.
const MAX_WORK: u64 = 32 << 20;

static REPLICAS: LazyLock<std::sync::Mutex<[Replica; 2]>> = LazyLock::new(|| quorate_fuzz::replicas().into());

fuzz_target!(|data: &[u8]| {
    if let Ok(input) = Input::decode(data) {
        run(input);
    }
});

fn run(mut input: Input) {
    let mut replicas = REPLICAS.lock().unwrap().clone();
    if input.array_length > 0 {
        let values = || build::array((0..i64::from(input.array_length.min(10_000))).map(build::int));
        let write = build::upsert("K/root", &[("a", values()), ("b", values())]);
        replicas.iter_mut().for_each(|replica| drop(replica.write([write.clone()])));
    }
    if let Some((query, cut)) = input.query.as_mut().zip(input.cursor_cut) {
        forge_cursor(&replicas[0], query, cut as usize, &input.cursor_tail);
    }
    if let Some(catalog) =
        (!input.index_yaml.is_empty()).then(|| Catalog::from_yaml(&input.index_yaml).ok()).flatten()
    {
        assert_eq!(Catalog::from_yaml(&catalog.to_yaml()).as_ref(), Ok(&catalog));
        replicas[1].catalog.indexes.extend(catalog.indexes);
        while replicas[1].upkeep(None) {}
    }
    let lookup =
        Read::lookups(scope(), input.keys, input.mask.clone()).ok().and_then(|mut reads| reads.pop());
    let query = input.query.and_then(|query| Read::query(scope(), None, query, input.mask).ok());
    let aggregation = input.aggregation.and_then(|query| Read::aggregation(scope(), None, query).ok());
    let reads = [lookup, query, aggregation].map(|read| read.map(|(_, read)| read.observing()));

    let observed = read_all(&replicas, &reads);
    for (number, observed, mutations) in
        [(100, ReadSet::default(), input.theirs), (101, observed, input.ours)]
    {
        let _ = Mutation::of_commit(scope(), mutations.clone(), true, |_| 7);
        let mutations = mutations.into_iter().flat_map(|one| Mutation::new(scope(), one, || 7)).collect();
        let txn = [Commit::new(id(number), START, START, observed, mutations).into_txn()];
        assert_eq!(replicas[0].try_apply(&txn), replicas[1].try_apply(&txn));
    }
    assert_eq!(replicas[0].replicated(), replicas[1].replicated());
    assert_eq!(replicas[0].effects, replicas[1].effects);
    read_all(&replicas, &reads);
}

/// Gives the query a cursor of its own with another end: as its start if `cut` is even, and else as its end.
fn forge_cursor(replica: &Replica, query: &mut pb::Query, cut: usize, tail: &[u8]) {
    let first = pb::Query { offset: 0, limit: Some(2), ..query.clone() };
    let Ok((_, read)) = Read::query(scope(), None, first, None) else { return };
    let Ok(reply) = replica.metered(&read, &Meter::allowing(MAX_WORK)) else { return };
    let cursor = pb::RunQueryResponse::decode(reply.body).unwrap().batch.unwrap().end_cursor;
    let forged = [&cursor[..cursor.len().saturating_sub(cut / 2)], tail].concat().into();
    *if cut.is_multiple_of(2) { &mut query.start_cursor } else { &mut query.end_cursor } = forged;
}

fn read_all(replicas: &[Replica; 2], [lookup, query, aggregation]: &[Option<Read>; 3]) -> ReadSet {
    let mut observed = ReadSet::default();
    // A read may run out of work with one plan and not with the other, but never answer differently.
    let mut agreed = |read: &Option<Read>| {
        let answer = |replica: &Replica| replica.metered(read.as_ref()?, &Meter::allowing(MAX_WORK)).ok();
        let (plain, indexed) = answer(&replicas[0]).zip(answer(&replicas[1]))?;
        assert_eq!(plain.body, indexed.body);
        let _ = observed.merge(indexed.observed);
        Some(plain.body)
    };
    agreed(lookup).map(pb::LookupResponse::decode).transpose().unwrap();
    agreed(query).map(pb::RunQueryResponse::decode).transpose().unwrap();
    agreed(aggregation).map(pb::RunAggregationQueryResponse::decode).transpose().unwrap();
    observed
}

/// A query at the limits: thirty clauses of a hundred conditions, and a projection of two arrays.
fn dearest_query() -> pb::Query {
    let unequal = (0..98).map(|n| build::filter("a", Op::NotEqual, build::int(n)));
    let filters = unequal.chain([build::filter("b", Op::In, build::array((0..30).map(build::int)))]);
    pb::Query {
        projection: build::projection(&["a", "b"]),
        ..build::query("K/root", "K", filters.collect(), &[])
    }
}

fuzz_mutator!(|data: &mut [u8], size: usize, most: usize, seed: u32| {
    quorate_fuzz::mutate(data, size, most, seed, |rng| {
        let mut input = Input { ours: vec![quorate_fuzz::mutation(rng)], ..Input::default() };
        input.theirs.extend(rng.bool().then(|| quorate_fuzz::mutation(rng)));
        let mut query = generate::query(rng);
        if rng.u8(..64) == 0 {
            (query, input.array_length) = (dearest_query(), 10_000);
        }
        input.cursor_cut = rng.bool().then(|| rng.u32(..6));
        match rng.u8(..8) {
            0 => (input.keys, input.mask) = (vec![build::key("K/root")], generate::mask_paths(rng)),
            1 => input.aggregation = Some(build::aggregation(query, "a")),
            2 => {
                input.index_yaml = "indexes:\n- kind: K\n  properties:\n  - {name: a, direction: desc}".into()
            }
            _ => input.query = Some(query),
        }
        input.encode_to_vec()
    })
});
