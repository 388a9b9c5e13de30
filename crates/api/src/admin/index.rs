//! `/admin/indexes`: the declared composite indexes, which live in the system group.

use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::State;
use http::StatusCode;
use quorate_entity::Catalog;
use quorate_node::{Error, Node};
use serde::{Deserialize, Serialize};

use super::{QUICK_TIMEOUT, Refusal, bad_request};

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

pub async fn list(State(node): State<Arc<Node>>) -> Result<Json<Indexes>, Refusal> {
    let catalog = node.membership().catalog(Instant::now() + QUICK_TIMEOUT).await;
    let catalog = catalog.map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))?;
    Ok(Json(Indexes {
        names: catalog.indexes.iter().map(ToString::to_string).collect(),
        yaml: catalog.to_yaml(),
    }))
}

pub async fn change(
    State(node): State<Arc<Node>>,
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
    node.membership().change_catalog(edit, Instant::now() + 2 * QUICK_TIMEOUT).await.map_err(|error| {
        match error {
            Error::Invalid(why) => bad_request(format!("{why}. Nothing was changed")),
            error => (
                StatusCode::SERVICE_UNAVAILABLE,
                format!("{error}. The change may have been made. It is safe to repeat"),
            ),
        }
    })?;
    list(State(node)).await
}
