//! The node's own values in the stores that a restored one was built from.
//!
//! The restored store has the newest store's version of each. But an empty store that waited for its peers may have taken
//! older news from them than a kept one has. Only a value's owner can tell, so it is given every version.

use std::collections::BTreeMap;

use super::source::Source;
use crate::engine::layout;
use crate::{Result, Store};

pub(super) const STORED_AS: &str = "former values";

/// What [`Store::local`] returned in one store, by name.
pub type Values = BTreeMap<String, Vec<u8>>;

/// The values of these stores, and of those that they were built from in turn, as they are stored.
pub(super) fn gather<'a>(sources: impl Iterator<Item = &'a Source>) -> Result<Vec<u8>> {
    let mut all = Vec::new();
    for source in sources {
        let mut values = Values::new();
        for (key, value) in source.parts.memories().flat_map(|memory| memory.metadata.node_values.clone()) {
            let name = key.strip_prefix(layout::LOCAL).map(String::from_utf8_lossy);
            values.extend(name.map(|name| (name.into_owned(), value.to_vec())));
        }
        if let Some(earlier) = values.remove(STORED_AS) {
            all.extend(postcard::from_bytes::<Vec<Values>>(&earlier)?);
        }
        all.push(values);
    }
    all.sort();
    all.dedup();
    Ok(postcard::to_stdvec(&all)?)
}

impl Store {
    /// The values of each store that this one was restored from, in no order.
    pub fn former_values(&self) -> Result<Vec<Values>> {
        Ok(self.local_value(STORED_AS)?.unwrap_or_default())
    }

    /// Drops those, once their owners have taken what they need.
    pub fn forget_former_values(&self) -> Result<()> {
        self.set_local(STORED_AS, &postcard::to_stdvec(&Vec::<Values>::new())?)
    }
}
