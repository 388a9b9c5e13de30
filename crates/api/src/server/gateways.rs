//! One connection from a gateway, at a node. `wire` says what travels on it.
//!
//! A gateway is a client like any other. Its connection takes its turns, its memory is charged, and each of its calls has
//! its token checked. A warm read is answered as it is read, in the connection's time. The other calls wait for admission,
//! and run in the connection's own task or at their group's worker. The answers of one round leave in one write.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt};
use http::HeaderMap;
use http::header::{AUTHORIZATION, CONTENT_TYPE, HOST};
use http_body_util::Full;
use quorate_call::wire::{self, Condition, Foreign, Head, Pong, Preface, Reply, Request, Stamps, Welcome};
use quorate_call::{Answer, Changes, Order, interrupted, project_of};
use quorate_port::connections::Charge;
use quorate_port::dispatch::{Dispatcher, uploader};
use quorate_port::tasks::Tasks;
use quorate_port::{Accepted, Arrivals, Backend, HANDSHAKE, body, grpc, rest, turns};
use quorate_protocol::{ClockName, Host, Instant, Quorum, ReadStamp, ReplicaStatus};
use quorate_transport::frame::{self, Connection, Inbox, Outbox};
use quorate_turn::batch_window;
use quorate_worker::uptime;
use rustc_hash::FxHashMap;
use tokio::net::TcpStream;
use tokio::task::yield_now;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tonic::{Code, Status};

use super::node::Services;
use crate::auth::Pass;
use crate::datastore::GatewayCall;
use crate::metrics::note_warm_read;

/// Datastore's limit on a request, and room for what the gateway adds.
const MAX_FRAME_BYTES: usize = body::MAX_BYTES + (1 << 20);
/// Nothing is read while more than this waits to be sent. Refusals are not charged, and would otherwise pile up.
const MAX_UNSENT_BYTES: usize = 64 << 10;
/// Nobody is charged for a connection's buffers, so one that has grown past this is given back.
const KEPT_BUFFER: usize = 16 << 10;
/// A round reads for twice as long as the worker has done other things since the last, within these limits.
const MIN_ROUND: Duration = Duration::from_millis(4);
const MAX_ROUND: Duration = Duration::from_millis(20);
/// A warm read costs less to answer than to queue. Only once no round has emptied the socket for this long does the second half
/// of each have all its requests wait for admission. An overload then shows in a queue, where calls can be refused. In the socket it
/// would delay the pongs too, and reads with such old stamps can use no lease.
const BEHIND_AFTER: Duration = Duration::from_millis(100);
/// Calls are begun only once the round has read them, so its time does not limit their number.
const CALLS_IN_A_ROUND: usize = 1024;

/// A frame's number, its request unless that is of a later release, and its charge or the reason why it has none.
type Arrived = (u64, Option<Request<'static>>, Result<Charge, Status>);

struct Conversation<'a> {
    dispatcher: &'a Dispatcher<Services>,
    /// The gateway's token, as another client would show it.
    headers: RefCell<HeaderMap>,
    arrived: RefCell<Vec<Arrived>>,
    /// The watches for whose next message the gateway has yet to ask.
    watches: RefCell<FxHashMap<u64, Changes>>,
    outbox: Outbox,
    warm_until: Cell<Instant>,
    reads_until: Cell<Instant>,
    /// How many bytes have ever been put in the outbox.
    queued: Cell<usize>,
    /// The charges of the replies that are still there, each with the value of `queued` at its end.
    unsent: RefCell<VecDeque<(usize, Charge)>>,
}

/// Serves a connection whose preface has been read, until it ends or has to make room.
pub async fn attend(accepted: Accepted, preface: Preface, tls: Option<TlsAcceptor>, services: Rc<Services>) {
    let Accepted { socket, mut registration, .. } = accepted;
    let Ok(socket) = TcpStream::from_std(socket) else { return };
    // Deadlines come as times of this node's clock, so it does not matter how long a request has waited.
    let dispatcher = Dispatcher::new(services, registration.connection.clone(), Arrivals::default());
    let conversation = async {
        dispatcher.is_encrypted.set(preface.is_encrypted);
        let connection = timeout(HANDSHAKE, open(socket, preface, tls)).await??;
        Conversation::new(&dispatcher).run(connection, preface).await
    };
    tokio::select! {
        biased;
        () = registration.closed() => {}
        ended = turns::run(&dispatcher, (), conversation) => {
            tracing::debug!(?ended, "a gateway's connection has ended");
        }
    }
}

/// Does the TLS handshake, if the preface announces one.
pub async fn open(socket: TcpStream, preface: Preface, tls: Option<TlsAcceptor>) -> io::Result<Connection> {
    match (preface.is_encrypted, tls) {
        (false, _) => Ok(Connection::over(socket)),
        (true, Some(tls)) => Ok(Connection::over(tls.accept(socket).await?)),
        (true, None) => Err(io::Error::other("this node has no certificate for clients")),
    }
}

/// Answers a connection's `Hello` with a refusal.
pub async fn refuse(mut connection: Connection, why: Status) -> io::Result<()> {
    connection.inbox.frame().await?;
    connection.send(&(wire::UNANSWERED, Reply::from(why))).await
}

impl<'a> Conversation<'a> {
    fn new(dispatcher: &'a Dispatcher<Services>) -> Self {
        let (headers, arrived, watches, outbox, warm_until, reads_until, queued, unsent) = Default::default();
        Conversation {
            dispatcher,
            headers,
            arrived,
            watches,
            outbox,
            warm_until,
            reads_until,
            queued,
            unsent,
        }
    }

    async fn run(&self, mut connection: Connection, preface: Preface) -> io::Result<()> {
        let unfit = || {
            Status::failed_precondition(
                "the gateway and this node are of releases that cannot work together. Upgrade the older one.",
            )
        };
        if preface.version != wire::VERSION {
            return timeout(HANDSHAKE, refuse(connection, unfit())).await?;
        }
        let hello = timeout(HANDSHAKE, connection.inbox.frame()).await??;
        let Ok(((Head { number, .. }, Request::Hello(token)), clock)) = postcard::take_from_bytes(&hello)
        else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        // The stamps of a gateway that does not name its clock could be by this node's own.
        let Ok(clock) = frame::decode(clock) else {
            return connection.send(&(number, Reply::from(unfit()))).await;
        };
        self.show(token.as_deref());
        let identity = || self.dispatcher.backend.node.map().identity();
        let welcomed_as = identity();
        match self.welcome().await {
            Ok(welcome) => self.outbox.send(&(number, welcome)),
            Err(why) => return connection.send(&(number, Reply::from(why))).await,
        }
        connection.inbox.trust();
        let (mut reading, mut writing) = (
            pin!(self.read(connection.inbox, clock)),
            pin!(self.outbox.pump_keeping(connection.writer, KEPT_BUFFER)),
        );
        let (mut calls, mut must_end, mut last_ended) = (Tasks::default(), false, uptime());
        // Requests that want no reply all have one number, so they run under numbers that no gateway reaches.
        let mut spare_number = u64::MAX;
        let mut emptied = last_ended;
        poll_fn(|cx| {
            if identity() != welcomed_as {
                return Poll::Ready(Err(io::Error::other(
                    "a salvage has set this cluster apart from its original",
                )));
            }
            must_end |= self.dispatcher.connection.take_request_to_end(cx);
            let began = uptime();
            let length = (2 * began.since(last_ended)).clamp(MIN_ROUND, MAX_ROUND);
            let is_behind = last_ended.since(emptied) > BEHIND_AFTER;
            self.warm_until.set(if is_behind { began + length / 2 } else { began + 2 * length });
            self.reads_until.set(began + length);
            _ = reading.as_mut().poll(cx)?;
            while self.is_clogged() && writing.as_mut().poll(cx)?.is_pending() && !self.is_clogged() {
                self.release_what_has_left();
                _ = reading.as_mut().poll(cx)?;
            }
            if uptime() < self.reads_until.get() {
                emptied = uptime();
            }
            let was_clogged = self.is_clogged();
            let mut arrived = self.arrived.borrow_mut();
            // No call goes on or begins before the cancellations of this round have been seen.
            let is_cancel = |(_, request, _): &&Arrived| matches!(request, Some(Request::Cancel));
            let cancelled = BTreeSet::from_iter(arrived.iter().filter(is_cancel).map(|(number, ..)| *number));
            cancelled.iter().for_each(|&number| calls.cancel(number));
            calls.poll(cx, usize::MAX);
            for (number, request, charge) in
                arrived.drain(..).filter(|(number, ..)| !cancelled.contains(number))
            {
                spare_number -= 1;
                let task = if number == wire::UNANSWERED { spare_number } else { number };
                calls.start(task, || self.answer(number, request, charge));
            }
            _ = writing.as_mut().poll(cx)?;
            self.release_what_has_left();
            if was_clogged && !self.is_clogged() {
                cx.waker().wake_by_ref();
            }
            last_ended = uptime();
            let is_done = must_end && calls.is_empty() && self.outbox.backlog() == 0;
            if is_done || self.dispatcher.connection.is_hopeless() {
                Poll::Ready(Ok(()))
            } else {
                Poll::Pending
            }
        })
        .await
    }

    /// Answers warm reads, and puts the other requests in `arrived`. It ends only with an error. `clock` is the gateway's.
    async fn read(&self, mut inbox: Inbox, clock: ClockName) -> io::Result<()> {
        loop {
            // The round that gets rid of the backlog asks for another.
            poll_fn(|_| if self.is_clogged() { Poll::Pending } else { Poll::Ready(()) }).await;
            inbox.shrink_to(4 * KEPT_BUFFER);
            if uptime() >= self.reads_until.get() {
                yield_now().await;
            }
            inbox.fill().await?;
            let mut admitted = Ok(());
            if inbox.next_frame().is_some_and(|(length, _)| length > body::LARGE / 4) {
                admitted = Box::pin(self.read_long_frame(&mut inbox)).await?;
            }
            let mut pass = self.pass().now_or_never().and_then(Result::ok);
            while let Some(frame) = inbox.pop()? {
                let (head, rest): (Head, _) = postcard::take_from_bytes(&frame).map_err(io::Error::other)?;
                let (mut request, admitted) =
                    (frame::decode(rest).ok(), std::mem::replace(&mut admitted, Ok(())));
                if let Some(Request::Call { stamps, .. }) =
                    request.as_mut().filter(|_| !self.is_witness(clock))
                {
                    Arc::make_mut(stamps).iter_mut().for_each(|(_, stamp)| *stamp = ReadStamp::NONE);
                }
                if let (Some(Request::Call { traced: Some(traced), .. }), Some(_)) = (&mut request, &pass) {
                    crate::admin::top::take_report(traced);
                }
                let is_answered = match (&request, &pass) {
                    (Some(Request::Call { order, expires, stamps, .. }), Some(pass))
                        if uptime() < self.warm_until.get().min(*expires) =>
                    {
                        self.answer_warm(head.number, order, pass.as_ref(), stamps).is_some()
                    }
                    (Some(Request::Ping), _) => {
                        self.outbox.set_beat(batch_window::spacing(wire::beat_in(rest)));
                        false
                    }
                    (Some(Request::Hello(token)), _) => {
                        self.show(token.as_deref());
                        pass = None;
                        false
                    }
                    _ => false,
                };
                if !is_answered {
                    let charge = admitted.and_then(|()| self.charge(frame.len()));
                    self.arrived.borrow_mut().push((head.number, request, charge));
                }
                if self.arrived.borrow().len() >= CALLS_IN_A_ROUND {
                    yield_now().await;
                }
            }
        }
    }

    /// Whether the stamps by a gateway's clock count. If not, its reads are those of a direct caller.
    fn is_witness(&self, clock: ClockName) -> bool {
        let node = &self.dispatcher.backend.node;
        node.quorum() == Quorum::ONE || quorate_transport::is_witness(clock, node.id())
    }

    /// Answers a call if it is a warm read, and the connection has room for its reply.
    fn answer_warm(&self, number: u64, order: &Order, pass: Option<&Pass>, stamps: &Stamps) -> Option<()> {
        let Dispatcher { backend, connection, credit, .. } = self.dispatcher;
        (number != wire::UNANSWERED).then_some(())?;
        let (tenant, reply, took) = backend.datastore.read_warm(order, pass, stamps)?;
        let charge = connection.clone().admit_reply(tenant, reply.bytes().len()).ok()?;
        credit.note_call(tenant);
        self.dispatcher.note_outcome(Code::Ok);
        charge.succeeded();
        note_warm_read(took);
        self.send(number, Reply::Answer(Answer::warm(reply)), Some(charge));
        Some(())
    }

    /// Queues a reply, which keeps its charge until it has left.
    fn send(&self, number: u64, reply: Reply, charge: Option<Charge>) {
        let before = self.outbox.backlog();
        self.outbox.send(&(number, reply));
        self.queued.set(self.queued.get() + self.outbox.backlog() - before);
        self.unsent.borrow_mut().extend(charge.map(|charge| (self.queued.get(), charge.for_reply())));
    }

    /// All later requests are judged by this token.
    fn show(&self, token: Option<&str>) {
        let shown = token.and_then(|token| format!("Bearer {token}").try_into().ok());
        self.headers.replace(shown.into_iter().map(|value| (AUTHORIZATION, value)).collect());
    }

    fn is_clogged(&self) -> bool {
        self.outbox.backlog() > MAX_UNSENT_BYTES
    }

    fn charge(&self, bytes: usize) -> Result<Charge, Status> {
        let mut charge = self.dispatcher.connection.clone().admit_call()?;
        charge.add(bytes)?;
        Ok(charge)
    }

    /// Reads the rest of a frame, which is charged as it arrives. A large one first waits for admission, whose verdict is
    /// returned. Even a refused one must be read, to get at what lies behind it.
    async fn read_long_frame(&self, inbox: &mut Inbox) -> io::Result<Result<(), Status>> {
        let (mut charge, mut charged, mut admitted) = (self.charge(0).map_err(io::Error::other)?, 0, None);
        while let Some((length, part)) = inbox.next_frame() {
            if length > MAX_FRAME_BYTES || charge.add(part.len() - charged).is_err() {
                return Err(io::Error::other("there is no room for a frame"));
            }
            charged = part.len();
            if admitted.is_none() && length > wire::LARGE && charged > quorate_port::MAX_HEADER_BYTES {
                let head: Head = frame::decode(part)?;
                let upload = async {
                    let tenant = uploader(Some(&head.project), self.pass().await?.as_ref());
                    charge.bill(tenant);
                    self.dispatcher.backend.admit_upload(tenant, length).await
                };
                admitted = Some(upload.await);
            }
            if charged == length {
                break;
            }
            timeout(body::SILENCE, inbox.fill_in_turns()).await??;
        }
        Ok(admitted.unwrap_or(Ok(())))
    }

    fn pass(&self) -> impl Future<Output = Result<Option<Pass>, Status>> {
        self.dispatcher.guard().for_grpc(&*self.headers.borrow())
    }

    async fn answer(&self, number: u64, request: Option<Request<'_>>, mut charge: Result<Charge, Status>) {
        let reply = match (request, &mut charge) {
            // A node that has no room must not seem to be silent.
            (Some(Request::Ping), _) => Ok(Reply::Pong(self.pong(), Some(self.shards_behind()))),
            (Some(Request::Unwatch(watch)), _) => {
                self.watches.borrow_mut().remove(&watch);
                Err(no_such_watch())
            }
            (_, Err(why)) => Err(why.clone()),
            (Some(Request::Call { order, expires, stamps, origin, needs, traced }), Ok(charge)) => {
                let order = Order { needs: needs.unwrap_or_default(), ..order.into_owned() };
                self.call(GatewayCall { order, expires, stamps, origin, traced }, charge).await
            }
            (None, _) => Err(Status::unimplemented(
                "this node does not understand the gateway. Nothing was done. Upgrade the nodes.",
            )),
            (Some(request), Ok(charge)) => Box::pin(self.answer_rare(request, charge)).await,
        };
        if reply.as_ref().is_err_and(|why| why.code() == Code::Unauthenticated) {
            self.dispatcher.connection.made_nonsense();
        }
        if number != wire::UNANSWERED {
            self.send(number, reply.unwrap_or_else(Reply::from), charge.ok());
        }
    }

    fn release_what_has_left(&self) {
        let (sent, mut unsent) =
            (self.queued.get().saturating_sub(self.outbox.backlog()), self.unsent.borrow_mut());
        while unsent.front().is_some_and(|&(end, _)| end <= sent) {
            unsent.pop_front();
        }
    }

    async fn call(&self, call: GatewayCall, charge: &mut Charge) -> Result<Reply, Status> {
        let (Dispatcher { backend, connection, credit, .. }, method) = (self.dispatcher, call.order.method);
        let pass = self.pass().await?;
        let tenant = uploader(project_of(method, &call.order.request), pass.as_ref());
        charge.bill(tenant);
        credit.note_call(tenant);
        let _committing = method.writes().then(|| connection.begin_commit());
        let answer = backend.datastore.serve_gateway(call, pass.as_ref()).await;
        self.dispatcher.note_outcome(answer.code());
        if let Ok(reply) = &answer.result {
            // A refusal says that nothing was done, so only the reply of a read may be dropped.
            charge
                .add(reply.bytes().len())
                .or_else(|full| if method.reads() { Err(full) } else { Ok(()) })?;
            charge.succeeded();
        }
        Ok(Reply::Answer(answer))
    }

    async fn answer_rare(&self, request: Request<'_>, charge: &mut Charge) -> Result<Reply, Status> {
        if let Request::Hello(_) = request {
            return self.welcome().await;
        }
        let pass = self.pass().await?;
        match request {
            Request::Watch(number, request) => {
                let changes = self.dispatcher.backend.watch(request, pass);
                self.next_changes(number, self.dispatcher.carry(changes, self.charge(0)?, 0)?).await
            }
            Request::MoreChanges(number) => {
                let watch = self.watches.borrow_mut().remove(&number).ok_or_else(no_such_watch)?;
                // The watch's own charge covers the one request that waits for it.
                *charge = charge.beside(0)?;
                self.next_changes(number, watch).await
            }
            Request::Locate(node) => self.dispatcher.backend.atlas.locate(node).await.map(Reply::Address),
            Request::Foreign(request) => self.answer_foreign(request, charge).await,
            _ => {
                let chart = self.dispatcher.backend.atlas.chart();
                charge
                    .add(chart.regions.iter().map(|it| 2 * it.holders.len() + 64 * it.nodes.len()).sum())?;
                Ok(Reply::Chart(chart))
            }
        }
    }

    async fn next_changes(&self, number: u64, mut watch: Changes) -> Result<Reply, Status> {
        let (message, vouches_for) = watch.next().await.ok_or_else(no_such_watch)??;
        self.watches.borrow_mut().insert(number, watch);
        Ok(Reply::Changes(message, Some(vouches_for)))
    }

    async fn welcome(&self) -> Result<Reply, Status> {
        self.pass().await?;
        // An idle gateway's connection must not be the first to be closed. Its token could buy as much with one read.
        self.charge(0)?.succeeded();
        let Services { node, atlas, .. } = &*self.dispatcher.backend;
        Ok(Reply::Welcome(Welcome {
            cluster: node.map().creation.cluster,
            node: node.id(),
            process: atlas.process,
            workers: node.config().worker_count(),
            pong: self.pong(),
            identity: Some(node.map().identity()),
        }))
    }

    fn pong(&self) -> Pong {
        let Services { node, datastore, .. } = &*self.dispatcher.backend;
        let worker = datastore.router().worker();
        let of_token = match self.pass().now_or_never() {
            Some(Ok(_)) => Condition::Well,
            Some(Err(why)) if why.code() == Code::Unauthenticated => Condition::Refusing,
            _ => Condition::CutOff,
        };
        if of_token == Condition::Well {
            // Otherwise pings alone would put the connection in a slow class, and a flood there would make this node look sick.
            self.dispatcher.note_outcome(Code::Ok);
        }
        let condition = worker
            .drivers()
            .map(|driver| driver.look(|host, _| condition_of(host)))
            .fold(of_token, Condition::max);
        let is_confirmed =
            matches!(node.confirmed_stamp(std::time::Instant::now()).now_or_never(), Some(Ok(_)));
        let load = worker.condition();
        let wants_calls = is_confirmed && !node.membership().has_given_notice();
        Pong {
            clock: uptime(),
            running_time: is_confirmed.then(|| node.running_time()),
            chart: node.map().version,
            active_workers: node.workers().active() as u16,
            condition: if wants_calls { condition } else { condition.max(Condition::Unwell) },
            is_overloaded: load.is_overloaded,
            lag: load.lag,
            are_links_full: load.are_links_full,
            has_backlog: load.are_commits_late,
        }
    }

    fn shards_behind(&self) -> Vec<quorate_protocol::Shard> {
        let mut shards = Vec::new();
        for driver in self.dispatcher.backend.datastore.router().worker().drivers() {
            driver.look(|host, _| shards.extend(host.shards_behind()));
        }
        shards.sort_unstable();
        shards
    }

    /// Answers it as if its client had sent it here, with the gateway's token.
    async fn answer_foreign(&self, request: Foreign, charge: &mut Charge) -> Result<Reply, Status> {
        let mut head = http::Request::post(&request.path)
            .header(CONTENT_TYPE, request.content_type)
            .header(HOST, "localhost");
        head.headers_mut().into_iter().for_each(|headers| headers.extend(self.headers.borrow().clone()));
        let (head, body) = match head.body(Full::new(request.body)) {
            Ok(request) if grpc::is_grpc(request.headers()) => {
                let fields = request.headers().iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
                let head = fields.chain([(":path", request.uri().path().as_bytes())]).collect();
                http::Response::new(
                    self.dispatcher.over_grpc(head, request.into_body(), None, None).await?.into(),
                )
            }
            Ok(request) if request.uri().path().starts_with(rest::PREFIX) => {
                self.dispatcher.over_http(request, None, None).await
            }
            _ => return Err(Status::invalid_argument("that is no request of the API.")),
        }
        .into_parts();
        let body = body::whole(body).await?;
        _ = charge.add(body.len());
        let content_type = head.headers.get(CONTENT_TYPE).and_then(|it| it.to_str().ok()).unwrap_or_default();
        Ok(Reply::Foreign(head.status.as_u16(), content_type.into(), body))
    }
}

fn no_such_watch() -> Status {
    interrupted("the watch has ended")
}

/// The health of one partition.
fn condition_of(host: &Host) -> Condition {
    let is_recovering =
        || [false, true].into_iter().any(|blank| host.has_replica(ReplicaStatus::Recovering { blank }));
    match host.has_replica(ReplicaStatus::Good) {
        false if is_recovering() => Condition::Unwell,
        // It has no shards, and so no peers to hear.
        false => Condition::Well,
        true if host.is_well() && !host.is_largely_recovering() => Condition::Well,
        true if host.hears_majority() => Condition::Unwell,
        true => Condition::CutOff,
    }
}
