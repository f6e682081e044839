//! Continuous backups: what each site saves to a store of objects, and how it is read back. See journal/continuous-backups.md.
//!
//! A site saves **segments**, which are its log cut down to its own commits, and now and then a **base** of its rows. Segments that
//! follow on from each other form a **chain**. If the log no longer reaches back to the chain's end, another chain begins, with a base.
//! Each segment's name says through which position the chain is then complete, and a restore goes by nothing else.
//!
//! [`layout`] has the names and the contents. A [`Saver`] writes them, an [`Inventory`] decides what a position needs, and
//! [`restore`] merges that into rows.

mod bucket;
mod inventory;
mod layout;
mod merge;
mod origin;
mod saver;
mod sealing;
mod sequel;

pub use bucket::Bucket;
pub use inventory::{Choice, Inventory};
pub use merge::{Merged, Rows, restore_and_read_on, restore_some};
pub use origin::Origin;
pub use saver::{BackupStatus, Saver, Source};

/// Lets a test show that it would notice a mistake. Release builds have none.
#[cfg(debug_assertions)]
fn is_planted(mistake: &str) -> bool {
    static PLANTED: std::sync::LazyLock<Option<String>> =
        std::sync::LazyLock::new(|| std::env::var("TIDEMARK_ARCHIVE_MISTAKE").ok());
    PLANTED.as_deref() == Some(mistake)
}
