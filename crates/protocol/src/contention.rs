//! Which entities have had conflicts lately. Only reads of those wait for a turn (`group/turns.rs`).

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Footprint, GroupId, Instant};

/// An entity is calm again this long after the last sign of contention.
const CALM_AFTER: Duration = Duration::from_secs(2);
/// While the signs go on, the other replicas are reminded this often.
const REMIND_EVERY: Duration = Duration::from_millis(500);
/// Further entities count as calm, and their conflicts are left to the log.
const MAX_ENTITIES: usize = 8192;

/// The last sign of contention for each entity, by its group and its hash in a [`Footprint`].
#[derive(Clone, Debug, Default)]
pub(crate) struct Contention(BTreeMap<(GroupId, u32), Instant>);

impl Contention {
    pub fn note(&mut self, now: Instant, group: GroupId, entity: u32) {
        if self.0.len() < MAX_ENTITIES || self.0.contains_key(&(group, entity)) {
            self.0.insert((group, entity), now);
        }
    }

    /// Whether a sign of contention would tell the other replicas anything.
    pub fn is_news(&self, now: Instant, group: GroupId, entity: u32) -> bool {
        self.0.get(&(group, entity)).is_none_or(|&noted| now.since(noted) >= REMIND_EVERY)
    }

    pub fn has(&self, now: Instant, group: GroupId, entity: u32) -> bool {
        self.0.get(&(group, entity)).is_some_and(|&noted| now.since(noted) < CALM_AFTER)
    }

    pub fn has_any(&self, now: Instant, group: GroupId) -> bool {
        self.0.range((group, 0)..=(group, u32::MAX)).any(|(_, &noted)| now.since(noted) < CALM_AFTER)
    }

    /// The first of these entities that is contended. Footprints are sorted, so equal reads choose alike.
    pub fn first(&self, now: Instant, group: GroupId, entities: &Footprint) -> Option<u32> {
        let Footprint::Only(entities) = entities else { return None };
        entities.iter().copied().find(|&entity| self.has(now, group, entity))
    }

    pub fn expire(&mut self, now: Instant) {
        self.0.retain(|_, noted| now.since(*noted) < CALM_AFTER);
    }
}
