//! The commit list, as all parts and threads of a gateway share it.

use std::path::Path;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use quorate_protocol::Instant;
use quorate_txn::CommitList;

use super::ListFile;

#[derive(Clone)]
pub struct List(Arc<Mutex<ListFile>>);

impl List {
    /// It drops nothing until it has been told what to keep.
    pub fn open(path: &Path) -> anyhow::Result<List> {
        let mut file = ListFile::open(path)?;
        file.keep_from(Instant(0));
        Ok(List(Arc::new(file.into())))
    }

    pub fn lock(&self) -> MutexGuard<'_, ListFile> {
        self.0.lock()
    }
}

impl CommitList for List {
    fn name(&self) -> [u8; 8] {
        self.lock().name()
    }

    fn put(&mut self, key: [u8; 16], begun: u64, value: &[u8]) -> Result<(), String> {
        self.lock().put(key, begun, value)
    }

    fn get(&self, key: [u8; 16]) -> Result<Option<Vec<u8>>, String> {
        self.lock().get(key)
    }

    fn complete_from(&self) -> u64 {
        self.lock().complete_from()
    }

    fn keep_from(&mut self, time: Instant) {
        self.lock().keep_from(time)
    }
}
