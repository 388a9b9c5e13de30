//! Any bytes, as a call that a gateway reads without decoding it, a cursor with the rest of its request, or a `traceparent`.

#![no_main]

use bytes::Bytes;
use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use prost::Message;
use quorate_call::relay::{Intent, examine};
use quorate_call::{Library, Method, plain};
use quorate_entity::{Rest, pb};
use quorate_fuzz::scramble::scramble;
use quorate_fuzz::{build, generate};
use quorate_trace::Parent;

const METHODS: [Method; 9] = [
    Method::Lookup,
    Method::RunQuery,
    Method::Commit,
    Method::RunAggregationQuery,
    Method::BeginTransaction,
    Method::Rollback,
    Method::AllocateIds,
    Method::ReserveIds,
    Method::ScanGroups,
];

fuzz_target!(|data: &[u8]| {
    let [sort, bytes @ ..] = data else { return };
    match METHODS.get(usize::from(*sort)) {
        Some(&method) => relay(method, &Bytes::copy_from_slice(bytes)),
        None => {
            if let Ok((Some(rest), inner)) = Rest::split(bytes) {
                assert!(bytes.ends_with(inner) && Rest::split(&rest.before(inner)).unwrap().1 == inner);
            }
            let header = String::from_utf8_lossy(bytes);
            // A later version of the header is kept as the first, without its further fields.
            assert!(Parent::parse(&header).is_none_or(|it| header[2..].starts_with(&it.to_string()[2..])));
        }
    }
});

/// Whatever is taken for a plain read must be invalid, or be just that to the whole check.
fn relay(method: Method, request: &Bytes) {
    let _ = [Library::Python, Library::Other].map(|library| examine(method, request, library, None));
    let (Some((project, group)), Ok(examined)) =
        (plain::target_of(method, request), examine(method, request, Library::None, None))
    else {
        return;
    };
    assert!(examined.handle.is_none() && examined.begins.is_none() && examined.sight.is_none());
    assert!(!examined.is_global && examined.database[0] == project);
    assert!(matches!(examined.intent, Intent::Read(it, others) if it == group && others.is_empty()));
}

fuzz_mutator!(|data: &mut [u8], size: usize, most: usize, seed: u32| {
    quorate_fuzz::mutate(data, size, most, seed, |rng| {
        let (sort, project_id) = (rng.choice([0, 0, 1, 1, 1, 2, 9, 10]).unwrap(), "mail".to_owned());
        let valid = match sort {
            0 => {
                let keys = (0..rng.u8(1..4)).map(|_| build::key(&generate::path(rng))).collect();
                pb::LookupRequest { project_id, keys, ..Default::default() }.encode_to_vec()
            }
            1 => {
                let query_type = Some(pb::run_query_request::QueryType::Query(generate::query(rng)));
                pb::RunQueryRequest { project_id, query_type, ..Default::default() }.encode_to_vec()
            }
            2 => {
                let (mode, mutations) = (2, vec![quorate_fuzz::mutation(rng)]);
                pb::CommitRequest { project_id, mode, mutations, ..Default::default() }.encode_to_vec()
            }
            9 => {
                Rest { limit: Some(5), offset: 1, sent_offset: 2, transaction: vec![7; 40] }.before(&[1; 12])
            }
            _ => b"00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01".into(),
        };
        [vec![sort], if sort < 9 && rng.bool() { scramble(rng, &valid) } else { valid }].concat()
    })
});
