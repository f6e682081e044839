//! The chunks of a reseed or of a fill that the holder has yet to confirm.
//!
//! The holder takes chunks only in order. All of them are sent again (go-back-N) if it says that it has dropped one, has a new leader,
//! or confirms nothing for a while.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_base::{Moment, NodeId};
use tidemark_wire::stream::ReseedProgress;

use crate::Tuning;
use crate::leader::streams::pace::Pace;

/// Keeps a repeat of the whole window from holding up the node's thread.
const CHUNKS_AT_ONCE_MAX: usize = 4;

pub(in crate::leader) struct Window<Chunk> {
    /// Consecutive, each with its size.
    chunks: VecDeque<(ReseedProgress, Chunk, usize)>,
    bytes: usize,
    /// How many from the front are on their way.
    sent_count: usize,
    /// Unset until the wait for the present front has begun.
    awaited_since: Option<Moment>,
    /// To which node they have last been sent from the front, and when.
    rewound: Option<(NodeId, Moment)>,
    confirmed_count: u64,
    /// The last that the holder has confirmed, or the one that the attempt resumes.
    follows: Option<ReseedProgress>,
    pace: Pace,
}

impl<Chunk> Window<Chunk> {
    pub fn new(resumes: Option<ReseedProgress>) -> Self {
        Self {
            chunks: VecDeque::new(),
            bytes: 0,
            sent_count: 0,
            awaited_since: None,
            rewound: None,
            confirmed_count: 0,
            follows: resumes,
            pace: Pace::default(),
        }
    }

    /// The chunk that the holder must have for the first of these to be of use.
    pub fn follows(&self) -> Option<ReseedProgress> {
        self.follows
    }

    /// What the chunk with this number says that it resumes.
    pub fn resumed_by(&self, progress: ReseedProgress) -> Option<Box<ReseedProgress>> {
        self.follows.filter(|_| progress.chunk == 0).map(Box::new)
    }
}

impl<Chunk: Clone> Window<Chunk> {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn chunk_count(&self) -> usize {
        self.chunks.len()
    }

    /// The pieces of one large update may be far more than can be on their way at once. And a holder drops what would overflow
    /// its backlog, after which nothing gets through until the repeat.
    pub fn can_send(&self, now: Moment, tuning: &Tuning) -> bool {
        let sent_bytes: usize = self.chunks.range(..self.sent_count).map(|(.., bytes)| bytes).sum();
        let bytes_max = tuning.sizes.in_flight_bytes_max.min(tuning.sizes.backlog_bytes_max as usize / 2);
        self.sent_count < self.chunks.len() && sent_bytes < bytes_max && self.pace.room(now) > 0
    }

    pub fn push(&mut self, progress: ReseedProgress, chunk: Chunk, bytes: usize) {
        self.bytes += bytes;
        self.chunks.push_back((progress, chunk, bytes));
    }

    /// The holder has stored every chunk up to `progress`, which may belong to another reseed.
    pub fn confirm(&mut self, progress: ReseedProgress) {
        let Some(last) = self.chunks.iter().position(|(sent, ..)| *sent == progress) else { return };
        self.bytes -= self.chunks.drain(..=last).map(|(.., bytes)| bytes).sum::<usize>();
        (self.confirmed_count, self.follows) = (self.confirmed_count + last as u64 + 1, Some(progress));
        (self.sent_count, self.awaited_since) = (self.sent_count.saturating_sub(last + 1), None);
    }

    /// They are to go to `leader` from now on. `gap` is as in its [`Progress::chunk_gap`](tidemark_wire::message::Progress::chunk_gap).
    pub fn aim_at(&mut self, now: Moment, leader: NodeId, gap: Option<Moment>) {
        if self.rewound.is_none_or(|(to, at)| to != leader || gap >= Some(at)) {
            let after_gap = gap.map_or(now, |it| Moment(it.0.saturating_add(1)));
            (self.rewound, self.sent_count, self.awaited_since) = (Some((leader, now.max(after_gap))), 0, None);
            self.pace.note_loss();
        }
    }

    /// The chunks to send now. `round_trip` is that of the last ping, which may have passed those that were on their way.
    pub fn take_due(&mut self, now: Moment, round_trip: Duration, tuning: &Tuning) -> Vec<Chunk> {
        self.pace.note_arrived(now, self.confirmed_count);
        self.pace.note_round_trip(now, round_trip);
        let time_for_front = self.chunks.front().map(|(.., bytes)| self.pace.time_for(*bytes)).unwrap_or_default();
        let patience = 2 * tuning.timeouts.silence + round_trip + time_for_front;
        if self.awaited_since.take_if(|since| now.since(*since) >= patience).is_some() {
            self.sent_count = 0;
            self.pace.note_loss();
        }
        if !self.chunks.is_empty() {
            self.awaited_since.get_or_insert(now);
        }
        let mut due = Vec::new();
        while due.len() < CHUNKS_AT_ONCE_MAX && self.can_send(now, tuning) {
            let (_, chunk, bytes) = &self.chunks[self.sent_count];
            self.sent_count += 1;
            self.pace.note_sent(now, self.confirmed_count + self.sent_count as u64, *bytes);
            due.push(chunk.clone());
        }
        if self.sent_count < self.chunks.len() && self.pace.room(now) == 0 {
            self.pace.note_held(now);
        }
        due
    }
}
