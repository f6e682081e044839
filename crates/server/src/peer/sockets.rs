//! Which sockets end the core thread's sleep.
//!
//! A busy leader wakes for each log entry anyway, and would wake twice as often again for other sites' packets and pings.
//! So while the node has patience for them, those sockets are served in *rounds*, at the end of a turn that came for another reason.

use std::io;
use std::time::Duration;

use tidemark_base::Moment;

use super::frame::Source;
use crate::poller::{Poller, Token};

const OTHER_SITES: Token = Token(u64::MAX - 1);
const WORKS: &str = "a poller that has worked once goes on working";

pub struct Sockets {
    all: Poller,
    other_sites: Poller,
    /// The longest time between two rounds, or zero if there are none and every socket is served at once.
    patience: Duration,
    round_at: Moment,
}

impl Sockets {
    pub fn new(all: Poller) -> io::Result<Self> {
        Ok(Self { other_sites: all.nest(OTHER_SITES)?, all, patience: Duration::ZERO, round_at: Moment(0) })
    }

    pub fn poller(&self, source: Source) -> &Poller {
        if matches!(source, Source::OwnSite) { &self.all } else { &self.other_sites }
    }

    pub fn has_rounds(&self) -> bool {
        !self.patience.is_zero()
    }

    pub fn set_patience(&mut self, patience: Duration) {
        if std::mem::replace(&mut self.patience, patience).is_zero() != patience.is_zero() {
            self.all.heed(&self.other_sites, OTHER_SITES, patience.is_zero()).expect(WORKS);
        }
    }

    /// When the next round must be.
    pub fn wake_at(&self) -> Moment {
        if self.has_rounds() { self.round_at + self.patience } else { Moment::MAX }
    }

    /// Begins a round if one is due, and appends the sockets that are ready. It comes sooner if the thread has time to spare.
    pub fn begin_round(&mut self, now: Moment, has_time: bool, ready: &mut Vec<Token>) -> bool {
        let is_due = self.has_rounds() && now >= self.round_at + self.patience / if has_time { 4 } else { 1 };
        if is_due {
            self.round_at = now;
            self.other_sites.wait(Duration::ZERO, ready).expect(WORKS);
        }
        is_due
    }

    /// More is waiting than a round moves.
    pub fn hurry(&mut self) {
        self.round_at = Moment(0);
    }

    pub fn wait(&self, timeout: Duration, ready: &mut Vec<Token>) {
        self.all.wait(timeout, ready).expect(WORKS);
        self.complete(ready);
    }

    /// Adds other sites' sockets to those that the outer poller has reported.
    pub fn complete(&self, ready: &mut Vec<Token>) {
        if let Some(place) = ready.iter().position(|&token| token == OTHER_SITES) {
            ready.swap_remove(place);
            self.other_sites.wait(Duration::ZERO, ready).expect(WORKS);
        }
    }
}
