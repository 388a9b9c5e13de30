//! The options of a read or a transaction.

use quorate_entity::pb;
use quorate_entity::pb::transaction_options::Mode;
use quorate_entity::weight::next_field;
use tonic::Status;

/// The number of `read_options` in all three reads, and that of `transaction` in those options.
const READ_OPTIONS_FIELD: u32 = 1;
const TRANSACTION_FIELD: u32 = 2;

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

/// The transaction that a read's options name. It must be found in the bytes, because Node's client sends
/// `new_transaction` after it, and decoding would keep only the last of the two.
pub fn named_transaction(mut request: &[u8]) -> Option<&[u8]> {
    let mut named = None;
    while !request.is_empty() {
        let (READ_OPTIONS_FIELD, Some(mut options)) = next_field(&mut request)? else { continue };
        while !options.is_empty() {
            if let (TRANSACTION_FIELD, Some(id @ [_, ..])) = next_field(&mut options)? {
                named = Some(id);
            }
        }
    }
    named
}
