//! Which tables a statement or a function may read and write, and whose rows.

use std::collections::BTreeSet;

use tidemark_base::{Detail, FunctionUses, Summary, TableId};

use super::{Choice, Expr, Probe, Scan, Slot, Source, WriteKind};
use crate::catalog::Table;

/// Each table comes with the variable that names the rows' owner, if one does.
#[derive(Default)]
pub struct TableUses {
    reads: BTreeSet<(TableId, Option<Slot>, Option<Summary>)>,
    writes: BTreeSet<(TableId, Option<Slot>)>,
    /// The tables and indexes that are scanned, each with its owner if a constant or a slot names one.
    pub scanned: Vec<(TableId, Option<Expr>)>,
}

impl TableUses {
    /// Notes the tables that `source` scans. The subqueries in its expressions are noted as they are compiled.
    pub fn note_reads(&mut self, source: &Source) {
        let mut sources = vec![source];
        while let Some(source) = sources.pop() {
            match source {
                Source::Select(select) => sources.push(&select.source),
                Source::Combination(both) => sources.extend(both.branches.iter().map(|it| &it.select.source)),
                Source::Table(scan) => {
                    self.reads.insert((scan.table.id, owner_slot(scan), likely_summary(scan)));
                    let is_plain = |owner: &&Expr| matches!(owner, Expr::Constant(_)) || owner.as_slot().is_some();
                    let indexes = scan.arms.iter().chain([scan]).filter_map(|scan| Some(scan.index()?.id));
                    let owner = only_owner(scan).filter(is_plain);
                    self.scanned.extend(indexes.chain([scan.table.id]).map(|table| (table, owner.cloned())));
                }
                Source::Join(inputs) => sources.extend(inputs.iter().map(|input| &input.source)),
                Source::FullJoin(join) => sources.extend(join.sides.iter().flatten().map(|input| &input.source)),
                _ => {}
            }
        }
    }

    pub fn reads(&self, table: TableId) -> bool {
        self.reads.iter().any(|(read, ..)| *read == table)
    }

    pub fn note_write(&mut self, table: &Table, kind: &WriteKind) {
        let owner = match kind {
            WriteKind::Update(scan, _) | WriteKind::Delete(scan, _) => owner_slot(scan),
            WriteKind::Insert(insert) => {
                let place = insert.columns.iter().position(|column| Some(column) == table.key.first());
                let slot = place.and_then(|place| insert.rows.first()?.get(place)?.as_slot());
                match &insert.query {
                    Some((query, first)) => {
                        slot.and_then(|slot| query.outputs.get(slot.checked_sub(*first)?)?.as_slot())
                    }
                    None => slot,
                }
            }
            WriteKind::Joined(joined) => {
                joined.inputs.iter().for_each(|input| self.note_reads(&input.source));
                None
            }
        };
        self.writes.insert((table.id, owner));
    }

    /// A site writes only its own rows. So a read whose owner is that of one of the writes is of its own rows too.
    pub fn add_to(&self, uses: &mut FunctionUses) {
        let own: BTreeSet<_> = self.writes.iter().filter_map(|(_, owner)| *owner).collect();
        for (table, owner, summary) in &self.reads {
            let may_be_others = owner.is_none_or(|owner| !own.contains(&owner));
            *uses.reads.entry(table.layout).or_default() |= may_be_others;
            uses.needs.extend(may_be_others.then(|| (*table, summary.clone())));
        }
        uses.writes.extend(self.writes.iter().map(|(table, _)| table));
    }
}

/// A column that is compared with a variable is taken to be compared with zero.
fn likely_summary(scan: &Scan) -> Option<Summary> {
    let needs = scan.needs.as_ref()?;
    let compared = needs.compared.iter().map(|&(column, ..)| (column, Detail::Clamped { low: 0, high: 1 }));
    Some(needs.fixed.columns().chain(compared).collect())
}

fn owner_slot(scan: &Scan) -> Option<Slot> {
    only_owner(scan)?.as_slot()
}

fn only_owner(scan: &Scan) -> Option<&Expr> {
    let [Probe { owner: Some(Choice::One(owner)), .. }] = &scan.probes[..] else { return None };
    Some(owner)
}
