//! Catches one kind of damage before RocksDB meets it.
//!
//! RocksDB 11.8 loops for ever on a manifest in which a record's type has changed to one that only recycled
//! write-ahead logs use, because it looks at the type before the checksum. All other damage is left for it to report.

use std::fs;
use std::path::Path;

use tidemark_core::DiskError;

use crate::error::corrupt;

/// No record crosses the end of a block.
const BLOCK_BYTES: usize = 32 << 10;
const RECORD_TYPE_MAX: u8 = 4;

pub fn check(folder: &Path) -> Result<(), DiskError> {
    let Ok(name) = fs::read_to_string(folder.join("CURRENT")) else { return Ok(()) };
    let path = folder.join(name.trim_end());
    for mut block in fs::read(&path).unwrap_or_default().chunks(BLOCK_BYTES) {
        // A record is its checksum (4), its length (2), its type (1) and its data.
        while let [_, _, _, _, low, high, record_type, ref rest @ ..] = *block {
            if record_type > RECORD_TYPE_MAX {
                return Err(corrupt(&path, "has a record of an unknown type"));
            }
            block = rest.get(usize::from(u16::from_le_bytes([low, high]))..).unwrap_or_default();
        }
    }
    Ok(())
}
