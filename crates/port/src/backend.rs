//! What stands behind a port. A node and a gateway share all that lies before it.

use std::time::Instant;

use axum::body::Body;
use bytes::Bytes;
use http::request::Parts;
use http::{Request, Response};
use quorate_admission::Priority;
use quorate_call::message::Message;
use quorate_call::{Changes, Method};
use quorate_protocol::{GroupId, Tenant};
use quorate_turn::admission::Admission;
use tonic::Status;

use super::delivery::Delivery;
use crate::caller::Caller;
use crate::guard::{Guard, Keeper};
use crate::time_limit::TimeLimit;

/// A Datastore call that has arrived whole.
#[derive(Clone)]
pub struct Call<'a, P> {
    /// Its method.
    pub method: Method,
    /// Who has sent it.
    pub caller: Caller,
    /// The encoded request.
    pub request: Bytes,
    /// Its token. Without one, the caller may do anything.
    pub pass: Option<P>,
    /// Its rank among the calls that wait for admission.
    pub priority: Priority,
    /// When its client stops waiting.
    pub deadline: Instant,
    /// The way of its answer, if the backend [follows answers](Backend::follows_answers).
    pub delivery: Option<&'a Delivery<'a>>,
}

/// The tokens that a backend is shown.
pub type PassOf<B> = <<B as Backend>::Keeper as Keeper>::Pass;

/// Answers the requests of all the connections that one thread serves.
pub trait Backend: Sized + 'static {
    /// Who judges its tokens.
    type Keeper: Keeper;

    /// Whether a request of the API that the port cannot read goes to [`Backend::route`]. Otherwise it is refused.
    const ROUTES_FOREIGN_CALLS: bool = false;
    /// Whether a watch keeps its request for as long as it lasts.
    const KEEPS_WATCHED_KEYS: bool = false;
    /// What a call's time counts for while it waits for nothing else.
    const OWN_TIME: quorate_trace::Wait = quorate_trace::Wait::Other;

    /// Whether it needs to know if its answers are read.
    fn follows_answers(&self) -> bool {
        false
    }

    /// Whether it keeps callers from repeating their commits, because it could not recognize the copies.
    fn prevents_copies(&self) -> bool {
        false
    }

    /// What shares the thread's time among connections, if anything does.
    fn admission(&self) -> Option<&Admission> {
        None
    }

    /// Whether the connection that has just brought a call should be asked to end, so that its client opens another.
    fn sheds_a_connection(&self) -> bool {
        false
    }

    /// Waits until the rest of a large request may be read.
    fn admit_upload(&self, _: Tenant, _bytes: usize) -> impl Future<Output = Result<(), Status>> {
        async { Ok(()) }
    }

    /// Does heavy work on so many bytes away from the sockets. It counts against its `payer`, and is never refused without one.
    fn in_background<T: Send + 'static>(
        &self,
        _payer: Option<Tenant>,
        _bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = Result<T, Status>> {
        quorate_call::relay::off_thread(work)
    }

    /// The guard of connections that use TLS, if the port has that.
    fn guard(&self) -> &Guard<Self::Keeper>;

    /// A check of every request that is not gRPC, which comes before the guard's.
    fn screen(&self, _: &Parts) -> Result<(), Status> {
        Ok(())
    }

    /// The cluster's running time, if it is known.
    fn running_time(&self) -> impl Future<Output = Option<u64>> {
        async { None }
    }

    /// Whether calls can be served.
    fn is_ready(&self) -> impl Future<Output = bool>;

    /// The error of a call that is stopped at its limit, wherever it was waiting.
    fn out_of_time(&self) -> Status;

    /// Answers a Datastore call.
    fn call(&self, call: Call<'_, PassOf<Self>>) -> impl Future<Output = Result<Message, Status>>;

    /// Answers a call that is a [plain read](quorate_call::plain) of this group, and ends by the `limit`. Many wait at once, so
    /// the future should be small.
    fn read_plainly(
        &self,
        call: &Call<'static, PassOf<Self>>,
        _: GroupId,
        limit: TimeLimit,
    ) -> impl Future<Output = Result<Message, Status>> {
        Box::pin(limit.bound(self, self.call(call.clone())))
    }

    /// Answers an encoded `WatchRequest`.
    fn watch(&self, request: Bytes, pass: Option<PassOf<Self>>) -> Changes;

    /// Answers any other request. Its token was good when its head arrived, which may be minutes ago.
    fn route(
        &self,
        request: Request<Body>,
        pass: Option<PassOf<Self>>,
    ) -> impl Future<Output = Result<Response<Body>, Status>>;
}
