//! All that one sync adds to the log.
//!
//! ```text
//! header   the frame's own offset (8), the body's length (8), the body's checksum (4), the header's checksum (4)
//! body     the encoded outline; then each entry: its checksum (4), its term (8), its data
//! ```
//!
//! Numbers are little-endian, and frames start at multiples of eight. An entry has a checksum of its own, which covers
//! its index, so that it can be read without its frame.

use bytes::{Buf, BufMut, Bytes};
use minicbor::{Decode, Encode};
use tidemark_base::encoding;
use tidemark_core::{EntryId, HardState, LogEntry, LogIndex, LogState, LogWrite, RecoveryState, Term};

pub const ALIGNMENT: usize = 8;
pub const ENTRY_HEADER_BYTES: usize = 12;
const HEADER_BYTES: usize = 24;

/// A frame without its entries' data.
#[derive(Encode, Decode)]
pub struct Outline {
    /// The checksum of the frame before. The chain shows up a frame that is missing or from another history.
    #[n(0)]
    pub previous: u32,
    /// Lets the log be read from any segment on.
    #[n(1)]
    pub before: LogState,
    #[n(2)]
    pub changes: Vec<Change>,
}

/// A [`LogWrite`] without its entries' data.
#[derive(Encode, Decode)]
pub struct Change {
    #[n(0)]
    pub reset: Option<EntryId>,
    #[n(1)]
    pub trim: Option<EntryId>,
    #[n(2)]
    pub hard_state: Option<HardState>,
    #[n(3)]
    pub recovery: Option<RecoveryState>,
    #[n(4)]
    pub last: Option<EntryId>,
    /// Of the data of each entry up to `last`.
    #[n(5)]
    pub lengths: Vec<u32>,
}

pub struct Frame {
    pub outline: Outline,
    pub checksum: u32,
    /// Where in the segment its entries start.
    pub entries_offset: u64,
    /// Where the next frame starts.
    pub end: u64,
}

impl Outline {
    pub fn new(previous: u32, before: LogState, writes: &[LogWrite]) -> Self {
        let length = |entry: &LogEntry| u32::try_from(entry.data.len()).expect("an entry is under 4 GiB");
        let change = |write: &LogWrite| Change {
            reset: write.reset,
            trim: write.trim,
            hard_state: write.hard_state,
            recovery: write.recovery,
            last: write.entries.last().map(|entry| entry.id),
            lengths: write.entries.iter().map(length).collect(),
        };
        Self { previous, before, changes: writes.iter().map(change).collect() }
    }

    pub fn frame_bytes(&self) -> usize {
        let lengths = self.changes.iter().flat_map(|change| &change.lengths);
        let entries: usize = lengths.map(|&length| ENTRY_HEADER_BYTES + length as usize).sum();
        (HEADER_BYTES + encoding::length(self) + entries).next_multiple_of(ALIGNMENT)
    }
}

impl Frame {
    /// Fills `output`, which is [`Outline::frame_bytes`] long and will lie at `offset`.
    pub fn encode(outline: Outline, writes: &[LogWrite], salt: u32, offset: u64, output: &mut [u8]) -> Self {
        let end = offset + output.len() as u64;
        let (header, body) = output.split_at_mut(HEADER_BYTES);
        let mut rest = &mut body[..];
        minicbor::encode(&outline, &mut rest).expect("it was measured");
        let entries_offset = end - rest.len() as u64;
        for entry in writes.iter().flat_map(|write| &write.entries) {
            rest.put_u32_le(entry_checksum(entry));
            rest.put_u64_le(entry.id.term.0);
            rest.put_slice(&entry.data);
        }
        rest.fill(0);
        let checksum = crc32fast::hash(body);
        header.copy_from_slice(&encode_header(salt, offset, body.len() as u64, checksum));
        Self { outline, checksum, entries_offset, end }
    }

    /// The frame at `offset` in `segment`, if a whole one is there.
    pub fn decode(segment: &[u8], salt: u32, offset: u64) -> Option<Self> {
        let (length, checksum) = decode_header(segment, salt, offset)?;
        let body = segment[offset as usize + HEADER_BYTES..].get(..length as usize)?;
        if crc32fast::hash(body) != checksum {
            return None;
        }
        let (outline, entries) = encoding::decode_first(body).ok()?;
        let end = offset + HEADER_BYTES as u64 + length;
        Some(Self { outline, checksum, entries_offset: end - entries.len() as u64, end })
    }

    /// The first place after `offset` at which a frame, whole or not, was ever begun.
    pub fn next_begun(segment: &[u8], salt: u32, offset: u64) -> Option<u64> {
        let mut later = (offset..segment.len() as u64).step_by(ALIGNMENT).skip(1);
        later.find(|&later| decode_header(segment, salt, later).is_some())
    }
}

/// `None` if it is damaged.
pub fn decode_entry(index: LogIndex, mut stored: Bytes) -> Option<LogEntry> {
    let (checksum, term) = (stored.try_get_u32_le().ok()?, Term(stored.try_get_u64_le().ok()?));
    Some(LogEntry { id: EntryId { term, index }, data: stored }).filter(|entry| entry_checksum(entry) == checksum)
}

fn entry_checksum(entry: &LogEntry) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&entry.id.index.0.to_le_bytes());
    hasher.update(&entry.id.term.0.to_le_bytes());
    hasher.update(&entry.data);
    hasher.finalize()
}

fn encode_header(salt: u32, offset: u64, length: u64, checksum: u32) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    let mut rest = &mut header[..];
    rest.put_u64_le(offset);
    rest.put_u64_le(length);
    rest.put_u32_le(checksum);
    let (fields, own_checksum) = header.split_at_mut(HEADER_BYTES - 4);
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(fields);
    own_checksum.copy_from_slice(&hasher.finalize().to_le_bytes());
    header
}

/// The body's length and checksum.
fn decode_header(segment: &[u8], salt: u32, offset: u64) -> Option<(u64, u32)> {
    let header = segment.get(offset as usize..)?.first_chunk::<HEADER_BYTES>()?;
    let mut fields = &header[..];
    let (own_offset, length, checksum) = (fields.get_u64_le(), fields.get_u64_le(), fields.get_u32_le());
    (own_offset == offset && *header == encode_header(salt, offset, length, checksum)).then_some((length, checksum))
}
