//! How a replica's record stores an optional item for each region. Five items are stored without their number, so the
//! first byte is that of an `Option`: 0 or 1. A 2 in its place introduces a list of any other length.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::PerRegion;

#[derive(Serialize, Deserialize)]
enum Options<T> {
    FiveFromNone([Option<T>; 4]),
    FiveFromSome(T, [Option<T>; 4]),
    Counted(PerRegion<Option<T>>),
}

pub fn serialize<T: Copy + Serialize, S: Serializer>(
    items: &PerRegion<Option<T>>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let options = match items.into_five() {
        Some([None, rest @ ..]) => Options::FiveFromNone(rest),
        Some([Some(first), rest @ ..]) => Options::FiveFromSome(first, rest),
        None => Options::Counted(*items),
    };
    options.serialize(serializer)
}

pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<PerRegion<Option<T>>, D::Error> {
    Ok(match Options::deserialize(deserializer)? {
        Options::FiveFromNone([b, c, d, e]) => [None, b, c, d, e].into(),
        Options::FiveFromSome(a, [b, c, d, e]) => [Some(a), b, c, d, e].into(),
        Options::Counted(items) => items,
    })
}
