//! Datastore calls on counters, in few words.

use bytes::Bytes;
use quorate_entity::pb;
use quorate_entity::pb::datastore_client::DatastoreClient;
use quorate_entity::pb::read_options::ConsistencyType;
use quorate_entity::pb::value::ValueType;
use quorate_lab::NodeInfo;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Status};

#[derive(Clone)]
pub struct Client {
    channel: Channel,
    project: &'static str,
    token: Option<String>,
}

/// `Counter/NAME`, or a path of several names, with `?` for an id to allocate.
pub fn key(path: &str) -> pb::Key {
    let element = |name: &str| pb::key::PathElement {
        kind: "Counter".into(),
        id_type: (name != "?").then(|| pb::key::path_element::IdType::Name(name.into())),
    };
    pb::Key { partition_id: None, path: path.split('/').map(element).collect() }
}

pub fn add(path: &str, amount: i64) -> pb::Mutation {
    let amount = pb::Value { value_type: Some(ValueType::IntegerValue(amount)), ..Default::default() };
    let increment = pb::property_transform::TransformType::Increment(amount);
    pb::Mutation {
        operation: Some(pb::mutation::Operation::Upsert(pb::Entity {
            key: Some(key(path)),
            ..Default::default()
        })),
        property_mask: Some(pb::PropertyMask::default()),
        property_transforms: vec![pb::PropertyTransform {
            property: "n".into(),
            transform_type: Some(increment),
        }],
        ..Default::default()
    }
}

pub fn code<T>(result: Result<T, Status>) -> Code {
    result.map_or_else(|status| status.code(), |_| Code::Ok)
}

impl Client {
    pub fn to(endpoint: &Endpoint, project: &'static str, token: Option<&str>) -> Client {
        Client { channel: endpoint.connect_lazy(), project, token: token.map(String::from) }
    }

    pub fn plain(node: &NodeInfo) -> Client {
        Client::to(&format!("http://{}", node.endpoint).parse().unwrap(), "demo", None)
    }

    fn stub(&self) -> DatastoreClient<Channel> {
        DatastoreClient::new(self.channel.clone())
    }

    fn signed<T>(&self, message: T) -> Request<T> {
        let mut request = Request::new(message);
        if let Some(token) = &self.token {
            request.metadata_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
        }
        request
    }

    pub async fn begin(&self) -> Result<Bytes, Status> {
        let request = pb::BeginTransactionRequest { project_id: self.project.into(), ..Default::default() };
        Ok(self.stub().begin_transaction(self.signed(request)).await?.into_inner().transaction)
    }

    /// A counter's value. One that does not exist stands at 0.
    pub async fn get(&self, transaction: Option<&Bytes>, path: &str) -> Result<i64, Status> {
        let consistency_type = transaction.cloned().map(ConsistencyType::Transaction);
        let request = pb::LookupRequest {
            project_id: self.project.into(),
            read_options: Some(pb::ReadOptions { consistency_type }),
            keys: vec![key(path)],
            ..Default::default()
        };
        let found = self.stub().lookup(self.signed(request)).await?.into_inner().found.pop();
        match found.and_then(|found| found.entity?.properties.remove("n")?.value_type) {
            Some(ValueType::IntegerValue(n)) => Ok(n),
            _ => Ok(0),
        }
    }

    pub async fn lookup(&self, keys: Vec<pb::Key>) -> Result<pb::LookupResponse, Status> {
        let request = pb::LookupRequest { project_id: self.project.into(), keys, ..Default::default() };
        Ok(self.stub().lookup(self.signed(request)).await?.into_inner())
    }

    /// Looks the keys up in a read-only transaction, which is a new one unless it is given.
    pub async fn lookup_read_only(
        &self,
        transaction: Option<Bytes>,
        keys: Vec<pb::Key>,
    ) -> Result<pb::LookupResponse, Status> {
        let mode = Some(pb::transaction_options::Mode::ReadOnly(Default::default()));
        let new = ConsistencyType::NewTransaction(pb::TransactionOptions { mode });
        let consistency_type = Some(transaction.map_or(new, ConsistencyType::Transaction));
        let read_options = Some(pb::ReadOptions { consistency_type });
        let request =
            pb::LookupRequest { project_id: self.project.into(), keys, read_options, ..Default::default() };
        let mut request = self.signed(request);
        request.metadata_mut().insert(crate::over_http::KEEPS_IDS, "true".parse().unwrap());
        Ok(self.stub().lookup(request).await?.into_inner())
    }

    /// Completes the keys with new ids.
    pub async fn allocate(&self, keys: Vec<pb::Key>) -> Result<Vec<pb::Key>, Status> {
        let request = pb::AllocateIdsRequest { project_id: self.project.into(), keys, ..Default::default() };
        Ok(self.stub().allocate_ids(self.signed(request)).await?.into_inner().keys)
    }

    pub async fn reserve(&self, keys: Vec<pb::Key>) -> Result<(), Status> {
        let request = pb::ReserveIdsRequest { project_id: self.project.into(), keys, ..Default::default() };
        self.stub().reserve_ids(self.signed(request)).await.map(drop)
    }

    /// The first batch of a query.
    pub async fn run(&self, query: pb::Query) -> Result<pb::QueryResultBatch, Status> {
        self.run_with(pb::read_options::ReadConsistency::Strong, query).await
    }

    pub async fn run_with(
        &self,
        consistency: pb::read_options::ReadConsistency,
        query: pb::Query,
    ) -> Result<pb::QueryResultBatch, Status> {
        self.run_in(ConsistencyType::ReadConsistency(consistency.into()), query).await
    }

    pub async fn run_in(
        &self,
        state: ConsistencyType,
        query: pb::Query,
    ) -> Result<pb::QueryResultBatch, Status> {
        let query_type = Some(pb::run_query_request::QueryType::Query(query));
        let read_options = Some(pb::ReadOptions { consistency_type: Some(state) });
        let request = pb::RunQueryRequest {
            project_id: self.project.into(),
            query_type,
            read_options,
            ..Default::default()
        };
        Ok(self.stub().run_query(self.signed(request)).await?.into_inner().batch.unwrap())
    }

    pub async fn run_gql(&self, text: &str) -> Result<pb::RunQueryResponse, Status> {
        let gql = pb::GqlQuery { query_string: text.into(), ..Default::default() };
        let query_type = Some(pb::run_query_request::QueryType::GqlQuery(gql));
        let request =
            pb::RunQueryRequest { project_id: self.project.into(), query_type, ..Default::default() };
        Ok(self.stub().run_query(self.signed(request)).await?.into_inner())
    }

    /// The cursor after the first entity under `ancestor`, starting from `start_cursor`.
    pub async fn page(&self, ancestor: &str, start_cursor: Bytes) -> Result<Bytes, Status> {
        let filter = pb::filter::FilterType::PropertyFilter(pb::PropertyFilter {
            property: Some(pb::PropertyReference { name: "__key__".into() }),
            op: pb::property_filter::Operator::HasAncestor.into(),
            value: Some(pb::Value {
                value_type: Some(ValueType::KeyValue(key(ancestor))),
                ..Default::default()
            }),
        });
        let filter = Some(pb::Filter { filter_type: Some(filter) });
        Ok(self
            .run(pb::Query { filter, start_cursor, limit: Some(1), ..Default::default() })
            .await?
            .end_cursor)
    }

    pub async fn commit(
        &self,
        transaction: Option<&Bytes>,
        mutations: &[pb::Mutation],
    ) -> Result<pb::CommitResponse, Status> {
        let mode = transaction
            .map_or(pb::commit_request::Mode::NonTransactional, |_| pb::commit_request::Mode::Transactional);
        let request = pb::CommitRequest {
            project_id: self.project.into(),
            mode: mode.into(),
            mutations: mutations.to_vec(),
            transaction_selector: transaction
                .cloned()
                .map(pb::commit_request::TransactionSelector::Transaction),
            ..Default::default()
        };
        Ok(self.stub().commit(self.signed(request)).await?.into_inner())
    }

    pub async fn rollback(&self, transaction: &Bytes) -> Result<(), Status> {
        let (project_id, transaction) = (self.project.into(), transaction.clone());
        let request = pb::RollbackRequest { project_id, transaction, ..Default::default() };
        self.stub().rollback(self.signed(request)).await.map(drop)
    }
}
