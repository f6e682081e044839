//! The figures of one run, as JSON and as text. Times are in milliseconds; `None`, null and "never" are endless.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;

use crate::fleet::Measured;
use crate::freight::Freight;
use crate::freight::plans::StalePlans;
use crate::freight::transactions::Kind;
use crate::options::TimedFault;
use crate::tally::{BEAT, Durations, Second, SiteTally, Tally};
use crate::worker::messages::Schedule;

/// A booking this quick waited for no other port.
const LOCAL: Duration = Duration::from_millis(10);
const VOYAGES_LISTED: usize = 5;

#[derive(Serialize)]
pub struct Report {
    pub rate: f64,
    /// When the measured window opened, in seconds since 1970.
    pub opened: f64,
    pub overall: Summary,
    pub kinds: BTreeMap<Kind, Summary>,
    /// The bookings of each port's hottest row, and all the others.
    pub first_voyage: Summary,
    pub other_voyages: Summary,
    pub refused_by_voyage: BTreeMap<i64, u64>,
    pub ports: BTreeMap<String, Port>,
    /// The port with the highest booking p99, or, of several where that is endless, the one where most bookings failed.
    pub worst_port: Option<String>,
    /// Absent on PostgreSQL.
    pub copy_age: Option<Quantiles>,
    /// Of the writes that were answered, the share that waited for no other site. Absent on PostgreSQL.
    pub local_write_share: Option<f64>,
    /// Absent on PostgreSQL.
    pub stale_plans: Option<StalePlans>,
    /// With drivers on several machines: how far one's clock may be off. A plan that is stale by under twice that may be missed.
    pub clock_doubt: Option<f64>,
    /// How late transactions were sent. If it is large, there are too few terminals or the driver lacks CPU.
    pub start_lag: Quantiles,
    /// If any transaction got `53T01`: how long those waited for it, and how long the bookings took that were answered.
    pub overload: Option<(Quantiles, Quantiles)>,
    /// Absent if the servers are on other machines.
    pub server_cpu_us_per_transaction: Option<f64>,
    pub driver_cpu_us_per_transaction: Option<f64>,
    pub refusal_examples: BTreeMap<String, String>,
    pub faults: Vec<TimedFault>,
    pub timeline: Vec<TimelinePoint>,
}

#[derive(Serialize)]
pub struct Summary {
    pub scheduled: u64,
    pub goodput: f64,
    /// Of those that finished.
    pub mean: Option<f64>,
    #[serde(flatten)]
    pub latency: Quantiles,
    pub share_under_10_ms: f64,
    /// The share with an empty `tidemark.waited_for`, among the writes that were asked. Only kinds and ports have it.
    pub local_share: Option<f64>,
    pub refused: BTreeMap<String, u64>,
    pub unfinished: u64,
    pub retried: u64,
    pub retries: u64,
}

#[derive(Serialize)]
pub struct Quantiles {
    pub p50: Option<f64>,
    pub p90: Option<f64>,
    pub p99: Option<f64>,
    #[serde(rename = "p99.9")]
    pub p99_9: Option<f64>,
}

#[derive(Serialize)]
pub struct Port {
    pub bookings: Summary,
    pub copy_age: Option<Quantiles>,
    /// The longest time in which none of its write transactions was answered without an error.
    pub write_gap_max: u128,
}

/// What ended in one second.
#[derive(Serialize)]
pub struct TimelinePoint {
    /// When it ended, counted from the start of the window.
    pub second: i64,
    pub completed: u64,
    pub refused: u64,
    pub waiting: u64,
    pub booking_p50: Option<f64>,
    pub booking_p99: Option<f64>,
    pub server_cores: f64,
}

impl Report {
    pub fn new(freight: &Freight, schedule: &Schedule, measured: Measured, faults: Vec<TimedFault>) -> Self {
        let (mut all, mut overall) = (SiteTally::default(), Tally::default());
        measured.sites.values().for_each(|site| all.add(site));
        all.kinds.values().for_each(|tally| overall.add(tally));
        let ports: BTreeMap<_, _> =
            measured.sites.iter().map(|(site, tally)| (site.clone(), Port::new(tally, schedule.seconds))).collect();
        let booking = ports.iter().filter(|(_, port)| port.bookings.scheduled > 0);
        let cost = |seconds: f64| {
            (seconds > 0.0 && overall.completed > 0).then(|| (seconds * 1e6 / overall.completed as f64).round())
        };
        let logs = measured.sites.iter().map(|(site, tally)| (site.as_str(), &tally.plans)).collect();
        let local_write_share = local_write_share(&all);
        let seconds = (1 - schedule.warmup as i64..).zip(&measured.seconds);
        Self {
            rate: schedule.rate,
            opened: schedule.start.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
                + schedule.warmup as f64,
            overall: Summary { local_share: None, ..Summary::new(&overall, schedule.seconds) },
            local_write_share,
            stale_plans: Some(StalePlans::find(freight, &logs)).filter(|plans| plans.bookings_judged > 0),
            clock_doubt: Some(measured.clock_doubt.as_secs_f64() * 1e3).filter(|doubt| *doubt > 0.0),
            kinds: all.kinds.iter().map(|(kind, tally)| (*kind, Summary::new(tally, schedule.seconds))).collect(),
            first_voyage: Summary::new(&all.voyages[0], schedule.seconds),
            other_voyages: Summary::new(&all.voyages[1], schedule.seconds),
            refused_by_voyage: all.refused_by_voyage,
            worst_port: booking
                .max_by(|(_, one), (_, other)| one.bookings.compare(&other.bookings))
                .map(|(site, _)| site.clone()),
            ports,
            copy_age: Quantiles::of_samples(&all.copy_ages),
            start_lag: Quantiles::new(&all.start_lags, all.start_lags.count()),
            overload: Quantiles::of_samples(&all.shed_latencies)
                .zip(all.kinds.get(&Kind::Book).and_then(|tally| Quantiles::of_samples(&tally.latencies))),
            server_cpu_us_per_transaction: cost(measured.server_cpu_seconds),
            driver_cpu_us_per_transaction: cost(measured.driver_cpu_seconds),
            refusal_examples: all.examples,
            faults,
            timeline: seconds.map(|(end, (second, cores))| TimelinePoint::new(end, second, *cores)).collect(),
        }
    }

    /// The one figure that matters, such as `booking p99 123.4 ms`.
    pub fn headline(&self) -> String {
        let bookings = self.kinds.get(&Kind::Book).map(|summary| ("booking", summary));
        let (name, summary) = bookings.unwrap_or(("overall", &self.overall));
        summary.latency.p99.map_or(format!("{name} p99 never"), |p99| format!("{name} p99 {p99:.1} ms"))
    }
}

impl Summary {
    fn new(tally: &Tally, seconds: u64) -> Self {
        Self {
            scheduled: tally.scheduled,
            goodput: tally.completed as f64 / seconds as f64,
            mean: tally.latencies.mean_ms(),
            latency: Quantiles::new(&tally.latencies, tally.scheduled),
            share_under_10_ms: tally.latencies.count_under(LOCAL) as f64 / tally.scheduled.max(1) as f64,
            local_share: local_share(tally),
            refused: tally.refusals.clone(),
            unfinished: tally.scheduled - tally.latencies.count() - tally.refusals.values().sum::<u64>(),
            retried: tally.retried,
            retries: tally.retries,
        }
    }

    /// The worse is the greater.
    fn compare(&self, other: &Self) -> Ordering {
        let p99 = |summary: &Self| summary.latency.p99.unwrap_or(f64::INFINITY);
        let failed = |summary: &Self| summary.unfinished + summary.refused.values().sum::<u64>();
        let by_share_failed = (failed(self) * other.scheduled).cmp(&(failed(other) * self.scheduled));
        p99(self).total_cmp(&p99(other)).then(by_share_failed)
    }
}

impl Quantiles {
    fn new(durations: &Durations, total: u64) -> Self {
        let [p50, p90, p99, p99_9] = [0.5, 0.9, 0.99, 0.999].map(|quantile| durations.quantile_ms(quantile, total));
        Self { p50, p90, p99, p99_9 }
    }

    fn of_samples(durations: &Durations) -> Option<Self> {
        (durations.count() > 0).then(|| Self::new(durations, durations.count()))
    }
}

impl Port {
    fn new(tally: &SiteTally, seconds: u64) -> Self {
        let end = Duration::from_secs(seconds).div_duration_f64(BEAT) as u32;
        let beats: Vec<_> = [0].into_iter().chain(tally.write_beats.iter().copied()).chain([end]).collect();
        let gap = beats.windows(2).map(|pair| pair[1].saturating_sub(pair[0])).max().unwrap_or(end);
        Self {
            bookings: Summary::new(tally.kinds.get(&Kind::Book).unwrap_or(&Tally::default()), seconds),
            copy_age: Quantiles::of_samples(&tally.copy_ages),
            write_gap_max: (BEAT * gap).as_millis(),
        }
    }
}

impl TimelinePoint {
    pub fn new(end: i64, second: &Second, server_cores: f64) -> Self {
        let booking = |quantile| second.bookings.quantile_ms(quantile, second.bookings.count());
        Self {
            second: end,
            completed: second.completed,
            refused: second.refused,
            waiting: second.waiting,
            booking_p50: booking(0.5),
            booking_p99: booking(0.99),
            server_cores,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let titles = ["goodput", "mean", "p50", "p90", "p99", "p99.9", "<10 ms", "refused", "no end", "retries"];
        let titles = titles.map(|title| format!("{title:>9}")).concat();
        writeln!(out, "\n{} transactions a second offered; times in ms\n{:10}{titles}", self.rate, "")?;
        for (kind, summary) in &self.kinds {
            writeln!(out, "{:10}{summary}", kind.name())?;
        }
        writeln!(out, "{:10}{}\n", "all", self.overall)?;
        if let Some(worst) = &self.worst_port {
            writeln!(out, "{:10}{titles}  write gap", "bookings")?;
            for (site, port) in &self.ports {
                writeln!(out, "{site:10}{}{:>11}", port.bookings, port.write_gap_max)?;
            }
            writeln!(out, "{:10}{}\n{:10}{}", "voyage 1", self.first_voyage, "the others", self.other_voyages)?;
            writeln!(out, "\nworst port       {worst}: {}", self.ports[worst].bookings.latency)?;
        }
        if !self.refused_by_voyage.is_empty() {
            let first =
                self.refused_by_voyage.iter().take(VOYAGES_LISTED).map(|(voyage, count)| format!("{voyage}: {count}"));
            let rest: u64 = self.refused_by_voyage.values().skip(VOYAGES_LISTED).sum();
            writeln!(out, "refused voyages  {}, later ones: {rest}", Vec::from_iter(first).join(", "))?;
        }
        if let Some(age) = &self.copy_age {
            writeln!(out, "age of copies    {age}")?;
        }
        if let Some(share) = self.local_write_share {
            let of_kind = |(kind, summary): (&Kind, &Summary)| {
                Some(format!("{} {:.1}%", kind.name(), summary.local_share? * 100.0))
            };
            let kinds: Vec<_> = self.kinds.iter().filter_map(of_kind).collect();
            writeln!(out, "local writes     {:.1}% ({})", share * 100.0, kinds.join(", "))?;
        }
        if let Some(StalePlans { bookings_judged, bookings_stale, sales_stale, staleness_ms_max }) = self.stale_plans {
            let percent = bookings_stale as f64 / bookings_judged as f64 * 100.0;
            write!(out, "stale plans      {percent:.3}% ({bookings_stale} of {bookings_judged} bookings")?;
            if bookings_stale > 0 {
                write!(out, ", by up to {staleness_ms_max:.1} ms; {sales_stale} sold a slot")?;
            }
            writeln!(out, ")")?;
        }
        if let Some(doubt) = self.clock_doubt {
            writeln!(out, "drivers' clocks  known to {doubt:.2} ms")?;
        }
        if let Some((shed, accepted)) = &self.overload {
            writeln!(out, "shed after       {shed}\naccepted book    {accepted}")?;
        }
        writeln!(out, "start lag        {}", self.start_lag)?;
        let costs = [("servers", self.server_cpu_us_per_transaction), ("driver", self.driver_cpu_us_per_transaction)];
        for (name, cost) in costs.into_iter().filter_map(|(name, cost)| Some((name, cost?))) {
            writeln!(out, "CPU of {name:10}{cost} us a transaction")?;
        }
        for (code, count) in &self.overall.refused {
            writeln!(out, "refused {code:9}{count}, such as {}", self.refusal_examples[code])?;
        }
        Ok(())
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Quantiles { p50, p90, p99, p99_9 } = self.latency;
        let times = [self.mean, p50, p90, p99, p99_9].map(|time| format!("{:>9}", milliseconds(time))).concat();
        let (local, refused) = (self.share_under_10_ms * 100.0, self.refused.values().sum::<u64>());
        write!(out, "{:9.0}{times}{local:8.1}%{refused:9}{:9}{:9}", self.goodput, self.unfinished, self.retries)
    }
}

impl fmt::Display for Quantiles {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p90, p99, p99_9] = [self.p50, self.p90, self.p99, self.p99_9].map(milliseconds);
        write!(out, "p50 {p50}, p90 {p90}, p99 {p99}, p99.9 {p99_9}")
    }
}

impl fmt::Display for TimelinePoint {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { second, completed, refused, waiting, server_cores, .. } = self;
        let [p50, p99] =
            [self.booking_p50, self.booking_p99].map(|time| time.map_or("-".into(), |ms| format!("{ms:.1}")));
        write!(out, "{second:5} s {completed:7} done {refused:6} refused {waiting:6} waiting")?;
        write!(out, "   bookings: p50 {p50:>6}  p99 {p99:>6} ms")?;
        // Servers on other machines cannot be measured from here.
        if *server_cores > 0.0 { write!(out, "   servers: {server_cores:4.1} cores") } else { Ok(()) }
    }
}

fn local_share(tally: &Tally) -> Option<f64> {
    (tally.receipts > 0).then(|| tally.local_receipts as f64 / tally.receipts as f64)
}

/// The kinds are sampled at different rates, so each counts by the number of its answers.
fn local_write_share(all: &SiteTally) -> Option<f64> {
    let kinds = || all.kinds.values().filter_map(|tally| Some((local_share(tally)?, tally.latencies.count() as f64)));
    let answered: f64 = kinds().map(|(_, count)| count).sum();
    (answered > 0.0).then(|| kinds().map(|(share, count)| share * count).sum::<f64>() / answered)
}

fn milliseconds(time: Option<f64>) -> String {
    match time {
        None => "never".to_owned(),
        Some(ms) if ms < 10.0 => format!("{ms:.2}"),
        Some(ms) => format!("{ms:.1}"),
    }
}
