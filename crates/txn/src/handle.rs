//! The bytes by which a client names its transaction.

use std::ops::Deref;

use bytes::Bytes;
use quorate_protocol::{NodeId, Partition, TxnId};
use serde::{Deserialize, Serialize};

/// The first byte of an id that a node has issued, and of one that a gateway has. Clients hold ids across an upgrade, so
/// neither format may change, and every later one must end with the same check.
const OF_NODE: u8 = 3;
const OF_GATEWAY: u8 = 4;
const CHECK_BYTES: usize = 8;

/// Who has begun a transaction, and so knows how to find its primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Issuer {
    /// A node, for a client that calls it directly.
    Node {
        /// That node, which is the transaction's home.
        home: NodeId,
        /// On every node, the worker that owns this partition keeps all that the node knows of the transaction.
        partition: Partition,
    },
    /// A gateway.
    Gateway {
        /// The name of its commit list.
        list: [u8; 8],
    },
}

/// What the bytes say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// Who has begun the transaction.
    pub issuer: Issuer,
    /// The cluster's running time when it began.
    pub begun: u64,
    /// Whether it may only read.
    pub read_only: bool,
    /// The time at which it reads, if it is read-only and has named one.
    pub read_time: Option<u64>,
    /// Random bytes that nobody can guess.
    pub secret: [u8; 16],
}

/// A transaction of one project and database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handle {
    /// A hash of the terms, the project and the database. In any other project the bytes name another transaction, so
    /// forging their check gains nothing. And no id can have two beginnings.
    pub id: TxnId,
    terms: Terms,
}

/// Why some bytes name no transaction that this release can use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BadHandle {
    /// Nobody has issued them for this project and database.
    Malformed,
    /// Another release has, so the transaction may have committed.
    OtherVersion,
}

impl Deref for Handle {
    type Target = Terms;

    fn deref(&self) -> &Terms {
        &self.terms
    }
}

impl Terms {
    fn encode(self) -> Vec<u8> {
        let (rest, out) = ((self.begun, self.read_only, self.secret), Vec::with_capacity(48));
        let encoded = match self.issuer {
            Issuer::Node { home, partition } => postcard::to_extend(&(OF_NODE, home, partition, rest), out),
            Issuer::Gateway { list } => postcard::to_extend(&(OF_GATEWAY, list, rest), out),
        };
        let mut encoded = encoded.expect("a vector grows");
        encoded.extend(self.read_time.into_iter().flat_map(u64::to_le_bytes));
        encoded
    }

    fn decode(encoded: &[u8]) -> Option<Terms> {
        let (issuer, (begun, read_only, secret), tail) = match encoded.split_first()? {
            (&OF_NODE, fields) => {
                let ((home, partition, rest), tail) = postcard::take_from_bytes(fields).ok()?;
                (Issuer::Node { home, partition }, rest, tail)
            }
            (&OF_GATEWAY, fields) => {
                let ((list, rest), tail) = postcard::take_from_bytes(fields).ok()?;
                (Issuer::Gateway { list }, rest, tail)
            }
            _ => return None,
        };
        Some(Terms {
            issuer,
            begun,
            read_only,
            read_time: tail.try_into().ok().map(u64::from_le_bytes),
            secret,
        })
    }
}

impl Handle {
    /// The transaction that has these terms in this project and database.
    pub fn new(database: [&str; 2], terms: Terms) -> Handle {
        Handle { id: digest(database, &terms.encode()).0, terms }
    }

    /// The bytes for its client.
    pub fn to_bytes(self, database: [&str; 2]) -> Bytes {
        let mut bytes = self.terms.encode();
        bytes.extend(digest(database, &bytes).1);
        bytes.into()
    }

    /// Reads the bytes that a client has sent, which must be those of a transaction of this project and database.
    pub fn parse(database: [&str; 2], bytes: &[u8]) -> Result<Handle, BadHandle> {
        let (encoded, given) = bytes.split_last_chunk().ok_or(BadHandle::Malformed)?;
        match digest(database, encoded) {
            (_, check) if check != *given => Err(BadHandle::Malformed),
            (id, _) => Ok(Handle { id, terms: Terms::decode(encoded).ok_or(BadHandle::OtherVersion)? }),
        }
    }
}

fn digest(database: [&str; 2], encoded: &[u8]) -> (TxnId, [u8; CHECK_BYTES]) {
    let mut hasher = blake3::Hasher::new();
    for part in [database[0].as_bytes(), database[1].as_bytes(), encoded] {
        hasher.update(&(part.len() as u32).to_le_bytes()).update(part);
    }
    let (mut id, mut check) = ([0; 16], [0; CHECK_BYTES]);
    let hash = *hasher.finalize().as_bytes();
    id.copy_from_slice(&hash[..16]);
    check.copy_from_slice(&hash[16..][..CHECK_BYTES]);
    (TxnId(id), check)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAIL: [&str; 2] = ["mail", ""];

    fn of_a_node() -> Terms {
        let home = NodeId { region: 3.try_into().unwrap(), number: 7 };
        Terms {
            issuer: Issuer::Node { home, partition: Partition(2) },
            begun: 99,
            read_only: true,
            read_time: None,
            secret: [7; 16],
        }
    }

    #[test]
    fn a_handle_is_good_only_whole_and_in_its_own_database() {
        for terms in [
            of_a_node(),
            Terms { issuer: Issuer::Gateway { list: [9; 8] }, read_time: Some(5), ..of_a_node() },
        ] {
            let handle = Handle::new(MAIL, terms);
            let bytes = handle.to_bytes(MAIL);
            assert_eq!(Handle::parse(MAIL, &bytes), Ok(handle));
            for other in [["chat", ""], ["mail", "archive"], ["mai", "l"]] {
                assert_eq!(Handle::parse(other, &bytes), Err(BadHandle::Malformed));
            }
            for at in 0..bytes.len() {
                let mut damaged = bytes.to_vec();
                damaged[at] ^= 1;
                assert_eq!(Handle::parse(MAIL, &damaged), Err(BadHandle::Malformed));
                assert_eq!(Handle::parse(MAIL, &bytes[..at]), Err(BadHandle::Malformed));
            }
        }
    }

    /// Bug 1521.
    #[test]
    fn an_id_of_the_first_release_is_still_good_and_one_of_any_other_version_is_not_called_malformed() {
        let parse = |version| {
            let encoded = [&[version, 3, 7, 2, 99, 1][..], &[7; 16]].concat();
            Handle::parse(MAIL, &[&encoded[..], &digest(MAIL, &encoded).1].concat())
        };
        assert_eq!(parse(3), Ok(Handle::new(MAIL, of_a_node())));
        assert_eq!([1, 2, 5].map(parse), [Err(BadHandle::OtherVersion); 3]);
    }
}
