//! A node's three ports. They are bound before the data folder is touched, so a port in use changes nothing.
//! They listen only once it is open: until then a client is better refused, and sent on to its next host, than kept waiting.

use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::str::FromStr;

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

/// Where a node listens, if the others call it elsewhere.
#[derive(Clone, Debug)]
pub enum Listen {
    /// On the cluster file's ports.
    Host(IpAddr),
    At(NodeAddresses),
}

impl Listen {
    pub fn in_place_of(&self, advertised: &NodeAddresses) -> NodeAddresses {
        match self {
            Self::At(addresses) => addresses.clone(),
            Self::Host(host) => {
                let [client, peer, admin] =
                    advertised.all().map(|it| Address { host: host.to_string(), port: it.port });
                NodeAddresses { client, peer, admin }
            }
        }
    }
}

impl FromStr for Listen {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if let Ok(host) = text.parse() {
            return Ok(Self::Host(host));
        }
        let client = text.parse::<SocketAddr>().ok().filter(|it| it.port() != 0);
        let client = client.ok_or("write an IP address, with or without a port, such as 0.0.0.0 or [::]:5432")?;
        let addresses = NodeAddresses::derived_from(Address { host: client.ip().to_string(), port: client.port() });
        addresses.map(Self::At).ok_or("that leaves no room for the peer and admin ports; choose a lower port")
    }
}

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
        let bound = after_predecessor(|| socket.bind(&address.into()), |error| error.kind() == ErrorKind::AddrInUse);
        let is_elsewhere = bound.as_ref().is_err_and(|error| error.kind() == ErrorKind::AddrNotAvailable);
        bound.context(match is_elsewhere {
            true => "this machine has no such address; in a container or behind NAT, give --listen 0.0.0.0",
            false => "stop what is using it, or change the address in the cluster file",
        })?;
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
    fn a_node_can_be_told_to_listen_elsewhere() {
        let advertised = NodeAddresses::derived_from("a-1.test:7000".parse().unwrap()).unwrap();
        let shown =
            |text: &str| text.parse().map(|it: Listen| it.in_place_of(&advertised).all().map(Address::to_string));
        assert_eq!(shown("::").unwrap(), ["[::]:7000", "[::]:8000", "[::]:9000"]);
        assert_eq!(shown("10.0.0.1:5432").unwrap(), ["10.0.0.1:5432", "10.0.0.1:6432", "10.0.0.1:7432"]);
        assert!(["", "a-1.test", "0.0.0.0:0", "0.0.0.0:65000"].iter().all(|text| shown(text).is_err()));
    }

    #[test]
    fn an_address_off_loopback_needs_the_flag() {
        let anywhere = Address { host: "0.0.0.0".into(), port: 0 };
        assert!(Port::bind(&anywhere, false).unwrap_err().to_string().contains("--allow-unencrypted-network"));
    }
}
