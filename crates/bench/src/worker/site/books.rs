//! The bookkeeping of one site in one run: which transaction counts toward which figure.

use std::ops::Range;
use std::time::{Duration, Instant};

use tidemark_harness::Failure;

use crate::freight::plans::{Booking, MachineTime, Replan};
use crate::freight::transactions::{Kind, Route};
use crate::tally::{BEAT, Second, SiteTally, Tally};

pub struct Books {
    window: Range<Instant>,
    pub tally: SiteTally,
    completed: u64,
    refused: u64,
    booking_latencies: Vec<Duration>,
}

/// What the server says about a write that it has answered, and what the terminal knows of it.
pub struct Receipt {
    pub position: String,
    pub is_local: bool,
    /// When the attempt that succeeded was sent, and when it was answered.
    pub exchange: Range<MachineTime>,
    /// Whether it is a booking that got as far as reading all four of its plans.
    pub read_all_plans: bool,
    pub has_sold: bool,
}

impl Books {
    pub fn new(window: Range<Instant>) -> Self {
        Self { window, tally: SiteTally::default(), completed: 0, refused: 0, booking_latencies: Vec::new() }
    }

    pub fn scheduled(&mut self, kind: Kind, route: Route, scheduled: Instant) {
        let is_measured = self.window.contains(&scheduled);
        self.tallies(kind, route).for_each(|tally| tally.scheduled += u64::from(is_measured));
    }

    /// Those that a transaction counts toward.
    fn tallies(&mut self, kind: Kind, route: Route) -> impl Iterator<Item = &mut Tally> {
        let by_voyage = (kind == Kind::Book).then(|| &mut self.tally.voyages[usize::from(route.voyage > 1)]);
        by_voyage.into_iter().chain([self.tally.kinds.entry(kind).or_default()])
    }

    /// From now until it has ended, nobody knows whether it took effect.
    pub fn started(&mut self, kind: Kind, scheduled: Instant) {
        self.tally.ledger.add_unknown(kind, 1);
        if self.window.contains(&scheduled) {
            self.tally.start_lags.record(scheduled.elapsed());
        }
    }

    pub fn ended(
        &mut self,
        kind: Kind,
        route: Route,
        scheduled: Instant,
        retries: u64,
        result: &Result<String, Failure>,
    ) {
        let (now, measured) = (Instant::now(), self.window.contains(&scheduled));
        if measured {
            for tally in self.tallies(kind, route) {
                tally.retried += retries.min(1);
                tally.retries += retries;
                match result {
                    Ok(_) => tally.latencies.record(now - scheduled),
                    Err(failure) => *tally.refusals.entry(failure.code().to_owned()).or_default() += 1,
                }
            }
            if kind == Kind::Book && result.is_err() {
                *self.tally.refused_by_voyage.entry(route.voyage).or_default() += 1;
            }
            if result.as_ref().is_err_and(|failure| failure.code() == "53T01") {
                self.tally.shed_latencies.record(now - scheduled);
            }
        }
        if !result.as_ref().is_err_and(Failure::outcome_unknown) {
            self.tally.ledger.add_unknown(kind, -1);
        }
        let answer = match result {
            Ok(answer) => answer,
            Err(failure) => {
                self.refused += 1;
                self.tally.examples.entry(failure.code().to_owned()).or_insert_with(|| failure.to_string());
                return;
            }
        };

        self.completed += 1;
        self.tally.ledger.booked += i64::from(answer == "booked");
        self.tally.ledger.cancelled += i64::from(answer == "cancelled");
        if kind == Kind::Book {
            self.booking_latencies.push(now - scheduled);
        }
        if self.window.contains(&now) {
            self.tallies(kind, route).for_each(|tally| tally.completed += 1);
            if kind != Kind::Quote {
                self.tally.write_beats.insert((now - self.window.start).div_duration_f64(BEAT) as u32);
            }
        }
    }

    pub fn copy_age(&mut self, scheduled: Instant, age: Duration) {
        if self.window.contains(&scheduled) {
            self.tally.copy_ages.record(age);
        }
    }

    /// Replans count outside the window too, since bookings inside it may have missed them.
    pub fn receipt(&mut self, kind: Kind, route: Route, scheduled: Instant, receipt: Receipt) {
        let Receipt { position, is_local, exchange, read_all_plans, has_sold } = receipt;
        if kind.replans() {
            let replan = Replan { voyage: route.voyage, answered: exchange.end, position: position.clone() };
            self.tally.plans.replans.push(replan);
        }
        if self.window.contains(&scheduled) {
            let tally = self.tally.kinds.entry(kind).or_default();
            tally.receipts += 1;
            tally.local_receipts += u64::from(is_local);
            if read_all_plans {
                self.tally.plans.bookings.push(Booking { route, sent: exchange.start, position, has_sold });
            }
        }
    }

    /// Adds what has ended since the last call.
    pub fn report(&mut self, second: &mut Second) {
        second.completed += std::mem::take(&mut self.completed);
        second.refused += std::mem::take(&mut self.refused);
        self.booking_latencies.drain(..).for_each(|latency| second.bookings.record(latency));
    }
}
