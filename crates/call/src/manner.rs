//! How a client's port wants a node to read a lookup.

use quorate_entity::put_bytes;
use tonic::Status;

use crate::prepare::contents_of;

/// The number of the field that holds a [`Manner`]. Nodes of earlier releases ignore it, and no client may send it.
pub const MANNER_FIELD: u32 = 2001;

const OUT_OF_TIME: &str = "the lookup needs more than the usual time of a read";

/// What a port knows of a lookup beyond its request.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Manner {
    /// Its note came in one of its keys, and so proves that it continues an earlier lookup. Any other note is a guess.
    pub has_carried_note: bool,
    /// Its caller may overlook deferred keys, or ask for them where nobody checks that. So only a full reply may defer any.
    pub defers_only_for_size: bool,
    /// It has [run out of time](out_of_time) once, and may now take until its caller's deadline.
    pub is_patient: bool,
}

impl Manner {
    /// That of an encoded lookup.
    pub fn of(request: &[u8]) -> Manner {
        let bits = contents_of(request, MANNER_FIELD).flatten().fold(0, |all, bits| all | bits);
        let has = |place: u8| bits >> place & 1 == 1;
        Manner { has_carried_note: has(0), defers_only_for_size: has(1), is_patient: has(2) }
    }

    /// Adds it to whatever an encoded lookup has.
    pub fn put(self, request: &mut Vec<u8>) {
        let bits = u8::from(self.has_carried_note)
            | u8::from(self.defers_only_for_size) << 1
            | u8::from(self.is_patient) << 2;
        put_bytes(request, MANNER_FIELD, &[&[bits]]);
    }
}

/// What a node tells a port instead of deferring keys for lack of time. A gateway asks no other node after this code.
pub fn out_of_time() -> Status {
    Status::resource_exhausted(OUT_OF_TIME)
}

/// Whether it is that error.
pub fn is_out_of_time(failure: &Status) -> bool {
    failure.message() == OUT_OF_TIME
}
