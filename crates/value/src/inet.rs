//! `inet`: an IPv4 or IPv6 address, with the length of its network's prefix.

use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use minicbor::{Decode, Encode};

use crate::{Result, SqlError, Type};

/// The family, the network, the length of the prefix, and the whole address.
type SortKey = [u8; 34];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Inet {
    /// An IPv4 address takes the first four, and the rest are zero.
    #[cbor(n(0), with = "minicbor::bytes")]
    octets: [u8; 16],
    #[n(1)]
    prefix_bits: u8,
    #[n(2)]
    is_v6: bool,
}

impl Inet {
    /// From 4 or 16 bytes.
    pub(crate) fn new(given: &[u8], prefix_bits: u8) -> Option<Self> {
        let mut octets = [0; 16];
        octets.get_mut(..given.len())?.copy_from_slice(given);
        let fits = matches!(given.len(), 4 | 16) && usize::from(prefix_bits) <= 8 * given.len();
        fits.then_some(Self { octets, prefix_bits, is_v6: given.len() == 16 })
    }

    pub(crate) fn octets(&self) -> &[u8] {
        &self.octets[..if self.is_v6 { 16 } else { 4 }]
    }

    pub(crate) fn prefix_bits(self) -> u8 {
        self.prefix_bits
    }

    pub(crate) fn address(self) -> IpAddr {
        let [first, second, third, fourth, ..] = self.octets;
        if self.is_v6 { Ipv6Addr::from(self.octets).into() } else { Ipv4Addr::new(first, second, third, fourth).into() }
    }

    /// Whether `other` is this network or a part of it.
    pub(crate) fn contains(self, other: Self) -> bool {
        self.is_v6 == other.is_v6
            && self.prefix_bits <= other.prefix_bits
            && self.network() == Self { prefix_bits: self.prefix_bits, ..other }.network()
    }

    /// Bytes that sort as PostgreSQL sorts addresses.
    pub(crate) fn sort_key(self) -> SortKey {
        let parts: [&[u8]; 4] =
            [&[self.is_v6.into()], &self.network().to_be_bytes(), &[self.prefix_bits], &self.octets];
        parts.concat().try_into().expect("the parts fill the key")
    }

    pub(crate) fn from_sort_key(key: SortKey) -> Option<Self> {
        Self::new(if key[0] == 0 { &key[18..22] } else { &key[18..] }, key[17])
    }

    fn network(self) -> u128 {
        u128::from_be_bytes(self.octets) & !u128::MAX.checked_shr(self.prefix_bits.into()).unwrap_or(0)
    }
}

impl Ord for Inet {
    fn cmp(&self, other: &Self) -> Ordering {
        self.sort_key().cmp(&other.sort_key())
    }
}

impl PartialOrd for Inet {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl FromStr for Inet {
    type Err = SqlError;

    fn from_str(text: &str) -> Result<Self> {
        let (address, bits) = text.split_once('/').map_or((text, None), |(address, bits)| (address, Some(bits)));
        let read = || {
            let bits: Option<u8> = match bits {
                Some(digits) if !digits.starts_with('+') => Some(digits.parse().ok()?),
                Some(_) => return None,
                None => None,
            };
            if address.contains(':') {
                return Self::new(&address.parse::<Ipv6Addr>().ok()?.octets(), bits.unwrap_or(128));
            }
            // PostgreSQL takes leading zeros, and lets a network leave out the bytes after its prefix, as in `10/8`.
            let octet = |digits: &str| digits.parse::<u8>().ok().filter(|_| !digits.starts_with('+'));
            let mut octets = address.splitn(5, '.').map(octet).collect::<Option<Vec<_>>>()?;
            let bits =
                bits.or((octets.len() == 4).then_some(32)).filter(|&bits| usize::from(bits / 8) <= octets.len())?;
            octets.resize(octets.len().max(4), 0);
            Self::new(&octets, bits)
        };
        read().ok_or_else(|| SqlError::invalid_input(Type::Inet, text))
    }
}

impl fmt::Display for Inet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.address().fmt(formatter)?;
        let is_host = usize::from(self.prefix_bits) == 8 * self.octets().len();
        if is_host { Ok(()) } else { write!(formatter, "/{}", self.prefix_bits) }
    }
}
