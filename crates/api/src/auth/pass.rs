//! The token that a request showed, which is checked again whenever the request has waited.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_call::token::{Grant, Hash, unauthenticated};
use tonic::Status;

use super::keeper::Keeper;

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A token that was good when its request's head arrived.
#[derive(Clone)]
pub struct Pass {
    pub(crate) keeper: Arc<Keeper>,
    pub(crate) hash: Hash,
    pub(crate) grant: Arc<Grant>,
}

/// The refusal of a request whose token the node cannot judge.
pub fn unconfirmed() -> Status {
    Status::unavailable(
        "no majority of the regions has confirmed this node's list of tokens recently, so it cannot tell \
         whether the token is good. This call did nothing. Try again, or use another node.",
    )
}

impl Pass {
    /// Looks a token up. One that an unconfirmed book lacks may be new, so that is no final refusal.
    pub async fn of(keeper: &Arc<Keeper>, hash: Hash) -> Result<Pass, Status> {
        let judge = || {
            // In this order, a book that is confirmed meanwhile is not mistaken for one that lacks the token.
            let (is_confirmed, is_unproven) =
                (keeper.is_confirmed(), || keeper.unproven_grant(hash).is_some());
            let look = || keeper.read(|book| book.get(hash).map(|_| book.grant(hash).cloned()));
            look().or_else(|| (is_confirmed && !is_unproven()).then(|| look().flatten()))
        };
        let judged = match judge() {
            None => {
                Box::pin(keeper.node.wait_unless_cut_off(judge, Instant::now() + super::keeper::LEASE)).await
            }
            judged => judged,
        };
        let grant = judged.ok_or_else(unconfirmed)?.ok_or_else(unauthenticated)?;
        Ok(Pass { keeper: keeper.clone(), hash, grant })
    }

    /// The same for a request to vouch, which is how a node without a majority gets one. It may show a token that is not
    /// in the book yet, since it then needs the code from the node's log as well.
    pub async fn for_vouching(keeper: &Arc<Keeper>, hash: Hash) -> Result<Pass, Status> {
        match keeper.unproven_grant(hash) {
            Some(grant) => Ok(Pass { keeper: keeper.clone(), hash, grant }),
            None => Pass::of(keeper, hash).await,
        }
    }

    /// Fails if this node has heard since that the token is revoked.
    pub fn recheck(&self) -> Result<(), Status> {
        self.keeper.read(|book| book.grant(self.hash).is_some()).then_some(()).ok_or_else(unauthenticated)
    }

    /// Checks the token against a book that a majority has confirmed. Every request does this, but for the
    /// three kinds below.
    pub async fn confirm(&self, deadline: Instant) -> Result<(), Status> {
        self.confirm_by(Keeper::is_confirmed, deadline).await
    }

    async fn confirm_by(&self, is_current: fn(&Keeper) -> bool, deadline: Instant) -> Result<(), Status> {
        let look = || is_current(&self.keeper).then_some(());
        let confirmed = self.keeper.node.wait_unless_cut_off(look, deadline).await;
        self.recheck()?;
        confirmed.ok_or_else(unconfirmed)
    }

    /// Checks the token against the books of a majority that may itself be recovering. Only vouching does
    /// this, because it is how such a majority gets back into good standing.
    pub async fn confirm_for_vouching(&self, deadline: Instant) -> Result<(), Status> {
        let look = || self.keeper.is_compared().then_some(());
        let compared = self.keeper.node.wait_briefly_for(look, deadline).await;
        if self.keeper.unproven_grant(self.hash).is_none() {
            self.recheck()?;
        }
        compared.ok_or_else(unconfirmed)
    }

    /// Whether the caller may vouch for this node's disk. Nodes that all missed a revocation look just like nodes
    /// that have rebooted, so without a confirmed book the caller must also show a code from the node's log.
    pub fn may_vouch(&self, code: Option<&str>) -> bool {
        (self.keeper.is_confirmed() && self.recheck().is_ok()) || self.has_code(code, "vouch for this disk")
    }

    /// Whether the caller has shown the code that proves access to this machine. If not, the code is written to the node's log.
    pub fn has_code(&self, code: Option<&str>, wish: &str) -> bool {
        let expected = &self.keeper.machine_code;
        let has_code = code.is_some_and(|code| Hash::of(code.as_bytes()) == Hash::of(expected.as_bytes()));
        if !has_code {
            tracing::warn!("somebody has asked to {wish}. If that was you, add --code {expected}");
        }
        has_code
    }

    /// Checks the token for a read, which needs an upheld book. A token can be made to do without for snapshot reads.
    pub async fn confirm_for_read(&self, is_snapshot_read: bool, deadline: Instant) -> Result<(), Status> {
        match is_snapshot_read && self.grant.reads_without_majority {
            true => self.confirm_unless_cut_off(deadline).await,
            false => self.confirm_by(Keeper::is_upheld, deadline).await,
        }
    }

    /// Checks the token once more before a read's result leaves. The read may have waited for seconds, and what it
    /// found may be newer than a revocation.
    pub fn recheck_for_result(&self, is_snapshot_read: bool) -> Result<(), Status> {
        let can_tell = self.keeper.is_upheld() || (is_snapshot_read && self.grant.reads_without_majority);
        self.recheck()?;
        can_tell.then_some(()).ok_or_else(unconfirmed)
    }

    /// Checks the token for a request that must also work without a majority. A node that has just
    /// started or been paused first gets a chance to bring its book up to date. One whose disk may be
    /// empty or an older copy must have it confirmed.
    pub async fn confirm_unless_cut_off(&self, deadline: Instant) -> Result<(), Status> {
        let keeper = &self.keeper;
        let is_cut_off = || keeper.has_failed_to_confirm() && keeper.is_usable();
        keeper
            .node
            .wait_briefly_for(|| (keeper.is_confirmed() || is_cut_off()).then_some(()), deadline)
            .await;
        self.recheck()?;
        keeper.is_usable().then_some(()).ok_or_else(unconfirmed)
    }

    /// Ends when the token is revoked, or when the node can no longer tell.
    pub async fn lapsed(&self) -> Status {
        while self.keeper.is_confirmed() && self.recheck().is_ok() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        Status::unavailable(
            "the request was stopped, because its token was revoked or this node lost touch with the majority. \
             It may have taken effect. Look at the cluster's state before you send it again.",
        )
    }
}
