//! Which cluster a gateway serves. It chooses one at its start, and then uses no node of any other.
//! See journal/network/which-cluster-a-gateway-serves.md.

use parking_lot::Mutex;
use quorate_call::wire::Welcome;
use serde::{Deserialize, Serialize};
use tonic::Status;
use xxhash_rust::xxh3::xxh3_64;

use crate::list::List;

/// What a node says of the cluster that it belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterId {
    /// As in [`Welcome::cluster`].
    pub creation: u128,
    /// As in [`Welcome::identity`].
    pub identity: Option<u128>,
}

impl ClusterId {
    pub fn of(welcome: &Welcome) -> ClusterId {
        ClusterId { creation: welcome.cluster, identity: welcome.identity }
    }

    /// Whether nothing tells the two apart.
    pub fn may_be(self, other: ClusterId) -> bool {
        self.creation == other.creation
            && self.identity.zip(other.identity).is_none_or(|(ours, theirs)| ours == theirs)
    }

    /// All that is known of a cluster of which two nodes have said these.
    pub fn refined_by(self, other: ClusterId) -> ClusterId {
        ClusterId { identity: self.identity.or(other.identity), ..self }
    }
}

/// What the seeds have said in one round.
pub struct Poll {
    pub heard: Vec<ClusterId>,
    pub asked: usize,
    /// Whether the other seeds have failed.
    pub is_final: bool,
    /// Whether they have done so for so long that their addresses may be outdated.
    pub is_overdue: bool,
}

impl Poll {
    fn votes(&self, cluster: ClusterId) -> usize {
        self.heard.iter().filter(|it| it.may_be(cluster)).count()
    }

    /// Whether no other cluster can have more of the seeds.
    pub fn confirms(&self, cluster: ClusterId) -> bool {
        2 * self.votes(cluster) >= self.asked
    }

    /// The cluster of more than half of the seeds.
    pub fn majority(&self) -> Option<ClusterId> {
        let leading = self.heard.iter().copied().max_by_key(|&it| (self.votes(it), it.identity.is_some()));
        leading.filter(|&it| 2 * self.votes(it) > self.asked)
    }
}

/// What a gateway that has no cluster yet makes of its seeds' answers.
#[derive(Debug, PartialEq)]
pub enum Choice {
    Serve(ClusterId),
    /// Further answers may decide.
    Wait,
    /// The seeds belong to several clusters, and nothing says which is meant.
    Refuse,
}

/// The cluster that all of a gateway's threads serve.
pub struct Served {
    chosen: Mutex<Option<ClusterId>>,
    list: List,
    /// A hash of `--nodes`.
    seeds: u64,
}

impl Served {
    pub fn new(list: List, seeds: &[String]) -> Served {
        let seeds = seeds.iter().map(|it| xxh3_64(it.as_bytes())).fold(0, u64::wrapping_add);
        Served { chosen: Mutex::new(None), list, seeds }
    }

    /// Chooses by the seeds' answers. Their order must not matter, or a restart could change the cluster.
    pub fn choose(&self, poll: &Poll) -> Choice {
        if let Some(chosen) = *self.chosen.lock() {
            return Choice::Serve(chosen);
        }
        let former = self.list.lock().cluster();
        match (former, poll.majority(), poll.heard.first()) {
            (Some(former), ..) if poll.confirms(former) => Choice::Serve(former),
            (None, Some(most), _) => Choice::Serve(most),
            _ if !poll.is_final => Choice::Wait,
            (Some(former), None, _) if poll.votes(former) > 0 => Choice::Serve(former),
            (Some(former), Some(_), _) if poll.votes(former) > 0 => Choice::Refuse,
            // A copy takes the same token, so only a change of the flags shows that it is meant.
            (Some(former), Some(most), _)
                if most.creation == former.creation && self.list.lock().was_found_by(self.seeds) =>
            {
                Choice::Wait
            }
            (_, Some(most), _) => Choice::Serve(most),
            (None, _, Some(&first)) if poll.votes(first) < poll.heard.len() => Choice::Refuse,
            (None, _, Some(&only)) if poll.confirms(only) || poll.is_overdue => Choice::Serve(only),
            _ => Choice::Wait,
        }
    }

    /// Fails unless a node of this cluster may be used. The first call decides that.
    pub fn admit(&self, cluster: ClusterId) -> Result<(), Status> {
        let chosen = &mut *self.chosen.lock();
        let known = chosen.unwrap_or(cluster);
        if !known.may_be(cluster) {
            return Err(Status::failed_precondition(
                "it belongs to another cluster than the gateway serves, or to a salvaged copy. To change clusters, restart the \
                 gateway with only the new one's nodes in --nodes",
            ));
        }
        let known = known.refined_by(cluster);
        if *chosen != Some(known) {
            self.list.lock().dedicate(known, self.seeds).map_err(Status::failed_precondition)?;
            *chosen = Some(known);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::Choice::{Refuse, Serve, Wait};
    use super::*;

    const OURS: ClusterId = ClusterId { creation: 1, identity: Some(1) };
    const COPY: ClusterId = ClusterId { creation: 1, identity: Some(2) };
    const RELEASED: ClusterId = ClusterId { creation: 1, identity: None };
    const OTHER: ClusterId = ClusterId { creation: 3, identity: Some(3) };

    fn after(former: Option<ClusterId>) -> Served {
        let list = List::open(tempfile::NamedTempFile::new().unwrap().path()).unwrap();
        former.into_iter().for_each(|former| list.lock().dedicate(former, 0).unwrap());
        Served::new(list, &[])
    }

    #[test]
    fn a_gateway_stays_with_its_cluster_unless_most_seeds_are_of_another_and_none_is_of_that() {
        for (former, heard, asked, so_far, finally) in [
            (None, &[OURS][..], 2, Wait, Serve(OURS)),
            (None, &[OTHER, OURS], 2, Wait, Refuse),
            (None, &[COPY, OURS], 5, Wait, Refuse),
            (None, &[OTHER, OURS, RELEASED], 3, Serve(OURS), Serve(OURS)),
            (Some(OURS), &[OTHER], 2, Wait, Wait),
            (None, &[OTHER], 5, Wait, Wait),
            (Some(OURS), &[OTHER, RELEASED], 2, Serve(OURS), Serve(OURS)),
            (Some(OURS), &[OTHER, OURS], 5, Wait, Serve(OURS)),
            (Some(OTHER), &[OTHER, OURS, OURS, OURS], 5, Wait, Refuse),
            (Some(OURS), &[OTHER, OTHER], 3, Wait, Serve(OTHER)),
            (Some(OURS), &[COPY], 1, Wait, Wait),
        ] {
            let poll = |is_final| Poll { heard: heard.into(), asked, is_final, is_overdue: false };
            let choices = [false, true].map(|is_final| after(former).choose(&poll(is_final)));
            assert_eq!(choices, [so_far, finally], "{former:?} {heard:?}");
        }
    }

    #[test]
    fn the_nodes_of_a_copy_may_be_upgraded_and_rolled_back_under_its_gateway() {
        let served = after(None);
        let admitted = [RELEASED, COPY, RELEASED, OURS, OTHER].map(|it| served.admit(it).is_ok());
        assert_eq!(admitted, [true, true, true, false, false]);
    }
}
