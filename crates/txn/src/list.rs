//! What a gateway must remember beyond the life of its process.

use quorate_protocol::Instant;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Small records that outlive the gateway's process, but not its machine's boot. Only one process has it at a time.
pub trait CommitList {
    /// A random name. A list that may lack a record, other than by dropping its oldest, must take a new one.
    fn name(&self) -> [u8; 8];

    /// Keeps a record about something that has `begun` at that running time. The last value of a key wins.
    fn put(&mut self, key: [u8; 16], begun: u64, value: &[u8]) -> Result<(), String>;

    /// The value of a key. It is `None` only if there never was one, or if it has been dropped.
    fn get(&self, key: [u8; 16]) -> Result<Option<Vec<u8>>, String>;

    /// No record has been dropped whose `begun` is this or later.
    fn complete_from(&self) -> u64;

    /// Until the next call, no record may be dropped that is put at this time or later. A list that is full must fail instead.
    fn keep_from(&mut self, _: Instant) {}
}

pub fn write(
    list: &mut dyn CommitList,
    key: [u8; 16],
    begun: u64,
    record: &impl Serialize,
) -> Result<(), String> {
    list.put(key, begun, &postcard::to_stdvec(record).expect("a vector grows"))
}

pub fn read<T: DeserializeOwned>(list: &dyn CommitList, key: [u8; 16]) -> Result<Option<T>, String> {
    let decode =
        |value: Vec<u8>| postcard::from_bytes(&value).map_err(|why| format!("a record is unreadable: {why}"));
    list.get(key)?.map(decode).transpose()
}
