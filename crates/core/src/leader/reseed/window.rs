//! The chunks of a reseed that the holder has yet to confirm.
//!
//! The holder takes chunks only in order. If it confirms nothing for a while, all of them are sent again (go-back-N).

use std::collections::VecDeque;

use tidemark_base::Moment;
use tidemark_wire::stream::{ReseedChunk, ReseedProgress};

use crate::Tuning;

/// Keeps a repeat of the whole window from holding up the node's thread.
const CHUNKS_AT_ONCE_MAX: usize = 4;

#[derive(Default)]
pub(super) struct Window {
    /// Consecutive, each with its size.
    chunks: VecDeque<(ReseedChunk, usize)>,
    bytes: usize,
    /// How many from the front are on their way.
    sent_count: usize,
    /// When to take those for lost. Unset until the wait for the present front has begun.
    resend_at: Option<Moment>,
}

impl Window {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The pieces of one large update may be far more than can be on their way at once.
    pub fn can_send(&self, tuning: &Tuning) -> bool {
        let sent_bytes: usize = self.chunks.range(..self.sent_count).map(|(_, bytes)| bytes).sum();
        self.sent_count < self.chunks.len() && sent_bytes < tuning.in_flight_bytes_max
    }

    pub fn push(&mut self, chunk: ReseedChunk, bytes: usize) {
        self.bytes += bytes;
        self.chunks.push_back((chunk, bytes));
    }

    /// The holder has stored every chunk up to `progress`, which may belong to another reseed.
    pub fn confirm(&mut self, progress: ReseedProgress) {
        let Some(last) = self.chunks.iter().position(|(chunk, _)| chunk.progress == progress) else { return };
        self.bytes -= self.chunks.drain(..=last).map(|(_, bytes)| bytes).sum::<usize>();
        (self.sent_count, self.resend_at) = (self.sent_count.saturating_sub(last + 1), None);
    }

    /// The chunks to send now.
    pub fn take_due(&mut self, now: Moment, tuning: &Tuning) -> Vec<ReseedChunk> {
        if self.resend_at.take_if(|at| now >= *at).is_some() {
            self.sent_count = 0;
        }
        if !self.chunks.is_empty() {
            self.resend_at.get_or_insert(now + 2 * tuning.silence);
        }
        let mut due = Vec::new();
        while due.len() < CHUNKS_AT_ONCE_MAX && self.can_send(tuning) {
            due.push(self.chunks[self.sent_count].0.clone());
            self.sent_count += 1;
        }
        due
    }
}
