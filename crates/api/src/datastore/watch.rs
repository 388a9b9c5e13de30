//! `Watch`, a method of our own, which tells its caller whenever one of some groups has changed.

use std::rc::Rc;
use std::time::Instant;

use bytes::Bytes;
use futures_util::stream::{self};
use futures_util::{StreamExt, TryFutureExt};
use quorate_admission::{Class, Request};
use quorate_call::{Changes, failed_harmlessly, interrupted, invalid};
use quorate_entity::tenant_of;
use quorate_entity::watch::WatchRequest;
use quorate_node::{WRITE_LIFE, Watch, WatchError};
use tonic::Status;

use super::{Datastore, refusal};
use crate::auth::{Access, Pass};

fn ended(why: WatchError) -> Status {
    match why {
        WatchError::Full => {
            Status::resource_exhausted(format!("{why}. End some watches, or use another node."))
        }
        WatchError::Ahead { .. } => Status::out_of_range(format!(
            "{why}. That is not a version of this group, or the group was restored. Read it anew, and watch from version 0."
        )),
        WatchError::Stopped { .. } | WatchError::Unavailable(_) => interrupted(why),
    }
}

impl Datastore {
    /// Answers an encoded request. With no `pass`, the caller may do anything.
    pub fn watch(self: Rc<Self>, request: Bytes, pass: Option<Pass>) -> Changes {
        let next = async |(mut watch, pass): (Watch, Option<Pass>)| {
            let message = watch.next().await;
            // An error can show a version too.
            if let Some(pass) = &pass {
                pass.confirm(Instant::now() + WRITE_LIFE).await?;
            }
            Ok(Some(((message.map_err(ended)?, watch.vouches_for()), (watch, pass))))
        };
        let opening = async move {
            let watch = Box::pin(self.open_watch(request, pass.as_ref())).await?;
            Ok(stream::try_unfold((watch, pass), next))
        };
        opening.try_flatten_stream().boxed_local()
    }

    async fn open_watch(&self, request: Bytes, pass: Option<&Pass>) -> Result<Watch, Status> {
        let (bytes, request) = (request.len(), WatchRequest::parse(request).map_err(invalid)?);
        pass.map_or(Ok(()), |pass| pass.grant.check(Access::Read, Some(&request.project_id)))?;
        self.node.check_open().map_err(failed_harmlessly)?;
        let (tenant, worker) = (tenant_of(request.project_id.as_bytes()), self.router.worker());
        let asked = Request::new(Class::Background, tenant).holding(bytes);
        let checking = worker.run_in_background(asked, move |_| request.positions());
        let groups = checking.await.map_err(|why| refusal(&self.router, why))?.map_err(invalid)?;
        Watch::new(self.router.clone(), tenant, groups).map_err(ended)
    }
}
