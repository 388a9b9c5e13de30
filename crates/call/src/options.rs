//! The options of a read or a transaction.

use quorate_entity::pb;
use quorate_entity::pb::transaction_options::Mode;
use tonic::Status;

/// Whether the options ask for a read-only transaction.
pub fn is_read_only(options: &pb::TransactionOptions) -> bool {
    matches!(options.mode, Some(Mode::ReadOnly(_)))
}

/// A request's `read_time`, in microseconds since 1970.
pub fn micros(time: prost_types::Timestamp) -> Result<u64, Status> {
    let seconds = u64::try_from(time.seconds).ok().and_then(|seconds| seconds.checked_mul(1_000_000));
    let within = u64::try_from(time.nanos).ok().filter(|&nanos| nanos < 1_000_000_000);
    let micros = seconds.zip(within).and_then(|(seconds, nanos)| seconds.checked_add(nanos / 1000));
    micros.ok_or_else(|| Status::invalid_argument("read_time is not a valid time after 1970."))
}

/// The `read_time` of a read-only transaction with these options.
pub fn of_transaction(options: &pb::TransactionOptions) -> Result<Option<u64>, Status> {
    match options.mode {
        Some(pb::transaction_options::Mode::ReadOnly(only)) => only.read_time.map(micros).transpose(),
        _ => Ok(None),
    }
}
