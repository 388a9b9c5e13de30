//! The bytes by which a client names its transaction.

use bytes::Bytes;
use quorate_protocol::{NodeId, Partition, TxnId};
use serde::{Deserialize, Serialize};

const VERSION: u8 = 3;
const CHECK_BYTES: usize = 8;

/// What the bytes say: all that another node needs to find the home, or to do without it.
#[derive(Serialize, Deserialize)]
struct Contents {
    version: u8,
    home: NodeId,
    partition: Partition,
    begun: u64,
    read_only: bool,
    secret: [u8; 16],
}

/// A transaction, as the bytes that its client holds describe it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handle {
    /// A hash of the bytes, the project and the database: in any other project they name another
    /// transaction, so forging the check gains nothing.
    pub id: TxnId,
    /// The node that began it.
    pub home: NodeId,
    /// On every node, the worker that owns this partition keeps all that the node knows of the transaction.
    pub partition: Partition,
    /// The cluster's running time when it began.
    pub begun: u64,
    /// Whether it may only read.
    pub read_only: bool,
}

impl Handle {
    /// Makes the handle of a new transaction, and the bytes for its client.
    pub fn issue(
        database: [&str; 2],
        home: NodeId,
        partition: Partition,
        begun: u64,
        read_only: bool,
        secret: [u8; 16],
    ) -> (Handle, Bytes) {
        let contents = Contents { version: VERSION, home, partition, begun, read_only, secret };
        let mut bytes = postcard::to_extend(&contents, Vec::with_capacity(48)).expect("a vector grows");
        let (id, check) = digest(database, &bytes);
        bytes.extend(check);
        (Handle { id, home, partition, begun, read_only }, bytes.into())
    }

    /// Reads the bytes that a client has sent, which must be those of a transaction of this project and database.
    pub fn parse(database: [&str; 2], bytes: &[u8]) -> Option<Handle> {
        bytes.split_last_chunk().and_then(|(encoded, given)| {
            let Contents { version, home, partition, begun, read_only, .. } =
                postcard::from_bytes(encoded).ok()?;
            let (id, check) = digest(database, encoded);
            (version == VERSION && check == *given).then_some(Handle {
                id,
                home,
                partition,
                begun,
                read_only,
            })
        })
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
    use quorate_protocol::RegionId;

    use super::*;

    #[test]
    fn a_handle_is_good_only_whole_and_in_its_own_database() {
        let (handle, bytes) = Handle::issue(
            ["mail", ""],
            NodeId { region: RegionId::new(3), number: 7 },
            Partition(2),
            99,
            true,
            [7; 16],
        );
        assert_eq!(Handle::parse(["mail", ""], &bytes).unwrap(), handle);
        for other in [["chat", ""], ["mail", "archive"], ["mai", "l"]] {
            assert!(Handle::parse(other, &bytes).is_none());
        }
        for at in 0..bytes.len() {
            let mut damaged = bytes.to_vec();
            damaged[at] ^= 1;
            assert!(Handle::parse(["mail", ""], &damaged).is_none());
            assert!(Handle::parse(["mail", ""], &bytes[..at]).is_none());
        }
    }
}
