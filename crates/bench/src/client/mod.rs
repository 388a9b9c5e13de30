//! A Datastore client that costs a fraction of what the server does.
//!
//! It speaks ordinary gRPC, but straight on HTTP/2, from one thread, and it reads answers in place
//! instead of decoding them. The design peak then needs tens of client cores, not hundreds.

mod answer;
mod channel;
mod http2;
mod map;
pub mod request;
mod session;
mod wire;

use std::rc::Rc;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use quorate_lab::Region;

pub use answer::{Found, Row};
pub use channel::{Channel, Credentials, Endpoint};
pub use channel::{frame, tls_config};
pub use googleapis_tonic_google_datastore_v1::google::datastore::v1 as pb;
pub use http2::Method;
pub use map::UserMap;
pub use session::{Reading, Session};
pub use wire::{Listing, Path};

use crate::geography::Geography;
use crate::share::{Clock, Share, Slice, dice};

/// Where each region's clients connect.
#[derive(Clone, Default)]
pub struct Routes {
    /// Indexed by region.
    pub endpoints: [Vec<Arc<Endpoint>>; 5],
    pub geography: Geography,
    pub moves: Vec<Move>,
    /// With it, a process plays the users that it assigns, and each of those keeps to one endpoint.
    pub map: Option<Arc<UserMap>>,
}

/// For a while, one region's clients use the other regions' nodes.
#[derive(Clone, Debug)]
pub struct Move {
    pub region: Region,
    pub seconds: std::ops::Range<u32>,
}

impl FromStr for Move {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Move> {
        let (region, span) = text.split_once(':').context("expected REGION:FROM:UNTIL")?;
        let (from, until) = span.split_once(':').context("expected REGION:FROM:UNTIL")?;
        Ok(Move { region: parse_region(region)?, seconds: from.parse()?..until.parse()? })
    }
}

pub fn parse_region(name: &str) -> Result<Region> {
    let names = || Region::ALL.map(Region::name).join(", ");
    let found = Region::ALL.into_iter().find(|region| region.name() == name);
    found.with_context(|| format!("`{name}` is none of the regions ({})", names()))
}

/// One worker's connections.
pub struct Client {
    pub geography: Geography,
    channels: [Vec<Rc<Channel>>; 5],
    moves: Vec<Move>,
    map: Option<Arc<UserMap>>,
    share: Share,
    clock: Clock,
}

impl Client {
    pub fn new(routes: &Routes, share: Share, clock: Clock) -> Client {
        let open = |endpoints: &Vec<Arc<Endpoint>>| endpoints.iter().cloned().map(Channel::new).collect();
        Client {
            geography: routes.geography,
            channels: routes.endpoints.each_ref().map(open),
            moves: routes.moves.clone(),
            map: routes.map.clone(),
            share: if routes.map.is_some() {
                Share { process: Slice::WHOLE, thread: Slice::WHOLE }
            } else {
                share
            },
            clock,
        }
    }

    /// Which of this worker's endpoints takes a user's next operation, from 0 to 1. It is `None` if another process plays that user.
    pub fn position(&self, user: u32) -> Option<f64> {
        self.map.as_ref().map_or_else(|| Some(fastrand::f64()), |map| map.position(user))
    }

    /// Connects ahead of the first request, which would otherwise pay for the handshake. Some nodes
    /// may be down, but if all are, the addresses or the certificate are probably wrong.
    pub async fn warm(&self, region: Region) -> Result<()> {
        let channels = &self.channels[region.index()];
        let usual = self.share.place(0.0, channels.len())..=self.share.place(0.999, channels.len());
        join_all(channels.get(usual).unwrap_or_default().iter().map(Channel::connection)).await;
        let mut why = String::from("--endpoints names none");
        for channel in self.onwards(region, 0.0) {
            match channel.connection().await {
                Ok(_) => return Ok(()),
                Err(status) => why = status.message().into(),
            }
        }
        bail!("no node in {region} takes a connection: {why}")
    }

    pub fn reaches(&self, region: Region) -> bool {
        !self.channels[region.index()].is_empty()
    }

    /// The region that serves `origin` now. A moved user always goes to the same other region, as
    /// a load balancer would arrange.
    fn serving(&self, origin: Region, user: u32) -> Region {
        let moved = |region| {
            self.moves.iter().any(|m| m.region == region && m.seconds.contains(&self.clock.second()))
        };
        if !moved(origin) {
            return origin;
        }
        let others: Vec<_> = Region::ALL.into_iter().filter(|&r| !moved(r) && self.reaches(r)).collect();
        let pick = dice(user).usize(..) % others.len().max(1);
        others.get(pick).copied().unwrap_or(origin)
    }

    /// The node at `position` in this worker's part of the region, or the next one that is up. Each
    /// worker keeps to a few nodes, so that its requests share packets.
    fn channel(&self, region: Region, position: f64) -> Option<&Rc<Channel>> {
        let mut onwards = self.onwards(region, position);
        onwards.clone().find(|channel| !channel.is_down()).or_else(|| onwards.next())
    }

    fn onwards(&self, region: Region, position: f64) -> impl Iterator<Item = &Rc<Channel>> + Clone {
        let channels = &self.channels[region.index()];
        let (earlier, later) = channels.split_at(self.share.place(position, channels.len()));
        later.iter().chain(earlier)
    }
}
