//! What this node knows of its way to one peer, whether or not a connection is up.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_base::Moment;
use tidemark_base::repair::{Backoff, Budget};

use super::Urgency;
use crate::poller::Token;

/// It stays short, since a port that has just returned should not wait. What bounds the dials is the budget for all links together.
const REDIALS: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(280));
/// A frame that has waited this long for a connection has been sent again since, if it still matters.
const WAIT_MAX: Duration = Duration::from_millis(1500);
const URGENT_WAIT_MAX: Duration = Duration::from_millis(250);

/// A call that brings nothing for this long after it was first sent on is not to be relied on. Until then silence is no sign: most
/// connections between sites are only kept ready.
const SILENCE_MAX: Duration = Duration::from_secs(3);

/// Delayed frames are released on a grid this fine, in microseconds, so that those for several peers share a wake-up.
const RELEASE_GRID: u64 = 200;

pub struct Link {
    /// Frames go out on this one: the newest, whichever end dialed it, unless that has stayed silent.
    pub sending: Option<Token>,
    /// The other. If both ends dialed at once, the peer may be sending on it.
    pub previous: Option<Token>,
    /// While `sending` is a call from the peer that has brought nothing yet.
    doubt: Option<Doubt>,
    is_dialing: bool,
    redial_at: Moment,
    backoff: Backoff,
    /// Frames that wait for an injected delay or for a connection, each with the moment from which its delay counts.
    held: VecDeque<(Moment, Vec<u8>, Urgency)>,
    held_bytes: usize,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub messages_dropped: u64,
}

struct Doubt {
    /// `None` until something is sent.
    until: Option<Moment>,
    has_previous_spoken: bool,
}

impl Default for Link {
    fn default() -> Self {
        Self {
            sending: None,
            previous: None,
            doubt: None,
            is_dialing: false,
            redial_at: Moment(0),
            backoff: REDIALS,
            held: VecDeque::new(),
            held_bytes: 0,
            bytes_sent: 0,
            bytes_received: 0,
            messages_dropped: 0,
        }
    }
}

impl Link {
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn hold(&mut self, sent: Moment, frame: Vec<u8>, urgency: Urgency) {
        // Old pings would only take the room that a new connection has.
        if self.sending.is_none() && urgency == Urgency::MayOvertake {
            self.held.retain(|(at, _, urgency)| *urgency == Urgency::InOrder || sent.since(*at) < URGENT_WAIT_MAX);
            self.held_bytes = self.held.iter().map(|(_, frame, _)| frame.len()).sum();
        }
        self.held_bytes += frame.len();
        self.held.push_back((sent, frame, urgency));
    }

    /// When the first held frame may go. The delay is not fixed when a frame is sent, so that ending a long one
    /// takes effect at once.
    pub fn release_at(&self, delay: Duration) -> Option<Moment> {
        let &(sent, ..) = self.held.front()?;
        Some(if delay.is_zero() { sent } else { Moment((sent + delay).0.next_multiple_of(RELEASE_GRID)) })
    }

    pub fn release(&mut self, now: Moment, delay: Duration) -> Option<(Vec<u8>, Urgency)> {
        self.release_at(delay).filter(|&due| due <= now)?;
        let (_, frame, urgency) = self.held.pop_front()?;
        self.held_bytes -= frame.len();
        Some((frame, urgency))
    }

    /// While there is no connection. A dial may take long, and the line that it finds may be thin.
    pub fn drop_stale(&mut self, now: Moment, delay: Duration) {
        while self.release(now, delay + WAIT_MAX).is_some() {
            self.messages_dropped += 1;
        }
    }

    /// The thin line for which frames were queueing is thin no more.
    pub fn stop_queueing(&mut self, now: Moment) {
        self.held.iter_mut().for_each(|(sent, ..)| *sent = now.min(*sent));
    }

    /// Returns how many frames there were.
    pub fn drop_held(&mut self) -> u64 {
        self.held_bytes = 0;
        self.held.drain(..).count() as u64
    }

    /// Whether it has a connection from which no word is awaited.
    pub fn is_settled(&self) -> bool {
        self.sending.is_some() && self.doubt.as_ref().is_none_or(|doubt| doubt.until.is_none())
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
        (self.is_dialing, self.doubt) = (false, None);
        self.backoff.reset();
        let superseded = self.sending.replace(token)?;
        self.previous.replace(superseded)
    }

    /// The newest connection is one that the peer dialed.
    pub fn expect_word(&mut self, now: Moment, may_be_unused: bool) {
        self.doubt = Some(Doubt { until: None, has_previous_spoken: false });
        if !may_be_unused || !self.held.is_empty() {
            self.note_sending(now);
        }
    }

    pub fn note_sending(&mut self, now: Moment) {
        if let Some(doubt) = &mut self.doubt {
            doubt.until.get_or_insert(now + SILENCE_MAX);
        }
    }

    pub fn heard(&mut self, token: Token, bytes: usize) {
        self.bytes_received += bytes as u64;
        if let Some(doubt) = self.doubt.as_mut().filter(|_| bytes > 0) {
            doubt.has_previous_spoken = true;
            self.doubt.take_if(|_| self.sending == Some(token));
        }
    }

    /// Goes back from a silent call to the connection that it displaced, if the peer still speaks on that. Otherwise
    /// returns true: the caller must dial the peer's own address. The call stays open, since it may only be slow.
    pub fn give_up_on_silence(&mut self, now: Moment) -> bool {
        let Some(doubt) = self.doubt.take_if(|doubt| doubt.until.is_some_and(|until| now >= until)) else {
            return false;
        };
        if doubt.has_previous_spoken && self.previous.is_some() {
            std::mem::swap(&mut self.sending, &mut self.previous);
            return false;
        }
        self.expect_word(now, false);
        true
    }

    /// After a dial has failed or the connection has broken. What was held is dropped: it would only arrive stale.
    pub fn rest(&mut self, now: Moment, budget: Option<&mut Budget>) {
        let redial_at = self.backoff.pause(now).max(budget.map_or(now, |budget| budget.reserve(now)));
        (self.sending, self.is_dialing, self.redial_at) = (None, false, redial_at);
        self.doubt = None;
        self.messages_dropped += self.drop_held();
    }
}
