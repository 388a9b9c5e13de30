//! Choosing a connection's congestion control, and telling the operator which one it really has.

use std::sync::{LazyLock, Once};

use prometheus::{IntCounterVec, register_int_counter_vec};
use socket2::SockRef;

use crate::Congestion;

static CONNECTIONS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let help =
        "Connections of links beyond loopback, by the congestion control that was wanted and the one in use.";
    register_int_counter_vec!("quorate_link_congestion_total", help, &["wanted", "used"])
        .expect("the name is used once")
});

/// Loopback keeps the kernel's default, since it loses nothing.
pub fn set_congestion(socket: &SockRef, algorithm: Congestion) {
    static WARNED: [Once; 2] = [const { Once::new() }; 2];
    let remote = socket.peer_addr().ok().and_then(|address| address.as_socket());
    let wanted = match algorithm {
        Congestion::Bbr => "bbr",
        Congestion::Cubic => "cubic",
    };
    if remote.is_some_and(|address| !address.ip().is_loopback())
        && let Err(refusal) = choose(socket, wanted)
    {
        WARNED[algorithm as usize].call_once(|| tracing::warn!("{refusal}"));
    }
}

/// Without `CAP_NET_ADMIN`, Linux loads no module, and allows only the algorithms of one list.
fn choose(socket: &SockRef, wanted: &str) -> Result<(), String> {
    let result = socket.set_tcp_congestion(wanted.as_bytes());
    let padded = socket.tcp_congestion().unwrap_or_default();
    let used = str::from_utf8(&padded).unwrap_or_default().trim_end_matches('\0');
    CONNECTIONS.with_label_values(&[wanted, used]).inc();
    result.map_err(|error| {
        format!(
            "the kernel refuses the congestion control {wanted}, so links use {used}: {error}. Load the module \
             tcp_{wanted}, add {wanted} to the sysctl net.ipv4.tcp_allowed_congestion_control, and restart the node"
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 1403. Every kernel allows Reno.
    #[test]
    fn a_refusal_is_reported_with_the_algorithm_in_use() {
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        choose(&(&socket).into(), "reno").unwrap();
        assert!(choose(&(&socket).into(), "absent").unwrap_err().contains("absent, so links use reno:"));
        let count = |wanted| CONNECTIONS.with_label_values(&[wanted, "reno"]).get();
        assert_eq!(["reno", "absent"].map(count), [1, 1]);
    }
}
