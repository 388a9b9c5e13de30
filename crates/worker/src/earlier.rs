//! Views of groups as they were before the applies that are not confirmed yet. A node that loses its majority serves
//! snapshot reads from these, because nobody can tell it whether its newest executions were right. If it has no such view, as after
//! a restart, the store makes one by taking those applies back.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use quorate_protocol::{GroupId, Host, Slot};
use quorate_storage::View;
use rustc_hash::FxHashMap;

/// A group that gets further ahead of its confirmations keeps only its oldest views.
const MAX_PER_GROUP: usize = 256;
/// A node that has a majority can ask for a confirmation, so it keeps views only for as long as a cut may go unnoticed.
const KEEP_FOR: Duration = Duration::from_secs(5);

/// The earlier views of one partition's groups, oldest first, and when the newest of each was taken.
#[derive(Default)]
pub struct EarlierViews {
    kept: FxHashMap<GroupId, (VecDeque<View>, Instant)>,
    /// The views that the store has made, each with the slot that it started from and the one that was known to be confirmed.
    pub taken_back: FxHashMap<GroupId, ([Slot; 2], View)>,
}

impl EarlierViews {
    /// Keeps the view of a group that is about to change, and drops those that a later confirmed one has made useless.
    pub fn keep(&mut self, view: View, confirmed: Slot, now: Instant) {
        let (views, taken) = self.kept.entry(view.group()).or_insert_with(|| (VecDeque::new(), now));
        *taken = now;
        if views.len() < MAX_PER_GROUP {
            views.push_back(view);
        }
        while views.get(1).is_some_and(|next| next.head().applied <= confirmed) {
            views.pop_front();
        }
    }

    /// The newest view that shows the group after one of these slots.
    pub fn find(&self, group: GroupId, slots: RangeInclusive<Slot>) -> Option<View> {
        self.kept.get(&group)?.0.iter().rfind(|view| slots.contains(&view.head().applied)).cloned()
    }

    /// Drops all views of some groups.
    pub fn remove_groups(&mut self, is_gone: impl Fn(GroupId) -> bool) {
        self.kept.retain(|&group, _| !is_gone(group));
        self.taken_back.retain(|&group, _| !is_gone(group));
    }

    /// Drops the views that no read will need, and those whose memory the store wants back.
    pub fn expire(&mut self, host: &mut Host, now: Instant) {
        self.taken_back.retain(|&group, (_, view)| host.is_alone(group) && !view.is_burden());
        self.kept.retain(|&group, (views, taken)| {
            let is_overtaken = |slot| views.back().is_none_or(|last| last.head().applied < slot);
            !host.confirmed(group).is_some_and(|(slot, is_head)| is_head && is_overtaken(slot))
                && !views.iter().any(View::is_burden)
                && (now < *taken + KEEP_FOR || host.is_alone(group))
        });
    }
}
