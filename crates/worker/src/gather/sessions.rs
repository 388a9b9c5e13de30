//! What a node keeps from one batch of a query without an ancestor until the next.
//!
//! Every batch reads the present state. A group that has changed since the last batch still shows one state if its results are
//! the same behind the cursor, or the same ahead of it. A *session* has the earlier states that are needed to tell.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_entity::global::GlobalQuery;
use quorate_protocol::{GroupId, NodeId, Shard, Tenant};
use quorate_storage::{Keeps, Store, View, Watch};
use rustc_hash::FxHashMap;

use super::guard::Guard;

const KEPT_FOR: Duration = Duration::from_secs(600);
/// Once the next batch has been asked for, a session is needed only if that request is repeated.
const KEPT_AFTER_USE: Duration = Duration::from_secs(20);
/// Each write to a kind visits all its sessions.
const MAX_SESSIONS: usize = 256;
/// The earlier states that one session may hold, and all together.
const MAX_STATES: usize = 1 << 16;
/// So many groups without a state weigh as much as one with.
const IDS_PER_STATE: usize = 32;

/// The groups of which a query goes on showing an earlier state, with that state unless none of its results are left.
pub type Carried = FxHashMap<GroupId, Option<Arc<View>>>;

/// The state of each group that a query's batches so far have shown. It never changes, so a batch can be asked for again.
#[derive(Clone)]
pub struct Session {
    query: [u8; 16],
    tenant: Tenant,
    /// Its shards, each with how often it had been deleted.
    pub shards: BTreeMap<Shard, u32>,
    /// The last batch's snapshot.
    pub watch: Arc<Watch>,
    /// The time at which that batch has shown the snapshot's groups, if it had one.
    pub time: Option<u64>,
    /// The groups that it has taken back to that time.
    pub rewound: Arc<Vec<GroupId>>,
    /// The exceptions to that.
    pub carried: Arc<Carried>,
    /// The number of the session of the batch before.
    before: Option<u64>,
    /// Set if it is kept for a transaction.
    pub guard: Option<Arc<Guard>>,
}

impl Session {
    /// Takes the snapshot for a batch.
    pub fn begin(store: &Store, query: &GlobalQuery, shards: BTreeMap<Shard, u32>) -> Session {
        Session {
            query: query.identity(),
            tenant: query.tenant(),
            shards,
            watch: store.watch(&query.row_prefix(), Some(query.realm()), Keeps::States(MAX_STATES)),
            time: query.time(),
            rewound: Arc::default(),
            carried: Arc::default(),
            before: None,
            guard: None,
        }
    }

    /// The same snapshot, for a batch of another query.
    pub fn serving(&self, query: &GlobalQuery) -> Session {
        Session { query: query.identity(), ..self.clone() }
    }

    /// The session once its batch has been found. The one `before` has left a session with this number.
    pub fn carrying(&self, carried: Carried, rewound: Vec<GroupId>, before: Option<u64>) -> Session {
        Session { carried: Arc::new(carried), rewound: Arc::new(rewound), before, ..self.clone() }
    }

    /// A session with the same snapshot, for a transaction that has run this query on states of up to this version.
    pub fn guarding(&self, query: &Arc<GlobalQuery>, version: u64) -> Session {
        let guard = Some(Arc::new(Guard { query: query.clone(), version, is_touched: false.into() }));
        Session { guard, ..self.clone() }
    }

    /// About how many states it holds, unless it must be dropped.
    fn weight(&self) -> Option<usize> {
        let carried =
            self.carried.values().flatten().try_fold(0, |sum, view| (!view.is_burden()).then_some(sum + 1));
        Some(self.watch.weight()? + carried? + (self.carried.len() + self.rewound.len()) / IDS_PER_STATE)
    }
}

/// A node's sessions by their numbers, each with when it expires.
#[derive(Default)]
pub struct Sessions(Mutex<FxHashMap<u64, (Arc<Session>, Instant)>>);

impl Sessions {
    /// Keeps a session under a new number, which it returns. So dropping one never drops another that it was made from.
    /// If there is no room, the project that has most loses its oldest.
    pub fn keep(&self, session: Session) -> u64 {
        let (number, mut all) = (rand::random(), self.0.lock());
        if all.len() >= MAX_SESSIONS {
            let counts = by_project(all.values().map(|(session, _)| (session.tenant, 1)));
            let oldest =
                all.iter().max_by_key(|(_, (session, end))| (counts[&session.tenant], Reverse(*end)));
            oldest.map(|(&number, _)| number).map(|oldest| all.remove(&oldest));
        }
        all.insert(number, (Arc::new(session), Instant::now() + KEPT_FOR));
        number
    }

    /// The session of a query's last batch. Since the client has that batch, it will not ask for it again.
    pub fn resume(&self, number: u64, query: &GlobalQuery) -> Option<Arc<Session>> {
        let mut all = self.0.lock();
        let (session, end) = all.get_mut(&number).filter(|(session, _)| session.query == query.identity())?;
        *end = Instant::now() + KEPT_AFTER_USE;
        let session = session.clone();
        session.before.map(|before| all.remove(&before));
        Some(session)
    }

    /// The same for this node's session, among those that the note of a cursor names.
    pub fn resume_own(&self, note: &[u8], query: &GlobalQuery) -> Option<Arc<Session>> {
        let named: Vec<(NodeId, u64)> = postcard::from_bytes(note).ok()?;
        named.into_iter().find_map(|(_, number)| self.resume(number, query))
    }

    pub fn get(&self, number: u64) -> Option<Arc<Session>> {
        self.0.lock().get(&number).map(|(session, _)| session.clone())
    }

    /// For how long the oldest has been kept, if none has been resumed.
    pub fn greatest_age(&self, now: Instant) -> Option<Duration> {
        self.0.lock().values().map(|&(_, end)| (now + KEPT_FOR).saturating_duration_since(end)).max()
    }

    pub fn remove(&self, number: u64) {
        self.0.lock().remove(&number);
    }

    /// Drops those that are old. While all hold too many states, the project that holds most loses the oldest of those that hold any.
    pub fn expire(&self, now: Instant) {
        let all = self.0.lock().clone();
        let mut all =
            Vec::from_iter(all.into_iter().map(|(number, (it, end))| (it.tenant, it.weight(), end, number)));
        let weights = by_project(all.iter().map(|&(tenant, weight, ..)| (tenant, weight.unwrap_or(0))));
        all.sort_unstable_by_key(|&(tenant, _, end, _)| (weights[&tenant], Reverse(end)));
        let mut left = MAX_STATES;
        for (_, weight, end, number) in all {
            match weight.and_then(|weight| left.checked_sub(weight)) {
                Some(rest) if now < end => left = rest,
                _ => self.remove(number),
            }
        }
    }
}

fn by_project(amounts: impl Iterator<Item = (Tenant, usize)>) -> FxHashMap<Tenant, usize> {
    let mut sums = FxHashMap::default();
    amounts.for_each(|(tenant, amount)| *sums.entry(tenant).or_default() += amount);
    sums
}
