//! Reads RocksDB's manifest, for the checksum of each table file.
//!
//! RocksDB computes a checksum over every byte of a table file as it writes it, and records that in the manifest.
//! Comparing a file with it takes one sequential read, covers indexes and filters as well as rows, and involves none of
//! RocksDB's caches. The Rust binding does not expose these checksums, so this file decodes just enough to find them.
//!
//! ```text
//! manifest   blocks of 32 KiB, each holding fragments; fewer than 7 bytes at the end of a block are padding
//! fragment   checksum (4), length (2), type (1), data. The type says whether it is a whole edit, or which part of one
//! edit       fields, each a varint tag and then what that tag calls for
//! ```

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use tidemark_core::DiskError;

use crate::error::corrupt;
use crate::uncached::{self, Pace};

const BLOCK_BYTES: usize = 32 << 10;
const FRAGMENT_HEADER_BYTES: usize = 7;
const WHOLE: u8 = 1;
const LAST: u8 = 4;

/// What every table file in one store should be.
pub struct Manifest {
    folder: PathBuf,
    /// By file number. It may list files that have been deleted since.
    tables: BTreeMap<u64, FileDigest>,
}

/// The length and the CRC-32C of a file, or of as much of it as has been read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FileDigest {
    bytes: u64,
    checksum: u32,
}

impl FileDigest {
    pub fn add(&mut self, piece: &[u8]) {
        self.bytes += piece.len() as u64;
        self.checksum = crc32c::crc32c_append(self.checksum, piece);
    }
}

impl Manifest {
    /// Reads and checks the manifest of the store in `folder`, from the disk. The store may be open.
    pub fn read(folder: &Path, pace: Pace) -> Result<Self, DiskError> {
        let current = |pace: Pace| {
            let name = uncached::read_whole(&folder.join("CURRENT"), pace)?;
            let name = str::from_utf8(&name).ok().and_then(|name| name.strip_suffix('\n'));
            let name = name.filter(|name| name.starts_with("MANIFEST-") && !name.contains('\0'));
            name.map(|name| folder.join(name)).ok_or_else(|| corrupt(folder, "does not say which manifest is current"))
        };
        loop {
            let path = current(pace)?;
            match uncached::read_whole(&path, pace) {
                // RocksDB has begun a new manifest meanwhile.
                Err(_) if current(pace)? != path => {}
                contents => return Ok(Self { folder: folder.into(), tables: tables_in(&path, &contents?)? }),
            }
        }
    }

    /// Reads the table file called `name` from the disk, and checks it.
    pub fn check_table(&self, name: &str, pace: Pace) -> Result<(), DiskError> {
        let mut digest = FileDigest::default();
        uncached::read_pieces(&self.folder.join(name), pace, |piece| digest.add(piece))?;
        self.check_digest(name, digest)
    }

    /// Checks what was read from the file called `name`. Files other than tables pass.
    pub fn check_digest(&self, name: &str, found: FileDigest) -> Result<(), DiskError> {
        let Some(number) = name.strip_suffix(".sst") else { return Ok(()) };
        match number.parse().ok().and_then(|number| self.tables.get(&number)) {
            Some(&written) if written == found => Ok(()),
            Some(_) => Err(corrupt(&self.folder.join(name), "does not match the checksum that it was written with")),
            None => Err(corrupt(&self.folder.join(name), "is missing from the manifest")),
        }
    }
}

/// Catches one kind of damage before RocksDB meets it, and leaves all others for RocksDB to report.
///
/// RocksDB 11.8 loops for ever on a manifest in which a fragment's type has changed to one that only recycled
/// write-ahead logs use, because it looks at the type before the checksum.
pub fn check_before_opening(folder: &Path) -> Result<(), DiskError> {
    let Ok(name) = fs::read_to_string(folder.join("CURRENT")) else { return Ok(()) };
    let path = folder.join(name.trim_end());
    for mut block in fs::read(&path).unwrap_or_default().chunks(BLOCK_BYTES) {
        while let [_, _, _, _, low, high, fragment_type, ref rest @ ..] = *block {
            if fragment_type > LAST {
                return Err(corrupt(&path, "has a record of an unknown type"));
            }
            block = rest.get(usize::from(u16::from_le_bytes([low, high]))..).unwrap_or_default();
        }
    }
    Ok(())
}

fn tables_in(path: &Path, manifest: &[u8]) -> Result<BTreeMap<u64, FileDigest>, DiskError> {
    let (mut tables, mut edit) = (BTreeMap::new(), Vec::new());
    for (number, block) in manifest.chunks(BLOCK_BYTES).enumerate() {
        let mut rest = block;
        while let [c0, c1, c2, c3, low, high, fragment_type, ..] = *rest {
            let end = FRAGMENT_HEADER_BYTES + usize::from(u16::from_le_bytes([low, high]));
            // RocksDB may be in the middle of appending it.
            if end > rest.len() && block.len() < BLOCK_BYTES {
                break;
            }
            let checksum = rest.get(FRAGMENT_HEADER_BYTES - 1..end).map(fragment_checksum);
            if checksum != Some(u32::from_le_bytes([c0, c1, c2, c3])) {
                let offset = number * BLOCK_BYTES + block.len() - rest.len();
                return Err(corrupt(path, format!("is damaged at byte {offset}")));
            }
            edit.extend_from_slice(&rest[FRAGMENT_HEADER_BYTES..end]);
            if matches!(fragment_type, WHOLE | LAST) {
                // Its checksum is right, so this is no damage: another version of RocksDB wrote it.
                let unknown = || DiskError::Failed(format!("{} has an edit of an unknown form", path.display()));
                Fields(&edit).add_tables_to(&mut tables).ok_or_else(unknown)?;
                edit.clear();
            }
            rest = &rest[end..];
        }
    }
    Ok(tables)
}

/// RocksDB stores a CRC rotated and offset, so that data that contains CRCs does not weaken it.
fn fragment_checksum(type_and_data: &[u8]) -> u32 {
    crc32c::crc32c(type_and_data).rotate_right(15).wrapping_add(0xa282_ead8)
}

/// What is left of one edit. The tags are those of `db/version_edit.h` in RocksDB.
struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    fn add_tables_to(mut self, tables: &mut BTreeMap<u64, FileDigest>) -> Option<()> {
        const COMPARATOR: u64 = 1;
        const COMPACTION_CURSOR: u64 = 5;
        const DELETED_FILE: u64 = 6;
        const NEW_FILE: u64 = 103;
        const NEW_FAMILY: u64 = 201;
        /// Log numbers, counters, the column family, and the size of an atomic group.
        const ONE_NUMBER: [u64; 8] = [2, 3, 4, 9, 10, 200, 203, 300];
        /// Marks a field that older readers may skip. It holds a string.
        const SKIPPABLE: u64 = 1 << 13;
        while !self.0.is_empty() {
            match self.number()? {
                NEW_FILE => tables.extend(self.new_file()?),
                DELETED_FILE => _ = (self.number()?, self.number()?),
                COMPACTION_CURSOR => _ = (self.number()?, self.string()?),
                tag if ONE_NUMBER.contains(&tag) => _ = self.number()?,
                tag if matches!(tag, COMPARATOR | NEW_FAMILY) || tag & SKIPPABLE != 0 => _ = self.string()?,
                _ => return None,
            }
        }
        Some(())
    }

    /// The file's number and digest, if it has a checksum.
    fn new_file(&mut self) -> Option<Option<(u64, FileDigest)>> {
        const END: u64 = 1;
        const CHECKSUM: u64 = 7;
        let (_level, number, bytes) = (self.number()?, self.number()?, self.number()?);
        let (_key_range, _sequence_range) = ((self.string()?, self.string()?), (self.number()?, self.number()?));
        let mut checksum = None;
        loop {
            match self.number()? {
                END => return Some(checksum.map(|checksum| (number, FileDigest { bytes, checksum }))),
                CHECKSUM => checksum = Some(u32::from_be_bytes(self.string()?.try_into().ok()?)),
                _ => _ = self.string()?,
            }
        }
    }

    /// Seven bits in each byte, the lowest first. The top bit is set in all but the last.
    fn number(&mut self) -> Option<u64> {
        let length = self.0.iter().take(10).position(|byte| byte & 0x80 == 0)? + 1;
        Some(self.0.split_off(..length)?.iter().rfold(0, |number, byte| number << 7 | u64::from(byte & 0x7f)))
    }

    fn string(&mut self) -> Option<&'a [u8]> {
        let length = usize::try_from(self.number()?).ok()?;
        self.0.split_off(..length)
    }
}
