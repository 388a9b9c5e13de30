//! The run of ports on 127.0.0.1 where a demo's nodes take clients.

use std::net::Ipv4Addr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use anyhow::{Context, Result, bail, ensure};
use tokio::net::TcpSocket;

const BLOCK: usize = 50;
/// Below the ports that Linux gives to outgoing connections, which could take a stopped node's.
const BLOCKS: std::ops::Range<usize> = 10_000 / BLOCK..19_000 / BLOCK;
const ROOM_TO_GROW: usize = 40;

/// Keeps other demos from picking these ports while a node is down or has yet to start. It is a
/// name in the kernel for each block of ports, so it ends with the process.
pub struct Claim {
    _names: Vec<UnixDatagram>,
}

/// Checks that `count` ports from `first` are free, or for 0 picks some. Returns the first.
pub fn choose(first: u16, count: usize) -> Result<(u16, Option<Claim>)> {
    if first != 0 {
        return check(first, count).map(|()| (first, claim(first, count)));
    }
    let candidates = std::iter::repeat_with(|| (fastrand::usize(BLOCKS) * BLOCK) as u16).take(200);
    let mut claimed = candidates.filter_map(|first| Some((first, Some(claim(first, count)?))));
    claimed.find(|&(first, _)| check(first, count).is_ok()).context("found no free ports")
}

pub fn check(first: u16, count: usize) -> Result<()> {
    ensure!(usize::from(first) + count <= 1 << 16, "{count} nodes do not fit in the ports from {first} up");
    for port in (first..=u16::MAX).take(count) {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        if let Err(why) = socket.bind((Ipv4Addr::LOCALHOST, port).into()) {
            bail!(
                "cannot use port {port}: {why}. Choose others with --port FIRST, or free ones with --port 0"
            );
        }
    }
    Ok(())
}

/// Listens on one of the ports, with as long a queue as a node has.
pub fn listen(port: u16) -> Result<std::net::TcpListener> {
    let socket = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    let socket = socket.with_context(|| format!("cannot use port {port}"))?;
    nix::sys::socket::listen(&socket, nix::sys::socket::Backlog::MAXALLOWABLE)?;
    Ok(socket)
}

fn claim(first: u16, count: usize) -> Option<Claim> {
    let blocks = usize::from(first) / BLOCK..(usize::from(first) + count + ROOM_TO_GROW).div_ceil(BLOCK);
    let name =
        |block| UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!("quorate-demo-{block}"))?);
    Some(Claim { _names: blocks.map(name).collect::<Result<_, _>>().ok()? })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn demos_that_start_together_get_different_ports() {
        let chosen: Vec<_> = (0..40).map(|_| choose(0, 5).unwrap()).collect();
        let firsts: std::collections::BTreeSet<_> = chosen.iter().map(|(first, _)| first).collect();
        assert_eq!(firsts.len(), chosen.len());
    }

    #[test]
    fn a_port_in_use_is_named() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        assert!(check(port, 1).unwrap_err().to_string().contains(&port.to_string()));
    }
}
