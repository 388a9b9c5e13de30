//! TCP sockets between nodes: their options, dialing through a proxy, and moving them between threads.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{Handle, Id};
use tokio_socks::tcp::Socks5Stream;

use crate::connect_to;

/// A socket that registers itself with whichever runtime uses it, so that a connection can move to a worker after
/// its handshake. It must not be moved while a read or a write is waiting, which would never be woken.
pub struct MovableSocket {
    /// `None` if a move has failed.
    socket: Option<TcpStream>,
    runtime: Id,
}

impl MovableSocket {
    /// `runtime` is the one that the socket is registered with now.
    pub fn new(socket: TcpStream, runtime: Id) -> MovableSocket {
        MovableSocket { socket: Some(socket), runtime }
    }

    fn here(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let current = Handle::current().id();
        if std::mem::replace(&mut self.runtime, current) != current
            && let Some(socket) = self.socket.take()
        {
            self.socket = Some(TcpStream::from_std(socket.into_std()?)?);
        }
        self.socket.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for MovableSocket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.here()?.poll_read(cx, into)
    }
}

impl AsyncWrite for MovableSocket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.here()?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        pieces: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.here()?.poll_write_vectored(cx, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.here()?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.here()?.poll_shutdown(cx)
    }
}

/// Dials an address, through a SOCKS5 proxy if one is given.
pub async fn connect(address: &str, proxy: Option<SocketAddr>) -> io::Result<TcpStream> {
    let Some(proxy) = proxy else { return tune(connect_to(address).await?) };
    let socket = tune(TcpStream::connect(proxy).await?)?;
    Ok(Socks5Stream::connect_with_socket(socket, address).await.map_err(io::Error::other)?.into_inner())
}

/// Turns off the delay of small packets, and has the kernel find out when the other end of an idle connection has
/// vanished.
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

/// What the kernel knows of a connection's path.
pub struct PathReading {
    /// Packets that were sent again, in all.
    pub resent: u32,
    /// The smoothed round trip.
    pub round_trip: Duration,
}

/// Asks the kernel about a connection's path.
pub fn read_path(socket: &OwnedFd) -> Option<PathReading> {
    let info = tcp_info(socket)?;
    Some(PathReading {
        resent: info.tcpi_total_retrans,
        round_trip: Duration::from_micros(info.tcpi_rtt.into()),
    })
}

/// What the kernel knows of a listening socket's queue.
pub struct Backlog {
    /// The connections that wait to be accepted.
    pub waiting: u32,
    /// How many may wait.
    pub most: u32,
}

/// Asks the kernel about a listening socket's queue.
pub fn read_backlog(listener: &impl AsRawFd) -> Option<Backlog> {
    // For a listening socket, Linux gives these two fields this meaning.
    tcp_info(listener).map(|info| Backlog { waiting: info.tcpi_unacked, most: info.tcpi_sacked })
}

/// Asks the kernel how long ago a connection last received data, whether that has been read or not.
pub fn read_silence(socket: &impl AsRawFd) -> Option<Duration> {
    tcp_info(socket).map(|info| Duration::from_millis(info.tcpi_last_data_recv.into()))
}

/// How long ago a connection was made, if nothing has been written to it since.
pub fn read_age(socket: &impl AsRawFd) -> Option<Duration> {
    tcp_info(socket).map(|info| Duration::from_millis(info.tcpi_last_data_sent.into()))
}

/// How the other side has ended a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parting {
    /// Its program had read all that was written to it.
    HavingReadAll,
    /// With a reset, or before the last bytes had reached it.
    Abruptly,
}

/// Whether something that has been sent on a connection is not known to have reached the other machine.
pub fn has_unacknowledged(socket: &impl AsRawFd) -> bool {
    tcp_info(socket).is_none_or(|info| info.tcpi_unacked > 0)
}

/// How the other side has ended a connection that is still open on ours, if it has.
pub fn read_parting(socket: &impl AsRawFd) -> Option<Parting> {
    const TCP_CLOSE: u8 = 7;
    const TCP_CLOSE_WAIT: u8 = 8;
    let info = tcp_info(socket)?;
    match info.tcpi_state {
        TCP_CLOSE_WAIT if info.tcpi_unacked == 0 => Some(Parting::HavingReadAll),
        TCP_CLOSE_WAIT | TCP_CLOSE => Some(Parting::Abruptly),
        _ => None,
    }
}

#[allow(unsafe_code, reason = "none of our libraries wraps TCP_INFO")]
fn tcp_info(socket: &impl AsRawFd) -> Option<libc::tcp_info> {
    // SAFETY: it holds only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut size = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the socket is open, and the kernel writes at most `size` bytes.
    let status = unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut size)
    };
    (status == 0).then_some(info)
}
