//! An operator's changes to the policies.

use std::time::Duration;

use quorate_entity::Scope;
use quorate_entity::due::Policy;
use serde::{Deserialize, Serialize};

use super::{AGREEMENT, Clocks, Expiry, GRACE, Present};

/// A change to one project's policies. With `heard_clocks_suffice`, the operator vouches for the clocks that are in reach.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the fields are those of a policy")]
pub enum ExpiryChange {
    /// Gives a kind its policy. A new one takes effect in an hour, unless it is to do that `now`.
    Set {
        project: String,
        kind: String,
        property: String,
        within: Duration,
        now: bool,
        #[serde(default)]
        heard_clocks_suffice: bool,
    },
    /// Takes a kind's policy away, if it has one.
    Remove { project: String, kind: String },
    /// Pauses all policies of a project.
    Pause { project: String },
    /// Ends that pause, and brings expiry's time up to the clocks if they agree.
    Resume {
        project: String,
        #[serde(default)]
        heard_clocks_suffice: bool,
    },
}

/// Why a change is refused.
#[derive(Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// It names something that cannot be.
    Invalid(String),
    /// It needs the time, and the clocks disagree.
    OddClock,
    /// It needs the time, and some region's clock has not been heard.
    DarkRegion,
}

impl Expiry {
    /// Moves the anchor to what the clocks show, if they agree. That never takes back a time which some clock has reached.
    fn trust(&mut self, clocks: Clocks, heard_clocks_suffice: bool) -> Result<(), Obstacle> {
        if clocks.fastest - clocks.slowest > AGREEMENT {
            return Err(Obstacle::OddClock);
        } else if !clocks.are_all_heard && !heard_clocks_suffice {
            return Err(Obstacle::DarkRegion);
        }
        let reached = self.anchor.map(|it| it.0).filter(|&it| it <= clocks.fastest);
        self.move_anchor((clocks.slowest.max(reached.unwrap_or(0)), clocks.running));
        Ok(())
    }
}

impl ExpiryChange {
    /// The section after this change.
    pub fn apply(&self, present: Present, clocks: Clocks) -> Result<Expiry, Obstacle> {
        let (ExpiryChange::Set { project, .. }
        | ExpiryChange::Remove { project, .. }
        | ExpiryChange::Pause { project }
        | ExpiryChange::Resume { project, .. }) = self;
        let invalid = |why: quorate_entity::Invalid| Obstacle::Invalid(why.to_string());
        Scope::new(project, "").map_err(invalid)?;
        let mut expiry = present.expiry;
        match *self {
            ExpiryChange::Set { heard_clocks_suffice, .. } if expiry.anchor.is_none() => {
                expiry.trust(clocks, heard_clocks_suffice)?;
            }
            ExpiryChange::Resume { heard_clocks_suffice, .. } => {
                // A pause can end by the time that expiry has. The refusal is for an operator who would otherwise get nothing.
                let own = expiry.policies.0.get(project);
                let ends_pause = own.is_some_and(|own| own.values().any(|it| it.from.is_none()));
                let will_do = present.time.is_some_and(|time| ends_pause || time + AGREEMENT >= clocks.date);
                expiry.trust(clocks, heard_clocks_suffice).or_else(|why| will_do.then_some(()).ok_or(why))?;
            }
            _ => {}
        }
        let reached = expiry.anchor.map_or(0, |it| it.0);
        let time = present.time.unwrap_or(clocks.date).min(reached);
        let own = expiry.policies.0.entry(project.clone()).or_default();
        match self {
            ExpiryChange::Set { kind, property, within, now, .. } => {
                // The same policy again neither begins its wait anew, nor ends a pause.
                let same = own.get(kind).filter(|it| it.property == *property);
                let (from, earliest) = match same {
                    _ if *now => (Some(same.and_then(|it| it.from).map_or(time, |from| from.min(time))), 0),
                    Some(same) => (same.from, same.earliest),
                    None => (Some(reached + GRACE), reached + GRACE),
                };
                let policy = Policy { property: property.clone(), within: *within, from, earliest };
                policy.check(kind).map_err(invalid)?;
                own.insert(kind.clone(), policy);
            }
            ExpiryChange::Remove { kind, .. } => drop(own.remove(kind)),
            ExpiryChange::Pause { .. } => own.values_mut().for_each(|it| it.from = None),
            ExpiryChange::Resume { .. } => {
                own.values_mut().for_each(|it| it.from = it.from.or(Some(time.max(it.earliest))))
            }
        }
        expiry.policies.0.retain(|_, own| !own.is_empty());
        Ok(expiry)
    }
}
