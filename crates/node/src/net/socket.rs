//! TCP, as we want it.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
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

/// Whether the other end has closed, even if what it sent before is still unread.
pub fn has_hung_up(socket: &TcpStream) -> bool {
    let mut events = [PollFd::new(socket, PollFlags::RDHUP)];
    poll(&mut events, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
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

/// What the kernel knows of a connection's path.
pub struct Reading {
    /// Packets that were sent again, in all.
    pub resent: u32,
    pub round_trip: Duration,
}

#[allow(unsafe_code, reason = "none of our libraries wraps TCP_INFO")]
pub fn read_path(socket: &OwnedFd) -> Option<Reading> {
    // SAFETY: it holds only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut size = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the socket is open, and the kernel writes at most `size` bytes.
    let status = unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut size)
    };
    let round_trip = Duration::from_micros(info.tcpi_rtt.into());
    (status == 0).then_some(Reading { resent: info.tcpi_total_retrans, round_trip })
}
