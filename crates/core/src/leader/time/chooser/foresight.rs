//! The lanes that the cluster file and the catalog call for, before any sample has been taken.
//!
//! The late lane gets the [unawaited](super::awaiting) tables, and whatever a function writes together with them. It gets the tables
//! that no other site holds as well, unless a function writes them in the early lane. With one lane their writes were local, and so they stay.
//!
//! So it is with the *hidden* tables, which any write may bring with it: notifications, claims and the counters of sequences.
//!
//! It is only a start. Once samples show what writers read of other sites, the [decider](super::decider) goes by those.

use std::collections::BTreeSet;

use tidemark_base::{CatalogUses, FunctionUses, LanePolicy, LayoutId, OutagePolicy, Plan, Summary, TableId};
use tidemark_wire::traffic::{LateTables, Verdicts};

use super::sampler::LISTED_MAX;

#[derive(Default)]
pub(super) struct Foresight {
    /// Empty if nothing calls for two lanes.
    pub late: LateTables,
    /// The tables that belong in the early lane, if there are two.
    pub early: BTreeSet<TableId>,
    /// The hidden tables, in the order in which they get room in the late lane. They are listed even if nothing calls for it.
    pub hidden: Vec<TableId>,
}

impl Foresight {
    /// `verdicts` are those of the cluster file and the catalog.
    pub fn new(plan: &Plan, uses: &CatalogUses, verdicts: &Verdicts) -> Self {
        let has_verdict = |table: &TableId, is_late| verdicts.get(&table.layout) == Some(&is_late);
        // Rows that a group owns are shared, although the cluster file need not name their table.
        let is_unshared =
            |table: &TableId| table.layout == LayoutId::PRIVATE && plan.placement.spec().groups.is_empty();
        let runs_late = |function: &&FunctionUses| {
            let writes = || function.writes.iter();
            writes().any(|it| has_verdict(it, true)) && !writes().any(|it| has_verdict(it, false))
                || writes().all(is_unshared)
        };
        let writers = uses.functions.iter().filter(|function| !function.writes.is_empty());
        let (in_late, in_early): (Vec<_>, Vec<_>) = writers.partition(runs_late);
        let is_written =
            |functions: &[&FunctionUses], table: &TableId| functions.iter().any(|it| it.writes.contains(table));

        let is_needed = |table: &TableId| has_verdict(table, true) || is_written(&in_late, table);
        let is_needed = |table: &TableId| match uses.hidden.get(table) {
            Some(Some(filled)) => is_needed(filled),
            _ => table.goes_with_rows() || is_needed(table),
        };
        let mut hidden = Vec::from_iter(uses.hidden.keys().copied());
        hidden.sort_by_key(|table| !is_needed(table));

        let mut foresight = Self { hidden, ..Self::default() };
        for (table, indexes) in &uses.tables {
            let with_indexes = [table].into_iter().chain(indexes).copied();
            let is_late = has_verdict(table, true) || is_written(&in_late, table);
            if !is_late && (has_verdict(table, false) || is_written(&in_early, table)) {
                foresight.early.extend(with_indexes);
            } else if is_late || table.layout == LayoutId::PRIVATE {
                foresight.late.extend(with_indexes.map(|table| (table, None)));
            }
        }
        // A writer that needs more of other sites' late rows would take turns. Only samples can say whether that pays.
        let mut takes_turns = false;
        for (table, needed) in in_late.iter().flat_map(|function| &function.needs) {
            let Some(summary) = foresight.late.get_mut(table).filter(|_| has_verdict(table, true)) else { continue };
            match needed.as_ref().filter(|needed| needed.only_clamps()) {
                Some(needed) => widen(summary, needed),
                None => takes_turns = true,
            }
        }
        let is_declared = foresight.late.keys().any(|table| plan.declares_late(table.layout));
        let pays = match plan.settings.lane_policy() {
            LanePolicy::Off => false,
            LanePolicy::On => true,
            LanePolicy::Auto if plan.settings.outages == OutagePolicy::Carry => true,
            LanePolicy::Auto => (is_declared || !takes_turns) && !plan.longest_trip().is_zero(),
        };
        if !pays || !foresight.late.keys().any(|table| has_verdict(table, true)) {
            return Self { hidden: foresight.hidden, ..Self::default() };
        }
        foresight.late.extend(foresight.hidden.iter().map(|&table| (table, None)));
        // What does not fit is left to the samples, and the tables that no other site holds are the first to go.
        while foresight.late.len() > LISTED_MAX {
            let worth = |table: &&TableId| (is_needed(table), !uses.hidden.contains_key(table));
            let spare = *foresight.late.keys().rev().min_by_key(worth).expect("there are many");
            foresight.late.remove(&spare);
        }
        foresight
    }

    /// Samples say nothing of a hidden table until a write of it has committed, and that write would span both lanes. So one
    /// that is not `is_written` joins the `late` tables. But none keeps up two lanes by itself.
    pub fn add_hidden(&self, late: &mut LateTables, is_written: impl Fn(TableId) -> bool) {
        if late.keys().all(|&table| self.hidden.contains(&table) && !is_written(table)) {
            return late.clear();
        }
        for &table in self.hidden.iter().filter(|&&table| !is_written(table)) {
            if late.len() < LISTED_MAX {
                late.entry(table).or_default();
            }
        }
    }

    /// Brings `late` in line, and leaves it the tables of which this says nothing.
    pub fn apply_to(&self, late: &mut LateTables) {
        late.retain(|table, _| !self.early.contains(table));
        for (&table, summary) in &self.late {
            if late.len() < LISTED_MAX || late.contains_key(&table) {
                let known = late.entry(table).or_default();
                summary.iter().for_each(|summary| widen(known, summary));
            }
        }
    }
}

pub(super) fn widen(summary: &mut Option<Summary>, needed: &Summary) {
    let summary = summary.get_or_insert_default();
    if !summary.covers(needed) {
        summary.widen(&needed.rounded());
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::{Detail, Placement, PlacementSpec, Settings};

    use super::*;

    const PLANS: TableId = TableId { layout: LayoutId(3), serial: 1 };
    const SAILINGS: TableId = TableId { layout: LayoutId(4), serial: 2 };
    const SLOTS: TableId = private(3);
    const SLOTS_INDEX: TableId = private(TableId::INDEX | 4);
    const PLAN_LOG: TableId = private(5);
    const NOTES: TableId = private(6);
    const SLOT_NUMBERS: TableId = private(TableId::INDEX | 7);
    const HIDDEN: [TableId; 3] = [TableId::NOTIFICATIONS, TableId::CLAIMS, SLOT_NUMBERS];

    const fn private(serial: u32) -> TableId {
        TableId { layout: LayoutId::PRIVATE, serial }
    }

    /// For a booking that needs `room` of a partner's sailings.
    fn foresee(room: Option<Summary>, lanes: LanePolicy) -> Foresight {
        let mutual = || [("A", "B"), ("B", "A")].map(|(owner, holder)| (owner.into(), [holder.into()].into())).into();
        let copies = [("plans".into(), mutual()), ("sailings".into(), mutual())].into();
        let sites = vec![("A".into(), 1), ("B".into(), 1)];
        let plan = Plan {
            placement: Placement::new(PlacementSpec { sites, copies, ..PlacementSpec::default() }),
            round_trips: vec![vec![std::time::Duration::from_millis(100); 2]; 2],
            relays: Default::default(),
            addresses: Default::default(),
            lags: vec![Default::default(); 2],
            stops: Vec::new(),
            settings: Settings { lanes, ..Settings::default() },
        };
        let needs = [(PLANS, None), (SAILINGS, room)].into();
        let book = FunctionUses { writes: [SAILINGS, SLOTS].into(), needs, ..FunctionUses::default() };
        let replan = FunctionUses { writes: [PLANS, PLAN_LOG].into(), ..FunctionUses::default() };
        let tables = [PLANS, SAILINGS, PLAN_LOG, NOTES].map(|table| (table, Vec::new())).into_iter();
        let tables = tables.chain([(SLOTS, vec![SLOTS_INDEX])]).collect();
        let uses =
            CatalogUses { tables, functions: vec![book, replan], hidden: HIDDEN.map(|table| (table, None)).into() };
        Foresight::new(&plan, &uses, &[(PLANS.layout, false), (SAILINGS.layout, true)].into())
    }

    #[test]
    fn all_that_a_booking_writes_is_late_and_so_is_a_private_table_that_no_early_function_writes() {
        let has_room = Summary::from_iter([(1, Detail::Clamped { low: 0, high: 1 })]);
        let Foresight { mut late, early, .. } = foresee(Some(has_room.clone()), LanePolicy::Auto);
        assert_eq!(HIDDEN.map(|table| late.remove(&table)), [Some(None), Some(None), Some(None)]);
        assert_eq!(late, [(SAILINGS, Some(has_room)), (SLOTS, None), (SLOTS_INDEX, None), (NOTES, None)].into());
        assert_eq!(early, [PLANS, PLAN_LOG].into());
    }

    #[test]
    fn hidden_tables_join_lanes_that_samples_have_chosen_unless_the_samples_speak_of_them() {
        let (foresight, mut late) = (foresee(None, LanePolicy::Auto), LateTables::from([(SAILINGS, None)]));
        foresight.add_hidden(&mut late, |table| table == TableId::CLAIMS);
        assert_eq!(late, [SAILINGS, TableId::NOTIFICATIONS, SLOT_NUMBERS].map(|table| (table, None)).into());
        late.remove(&SAILINGS);
        foresight.add_hidden(&mut late, |_| false);
        assert_eq!(late, LateTables::new());
    }

    #[test]
    fn bookings_that_read_exactly_get_two_lanes_ahead_of_their_samples_only_if_the_cluster_file_asks() {
        assert_eq!(foresee(None, LanePolicy::Auto).late, LateTables::new());
        assert_eq!(foresee(None, LanePolicy::On).late[&SAILINGS], None);
        assert_eq!(foresee(Some(Summary::default()), LanePolicy::Off).late, LateTables::new());
    }
}
