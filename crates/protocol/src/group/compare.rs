//! Fetches only what differs, if a large group's entries are gone from the peers' logs.
//!
//! The peer says that the state is [large](Fetched::Large). For each page, this replica then sends an *outline* of its own
//! rows, and gets a *patch*, which leaves out the rows that the outline has. Its disk puts those back. That gives the very page
//! which the peer would have sent, and it is taken like any other. So no rule for states depends on anything here, nor on
//! whether the old copy was right.

use bytes::Bytes;

use super::Group;
use crate::context::Cx;
use crate::job::Work;
use crate::report::Event;
use crate::{Basis, Fetched, Instant, NodeId};

#[derive(Clone, Debug, Default)]
pub(super) enum Comparison {
    /// No peer has said that the state is large.
    #[default]
    Unasked,
    /// The next page needs an outline.
    Due,
    /// A job that began at this time is making an outline, or completing a patch.
    Busy(Instant),
    /// The outline for the page that begins there.
    Outlined { from: Option<Bytes>, outline: Bytes },
    /// A patch has not fitted, so the state comes whole.
    Failed,
}

/// What a job of a comparison has made.
#[derive(Clone, Debug)]
pub(crate) enum Compared {
    Outline {
        from: Option<Bytes>,
        outline: Bytes,
    },
    /// The peer's answer, with the whole page. It is `None` if this replica no longer has the rows that were left out.
    Page(NodeId, Option<Box<Fetched>>),
}

impl Comparison {
    pub fn is_under_way(&self) -> bool {
        !matches!(self, Comparison::Unasked | Comparison::Failed)
    }
}

impl Group {
    /// What the next fetch tells of this replica's copy. It is `None` while that fetch has to wait.
    /// Script: catch_up/only_what_differs_is_fetched
    pub(super) fn basis(&mut self, cx: &mut Cx, page: Option<&Bytes>) -> Option<Basis> {
        // Comparisons take turns, and a group that waits for this replica's vote must not wait for its turn.
        let is_urgent = !self.withheld.is_empty() || self.is_vote_needed(cx);
        if is_urgent
            || self.catch_up.is_repairing()
            || self.state.provenance.is_none()
            || cx.env.settings.compared_groups == 0
        {
            self.end_comparison(cx);
            return Some(Basis::Nothing);
        }
        match &self.catch_up.comparison {
            Comparison::Unasked => Some(Basis::OnRequest),
            Comparison::Failed => Some(Basis::Nothing),
            Comparison::Outlined { from, outline } if from.as_ref() == page => {
                Some(Basis::Outline(outline.clone()))
            }
            Comparison::Due | Comparison::Outlined { .. } if self.take_turn(cx) => {
                self.catch_up.comparison = Comparison::Busy(cx.now());
                cx.env.start(Work::Outline { group: self.id, began: cx.now(), from: page.cloned() });
                None
            }
            _ => None,
        }
    }

    fn take_turn(&self, cx: &mut Cx) -> bool {
        cx.env.backlog.take_turn(cx.env.now, self.id, cx.env.settings.compared_groups)
    }

    /// Keeps the group's turn, if it has one. Returns whether a job is running.
    pub(super) fn pursue_comparison(&self, cx: &mut Cx) -> bool {
        if self.catch_up.comparison.is_under_way() {
            cx.env.backlog.renew_turn(cx.env.now, self.id);
        }
        matches!(self.catch_up.comparison, Comparison::Busy(_))
    }

    pub(super) fn end_comparison(&mut self, cx: &mut Cx) {
        if std::mem::take(&mut self.catch_up.comparison).is_under_way() {
            cx.env.backlog.end_turn(self.id);
        }
    }

    pub(super) fn on_patch(&mut self, cx: &mut Cx, peer: NodeId, patch: Fetched) {
        let Comparison::Outlined { outline, .. } = &self.catch_up.comparison else {
            return self.on_fetched(cx, peer, Fetched::Later);
        };
        let (outline, patch) = (outline.clone(), Box::new(patch));
        self.catch_up.comparison = Comparison::Busy(cx.now());
        cx.env.start(Work::Complete { group: self.id, began: cx.now(), outline, peer, patch });
    }

    pub(super) fn on_compared(&mut self, cx: &mut Cx, began: Instant, compared: Compared) {
        if !matches!(self.catch_up.comparison, Comparison::Busy(since) if since == began) {
            return;
        }
        match compared {
            Compared::Outline { from, outline } => {
                self.catch_up.comparison = Comparison::Outlined { from, outline }
            }
            Compared::Page(peer, Some(page)) => {
                cx.env.count(Event::PagePatched);
                self.catch_up.comparison = Comparison::Due;
                self.on_fetched(cx, peer, *page);
            }
            // Script: catch_up/a_patch_that_does_not_fit_is_fetched_whole
            Compared::Page(peer, None) => {
                cx.env.count(Event::PatchFailed);
                self.end_comparison(cx);
                self.catch_up.comparison = Comparison::Failed;
                self.on_fetched(cx, peer, Fetched::Later);
            }
        }
    }
}
