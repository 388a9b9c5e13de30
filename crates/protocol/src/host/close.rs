//! Closing a time in a whole shard, for whatever cuts its groups at one version. See `replica/floors.rs`.

use super::Host;
use crate::{Instant, Shard};

impl Host {
    /// Does what is due to close `time`, and returns whether it is closed, or `None` if it cannot be at this replica.
    /// The caller has waited since `began`, and asks again until it is.
    ///
    /// Once it is, this replica has heard of every slot that can give a version of at most `time`, other than by an intent.
    /// It is no barrier, since it says nothing of later versions. No time may be closed below version 13.
    pub fn close(&mut self, now: Instant, shard: Shard, time: u64, began: Instant) -> Option<bool> {
        self.begin(now);
        self.can_pass(shard).then_some(())?;
        let is_closed = self.replicas.get_mut(shard)?.close(&mut self.env, time, began);
        self.finish();
        Some(is_closed)
    }

    /// The highest time that [`Host::close`] has found closed, since the replica came into good standing.
    pub fn closed_until(&self, shard: Shard) -> u64 {
        self.replicas.get(shard).map_or(0, |replica| replica.closed_until())
    }

    /// The entries that this replica proposes give only higher versions than this. It never falls.
    pub fn floor(&self, shard: Shard) -> u64 {
        self.replicas.get(shard).map_or(0, |replica| replica.floor(self.env.me.region))
    }
}
