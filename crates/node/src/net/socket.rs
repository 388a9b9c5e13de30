//! TCP, as we want it.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio_socks::tcp::Socks5Stream;

use crate::config::Congestion;

pub async fn connect(address: &str, proxy: Option<SocketAddr>) -> io::Result<TcpStream> {
    let Some(proxy) = proxy else { return tune(TcpStream::connect(address).await?) };
    let socket = tune(TcpStream::connect(proxy).await?)?;
    Ok(Socks5Stream::connect_with_socket(socket, address).await.map_err(io::Error::other)?.into_inner())
}

/// The kernel finds out when the other end of an idle connection has vanished.
pub fn tune(socket: TcpStream) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    let probes = TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(Duration::from_secs(5));
    SockRef::from(&socket).set_tcp_keepalive(&probes)?;
    Ok(socket)
}

/// A kernel that lacks the algorithm keeps its default, and so does loopback, which loses nothing.
pub fn set_congestion(socket: &SockRef, algorithm: Congestion) {
    let remote = socket.peer_addr().ok().and_then(|address| address.as_socket());
    if remote.is_some_and(|address| !address.ip().is_loopback()) {
        let _ = socket.set_tcp_congestion(match algorithm {
            Congestion::Bbr => b"bbr",
            Congestion::Cubic => b"cubic",
        });
    }
}
