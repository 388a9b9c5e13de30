//! `/admin/indexes`: the declared composite indexes, which live in the system group.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::{Query, State};
use http::StatusCode;
use quorate_entity::{Catalog, ProjectIndex, Scope};
use quorate_node::{Error, Node};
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

pub async fn list(
    State(node): State<Arc<Node>>,
    Query(owner): Query<Owner>,
) -> Result<Json<Indexes>, Refusal> {
    let deadline = Instant::now() + QUICK_TIMEOUT;
    let catalog = match &owner.project {
        None => node.membership().catalog(deadline).await,
        Some(project) => node.membership().project_indexes(project, deadline).await.map(|own| Catalog {
            indexes: own.iter().map(|own| own.index.clone()).collect(),
            ..Catalog::default()
        }),
    };
    let catalog = catalog.map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))?;
    Ok(Json(Indexes {
        names: catalog.indexes.iter().map(ToString::to_string).collect(),
        yaml: catalog.to_yaml(),
    }))
}

pub async fn change(
    State(node): State<Arc<Node>>,
    Query(owner): Query<Owner>,
    Json(change): Json<IndexChange>,
) -> Result<Json<Indexes>, Refusal> {
    let (added, dropped) = match change {
        IndexChange::Apply(yaml) => (Catalog::from_yaml(&yaml).map_err(bad_request)?, Vec::new()),
        IndexChange::Drop(names) => (Catalog::default(), names),
    };
    let edit = |catalog: &mut Catalog| {
        catalog.indexes.extend(added.indexes.iter().cloned());
        catalog.indexes.retain(|index| !dropped.contains(&index.to_string()));
    };
    let edit_own = |own: &mut BTreeSet<ProjectIndex>| {
        own.extend(
            added.indexes.iter().map(|index| ProjectIndex { index: index.clone(), has_ancestor: true }),
        );
        own.retain(|own| !dropped.contains(&own.index.to_string()));
    };
    let deadline = Instant::now() + 2 * QUICK_TIMEOUT;
    let changed = match &owner.project {
        None => node.membership().change_catalog(edit, deadline).await,
        Some(project) => {
            Scope::new(project, "").map_err(bad_request)?;
            node.membership().change_project_indexes(project, edit_own, deadline).await
        }
    };
    changed.map_err(unchanged)?;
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
