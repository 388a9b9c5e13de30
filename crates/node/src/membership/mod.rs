//! This node's part in the cluster: who the members are, and which shards each holds.
//!
//! The map is one entity in a system group of the store itself, so it needs no master, and changes to it are
//! transactions (`system`). Every node keeps a copy (`directory`), which `gossip` keeps fresh, and no request waits for
//! a newer one. The `mover` makes this node's replicas match the map. [`quorate_cluster`] has the rules.

mod addresses;
mod bootstrap;
mod breaks;
mod census;
mod commands;
mod conditions;
mod create;
mod declared;
mod directory;
mod due;
mod epochs;
mod expiry;
mod gossip;
mod home;
mod join;
mod kept_stores;
mod leftovers;
mod mover;
mod newcomer;
mod offsets;
mod origin;
mod outdated;
mod presumption;
mod provenance;
mod readiness;
mod refill;
mod room;
mod salvage;
mod standby;
mod system;
mod upgrade;
mod volume;

use std::sync::Arc;
use std::time::Instant;

pub use addresses::{load_addresses, load_moves, save_addresses};
pub use bootstrap::{create_alone, draw_ticket, forget_earlier_cluster, found_replicas, shards_to_found};
pub use create::{Created, create_cluster};
pub use directory::{load_map, save_map};
pub use epochs::load_salvage_order;
pub use expiry::{ExpiryChange, ExpiryStatus};
pub use home::Home;
pub use newcomer::await_membership;
pub use origin::Origin;
pub use outdated::outwait_old_cluster;
pub use presumption::Presumption;
pub use provenance::Provenance;
use quorate_cluster::{ClusterMap, CreationAnswer, Directory};
use quorate_entity::{Catalog, ProjectIndex};
use quorate_protocol::{GroupId, NodeId, Quorum, Shard};
use quorate_storage::Store;
use quorate_transport::handshake::{Accepted, Purpose, Transport};
use quorate_transport::identity::Refusal;
use quorate_transport::peers::Peers;
use quorate_transport::rpc::{Client, Responder};
use quorate_worker::{AttemptError, PerWorker, Workers};
use serde::de::DeserializeOwned;
pub use standby::{await_vacancy, heed_departure, prepare_move};
pub use upgrade::{Upgrade, UpgradeStep, Versions};

use self::directory::MapCopy;
use self::home::HomeKeeper;
use self::readiness::Readiness;
use crate::clock::Clock;
use crate::peer_rpc::{ControlRequest, failure, success};
use crate::reachability::Reachability;
use crate::{Config, Error, Refused, Router, Standby};

/// Marks a store whose node has been told of its retirement. A retired node is given no newer map.
pub const RETIRED: &str = "retired";

/// The other parts of the node that membership uses.
pub struct Parts {
    pub id: NodeId,
    pub config: Arc<Config>,
    pub store: Arc<Store>,
    pub clock: Arc<Clock>,
    pub workers: Workers,
    pub routers: PerWorker<Router>,
    pub directory: Arc<Directory>,
    pub reachability: Arc<Reachability>,
    pub presumption: Presumption,
    pub provenance: Provenance,
    pub transport: Arc<Transport>,
    pub peers: Arc<Peers>,
}

impl Parts {
    fn map(&self) -> Arc<ClusterMap> {
        self.directory.map()
    }
}

/// This node's part in the cluster. All of its work runs on the control plane's thread.
///
/// What changes is in three parts, each of which keeps its state to itself. The other files of this folder are
/// procedures that use those parts, and keep nothing between calls.
pub struct Membership {
    node: Arc<Parts>,
    client: Arc<Client>,
    copy: Arc<MapCopy>,
    /// This node's changes of the map wait for each other, instead of aborting each other.
    changing: tokio::sync::Mutex<()>,
    declared: tokio::sync::Mutex<Option<declared::Declared>>,
    readiness: Arc<Readiness>,
    home: Arc<HomeKeeper>,
    pub(crate) partings: crate::backup::Partings,
}

impl Parts {
    fn quorum(&self) -> Quorum {
        self.config.cluster.quorum()
    }
}

impl Membership {
    /// Starts its tasks.
    pub(crate) fn start(node: Parts, home: Home) -> Arc<Membership> {
        let (id, node) = (node.id, Arc::new(node));
        let client = Client::new(id, Purpose::Control, node.transport.clone(), node.directory.clone());
        let (copy, changing) = (Arc::new(MapCopy::new(node.clone())), Default::default());
        let readiness = Arc::new(Readiness::new(node.clone()));
        let home = Arc::new(HomeKeeper::new(node.clone(), home));
        tokio::spawn(home.clone().keep(readiness.clone()));
        tokio::spawn(home.clone().share_proof_of_rollback());

        let membership = Arc::new(Membership {
            node,
            client,
            copy,
            changing,
            declared: None.into(),
            readiness,
            home,
            partings: Default::default(),
        });
        tokio::spawn(membership.clone().keep_replicas());
        tokio::spawn(membership.clone().keep_noting_salvages());
        tokio::spawn(membership.clone().keep_versions_rising());
        tokio::spawn(membership.clone().keep_doing_what_is_due());
        tokio::spawn(membership.clone().keep_confirming_quiet_groups());
        tokio::spawn(membership.clone().await_first_service());
        tokio::spawn(membership.clone().settle_presumption());
        tokio::spawn(membership.clone().gossip());
        tokio::spawn(membership.clone().report_room());
        tokio::spawn(membership.clone().refill_with_the_region());
        tokio::spawn(membership.clone().seek_readings());
        tokio::spawn(membership.clone().delete_kept_stores_when_recovered());
        tokio::spawn(membership.clone().keep_addresses());
        tokio::spawn(membership.clone().ask_unknown_callers());
        membership
    }

    /// `Ok` when all this node's replicas are in good standing and a majority is in reach; otherwise why not.
    /// Callers wait for each other, so a task that can be held up for long must not call it.
    pub async fn readiness(&self) -> Result<(), String> {
        const MAX_WAIT_FOR_DISK: std::time::Duration = std::time::Duration::from_secs(1);
        self.readiness.check().await?;
        // A node that has said that it is ready must not take itself for a copy after a crash (bug 6601).
        _ = tokio::time::timeout(MAX_WAIT_FOR_DISK, self.home.settle(&self.readiness)).await;
        Ok(())
    }

    /// Whether this node has said that it is about to stop.
    pub fn has_given_notice(&self) -> bool {
        self.readiness.has_given_notice.load(std::sync::atomic::Ordering::Relaxed)
    }

    pub(crate) fn give_notice(&self) {
        self.readiness.has_given_notice.store(true, std::sync::atomic::Ordering::Relaxed);
    }

    /// Takes an operator's word that this node's disk is intact. Returns how many replicas that concerned, or the
    /// evidence that the operator is mistaken.
    pub async fn vouch(&self) -> Result<usize, String> {
        self.home.vouch().await
    }

    /// The declared indexes, by a current read.
    pub async fn catalog(&self, deadline: Instant) -> Result<Catalog, Error> {
        Ok(self.current_map(deadline).await?.catalog)
    }

    /// Whether no majority is in reach.
    pub(crate) fn is_cut_off(&self) -> bool {
        self.node.reachability.is_cut_off()
    }

    /// Changes the cluster's declared indexes, and those of one project. Every node's store follows within seconds. `change` may be
    /// called more than once.
    pub async fn change_indexes(
        &self,
        project: &str,
        change: impl Fn(&mut Catalog, &mut std::collections::BTreeSet<ProjectIndex>),
        deadline: Instant,
    ) -> Result<(), Error> {
        let change_map = |map: &mut ClusterMap| {
            let mut all = map.project_indexes();
            let own = all.entry(project.into()).or_default();
            let before = (map.catalog.indexes.clone(), own.clone());
            change(&mut map.catalog, own);
            let has_grown = !map.catalog.indexes.is_subset(&before.0) || !own.is_subset(&before.1);
            map.set_project_indexes(all);
            if has_grown { map.check_catalog() } else { Ok(()) }
        };
        self.change_map(deadline, change_map).await
    }

    /// What this node knows of its disk's past.
    pub fn provenance(&self) -> &Provenance {
        &self.node.provenance
    }

    pub(crate) fn clock_and_peers(&self) -> (&Clock, &Peers) {
        (&self.node.clock, &self.node.peers)
    }

    pub(crate) fn map(&self) -> Arc<ClusterMap> {
        self.node.map()
    }

    pub(crate) fn name_of(&self, node: NodeId) -> String {
        self.node.directory.name(node)
    }

    fn shard_of(&self, group: GroupId) -> Shard {
        group.shard(self.node.config.cluster.shards)
    }

    /// Asks another node's control plane. It ends when the peer answers or goes silent, or at the deadline.
    pub(crate) async fn ask<A: DeserializeOwned>(
        &self,
        peer: NodeId,
        request: ControlRequest,
        deadline: Instant,
    ) -> Result<A, AttemptError> {
        self.node.directory.member(peer).ok_or(AttemptError::Unreachable { sent: false })?;
        request.ask(&self.client, peer, deadline).await
    }

    /// Answers another node's control plane.
    pub(crate) async fn answer(&self, request: ControlRequest, responder: Responder) {
        let deadline = responder.deadline;
        match request {
            ControlRequest::News => responder.send(success(self.news())),
            ControlRequest::Holdings => responder.send(success(self.holdings().await)),
            ControlRequest::Upgrade(step) => responder.send(success(self.take_upgrade_step(step).await)),
            ControlRequest::UpgradeConditions { from, to } => {
                responder.send(success(Some(self.conditions(from, to).await)))
            }
            ControlRequest::Map => responder.send(success(self.map().encode())),
            ControlRequest::Manage(command) => responder.send(success(self.manage(command, deadline).await)),
            ControlRequest::AdoptMap(map) => {
                self.offer_map(&map).await;
                responder.send(success(()));
            }
            ControlRequest::Salvage { shards } => {
                self.accept_loss(&shards).await;
                responder.send(success(()));
            }
            ControlRequest::Call(..) => responder.send(failure(AttemptError::Elsewhere)),
        }
    }

    /// Answers a connection whose purpose is a question in itself.
    pub(crate) async fn accept(self: Arc<Self>, Accepted { mut connection, from, purpose }: Accepted) {
        match purpose {
            Purpose::Locate if from.membership.is_some() => _ = connection.send(&self.whereabouts()).await,
            Purpose::Create(..) => _ = connection.send(&CreationAnswer::Member).await,
            Purpose::Join { region } => self.welcome(connection, from, region).await,
            Purpose::Return => self.describe_vacancy(connection, from).await,
            _ => {}
        }
    }

    /// Returns when the cluster has refused this process, as a retired node or as a copy of a running
    /// one. The caller must then stop serving. A retirement is remembered, and refuses later starts too.
    pub async fn refused(&self) -> Refused {
        let refusal = self.node.peers.expelled().await;
        if matches!(refusal, Refusal::Retired { .. })
            && let Err(error) = tokio::task::block_in_place(|| self.node.store.set_local(RETIRED, b"yes"))
        {
            tracing::warn!(%error, "cannot record this node's retirement on its disk");
        }
        if matches!(refusal, Refusal::Duplicate { is_serving: true, .. })
            && let Err(error) = tokio::task::block_in_place(|| standby::note_departure(&self.node.store))
        {
            tracing::warn!(%error, "cannot record that this node has gone on with another data folder");
        }
        let standby = match &refusal {
            Refusal::Duplicate { address, .. } if self.home.may_be_original(address) => Some(Standby::AtHome),
            Refusal::Duplicate { .. } => Some(Standby::Newcomer),
            _ => None,
        };
        Refused { why: refusal.to_string(), standby }
    }
}
