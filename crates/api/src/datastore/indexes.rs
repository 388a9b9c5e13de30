//! The calls of `google.datastore.admin.v1.DatastoreAdmin` for a project's indexes.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use prost::Message as _;
use quorate_call::indexes::IndexCall;
use quorate_call::message::Message;
use quorate_call::{errors, invalid};
use quorate_entity::IndexMessage;
use quorate_node::{Error, WRITE_LIFE};
use quorate_worker::in_own_task;
use tonic::Status;

use super::Call;

/// What a call takes of its worker's time for each of its project's indexes.
const TIME_PER_INDEX: Duration = Duration::from_micros(3);
const PACKAGE: &str = "google.datastore.admin.v1";

#[derive(prost::Message)]
struct ListIndexesResponse {
    #[prost(message, repeated, tag = "1")]
    indexes: Vec<IndexMessage>,
    #[prost(string, tag = "2")]
    next_page_token: String,
}

/// `google.longrunning.Operation`.
#[derive(prost::Message)]
struct Operation {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(message, optional, tag = "2")]
    metadata: Option<prost_types::Any>,
    #[prost(bool, tag = "3")]
    done: bool,
    #[prost(message, optional, tag = "5")]
    response: Option<prost_types::Any>,
}

#[derive(prost::Message)]
struct IndexOperationMetadata {
    #[prost(string, tag = "3")]
    index_id: String,
}

impl Call<'_> {
    pub(super) async fn manage_indexes(&self, call: IndexCall) -> Result<Message, Status> {
        let (project, membership) = (self.database[0], self.node.membership());
        let deadline = self.deadline.min(Instant::now() + WRITE_LIFE);
        // Other projects' calls may wait for this one's read.
        let (reader, name) = (membership.clone(), project.to_owned());
        let declared = in_own_task(async move { reader.project_indexes(&name, deadline).await }).await;
        let declared = declared.map_err(errors::failed_harmlessly)?;
        self.router.worker().admission().charge_work(self.tenant, TIME_PER_INDEX * declared.len() as u32);
        let find = |id: &str| {
            let missing = || {
                Status::not_found(
                    "the project has no index with this id. ListIndexes shows those that it has.",
                )
            };
            declared.iter().find(|index| index.id() == id).cloned().ok_or_else(missing)
        };
        let (index, is_wanted) = match call {
            IndexCall::Get(id) => return Ok(Message::of(&find(&id)?.to_message(project))),
            IndexCall::List(size, after) => {
                let mut indexes = Vec::from_iter(declared.iter().map(|index| index.to_message(project)));
                indexes.retain(|index| index.index_id > after);
                indexes.sort_unstable_by(|a, b| a.index_id.cmp(&b.index_id));
                let next_page_token =
                    if indexes.len() > size { indexes[size - 1].index_id.clone() } else { String::new() };
                indexes.truncate(size);
                return Ok(Message::of(&ListIndexesResponse { indexes, next_page_token }));
            }
            IndexCall::Create(index) if declared.contains(&index) => {
                return Err(Status::already_exists(format!(
                    "the project has this index, with the id {}.",
                    index.id()
                )));
            }
            IndexCall::Create(index) => (index, true),
            IndexCall::Delete(id) => (find(&id)?, false),
        };
        if let Some(pass) = self.pass {
            pass.confirm(deadline).await?;
        }
        let change = |_: &mut _, all: &mut BTreeSet<_>| {
            _ = if is_wanted { all.insert(index.clone()) } else { all.remove(&index) }
        };
        membership.change_indexes(project, change, deadline).await.map_err(|error| match error {
            Error::Invalid(why) => invalid(why),
            error => {
                Status::unavailable(format!("{error}. The change may have been made. It is safe to repeat."))
            }
        })?;
        let any = |name, value| {
            Some(prost_types::Any { type_url: format!("type.googleapis.com/{PACKAGE}.{name}"), value })
        };
        Ok(Message::of(&Operation {
            name: format!("projects/{project}/operations/{}", index.id()),
            metadata: any(
                "IndexOperationMetadata",
                IndexOperationMetadata { index_id: index.id() }.encode_to_vec(),
            ),
            done: true,
            response: any("Index", index.to_message(project).encode_to_vec()),
        }))
    }
}
