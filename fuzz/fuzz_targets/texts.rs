//! Any text, as GQL or as the JSON of a request.

#![no_main]

use libfuzzer_sys::fuzz_target;
use prost::Message;
use quorate_entity::{Habits, Read, Scope, pb};
use quorate_gql::Statement;
use quorate_json::Form;

fuzz_target!(|text: &str| {
    let gql = pb::GqlQuery { query_string: text.into(), allow_literals: true, ..Default::default() };
    let scope = Scope::new("p", "").unwrap();
    match quorate_gql::parse(&gql, &Default::default()) {
        Ok(Statement::Query(query)) => {
            _ = Read::parse_query(scope, None, &query.encode_to_vec(), None, Habits::default())
        }
        Ok(Statement::Aggregation(query)) => _ = Read::aggregation(scope, None, query),
        Err(_) => {}
    }
    for form in ["CommitRequest", "RunQueryRequest"].map(|name| Form::of(name).unwrap()) {
        let Ok(encoded) = form.to_protobuf(text.as_bytes()) else { continue };
        let (mut first, mut second) = (Vec::new(), Vec::new());
        if form.write_json(&encoded, &mut first).is_ok() {
            form.write_json(&form.to_protobuf(&first).unwrap(), &mut second).unwrap();
            assert_eq!(first, second);
        }
    }
});
