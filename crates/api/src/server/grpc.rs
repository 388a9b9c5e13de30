//! gRPC's framing. Every Datastore call is one message each way, so this is all of it that we need,
//! and replies reach the socket as the bytes that storage gave us (journal/network/client-port.md).

use std::time::Duration;

use bytes::{Buf, Bytes};
use h2::server::SendResponse;
use http::header::CONTENT_TYPE;
use http::{HeaderMap, HeaderValue, Response};
use tonic::Status;

use crate::message::HEADER;

/// Whether a request with these headers is a gRPC call.
pub fn is_grpc(headers: &HeaderMap) -> bool {
    headers.get(CONTENT_TYPE).is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc"))
}

/// How long the client says that it will wait.
pub fn timeout(headers: &HeaderMap) -> Option<Duration> {
    let text = headers.get("grpc-timeout")?.to_str().ok()?;
    let (digits, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(digits.parse().ok()?)
}

/// The project that the official clients name in a header, for load balancers to route by.
pub fn project(headers: &HeaderMap) -> Option<&str> {
    let parameters = headers.get("x-goog-request-params")?.to_str().ok()?;
    parameters.split('&').find_map(|parameter| parameter.strip_prefix("project_id="))
}

/// How long the message is that begins so, with its header.
pub fn framed_length(beginning: &[u8]) -> Option<usize> {
    Some(HEADER + u32::from_be_bytes(*beginning.get(1..)?.first_chunk()?) as usize)
}

pub fn unframe(mut body: Bytes) -> Result<Bytes, Status> {
    match (body.try_get_u8(), body.try_get_u32()) {
        (Ok(0), Ok(length)) if length as usize == body.len() => Ok(body),
        (Ok(1), _) => {
            Err(Status::unimplemented("compressed requests are not supported. Turn compression off."))
        }
        _ => Err(Status::invalid_argument("the request is not exactly one gRPC message.")),
    }
}

pub fn respond<B: Buf>(answer: Result<B, Status>, mut stream: SendResponse<B>) -> Result<(), h2::Error> {
    let framed = match answer {
        Ok(framed) => framed,
        Err(status) => return stream.send_response(shortened(status).into_http(), true).map(drop),
    };
    let mut head = Response::new(());
    head.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    let mut trailers = HeaderMap::with_capacity(1);
    trailers.insert(Status::GRPC_STATUS, HeaderValue::from_static("0"));
    let mut stream = stream.send_response(head, false)?;
    stream.send_data(framed, false)?;
    stream.send_trailers(trailers)
}

/// The message travels in a header, and clients drop a reply whose headers pass 8 KiB. Both of its ends
/// are kept, because what to do comes last.
fn shortened(status: Status) -> Status {
    const KEPT: usize = 1000;
    let message = status.message();
    if message.len() <= 2 * KEPT {
        return status;
    }
    let (head, tail) = (message.floor_char_boundary(KEPT), message.floor_char_boundary(message.len() - KEPT));
    Status::new(status.code(), format!("{}...{}", &message[..head], &message[tail..]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Message;

    #[test]
    fn timeouts_are_parsed_and_nonsense_is_ignored() {
        let parse = |text| timeout(&HeaderMap::from_iter([("grpc-timeout".parse().unwrap(), text)]));
        assert_eq!(parse(HeaderValue::from_static("250m")), Some(Duration::from_millis(250)));
        assert_eq!(
            parse(HeaderValue::from_static("99999999H")),
            Some(Duration::from_secs(99_999_999 * 3600))
        );
        for nonsense in ["", "S", "5", "-1S", "5x", "99999999999999999999S"] {
            assert_eq!(parse(HeaderValue::from_static(nonsense)), None);
        }
    }

    #[test]
    fn only_one_whole_message_is_taken() {
        let framed = Message::build(0, |out| out.extend(b"abc")).into_framed();
        assert_eq!(unframe(framed.clone().into()).unwrap(), "abc");
        assert!(unframe(framed.repeat(2).into()).is_err());
        for cut in 0..framed.len() {
            assert!(unframe(Bytes::copy_from_slice(&framed[..cut])).is_err());
        }
    }
}
