//! Small files that only their owner may read: secrets, keys, and what the commands keep beside them.
//!
//! A reader sees a whole file or none, and one that has been written is still there after a power cut.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, ensure};
use tempfile::{NamedTempFile, PersistError};

/// Writes a file, in place of any that is there.
pub fn replace(path: &Path, text: &str) -> anyhow::Result<()> {
    write(path, text, |draft| draft.persist(path))
}

/// Writes a file, and fails if there is one.
pub(crate) fn create(path: &Path, text: &str) -> anyhow::Result<()> {
    write(path, text, |draft| draft.persist_noclobber(path))
}

/// Refuses a file that others could have read too.
pub(crate) fn read(path: &Path) -> anyhow::Result<String> {
    let shown = path.display();
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {shown}"))?;
    let is_private = std::fs::metadata(path)?.permissions().mode() & 0o077 == 0;
    ensure!(is_private, "other users can read a file with secrets; run `chmod 600 {shown}`");
    Ok(text)
}

fn write(
    path: &Path,
    text: &str,
    put_in_place: impl FnOnce(NamedTempFile) -> Result<File, PersistError>,
) -> anyhow::Result<()> {
    let write = || -> io::Result<()> {
        let folder = std::path::absolute(path)?.with_file_name("");
        // A temporary file is made with mode 0600.
        let mut draft = NamedTempFile::new_in(&folder)?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().sync_data()?;
        put_in_place(draft)?;
        File::open(&folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
