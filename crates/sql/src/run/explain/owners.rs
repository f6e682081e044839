//! Whose rows a plan reads and how this site holds them, and which other ports a write needs.
//!
//! An owner that comes from a row or a variable is not known ahead, so then all that this site could use are listed.

use std::collections::BTreeSet;

use tidemark_base::{Fragment, Holding, OwnerId, Scope};
use tidemark_value::Volatility;

use super::Explainer;
use crate::catalog::Table;
use crate::error::Result;
use crate::plan::{Change, Choice, Expr, Scan, Source, Write, WriteKind};
use crate::scope::covers;

/// `exact` is false if only some of them may turn out to be meant.
struct Owners {
    all: BTreeSet<OwnerId>,
    exact: bool,
}

impl Explainer<'_, '_, '_> {
    pub fn reads(&mut self, scan: &Scan) -> Result {
        let Owners { all, exact } = self.scanned(scan)?;
        self.note_read(scan, &all, exact)?;
        let describe = |owner| {
            let mode = self.holding(&scan.table, owner).map_or("not held here", |holding| holding.mode.as_str());
            format!("{} ({mode})", self.machine.access.placement().owner_name(owner))
        };
        let list = if all.is_empty() {
            "no owner".to_owned()
        } else {
            let by_name = self.machine.access.placement().owners().filter(|owner| all.contains(owner));
            by_name.map(describe).collect::<Vec<_>>().join(", ")
        };
        self.detail(format!("{}: {list}", if exact { "Reads" } else { "Reads any of" }))
    }

    pub fn writes(&mut self, write: &Write, inputs: &[crate::plan::Input]) -> Result {
        let column = write.table.key[0];
        let mut owners = Owners { all: BTreeSet::new(), exact: true };
        let given: Vec<&Expr> = match &write.kind {
            WriteKind::Joined(joined) => {
                for input in inputs {
                    match &input.source {
                        Source::Table(scan) if scan.row == write.row => owners = self.scanned(scan)?,
                        _ => {}
                    }
                }
                joined.change.iter().flat_map(|change| assigned_to(column, change)).collect()
            }
            WriteKind::Insert(insert) => match insert.columns.iter().position(|&one| one == column) {
                Some(at) => insert.rows.iter().map(|row| &row[at]).collect(),
                None => insert.defaults.iter().filter(|(one, _)| *one == column).map(|(_, expr)| expr).collect(),
            },
            WriteKind::Update(scan, change) => {
                owners = self.scanned(scan)?;
                assigned_to(column, change).collect()
            }
            WriteKind::Delete(scan, _) => {
                owners = self.scanned(scan)?;
                vec![]
            }
        };
        given.into_iter().try_for_each(|expr| self.add_named(expr, &write.table, &mut owners))?;
        for owner in self.machine.access.placement().owners().filter(|owner| owners.all.contains(owner)) {
            if self.holding(&write.table, owner).is_some_and(Holding::is_writable) {
                self.note_write(write, owner);
            }
            let placement = self.machine.access.placement();
            let needs = match self.holding(&write.table, owner).filter(|holding| holding.is_writable()) {
                None if let Some(site) = self.machine.access.destination(Fragment { table: write.table.id, owner }) => {
                    format!("forwarded to {}", placement.site_name(site))
                }
                None if !owners.exact => continue,
                None => "refused, as this site does not own the rows".to_owned(),
                Some(holding) if holding.eager_peers.is_empty() => "needs no other port".to_owned(),
                Some(holding) => {
                    let peers: Vec<_> = holding.eager_peers.iter().map(|&site| placement.site_name(site)).collect();
                    format!("needs {}", peers.join(", "))
                }
            };
            let verb = if owners.exact { "Writes" } else { "May write" };
            self.detail(format!("{verb} {}: {needs}", placement.owner_name(owner)))?;
        }
        Ok(())
    }

    fn scanned(&mut self, scan: &Scan) -> Result<Owners> {
        let mut owners = Owners { all: BTreeSet::new(), exact: true };
        let owner_slot = scan.row + scan.table.key[0];
        for probe in &scan.probes {
            if let Some(Choice::One(expr) | Choice::AnyOf(expr)) = &probe.owner {
                self.add_named(expr, &scan.table, &mut owners)?;
                continue;
            }
            let can_tell = scan.owner_filter.iter().all(|filter| self.is_known(filter, Some(owner_slot)));
            owners.exact &= can_tell;
            for owner in self.machine.access.placement().owners() {
                let scope = match scan.owner_filter {
                    None => self.machine.scope,
                    Some(_) if can_tell => Scope::All,
                    Some(_) => Scope::Held,
                };
                if covers(scope, &scan.table, owner, self.machine.access)
                    && (!can_tell || self.machine.may_own(scan, owner)?)
                {
                    owners.all.insert(owner);
                }
            }
        }
        Ok(owners)
    }

    /// `expr` is a name or an array of names.
    fn add_named(&mut self, expr: &Expr, table: &Table, owners: &mut Owners) -> Result {
        if self.is_known(expr, None) {
            let value = self.machine.value(expr)?;
            let names = value.as_array().unwrap_or(std::slice::from_ref(&value));
            owners.all.extend(names.iter().filter_map(|name| self.machine.owner_named(name)));
        } else {
            owners.exact = false;
            owners.all.extend(self.machine.access.owners(table.id));
        }
        Ok(())
    }

    /// Whether it can be computed now, without reading a row, if the slot `given` has its value.
    fn is_known(&self, expr: &Expr, given: Option<usize>) -> bool {
        match expr {
            Expr::Slot(slot) => *slot < self.known_slots || Some(*slot) == given,
            Expr::Builtin(builtin) if builtin.function.volatility == Volatility::Volatile => false,
            Expr::Subquery(_)
            | Expr::Call { .. }
            | Expr::Intrinsic(_)
            | Expr::Guarded(_)
            | Expr::Permitted(_)
            | Expr::Fail(_)
            | Expr::Let(..)
            | Expr::Quantified { .. } => false,
            _ => expr.children().iter().all(|child| self.is_known(child, given)),
        }
    }

    pub fn holding(&self, table: &Table, owner: OwnerId) -> Option<&Holding> {
        self.machine.access.placement().holding(self.machine.access.site(), Fragment { table: table.id, owner })
    }
}

fn assigned_to(column: usize, change: &Change) -> impl Iterator<Item = &Expr> {
    change.assignments.iter().filter(move |(one, _)| *one == column).map(|(_, expr)| expr)
}
