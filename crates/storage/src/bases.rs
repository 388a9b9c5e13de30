//! Recent states of the groups that are being read at earlier times.
//!
//! Every read of several busy groups wants them as they were a moment ago. The last checkpoint may be minutes old, so each such
//! read leaves the present state here, for the next to start from.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use quorate_protocol::GroupId;
use rustc_hash::FxHashMap;

use crate::View;

/// Each state holds a record of up to 3 KB.
const MAX_GROUPS: usize = 1024;
const STATES_PER_GROUP: usize = 4;
const LEAST_INTERVAL: Duration = Duration::from_secs(1);
const KEPT_FOR: Duration = Duration::from_secs(30);

/// Each group's states, with when they were added, oldest first.
#[derive(Default)]
pub struct Bases(FxHashMap<GroupId, VecDeque<(Instant, View)>>);

impl Bases {
    /// Returns the states that it has of a group, newest first, and then adds its `present` one.
    pub fn exchange(&mut self, present: &View, now: Instant) -> Vec<View> {
        if self.0.len() >= MAX_GROUPS && !self.0.contains_key(&present.group()) {
            return Vec::new();
        }
        let states = self.0.entry(present.group()).or_default();
        let known = Vec::from_iter(states.iter().rev().map(|(_, view)| view.clone()));
        if states.back().is_none_or(|&(added, _)| now >= added + LEAST_INTERVAL) {
            states.drain(..states.len().saturating_sub(STATES_PER_GROUP - 1));
            states.push_back((now, present.clone().only_for_reading()));
        }
        known
    }

    /// Drops the states that are old, and those whose memory the store wants back.
    pub fn expire(&mut self, now: Instant) {
        self.0.retain(|_, states| {
            states.retain(|(added, view)| now < *added + KEPT_FOR && !view.is_burden());
            !states.is_empty()
        });
    }
}
