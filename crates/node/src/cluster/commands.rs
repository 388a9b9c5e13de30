//! What an operator can order. An order only changes who *should* hold each shard, so it is one
//! transaction, and may be given again. The nodes carry it out by themselves: see [`mover`](super::mover).

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU16;
use std::time::Instant;

use futures_util::future::join_all;
use quorate_protocol::{MAJORITY, NodeId, Seat};
use serde::{Deserialize, Serialize};

use super::map::gentle_pace;
use crate::{ClusterMap, Error, Node, Role};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Command {
    Add {
        nodes: Vec<String>,
    },
    Drain {
        nodes: Vec<String>,
    },
    /// Without `with`, the node's shards are spread over its region.
    Replace {
        node: String,
        with: Option<String>,
    },
    Rebalance,
    /// How many of each region's seats may move at a time. The default is one in 64.
    Pace {
        at_once: Option<NonZeroU16>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    pub version: u64,
    /// Seats that are not yet where they should be.
    pub moves_left: usize,
    pub nodes: Vec<Share>,
}

/// One member, and how many shards it has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    pub name: String,
    pub region: String,
    pub address: String,
    pub role: Role,
    pub held: usize,
    pub incoming: usize,
    pub wanted: usize,
}

impl Node {
    /// A refusal is [`Error::Invalid`], and changes nothing.
    pub async fn manage(&self, command: Command, deadline: Instant) -> Result<Progress, Error> {
        self.change_map(deadline, |_| Ok(())).await?;
        let map = self.map();
        let (alive, dead) = match &command {
            Command::Add { nodes } => (nodes.as_slice(), None),
            Command::Replace { node, with } => (with.as_slice(), Some(node)),
            Command::Drain { .. } | Command::Rebalance | Command::Pace { .. } => (&[][..], None),
        };
        let ids = map.find_all(alive).map_err(Error::refusal)?;
        let serving = join_all(ids.into_iter().map(|id| self.is_serving(id))).await;
        if let Some((name, _)) = alive.iter().zip(serving).find(|(_, serving)| !serving) {
            return Err(Error::refusal(format!("{name} does not answer, so it cannot be given shards")));
        }
        if let Some(member) =
            dead.and_then(|name| map.named(name)).filter(|member| member.role != Role::Retired)
            && self.is_serving(member.id).await
        {
            let why =
                format!("{} is still running; drain it instead, which never weakens a shard", member.name);
            return Err(Error::refusal(why));
        }
        self.change_map(deadline, |map| map.obey(&command)).await?;
        tracing::info!(?command, "changed the cluster");
        Ok(self.progress())
    }

    /// From this node's copy of the map.
    pub fn progress(&self) -> Progress {
        let map = self.map();
        let share = |member: &crate::Member| Share {
            name: member.name.clone(),
            region: self.config.cluster.regions[member.id.seat.index()].clone(),
            address: self.address_of(member),
            role: member.role,
            held: 0,
            incoming: 0,
            wanted: 0,
        };
        let mut nodes: BTreeMap<NodeId, Share> =
            map.members().map(|member| (member.id, share(member))).collect();
        let mut moves_left = 0;
        for (shard, seat) in map.shards().flat_map(|shard| Seat::ALL.map(|seat| (shard, seat))) {
            let place = map.place(shard, seat);
            let id = |number| NodeId { seat, number };
            nodes.entry(id(place.holder)).and_modify(|share| share.held += 1);
            nodes.entry(id(place.wanted)).and_modify(|share| share.wanted += 1);
            nodes
                .entry(id(place.rightful()))
                .and_modify(|share| share.incoming += usize::from(place.incoming.is_some()));
            moves_left += usize::from(!place.is_settled_at(place.wanted));
        }
        Progress { version: map.version, moves_left, nodes: nodes.into_values().collect() }
    }
}

impl ClusterMap {
    /// After an error the map is half changed, and must be dropped.
    pub(super) fn obey(&mut self, command: &Command) -> Result<(), String> {
        let before = self.clone();
        let regions: BTreeSet<Seat> = match command {
            Command::Add { nodes } => self.assign(nodes, Role::Active)?,
            Command::Drain { nodes } => self.assign(nodes, Role::Spare)?,
            Command::Replace { node, with } => [self.replace(node, with.as_deref())?].into(),
            Command::Rebalance => Seat::ALL.into(),
            Command::Pace { at_once } => {
                self.moves_at_once = at_once.map_or(gentle_pace(self.places.len() as u16), NonZeroU16::get);
                BTreeSet::new()
            }
        };
        for seat in regions {
            let region = self.region(seat);
            if region.iter().all(|member| member.role != Role::Active) {
                let last = before.region(seat).iter().find(|member| member.role == Role::Active);
                let last = last.map_or("it", |member| &member.name);
                return Err(format!(
                    "the region of {last} has no other active node to take its shards; add one first"
                ));
            }
            self.balance(seat, &before);
        }
        Ok(())
    }

    fn find(&self, name: &str) -> Result<NodeId, String> {
        let member = self
            .named(name)
            .ok_or(format!("no node named {name} has joined; start it with `seeds` first"))?;
        Ok(member.id)
    }

    fn find_all(&self, names: &[String]) -> Result<Vec<NodeId>, String> {
        names.iter().map(|name| self.find(name)).collect()
    }

    fn assign(&mut self, names: &[String], role: Role) -> Result<BTreeSet<Seat>, String> {
        let ids = self.find_all(names)?;
        for &id in &ids {
            if role == Role::Active || !self.is_retired(id) {
                self.member_mut(id).role = role;
            }
        }
        Ok(ids.into_iter().map(|id| id.seat).collect())
    }

    fn replace(&mut self, name: &str, with: Option<&str>) -> Result<Seat, String> {
        let dead = self.find(name)?;
        let heir = with.map(|name| self.find(name)).transpose()?;
        if heir.is_some_and(|heir| heir.seat != dead.seat || heir == dead) {
            return Err(format!("{name} can only be replaced with another node of its own region"));
        }
        self.member_mut(dead).role = Role::Retired;
        heir.into_iter().for_each(|heir| self.member_mut(heir).role = Role::Active);
        for shard in self.shards() {
            let holders = self.holders(shard);
            if holders.contains(&dead)
                && holders.iter().filter(|&&holder| self.is_retired(holder)).count() >= MAJORITY
            {
                return Err(format!(
                    "three of the five copies of shard {} would be written off, and an acknowledged write may be on \
                     only those; bring one of them back, or wait until another has been rebuilt",
                    shard.0
                ));
            }
            let place = self.place_mut(shard, dead.seat);
            place.incoming.take_if(|incoming| *incoming == dead.number);
            if let Some(heir) = heir.filter(|_| place.wanted == dead.number) {
                place.wanted = heir.number;
            }
        }
        Ok(dead.seat)
    }
}
