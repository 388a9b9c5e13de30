//! The one call whose answer does not end. Its messages leave in gRPC's frames, or over plain HTTP as lines of JSON.

use std::convert::Infallible;
use std::fmt::Display;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, LocalBoxStream};
use futures_util::{StreamExt, TryStreamExt};
use http::header::CONTENT_TYPE;
use http::{HeaderValue, Request, Response};
use http_body::Frame;
use http_body_util::{Either, StreamBody};
use prost::Message as _;
use quorate_call::{Changes, interrupted};
use quorate_entity::watch::{self, Change, WatchRequest, WatchResponse, WatchedGroup};
use quorate_json::Form;
use serde::Deserialize;
use serde_json::value::RawValue;
use tonic::Status;

use super::backend::Backend;
use super::body::Source;
use super::connections::Charge;
use super::delivery::Delivery;
use super::dispatch::{Dispatcher, as_text, uploader, weight_of};
use super::inflate::Compression;
use super::rest::Encoding;
use super::time_limit::TimeLimit;
use super::{body, grpc, rest};

const HTTP_SUFFIX: &str = ":watch";
const LINES_OF_JSON: &str = "application/x-ndjson";

type Lines = StreamBody<LocalBoxStream<'static, Result<Frame<Bytes>, Infallible>>>;

/// Whether a request to this path is for a watch.
pub fn is_at(path: &[u8], is_grpc: bool) -> bool {
    if is_grpc {
        path == watch::GRPC_PATH.as_bytes()
    } else {
        str::from_utf8(path).ok().and_then(project_in).is_some()
    }
}

fn project_in(path: &str) -> Option<String> {
    let project = path.split('?').next()?.strip_suffix(HTTP_SUFFIX)?.strip_prefix(rest::PREFIX)?;
    Some(rest::unescaped(project))
}

impl<B: Backend> Dispatcher<B> {
    /// Opens a watch. It fails if the first message does, so that HTTP's status can say so.
    pub async fn watch(&self, request: Request<impl Source>) -> Result<Changes, Status> {
        let (head, mut incoming) = request.into_parts();
        let mut charge = self.connection.clone().admit_call()?;
        let mut of_request = charge.beside(weight_of(&head))?;
        let project = project_in(head.uri.path());
        let allowed = async {
            if project.is_none() {
                return self.guard().for_grpc(&head.headers).await;
            }
            let pass = self.guard().for_rest(&head).await?;
            match (&head.method, Encoding::of(&head.headers)) {
                (&http::Method::POST, Some(Encoding::Json)) => Ok(pass),
                _ => Err(malformed(
                    "over plain HTTP, it must be a POST with the Content-Type application/json",
                )),
            }
        };
        let (mut limit, backend) = (TimeLimit::NONE, &*self.backend);
        let pass = self.judge(pin!(allowed), limit, &mut incoming, &charge).await?;
        let tenant = uploader(project.as_deref().or(grpc::project(&head.headers)), pass.as_ref());
        charge.bill(tenant);
        of_request.bill(tenant);
        let request = body::collect(
            incoming,
            body::MAX_BYTES,
            tenant,
            &mut of_request,
            &mut limit,
            &self.arrivals,
            backend,
        )
        .await?;
        self.credit.note_call(tenant);
        let payer = (tenant, &mut of_request, limit);
        let request = match project.clone() {
            Some(project) => {
                let request = Compression::of_body(&head.headers, request, payer, backend).await?;
                backend
                    .in_background(Some(tenant), request.len(), move || from_json(project, &request))
                    .await??
            }
            None => Compression::of(&head.headers, "grpc-encoding").unframe(request, payer, backend).await?,
        };
        let kept = if B::KEEPS_WATCHED_KEYS { watch::bytes_beyond_usual(&request) } else { 0 };
        let mut changes = self.carry(backend.watch(request, pass), charge, kept)?;
        let first = changes.try_next().await.inspect_err(|why| self.note_outcome(why.code()))?;
        Ok(stream::iter(first.map(Ok)).chain(changes).boxed_local())
    }

    /// Has each message count as a good call of this connection, and ends the watch when the connection is to end.
    pub fn carry(&self, changes: Changes, charge: Charge, kept_bytes: usize) -> Result<Changes, Status> {
        // It would otherwise count as a stranger's for life. Its token could buy as much with one read.
        charge.succeeded();
        let (charge, credit) = (charge.for_watch(kept_bytes)?, self.credit.clone());
        let count = move |_: &(WatchResponse, Duration)| {
            charge.succeeded();
            credit.note_success();
        };
        let farewell = stream::once(async { Err(interrupted("the server is closing this connection")) });
        Ok(changes.inspect_ok(count).take_until(self.connection.asked_to_end()).chain(farewell).boxed_local())
    }

    /// Answers a request that is not gRPC, whether or not it is for a watch.
    pub async fn over_any_http(
        &self,
        request: Request<impl Source>,
        waited: Option<Duration>,
        delivery: Option<&Delivery<'_>>,
    ) -> Response<Either<axum::body::Body, Lines>> {
        let (head, incoming) = request.into_parts();
        if let Err(refusal) = self.backend.screen(&head) {
            return as_text(&refusal).map(Either::Left);
        }
        let request = Request::from_parts(head, incoming);
        if !is_at(request.uri().path().as_bytes(), false) {
            return self.over_http(request, waited, delivery).await.map(Either::Left);
        }
        match Box::pin(self.watch(request)).await {
            Ok(changes) => {
                let lines = lines(changes).map(|line| Ok(Frame::data(line))).boxed_local();
                let mut response = Response::new(Either::Right(StreamBody::new(lines)));
                response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(LINES_OF_JSON));
                response
            }
            Err(refusal) => rest::respond(None, Err(refusal)).map(Either::Left),
        }
    }
}

/// One line for each message, and a last one for the error.
pub fn lines(changes: Changes) -> LocalBoxStream<'static, Bytes> {
    let next = async |changes: Option<Changes>| {
        let mut changes = changes?;
        let (line, rest) = match changes.next().await? {
            Ok((message, _)) => (to_json(&message), Some(changes)),
            Err(error) => (rest::error_in_json(&error), None),
        };
        Some((Bytes::from(line + "\n"), rest))
    };
    stream::unfold(Some(changes), next).boxed_local()
}

/// A version is a string, as in all of Datastore's JSON.
fn to_json(message: &WatchResponse) -> String {
    let show = |Change { group, version }: &Change| format!(r#"{{"group":{group},"version":"{version}"}}"#);
    format!(r#"{{"changes":[{}]}}"#, Vec::from_iter(message.changes.iter().map(show)).join(","))
}

fn malformed(why: impl Display) -> Status {
    Status::invalid_argument(format!("this is not a Watch request: {why}."))
}

fn from_json(project_id: String, json: &[u8]) -> Result<Bytes, Status> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Whole<'a> {
        /// The path's counts, as in every other call.
        #[serde(rename = "project_id", alias = "projectId")]
        _project_id: Option<String>,
        #[serde(alias = "databaseId")]
        database_id: Option<String>,
        #[serde(default, borrow)]
        groups: Vec<Group<'a>>,
    }

    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Group<'a> {
        #[serde(borrow)]
        key: &'a RawValue,
        version: Option<&'a RawValue>,
    }

    let Whole { database_id, groups, .. } =
        serde_json::from_slice(rest::without_byte_order_mark(json)).map_err(malformed)?;
    let form = Form::of("Key").expect("Datastore has keys");
    let encode = |Group { key, version }: Group| {
        let key = Some(key.get()).filter(|it| it.len() <= watch::MAX_KEY_BYTES);
        let key = form.to_protobuf(key.ok_or_else(|| malformed("a key is too long"))?.as_bytes());
        let version = version.map_or(Ok(0), |it| it.get().trim_matches('"').parse());
        let version = version.map_err(|_| malformed("a version must be a whole number, and not negative"))?;
        Ok(WatchedGroup { key: key.map_err(malformed)?.into(), version })
    };
    let groups = groups.into_iter().map(encode).collect::<Result<_, Status>>()?;
    Ok(WatchRequest { groups, project_id, database_id: database_id.unwrap_or_default() }
        .encode_to_vec()
        .into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 2632.
    #[test]
    fn a_watch_takes_the_json_that_other_calls_take() {
        let groups = r#""groups": [{"key": {"path": [{"kind": "User", "id": 1}]}}]}"#;
        let parse = |start: &str| from_json("p".into(), [start, groups].concat().as_bytes()).unwrap();
        for start in ["\u{feff}{", r#"{"projectId": "p","#, r#"{"databaseId": null,"#] {
            assert_eq!(parse(start), parse("{"));
        }
    }
}
