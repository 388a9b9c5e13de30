//! One node: its configuration, its start, the routing of requests, and its part in the cluster's membership.
//!
//! Clients' requests never leave the workers of [`quorate_worker`]. Each worker has a [`Router`], which finds a replica
//! that can answer: this node's own, that of another node of the region, or the nearest other region's.
//!
//! Everything else is the *control plane*, which has a thread and connections of its own, so that it never waits
//! behind clients. [`Membership`] keeps the shard map, gossips, and moves shards, and `clock` keeps the time that
//! transactions are stamped with. [`Node::start`] puts all the parts together.

#![warn(missing_docs)]

mod backup;
mod clock;
mod config;
mod dates;
mod disk;
mod error;
mod informed;
mod membership;
mod memory;
mod node;
mod notices;
mod peer_rpc;
mod reachability;
mod router;
mod stalled;
mod standalone;
mod start;

pub use quorate_cluster::{
    ClusterMap, Command, Damage, ID_COUNTER_GROUP, LostShard, MapVersion, Member, Place, Progress, Role,
    SYSTEM_GROUP, Share, USUAL_WEIGHT,
};
pub use quorate_protocol::Quorum;
pub use quorate_route::{Error, STOPPED, WRITE_LIFE};
pub use quorate_storage::unprivileged_owner;
pub use quorate_transport::{
    TlsFiles, check_certificate, check_certificate_request, clean_token, create_authority, earliest_expiry,
    issue_certificate, issue_certificate_for_clients, parse_certificates, parse_private_key, read_text,
};
pub use quorate_turn::memory::available_mib;

pub use backup::{BackupOrder, BackupStatus, Backups, IN_DOUBT, RunningBackup};
pub use config::{ClientSecurity, ClusterConfig, Config, ConfigError, Founder};
pub use disk::{has_any_store, outwait_disk, restore_store};
pub use error::{Refused, Standby, StartError, Waiting};
pub use membership::{
    Created, ExpiryChange, ExpiryStatus, Membership, Provenance, Upgrade, Versions, await_vacancy,
    create_cluster, prepare_move,
};
pub use node::Node;
pub use peer_rpc::Service;
pub use router::{Bookmark, Cut, FeedError, Gathered, PageSize, RECENT_MICROS, Router, Watch, WatchError};
pub use start::{check_folder, control_runtime};
