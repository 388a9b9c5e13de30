//! A client that names itself as one of Google's libraries does.

use prost::Message;
use tonic::client::Grpc;
use tonic::transport::Endpoint;
use tonic::{Request, Result};

use crate::client::pb;
use crate::client::pb::read_options::ConsistencyType;
use crate::open::connect;

pub const GO: &str = "gl-go/1.25 gccl/1.29.0";
pub const JAVA: &str = "gl-java/17.0.15 gccl/2.37.0";
pub const NODE: &str = "gl-node/20.20.2 gccl/10.0.0";
pub const PHP: &str = "gl-php/8.3.0 gccl/2.4.3";
pub const RUBY: &str = "gl-ruby/3.1.2 gccl/2.15.0";

/// An endpoint, and the library's header.
#[derive(Clone, Copy)]
pub struct Library<'a>(pub &'a str, pub &'a str);

/// A lookup's reply or request, with keys that keep the fields which their library does not know.
#[derive(Clone, prost::Message)]
pub struct WholeKeys {
    #[prost(bytes = "vec", repeated, tag = "1")]
    pub found_or_options: Vec<Vec<u8>>,
    #[prost(bytes = "vec", repeated, tag = "3")]
    pub keys: Vec<Vec<u8>>,
    #[prost(string, tag = "8")]
    pub project: String,
}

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

    /// A lookup of encoded keys, as a library makes it that returns them whole.
    pub async fn lookup_whole(self, how: Option<ConsistencyType>, keys: Vec<Vec<u8>>) -> Result<WholeKeys> {
        let found_or_options = vec![pb::ReadOptions { consistency_type: how }.encode_to_vec()];
        let request = self.request(WholeKeys { found_or_options, keys, project: "test".into() });
        let mut channel = Grpc::new(Endpoint::new(format!("http://{}", self.0)).unwrap().connect_lazy());
        channel.ready().await.unwrap();
        let path = "/google.datastore.v1.Datastore/Lookup".parse().unwrap();
        Ok(channel.unary(request, path, tonic_prost::ProstCodec::default()).await?.into_inner())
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
