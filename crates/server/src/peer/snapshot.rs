//! Copies a member's whole store over a connection of its own, on a thread of its own at each end.
//!
//! The source sends a checkpoint's chunks, one a frame, and then `None`. TCP paces it, so neither end holds more than
//! a chunk. The store checks that the copy is whole, and the core decides when a source has been silent for too long.

use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tidemark_base::NodeId;
use tidemark_core::{DiskError, SnapshotEvent, SnapshotPoint};
use tidemark_store::{Chunk, StagedSnapshot};
use tracing::info;

use super::{Injector, Wire, frame};
use crate::disk::Disk;

/// How long a source keeps its checkpoint for a receiver that takes nothing.
const RECEIVER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a connection outlives an injected cut, as a real one would until its keepalives ran out.
const CUT_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Transfer<'a> {
    pub wire: Wire,
    pub peer: NodeId,
    pub disk: &'a Disk,
    pub injector: &'a Injector,
}

impl Transfer<'_> {
    pub fn send(mut self) -> anyhow::Result<()> {
        self.wire.socket.set_nonblocking(false)?;
        self.wire.socket.set_write_timeout(Some(RECEIVER_TIMEOUT))?;
        self.wait_out_cuts()?;
        let store = Arc::downgrade(&self.disk.folder().store());
        let noting_damage = |error: &DiskError| {
            if let DiskError::Corrupt(reason) = error {
                self.disk.report_damage_in(&store, reason);
            }
        };
        let mut checkpoint = self.disk.folder().checkpoint().inspect_err(noting_damage)?;
        info!(bytes = checkpoint.bytes(), "sending a snapshot");
        let mut buffer = Vec::new();
        loop {
            let chunk = checkpoint.next_chunk().inspect_err(noting_damage)?;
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

    pub fn receive(mut self, report: impl Fn(SnapshotEvent)) -> anyhow::Result<(SnapshotPoint, StagedSnapshot)> {
        self.wire.socket.set_nonblocking(false)?;
        let mut incoming = self.disk.folder().receive()?;
        while let Some(chunk) = self.next_chunk()? {
            incoming.write(&chunk)?;
            report(SnapshotEvent::Progress);
        }
        report(SnapshotEvent::Received);
        let staged = incoming.finish()?;
        Ok((SnapshotPoint::of(staged.store())?, staged))
    }

    fn next_chunk(&mut self) -> anyhow::Result<Option<Chunk>> {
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
            ensure!(began.elapsed() < CUT_TIMEOUT, "an injected cut lies between the two nodes");
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}
