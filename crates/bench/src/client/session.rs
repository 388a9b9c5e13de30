//! One operation's calls, with the retries that a careful application would make.

use std::time::{Duration, Instant};

use bytes::Bytes;
use prost::Message;
use quorate_lab::Region;
use tokio::time::{sleep, timeout_at};
use tonic::{Code, Status};

use super::answer::{Committed, Found, Page};
use super::channel::frame;
use super::http2::Method;
use super::pb::commit_request::{Mode, TransactionSelector};
use super::pb::read_options::{ConsistencyType, ReadConsistency};
use super::request::{PROJECT, Query};
use super::wire::{Key, Listing, Wire};
use super::{Client, Row, pb};

const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const GRACE: Duration = Duration::from_millis(500);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

/// Which state a read sees.
#[derive(Clone)]
pub enum Reading {
    Current,
    Snapshot,
    Within(Bytes),
}

impl Reading {
    fn options(self) -> Option<pb::ReadOptions> {
        let consistency = match self {
            Reading::Current => return None,
            Reading::Snapshot => ConsistencyType::ReadConsistency(ReadConsistency::Eventual.into()),
            Reading::Within(transaction) => ConsistencyType::Transaction(transaction),
        };
        Some(pb::ReadOptions { consistency_type: Some(consistency) })
    }
}

pub struct Session<'a> {
    client: &'a Client,
    origin: Region,
    user: u32,
    /// A transaction ends at the gateway at which it began, unless that fails.
    first_region: Region,
    /// Picks the node, so that a transaction's calls go to the same one.
    position: f64,
    deadline: Instant,
    /// Whether a call that may succeed later is sent again.
    pub resends: bool,
    /// Every call that failed, even if a later one made up for it. Aborts are counted apart.
    pub errors: Vec<Status>,
    pub aborts: u64,
    pub calls: u64,
    /// How long the last commit took, with its resends.
    pub commit_took: Duration,
    /// With its resends.
    pub longest_call: Duration,
    /// The size of the last commit's mutations.
    pub commit_bytes: u64,
}

impl<'a> Session<'a> {
    pub fn new(client: &'a Client, origin: Region, user: u32, deadline: Instant) -> Session<'a> {
        Session {
            client,
            origin,
            user,
            first_region: client.serving(origin, user),
            position: client.position(user).unwrap_or_default(),
            deadline,
            resends: true,
            errors: Vec::new(),
            aborts: 0,
            calls: 0,
            commit_took: Duration::ZERO,
            longest_call: Duration::ZERO,
            commit_bytes: 0,
        }
    }

    /// Begins a read-write transaction with a call of its own, as Google's clients do.
    pub async fn begin(&mut self) -> Result<Bytes, Status> {
        self.begin_as(None).await
    }

    /// Reads one state in a read-only transaction, and begins again if that is aborted.
    pub async fn read_only<T>(
        &mut self,
        mut read: impl AsyncFnMut(&mut Self, Reading) -> Result<T, Status>,
    ) -> Result<T, Status> {
        self.transact(async |session| {
            let mode = pb::transaction_options::Mode::ReadOnly(Default::default());
            let transaction = session.begin_as(Some(mode)).await?;
            let seen = read(session, Reading::Within(transaction.clone())).await?;
            session.commit(transaction, Vec::new()).await.map(|_| seen)
        })
        .await
    }

    async fn begin_as(&mut self, mode: Option<pb::transaction_options::Mode>) -> Result<Bytes, Status> {
        let request = frame(&pb::BeginTransactionRequest {
            project_id: PROJECT.into(),
            transaction_options: Some(pb::TransactionOptions { mode }),
            ..Default::default()
        });
        let answer =
            pb::BeginTransactionResponse::decode(self.call(Method::BeginTransaction, request).await?);
        answer.map(|begun| begun.transaction).map_err(|why| self.failed(Status::data_loss(why.to_string())))
    }

    pub async fn lookup<K: Key>(&mut self, keys: impl AsRef<[K]>, reading: Reading) -> Result<Found, Status> {
        let (mut found, mut deferred) = self.lookup_once(keys.as_ref(), reading.clone()).await?;
        while !deferred.is_empty() {
            let more;
            (more, deferred) = Box::pin(self.lookup_once(&deferred, reading.clone())).await?;
            found = Found([found.0, more.0].concat().into());
        }
        Ok(found)
    }

    /// Also returns the keys that have been deferred.
    async fn lookup_once(
        &mut self,
        keys: &[impl Key],
        reading: Reading,
    ) -> Result<(Found, Vec<pb::Key>), Status> {
        let asked = keys.len();
        let request = Wire::frame(32 + 64 * asked, |request| {
            if let Some(options) = reading.options() {
                request.message(1, &options);
            }
            keys.iter().for_each(|key| key.write(3, request));
            request.text(8, PROJECT);
        });
        let found = Found(self.call(Method::Lookup, request).await?);
        let (answered, deferred) = (found.answered(), found.deferred());
        if answered + deferred.len() != asked || answered == 0 && asked > 0 {
            return Err(self.failed(Status::data_loss("a lookup left keys unanswered")));
        }
        Ok((found, deferred))
    }

    pub async fn query(&mut self, query: Query, reading: Reading) -> Result<Page, Status> {
        let request = frame(&pb::RunQueryRequest {
            project_id: PROJECT.into(),
            partition_id: query.partition.clone(),
            read_options: reading.options(),
            query_type: Some(pb::run_query_request::QueryType::Query(query.build())),
            ..Default::default()
        });
        self.call(Method::RunQuery, request).await.map(Page)
    }

    /// Runs a current query of the most common shape, which is cheaper to encode than any `Query`.
    pub async fn list(&mut self, listing: Listing<'_>) -> Result<Page, Status> {
        self.call(Method::RunQuery, listing.frame()).await.map(Page)
    }

    /// Visits all of a query's rows, however many pages they take.
    pub async fn scan(
        &mut self,
        query: Query,
        reading: Reading,
        mut visit: impl FnMut(Row),
    ) -> Result<(), Status> {
        let mut next = Some(Bytes::new());
        while let Some(cursor) = next {
            let page = self.query(query.clone().after(cursor), reading.clone()).await?;
            page.rows().for_each(&mut visit);
            next = page.unfinished();
        }
        Ok(())
    }

    pub async fn commit(
        &mut self,
        transaction: Bytes,
        mutations: Vec<pb::Mutation>,
    ) -> Result<Committed, Status> {
        self.send(Mode::Transactional, Some(TransactionSelector::Transaction(transaction)), mutations).await
    }

    /// A whole transaction in one call.
    pub async fn commit_at_once(&mut self, mutations: Vec<pb::Mutation>) -> Result<Committed, Status> {
        let selector = TransactionSelector::SingleUseTransaction(Default::default());
        self.send(Mode::Transactional, Some(selector), mutations).await
    }

    /// Writes to many groups, each by itself.
    pub async fn put(&mut self, mutations: Vec<pb::Mutation>) -> Result<Committed, Status> {
        self.send(Mode::NonTransactional, None, mutations).await
    }

    /// Runs a transaction again for as long as it is aborted.
    pub async fn transact<T>(
        &mut self,
        mut attempt: impl AsyncFnMut(&mut Self) -> Result<T, Status>,
    ) -> Result<T, Status> {
        loop {
            match attempt(self).await {
                Err(status) if status.code() == Code::Aborted && Instant::now() < self.deadline => {}
                outcome => return outcome,
            }
        }
    }

    async fn send(
        &mut self,
        mode: Mode,
        transaction_selector: Option<TransactionSelector>,
        mutations: Vec<pb::Mutation>,
    ) -> Result<Committed, Status> {
        let request = Wire::frame(512 * mutations.len(), |request| {
            request.fields_of(&pb::CommitRequest {
                mode: mode.into(),
                transaction_selector,
                ..Default::default()
            });
            self.commit_bytes =
                mutations.into_iter().map(|mutation| request.message(6, &mutation) as u64).sum();
            request.text(8, PROJECT);
        });
        let began = Instant::now();
        let answer = self.call(Method::Commit, request).await;
        self.commit_took = began.elapsed();
        answer.map(Committed)
    }

    async fn call(&mut self, method: Method, request: Bytes) -> Result<Bytes, Status> {
        let began = Instant::now();
        let answer = self.call_until_answered(method, request).await;
        self.longest_call = self.longest_call.max(began.elapsed());
        answer
    }

    async fn call_until_answered(&mut self, method: Method, request: Bytes) -> Result<Bytes, Status> {
        let mut backoff = FIRST_BACKOFF;
        loop {
            self.calls += 1;
            let status = match self.call_once(method, request.clone()).await {
                Ok(answer) => return Ok(answer),
                Err(status) => self.failed(status),
            };
            let passing =
                matches!(status.code(), Code::Unavailable | Code::ResourceExhausted | Code::DeadlineExceeded);
            if !(passing && self.resends) || Instant::now() + backoff >= self.deadline {
                return Err(status);
            }
            sleep(backoff.mul_f64(fastrand::f64())).await;
            backoff = MAX_BACKOFF.min(backoff * 3);
        }
    }

    async fn call_once(&self, method: Method, request: Bytes) -> Result<Bytes, Status> {
        let region = if self.errors.is_empty() {
            self.first_region
        } else {
            self.client.serving(self.origin, self.user)
        };
        let channel = self.client.channel(region, self.position);
        let channel =
            channel.ok_or_else(|| Status::failed_precondition(format!("no endpoint in {region}")))?;
        let call = channel.call(method, request, self.deadline);
        // The node's own refusal at the deadline says more, and spares a reset, so give it time to come.
        let answer = timeout_at((self.deadline + GRACE).into(), call).await;
        answer.unwrap_or_else(|_| Err(Status::deadline_exceeded("no answer by the operation's deadline")))
    }

    fn failed(&mut self, status: Status) -> Status {
        match status.code() {
            Code::Aborted => self.aborts += 1,
            _ => self.errors.push(status.clone()),
        }
        status
    }
}
