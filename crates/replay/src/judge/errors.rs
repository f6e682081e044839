//! Checks that an error which depends on the rows or the schema, such as `23505`, was really due.
//!
//! A refused transaction has no position, but one that is sent in one piece and can write has a window. It saw all that
//! its site had acknowledged before it began, and it cannot have seen a write that began after it ended. Somewhere in
//! that stretch of the serial order, PostgreSQL must give it the same error.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use super::Commit;
use crate::history::{Outcome, Record};

const DATA_ERRORS: [&str; 5] = ["23502", "23503", "23505", "23514", "42P01"];

/// A request whose first attempt was refused with one of those errors.
pub struct Refusal<'a> {
    pub record: &'a Record,
    pub code: &'a str,
    /// It ran just after one of the commits with these indexes.
    pub window: RangeInclusive<usize>,
}

/// Moments, each with the highest index of any commit that had passed some step by then.
#[derive(Default)]
struct Timeline(Vec<(Duration, usize)>);

/// `commits` are in position order. The result is in the order of the windows' starts.
pub fn refusals<'a>(records: &'a [Record], commits: &[Commit]) -> Vec<Refusal<'a>> {
    let (mut begun, mut acknowledged) = (Timeline::default(), HashMap::<&str, Timeline>::new());
    for (index, Commit { record, .. }) in commits.iter().enumerate().filter(|(_, commit)| commit.has_written) {
        begun.0.push((record.attempts.first().map_or(Duration::ZERO, |attempt| attempt.began), index));
        let told = record.attempts.iter().find(|attempt| attempt.outcome.position().is_some());
        acknowledged.entry(&record.request.site).or_default().0.extend(told.map(|attempt| (attempt.ended, index)));
    }
    acknowledged.values_mut().chain([&mut begun]).for_each(Timeline::arrange);

    let refusal = |record: &'a Record| {
        let (request, attempt) = (&record.request, record.attempts.first()?);
        let Outcome::Refused(error) = &attempt.outcome else { return None };
        // The trial on PostgreSQL must be rolled back, so it can have no COMMIT of its own.
        let can_be_tried = request.statements().all(|statement| !statement.text.starts_with("BEGIN"));
        let window = acknowledged.get(request.site.as_str())?.before(attempt.began)?..=begun.before(attempt.ended)?;
        (can_be_tried && request.is_one_piece() && request.can_write() && DATA_ERRORS.contains(&error.code.as_str()))
            .then_some(Refusal { record, code: &error.code, window })
    };
    let mut refusals = Vec::from_iter(records.iter().filter_map(refusal));
    refusals.sort_by_key(|refusal| *refusal.window.start());
    refusals
}

impl Timeline {
    fn arrange(&mut self) {
        self.0.sort();
        let mut highest = 0;
        for (_, index) in &mut self.0 {
            highest = highest.max(*index);
            *index = highest;
        }
    }

    fn before(&self, moment: Duration) -> Option<usize> {
        self.0[..self.0.partition_point(|(at, _)| *at < moment)].last().map(|(_, index)| *index)
    }
}
