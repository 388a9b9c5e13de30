//! Takes each request to whoever answers it: Datastore, the health check, or the other routes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::response::IntoResponse;
use bytes::Bytes;
use http::{Request, Response};
use http_body_util::Either;
use hyper::body::Incoming;
use prost::encoding::string;
use quorate_node::Node;
use tonic::Status;
use tower_service::Service;

use super::connections::{Charge, Connection};
use super::{Message, body, grpc, health, rest};
use crate::datastore::{Datastore, Method, PROJECT_FIELD};

const GRPC_SERVICE: &str = "/google.datastore.v1.Datastore/";
/// The longest that we work on a call, whatever its client would wait.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Dispatcher {
    node: Arc<Node>,
    pub datastore: Arc<Datastore>,
    routes: Router,
}

impl Dispatcher {
    pub fn new(node: Arc<Node>) -> Dispatcher {
        Dispatcher {
            datastore: Datastore::start(node.clone()),
            routes: crate::routes::routes(node.clone()),
            node,
        }
    }

    pub async fn answer(
        &self,
        request: Request<Incoming>,
        connection: Arc<Connection>,
    ) -> Response<Either<grpc::Body, axum::body::Body>> {
        if grpc::is_grpc(request.headers()) {
            return grpc::respond(self.over_grpc(request, connection).await).map(Either::Left);
        }
        // Boxed, so that a gRPC call's task is no larger than it needs to be.
        Box::pin(self.over_http(request, connection)).await.map(Either::Right)
    }

    async fn over_grpc(
        &self,
        request: Request<Incoming>,
        connection: Arc<Connection>,
    ) -> Result<Bytes, Status> {
        let mut charge = connection.admit_call()?;
        let (head, incoming) = request.into_parts();
        if head.uri.path() == health::PATH {
            let request = grpc::unframe(body::collect(incoming, &mut charge).await?)?;
            return Ok(body::charged(health::check(&self.node, request)?.into_framed(), charge));
        }
        let method = Method::named(head.uri.path().strip_prefix(GRPC_SERVICE).unwrap_or_default())?;
        let deadline = Instant::now() + grpc::timeout(&head.headers).unwrap_or(PATIENCE).min(PATIENCE);
        drop(head);
        let request = grpc::unframe(body::collect(incoming, &mut charge).await?)?;
        deliver(method, self.datastore.call(method, request, deadline).await?, charge)
    }

    async fn over_http(
        &self,
        request: Request<Incoming>,
        connection: Arc<Connection>,
    ) -> Response<axum::body::Body> {
        if request.uri().path().starts_with(rest::PREFIX) {
            return rest::respond(self.over_rest(request, connection).await);
        }
        self.route(request, connection).await.unwrap_or_else(|status| {
            (rest::http_status(status.code()), format!("{}\n", status.message())).into_response()
        })
    }

    async fn over_rest(
        &self,
        request: Request<Incoming>,
        connection: Arc<Connection>,
    ) -> Result<Bytes, Status> {
        let mut charge = connection.admit_call()?;
        let (head, incoming) = request.into_parts();
        let (project, method) = rest::parse(&head)?;
        let mut request = Vec::from(body::collect(incoming, &mut charge).await?);
        // The path names the project. Of two values for a field, protobuf keeps the last.
        string::encode(PROJECT_FIELD, &project, &mut request);
        deliver(method, self.datastore.call(method, request.into(), Instant::now() + PATIENCE).await?, charge)
    }

    async fn route(
        &self,
        request: Request<Incoming>,
        connection: Arc<Connection>,
    ) -> Result<Response<axum::body::Body>, Status> {
        let mut charge = connection.admit_call()?;
        let (head, incoming) = request.into_parts();
        let whole = axum::body::Body::from(body::collect(incoming, &mut charge).await?);
        let Ok(response) = self.routes.clone().call(Request::from_parts(head, whole)).await;
        Ok(response)
    }
}

/// A reply that the connection has no room for is dropped, unless it reports a write.
fn deliver(method: Method, reply: Message, mut charge: Charge) -> Result<Bytes, Status> {
    let room = charge.add(reply.bytes().len());
    if !method.writes() {
        room?;
    }
    charge.succeeded();
    Ok(body::charged(reply.into_framed(), charge))
}
