//! One file of the log: a block that says which segment it is, and then frames.
//!
//! It is read and written in whole blocks, past the page cache, and a write returns once it is durable. An append
//! writes the last block again, with the same bytes where it was already in use. That is safe on a disk that leaves
//! each byte of a torn sector either old or new.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use rustix::fs::OFlags;
use tidemark_core::DiskError;

use crate::error::{At, corrupt};
use crate::injected::Fault;
use crate::uncached::{self, BLOCK_BYTES, Blocks};

const MAGIC: &[u8; 8] = b"tidelog1";
/// Ends the first block's contents until the segment is [sealed](Segment::seal). Earlier releases did not write it.
const UNSEALED: &[u8; 8] = b"unsealed";

pub struct Segment {
    pub number: u64,
    /// Drawn anew whenever the file is reused, and part of every frame's checksum. So neither an old frame nor a
    /// client's data can pass for a frame.
    pub salt: u32,
    /// The file's length when it was opened. Writing below this changes none of the file system's own records.
    pub capacity: u64,
    /// Whether the file is shorter than it was made. No crash does that, and frames may have gone with its end.
    pub is_cut_short: bool,
    /// Whether, when it was opened, it showed that no frame had ever been begun in the segment after it.
    pub was_unsealed: bool,
    /// The length that it was made with, and the complement of that, as they were read.
    made: [[u8; 8]; 2],
    /// Where its last durable frame ends.
    pub frames_end: AtomicU64,
    pub path: PathBuf,
    file: File,
}

impl Segment {
    pub fn path(folder: &Path, number: u64) -> PathBuf {
        folder.join(format!("{number:012}.segment"))
    }

    pub fn number_in(name: &str) -> Option<u64> {
        name.strip_suffix(".segment")?.parse().ok()
    }

    /// Makes the file at `path`, new or used, into an empty segment of `bytes`, all of them written.
    pub fn format(path: &Path, number: u64, bytes: u64) -> io::Result<()> {
        const STEP_BYTES: u64 = 256 << 10;
        File::options().append(true).create(true).open(path)?;
        let file = open_direct(path)?;
        let kept = (file.metadata()?.len() / BLOCK_BYTES as u64 * BLOCK_BYTES as u64).min(bytes);
        file.set_len(kept)?;
        let mut blocks = Blocks::default();
        for offset in (kept..bytes).step_by(STEP_BYTES as usize) {
            file.write_all_at(blocks.take(STEP_BYTES.min(bytes - offset) as usize), offset)?;
        }
        let header = header(number, RandomState::new().hash_one(number) as u32);
        let header = [&header[..], &bytes.to_le_bytes(), &(!bytes).to_le_bytes(), UNSEALED].concat();
        let block = blocks.take(BLOCK_BYTES);
        block[..header.len()].copy_from_slice(&header);
        file.write_all_at(block, 0)?;
        file.sync_all()
    }

    pub fn open(folder: &Path, number: u64) -> Result<Self, DiskError> {
        let path = Self::path(folder, number);
        let file = open_direct(&path).at(&path)?;
        let capacity = file.metadata().at(&path)?.len();
        let (salt, is_cut_short, was_unsealed, made, frames_end) = Default::default();
        let mut segment = Self { number, salt, capacity, is_cut_short, was_unsealed, made, frames_end, path, file };
        let block = segment.read(0..BLOCK_BYTES as u64)?;
        segment.salt = u32::from_le_bytes(*block.first_chunk().expect("a whole block was read"));
        // After the header comes the length that the file was made with, and then its complement.
        let (words, _) = block[header(number, 0).len()..].as_chunks();
        (segment.made, segment.was_unsealed) = ([words[0], words[1]], words[2] == *UNSEALED);
        let [made, complement] = segment.made.map(u64::from_le_bytes);
        segment.is_cut_short = made == !complement && capacity < made;
        match Self::has_header(&block, number, segment.salt) {
            true => Ok(segment),
            false => Err(corrupt(&segment.path, "has a damaged header")),
        }
    }

    /// Records that the next segment is about to get a frame. Until then, that one can be made anew if it is damaged.
    pub fn seal(&self) -> Result<(), DiskError> {
        let contents = [&header(self.number, self.salt), self.made.as_flattened()].concat();
        let mut blocks = Blocks::default();
        let block = blocks.take(BLOCK_BYTES);
        block.fill(0);
        block[..contents.len()].copy_from_slice(&contents);
        self.write_durably(0, block)
    }

    pub fn has_header(contents: &[u8], number: u64, salt: u32) -> bool {
        contents.starts_with(&header(number, salt))
    }

    pub fn read(&self, range: Range<u64>) -> Result<Bytes, DiskError> {
        let skipped = range.start as usize % BLOCK_BYTES;
        let wanted = skipped + (range.end - range.start) as usize;
        let mut blocks = Blocks::default();
        uncached::read_blocks(&self.file, &self.path, range.start - skipped as u64, blocks.take(wanted), wanted)?;
        Ok(blocks.into_bytes().slice(skipped..wanted))
    }

    /// `blocks` must come from [`Blocks::take`].
    pub fn write_durably(&self, offset: u64, blocks: &[u8]) -> Result<(), DiskError> {
        Fault::Full.strike(&self.path)?;
        Fault::LogSyncFails.strike(&self.path)?;
        if tidemark_base::probe::on(5) { std::thread::sleep(tidemark_base::probe::time(5, Default::default())); return Ok(()); }
self.file.write_all_at(blocks, offset).at(&self.path)
    }
}

fn header(number: u64, salt: u32) -> Vec<u8> {
    let mut header = [&salt.to_le_bytes()[..], MAGIC, &number.to_le_bytes()].concat();
    header.extend(crc32fast::hash(&header).to_le_bytes());
    header
}

/// Falls back on the page cache where there is no direct I/O. Writes are durable either way.
fn open_direct(path: &Path) -> io::Result<File> {
    let open = |flags: OFlags| File::options().read(true).write(true).custom_flags(flags.bits() as i32).open(path);
    #[cfg(target_os = "linux")]
    match open(OFlags::DSYNC | OFlags::DIRECT) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
        result => return result,
    }
    open(OFlags::DSYNC)
}
