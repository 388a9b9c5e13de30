//! The orders to erase a group that a node cannot carry out. The log would take them for deletes of a missing entity.

use quorate_entity::{Format, Mutation, NEEDS_UPGRADE};
use tonic::Status;

use super::Call;

impl Call<'_> {
    /// Fails if these mutations erase a group before the cluster's upgrade, or in a transaction that commits by locks.
    pub(super) fn check_erasures(&self, mutations: &[Mutation], is_atomic: bool) -> Result<(), Status> {
        let Some(erased) = mutations.iter().find(|it| it.erases()).map(|it| it.group) else { return Ok(()) };
        if self.router.format_of_writes() < Format::Six {
            return Err(Status::failed_precondition(format!("{NEEDS_UPGRADE}. Nothing was written.")));
        }
        if is_atomic && (mutations.iter().any(|it| it.group != erased) || self.has_read_beyond(erased)) {
            return Err(Status::invalid_argument(
                "a transaction that erases a group must use no other group, and must not query __entity_group__. \
                 Nothing was written.",
            ));
        }
        Ok(())
    }
}
