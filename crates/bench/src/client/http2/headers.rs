//! The headers of requests and answers, compressed with HPACK (RFC 7541).
//!
//! Requests use only a few different fields. Each goes into the server's table when it is first used, and takes
//! one byte from then on. Answers may use all of HPACK, so a library decodes them.

use std::time::Duration;

use anyhow::Result;
use http::{HeaderMap, HeaderName, HeaderValue};
use tonic::Status;

/// The size of the server's table, unless its settings give another.
const DEFAULT_TABLE_BYTES: usize = 4096;
/// What an entry of the table takes beyond its name and value.
const ENTRY_OVERHEAD: usize = 32;
/// The index of the newest entry. Lower ones are those of the static table.
const NEWEST_ENTRY: usize = 62;
const METHOD_POST: usize = 3;
const SCHEME_HTTP: usize = 6;
const SCHEME_HTTPS: usize = 7;
/// Deadlines of fewer tenths of a second than this go into the table, for as long as it has room.
const TABLED_TIMEOUTS: usize = 256;

/// The calls that the benchmarks make.
#[derive(Clone, Copy)]
pub enum Method {
    Lookup,
    RunQuery,
    Commit,
    BeginTransaction,
}

/// What all requests to one node have in common.
#[derive(Clone)]
pub struct Origin {
    /// The node's host and port.
    pub authority: String,
    /// Whether the connection uses TLS.
    pub is_secure: bool,
    /// The value of the `authorization` header.
    pub authorization: Option<String>,
}

impl Origin {
    /// The error of a call that failed on its way to or from this node.
    pub fn unavailable(&self, why: impl std::fmt::Display) -> Status {
        Status::unavailable(format!("cannot reach {}: {why}", self.authority))
    }
}

/// The fields that may be in the server's table.
#[derive(Clone, Copy)]
enum Field {
    Path(Method),
    Authority,
    ContentType,
    Te,
    Agent,
    Authorization,
    Timeout { tenths: usize },
}

impl Field {
    const COUNT: usize = 9 + TABLED_TIMEOUTS;

    fn number(self) -> usize {
        match self {
            Field::Path(method) => method as usize,
            Field::Authority => 4,
            Field::ContentType => 5,
            Field::Te => 6,
            Field::Authorization => 7,
            Field::Agent => 8,
            Field::Timeout { tenths } => 9 + tenths,
        }
    }

    fn text(self, origin: &Origin) -> (&'static str, String) {
        let path = |name| (":path", format!("/google.datastore.v1.Datastore/{name}"));
        match self {
            Field::Path(Method::Lookup) => path("Lookup"),
            Field::Path(Method::RunQuery) => path("RunQuery"),
            Field::Path(Method::Commit) => path("Commit"),
            Field::Path(Method::BeginTransaction) => path("BeginTransaction"),
            Field::Authority => (":authority", origin.authority.clone()),
            Field::ContentType => ("content-type", "application/grpc".into()),
            Field::Te => ("te", "trailers".into()),
            Field::Agent => ("user-agent", "quorate-bench".into()),
            Field::Authorization => ("authorization", origin.authorization.clone().unwrap_or_default()),
            Field::Timeout { tenths } => ("grpc-timeout", format!("{tenths}00m")),
        }
    }
}

/// Writes the headers of one connection's requests. It adds to the server's table only while there is room, so no
/// entry is ever evicted.
pub struct Encoder {
    /// For each field, how many entries the table had once the field was added. It is zero for the others.
    added_as: [u8; Field::COUNT],
    entries: u8,
    table_bytes: usize,
    room: usize,
    /// The server has changed the table's size, and the next request must confirm that.
    was_resized: bool,
    block: Vec<u8>,
}

impl Encoder {
    /// An encoder for a new connection.
    pub fn new() -> Encoder {
        Encoder::with_table(DEFAULT_TABLE_BYTES)
    }

    fn with_table(bytes: usize) -> Encoder {
        let (added_as, block) = ([0; Field::COUNT], Vec::new());
        Encoder { added_as, entries: 0, table_bytes: bytes, room: bytes, was_resized: false, block }
    }

    /// Obeys the server's limit on its table. A smaller table starts empty.
    pub fn limit_table(&mut self, bytes: usize) {
        if bytes < self.table_bytes {
            *self = Encoder { was_resized: true, ..Encoder::with_table(bytes) };
        }
    }

    /// The header block of a request. The time left is rounded down to a tenth of a second, so that it repeats.
    pub fn request(
        &mut self,
        origin: &Origin,
        method: Method,
        left: Duration,
        project: Option<&str>,
    ) -> &[u8] {
        self.block.clear();
        if std::mem::take(&mut self.was_resized) {
            self.integer(0x20, 5, 0);
            self.integer(0x20, 5, self.table_bytes);
        }
        self.integer(0x80, 7, METHOD_POST);
        self.integer(0x80, 7, if origin.is_secure { SCHEME_HTTPS } else { SCHEME_HTTP });
        let timeout = Field::Timeout { tenths: (left.as_millis() as usize / 100).max(1) };
        for field in
            [Field::Path(method), Field::Authority, Field::ContentType, Field::Te, Field::Agent, timeout]
        {
            self.field(field, origin);
        }
        if origin.authorization.is_some() {
            self.field(Field::Authorization, origin);
        }
        if let Some(project) = project {
            self.literal(0, "x-goog-request-params", &format!("project_id={project}"));
        }
        &self.block
    }

    fn field(&mut self, field: Field, origin: &Origin) {
        let added_as = self.added_as.get(field.number()).copied();
        if let Some(added_as @ 1..) = added_as {
            return self.integer(0x80, 7, NEWEST_ENTRY + usize::from(self.entries - added_as));
        }
        let (name, value) = field.text(origin);
        match self.room.checked_sub(name.len() + value.len() + ENTRY_OVERHEAD).filter(|_| added_as.is_some())
        {
            Some(room) => {
                (self.room, self.entries) = (room, self.entries + 1);
                self.added_as[field.number()] = self.entries;
                self.literal(0x40, name, &value);
            }
            None => self.literal(0, name, &value),
        }
    }

    /// `pattern` says whether the server adds the field to its table.
    fn literal(&mut self, pattern: u8, name: &str, value: &str) {
        self.block.push(pattern);
        for text in [name, value] {
            self.integer(0, 7, text.len());
            self.block.extend_from_slice(text.as_bytes());
        }
    }

    /// Writes `value` in the lowest `bits` of a byte that begins with `pattern`, and in further bytes if need be.
    fn integer(&mut self, pattern: u8, bits: u8, value: usize) {
        let full = (1 << bits) - 1;
        self.block.push(pattern | value.min(full) as u8);
        let Some(mut rest) = value.checked_sub(full) else { return };
        while rest >= 0x80 {
            self.block.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        self.block.push(rest as u8);
    }
}

/// Reads the header blocks of one connection's answers. Every block must pass through it, in order.
pub struct Decoder(loona_hpack::Decoder<'static>);

impl Decoder {
    /// A decoder for a new connection.
    pub fn new() -> Decoder {
        let mut decoder = loona_hpack::Decoder::new();
        decoder.set_max_allowed_table_size(DEFAULT_TABLE_BYTES);
        Decoder(decoder)
    }

    /// The gRPC status that a block holds, if it holds one.
    pub fn status(&mut self, block: &[u8]) -> Result<Option<Result<(), Status>>> {
        let (mut succeeded, mut failure) = (false, None::<HeaderMap>);
        self.0.decode_with_cb(block, |name, value| match (&*name, &*value) {
            (b"grpc-status", b"0") => succeeded = true,
            (b"grpc-status" | b"grpc-message", _) => {
                if let (Ok(name), Ok(value)) =
                    (HeaderName::from_bytes(&name), HeaderValue::from_bytes(&value))
                {
                    failure.get_or_insert_default().insert(name, value);
                }
            }
            _ => {}
        })?;
        Ok(failure
            .and_then(|fields| Status::from_header_map(&fields))
            .map(Err)
            .or(succeeded.then_some(Ok(()))))
    }
}
