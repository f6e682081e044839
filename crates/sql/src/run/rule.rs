//! Tries a [`crate::catalog::RowRule`] on an owner's rows: on the older ones a step at a time, and on each that is written meanwhile.

use std::cell::Cell;
use tidemark_value::Zone;

use bytes::Bytes;
use tidemark_base::{Fragment, OwnerId, Row};
use tidemark_value::Value;

use super::{Machine, bare_plan};
use crate::catalog::{Catalog, Index, RowRule, Table, quoted};
use crate::compile::{CompiledRule, compile_rule};
use crate::ddl::domain::proved_conditions;
use crate::error::{Error, Result};
use crate::indexing::{self, Progress, Stage};
use crate::plan::Write;
use crate::validation;

impl Machine<'_> {
    /// Tries the row in the slots. The rules' expressions follow those of the table's checks.
    pub(super) fn try_rules(&mut self, write: &Write) -> Result {
        for (expr, trial) in write.checks.iter().skip(write.table.checks.len()).zip(&write.table.rules_on_trial) {
            let zone = trial.rule.as_ref().map_or(Ok(Zone::UTC), RowRule::zone)?;
            if !Error::apart(zone.apply(|| self.truth(expr)))?.is_ok_and(|truth| truth != Some(false)) {
                let owner = Fragment::of(&self.encode_key(write)?).owner;
                validation::note_breaking_write(&write.table, trial, owner, self.context, self.access)?;
            }
        }
        Ok(())
    }

    /// For a row that leaves `old_key`. Unless it is deleted, `updated` has its old values and its new key, and the slots its new values.
    #[cold]
    pub(super) fn try_kept_keys(
        &mut self,
        write: &Write,
        old_key: &[u8],
        updated: Option<(&[Value], &[u8])>,
    ) -> Result {
        let owner = Fragment::of(old_key).owner;
        for trial in &write.table.rules_on_trial {
            let columns = trial.rule.as_ref().map_or(&[][..], |rule| &rule.kept_columns);
            let is_kept = |(old, key): (&[Value], &[u8])| {
                Fragment::of(key).owner == owner && columns.iter().all(|&at| old.get(at) == self.row(write).get(at))
            };
            if !columns.is_empty() && !updated.is_some_and(is_kept) {
                validation::note_lost_key(&write.table, trial, owner, self.context, self.access)?;
            }
        }
        Ok(())
    }

    /// In words, each `NOT NULL` and `CHECK`, of the table or a domain, that one of `rows` breaks. A check that may have held only when it was made is left out.
    pub(super) fn breaches(&mut self, table: &Table, rows: &[(Bytes, Row)]) -> Result<Vec<String>> {
        let required = table.visible_columns().filter(|(_, column)| column.not_null);
        let not_null = required.map(|(_, column)| format!("{} IS NOT NULL", quoted(&column.name)));
        let checks = table.checks.iter().filter(|check| !check.is_not_valid).map(|check| check.source.clone());
        let mut breaches = Vec::new();
        for predicate in not_null.chain(checks).chain(proved_conditions(table, &mut Catalog::new(self.access))?) {
            let compiled = compile_rule(table, &RowRule::new(table, &predicate), self.access)?;
            let (plan, memory) = (bare_plan(compiled.frame_slots), Cell::new(0));
            let mut machine = Machine::new(&plan, self.context, self.access, &memory);
            for (key, stored) in rows.iter().filter(|_| compiled.is_lasting) {
                // The row has passed it in its writer's zone, which nobody knows now.
                let uses = Zone::uses();
                if !machine.obeys(&compiled, table, key, stored)? && Zone::uses() == uses {
                    let row = table.describe_key(&machine.slots[compiled.row..]);
                    breaches.push(format!("{}: {row} breaks {predicate}", table.name));
                }
            }
        }
        Ok(breaches)
    }

    /// Leaves the row in the slots.
    fn obeys(&mut self, rule: &CompiledRule, table: &Table, key: &Bytes, stored: &Row) -> Result<bool> {
        self.access.spend(4 + table.columns.len() as u32)?;
        table.decode(key, &stored.value, self.access.placement(), &mut self.slots[rule.row..])?;
        Ok(Error::apart(self.truth(&rule.expr))?.is_ok_and(|truth| truth != Some(false)))
    }

    /// As [`indexing::build`], for the validation of a rule. It ends at the first row that breaks the rule.
    pub(super) fn try_older_rows(
        &mut self,
        (table, trial, owner): (&Table, &Index, OwnerId),
        pages: usize,
        progress: &mut Progress,
    ) -> Result {
        let Some(rule) = trial.rule.as_ref().filter(|_| progress.stage == Stage::Building) else { return Ok(()) };
        let (compiled, zone) = (compile_rule(table, rule, self.access)?, rule.zone()?);
        let (plan, memory) = (bare_plan(compiled.frame_slots), Cell::new(0));
        let mut machine = Machine::new(&plan, self.context, self.access, &memory);
        'pages: for _ in 0..pages {
            if !rule.kept_columns.is_empty() {
                progress.stage = Stage::Built;
                break;
            }
            for (key, stored) in indexing::next_page(table, owner, progress, machine.access)?.rows {
                if !zone.apply(|| machine.obeys(&compiled, table, &key, &stored))? {
                    progress.stage = Stage::Failed;
                    break 'pages;
                }
            }
            if progress.stage != Stage::Building {
                break;
            }
        }
        if progress.is_spoilt {
            progress.stage = Stage::Failed;
        }
        if progress.stage != Stage::Building {
            validation::give_verdict(trial, owner, progress, machine.access)?;
        }
        indexing::save(trial, owner, progress, machine.access)
    }
}
