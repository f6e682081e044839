//! Tells a copy of a data folder from the folder itself, so that a copy whose log has parted from the backup saves nothing over it.
//!
//! A folder that was moved to another disk is a copy too. So a copy earns the rights of the original over a chain once that has
//! grown by entries of its own log. It loses them when somebody else begins another chain.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use minicbor::{Decode, Encode};
use tidemark_base::encoding;
use tidemark_core::LogIndex;

use crate::layout::Chain;

#[derive(Clone)]
pub struct Origin {
    path: PathBuf,
    /// For as long as the disk has none.
    at_start: Note,
}

#[derive(Clone, Encode, Decode)]
struct Note {
    /// The folder's inode, and its birth in nanoseconds since 1970.
    #[n(0)]
    folder: (u64, u64),
    /// Where the log ended when it was copied.
    #[n(1)]
    copied_at: Option<LogIndex>,
    /// The last that has grown by its entries since.
    #[n(2)]
    chain: Option<Chain>,
}

impl Origin {
    /// Call it at every start. The log ends at `last`.
    pub fn note(data_dir: &Path, last: LogIndex) -> std::io::Result<Self> {
        let (folder, path) = (data_dir.metadata()?, data_dir.join("origin"));
        let born = folder.created().ok().and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
        let folder = (folder.ino(), born.unwrap_or_default().as_nanos() as u64);
        let copied_at = match read(&path) {
            Some(at_start) if at_start.folder == folder => return Ok(Self { path, at_start }),
            Some(Note { copied_at: Some(first), chain: None, .. }) => Some(first),
            noted => noted.map(|_| last),
        };
        let at_start = Note { folder, copied_at, chain: None };
        write(&path, &at_start);
        Ok(Self { path, at_start })
    }

    /// `chain` has just grown by entries that this folder's log has.
    pub(crate) fn adopt(&self, chain: &Chain) {
        if self.at_start.copied_at.is_some() && self.now().chain.as_ref() != Some(chain) {
            write(&self.path, &Note { chain: Some(chain.clone()), ..self.at_start });
        }
    }

    /// Whether it may begin another chain in the place of one that ends at the entry `last`, which its log does not have.
    pub(crate) fn may_replace(&self, chain: &Chain, last: LogIndex, trimmed: LogIndex) -> bool {
        let note = self.now();
        note.chain.as_ref() == Some(chain) || note.copied_at.is_none_or(|copied_at| last <= copied_at.min(trimmed))
    }

    fn now(&self) -> Note {
        read(&self.path).filter(|it| it.folder == self.at_start.folder).unwrap_or_else(|| self.at_start.clone())
    }
}

fn read(path: &Path) -> Option<Note> {
    encoding::decode(&std::fs::read(path).ok()?).ok()
}

/// A full disk must not stop the node, and the next call tries again.
fn write(path: &Path, note: &Note) {
    let draft = path.with_extension("new");
    let written = std::fs::write(&draft, encoding::encode(note)).and_then(|()| std::fs::File::open(&draft)?.sync_all());
    let _ = written.and_then(|()| std::fs::rename(&draft, path));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_replaces_only_a_chain_that_it_has_added_to_or_that_ended_before_it_was_made() {
        let folders = [(); 4].map(|()| tempfile::tempdir().unwrap());
        let start = |at: usize, last| Origin::note(folders[at].path(), LogIndex(last)).unwrap();
        let copy = |from: &Origin, to: usize, last| {
            std::fs::copy(&from.path, folders[to].path().join("origin")).unwrap();
            start(to, last)
        };
        let [first, second] = ["first", "second"].map(|it| Chain(it.into()));
        let may = |it: &Origin, chain, last| it.may_replace(chain, LogIndex(last), LogIndex(1000));
        let real = start(0, 0);
        let moved = copy(&real, 1, 10);
        assert!(may(&real, &first, 20) && may(&moved, &first, 10) && !may(&moved, &first, 20));
        assert!(!may(&start(1, 2000), &first, 20) && !may(&copy(&moved, 2, 2000), &first, 20));
        moved.adopt(&first);
        assert!(may(&start(1, 2000), &first, 20) && !may(&moved, &second, 20));
        assert!(!may(&copy(&moved, 3, 15), &first, 20));
    }
}
