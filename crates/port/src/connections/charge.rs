//! The memory that one call holds, and the limits that it counts against.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use quorate_protocol::Tenant;

use super::{ACCOUNTS, Connection, RESERVED_BYTES, SHARED_BYTES};

const SMALL_CALL_BYTES: usize = 64 << 10;
/// What lies beyond a reserve is counted in steps of this size, because all workers share that count.
const STEP_BYTES: usize = 16 << 10;
/// A project may hold so many times as much as is free, so that it cannot take all from the others.
const SHARE_OF_FREE: usize = 3;
/// What a connection that has never had a call succeed may hold for calls that show no good token.
pub(super) const ANONYMOUS_BYTES: usize = 6 * CALL_BYTES;
/// What a call is reckoned to hold before its body: its task, its stream and its place in a queue. Those take
/// about 4 KiB, and the rest is for what the allocator wastes.
pub(super) const CALL_BYTES: usize = 5 << 10;
/// The same for a request that has only its stream, and a place in a queue.
const WAITING_BYTES: usize = 384;

/// One call's share of the memory, given back when it is dropped.
pub struct Charge {
    connection: Arc<Connection>,
    bytes: usize,
    is_for_a_reply: bool,
    /// The project that it belongs to, once that is known.
    tenant: Option<Tenant>,
    /// How much of it is counted in its project's account, among the large calls, and among the strangers'.
    counted: [usize; 3],
}

/// The connection holds more than the node can spare.
#[derive(Debug)]
pub struct Full;

impl Connection {
    /// Charges a new call to the connection.
    pub fn admit_call(self: Arc<Self>) -> Result<Charge, Full> {
        self.charge(CALL_BYTES)
    }

    /// Charges a project for the reply to a call that has held nothing else.
    pub fn admit_reply(self: Arc<Self>, tenant: Tenant, bytes: usize) -> Result<Charge, Full> {
        let mut charge = self.charge(0)?;
        charge.bill(tenant);
        charge.add(size_of::<Charge>() + bytes).map(|()| charge)
    }

    /// Charges a request of so many bytes that has not begun. Those may fill half of each limit, and so leave room to begin them.
    pub fn admit_waiting(self: Arc<Self>, bytes: usize) -> Result<Charge, Full> {
        let mut charge = self.charge(0)?;
        charge.add_with_margin(WAITING_BYTES + bytes, |held| 2 * held).map(|()| charge)
    }

    /// Admits a call that anybody may make, such as a health check.
    pub fn admit_anonymous_call(self: Arc<Self>) -> Result<Charge, Full> {
        if !self.is_proven() && self.held.load(Relaxed) >= ANONYMOUS_BYTES {
            return Err(Full);
        }
        self.admit_call()
    }

    pub(super) fn charge(self: Arc<Self>, bytes: usize) -> Result<Charge, Full> {
        let mut charge =
            Charge { connection: self, bytes: 0, is_for_a_reply: false, tenant: None, counted: [0; 3] };
        charge.add(bytes).map(|()| charge)
    }
}

impl Charge {
    /// The bytes are charged even if it says that they are too many: they are already in memory.
    pub fn add(&mut self, bytes: usize) -> Result<(), Full> {
        self.add_with_margin(bytes, |held| held)
    }

    /// From now on it is for a watch, which holds twice as much as a call. Watches do not end by themselves, so they leave
    /// a quarter of each limit to other calls, and have an account apart from their project's.
    pub fn for_watch(mut self, kept_bytes: usize) -> Result<Charge, Full> {
        self.bill(Tenant(!self.tenant.unwrap_or_default().0));
        self.add_with_margin(CALL_BYTES + kept_bytes, |held| held + held / 3).map(|()| self)
    }

    fn add_with_margin(&mut self, bytes: usize, with_margin: impl Fn(usize) -> usize) -> Result<(), Full> {
        self.bytes += bytes;
        let own = self.connection.held.fetch_add(bytes, Relaxed) + bytes;
        if own <= RESERVED_BYTES {
            return Ok(());
        }
        let all = self.connection.all.count(beyond_reserve(own, bytes)).max(0) as usize;
        let shared = self.counted[0] + bytes.min(own - RESERVED_BYTES);
        let (is_a_strangers, is_large) = (self.is_a_strangers(), self.bytes > SMALL_CALL_BYTES);
        let counted =
            [true, is_large || is_a_strangers, is_a_strangers].map(|counts| shared * usize::from(counts));
        let [project, large, strangers] = self.recount(counted);
        let [own, all, project] = [own, all, project].map(with_margin);
        let fits_in = |held: usize, most: usize| {
            let is_within_share =
                self.tenant.is_none() || project <= SHARE_OF_FREE * most.saturating_sub(held);
            held <= most && project <= most && is_within_share
        };
        let most_held = self.connection.all.most_held.load(Relaxed);
        let fits = own <= SHARED_BYTES / 2
            && (all <= most_held && (self.tenant.is_none() || fits_in(all, most_held)))
            && (!(is_large || is_a_strangers) || fits_in(large, SHARED_BYTES))
            // They leave half for the clients' large commits.
            && (!is_a_strangers || fits_in(strangers, self.connection.all.shared_bytes() / 2));
        if fits { Ok(()) } else { Err(Full) }
    }

    /// From now on it counts against that project's share.
    pub fn bill(&mut self, tenant: Tenant) {
        let counted = self.counted;
        self.recount([0; 3]);
        self.tenant = Some(tenant);
        self.recount(counted);
    }

    /// Changes [`Charge::counted`], and returns the three totals of which it is a part. They are zero if it has no part.
    fn recount(&mut self, counted: [usize; 3]) -> [usize; 3] {
        let (all, before) = (&self.connection.all, std::mem::replace(&mut self.counted, counted));
        if before == [0; 3] && counted == [0; 3] {
            return counted;
        }
        let account = &all.accounts[all.hasher.hash_one(self.tenant) as usize % ACCOUNTS];
        let totals = [account, &all.large, &all.strangers];
        std::array::from_fn(|which| {
            let change = counted[which].wrapping_sub(before[which]);
            totals[which].fetch_add(change, Relaxed).wrapping_add(change)
        })
    }

    /// More on the same connection, which can be given back sooner.
    pub fn beside(&self, bytes: usize) -> Result<Charge, Full> {
        let mut charge = self.connection.clone().charge(0)?;
        charge.tenant = self.tenant;
        charge.add(bytes).map(|()| charge)
    }

    /// From now on it is for a reply that waits for the socket.
    pub fn for_reply(mut self) -> Charge {
        self.is_for_a_reply = true;
        self.connection.undelivered.fetch_add(1, Relaxed);
        self
    }

    /// Whether the call's connection has never had a call succeed, and has sent no commit.
    pub fn is_a_strangers(&self) -> bool {
        !self.connection.is_proven()
    }

    /// Takes note that the call has succeeded.
    pub fn succeeded(&self) {
        let connection = &self.connection;
        connection.proven.store(true, Relaxed);
        connection.nonsense.store(0, Relaxed);
        connection.moved.store(connection.all.now.load(Relaxed), Relaxed);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.connection.undelivered.fetch_sub(self.is_for_a_reply.into(), Relaxed);
        self.recount([0; 3]);
        let own = self.connection.held.fetch_sub(self.bytes, Relaxed);
        self.connection.all.count(-beyond_reserve(own, self.bytes));
    }
}

/// How many of the last `bytes`, of the `own` that a connection holds, lie beyond its reserve.
fn beyond_reserve(own: usize, bytes: usize) -> isize {
    let counted = |held: usize| held.saturating_sub(RESERVED_BYTES).next_multiple_of(STEP_BYTES);
    (counted(own) - counted(own - bytes)) as isize
}
