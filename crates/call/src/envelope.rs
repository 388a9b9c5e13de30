//! Looking at an encoded request without decoding it: whose it is, and what decoding it would take.
//!
//! Two bytes on the wire can become a kilobyte in memory, so a request's length says little about its cost.

pub use quorate_entity::weight::next_field;
use quorate_entity::weight::{Data, ENTITY_WEIGHT, Weighed};
use tonic::Status;

use super::request::{MUTATIONS_FIELD, Method};

/// The number of `transaction` in a commit.
const TRANSACTION_FIELD: u32 = 1;
/// That of `single_use_transaction`. Of the two, decoding keeps whichever comes last.
const SINGLE_USE_FIELD: u32 = 10;
/// The number of `keys` in the requests for ids.
const KEYS_FIELD: u32 = 1;
/// The most keys or mutations in a request.
const MAX_ITEMS: usize = 100_000;
/// The most other fields. No request has more than a few, unless it repeats them.
const MAX_OTHER_FIELDS: usize = 100;

/// What a node needs to know of a request before it is that request's turn.
pub struct Envelope<'a> {
    /// The project that the request names.
    pub project: &'a str,
    /// The request commits or rolls back a transaction that an earlier call began.
    pub ends_a_transaction: bool,
}

impl<'a> Envelope<'a> {
    /// Steps over the request's outermost fields.
    pub fn of(method: Method, mut request: &'a [u8]) -> Result<Envelope<'a>, Status> {
        let (mut project, mut ends_a_transaction) = (&[][..], false);
        let (items_field, mut items) = (method.bulk_field().unwrap_or(KEYS_FIELD), 0);
        for _ in 0..=MAX_ITEMS + MAX_OTHER_FIELDS {
            if items > MAX_ITEMS {
                break;
            }
            if request.is_empty() {
                let project = str::from_utf8(project).map_err(|error| method.malformed(error))?;
                return Ok(Envelope { project, ends_a_transaction });
            }
            let field =
                next_field(&mut request).ok_or_else(|| method.malformed("it is not valid protobuf"))?;
            items += usize::from(field.0 == items_field);
            match field {
                (number, Some(name)) if number == method.project_field() => project = name,
                (TRANSACTION_FIELD, _) => {
                    ends_a_transaction = matches!(method, Method::Commit | Method::Rollback)
                }
                (SINGLE_USE_FIELD, _) if method == Method::Commit => ends_a_transaction = false,
                _ => {}
            }
        }
        Err(Status::invalid_argument(format!(
            "the request has more than {MAX_ITEMS} keys or mutations. Nothing was written. Split it up."
        )))
    }
}

/// The messages of Datastore's API that can hold any number of others. Most variants have their message's name.
#[derive(Clone, Copy)]
pub enum Part {
    Request(Method),
    Mutation,
    Transform,
    Mask,
    Data(Data),
    Query,
    Filter,
    CompositeFilter,
    PropertyFilter,
    Aggregation,
    Gql,
    NamedParameter,
}

impl Weighed for Part {
    fn own_weight(self, length: usize) -> usize {
        match self {
            Part::Data(data) => data.own_weight(length),
            Part::Mutation => ENTITY_WEIGHT,
            // Each of a query's clauses may get a copy.
            Part::PropertyFilter => 8192 + 4 * length,
            // Every two bytes of a path can be a name of their own.
            Part::Mask => 16 * length,
            _ => 0,
        }
    }

    fn inner(self, number: u32) -> Option<Part> {
        use Method::*;
        Some(match (self, number) {
            (Part::Data(data), _) => Part::Data(data.inner(number)?),
            (Part::Request(Lookup), 3)
            | (Part::Request(AllocateIds | ReserveIds), 1)
            | (Part::Mutation, 7) => Part::Data(Data::Key),
            (Part::Request(Lookup), 5) | (Part::Request(RunQuery), 10) | (Part::Mutation, 9) => Part::Mask,
            // A feed's kinds are such a list of names too.
            (Part::Request(ScanGroups), 15) => Part::Mask,
            (Part::Request(RunQuery), 3) | (Part::Aggregation, 1) => Part::Query,
            (Part::Request(RunAggregationQuery), 3) => Part::Aggregation,
            (Part::Request(RunQuery | RunAggregationQuery), 7) => Part::Gql,
            (Part::Request(Commit), MUTATIONS_FIELD) => Part::Mutation,
            (Part::Mutation, 4..=6) => Part::Data(Data::Entity),
            (Part::Mutation, 12) => Part::Transform,
            (Part::Transform, 6 | 7) => Part::Data(Data::Array),
            (Part::Transform, 3..=5) | (Part::PropertyFilter, 3) => Part::Data(Data::Value),
            // A parameter of a GQL query and a vector search have their values where a property has.
            (Part::Gql, 4) | (Part::NamedParameter, 2) | (Part::Query, 13) => Part::Data(Data::Property),
            (Part::Gql, 5) => Part::NamedParameter,
            (Part::Query, 4) | (Part::CompositeFilter, 2) => Part::Filter,
            (Part::Filter, 1) => Part::CompositeFilter,
            (Part::Filter, 2) => Part::PropertyFilter,
            _ => return None,
        })
    }
}

/// A request that weighs more than this is prepared away from the threads that serve sockets. It is about 0.25 ms.
pub const MAX_INLINE_WEIGHT: usize = 256 << 10;

/// The project that an encoded request names, unless it is malformed.
pub fn project_of(method: Method, request: &bytes::Bytes) -> Option<&str> {
    Envelope::of(method, request).ok().map(|envelope| envelope.project)
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use quorate_entity::pb::property_transform::TransformType;
    use quorate_entity::pb::value::ValueType;
    use quorate_entity::pb::{self, filter::FilterType, run_query_request::QueryType};

    use super::*;

    fn value(content: ValueType) -> pb::Value {
        pb::Value { value_type: Some(content), ..Default::default() }
    }

    fn entity(inner: pb::Value) -> pb::Entity {
        pb::Entity { key: None, properties: [("a".to_owned(), inner)].into() }
    }

    #[test]
    fn a_commit_may_have_exactly_the_most_mutations_whatever_else_it_has() {
        let is_taken = |count| {
            let (project_id, database_id) = ("mail".into(), "archive".into());
            let mutations = vec![pb::Mutation::default(); count];
            let request =
                pb::CommitRequest { project_id, database_id, mode: 2, mutations, ..Default::default() };
            Envelope::of(Method::Commit, &request.encode_to_vec()).is_ok()
        };
        assert!(is_taken(100_000) && !is_taken(100_001));
    }

    /// Bug 3455.
    #[test]
    fn a_commit_ends_a_transaction_if_and_only_if_its_decoded_form_names_one() {
        use pb::commit_request::TransactionSelector::{SingleUseTransaction, Transaction};
        let selectors =
            [Transaction("".into()), Transaction("id".into()), SingleUseTransaction(Default::default())];
        let fields = selectors.map(|it| {
            pb::CommitRequest { transaction_selector: Some(it), ..Default::default() }.encode_to_vec()
        });
        for order in 0..27 {
            let request = [order / 9, order / 3 % 3, order % 3].map(|it| &fields[it][..]).concat();
            let decoded = pb::CommitRequest::decode(&request[..]).unwrap().transaction_selector;
            let envelope = Envelope::of(Method::Commit, &request).unwrap();
            assert_eq!(envelope.ends_a_transaction, matches!(decoded, Some(Transaction(_))), "{request:?}");
        }
    }

    /// Each way to a value must be known here, or that way would hide any amount of memory.
    #[test]
    fn tiny_embedded_entities_are_weighed_wherever_a_request_has_them() {
        let tiny = value(ValueType::EntityValue(entity(value(ValueType::NullValue(0)))));
        let array = pb::ArrayValue { values: vec![tiny; 1000] };
        let heavy = value(ValueType::ArrayValue(array.clone()));

        let transforms = [TransformType::Minimum(heavy.clone()), TransformType::RemoveAllFromArray(array)];
        let mutations = transforms.map(|transform| pb::Mutation {
            property_transforms: vec![pb::PropertyTransform {
                transform_type: Some(transform),
                ..Default::default()
            }],
            ..Default::default()
        });
        let operation = Some(pb::mutation::Operation::Upsert(entity(heavy.clone())));
        let commits = mutations.into_iter().chain([pb::Mutation { operation, ..Default::default() }]);
        let commits = commits.map(|one| pb::CommitRequest { mutations: vec![one], ..Default::default() });

        let filter = pb::PropertyFilter { value: Some(heavy.clone()), ..Default::default() };
        let filters = vec![pb::Filter { filter_type: Some(FilterType::PropertyFilter(filter)) }];
        let filter_type = Some(FilterType::CompositeFilter(pb::CompositeFilter { op: 1, filters }));
        let filtered = pb::Query { filter: Some(pb::Filter { filter_type }), ..Default::default() };
        let find_nearest = Some(pb::FindNearest { query_vector: Some(heavy.clone()), ..Default::default() });
        let parameter_type = Some(pb::gql_query_parameter::ParameterType::Value(heavy));
        let parameter = pb::GqlQueryParameter { parameter_type };
        let queries = [
            QueryType::Query(filtered.clone()),
            QueryType::Query(pb::Query { find_nearest, ..Default::default() }),
            QueryType::GqlQuery(pb::GqlQuery {
                positional_bindings: vec![parameter.clone()],
                ..Default::default()
            }),
            QueryType::GqlQuery(pb::GqlQuery {
                named_bindings: [("a".into(), parameter)].into(),
                ..Default::default()
            }),
        ];
        let queries =
            queries.map(|query| pb::RunQueryRequest { query_type: Some(query), ..Default::default() });
        let query_type = Some(pb::aggregation_query::QueryType::NestedQuery(filtered));
        let query = pb::AggregationQuery { query_type, aggregations: Vec::new() };
        let query_type = Some(pb::run_aggregation_query_request::QueryType::AggregationQuery(query));
        let aggregation = pb::RunAggregationQueryRequest { query_type, ..Default::default() };

        let requests = (commits.map(|request| (Method::Commit, request.encode_to_vec())))
            .chain(queries.map(|request| (Method::RunQuery, request.encode_to_vec())))
            .chain([(Method::RunAggregationQuery, aggregation.encode_to_vec())]);
        for (place, (method, request)) in requests.enumerate() {
            let outweighs = |most| Part::Request(method).outweighs(&request, most);
            assert!(outweighs(1 << 20) && !outweighs(4 << 20), "request {place}");
        }
    }
}
