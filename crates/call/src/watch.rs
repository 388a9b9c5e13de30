//! The messages of a watch.

use std::time::Duration;

use futures_util::stream::LocalBoxStream;
use quorate_entity::watch::WatchResponse;
use tonic::Status;

/// The messages of a watch, each with the time for which it vouches. They end only with an error.
pub type Changes = LocalBoxStream<'static, Result<(WatchResponse, Duration), Status>>;

/// The error of a watch that can go on elsewhere, or later.
pub fn interrupted(why: impl std::fmt::Display) -> Status {
    Status::unavailable(format!(
        "{why}. Watch again from the last versions that you have, and you will miss nothing."
    ))
}
