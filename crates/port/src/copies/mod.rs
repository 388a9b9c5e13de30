//! Keeps a caller's own copy of a commit without an id from applying, at a port that the copy is sure to come back to: that of a
//! gateway, or of a single node. See journal/transactions/any-request-may-come-twice.md.

mod synced;
mod unread;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_call::relay::{may_be_an_echo, unlisted};
use quorate_transport::uptime;
use quorate_txn::{CommitList, Echoes};
use tonic::Status;

use crate::{Caller, Delivery};
use synced::SyncedNames;
use unread::{AllUnread, Unread, of_library};

/// Which commits are in doubt after a crash or a pause.
#[derive(Clone, Copy, PartialEq)]
pub enum Suspects {
    /// Those that equal any of the minute before. That takes one record for each commit.
    Recent,
    /// Only those whose callers may repeat them, and that equal one whose answer had not been read. That takes a second record.
    Unread,
}

/// What all of a port's threads know of the commits that may come again.
pub struct Copies {
    echoes: Mutex<(Echoes, Box<dyn CommitList + Send>)>,
    unread: Mutex<AllUnread>,
    suspects: Suspects,
    synced: Option<Arc<SyncedNames>>,
}

impl Copies {
    /// How often [`Copies::tick`] must be called.
    pub const TICK_EVERY: Duration = Duration::from_millis(250);

    /// For a process that has just taken over this list.
    pub fn new(list: impl CommitList + Send + 'static, suspects: Suspects) -> Arc<Copies> {
        Copies::with(list, suspects, None)
    }

    /// The same for a port whose callers may outlive its machine. It also syncs the names of their unread commits to this file.
    pub fn outlasting_a_power_cut(
        list: impl CommitList + Send + 'static,
        path: &Path,
    ) -> io::Result<Arc<Copies>> {
        let (synced, left) = SyncedNames::open(path, uptime())?;
        let copies = Copies::with(list, Suspects::Unread, Some(synced));
        copies.with_echoes(|echoes, list, now| {
            left.into_iter().for_each(|it| echoes.expect(list, it, None, now))
        });
        Ok(copies)
    }

    fn with(
        list: impl CommitList + Send + 'static,
        suspects: Suspects,
        synced: Option<Arc<SyncedNames>>,
    ) -> Arc<Copies> {
        let echoes = Mutex::new((Echoes::inherit(&list, uptime()), Box::new(list) as Box<_>));
        Arc::new(Copies { echoes, unread: Mutex::default(), suspects, synced })
    }

    /// Notices pauses of the process, and keeps the unread commits in the list.
    pub fn tick(&self) {
        // A commit that depends on this write makes it again, and fails if that does.
        _ = self.with_echoes(Echoes::tick);
        let due = self.unread.lock().take_due(uptime());
        self.with_echoes(|echoes, list, now| due.into_iter().for_each(|it| echoes.renew(list, it, now)));
        self.synced.iter().for_each(|synced| synced.tick(uptime()));
    }

    /// Call it when a process that is stopping gives no more answers. Its successor then expects copies only of the commits
    /// whose answers have not been read.
    pub fn note_stop(&self) {
        self.with_echoes(|echoes, list, now| {
            self.unread.lock().names().into_iter().for_each(|name| echoes.expect(list, name, None, now));
            _ = echoes.stop_in_order(list, now);
        });
    }

    fn with_echoes<T>(
        &self,
        act: impl FnOnce(&mut Echoes, &mut dyn CommitList, quorate_protocol::Instant) -> T,
    ) -> T {
        let (echoes, list) = &mut *self.echoes.lock();
        act(echoes, &mut **list, uptime())
    }

    /// Lends the list for other records that should outlast the process.
    pub(crate) fn with_list<T>(
        &self,
        act: impl FnOnce(&mut dyn CommitList, quorate_protocol::Instant) -> T,
    ) -> T {
        self.with_echoes(|_, list, now| act(list, now))
    }

    /// Whether this caller's commit, whose mutations have the hash `content`, may be a copy.
    pub fn expects(&self, content: [u8; 16], caller: &Caller) -> bool {
        self.with_echoes(|echoes, list, now| may_be_a_copy(echoes, list, content, caller, now))
    }

    /// Lists a commit before it is sent, and follows its answer if its caller may repeat it. It fails if the commit may be a
    /// copy, or if that is still open at the `end`. The caller waits until the `deadline`.
    pub async fn admit(
        self: &Arc<Self>,
        content: [u8; 16],
        caller: &Caller,
        delivery: Option<&Delivery<'_>>,
        [end, deadline]: [Instant; 2],
    ) -> Result<(), Status> {
        let (library, followed) = (caller.library, delivery.filter(|_| caller.conduct.may_resend()));
        let mut place = None;
        if let Some(synced) = self.synced.as_ref().filter(|_| followed.is_some()) {
            let held = synced.hold(of_library(content, library)).await;
            place = Some(held.map_err(|why| unlisted(format!("cannot sync the commit's name: {why}")))?);
        }
        if let Some(delivery) = followed
            && !Unread::await_verdicts(self, content, library, delivery, end).await
        {
            return Err(may_be_an_echo(library));
        }
        let name = if self.suspects == Suspects::Recent { content } else { of_library(content, library) };
        // A process that stops must find every commit that it has admitted among the unread ones.
        let admitted = self.with_echoes(|echoes, list, now| {
            if may_be_a_copy(echoes, list, content, caller, now) {
                return Ok(false);
            }
            let admitted = echoes.admit(list, name, library.resends_when_late(), now);
            if let (Ok(true), Some(delivery)) = (&admitted, followed) {
                Unread::begin(self, content, library, delivery, deadline, place);
            }
            admitted
        });
        admitted.map_err(unlisted)?.then_some(()).ok_or_else(|| may_be_an_echo(library))
    }
}

fn may_be_a_copy(
    echoes: &mut Echoes,
    list: &mut dyn CommitList,
    content: [u8; 16],
    caller: &Caller,
    now: quorate_protocol::Instant,
) -> bool {
    _ = echoes.tick(list, now);
    let own = caller.conduct.may_resend().then(|| of_library(content, caller.library));
    own.into_iter()
        .chain([content])
        .any(|it| echoes.is_expected(list, it, caller.library.resends_when_late()))
}
