//! Where a node listens.

use std::fmt;
use std::str::FromStr;

use minicbor::{Decode, Encode};

/// A host, by name or number, and a port. Written `host:port`, or `[host]:port` for IPv6.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Address {
    #[n(0)]
    pub host: String,
    #[n(1)]
    pub port: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct NodeAddresses {
    /// For the PostgreSQL protocol.
    #[n(0)]
    pub client: Address,
    /// For other nodes.
    #[n(1)]
    pub peer: Address,
    /// For status and faults, over HTTP.
    #[n(2)]
    pub admin: Address,
}

impl NodeAddresses {
    /// In the short form, the peer port is this far above the client port, and the admin port as far again.
    pub const PORT_STEP: u16 = 1000;

    /// The short form. `None` if the client port leaves no room for the other two.
    pub fn derived_from(client: Address) -> Option<Self> {
        let above = |step| Some(Address { host: client.host.clone(), port: client.port.checked_add(step)? });
        Some(Self { peer: above(Self::PORT_STEP)?, admin: above(2 * Self::PORT_STEP)?, client })
    }

    pub fn all(&self) -> [&Address; 3] {
        [&self.client, &self.peer, &self.admin]
    }
}

impl Address {
    pub fn loopback(port: u16) -> Self {
        Self { host: "127.0.0.1".into(), port }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.host.contains(':') {
            true => write!(formatter, "[{}]:{}", self.host, self.port),
            false => write!(formatter, "{}:{}", self.host, self.port),
        }
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let wrong = || format!("`{text}` is not an address; write a host and a port, such as \"10.0.0.1:5601\"");
        let (host, port) = text.rsplit_once(':').ok_or_else(wrong)?;
        let port = port.parse().ok().filter(|&port| port != 0).ok_or_else(wrong)?;
        let (host, signs) = match host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
            Some(inside) => (inside, ":."),
            None => (host, ".-_"),
        };
        if host.is_empty() || !host.chars().all(|letter| letter.is_ascii_alphanumeric() || signs.contains(letter)) {
            return Err(wrong());
        }
        Ok(Self { host: host.into(), port })
    }
}
