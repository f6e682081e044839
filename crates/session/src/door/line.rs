//! Those of one kind that wait at the door, and when they are refused instead.
//!
//! Many clients give up for good at their first error, so a burst, a backlog that is being worked off, and a modest crowd are only
//! delayed. Once someone has had to be refused, the line is kept short until the excess is over.

use std::collections::VecDeque;
use std::task::Waker;
use std::time::Duration;

use tidemark_base::Moment;

/// There is an excess if this many are at the door, and the first in line has waited for this long...
const CROWD: usize = 128;
const CROWD_WAIT_MAX: Duration = Duration::from_millis(1200);
/// ...or has had to wait this long for all of a burst, in which the backlog has not shrunk by one part in so many.
const CROWD_WAIT_LASTING: Duration = Duration::from_millis(400);
const BURST: Duration = Duration::from_secs(1);
const PROGRESS_PARTS: usize = 16;
/// Nobody waits for longer. It is then refused if more than a few are waiting, and otherwise let in.
const WAIT_MAX: Duration = Duration::from_millis(1500);
const FEW: usize = 16;
const WAIT_WHILE_REFUSING: Duration = Duration::from_millis(80);
/// Refusing is over once nobody has been refused for this long.
const CALM: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Default)]
pub struct Ticket(pub u64);

pub struct Waiter {
    pub ticket: Ticket,
    since: Moment,
    pub waker: Option<Waker>,
}

#[derive(Default)]
pub struct Line {
    waiters: VecDeque<Waiter>,
    /// When the present burst began, and the backlog then.
    burst: Option<(Moment, usize)>,
    refusing_until: Moment,
}

impl Line {
    pub fn len(&self) -> usize {
        self.waiters.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    /// Tickets must come in order.
    pub fn join(&mut self, now: Moment, ticket: Ticket) {
        self.waiters.push_back(Waiter { ticket, since: now, waker: None });
    }

    pub fn set_waker(&mut self, ticket: Ticket, waker: &Waker) {
        let place = self.place_of(ticket);
        self.waiters[place].waker = Some(waker.clone());
    }

    pub fn remove(&mut self, ticket: Ticket) {
        self.waiters.remove(self.place_of(ticket));
    }

    pub fn take_first(&mut self) -> Option<Waiter> {
        self.waiters.pop_front()
    }

    /// So many of its kind are `inside`, and so many of all kinds are `waiting`.
    pub fn look_for_excess(&mut self, now: Moment, inside: usize, waiting: usize) {
        let (waited, backlog) = (self.longest_wait(now), inside + self.len());
        let is_crowded = waiting >= CROWD && waited >= CROWD_WAIT_LASTING;
        self.burst = is_crowded.then(|| self.burst.unwrap_or((now, backlog)));
        let ended = self.burst.take_if(|(since, _)| now >= *since + BURST);
        if ended.is_some_and(|(_, before)| backlog > before - before / PROGRESS_PARTS)
            || is_crowded && waited >= CROWD_WAIT_MAX
            || waiting > FEW && waited >= WAIT_MAX
        {
            self.refusing_until = now + CALM;
        }
    }

    /// The first in line if it may wait no longer, with whether it is let in.
    pub fn take_overdue(&mut self, now: Moment) -> Option<(Waiter, bool)> {
        let is_refusing = now < self.refusing_until;
        if self.longest_wait(now) < if is_refusing { WAIT_WHILE_REFUSING } else { WAIT_MAX } {
            return None;
        }
        if is_refusing {
            self.refusing_until = now + CALM;
        }
        Some((self.take_first()?, !is_refusing))
    }

    fn longest_wait(&self, now: Moment) -> Duration {
        self.waiters.front().map_or(Duration::ZERO, |first| now.since(first.since))
    }

    fn place_of(&self, ticket: Ticket) -> usize {
        self.waiters.binary_search_by_key(&ticket, |it| it.ticket).expect("it is in line until it has a verdict")
    }
}
