//! Finding what this node's groups are not finished with. Their copies may be stale or unconfirmed, so this only says what to ask about.

use quorate_entity::{Backlog, Holder, Intent, Record};
use quorate_protocol::GroupId;
use quorate_storage::{Result, Store};

use crate::Worker;

/// So many of a partition's groups are looked at in one round. A node that is being refilled lists all its large ones.
const GROUPS_AT_ONCE: usize = 2048;

/// A transaction that one of this node's groups is not finished with.
pub struct Debt {
    /// That group.
    pub group: GroupId,
    /// The transaction.
    pub holder: Holder,
    /// Its other participants, if the group is its primary and there are any.
    pub others: Option<Vec<GroupId>>,
}

/// All that one group is not finished with.
#[derive(Default)]
pub struct Debts {
    /// Transactions over several groups.
    pub transactions: Vec<Debt>,
    /// Its outbox, unless that is empty.
    pub outbox: Option<Backlog>,
}

impl Debts {
    fn of(store: &Store, group: GroupId) -> Result<Debts> {
        let Some(view) = store.view_if_unfinished(group)? else { return Ok(Debts::default()) };
        let records = Record::all(&view)?.into_iter();
        let mut transactions =
            Vec::from_iter(records.map(|it| Debt { group, holder: it.holder, others: Some(it.others) }));
        let intent = Intent::of(&view)?.filter(|it| transactions.iter().all(|debt| debt.holder != it.holder));
        transactions.extend(intent.map(|Intent { holder, .. }| Debt { group, holder, others: None }));
        Ok(Debts { transactions, outbox: Backlog::of(&view)? })
    }
}

impl Worker {
    /// All of this worker's groups that may have debts, divided into rounds. There is at least one.
    pub fn debtors(&self) -> Vec<Vec<GroupId>> {
        let mut rounds = vec![Vec::new()];
        for partition in self.usual_partitions() {
            for (round, groups) in
                self.shared.store.unfinished_groups(partition).chunks(GROUPS_AT_ONCE).enumerate()
            {
                rounds.resize_with(rounds.len().max(round + 1), Vec::new);
                rounds[round].extend(groups);
            }
        }
        rounds
    }

    /// The debts of each of these groups.
    pub async fn debts(&self, groups: Vec<GroupId>) -> Vec<(GroupId, Result<Debts>)> {
        if groups.is_empty() {
            return Vec::new();
        }
        let store = self.shared.store.clone();
        let look = move || groups.into_iter().map(|group| (group, Debts::of(&store, group))).collect();
        self.shared.pools.bulk.run(look).await
    }
}
