//! The part of SOCKS5 (RFC 1928) that nodes use: CONNECT to an IPv4 address, without authentication.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const VERSION: u8 = 5;
const NO_AUTHENTICATION: u8 = 0;
const CONNECT: u8 = 1;
const IPV4: u8 = 1;
const NAME: u8 = 3;

#[derive(Clone, Copy)]
pub enum Answer {
    Connected = 0,
    NotAllowed = 2,
    Refused = 5,
}

/// Reads the greeting and the request, and returns where the client wants to go.
pub async fn read_request(client: &mut TcpStream) -> io::Result<SocketAddrV4> {
    if client.read_u8().await? != VERSION || !read_counted(client).await?.contains(&NO_AUTHENTICATION) {
        return Err(io::ErrorKind::InvalidData.into());
    }
    client.write_all(&[VERSION, NO_AUTHENTICATION]).await?;
    let address = match client.read_u32().await?.to_be_bytes() {
        [VERSION, CONNECT, _, IPV4] => Some(Ipv4Addr::from(client.read_u32().await?)),
        [VERSION, CONNECT, _, NAME] => String::from_utf8_lossy(&read_counted(client).await?).parse().ok(),
        _ => None,
    };
    Ok(SocketAddrV4::new(address.ok_or(io::ErrorKind::InvalidData)?, client.read_u16().await?))
}

pub async fn answer(client: &mut TcpStream, answer: Answer) -> io::Result<()> {
    client.write_all(&[VERSION, answer as u8, 0, IPV4, 0, 0, 0, 0, 0, 0]).await
}

async fn read_counted(client: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; client.read_u8().await?.into()];
    client.read_exact(&mut bytes).await?;
    Ok(bytes)
}
