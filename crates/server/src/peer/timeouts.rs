//! When the kernel gives a connection up. That notices a lost machine with no pings of our own.
//!
//! A connection that is in use is given up quickly, since a new one gets through sooner after an outage than TCP's own backoff would.
//! Most connections between sites are only kept ready. Those are seldom probed, and outlast lost probes: there are tens of thousands
//! in a large network, and to probe and redial them all can by itself fill the links.

use std::io;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

const SECOND: Duration = Duration::from_secs(1);
/// After this long with nothing to send, a connection to another site is only kept ready. It is longer than any patience.
pub const IDLE_AFTER: Duration = Duration::from_secs(10);
pub const IDLE_PATIENCE: Duration = Duration::from_secs(30);

/// For every new socket.
pub fn prepare(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    // For connections on which this end has nothing to send.
    SockRef::from(socket)
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(SECOND).with_interval(SECOND).with_retries(2))
}

pub fn probe_seldom(socket: SockRef) -> io::Result<()> {
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_AFTER).with_interval(IDLE_AFTER / 2))
}

/// How long what was sent, or a probe, may go unacknowledged by the peer's kernel.
pub fn set_patience(socket: SockRef, patience: Duration) -> io::Result<()> {
    socket.set_tcp_user_timeout(Some(patience))
}
