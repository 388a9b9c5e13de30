//! What an operator has said about placement: the nodes' weights, and the shards that were moved by hand.

use std::collections::BTreeMap;

use quorate_protocol::version::Feature;
use quorate_protocol::{NodeId, RegionId, Shard};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, Fullness, Role};

const SECTION: &str = "placement";
/// The weight of a node that has been given none.
pub const USUAL_WEIGHT: u16 = 100;
const MAX_WEIGHT: u16 = 10_000;

/// A section of the map.
#[derive(Default, Serialize, Deserialize)]
pub struct Preferences {
    weights: BTreeMap<NodeId, u16>,
    /// The number of the node at which a region's replica of a shard is to stay.
    pins: BTreeMap<(Shard, RegionId), u16>,
}

impl Preferences {
    /// A region's active nodes hold shards in proportion to this.
    pub fn weight(&self, node: NodeId) -> u16 {
        self.weights.get(&node).copied().unwrap_or(USUAL_WEIGHT)
    }

    /// The shards that stay at a node, whatever its share is.
    pub fn pinned_at(&self, node: NodeId) -> impl Iterator<Item = Shard> {
        let own =
            move |&(&(_, region), &number): &(&(Shard, RegionId), &u16)| NodeId { region, number } == node;
        self.pins.iter().filter(own).map(|(&(shard, _), _)| shard)
    }
}

impl ClusterMap {
    /// They only guide placement, so a section that cannot be read counts as empty.
    pub fn preferences(&self) -> Preferences {
        self.sections.get(SECTION).and_then(|bytes| postcard::from_bytes(bytes).ok()).unwrap_or_default()
    }

    /// Changes them, and drops those of nodes that no longer take shards.
    pub(crate) fn change_preferences(&mut self, change: impl FnOnce(&mut Preferences)) {
        let mut all = self.preferences();
        change(&mut all);
        all.weights.retain(|&node, weight| *weight != USUAL_WEIGHT && !self.is_retired(node));
        all.pins.retain(|&(_, region), &mut number| self.is_active(NodeId { region, number }));
        self.sections.remove(SECTION);
        if !all.weights.is_empty() || !all.pins.is_empty() {
            self.sections.insert(SECTION.into(), postcard::to_stdvec(&all).expect("numbers serialize"));
        }
    }

    fn is_active(&self, node: NodeId) -> bool {
        self.member(node).is_some_and(|it| it.role == Role::Active)
    }

    /// A node of the release before would place shards without them.
    fn check_preferences_allowed(&self) -> Result<(), String> {
        let refusal = "weights and moves need a cluster at version 14; run `quorate cluster upgrade` first";
        self.allows(Feature::PlacementPreferences).then_some(()).ok_or(refusal.into())
    }

    pub(crate) fn weigh(&mut self, nodes: &[NodeId], weight: u16) -> Result<(), String> {
        self.check_preferences_allowed()?;
        if !(1..=MAX_WEIGHT).contains(&weight) {
            return Err(format!("a weight is from 1 to {MAX_WEIGHT}, and {USUAL_WEIGHT} by default"));
        }
        if let Some(retired) =
            nodes.iter().flat_map(|&it| self.member(it)).find(|it| it.role == Role::Retired)
        {
            return Err(format!("{} has been retired", retired.name));
        }
        self.change_preferences(|all| all.weights.extend(nodes.iter().map(|&node| (node, weight))));
        Ok(())
    }

    /// Pins a shard to a node in that node's region. Without one, it unpins the shard in all regions, and moves nothing.
    pub(crate) fn pin(&mut self, shard: u16, to: Option<&str>) -> Result<(), String> {
        self.check_preferences_allowed()?;
        if usize::from(shard) >= self.places.len() {
            return Err(format!("the cluster has the shards 0 to {}", self.places.len() - 1));
        }
        let (shard, Some(name)) = (Shard(shard), to) else {
            self.change_preferences(|all| all.pins.retain(|&(pinned, _), _| pinned.0 != shard));
            return Ok(());
        };
        let node = self.find(name)?;
        if !self.is_active(node) {
            return Err(format!("{name} is not active, so it takes no shards; add it first"));
        }
        if self.room().of(node) >= Fullness::Filling && self.place(shard, node.region).holder != node.number {
            return Err(format!("the disk of {name} is too full to take a shard"));
        }
        self.place_mut(shard, node.region).wanted = node.number;
        self.change_preferences(|all| _ = all.pins.insert((shard, node.region), node.number));
        Ok(())
    }

    /// Gives a node the pins of the one that it replaces, and its weight unless it has one.
    pub(crate) fn bequeath(&mut self, from: NodeId, heir: NodeId) {
        self.change_preferences(|all| {
            let (weight, pinned) = (all.weight(from), Vec::from_iter(all.pinned_at(from)));
            all.weights.entry(heir).or_insert(weight);
            all.pins.extend(pinned.into_iter().map(|shard| ((shard, heir.region), heir.number)));
        });
    }
}
