//! The votes that a replica has heard in the slots that it has not applied.

use std::collections::VecDeque;

use smallvec::SmallVec;

use crate::{Ballot, Entry, Grants, Instant, MAX_REGIONS, Quorum, RegionId, RegionSet, Slot};

/// What is known of one slot, which is one instance of Paxos.
#[derive(Clone, Debug)]
pub(super) struct Instance {
    pub slot: Slot,
    /// The ballot of the vote on this replica's disk.
    pub own: Option<Ballot>,
    /// One for each ballot that has been heard of, which is nearly always just one.
    pub tallies: SmallVec<[Tally; 1]>,
}

/// The votes at one ballot in one slot.
#[derive(Clone, Debug)]
pub(super) struct Tally {
    pub ballot: Ballot,
    pub entry: Option<Entry>,
    pub voters: RegionSet,
    /// For each of the voters: the grants that its vote reported, and when that arrived.
    grants: [Grants; MAX_REGIONS],
    heard: [Instant; MAX_REGIONS],
    /// Since when the ballot has had a majority, and has been waiting for a lease region.
    pub waiting_since: Option<Instant>,
}

/// Instances in the order of their slots. They nearly always come at the back and leave at the front.
#[derive(Clone, Debug, Default)]
pub(super) struct Instances(pub VecDeque<Instance>);

impl Instances {
    fn find(&self, slot: Slot) -> Result<usize, usize> {
        match self.0.back() {
            None => Err(0),
            Some(last) if last.slot == slot => Ok(self.0.len() - 1),
            Some(last) if last.slot < slot => Err(self.0.len()),
            Some(_) => self.0.binary_search_by_key(&slot, |instance| instance.slot),
        }
    }

    pub fn get(&self, slot: Slot) -> Option<&Instance> {
        self.0.get(self.find(slot).ok()?)
    }

    pub fn get_mut(&mut self, slot: Slot) -> Option<&mut Instance> {
        self.0.get_mut(self.find(slot).ok()?)
    }

    pub fn get_or_insert(&mut self, slot: Slot) -> &mut Instance {
        let index = self.find(slot).unwrap_or_else(|index| {
            if self.0.capacity() == 0 {
                self.0.reserve_exact(1);
            }
            self.0.insert(index, Instance { slot, own: None, tallies: SmallVec::new() });
            index
        });
        &mut self.0[index]
    }
}

impl Instance {
    /// The tally of that ballot, which is begun if there is none.
    pub fn tally(&mut self, ballot: Ballot) -> &mut Tally {
        let index = self.tallies.iter().position(|tally| tally.ballot == ballot).unwrap_or_else(|| {
            let (grants, heard) = Default::default();
            self.tallies.push(Tally {
                ballot,
                entry: None,
                voters: RegionSet::NONE,
                grants,
                heard,
                waiting_since: None,
            });
            self.tallies.len() - 1
        });
        &mut self.tallies[index]
    }

    pub fn entry(&self, ballot: Ballot) -> Option<&Entry> {
        self.tallies.iter().find(|tally| tally.ballot == ballot)?.entry.as_ref()
    }
}

impl Tally {
    /// Counts a vote. A repeated one changes nothing, or its grants would never seem to run out.
    pub fn count(&mut self, now: Instant, voter: RegionId, grants: Grants) {
        if !self.voters.contains(voter) {
            self.voters = self.voters.with(voter);
            (self.grants[voter.index()], self.heard[voter.index()]) = (grants, now);
        }
    }

    /// Keeps the entry unless it is there already, and returns how many bytes that adds.
    pub fn keep(&mut self, entry: &Entry) -> usize {
        if self.entry.is_some() { 0 } else { self.entry.insert(entry.clone()).size() }
    }

    /// Whether any lease that `lease_region` held without knowing of this slot has run out. A lease needs
    /// grants from f of that region's 2f peers, so it cannot outlast the grants of any f + 1. A grant
    /// that a peer gave after voting arrived behind that vote.
    pub fn has_outlasted(&self, quorum: Quorum, lease_region: RegionId, now: Instant) -> bool {
        let expiry =
            |voter: RegionId| self.grants[voter.index()].expiry(lease_region, self.heard[voter.index()]);
        self.voters.iter().filter(|&voter| expiry(voter) <= now).count() >= quorum.majority()
    }
}
