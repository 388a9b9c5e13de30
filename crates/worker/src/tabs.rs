//! A gateway sends each group's part of a commit by itself. If each part waited for the debt of those before it, a large
//! commit could outlast its deadline at every try. So the first part that is admitted opens a *tab*, on which the others
//! are charged without waiting. A project has one tab, and so overdraws by one commit at most, as it does without a gateway.

use std::collections::VecDeque;

use quorate_protocol::{Tenant, TxnId};

/// A commit pays for at most so many groups together with its bytes. No transaction has more.
const PREPAID_GROUPS: usize = 500;
/// No commit is larger.
const PREPAID_BYTES: usize = 16 << 20;
/// The oldest tab gives way beyond this, since a client without a token can make up projects.
const MAX_TABS: usize = 64;

#[derive(Default)]
pub(crate) struct Tabs(VecDeque<Tab>);

struct Tab {
    tenant: Tenant,
    commit: TxnId,
    /// The bytes and the groups that it has been charged.
    spent: (usize, usize),
}

impl Tabs {
    /// Takes note that a part with these bytes and groups has been admitted.
    pub fn open(&mut self, tenant: Tenant, commit: TxnId, spent: (usize, usize)) {
        self.0.retain(|tab| tab.tenant != tenant);
        self.0.push_front(Tab { tenant, commit, spent });
        self.0.truncate(MAX_TABS);
    }

    /// Puts a part on its commit's tab, and returns whether there was one with room.
    pub fn add(&mut self, tenant: Tenant, commit: TxnId, (bytes, groups): (usize, usize)) -> bool {
        let Some(tab) = self.0.iter_mut().find(|tab| (tab.tenant, tab.commit) == (tenant, commit)) else {
            return false;
        };
        let spent = (tab.spent.0 + bytes, tab.spent.1 + groups);
        let has_room = spent.0 <= PREPAID_BYTES && spent.1 <= PREPAID_GROUPS;
        if has_room {
            tab.spent = spent;
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tab_takes_no_more_than_one_commit_of_one_project() {
        let (mut tabs, tenant, part) = (Tabs::default(), Tenant(1), (1 << 20, 0));
        let [first, second] = [1, 2].map(|byte| TxnId([byte; _]));
        tabs.open(tenant, first, part);
        assert!(!tabs.add(tenant, second, part) && !tabs.add(Tenant(2), first, part));
        assert!(!tabs.add(tenant, first, (0, PREPAID_GROUPS + 1)));
        assert_eq!((0..100).filter(|_| tabs.add(tenant, first, part)).count(), 15);
        tabs.open(tenant, second, part);
        assert!(!tabs.add(tenant, first, (0, 0)) && tabs.add(tenant, second, part));
    }
}
