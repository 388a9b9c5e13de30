//! What stands behind a gateway's port.

use std::cell::Cell;
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use axum::body::Body;
use axum::response::IntoResponse;
use bytes::Bytes;
use http::header::{CONTENT_TYPE, HOST, ORIGIN};
use http::request::Parts;
use http::uri::Authority;
use http::{HeaderValue, Method, Request, Response};
use quorate_call::wire::Foreign;
use quorate_call::{Changes, Message};
use quorate_port::time_limit::TimeLimit;
use quorate_port::{
    API_PREFIX, Backend, Call, PROTOBUF, guard::Guard, guard::NoTokens, is_grpc, metrics::Stopwatch,
};
use quorate_protocol::GroupId;
use quorate_route::WRITE_LIFE;
use tonic::Status;

use crate::calls::{Calls, Nodes};
use crate::cluster::Cluster;
use crate::pace::Pace;
use crate::{map, metrics};

pub struct Gateway {
    pub calls: Arc<Calls>,
    pub cluster: Rc<Cluster>,
    pub pace: Pace,
    /// The thread is full, and another is not.
    pub must_shed: Cell<bool>,
    guard: Guard<NoTokens>,
}

impl Gateway {
    pub fn new(calls: Arc<Calls>, cluster: Rc<Cluster>) -> Gateway {
        Gateway {
            calls,
            cluster,
            pace: Pace::default(),
            must_shed: false.into(),
            guard: Guard::Open(Arc::default()),
        }
    }

    /// `Ok` if it can serve; otherwise why not.
    fn readiness(&self) -> Result<(), String> {
        self.calls.list.lock().readiness()?;
        self.cluster.readiness()
    }

    /// Has a node answer a request that may be of a later API. It is sent once, since it may write.
    async fn pass_on(&self, request: Request<Body>) -> Result<Response<Body>, Status> {
        let (head, body) = request.into_parts();
        let content_type = head.headers.get(CONTENT_TYPE).and_then(|it| it.to_str().ok()).unwrap_or_default();
        // No form can have these types, and no script of another site can send them without asking first.
        if head.method != Method::POST
            || ![PROTOBUF, "application/json", "application/grpc"]
                .iter()
                .any(|it| content_type.starts_with(it))
        {
            return Err(Status::invalid_argument(format!(
                "a call must be a POST of {PROTOBUF}. Nothing was done."
            )));
        }
        let path = head.uri.path_and_query().map(ToString::to_string).unwrap_or_default();
        let body = axum::body::to_bytes(body, usize::MAX).await.expect("the port has read the whole body");
        let (status, content_type, body) =
            self.cluster.pass_on(Foreign { path, content_type: content_type.into(), body }).await?;
        let response =
            Response::builder().status(status).header(CONTENT_TYPE, content_type).body(body.into());
        response.map_err(|why| Status::unknown(why.to_string()))
    }
}

impl Backend for Gateway {
    type Keeper = NoTokens;

    const ROUTES_FOREIGN_CALLS: bool = true;
    const KEEPS_WATCHED_KEYS: bool = true;
    const OWN_TIME: quorate_trace::Wait = quorate_trace::Wait::Gateway;

    fn follows_answers(&self) -> bool {
        true
    }

    fn guard(&self) -> &Guard<NoTokens> {
        &self.guard
    }

    fn sheds_a_connection(&self) -> bool {
        self.must_shed.take()
    }

    fn screen(&self, head: &Parts) -> Result<(), Status> {
        refuse_web_pages(head)
    }

    async fn is_ready(&self) -> bool {
        self.readiness().is_ok()
    }

    async fn running_time(&self) -> Option<u64> {
        Nodes::running_time(&self.cluster, Instant::now() + WRITE_LIFE).await.ok()
    }

    fn out_of_time(&self) -> Status {
        quorate_call::failed_harmlessly(self.cluster.unavailable(false))
    }

    async fn call(&self, call: Call<'_, NoTokens>) -> Result<Message, Status> {
        let Call { method, caller, request, deadline, delivery, .. } = call;
        let watch = Stopwatch::start(method.into());
        let answer = self.calls.call(&self.cluster, method, caller, delivery, request, deadline).await;
        watch.stop_and_tell(answer, |took| self.pace.note_call(took))
    }

    /// Its search for a node ends by the caller's limit, so it needs no timer.
    async fn read_plainly(
        &self,
        call: &Call<'static, NoTokens>,
        group: GroupId,
        _: TimeLimit,
    ) -> Result<Message, Status> {
        let watch = Stopwatch::start(call.method.into());
        let answer = self.calls.read_plainly(&self.cluster, call, group).await;
        watch.stop_and_tell(answer, |took| self.pace.note_call(took))
    }

    fn watch(&self, request: Bytes, _: Option<NoTokens>) -> Changes {
        self.cluster.clone().watch(request)
    }

    async fn route(&self, request: Request<Body>, _: Option<NoTokens>) -> Result<Response<Body>, Status> {
        match request.uri().path() {
            "/livez" => Ok("alive\n".into_response()),
            // Programs that are written for Google's emulator wait for `/`, so it succeeds only once their calls would.
            "/" | "/readyz" => match self.readiness() {
                Ok(()) => Ok("ready\n".into_response()),
                Err(why) => Err(Status::unavailable(format!("not ready: {why}"))),
            },
            "/metrics" => match metrics::scrape(self.cluster.health().into_iter()) {
                Ok(text) => Ok(([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text).into_response()),
                Err(why) => Err(Status::internal(why.to_string())),
            },
            "/map" => {
                self.cluster.chart_and_home().map(|(chart, home)| map::map(&chart, &chart.regions[home]))
            }
            "/shard" => map::shard(&self.cluster.chart_and_home()?.0, request.uri()),
            path if path.starts_with(API_PREFIX) || is_grpc(request.headers()) => self.pass_on(request).await,
            _ => Err(Status::not_found(
                "a gateway serves only Datastore's API, /livez, /readyz, /metrics, /map and /shard. For the console \
                 and the operator's commands, use a node's address.",
            )),
        }
    }
}

/// A gateway has no page of its own, so it refuses whatever a browser sends for any page. A page whose name was made to
/// resolve to this machine may send neither header, and then that name gives it away.
fn refuse_web_pages(head: &Parts) -> Result<(), Status> {
    if head.headers.contains_key(ORIGIN)
        || head.headers.get("sec-fetch-site").is_some_and(|site| site != "none")
    {
        return Err(Status::permission_denied(
            "a gateway refuses requests from web pages. Nothing was done.",
        ));
    }
    let is_loopback = |authority: &Authority| {
        let address = authority.host().trim_matches(['[', ']']).parse::<IpAddr>();
        authority.host().eq_ignore_ascii_case("localhost") || address.is_ok_and(|it| it.is_loopback())
    };
    let names_loopback =
        |host: &HeaderValue| Authority::try_from(host.as_bytes()).is_ok_and(|it| is_loopback(&it));
    if !(head.uri.authority().is_none_or(is_loopback)
        && head.headers.get_all(HOST).iter().all(names_loopback))
    {
        return Err(Status::permission_denied(
            "the request's Host is not a loopback address. Nothing was done. Call the gateway at 127.0.0.1 or localhost.",
        ));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_let_in(uri: &str, headers: &[(&str, &str)]) -> bool {
        let request =
            headers.iter().fold(Request::post(uri), |request, (name, value)| request.header(*name, *value));
        refuse_web_pages(&request.body(()).unwrap().into_parts().0).is_ok()
    }

    #[test]
    fn programs_are_let_in_and_web_pages_are_not() {
        for host in ["127.0.0.1:8080", "LocalHost:8080", "[::1]:8080", "127.9.9.9"] {
            assert!(is_let_in("/", &[("host", host)]), "{host}");
        }
        assert!(
            is_let_in("/", &[]) && is_let_in("/", &[("sec-fetch-mode", "cors"), ("sec-fetch-site", "none")])
        );
        for host in ["site.example:8080", "printer", "localhost.site.example", "10.0.0.1", "0.0.0.0:8080", ""]
        {
            assert!(!is_let_in("/", &[("host", host)]), "{host}");
        }
        for header in
            [("origin", "http://127.0.0.1:8080"), ("origin", "null"), ("sec-fetch-site", "cross-site")]
        {
            assert!(!is_let_in("/", &[("host", "127.0.0.1:8080"), header]), "{header:?}");
        }
        assert!(!is_let_in("http://site.example/", &[("host", "localhost")]));
    }
}
