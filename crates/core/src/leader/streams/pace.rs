//! How much may be on its way to one holder, so that what the line cannot carry waits here and not in front of the pings.
//!
//! The window is what the line has lately been seen to deliver in a round trip and [`QUEUE`]. It therefore grows at each round
//! trip until a queue forms, and no further. A line that has shown no sign of being full gets more, so that neither a burst nor
//! a late report holds up a stream that keeps up.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_base::Moment;
use tidemark_base::repair::{ROUND_TRIP_MAX, Range};

/// The longest that a ping should wait behind the stream. A third of it goes on waiting for the holder's next report.
const QUEUE: Duration = Duration::from_millis(150);
/// More than this on top of the round trip is not the window's doing.
const MARGIN: Duration = Duration::from_millis(250);
/// All of a returning port's writers begin with this at once, on one line.
const WINDOW_BYTES_MIN: usize = 8 << 10;
const BURST_BYTES: usize = 96 << 10;
/// Of a line that has yet to show more.
const BYTES_PER_SECOND_MIN: usize = 64 << 10;
/// How long a measurement counts, and a line is taken to be full after it last held the stream back.
const MEMORY: Duration = Duration::from_millis(1500);

pub(in crate::leader) struct Pace {
    flights: VecDeque<Flight>,
    bytes_in_flight: usize,
    /// All that has arrived, and when that was last reported.
    delivered: (usize, Moment),
    /// In bytes a second.
    rates: Range<usize>,
    round_trips: Range<Duration>,
    last_round_trip: Duration,
    /// Without any queue.
    round_trip: Duration,
    /// A queue that others keep up looks like a longer line. So while it is busy, the stream believes that only once.
    may_lengthen: bool,
    held_until: Moment,
    /// Until when it is held by a backlog, and not only because reports have stopped.
    filled_until: Moment,
    full_since: Moment,
    full_until: Moment,
    /// When the holder ended a silence, until something that was sent since has arrived.
    returned_at: Option<Moment>,
    /// Whether all that was sent again has been lost again.
    is_probing: bool,
    delivered_at_loss: Option<usize>,
    /// A report of what has been sent twice measures nothing, since it may be of either.
    repeated_through: u64,
}

struct Flight {
    /// Rises with each.
    number: u64,
    bytes: usize,
    sent_at: Moment,
    delivered_before: (usize, Moment),
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            flights: VecDeque::new(),
            bytes_in_flight: 0,
            delivered: (0, Moment(0)),
            rates: Range::new(MEMORY),
            round_trips: Range::new(MEMORY),
            last_round_trip: Duration::ZERO,
            round_trip: Duration::ZERO,
            may_lengthen: true,
            held_until: Moment(0),
            filled_until: Moment(0),
            full_since: Moment(0),
            full_until: Moment(0),
            returned_at: None,
            is_probing: false,
            delivered_at_loss: None,
            repeated_through: 0,
        }
    }
}

impl Pace {
    /// How many more bytes may go now. What is sent is not split, so it may exceed this unless this is zero.
    pub fn room(&self, now: Moment) -> usize {
        // One record may be more than the window. If the next had to wait for its report, the line would stand idle meanwhile.
        let lone = self.flights.front().filter(|_| self.flights.len() == 1 && !self.is_probing);
        let gone = lone.map_or(0, |flight| self.carried_in(now, now.since(flight.sent_at)).min(flight.bytes));
        self.window(now).saturating_sub(self.bytes_in_flight - gone)
    }

    fn window(&self, now: Moment) -> usize {
        // Over a long line it would otherwise grow by a few percent at a time.
        let is_clear = self.last_round_trip < self.round_trip + QUEUE / 3;
        let proven =
            self.carried_in(now, self.round_trip + if is_clear { QUEUE.max(self.round_trip / 2) } else { QUEUE });
        // Growing takes round trips, so a long line begins with more. It is the same share of the same line.
        let least = WINDOW_BYTES_MIN * (self.round_trip.div_duration_f32(MARGIN) as usize).max(1);
        match () {
            () if self.is_probing => WINDOW_BYTES_MIN,
            () if self.returned_at.is_some() => proven.clamp(least, BURST_BYTES),
            () if self.is_full(now) => proven.max(least),
            () if now < self.held_until => proven.max(BURST_BYTES),
            () => self.carried_in(now, self.round_trip + MARGIN).max(proven).max(BURST_BYTES),
        }
    }

    fn carried_in(&self, now: Moment, time: Duration) -> usize {
        let is_known = !self.flights.is_empty() || now.since(self.delivered.1) < MEMORY || self.returned_at.is_some();
        if is_known { (self.rates.most() as f64 * time.as_secs_f64()) as usize } else { 0 }
    }

    /// How long the line may take to carry this much.
    pub fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / (self.rates.most() / 2).max(BYTES_PER_SECOND_MIN) as f64)
    }

    /// The most to send in one message. The holder hears nothing while that is arriving, and may then take the line for cut.
    pub fn message_bytes_max(&self, now: Moment) -> usize {
        (self.window(now) / 4).min(self.room(now)).max(WINDOW_BYTES_MIN / 2)
    }

    /// Whether the line is taken to carry all that it can.
    fn is_full(&self, now: Moment) -> bool {
        now < self.full_until
    }

    /// Whether this stream is itself what makes the line slow.
    pub fn fills_line(&self, now: Moment) -> bool {
        now < self.filled_until
    }

    /// For how long reports may stop before the holder is taken to have been away. On a long line TCP brings them in bursts.
    pub fn pause_max(&self, silence: Duration) -> Duration {
        silence.max(self.round_trip * 3 / 2)
    }

    /// There was something to send, and no room.
    pub fn note_held(&mut self, now: Moment) {
        self.held_until = now + MEMORY;
        if self.flights.front().is_some_and(|oldest| now.since(oldest.sent_at) < self.round_trip + QUEUE) {
            self.filled_until = self.held_until;
        }
        if self.is_full(now) {
            self.full_until = self.held_until;
        }
    }

    pub fn note_sent(&mut self, now: Moment, number: u64, bytes: usize) {
        if self.flights.is_empty() {
            if now.since(self.delivered.1) >= MEMORY && self.returned_at.is_none() {
                self.rates = Range::new(MEMORY);
            }
            self.delivered.1 = now;
        }
        self.flights.push_back(Flight { number, bytes, sent_at: now, delivered_before: self.delivered });
        self.bytes_in_flight += bytes;
    }

    /// The holder has all that was sent up to this number.
    pub fn note_arrived(&mut self, now: Moment, number: u64) {
        let mut newest = None;
        while let Some(flight) = self.flights.pop_front_if(|flight| flight.number <= number) {
            self.bytes_in_flight -= flight.bytes;
            (self.delivered, self.is_probing) = ((self.delivered.0 + flight.bytes, now), false);
            newest = Some(flight);
        }
        let is_measure = |flight: &Flight| {
            flight.number > self.repeated_through && self.returned_at.is_none_or(|at| flight.sent_at >= at)
        };
        let Some(flight) = newest.filter(is_measure) else { return };
        if self.returned_at.take().is_some() {
            self.rates = Range::new(MEMORY);
        }
        let (before, since) = flight.delivered_before;
        let seconds = now.since(since).max(Duration::from_millis(1)).as_secs_f64();
        self.rates.note(now, ((self.delivered.0 - before) as f64 / seconds) as usize);
        if now < self.held_until && now.since(flight.sent_at) > self.round_trip + MARGIN {
            if !self.is_full(now) {
                self.full_since = now;
            } else if now.since(self.full_since) > MARGIN {
                self.filled_until = self.held_until;
            }
            self.full_until = now + MEMORY;
        }
    }

    /// As the pings show it, with any queue.
    pub fn note_round_trip(&mut self, now: Moment, round_trip: Duration) {
        let round_trip = round_trip.min(ROUND_TRIP_MAX);
        // A queue grows by degrees, unless a burst has made it.
        if round_trip > std::mem::replace(&mut self.last_round_trip, round_trip) + QUEUE * 2 / 3
            && !self.fills_line(now)
        {
            (self.round_trips, self.round_trip) = (Range::new(MEMORY), round_trip);
        }
        self.round_trips.note(now, round_trip);
        let least = self.round_trips.least();
        let is_light = now >= self.held_until && self.bytes_in_flight <= 2 * WINDOW_BYTES_MIN;
        if is_light || self.returned_at.is_some() || self.round_trip.is_zero() || least + MARGIN < self.round_trip {
            (self.round_trip, self.may_lengthen) = (least, true);
        } else if self.may_lengthen && least > self.round_trip + MARGIN {
            (self.round_trip, self.may_lengthen) = (least, false);
        }
        self.round_trip = self.round_trip.min(least);
    }

    /// The holder has ended a silence. It may be on another line now, and every writer has a backlog for it.
    pub fn note_return(&mut self, now: Moment) {
        (self.returned_at, self.full_until, self.round_trips) = (Some(now), now + MEMORY, Range::new(MEMORY));
    }

    /// Nothing that is on its way will arrive.
    pub fn note_loss(&mut self) {
        if let Some(last) = self.flights.back() {
            self.repeated_through = self.repeated_through.max(last.number);
            self.is_probing = self.delivered_at_loss.replace(self.delivered.0) == Some(self.delivered.0);
        }
        self.flights.clear();
        self.bytes_in_flight = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A line with a queue, whose far end reports every 50 ms. All times are in milliseconds.
    #[derive(Default)]
    struct Line {
        pace: Pace,
        now: u64,
        free_at: f64,
        backlog: usize,
        /// When each report of an arrival can be back.
        reports: VecDeque<(f64, u64)>,
    }

    impl Line {
        /// With rates in bytes a millisecond. Returns the longest queue of the last half of the time.
        fn run(&mut self, length: u64, round_trip: u64, line_rate: usize, written: usize) -> f64 {
            let (mut queue_max, end) = (0f64, self.now + length);
            while self.now < end {
                (self.now, self.backlog) = (self.now + 1, self.backlog + written);
                let (now, queue) = (Moment(self.now * 1000), (self.free_at - self.now as f64).max(0.0));
                if self.now.is_multiple_of(50) {
                    let arrived = std::iter::from_fn(|| self.reports.pop_front_if(|it| it.0 <= self.now as f64)).last();
                    self.pace.note_arrived(now, arrived.map_or(0, |(_, number)| number));
                    self.pace.note_round_trip(now, Duration::from_millis(round_trip + queue as u64));
                }
                let bytes = self.backlog.min(self.pace.room(now));
                let bytes = if bytes > 0 { self.backlog.min(self.pace.message_bytes_max(now)) } else { 0 };
                if bytes > 0 {
                    self.pace.note_sent(now, self.now, bytes);
                    self.free_at = self.now as f64 + queue + bytes as f64 / line_rate as f64;
                    self.reports.push_back((self.free_at + round_trip as f64, self.now));
                }
                self.backlog -= bytes;
                if self.backlog > 0 && self.pace.room(now) == 0 {
                    self.pace.note_held(now);
                }
                queue_max = if self.now < end - length / 2 { 0.0 } else { queue_max.max(queue) };
            }
            queue_max
        }
    }

    #[test]
    fn a_backlog_fills_any_line_with_a_short_queue() {
        for (round_trip, line_rate) in [20, 80, 300].into_iter().flat_map(|it| [(it, 125), (it, 500), (it, 6000)]) {
            let mut line = Line::default();
            line.run(1000, round_trip, line_rate, 0);
            line.backlog = line_rate * 30_000;
            let queue = line.run(20_000, round_trip, line_rate, 0);
            assert!(queue < 250.0, "{queue} ms of queue at {round_trip} ms and {line_rate} kB/s");
            // The window takes about ten round trips to grow.
            let idle = (line.backlog / line_rate).saturating_sub(10_000);
            assert!(idle < 1000 + 10 * round_trip as usize, "idle for {idle} ms at {round_trip} ms, {line_rate} kB/s");
        }
    }

    #[test]
    fn a_stream_that_keeps_up_is_not_held_and_recovers_when_its_line_gets_longer() {
        for longer in [150, 250, 300, 400, 1000] {
            let mut line = Line::default();
            line.run(5000, 80, 100_000, 2000);
            let held_until = line.pace.held_until;
            line.run(5000, 80, 100_000, 2000);
            assert_eq!((line.backlog, line.pace.held_until), (0, held_until));
            line.run(30_000, 80 + longer, 100_000, 2000);
            assert_eq!(line.backlog, 0, "{longer} ms longer");
        }
    }

    #[test]
    fn a_repeat_that_is_lost_too_is_followed_by_a_small_one() {
        let mut pace = Pace::default();
        let rooms = [1, 2].map(|number| {
            pace.note_sent(Moment(0), number, BURST_BYTES);
            pace.note_loss();
            pace.room(Moment(0))
        });
        assert_eq!(rooms, [BURST_BYTES, WINDOW_BYTES_MIN]);
    }
}
