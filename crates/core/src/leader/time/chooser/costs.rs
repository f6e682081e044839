//! How long writers would wait under a choice of lanes, and the search for the best choice.
//!
//! The estimates are rough, and are of the longer waits and not the mean. They need only tell good choices from bad.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::{Summary, TableId};
use tidemark_wire::traffic::{LateTables, RemoteRead, Shape};

/// A summary that more of its table's writers change than this is not promised. Each would wait for a fence.
const CHANGED_SHARE_MAX: f64 = 0.5;
/// A table that this share of all writers write keeps its fences standing, so its readers on a backedge wait too.
const BUSY_SHARE: f64 = 0.05;
/// How many writes must have been seen, to say how often they change a summary.
const MEASURED_FROM: f64 = 4.0;
/// No choice may slow down a kind of transaction that has this share of all writers.
const MAJOR_SHARE: f64 = 0.25;
/// What a transaction costs, in periods, if it needs exact late rows from several sites. It holds the late clock for a chain of them, and others' turns wait.
/// Many of them overload the late lane, so this is the dearest of all.
const CHAIN_PERIODS: f64 = 12.0;
/// The same if it writes early rows from the late lane, or holds early rows `FOR UPDATE`. All their readers wait with it.
const SPANNING_PERIODS: f64 = 10.0;

/// With one lane, how much longer the period gets if [`BUSY_SHARE`] of all writers hold the tides for their leases, and at most.
/// Each site's hold adds to the round, and a longer round makes more blocks lose, so periods of a second have been seen.
const LEASED_PERIODS: (f64, f64) = (1.5, 4.0);

/// The sum of the sites' reports, with older ones counting for less.
#[derive(Default)]
pub(super) struct Workload {
    pub shapes: BTreeMap<Shape, f64>,
    /// For each table and pattern: the candidate that covers its reads.
    pub candidates: BTreeMap<(TableId, Summary), Summary>,
    /// For each candidate: how many transactions changed it, and how many wrote its table.
    pub changes: BTreeMap<(TableId, Summary), (f64, f64)>,
}

/// The network's delays, in any one unit.
#[derive(Clone, Copy)]
pub(super) struct Delays {
    /// Between two tides.
    pub period: f64,
    /// For a turn, or for the start of a fence on a summary.
    pub turn: f64,
}

impl Workload {
    pub fn writers(&self) -> f64 {
        self.shapes.values().sum()
    }

    /// Forgets the kinds of transaction that write such tables, and those tables' candidates.
    pub fn forget_tables(&mut self, is_gone: impl Fn(TableId) -> bool) {
        self.shapes.retain(|shape, _| !shape.writes.iter().copied().any(&is_gone));
        self.candidates.retain(|&(table, _), _| !is_gone(table));
    }

    pub fn has_remote_reads(&self) -> bool {
        self.shapes.keys().any(|shape| !shape.remote_reads.is_empty())
    }

    /// Whether it is known how often each candidate changes, for every table that is written.
    pub fn is_measured(&self) -> bool {
        let is_known = |(&(table, _), summary): (&(TableId, Summary), &Summary)| {
            let written = self.changes.get(&(table, summary.clone())).map_or(0.0, |&(_, written)| written);
            self.write_share(table) < BUSY_SHARE || written >= MEASURED_FROM
        };
        self.candidates.iter().all(is_known)
    }

    /// The mean of all writers' waits, if `late` were in force.
    pub fn cost(&self, late: &LateTables, delays: Delays) -> f64 {
        self.shapes.iter().map(|(shape, count)| count * self.wait(shape, late, delays)).sum::<f64>() / self.writers()
    }

    /// Whether `late` would make any common kind of transaction wait longer than it does with one lane.
    pub fn slows_a_major_kind(&self, late: &LateTables, delays: Delays) -> bool {
        let mut by_writes: BTreeMap<&[TableId], (f64, f64)> = BTreeMap::new();
        for (shape, count) in &self.shapes {
            let (total, slower) = by_writes.entry(&shape.writes).or_default();
            *total += count;
            *slower += count * (self.wait(shape, late, delays) - self.wait(shape, &LateTables::new(), delays));
        }
        by_writes.into_values().any(|(total, slower)| total >= MAJOR_SHARE * self.writers() && slower > 0.0)
    }

    /// The cheapest choice that it finds with the commonest writes in the late lane. It starts with every written table
    /// late, and then moves one table, or one transaction's tables, across for as long as that helps.
    pub fn best_lanes(&self, current: &LateTables, delays: Delays) -> LateTables {
        let mut counts: BTreeMap<&[TableId], f64> = BTreeMap::new();
        for (shape, count) in self.shapes.iter().filter(|(shape, _)| !shape.writes.is_empty()) {
            *counts.entry(&shape.writes).or_default() += count;
        }
        let Some((&commonest, _)) = counts.iter().max_by(|one, other| one.1.total_cmp(other.1)) else {
            return current.clone();
        };
        let written = counts.keys().flat_map(|writes| writes.iter().copied());
        let mut all = current.clone();
        all.extend(BTreeSet::from_iter(written.clone()).into_iter().map(|it| (it, self.summary_for(it, current))));
        // A table that has not been written lately stays where it is, unless its readers gain by its going early.
        let read = self.shapes.keys().flat_map(|shape| &shape.remote_reads).map(|read| read.table);
        let tables: BTreeSet<_> = written.chain(read.filter(|table| current.contains_key(table))).collect();
        let singles = tables.iter().map(std::slice::from_ref);
        let moves: Vec<_> = counts.keys().copied().chain(singles).collect();
        let mut best = all.clone();
        let mut least = self.cost(&best, delays);
        for _ in 0..2 * tables.len() {
            let moved = |(&tables, to_late): (&&[TableId], bool)| {
                let mut late = best.clone();
                for table in tables.iter().filter(|table| !commonest.contains(table)) {
                    if to_late {
                        late.insert(*table, all[table].clone())
                    } else {
                        late.remove(table)
                    };
                }
                (self.cost(&late, delays), late)
            };
            let options = moves.iter().flat_map(|tables| [(tables, false), (tables, true)]).map(moved);
            match options.min_by(|one, other| one.0.total_cmp(&other.0)).filter(|(cost, _)| *cost < least * 0.999) {
                Some(better) => (least, best) = better,
                None => break,
            }
        }
        best
    }

    /// All that other sites' writers need of `table`, and that its writers seldom change. A wider summary that is in force
    /// stays, if it is still seldom changed.
    fn summary_for(&self, table: TableId, current: &LateTables) -> Option<Summary> {
        let is_steady = |summary: &&Summary| self.changed_share(table, summary) <= CHANGED_SHARE_MAX;
        let candidates = self.candidates.iter().filter(|((of, _), _)| *of == table).map(|(_, summary)| summary);
        let in_force = current.get(&table).and_then(Option::as_ref);
        candidates.chain(in_force).filter(is_steady).cloned().reduce(|mut all, summary| {
            all.widen(&summary);
            all
        })
    }

    fn wait(&self, shape: &Shape, late: &LateTables, Delays { period, turn }: Delays) -> f64 {
        if late.is_empty() {
            let is_fenced = |read: &RemoteRead| read.is_on_backedge && self.write_share(read.table) >= BUSY_SHARE;
            let waits = shape.has_eager_peers || shape.remote_reads.iter().any(is_fenced);
            return if waits { period * self.stretch_by_leases() } else { 0.0 };
        }
        let remote = shape.remote_reads.iter().map(|read| &read.table);
        if shape.writes.iter().any(|table| !late.contains_key(table)) {
            let touches_late =
                shape.writes.iter().chain(&shape.own_reads).chain(remote).any(|it| late.contains_key(it));
            // With partners on both sides its turn is part of a chain, which at worst is as long as the tides' way.
            let for_turn =
                if shape.remote_reads.iter().any(|read| read.has_several_writers) { period.max(turn) } else { turn };
            // Its answer then waits about as long again for the present.
            let is_spanning = touches_late || shape.holds_rows;
            return if is_spanning { period * SPANNING_PERIODS } else { for_turn + turn };
        }
        let of_read = |read: &RemoteRead| {
            let Some(promised) = late.get(&read.table) else { return 0.0 };
            let needed = read.pattern.as_ref().and_then(|pattern| self.candidates.get(&(read.table, pattern.clone())));
            match promised.as_ref().zip(needed) {
                Some((promised, needed)) if promised.covers(needed) => 0.0,
                _ if read.has_several_writers => (CHAIN_PERIODS * period).max(turn),
                _ => turn,
            }
        };
        let of_write = |table: &TableId| late[table].as_ref().map_or(0.0, |it| turn * self.changed_share(*table, it));
        shape.remote_reads.iter().map(of_read).chain(shape.writes.iter().map(of_write)).fold(0.0, f64::max)
    }

    /// The share of the table's writers that change `summary`. If it has not been measured itself, the most of any that it
    /// covers. One that nobody has measured counts as always changed.
    fn changed_share(&self, table: TableId, summary: &Summary) -> f64 {
        let parts = self.changes.iter().filter(|((of, part), _)| *of == table && summary.covers(part));
        parts.map(|(_, (changed, written))| changed / written).reduce(f64::max).unwrap_or(1.0)
    }

    /// The period that is measured with two lanes does not show this, since those blocks then leave the tides alone.
    fn stretch_by_leases(&self) -> f64 {
        let leased = self.shapes.iter().filter(|(shape, _)| shape.holds_rows && !shape.remote_reads.is_empty());
        let share = leased.map(|(_, count)| count).sum::<f64>() / self.writers();
        (1.0 + (LEASED_PERIODS.0 - 1.0) * share / BUSY_SHARE).min(LEASED_PERIODS.1)
    }

    fn write_share(&self, table: TableId) -> f64 {
        let writing = self.shapes.iter().filter(|(shape, _)| shape.writes.contains(&table));
        writing.map(|(_, count)| count).sum::<f64>() / self.writers()
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::{Detail, LayoutId};

    use super::*;

    const PLANS: TableId = table(1);
    const SAILINGS: TableId = table(2);
    const BOOKINGS: TableId = table(3);
    const POOLS: TableId = table(4);
    const LEASES: TableId = table(5);
    const FAR: Delays = Delays { period: 500.0, turn: 130.0 };

    const fn table(serial: u32) -> TableId {
        TableId { layout: LayoutId::PRIVATE, serial }
    }

    fn has_room() -> Summary {
        Summary::from_iter([(1, Detail::Clamped { low: 0, high: 1 })])
    }

    fn read(table: TableId, summary: Option<Summary>, has_several_writers: bool) -> RemoteRead {
        RemoteRead { table, pattern: summary.map(|it| it.pattern()), has_several_writers, is_on_backedge: true }
    }

    /// Bookings that read `room` of their partners, beside cancellations, replans and leases.
    fn shipping(room: RemoteRead) -> Workload {
        let shape = |writes: &[TableId], remote_reads: &[RemoteRead]| Shape {
            writes: writes.to_vec(),
            remote_reads: remote_reads.to_vec(),
            has_eager_peers: true,
            ..Shape::default()
        };
        let shapes = [
            (shape(&[SAILINGS, BOOKINGS], &[read(PLANS, None, true), room]), 28.0),
            (shape(&[SAILINGS, BOOKINGS], &[]), 20.0),
            (shape(&[PLANS], &[read(PLANS, None, false)]), 4.0),
            (shape(&[POOLS, LEASES], &[read(POOLS, None, true)]), 3.0),
        ];
        let candidates = [((SAILINGS, has_room().pattern()), has_room())].into();
        Workload { shapes: shapes.into(), candidates, changes: [((SAILINGS, has_room()), (0.1, 48.0))].into() }
    }

    fn gain(workload: &Workload, delays: Delays) -> f64 {
        let none = LateTables::new();
        workload.cost(&workload.best_lanes(&none, delays), delays) / workload.cost(&none, delays)
    }

    #[test]
    fn the_tables_that_the_commonest_writers_change_are_late_and_those_that_they_read_exactly_are_early() {
        let workload = shipping(read(SAILINGS, Some(has_room()), false));
        let late = workload.best_lanes(&LateTables::new(), FAR);
        assert_eq!(late, [(SAILINGS, Some(has_room())), (BOOKINGS, None)].into());
        assert!(gain(&workload, FAR) < 0.3 && !workload.slows_a_major_kind(&late, FAR));
    }

    #[test]
    fn exact_reads_pay_only_if_each_names_one_partner_and_tides_are_far_apart() {
        assert!(gain(&shipping(read(SAILINGS, None, false)), FAR) < 0.5);
        assert!(gain(&shipping(read(SAILINGS, None, false)), Delays { period: 100.0, ..FAR }) > 0.9);
        assert!(gain(&shipping(read(SAILINGS, None, true)), FAR) > 1.0);
    }

    #[test]
    fn exact_reads_pay_even_with_close_tides_if_their_blocks_often_hold_those_tides() {
        let mut workload = shipping(read(SAILINGS, None, false));
        let (booking, _) = workload.shapes.iter().find(|(shape, _)| shape.remote_reads.len() == 2).unwrap();
        workload.shapes.insert(Shape { holds_rows: true, ..booking.clone() }, 4.0);
        assert!(gain(&workload, Delays { period: 100.0, ..FAR }) < 0.7);
    }

    #[test]
    fn a_table_that_became_late_while_it_was_loaded_goes_early_once_it_is_only_consulted() {
        let mut workload = shipping(read(SAILINGS, Some(has_room()), false));
        workload.shapes.retain(|shape, _| shape.writes.contains(&SAILINGS));
        let late = workload.best_lanes(&[(PLANS, None), (SAILINGS, None), (LEASES, None)].into(), FAR);
        assert_eq!(late, [(SAILINGS, Some(has_room())), (BOOKINGS, None), (LEASES, None)].into());
    }

    #[test]
    fn a_summary_that_most_writes_change_is_not_promised() {
        let mut workload = shipping(read(SAILINGS, Some(has_room()), false));
        workload.changes.insert((SAILINGS, has_room()), (40.0, 48.0));
        assert_eq!(workload.best_lanes(&[(SAILINGS, Some(has_room()))].into(), FAR)[&SAILINGS], None);
    }
}
