//! Names this build.
//!
//! Only the program itself depends on the commit. A build script would have every test of the package built again at each one.

use tidemark_server::Release;

/// `git archive` puts the commit here: see `.gitattributes`.
const ARCHIVED: &str = "$Format:%H$";
const CHECKED_OUT: &str = git_version::git_version!(
    args = ["--always", "--exclude=*", "--abbrev=10", "--dirty=-modified"],
    fallback = "unknown"
);

pub const RELEASE: Release = Release {
    version: env!("CARGO_PKG_VERSION"),
    commit: if ARCHIVED.as_bytes()[0] == b'$' { CHECKED_OUT } else { ARCHIVED.split_at(10).0 },
};
