//! One node: it drives the protocol with real clocks, disks and sockets, and routes requests.
//!
//! A request is admitted (`admission`), sent to a node that holds its shard (`route`, `questions`),
//! and served there (`seat`), at a pace that it can keep (`pacer`), by the protocol (`driver`), which
//! talks to the other regions over links (`net`). `cluster` decides who holds what, and `crew` and
//! `sideline` which thread does the work. Expensive requests run in `pools`, which projects share fairly.

mod admission;
mod beat;
mod clock;
mod cluster;
mod config;
mod control;
mod crew;
mod debts;
mod disk;
mod driver;
mod evaluate;
mod fair_pool;
mod line;
mod net;
mod node;
mod notices;
mod pacer;
mod pins;
mod pool;
mod pools;
mod porters;
mod questions;
mod request;
mod retries;
mod route;
mod seat;
mod sideline;
mod spill;
mod start;
mod throttle;
mod turnstile;
mod uploads;
mod windows;

pub use admission::Permit;
pub use clock::now as uptime;
pub use cluster::{
    ClusterMap, Command, Created, Damage, LostShard, Member, Place, Progress, Role, SYSTEM_GROUP, Share,
    await_vacancy, create_cluster,
};
pub use config::{ClientSecurity, ClusterConfig, Config, ConfigError, Congestion, Copies, Founder, TlsFiles};
pub use control::on_control_thread;
pub use crew::Crew;
pub use disk::{outwait_full_disk, restore_store};
pub use net::cert::{create_authority, issue_certificate, issue_certificate_for_clients};
pub use net::tls::check_certificate;
pub use node::Node;
pub use request::{Consistency, Error, Fare, Pin, Pinning, Service};
pub use sideline::Sideline;
pub use start::{Refused, StartError, Waiting, listen};
pub use turnstile::{Backlog, Caller};
