//! A node's three ports. They are bound before the data folder is touched, so a port in use changes nothing.

use std::net::{TcpListener, ToSocketAddrs};

use anyhow::{Context, ensure};
use socket2::{Domain, Socket, Type};
use tidemark_plan::{Address, NodeAddresses};

/// Thousands of terminals reconnect at once after a failure. The kernel lowers this to its own limit.
const BACKLOG: i32 = 65_535;

/// All are non-blocking.
pub struct Listeners {
    pub client: TcpListener,
    pub peer: TcpListener,
    pub admin: TcpListener,
}

impl Listeners {
    pub fn bind(addresses: &NodeAddresses, allow_unencrypted_network: bool) -> anyhow::Result<Self> {
        let bind = |address, whom| {
            let listener = listen(address, allow_unencrypted_network);
            listener.with_context(|| format!("cannot listen for {whom} on {address}"))
        };
        Ok(Self {
            client: bind(&addresses.client, "clients")?,
            peer: bind(&addresses.peer, "other nodes")?,
            admin: bind(&addresses.admin, "admin requests")?,
        })
    }
}

fn listen(address: &Address, allow_unencrypted_network: bool) -> anyhow::Result<TcpListener> {
    let address = (address.host.as_str(), address.port).to_socket_addrs()?.next().context("the host has no address")?;
    ensure!(
        address.ip().is_loopback() || allow_unencrypted_network,
        "it is not a loopback address, and traffic is not encrypted; if the network is trusted, pass \
         --allow-unencrypted-network"
    );
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into()).context("stop what is using it, or change the address in the cluster file")?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_in_use_is_refused() {
        let first = listen(&Address::loopback(0), false).unwrap();
        let taken = Address::loopback(first.local_addr().unwrap().port());
        assert!(format!("{:#}", listen(&taken, false).unwrap_err()).contains("in use"));
    }

    #[test]
    fn an_address_off_loopback_needs_the_flag() {
        let anywhere = Address { host: "0.0.0.0".into(), port: 0 };
        assert!(listen(&anywhere, false).unwrap_err().to_string().contains("--allow-unencrypted-network"));
    }
}
