//! Takes each request to whoever answers it: Datastore, the health check, or the other routes.

use std::cell::Cell;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::response::IntoResponse;
use bytes::Bytes;
use futures_util::FutureExt;
use http::header::{CONNECTION, WWW_AUTHENTICATE, X_FRAME_OPTIONS};
use http::request::Parts;
use http::{HeaderValue, Request, Response, Version};
use prost::encoding::string;
use quorate_admission::Priority;
use quorate_call::fields::Fields;
use quorate_call::message::Message;
use quorate_call::prepare::contents_of;
use quorate_call::request::DATABASE_FIELD;
use quorate_call::{
    Access, Conduct, Library, Method, Resends, errors, failed_harmlessly, implied_database, project_of, relay,
};
use quorate_entity::tenant_of;
use quorate_http2::{Head, StreamId};
use quorate_protocol::Tenant;
use quorate_route::{Error, WRITE_LIFE};
use quorate_transport::uptime;
use tokio::sync::Semaphore;
use tonic::{Code, Status};

use super::arrivals::Arrivals;
use super::backend::{Backend, Call};
use super::body::Source;
use super::connections::{Charge, Connection};
use super::credit::Credit;
use super::delivery::{Delivery, Receipts};
use super::inflate::Compression;
use super::time_limit::{Greeting, TimeLimit};
use super::{body, grpc, health, http2, rest, translate};
use crate::backend::PassOf;
use crate::caller::Caller;
use crate::guard::{Guard, Pass};

pub(crate) const GRPC_SERVICES: [&str; 3] =
    ["/google.datastore.v1.Datastore/", "/google.datastore.admin.v1.DatastoreAdmin/", "/quorate.v1.Quorate/"];
/// The longest that we work on a call, whatever its client would wait.
pub const MAX_CALL_TIME: Duration = Duration::from_secs(60);
/// No project has a longer name, so a header that claims one is not kept.
const MAX_PROJECT_BYTES: usize = 256;
/// So many of a connection's requests may be with the control thread, which has no admission control.
const ROUTES_AT_ONCE: usize = 6;

/// Answers the requests of one connection.
pub struct Dispatcher<B> {
    pub backend: Rc<B>,
    pub connection: Arc<Connection>,
    pub credit: Rc<Credit>,
    pub arrivals: Arrivals,
    pub is_encrypted: Cell<bool>,
    /// Whether its last round has left requests for the next.
    pub is_behind: Cell<bool>,
    /// Whether it speaks HTTP/2, and has begun as libcurl does.
    pub is_libcurl: Cell<bool>,
    pub greeting: Greeting,
    pub receipts: Receipts,
    /// So many more of its reads take the general way, because one of its calls has been invalid.
    pub(crate) reads_to_check: Cell<u32>,
    turns_for_routes: Semaphore,
}

impl<B: Backend> Dispatcher<B> {
    pub fn new(backend: Rc<B>, connection: Arc<Connection>, arrivals: Arrivals) -> Self {
        Dispatcher {
            backend,
            connection,
            credit: Rc::default(),
            arrivals,
            is_encrypted: Cell::new(false),
            is_behind: Cell::new(false),
            is_libcurl: Cell::new(false),
            greeting: Greeting::default(),
            receipts: Receipts::default(),
            reads_to_check: Cell::new(0),
            turns_for_routes: Semaphore::new(ROUTES_AT_ONCE),
        }
    }

    pub fn guard(&self) -> &Guard<B::Keeper> {
        if self.is_encrypted.get() { self.backend.guard() } else { self.backend.guard().in_the_clear() }
    }

    /// The way of the answer on this stream, if the backend follows answers.
    pub fn delivery(&self, stream: StreamId) -> Option<Delivery<'_>> {
        self.backend.follows_answers().then(|| self.receipts.delivery(stream))
    }

    /// Answers one gRPC call, with a message that is ready to be sent. Its head may have `waited` so long to be read.
    pub async fn over_grpc(
        &self,
        head: Head,
        incoming: impl Source,
        waited: Option<Duration>,
        delivery: Option<&Delivery<'_>>,
    ) -> Result<Bytes, Status> {
        let failure = failure_on(delivery, head.text(":path").unwrap_or_default(), &head);
        let observed = self.observe(head.text(":path").and_then(method_of), &head);
        observed.answer(pin!(self.answer_grpc(head, incoming, waited, delivery)), failure).await
    }

    /// The limit of a call to this path, whose head is read now and may have `waited` so long in the socket.
    fn time_limit(&self, path: &str, headers: &impl Fields, waited: Option<Duration>) -> TimeLimit {
        method_of(path)
            .map_or(TimeLimit::NONE, |method| self.limit_of(method, || Library::of(headers), waited))
    }

    pub(crate) fn limit_of(
        &self,
        method: Method,
        library: impl Fn() -> Library,
        waited: Option<Duration>,
    ) -> TimeLimit {
        TimeLimit::new(method, library, self.arrivals.surely_waited(), self.greeting.wait_of_call(waited))
    }

    /// The earliest time at which such a call may have reached this machine.
    fn arrival(&self, waited: Option<Duration>) -> Instant {
        Instant::now() - self.greeting.wait_of_call(waited)
    }

    async fn answer_grpc(
        &self,
        head: Head,
        mut incoming: impl Source,
        waited: Option<Duration>,
        delivery: Option<&Delivery<'_>>,
    ) -> Result<Bytes, Status> {
        let path = head.text(":path").unwrap_or_default();
        let mut limit = self.time_limit(path, &head, waited);
        if let Some(name) = path.strip_prefix(health::SERVICE) {
            health::check_method(name)?;
            // Decoded headers can take tens of KiB, which nobody is charged for. So no call waits with them.
            drop(head);
            let mut charge = self.connection.clone().admit_anonymous_call()?;
            let (request, is_compressed) = grpc::unframe(
                body::collect(
                    incoming,
                    health::MAX_BYTES,
                    Tenant::default(),
                    &mut charge,
                    &mut limit,
                    &self.arrivals,
                    &*self.backend,
                )
                .await?,
            )?;
            if is_compressed {
                return Err(Status::unimplemented(
                    "a health check, which needs no token, must not be compressed.",
                ));
            }
            let reply = health::check(self.backend.is_ready().await, request)?;
            return Ok(body::charged(reply.into_framed(), charge));
        }
        let mut charge = self.connection.clone().admit_call()?;
        let name = GRPC_SERVICES.iter().find_map(|service| path.strip_prefix(service));
        let method = Method::named(name.unwrap_or_default());
        if B::ROUTES_FOREIGN_CALLS && method.is_err() {
            let routing = http2::request_of(head, incoming).map(|request| Box::pin(self.route(request)));
            let response =
                routing.ok_or_else(|| Status::invalid_argument("the request's head is malformed."))?.await?;
            return body::whole(response.into_body()).await;
        }
        let timeout = grpc::timeout(&head);
        delivery
            .inspect(|it| it.expires.set(timeout.filter(|&it| it <= MAX_CALL_TIME).map(|it| uptime() + it)));
        let deadline = deadline_after(timeout);
        let project = grpc::project(&head).filter(|it| it.len() <= MAX_PROJECT_BYTES).map(str::to_owned);
        let (library, pass) = (Library::of(&head), self.guard().for_grpc(&head));
        let conduct = Conduct::of(library, &head);
        let compression = Compression::of(&head, "grpc-encoding");
        let database = method.as_ref().ok().and_then(|&method| implied_database(method, &head));
        drop(head);
        let allowed = pass.map(|pass| Ok((pass?, method?)));
        let arrived = self.arrival(waited);
        let (pass, method) = self.judge(pin!(allowed), limit, &mut incoming, &charge).await?;
        let held = arrived.elapsed();
        let mut tenant = uploader(project.as_deref(), pass.as_ref());
        charge.bill(tenant);
        let framed = body::collect(
            incoming,
            body::MAX_BYTES,
            tenant,
            &mut charge,
            &mut limit,
            &self.arrivals,
            &*self.backend,
        )
        .await?;
        let request = compression.unframe(framed, (tenant, &mut charge, limit), &*self.backend).await?;
        let request = in_database(database, request);
        if project.is_none() {
            // Otherwise the replies of all projects whose clients send no such header would have one share.
            tenant = uploader(project_of(method, &request), pass.as_ref());
            charge.bill(tenant);
        }
        self.credit.note_call(tenant);
        let (caller, priority) =
            (self.caller(method, library, limit).showing(conduct).having_waited(held), self.priority());
        // It has kilobytes, which each wrapper would otherwise copy.
        let call =
            pin!(self.call(Call { method, caller, request, pass, priority, deadline, delivery }, waited));
        deliver(method, limit.bound(&*self.backend, call).await?, charge)
    }

    /// Waits for the verdict on a request's head, and charges what arrives of its body meanwhile.
    pub async fn judge<T>(
        &self,
        mut verdict: Pin<&mut impl Future<Output = Result<T, Status>>>,
        limit: TimeLimit,
        body: &mut impl Source,
        charge: &Charge,
    ) -> Result<T, Status> {
        let verdict = match verdict.as_mut().now_or_never() {
            Some(verdict) => verdict,
            None => tokio::select! {
                biased;
                verdict = Box::pin(limit.bound(&*self.backend, verdict)) => verdict,
                full = body::hold(body, charge) => Err(full.into()),
            },
        };
        if verdict.as_ref().is_err_and(|why| why.code() != Code::Unavailable) {
            self.connection.made_nonsense();
        }
        verdict
    }

    /// The project that pays for parsing a request's JSON or GQL. Nothing is parsed for a token that has no right to it.
    fn translator(&self, project: Option<&str>, pass: Option<&impl Pass>) -> Result<Tenant, Status> {
        if let Some(pass) = pass {
            pass.grant().check(Access::Read, project).inspect_err(|why| self.note_outcome(why.code()))?;
        }
        Ok(uploader(project, pass))
    }

    pub(crate) fn caller(&self, method: Method, library: Library, limit: TimeLimit) -> Caller {
        Caller::new(library, method.writes().then(|| self.arrivals.clone())).answered_by(limit.end())
    }

    pub(crate) fn priority(&self) -> Priority {
        if self.connection.is_light() { Priority::Normal } else { Priority::Bulk }
    }

    #[allow(clippy::manual_async_fn, reason = "an `async fn` would keep a second copy of the call")]
    fn call<'a>(
        &'a self,
        mut call: Call<'a, PassOf<B>>,
        waited: Option<Duration>,
    ) -> impl Future<Output = Result<Message, Status>> {
        async move {
            let method = call.method;
            self.shed_if_asked().await;
            let mut parsed_gql = None;
            if translate::has_gql(method, &call.request) {
                let tenant = self.translator(project_of(method, &call.request), call.pass.as_ref())?;
                let (structured, parsed) =
                    Box::pin(translate::from_gql(&*self.backend, tenant, method, call.request))
                        .await
                        .inspect_err(|why| self.note_outcome(why.code()))?;
                (call.request, parsed_gql) = (structured, Some(parsed));
            }
            let _committing = method.writes().then(|| self.connection.begin_commit());
            if method.writes() {
                call.deadline = self.deadline_of_write(call.deadline, waited).await?;
            }
            quorate_trace::with_current(|trace| trace.note_request(&call.request));
            let (library, read) = (call.caller.library, method.reads().then(|| call.request.clone()));
            call.delivery.inspect(|it| it.is_examined.set(true));
            let answer = tokio::select! {
                biased;
                // Its client may have cancelled it long ago.
                () = self.arrivals.far_behind(), if method.writes() => Err(Status::new(
                    library.code_for_doubt(),
                    "this node was paused or busy, and cannot tell whether the call has been cancelled meanwhile. The write may have committed.",
                )),
                answer = super::sequels::call(&*self.backend, call) => answer,
            };
            self.note_outcome(answer.as_ref().map_or_else(Status::code, |_| Code::Ok));
            let answer = answer.map_err(|why| match read {
                Some(request) => relay::of_a_read(library, &request, why),
                None if method == Method::Rollback => errors::of_a_rollback(library, why),
                None => why,
            });
            let Some(parsed) = parsed_gql else { return answer };
            answer.map(|reply| relay::splice(&[reply.bytes(), &parsed].concat(), None))
        }
    }

    pub(crate) async fn shed_if_asked(&self) {
        if self.backend.sheds_a_connection() {
            self.end_with_the_answer().await;
        }
    }

    async fn end_with_the_answer(&self) {
        self.connection.ask_to_end();
        // The connection must hear of that before the answer, which then announces it.
        tokio::task::yield_now().await;
    }

    /// libcurl shares a connection of HTTP/2 before we can end that. So it gets to commit only over HTTP/1.1, to which it changes by
    /// itself. Version 7 does not if the connection is ending.
    pub(crate) fn needs_http1(&self, head: &Head) -> bool {
        let method = || method_of(head.text(":path")?.split('?').next()?);
        self.is_libcurl.get() && self.backend.prevents_copies() && method().is_some_and(Method::writes)
    }

    /// libcurl and its like repeat an unanswered request only on a connection that they have used before, for whatever. So a caller
    /// that may do so gets one request on each. A browser keeps its connection to the console.
    fn must_end_after<T>(&self, request: &Request<T>) -> bool {
        let headers = request.headers();
        let agent = headers.text("user-agent");
        let is_console = || {
            !request.uri().path().starts_with(rest::PREFIX)
                && agent.is_some_and(|it| it.starts_with("Mozilla/"))
        };
        // HTTP/2 announces the end before the answer, and Java's and Python's own clients then drop an answer that is on its way.
        let bears_the_end = || {
            request.version() != Version::HTTP_2
                || agent
                    .is_none_or(|it| ["curl", "PycURL", "GuzzleHttp"].iter().any(|name| it.contains(name)))
        };
        self.backend.prevents_copies()
            && Conduct::of(Library::of(headers), headers).resends == Resends::Perhaps
            && !self.is_libcurl.get()
            && !is_console()
            && bears_the_end()
    }

    /// Tells the connection's credit how a call has ended.
    pub fn note_outcome(&self, code: Code) {
        if code == Code::InvalidArgument {
            self.reads_to_check.set(super::plain::READS_CHECKED_AFTER_A_MISTAKE);
        }
        match code {
            Code::Ok if self.connection.is_deaf() => self.credit.note_bad_call(),
            Code::Ok => self.credit.note_success(),
            Code::InvalidArgument | Code::PermissionDenied | Code::Unimplemented => {
                self.credit.note_bad_call()
            }
            _ => {}
        }
    }

    /// A write that may have waited in its socket has used up that much of its time. And until the connection has been
    /// read up to the present, its client may have cancelled it at any moment of the wait. What its `head` has
    /// waited counts too, since the connection may have caught up while its token was checked or its body arrived.
    async fn deadline_of_write(&self, deadline: Instant, head: Option<Duration>) -> Result<Instant, Status> {
        let too_late = || {
            let why =
                "this node was paused or busy, and cannot tell for how long the commit has waited for it";
            failed_harmlessly(Error::Unavailable { why: why.into(), sent: false })
        };
        let Some(waited) = self.arrivals.waited().max(head) else { return Ok(deadline) };
        if waited >= WRITE_LIFE || Instant::now() + waited >= deadline {
            return Err(too_late());
        }
        let deadline = deadline - waited;
        let Some(unread) = self.arrivals.catch_up().await else { return Ok(deadline) };
        Ok(deadline.min(Instant::now() + WRITE_LIFE.checked_sub(unread).ok_or_else(too_late)?))
    }

    /// Answers one request that is not gRPC, over either version of HTTP. Its head may have `waited` so long to be read.
    pub async fn over_http(
        &self,
        request: Request<impl Source>,
        waited: Option<Duration>,
        delivery: Option<&Delivery<'_>>,
    ) -> Response<Body> {
        let (must_end, is_http2) = (self.must_end_after(&request), request.version() == Version::HTTP_2);
        let mut response = self.answer_http(request, waited, delivery).await;
        if must_end && is_http2 {
            self.end_with_the_answer().await;
        } else if must_end {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }

    async fn answer_http(
        &self,
        request: Request<impl Source>,
        waited: Option<Duration>,
        delivery: Option<&Delivery<'_>>,
    ) -> Response<Body> {
        let (head, incoming) = request.into_parts();
        let is_foreign =
            B::ROUTES_FOREIGN_CALLS && rest::parse(&head).is_err_and(|why| why.code() == Code::Unimplemented);
        let request = Request::from_parts(head, incoming);
        if request.uri().path().starts_with(rest::PREFIX) && !is_foreign {
            let (failure, encoding) = (
                failure_on(delivery, request.uri().path(), request.headers()),
                rest::Encoding::of(request.headers()),
            );
            let observed = self.observe(method_of(request.uri().path()), request.headers());
            let answer = observed.answer(pin!(self.over_rest(request, waited, delivery)), failure).await;
            return rest::respond(encoding, answer);
        }
        self.route(request).await.unwrap_or_else(|status| {
            let mut refusal = as_text(&status);
            // This makes a browser ask for the token, which it must not do without TLS.
            if status.code() == Code::Unauthenticated && self.guard().keeper().is_some() {
                refusal
                    .headers_mut()
                    .insert(WWW_AUTHENTICATE, HeaderValue::from_static("Basic realm=\"Quorate\""));
            }
            refusal
        })
    }

    async fn over_rest(
        &self,
        request: Request<impl Source>,
        waited: Option<Duration>,
        delivery: Option<&Delivery<'_>>,
    ) -> Result<Bytes, Status> {
        let (head, mut incoming) = request.into_parts();
        let mut charge = self.connection.clone().admit_call()?;
        charge.add(weight_of(&head))?;
        let mut limit = self.time_limit(head.uri.path(), &head.headers, waited);
        let allowed = self.guard().for_rest(&head).map(|pass| Ok((pass?, rest::parse(&head)?)));
        let arrived = self.arrival(waited);
        let (pass, (project, method)) = self.judge(pin!(allowed), limit, &mut incoming, &charge).await?;
        let held = arrived.elapsed();
        let tenant = uploader(Some(&project), pass.as_ref());
        charge.bill(tenant);
        let request = body::collect(
            incoming,
            body::MAX_BYTES,
            tenant,
            &mut charge,
            &mut limit,
            &self.arrivals,
            &*self.backend,
        )
        .await?;
        let request =
            Compression::of_body(&head.headers, request, (tenant, &mut charge, limit), &*self.backend)
                .await?;
        let is_json = rest::Encoding::of(&head.headers) != Some(rest::Encoding::Protobuf);
        let request =
            if rest::names_indexes(&head) { rest::index_request(&head, method, &request)? } else { request };
        let mut request = match is_json || rest::names_indexes(&head) {
            true => {
                let tenant = self.translator(Some(&project), pass.as_ref())?;
                let parsing = translate::from_json(&*self.backend, tenant, method, request);
                Box::pin(limit.bound(&*self.backend, parsing))
                    .await
                    .inspect_err(|why| self.note_outcome(why.code()))?
            }
            false => Vec::from(request),
        };
        if method.writes() && head.version != Version::HTTP_2 && !self.arrivals.is_last_request().await {
            let why = "another request follows this one on its connection, which could hide that the client has \
                       given up: do not pipeline commits";
            return Err(failed_harmlessly(Error::Unavailable { why: why.into(), sent: false }));
        }
        // The path names the project. Of two values for a field, protobuf keeps the last.
        string::encode(method.project_field(), &project, &mut request);
        self.credit.note_call(tenant);
        let library = Library::of(&head.headers);
        let conduct = Conduct::of(library, &head.headers);
        let deadline = Instant::now() + library.time_over_http(method).unwrap_or(MAX_CALL_TIME);
        let (caller, request, priority) = (
            self.caller(method, library, limit).showing(conduct).having_waited(held),
            in_database(implied_database(method, &head.headers), request.into()),
            self.priority(),
        );
        let call = self.call(Call { method, caller, request, pass, priority, deadline, delivery }, waited);
        let mut reply = limit.bound(&*self.backend, call).await?;
        if is_json {
            let _waiting = if method.writes() { None } else { Some(charge.beside(reply.bytes().len())?) };
            reply = Box::pin(translate::to_json(&*self.backend, tenant, method, reply)).await?;
        }
        deliver(method, reply, charge)
    }

    async fn route(&self, request: Request<impl Source>) -> Result<Response<Body>, Status> {
        let (head, mut incoming) = request.into_parts();
        let (is_open, connection) =
            (matches!(head.uri.path(), "/livez" | "/readyz"), self.connection.clone());
        let mut charge = if is_open { connection.admit_anonymous_call() } else { connection.admit_call() }?;
        charge.add(weight_of(&head))?;
        let mut pass = None;
        if !is_open {
            pass = self
                .judge(pin!(self.guard().for_route(&head)), TimeLimit::NONE, &mut incoming, &charge)
                .await?;
            charge.succeeded();
        }
        let (most, mut limit) = (if is_open { health::MAX_BYTES } else { body::MAX_BYTES }, TimeLimit::NONE);
        let whole = Body::from(
            body::collect(
                incoming,
                most,
                Tenant::default(),
                &mut charge,
                &mut limit,
                &self.arrivals,
                &*self.backend,
            )
            .await?,
        );
        let _turn = if is_open { None } else { self.turns_for_routes.acquire().await.ok() };
        let answer = self.backend.route(Request::from_parts(head, whole), pass).await;
        let (head, body) = answer?.into_parts();
        let body = body::whole(body).await?;
        // It may report an order that has been carried out, so it is sent even if there is no room.
        _ = charge.add(body.len());
        let mut response = Response::from_parts(head, body::charged(body.into(), charge).into());
        // Otherwise another site could show the console in a frame, and trick a click out of its visitor.
        response.headers_mut().insert(X_FRAME_OPTIONS, HeaderValue::from_static("DENY"));
        Ok(response)
    }
}

/// The request, which is given this database if it names none.
fn in_database(implied: Option<String>, request: Bytes) -> Bytes {
    let Some(name) = implied.filter(|_| contents_of(&request, DATABASE_FIELD).all(<[u8]>::is_empty)) else {
        return request;
    };
    let mut request = Vec::from(request);
    string::encode(DATABASE_FIELD, &name, &mut request);
    request.into()
}

/// When we stop working on a call whose client waits for this long from now.
pub(crate) fn deadline_after(timeout: Option<Duration>) -> Instant {
    Instant::now() + timeout.unwrap_or(MAX_CALL_TIME).min(MAX_CALL_TIME)
}

/// The memory that a decoded head takes beyond an ordinary one's. It is charged if the head is kept while its request waits.
pub fn weight_of(head: &Parts) -> usize {
    const FIELD_BYTES: usize = 256;
    let fields: usize =
        head.headers.iter().map(|(name, value)| FIELD_BYTES + name.as_str().len() + value.len()).sum();
    (fields + head.uri.path_and_query().map_or(0, |it| it.as_str().len())).saturating_sub(8 * FIELD_BYTES)
}

/// The refusal of a request that need not be one of the API.
pub fn as_text(refusal: &Status) -> Response<Body> {
    (rest::http_status(refusal.code()), format!("{}\n", refusal.message())).into_response()
}

pub fn method_of(path: &str) -> Option<Method> {
    Method::named(path.rsplit(['/', ':']).next()?).ok()
}

/// What turns a failure into the error for a call to this path, over either protocol. Every refusal of a call must go
/// through it, also one that comes before the call has been looked at.
pub fn failure_of(path: &str) -> impl Fn(Status) -> Status + use<> {
    let method = method_of(path);
    move |failure| match method {
        Some(method) => method.failure(failure),
        None => failure,
    }
}

/// The same for a call with these headers. Only the backend can tell whether a commit is its library's copy of one that has
/// applied, so one that the port refuses must not be told that nothing was done.
fn failure_on<'a, F: Fields>(
    delivery: Option<&'a Delivery<'a>>,
    path: &str,
    headers: &F,
) -> impl Fn(Status) -> Status + use<'a, F> {
    let may_be_a_copy = || {
        method_of(path).is_some_and(Method::writes) && Conduct::of(Library::of(headers), headers).may_resend()
    };
    let (delivery, failure) = (delivery.filter(|_| may_be_a_copy()), failure_of(path));
    move |why| match delivery {
        Some(delivery) if !delivery.is_examined.get() => relay::unexamined(why),
        _ => failure(why),
    }
}

/// The project whose quota a large request uses. Its body names the project only at its end, so this goes by what its
/// head claims, if its token allows that, and otherwise by its token.
pub fn uploader(claimed: Option<&str>, pass: Option<&impl Pass>) -> Tenant {
    let grant = pass.map(Pass::grant);
    let claimed = claimed.filter(|_| grant.is_none_or(|grant| grant.check(Access::Read, claimed).is_ok()));
    let granted = || grant?.projects.as_ref()?.first().map(String::as_str);
    tenant_of(claimed.or_else(granted).unwrap_or_default().as_bytes())
}

/// A reply that the connection has no room for is dropped, unless it reports a write.
pub(crate) fn deliver(method: Method, reply: Message, mut charge: Charge) -> Result<Bytes, Status> {
    let room = charge.add(reply.bytes().len());
    if !method.writes() {
        room?;
    }
    charge.succeeded();
    Ok(body::charged(reply.into_framed(), charge))
}
