//! Datastore over plain HTTP (`POST /v1/projects/P:commit`), as protobuf, which the Java client speaks, or as JSON.

use axum::body::Body;
use axum::extract::Query;
use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::request::Parts;
use http::{HeaderMap, HeaderValue, Response, StatusCode};
use prost::Message;
use quorate_call::Method;
use serde_json::Map;
use tonic::{Code, Status};

/// The beginning of the path of every such call.
pub const PREFIX: &str = "/v1/projects/";
/// The content type of requests and replies over plain HTTP.
pub const PROTOBUF: &str = "application/x-protobuf";
const JSON: &str = "application/json";

/// How a request is encoded, and so its reply.
#[derive(Clone, Copy, PartialEq)]
pub enum Encoding {
    Protobuf,
    Json,
}

impl Encoding {
    /// No other site's page can send either content type without asking us first.
    pub fn of(headers: &HeaderMap) -> Option<Encoding> {
        let kind = headers.get(CONTENT_TYPE)?.to_str().ok()?.split(';').next()?.trim();
        let known = [(PROTOBUF, Encoding::Protobuf), (JSON, Encoding::Json)];
        known.into_iter().find(|(name, _)| kind.eq_ignore_ascii_case(name)).map(|(_, encoding)| encoding)
    }
}

/// `google.rpc.Status`, which is how errors travel here.
#[derive(Message)]
pub struct RpcStatus {
    #[prost(int32, tag = "1")]
    code: i32,
    #[prost(string, tag = "2")]
    message: String,
}

impl RpcStatus {
    /// Whether a transaction or a query has ended without effect, and must begin again.
    pub fn is_aborted(&self) -> bool {
        Code::from(self.code) == Code::Aborted
    }

    /// Whether the same call may succeed later.
    pub fn may_pass(&self) -> bool {
        matches!(
            self.code.into(),
            Code::Unavailable | Code::DeadlineExceeded | Code::ResourceExhausted | Code::Unknown
        )
    }
}

impl std::fmt::Display for RpcStatus {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:?}: {}", Code::from(self.code), self.message)
    }
}

/// The project and the method that a request's path names.
pub fn parse(head: &Parts) -> Result<(String, Method), Status> {
    let path = head.uri.path().strip_prefix(PREFIX).unwrap_or_default();
    let (project, method) =
        match (path.split_once("/indexes").filter(|_| names_indexes(head)), head.method.as_str()) {
            (Some((project, "")), "GET") => (project, Method::ListIndexes),
            (Some((project, "")), _) => (project, Method::CreateIndex),
            (Some((project, _)), "GET") => (project, Method::GetIndex),
            (Some((project, _)), "DELETE") => (project, Method::DeleteIndex),
            _ => {
                let (project, method) = path.rsplit_once(':').unwrap_or_default();
                (project, Method::named(method)?)
            }
        };
    let has_body = !names_indexes(head) || method == Method::CreateIndex;
    if has_body && (head.method != http::Method::POST || Encoding::of(&head.headers).is_none()) {
        return Err(Status::invalid_argument(format!(
            "a call must be a POST with the Content-Type {JSON} or {PROTOBUF}. Nothing was done."
        )));
    }
    Ok((unescaped(project), method))
}

/// The project that a part of a path names. A colon, in projects named after a domain, is the only character that is ever escaped.
pub fn unescaped(project: &str) -> String {
    project.replace("%3A", ":")
}

/// Whether a request is one of the admin API's, which treat indexes as resources.
pub fn names_indexes(head: &Parts) -> bool {
    head.uri.path().split('/').nth(4) == Some("indexes")
}

/// The JSON of the message that such a request stands for. Its path and its query have all but a new index.
pub fn index_request(head: &Parts, method: Method, body: &[u8]) -> Result<Bytes, Status> {
    let fields = match method {
        Method::CreateIndex => {
            return Ok([br#"{"index":"#, without_byte_order_mark(body), b"}"].concat().into());
        }
        Method::ListIndexes => {
            let Query::<Map<_, _>>(mut fields) =
                Query::try_from_uri(&head.uri).map_err(|why| method.malformed(why))?;
            // Google's tools add parameters of their own, such as `alt`.
            fields.retain(|name, _| name == "filter" || name.starts_with("page"));
            fields.into()
        }
        _ => serde_json::json!({ "indexId": head.uri.path().splitn(6, '/').last() }),
    };
    Ok(fields.to_string().into())
}

/// Editors on Windows put one at the start of a file.
pub fn without_byte_order_mark(json: &[u8]) -> &[u8] {
    json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json)
}

/// A request of no known `encoding` is answered in JSON, which a person can read.
pub fn respond(encoding: Option<Encoding>, answer: Result<Bytes, Status>) -> Response<Body> {
    let is_json = encoding != Some(Encoding::Protobuf);
    let limit = answer.as_ref().err().and_then(quorate_call::cause::limit_header);
    let (code, body) = match answer {
        Ok(framed) => (StatusCode::OK, framed.slice(quorate_call::message::HEADER..)),
        Err(status) if is_json => (http_status(status.code()), error_in_json(&status).into()),
        Err(status) => {
            let error = RpcStatus { code: status.code().into(), message: status.message().to_owned() };
            (http_status(status.code()), error.encode_to_vec().into())
        }
    };
    let mut response = Response::new(Body::from(body));
    *response.status_mut() = code;
    response.headers_mut().extend(limit);
    response
        .headers_mut()
        .insert(CONTENT_TYPE, HeaderValue::from_static(if is_json { JSON } else { PROTOBUF }));
    response
}

pub fn error_in_json(status: &Status) -> String {
    let (code, name) = (http_status(status.code()).as_u16(), name_of(status.code()));
    serde_json::json!({ "error": {"code": code, "message": status.message(), "status": name} }).to_string()
}

/// The name that `google.rpc.Code` gives it, such as `NOT_FOUND`.
fn name_of(code: Code) -> String {
    let name = format!("{code:?}");
    let letters =
        name.chars().flat_map(|it| it.is_uppercase().then_some('_').into_iter().chain(it.to_uppercase()));
    letters.skip(1).collect()
}

/// The mapping that `google.rpc.Code` documents.
pub fn http_status(code: Code) -> StatusCode {
    match code {
        Code::Ok => StatusCode::OK,
        Code::InvalidArgument | Code::FailedPrecondition | Code::OutOfRange => StatusCode::BAD_REQUEST,
        Code::Unauthenticated => StatusCode::UNAUTHORIZED,
        Code::PermissionDenied => StatusCode::FORBIDDEN,
        Code::NotFound => StatusCode::NOT_FOUND,
        Code::Cancelled => StatusCode::REQUEST_TIMEOUT,
        Code::AlreadyExists | Code::Aborted => StatusCode::CONFLICT,
        Code::ResourceExhausted => StatusCode::TOO_MANY_REQUESTS,
        Code::Unimplemented => StatusCode::NOT_IMPLEMENTED,
        Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        Code::DeadlineExceeded => StatusCode::GATEWAY_TIMEOUT,
        Code::Unknown | Code::Internal | Code::DataLoss => StatusCode::INTERNAL_SERVER_ERROR,
    }
}
