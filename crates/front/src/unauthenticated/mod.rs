//! Bounds what callers can take from a node before they have proved who they are: sockets, memory, CPU time and lines
//! in the log.
//!
//! At that point only its address tells an attacker from an honest caller. So whatever is scarce is divided among
//! addresses ([`Origin`]), and an address that asks for too much mostly delays itself. That is no defence against an
//! attacker who shares an honest caller's address, or has very many. docs/security.md says exactly what is promised.

mod keyed_mutex;
mod limiter;
mod log_throttle;
mod metered;
mod rate;

use std::net::{IpAddr, Ipv6Addr};

pub use keyed_mutex::KeyedMutex;
pub use limiter::{ConnectionLimiter, PendingConnection};
pub use log_throttle::LogThrottle;
pub use metered::Metered;
pub use rate::RateLimiter;

/// An IPv4 address, or the first half of an IPv6 one, since one machine may choose the second half freely.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Origin(IpAddr);

impl Origin {
    pub fn is_loopback(self) -> bool {
        self.0.is_loopback()
    }
}

impl From<IpAddr> for Origin {
    fn from(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(address) if !address.is_loopback() => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

impl std::fmt::Display for Origin {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
pub fn origin(address: &str) -> Origin {
    address.parse::<IpAddr>().unwrap().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_machine_is_one_origin() {
        assert_eq!(origin("2001:db8:0:1::5"), origin("2001:db8:0:1:ffff::6"));
        assert_ne!(origin("2001:db8:0:1::5"), origin("2001:db8:0:2::5"));
        assert_eq!(origin("::ffff:10.0.0.1"), origin("10.0.0.1"));
        assert_ne!(origin("::ffff:10.0.0.1"), origin("::ffff:10.0.0.2"));
    }
}
