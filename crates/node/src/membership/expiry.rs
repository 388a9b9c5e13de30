//! An operator's changes to the policies by which entities expire. `due.rs` carries those out.

use std::time::{Duration, Instant};

use quorate_cluster::{Clocks, ClusterMap, Expiry};
use quorate_entity::Scope;
use quorate_entity::due::{Policies, Policy};
use quorate_protocol::version::Feature;
use serde::{Deserialize, Serialize};

use super::Membership;
use super::due::MANDATE_LASTS;
use crate::Error;

/// A new policy deletes nothing for this long, so that a mistake can be taken back.
const GRACE: Duration = Duration::from_secs(3600);

/// A change to one project's policies.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the fields are those of a policy")]
pub enum ExpiryChange {
    /// Gives a kind its policy. A new one takes effect in an hour, unless it is to do that `now`.
    Set { project: String, kind: String, property: String, within: Duration, now: bool },
    /// Takes a kind's policy away, if it has one.
    Remove { project: String, kind: String },
    /// Pauses all policies of a project.
    Pause { project: String },
    /// Ends that pause, and takes the operator's word that the clocks are right.
    Resume { project: String },
}

/// The policies, and how expiry stands to the date.
#[derive(Debug, Serialize, Deserialize)]
pub struct ExpiryStatus {
    /// Those of all projects.
    pub policies: Policies,
    /// The cluster's date, in microseconds since 1970.
    pub date: u64,
    /// The time by which entities expire.
    pub time: Option<u64>,
}

impl ExpiryChange {
    fn apply(&self, expiry: &mut Expiry, clocks: Clocks) -> Result<(), String> {
        let (ExpiryChange::Set { project, .. }
        | ExpiryChange::Remove { project, .. }
        | ExpiryChange::Pause { project }
        | ExpiryChange::Resume { project }) = self;
        Scope::new(project, "").map_err(|why| why.to_string())?;
        if matches!(
            (self, expiry.anchor),
            (ExpiryChange::Resume { .. }, _) | (ExpiryChange::Set { .. }, None)
        ) {
            expiry.trust(clocks);
        }
        let time = expiry.time(clocks).unwrap_or(clocks.slowest);
        let own = expiry.policies.0.entry(project.clone()).or_default();
        match self {
            ExpiryChange::Set { kind, property, within, now, .. } => {
                // The same policy again neither begins its wait anew, nor ends a pause.
                let same = own.get(kind).filter(|it| it.property == *property);
                let later = time + GRACE.as_micros() as u64;
                let (from, earliest) = match same {
                    _ if *now => (Some(same.and_then(|it| it.from).map_or(time, |from| from.min(time))), 0),
                    Some(same) => (same.from, same.earliest),
                    None => (Some(later), later),
                };
                let policy = Policy { property: property.clone(), within: *within, from, earliest };
                policy.check(kind).map_err(|why| why.to_string())?;
                own.insert(kind.clone(), policy);
            }
            ExpiryChange::Remove { kind, .. } => drop(own.remove(kind)),
            ExpiryChange::Pause { .. } => own.values_mut().for_each(|it| it.from = None),
            ExpiryChange::Resume { .. } => {
                own.values_mut().for_each(|it| it.from = it.from.or(Some(time.max(it.earliest))))
            }
        }
        expiry.policies.0.retain(|_, own| !own.is_empty());
        Ok(())
    }
}

impl Membership {
    /// The policies, by a current read.
    pub async fn expiry(&self, deadline: Instant) -> Result<ExpiryStatus, Error> {
        let (expiry, clocks) = (self.current_map(deadline).await?.expiry(), self.clocks(deadline).await?);
        Ok(ExpiryStatus { time: expiry.time(clocks), date: clocks.date, policies: expiry.policies })
    }

    /// Changes the policies. Once this has returned, no further delete is proposed under a policy that it has ended.
    pub async fn change_expiry(&self, change: &ExpiryChange, deadline: Instant) -> Result<(), Error> {
        let clocks = self.clocks(deadline).await?;
        let change_map = |map: &mut ClusterMap| {
            if !map.allows(Feature::Expiry) {
                return Err("expiry needs version 14. Give `quorate cluster upgrade` first".into());
            }
            let mut expiry = map.expiry();
            change.apply(&mut expiry, clocks)?;
            map.set_expiry(&expiry);
            if matches!(change, ExpiryChange::Set { .. }) { map.check_catalog() } else { Ok(()) }
        };
        self.change_map(deadline, change_map).await?;
        if matches!(change, ExpiryChange::Remove { .. } | ExpiryChange::Pause { .. }) {
            tokio::time::sleep(MANDATE_LASTS).await;
        }
        Ok(())
    }

    async fn clocks(&self, deadline: Instant) -> Result<Clocks, Error> {
        self.node.clock.confirmed_stamp(deadline).await?;
        let why = || Error::Unavailable { why: "the time is not confirmed".into(), sent: false };
        self.node.clock.wall.showing().ok_or_else(why)
    }
}
