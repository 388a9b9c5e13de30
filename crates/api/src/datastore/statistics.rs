//! Queries of `__Stat_Total__` and `__Stat_Kind__`.

use std::time::Instant;

use quorate_call::message::{Message, splice};
use quorate_entity::global::GlobalQuery;
use quorate_entity::pb::{self, read_options::ConsistencyType};
use quorate_protocol::version::Feature;
use tonic::Status;

use super::Call;
use crate::admin::asking::{Question, ask};
use crate::admin::sizes::Statistics;

impl Call<'_> {
    pub(super) async fn query_statistics(
        &self,
        query: GlobalQuery,
        database: [String; 2],
        options: Option<pb::ReadOptions>,
    ) -> Result<Message, Status> {
        let consistency = options.and_then(|it| it.consistency_type);
        if self.handle.is_some() || !matches!(consistency, None | Some(ConsistencyType::ReadConsistency(_))) {
            return Err(Status::invalid_argument(
                "statistics are estimates, so they cannot be read in a transaction or at a read_time.",
            ));
        }
        if !self.node.map().allows(Feature::Statistics) {
            return Err(Status::unimplemented(
                "statistics need a cluster at version 14. Run `quorate cluster upgrade`.",
            ));
        }
        let (node, question) = (self.datastore.node.clone(), Question::Statistics { database });
        let time_limit = self.deadline.saturating_duration_since(Instant::now());
        let asking =
            self.node.control().spawn(async move { ask(&node, node.id(), &question, time_limit).await });
        let answer = asking.await.map_err(|why| why.to_string()).and_then(|it| it);
        let (kinds, time): Statistics = answer.map_err(Status::unavailable)?;
        let reply =
            self.router.worker().continue_in_background(move || query.answer_from(&kinds, time)).await;
        Ok(splice(&reply.map_err(|why| Status::unavailable(why.to_string()))?.body, None))
    }
}
