//! The two things that can be wrong: a request, or what is stored.

use serde::{Deserialize, Serialize};

/// A request that is refused, and so has no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Invalid {
    /// Datastore would refuse it too.
    #[error("{0}")]
    Argument(String),
    /// Datastore would serve it, and we do not yet. The message says what to do instead.
    #[error("{0}")]
    Unsupported(String),
}

/// Stored bytes that this release cannot read. Guessing would let replicas diverge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0} is damaged, or was written by a newer release")]
pub struct Corrupt(pub &'static str);

/// Returns [`Invalid::Argument`] with the message, unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::Invalid::Argument(format!($($message)+)));
        }
    };
}

/// Returns [`Invalid::Argument`] with the message.
macro_rules! refuse {
    ($($message:tt)+) => {
        return Err($crate::Invalid::Argument(format!($($message)+)))
    };
}

pub(crate) use {refuse, require};
