//! What a data folder knows of itself and of its backup, so that it saves neither in another's place nor into a bare mount point.
//!
//! A folder that is no longer the one that it was is a *copy*, until the site's backup has grown by entries that it got since. A copy
//! at the original's path on its machine has been *put back*. Any other may be a rehearsal's, and only the operator can tell.
//!
//! A disk that has gone back to a snapshot, or a folder that was filled from a copy, looks as it did. Only the backup shows that it is put back.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use minicbor::{Decode, Encode};
use tidemark_base::encoding;
use tidemark_core::LogIndex;

pub struct Origin {
    path: PathBuf,
    /// With whether the disk has it.
    note: Mutex<(Note, bool)>,
    /// Whether this process has seen the backup go on from its log, or has the operator's word. No disk goes back under a process.
    is_proven: AtomicBool,
}

#[derive(Clone, Default, PartialEq, Encode, Decode)]
struct Note {
    /// The folder's inode, and its birth in nanoseconds since 1970.
    #[n(0)]
    folder: (u64, u64),
    /// Where the log ended when it was copied.
    #[n(1)]
    copied_at: Option<LogIndex>,
    /// The machine, and the folder's path on it.
    #[n(3)]
    home: Option<(String, String)>,
    #[cbor(n(4), default)]
    has_left_home: bool,
    /// The URL at which the site is known to have saved.
    #[n(5)]
    saved_to: Option<String>,
}

impl Origin {
    /// Call it at every start. The log ends at `last`, and other nodes reach this one at `host`.
    pub fn note(data_dir: &Path, host: &str, last: LogIndex) -> std::io::Result<Self> {
        let (folder, path) = (data_dir.metadata()?, data_dir.join("origin"));
        let born = folder.created().ok().and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
        let folder = (folder.ino(), born.unwrap_or_default().as_nanos() as u64);
        let machine = format!("{host} {}", std::fs::read_to_string("/etc/machine-id").unwrap_or_default().trim());
        let home = (machine, data_dir.canonicalize()?.to_string_lossy().into_owned());
        let noted = std::fs::read(&path).ok().and_then(|it| encoding::decode::<Note>(&it).ok());
        let origin =
            Self { path, note: Mutex::new((noted.clone().unwrap_or_default(), true)), is_proven: false.into() };
        origin.change(|note| {
            // A clone of a whole disk has the same inode.
            let is_same = note.folder == folder && note.home.as_ref().is_none_or(|it| it.0 == home.0);
            if noted.is_some() && !is_same {
                note.copied_at.get_or_insert(last);
                note.has_left_home |= note.home.as_ref() != Some(&home);
            }
            (note.folder, note.home) = (folder, Some(home));
        });
        Ok(origin)
    }

    /// Where the log ended when the folder was copied, for as long as it is a copy.
    pub(crate) fn copied_at(&self) -> Option<LogIndex> {
        self.now().copied_at
    }

    /// Whether it could have been put back with nothing to show for it yet.
    pub(crate) fn is_unproven(&self) -> bool {
        !self.is_proven.load(Ordering::Relaxed) && self.copied_at().is_none()
    }

    /// The backup has other entries than the log, somewhere `after` that one.
    pub(crate) fn note_put_back(&self, after: LogIndex) {
        self.change(|note| {
            if !self.is_proven.load(Ordering::Relaxed) {
                note.copied_at.get_or_insert(after);
            }
        });
    }

    /// Whether it is a copy that has not been put back.
    pub(crate) fn has_left_home(&self) -> bool {
        self.now().has_left_home
    }

    pub fn has_saved_to(&self, url: &str) -> bool {
        self.now().saved_to.as_deref() == Some(url)
    }

    pub(crate) fn note_saving_to(&self, url: &str) {
        self.change(|note| note.saved_to = Some(url.to_owned()));
    }

    /// The site's backup has just grown to the entry `last`, which this folder's log has. If that came after the copying, it is of the site that saves.
    pub(crate) fn note_saved(&self, last: LogIndex) {
        self.is_proven.store(true, Ordering::Relaxed);
        self.change(|note| {
            if note.copied_at.take_if(|it| *it < last).is_some() {
                note.has_left_home = false;
            }
        });
    }

    /// The operator's word that this is the real site's folder, and that the store is the real one, whatever it has.
    pub fn vouch(&self) {
        self.is_proven.store(true, Ordering::Relaxed);
        self.change(|note| (note.copied_at, note.has_left_home, note.saved_to) = (None, false, None));
    }

    fn now(&self) -> Note {
        self.note.lock().expect("a panic ends the process").0.clone()
    }

    /// A full disk must not stop the node, and the next call tries again.
    fn change(&self, change: impl FnOnce(&mut Note)) {
        let (note, is_written) = &mut *self.note.lock().expect("a panic ends the process");
        let (before, draft) = (note.clone(), self.path.with_extension("new"));
        change(note);
        if *note != before || !*is_written {
            let written =
                std::fs::write(&draft, encoding::encode(note)).and_then(|()| std::fs::File::open(&draft)?.sync_all());
            *is_written = written.and_then(|()| std::fs::rename(&draft, &self.path)).is_ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_one_until_the_backup_has_its_later_entries_or_the_operator_vouches() {
        let root = tempfile::tempdir().unwrap();
        let start = |name: &str, host, last| Origin::note(&root.path().join(name), host, LogIndex(last)).unwrap();
        let copy = |from: &str, to: &str| {
            std::fs::create_dir(root.path().join(to)).unwrap();
            std::fs::copy(root.path().join(from).join("origin"), root.path().join(to).join("origin")).unwrap();
        };
        let rename = |from: &str, to: &str| std::fs::rename(root.path().join(from), root.path().join(to)).unwrap();
        let state = |it: &Origin| (it.copied_at().map(|it| it.0), it.has_left_home());
        std::fs::create_dir(root.path().join("real")).unwrap();
        start("real", "one", 0).note_saving_to("url");
        ["rehearsal", "old"].into_iter().for_each(|to| copy("real", to));

        assert_eq!(state(&start("rehearsal", "one", 10)), (Some(10), true));
        let again = start("rehearsal", "one", 20);
        again.note_saved(LogIndex(10));
        assert_eq!((state(&again), again.has_saved_to("url")), ((Some(10), true), true));
        again.vouch();
        assert_eq!(state(&start("rehearsal", "one", 30)), (None, false));

        rename("real", "renamed");
        assert_eq!(state(&start("renamed", "one", 10)), (None, false));
        assert_eq!(state(&start("renamed", "another", 10)), (Some(10), true));

        rename("old", "real");
        let put_back = start("real", "one", 5);
        assert_eq!(state(&put_back), (Some(5), false));
        put_back.note_saved(LogIndex(6));
        assert_eq!(state(&put_back), (None, false));
    }
}
