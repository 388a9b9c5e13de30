//! Answering a read from the store, on the cheapest thread that it will not hold up.

use std::cell::Cell;
use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use quorate_entity::{Read, Reply, Rows, Visit};
use quorate_protocol::GroupId;
use quorate_storage::{Error, Reach, View};

use crate::Node;
use crate::request::Miss;

/// How much a read may do on a thread that others are waiting for, in bytes: about 200 µs.
const SHORT: usize = 256 << 10;
const BYTES_PER_ROW: usize = 512;

impl Node {
    /// Tries on this thread. A read that turns out cold starts again at the porters, and a long one
    /// on a thread of its own.
    pub(crate) async fn evaluate(
        &self,
        group: GroupId,
        view: Result<View, Error>,
        read: &Read,
    ) -> Result<(Reply, View), Miss> {
        let budget = Cell::new(SHORT);
        let earlier = match view {
            Ok(view) => match read_within(&budget, &view, read) {
                Err(Error::WouldBlock) => Some(view),
                result => return self.conclude(group, result.map(|reply| (reply, view))),
            },
            Err(Error::WouldBlock) => None,
            Err(error) => return self.conclude(group, Err(error)),
        };
        let from_disk = |budget: usize| {
            let (store, view, read) = (self.store.clone(), earlier.clone(), read.clone());
            move || {
                let view = view.map_or_else(|| store.view(group, Reach::Disk), Ok)?.reaching(Reach::Disk);
                Ok((read_within(&budget.into(), &view, &read)?, view.reaching(Reach::Memory)))
            }
        };
        if budget.into_inner() > 0 {
            match self.porters.run(from_disk(SHORT)).await {
                Err(Error::WouldBlock) => {}
                result => return self.conclude(group, result),
            }
        }
        let long = tokio::task::spawn_blocking(from_disk(usize::MAX));
        self.conclude(group, long.await.map_err(|_| Miss::Elsewhere)?)
    }

    fn conclude(&self, group: GroupId, result: Result<(Reply, View), Error>) -> Result<(Reply, View), Miss> {
        let (mut reply, view) = result.map_err(|error| {
            self.driver.halt(error);
            Miss::Elsewhere
        })?;
        if let Some(index) = reply.wanted.take() {
            self.store.want_index(group, index);
        }
        Ok((reply, view))
    }
}

fn read_within(left: &Cell<usize>, view: &View, read: &Read) -> Result<Reply, Error> {
    quorate_entity::read(&Budgeted { view, left }, view.head().applied, read)
}

/// Rows that give up once they have been used for too long.
struct Budgeted<'a> {
    view: &'a View,
    left: &'a Cell<usize>,
}

impl Budgeted<'_> {
    fn spend(&self, bytes: usize) -> Result<(), Error> {
        self.left.set(self.left.get().saturating_sub(bytes + BYTES_PER_ROW));
        if self.left.get() == 0 { Err(Error::WouldBlock) } else { Ok(()) }
    }
}

impl Rows for Budgeted<'_> {
    type Error = Error;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Error> {
        let value = self.view.get(key)?;
        self.spend(value.as_ref().map_or(0, Bytes::len))?;
        Ok(value)
    }

    fn scan(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<(), Error> {
        self.view.scan(range, reverse, &mut |key, value| match self.spend(value.len()) {
            Ok(()) => visit(key, value),
            Err(_) => ControlFlow::Break(()),
        })?;
        self.spend(0)
    }
}
