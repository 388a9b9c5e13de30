//! A list that stays in its encoded form, so that loading or saving it is one copy.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::message::wire::{put_varint, take_bytes, take_varint};

/// A loaded list has this much spare room, so that the items which a write adds seldom move it.
const SPARE_BYTES: usize = 128;

/// A list of items that are each a number and a byte string, all in one buffer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct PackedList(Vec<u8>);

/// A number and a byte string.
pub type Item<'a> = (u64, &'a [u8]);

#[inline]
fn take_item<'a>(rest: &mut &'a [u8]) -> Option<Item<'a>> {
    Some((take_varint(rest)?, take_bytes(rest)?))
}

impl PackedList {
    /// The items, in the order in which they were added.
    pub fn iter(&self) -> impl Iterator<Item = Item<'_>> + Clone {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || take_item(&mut rest))
    }

    /// Adds an item whose byte string is `parts` joined.
    pub fn push(&mut self, number: u64, parts: &[&[u8]]) {
        let length = parts.iter().map(|part| part.len()).sum();
        self.push_with(number, length, |out| parts.iter().for_each(|part| out.extend_from_slice(part)));
    }

    /// Adds an item whose byte string `write` appends. It must append exactly `length` bytes.
    pub fn push_with(&mut self, number: u64, length: usize, write: impl FnOnce(&mut Vec<u8>)) {
        if self.0.capacity() == 0 {
            self.0.reserve(length + SPARE_BYTES);
        }
        put_varint(&mut self.0, number);
        put_varint(&mut self.0, length as u64);
        let end = self.0.len() + length;
        write(&mut self.0);
        assert_eq!(self.0.len(), end, "an item must have the length that was announced");
    }

    /// Removes the items for which `keep` returns false. It is shown each item once, in order.
    pub fn retain(&mut self, mut keep: impl FnMut(Item) -> bool) {
        let (mut start, mut kept) = (0, 0);
        loop {
            let mut rest = &self.0[start..];
            let Some(item) = take_item(&mut rest) else { return self.0.truncate(kept) };
            let end = self.0.len() - rest.len();
            if keep(item) {
                if kept < start {
                    self.0.copy_within(start..end, kept);
                }
                kept += end - start;
            }
            start = end;
        }
    }
}

impl Serialize for PackedList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for PackedList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<PackedList, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        let mut rest = bytes;
        while !rest.is_empty() {
            take_item(&mut rest).ok_or_else(|| D::Error::custom("a packed list is cut short"))?;
        }
        let mut list = Vec::with_capacity(bytes.len() + SPARE_BYTES);
        list.extend_from_slice(bytes);
        Ok(PackedList(list))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_behaves_as_a_vector_of_its_items_does() {
        let mut rng = fastrand::Rng::with_seed(0);
        let (mut list, mut model) = (PackedList::default(), Vec::<(u64, Vec<u8>)>::new());
        let items =
            |list: &PackedList| Vec::from_iter(list.iter().map(|(number, bytes)| (number, bytes.to_vec())));
        for _ in 0..5000 {
            match rng.u8(..10) {
                0 => {
                    let unwanted = rng.usize(..3);
                    list.retain(|(_, bytes)| bytes.len() % 3 != unwanted);
                    model.retain(|(_, bytes)| bytes.len() % 3 != unwanted);
                }
                2 => list = postcard::from_bytes(&postcard::to_stdvec(&list).unwrap()).unwrap(),
                _ => {
                    let (number, bytes) = (rng.u64(..) >> rng.u8(..64), vec![rng.u8(..); rng.usize(..200)]);
                    list.push(number, &[&bytes, b"end"]);
                    model.push((number, [&bytes[..], b"end"].concat()));
                }
            }
            assert_eq!(items(&list), model);
        }
    }
}
