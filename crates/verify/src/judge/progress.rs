//! A store that refused everything would keep every other promise. This asks that it does its work.
//!
//! Its bars leave room for a busy machine. With no fault, [`super::calm`] allows no refusal at all.

use std::collections::BTreeMap;

use super::history::{History, seconds};
use super::{Promise, Verdict, carrying, counters, plans, reach};
use crate::counters::CounterAttempt;
use crate::record::{Attempt, MILLISECOND, Phase, Purpose, SchemaChange, Style, Time};

/// For a failover, or for a lost site to be left behind.
const ADJUST: Time = 1_500 * MILLISECOND;
/// Fewer attempts than this say nothing.
const ATTEMPTS_MIN: usize = 6;
/// So many in four must succeed. Fewer need be fresh, since a block keeps its first view, and a connection its last.
const QUARTERS_MIN: usize = 3;
const FRESH_QUARTERS_MIN: usize = 2;
/// While the machine or its disk stands still.
const STALLED_QUARTERS_MIN: usize = 1;
const FRESH: &str = "reads were fresh";
/// How far behind a site may be on the data of sites in reach, while another is lost or slow.
const BEHIND_LOST_MS: f64 = 1_000.0;
const BEHIND_SLOW_MS: f64 = 3_000.0;

pub fn check(history: &History, verdict: &mut Verdict) {
    history.record.phases.iter().for_each(|phase| check_phase(history, phase, verdict));
    check_schema_changes(history, verdict);
    for recovery in &history.record.recoveries {
        verdict.require(Promise::Progress, recovery.failures.is_empty(), recovery.end, || {
            let said = recovery.failures.iter().map(|(node, said)| format!("\n{}: {said}", history.node(*node)));
            let (from, to) = (seconds(recovery.start), seconds(recovery.end));
            format!("No fault was in force from {from}, but at {to} these did not serve:{}", said.collect::<String>())
        });
    }
    let end = history.record.attempts.iter().map(|attempt| attempt.end).max().unwrap_or(0);
    if history.layout.is_reshaped {
        // The last one only puts the first placement back, after the faults.
        verdict.require(Promise::Progress, history.record.reshapings.len() > 1, end, || {
            "No change of placement came into force.".to_owned()
        });
    }
    verdict.require(Promise::Progress, history.record.complete, end, || {
        "The run did not get as far as its final reads, so lost writes may have gone unseen.".to_owned()
    });
}

/// A change to the schema needs every site, but not every node. There are few, so all such phases count as one.
fn check_schema_changes(history: &History, verdict: &mut Verdict) {
    let (layout, count) = (history.layout, history.layout.sites.len());
    let has_every_site = |change: &&SchemaChange| {
        let Some(phase) = history.record.phases.iter().find(|it| it.covers(change.start, change.end, ADJUST)) else {
            return false;
        };
        let reaches = |site: &_| reach::surely_reaches(layout, &phase.faults, change.node, *site);
        reach::is_serving(&phase.faults, change.node) && (0..count).all(|site| reaches(&site))
    };
    let changes: Vec<_> = history.record.schema_changes.iter().filter(has_every_site).collect();
    let (tried, committed) = (changes.len(), changes.iter().filter(|change| change.outcome.code().is_none()).count());
    if let Some(last) = changes.last().filter(|_| tried >= ATTEMPTS_MIN) {
        verdict.require(Promise::Progress, committed * 4 >= tried * QUARTERS_MIN, last.end, || {
            format!("Only {committed} of {tried} changes to the schema committed while every site was within reach.")
        });
    }
}

fn check_phase(history: &History, phase: &Phase, verdict: &mut Verdict) {
    let (grace, during) = if phase.name.is_empty() { (0, "calm") } else { (ADJUST, phase.name.as_str()) };
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for attempt in history.record.counter_attempts.iter().filter(|it| phase.covers(it.start, it.end, grace)) {
        if has_counter_duty(history, phase, attempt) {
            let place = history.layout.sites[history.site_of(attempt.node)].as_str();
            let failure = attempt.outcome.code().map(|_| counters::describe(history, attempt));
            groups.entry(("transactions on counters committed", place)).or_default().push(failure);
        }
    }
    let meant_to_succeed = history.record.attempts.iter().filter(|attempt| attempt.request.cancel_after_ms.is_none());
    for attempt in meant_to_succeed.filter(|attempt| phase.covers(attempt.start, attempt.end, grace)) {
        for (kind, place, succeeded) in duties(history, phase, attempt) {
            groups.entry((kind, place)).or_default().push((!succeeded).then(|| history.describe(attempt)));
        }
    }
    let mut stalls = history.record.blackouts.iter().chain(&history.record.disk_stalls);
    let has_stalled = stalls.any(|stall| stall.start < phase.end && phase.start < stall.end + ADJUST);
    for ((kind, place), attempts) in groups.into_iter().filter(|(_, attempts)| attempts.len() >= ATTEMPTS_MIN) {
        let (tried, succeeded) = (attempts.len(), attempts.iter().filter(|failure| failure.is_none()).count());
        let usual = if kind == FRESH { FRESH_QUARTERS_MIN } else { QUARTERS_MIN };
        let quarters = if has_stalled { STALLED_QUARTERS_MIN } else { usual };
        verdict.require(Promise::Progress, succeeded * 4 >= tried * quarters, phase.end, || {
            let (from, example) = (seconds(phase.start), attempts.iter().flatten().last().expect("it is broken"));
            format!(
                "Only {succeeded} of {tried} {kind} at {place} in the {during} from {from}, \
                 though all that they need was there. The last that did not is {example}.{}",
                disk_stalls(history, phase)
            )
        });
    }
}

/// A sentence for each time that the machine's disk stood still during `phase`.
fn disk_stalls(history: &History, phase: &Phase) -> String {
    let during = history.record.disk_stalls.iter().filter(|stall| stall.start < phase.end && phase.start < stall.end);
    during
        .map(|stall| format!(" The machine's disk stalled from {} to {}.", seconds(stall.start), seconds(stall.end)))
        .collect()
}

/// Whether all that a transaction on counters could need was there, which is every site unless it uses only its own's rows.
fn has_counter_duty(history: &History, phase: &Phase, attempt: &CounterAttempt) -> bool {
    let (layout, site) = (history.layout, history.site_of(attempt.node));
    let is_local = attempt.added_to().next().is_none()
        && attempt.steps.iter().all(|&(fragment, _)| layout.counters[fragment].writers == [site]);
    let mut needed = (0..layout.sites.len()).filter(|&other| !is_local || other == site);
    !attempt.repeat
        && attempt.outcome.code() != Some("40001")
        && reach::is_serving(&phase.faults, attempt.node)
        && needed.all(|other| reach::surely_reaches(layout, &phase.faults, attempt.node, other))
}

/// What the faults are no excuse for an attempt to fail at, where it is counted, and whether it succeeded.
fn duties<'a>(history: &'a History, phase: &Phase, attempt: &Attempt) -> Vec<(&'static str, &'a str, bool)> {
    let (request, layout, site) = (&attempt.request, history.layout, history.site_of(attempt.node));
    let may_fail = request.purpose != Purpose::Load || request.style == Style::RolledBack || attempt.repeat;
    let may_fail = may_fail || plans::is_for_missing_copy(history, attempt);
    if may_fail || attempt.outcome.code() == Some("40001") || !reach::is_serving(&phase.faults, attempt.node) {
        return Vec::new();
    }
    let needed = [vec![site], reach::depended_on(layout, history.writer_of(attempt), request)].concat();
    let reaches = |other| reach::surely_reaches(layout, &phase.faults, attempt.node, other);
    let is_held_back = layout.stays_with_stalled && !(0..layout.sites.len()).all(reaches);
    let (in_reach, local) = (needed.iter().copied().all(reaches), needed.iter().all(|other| *other == site));
    let (committed, mut duties) = (attempt.commit().is_some(), Vec::new());
    let locked =
        || request.steps.iter().filter(|step| !step.action.only_reads()).map(|it| &layout.fragments[it.fragment]);
    let may_lack_witnesses = || carrying::may_lack_witnesses(history, phase, attempt.node, locked());
    if request.is_plain_read() {
        duties.push(("reads were answered", history.node(attempt.node), committed));
        if let Some(view) = attempt.view().filter(|_| in_reach && !is_held_back) {
            let limit_ms = if phase.faults.slow.is_some() { BEHIND_SLOW_MS } else { BEHIND_LOST_MS };
            duties.push((FRESH, history.node(attempt.node), view.lag_ms <= limit_ms));
        }
    } else if request.can_write() && in_reach && (local || !is_held_back) && !may_lack_witnesses() {
        let kind = if local { "local writes committed" } else { "writes that involve other sites committed" };
        let kind = if request.forwarded_to.is_some() { "forwarded writes committed" } else { kind };
        duties.push((kind, layout.sites[site].as_str(), committed));
    }
    duties
}
