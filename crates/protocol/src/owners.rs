//! The projects of the groups for which large entries have lately been proposed.
//!
//! A query without an ancestor waits for every group that lags, unless it is another project's. A new or emptied group has no rows
//! that show that, and its large entry may take seconds to arrive and to be released. So the leader names the project in the stream.

use rustc_hash::FxHashMap;

use crate::{GroupId, Tenant};

/// At least so many are remembered. To forget one only makes queries wait.
const GROUPS: usize = 1024;

/// The newer half comes first.
#[derive(Clone, Debug, Default)]
pub(crate) struct Owners([FxHashMap<GroupId, Tenant>; 2]);

impl Owners {
    pub fn note(&mut self, group: GroupId, tenant: Tenant) {
        if self.0[0].len() >= GROUPS {
            self.0.swap(0, 1);
            self.0[0].clear();
        }
        self.0[0].insert(group, tenant);
    }

    pub fn of(&self, group: GroupId) -> Option<Tenant> {
        self.0.iter().find_map(|half| half.get(&group).copied())
    }
}
