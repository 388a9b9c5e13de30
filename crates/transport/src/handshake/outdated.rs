//! Keeping apart from a cluster that still runs at a version which this release has dropped.
//!
//! The last release offers all its versions from the cluster's on, and its answer does not say at which it runs. So a version
//! in common is not enough. See journal/membership/leaving-version-12.md.

use quorate_protocol::version::{FIRST, OLDEST};

use super::*;

/// Why a member is refused that offers these versions, if it is. The lowest is the one at which it runs.
pub(super) fn objection(theirs: &RangeInclusive<u32>) -> Option<String> {
    (*theirs.start() < OLDEST).then(|| {
        format!(
            "the caller still runs at version {}, and it cannot. Give the caller this release",
            theirs.start()
        )
    })
}

impl Transport {
    /// The versions that this process offers in a call. While its map is from before [`OLDEST`], any node of the last release
    /// may be running by that map. So it then offers members only what that release lacks.
    pub(super) fn offer(&self, purpose: &Purpose) -> RangeInclusive<u32> {
        let has_old_map = self.peers.as_ref().is_some_and(|it| it.directory.map().cluster_version < OLDEST);
        let (oldest, newest) = self.versions().into_inner();
        if has_old_map && purpose.is_for_members() { OLDEST + 1..=newest } else { oldest..=newest }
    }

    /// What the operator must do, if the node at that address is a member that runs at a dropped version. Only such a node
    /// welcomes a caller that offers nothing else. The error says that nobody has answered.
    pub async fn advice_if_outdated(
        &self,
        address: &str,
        region: Option<RegionId>,
    ) -> io::Result<Option<String>> {
        let probe = async {
            let socket = self.connect(address, region).await?;
            io::Result::Ok(self.greet_at(socket, None, Purpose::Probe, FIRST..=OLDEST - 1).await)
        };
        let greeted = tokio::time::timeout(HANDSHAKE_TIMEOUT, probe).await??;
        Ok(greeted.ok().filter(|it| it.peer.membership.is_some()).map(|it| {
            format!(
                "{} still runs at version {}, which this release cannot join. Either start this node with the release that has \
                 version {OLDEST} again, run `quorate cluster upgrade` with that, and then install this one node by node. Or stop \
                 every node, and start them all with this release",
                it.peer.name,
                OLDEST - 1
            )
        }))
    }
}
