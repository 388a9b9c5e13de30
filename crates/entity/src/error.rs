//! The errors of this crate: a request can be wrong, and so can the stored bytes.

use serde::{Deserialize, Serialize};

/// A request that is refused, and so has no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Invalid {
    /// The request breaks a rule, and Datastore would refuse it too.
    #[error("{0}")]
    Argument(String),
    /// Datastore would serve the request, but Quorate does not yet. The message says what to do instead.
    #[error("{0}")]
    Unsupported(String),
    /// It asks what has happened since a version of which the group cannot tell.
    #[error("{0}")]
    OutOfRange(String),
}

/// Why encoded bytes were not accepted as part of a request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParseError {
    /// The bytes are not the protobuf message that was expected.
    #[error(transparent)]
    Malformed(#[from] prost::DecodeError),
    /// The message breaks one of Datastore's rules.
    #[error(transparent)]
    Invalid(#[from] Invalid),
}

/// Stored bytes that this release cannot read, with a name for what they hold. Guessing at their meaning would
/// let replicas diverge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0} is damaged, or was written by a newer release")]
pub struct Corrupt(pub &'static str);

/// Formats the message of a refusal. It is marked as cold, so that the compiler moves refusals out of the way
/// of valid requests.
#[cold]
#[inline(never)]
pub fn message(arguments: std::fmt::Arguments) -> String {
    arguments.to_string()
}

/// Returns [`Invalid::Argument`] with the message, unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::Invalid::Argument($crate::error::message(format_args!($($message)+))));
        }
    };
}

/// Returns [`Invalid::Argument`] with the message.
macro_rules! refuse {
    ($($message:tt)+) => {
        return Err($crate::Invalid::Argument($crate::error::message(format_args!($($message)+))))
    };
}

pub(crate) use {refuse, require};
