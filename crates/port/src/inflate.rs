//! Compressed requests end at the port. Whatever stands behind it sees only what they hold.

use std::io::Read;

use bytes::Bytes;
use flate2::bufread::{MultiGzDecoder, ZlibDecoder};
use quorate_call::fields::Fields;
use quorate_call::message::HEADER;
use quorate_protocol::Tenant;
use tonic::Status;

use super::backend::Backend;
use super::connections::Charge;
use super::time_limit::TimeLimit;
use super::{body, grpc};

/// Deflate cannot pack more into a byte.
const MAX_RATIO: usize = 1032;

/// The project and the charge that a request counts against, and its time.
type Payer<'a> = (Tenant, &'a mut Charge, TimeLimit);

/// How a client says that it compresses.
#[derive(Clone, Copy, PartialEq)]
pub enum Compression {
    None,
    Gzip,
    Deflate,
    Unknown,
}

impl Compression {
    /// What the header with this name says.
    pub fn of(headers: &impl Fields, name: &'static str) -> Compression {
        match headers.text(name).map(str::to_ascii_lowercase).as_deref() {
            None | Some("" | "identity") => Compression::None,
            Some("gzip" | "x-gzip") => Compression::Gzip,
            Some("deflate") => Compression::Deflate,
            Some(_) => Compression::Unknown,
        }
    }

    /// The one message of a gRPC call. Its frame says whether it is compressed.
    pub async fn unframe(
        self,
        framed: Bytes,
        payer: Payer<'_>,
        backend: &impl Backend,
    ) -> Result<Bytes, Status> {
        match grpc::unframe(framed)? {
            (message, false) => Ok(message),
            (message, true) => Box::pin(self.inflate(message, payer, backend)).await,
        }
    }

    /// What the body of a request over plain HTTP holds. Some clients name a character set as its encoding, so an unknown one is ignored.
    pub async fn of_body(
        headers: &impl Fields,
        body: Bytes,
        payer: Payer<'_>,
        backend: &impl Backend,
    ) -> Result<Bytes, Status> {
        match Compression::of(headers, "content-encoding") {
            Compression::None | Compression::Unknown => Ok(body),
            known => Box::pin(known.inflate(body, payer, backend)).await,
        }
    }

    /// What these bytes hold. That is charged and admitted as if it had arrived so.
    async fn inflate(
        self,
        packed: Bytes,
        (tenant, charge, limit): Payer<'_>,
        backend: &impl Backend,
    ) -> Result<Bytes, Status> {
        // Memory is charged before it is taken, and nearly every request needs little.
        for most in [body::LARGE / 16, body::LARGE, body::MAX_BYTES - HEADER] {
            let most = most.min(MAX_RATIO * packed.len());
            let (reserved, arrived, packed) = (charge.beside(most)?, packed.len(), packed.clone());
            let reading = backend.in_background(Some(tenant), most, move || self.read(&packed, most + 1));
            let request = limit.bound(backend, reading).await??;
            if request.len() <= most {
                drop(reserved);
                charge.add(request.len())?;
                if let gained @ body::LARGE.. = request.len().saturating_sub(arrived) {
                    limit.bound(backend, backend.admit_upload(tenant, gained)).await?;
                }
                return Ok(request.into());
            }
        }
        Err(body::too_large())
    }

    /// At `most` so many of the bytes that `packed` holds.
    fn read(self, packed: &[u8], most: usize) -> Result<Vec<u8>, Status> {
        let mut request = Vec::new();
        let mut read = |decoder: &mut dyn Read| decoder.take(most as u64).read_to_end(&mut request);
        let outcome = match self {
            Compression::Gzip => read(&mut MultiGzDecoder::new(packed)),
            Compression::Deflate => {
                // This decoder takes the end of its input for that of the stream. But it leaves a further byte only after the latter (bug 4881).
                let mut decoder = ZlibDecoder::new(packed.chain(&[0][..]));
                read(&mut decoder).and_then(|size| {
                    match size == most || decoder.total_in() == packed.len() as u64 {
                        true => Ok(size),
                        false => Err(std::io::Error::other("the stream does not end where the request does")),
                    }
                })
            }
            Compression::None | Compression::Unknown => {
                return Err(Status::unimplemented(
                    "a compressed request must name gzip or deflate as its encoding. Nothing was done.",
                ));
            }
        };
        outcome.map_err(|why| {
            Status::invalid_argument(format!("the request cannot be decompressed: {why}. Nothing was done."))
        })?;
        request.shrink_to_fit();
        Ok(request)
    }
}
