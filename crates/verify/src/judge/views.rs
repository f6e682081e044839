//! How old a transaction's view may be: for its connection, for its site, and by its own account.
//!
//! All clients share one clock. A request starts before the store sees it and ends after the store has answered, so
//! delays on the client's side can only make these checks milder. Repeats are exempt: they get an old answer.

use std::collections::HashMap;

use super::history::{History, seconds};
use super::{Promise, Verdict};
use crate::record::{Attempt, MILLISECOND, Time, View};

/// For rounding, and for the store's clocks.
const SLACK_MS: f64 = 2.0;
const WARN_ABOVE_MS: f64 = 2_000.0;

pub fn check(history: &History, verdict: &mut Verdict) {
    let attempts = history.record.attempts.iter().filter(|attempt| !attempt.repeat);
    let mut viewed: Vec<_> = attempts.filter_map(|attempt| Some((attempt, attempt.view()?))).collect();
    viewed.sort_by_key(|(attempt, _)| attempt.end);
    let mut by_site = vec![Acknowledged::default(); history.layout.sites.len()];
    let mut by_fragment = vec![Acknowledged::default(); history.layout.fragments.len()];
    for &(attempt, view) in viewed.iter().filter(|(attempt, _)| attempt.wrote()) {
        by_site[history.writer_of(attempt)].push(attempt, view);
        attempt.changed().for_each(|fragment| by_fragment[fragment].push(attempt, view));
    }

    let mut connections = HashMap::new();
    for &(attempt, view) in &viewed {
        let highest = connections.entry(attempt.connection).or_insert((attempt, view));
        let warned = attempt.commit().is_some_and(|commit| commit.warned);
        let excused = warned && !attempt.wrote();
        verdict.require(Promise::Monotonic, excused || view.position >= highest.1.position, attempt.end, || {
            let (later, earlier) = (history.describe(attempt), history.describe(highest.0));
            format!("{later} went back, with no warning, behind {earlier} on the same connection.")
        });
        if view.position > highest.1.position {
            *highest = (attempt, view);
        }
        if attempt.wrote() || (attempt.request.can_write() && attempt.request.in_one_piece()) {
            let missed = by_site[history.writer_of(attempt)].missed(attempt.start, view);
            verdict.require(Promise::Monotonic, missed.is_none(), attempt.end, || {
                let (writer, missed) = (history.describe(attempt), history.describe(missed.expect("it is broken")));
                format!("{writer} can write, yet stands before {missed}, which its site had acknowledged.")
            });
        }
        check_lag(history, attempt, view, &by_fragment, verdict);
        check_settings(history, attempt, view, warned, verdict);
    }
}

fn check_lag(history: &History, attempt: &Attempt, view: &View, by_fragment: &[Acknowledged], verdict: &mut Verdict) {
    let claimed_ms = attempt.request.max_lag_ms.map_or(view.lag_ms, |limit| view.lag_ms.min(limit as f64));
    let horizon = attempt.start.saturating_sub(((claimed_ms + SLACK_MS) * MILLISECOND as f64) as Time);
    let missed = attempt.request.steps.iter().find_map(|step| by_fragment[step.fragment].missed(horizon, view));
    verdict.require(Promise::HonestLag, missed.is_none(), attempt.end, || {
        let missed = missed.expect("it is broken");
        let (reader, before) = (history.describe(attempt), seconds(attempt.start - missed.end));
        let missed = history.describe(missed);
        format!(
            "{reader} claimed to be {claimed_ms} ms behind, but stands before {missed}, acknowledged {before} earlier."
        )
    });
}

fn check_settings(history: &History, attempt: &Attempt, view: &View, warned: bool, verdict: &mut Verdict) {
    let (request, lag_ms) = (&attempt.request, view.lag_ms);
    let mut require = |kept, complaint: &dyn Fn() -> String| {
        verdict.require(Promise::HonestLag, kept, attempt.end, || {
            format!("{} {}.", history.describe(attempt), complaint())
        });
    };
    if let Some(after) = &request.after {
        require(view.position >= *after, &|| format!("had asked for a view at or after {after}"));
    }
    match request.max_lag_ms {
        Some(limit) => {
            require(lag_ms <= limit as f64 + SLACK_MS, &|| format!("was {lag_ms} ms behind, with max_lag {limit} ms"))
        }
        None if request.can_write() || lag_ms <= WARN_ABOVE_MS + SLACK_MS => {}
        None => require(warned, &|| format!("was {lag_ms} ms behind, and got no warning")),
    }
}

/// The writes that raised the highest acknowledged position, in order of time.
#[derive(Clone, Default)]
struct Acknowledged<'a>(Vec<(&'a Attempt, &'a View)>);

impl<'a> Acknowledged<'a> {
    fn push(&mut self, attempt: &'a Attempt, view: &'a View) {
        if self.0.last().is_none_or(|(_, highest)| highest.position < view.position) {
            self.0.push((attempt, view));
        }
    }

    /// The first write that was acknowledged before `time` and is beyond this view.
    fn missed(&self, time: Time, view: &View) -> Option<&'a Attempt> {
        let (first_beyond, _) = self.0.get(self.0.partition_point(|(_, written)| written.position <= view.position))?;
        (first_beyond.end < time).then_some(first_beyond)
    }
}
