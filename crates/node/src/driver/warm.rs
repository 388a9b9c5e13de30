//! The store as far as it is cached, for loads on threads that must not block.

use std::ops::ControlFlow;

use bytes::Bytes;
use quorate_protocol::{Disk, Entry, GroupId, Head, Page, Pledge, Slot, Stored};
use quorate_storage::{Error, Reach, Result, Store};

pub struct Warm<'a>(pub &'a Store);

impl Disk for Warm<'_> {
    type Error = Error;

    fn load(&self, group: GroupId) -> Result<Stored> {
        self.0.load_within(group, Reach::Memory)
    }

    fn scan(
        &self,
        _: GroupId,
        _: GroupId,
        _: &mut dyn FnMut(GroupId, Pledge, Head) -> ControlFlow<()>,
    ) -> Result<()> {
        Err(Error::WouldBlock)
    }

    fn apply(&self, _: GroupId, _: &[Entry], _: Head) -> Result<Vec<Bytes>> {
        Err(Error::WouldBlock)
    }

    fn entry(&self, _: GroupId, _: Slot) -> Result<Option<Entry>> {
        Err(Error::WouldBlock)
    }

    fn export(&self, _: GroupId, _: Option<&Bytes>) -> Result<Option<Page>> {
        Err(Error::WouldBlock)
    }

    fn install(&self, _: GroupId, _: &Page) -> Result<()> {
        Err(Error::WouldBlock)
    }
}
