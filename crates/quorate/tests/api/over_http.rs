//! Calls as protobuf over HTTP/1.1, for tests that choose a request's very bytes and headers.

use bytes::Bytes;
use prost::Message;
use quorate_lab::NodeInfo;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::Status;

/// The header by which a program may begin a transaction with a read. In place of a library, it stands for such a program.
pub const KEEPS_IDS: &str = "x-quorate-keeps-transaction-ids";

#[derive(Message)]
struct RpcStatus {
    #[prost(int32, tag = "1")]
    code: i32,
    #[prost(string, tag = "2")]
    message: String,
}

/// A field that holds a string or a message.
pub fn field(number: u32, content: &[u8]) -> Vec<u8> {
    let mut encoded = Vec::new();
    prost::encoding::bytes::encode(number, &content.to_vec(), &mut encoded);
    encoded
}

/// Makes a call in the name of a client library, unless that is empty.
pub async fn post(node: &NodeInfo, method: &str, library: &str, body: &[u8]) -> Result<Bytes, Status> {
    post_part(node, method, library, body, body.len()).await
}

/// The same, but it promises a body of `length` bytes.
pub async fn post_part(
    node: &NodeInfo,
    method: &str,
    library: &str,
    body: &[u8],
    length: usize,
) -> Result<Bytes, Status> {
    let name = match library {
        "" => String::new(),
        KEEPS_IDS => format!("{KEEPS_IDS}: true\r\n"),
        _ => format!("X-Goog-Api-Client: {library}\r\n"),
    };
    let head = format!(
        "POST /v1/projects/demo:{method} HTTP/1.1\r\nHost: {}\r\nConnection: close\r\n{name}\
         Content-Type: application/x-protobuf\r\nContent-Length: {length}\r\n\r\n",
        node.endpoint
    );
    let (mut socket, mut reply) = (TcpStream::connect(&node.endpoint).await.unwrap(), Vec::new());
    socket.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
    socket.read_to_end(&mut reply).await.unwrap();
    let content = &reply[reply.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap() + 4..];
    if reply.starts_with(b"HTTP/1.1 200") {
        return Ok(Bytes::copy_from_slice(content));
    }
    let RpcStatus { code, message } = RpcStatus::decode(content).unwrap();
    Err(Status::new(code.into(), message))
}
