//! Reading from a sender, with the kernel's note of when the bytes were sent. Their delay runs from
//! then, so the time that the emulator took to wake up is not added to it.

use std::cell::RefCell;
use std::io::{self, IoSliceMut};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeSpec;
use tokio::io::Interest;
use tokio::net::TcpStream;

use super::flight::MAX_BURST;

thread_local! {
    static BUFFERS: RefCell<(Vec<u8>, Vec<u8>)> =
        RefCell::new((vec![0; MAX_BURST], nix::cmsg_space!(TimeSpec)));
}

/// Without this, or where the kernel refuses it, bytes count as sent when they are read.
pub fn ask_for_timestamps(socket: &TcpStream) {
    let _ = setsockopt(socket, sockopt::ReceiveTimestampns, &true);
}

/// Up to `most` bytes, and when the last of them was sent. None at all: the sender has gone.
pub async fn read(socket: &TcpStream, most: usize) -> (Bytes, Instant) {
    let mut burst = None;
    while burst.is_none() && socket.readable().await.is_ok() {
        let _ = socket.try_io(Interest::READABLE, || {
            let length = match receive(socket, most) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Err(error),
                read => burst.insert(read.unwrap_or_else(|_| (Bytes::new(), Instant::now()))).0.len(),
            };
            // A short read has emptied the socket. Saying so saves the call that would find that out.
            if length < most { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
    }
    burst.unwrap_or_else(|| (Bytes::new(), Instant::now()))
}

fn receive(socket: &TcpStream, most: usize) -> io::Result<(Bytes, Instant)> {
    BUFFERS.with_borrow_mut(|(data, notes)| {
        let mut space = [IoSliceMut::new(&mut data[..most])];
        let message = recvmsg::<()>(socket.as_raw_fd(), &mut space, Some(notes), MsgFlags::empty())?;
        let age = message.cmsgs()?.find_map(|note| match note {
            ControlMessageOwned::ScmTimestampns(at) => {
                (SystemTime::UNIX_EPOCH + Duration::from(at)).elapsed().ok()
            }
            _ => None::<Duration>,
        });
        let (length, now) = (message.bytes, Instant::now());
        Ok((Bytes::copy_from_slice(&data[..length]), age.and_then(|age| now.checked_sub(age)).unwrap_or(now)))
    })
}
