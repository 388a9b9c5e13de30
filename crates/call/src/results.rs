//! The reply to a commit. Its parts wait for seconds, for a log or for other groups, so they have a checksum.

use prost::Message as _;
use quorate_entity::pb::key::path_element::IdType;
use quorate_entity::{Committed, Mutation, Offsets, Outcome, checksum, describe, pb};
use tonic::{Code, Status};

use crate::effect::{Effect, Failure};
use crate::errors;
use crate::library::Library;
use crate::message::Message;

/// What is known so far of the reply to a commit.
#[derive(Default)]
pub struct Results {
    /// For each mutation, the key that it was given if its own was incomplete.
    keys: Vec<Option<pb::Key>>,
    /// The groups that have committed, each with the places of its mutations in the request.
    groups: Vec<(Vec<usize>, Committed)>,
    /// The sum of a checksum of each key, and of each group's outcome.
    checksum: u64,
}

fn checksum_of_keys<'a>(keys: impl Iterator<Item = &'a Option<pb::Key>>) -> u64 {
    let each =
        |(place, key): (usize, &Option<pb::Key>)| Some(checksum(&(place, key.as_ref()?.encode_to_vec())));
    keys.enumerate().filter_map(each).fold(0, u64::wrapping_add)
}

impl Results {
    /// Begins the reply for mutations that have just been decoded. They keep their keys until [`Results::take_keys`], since
    /// those count towards their size.
    pub fn expecting(mutations: &[Mutation]) -> Results {
        Results { checksum: checksum_of_keys(mutations.iter().map(|it| &it.allocated)), ..Results::default() }
    }

    pub fn take_keys(&mut self, mutations: &mut [Mutation]) {
        self.keys = mutations.iter_mut().map(|mutation| mutation.allocated.take()).collect();
    }

    /// Adds the outcome of the mutations at these places.
    pub fn add(&mut self, places: Vec<usize>, committed: Committed) {
        self.checksum = self.checksum.wrapping_add(checksum(&committed));
        self.groups.push((places, committed));
    }

    /// Adds the outcome of all mutations.
    pub fn add_all(&mut self, committed: Committed) {
        self.add((0..self.keys.len()).collect(), committed)
    }

    /// The error of a commit that has failed so. If an id that it has drawn was taken, that is no fault of its program's.
    pub fn explain(&self, failure: Status, library: Library) -> Status {
        if failure.code() != Code::AlreadyExists {
            return failure;
        }
        let taken = |key: &pb::Key| {
            let Some(IdType::Id(id)) = key.path.last()?.id_type else { return None };
            // A long key is described only in part, and that part may be another entity's too.
            let key = Some(describe(key)).filter(|it| it.ends_with(&format!("/{id}")))?;
            errors::verdict(Outcome::AlreadyExists { key }).err()
        };
        // The commit may have been split, and have written other groups.
        for others in [Effect::None, Effect::Possible] {
            let as_told = |cause| Failure::certain(cause).beside(others).into_status(library);
            if self
                .keys
                .iter()
                .flatten()
                .filter_map(taken)
                .any(|it| as_told(it).message() == failure.message())
            {
                let why = "the id that was drawn for an incomplete key belongs to another entity";
                return as_told(errors::aborted(why));
            }
        }
        failure
    }

    /// The highest version among the outcomes.
    pub fn version(&self) -> Option<u64> {
        self.groups.iter().map(|(_, committed)| committed.version).max()
    }

    /// Encodes the reply, unless a part of it has changed. A transaction that has gone to no log has the time `now`.
    /// Versions are dated by the `offsets`, unless they are listed as [`outdated`](quorate_entity::Dating::outdated).
    pub fn into_message(
        self,
        transactional: bool,
        now: u64,
        offsets: &Offsets,
        outdated: &[(u64, Offsets)],
    ) -> Option<Message> {
        let offsets_of = |version| outdated.iter().find(|it| it.0 == version).map_or(offsets, |it| &it.1);
        let mut results =
            Vec::from_iter(self.keys.into_iter().map(|key| pb::MutationResult { key, ..Default::default() }));
        let mut is_filled = vec![false; results.len()];
        for (places, committed) in &self.groups {
            for (&place, result) in places.iter().zip(committed.each_result(offsets_of(committed.version))) {
                let key = results.get_mut(place)?.key.take();
                (results[place], is_filled[place]) = (pb::MutationResult { key, ..result }, true);
            }
        }
        let version = self.groups.first().map_or(now, |(_, committed)| committed.version);
        let commit_time =
            transactional.then(|| quorate_entity::timestamp(offsets_of(version).time_of(version)));
        let reply = pb::CommitResponse { mutation_results: results, index_updates: 0, commit_time };
        let message = Message::of(&reply);
        let keys = checksum_of_keys(reply.mutation_results.iter().map(|result| &result.key));
        let all = self.groups.iter().map(|(_, committed)| checksum(committed)).fold(keys, u64::wrapping_add);
        (all == self.checksum && !is_filled.contains(&false)).then_some(message)
    }
}

#[cfg(test)]
mod tests {
    use quorate_entity::pb::key::{PathElement, path_element::IdType};
    use quorate_entity::{Catalog, Commit, MemoryRows, Outcome, ReadSet, Scope, Window};
    use quorate_protocol::{Effort, Entry, Slot, TxnId};

    use super::*;

    /// The results of a commit that has inserted two roots with new ids.
    fn of_two_groups() -> Results {
        let insert = |id| {
            let path = vec![PathElement { kind: "K".into(), id_type: None }];
            let entity = pb::Entity { key: Some(pb::Key { partition_id: None, path }), ..Default::default() };
            let operation = Some(pb::mutation::Operation::Insert(entity));
            let mutation = pb::Mutation { operation, ..Default::default() };
            Mutation::new(Scope::new("p", "").unwrap(), mutation, || id).unwrap()
        };
        let mut mutations = [1, 2].map(insert);
        let mut results = Results::expecting(&mutations);
        results.take_keys(&mut mutations);
        for (place, mutation) in mutations.into_iter().enumerate() {
            let txn = Commit::new(TxnId([1; 16]), 9, 9, ReadSet::default(), vec![mutation]).into_txn();
            let (rows, entries) = (MemoryRows::default(), [Entry { txns: [txn].into(), ..Entry::default() }]);
            let (catalog, window) = (Catalog::default(), &mut Window::default());
            let mut applied =
                quorate_entity::apply(&rows, &catalog, Slot(1), &entries, Effort::Long, window).unwrap();
            let outcome = Outcome::decode(&applied.outcomes.remove(0).unwrap()).unwrap();
            results.add(vec![place], crate::errors::verdict(outcome).unwrap());
        }
        results
    }

    /// Bug 3057. Other groups may have been written, so the code must not invite the same commit again.
    #[test]
    fn a_taken_id_is_not_blamed_on_the_program_in_a_commit_that_was_split() {
        let results = of_two_groups();
        let key = describe(results.keys[1].as_ref().unwrap());
        let taken = errors::verdict(Outcome::AlreadyExists { key }).unwrap_err();
        let failure = Failure::certain(taken).beside(Effect::Possible).into_status(Library::Go);
        let told = results.explain(failure, Library::Go);
        assert_eq!(told.code(), Library::Go.code_for_doubt(), "{told}");
        assert!(told.message().contains("spans entity groups") && told.message().contains("drawn"), "{told}");
    }

    /// Bug 989.
    #[test]
    fn a_commits_reply_is_not_sent_if_a_part_of_it_has_changed() {
        assert!(of_two_groups().into_message(false, 0, &Offsets::default(), &[]).is_some());
        let flips: [fn(&mut Results); 4] = [
            |results| results.keys[0].as_mut().unwrap().path[0].id_type = Some(IdType::Id(3)),
            |results| results.groups[0].1.version ^= 1,
            |results| results.groups[0].0[0] ^= 1,
            |results| results.groups[0].0[0] ^= 2,
        ];
        for flip in flips {
            let mut results = of_two_groups();
            flip(&mut results);
            assert!(results.into_message(false, 0, &Offsets::default(), &[]).is_none());
        }
    }
}
