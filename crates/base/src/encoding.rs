//! How everything that is stored or sent is encoded: CBOR (RFC 8949), with a number for each field and variant.
//!
//! A type derives `minicbor`'s `Encode` and `Decode`, and gives each field a number with `#[n(..)]`. A struct becomes
//! an array in which each field stands at its number, and every item says how long it is. So a decoder skips the fields
//! that it does not know, and gives `None` or the default for those that are missing. CONTRIBUTING.md says which changes
//! that allows.
//!
//! ```text
//! Position { tick: Tick(300), rank: Rank(2), counter: 1 }
//! 83 19 01 2c 02 01       an array of three numbers
//! ```
//!
//! Decoding is safe against hostile bytes. It allocates only for bytes that are there, and never on the word of a
//! length. It skips without recursion, and no type may contain itself without a bound on the depth.

use std::convert::Infallible;

pub use minicbor::decode::Error;
use minicbor::encode::Write;
use minicbor::{Decoder, Encoder};

/// Whatever derives `minicbor::Encode`.
pub trait Encodable: minicbor::Encode<()> {}

/// Whatever derives `minicbor::Decode`, and borrows nothing.
pub trait Decodable: for<'b> minicbor::Decode<'b, ()> {}

impl<T: minicbor::Encode<()> + ?Sized> Encodable for T {}
impl<T: for<'b> minicbor::Decode<'b, ()>> Decodable for T {}

/// Measures first, because a buffer that grows to hold a large value copies all of it again.
pub fn encode(value: &impl Encodable) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(length(value));
    append(value, &mut bytes);
    bytes
}

pub fn append(value: &impl Encodable, bytes: &mut Vec<u8>) {
    Encoder::new(bytes).encode(value).expect("writing to memory does not fail");
}

/// How many bytes [`encode`] would give.
pub fn length(value: &impl Encodable) -> usize {
    let mut counter = Counter(0);
    Encoder::new(&mut counter).encode(value).expect("counting does not fail");
    counter.0
}

/// The one value that `bytes` hold.
pub fn decode<T: Decodable>(bytes: &[u8]) -> Result<T, Error> {
    match decode_first(bytes)? {
        (value, []) => Ok(value),
        _ => Err(Error::message("more bytes follow the value")),
    }
}

/// The value that `bytes` begin with, and what follows it.
pub fn decode_first<T: Decodable>(bytes: &[u8]) -> Result<(T, &[u8]), Error> {
    let mut decoder = Decoder::new(bytes);
    Ok((decoder.decode()?, &bytes[decoder.position()..]))
}

struct Counter(usize);

impl Write for Counter {
    type Error = Infallible;

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
        self.0 += bytes.len();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use minicbor::{Decode, Encode};

    use super::*;

    #[derive(Debug, PartialEq, Encode, Decode)]
    struct Old {
        #[n(0)]
        count: u64,
    }

    #[derive(Debug, Default, PartialEq, Encode, Decode)]
    struct New {
        #[n(0)]
        count: u64,
        #[n(1)]
        note: Option<String>,
        #[cbor(n(2), default)]
        parts: Vec<Vec<u32>>,
    }

    #[test]
    fn an_older_release_skips_fields_that_it_does_not_know() {
        let new = New { count: 7, note: Some("later".into()), parts: vec![vec![1, 2], vec![]] };
        assert_eq!(decode::<(Old, u8)>(&encode(&(new, 9))).unwrap(), (Old { count: 7 }, 9));
    }

    #[test]
    fn a_newer_release_defaults_fields_that_are_missing() {
        assert_eq!(decode::<New>(&encode(&Old { count: 7 })).unwrap(), New { count: 7, ..New::default() });
        assert!(decode::<New>(&[0x80]).is_err(), "a field without a default is required");
    }

    #[test]
    fn neither_deep_nesting_nor_a_huge_length_does_harm() {
        let deep = [&[0x82, 7][..], &[0x81; 1_000_000], &[0]].concat();
        assert_eq!(decode::<Old>(&deep).unwrap(), Old { count: 7 });
        assert!(decode::<Vec<u64>>(&[&[0x9b][..], &[0xff; 8]].concat()).is_err());
        assert!(decode::<String>(&[&[0x7b][..], &[0x7f; 8]].concat()).is_err());
        assert!(decode::<u8>(&[1, 2]).is_err());
    }
}
