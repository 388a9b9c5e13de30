//! Bodies, charged to their connection from their first byte in until their last byte out.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use http_body::Body;
use http_body_util::BodyExt;
use tonic::Status;

use super::connections::{Charge, Full};

/// Datastore's limit, and room for gRPC's frame header.
pub const MOST_BYTES: usize = (10 << 20) + super::grpc::HEADER;
/// The longest pause within a body.
const SILENCE: Duration = Duration::from_secs(10);

/// A request's body, over either version of HTTP.
pub trait Source: Body<Data = Bytes> + Unpin {}

impl<B: Body<Data = Bytes> + Unpin> Source for B {}

impl From<Full> for Status {
    fn from(Full: Full) -> Status {
        Status::unavailable(
            "too many requests and replies are in flight on this connection. This call did nothing. \
             Wait for some to finish, and try again.",
        )
    }
}

/// Reads a whole body. One that came in one piece, as nearly all do, is not copied.
pub async fn collect(mut body: impl Source, most: usize, charge: &mut Charge) -> Result<Bytes, Status> {
    let too_large = || {
        Status::invalid_argument(
            "the request is too large: Datastore takes 10 MiB. Nothing was written. Split it up.",
        )
    };
    if body.size_hint().lower() > most as u64 {
        return Err(too_large());
    }
    let mut whole = BytesMut::new();
    while let Some(piece) = next_piece(&mut body).await? {
        charge.add(piece.len())?;
        if ((whole.len() + piece.len()) as u64).saturating_add(body.size_hint().lower()) > most as u64 {
            return Err(too_large());
        }
        if whole.is_empty() && body.is_end_stream() {
            return Ok(piece);
        }
        whole.extend_from_slice(&piece);
    }
    Ok(whole.freeze())
}

async fn next_piece(body: &mut impl Source) -> Result<Option<Bytes>, Status> {
    let broken = || Status::cancelled("the request stopped arriving. Nothing was written. Send it again.");
    match tokio::time::timeout(SILENCE, body.frame()).await.map_err(|_| broken())? {
        Some(frame) => Ok(frame.map_err(|_| broken())?.into_data().ok()),
        None => Ok(None),
    }
}

/// Keeps the charge until the socket has taken the reply, so that a client that never reads pays for it.
pub fn charged(reply: Vec<u8>, charge: Charge) -> Bytes {
    struct Charged {
        reply: Vec<u8>,
        _charge: Charge,
    }

    impl AsRef<[u8]> for Charged {
        fn as_ref(&self) -> &[u8] {
            &self.reply
        }
    }

    Bytes::from_owner(Charged { reply, _charge: charge })
}
