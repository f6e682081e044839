//! Says beforehand that a large transaction may keep this site silent, so that it is not taken for lost.
//!
//! A transaction is one log entry and one record. It costs its writer's thread, and then each holder's, a few
//! microseconds a row in one stretch, and a holder may get several at once. So the writer warns its neighbours, and they
//! warn their own members and neighbours. The members put off elections, and the neighbours' bulk loads wait. Other writes
//! are refused as promptly as ever, and a site that is already cut off has warned nobody.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{Moment, SiteId};

use crate::Tuning;
use crate::context::Context;
use crate::run::WriteSet;
use crate::site::Event;

/// Several times what a row takes, for a busy machine's sake.
const TIME_PER_ROW: Duration = Duration::from_micros(5);

pub(super) struct Strain {
    context: Arc<Context>,
    /// Until when this site may be silent, and how much of that its members have been told.
    until: Moment,
    told_until: Moment,
    /// Until when it may send a large update.
    sends_until: Moment,
    /// Until when each neighbour has warned that it may be silent.
    neighbours: BTreeMap<SiteId, Moment>,
}

/// A site's own strain, as it goes in a ping.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Warning {
    silent_for: Duration,
    sends_for: Duration,
}

impl Strain {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context, until: Moment(0), told_until: Moment(0), sends_until: Moment(0), neighbours: BTreeMap::new() }
    }

    /// Whether this site or any neighbour has warned that it may be silent now.
    pub fn is_anywhere(&self, now: Moment) -> bool {
        now < self.until || self.neighbours.values().any(|&until| now < until)
    }

    /// Whether `site` has warned that it may be silent at some time after `moment`.
    pub fn lasts_past(&self, moment: Moment, site: SiteId) -> bool {
        self.neighbours.get(&site).is_some_and(|&until| moment < until)
    }

    /// This site is about to commit `writes`, though it may first wait for their fences. Says whether they are enough
    /// to warn of.
    pub fn expect_commit(&mut self, now: Moment, writes: &WriteSet) -> bool {
        if writes.len() < self.context.tuning.strain_from_rows {
            return false;
        }
        let until = now + time_to_commit(&self.context.tuning, writes.len());
        self.until = self.until.max(until);
        let is_copied = |fragment| self.context.holding(fragment).is_some_and(|held| !held.audience.is_empty());
        if writes.fragments().any(is_copied) {
            self.sends_until = self.sends_until.max(until);
        }
        true
    }

    /// A large update renews the strain as it enters the log and as it leaves, however late that is.
    pub fn note_passing(&mut self, now: Moment, events: &[Event]) {
        let sizes = events.iter().flat_map(Event::updates).map(|update| update.writes.len());
        let rows = sizes.filter(|&rows| rows >= self.context.tuning.strain_from_rows).sum();
        if rows > 0 {
            self.until = self.until.max(now + time_to_commit(&self.context.tuning, rows));
        }
    }

    /// The large updates that a neighbour warns of will strain this site too.
    pub fn expect_updates(&mut self, now: Moment, warning: Warning) {
        let (tuning, longest) = (&self.context.tuning, longest_strain(&self.context.tuning));
        if !warning.sends_for.is_zero() {
            self.until = self.until.max(now + (warning.sends_for.min(longest) + tuning.wait_max).min(longest));
        }
    }

    pub fn expect_silence(&mut self, now: Moment, site: SiteId, warning: Warning) {
        if !warning.silent_for.is_zero() {
            let until = self.neighbours.entry(site).or_default();
            *until = (*until).max(now + warning.silent_for.min(longest_strain(&self.context.tuning)));
        }
    }

    pub fn warning(&self, now: Moment) -> Warning {
        Warning { silent_for: self.until.since(now), sends_for: self.sends_until.since(now) }
    }

    /// How long this site may be silent, if that is news which should be passed on at once.
    pub fn take_news(&mut self, now: Moment) -> Option<Duration> {
        let is_news = self.until.since(self.told_until.max(now)) > self.context.tuning.silence;
        is_news.then(|| {
            self.told_until = self.until;
            self.until.since(now)
        })
    }
}

/// No warning of more is believed, and no run of warnings excuses a longer silence.
pub(crate) fn longest_strain(tuning: &Tuning) -> Duration {
    time_to_commit(tuning, tuning.transaction_rows_max) + tuning.wait_max
}

fn time_to_commit(tuning: &Tuning, rows: usize) -> Duration {
    tuning.wait_max + TIME_PER_ROW * rows.min(tuning.transaction_rows_max) as u32
}
