//! Copies a whole store to another node, as a sequence of chunks.
//!
//! Each chunk's checksum goes on from the one before, and the last piece is a mark. So a chunk that is damaged, lost,
//! repeated or out of order is noticed. An error at the receiver spoils only the snapshot, never the node's own data.
//!
//! Those checksums would carry old damage faithfully. So each table file is also compared, at both ends, with the checksum
//! that it was first written with. The source checks the very bytes that it sends, and so learns of its own damage. The
//! receiver reads every file back from its disk before the snapshot can be installed, and so before it votes.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::adapter;
use tidemark_core::{DiskError, LogIndex, Store};

use crate::DiskStore;
use crate::budget::Budget;
use crate::error::At;
use crate::files::{self, FolderLock, Scratch};
use crate::injected::Fault;
use crate::state::{FileDigest, Manifest};
use crate::uncached::unreadable;

const CHUNK_BYTES: u64 = 1 << 20;

/// A piece of a checkpoint, of at most about 1 MiB. Opaque to whoever carries it.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Chunk {
    #[n(0)]
    piece: Piece,
    #[n(1)]
    checksum: u32,
}

#[derive(Clone, Debug, Encode, Decode)]
enum Piece {
    /// The data that follows is of a file with this name.
    #[n(0)]
    File(#[n(0)] String),
    #[n(1)]
    Data(#[cbor(n(0), with = "adapter")] Bytes),
    #[n(2)]
    End,
}

/// A frozen copy of a store. It shares the store's files, but keeps them from being deleted.
pub struct Checkpoint {
    unsent: Vec<String>,
    sending: Option<OutgoingFile>,
    bytes: u64,
    checksum: u32,
    has_ended: bool,
    manifest: Manifest,
    folder: Scratch,
}

struct OutgoingFile {
    name: String,
    file: File,
    /// Of what has been sent.
    digest: FileDigest,
}

pub struct IncomingSnapshot {
    receiving: Option<File>,
    checksum: u32,
    has_ended: bool,
    folder: Scratch,
    budget: Budget,
    lock: Arc<FolderLock>,
}

/// A snapshot that has come whole and is durable, but is not yet the node's store.
pub struct StagedSnapshot {
    store: DiskStore,
    folder: Scratch,
}

impl Checkpoint {
    pub(crate) fn new(folder: Scratch) -> Result<Self, DiskError> {
        let unsent = files::names_in(&folder.0)?;
        let sizes = unsent.iter().map(|name| Ok(fs::metadata(folder.0.join(name))?.len()));
        let bytes = sizes.sum::<std::io::Result<u64>>().at(&folder.0)?;
        let manifest = Manifest::read(&folder.0, &mut drop)?;
        Ok(Self { unsent, sending: None, bytes, checksum: 0, has_ended: false, manifest, folder })
    }

    /// The size of all its files.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The next piece to send, or `None` after the last. After any error, drop the checkpoint.
    pub fn next_chunk(&mut self) -> Result<Option<Chunk>, DiskError> {
        if self.has_ended {
            return Ok(None);
        }
        Fault::SnapshotHangs.hang();
        let mut piece = self.next_piece()?;
        if matches!(piece, Piece::End) && Fault::SnapshotStalls.is_in_force() {
            std::thread::sleep(Duration::from_millis(20));
            piece = Piece::Data(Bytes::new());
        }
        self.checksum = piece.checksum_after(self.checksum);
        self.has_ended = matches!(piece, Piece::End);
        Ok(Some(Chunk { piece, checksum: self.checksum }))
    }

    fn next_piece(&mut self) -> Result<Piece, DiskError> {
        if let Some(OutgoingFile { name, file, digest }) = &mut self.sending {
            let mut data = Vec::with_capacity(CHUNK_BYTES as usize);
            let read = file.take(CHUNK_BYTES).read_to_end(&mut data);
            if read.map_err(|error| unreadable(&self.folder.0.join(&name), error))? > 0 {
                digest.add(&data);
                return Ok(Piece::Data(data.into()));
            }
            self.manifest.check_digest(name, *digest)?;
        }
        let Some(name) = self.unsent.pop() else { return Ok(Piece::End) };
        let path = self.folder.0.join(&name);
        let file = File::open(&path).at(&path)?;
        self.sending = Some(OutgoingFile { name: name.clone(), file, digest: FileDigest::default() });
        Ok(Piece::File(name))
    }
}

impl IncomingSnapshot {
    pub(crate) fn new(folder: Scratch, budget: Budget, lock: Arc<FolderLock>) -> Result<Self, DiskError> {
        fs::create_dir(&folder.0).at(&folder.0)?;
        Ok(Self { receiving: None, checksum: 0, has_ended: false, folder, budget, lock })
    }

    /// Takes the chunks in the order in which they were made. After any error, start a new snapshot.
    pub fn write(&mut self, chunk: &Chunk) -> Result<(), DiskError> {
        if self.has_ended || chunk.piece.checksum_after(self.checksum) != chunk.checksum {
            return Err(unusable("has a chunk that is damaged or out of order"));
        }
        let folder = &self.folder.0;
        if !matches!(chunk.piece, Piece::Data(_)) {
            self.receiving.take().map_or(Ok(()), |file| file.sync_all()).at(folder)?;
        }
        match &chunk.piece {
            Piece::File(name) if !is_plain(name) => return Err(unusable(&format!("names a file {name:?}"))),
            Piece::File(name) => self.receiving = Some(File::create_new(folder.join(name)).at(folder)?),
            Piece::Data(data) => {
                self.receiving.as_mut().ok_or_else(|| unusable("has data of no file"))?.write_all(data).at(folder)?;
            }
            Piece::End => self.has_ended = true,
        }
        self.checksum = chunk.checksum;
        Ok(())
    }

    /// Checks that all has come and that the disk holds it unharmed, and opens it.
    pub fn finish(self) -> Result<StagedSnapshot, DiskError> {
        if !self.has_ended {
            return Err(unusable("ends too soon"));
        }
        files::sync(&self.folder.0)?;
        match self.open_checked() {
            Ok(store) => Ok(StagedSnapshot { store, folder: self.folder }),
            Err(DiskError::Corrupt(reason)) => Err(unusable(&format!("is damaged: {reason}"))),
            Err(error) => Err(error),
        }
    }

    fn open_checked(&self) -> Result<DiskStore, DiskError> {
        let manifest = Manifest::read(&self.folder.0, &mut drop)?;
        let store = DiskStore::open_read_only(&self.folder.0, &self.budget, self.lock.clone())?;
        store.tables()?.iter().try_for_each(|name| manifest.check_table(name, &mut drop))?;
        Ok(store)
    }
}

impl StagedSnapshot {
    pub fn applied(&self) -> LogIndex {
        self.store.applied()
    }

    pub fn store(&self) -> &dyn Store {
        &self.store
    }

    pub(crate) fn close(self) -> Scratch {
        self.folder
    }
}

impl Piece {
    fn checksum_after(&self, previous: u32) -> u32 {
        let (kind, bytes): (u8, &[u8]) = match self {
            Self::File(name) => (0, name.as_bytes()),
            Self::Data(data) => (1, data),
            Self::End => (2, &[]),
        };
        let mut hasher = crc32fast::Hasher::new_with_initial(previous);
        hasher.update(&[kind]);
        hasher.update(bytes);
        hasher.finalize()
    }
}

/// Whether a name that came from a peer stays inside the folder.
fn is_plain(name: &str) -> bool {
    name.starts_with(char::is_alphanumeric) && name.chars().all(|c| c.is_ascii_alphanumeric() || "-.".contains(c))
}

/// Not `Corrupt`, which would speak of this node's own data.
fn unusable(reason: &str) -> DiskError {
    DiskError::Failed(format!("the snapshot {reason}"))
}
