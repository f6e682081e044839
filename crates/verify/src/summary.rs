//! The verdict in words.

use std::collections::BTreeMap;
use std::fmt;

use crate::judge::{Promise, Verdict};
use crate::record::{Outcome, Record, SECOND};

/// One fault often breaks a promise thousands of times, and the first few tell the story.
const EXPLAINED_MAX: usize = 3;

pub struct Summary<'a>(pub &'a Record, pub &'a Verdict);

impl fmt::Display for Summary<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(record, verdict) = self;
        let mut outcomes: BTreeMap<String, u64> = BTreeMap::new();
        for attempt in &record.attempts {
            let name = match &attempt.outcome {
                Outcome::Committed(_) => (if attempt.wrote() { "wrote" } else { "read" }).to_owned(),
                Outcome::Refused { code, .. } => format!("refused ({code})"),
                Outcome::Unknown { code } => format!("unknown ({code})"),
            };
            *outcomes.entry(name).or_default() += 1;
        }
        let outcomes: Vec<_> = outcomes.iter().map(|(name, count)| format!("{count} {name}")).collect();
        writeln!(out, "\nseed {}, {} attempts: {}", record.layout.seed, record.attempts.len(), outcomes.join(", "))?;
        for blackout in &record.blackouts {
            writeln!(
                out,
                "this process itself stood still from {} s to {} s",
                blackout.start / SECOND,
                blackout.end / SECOND
            )?;
        }
        let slowest = record.recoveries.iter().map(|recovery| recovery.end - recovery.start).max().unwrap_or(0);
        writeln!(out, "the longest wait for every node to serve again was {:.1} s\n", slowest as f64 / 1e6)?;

        let broken = |promise| verdict.anomalies.iter().filter(move |anomaly| anomaly.promise == promise);
        for promise in Promise::ALL {
            let (state, checked) = match (broken(promise).count(), verdict.checked[promise as usize]) {
                (0, 0) => ("untested", String::new()),
                (0, checked) => ("kept", format!("({checked} checks)")),
                (count, checked) => ("BROKEN", format!("({count} of {checked} checks)")),
            };
            writeln!(out, "{state:9}{} {checked}", promise.wording())?;
        }
        for anomaly in Promise::ALL.into_iter().flat_map(|promise| broken(promise).take(EXPLAINED_MAX)) {
            let fault = record.phases.iter().rfind(|phase| phase.start <= anomaly.time && !phase.name.is_empty());
            let context = fault.map_or(String::new(), |phase| format!(" (latest fault: {})", phase.name));
            writeln!(
                out,
                "\nAt {:.3} s{context}, against \"{}\":",
                anomaly.time as f64 / 1e6,
                anomaly.promise.wording()
            )?;
            anomaly.explanation.lines().try_for_each(|line| writeln!(out, "  {line}"))?;
        }
        Ok(())
    }
}
