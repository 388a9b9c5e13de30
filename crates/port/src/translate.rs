//! JSON and GQL end at the port. Whatever stands behind it sees only protobuf, and only structured queries.

use bytes::Bytes;
use prost::Message as _;
use quorate_call::message::Message;
use quorate_call::{MAX_INLINE_WEIGHT, Method, Part, next_field};
use quorate_entity::pb::{self, run_aggregation_query_request as aggregation, run_query_request as query};
use quorate_entity::weight::Weighed;
use quorate_gql::Statement;
use quorate_json::Form;
use quorate_protocol::Tenant;
use tonic::Status;

use super::backend::Backend;

/// The number of `gql_query` in both requests.
const GQL_FIELD: u32 = 7;
/// The most memory that decoding a request with GQL may take.
const MAX_GQL_WEIGHT: usize = 4 << 20;
/// The most memory that parsing a request in JSON may take.
const MAX_JSON_WEIGHT: usize = 128 << 20;
/// What a byte of a reply or of GQL can weigh while it is translated.
const WEIGHT_OF_A_BYTE: usize = 32;

/// Does work on the spot, unless its `weight` would hold up the thread. Without a `payer` it cannot be refused.
async fn in_proportion<T: Send + 'static>(
    backend: &impl Backend,
    payer: Option<Tenant>,
    (bytes, weight): (usize, usize),
    work: impl FnOnce() -> Result<T, Status> + Send + 'static,
) -> Result<T, Status> {
    if weight <= MAX_INLINE_WEIGHT { work() } else { backend.in_background(payer, bytes, work).await? }
}

/// Whether an encoded request has a query in GQL.
pub fn has_gql(method: Method, mut request: &[u8]) -> bool {
    // No request has many fields unless it repeats them, and the backend refuses GQL that was overlooked.
    matches!(method, Method::RunQuery | Method::RunAggregationQuery)
        && std::iter::from_fn(|| next_field(&mut request)).take(32).any(|(number, _)| number == GQL_FIELD)
}

/// The request with its GQL parsed, and the field of the reply that tells the client what came of that.
pub async fn from_gql(
    backend: &impl Backend,
    tenant: Tenant,
    method: Method,
    request: Bytes,
) -> Result<(Bytes, Vec<u8>), Status> {
    let size = (request.len(), request.len() * WEIGHT_OF_A_BYTE);
    in_proportion(backend, Some(tenant), size, move || parse_gql(method, request)).await
}

fn parse_gql(method: Method, bytes: Bytes) -> Result<(Bytes, Vec<u8>), Status> {
    if Part::Request(method).outweighs(&bytes, MAX_GQL_WEIGHT) {
        return Err(method.malformed("it is not valid protobuf, or its GQL and bindings are too large"));
    }
    let parse = |gql, partition: &Option<pb::PartitionId>, project: &str, database: &str| {
        let namespace_id = partition.as_ref().map(|it| it.namespace_id.clone()).unwrap_or_default();
        let partition =
            pb::PartitionId { project_id: project.into(), database_id: database.into(), namespace_id };
        quorate_gql::parse(gql, &partition).map_err(|why| Status::invalid_argument(why.to_string()))
    };
    if method == Method::RunQuery {
        let mut request = pb::RunQueryRequest::decode(bytes).map_err(|why| method.malformed(why))?;
        let mut reply = pb::RunQueryResponse::default();
        if let Some(query::QueryType::GqlQuery(gql)) = &request.query_type {
            let Statement::Query(parsed) =
                parse(gql, &request.partition_id, &request.project_id, &request.database_id)?
            else {
                return Err(Status::invalid_argument(
                    "this GQL has aggregations. Run it as an aggregation query.",
                ));
            };
            (reply.query, request.query_type) = (Some(parsed.clone()), Some(query::QueryType::Query(parsed)));
        }
        return Ok((request.encode_to_vec().into(), reply.encode_to_vec()));
    }
    let mut request = pb::RunAggregationQueryRequest::decode(bytes).map_err(|why| method.malformed(why))?;
    let mut reply = pb::RunAggregationQueryResponse::default();
    if let Some(aggregation::QueryType::GqlQuery(gql)) = &request.query_type {
        let Statement::Aggregation(parsed) =
            parse(gql, &request.partition_id, &request.project_id, &request.database_id)?
        else {
            return Err(Status::invalid_argument(
                "this GQL has no aggregation. Run it as an ordinary query.",
            ));
        };
        reply.query = Some(parsed.clone());
        request.query_type = Some(aggregation::QueryType::AggregationQuery(parsed));
    }
    Ok((request.encode_to_vec().into(), reply.encode_to_vec()))
}

fn form(method: Method, side: &str) -> Result<Form, Status> {
    let name = match (method, side) {
        (Method::GetIndex, "Response") => "Index".into(),
        (Method::CreateIndex | Method::DeleteIndex, "Response") => "Operation".into(),
        _ => format!("{method:?}{side}"),
    };
    Form::of(&name)
        .ok_or_else(|| Status::unimplemented("this method has no JSON form. Call it with protobuf."))
}

/// Encodes a request that has come as JSON.
pub async fn from_json(
    backend: &impl Backend,
    tenant: Tenant,
    method: Method,
    json: Bytes,
) -> Result<Vec<u8>, Status> {
    let size = (json.len(), json.len() * WEIGHT_OF_A_BYTE);
    let parse = move || {
        let json = super::rest::without_byte_order_mark(&json).trim_ascii_end();
        if quorate_json::weight(json) > MAX_JSON_WEIGHT {
            return Err(Status::invalid_argument(
                "the JSON has too many values: the limit is about 120,000. Nothing was written. Split it up.",
            ));
        }
        form(method, "Request")?
            .to_protobuf(if json.is_empty() { b"{}" } else { json })
            .map_err(|why| method.malformed(why))
    };
    in_proportion(backend, Some(tenant), size, parse).await
}

/// The JSON of a reply.
pub async fn to_json(
    backend: &impl Backend,
    tenant: Tenant,
    method: Method,
    reply: Message,
) -> Result<Message, Status> {
    let size = (reply.bytes().len(), reply.bytes().len() * WEIGHT_OF_A_BYTE);
    let write = move || {
        let (form, mut written) = (form(method, "Response")?, Ok(()));
        let json =
            Message::build(3 * reply.bytes().len(), |out| written = form.write_json(reply.bytes(), out));
        written
            .map(|()| json)
            .map_err(|why| Status::unknown(format!("the reply has no JSON form: {why}. Use protobuf.")))
    };
    // A refusal says that the call did nothing.
    in_proportion(backend, Some(tenant).filter(|_| !method.writes()), size, write).await
}
