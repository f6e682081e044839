//! What must be refused, and what a refusal may say.

use std::ops::Range;

use tidemark_harness::is_passing_refusal;

use super::history::{ALREADY_COMMITTED, History};
use super::{Promise, Verdict, carrying, counters, plans, reach};
use crate::record::{Attempt, MILLISECOND, NodeIndex, Outcome, Phase, Purpose, SECOND, SiteIndex, Time};

/// How long after a cut writes may still commit.
const CUT_NOTICE: Time = 500 * MILLISECOND;
/// How long after a fault a copy may still be short of a new write.
const CATCHING_UP: Time = 2 * SECOND;
/// How long a request may stay unanswered at a node that runs.
const SILENCE_MAX: Time = 5 * SECOND;

/// Whether a fault or a busy machine excuses this code for any statement.
pub fn is_excusable(code: &str) -> bool {
    is_passing_refusal(code) || code == "40003"
}

pub fn check(history: &History, verdict: &mut Verdict) {
    for attempt in &history.record.attempts {
        if let Some(code) = attempt.outcome.code() {
            let documented = is_documented(history, attempt, code);
            verdict.require(Promise::DocumentedErrors, documented, attempt.end, || {
                format!("{} failed in a way that is not documented for it.", history.describe(attempt))
            });
        }
        check_cancel(history, attempt, verdict);
        check_standby(history, attempt, verdict);
        if attempt.request.purpose == Purpose::Trespass {
            verdict.require(Promise::DocumentedErrors, attempt.commit().is_none(), attempt.end, || {
                format!("{} used rows that its site may not use.", history.describe(attempt))
            });
        }
        if !attempt.repeat {
            // A request that was refused says nothing of what it would have changed, so take its word.
            let steps = attempt.request.steps.iter().filter(|step| step.action.written_key().is_some());
            let written: Vec<_> = match attempt.commit() {
                Some(_) => attempt.changed().collect(),
                None => steps.map(|step| step.fragment).collect(),
            };
            if !written.is_empty() {
                let (site, time) = (history.writer_of(attempt), (attempt.start, attempt.end));
                let written = written.into_iter().map(|fragment| &history.layout.fragments[fragment]);
                if attempt.commit().is_some() {
                    let write = (attempt.node, site, attempt.start, attempt.end);
                    carrying::check_witnesses(history, write, written.clone(), || history.describe(attempt), verdict);
                }
                let mut needed = plans::needed_to_write(history.record, site, written, time);
                needed.extend(attempt.request.forwarded_to.map(|_| history.site_of(attempt.node)));
                let write = Write {
                    node: attempt.node,
                    site,
                    start: attempt.start,
                    end: attempt.end,
                    outcome: &attempt.outcome,
                };
                check_cut(history, &write, (&needed, true), || history.describe(attempt), verdict);
            }
        }
    }
    for attempt in history.record.counter_attempts.iter().filter(|it| !it.repeat && it.added_to().next().is_some()) {
        let site = history.site_of(attempt.node);
        let written = || attempt.added_to().map(|fragment| &history.layout.counters[fragment]);
        if matches!(attempt.outcome, Outcome::Committed(_)) {
            let write = (attempt.node, site, attempt.start, attempt.end);
            carrying::check_witnesses(history, write, written(), || counters::describe(history, attempt), verdict);
        }
        let needed = plans::needed_to_write(history.record, site, written(), (attempt.start, attempt.end));
        let write =
            Write { node: attempt.node, site, start: attempt.start, end: attempt.end, outcome: &attempt.outcome };
        check_cut(history, &write, (&needed, true), || counters::describe(history, attempt), verdict);
    }
    let every_site: Vec<_> = (0..history.layout.sites.len()).collect();
    for change in &history.record.schema_changes {
        let describe = || format!("The change to table {} at {}", change.table, history.node(change.node));
        let site = history.site_of(change.node);
        let write = Write { node: change.node, site, start: change.start, end: change.end, outcome: &change.outcome };
        check_cut(history, &write, (&every_site, false), describe, verdict);
        if let Outcome::Refused { code, message } = &change.outcome {
            verdict.require(Promise::DocumentedErrors, is_excusable(code), change.end, || {
                format!("{} failed with {code}: {message}.", describe())
            });
        }
    }
}

/// That a cancelled write has no effect is checked as for any other refusal.
fn check_cancel(history: &History, attempt: &Attempt, verdict: &mut Verdict) {
    if matches!(&attempt.outcome, Outcome::Refused { message, .. } if message.contains("due to user request")) {
        verdict.require(Promise::Cancel, attempt.request.cancel_after_ms.is_some(), attempt.end, || {
            format!("{} was cancelled, though its client had not asked for that.", history.describe(attempt))
        });
    }
    if attempt.request.purpose == Purpose::Endless {
        let waited = time_to_answer(history, attempt.node, attempt.start..attempt.end);
        verdict.require(Promise::Cancel, waited < SILENCE_MAX, attempt.end, || {
            format!("{} went on in spite of its client's cancel requests.", history.describe(attempt))
        });
    }
}

/// A write that was first sent while its site's standby was out of reach cannot be there, so no attempt at it may succeed meanwhile.
fn check_standby(history: &History, attempt: &Attempt, verdict: &mut Verdict) {
    let (layout, site, request) = (history.layout, history.writer_of(attempt), &attempt.request);
    let Some(&standby) = layout.standbys.get(&site).filter(|_| request.awaits_standby) else { return };
    let transaction = &history.transactions[&request.id];
    let Some(phase) = phase_around(history, transaction.attempts[0].start, attempt.end, 0) else { return };
    let writes_own = transaction.appends().iter().any(|&(it, _)| layout.fragments[it].owner == layout.sites[site]);
    if writes_own && reach::cannot_reach(layout, &phase.faults, attempt.node, standby) {
        let has_succeeded = matches!(attempt.outcome.code(), None | Some(ALREADY_COMMITTED));
        verdict.require(Promise::Durable, !has_succeeded, attempt.end, || {
            format!("{} was to wait for its standby, which was out of reach.", history.describe(attempt))
        });
    }
}

struct Write<'a> {
    node: NodeIndex,
    /// Where it runs.
    site: SiteIndex,
    start: Time,
    end: Time,
    outcome: &'a Outcome,
}

fn check_cut(
    history: &History,
    write: &Write,
    (needed, are_eager_peers): (&[SiteIndex], bool),
    describe: impl Fn() -> String,
    verdict: &mut Verdict,
) {
    let Some(phase) = phase_around(history, write.start, write.end, CUT_NOTICE) else { return };
    let unreachable = |site: &&SiteIndex| reach::cannot_reach(history.layout, &phase.faults, write.node, **site);
    let is_waived = |peer| are_eager_peers && carrying::may_have_suspended(history, phase, write.site, peer, write.end);
    let is_refused = matches!(write.outcome, Outcome::Refused { .. });
    if let Some(&lost) = needed.iter().filter(unreachable).find(|&&site| is_refused || !is_waived(site)) {
        // Only a failure inside the write's own site excuses an unknown outcome, or inside one that is in reach and runs it.
        let mut members = history.layout.nodes_of(history.site_of(write.node));
        members.extend(history.layout.nodes_of(write.site).into_iter().filter(|_| lost != write.site));
        let together =
            |node: &NodeIndex| phase.faults.cut_off.contains(node) == phase.faults.cut_off.contains(&write.node);
        let site_sound = members.iter().all(|node| reach::is_serving(&phase.faults, *node) && together(node));
        let refused = match write.outcome {
            Outcome::Committed(_) => false,
            Outcome::Refused { .. } => true,
            Outcome::Unknown { .. } => !site_sound,
        };
        verdict.require(Promise::RefusedAfterCut, refused, write.end, || {
            let (site, after) = (&history.layout.sites[lost], (write.start - phase.start) / MILLISECOND);
            format!(
                "{} was not refused, though it needs a majority of {site} and began {after} ms into {}.",
                describe(),
                phase.name
            )
        });
    }
}

fn is_documented(history: &History, attempt: &Attempt, code: &str) -> bool {
    let request = &attempt.request;
    let serving = was_serving(history, attempt.node, attempt.start..attempt.end);
    match code {
        "rollback" => true,
        _ if plans::is_for_missing_copy(history, attempt) => true,
        "lost" | "silent" => may_lack_answer(history, code, attempt.node, attempt.start..attempt.end),
        "40001" | ALREADY_COMMITTED => !request.in_one_piece(),
        "42501" | "55T03" => request.purpose == Purpose::Trespass,
        "55T02" if request.is_plain_read() && may_await_forwarded_write(history, attempt) => true,
        "55T01" | "55T02" | "57P03" if request.is_plain_read() => !serving,
        _ => is_excusable(code),
    }
}

/// Whether a fault explains that a connection was `lost`, or that its node was `silent`.
pub fn may_lack_answer(history: &History, code: &str, node: NodeIndex, time: Range<Time>) -> bool {
    if code == "lost" { !was_serving(history, node, time) } else { time_to_answer(history, node, time) < SILENCE_MAX }
}

fn was_serving(history: &History, node: NodeIndex, time: Range<Time>) -> bool {
    phase_around(history, time.start, time.end, 0).is_some_and(|phase| reach::is_serving(&phase.faults, node))
}

/// Whether it reads the rows of a site to which its connection has forwarded a write, and a fault of those two sites may have kept
/// that from its node. No third site's fault is an excuse.
fn may_await_forwarded_write(history: &History, read: &Attempt) -> bool {
    let earlier = || history.record.attempts.iter().filter(|it| it.end <= read.start);
    let is_shown = |write: &Attempt, owner: SiteIndex| {
        let reads_owner =
            |it: &Attempt| it.request.steps.iter().any(|step| is_written_by(history, step.fragment, owner));
        let seen = earlier().filter(|it| it.node == read.node && it.request.is_plain_read() && reads_owner(it));
        write.view().is_some_and(|written| seen.filter_map(Attempt::view).any(|it| it.position >= written.position))
    };
    let is_disturbed = |owner: SiteIndex| {
        let nodes = [owner, history.site_of(read.node)].map(|site| history.layout.nodes_of(site)).concat();
        let is_since = |it: &&Phase| it.end + CATCHING_UP >= read.start && it.start <= read.end;
        history.record.phases.iter().filter(is_since).any(|Phase { faults, .. }| {
            let is_together = |node: &NodeIndex| faults.cut_off.contains(node) == faults.cut_off.contains(&read.node);
            !reach::surely_reaches(history.layout, faults, read.node, owner)
                || !nodes.iter().all(|node| reach::is_serving(faults, *node) && is_together(node))
        })
    };
    let has_committed = |it: &&Attempt| matches!(it.outcome.code(), None | Some(ALREADY_COMMITTED));
    earlier().filter(|it| it.connection == read.connection).filter(has_committed).any(|write| {
        write.request.forwarded_to.is_some_and(|owner| {
            read.request.steps.iter().any(|step| is_written_by(history, step.fragment, owner))
                && !is_shown(write, owner)
                && is_disturbed(owner)
        })
    })
}

fn is_written_by(history: &History, fragment: usize, site: SiteIndex) -> bool {
    history.layout.fragments[fragment].writers.contains(&site)
}

/// How long an attempt waited while both its node and the machine were running.
fn time_to_answer(history: &History, node: NodeIndex, attempt: Range<Time>) -> Time {
    let stopped = history.record.phases.iter().filter(|phase| phase.faults.down.contains(&node));
    let excused = stopped.map(|phase| phase.start..phase.end).chain(history.record.blackouts.iter().cloned());
    let mut excused: Vec<_> = excused.collect();
    excused.sort_by_key(|time| time.start);
    // They may overlap, and no moment is excused twice.
    let (mut waited, mut counted_to) = (0, attempt.start);
    for time in excused {
        waited += time.start.min(attempt.end).saturating_sub(counted_to);
        counted_to = counted_to.max(time.end);
    }
    waited + attempt.end.saturating_sub(counted_to)
}

fn phase_around<'a>(history: &History<'a>, start: Time, end: Time, grace: Time) -> Option<&'a Phase> {
    history.record.phases.iter().find(|phase| phase.covers(start, end, grace))
}
