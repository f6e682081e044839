//! Knows which summaries of unawaited tables are *steady*: read by other sites' writers, and seldom changed. The sites cover those, so that
//! the rare change waits for the holders and the readers need not ask. For any other summary it is the readers that wait.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_base::{LayoutId, Moment, Summary, TableId};
use tidemark_wire::traffic::{SummaryVerdicts, Traffic};

use super::sampler::LISTED_MAX;

/// A new summary is measured for this long before it is covered, which is time for a report from every site.
const TRIAL: Duration = Duration::from_millis(1500);
/// More summaries of one table come only from bounds that are parameters, and are rounded.
const EXACT_MAX: usize = 8;
/// About this many of each summary's reads and writes are remembered, however long ago they were.
const REMEMBERED: f64 = 32.0;
/// A summary stays steady while its changes are at most this many, plus one in this many writes, or one in this many reads.
const STAYS: (f64, f64, f64) = (4.0, 4.0, 3.0);
/// The same for one that is not steady yet.
const BECOMES: (f64, f64, f64) = (1.0, 8.0, 6.0);
/// What comes before the first read of a function's summary, or before the first pause this long, was probably the loading of its table.
const LOADED_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Steadiness {
    summaries: BTreeMap<(TableId, Summary), Counts>,
    /// Of the empty summary, for each table. A write that adds or deletes a row changes every other too.
    existence: BTreeMap<TableId, Counts>,
    /// When to judge although no look is due.
    due_at: Option<Moment>,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    reads: f64,
    changes: f64,
    writes: f64,
    written_at: Moment,
    trial_until: Moment,
    may_be_loading: bool,
}

impl Steadiness {
    pub fn hear(&mut self, now: Moment, traffic: &Traffic, unawaited: &BTreeSet<LayoutId>) {
        for (key @ (table, summary), &(changes, writes)) in traffic.summary_changes.iter().flatten() {
            let is_listed = *summary == Summary::default() && unawaited.contains(&table.layout);
            let has_room = self.existence.len() < LISTED_MAX || self.existence.contains_key(table);
            let existence = (is_listed && has_room).then(|| self.existence.entry(*table).or_default());
            for counts in self.summaries.get_mut(key).into_iter().chain(existence) {
                counts.changes += f64::from(changes);
                (counts.writes, counts.written_at) = (counts.writes + f64::from(writes), now);
            }
        }
        for ((table, pattern), needed) in traffic.needs.iter().filter(|((it, _), _)| unawaited.contains(&it.layout)) {
            let shapes = traffic.shapes.iter().filter(|(shape, _)| {
                shape.remote_reads.iter().any(|it| it.table == *table && it.pattern.as_ref() == Some(pattern))
            });
            let mut key = (*table, needed.clone());
            if !self.summaries.contains_key(&key)
                && self.summaries.keys().filter(|it| it.0 == *table).count() >= EXACT_MAX
            {
                key.1 = needed.rounded();
            }
            if !self.summaries.contains_key(&key) {
                let mut counts = Counts { trial_until: now + TRIAL, ..Counts::default() };
                if let Some(existence) = self.existence.get(table).filter(|it| !it.is_within(STAYS)) {
                    (counts.changes, counts.writes) = (existence.changes.min(REMEMBERED), REMEMBERED);
                }
                self.summaries.insert(key.clone(), counts);
                self.due_at = Some(now);
            }
            let counts = self.summaries.get_mut(&key).expect("it was just listed");
            counts.end_loading();
            counts.reads += shapes.map(|(_, &count)| f64::from(count)).sum::<f64>();
        }
    }

    pub fn is_due(&self, now: Moment) -> bool {
        self.due_at.is_some_and(|at| now >= at)
    }

    /// The verdicts that should follow the `current` ones. What the catalog's functions read is `foreseen`, and steady until it proves otherwise.
    pub fn judge(
        &mut self,
        now: Moment,
        current: Option<&SummaryVerdicts>,
        foreseen: &[(TableId, Summary)],
        is_wanted: impl Fn(TableId) -> bool,
    ) -> Option<SummaryVerdicts> {
        for (key, &is_steady) in current.into_iter().flatten() {
            let doubt = if is_steady { 0.0 } else { REMEMBERED };
            self.summaries.entry(key.clone()).or_insert(Counts { changes: doubt, writes: doubt, ..Counts::default() });
        }
        for key in foreseen {
            self.summaries.entry(key.clone()).or_insert(Counts { may_be_loading: true, ..Counts::default() });
        }
        self.summaries.retain(|&(table, _), _| is_wanted(table));
        self.existence.retain(|&table, _| is_wanted(table));
        // The verdicts travel in pings.
        while self.summaries.len() > LISTED_MAX {
            let least_read = self.summaries.iter().min_by(|a, b| a.1.reads.total_cmp(&b.1.reads));
            self.summaries.remove(&least_read.expect("there are many").0.clone());
        }
        let verdicts = SummaryVerdicts::from_iter(self.summaries.iter_mut().map(|(key, counts)| {
            if counts.writes > 0.0 && now.since(counts.written_at) >= LOADED_AFTER {
                counts.end_loading();
            }
            let was_steady = current.and_then(|it| it.get(key).copied()).unwrap_or_else(|| foreseen.contains(key));
            let is_steady = if was_steady { counts.is_within(STAYS) } else { counts.is_within(BECOMES) };
            (key.clone(), is_steady && (was_steady || now >= counts.trial_until))
        }));
        self.due_at = self.summaries.values().map(|it| it.trial_until).filter(|&until| until > now).min();
        (!verdicts.is_empty()).then_some(verdicts)
    }

    pub fn fade(&mut self) {
        for Counts { reads, changes, writes, .. } in self.summaries.values_mut().chain(self.existence.values_mut()) {
            let kept = (REMEMBERED / reads.max(*writes)).min(1.0);
            [reads, changes, writes].into_iter().for_each(|count| *count *= kept);
        }
    }
}

impl Counts {
    fn is_within(&self, (few, writes, reads): (f64, f64, f64)) -> bool {
        self.changes <= (few + self.writes / writes).max(self.reads / reads)
    }

    fn end_loading(&mut self) {
        if self.may_be_loading {
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::Detail;
    use tidemark_wire::traffic::{RemoteRead, Shape};

    use super::*;

    const SAILINGS: TableId = TableId { layout: LayoutId(4), serial: 1 };

    /// Whether `free > 0` is steady after each second. In each there are so many reads, sell-outs, new rows and plain writes.
    fn steady_after(is_foreseen: bool, seconds: &[[u32; 4]]) -> Vec<bool> {
        let room = Summary::from_iter([(1, Detail::Clamped { low: 0, high: 1 })]);
        let (key, pattern) = ((SAILINGS, room.clone()), Some(room.pattern()));
        let read = RemoteRead { table: SAILINGS, pattern, has_several_writers: false, is_on_backedge: false };
        let (mut steadiness, foreseen) = (Steadiness::default(), Vec::from_iter(is_foreseen.then(|| key.clone())));
        let mut verdicts = steadiness.judge(Moment(0), None, &foreseen, |_| true);
        let look = |(second, &[reads, sold_out, added, plain]): (u64, &[u32; 4])| {
            let (now, writes, mut traffic) = (Moment(second * 1_000_000), sold_out + added + plain, Traffic::default());
            if reads > 0 {
                traffic.shapes.insert(Shape { remote_reads: vec![read.clone()], ..Shape::default() }, reads);
                traffic.needs.insert((SAILINGS, room.pattern()), room.clone());
            }
            let changes =
                [((SAILINGS, Summary::default()), (added, writes)), (key.clone(), (sold_out + added, writes))];
            traffic.summary_changes = (writes > 0).then(|| changes.into());
            steadiness.hear(now, &traffic, &[SAILINGS.layout].into());
            verdicts = steadiness.judge(now, verdicts.as_ref(), &foreseen, |_| true);
            steadiness.fade();
            verdicts.as_ref().is_some_and(|it| it[&key])
        };
        (1..).zip(seconds).map(look).collect()
    }

    #[test]
    fn a_summary_is_steady_after_its_trial_and_for_as_long_as_few_writes_change_it() {
        let [calm, wild] = [[50, 1, 0, 99], [50, 90, 0, 10]];
        let steady = steady_after(false, &[calm, calm, calm, wild, calm, calm]);
        assert_eq!(steady, [false, false, true, false, false, true]);
    }

    #[test]
    fn one_look_up_in_a_table_that_only_grows_makes_no_write_wait() {
        assert_eq!(steady_after(false, &[[0, 0, 100, 0], [1, 0, 0, 0], [0; 4], [0; 4], [0; 4]]), [false; 5]);
    }

    #[test]
    fn the_loading_of_a_table_is_forgotten_once() {
        let [load, pause] = [[0, 0, 100, 0], [0; 4]];
        assert_eq!(steady_after(true, &[load, [1, 0, 0, 0]]), [false, true]);
        let steady = steady_after(true, &[load, pause, pause, pause, load, pause, pause, pause]);
        assert_eq!(steady, [false, false, false, true, false, false, false, false]);
    }
}
