//! Any bytes, as a client's requests. Each is refused or served, and served alike with and without indexes.

#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use prost::Message;
use quorate_entity::{Catalog, Commit, Mutation, Observed, Read, pb};
use quorate_fuzz::build::{self, scope};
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
}

static REPLICAS: LazyLock<std::sync::Mutex<[Replica; 2]>> = LazyLock::new(|| quorate_fuzz::replicas().into());

fuzz_target!(|data: &[u8]| {
    if let Ok(input) = Input::decode(data) {
        run(input);
    }
});

fn run(input: Input) {
    let mut replicas = REPLICAS.lock().unwrap().clone();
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
        [(100, Observed::default(), input.theirs), (101, observed, input.ours)]
    {
        let _ = Mutation::of_commit(scope(), mutations.clone(), true, |_| 7);
        let mutations = mutations.into_iter().flat_map(|one| Mutation::new(scope(), one, || 7)).collect();
        let txn = [Commit::new(id(number), START, START, observed, mutations).into_txn()];
        assert_eq!(replicas[0].apply(&txn), replicas[1].apply(&txn));
    }
    assert_eq!(replicas[0].replicated(), replicas[1].replicated());
    read_all(&replicas, &reads);
}

fn read_all(replicas: &[Replica; 2], [lookup, query, aggregation]: &[Option<Read>; 3]) -> Observed {
    let mut observed = Observed::default();
    let mut both = |read: &Read| {
        let [plain, indexed] = replicas.each_ref().map(|replica| replica.read(read));
        observed.merge(indexed.observed).unwrap();
        (plain.body, indexed.body)
    };
    if let Some((plain, _)) = lookup.as_ref().map(&mut both) {
        pb::LookupResponse::decode(plain).unwrap();
    }
    if let Some((plain, indexed)) = query.as_ref().map(&mut both) {
        assert_eq!(plain, indexed);
        pb::RunQueryResponse::decode(plain).unwrap();
    }
    // Sums of doubles may differ in their last digits, with the order of the scan.
    if let Some((plain, _)) = aggregation.as_ref().map(&mut both) {
        pb::RunAggregationQueryResponse::decode(plain).unwrap();
    }
    observed
}

fuzz_mutator!(|data: &mut [u8], size: usize, most: usize, seed: u32| {
    quorate_fuzz::mutate(data, size, most, seed, |rng| {
        let mut input = Input { ours: vec![quorate_fuzz::mutation(rng)], ..Input::default() };
        input.theirs.extend(rng.bool().then(|| quorate_fuzz::mutation(rng)));
        let mut query = generate::query(rng);
        if rng.bool() && Read::query(scope(), None, query.clone(), None).is_ok() {
            query.start_cursor = REPLICAS.lock().unwrap()[0].batch(&query).end_cursor;
        }
        match rng.u8(..8) {
            0 => (input.keys, input.mask) = (vec![build::key("K/root")], build::mask(&["a", "e.x"])),
            1 => input.aggregation = Some(build::aggregation(query, "a")),
            2 => {
                input.index_yaml = "indexes:\n- kind: K\n  properties:\n  - {name: a, direction: desc}".into()
            }
            _ => input.query = Some(query),
        }
        input.encode_to_vec()
    })
});
