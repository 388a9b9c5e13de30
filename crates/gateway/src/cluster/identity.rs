//! Which cluster a gateway serves. It chooses one at its start, and then uses no node of any other.
//! See journal/network/which-cluster-a-gateway-serves.md.

use parking_lot::Mutex;
use quorate_api::wire::Welcome;
use serde::{Deserialize, Serialize};
use tonic::Status;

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
}

impl Served {
    pub fn new(list: List) -> Served {
        Served { chosen: Mutex::new(None), list }
    }

    /// Chooses among the clusters that have been `heard` of, from so many seeds that were `asked`. It `is_final` if the others
    /// have failed. The order of the answers must not matter, or a restart could change the cluster.
    pub fn choose(&self, heard: &[ClusterId], asked: usize, is_final: bool) -> Choice {
        if let Some(chosen) = *self.chosen.lock() {
            return Choice::Serve(chosen);
        }
        let former = self.list.lock().cluster();
        let votes = |cluster: ClusterId| heard.iter().filter(|it| it.may_be(cluster)).count();
        let leading = heard.iter().copied().max_by_key(|&it| (votes(it), it.identity.is_some()));
        match (former, leading) {
            (Some(former), _) if votes(former) > 0 => Choice::Serve(former),
            (_, Some(leading)) if 2 * votes(leading) > asked && (is_final || former.is_none()) => {
                Choice::Serve(leading)
            }
            (None, Some(leading)) if is_final && votes(leading) == heard.len() => Choice::Serve(leading),
            (None, Some(_)) if is_final => Choice::Refuse,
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
            self.list.lock().dedicate(known).map_err(Status::failed_precondition)?;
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
        former.into_iter().for_each(|former| list.lock().dedicate(former).unwrap());
        Served::new(list)
    }

    #[test]
    fn a_gateway_stays_with_its_cluster_unless_most_seeds_are_of_another_and_none_is_of_that() {
        for (former, heard, asked, so_far, finally) in [
            (None, &[OURS][..], 2, Wait, Serve(OURS)),
            (None, &[OTHER, OURS], 2, Wait, Refuse),
            (None, &[COPY, OURS], 5, Wait, Refuse),
            (None, &[OTHER, OURS, RELEASED], 3, Serve(OURS), Serve(OURS)),
            (Some(OURS), &[OTHER], 2, Wait, Wait),
            (Some(OURS), &[OTHER, OTHER, RELEASED], 3, Serve(OURS), Serve(OURS)),
            (Some(OURS), &[COPY, COPY], 3, Wait, Serve(COPY)),
        ] {
            let choices = [false, true].map(|is_final| after(former).choose(heard, asked, is_final));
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
