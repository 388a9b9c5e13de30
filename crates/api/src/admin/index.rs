//! `/admin/indexes`: the declared composite indexes, which live in the system group.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::{Query, State};
use http::StatusCode;
use quorate_entity::{ALL_PROJECTS, Catalog, Index, ProjectIndex, Scope};
use quorate_node::{Error, Node};
use quorate_protocol::version::Feature;
use serde::{Deserialize, Serialize};

use super::asking::{QUICK_TIMEOUT, Refusal, bad_request};

/// The composite indexes that have been declared.
#[derive(Debug, Serialize, Deserialize)]
pub struct Indexes {
    /// Their names, such as `Message(folder, time desc)`.
    pub names: Vec<String>,
    /// The same, as an `index.yaml`.
    pub yaml: String,
}

/// A change to the declared indexes.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IndexChange {
    /// Declares the indexes of an `index.yaml`, beside those that are there.
    Apply(String),
    /// Drops the indexes that have these [names](Indexes::names). A name that is not there is ignored.
    Drop(Vec<String>),
}

/// Whose indexes are meant: one project's, or else those that all projects have.
#[derive(Deserialize)]
pub struct Owner {
    project: Option<String>,
}

impl Owner {
    /// The id under which the map has its indexes, as far as they are not in the catalog.
    fn id(&self) -> &str {
        self.project.as_deref().unwrap_or(ALL_PROJECTS)
    }
}

pub async fn list(
    State(node): State<Arc<Node>>,
    Query(owner): Query<Owner>,
) -> Result<Json<Indexes>, Refusal> {
    let deadline = Instant::now() + QUICK_TIMEOUT;
    let unavailable = |error: Error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string());
    let own = node.membership().project_indexes(owner.id(), deadline).await.map_err(unavailable)?;
    let catalog = match &owner.project {
        None => node.membership().catalog(deadline).await.map_err(unavailable)?,
        Some(_) => {
            Catalog { indexes: own.iter().map(|own| own.index.clone()).collect(), ..Catalog::default() }
        }
    };
    Ok(Json(Indexes {
        names: catalog.indexes.iter().map(ToString::to_string).collect(),
        yaml: catalog.to_yaml_with(&own),
    }))
}

pub async fn change(
    State(node): State<Arc<Node>>,
    Query(owner): Query<Owner>,
    Json(change): Json<IndexChange>,
) -> Result<Json<Indexes>, Refusal> {
    let (yaml, dropped) = match change {
        IndexChange::Apply(yaml) => (yaml, Vec::new()),
        IndexChange::Drop(names) => (String::new(), names),
    };
    let added = Catalog::from_yaml(&yaml).map_err(bad_request)?;
    let mut without_ancestor = Catalog::without_ancestor(&yaml).map_err(bad_request)?;
    // Until the upgrade, a project's groups would get no index at all for such a declaration.
    without_ancestor.retain(|_| node.map().allows(Feature::GlobalIndexes));
    owner.project.iter().try_for_each(|project| Scope::new(project, "").map(drop)).map_err(bad_request)?;
    let edit = |catalog: &mut Catalog, own: &mut BTreeSet<ProjectIndex>| {
        let indexes = added.indexes.iter().cloned();
        if owner.project.is_some() {
            let is_global = |index: &Index| {
                without_ancestor.contains(&ProjectIndex { index: index.clone(), has_ancestor: false })
            };
            own.extend(
                indexes.filter(|it| !is_global(it)).map(|index| ProjectIndex { index, has_ancestor: true }),
            );
        } else {
            catalog.indexes.extend(indexes);
            catalog.indexes.retain(|index| !dropped.contains(&index.to_string()));
        }
        own.extend(without_ancestor.iter().cloned());
        own.retain(|own| !dropped.contains(&own.index.to_string()));
    };
    let deadline = Instant::now() + 2 * QUICK_TIMEOUT;
    node.membership().change_indexes(owner.id(), edit, deadline).await.map_err(unchanged)?;
    list(State(node), Query(owner)).await
}

/// The answer to a change of the map that has failed.
pub(super) fn unchanged(error: Error) -> Refusal {
    match error {
        Error::Invalid(why) => bad_request(format!("{why}. Nothing was changed")),
        error => (
            StatusCode::SERVICE_UNAVAILABLE,
            format!("{error}. The change may have been made. It is safe to repeat"),
        ),
    }
}
