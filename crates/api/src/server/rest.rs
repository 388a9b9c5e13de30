//! Protobuf over plain HTTP (`POST /v1/projects/P:commit`), which the Java client speaks.

use axum::body::Body;
use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::request::Parts;
use http::{HeaderValue, Response, StatusCode};
use prost::Message;
use tonic::{Code, Status};

use crate::datastore::Method;

/// The beginning of the path of every such call.
pub const PREFIX: &str = "/v1/projects/";
/// The content type of requests and replies over plain HTTP.
pub const PROTOBUF: &str = "application/x-protobuf";

/// `google.rpc.Status`, which is how errors travel here.
#[derive(Message)]
pub struct RpcStatus {
    #[prost(int32, tag = "1")]
    code: i32,
    #[prost(string, tag = "2")]
    message: String,
}

impl RpcStatus {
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
    let (project, method) = path.rsplit_once(':').unwrap_or_default();
    let method = Method::named(method)?;
    // No other site's page can send this content type without asking us first.
    let is_protobuf = |kind: &HeaderValue| kind.as_bytes().starts_with(PROTOBUF.as_bytes());
    if head.method != http::Method::POST || !head.headers.get(CONTENT_TYPE).is_some_and(is_protobuf) {
        return Err(Status::invalid_argument(format!(
            "JSON is not supported. Use gRPC, or POST {PROTOBUF}."
        )));
    }
    // A colon, in projects named after a domain, is the only character of theirs that is ever escaped.
    Ok((project.replace("%3A", ":"), method))
}

pub fn respond(answer: Result<Bytes, Status>) -> Response<Body> {
    let (code, body) = match answer {
        Ok(framed) => (StatusCode::OK, framed.slice(crate::message::HEADER..)),
        Err(status) => {
            let error = RpcStatus { code: status.code().into(), message: status.message().to_owned() };
            (http_status(status.code()), error.encode_to_vec().into())
        }
    };
    let mut response = Response::new(Body::from(body));
    *response.status_mut() = code;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(PROTOBUF));
    response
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
