//! `grpc.health.v1.Health/Check`, which says what `/readyz` says.

use bytes::Bytes;
use quorate_call::message::Message;
use tonic::Status;

pub const SERVICE: &str = "/grpc.health.v1.Health/";
/// Anybody may ask about health, so nobody may make us hold much for it.
pub const MAX_BYTES: usize = 256;

const SERVING: i32 = 1;
const NOT_SERVING: i32 = 2;

/// A client that calls `Watch` takes any refusal but this one to mean that the node is down.
pub fn check_method(name: &str) -> Result<(), Status> {
    match name {
        "Check" => Ok(()),
        _ => Err(Status::unimplemented("of the health service, only Check is served.")),
    }
}

/// The request is one string and the reply one number, which is how prost encodes those types.
pub fn check(is_ready: bool, request: Bytes) -> Result<Message, Status> {
    match <String as prost::Message>::decode(request).as_deref() {
        Ok("" | "google.datastore.v1.Datastore") => {
            Ok(Message::of(&if is_ready { SERVING } else { NOT_SERVING }))
        }
        _ => Err(Status::not_found("the only service here is google.datastore.v1.Datastore.")),
    }
}
