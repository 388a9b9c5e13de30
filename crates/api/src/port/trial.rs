//! The alternatives to `http2`, for journal/client-port.md. QUORATE_TRIAL=hyper or tonic chooses one.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};
use http_body::Frame;
use http_body_util::StreamBody;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::{AsyncRead, AsyncWrite};
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};

use super::Message;
use super::dispatch::Dispatcher;
use crate::datastore::Method;

pub async fn converse(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    dispatcher: Arc<Dispatcher>,
    tonic: bool,
) {
    let mut builder = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
    builder.auto_date_header(false).max_concurrent_streams(1 << 16).initial_connection_window_size(4 << 20);
    if tonic {
        let service = hyper::service::service_fn(move |request: http::Request<hyper::body::Incoming>| {
            let method = Method::named(request.uri().path().rsplit('/').next().unwrap()).unwrap();
            let service = Unary(dispatcher.clone(), method);
            async move {
                let mut grpc = tonic::server::Grpc::new(Raw).max_decoding_message_size(11 << 20);
                Ok::<_, Infallible>(grpc.unary(service, request).await)
            }
        });
        _ = builder.serve_connection(TokioIo::new(socket), service).await;
        return;
    }
    let service = hyper::service::service_fn(move |request: http::Request<hyper::body::Incoming>| {
        let dispatcher = dispatcher.clone();
        async move {
            let mut trailers = http::HeaderMap::with_capacity(1);
            let data = match dispatcher.over_grpc(request).await {
                Ok(framed) => trailers
                    .insert(Status::GRPC_STATUS, http::HeaderValue::from_static("0"))
                    .map_or(Some(framed), |_| None),
                Err(status) => status.add_header(&mut trailers).map_or(None, |()| None),
            };
            let frames =
                data.map(Frame::data).into_iter().chain([Frame::trailers(trailers)]).map(Ok::<_, Infallible>);
            http::Response::builder()
                .header("content-type", http::HeaderValue::from_static("application/grpc"))
                .body(StreamBody::new(futures_util::stream::iter(frames)))
        }
    });
    _ = builder.serve_connection(TokioIo::new(socket), service).await;
}

struct Unary(Arc<Dispatcher>, Method);

impl tonic::server::UnaryService<Bytes> for Unary {
    type Response = Message;
    type Future = futures_util::future::BoxFuture<'static, Result<tonic::Response<Message>, Status>>;

    fn call(&mut self, request: tonic::Request<Bytes>) -> Self::Future {
        let (dispatcher, method) = (self.0.clone(), self.1);
        Box::pin(async move {
            let deadline = Instant::now() + Duration::from_secs(60);
            dispatcher
                .services
                .datastore
                .call(method, request.into_inner(), None, deadline)
                .await
                .map(tonic::Response::new)
        })
    }
}

struct Raw;

impl Codec for Raw {
    type Encode = Message;
    type Decode = Bytes;
    type Encoder = Raw;
    type Decoder = Raw;

    fn encoder(&mut self) -> Raw {
        Raw
    }

    fn decoder(&mut self) -> Raw {
        Raw
    }
}

impl Encoder for Raw {
    type Item = Message;
    type Error = Status;

    fn encode(&mut self, item: Message, out: &mut EncodeBuf<'_>) -> Result<(), Status> {
        out.put_slice(item.bytes());
        Ok(())
    }
}

impl Decoder for Raw {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, from: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(from.copy_to_bytes(from.remaining())))
    }
}
