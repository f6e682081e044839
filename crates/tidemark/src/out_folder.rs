//! The folders that `deploy` and `backup` fill. They come to hold keys, passwords and rows.

use std::fs::{self, DirBuilder, Permissions};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use anyhow::Context;

const OWNER_ONLY: u32 = 0o700;

pub fn is_missing_or_empty(path: &Path) -> bool {
    fs::read_dir(path).map_or(true, |mut entries| entries.next().is_none())
}

/// Makes the folder if it is missing. Either way, only its owner may enter it from now on.
pub fn make_private(path: &Path) -> anyhow::Result<()> {
    let made = DirBuilder::new().recursive(true).mode(OWNER_ONLY).create(path);
    made.and_then(|()| fs::set_permissions(path, Permissions::from_mode(OWNER_ONLY)))
        .with_context(|| format!("cannot make {} a private folder", path.display()))
}
