//! With no fault, nothing is refused and no outcome is unknown.

use std::ops::Range;

use super::history::History;
use super::{Promise, Verdict, counters, is_excusable};
use crate::record::{Outcome, Record, SECOND, Time};

/// How long a fault may go on getting requests refused, unless every node has been seen to serve since.
const AFTERMATH: Time = 5 * SECOND;

pub fn check(history: &History, verdict: &mut Verdict) {
    let record = history.record;
    let mut require = |time: Range<Time>, outcome: &Outcome, describe: &dyn Fn() -> String| {
        if is_calm(record, &time) {
            let is_of_faults =
                outcome.code().is_some_and(|code| is_excusable(code) || ["lost", "silent"].contains(&code));
            // Rows that change hands take no writes for a few round trips.
            let may_be_moving = record.layout.is_reshaped && outcome.code() == Some("55T02");
            verdict.require(Promise::Progress, !is_of_faults || may_be_moving, time.end, || {
                format!("{} failed with no fault near it.", describe())
            });
        }
    };
    for it in record.attempts.iter().filter(|it| it.request.cancel_after_ms.is_none()) {
        require(it.start..it.end, &it.outcome, &|| history.describe(it));
    }
    for it in &record.counter_attempts {
        require(it.start..it.end, &it.outcome, &|| counters::describe(history, it));
    }
    let describe = |what: String, node, outcome: &Outcome| {
        format!("{what} at {} ({})", history.node(node), outcome.code().unwrap_or_default())
    };
    for it in &record.tag_attempts {
        require(it.start..it.end, &it.outcome, &|| describe(format!("T{}", it.id), it.node, &it.outcome));
    }
    for it in &record.schema_changes {
        require(it.start..it.end, &it.outcome, &|| {
            describe(format!("The change to {}", it.table), it.node, &it.outcome)
        });
    }
}

/// A machine or a disk that stands still is a fault too, though nobody meant it.
fn is_calm(record: &Record, time: &Range<Time>) -> bool {
    let is_near = |fault: &Range<Time>| fault.start <= time.end && time.start < fault.end + AFTERMATH;
    let has_recovered = |from: Time| record.recoveries.iter().any(|it| from <= it.end && it.end <= time.start);
    let mut faults = record.phases.iter().filter(|it| !it.name.is_empty() && !has_recovered(it.end));
    record.phases.iter().any(|it| it.name.is_empty() && it.covers(time.start, time.end, 0))
        && !faults.any(|it| is_near(&(it.start..it.end)))
        && !record.blackouts.iter().chain(&record.disk_stalls).any(is_near)
}
