//! Draws transactions. Few keys and few tables, so that they meet.

use std::time::Duration;

use tidemark_base::{Fragment, LayoutId, Mode, NodeId, Placement, Position, SiteId, Summary, TableId};
use tidemark_core::{Freshness, Input, LateTables, LockerId, Ticket};

use crate::check::Violation;
use crate::clients::Terms;
use crate::dice::Dice;
use crate::machine::Task;
use crate::program::{Op, Place, counter_up_to};
use crate::simulation::{Event, Simulation};

/// The serial of the one table of each layout that always exists.
pub const FIXED_SERIAL: u32 = 1;

/// How one seed's clients behave. The shares are of transactions, or of operations.
#[derive(Clone, Debug, Default)]
pub struct Habits {
    /// Zero for no work at all.
    gap_max: Duration,
    keys: u8,
    reads_max: usize,
    padding_max: u16,
    read_only: f64,
    multi_statement: f64,
    scans: f64,
    deletes: f64,
    derived: f64,
    comparing: f64,
    queueing: f64,
    feeds: f64,
    /// Whether some reads ask where a feed ends.
    pub asks_for_last_changes: bool,
    summaries: f64,
    additions: f64,
    /// The share of transactions that write only one table.
    single_minded: f64,
    /// The longest time between two choices of lanes. Zero for none.
    choice_gap_max: Duration,
    pub ddl: f64,
    long: f64,
    bulk: f64,
    failing: f64,
    trespassing: f64,
    demanding: f64,
    impatient: f64,
    /// The share of reads that come on a connection that has read before.
    pub loyal: f64,
    /// How many transactions meet after the heal.
    pub burst: usize,
}

pub struct Workload {
    /// By rank.
    pub holdings: Vec<Vec<(Fragment, Mode)>>,
    /// Each has one table that always exists, and one that DDL makes and drops. That one's name is the layout's number.
    pub layouts: Vec<LayoutId>,
    late_tables: Vec<LayoutId>,
    programs_made: u64,
}

impl Habits {
    pub fn draw(dice: &mut Dice) -> Self {
        Self {
            gap_max: Duration::from_millis(dice.pick(&[5, 15, 15, 40, 150])),
            keys: dice.pick(&[1, 3, 8, 8, 30]),
            reads_max: 2,
            padding_max: dice.pick(&[0, 0, 0, 200, 200, 700]),
            read_only: dice.pick(&[0.3, 0.5, 0.7]),
            multi_statement: dice.pick(&[0.0, 0.1, 0.3]),
            scans: dice.pick(&[0.0, 0.2, 0.6]),
            deletes: dice.pick(&[0.0, 0.1, 0.4]),
            derived: dice.pick(&[0.0, 0.1, 0.5]),
            feeds: dice.pick(&[0.0, 0.1, 0.3]),
            asks_for_last_changes: false,
            ddl: dice.pick(&[0.0, 0.0, 0.01, 0.05]),
            long: dice.pick(&[0.0, 0.0, 0.02, 0.2]),
            bulk: dice.pick(&[0.0, 0.0, 0.03, 0.15]),
            failing: dice.pick(&[0.0, 0.05]),
            trespassing: dice.pick(&[0.0, 0.0, 0.02]),
            demanding: dice.pick(&[0.0, 0.05, 0.3]),
            impatient: dice.pick(&[0.0, 0.05, 0.2]),
            burst: dice.pick(&[4, 16]),
            loyal: dice.pick(&[0.1, 0.6]),
            queueing: dice.pick(&[0.0, 0.0, 0.1, 0.7]),
            comparing: dice.pick(&[0.0, 0.1, 0.4]),
            summaries: dice.pick(&[0.0, 0.3, 0.8]),
            additions: dice.pick(&[0.0, 0.3, 0.8]),
            single_minded: dice.pick(&[0.0, 0.9]),
            choice_gap_max: Duration::from_millis(dice.pick(&[0, 0, 0, 1500, 8000])),
        }
    }

    pub fn favour_hot_rows(&mut self, dice: &mut Dice) {
        (self.gap_max, self.read_only) = (Duration::from_millis(dice.pick(&[4, 10])), 0.2);
        (self.keys, self.burst) = (dice.pick(&[1, 3, 8]), 32);
    }

    pub fn favour_lanes(&mut self, dice: &mut Dice) {
        (self.gap_max, self.read_only) = (Duration::from_millis(dice.pick(&[5, 15])), 0.3);
        (self.summaries, self.additions) = (dice.pick(&[0.5, 0.9, 1.0]), dice.pick(&[0.5, 0.9]));
        (self.single_minded, self.keys) = (dice.pick(&[0.8, 1.0]), dice.pick(&[1, 3, 8]));
        self.choice_gap_max = Duration::from_millis(dice.pick(&[400, 2000, 10_000]));
    }

    /// One copy sends a reader back in time, and it then looks at many others.
    pub fn favour_wide_reads(&mut self, dice: &mut Dice) {
        (self.gap_max, self.read_only, self.scans) = (Duration::from_millis(8), 0.6, 0.6);
        (self.keys, self.reads_max, self.deletes) = (dice.pick(&[3, 8]), 5, dice.pick(&[0.1, 0.4]));
    }
}

impl Workload {
    /// For clients that use what any of `placements` gives their site. The first has every site and every table.
    pub fn new(placements: &[&Placement]) -> Self {
        let placement = placements[0];
        // By name, so that the ids which a seed has drawn have no bearing on the work that it draws.
        let by_name = |site| {
            let of_site = placements.iter().filter(|placement| placement.has_site(site));
            let mut held: Vec<_> = of_site.flat_map(|placement| placement.holdings(site)).collect();
            held.sort_by_key(|&(layout, owner, _)| (placement.layout_name(layout), placement.owner_name(owner)));
            held.into_iter()
        };
        let held = |site| {
            let fixed = |layout, owner| Fragment { table: TableId { layout, serial: FIXED_SERIAL }, owner };
            by_name(site).map(|(layout, owner, holding)| (fixed(layout, owner), holding.mode)).collect()
        };
        let mut layouts: Vec<_> = by_name(placement.site_at(0)).map(|(layout, ..)| layout).collect();
        layouts.dedup();
        Self { holdings: placement.sites().map(held).collect(), layouts, late_tables: Vec::new(), programs_made: 0 }
    }

    pub fn next_id(&mut self) -> u64 {
        self.programs_made += 1;
        self.programs_made
    }
}

/// The rows of the same layout and owner as `fragment`, but in the table that DDL makes and drops.
pub fn named_beside(fragment: Fragment) -> Place {
    Place::Named { name: fragment.table.layout.0 as u8, owner: fragment.owner }
}

pub fn create_or_drop(layout: LayoutId) -> Op {
    Op::CreateOrDrop { name: layout.0 as u8, layout }
}

impl Simulation {
    pub(crate) fn draw_work(&mut self) -> Result<(), Violation> {
        if self.mix.habits.gap_max.is_zero() {
            return Ok(());
        }
        let gap = self.dice.up_to(self.mix.habits.gap_max);
        self.schedule(gap, Event::DrawWork);
        let site = self.draw_site();
        let node = NodeId { site, member: self.dice.below(self.placement().nodes(site).len()) as u8 };
        let freshness = self.draw_freshness();
        let can_write = !self.dice.chance(self.mix.habits.read_only);
        if self.dice.chance(self.mix.habits.multi_statement) {
            let statements = (0..self.dice.within(2..=4)).map(|_| self.draw_ops(node.site, can_write)).collect();
            return self.begin_snapshot(node, statements, freshness, can_write);
        }
        if can_write && self.dice.chance(self.mix.habits.queueing) {
            let locker = LockerId(self.workload.next_id());
            return self.join(node, locker, Vec::new());
        }
        let ops = self.draw_ops(node.site, can_write);
        if !can_write {
            return self.begin_read(node, ops, freshness);
        }
        let timeout = self.dice.chance(self.mix.habits.impatient).then(|| self.dice.millis(1..=3000));
        let ticket = self.submit_with(
            node,
            ops,
            Terms { freshness, timeout, awaits_standby: self.awaits_standby(node.site), ..Terms::default() },
        )?;
        if self.dice.chance(self.mix.habits.impatient) {
            let longest = self.dice.pick(&[2, 300]);
            let patience = self.dice.millis(0..=longest);
            self.assign(node, patience, Task::Input(Input::Cancel(Ticket(ticket))));
        }
        Ok(())
    }

    /// Any site may propose any lanes, however little sense they make. Half the time only the summaries change.
    pub(crate) fn draw_lanes(&mut self) {
        if self.mix.habits.choice_gap_max.is_zero() || self.is_healed {
            return;
        }
        let gap = self.dice.up_to(self.mix.habits.choice_gap_max);
        self.schedule(gap, Event::DrawLanes);
        let mut late = std::mem::take(&mut self.workload.late_tables);
        if late.is_empty() || self.dice.chance(0.5) {
            let share = self.dice.pick(&[0.0, 0.6, 0.6, 0.6, 1.0]);
            late = self.dice.some(&self.workload.layouts, share);
        }
        self.workload.late_tables.clone_from(&late);
        let table =
            |layout| (TableId { layout, serial: FIXED_SERIAL }, self.dice.chance(0.85).then(|| self.draw_summary()));
        let late = late.into_iter().map(table).collect();
        let site = self.draw_site();
        self.choose_lanes(site, late);
    }

    /// Has the leader of `site`, if there is one, propose these tables for the late lanes.
    pub fn choose_lanes(&mut self, site: SiteId, late: LateTables) {
        if let Some(leader) = self.leader(site) {
            self.assign(leader, Duration::ZERO, Task::Input(Input::ChooseLanes(late)));
        }
    }

    fn draw_summary(&mut self) -> Summary {
        match self.dice.pick(&[0, 1, 1, 1, 1, 3, 3]) {
            0 => Summary::default(),
            most => counter_up_to(most),
        }
    }

    fn draw_freshness(&mut self) -> Freshness {
        let share = self.mix.habits.demanding;
        let max_lag = self.dice.chance(share).then(|| Duration::from_millis(self.dice.pick(&[0, 100, 500, 3000])));
        let after = self.dice.chance(share).then(|| {
            let site = self.draw_site();
            self.history.acknowledged.get(&site).copied().unwrap_or(Position::MIN)
        });
        Freshness { max_lag, after }
    }

    pub(crate) fn draw_ops(&mut self, site: SiteId, can_write: bool) -> Vec<Op> {
        let mut ops = self.draw_ops_on_tables(site, can_write);
        // As in SQL, whoever looks a table up also looks at the roles.
        if ops.iter().any(|op| matches!(op.place(), Some(Place::Named { .. }))) {
            ops.insert(0, Op::ListRoles);
        }
        ops
    }

    fn draw_ops_on_tables(&mut self, site: SiteId, can_write: bool) -> Vec<Op> {
        let habits = self.mix.habits.clone();
        let reads_max = if can_write { 2 } else { habits.reads_max };
        let mut ops: Vec<_> = (0..self.dice.below(reads_max + 1) + usize::from(!can_write))
            .map(|_| self.draw_read(site, can_write))
            .collect();
        if self.dice.chance(habits.ddl) {
            ops.extend([Op::ListTables, Op::ListRoles]);
        }
        if !can_write {
            return ops;
        }
        if self.dice.chance(habits.ddl) {
            ops.extend(self.dice.chance(0.3).then_some(Op::ReclaimTables));
            let layout = self.dice.pick(&self.workload.layouts);
            let is_of_role = !matches!(ops.last(), Some(Op::ReclaimTables)) && self.dice.chance(0.5);
            ops.push(if is_of_role { Op::CreateOrDropRole(layout.0 as u8) } else { create_or_drop(layout) });
            if self.dice.chance(0.2) {
                ops.push(Op::Hold(self.draw_place(site, Mode::is_writable)));
            }
        } else if habits.ddl > 0.0 && self.dice.chance(habits.ddl) {
            ops.extend([Op::ListTables, Op::ListRoles, Op::FollowOlderSchemas { all_sites: false }]);
        }
        let only = self.dice.chance(habits.single_minded).then(|| self.draw_place(site, Mode::is_writable));
        for _ in 0..self.dice.pick(&[0, 1, 1, 1, 1, 1, 1, 2, 2, 3, 7]) {
            let place = only.unwrap_or_else(|| self.draw_place(site, Mode::is_writable));
            ops.push(self.draw_write(place));
        }
        if self.dice.chance(habits.bulk) {
            let place = self.draw_place(site, Mode::is_writable);
            let (first, deletes) = (self.draw_key(), self.dice.chance(0.4));
            ops.extend(
                (first..first + 20).map(|key| if deletes { Op::Delete(place, key) } else { Op::put(place, key) }),
            );
        }
        if self.dice.chance(habits.long) {
            ops.insert(self.dice.below(ops.len() + 1), Op::Compute(100_000));
        }
        if self.dice.chance(0.3) {
            ops.push(self.draw_read(site, true));
        }
        if self.dice.chance(habits.failing) {
            ops.push(Op::Fail);
        }
        ops
    }

    fn draw_read(&mut self, site: SiteId, can_write: bool) -> Op {
        let place = self.draw_place(site, |mode| !can_write || mode != Mode::Report);
        if self.dice.chance(self.mix.habits.summaries) {
            let key = (!self.dice.chance(self.mix.habits.scans)).then(|| self.draw_key());
            return Op::Summarize { place, key, summary: self.draw_summary() };
        }
        if self.mix.habits.asks_for_last_changes
            && self.dice.chance(if can_write { self.mix.habits.feeds / 8.0 } else { 0.3 })
        {
            return Op::LastChange(place);
        }
        if self.dice.chance(self.mix.habits.feeds / if can_write { 8.0 } else { 1.0 }) {
            let furthest = self.dice.pick(&[0, 10, 100]);
            return Op::Changes {
                place,
                after_seq: self.dice.within(0..=furthest),
                limit: self.dice.pick(&[1, 5, 100]),
            };
        }
        if !self.dice.chance(self.mix.habits.scans) {
            return Op::Get(place, self.draw_key());
        }
        let (one, other) = (self.draw_key(), self.draw_key());
        Op::Scan {
            place,
            from: self.dice.chance(0.6).then_some(one.min(other)),
            to: self.dice.chance(0.6).then_some(one.max(other) + 1),
            backward: self.dice.chance(0.5),
            limit: self.dice.pick(&[1, 1, 2, 5, 100]),
        }
    }

    fn draw_write(&mut self, place: Place) -> Op {
        if self.dice.chance(self.mix.habits.additions) {
            Op::Add { place, key: self.draw_key(), amount: self.dice.pick(&[-2, -1, 1, 1, 2]) }
        } else if self.dice.chance(self.mix.habits.deletes) {
            Op::Delete(place, self.draw_key())
        } else if self.dice.chance(self.mix.habits.comparing) {
            let highest = self.dice.pick(&[3, 10, 40]);
            Op::CompareAndSet { place, key: self.draw_key(), version: self.dice.within(1..=highest) }
        } else if self.dice.chance(self.mix.habits.derived) {
            Op::PutDerived { place, keys: self.mix.habits.keys }
        } else {
            let padding = self.dice.within(0..=self.mix.habits.padding_max.into()) as u32;
            Op::Put { place, key: self.draw_key(), padding }
        }
    }

    pub(crate) fn draw_place(&mut self, site: SiteId, is_fit: impl Fn(Mode) -> bool) -> Place {
        let held = &self.workload.holdings[self.rank_of(site)];
        let fit: Vec<_> = held.iter().filter(|(_, mode)| is_fit(*mode)).map(|&(fragment, _)| fragment).collect();
        let mut fragment = self.dice.pick(&fit);
        if fragment.table.layout == LayoutId::PRIVATE {
            // Less can go wrong with those, so they get half their share.
            fragment = self.dice.pick(&fit);
        }
        if self.dice.chance(self.mix.habits.trespassing) {
            let owners = Vec::from_iter(self.placement().owners());
            fragment.owner = self.dice.pick(&owners);
        }
        if self.mix.habits.ddl > 0.0 && self.dice.chance(0.4) { named_beside(fragment) } else { Place::Fixed(fragment) }
    }

    /// Key 0 is hot.
    pub(crate) fn draw_key(&mut self) -> u8 {
        if self.dice.chance(0.2) { 0 } else { self.dice.below(self.mix.habits.keys.into()) as u8 }
    }
}
