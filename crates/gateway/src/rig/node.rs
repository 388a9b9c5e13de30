//! A stand-in for a node. It speaks the real wire and has the real admission control, and its calls only take time.

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;
use std::time::Duration;

use quorate_admission::{Class, Request as Work, Settings};
use quorate_call::wire::{self, Condition, Head, Pong, Preface, Reply, Request, Welcome};
use quorate_call::{Answer, Message, Order};
use quorate_protocol::{Instant, NodeId, Shard};
use quorate_trace::{Spent, Wait};
use quorate_transport::frame::{Connection, Inbox, Outbox};
use quorate_transport::uptime;
use quorate_turn::admission::{Admission, ControllerCell};
use quorate_txn::Fate;
use quorate_virtual_time::Way;
use rustc_hash::FxHashMap;
use tokio::io::{AsyncReadExt, DuplexStream};
use tokio::task::{JoinSet, spawn_local};
use tokio::time::sleep;
use tonic::Status;

use super::load::{self, Record};
use super::{Access, Shape, address};

/// The microseconds that a worker takes to read a request, to answer a read, and to make a commit.
const TO_DECODE: u64 = 3;
const TO_READ: u64 = 30;
const TO_COMMIT: u64 = 300;
/// A page of a repair takes it so many, and is followed by a pause if it is this late.
const TO_REPAIR: u64 = 5000;
const REPAIR_GIVES_WAY_AT: Duration = Duration::from_millis(45);
/// A commit then waits so long for other regions.
const ROUND: Duration = Duration::from_millis(80);
const READ_ANSWER_BYTES: usize = 1000;
/// Nothing is read while more than this waits to be sent, as at a real node.
const MAX_UNSENT_BYTES: usize = 64 << 10;
/// A real node holds commits back once its pings have queued for so long, and hears no majority after so long.
const LINKS_FULL: Duration = Duration::from_millis(60);
const CUT_OFF: Duration = Duration::from_millis(700);
const TURN: Duration = Duration::from_millis(1);

pub struct Node {
    pub id: NodeId,
    pub address: String,
    pub access: Access,
    /// How many calls it has read.
    pub calls: Cell<u64>,
    /// Whether its workers are hardly ever idle. They then take any queue before their machine for their own lag.
    pub is_saturated: Cell<bool>,
    /// Whether it is behind in all shards. A current read then costs it as much as a commit.
    pub is_behind: Cell<bool>,
    shape: Shape,
    workers: Vec<Rc<Worker>>,
    /// It is `None` while the node is dead.
    connections: RefCell<Option<JoinSet<io::Result<()>>>>,
    process: Cell<u64>,
    record: Rc<Record>,
}

struct Worker {
    admission: Admission,
    /// It carries microseconds of work.
    core: Way,
    /// When its last turn ended, and how long a message would have waited for that.
    last_turn: Cell<(Instant, Duration)>,
}

impl Node {
    pub fn start(id: NodeId, shape: Shape, record: Rc<Record>) -> Rc<Node> {
        let settings = Settings { workers: shape.workers.into(), ..Settings::default() };
        let of_node = ControllerCell::new(&settings);
        let worker = |_| {
            let admission = Admission { own: ControllerCell::new(&settings), node: of_node.clone() };
            let worker = Rc::new(Worker { admission, core: Way::default(), last_turn: Cell::default() });
            spawn_local(worker.clone().take_turns());
            worker
        };
        let (access, calls, is_saturated, is_behind, connections, process) = Default::default();
        let workers = (0..shape.workers).map(worker).collect();
        let node = Node {
            id,
            address: address(id),
            access,
            calls,
            is_saturated,
            is_behind,
            shape,
            workers,
            connections,
            process,
            record,
        };
        node.starve(1.0);
        node.restart();
        Rc::new(node)
    }

    pub fn is_up(&self) -> bool {
        self.connections.borrow().is_some()
    }

    pub fn kill(&self) {
        self.connections.take();
    }

    pub fn restart(&self) {
        self.process.update(|process| process + 1);
        self.connections.replace(Some(JoinSet::new()));
    }

    pub fn pause(&self, is_paused: bool) {
        (0..self.workers.len()).for_each(|worker| self.pause_worker(worker, is_paused));
    }

    pub fn pause_worker(&self, worker: usize, is_paused: bool) {
        self.workers[worker].core.cut(is_paused);
    }

    /// Leaves each worker this part of a core.
    pub fn starve(&self, part: f64) {
        self.workers.iter().for_each(|worker| worker.core.rate.set(Some(part * 1e6)));
    }

    /// It is behind until its first worker has done so many pages of repair, which give way to any queue of calls.
    pub async fn repair(self: Rc<Self>, pages: u32) {
        self.is_behind.set(true);
        let core = &self.workers[0].core;
        for _ in 0..pages {
            let asked = uptime();
            core.carry(TO_REPAIR).await;
            let took = uptime().since(asked);
            if took > REPAIR_GIVES_WAY_AT {
                sleep(3 * took).await;
            }
        }
        self.is_behind.set(false);
    }

    pub fn accept(self: &Rc<Self>, socket: DuplexStream) {
        self.connections.borrow_mut().as_mut().unwrap().spawn_local(self.clone().converse(socket));
    }

    async fn converse(self: Rc<Self>, mut socket: DuplexStream) -> io::Result<()> {
        let mut preface = [0; _];
        socket.read_exact(&mut preface).await?;
        let worker = &self.workers[Preface::decode(preface).partition.index() % self.workers.len()];
        let (Connection { inbox, writer, .. }, outbox) = (Connection::over(socket), Rc::<Outbox>::default());
        tokio::select! {
            biased;
            ended = outbox.pump(writer) => ended,
            ended = self.listen(worker, inbox, &outbox) => ended,
        }
    }

    async fn listen(
        self: &Rc<Self>,
        worker: &Worker,
        mut inbox: Inbox,
        outbox: &Rc<Outbox>,
    ) -> io::Result<()> {
        let (mut tasks, running) = (JoinSet::new(), Rc::new(RefCell::new(FxHashMap::default())));
        inbox.trust();
        loop {
            while outbox.backlog() > MAX_UNSENT_BYTES {
                sleep(TURN).await;
            }
            inbox.fill().await?;
            let frames = Vec::from_iter(std::iter::from_fn(|| inbox.pop().unwrap()));
            worker.core.carry(TO_DECODE * frames.len() as u64).await;
            while tasks.try_join_next().is_some() {}
            for frame in frames {
                let (Head { number, .. }, request) = postcard::take_from_bytes(&frame).unwrap();
                let reply = match postcard::from_bytes(request).unwrap() {
                    Request::Hello(_) => Reply::Welcome(self.welcome(worker)),
                    Request::Ping => {
                        outbox.set_beat(wire::beat_in(request));
                        let behind = self.is_behind.get().then(|| (0..super::SHARDS).map(Shard).collect());
                        Reply::Pong(self.pong(worker), behind)
                    }
                    Request::Chart => Reply::Chart(self.shape.chart()),
                    Request::Locate(node) => Reply::Address(address(node)),
                    Request::Call { order, expires, .. } => {
                        let (node, outbox, all) = (self.clone(), outbox.clone(), running.clone());
                        let task = tasks.spawn_local(async move {
                            outbox.send(&(number, Reply::Answer(node.call(&order, expires).await)));
                            all.borrow_mut().remove(&number);
                        });
                        running.borrow_mut().insert(number, task);
                        continue;
                    }
                    Request::Cancel => {
                        running.borrow_mut().remove(&number).inspect(|task| task.abort());
                        continue;
                    }
                    _ => unreachable!("the load makes only calls"),
                };
                outbox.send(&(number, reply));
            }
        }
    }

    async fn call(&self, order: &Order, expires: Instant) -> Answer {
        self.calls.update(|calls| calls + 1);
        let (group, call) = load::decode(order);
        let partition = group.shard(super::SHARDS).partition(super::PARTITIONS);
        let worker = &self.workers[partition.index() % self.workers.len()];
        let deadline = std::time::Instant::now() + expires.since(uptime());
        let arrived = uptime();
        let _permit = match worker
            .admission
            .admit(Work::new(Class::Call, self.record.project_of(call)).costing(1).by(deadline))
            .await
        {
            Ok(permit) => permit,
            Err(rejected) => return Answer::refusal(Status::unavailable(rejected.to_string())),
        };
        let spent = Some(Spent::on(Wait::Queue, uptime().since(arrived)));
        let is_dear =
            order.method.writes() || (self.is_behind.get() && !self.record.are_reads_of_snapshots.get());
        worker.core.carry(if is_dear { TO_COMMIT } else { TO_READ }).await;
        if uptime() >= expires {
            return Answer::refusal(Status::deadline_exceeded("its time is over"));
        }
        let (mut answer, mut reply) = (Answer::refusal(Status::ok("")), call.to_le_bytes().to_vec());
        if order.method.writes() {
            self.record.note_effect(call);
            answer.report.fate = Fate::Committed;
        } else {
            reply.resize(READ_ANSWER_BYTES, 0);
        }
        if is_dear {
            sleep(ROUND).await;
        }
        Answer { result: Ok(Message::copied(&reply)), spent, ..answer }
    }

    fn welcome(&self, worker: &Worker) -> Welcome {
        let (process, workers, pong) = (self.process.get(), self.workers.len(), self.pong(worker));
        Welcome { cluster: 1, node: self.id, process, workers, pong, identity: None }
    }

    fn pong(&self, worker: &Worker) -> Pong {
        let (active_workers, is_overloaded) = (self.shape.workers, worker.admission.is_overloaded());
        let (ended, took) = worker.last_turn.get();
        let lag = if uptime().since(ended) <= 2 * took { took } else { Duration::ZERO };
        // Its pings to its peers would take the same way as its calls.
        let queue: Duration = self.access.0.iter().map(|way| way.queue()).sum();
        Pong {
            clock: uptime(),
            running_time: Some(uptime().0),
            active_workers,
            is_overloaded,
            lag: lag.max(queue * u32::from(self.is_saturated.get())),
            are_links_full: queue > LINKS_FULL,
            condition: if queue > CUT_OFF { Condition::CutOff } else { Condition::Well },
            ..Pong::default()
        }
    }
}

impl Worker {
    /// A turn ends when its core has done all the work that has been admitted.
    async fn take_turns(self: Rc<Self>) {
        let cell = &self.admission.own;
        loop {
            if !cell.look(|it| it.wants_turn(Class::Call) || it.has_waiters()) {
                cell.needs_attention.notified().await;
            }
            sleep(TURN).await;
            let began = uptime();
            self.core.carry(0).await;
            self.last_turn.set((uptime(), uptime().since(began)));
            cell.act(|controller, now| {
                controller.next_turn(now);
                controller.tick(now);
            });
        }
    }
}
