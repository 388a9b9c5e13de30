//! The limits that several parts of the port share.

use std::time::Duration;

pub const MAX_CONNECTIONS: u64 = 8192;

pub const MAX_HEADER_BYTES: usize = 16 << 10;

/// For saying which protocol it speaks.
pub const HANDSHAKE: Duration = Duration::from_secs(10);
