//! A store that refused everything would keep every other promise. This asks that it does its work.
//!
//! It counts outcomes and does not time them, and its bar is low, so that a busy machine passes and a stuck site fails.

use std::collections::BTreeMap;

use super::history::{History, seconds};
use super::{Promise, Verdict, reach};
use crate::record::{Attempt, MILLISECOND, Phase, Purpose, Style, Time};

/// For a failover, or for a lost site to be left behind.
const ADJUST: Time = 1_500 * MILLISECOND;
/// Fewer attempts than this say nothing.
const ATTEMPTS_MIN: usize = 6;
/// One in this many must succeed.
const SUCCEED_ONE_IN: usize = 4;

pub fn check(history: &History, verdict: &mut Verdict) {
    for phase in &history.record.phases {
        let grace = if phase.name.is_empty() { 0 } else { ADJUST };
        let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for attempt in history.record.attempts.iter().filter(|attempt| phase.covers(attempt.start, attempt.end, grace))
        {
            if let Some(group) = must_go_on(history, phase, attempt) {
                groups.entry(group).or_default().push(attempt);
            }
        }
        for ((kind, place), attempts) in groups.into_iter().filter(|(_, attempts)| attempts.len() >= ATTEMPTS_MIN) {
            let failed: Vec<_> = attempts.iter().filter(|attempt| attempt.commit().is_none()).collect();
            let succeeded = attempts.len() - failed.len();
            verdict.require(Promise::Progress, succeeded * SUCCEED_ONE_IN >= attempts.len(), phase.end, || {
                let during = if phase.name.is_empty() { "calm" } else { &phase.name };
                let (tried, from, example) = (attempts.len(), seconds(phase.start), history.describe(failed[failed.len() - 1]));
                format!("Only {succeeded} of {tried} {kind} at {place} succeeded in the {during} from {from}, though all that they need was there. One is {example}.")
            });
        }
    }
    for recovery in &history.record.recoveries {
        verdict.require(Promise::Progress, recovery.failures.is_empty(), recovery.end, || {
            let said = recovery.failures.iter().map(|(node, said)| format!("\n{}: {said}", history.node(*node)));
            let (from, to) = (seconds(recovery.start), seconds(recovery.end));
            format!("No fault was in force from {from}, but at {to} these did not serve:{}", said.collect::<String>())
        });
    }
    let end = history.record.attempts.iter().map(|attempt| attempt.end).max().unwrap_or(0);
    verdict.require(Promise::Progress, history.record.complete, end, || {
        "The run did not get as far as its final reads, so lost writes may have gone unseen.".to_owned()
    });
}

/// The group in which an attempt is counted, if the faults are no excuse for it to fail.
fn must_go_on<'a>(history: &'a History, phase: &Phase, attempt: &Attempt) -> Option<(&'static str, &'a str)> {
    let (request, layout, site) = (&attempt.request, history.layout, history.site_of(attempt.node));
    let may_fail = request.purpose != Purpose::Load || request.style == Style::RolledBack || attempt.repeat;
    if may_fail || attempt.outcome.code() == Some("40001") || !reach::is_serving(&phase.faults, attempt.node) {
        return None;
    }
    if !request.can_write() {
        return request.is_plain_read().then(|| ("reads", history.node(attempt.node)));
    }
    let needed = reach::depended_on(layout, site, request);
    let kind =
        if needed.iter().all(|other| *other == site) { "local writes" } else { "writes that involve other sites" };
    let possible = needed.iter().all(|other| reach::surely_reaches(layout, &phase.faults, attempt.node, *other));
    possible.then(|| (kind, layout.sites[site].as_str()))
}
