//! The part of a read with a `read_time` that differs from a current read's.

use std::time::Instant;

use quorate_admission::{Class, Request};
use quorate_entity::{Heed, Intent};
use quorate_protocol::Footprint;
use quorate_storage::{Reach, View};

use crate::{AttemptError, ReadRequest, Worker};

impl Worker {
    /// A view of the group as it was at `time`, and the slot that must be confirmed before it is shown. The replica must be current.
    pub(super) async fn view_at(
        &self,
        request: &ReadRequest,
        time: u64,
        deadline: Instant,
    ) -> Result<(View, quorate_protocol::Slot), AttemptError> {
        let (store, group) = (self.shared.store.clone(), request.group);
        let holds_up =
            |it: &Intent| it.may_commit_by(time) && it.holds_up(&Footprint::Everything, request.heed());
        if let Some(intent) = self.present_intent(group).await?.filter(holds_up) {
            self.await_release(group, intent.holder, Heed::Wait).await?;
        }
        let asked = Request::new(Class::Background, request.read.tenant()).by(deadline);
        let making = self.run_in_background(asked, move |is_abandoned| {
            let present = store.view(group, Reach::Disk)?;
            let past = store.view_at(&present, time, &|| is_abandoned() || Instant::now() >= deadline)?;
            Ok(past.map(|past| (past.reaching(Reach::Memory), present.head().applied)))
        });
        let past = self.or_fail(making.await?)?;
        past.ok_or(if Instant::now() >= deadline { AttemptError::Elsewhere } else { AttemptError::NoHistory })
    }
}
