//! The store as far as it is cached, for loads on threads that must not block.

use std::ops::ControlFlow;

use bytes::Bytes;
use quorate_protocol::{
    AcceptorState, Advance, Advanced, Digest, Disk, Effort, Entry, GroupId, Head, History, Page, Slot, Stored,
};

use crate::{Error, Reach, Result, Store};

/// A [`Disk`] whose calls fail with [`Error::WouldBlock`], and change nothing, unless memory alone can serve them.
pub struct Cached<'a>(pub(crate) &'a Store);

impl Disk for Cached<'_> {
    type Error = Error;

    fn load(&self, group: GroupId) -> Result<Stored> {
        self.0.load_within(group, Reach::Memory)
    }

    fn scan(
        &self,
        _: GroupId,
        _: GroupId,
        _: &mut dyn FnMut(GroupId, AcceptorState, Head) -> ControlFlow<()>,
    ) -> Result<()> {
        Err(Error::WouldBlock)
    }

    fn digest(&self, _: GroupId, _: Slot) -> Result<Option<Digest>> {
        Err(Error::WouldBlock)
    }

    fn history(&self, _: GroupId) -> Result<History> {
        Err(Error::WouldBlock)
    }

    fn keep_aside(&self, _: GroupId) -> Result<()> {
        Err(Error::WouldBlock)
    }

    fn advance(&self, _: &Advance, _: Effort) -> Result<Advanced> {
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
