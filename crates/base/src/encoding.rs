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
//! Decoding is safe against hostile bytes. It allocates only for bytes that are there, and little on the word of a
//! length. It skips without recursion, and no type may contain itself without a bound on the depth. But a few bytes can
//! stand for a large struct, so [`memory_to_decode`] tells beforehand what a long message would take.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;

use bytes::Bytes;
use minicbor::data::Type;
pub use minicbor::decode::Error;
use minicbor::encode::Write;
use minicbor::{Decoder, Encoder};

/// Whatever derives `minicbor::Encode`.
pub trait Encodable: minicbor::Encode<()> {}

/// Whatever derives `minicbor::Decode`, and borrows nothing.
pub trait Decodable: for<'b> minicbor::Decode<'b, ()> {}

impl<T: minicbor::Encode<()> + ?Sized> Encodable for T {}
impl<T: for<'b> minicbor::Decode<'b, ()>> Decodable for T {}

/// A value up to this size is encoded only once.
const SCRATCH_BYTES: usize = 64 << 10;
/// About the most that our types take in memory for each number, string or array of their encoding.
const ITEM_BYTES: usize = 32;
/// A map's value may be another tree, and a tree takes a whole node for its first element.
const MAP_ENTRY_BYTES: usize = 384;
/// An entry of a map from a table and an owner to some sites or positions. A large placement has very many once a site is lost.
const PART_BYTES: usize = 80;

thread_local! {
    static SCRATCH: Cell<Box<[u8]>> = Cell::new(vec![0; SCRATCH_BYTES].into());
    /// What [`decode_sharing`] is decoding. It is not `minicbor`'s context, since every derived type would have to name that.
    static SOURCE: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

pub fn encode(value: &impl Encodable) -> Vec<u8> {
    encode_after(&[], value)
}

pub fn encode_after(prefix: &[u8], value: &impl Encodable) -> Vec<u8> {
    let mut bytes = Vec::new();
    let Ok(()) = append_after(value, &mut bytes, |bytes, length| {
        bytes.reserve_exact(prefix.len() + length);
        bytes.extend_from_slice(prefix);
        Ok::<_, Infallible>(())
    });
    bytes
}

/// Tells `prepare` how long the value is, and appends it if that succeeds. So room can be made at once: a buffer that
/// grows to hold a large value copies all of it again.
pub fn append_after<E>(
    value: &impl Encodable,
    bytes: &mut Vec<u8>,
    prepare: impl FnOnce(&mut Vec<u8>, usize) -> Result<(), E>,
) -> Result<(), E> {
    let mut scratch = SCRATCH.take();
    let length = measure(value, &mut scratch);
    let prepared = prepare(bytes, length).inspect(|()| match scratch.get(..length) {
        Some(encoded) => bytes.extend_from_slice(encoded),
        None => append(value, bytes),
    });
    SCRATCH.set(scratch);
    prepared
}

/// For bytes that are needed only for a moment. Those of a small value take no allocation.
pub fn with_encoded<T>(value: &impl Encodable, take: impl FnOnce(&[u8]) -> T) -> T {
    let mut scratch = SCRATCH.take();
    let length = measure(value, &mut scratch);
    let taken = match scratch.get(..length) {
        Some(encoded) => take(encoded),
        None => {
            let mut bytes = Vec::with_capacity(length);
            append(value, &mut bytes);
            take(&bytes)
        }
    };
    SCRATCH.set(scratch);
    taken
}

pub fn append(value: &impl Encodable, bytes: &mut Vec<u8>) {
    Encoder::new(bytes).encode(value).expect("writing to memory does not fail");
}

/// How many bytes [`encode`] would give.
pub fn length(value: &impl Encodable) -> usize {
    measure(value, &mut [])
}

/// The one value that `bytes` hold.
pub fn decode<T: Decodable>(bytes: &[u8]) -> Result<T, Error> {
    match decode_first(bytes)? {
        (value, []) => Ok(value),
        _ => Err(Error::message("more bytes follow the value")),
    }
}

/// As [`decode`], but the value's byte strings are slices of `source`, and not copies. Each keeps all of `source` in
/// memory, so whoever keeps one for long must copy it.
pub fn decode_sharing<T: Decodable>(source: &Bytes) -> Result<T, Error> {
    let outer = SOURCE.replace(source.clone());
    let decoded = decode(source);
    SOURCE.set(outer);
    decoded
}

/// The value that `bytes` begin with, and what follows it.
pub fn decode_first<T: Decodable>(bytes: &[u8]) -> Result<(T, &[u8]), Error> {
    let mut decoder = Decoder::new(bytes);
    Ok((decoder.decode()?, &bytes[decoder.position()..]))
}

/// Fails if a message from another site would take more memory to decode than any honest one.
pub fn check_weight(bytes: &[u8]) -> Result<(), Error> {
    const MEMORY_MAX: usize = 256 << 20;
    /// No shorter message can take that much, so it is not gone through twice.
    const WEIGHED_BYTES_MIN: usize = 1 << 20;
    if bytes.len() >= WEIGHED_BYTES_MIN && memory_to_decode(bytes)? > MEMORY_MAX {
        return Err(Error::message(format!("its {} bytes have too many items", bytes.len())));
    }
    Ok(())
}

/// About the most memory that decoding `bytes` can take, besides a copy of their strings. This itself takes none.
pub fn memory_to_decode(bytes: &[u8]) -> Result<usize, Error> {
    let (mut decoder, mut memory) = (Decoder::new(bytes), 0usize);
    while decoder.position() < bytes.len() {
        // An array or a map is only a head, and its elements are the items that follow.
        let entries = match decoder.datatype()? {
            Type::Array => decoder.array().map(|_| 0)?,
            Type::Map if let Some((rest, bytes)) = after_parts(decoder.clone()) => {
                (decoder, memory) = (rest, memory.saturating_add(bytes));
                0
            }
            Type::Map => decoder.map()?.and_then(|length| usize::try_from(length).ok()).unwrap_or(usize::MAX),
            Type::ArrayIndef | Type::MapIndef | Type::Tag => {
                return Err(Error::message("no release writes such an item"));
            }
            _ => decoder.skip().map(|()| 0)?,
        };
        memory = memory.saturating_add(entries.saturating_mul(MAP_ENTRY_BYTES)).saturating_add(ITEM_BYTES);
    }
    Ok(memory)
}

/// Passes a long map whose entries all have the shapes of [parts](PART_BYTES), and returns their memory.
fn after_parts(mut decoder: Decoder) -> Option<(Decoder, usize)> {
    /// A short one takes a whole node.
    const ENTRIES_MIN: u64 = 64;
    type Cut = ([(u64, u64, u64); 2], bool, bool);
    let mut memory = 0;
    for _ in 0..decoder.map().ok()?.filter(|&entries| entries >= ENTRIES_MIN)? {
        decoder.decode::<(u16, u16)>().ok()?;
        memory += PART_BYTES;
        if decoder.probe().decode::<Cut>().is_ok() {
            decoder.skip().ok()?;
            continue;
        }
        for _ in 0..decoder.array().ok()?? {
            decoder.u16().ok()?;
            memory += 2 * size_of::<u16>();
        }
    }
    Some((decoder, memory))
}

/// A byte string that is being decoded.
pub(crate) fn share_or_copy(bytes: &[u8]) -> Bytes {
    SOURCE.with_borrow(|source| match source.as_ptr_range().contains(&bytes.as_ptr()) {
        true => source.slice_ref(bytes),
        false => Bytes::copy_from_slice(bytes),
    })
}

/// Returns the value's length. If `scratch` is that long, it now starts with the value.
fn measure(value: &impl Encodable, scratch: &mut [u8]) -> usize {
    let mut encoder = Encoder::new(Measurer { scratch, length: 0 });
    encoder.encode(value).expect("measuring does not fail");
    encoder.writer().length
}

struct Measurer<'a> {
    scratch: &'a mut [u8],
    length: usize,
}

impl Write for Measurer<'_> {
    type Error = Infallible;

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
        if let Some(room) = self.scratch.get_mut(self.length..self.length + bytes.len()) {
            room.copy_from_slice(bytes);
        }
        self.length += bytes.len();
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
    fn a_value_is_encoded_alike_whether_or_not_it_fits_the_scratch_buffer() {
        for length in SCRATCH_BYTES - 12..SCRATCH_BYTES {
            let (value, mut plain) = (("x".repeat(length), 1000), vec![7]);
            append(&value, &mut plain);
            assert!(encode_after(&[7], &value) == plain);
        }
    }

    #[test]
    fn byte_strings_share_their_source_only_when_asked_to() {
        #[derive(Encode, Decode)]
        struct Row(#[cbor(n(0), with = "crate::adapter")] Bytes);
        let source = Bytes::from(encode(&Row("value".into())));
        let is_shared = |Row(value)| value == "value" && source.as_ptr_range().contains(&value.as_ptr());
        assert!(is_shared(decode_sharing(&source).unwrap()) && !is_shared(decode(&source).unwrap()));
    }

    #[test]
    fn a_long_map_weighs_little_only_if_it_has_nothing_but_parts() {
        let lists = |last: u32| (0..1000u16).map(move |it| ((it, 7u16), vec![1, if it < 999 { 2 } else { last }]));
        let weight = |last| memory_to_decode(&encode(&std::collections::BTreeMap::from_iter(lists(last)))).unwrap();
        assert_eq!(weight(2), ITEM_BYTES + 1000 * (PART_BYTES + 8));
        assert_eq!(weight(1 << 16), ITEM_BYTES + 1000 * (MAP_ENTRY_BYTES + 6 * ITEM_BYTES));
        let cut = ([crate::Position::MAX; 2], true, false);
        let cuts = std::collections::BTreeMap::from_iter(lists(0).map(|(part, _)| (part, cut)));
        assert_eq!(memory_to_decode(&encode(&cuts)).unwrap(), ITEM_BYTES + 1000 * PART_BYTES);
    }

    #[test]
    fn the_memory_to_decode_goes_by_the_items_and_not_by_their_bytes() {
        let value =
            ("x".repeat(1000), vec![Some(1), None, Some(u64::MAX)], std::collections::BTreeMap::from([(1, true)]));
        assert_eq!(memory_to_decode(&encode(&value)).unwrap(), 9 * ITEM_BYTES + MAP_ENTRY_BYTES);
        assert_eq!(memory_to_decode(&[&[0xbb][..], &[0xff; 8]].concat()).unwrap(), usize::MAX);
        assert!(memory_to_decode(&[0x9f, 0xff]).is_err() && memory_to_decode(&[0xbf, 0xff]).is_err());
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
