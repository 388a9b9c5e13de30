//! What an operator can order. An order only changes who *should* hold each shard, so it is one
//! transaction, and may be given again. The nodes carry it out by themselves, by the rules in `moves`.

use std::collections::BTreeSet;
use std::num::NonZeroU16;

use quorate_protocol::{Handover, NodeId, RegionId, ReplicaState};
use serde::{Deserialize, Serialize};

use crate::map::gentle_pace;
use crate::{Census, ClusterMap, Member, Role};

/// An operator's order.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Command {
    /// Gives nodes that have joined their shares of their regions' shards.
    Add {
        /// Their names.
        nodes: Vec<String>,
    },
    /// Moves all shards off some nodes, which stay members.
    Drain {
        /// Their names.
        nodes: Vec<String>,
    },
    /// Retires a node for good, and writes its disk off. Without `with`, the node's shards are spread over its region.
    Replace {
        /// The name of the node to retire.
        node: String,
        /// The name of the node that is to take its shards.
        with: Option<String>,
    },
    /// Drains a node that does not answer, and writes nothing off. The cluster gives this order by itself.
    Rebuild {
        /// The name of the silent node.
        node: String,
    },
    /// Gives each region's active nodes the shares that their weights ask for.
    Rebalance,
    /// How many of each region's replicas may move at a time. The default is one in 64.
    Pace {
        /// The new number, or `None` for the default.
        at_once: Option<NonZeroU16>,
    },
    /// Lets nodes that wait for an operator join as spares. For a member it changes nothing.
    Admit {
        /// Their names.
        nodes: Vec<String>,
    },
    /// Gives nodes a weight, and their regions' nodes the shares that follow from it.
    Weigh {
        /// Their names.
        nodes: Vec<String>,
        /// See [`USUAL_WEIGHT`](crate::USUAL_WEIGHT).
        weight: u16,
    },
    /// Moves one region's replica of a shard, and pins it there. No other shard moves.
    Move {
        /// Its number.
        shard: u16,
        /// The name of the node. Without one, the shard is only unpinned, in all regions.
        to: Option<String>,
    },
}

/// How far the cluster has got with the operator's orders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    /// The version of the map that this was read from.
    pub version: u64,
    /// Replicas that are not yet where they should be.
    pub moves_left: usize,
    /// Every member, and then, as spares, the nodes that wait for an operator.
    pub nodes: Vec<Share>,
}

/// One member, and how many shards it has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    /// The member's name.
    pub name: String,
    /// The name of its region.
    pub region: String,
    /// Its peer address.
    pub address: String,
    /// Whether it is meant to hold shards.
    pub role: Role,
    /// The shards that it holds now.
    pub held: usize,
    /// The shards that it is taking over now.
    pub incoming: usize,
    /// The shards that it should hold in the end.
    pub wanted: usize,
}

impl ClusterMap {
    /// Carries an order out, as far as the map goes. After an error the map is half changed, and must be dropped.
    pub fn obey(&mut self, command: &Command) -> Result<(), String> {
        let before = self.clone();
        let regions: BTreeSet<RegionId> = match command {
            Command::Add { nodes } => self.assign(nodes, Role::Active)?,
            Command::Drain { nodes } => self.assign(nodes, Role::Spare)?,
            Command::Replace { node, with } => [self.replace(node, with.as_deref())?].into(),
            Command::Rebuild { node } => self.assign(std::slice::from_ref(node), Role::Absent)?,
            Command::Admit { nodes } => {
                match self.find_all(nodes)?.iter().position(|&id| self.is_retired(id)) {
                    Some(retired) => return Err(retirement_notice(&nodes[retired])),
                    None => BTreeSet::new(),
                }
            }
            Command::Weigh { nodes, weight } => {
                let nodes = self.find_all(nodes)?;
                self.weigh(&nodes, *weight)?;
                nodes.into_iter().map(|node| node.region).collect()
            }
            Command::Move { shard, to } => self.pin(*shard, to.as_deref()).map(|()| BTreeSet::new())?,
            Command::Rebalance => self.quorum().regions().collect(),
            Command::Pace { at_once } => {
                self.moves_at_once = at_once.map_or(gentle_pace(self.places.len() as u16), NonZeroU16::get);
                BTreeSet::new()
            }
        };
        self.change_preferences(|_| {});
        for region in regions {
            if self.region(region).iter().all(|member| member.role != Role::Active) {
                let last = before.region(region).iter().find(|member| member.role == Role::Active);
                let last = last.map_or("it", |member| &member.name);
                return Err(format!(
                    "the region of {last} has no other active node to take its shards; add one first"
                ));
            }
            self.balance(region, &before);
        }
        Ok(())
    }

    /// The number of the member with that name, or a refusal for the operator.
    pub fn find(&self, name: &str) -> Result<NodeId, String> {
        match self.named(name) {
            Some(member) => Ok(member.id),
            None if self.applicants().iter().any(|it| it.name == name) => {
                Err(format!("{name} has not been let in; give `quorate cluster admit {name}` first"))
            }
            None => Err(format!("no node named {name} has joined; start it with `seeds` first")),
        }
    }

    /// [`ClusterMap::find`], for several names.
    pub fn find_all(&self, names: &[String]) -> Result<Vec<NodeId>, String> {
        names.iter().map(|name| self.find(name)).collect()
    }

    /// Changes the role of the nodes, unless they are retired, and returns their regions.
    fn assign(&mut self, names: &[String], role: Role) -> Result<BTreeSet<RegionId>, String> {
        let ids = self.find_all(names)?;
        for (&id, name) in ids.iter().zip(names) {
            if !self.is_retired(id) {
                self.member_mut(id).role = role;
            } else if role == Role::Active {
                return Err(format!(
                    "{name} has been retired, which is for good. To use its machine again, empty its data folder, \
                     give it a new name and a new certificate, start it, and add it under that name"
                ));
            }
        }
        Ok(ids.into_iter().map(|id| id.region).collect())
    }

    fn replace(&mut self, name: &str, with: Option<&str>) -> Result<RegionId, String> {
        let retired = self.find(name)?;
        let heir = with.map(|name| self.find(name)).transpose()?;
        if heir.is_some_and(|heir| heir.region != retired.region || heir == retired) {
            return Err(format!("{name} can only be replaced with another node of its own region"));
        }
        self.assign(with.map(String::from).as_slice(), Role::Active)?;
        heir.into_iter().for_each(|heir| self.bequeath(retired, heir));
        self.member_mut(retired).role = Role::Retired;
        for shard in self.shards() {
            let place = self.place_mut(shard, retired.region);
            place.incoming.take_if(|incoming| *incoming == retired.number);
            if let Some(heir) = heir.filter(|_| place.wanted == retired.number) {
                place.wanted = heir.number;
            }
        }
        Ok(retired.region)
    }

    /// Refuses an order that does not fit what the nodes have just said about themselves.
    pub fn validate(&self, command: &Command, census: &Census) -> Result<(), String> {
        let must_answer = |name: &String| match self.find(name)? {
            id if census.has_answered(id) || self.is_retired(id) => Ok(()),
            _ => Err(format!("{name} does not answer, so it cannot be given shards; start it first")),
        };
        match command {
            Command::Add { nodes } => nodes.iter().try_for_each(must_answer),
            Command::Move { to, .. } => to.iter().try_for_each(must_answer),
            Command::Replace { node, with } => {
                with.iter().try_for_each(must_answer)?;
                self.validate_retirement(node, census)
            }
            Command::Rebuild { node } if census.has_answered(self.find(node)?) => {
                Err(format!("{node} answers, so it needs no rebuild; drain it instead"))
            }
            Command::Rebuild { .. }
            | Command::Drain { .. }
            | Command::Rebalance
            | Command::Weigh { .. }
            | Command::Pace { .. }
            | Command::Admit { .. } => Ok(()),
        }
    }

    /// Refuses to retire a node that is running, and holds shards.
    pub fn check_drained(&self, id: NodeId, is_running: bool) -> Result<(), String> {
        let holds_shards = self.shards().any(|shard| self.occupants(shard, id.region).any(|node| node == id));
        match self.member(id).filter(|_| is_running && holds_shards) {
            Some(member) => Err(format!(
                "{} is still running, and holds shards; drain it first, which never weakens a shard",
                member.name
            )),
            None => Ok(()),
        }
    }

    /// An acknowledged write is on a majority of the disks. So a node can have the last copy of one only if it
    /// still counts as its region's replica, and fewer than a majority of the other replicas are known to be in good standing
    /// and free of damage.
    fn validate_retirement(&self, name: &str, census: &Census) -> Result<(), String> {
        let id = self.find(name)?;
        if self.is_retired(id) {
            return Ok(());
        }
        let is_named = |shard| self.occupants(shard, id.region).any(|node| node == id);
        self.check_drained(id, census.has_answered(id))?;
        for shard in self.shards() {
            let is_relied_on = |(_, replica): (NodeId, &ReplicaState)| {
                replica.handover.and_then(Handover::predecessor) == Some(id)
                    || replica.occupant.is_some_and(|it| it.node == id)
            };
            let may_have_a_copy = !census.has_answered(id) || census.replica(id, shard).is_some();
            let mut successors = self.occupants(shard, id.region).filter(|&node| node != id);
            let is_succeeded =
                successors.any(|node| census.replica(node, shard).is_some_and(|it| it.is_confirmed));
            let counts = may_have_a_copy
                && !is_succeeded
                && (is_named(shard) || census.replicas(shard).any(is_relied_on));

            let doubtful: Vec<RegionId> = self
                .quorum()
                .others(id.region)
                .filter(|&region| !census.is_whole(self, shard, region))
                .collect();
            // A node keeps its copy after a move while its successor lacks a group, and a silent one may be such a node.
            let has_kept_a_copy = !census.has_answered(id)
                || census.replica(id, shard).and_then(|it| it.handover).is_some_and(Handover::has_votes);
            let is_damaged = |node| census.replica(node, shard).is_some_and(|it| it.has_damage);
            let may_lack_a_group = doubtful.len() == self.quorum().peers()
                && self.occupants(shard, id.region).any(|node| node != id && is_damaged(node));
            if has_kept_a_copy && may_lack_a_group {
                return Err(format!(
                    "{name} could hold the last readable copy of a group in shard {}, because no replica that answers \
                     has all of that shard's groups. Bring the shard's other nodes back, or give {name} its shards \
                     again. If its disk is lost or of no use, start it with an empty one, and repeat the command",
                    shard.0
                ));
            }
            if counts && doubtful.len() >= self.quorum().spare() {
                let holders =
                    doubtful.iter().filter_map(|region| self.member(self.holders(shard)[region.index()]));
                let holders: Vec<&str> = holders.map(|member| member.name.as_str()).collect();
                return Err(format!(
                    "{name} could hold the last copy of a write in shard {}, because the copies of {} are empty, \
                     damaged, recovering, retired or silent. Bring {name} back if you can, or wait until the others are \
                     whole and in good standing. If its disk really is lost, start it with an empty one: the shard then \
                     recovers by itself if it can, and otherwise `quorate cluster salvage` brings it back",
                    shard.0,
                    holders.join(", ")
                ));
            }
        }
        Ok(())
    }
}

impl ClusterMap {
    /// Adds a new name as a spare. For a known name it changes nothing, and only checks that it may return.
    pub fn enrol(&mut self, name: &str, region: RegionId, address: &str) -> Result<(), String> {
        // A certificate is valid for its name in any case, so names must differ by more than that.
        let known = self.members().find(|member| member.name.eq_ignore_ascii_case(name));
        match known.cloned() {
            Some(Member { role: Role::Retired, name, .. }) => Err(retirement_notice(&name)),
            Some(member) if member.name != name => Err(format!(
                "{name} differs from the member {} only in case; choose another name",
                member.name
            )),
            Some(member) if member.id.region != region => {
                Err(format!("{name} is a node of another region; choose another name"))
            }
            Some(_) => Ok(()),
            None => {
                let members = &mut self.members[region.index()];
                let number =
                    u16::try_from(members.len()).map_err(|_| "the region has used up its numbers")?;
                let id = NodeId { region, number };
                members.push(Member { id, name: name.into(), address: address.into(), role: Role::Spare });
                Ok(())
            }
        }
    }
}

/// What a retired node is told.
pub fn retirement_notice(name: &str) -> String {
    format!(
        "{name} has been retired, and the cluster refuses that name and its certificate for good. To use the \
         machine again, empty its data folder and give it a new name and a new certificate"
    )
}

#[cfg(test)]
mod tests {
    use quorate_protocol::{ReplicaStatus, Shard};

    use super::*;
    use crate::testing::{cluster, enrol, healthy_but_for, name};

    /// Bug 512. The move has ended, and every replica lacks a group that the old node may still have.
    #[test]
    fn the_old_node_of_a_move_is_not_retired_while_it_may_have_the_last_copy_of_a_group() {
        let (mut map, region) = (cluster(1, 1), RegionId::new(0));
        enrol(&mut map, &[region], 1..2);
        map.place_mut(Shard(0), region).holder = 1;
        map.place_mut(Shard(0), region).wanted = 1;
        let (old, whole) = (NodeId { region, number: 0 }, healthy_but_for(&map, &[]));
        let may_retire = |census: &Census| map.validate_retirement(&name(region, 0), census).is_ok();

        let mut census = whole.clone();
        census.0.values_mut().flat_map(|it| it.replicas.values_mut()).for_each(|it| it.has_damage = true);
        assert!(may_retire(&census), "it runs with an empty disk");

        let good = *whole.replica(map.holders(Shard(0))[0], Shard(0)).unwrap();
        let left = ReplicaState { status: ReplicaStatus::Superseded, handover: Some(Handover::Left), ..good };
        census.0.get_mut(&old).unwrap().replicas.insert(Shard(0), left);
        assert!(!may_retire(&census));
        census.0.remove(&old);
        assert!(!may_retire(&census));

        let peer = map.holders(Shard(0))[1];
        census.0.insert(peer, whole.0[&peer].clone());
        assert!(may_retire(&census), "another region has every group");
    }
}
