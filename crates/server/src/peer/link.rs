//! What this node knows of its way to one peer, whether or not a connection is up.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_base::Moment;

use crate::poller::Token;

const BACKOFF_MIN: Duration = Duration::from_millis(20);
const BACKOFF_MAX: Duration = Duration::from_millis(250);

/// Delayed frames are released on a grid this fine, in microseconds, so that those for several peers share a wake-up.
const RELEASE_GRID: u64 = 200;

#[derive(Default)]
pub struct Link {
    /// The newest connection, whichever end dialed it. Frames go out on this one.
    pub sending: Option<Token>,
    /// The one before. If both ends dialed at once, the peer may be sending on it.
    pub previous: Option<Token>,
    is_dialing: bool,
    redial_at: Moment,
    backoff: Duration,
    /// Frames that wait for an injected delay or for a connection, each with the moment from which its delay counts.
    held: VecDeque<(Moment, Vec<u8>)>,
    held_bytes: usize,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub messages_dropped: u64,
}

impl Link {
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn hold(&mut self, sent: Moment, frame: Vec<u8>) {
        self.held_bytes += frame.len();
        self.held.push_back((sent, frame));
    }

    /// When the first held frame may go. The delay is not fixed when a frame is sent, so that ending a long one
    /// takes effect at once.
    pub fn release_at(&self, delay: Duration) -> Option<Moment> {
        let &(sent, _) = self.held.front()?;
        Some(if delay.is_zero() { sent } else { Moment((sent + delay).0.next_multiple_of(RELEASE_GRID)) })
    }

    pub fn release(&mut self, now: Moment, delay: Duration) -> Option<Vec<u8>> {
        self.release_at(delay).filter(|&due| due <= now)?;
        let (_, frame) = self.held.pop_front()?;
        self.held_bytes -= frame.len();
        Some(frame)
    }

    /// Returns how many frames there were.
    pub fn drop_held(&mut self) -> u64 {
        self.held_bytes = 0;
        self.held.drain(..).count() as u64
    }

    /// Whether there is no connection and it is too soon to try for one.
    pub fn is_resting(&self, now: Moment) -> bool {
        self.sending.is_none() && !self.is_dialing && now < self.redial_at
    }

    /// Whether the caller must dial now.
    pub fn start_dialing(&mut self, now: Moment) -> bool {
        let start = self.sending.is_none() && !self.is_dialing && now >= self.redial_at;
        self.is_dialing |= start;
        start
    }

    /// Returns a connection that is now too old to keep.
    pub fn connected(&mut self, token: Token) -> Option<Token> {
        (self.is_dialing, self.backoff) = (false, Duration::ZERO);
        let superseded = self.sending.replace(token)?;
        self.previous.replace(superseded)
    }

    /// After a dial has failed or the connection has broken. What was held is dropped: it would only arrive stale.
    pub fn rest(&mut self, now: Moment) {
        self.backoff = (self.backoff * 2).clamp(BACKOFF_MIN, BACKOFF_MAX);
        (self.sending, self.is_dialing, self.redial_at) = (None, false, now + self.backoff);
        self.messages_dropped += self.drop_held();
    }
}
