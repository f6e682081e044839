//! A frame is its payload's length and CRC-32, four little-endian bytes each, and then the payload, encoded.
//! The handshake has settled the version. Between programs that know format 12, a [`Slice`] may stand in a frame's place.

use std::io::{self, ErrorKind, Read};

use tidemark_base::encoding::{self, Decodable, Encodable};

const HEADER_BYTES: usize = 8;
const SLICE_BIT: u32 = 1 << 31;
/// As much as TLS puts in one record. The kernel is to keep no more than this unsent.
pub const SLICE_BYTES: usize = 16 << 10;
/// The largest request that a gateway forwards, with room to spare. All other messages are far smaller.
const PAYLOAD_BYTES_MAX: usize = 256 << 20;
/// From this size on, one copy of a payload costs less than a copy of each key and value in it.
const SHARED_BYTES_MIN: usize = 256;
/// The largest messages between sites are a change of the schema and its fence. A change has at most 16 MiB, and so about
/// 1,300,000 writes. That makes a fence of 40 MiB, or 200 MiB to decode.
const OTHER_SITE_PAYLOAD_BYTES_MAX: usize = 64 << 20;

/// Whose frames they are. A node of another site may have been taken over, and must not fill our memory with one message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    OwnSite,
    OtherSite,
}

/// A stretch of other frames: see `bulk.rs`. Its header has its length with [`SLICE_BIT`] set, and then what it expands to, or zero.
pub struct Slice<'a> {
    pub bytes: &'a [u8],
    /// If it is compressed.
    pub plain_length: Option<usize>,
}

impl<'a> Slice<'a> {
    pub fn append(&self, buffer: &mut Vec<u8>) {
        buffer.extend((self.bytes.len() as u32 | SLICE_BIT).to_le_bytes());
        buffer.extend((self.plain_length.unwrap_or(0) as u32).to_le_bytes());
        buffer.extend_from_slice(self.bytes);
    }

    /// Whether `bytes` begin with one.
    pub fn is_first(bytes: &[u8]) -> bool {
        bytes.first_chunk().is_some_and(|length| u32::from_le_bytes(*length) & SLICE_BIT != 0)
    }

    /// As [`parse`].
    pub fn parse(bytes: &'a [u8]) -> io::Result<Option<(Self, usize)>> {
        let Some((header, rest)) = bytes.split_first_chunk() else { return Ok(None) };
        let header = u64::from_le_bytes(*header);
        let length = check_length((header as u32 ^ SLICE_BIT) as usize, SLICE_BYTES)?;
        let plain_length = Some((header >> 32) as usize).filter(|&length| length > 0);
        Ok(rest.get(..length).map(|bytes| (Self { bytes, plain_length }, HEADER_BYTES + length)))
    }
}

/// Leaves `buffer` as it was if the value is too large for any peer to take.
pub fn append(value: &impl Encodable, buffer: &mut Vec<u8>) -> io::Result<()> {
    let start = buffer.len();
    encoding::append_after(value, buffer, |buffer, length| {
        reserve(buffer, HEADER_BYTES + check_length(length, PAYLOAD_BYTES_MAX)?);
        buffer.extend([0; HEADER_BYTES]);
        io::Result::Ok(())
    })?;
    let (header, payload) = buffer[start..].split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(&(payload.len() as u32).to_le_bytes());
    header[4..].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
    Ok(())
}

/// Makes room for all of the frame that `input` starts with, once its header is there.
pub fn expect_rest(input: &mut Vec<u8>, source: Source) {
    if let Some(Ok((length, _))) = input.first_chunk().map(|header| parse_header(*header, source)) {
        reserve(input, (HEADER_BYTES + length).saturating_sub(input.len()));
    }
}

/// The value in the first frame of `bytes`, and that frame's size. `None` if it has not all come yet.
pub fn parse<T: Decodable>(bytes: &[u8], source: Source) -> io::Result<Option<(T, usize)>> {
    let Some((header, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let (length, checksum) = parse_header(*header, source)?;
    let Some(payload) = rest.get(..length) else { return Ok(None) };
    if source == Source::OtherSite {
        encoding::check_weight(payload).map_err(no_message)?;
    }
    Ok(Some((decode(payload, checksum)?, HEADER_BYTES + length)))
}

/// Waits for one frame from a member of this site.
pub fn read<T: Decodable>(stream: &mut impl Read) -> io::Result<T> {
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header)?;
    let (length, checksum) = parse_header(header, Source::OwnSite)?;
    let mut payload = vec![0; length];
    stream.read_exact(&mut payload)?;
    decode(&payload, checksum)
}

/// Leaves some to spare, or the next small message would have a huge one copied to a buffer of twice the size.
fn reserve(buffer: &mut Vec<u8>, bytes: usize) {
    if buffer.capacity() - buffer.len() < bytes {
        buffer.reserve(bytes + bytes / 2);
    }
}

fn parse_header(header: [u8; HEADER_BYTES], source: Source) -> io::Result<(usize, u32)> {
    let length_max = if source == Source::OwnSite { PAYLOAD_BYTES_MAX } else { OTHER_SITE_PAYLOAD_BYTES_MAX };
    let header = u64::from_le_bytes(header);
    Ok((check_length(header as u32 as usize, length_max)?, (header >> 32) as u32))
}

fn check_length(length: usize, length_max: usize) -> io::Result<usize> {
    if length <= length_max { Ok(length) } else { Err(invalid(format!("a frame of {length} bytes is too large"))) }
}

fn decode<T: Decodable>(payload: &[u8], checksum: u32) -> io::Result<T> {
    if crc32fast::hash(payload) != checksum {
        return Err(invalid("a frame's checksum is wrong".into()));
    }
    let is_small = payload.len() < SHARED_BYTES_MIN;
    let decoded = if is_small { encoding::decode(payload) } else { encoding::decode_sharing(&payload.to_vec().into()) };
    decoded.map_err(no_message)
}

fn no_message(error: encoding::Error) -> io::Error {
    invalid(format!("a frame holds no message: {error}"))
}

pub fn invalid(reason: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, reason)
}

#[cfg(test)]
mod tests {
    use minicbor::bytes::ByteArray;

    use super::*;

    const FRAME: [u8; 11] = [3, 0, 0, 0, 0x0f, 0xfe, 0x58, 0x2d, 0x62, b'h', b'i'];

    #[test]
    fn the_format_is_pinned() {
        let mut buffer = Vec::new();
        append(&"hi", &mut buffer).unwrap();
        assert_eq!(buffer, FRAME);
        assert_eq!(read::<String>(&mut &FRAME[..]).unwrap(), "hi");
    }

    #[test]
    fn a_message_that_is_too_large_is_an_error_and_spoils_no_other() {
        let (mut buffer, part) = (FRAME.to_vec(), "x".repeat(1 << 20));
        assert!(append(&vec![&part; 257], &mut buffer).is_err());
        assert_eq!(buffer, FRAME);
    }

    #[test]
    fn a_partial_frame_waits_and_a_damaged_one_is_never_delivered() {
        for length in 0..FRAME.len() {
            assert!(parse::<String>(&FRAME[..length], Source::OtherSite).unwrap().is_none());
        }
        for bit in 0..FRAME.len() * 8 {
            let mut damaged = FRAME;
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(!matches!(parse::<String>(&damaged, Source::OtherSite), Ok(Some(_))));
        }
        assert!(parse::<String>(&[0xff; HEADER_BYTES], Source::OwnSite).is_err());
    }

    #[test]
    fn another_site_may_send_the_largest_change_of_the_schema_and_not_much_more() {
        fn is_taken<T: Encodable + Decodable>(value: &T, source: Source) -> bool {
            let mut buffer = Vec::new();
            append(value, &mut buffer).unwrap();
            parse::<T>(&buffer, source).is_ok()
        }
        // Each is encoded as the deletion of one of the shortest keys of the catalog is.
        let deletions = |count| vec![(ByteArray::from([0; 13]), 2u8, u32::MAX, ByteArray::from([])); count];
        assert!(is_taken(&deletions((16 << 20) / 13), Source::OtherSite));
        assert!(
            !is_taken(&deletions(2_000_000), Source::OtherSite) && is_taken(&deletions(2_000_000), Source::OwnSite)
        );
        let header = [&(65u32 << 20).to_le_bytes()[..], &[0; 4]].concat();
        assert!(
            parse::<String>(&header, Source::OtherSite).is_err() && parse::<String>(&header, Source::OwnSite).is_ok()
        );
    }
}
