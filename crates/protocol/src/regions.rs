//! Regions, sets of them, and how many of them make a majority.

use std::ops::{Deref, DerefMut};

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// The most regions that a cluster can have.
pub const MAX_REGIONS: usize = 7;

/// How many regions a cluster has, which is fixed when it is created. Every shard has one replica in each.
///
/// The number is 2f + 1. So a replica has 2f peers, and any f of them overlap any f + 1. Barriers, leases and
/// recoveries rest on that, which is why the number must be odd.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "usize", into = "usize")]
pub struct Quorum(u8);

impl Quorum {
    /// One region, which is its own majority.
    pub const ONE: Quorum = Quorum(1);
    /// Three regions, of which one may be lost.
    pub const THREE: Quorum = Quorum(3);
    /// Five regions, of which two may be lost.
    pub const FIVE: Quorum = Quorum(5);
    /// Seven regions, of which three may be lost.
    pub const SEVEN: Quorum = Quorum(7);

    /// The number of regions: 2f + 1.
    pub const fn count(self) -> usize {
        self.0 as usize
    }

    /// The number of replicas that make a majority: f + 1.
    pub const fn majority(self) -> usize {
        self.spare() + 1
    }

    /// The number of regions that may be lost: f. A replica needs as many peers to make a majority.
    pub const fn spare(self) -> usize {
        self.count() / 2
    }

    /// The number of a replica's peers: 2f.
    pub const fn peers(self) -> usize {
        self.count() - 1
    }

    /// The set of all regions.
    pub const fn all(self) -> RegionSet {
        RegionSet((1 << self.0) - 1)
    }

    /// Every region, in order.
    pub fn regions(self) -> impl DoubleEndedIterator<Item = RegionId> + ExactSizeIterator + Clone + use<> {
        (0..self.0).map(RegionId)
    }

    /// Every region but that one.
    pub fn others(self, region: RegionId) -> impl Iterator<Item = RegionId> + Clone + use<> {
        self.regions().filter(move |&other| other != region)
    }

    /// Makes an item for each region, in order.
    pub fn each<T>(self, mut item: impl FnMut(RegionId) -> T) -> PerRegion<T> {
        let item = |index: usize| item(RegionId(index as u8));
        PerRegion(match self {
            Quorum::ONE => Items::One(std::array::from_fn(item)),
            Quorum::THREE => Items::Three(std::array::from_fn(item)),
            Quorum::FIVE => Items::Five(std::array::from_fn(item)),
            _ => Items::Seven(std::array::from_fn(item)),
        })
    }
}

impl TryFrom<usize> for Quorum {
    type Error = String;

    fn try_from(count: usize) -> Result<Quorum, String> {
        match count {
            1 | 3 | 5 | 7 => Ok(Quorum(count as u8)),
            2 | 4 | 6 => Err(format!(
                "a cluster has 1, 3, 5 or 7 regions, and {count} would survive no more failures than {fewer}. Use {fewer} \
                 regions or {more}",
                fewer = count - 1,
                more = count + 1
            )),
            _ => Err(format!("a cluster cannot have {count} regions. Use 1, 3, 5 or 7")),
        }
    }
}

impl From<Quorum> for usize {
    fn from(quorum: Quorum) -> usize {
        quorum.count()
    }
}

/// One item for each region of a cluster, without an allocation. It is used as a slice, and encoded as a list.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PerRegion<T>(Items<T>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Items<T> {
    One([T; 1]),
    Three([T; 3]),
    Five([T; 5]),
    Seven([T; 7]),
}

impl<T> PerRegion<T> {
    /// The regions that have an item.
    pub fn quorum(&self) -> Quorum {
        Quorum(self.len() as u8)
    }

    /// Makes a new item from each.
    pub fn map<U>(self, change: impl FnMut(T) -> U) -> PerRegion<U> {
        PerRegion(match self.0 {
            Items::One(items) => Items::One(items.map(change)),
            Items::Three(items) => Items::Three(items.map(change)),
            Items::Five(items) => Items::Five(items.map(change)),
            Items::Seven(items) => Items::Seven(items.map(change)),
        })
    }

    /// The items, if there are five. The first stored formats have room for no other number.
    pub fn into_five(self) -> Option<[T; 5]> {
        if let Items::Five(items) = self.0 { Some(items) } else { None }
    }
}

impl<T> From<[T; 5]> for PerRegion<T> {
    fn from(items: [T; 5]) -> PerRegion<T> {
        PerRegion(Items::Five(items))
    }
}

impl<T> TryFrom<Vec<T>> for PerRegion<T> {
    type Error = String;

    fn try_from(items: Vec<T>) -> Result<PerRegion<T>, String> {
        gather(items.into_iter())
    }
}

fn gather<T>(mut items: impl ExactSizeIterator<Item = T>) -> Result<PerRegion<T>, String> {
    Ok(Quorum::try_from(items.len())?.each(|_| items.next().expect("the items were counted")))
}

impl<T> Deref for PerRegion<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        match &self.0 {
            Items::One(items) => items,
            Items::Three(items) => items,
            Items::Five(items) => items,
            Items::Seven(items) => items,
        }
    }
}

impl<T> DerefMut for PerRegion<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        match &mut self.0 {
            Items::One(items) => items,
            Items::Three(items) => items,
            Items::Five(items) => items,
            Items::Seven(items) => items,
        }
    }
}

impl<T> IntoIterator for PerRegion<T> {
    type Item = T;
    type IntoIter = smallvec::IntoIter<[T; MAX_REGIONS]>;

    fn into_iter(self) -> Self::IntoIter {
        let mut items = SmallVec::new();
        self.map(|item| items.push(item));
        items.into_iter()
    }
}

impl<'a, T> IntoIterator for &'a PerRegion<T> {
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<'a, T> IntoIterator for &'a mut PerRegion<T> {
    type Item = &'a mut T;
    type IntoIter = std::slice::IterMut<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter_mut()
    }
}

impl<T: std::fmt::Debug> std::fmt::Debug for PerRegion<T> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.deref().fmt(f)
    }
}

impl<T: Serialize> Serialize for PerRegion<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.deref().serialize(serializer)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for PerRegion<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<PerRegion<T>, D::Error> {
        gather(Vec::deserialize(deserializer)?.into_iter()).map_err(D::Error::custom)
    }
}

/// A region, by its number. It also names that region's replica of any shard.
///
/// One that a peer has sent is below [`MAX_REGIONS`], but need not be a region of this cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct RegionId(u8);

impl RegionId {
    /// The region with that number, which must be below [`MAX_REGIONS`].
    pub const fn new(index: usize) -> RegionId {
        assert!(index < MAX_REGIONS);
        RegionId(index as u8)
    }

    /// The region's place in a list that has an item for each.
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl TryFrom<u8> for RegionId {
    type Error = &'static str;

    fn try_from(index: u8) -> Result<RegionId, Self::Error> {
        (usize::from(index) < MAX_REGIONS).then_some(RegionId(index)).ok_or("there are at most seven regions")
    }
}

/// A set of regions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RegionSet(u8);

impl RegionSet {
    /// The empty set.
    pub const NONE: RegionSet = RegionSet(0);

    /// Whether the region is in the set.
    pub fn contains(self, region: RegionId) -> bool {
        self.0 & (1 << region.0) != 0
    }

    /// The set with that region added.
    #[must_use]
    pub fn with(self, region: RegionId) -> RegionSet {
        RegionSet(self.0 | (1 << region.0))
    }

    /// The set with that region taken out.
    #[must_use]
    pub fn without(self, region: RegionId) -> RegionSet {
        RegionSet(self.0 & !(1 << region.0))
    }

    /// The regions that are in either set.
    #[must_use]
    pub fn union(self, other: RegionSet) -> RegionSet {
        RegionSet(self.0 | other.0)
    }

    /// The regions of the set, in order.
    pub fn iter(self) -> impl Iterator<Item = RegionId> + Clone {
        let mut left = self.0 & Quorum::SEVEN.all().0;
        std::iter::from_fn(move || {
            let first = (left != 0).then(|| RegionId(left.trailing_zeros() as u8))?;
            left &= left - 1;
            Some(first)
        })
    }

    /// How many regions the set has.
    pub fn count(self) -> usize {
        (self.0 & Quorum::SEVEN.all().0).count_ones() as usize
    }
}

impl FromIterator<RegionId> for RegionSet {
    fn from_iter<I: IntoIterator<Item = RegionId>>(regions: I) -> RegionSet {
        regions.into_iter().fold(RegionSet::NONE, RegionSet::with)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZES: [Quorum; 4] = [Quorum::ONE, Quorum::THREE, Quorum::FIVE, Quorum::SEVEN];

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Stored(#[serde(with = "crate::stored_options")] PerRegion<Option<u64>>);

    #[test]
    fn five_stored_items_have_the_bytes_of_an_array_and_all_sizes_come_back() {
        for quorum in SIZES {
            for present in (0..=quorum.all().0).map(RegionSet) {
                let items = quorum.each(|region| present.contains(region).then_some(region.0.into()));
                let bytes = postcard::to_stdvec(&Stored(items)).unwrap();
                assert_eq!(postcard::take_from_bytes(&bytes), Ok((Stored(items), &[][..])));
                if let Some(array) = items.into_five() {
                    assert_eq!(bytes, postcard::to_stdvec(&array).unwrap());
                }
            }
        }
    }

    #[test]
    fn only_odd_numbers_up_to_seven_are_decoded() {
        for count in 0..20 {
            let items = Vec::from_iter(0..count);
            let decoded = postcard::from_bytes::<PerRegion<usize>>(&postcard::to_stdvec(&items).unwrap());
            assert_eq!(decoded.ok().map(Vec::from_iter), [1, 3, 5, 7].contains(&count).then_some(items));
        }
        assert!(Quorum::try_from(4).unwrap_err().ends_with("Use 3 regions or 5"));
    }
}
