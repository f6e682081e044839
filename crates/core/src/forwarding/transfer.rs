//! Moves a program or an outcome over a link that may lose, repeat and reorder its parts.
//!
//! The same link carries the pings by which sites judge each other. So little is on its way at first, and more only while the
//! acknowledgements come about as soon as the link allows.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::Moment;
use tidemark_wire::forwarding::Part;

const PART_BYTES: usize = 16 << 10;
const WINDOW_BYTES_MIN: usize = 4 * PART_BYTES;
const WINDOW_BYTES_MAX: usize = 4 << 20;
/// An acknowledgement that takes this much longer than a round trip shows a queue on the line.
const QUEUEING_MAX: Duration = Duration::from_millis(100);
/// Each repeat without an acknowledgement waits longer, up to this much more than the first.
const BACKOFF_MAX: Duration = Duration::from_millis(200);

pub(super) struct Outgoing {
    bytes: Bytes,
    round_trip: Duration,
    acknowledged: usize,
    sent: usize,
    was_sent_whole: bool,
    window: usize,
    /// The end of one part that is on its way, and when it was sent.
    timed: Option<(usize, Moment)>,
    backoff: Duration,
    repeat_at: Moment,
}

pub(super) struct Incoming {
    total: usize,
    /// Those of `bytes` that were there before the first part.
    prefix: usize,
    bytes: Vec<u8>,
    /// By offset, the parts that have overtaken an earlier one.
    early: BTreeMap<usize, Bytes>,
}

impl Outgoing {
    pub fn new(bytes: Bytes, round_trip: Duration) -> Self {
        Self {
            bytes,
            round_trip,
            acknowledged: 0,
            sent: 0,
            was_sent_whole: false,
            window: WINDOW_BYTES_MIN,
            timed: None,
            backoff: Duration::ZERO,
            repeat_at: Moment(0),
        }
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Until then the other end cannot act on it.
    pub fn was_sent_whole(&self) -> bool {
        self.was_sent_whole
    }

    pub fn is_acknowledged(&self) -> bool {
        self.acknowledged == self.bytes.len()
    }

    /// Whether it is time to say something again, even if all has been acknowledged.
    pub fn is_due(&self, now: Moment) -> bool {
        now >= self.repeat_at
    }

    pub fn acknowledge(&mut self, now: Moment, received: usize) {
        let received = received.min(self.bytes.len());
        if received <= self.acknowledged {
            return;
        }
        if let Some((_, sent_at)) = self.timed.take_if(|&mut (end, _)| end <= received) {
            let is_prompt = now.since(sent_at) < self.round_trip + QUEUEING_MAX;
            let window = if is_prompt { 2 * self.window } else { self.window / 2 };
            self.window = window.clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX);
        }
        (self.acknowledged, self.sent, self.backoff) = (received, self.sent.max(received), Duration::ZERO);
        self.repeat_at = now + self.patience();
    }

    /// The parts to send now.
    pub fn poll(&mut self, now: Moment) -> Vec<Part> {
        if self.is_due(now) {
            if self.sent > self.acknowledged {
                (self.sent, self.window, self.timed) = (self.acknowledged, WINDOW_BYTES_MIN, None);
                self.backoff = (self.backoff + QUEUEING_MAX).min(BACKOFF_MAX);
            }
            self.repeat_at = now + self.patience();
        }
        let (total, mut parts) = (self.bytes.len(), Vec::new());
        while self.sent < total.min(self.acknowledged + self.window) {
            let end = total.min(self.sent + PART_BYTES);
            parts.push(Part { offset: self.sent, total, bytes: self.bytes.slice(self.sent..end) });
            self.sent = end;
        }
        if !parts.is_empty() {
            self.timed.get_or_insert((self.sent, now));
        }
        self.was_sent_whole |= self.sent == total;
        parts
    }

    fn patience(&self) -> Duration {
        self.round_trip + 2 * QUEUEING_MAX + self.backoff
    }
}

impl Incoming {
    /// What comes is put behind `prefix`.
    pub fn new(total: usize, prefix: Vec<u8>) -> Self {
        Self { total, prefix: prefix.len(), bytes: prefix, early: BTreeMap::new() }
    }

    pub fn total(&self) -> usize {
        self.total
    }

    pub fn received(&self) -> usize {
        self.bytes.len() - self.prefix
    }

    /// Returns all of it, once the last part has come. It must be given no more then.
    pub fn add(&mut self, Part { offset, total, bytes }: Part) -> Option<Bytes> {
        let is_sound = total == self.total
            && offset % PART_BYTES == 0
            && bytes.len() == total.saturating_sub(offset).min(PART_BYTES);
        if is_sound && (self.received()..self.received() + WINDOW_BYTES_MAX).contains(&offset) {
            self.early.insert(offset, bytes);
        }
        while let Some(next) = self.early.remove(&self.received()) {
            self.bytes.reserve_exact(self.total - self.received());
            self.bytes.extend_from_slice(&next);
        }
        (self.received() == self.total).then(|| std::mem::take(&mut self.bytes).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(100);

    /// Returns how many round trips it took, and the most that was sent in one.
    fn carry(length: usize, delay: Duration, mut is_lost: impl FnMut() -> bool) -> (usize, usize) {
        let bytes = Bytes::from_iter((0..length).map(|at| (at % 251) as u8));
        let (mut from, mut to) = (Outgoing::new(bytes.clone(), ROUND_TRIP), Incoming::new(length, b"mark".to_vec()));
        let (mut now, mut most) = (Moment(0), 0);
        for trips in 1.. {
            let parts = from.poll(now);
            most = most.max(parts.iter().map(|part| part.bytes.len()).sum());
            for part in parts.into_iter().rev().filter(|_| !is_lost()) {
                if let Some(whole) = to.add(part.clone()).or_else(|| to.add(part)) {
                    assert!(from.was_sent_whole() && whole == [b"mark", &bytes[..]].concat());
                    return (trips, most);
                }
            }
            now = now + delay;
            from.acknowledge(now, to.received());
        }
        unreachable!()
    }

    #[test]
    fn the_window_grows_only_on_a_line_without_a_queue() {
        assert_eq!(carry(300, ROUND_TRIP, || false), (1, 300));
        assert_eq!(carry(20 << 20, ROUND_TRIP, || false), (11, WINDOW_BYTES_MAX));
        assert_eq!(carry(1 << 20, ROUND_TRIP + QUEUEING_MAX, || false).1, WINDOW_BYTES_MIN);
    }

    #[test]
    fn lost_parts_are_sent_again() {
        let mut count = 0;
        carry((2 << 20) + 7, ROUND_TRIP, || {
            count += 1;
            count % 7 == 0
        });
    }
}
