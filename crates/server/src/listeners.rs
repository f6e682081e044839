//! A node's three ports. They are bound before the data folder is touched, so a port in use changes nothing.
//! They listen only once it is open: until then a client is better refused, and sent on to its next host, than kept waiting.

use std::io::ErrorKind;
use std::net::ToSocketAddrs;

use anyhow::{Context, ensure};
use socket2::{Domain, Socket, Type};
use tidemark_plan::{Address, NodeAddresses};
use tokio::net::TcpListener;

use crate::process::after_predecessor;

/// Thousands of terminals reconnect at once after a failure. The kernel lowers this to its own limit.
const BACKLOG: i32 = 65_535;

pub const UNENCRYPTED: &str = "it is not a loopback address, and traffic is not encrypted; give --tls with a \
                               certificate from `tidemark deploy`, or if the network is trusted, \
                               --allow-unencrypted-network";

pub struct Listeners {
    pub client: Port,
    pub peer: Port,
    pub admin: Port,
}

#[derive(Debug)]
pub struct Port(Socket);

impl Listeners {
    pub fn bind(addresses: &NodeAddresses, may_leave_loopback: bool) -> anyhow::Result<Self> {
        let bind = |address, whom| {
            let port = Port::bind(address, may_leave_loopback);
            port.with_context(|| format!("cannot listen for {whom} on {address}"))
        };
        Ok(Self {
            client: bind(&addresses.client, "clients")?,
            peer: bind(&addresses.peer, "other nodes")?,
            admin: bind(&addresses.admin, "admin requests")?,
        })
    }
}

impl Port {
    fn bind(address: &Address, may_leave_loopback: bool) -> anyhow::Result<Self> {
        let address =
            (address.host.as_str(), address.port).to_socket_addrs()?.next().context("the host has no address")?;
        ensure!(address.ip().is_loopback() || may_leave_loopback, UNENCRYPTED);
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        after_predecessor(|| socket.bind(&address.into()), |error| error.kind() == ErrorKind::AddrInUse)
            .context("stop what is using it, or change the address in the cluster file")?;
        Ok(Self(socket))
    }

    /// The listener belongs to the runtime that this is called on.
    pub fn listen(self) -> std::io::Result<TcpListener> {
        self.0.listen(BACKLOG)?;
        TcpListener::from_std(self.0.into())
    }
}

/// False too for a name that cannot be resolved now, since it might lead anywhere later.
pub fn is_loopback(address: &Address) -> bool {
    let resolved = (address.host.as_str(), address.port).to_socket_addrs();
    resolved.is_ok_and(|mut all| all.all(|one| one.ip().is_loopback()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_in_use_is_refused() {
        let first = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let taken = Address::loopback(first.local_addr().unwrap().port());
        assert!(format!("{:#}", Port::bind(&taken, false).unwrap_err()).contains("in use"));
    }

    #[test]
    fn a_port_that_is_given_up_meanwhile_is_taken() {
        let mut first = Some(std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let address = first.as_ref().unwrap().local_addr().unwrap();
        let bind_and_release = || std::net::TcpListener::bind(address).inspect_err(|_| first = None);
        after_predecessor(bind_and_release, |error| error.kind() == ErrorKind::AddrInUse).unwrap();
    }

    #[test]
    fn an_address_off_loopback_needs_the_flag() {
        let anywhere = Address { host: "0.0.0.0".into(), port: 0 };
        assert!(Port::bind(&anywhere, false).unwrap_err().to_string().contains("--allow-unencrypted-network"));
    }
}
