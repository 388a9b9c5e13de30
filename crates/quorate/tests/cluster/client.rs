//! A gRPC client for one shape of group: a `Tally` that counts its `Mark` children.

use std::collections::BTreeSet;

use pb::commit_request::{Mode, TransactionSelector};
use pb::datastore_client::DatastoreClient;
use pb::key::path_element::IdType;
use pb::mutation::Operation;
use pb::read_options::{ConsistencyType, ReadConsistency};
use pb::value::ValueType;
pub use quorate_entity::pb;
use tonic::transport::{Channel, Endpoint};
use tonic::{Result, Status};

const PROJECT: &str = "test";

#[derive(Clone)]
pub struct Client(DatastoreClient<Channel>, &'static str);

impl Client {
    pub fn new(endpoint: &str) -> Client {
        Client::of(PROJECT, endpoint)
    }

    pub fn of(project: &'static str, endpoint: &str) -> Client {
        Client(
            DatastoreClient::new(Endpoint::new(format!("http://{endpoint}")).unwrap().connect_lazy()),
            project,
        )
    }

    /// Adds a mark and counts it, in one transaction. Returns the count.
    pub async fn mark(&self, tally: i64, mark: i64) -> Result<i64> {
        let one = pb::Value { value_type: Some(ValueType::IntegerValue(1)), ..Default::default() };
        let count = pb::Mutation {
            property_mask: Some(pb::PropertyMask::default()),
            property_transforms: vec![pb::PropertyTransform {
                property: "count".into(),
                transform_type: Some(pb::property_transform::TransformType::Increment(one)),
            }],
            ..upsert(key(&[("Tally", tally)]))
        };
        let mutations = vec![count, upsert(key(&[("Tally", tally), ("Mark", mark)]))];
        let reply = self.commit(None, mutations).await?;
        Ok(integer(&reply.mutation_results[0].transform_results[0]))
    }

    /// A current read.
    pub async fn count(&self, tally: i64) -> Result<i64> {
        self.count_as(ReadConsistency::Strong, tally).await
    }

    pub async fn count_as(&self, consistency: ReadConsistency, tally: i64) -> Result<i64> {
        let how = ConsistencyType::ReadConsistency(consistency.into());
        let found = self.lookup(how, vec![key(&[("Tally", tally)])]).await?;
        Ok(found.first().map_or(0, |tally| integer(&tally.properties["count"])))
    }

    /// The count, and which of the marks up to `last` are there, in one state of the group.
    pub async fn marks(&self, tally: i64, last: i64) -> Result<(i64, BTreeSet<i64>)> {
        let how = ConsistencyType::Transaction(self.begin().await?);
        let root = self.lookup(how.clone(), vec![key(&[("Tally", tally)])]).await?;
        let keys: Vec<_> = (1..=last).map(|mark| key(&[("Tally", tally), ("Mark", mark)])).collect();
        let mut marks = BTreeSet::new();
        for keys in keys.chunks(1000) {
            for entity in self.lookup(how.clone(), keys.to_vec()).await? {
                let Some(IdType::Id(mark)) = entity.key.unwrap().path[1].id_type else {
                    panic!("not a mark")
                };
                marks.insert(mark);
            }
        }
        Ok((root.first().map_or(0, |tally| integer(&tally.properties["count"])), marks))
    }

    pub async fn lookup(&self, how: ConsistencyType, keys: Vec<pb::Key>) -> Result<Vec<pb::Entity>> {
        let read_options = Some(pb::ReadOptions { consistency_type: Some(how) });
        let request =
            pb::LookupRequest { project_id: self.1.into(), read_options, keys, ..Default::default() };
        let reply = self.0.clone().lookup(request).await?.into_inner();
        assert!(reply.deferred.is_empty());
        Ok(reply.found.into_iter().filter_map(|found| found.entity).collect())
    }

    /// One batch of a current query for all of a tally's entities.
    pub async fn batch(&self, tally: i64, start_cursor: prost::bytes::Bytes) -> Result<pb::QueryResultBatch> {
        self.batch_as(None, tally, start_cursor).await
    }

    pub async fn batch_as(
        &self,
        how: Option<ConsistencyType>,
        tally: i64,
        start_cursor: prost::bytes::Bytes,
    ) -> Result<pb::QueryResultBatch> {
        let root = Some(ValueType::KeyValue(key(&[("Tally", tally)])));
        let filter_type = Some(pb::filter::FilterType::PropertyFilter(pb::PropertyFilter {
            property: Some(pb::PropertyReference { name: "__key__".into() }),
            op: pb::property_filter::Operator::HasAncestor.into(),
            value: Some(pb::Value { value_type: root, ..Default::default() }),
        }));
        let query =
            pb::Query { filter: Some(pb::Filter { filter_type }), start_cursor, ..Default::default() };
        self.query(how, query).await
    }

    pub async fn query(
        &self,
        how: Option<ConsistencyType>,
        query: pb::Query,
    ) -> Result<pb::QueryResultBatch> {
        let read_options = how.map(|how| pb::ReadOptions { consistency_type: Some(how) });
        let query_type = Some(pb::run_query_request::QueryType::Query(query));
        let request =
            pb::RunQueryRequest { project_id: self.1.into(), query_type, read_options, ..Default::default() };
        Ok(self.0.clone().run_query(request).await?.into_inner().batch.unwrap())
    }

    /// One new id for a mark.
    pub async fn allocate_id(&self) -> Result<pb::Key> {
        let mut incomplete = key(&[("Tally", 1), ("Mark", 1)]);
        incomplete.path[1].id_type = None;
        let request = pb::AllocateIdsRequest {
            project_id: self.1.into(),
            keys: vec![incomplete],
            ..Default::default()
        };
        Ok(self.0.clone().allocate_ids(request).await?.into_inner().keys.remove(0))
    }

    pub async fn begin(&self) -> Result<prost::bytes::Bytes> {
        let request = pb::BeginTransactionRequest { project_id: self.1.into(), ..Default::default() };
        Ok(self.0.clone().begin_transaction(request).await?.into_inner().transaction)
    }

    pub async fn begin_with(&self, options: pb::TransactionOptions) -> Result<prost::bytes::Bytes> {
        let (project_id, transaction_options) = (self.1.into(), Some(options));
        let request = pb::BeginTransactionRequest { project_id, transaction_options, ..Default::default() };
        Ok(self.0.clone().begin_transaction(request).await?.into_inner().transaction)
    }

    pub async fn rollback(&self, transaction: prost::bytes::Bytes) -> Result<()> {
        let request = pb::RollbackRequest { project_id: self.1.into(), transaction, ..Default::default() };
        self.0.clone().rollback(request).await.map(drop)
    }

    pub async fn allocate_an_id(&self) -> Result<()> {
        let path = vec![pb::key::PathElement { kind: "Mark".into(), id_type: None }];
        let keys = vec![pb::Key { partition_id: None, path }];
        let request = pb::AllocateIdsRequest { project_id: self.1.into(), keys, ..Default::default() };
        self.0.clone().allocate_ids(request).await.map(drop)
    }

    /// Without a transaction, in a single-use one.
    pub async fn commit(
        &self,
        transaction: Option<prost::bytes::Bytes>,
        mutations: Vec<pb::Mutation>,
    ) -> Result<pb::CommitResponse, Status> {
        let single_use = TransactionSelector::SingleUseTransaction(pb::TransactionOptions::default());
        let request = pb::CommitRequest {
            project_id: self.1.into(),
            mode: Mode::Transactional.into(),
            transaction_selector: Some(transaction.map_or(single_use, TransactionSelector::Transaction)),
            mutations,
            ..Default::default()
        };
        Ok(self.0.clone().commit(request).await?.into_inner())
    }
}

pub fn key(path: &[(&str, i64)]) -> pb::Key {
    let element =
        |&(kind, id): &(&str, i64)| pb::key::PathElement { kind: kind.into(), id_type: Some(IdType::Id(id)) };
    pb::Key { partition_id: None, path: path.iter().map(element).collect() }
}

pub fn upsert(key: pb::Key) -> pb::Mutation {
    write(pb::Entity { key: Some(key), ..Default::default() })
}

pub fn put_noise(group: i64, part: i64, size: usize) -> pb::Mutation {
    let bytes = pb::value::ValueType::BlobValue(rand::random_iter::<u8>().take(size).collect());
    let body = pb::Value { value_type: Some(bytes), exclude_from_indexes: true, meaning: 0 };
    let key = Some(key(&[("Idle", group), ("Part", part)]));
    write(pb::Entity { key, properties: [("body".into(), body)].into() })
}

pub fn write(entity: pb::Entity) -> pb::Mutation {
    pb::Mutation { operation: Some(Operation::Upsert(entity)), ..Default::default() }
}

pub fn integer(value: &pb::Value) -> i64 {
    let Some(ValueType::IntegerValue(integer)) = value.value_type else { panic!("not an integer") };
    integer
}

/// A request of a program that may begin a transaction with a read.
pub fn keeping_ids<T>(message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.metadata_mut().insert("x-quorate-keeps-transaction-ids", "true".parse().unwrap());
    request
}
