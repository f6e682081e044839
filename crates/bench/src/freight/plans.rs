//! Finds the bookings that used a stale berth plan: one whose replacement was acknowledged before the booking was sent.
//!
//! Such a booking is serializable, since it comes before the replan in the serial order, but it costs money. Positions
//! give that order, so a booking is stale exactly if a replan of one of its four plans was answered before the booking
//! was sent, and has the higher position. The workers note both, and the coordinator compares them after the run. Their
//! times are comparable because they all read one machine's monotonic clock. Times from other machines are put on that
//! clock as far in the store's favour as the offset allows, so a booking that is called stale is so.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use super::Freight;
use super::transactions::Route;

/// A reading of the clock that all processes on this machine share, in nanoseconds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MachineTime(u64);

/// Bounds on how far another machine's clock is ahead of this one's, in nanoseconds.
#[derive(Clone, Copy)]
pub struct ClockOffset {
    least: i64,
    most: i64,
}

/// What one site's terminals did with berth plans.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PlanLog {
    pub bookings: Vec<Booking>,
    pub replans: Vec<Replan>,
}

/// A booking that read the plans of its own port and of all three calls.
#[derive(Clone, Serialize, Deserialize)]
pub struct Booking {
    pub route: Route,
    pub sent: MachineTime,
    /// As `tidemark.position` shows it. Positions sort as text.
    pub position: String,
    pub has_sold: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Replan {
    pub voyage: i64,
    pub answered: MachineTime,
    pub position: String,
}

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct StalePlans {
    pub bookings_judged: u64,
    pub bookings_stale: u64,
    /// Those of them that sold a slot. A block that is turned down has only read, so a port that is cut off answers it from its copies.
    pub sales_stale: u64,
    /// The longest that a plan's replacement had been acknowledged for when a booking that used the plan was sent.
    pub staleness_ms_max: f64,
}

impl MachineTime {
    pub fn now() -> Self {
        let since_boot = Duration::try_from(clock_gettime(ClockId::Monotonic)).expect("the clock is not negative");
        Self(since_boot.as_nanos() as u64)
    }

    pub fn after(self, wait: Duration) -> Self {
        Self(self.0 + wait.as_nanos() as u64)
    }

    fn since(self, other: Self) -> i64 {
        self.0.wrapping_sub(other.0).cast_signed()
    }
}

impl ClockOffset {
    pub const NONE: Self = Self { least: 0, most: 0 };
    pub const UNKNOWN: Self = Self { least: i64::MIN, most: i64::MAX };

    /// The other clock showed `told` at some moment of `exchange`.
    pub fn narrow(&mut self, exchange: Range<MachineTime>, told: MachineTime) {
        self.least = self.least.max(told.since(exchange.end));
        self.most = self.most.min(told.since(exchange.start));
    }

    /// Bounds for the time between two comparisons, in which the clocks may have drifted.
    pub fn spanning(self, later: Self) -> Self {
        Self { least: self.least.min(later.least), most: self.most.max(later.most) }
    }

    pub fn doubt(self) -> Duration {
        Duration::from_nanos(self.most.abs_diff(self.least))
    }

    /// How long it is until the other clock shows `time`.
    pub fn until(self, time: MachineTime) -> Duration {
        let wait = time.since(MachineTime::now()) - self.least.midpoint(self.most);
        Duration::from_nanos(wait.try_into().unwrap_or(0))
    }
}

impl PlanLog {
    pub fn add(&mut self, other: &Self) {
        self.bookings.extend_from_slice(&other.bookings);
        self.replans.extend_from_slice(&other.replans);
    }

    /// Puts the times on the other machine's clock: bookings as early as they can have been, and replans as late.
    pub fn shift(&mut self, offset: ClockOffset) {
        self.bookings.iter_mut().for_each(|it| it.sent.0 = it.sent.0.saturating_add_signed(offset.least));
        self.replans.iter_mut().for_each(|it| it.answered.0 = it.answered.0.saturating_add_signed(offset.most));
    }
}

impl StalePlans {
    /// `logs` has each site's log, by the site's name.
    pub fn find(freight: &Freight, logs: &BTreeMap<&str, &PlanLog>) -> Self {
        let histories = histories(logs);
        let mut found = Self::default();
        for (&site, log) in logs {
            let partners = freight.partners(site);
            for booking in &log.bookings {
                let calls = booking.route.calls.map(|call| partners[call as usize - 1].as_str());
                let first_missed = |port| {
                    let history = histories.get(&(port, booking.route.voyage))?;
                    let seen = history.partition_point(|&(position, _)| position <= booking.position.as_str());
                    history.get(seen).map(|&(_, answered)| answered)
                };
                found.bookings_judged += 1;
                let replaced = calls.into_iter().chain([site]).filter_map(first_missed).min();
                if let Some(replaced) = replaced.filter(|&replaced| replaced < booking.sent) {
                    found.bookings_stale += 1;
                    found.sales_stale += u64::from(booking.has_sold);
                    found.staleness_ms_max = found.staleness_ms_max.max((booking.sent.0 - replaced.0) as f64 / 1e6);
                }
            }
        }
        found
    }
}

/// For each port and voyage, the positions of its replans in order, each with the time of the first answer to that
/// replan or a later one. Answers may overtake each other.
fn histories<'a>(logs: &BTreeMap<&'a str, &'a PlanLog>) -> BTreeMap<(&'a str, i64), Vec<(&'a str, MachineTime)>> {
    let mut histories = BTreeMap::<_, Vec<_>>::new();
    for (&site, log) in logs {
        for replan in &log.replans {
            histories.entry((site, replan.voyage)).or_default().push((replan.position.as_str(), replan.answered));
        }
    }
    for history in histories.values_mut() {
        history.sort();
        let mut first = MachineTime(u64::MAX);
        for (_, answered) in history.iter_mut().rev() {
            first = first.min(*answered);
            *answered = first;
        }
    }
    histories
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Judges a booking of voyage 1 at ZADUR that calls only at NLRTM, beside replans of that voyage at `port`.
    fn staleness_ms(port: &str, replans: &[(&str, u64)], position: &str, sent_ms: u64) -> Option<f64> {
        let at = |ms: u64| MachineTime(ms * 1_000_000);
        let replan = |&(position, ms): &(&str, u64)| Replan { voyage: 1, answered: at(ms), position: position.into() };
        let route = Route { voyage: 1, calls: [1, 1, 1] };
        let mut logs = BTreeMap::<_, PlanLog>::new();
        logs.entry("ZADUR").or_default().bookings.push(Booking {
            route,
            sent: at(sent_ms),
            position: position.into(),
            has_sold: true,
        });
        logs.entry(port).or_default().replans.extend(replans.iter().map(replan));
        let logs = logs.iter().map(|(site, log)| (*site, log)).collect();
        let found = StalePlans::find(&crate::freight::standard(1), &logs);
        assert_eq!((found.bookings_judged, found.sales_stale), (1, found.bookings_stale));
        (found.bookings_stale == 1).then_some(found.staleness_ms_max)
    }

    #[test]
    fn another_machines_times_are_moved_in_the_stores_favour() {
        let mut offset = ClockOffset::UNKNOWN;
        offset.narrow(MachineTime(1000)..MachineTime(1050), MachineTime(110));
        offset.narrow(MachineTime(2000)..MachineTime(2050), MachineTime(1145));
        assert_eq!((offset.least, offset.most), (-905, -890));
        let offset = offset.spanning(ClockOffset { least: -900, most: -880 });
        assert_eq!(offset.doubt(), Duration::from_nanos(25));

        let (route, at) = (Route { voyage: 1, calls: [1, 1, 1] }, MachineTime(3000));
        let mut log = PlanLog {
            bookings: vec![Booking { route, sent: at, position: "4".into(), has_sold: true }],
            replans: vec![Replan { voyage: 1, answered: at, position: "5".into() }],
        };
        log.shift(offset);
        assert_eq!((log.bookings[0].sent.0, log.replans[0].answered.0), (2095, 2120));
    }

    #[test]
    fn a_booking_is_stale_if_it_missed_a_replan_that_was_answered_before_it_was_sent() {
        assert_eq!(staleness_ms("NLRTM", &[("5", 100)], "4", 130), Some(30.0));
        assert_eq!(staleness_ms("ZADUR", &[("5", 100)], "4", 130), Some(30.0), "its own port's plan counts");
        assert_eq!(staleness_ms("NLRTM", &[("5", 100)], "6", 130), None, "it saw the replan");
        assert_eq!(staleness_ms("NLRTM", &[("5", 100)], "4", 90), None, "the replan was not answered yet");
        assert_eq!(staleness_ms("ESVLC", &[("5", 100)], "4", 130), None, "it does not call there");
        assert_eq!(staleness_ms("NLRTM", &[("5", 200), ("6", 100)], "4", 130), Some(30.0), "an answer overtook");
    }
}
