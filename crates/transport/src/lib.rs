//! Connections between nodes.
//!
//! A node has one peer port. Every connection begins with a [`handshake`], which proves who is calling (`tls`), decides
//! whether to talk with that process ([`peers`]), and says what the connection is for. After that it carries
//! checksummed [`frame`]s: the protocol's messages if it belongs to a link's [`session`], or else calls ([`rpc`]).
//!
//! Handshakes never run on a worker. A finished connection moves to whichever runtime uses it next (`socket`).

#![warn(missing_docs)]

mod attempts;
pub mod bulk;
mod cert;
mod company;
mod congestion;
pub mod frame;
pub mod handshake;
pub mod identity;
mod listen;
mod options;
pub mod parcels;
pub mod peers;
mod pem;
mod readings;
pub mod redundancy;
mod resolver;
pub mod rpc;
pub mod session;
mod short_chains;
mod socket;
mod text;
mod tls;
mod tripwire;
mod uptime;

pub use attempts::Attempts;
pub use cert::{
    check_certificate_request, create_authority, earliest_expiry, issue_certificate,
    issue_certificate_for_clients,
};
pub use listen::{listen, outwait};
pub use options::{Congestion, Copies, Options, Shape, TlsFiles, check_address, check_name};
pub use pem::{parse_certificates, parse_private_key};
pub use readings::{Reading, Readings};
pub use resolver::connect_to;
pub use socket::{
    Backlog, Parting, connect, has_unacknowledged, read_age, read_backlog, read_parting, read_path,
    read_silence,
};
pub use text::{clean_token, read_text, replace_text};
pub use tls::{check_certificate, client_trusting};
pub use uptime::{
    boot_clock, clock_name, deadline_by_boot_clock, is_witness, make_up_for, micros_since_1970,
    stamp_by_boot_clock, uptime,
};
