//! Queries and aggregations without an ancestor.

use quorate_call::message::Message;
use quorate_call::{errors, invalid, message::splice};
use quorate_entity::global::GlobalQuery;
use quorate_entity::{Period, Reply};
use quorate_node::Error;
use quorate_worker::Consistency;
use tonic::Status;

use super::{Call, read_time};

/// The error of a query without an ancestor.
pub fn failed(error: Error) -> Status {
    match error {
        Error::SnapshotLost => Status::aborted(
            "the query cannot go on, because a group's results have changed both in its earlier batches and in those \
                 to come, or a node has lost the states that those have shown. Run the query again. To go on from this \
                 cursor in the present state, give the query a higher limit than it had, or any limit if it had none.",
        ),
        error => errors::failed_harmlessly(error),
    }
}

impl Call<'_> {
    pub(super) async fn query_globally(
        &self,
        mut query: GlobalQuery,
        how: Consistency,
    ) -> Result<Message, Status> {
        if let Consistency::At(time) = how {
            query = query.at(time);
        }
        if let Some(plan) = query.plan() {
            return Ok(splice(&plan.body, None));
        }
        let lag = (how == Consistency::Snapshot, self.caller.needs.max_lag);
        let reply = self.router.gather(query, lag, self.deadline).await;
        let (reply, period) = reply.map_err(failed)?;
        reply.check_end().map_err(invalid)?;
        Ok(self.global_message(&reply, period, how))
    }

    /// The message for the reply to a query, which is true at these times.
    pub(super) fn global_message(&self, reply: &Reply, period: Period, how: Consistency) -> Message {
        let mut body = reply.body.to_vec();
        read_time::put(self.method, self.time_within(period, how, 0), &mut body, 0);
        splice(&body, None)
    }
}
