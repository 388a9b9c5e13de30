//! Which process this node takes for each member of the cluster, and where it dials that member.
//!
//! The map says who the members are. Their addresses are not part of that agreement: each node keeps
//! its own list, so the list can change while no majority is in reach. One rule keeps a copy of a
//! member out: a new process is taken for the member only if no other answers at the known address.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_protocol::{NodeId, Quorum, RegionId, RegionSet};
use tokio::sync::{Notify, watch};

use super::company::{Company, Whereabouts, latest_moves};
use super::identity::{Arrival, Identity, MemberInfo, Refusal};
use super::tripwire::Tripwire;
use quorate_cluster::Directory;
use quorate_cluster::{ClusterMap, Epochs, Member, Role};

/// A peer that still refuses this node says so again well within this time.
const REFUSAL_LASTS: Duration = Duration::from_secs(10);
/// How many unknown callers a node remembers at a time. One that is left out calls again.
const MAX_UNKNOWN_CALLERS: usize = 8;

/// Members' peer addresses, as one node knows them.
pub type Addresses = BTreeMap<NodeId, String>;

/// Where each member's folder was, as of the last time that this node dialed it, or else when it first heard of it.
pub type Arrivals = BTreeMap<NodeId, Arrival>;

/// This node's knowledge of the other members' processes and addresses.
pub struct Peers {
    pub(crate) directory: Arc<Directory>,
    peers: Mutex<BTreeMap<NodeId, Peer>>,
    /// The latest refusal from each peer that has not admitted this node since.
    refusals: Mutex<BTreeMap<NodeId, (Instant, Refusal)>>,
    /// The regions in which some node has answered a call of this process, or has failed to.
    tried: Mutex<RegionSet>,
    /// Whether this node has a replica in good standing, as of the last [`Peers::note_standing`].
    is_in_good_standing: AtomicBool,
    /// See [`Peers::has_served`].
    has_served: AtomicBool,
    /// See [`Peers::expect_an_epoch_after`].
    salvage_ordered_in: Mutex<Option<Epochs>>,
    /// The addresses in this node's own `seeds` and `founders`, as of its last search.
    contacts: Mutex<BTreeSet<String>>,
    /// See [`Peers::take_unknown_callers`].
    unknown_callers: Mutex<BTreeMap<String, RegionId>>,
    /// Woken when a handshake has shown where a member is.
    met: Notify,
    /// Set once, when this process must stop serving.
    expulsion: watch::Sender<Option<Refusal>>,
}

#[derive(Default)]
struct Peer {
    /// `None` stands for the address in the map, which is where the member was when it joined.
    address: Option<String>,
    process: Option<u64>,
    /// Where that process says that it is.
    running: Option<Arrival>,
    /// That process is in good standing in a shard that it shares with this node.
    is_serving: bool,
    /// See [`Arrivals`]. A caller cannot change it: only the end that dials can rule out a fork.
    arrived: Option<Arrival>,
    /// See [`Peers::seen_moves`].
    seen: Option<Arrival>,
    /// What that process said of its cluster in its last handshake.
    company: Company,
    /// The addresses that the process gave for itself.
    advertised: Vec<String>,
    /// The open connections to that process.
    connections: Vec<Weak<Tripwire>>,
    /// The last attempt to dial `address` failed.
    is_missing: bool,
    /// Held while the known address is probed, so that one probe serves all who wait.
    probing: Arc<tokio::sync::Mutex<()>>,
}

impl Peer {
    /// Where the member is running, if this node is connected to it.
    fn connected_at(&self) -> Option<Arrival> {
        self.running.filter(|_| self.connections.iter().any(|wire| wire.strong_count() > 0))
    }

    fn see(&mut self, arrival: Arrival) {
        if arrival.has_moved() && self.seen.is_none_or(|seen| seen.time < arrival.time) {
            self.seen = Some(arrival);
        }
    }

    fn disconnect(&mut self) {
        self.connections.drain(..).filter_map(|wire| wire.upgrade()).for_each(|wire| wire.trip());
    }
}

impl Peers {
    /// Begins with what this node had saved, or was given when it joined.
    pub fn new(directory: Arc<Directory>, (addresses, arrivals): (Addresses, Arrivals)) -> Arc<Peers> {
        let mut peers = BTreeMap::<NodeId, Peer>::new();
        addresses.into_iter().for_each(|(id, address)| peers.entry(id).or_default().address = Some(address));
        arrivals.into_iter().for_each(|(id, arrived)| peers.entry(id).or_default().arrived = Some(arrived));
        Arc::new(Peers {
            directory,
            peers: Mutex::new(peers),
            refusals: Mutex::default(),
            tried: Mutex::default(),
            is_in_good_standing: true.into(),
            has_served: true.into(),
            salvage_ordered_in: Mutex::default(),
            contacts: Mutex::default(),
            unknown_callers: Mutex::default(),
            met: Notify::new(),
            expulsion: watch::Sender::new(None),
        })
    }

    /// Where to dial the member.
    pub fn address(&self, member: &Member) -> String {
        let learnt = self.peers.lock().get(&member.id).and_then(|peer| peer.address.clone());
        learnt.unwrap_or_else(|| member.address.clone())
    }

    /// Every address that this node has learnt.
    pub fn addresses(&self) -> Addresses {
        self.peers.lock().iter().filter_map(|(&id, peer)| Some((id, peer.address.clone()?))).collect()
    }

    /// Every arrival that this node has learnt of.
    pub fn arrivals(&self) -> Arrivals {
        self.peers.lock().iter().filter_map(|(&id, peer)| Some((id, peer.arrived?))).collect()
    }

    /// Whether this node's data folder has been part of a working cluster since it was empty, or was found to be a copy.
    pub fn has_served(&self) -> bool {
        self.has_served.load(Relaxed)
    }

    /// Sets [`Peers::has_served`].
    pub fn set_has_served(&self, has_served: bool) {
        self.has_served.store(has_served, Relaxed);
    }

    /// Notes that a salvage of the map's shard was ordered while the map had these epochs.
    pub fn expect_an_epoch_after(&self, epochs: Epochs) {
        *self.salvage_ordered_in.lock() = Some(epochs);
    }

    /// Whether no epoch has begun since that order, so that a map which looks newer may be a lost disk's.
    pub fn expects_an_epoch(&self) -> bool {
        self.salvage_ordered_in.lock().as_ref() == Some(&self.directory.map().epochs)
    }

    /// Notes the address of a caller that says it is a member of this cluster, although this node's map lacks it.
    pub(super) fn note_unknown_caller(&self, caller: &Identity, region: RegionId) {
        let mut callers = self.unknown_callers.lock();
        if callers.len() < MAX_UNKNOWN_CALLERS {
            callers.extend(caller.addresses.first().map(|address| (address.clone(), region)));
        }
    }

    /// The addresses and regions of the callers that have been refused as unknown since the last call. They may have
    /// joined while this node was away, and be the only nodes in reach with a newer map.
    pub fn take_unknown_callers(&self) -> BTreeMap<String, RegionId> {
        std::mem::take(&mut self.unknown_callers.lock())
    }

    /// Takes note of where members are that this node has never dialed, so that it can tell their copies from them.
    pub fn fill_in_arrivals(&self, arrivals: impl IntoIterator<Item = (NodeId, Arrival)>) {
        let mut peers = self.peers.lock();
        for (id, arrival) in arrivals {
            peers.entry(id).or_default().arrived.get_or_insert(arrival);
        }
    }

    /// The latest move of each member that this node has admitted, or has heard of in the gossip of those that it has.
    ///
    /// A node dials only a few of the members, so [`Peers::arrivals`] falls behind. These moves bear out a caller that tells
    /// of them. A fork's moves are not among them, however many nodes are connected that know no more than each other.
    pub fn seen_moves(&self) -> Arrivals {
        self.peers.lock().iter().filter_map(|(&id, peer)| Some((id, peer.seen?))).collect()
    }

    /// The few of [`Peers::seen_moves`] that the gossip passes on.
    pub fn latest_moves(&self) -> Arrivals {
        latest_moves(&self.seen_moves())
    }

    /// Adds to [`Peers::seen_moves`].
    pub fn see_moves(&self, arrivals: impl IntoIterator<Item = (NodeId, Arrival)>) {
        let mut peers = self.peers.lock();
        arrivals.into_iter().for_each(|(id, arrival)| peers.entry(id).or_default().see(arrival));
    }

    /// Takes note of the addresses that this node's `seeds` and `founders` give now.
    pub fn set_contacts(&self, contacts: BTreeSet<String>) {
        *self.contacts.lock() = contacts;
    }

    /// Notes where a process is that this node has admitted. What is known already is replaced only if `is_mutual`.
    pub(super) fn note_arrival(&self, identity: &Identity, is_mutual: bool) {
        let (Some(member), mut peers) = (identity.membership, self.peers.lock()) else { return };
        let Some(peer) = peers.get_mut(&member.id).filter(|it| it.process == Some(identity.process)) else {
            return;
        };
        let before = (peer.arrived, peer.seen);
        peer.see(member.arrival);
        if is_mutual || peer.arrived.is_none() {
            peer.arrived = Some(member.arrival);
        }
        if (peer.arrived, peer.seen) != before {
            self.met.notify_one();
        }
    }

    /// Returns when a handshake has changed [`Peers::arrivals`] or [`Peers::seen_moves`] since the last call.
    pub async fn await_meeting(&self) {
        self.met.notified().await
    }

    /// What this node tells `listener` about the other members.
    pub(super) fn company(&self, listener: Option<NodeId>) -> Company {
        let latest = |peer: &Peer| {
            let arrived = peer.arrived?;
            Some(peer.running.filter(|it| it.is_move_from(arrived)).unwrap_or(arrived))
        };
        let known = self.peers.lock().iter().filter_map(|(&id, peer)| Some((id, latest(peer)?))).collect();
        Company::new(&self.directory.map(), self.has_served(), &known, listener)
    }

    /// Whether a process has another history than this node. `about_maps` is as in [`Company::shares_epochs`].
    pub(super) fn is_of_a_fork(
        &self,
        identity: &Identity,
        me: MemberInfo,
        reached_at: Option<&str>,
        about_maps: bool,
    ) -> bool {
        let (Some(peer), map) = (identity.membership, self.directory.map()) else { return false };
        let mut running: Arrivals =
            self.peers.lock().iter().filter_map(|(&id, it)| Some((id, it.connected_at()?))).collect();
        running.insert(me.id, me.arrival);
        let usual = map.member(peer.id).map(|member| self.address(member));
        let is_expected =
            reached_at.is_some_and(|it| usual.as_deref() == Some(it) || self.contacts.lock().contains(it));
        let whereabouts = Whereabouts { known: self.arrivals(), seen: self.seen_moves(), running };
        !identity.company.shares_epochs(&map.epochs, self.has_served(), about_maps)
            || identity.company.is_of_images(map.quorum(), peer, is_expected, &whereabouts)
    }

    pub(super) fn arrival(&self, id: NodeId) -> Option<Arrival> {
        self.peers.lock().get(&id)?.arrived
    }

    /// The members that did not answer at their known addresses, with the addresses that they gave.
    pub fn missing(&self) -> Vec<(Member, Vec<String>)> {
        let (map, peers) = (self.directory.map(), self.peers.lock());
        let missing = peers.iter().filter(|(id, peer)| peer.is_missing && !map.is_retired(**id));
        missing.filter_map(|(&id, peer)| Some((map.member(id)?.clone(), peer.advertised.clone()))).collect()
    }

    /// Notes that the member did not answer at its known address.
    pub(super) fn miss(&self, id: NodeId) {
        self.peers.lock().entry(id).or_default().is_missing = true;
        self.note_attempt(id);
    }

    fn note_attempt(&self, id: NodeId) {
        let mut tried = self.tried.lock();
        *tried = tried.with(id.region);
    }

    /// Whether some node of that region has admitted this process, has refused it, or could not be reached.
    pub fn has_tried(&self, region: RegionId) -> bool {
        self.tried.lock().contains(region)
    }

    /// Notes whether this node is in good standing in any shard, and which of its linked peers are.
    pub fn note_standing(&self, is_good: bool, serving: &BTreeSet<NodeId>) {
        self.is_in_good_standing.store(is_good, Relaxed);
        self.peers.lock().iter_mut().for_each(|(id, peer)| peer.is_serving = serving.contains(id));
    }

    pub(super) fn is_serving(&self, id: NodeId, process: u64) -> bool {
        self.peers.lock().get(&id).is_some_and(|peer| peer.process == Some(process) && peer.is_serving)
    }

    /// Ends a search. A member that is still being dialed in vain goes missing again at once.
    pub fn forget_missing(&self) {
        self.peers.lock().values_mut().for_each(|peer| peer.is_missing = false);
    }

    /// The member that has this name, if there is one. Certificates ignore case, so this does too.
    pub fn named(&self, name: &str) -> Result<Option<Member>, Refusal> {
        let map = self.directory.map();
        match map.members().find(|member| member.name.eq_ignore_ascii_case(name)) {
            Some(member) if member.role == Role::Retired => {
                Err(Refusal::Retired { name: member.name.clone(), map_version: map.full_version() })
            }
            member => Ok(member.cloned()),
        }
    }

    /// The member that a process claims to be, if the map agrees about its name and its number.
    pub(super) fn member(&self, peer: &Identity) -> Result<Member, Refusal> {
        let claimed = peer.membership.map(|membership| membership.id);
        let member = self.named(&peer.name)?.filter(|member| Some(member.id) == claimed);
        member.ok_or_else(|| Refusal::Unknown { name: peer.name.clone() })
    }

    pub(super) fn is_bound(&self, id: NodeId, process: u64) -> bool {
        self.peers.lock().get(&id).is_some_and(|peer| peer.process == Some(process))
    }

    pub(super) fn probing(&self, id: NodeId) -> Arc<tokio::sync::Mutex<()>> {
        self.peers.lock().entry(id).or_default().probing.clone()
    }

    /// Takes this process for the member from now on, and ends the connections to any other.
    /// `reached_at` is the address at which this node has just dialed it, if it has.
    pub(super) fn bind(&self, member: &Member, identity: &Identity, reached_at: Option<&str>) {
        let mut peers = self.peers.lock();
        let peer = peers.entry(member.id).or_default();
        let before = peer.address.clone().unwrap_or_else(|| member.address.clone());
        let mut after = None;
        if peer.process.replace(identity.process) != Some(identity.process) {
            peer.disconnect();
            peer.is_serving = false;
            peer.running = identity.membership.map(|it| it.arrival);
            peer.advertised = identity.addresses.clone();
            after = identity.addresses.first().map(String::as_str);
        } else if peer.is_missing {
            after = reached_at;
        }
        peer.is_missing &= reached_at.is_none();
        if let Some(address) = after.filter(|&address| address != before) {
            tracing::info!(peer = member.name, before, address, "a node has a new address");
            peer.address = Some(address.into());
        }
    }

    /// Keeps the means to end a new connection. Fails if the process has lost its place meanwhile.
    pub(super) fn track(&self, identity: &Identity, wire: &Arc<Tripwire>) -> Result<(), Refusal> {
        let mut peers = self.peers.lock();
        // The map is read under the lock, so either this sees a retirement or `enforce` sees the connection.
        let member = self.member(identity)?;
        let peer = peers.entry(member.id).or_default();
        if peer.process != Some(identity.process) {
            let address = peer.address.clone().unwrap_or(member.address);
            return Err(Refusal::Duplicate { name: member.name, address, is_serving: peer.is_serving });
        }
        peer.company = identity.company.clone();
        peer.connections.retain(|wire| wire.strong_count() > 0);
        peer.connections.push(Arc::downgrade(wire));
        Ok(())
    }

    /// Ends every connection to a node that this map retires, or that cannot follow into its epoch.
    pub fn enforce(&self, map: &ClusterMap) {
        for (&id, peer) in self.peers.lock().iter_mut() {
            if map.is_retired(id) || !peer.company.shares_epochs(&map.epochs, self.has_served(), true) {
                peer.disconnect();
            }
        }
    }

    /// Notes whether a peer has admitted this node. One peer with a newer map is enough for a retirement. That this process
    /// is a copy usually takes a majority of the regions, since a peer that was cut off from the original may have
    /// taken the copy for it. There are two exceptions.
    ///
    /// `has_moved_on` says that the peer knows this node from a later place. If it is in good standing there, this is
    /// its old machine, and others like it may be making a majority with it. And a process that is in good standing
    /// nowhere cannot recover once two regions refuse it, while it keeps the other process from two more.
    pub(super) fn note_verdict(&self, from: NodeId, verdict: Option<&Refusal>, has_moved_on: bool) {
        match verdict {
            None => drop(self.refusals.lock().remove(&from)),
            Some(refusal) if self.is_decisive(from, refusal, has_moved_on) => self.expel(refusal.clone()),
            Some(_) => {}
        }
        self.note_attempt(from);
    }

    /// How many regions the cluster has.
    pub fn quorum(&self) -> Quorum {
        self.directory.map().quorum()
    }

    /// Keeps this node's refusal of a fork for [`Peers::complaint`]. The true member's own verdict counts for more.
    pub(super) fn note_fork(&self, id: NodeId) {
        let mut refusals = self.refusals.lock();
        if refusals.get(&id).is_none_or(|(at, why)| *why == Refusal::Forked || at.elapsed() > REFUSAL_LASTS) {
            refusals.insert(id, (Instant::now(), Refusal::Forked));
        }
    }

    fn is_decisive(&self, from: NodeId, refusal: &Refusal, has_moved_on: bool) -> bool {
        let mut refusals = self.refusals.lock();
        refusals.retain(|_, (at, _)| at.elapsed() < REFUSAL_LASTS);
        refusals.insert(from, (Instant::now(), refusal.clone()));
        let alike = refusals.iter().filter(|(_, (_, why))| discriminant(why) == discriminant(refusal));
        let regions: BTreeSet<_> = alike.map(|(id, _)| id.region).collect();
        let enough = if self.is_in_good_standing.load(Relaxed) {
            self.quorum().majority()
        } else {
            self.quorum().spare()
        };
        match refusal {
            // An older map can retire a node that this one does not only if a salvage has given that order up.
            // So can a newer one, until the map has been written back, so that takes the word of a majority.
            Refusal::Retired { map_version, .. } => {
                let ours = self.directory.map().full_version();
                *map_version > ours
                    && ours.epochs.may_become(&map_version.epochs, true)
                    && (!self.expects_an_epoch() || regions.len() >= self.quorum().majority())
            }
            Refusal::Duplicate { is_serving, .. } => regions.len() >= enough || (*is_serving && has_moved_on),
            _ => false,
        }
    }

    /// A recent refusal from a peer, in words for an operator who asks why this node is not ready.
    pub fn complaint(&self) -> Option<String> {
        let refusals = self.refusals.lock();
        let (&peer, (_, why)) = refusals.iter().find(|(_, (at, _))| at.elapsed() < REFUSAL_LASTS)?;
        Some(format!("{} refuses this node: {why}", self.directory.name(peer)))
    }

    /// Decides that this process must stop serving.
    pub fn expel(&self, why: Refusal) {
        self.expulsion.send_if_modified(|expulsion| expulsion.is_none() && expulsion.replace(why).is_none());
    }

    /// Returns when this process must stop serving, with the reason.
    pub async fn expelled(&self) -> Refusal {
        let mut expulsion = self.expulsion.subscribe();
        let why = expulsion.wait_for(Option::is_some).await.ok().and_then(|why| why.clone());
        why.expect("the sender lives as long as `self`")
    }
}
