//! Which tables a statement or a function may read and write, and whose rows.

use std::collections::BTreeSet;

use tidemark_base::{FunctionUses, LayoutId};

use super::{Choice, Probe, Scan, Slot, Source, WriteKind};
use crate::catalog::Table;

/// Each table comes with the variable that names the rows' owner, if one does.
#[derive(Default)]
pub struct TableUses {
    reads: BTreeSet<(LayoutId, Option<Slot>)>,
    writes: BTreeSet<(LayoutId, Option<Slot>)>,
}

impl TableUses {
    /// Notes the tables that `source` scans. The subqueries in its expressions are noted as they are compiled.
    pub fn note_reads(&mut self, source: &Source) {
        let mut sources = vec![source];
        while let Some(source) = sources.pop() {
            match source {
                Source::Table(scan) => drop(self.reads.insert((scan.table.id.layout, owner_slot(scan)))),
                Source::Select(select) => sources.push(&select.source),
                Source::Combination(both) => sources.extend(both.branches.iter().map(|it| &it.select.source)),
                Source::Join(inputs) => sources.extend(inputs.iter().map(|input| &input.source)),
                Source::FullJoin(join) => sources.extend(join.sides.iter().flatten().map(|input| &input.source)),
                _ => {}
            }
        }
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
        self.writes.insert((table.id.layout, owner));
    }

    /// A site writes only its own rows. So a read whose owner is that of one of the writes is of its own rows too.
    pub fn add_to(&self, uses: &mut FunctionUses) {
        let own: BTreeSet<_> = self.writes.iter().filter_map(|(_, owner)| *owner).collect();
        for &(table, owner) in &self.reads {
            *uses.reads.entry(table).or_default() |= owner.is_none_or(|owner| !own.contains(&owner));
        }
        uses.writes.extend(self.writes.iter().map(|(table, _)| table));
    }
}

fn owner_slot(scan: &Scan) -> Option<Slot> {
    let [Probe { owner: Some(Choice::One(owner)), .. }] = &scan.probes[..] else { return None };
    owner.as_slot()
}
