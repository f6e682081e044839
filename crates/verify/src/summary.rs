//! The verdict in words.

use std::collections::BTreeMap;
use std::fmt;

use crate::counters::{LaneSample, Lanes};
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
        write_lanes(out, record)?;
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
                (0, _) if verdict.not_replayed.contains(&promise) => {
                    ("SKIPPED", "(no node has the whole of some feed)".into())
                }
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

/// Says how far the run used two lanes. If it did not, a kept promise says nothing about them.
fn write_lanes(out: &mut fmt::Formatter<'_>, record: &Record) -> fmt::Result {
    if record.layout.counters.is_empty() {
        return Ok(());
    }
    let committed = record.counter_attempts.iter().filter(|attempt| attempt.outcome.code().is_none()).count();
    writeln!(out, "{} more on counters, of which {committed} committed", record.counter_attempts.len())?;
    let samples = &record.lane_samples;
    let with_lanes = samples.iter().filter(|sample| sample.lanes.has_late_lane).count();
    if with_lanes == 0 {
        return writeln!(out, "two lanes were NEVER in force, in {} looks at a leader", samples.len());
    }
    let (mut latest, mut switches, mut moves) = (BTreeMap::new(), 0, 0);
    for sample in samples {
        if let Some(before) = latest.insert(&sample.site, &sample.lanes) {
            switches += usize::from(before.has_late_lane != sample.lanes.has_late_lane);
            moves += usize::from(before.late_tables != sample.lanes.late_tables);
        }
    }
    writeln!(
        out,
        "two lanes were in force in {with_lanes} of {} looks at a leader; a site switched {switches} times, and changed its late \
         tables {moves} times",
        samples.len()
    )?;
    if record.layout.carries {
        let count = |of: fn(&LaneSample) -> &Vec<String>| samples.iter().filter(|it| !of(it).is_empty()).count();
        let (witnessed, suspending) = (count(|it| &it.witnesses), count(|it| &it.suspended));
        let carrying = count(|it| &it.carried);
        writeln!(
            out,
            "a site had witnesses in {witnessed} looks, a suspended peer in {suspending}, and carried rows in {carrying}"
        )?;
    }
    let by_leader: BTreeMap<_, _> = samples.iter().map(|sample| ((&sample.site, sample.term), &sample.lanes)).collect();
    let sum = |count: fn(&Lanes) -> u64| by_leader.values().map(|lanes| count(lanes)).sum::<u64>();
    let (local, early) = (sum(|it| it.local_commits), sum(|it| it.early_commits));
    let (fenced, turns) = (sum(|it| it.fenced_commits), sum(|it| it.turns_taken));
    let (given, in_windows) = (sum(|it| it.windows_given), sum(|it| it.window_commits));
    writeln!(out, "blocks: {given} waited for a window, and {in_windows} ended their writes within it")?;
    writeln!(out, "commits: {local} local, {early} in the early lane, {fenced} behind a late fence, {turns} at a turn")
}
