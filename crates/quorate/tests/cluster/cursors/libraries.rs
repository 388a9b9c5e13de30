//! A client that names itself as one of Google's libraries does.

use tonic::{Request, Result};

use crate::client::pb;
use crate::client::pb::read_options::ConsistencyType;
use crate::open::connect;

pub const GO: &str = "gl-go/1.25 gccl/1.29.0";
pub const JAVA: &str = "gl-java/17.0.15 gccl/2.37.0";
pub const PHP: &str = "gl-php/8.3.0 gccl/2.4.3";
pub const RUBY: &str = "gl-ruby/3.1.2 gccl/2.15.0";

/// An endpoint, and the library's header.
#[derive(Clone, Copy)]
pub struct Library<'a>(pub &'a str, pub &'a str);

pub fn is_unfinished(batch: &pb::QueryResultBatch) -> bool {
    batch.more_results() == pb::query_result_batch::MoreResultsType::NotFinished
}

pub fn entities(results: Vec<pb::EntityResult>) -> impl Iterator<Item = pb::Entity> {
    results.into_iter().filter_map(|it| it.entity)
}

impl Library<'_> {
    fn request<T>(self, message: T) -> Request<T> {
        let mut request = Request::new(message);
        request.metadata_mut().insert("x-goog-api-client", self.1.parse().unwrap());
        request
    }

    pub async fn batch(self, how: Option<ConsistencyType>, query: pb::Query) -> Result<pb::QueryResultBatch> {
        let request = pb::RunQueryRequest {
            project_id: "test".into(),
            read_options: how.map(|how| pb::ReadOptions { consistency_type: Some(how) }),
            query_type: Some(pb::run_query_request::QueryType::Query(query)),
            ..Default::default()
        };
        Ok(connect(self.0).run_query(self.request(request)).await?.into_inner().batch.unwrap())
    }

    /// The entities of a batch and of all that follow it, for which it sends this query.
    pub async fn follow(
        self,
        how: Option<ConsistencyType>,
        query: &pb::Query,
        mut batch: pb::QueryResultBatch,
    ) -> Result<Vec<pb::Entity>> {
        let mut found = Vec::new();
        loop {
            found.extend(entities(std::mem::take(&mut batch.entity_results)));
            if !is_unfinished(&batch) {
                return Ok(found);
            }
            batch = self
                .batch(how.clone(), pb::Query { start_cursor: batch.end_cursor, ..query.clone() })
                .await?;
        }
    }

    pub async fn lookup(
        self,
        how: Option<ConsistencyType>,
        keys: Vec<pb::Key>,
    ) -> Result<pb::LookupResponse> {
        let read_options = how.map(|how| pb::ReadOptions { consistency_type: Some(how) });
        let request =
            pb::LookupRequest { project_id: "test".into(), read_options, keys, ..Default::default() };
        Ok(connect(self.0).lookup(self.request(request)).await?.into_inner())
    }
}
