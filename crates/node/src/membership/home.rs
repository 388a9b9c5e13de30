//! What a data folder remembers of the place where it last served, so that a copy can notice that it is one.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use quorate_protocol::{Cursor, ReplicaStatus, Saved, Shard};
use quorate_storage::{Error, Store};
use quorate_transport::identity::Arrival;
use quorate_worker::Driver;
use serde::{Deserialize, Serialize};

use super::readiness::Readiness;
use super::{Membership, Origin, Parts};
use crate::{Config, disk};

const STORED_AS: &str = "home";
const SHARED_PROOFS: &str = "shared proofs of rollback";
const LOOK_EVERY: Duration = Duration::from_millis(200);
const PROBE_EVERY: Duration = Duration::from_secs(1);

/// Where a data folder was when its node last served, and whether it has been found out of date since.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    address: String,
    /// The content of `/etc/machine-id`, or nothing on a machine that has none.
    machine: String,
    /// The freshness counter has been ahead of the disk, or the peers have known a later incarnation of the node.
    /// That casts doubt on all its replicas, also after the one that showed it has recovered.
    is_old: bool,
    /// Where the folder was last started, and where it has come from.
    arrival: Arrival,
}

impl Home {
    fn here(config: &Config, arrival: Arrival) -> Home {
        Home {
            address: config.own_addresses().into_iter().next().unwrap_or_default(),
            machine: std::fs::read_to_string("/etc/machine-id").unwrap_or_default(),
            is_old: false,
            arrival,
        }
    }

    /// The node's peer address and the id of its machine, which tell it from a copy.
    pub fn place(config: &Config) -> String {
        let Home { address, machine, .. } = Home::here(config, Arrival::default());
        format!("{address} {machine}")
    }

    /// What tells this very data folder on this machine from a copy of it, whatever addresses the node is given.
    pub fn folder(config: &Config) -> std::io::Result<String> {
        let (path, about) = (config.data.canonicalize()?, config.data.metadata()?);
        let born = about.created().ok().and_then(|at| at.duration_since(SystemTime::UNIX_EPOCH).ok());
        let machine = Home::here(config, Arrival::default()).machine;
        Ok(format!("{} {} {} {machine}", path.display(), about.ino(), born.unwrap_or_default().as_nanos()))
    }

    /// The arrival of a folder that has no past, and is started here and now.
    pub fn new_arrival(config: &Config) -> Arrival {
        let time = quorate_transport::micros_since_1970();
        let digest = blake3::hash(Home::place(config).as_bytes());
        let place = u64::from_le_bytes(std::array::from_fn(|index| digest.as_bytes()[index]));
        Arrival { place, time, disk: rand::random(), ..Arrival::default() }
    }

    /// Reads the record, or makes it at a folder's first start, and adds what the freshness counter shows. An empty
    /// folder continues from where the cluster has `known` its node. `new` is this start's [`Home::new_arrival`].
    pub fn load(
        store: &Store,
        config: &Config,
        saved: &[Saved],
        known: Option<Arrival>,
        new: Arrival,
        has_served: bool,
    ) -> Result<Home, Error> {
        let stored: Option<Home> = store.local_value(STORED_AS)?;
        let mut home = stored.clone().unwrap_or_else(|| Home::here(config, known.unwrap_or(new)));
        home.arrival = home.arrival.at(new.place, new.time);
        if stored.is_none() || !has_served {
            home.arrival.disk = new.disk;
        }
        let is_ahead = |it: &Saved| it.counter.is_some_and(|counter| counter.seq > it.stamp.seq);
        home.is_old |= saved.iter().any(|it| it.is_old || is_ahead(it));
        if stored.as_ref() != Some(&home) {
            home.save(store)?;
        }
        Ok(home)
    }

    /// What peers are told about where this folder is now.
    pub fn arrival(&self) -> Arrival {
        self.arrival
    }

    fn save(&self, store: &Store) -> Result<(), Error> {
        store.set_local(STORED_AS, &postcard::to_stdvec(self).expect("strings serialize"))
    }

    /// Whether this folder is where it last served, and the other process of its name, at `rival`, is not.
    /// A copy that was given the original's very configuration finds the original at its own address.
    fn may_be_original(&self, config: &Config, rival: &str) -> bool {
        let here = Home::here(config, self.arrival);
        (&self.address, &self.machine) == (&here.address, &here.machine) && self.address != rival
    }

    /// Fails if there is evidence that this folder is not the one and only that the node last wrote.
    fn check_vouch(&self, config: &Config, is_copy: bool) -> Result<(), String> {
        let here = Home::here(config, self.arrival);
        let evidence = if self.address != here.address {
            format!("this data folder last served at {}, where its original may start again", self.address)
        } else if self.machine != here.machine {
            "this data folder last served on another machine, where its original may start again".into()
        } else if self.is_old {
            "the freshness counter or the peers prove that this node has gone on without this disk".into()
        } else if is_copy {
            "this data folder is a copy, whose original may have gone on".into()
        } else {
            return Ok(());
        };
        Err(format!(
            "{evidence}. Vouching could lose acknowledged writes, so nothing was changed. The node recovers \
             by itself once enough of the other regions answer"
        ))
    }
}

/// Keeps a running node's [`Home`] up to date, and goes by it when the node's identity is in doubt.
pub(super) struct HomeKeeper {
    node: Arc<Parts>,
    home: Mutex<Home>,
    /// What the home becomes once the node has recovered.
    here: Home,
    /// What [`HomeKeeper::note_if_doubled`] last found.
    was_doubled: AtomicBool,
}

impl HomeKeeper {
    pub fn new(node: Arc<Parts>, home: Home) -> HomeKeeper {
        let here = Home::here(&node.config, home.arrival);
        HomeKeeper { node, home: home.into(), here, was_doubled: false.into() }
    }

    /// See [`Home::may_be_original`].
    pub fn may_be_original(&self, rival: &str) -> bool {
        self.home.lock().may_be_original(&self.node.config, rival)
    }

    /// See [`Home::arrival`].
    pub fn arrival(&self) -> Arrival {
        self.home.lock().arrival
    }

    /// See [`Membership::vouch`](super::Membership::vouch).
    pub async fn vouch(&self) -> Result<usize, String> {
        self.note_if_doubled().await;
        let is_copy = !self.node.peers.has_served() && self.recovers_on_old_data().await;
        self.home.lock().check_vouch(&self.node.config, is_copy)?;
        tracing::warn!("an operator vouches that this disk holds every vote that it ever sent");
        Ok(self.node.workers.on_all(|driver| driver.act(|host, now| host.vouch(now))).await.into_iter().sum())
    }

    /// Whether the counter or a peer has shown, in any shard, that the node has gone on without this disk.
    pub async fn is_old(&self) -> bool {
        self.note_if_doubled().await;
        self.home.lock().is_old
    }

    /// Marks the folder as old if the peers show that the node has served from another disk since.
    async fn note_if_doubled(&self) {
        let Parts { workers, provenance, store, .. } = &*self.node;
        let is_doubled =
            workers.on_all(|driver| driver.look(|host, _| host.has_been_doubled())).await.contains(&true);
        if !self.was_doubled.swap(is_doubled, Relaxed)
            && is_doubled
            && let Err(error) = tokio::task::block_in_place(|| provenance.doubt(store))
        {
            tracing::warn!(%error, "cannot record that another data folder has served in this node's name");
        }
        if is_doubled {
            let mut home = self.home.lock();
            if !std::mem::replace(&mut home.is_old, true)
                && let Err(error) = tokio::task::block_in_place(|| home.save(&self.node.store))
            {
                tracing::warn!(%error, "cannot record that this data folder is out of date");
            }
        }
    }

    /// Whether the node is ready, and no replica still recovers on what this folder had. Readiness alone leaves out
    /// the replicas that are to move away.
    async fn has_recovered(&self, readiness: &Readiness) -> bool {
        readiness.check().await.is_ok() && !self.recovers_on_old_data().await
    }

    async fn recovers_on_old_data(&self) -> bool {
        let is_recovering = |driver: &Driver| {
            driver.look(|host, _| host.has_replica(ReplicaStatus::Recovering { blank: false }))
        };
        self.node.workers.on_all(is_recovering).await.contains(&true)
    }

    /// All partitions share one disk, so one replica's proof of a rollback holds for the others. It reaches them within the
    /// second for which a recovery waits if a peer is not in good standing (bug 1760).
    pub async fn share_proof_of_rollback(self: Arc<Self>) {
        if let Err(error) = self.share_new_proofs().await {
            self.node.workers.failure().report(error);
        }
    }

    /// A proof lasts while its shard waits for a salvage, but says nothing of the replicas that have recovered meanwhile. So
    /// each is shared only once, even across reboots (bug 1762).
    async fn share_new_proofs(&self) -> Result<(), Error> {
        let Parts { workers, store, .. } = &*self.node;
        let mut shared: Vec<(Shard, Cursor)> = store.local_value(SHARED_PROOFS)?.unwrap_or_default();
        while self.recovers_on_old_data().await {
            let ends = workers.on_all(|driver| driver.look(|host, _| host.stream_ends())).await.concat();
            if ends.iter().any(|(end, is_proof)| *is_proof && !shared.contains(end)) {
                workers.on_all(|driver| driver.act(|host, now| host.count_as_rolled_back(now))).await;
                workers.advance_counter().await?;
                shared = ends.into_iter().map(|(end, _)| end).collect();
                let (store, bytes) =
                    (store.clone(), postcard::to_stdvec(&shared).expect("numbers serialize"));
                disk::on_storing_thread(move || store.set_local(SHARED_PROOFS, &bytes)).await?;
            }
            tokio::time::sleep(LOOK_EVERY / 4).await;
        }
        Ok(())
    }

    /// Until this node has recovered, watches the address at which its folder last served. If the node is still
    /// running there, this process is a copy. Then it keeps the present place as its home.
    pub async fn keep(self: Arc<Self>, readiness: Arc<Readiness>) {
        let Some(me) = self.node.directory.member(self.node.id) else { return };
        let before = self.home.lock().clone();
        let original_answers = async {
            loop {
                if let Err(why) =
                    self.node.transport.check_sole(&me, &before.address, self.node.transport.process()).await
                {
                    return why;
                }
                tokio::time::sleep(PROBE_EVERY).await;
            }
        };
        let has_recovered = || self.has_recovered(&readiness);
        if let Some(why) = unless_recovered(original_answers, has_recovered, || self.look_at_replicas()).await
        {
            return self.node.peers.expel(why);
        }
        loop {
            self.settle(&readiness).await;
            self.look_at_replicas().await;
        }
    }

    /// Keeps the present place as the folder's home, if the node has recovered there.
    pub async fn settle(&self, readiness: &Readiness) {
        if self.here != *self.home.lock() && self.has_recovered(readiness).await {
            let (here, store) = (self.here.clone(), self.node.store.clone());
            let save = move || {
                quorate_turn::chores::note("saving where this folder is", here.save(&store).map(|()| here))
            };
            if let Ok(Some(here)) = tokio::task::spawn_blocking(save).await {
                *self.home.lock() = here;
            }
        }
    }

    /// Passes on what the replicas know of this node's identity and of its peers', and waits for the next look.
    async fn look_at_replicas(&self) {
        let look = |driver: &Driver| {
            driver.look(|host, _| (host.has_replica(ReplicaStatus::Good), host.serving_peers()))
        };
        let (are_good, serving): (Vec<_>, Vec<_>) = self.node.workers.on_all(look).await.into_iter().unzip();
        self.node.peers.note_standing(are_good.contains(&true), &serving.into_iter().flatten().collect());
        self.note_if_doubled().await;
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

impl Membership {
    /// Records that a copied or an empty folder has served, once it has a replica in good standing or can read the map.
    pub(super) async fn await_first_service(self: Arc<Self>) {
        let Parts { workers, peers, store, config, .. } = &*self.node;
        if peers.has_served() {
            return;
        }
        let has_a_replica = async {
            let is_good = |driver: &Driver| driver.look(|host, _| host.has_replica(ReplicaStatus::Good));
            while !workers.on_all(is_good).await.contains(&true) {
                tokio::time::sleep(LOOK_EVERY / 10).await;
            }
        };
        let reads_the_map = async {
            while self.current_map(Instant::now() + 5 * PROBE_EVERY).await.is_err() {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! { biased; () = has_a_replica => {}, () = reads_the_map => {} }
        peers.set_has_served(true);
        let (store, config) = (store.clone(), config.clone());
        if let Err(error) = disk::on_storing_thread(move || Origin::settle(&store, &config, true)).await {
            workers.failure().report(error);
        }
    }
}

/// Returns what `rival` finds, unless the node has recovered by then. Between two looks it waits for `pause`.
async fn unless_recovered<T, Look: Future<Output = bool>, Pause: Future<Output = ()>>(
    rival: impl Future<Output = T>,
    has_recovered: impl Fn() -> Look,
    pause: impl Fn() -> Pause,
) -> Option<T> {
    let recovered = async {
        while !has_recovered().await {
            pause().await;
        }
    };
    let found = tokio::select! {
        found = rival => found,
        () = recovered => return None,
    };
    // A node that has recovered since the last look may have served.
    (!has_recovered().await).then_some(found)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::{pending, ready};

    use super::*;

    /// Bug 499. The old address answers during the pause after the first look.
    #[tokio::test]
    async fn a_moved_node_gives_way_only_if_it_has_not_recovered_since_its_last_look() {
        for recovers in [false, true] {
            let (has_recovered, is_pausing) = (Cell::new(false), tokio::sync::Notify::new());
            let pause = || {
                has_recovered.set(recovers);
                is_pausing.notify_one();
                pending()
            };
            let found = unless_recovered(is_pausing.notified(), || ready(has_recovered.get()), pause).await;
            assert_eq!(found.is_some(), !recovers);
        }
    }
}
