//! Copies a member's whole store over a connection of its own, on a thread of its own at each end.
//!
//! The source sends a checkpoint's chunks, one a frame, and then `None`. TCP paces it, so neither end holds more than
//! a chunk. The store checks that the copy is whole.

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tidemark_base::NodeId;
use tidemark_core::DiskError;
use tidemark_store::{Chunk, StagedSnapshot};
use tracing::{info, warn};

use super::{Injector, Wire, frame};
use crate::disk::Disk;

/// How long to wait for the other end's disk: the source flushes before its first chunk, and the receiver syncs.
const DISK_TIMEOUT: Duration = Duration::from_secs(30);
/// How long to wait between chunks before trying afresh, perhaps with another member.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Transfer<'a> {
    pub wire: Wire,
    pub peer: NodeId,
    pub disk: &'a Disk,
    pub injector: &'a Injector,
}

impl Transfer<'_> {
    pub fn send(mut self) -> anyhow::Result<()> {
        self.wire.socket.set_nonblocking(false)?;
        self.wire.socket.set_write_timeout(Some(DISK_TIMEOUT))?;
        ensure!(self.disk.latent_damage.get().is_none(), "this node's data is damaged");
        self.wait_out_cuts()?;
        let mut checkpoint = self.noting_damage(self.disk.folder().checkpoint())?;
        info!(bytes = checkpoint.bytes(), "sending a snapshot");
        let mut buffer = Vec::new();
        loop {
            let chunk = self.noting_damage(checkpoint.next_chunk())?;
            buffer.clear();
            frame::append(&chunk, &mut buffer)?;
            self.wait_out_cuts()?;
            self.wire.write_all(&buffer)?;
            self.wire.flush()?;
            if chunk.is_none() {
                return Ok(());
            }
        }
    }

    pub fn receive(mut self) -> anyhow::Result<StagedSnapshot> {
        self.wire.socket.set_nonblocking(false)?;
        let mut incoming = self.disk.folder().receive()?;
        let mut timeout = DISK_TIMEOUT;
        while let Some(chunk) = self.next_chunk(timeout)? {
            incoming.write(&chunk)?;
            timeout = CHUNK_TIMEOUT;
        }
        Ok(incoming.finish()?)
    }

    fn next_chunk(&mut self, timeout: Duration) -> anyhow::Result<Option<Chunk>> {
        self.wire.socket.set_read_timeout(Some(timeout))?;
        let chunk = frame::read(&mut self.wire).context("the source stopped sending")?;
        self.wait_out_cuts()?;
        Ok(chunk)
    }

    /// A cut in either direction stalls a TCP connection, until it heals or somebody gives up.
    fn wait_out_cuts(&self) -> anyhow::Result<()> {
        let began = Instant::now();
        loop {
            let links = self.injector.links();
            if !links.cuts_to(self.peer) && !links.cuts_from(self.peer) {
                return Ok(());
            }
            ensure!(began.elapsed() < CHUNK_TIMEOUT, "an injected cut lies between the two nodes");
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// The driver acts on damage to this node's own data.
    fn noting_damage<T>(&self, result: Result<T, DiskError>) -> Result<T, DiskError> {
        if let Err(error @ DiskError::Corrupt(_)) = &result {
            warn!(%error, "this node's data is damaged; it will start again empty once its site can spare it");
            let _ = self.disk.latent_damage.set(error.clone());
        }
        result
    }
}
