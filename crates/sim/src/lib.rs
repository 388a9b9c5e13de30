//! Tries to break the protocol: by chance, by script, and by exhaustive search. See `docs/testing.md`.

mod disk;
pub mod model;
mod names;
mod oracle;
pub mod random;
mod rows;
pub mod script;
pub mod sweep;
mod world;

use std::any::Any;

/// A broken promise is a panic, as a failed assertion of the protocol's own is.
fn panic_message(panic: &(dyn Any + Send)) -> String {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic").to_owned()
}
