//! How busy a group is. The busiest group of a transaction decides it, and takes no lock.

use quorate_protocol::{GroupId, Tenant};

use super::{Read, Reply, Request};
use crate::Rows;
use crate::head::Head;

/// A transaction counts for this long after its beginning, in microseconds.
const RECENT: u64 = 1_000_000;

/// The signs that other transactions use a group at present. They are only a hint, and no promise rests on them.
///
/// Each of its last three outcomes counts if it is recent, and so do its intent, its waiters and its open records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bustle(pub u32);

impl Bustle {
    /// That of a group with about three commits a second, some of which a lock would hold up.
    pub const BUSY: Bustle = Bustle(3);

    /// That of a group at this running time.
    pub fn of<R: Rows>(rows: &R, running_time: u64) -> Result<Bustle, R::Error> {
        let Some(head) = Head::load(rows)? else { return Ok(Bustle(0)) };
        let open = head.unfinished.map_or(0, |it| {
            let held_up = [it.intent.is_some(), it.waiting_write.is_some(), it.waiting_lock.is_some()];
            it.records.len() + held_up.into_iter().filter(|&it| it).count()
        });
        Ok(Bustle((head.dedup.latest_since(running_time.saturating_sub(RECENT)) + open) as u32))
    }
}

impl Read {
    /// The read of a group's [`Bustle`] at this running time. It needs version 14.
    pub fn bustle(tenant: Tenant, group: GroupId, running_time: u64) -> Read {
        Read::of_tenant(tenant, group, Request::Bustle(running_time)).1.lagging()
    }
}

impl Reply {
    /// The answer to [`Read::bustle`].
    pub fn bustle(&self) -> Bustle {
        Bustle(self.body[..].try_into().map_or(0, u32::from_le_bytes))
    }
}
