//! The store as far as it is cached, for threads that must not block.

use std::ops::ControlFlow;

use bytes::Bytes;
use quorate_protocol::{
    AcceptorState, Advance, Advanced, Digest, Disk, Effort, Entry, Forecast, GroupId, Head, History, Job,
    Outlook, Page, Slot, Stored, prefetch,
};

use crate::group::packed::Packed;
use crate::group::{apply, forecast, load};
use crate::parts::Parts;
use crate::{Error, Reach, Result};

/// A [`Disk`] whose calls fail with [`Error::WouldBlock`], and change nothing, unless memory alone can serve them.
pub struct Cached<'a>(pub(crate) &'a Parts);

impl Cached<'_> {
    /// [Prefetches](prefetch) what some jobs of one partition will need. Each pass follows the pointers that the one before has asked for.
    pub fn prefetch_for(&self, jobs: &[Job]) {
        let touched = jobs.iter().filter_map(Job::touches);
        let Some((first, _)) = touched.clone().next() else { return };
        let forecasts = touched.clone().filter_map(|(_, forecast)| forecast);
        forecasts.clone().for_each(|forecast| prefetch(&*forecast.result));
        forecasts.clone().for_each(|it| forecast::peek(it, prefetch));
        self.0.memory_of(first).prefetch(touched.map(|(group, _)| group));
        forecasts.for_each(|it| forecast::peek(it, Packed::prefetch_rows));
    }
}

impl Disk for Cached<'_> {
    type Error = Error;

    fn load(&self, group: GroupId) -> Result<Stored> {
        load::load(self.0, group, Reach::Memory)
    }

    fn scan(
        &self,
        _: GroupId,
        _: GroupId,
        _: &mut dyn FnMut(GroupId, AcceptorState, Head) -> ControlFlow<()>,
    ) -> Result<()> {
        Err(Error::WouldBlock)
    }

    fn digest(&self, group: GroupId, slot: Slot) -> Result<Option<Digest>> {
        load::digest(self.0, group, slot, Reach::Memory)
    }

    fn history(&self, _: GroupId) -> Result<History> {
        Err(Error::WouldBlock)
    }

    fn keep_aside(&self, _: GroupId) -> Result<()> {
        Err(Error::WouldBlock)
    }

    fn advance(&self, advance: &Advance, effort: Effort) -> Result<Advanced> {
        match effort {
            Effort::Quick => apply::apply_inline(self.0, advance),
            Effort::Long => Err(Error::WouldBlock),
        }
    }

    fn forecast(&self, outlook: &Outlook) -> Result<Vec<Forecast>> {
        forecast::forecast(self.0, outlook, Reach::Memory)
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
