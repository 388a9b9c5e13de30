//! A node's side of queues. [`quorate_txn::queue`] takes every decision, and this connects it to the cluster.

mod silent;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use quorate_admission::{Class, Priority, Request};
use quorate_entity::{OutboxPage, Outcome, Read, Reply};
use quorate_protocol::{GroupId, Tenant, Txn};
use quorate_route::ROUTE_TIMEOUT;
use quorate_txn::queue::{Courier, deliver};
use quorate_txn::spanning::Logs;
use quorate_worker::{CommitRequest, Consistency, ReadRequest, SnapshotUse};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::spawn_local;

use super::Router;
use crate::Error;

/// The memory that one worker's deliveries may hold, and how many outboxes it reads while that is taken.
const MAX_BYTES: usize = 64 << 20;
const READS_AT_ONCE: usize = 16;
/// A delivery holds up to this many times the bytes of its page, if all its letters are small.
const BYTES_HELD_PER_BYTE: usize = 8;
/// A longer page is packed in the background.
const MAX_INLINE_BYTES: usize = 8 << 10;
const WAIT_FOR_APPLY: Duration = Duration::from_millis(10);

/// What one worker's deliveries share.
pub struct Couriers {
    /// The senders whose letters it is delivering. Each has a version if it must be looked at again afterwards, as it is from that on.
    senders: RefCell<BTreeMap<GroupId, Option<u64>>>,
    reads: Semaphore,
    bytes: Semaphore,
    silent: silent::Silent,
}

impl Default for Couriers {
    fn default() -> Couriers {
        Couriers {
            senders: RefCell::default(),
            reads: Semaphore::new(READS_AT_ONCE),
            bytes: Semaphore::new(MAX_BYTES),
            silent: Default::default(),
        }
    }
}

impl Router {
    /// Delivers the letters that a group has at this version, in the background. If that fails, the group's replicas try again.
    pub fn deliver_later(self: &Rc<Self>, sender: GroupId, version: u64) {
        let mut senders = self.couriers.senders.borrow_mut();
        if let Some(again) = senders.get_mut(&sender) {
            *again = Some(version).max(*again);
            return;
        }
        senders.insert(sender, Some(version));
        let router = self.clone();
        spawn_local(async move {
            let senders = &router.couriers.senders;
            let next = || senders.borrow_mut().get_mut(&sender)?.take();
            while let Some(version) = next() {
                if let Err(error) = deliver(&Round::of(&router), sender, version).await {
                    tracing::debug!(%error, %sender, "a delivery has failed");
                }
            }
            senders.borrow_mut().remove(&sender);
        });
    }
}

/// The delivery of one sender's letters.
struct Round<'a> {
    router: &'a Rc<Router>,
    /// The memory of the page that is on its way.
    held: Cell<Option<SemaphorePermit<'a>>>,
}

fn soon() -> Instant {
    Instant::now() + ROUTE_TIMEOUT
}

impl Round<'_> {
    fn of(router: &Rc<Router>) -> Round<'_> {
        Round { router, held: Cell::new(None) }
    }

    /// A snapshot read takes no round trip, and does not make this region look like the home of the sender's user.
    async fn read(&self, sender: GroupId, first: GroupId, version: u64) -> Result<Reply, Error> {
        let (Couriers { reads, bytes, .. }, give_up) = (&self.router.couriers, soon());
        self.held.take();
        loop {
            let turn = reads.acquire().await;
            let request = ReadRequest::new(
                sender,
                Consistency::Snapshot,
                SnapshotUse::None,
                Read::outbox(sender, first),
            );
            let (reply, _) = self.router.read(request, soon()).await?;
            if reply.version >= version {
                self.held.set(bytes.acquire_many((BYTES_HELD_PER_BYTE * reply.body.len()) as u32).await.ok());
                return Ok(reply);
            }
            if Instant::now() >= give_up {
                return Err(self.router.out_of_time());
            }
            drop(turn);
            tokio::time::sleep(WAIT_FOR_APPLY).await;
        }
    }

    /// A page without the silent receivers' parcels.
    async fn pack(&self, sender: GroupId, first: GroupId, version: u64) -> Result<OutboxPage, Error> {
        let reply = self.read(sender, first, version).await?;
        let (now, bytes, router) = (self.stamp().await?.version(), reply.body.len(), self.router);
        let (format, offsets) = (router.format_of_writes(), router.offsets().clone());
        let pack = move || OutboxPage::pack(sender, &reply, now, format, &offsets);
        let page = if bytes > MAX_INLINE_BYTES {
            let request =
                Request::new(Class::Background, Tenant::default()).holding(bytes).with(Priority::Prepaid);
            router
                .worker()
                .run_in_background(request.by(soon()), move |_| pack())
                .await
                .map_err(|why| router.refusal(why))?
        } else {
            pack()
        };
        let mut page = page.map_err(|why| Error::Unavailable { why: why.to_string(), sent: false })?;
        page.parcels.retain(|it| !router.couriers.silent.has(it.receiver));
        Ok(page)
    }
}

impl Logs for Round<'_> {
    type Error = Error;

    async fn send(&self, group: GroupId, txn: Txn) -> Result<Outcome, Error> {
        let request = CommitRequest { origin: None, group, txn, is_prepaid: false, max_result_bytes: 0 };
        let outcome = self.router.commit(request, soon()).await;
        if let Err(Error::Unavailable { .. } | Error::Deadline { .. }) = outcome {
            self.router.pass_over(group);
        }
        outcome
    }
}

impl Courier for Round<'_> {
    async fn stamp(&self) -> Result<quorate_entity::Stamp, Error> {
        self.router.clock.stamp_to_use(soon()).await
    }

    async fn collect(&self, sender: GroupId, first: GroupId, version: u64) -> Result<OutboxPage, Error> {
        self.pack(sender, first, version).await
    }
}
