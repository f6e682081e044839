//! The folders that `deploy` and `backup` fill. They come to hold keys, passwords and rows.

use std::fs::{self, DirBuilder, Permissions};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, ensure};

const OWNER_ONLY: u32 = 0o700;

pub fn is_missing_or_empty(path: &Path) -> bool {
    fs::read_dir(path).map_or(true, |mut entries| entries.next().is_none())
}

/// Makes the folder if it is missing. Either way, only its owner may enter it from now on.
pub fn make_private(path: &Path) -> anyhow::Result<()> {
    // `s3://bucket/nightly` and `host:/backups` are valid paths too, but nobody means a local folder by them.
    let shown = path.display().to_string();
    let is_remote =
        shown.split('/').next().is_some_and(|first| first.ends_with(':') || first.contains('@') && first.contains(':'));
    ensure!(!is_remote, "{shown} is not a local folder; write to one, and copy it from there (or write ./{shown})");
    let made = DirBuilder::new().recursive(true).mode(OWNER_ONLY).create(path);
    made.and_then(|()| fs::set_permissions(path, Permissions::from_mode(OWNER_ONLY)))
        .with_context(|| format!("cannot make {} a private folder", path.display()))
}
