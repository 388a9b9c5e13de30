//! Views of Datastore's protobuf messages that borrow the encoded bytes, and so copy and allocate nothing.
//!
//! The views accept the *regular* encodings, which are those that protobuf libraries produce: the fields
//! may come in any order, but every field is known, and no message that should appear once appears twice.
//! A view of any other bytes fails with [`Irregular`]. Whatever a view accepts, `prost` decodes to the same
//! content, and whatever `prost` encodes is regular.
//!
//! All checks of keys, values and queries are written once, for the views. When a request fails them,
//! `prost` decodes it and encodes it again, and that copy is checked instead. So an irregular request is
//! served as any other, and a malformed one is refused in `prost`'s words.

mod key;
mod value;
pub mod wire;

pub use key::{Element, Id, Key, Partition};
pub use value::{Content, Entity, Property, Value, array_items, field};

use crate::Invalid;

/// The bytes are not a regular encoding of the message. They may still be valid protobuf.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Irregular;

impl From<Irregular> for Invalid {
    #[cold]
    fn from(Irregular: Irregular) -> Invalid {
        Invalid::Argument("a message is malformed, or nested too deeply".into())
    }
}

/// How many messages a message lies within. Protobuf libraries refuse more than a hundred.
#[derive(Clone, Copy, Debug)]
pub struct Nesting(u8);

impl Nesting {
    /// The nesting of a message that is decoded by itself.
    pub const OUTERMOST: Nesting = Nesting(0);

    /// The nesting of a message that is a field of this one.
    pub fn inner(self) -> Result<Nesting, Irregular> {
        if self.0 < 100 { Ok(Nesting(self.0 + 1)) } else { Err(Irregular) }
    }
}
