//! A limit on the work in progress, of which no project can take all.

use std::collections::hash_map::Entry;
use std::ops::{AddAssign, SubAssign};

use quorate_protocol::Tenant;
use rustc_hash::FxHashMap;

use crate::{Limit, Request};

/// A project may hold this many times what is still free. One project therefore gets three quarters of a
/// limit at most, and however many projects take all that they can, some room is left for one more.
pub const HELD_PER_FREE: usize = 3;

/// A number of requests, and the bytes that they hold.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Amount {
    pub requests: usize,
    pub bytes: usize,
}

impl Amount {
    /// The limit under which one project gets `each`.
    pub fn with_room_for_others(each: usize) -> usize {
        each + each.div_ceil(HELD_PER_FREE)
    }
}

impl AddAssign for Amount {
    fn add_assign(&mut self, other: Amount) {
        *self = Amount { requests: self.requests + other.requests, bytes: self.bytes + other.bytes };
    }
}

impl SubAssign for Amount {
    fn sub_assign(&mut self, other: Amount) {
        *self = Amount { requests: self.requests - other.requests, bytes: self.bytes - other.bytes };
    }
}

/// What is in progress in one class, in all and for each project.
pub struct Budget {
    pub max: Amount,
    pub held: Amount,
    by_tenant: FxHashMap<Tenant, Amount>,
}

impl Budget {
    pub fn new(max: Amount) -> Budget {
        Budget { max, held: Amount::default(), by_tenant: FxHashMap::default() }
    }

    /// What a request counts as. One that is larger than a project's part has that part to itself.
    pub fn amount_of(&self, request: &Request) -> Amount {
        let bytes = request.bytes.min(self.max.bytes / (HELD_PER_FREE + 1) * HELD_PER_FREE);
        Amount { requests: request.takes_a_place.into(), bytes }
    }

    /// Checks whether a request that holds `has` may take `more`. It may not if its project would then hold more
    /// than `per_free` times what is free. A request that is alone always may, so that none is refused for ever.
    pub fn check(&self, tenant: Tenant, has: Amount, more: Amount, per_free: usize) -> Result<(), Limit> {
        let own = self.by_tenant.get(&tenant).copied().unwrap_or_default();
        let fits = |part: fn(Amount) -> usize| {
            let left = part(self.max).checked_sub(part(self.held) + part(more));
            let is_fair = left.is_some_and(|left| part(own) <= left.saturating_mul(per_free));
            is_fair || part(more) == 0 || part(self.held) == part(has)
        };
        match (fits(|amount| amount.requests), fits(|amount| amount.bytes)) {
            (true, true) => Ok(()),
            (false, _) => Err(Limit::Requests),
            (true, false) => Err(Limit::Bytes),
        }
    }

    pub fn take(&mut self, tenant: Tenant, amount: Amount) {
        self.held += amount;
        *self.by_tenant.entry(tenant).or_default() += amount;
    }

    pub fn give_back(&mut self, tenant: Tenant, amount: Amount) {
        self.held -= amount;
        if let Entry::Occupied(mut own) = self.by_tenant.entry(tenant) {
            *own.get_mut() -= amount;
            if *own.get() == Amount::default() {
                own.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_limits_hold_for_all_projects_together_and_nothing_is_left_behind() {
        let mut budget = Budget::new(Amount { requests: 2, bytes: 100 });
        let mut admit = |tenant, bytes| {
            let (tenant, amount) = (Tenant(tenant), Amount { requests: 1, bytes });
            budget.check(tenant, Amount::default(), amount, HELD_PER_FREE)?;
            budget.take(tenant, amount);
            Ok((tenant, amount))
        };
        let first = admit(1, 60).unwrap();
        assert_eq!(admit(2, 60), Err(Limit::Bytes));
        let second = admit(2, 40).unwrap();
        assert_eq!(admit(3, 0), Err(Limit::Requests));
        [first, second].into_iter().for_each(|(tenant, amount)| budget.give_back(tenant, amount));
        assert!(budget.held == Amount::default() && budget.by_tenant.is_empty());
    }
}
