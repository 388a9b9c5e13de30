//! A node's client port, which deals its connections out to the workers.

use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use bytes::Bytes;
use http::{Request, Response};
use parking_lot::Mutex;
use quorate_admission::Class;
use quorate_call::message::Message;
use quorate_call::{Changes, failed_harmlessly};
use quorate_node::Node;
use quorate_port::{Accepted, Backend, Call, Copies, Listener, MAX_LINGER, accept_until, attend};
use quorate_protocol::Tenant;
use quorate_worker::{Admission, PerWorker};
use tokio::task::spawn_local;
use tokio::time::interval;
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use tower_service::Service;

use super::atlas::Atlas;
use super::gateways;
use crate::auth::{Guard, Keeper, Pass, Protection, guard_route, readiness};
use crate::datastore::Datastore;
use crate::routes::routes;
use crate::tls;

const RELOAD_CERTIFICATE: Duration = Duration::from_secs(60);
const WARN_OF_EXPIRY_EVERY: Duration = Duration::from_secs(24 * 60 * 60);

/// What all the connections of one worker use.
pub struct Services {
    pub node: Arc<Node>,
    pub datastore: Rc<Datastore>,
    pub atlas: Arc<Atlas>,
    routes: Router,
    guard: Guard,
    /// Only a single node has this.
    copies: Option<Arc<Copies>>,
    workers: PerWorker<Services>,
}

/// Answers clients until `shutdown` ends, which should be after the node has answered what it admitted.
pub async fn serve(
    node: Arc<Node>,
    listener: Listener,
    Protection { guard, tls }: Protection,
    copies: Option<Arc<Copies>>,
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    let datastores = Datastore::start_all(&node, guard.keeper());
    let routes = crate::emulator::add_to(routes(node.clone(), guard.clone()), &node, &datastores);
    let services = datastores.derive({
        let (node, atlas, copies) = (node.clone(), Atlas::start(&node), copies.clone());
        move |datastore, workers| {
            datastore.answer_other_nodes();
            let (node, atlas, routes, guard) = (node.clone(), atlas.clone(), routes.clone(), guard.clone());
            Rc::new(Services { node, datastore, atlas, routes, guard, copies: copies.clone(), workers })
        }
    });
    let tls = Mutex::new(tls);
    let hand_over = |accepted: Accepted| {
        let tls = tls.lock().clone();
        services
            .post(accepted.registration.worker, |services| drop(spawn_local(services.attend(accepted, tls))));
    };
    let size = (services.workers(), node.config().memory());
    tokio::select! {
        _ = accept_until(listener, size, (node.dismissal(), shutdown), MAX_LINGER, hand_over) => {}
        () = keep_certificate(&node, &tls) => {}
    }
    copies.inspect(|copies| copies.note_stop());
    Ok(())
}

async fn keep_certificate(node: &Node, tls: &Mutex<Option<TlsAcceptor>>) {
    let (mut day, mut reload) = (interval(WARN_OF_EXPIRY_EVERY), interval(RELOAD_CERTIFICATE));
    loop {
        tokio::select! {
            _ = day.tick() => tls::expiry_warning(node).into_iter().for_each(|it| tracing::warn!("{it}")),
            _ = reload.tick() => {
                let fresh = tls::reload(node.config()).map_err(|error| format!("{error}; the old certificate stays in use"));
                if let Some(fresh) = quorate_turn::chores::note("reloading the certificate", fresh) {
                    *tls.lock() = fresh;
                }
            }
        }
    }
}

impl Services {
    /// Serves a connection. If it is a gateway's, the worker that it asks for does.
    async fn attend(self: Rc<Self>, accepted: Accepted, tls: Option<TlsAcceptor>) {
        let Some((mut accepted, preface)) = attend(accepted, tls.clone(), self.clone()).await else { return };
        accepted.registration.move_to(self.node.workers().options().worker_named(preface.partition));
        self.workers.post(accepted.registration.worker, move |services| {
            spawn_local(gateways::attend(accepted, preface, tls, services));
        });
    }
}

impl Backend for Services {
    type Keeper = Keeper;

    fn follows_answers(&self) -> bool {
        self.copies.is_some()
    }

    fn prevents_copies(&self) -> bool {
        self.copies.is_none() && !self.node.config().allow_repeatable_commits
    }

    fn admission(&self) -> Option<&Admission> {
        Some(self.datastore.router().worker().admission())
    }

    /// Without a majority it is read at once, since it may be a snapshot read, which needs none.
    async fn admit_upload(&self, tenant: Tenant, bytes: usize) -> Result<(), Status> {
        let request = quorate_admission::Request::new(Class::Upload, tenant).passing().costing(bytes as u64);
        self.datastore.router().admit_unless_cut_off(request).await.map(drop).map_err(failed_harmlessly)
    }

    async fn in_background<T: Send + 'static>(
        &self,
        payer: Option<Tenant>,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Status> {
        let router = self.datastore.router();
        let Some(payer) = payer else { return Ok(router.worker().continue_in_background(work).await) };
        let request = quorate_admission::Request::new(Class::Background, payer).holding(bytes);
        let done = router.worker().run_in_background(request, |_| work()).await;
        done.map_err(|why| failed_harmlessly(router.refusal(why)))
    }

    fn guard(&self) -> &Guard {
        &self.guard
    }

    /// Callers take turns at finding out, so none may do it in a task that waits for its connection's time.
    async fn is_ready(&self) -> bool {
        let (node, guard) = (self.node.clone(), self.guard.clone());
        let readiness = self.node.control().spawn(async move { readiness(&guard, &node).await });
        matches!(AbortOnDropHandle::new(readiness).await, Ok(Ok(())))
    }

    async fn running_time(&self) -> Option<u64> {
        Some(self.node.running_time())
    }

    fn out_of_time(&self) -> Status {
        failed_harmlessly(self.datastore.router().out_of_time())
    }

    #[allow(clippy::manual_async_fn, reason = "an `async fn` would keep a second copy of the call")]
    fn call(&self, call: Call<'_, Pass>) -> impl Future<Output = Result<Message, Status>> {
        async move {
            if let Some(copies) = self.copies.as_ref().filter(|_| call.method.writes()) {
                Box::pin(super::copies::admit(copies, call.clone())).await?;
            }
            let Call { method, caller, request, ref pass, priority, deadline, .. } = call;
            self.datastore.call(method, caller, request, pass.as_ref(), priority, deadline).await
        }
    }

    fn watch(&self, request: Bytes, pass: Option<Pass>) -> Changes {
        self.datastore.clone().watch(request, pass)
    }

    async fn route(&self, request: Request<Body>, pass: Option<Pass>) -> Result<Response<Body>, Status> {
        guard_route(request, pass, async |request| {
            let answering =
                AbortOnDropHandle::new(self.node.control().spawn(self.routes.clone().call(request)));
            let Ok(response) = answering.await.map_err(|_| Status::unavailable("the node is stopping."))?;
            Ok(response)
        })
        .await
    }
}
