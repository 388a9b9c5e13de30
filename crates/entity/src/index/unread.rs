//! Passing over a head's indexes without building them. They come before the version, which every lookup needs.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use super::State;

/// Has the encoding of a list of [`GroupIndex`](super::GroupIndex).
pub type UnreadIndexes = Unread<(u32, UnreadIndex, bool, State)>;
type UnreadIndex = (UnreadName, u8, Unread<(UnreadName, bool)>);

/// A list whose items are dropped as they are decoded.
pub struct Unread<T>(PhantomData<T>);

/// A string that is not looked at.
#[derive(Deserialize)]
#[serde(from = "&[u8]")]
pub struct UnreadName;

impl From<&[u8]> for UnreadName {
    fn from(_: &[u8]) -> UnreadName {
        UnreadName
    }
}

impl<T> Default for Unread<T> {
    fn default() -> Self {
        Unread(PhantomData)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Unread<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Unread::default())
    }
}

impl<'de, T: Deserialize<'de>> Visitor<'de> for Unread<T> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self, A::Error> {
        while items.next_element::<T>()?.is_some() {}
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::head::{Head, HeadVersion};
    use crate::index::{GroupIndex, Index, Sort};

    #[test]
    fn the_version_is_found_behind_any_indexes() {
        let mut head = Head { version: 1 << 50, ..Head::unwritten() };
        for (number, state) in (200..).zip([State::Ready, State::UNBUILT, State::DROPPED, State::Unfit]) {
            assert_eq!(HeadVersion::version_in(&head.encode()), Some(head.version));
            let columns = vec![Sort::ascending(&"é".repeat(100)); head.indexes.len()];
            let index = Index { kind: "Message".into(), depth: 200, columns };
            head.indexes.push(GroupIndex { number, index, declared: true, state });
        }
        assert_eq!(HeadVersion::version_in(&head.encode()), Some(head.version));
    }
}
