//! Receivers that do not answer. Their letters are passed over until they do, or each would hold up a page, and its memory, for seconds.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::{Duration, Instant};

use quorate_entity::Commit;
use quorate_protocol::GroupId;
use quorate_txn::queue::Courier;
use quorate_txn::spanning::Logs;
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::{Round, Router};

const ASK_EVERY: Duration = Duration::from_millis(500);
/// A receiver's letters may all be gone by then. If not, the next parcel finds it silent again.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// The receivers that one worker is passing over.
#[derive(Default)]
pub struct Silent(RefCell<BTreeSet<GroupId>>);

impl Silent {
    pub fn has(&self, receiver: GroupId) -> bool {
        self.0.borrow().contains(&receiver)
    }
}

impl Router {
    /// Passes a receiver over until its log takes a step that changes nothing. That needs all that a parcel needs.
    pub(super) fn pass_over(self: &Rc<Self>, receiver: GroupId) {
        if !self.couriers.silent.0.borrow_mut().insert(receiver) {
            return;
        }
        let (router, began) = (self.clone(), Instant::now());
        spawn_local(async move {
            let round = Round::of(&router);
            let ask = async || {
                round
                    .send(receiver, Commit::remove(Vec::new(), round.stamp().await?.version()).into_txn())
                    .await
            };
            while began.elapsed() < FORGET_AFTER && ask().await.is_err() {
                sleep(ASK_EVERY).await;
            }
            router.couriers.silent.0.borrow_mut().remove(&receiver);
        });
    }
}
