//! The reads that wait for a copy to catch up. Whoever publishes a view wakes only those that it may serve.
//!
//! A node has hundreds of views a second, and a wait lasts for a dozen of them. See journal/waiting-reads.md.

use parking_lot::Mutex;
use tidemark_core::{Awaited, View};
use tokio::sync::oneshot;

/// Each connection has at most one that is still wanted.
#[derive(Default)]
pub struct WaitingReads(Mutex<Vec<(Awaited, oneshot::Sender<()>)>>);

impl WaitingReads {
    /// `view` has been published.
    pub fn wake(&self, view: &View) {
        let is_over = |(awaited, reader): &mut (_, oneshot::Sender<()>)| view.may_end(*awaited) || reader.is_closed();
        let over = Vec::from_iter(self.0.lock().extract_if(.., is_over));
        // Dropping a sender wakes its reader, which is better done without the lock.
        drop(over);
    }

    /// The caller must then look at the newest view, which may have come just before.
    pub(crate) fn add(&self, awaited: Awaited) -> oneshot::Receiver<()> {
        let ((sender, woken), mut reads) = (oneshot::channel(), self.0.lock());
        // While no views come, nothing else removes those that have given up.
        if reads.len() == reads.capacity() {
            reads.retain(|(_, reader)| !reader.is_closed());
            let count = reads.len();
            reads.reserve(count);
        }
        reads.push((awaited, sender));
        woken
    }
}
