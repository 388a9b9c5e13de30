//! Sending each user to the one gateway that a gateway's `/map` assigns, as an application's load balancer could.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use anyhow::{Context, Result};
use serde::Deserialize;

use super::{Endpoint, pb};
use crate::share::Slice;

const UNKNOWN: u32 = u32::MAX;

/// Which users this process plays, and at which of its gateways.
pub struct UserMap {
    places: Vec<u32>,
    process: Slice,
    /// Each user's place, once it has been needed.
    of_users: Vec<AtomicU32>,
    root_of: Box<dyn Fn(u32) -> pb::Key + Send + Sync>,
}

impl UserMap {
    /// Asks a gateway for its map. The roots must name their project.
    pub async fn fetch(
        gateway: &Endpoint,
        process: Slice,
        users: u32,
        root_of: impl Fn(u32) -> pb::Key + Send + Sync + 'static,
    ) -> Result<UserMap> {
        #[derive(Deserialize)]
        struct Published {
            places: Vec<u32>,
        }

        let published = quorate_lab::get(gateway.address(), "/map").await;
        let published = published.context("--follow-map needs a gateway of version 14 that is ready")?;
        let Published { places } = serde_json::from_str(&published)?;
        let of_users = (0..users).map(|_| UNKNOWN.into()).collect();
        Ok(UserMap { places, process, of_users, root_of: Box::new(root_of) })
    }

    /// Where a user lies in this process's run of places, from 0 to 1. It is `None` for another process's user.
    pub fn position(&self, user: u32) -> Option<f64> {
        let (known, shards) = (self.of_users.get(user as usize)?, self.places.len());
        if known.load(Relaxed) == UNKNOWN {
            let group = quorate_entity::group_of(&(self.root_of)(user)).ok()?;
            known.store(self.places[usize::from(group.shard(shards as u16).0)], Relaxed);
        }
        let scaled = known.load(Relaxed) as usize * self.process.count as usize;
        (scaled / shards == self.process.index as usize).then(|| (scaled % shards) as f64 / shards as f64)
    }
}
