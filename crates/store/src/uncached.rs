//! Reads files from the disk itself, past the kernel's page cache.
//!
//! A check that is answered from memory says nothing about what a restart, or a copy of the file, would get.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::OFlags;
use rustix::io::Errno;
use tidemark_core::DiskError;

use crate::error::{At, corrupt};

/// Direct I/O works in whole blocks of this size.
pub const BLOCK_BYTES: usize = 4096;
/// Small enough that a sync of the log does not queue behind one read for long.
const READ_BYTES: usize = 256 << 10;

/// Is told the size of each read after it is made, and may sleep to slow the reader down.
pub type Pace<'a> = &'a mut dyn FnMut(u64);

/// Memory that starts at a block boundary, as direct I/O demands.
#[derive(Default)]
pub struct Blocks(Vec<u8>);

/// Shows `visit` the file at `path`, piece by piece, as far as it went when it was opened.
pub fn read_pieces(path: &Path, pace: Pace, mut visit: impl FnMut(&[u8])) -> Result<(), DiskError> {
    let file = open(path).map_err(|error| unreadable(path, error))?;
    let length = file.metadata().at(path)?.len();
    let mut blocks = Blocks::default();
    for offset in (0..length).step_by(READ_BYTES) {
        let wanted = (length - offset).min(READ_BYTES as u64) as usize;
        let buffer = blocks.take(wanted);
        read_blocks(&file, path, offset, buffer, wanted)?;
        visit(&buffer[..wanted]);
        pace(wanted as u64);
    }
    Ok(())
}

pub fn read_whole(path: &Path, pace: Pace) -> Result<Vec<u8>, DiskError> {
    let mut contents = Vec::new();
    read_pieces(path, pace, |piece| contents.extend_from_slice(piece))?;
    Ok(contents)
}

/// Fills at least the first `wanted` bytes of `buffer`, which came from [`Blocks::take`], from a block boundary on.
pub fn read_blocks(file: &File, path: &Path, offset: u64, buffer: &mut [u8], wanted: usize) -> Result<(), DiskError> {
    let mut filled = 0;
    while filled < wanted {
        let read = file.read_at(&mut buffer[filled..], offset + filled as u64);
        let count = read.map_err(|error| unreadable(path, error))?;
        filled += count;
        if filled < wanted && (count == 0 || filled % BLOCK_BYTES != 0) {
            return Err(corrupt(path, "has been cut short"));
        }
    }
    Ok(())
}

/// A missing file, a bad sector, or a checksum that the file system itself finds wrong, is damage like any other.
pub fn unreadable(path: &Path, error: io::Error) -> DiskError {
    match Errno::from_io_error(&error) {
        Some(Errno::NOENT | Errno::IO | Errno::BADMSG) => corrupt(path, format!("cannot be read: {error}")),
        _ => DiskError::Failed(format!("{}: {error}", path.display())),
    }
}

/// Where there is no direct I/O, asks the kernel to forget the file's pages instead.
fn open(path: &Path) -> io::Result<File> {
    match File::options().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
            let file = File::open(path)?;
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
            Ok(file)
        }
        opened => opened,
    }
}

impl Blocks {
    /// Enough whole blocks for `bytes`. They hold zeros, or what was last put there.
    pub fn take(&mut self, bytes: usize) -> &mut [u8] {
        const KEPT_BYTES_MAX: usize = 1 << 20;
        let bytes = bytes.next_multiple_of(BLOCK_BYTES);
        let needed = bytes + BLOCK_BYTES;
        if !(needed..=needed.max(KEPT_BYTES_MAX)).contains(&self.0.len()) {
            self.0 = vec![0; needed];
        }
        let start = self.start();
        &mut self.0[start..start + bytes]
    }

    /// What [`Blocks::take`] last gave out, without copying it.
    pub fn into_bytes(self) -> bytes::Bytes {
        let start = self.start();
        bytes::Bytes::from(self.0).slice(start..)
    }

    fn start(&self) -> usize {
        self.0.as_ptr().addr().wrapping_neg() % BLOCK_BYTES
    }
}
