//! How rows and records lie in RocksDB.
//!
//! ```text
//! a version's key     the row's key, escaped; 00 00; its position, inverted so that the newest comes first
//! a version's value   a header: its epoch, its number, whether it is a deletion; then the row
//! a record's key      01; the key
//! the progress        00
//! ```
//!
//! Escaping turns each 00 after the fragment's eight bytes into 00 FF. Then a version sorts against any escaped bound
//! just as its row's key sorts against the bound, even one that starts with that key. So RocksDB can enforce bounds.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use smallvec::SmallVec;
use tidemark_base::{Fragment, Position, encoding};
use tidemark_core::{DiskError, LogIndex, Version};

pub type Key = SmallVec<[u8; 96]>;

pub const PROGRESS_KEY: &[u8] = &[0];
const RECORD_PREFIX: &[u8] = &[1];
const TERMINATOR: [u8; 2] = [0, 0];

/// How many batches have dropped spans so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Epoch(pub u64);

/// The store's own record, which is written with every generation.
#[derive(Clone, Copy, Default, Encode, Decode)]
pub struct Progress {
    #[n(0)]
    pub applied: LogIndex,
    #[n(1)]
    pub epoch: Epoch,
}

#[derive(Encode, Decode)]
pub struct ValueHeader {
    #[n(0)]
    pub epoch: Epoch,
    #[n(1)]
    number: u64,
    #[n(2)]
    pub is_deletion: bool,
}

/// Versions below this are just those of the rows below `bound`.
pub fn bound(bound: &[u8]) -> Key {
    let (fragment, rest) = bound.split_at(bound.len().min(Fragment::BYTES));
    let mut escaped = Key::from_slice(fragment);
    for part in rest.split_inclusive(|&byte| byte == 0) {
        escaped.extend_from_slice(part);
        if part.last() == Some(&0) {
            escaped.push(u8::MAX);
        }
    }
    escaped
}

/// What all versions of a row start with.
pub fn row(key: &[u8]) -> Key {
    assert!(key.len() >= Fragment::BYTES, "a key starts with its fragment");
    let mut row = bound(key);
    row.extend_from_slice(&TERMINATOR);
    row
}

/// Above every version of `row`, and below every later row.
pub fn after_row(row: &[u8]) -> Key {
    let mut after = Key::from_slice(row);
    *after.last_mut().expect("it has a terminator") += 1;
    after
}

/// Undoes [`row`].
pub fn key_of(row: &[u8]) -> Key {
    let (fragment, rest) = row[..row.len() - TERMINATOR.len()].split_at(Fragment::BYTES);
    if !rest.contains(&0) {
        return Key::from_slice(&row[..row.len() - TERMINATOR.len()]);
    }
    let (mut key, mut rest) = (Key::from_slice(fragment), rest.iter());
    while let Some(&byte) = rest.next() {
        key.push(byte);
        if byte == 0 {
            rest.next();
        }
    }
    key
}

pub fn version_key(mut row: Key, position: Position) -> Key {
    row.extend_from_slice(&position.to_bytes().map(|byte| !byte));
    row
}

pub fn is_version_key(stored: &[u8]) -> bool {
    stored.len() >= Fragment::BYTES + TERMINATOR.len() + Position::BYTES
}

pub fn row_of(version_key: &[u8]) -> &[u8] {
    &version_key[..version_key.len() - Position::BYTES]
}

pub fn position_of(version_key: &[u8]) -> Position {
    Position::from_bytes(version_key.last_chunk().expect("a version's key ends in its position").map(|byte| !byte))
}

/// `row` is `None` for a deletion.
pub fn encode_value(number: u64, row: Option<&[u8]>, epoch: Epoch, output: &mut Vec<u8>) {
    let header = ValueHeader { epoch, number, is_deletion: row.is_none() };
    output.clear();
    encoding::append(&header, output);
    output.extend_from_slice(row.unwrap_or_default());
}

pub fn decode_header(value: &[u8]) -> Result<(ValueHeader, &[u8]), DiskError> {
    encoding::decode_first(value).map_err(|error| DiskError::Corrupt(format!("a stored row is unreadable: {error}")))
}

pub fn decode_version(version_key: &[u8], value: &[u8]) -> Result<Version, DiskError> {
    let (header, row) = decode_header(value)?;
    let value = (!header.is_deletion).then(|| Bytes::copy_from_slice(row));
    Ok(Version { position: position_of(version_key), number: header.number, value })
}

pub fn record_key(key: &[u8]) -> Key {
    let mut stored = Key::from_slice(RECORD_PREFIX);
    stored.extend_from_slice(key);
    stored
}

/// Undoes [`record_key`].
pub fn key_of_record(stored: &[u8]) -> &[u8] {
    &stored[RECORD_PREFIX.len()..]
}

#[cfg(test)]
mod tests {
    use tidemark_base::{Rank, Tick};

    use super::*;

    #[test]
    fn the_format_on_disk_does_not_change() {
        let position = Position { tick: Tick(1), rank: Rank(2), counter: 3 };
        let stored = version_key(row(b"fragmenta\0b"), position);
        assert_eq!(&stored[..], b"fragmenta\0\xffb\0\0\xff\xff\xff\xff\xff\xff\xff\xfe\xff\xfd\xff\xff\xff\xfc");
        let mut value = Vec::new();
        encode_value(300, Some(b"row"), Epoch(5), &mut value);
        assert_eq!(value, b"\x83\x05\x19\x01\x2c\xf4row");
    }
}
