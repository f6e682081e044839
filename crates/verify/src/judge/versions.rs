//! Each change appends one item and adds one to `_version`, so all through a row's life the two differ by a constant.

use std::collections::HashMap;

use super::history::History;
use super::lists::Life;
use super::{Promise, Verdict};

/// The version that each life began with, if anybody read it.
pub type Bases = HashMap<Life, i64>;

pub fn check(history: &History, verdict: &mut Verdict) -> Bases {
    let mut first_reads = HashMap::new();
    for attempt in &history.record.attempts {
        for (step, row) in attempt.answers().flat_map(|(step, rows)| rows.iter().map(move |row| (step, row))) {
            // Nothing is promised of the version that a transaction sees after its own change.
            let Some(version) = row.version.filter(|_| row.items.last() != Some(&attempt.request.id)) else { continue };
            let (key, base) = ((step.fragment, row.key), version + 1 - row.items.len() as i64);
            let (first_base, first_reader) = *first_reads.entry((key, row.items[0])).or_insert((base, attempt));
            verdict.require(Promise::Versions, base == first_base, attempt.end, || {
                let (reader, key, earlier) = (history.describe(attempt), history.key(key), history.describe(first_reader));
                let changes = row.items.len();
                format!("{reader} saw {key} at version {version} after {changes} changes, but by {earlier} it began at {first_base}.")
            });
        }
    }
    first_reads.into_iter().map(|(life, (base, _))| (life, base)).collect()
}
