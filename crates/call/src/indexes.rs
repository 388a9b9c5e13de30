//! The requests about a project's indexes.

use prost::Message as _;
use quorate_entity::{IndexMessage, ProjectIndex};
use tonic::Status;

use crate::errors::invalid;
use crate::request::Method;

/// The number of `project_id` in these requests.
pub const PROJECT_FIELD: u32 = 1;

#[derive(prost::Message)]
struct CreateIndexRequest {
    #[prost(string, tag = "1")]
    project_id: String,
    #[prost(message, optional, tag = "3")]
    index: Option<IndexMessage>,
}

/// A `GetIndexRequest` or a `DeleteIndexRequest`.
#[derive(prost::Message)]
struct NamedIndexRequest {
    #[prost(string, tag = "1")]
    project_id: String,
    #[prost(string, tag = "3")]
    index_id: String,
}

#[derive(prost::Message)]
struct ListIndexesRequest {
    #[prost(string, tag = "1")]
    project_id: String,
    #[prost(string, tag = "3")]
    filter: String,
    #[prost(int32, tag = "4")]
    page_size: i32,
    #[prost(string, tag = "5")]
    page_token: String,
}

/// What such a call asks for.
pub enum IndexCall {
    Create(ProjectIndex),
    Delete(String),
    Get(String),
    /// At most so many of those whose ids come after this one.
    List(usize, String),
}

impl IndexCall {
    /// Decodes and checks a request, and returns its project with it.
    pub fn decode(method: Method, bytes: &[u8]) -> Result<(IndexCall, String), Status> {
        let malformed = |why| method.malformed(why);
        Ok(match method {
            Method::CreateIndex => {
                let CreateIndexRequest { project_id, index } =
                    CreateIndexRequest::decode(bytes).map_err(malformed)?;
                (IndexCall::Create(index.unwrap_or_default().try_into().map_err(invalid)?), project_id)
            }
            Method::ListIndexes => {
                let request = ListIndexesRequest::decode(bytes).map_err(malformed)?;
                if !request.filter.is_empty() {
                    return Err(Status::unimplemented("indexes cannot be filtered: list them all."));
                }
                let size =
                    usize::try_from(request.page_size).ok().filter(|&size| size > 0).unwrap_or(usize::MAX);
                (IndexCall::List(size, request.page_token), request.project_id)
            }
            _ => {
                let NamedIndexRequest { project_id, index_id } =
                    NamedIndexRequest::decode(bytes).map_err(malformed)?;
                (
                    if method == Method::GetIndex {
                        IndexCall::Get(index_id)
                    } else {
                        IndexCall::Delete(index_id)
                    },
                    project_id,
                )
            }
        })
    }
}
