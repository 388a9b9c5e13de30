//! Queries and aggregations without an ancestor.

use quorate_call::message::Message;
use quorate_call::{errors, invalid, message::splice};
use quorate_entity::global::GlobalQuery;
use quorate_entity::{Period, Reply};
use quorate_node::{Bookmark, Error};
use quorate_worker::Consistency;
use tonic::Status;

use super::{Call, read_time};

/// The error of a query without an ancestor.
pub fn failed(error: Error) -> Status {
    match error {
        Error::SnapshotLost => Status::aborted(
            "the query cannot go on, because one group or one transaction has changed results both in its earlier batches and in \
             those to come, or a node has lost the states that those have shown. Run the query again: with a read_time, it keeps \
             one state. To go on from this cursor in the present state, give the query a higher limit than it had, or any limit \
             if it had none.",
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
        let at_last_time =
            Bookmark::time_to_go_on_at(&query, lag.0).map(|time| (time, query.clone().at(time)));
        let reply = match (self.router.gather(query, lag, self.deadline).await, at_last_time) {
            (Err(Error::SnapshotLost), Some((time, query)))
                if self.check_time_of_scan(time).await.is_ok() =>
            {
                let reply = Box::pin(self.router.gather(query, lag, self.deadline)).await;
                reply.map_err(
                    |error| if matches!(error, Error::NoHistory) { Error::SnapshotLost } else { error },
                )
            }
            (reply, _) => reply,
        };
        let (reply, period) = reply.map_err(failed)?;
        reply.check_end().map_err(invalid)?;
        Ok(self.global_message(&reply, period, how))
    }

    /// The message for the reply to a query, which is true at these times.
    pub(super) fn global_message(&self, reply: &Reply, period: Period, how: Consistency) -> Message {
        let mut body = reply.body.to_vec();
        // No query without an ancestor could be read at an older time, so its reply names none.
        let can_be_read =
            |&time: &u64| how == Consistency::At(time) || time >= self.oldest_time(self.node.stamp());
        read_time::put(
            self.method,
            self.version_within(period, how, 0).filter(can_be_read).and_then(|it| self.read_time_of(it)),
            &mut body,
            0,
        );
        splice(&body, None)
    }
}
