//! Bodies, charged to their connection from their first byte in until their last byte out.

use std::future::poll_fn;
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::FutureExt;
use http_body::Body;
use http_body_util::BodyExt;
use quorate_admission::{Class, Limit, Rejected};
use quorate_protocol::Tenant;
use quorate_turn::admission::count_refusal;
use tokio::time::timeout;
use tonic::Status;

use super::arrivals::Arrivals;
use super::backend::Backend;
use super::connections::{Charge, Full};
use super::time_limit::TimeLimit;

/// Datastore's limit, and room for gRPC's frame header.
pub const MAX_BYTES: usize = (10 << 20) + quorate_call::message::HEADER;
/// A larger request is read only when admission control allows it. It is also as much as a gRPC client may send
/// before the node has read any.
pub const LARGE: usize = quorate_call::wire::LARGE;
/// The longest pause within a body.
pub const SILENCE: Duration = Duration::from_secs(10);

/// A request's body, over either version of HTTP.
pub trait Source: Body<Data = Bytes> + Unpin {
    /// Whether its pieces are parts of the buffer that they were read into.
    const SHARES_A_BUFFER: bool = true;

    /// Keeps what has arrived, without letting the client send more, and returns how many bytes that has added.
    fn set_aside(&mut self) -> usize {
        0
    }
}

impl Source for hyper::body::Incoming {}
impl Source for http_body_util::Full<Bytes> {}

impl From<Full> for Status {
    fn from(Full: Full) -> Status {
        let Rejected { class, limit, .. } = count_refusal(Rejected::new(Class::Connection, Limit::Bytes));
        Status::unavailable(format!(
            "too many requests and replies are in flight on this connection, or for this project (limit: {}/{}). This call did \
             nothing. Wait for some to finish, and try again.",
            class.name(),
            limit.name()
        ))
    }
}

/// Sets aside and charges what arrives of a body, for as long as it is polled. It ends only if there is no room.
pub async fn hold(body: &mut impl Source, charge: &Charge) -> Full {
    let Ok(mut charge) = charge.beside(0) else { return Full };
    poll_fn(|_| charge.add(body.set_aside()).err().map_or(Poll::Pending, Poll::Ready)).await
}

/// Reads a whole body, into memory of its own. The time that it takes to arrive does not count against the `limit`, but
/// the time for which it has lain at this node does.
pub async fn collect(
    mut body: impl Source,
    most: usize,
    tenant: Tenant,
    charge: &mut Charge,
    limit: &mut TimeLimit,
    arrivals: &Arrivals,
    backend: &impl Backend,
) -> Result<Bytes, Status> {
    if body.size_hint().lower() > most as u64 {
        return Err(too_large());
    }
    let (mut blocks, mut length, mut is_admitted) = (Blocks::default(), 0, false);
    loop {
        let piece = match next_piece(&mut body).now_or_never() {
            Some(piece) => piece,
            None => {
                let asked = Instant::now();
                let piece = Box::pin(timeout(SILENCE, next_piece(&mut body))).await.map_err(|_| broken())?;
                limit.excuse(asked.elapsed().saturating_sub(arrivals.surely_waited()));
                piece
            }
        }?;
        let Some(piece) = piece else { return Ok(blocks.join()) };
        charge.add(piece.len())?;
        length += piece.len();
        let expected = length.saturating_add(body.size_hint().lower() as usize);
        if expected > most {
            return Err(too_large());
        }
        if expected > LARGE && !std::mem::replace(&mut is_admitted, true) {
            Box::pin(limit.bound(backend, await_admission(tenant, expected, charge, backend))).await?;
        }
        if length == piece.len() && body.is_end_stream() {
            return Ok(piece);
        }
        blocks.push(&piece);
    }
}

/// What has arrived of a body. One buffer that grew would take up to four times what is charged: huge pages back its unused part,
/// and the allocator keeps its earlier sizes for seconds (bug 2380).
#[derive(Default)]
struct Blocks {
    full: Vec<Vec<u8>>,
    last: Vec<u8>,
}

impl Blocks {
    const BYTES: usize = 32 << 10;

    fn push(&mut self, mut piece: &[u8]) {
        while let Some(fitting) = piece.split_off(..Blocks::BYTES - self.last.len()) {
            self.full.push([&self.last, fitting].concat());
            self.last.clear();
        }
        self.last.extend_from_slice(piece);
    }

    fn join(mut self) -> Bytes {
        if self.full.is_empty() {
            return self.last.into();
        }
        self.full.push(self.last);
        self.full.concat().into()
    }
}

/// Waits until the rest of a large request may be read. Flow control holds it back meanwhile, and lets the
/// connection's other calls by.
async fn await_admission(
    tenant: Tenant,
    bytes: usize,
    charge: &Charge,
    backend: &impl Backend,
) -> Result<(), Status> {
    if charge.is_a_strangers() {
        // Its class paces it, and it must not use up the clients' quota with bytes that it never sends.
        return Ok(());
    }
    let _unread = charge.beside(LARGE)?;
    backend.admit_upload(tenant, bytes).await
}

pub fn too_large() -> Status {
    Status::invalid_argument(
        "the request is too large: Datastore takes 10 MiB. Nothing was written. Split it up.",
    )
}

fn broken() -> Status {
    Status::unavailable("the request stopped arriving. This call did nothing. Send it again.")
}

/// The last piece, which is usually the only one, is copied. It would otherwise keep the whole buffer that it was read into.
async fn next_piece<S: Source>(body: &mut S) -> Result<Option<Bytes>, Status> {
    match body.frame().await {
        Some(frame) => {
            let piece = frame.map_err(|_| broken())?.into_data().ok();
            Ok(piece.map(|piece| {
                if S::SHARES_A_BUFFER && body.is_end_stream() {
                    Bytes::copy_from_slice(&piece)
                } else {
                    piece
                }
            }))
        }
        None => Ok(None),
    }
}

/// The body of a response that this process has made.
pub async fn whole(body: axum::body::Body) -> Result<Bytes, Status> {
    Ok(body.collect().await.map_err(|why| Status::unknown(why.to_string()))?.to_bytes())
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

    Bytes::from_owner(Charged { reply, _charge: charge.for_reply() })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 2380.
    #[test]
    fn a_body_that_is_arriving_takes_little_more_than_its_bytes() {
        let (body, mut blocks) =
            (Vec::from_iter((0..1_100_000).map(|it| (it % 251) as u8)), Blocks::default());
        body.chunks(50_001).flat_map(|piece| [&piece[..1], &piece[1..]]).for_each(|piece| blocks.push(piece));
        let taken: usize = blocks.full.iter().chain([&blocks.last]).map(Vec::capacity).sum();
        assert!(taken <= body.len() + 2 * Blocks::BYTES, "{taken}");
        assert_eq!(blocks.join(), body);
    }

    #[tokio::test]
    async fn a_request_does_not_keep_the_buffer_that_it_was_read_into() {
        let buffer = Bytes::from(vec![7; 16 << 10]);
        let request = next_piece(&mut http_body_util::Full::new(buffer.slice(..3))).await.unwrap();
        assert_eq!(request.as_deref(), Some(&[7; 3][..]));
        assert!(buffer.is_unique());
    }
}
