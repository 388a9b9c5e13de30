//! gRPC's framing. Every Datastore call is one message each way, so this is all of it that we need,
//! and replies reach the socket as the bytes that storage gave us (journal/network/client-port.md).

use std::time::Duration;

use bytes::{Buf, Bytes};
use quorate_call::fields::Fields;
use quorate_call::message::HEADER;
use quorate_http2::{Answer, Connection, StreamId, put_field};
use tonic::Status;

/// `:status: 200` and `content-type: application/grpc`, in HPACK.
pub const HEAD: &[u8] = b"\x88\x0f\x10\x10application/grpc";
pub const TRAILERS_OF_SUCCESS: &[u8] = b"\x00\x0bgrpc-status\x010";

/// Whether a request with these headers is a gRPC call.
pub fn is_grpc(headers: &impl Fields) -> bool {
    headers.all("content-type").next().is_some_and(|kind| kind.starts_with(b"application/grpc"))
}

/// How long the client says that it will wait.
pub fn timeout(headers: &impl Fields) -> Option<Duration> {
    let text = headers.text("grpc-timeout")?;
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
pub fn project(headers: &impl Fields) -> Option<&str> {
    let parameters = headers.text("x-goog-request-params")?;
    parameters.split('&').find_map(|parameter| parameter.strip_prefix("project_id="))
}

/// How long the message is that begins so, with its header.
pub fn framed_length(beginning: &[u8]) -> Option<usize> {
    Some(HEADER + u32::from_be_bytes(*beginning.get(1..)?.first_chunk()?) as usize)
}

/// The one message of a body, and whether it is compressed.
pub fn unframe(mut body: Bytes) -> Result<(Bytes, bool), Status> {
    match (body.try_get_u8(), body.try_get_u32()) {
        (Ok(flag @ (0 | 1)), Ok(length)) if length as usize == body.len() => Ok((body, flag == 1)),
        _ => Err(Status::invalid_argument("the request is not exactly one gRPC message.")),
    }
}

pub fn respond(connection: &mut Connection, stream: StreamId, answer: Result<Bytes, Status>) {
    match answer {
        Ok(body) => connection.answer(stream, Answer { head: HEAD, body, trailers: TRAILERS_OF_SUCCESS }),
        Err(status) => connection
            .answer(stream, Answer { head: &[HEAD, &fields_of(status)].concat(), ..Answer::default() }),
    }
}

/// The fields that tell of an error, in HPACK.
pub fn fields_of(status: Status) -> Vec<u8> {
    let (mut encoded, mut fields) = (Vec::new(), http::HeaderMap::new());
    fields.extend(quorate_call::cause::limit_header(&status));
    shortened(status).add_header(&mut fields).expect("it escapes its message");
    fields.iter().for_each(|(name, value)| put_field(&mut encoded, name.as_str(), value.as_bytes()));
    encoded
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
    use http::{HeaderMap, HeaderValue};

    use super::*;
    use quorate_call::message::Message;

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
        assert_eq!(unframe(framed.clone().into()).unwrap(), ("abc".into(), false));
        assert!(unframe(framed.repeat(2).into()).is_err());
        for cut in 0..framed.len() {
            assert!(unframe(Bytes::copy_from_slice(&framed[..cut])).is_err());
        }
    }
}
