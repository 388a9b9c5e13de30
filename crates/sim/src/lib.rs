//! Tries to break the protocol: by chance, by script, and by exhaustive search. See `docs/testing.md`.

/// An enum, and the list of its variants.
macro_rules! listed {
    ($enum:ident: $($(#[$doc:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum $enum {
            $($(#[$doc])* $name,)*
        }

        impl $enum {
            pub const ALL: &[$enum] = &[$($enum::$name,)*];
        }
    };
}

mod disk;
pub mod model;
mod names;
mod oracle;
pub mod random;
mod rows;
pub mod script;
pub mod spanning;
pub mod sweep;
pub mod transactions;
mod world;

use std::any::Any;

/// A broken promise is a panic, as a failed assertion of the protocol's own is.
fn panic_message(panic: &(dyn Any + Send)) -> String {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic").to_owned()
}
