//! The state machine under test: eight keys a group, and transactions that take effect once.

use std::fmt;
use std::str::FromStr;

use bytes::{Buf, BufMut, Bytes};
use quorate_protocol::{Entry, Footprint, Head, Slot, Tenant, Txn, TxnId};

/// A set of a group's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Keys(pub u8);

impl Keys {
    const NAMES: &str = "xyzuvwst";
    pub const ALL: Keys = Keys(u8::MAX);

    pub fn overlaps(self, other: Keys) -> bool {
        self.0 & other.0 != 0
    }

    pub fn footprint(self) -> Footprint {
        if self == Keys::ALL {
            return Footprint::Everything;
        }
        Footprint::of((0..8).filter(|key| self.0 & (1 << key) != 0))
    }
}

impl fmt::Display for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut names = Keys::NAMES.chars().enumerate().filter(|(key, _)| self.0 & (1 << key) != 0);
        names.try_for_each(|(_, name)| write!(f, "{name}"))
    }
}

impl FromStr for Keys {
    type Err = String;

    fn from_str(names: &str) -> Result<Keys, String> {
        names.chars().try_fold(Keys(0), |keys, name| match Keys::NAMES.find(name) {
            Some(key) => Ok(Keys(keys.0 | (1 << key))),
            None => Err(format!("keys are letters of {}", Keys::NAMES)),
        })
    }
}

/// Sets some keys to a value. No two transactions share a value, so it is also the id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Write {
    pub keys: Keys,
    pub value: u32,
}

impl Write {
    /// `copy` tells resends apart, so that a promise about one copy can be checked.
    pub fn into_txn(self, copy: u64, padding: usize) -> Txn {
        let mut body = Vec::with_capacity(13 + padding);
        body.put_u8(self.keys.0);
        body.put_u32(self.value);
        body.put_u64(copy);
        body.put_bytes(0, padding);
        let id = TxnId(u128::from(self.value).to_be_bytes());
        // Expensive writes are those of project 1.
        Txn { id, tenant: Tenant((padding > 0).into()), writes: self.keys.footprint(), body: body.into() }
    }

    /// The write, and which copy of it this is.
    pub fn of(txn: &Txn) -> (Write, u64) {
        let mut body = &txn.body[..];
        (Write { keys: Keys(body.get_u8()), value: body.get_u32() }, body.get_u64())
    }
}

impl fmt::Display for Write {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.keys, self.value)
    }
}

/// A transaction with padding stands for one that is expensive to apply.
pub fn is_expensive(txn: &Txn) -> bool {
    txn.body.len() > 13
}

/// The transactions that the entry after `head` decides. Those after an expensive one are postponed.
pub fn decided(head: Head, entry: &Entry) -> &[Txn] {
    if !head.admits(entry) {
        return &[];
    }
    entry.txns.iter().position(is_expensive).map_or(&entry.txns, |last| &entry.txns[..=last])
}

/// A group's state: the writes that took effect, in order, each with its slot.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rows(pub Vec<(Slot, Write)>);

impl Rows {
    /// Applies a transaction unless a copy of it came before, and returns the first one's outcome.
    pub fn apply(&mut self, slot: Slot, txn: &Txn) -> Bytes {
        let (write, _) = Write::of(txn);
        self.outcome(write).unwrap_or_else(|| {
            self.0.push((slot, write));
            Rows::encode(&[(slot, write)])
        })
    }

    pub fn outcome(&self, write: Write) -> Option<Bytes> {
        self.0.iter().rfind(|(_, earlier)| *earlier == write).map(|row| Rows::encode(&[*row]))
    }

    /// The rows as they were once `slot` had been applied.
    pub fn as_of(&self, slot: Slot) -> &[(Slot, Write)] {
        &self.0[..self.0.partition_point(|(written, _)| *written <= slot)]
    }

    /// The last write to any of `keys`.
    pub fn latest(&self, keys: Keys) -> Option<(Slot, Write)> {
        self.0.iter().rfind(|(_, write)| write.keys.overlaps(keys)).copied()
    }

    pub fn encode(rows: &[(Slot, Write)]) -> Bytes {
        let mut bytes = Vec::with_capacity(rows.len() * 13);
        for (slot, write) in rows {
            bytes.put_u64(slot.0);
            bytes.put_u8(write.keys.0);
            bytes.put_u32(write.value);
        }
        bytes.into()
    }

    pub fn extend_from(&mut self, mut bytes: &[u8]) {
        while bytes.has_remaining() {
            let slot = Slot(bytes.get_u64());
            self.0.push((slot, Write { keys: Keys(bytes.get_u8()), value: bytes.get_u32() }));
        }
    }
}
