//! Reading the indexes that projects have declared, for any number of clients at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_cluster::MapVersion;
use quorate_entity::ProjectIndex;
use tokio::time::{sleep_until, timeout_at};

use super::Membership;
use crate::Error;

/// Clients' calls make a node read the map at most this often.
const READ_EVERY: Duration = Duration::from_millis(25);

/// What the latest such read has found.
pub(super) struct Declared {
    began: Instant,
    version: MapVersion,
    indexes: BTreeMap<String, Arc<BTreeSet<ProjectIndex>>>,
}

impl Membership {
    /// The indexes that one project has declared, by a current read. Calls share any read that has begun after them.
    pub async fn project_indexes(
        &self,
        project: &str,
        deadline: Instant,
    ) -> Result<Arc<BTreeSet<ProjectIndex>>, Error> {
        let called = Instant::now();
        let latest = timeout_at(deadline.into(), self.declared.lock()).await;
        let mut latest = latest.map_err(|_| Error::Unavailable {
            why: "the cluster's map could not be read in time".into(),
            sent: false,
        })?;
        if latest.as_ref().is_none_or(|it| it.began <= called) {
            sleep_until(latest.as_ref().map_or(called, |it| it.began + READ_EVERY).into()).await;
            let began = Instant::now();
            let map = self.current_map(deadline).await?;
            let version = map.full_version();
            let same = latest.take().filter(|it| it.version == version);
            let decode =
                || map.project_indexes().into_iter().map(|(project, own)| (project, own.into())).collect();
            let indexes = same.map_or_else(decode, |it| it.indexes);
            *latest = Some(Declared { began, version, indexes });
        }
        Ok(latest.as_ref().and_then(|it| it.indexes.get(project)).cloned().unwrap_or_default())
    }
}
