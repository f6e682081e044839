//! Says beforehand that a large transaction may keep this site silent, so that it is not taken for lost.
//!
//! A transaction is one log entry and one record. It costs its writer's thread, and then each holder's, a few
//! microseconds a row in one stretch, and a holder may get several at once. So the writer warns its neighbours, and they
//! warn their own members and neighbours. The members put off elections, and the neighbours' bulk loads wait. Other writes
//! are refused as promptly as ever, and a site that is already cut off has warned nobody.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::Moment;

use crate::Tuning;

/// Several times what a row takes, for a busy machine's sake.
const TIME_PER_ROW: Duration = Duration::from_micros(5);

pub(super) struct Strain {
    tuning: Tuning,
    /// Until when this site may be silent, and how much of that its members have been told.
    until: Moment,
    told_until: Moment,
    /// Until when it may send a large update.
    sends_until: Moment,
}

/// The same, as it goes in a ping.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Warning {
    silent_for: Duration,
    sends_for: Duration,
}

impl Strain {
    pub fn new(tuning: &Tuning) -> Self {
        Self { tuning: tuning.clone(), until: Moment(0), told_until: Moment(0), sends_until: Moment(0) }
    }

    pub fn is_on(&self, now: Moment) -> bool {
        now < self.until
    }

    /// This site is about to commit so many `rows`, though it may first wait for their fences.
    pub fn expect_commit(&mut self, now: Moment, rows: usize, is_copied: bool) {
        let until = now + time_to_commit(&self.tuning, rows);
        self.until = self.until.max(until);
        if is_copied {
            self.sends_until = self.sends_until.max(until);
        }
    }

    /// Takes in a neighbour's warning, and returns until when that neighbour may be silent, if at all.
    pub fn hear(&mut self, now: Moment, warning: Warning) -> Option<Moment> {
        let longest = longest_strain(&self.tuning);
        if !warning.sends_for.is_zero() {
            self.until = self.until.max(now + (warning.sends_for.min(longest) + self.tuning.wait_max).min(longest));
        }
        (!warning.silent_for.is_zero()).then(|| now + warning.silent_for.min(longest))
    }

    pub fn warning(&self, now: Moment) -> Warning {
        Warning { silent_for: self.until.since(now), sends_for: self.sends_until.since(now) }
    }

    /// How long this site may be silent, if that is news which should be passed on at once.
    pub fn take_news(&mut self, now: Moment) -> Option<Duration> {
        let is_news = self.until.since(self.told_until.max(now)) > self.tuning.silence;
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
