//! A node refuses the commits that their library may send twice, since only a gateway can tell the copy from a new commit.
//! See journal/transactions/libraries-that-repeat-commits-use-a-gateway.md.

use quorate_call::Resends;
use quorate_call::writes::Writes;
use quorate_protocol::version::Feature;
use tonic::Status;

use super::Call;

impl Call<'_> {
    /// Fails if a client has sent this commit to a node itself, and one crash could make its library apply it twice.
    pub(super) fn refuse_if_repeatable(&self, writes: &Writes) -> Result<(), Status> {
        let (caller, config) = (&self.caller, self.node.config());
        let what = match self.handle {
            _ if caller.errand().is_some() || writes.mutations.is_empty() => return Ok(()),
            None if caller.conduct.resends == Resends::Surely => "send a commit again whose answer was lost",
            // A later copy of a commit that has been sent only asks what has become of it.
            Some(handle) if caller.library.reruns_without_a_rollback() && self.is_open(handle) => {
                "run a transaction again while its node is down"
            }
            _ => return Ok(()),
        };
        if config.is_standalone
            || config.allow_repeatable_commits
            || !self.node.map().allows(Feature::DirectCommitsAreGuarded)
        {
            return Ok(());
        }
        Err(Status::failed_precondition(format!(
            "this client library must write through a gateway, because it may {what}, which a node would apply twice. \
             Nothing was written. Run `quorate gateway` beside the application, and give the client its address. \
             An operator who accepts the risk can set allow_repeatable_commits = true on the nodes."
        )))
    }
}
