//! Finding members that have moved, and remembering where they are.
//!
//! A node that has moved calls its peers, which thereby learn its address. That fails when both ends have
//! moved. So while any member does not answer, a node calls the seeds and founders in its configuration
//! and a few other members, and tries the addresses that they know. An address from any of these
//! sources is only a hint: the handshake decides who is there (see [`quorate_transport::peers`]).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use quorate_cluster::Member;
use quorate_protocol::RegionId;
use quorate_storage::{Error, Store};
use quorate_transport::peers::{Addresses, Arrivals};
use quorate_turn::chores;
use rand::seq::IteratorRandom;
use tokio::task::spawn_blocking;

use super::Membership;

const STORED_AS: &str = "addresses";
const MOVES_STORED_AS: &str = "moves";
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A search that finds nothing is repeated after twice the last pause, up to this.
const MAX_PAUSE: Duration = Duration::from_secs(4);
/// How many configured addresses one search calls, and how many other members.
const CONTACTS_ASKED: usize = 10;
const MEMBERS_ASKED: usize = 2;

/// What [`save_addresses`] last stored.
pub fn load_addresses(store: &Store) -> Result<(Addresses, Arrivals), Error> {
    Ok(store.local_value(STORED_AS)?.unwrap_or_default())
}

/// Stores the addresses, so that after a restart the node does not go back to earlier ones.
pub fn save_addresses(store: &Store, known: &(Addresses, Arrivals)) -> Result<(), Error> {
    store.set_local(STORED_AS, &postcard::to_stdvec(known).expect("addresses serialize"))
}

/// The [moves](quorate_transport::peers::Peers::seen_moves) that this node had seen when it last ran.
pub fn load_moves(store: &Store) -> Result<Arrivals, Error> {
    Ok(store.local_value(MOVES_STORED_AS)?.unwrap_or_default())
}

fn save_moves(store: &Store, moves: &Arrivals) -> Result<(), Error> {
    store.set_local(MOVES_STORED_AS, &postcard::to_stdvec(moves).expect("arrivals serialize"))
}

impl Membership {
    /// When the certificates expire by which this node reaches its peers, each with the file that it was loaded from.
    pub fn expiries(&self) -> impl Iterator<Item = (std::time::SystemTime, &std::path::Path)> {
        self.node.transport.expiries()
    }

    /// The peer address of a member, as this node knows it.
    pub(super) fn address_of(&self, member: &Member) -> String {
        let own = (member.id == self.node.id).then(|| self.node.config.own_addresses().into_iter().next());
        own.flatten().unwrap_or_else(|| self.node.peers.address(member))
    }

    /// This node's map, and the addresses that it knows, for a node that is looking for the others.
    pub(super) fn whereabouts(&self) -> (Bytes, Addresses) {
        let mut addresses = self.node.peers.addresses();
        addresses.extend(self.node.config.own_addresses().into_iter().next().map(|own| (self.node.id, own)));
        (self.map().encode(), addresses)
    }

    /// Searches for the members that do not answer, and saves what is learnt.
    pub(super) async fn keep_addresses(self: Arc<Self>) {
        let searching = async {
            let mut pause = LOOK_EVERY;
            loop {
                tokio::time::sleep(pause).await;
                let before = self.node.peers.addresses();
                let is_in_vain = self.search().await && self.node.peers.addresses() == before;
                pause = if is_in_vain { MAX_PAUSE.min(2 * pause) } else { LOOK_EVERY };
            }
        };
        let saving = async {
            let (mut saved, mut saved_moves) = Default::default();
            loop {
                // A node that forgot in a crash where its peers were could not tell them from a fork.
                _ = tokio::time::timeout(LOOK_EVERY, self.node.peers.await_meeting()).await;
                let (store, known) =
                    (self.node.store.clone(), (self.node.peers.addresses(), self.node.peers.arrivals()));
                if known != saved {
                    let save = move || save_addresses(&store, &known).map(|()| known);
                    if let Ok(Some(known)) =
                        spawn_blocking(|| chores::note("saving the peers' addresses", save())).await
                    {
                        saved = known;
                    }
                }
                let (store, moves) = (self.node.store.clone(), self.node.peers.seen_moves());
                if moves != saved_moves {
                    let save = move || save_moves(&store, &moves).map(|()| moves);
                    if let Ok(Some(moves)) =
                        spawn_blocking(|| chores::note("saving the peers' moves", save())).await
                    {
                        saved_moves = moves;
                    }
                }
            }
        };
        tokio::join!(searching, saving);
    }

    /// Fetches the maps of callers that this node does not know. It does so only while it is not ready, since its peers
    /// otherwise bring it the news. Every node that it knows may be gone, or have lost its disk.
    pub(super) async fn ask_unknown_callers(self: Arc<Self>) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let callers = self.node.peers.take_unknown_callers();
            if !callers.is_empty() && self.readiness.check().await.is_err() {
                join_all(callers.iter().map(|(address, &region)| self.locate(address, Some(region)))).await;
            }
        }
    }

    /// Returns whether there was anybody to search for.
    async fn search(&self) -> bool {
        let (map, missing) = (self.map(), self.node.peers.missing());
        if missing.is_empty() {
            return false;
        }
        let is_missing = |member: &Member| missing.iter().any(|(lost, _)| lost.id == member.id);
        let present =
            map.members().filter(|it| it.id != self.node.id && !map.is_retired(it.id) && !is_missing(it));
        let present = present.choose_multiple(&mut rand::rng(), MEMBERS_ASKED);
        let config = self.node.config.with_present_contacts().await;
        self.node.peers.set_contacts(config.contacts().into_iter().map(|(address, _)| address).collect());
        let mut sources = config.contacts().into_iter().choose_multiple(&mut rand::rng(), CONTACTS_ASKED);
        sources.extend(
            present.into_iter().map(|member| (self.node.peers.address(member), Some(member.id.region))),
        );

        // Each source is followed up by itself, so that one that is silent delays no other.
        let hints = parking_lot::Mutex::new(BTreeSet::new());
        let follow_up = async |known: Addresses| {
            let mut fresh = Vec::new();
            for (member, advertised) in &missing {
                let addresses = advertised.iter().chain(known.get(&member.id));
                let others = addresses.filter(|&address| *address != self.node.peers.address(member));
                let untried = others.filter(|&address| hints.lock().insert(address.clone()));
                fresh.extend(untried.map(|address| (address.clone(), member.id.region)));
            }
            join_all(fresh.iter().map(|(address, region)| self.locate(address, Some(*region)))).await;
        };
        let asked = sources.iter().map(async |(address, region)| {
            follow_up(self.locate(address, *region).await.unwrap_or_default()).await;
        });
        join_all(asked).await;
        self.node.peers.forget_missing();
        true
    }

    /// Introduces this node to whichever member has the address, and adopts its map if that is newer. Returns the
    /// addresses that it knows.
    async fn locate(&self, address: &str, region: Option<RegionId>) -> Option<Addresses> {
        let dialed = self.node.transport.locate(address, region).await.ok()?;
        let (map, addresses): (Bytes, Addresses) = dialed.answer().await.ok()?;
        self.offer_map(&map).await;
        Some(addresses)
    }
}
