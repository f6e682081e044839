//! Tries a [`crate::catalog::RowRule`] on an owner's rows: on the older ones a step at a time, and on each that is written meanwhile.

use std::cell::Cell;
use std::collections::HashSet;
use std::sync::Arc;
use tidemark_value::Zone;

use bytes::Bytes;
use tidemark_base::{Fragment, OwnerId, Row};
use tidemark_value::{SqlError, Value};

use super::references::{Note, Written};
use super::{Machine, bare_plan, index_entry};
use crate::catalog::{Catalog, ForeignKey, Index, RowRule, Table, TriedReference, null_test, quoted};
use crate::compile::{CompiledRule, compile_rule};
use crate::ddl::domain::proved_conditions;
use crate::error::{Checked, Error, Result};
use crate::indexing::{self, Progress, STEP_BYTES, Stage};
use crate::plan::{Reference, Write};
use crate::validation;

/// A step may read this many bytes for each that it may write.
const READ_PER_WRITTEN: usize = 8;

/// Waits for the end of its statement: a child that has no parent yet under a key on trial, or a parent that has given up its values.
pub struct TrialCheck {
    table: Arc<Table>,
    /// Among its rules on trial.
    trial: usize,
    key: Bytes,
    values: Vec<Value>,
}

impl TrialCheck {
    pub fn footprint(&self) -> usize {
        size_of::<Note>() + self.key.len() + self.values.iter().map(Value::footprint).sum::<usize>()
    }
}

impl Machine<'_> {
    /// Tries the row in the slots, which is being written at `key` in place of any `old` one. The rules' expressions follow those of the table's checks.
    #[cold]
    pub(super) fn try_rules(&mut self, write: &Write, old: Option<Written>, key: &[u8]) -> Result {
        let (table, owner) = (&write.table, Fragment::of(key).owner);
        for (at, (expr, trial)) in write.checks.iter().skip(table.checks.len()).zip(&table.rules_on_trial).enumerate() {
            let Some(rule) = &trial.rule else { continue };
            let mut obeys = Error::apart(rule.zone()?.apply(|| self.truth(expr)))?.is_ok_and(|it| it != Some(false));
            if trial.has_texts() {
                let row = &self.slots[self.frame + write.row..];
                obeys &= index_entry(table, trial, owner, row, self.access)?.is_none();
            }
            if let Some(tried) = rule.reference.as_deref().filter(|it| it.keeper.is_some()) {
                obeys &= Error::apart(rule.zone()?.apply(|| self.try_child((write, at), tried, old, key)))?.is_ok();
            }
            if !obeys {
                validation::note_breaking_write(table, trial, key, self.context, self.access)?;
            }
        }
        old.map_or(Ok(()), |(old_key, old_row)| self.try_kept_keys(write, old_key, Some((old_row, key))))
    }

    /// A child that has its parent now keeps it, or the loss of that is refused. One that has none may get it from the same statement.
    fn try_child(
        &mut self,
        (write, trial): (&Write, usize),
        tried: &TriedReference,
        old: Option<Written>,
        key: &[u8],
    ) -> Result {
        let row = self.row(write);
        let is_kept = old.is_some_and(|(_, old)| tried.key.columns.iter().all(|&at| old[at] == row[at]));
        if is_kept && old.is_some_and(|(old_key, _)| old_key == key) {
            return Ok(());
        }
        let Some(reference) = self.tried_reference(write.table.clone(), tried)? else { return Ok(()) };
        // A key in force checks new values itself, and knows when to.
        let is_same = |it: &ForeignKey| {
            is_alike(it, &tried.key, &reference.parent)
                && (&it.crossings, it.rules.matches_fully) == (&tried.key.crossings, tried.key.rules.matches_fully)
        };
        let values = reference.child_values(self.row(write))?;
        if !is_kept && write.table.foreign_keys.iter().any(is_same)
            || !self.is_orphan(&reference, Fragment::of(key).owner, &values)?
        {
            return Ok(());
        }
        let key = Bytes::copy_from_slice(key);
        self.add_notes(vec![Note::Trial(TrialCheck { table: write.table.clone(), trial, key, values })])
    }

    /// Once all of its statement's rows are stored.
    pub(super) fn make_trial_check(&mut self, TrialCheck { table, trial, key, values }: TrialCheck) -> Result {
        let (trial, owner) = (&table.rules_on_trial[trial], Fragment::of(&key).owner);
        let Some((rule, tried)) = trial.rule.as_ref().and_then(|it| Some((it, it.reference.as_deref()?))) else {
            return Ok(());
        };
        if tried.keeper.is_none() {
            let is_needed = rule.zone()?.apply(|| self.is_needed_parent((&table, owner), &values, tried));
            return if Error::apart(is_needed)?.unwrap_or(true) {
                Err(validation::key_is_kept(&table).into())
            } else {
                Ok(())
            };
        }
        match self.tried_reference(table.clone(), tried)? {
            Some(reference) if self.is_orphan(&reference, owner, &values)? => {
                validation::note_breaking_write(&table, trial, &key, self.context, self.access)
            }
            _ => Ok(()),
        }
    }

    /// None once its parents are no longer kept. No statement can then use the validation, whatever that finds.
    fn tried_reference(&mut self, child: Arc<Table>, tried: &TriedReference) -> Result<Option<Reference>> {
        let Some((keeper, id)) = &tried.keeper else { return Ok(None) };
        let parent = Catalog::new(self.access).indexed_table(keeper)?;
        let parent = parent.filter(|parent| parent.indexes.iter().any(|index| index.id == *id));
        Ok(parent.map(|parent| Reference::new(&tried.key, child, parent)).transpose()?)
    }

    fn is_orphan(&mut self, reference: &Reference, owner: OwnerId, values: &[Value]) -> Result<bool> {
        let nulls = values.iter().filter(|value| value.is_null()).count();
        let needs_parent = nulls == 0 || reference.key.rules.matches_fully && nulls < values.len();
        Ok(needs_parent && !self.has_parent(reference, owner, values)?)
    }

    /// Many children often have one parent, so the `values` that have been `found` to have one are kept.
    fn orphans_error(
        &mut self,
        reference: &Reference,
        owner: OwnerId,
        values: Vec<Value>,
        found: &mut HashSet<Vec<Value>>,
    ) -> Result<Option<SqlError>> {
        if found.contains(&values) {
            return Ok(None);
        }
        Ok(match Error::apart(self.is_orphan(reference, owner, &values))? {
            Ok(false) => {
                found.insert(values);
                None
            }
            Ok(true) => Some(reference.missing_parent(&values)),
            Err(error) => Some(error),
        })
    }

    /// Whether a key on trial needs a parent that had these `values`, and that no row has replaced. One that is in force already sees to that itself.
    fn is_needed_parent(
        &mut self,
        (parent, owner): (&Arc<Table>, OwnerId),
        values: &[Value],
        tried: &TriedReference,
    ) -> Result<bool> {
        let (key, (name, id)) = (&tried.key, &tried.child);
        let Some(child) = Catalog::new(self.access).table(name)?.filter(|it| it.id == *id) else { return Ok(true) };
        let keeps_it =
            |it: &ForeignKey| is_alike(it, key, parent) && key.crossings.iter().all(|pair| it.crossings.contains(pair));
        if child.foreign_keys.iter().any(keeps_it) || values.iter().any(Value::is_null) {
            return Ok(false);
        }
        let reference = Reference::new(key, child, parent.clone())?;
        for owner in reference.child_owners(owner, self.access)? {
            if self.has_child(&reference, owner, values)? && !self.has_parent(&reference, owner, values)? {
                return Ok(true);
            }
        }
        Ok(false)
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
        for (at, trial) in write.table.rules_on_trial.iter().enumerate() {
            let columns = trial.rule.as_ref().map_or(&[][..], |rule| &rule.kept_columns);
            let is_kept = |(old, key): (&[Value], &[u8])| {
                Fragment::of(key).owner == owner && columns.iter().all(|&at| old.get(at) == self.row(write).get(at))
            };
            if columns.is_empty()
                || updated.is_some_and(is_kept)
                || !validation::keeps_keys(trial, owner, self.context, self.access)?
            {
                continue;
            }
            if trial.rule.as_ref().is_none_or(|rule| rule.reference.is_none()) {
                return Err(validation::key_is_kept(&write.table).into());
            }
            let row = updated.map_or(self.row(write), |(old, _)| old);
            let (key, values) = (Bytes::copy_from_slice(old_key), columns.iter().map(|&at| row[at].clone()).collect());
            self.add_notes(vec![Note::Trial(TrialCheck { table: write.table.clone(), trial: at, key, values })])?;
        }
        Ok(())
    }

    /// In words, each `NOT NULL` and `CHECK`, of the table or a domain, that one of `rows` breaks. A check that may have held only when it was made is left out.
    pub(super) fn breaches(&mut self, table: &Table, rows: &[(Bytes, Row)]) -> Result<Vec<String>> {
        let required = table.visible_columns().filter(|(_, column)| column.not_null);
        let not_null = required.map(|(_, column)| null_test(&quoted(&column.name), column.of, false));
        let checks = table.checks.iter().filter(|check| !check.is_not_valid).map(|check| check.source.clone());
        let mut breaches = Vec::new();
        for predicate in not_null.chain(checks).chain(proved_conditions(table, &mut Catalog::new(self.access))?) {
            let compiled = compile_rule(table, &RowRule::new(table, &predicate), self.access)?;
            let (plan, memory) = (bare_plan(compiled.frame_slots), Cell::new(0));
            let mut machine = Machine::new(&plan, self.context, self.access, &memory);
            for (key, stored) in rows.iter().filter(|_| compiled.is_lasting) {
                // The row has passed it in its writer's zone, which nobody knows now.
                let uses = Zone::uses();
                if machine.obeys(&compiled, table, key, stored)? != Ok(true) && Zone::uses() == uses {
                    let row = table.describe_key(&machine.slots[compiled.row..]);
                    breaches.push(format!("{}: {row} breaks {predicate}", table.name));
                }
            }
        }
        Ok(breaches)
    }

    /// Leaves the row in the slots.
    fn obeys(&mut self, rule: &CompiledRule, table: &Table, key: &Bytes, stored: &Row) -> Result<Checked<bool>> {
        self.access.spend(4 + table.columns.len() as u32)?;
        table.decode(key, &stored.value, self.access.placement(), &mut self.slots[rule.row..])?;
        Ok(Error::apart(self.truth(&rule.expr))?.map(|truth| truth != Some(false)))
    }

    /// As [`indexing::build`], for the validation of a rule. It ends at the first row that breaks the rule, unless that may be mended.
    pub(super) fn try_older_rows(
        &mut self,
        (table, trial, owner): (&Arc<Table>, &Index, OwnerId),
        pages: usize,
        progress: &mut Progress,
    ) -> Result {
        let Some(rule) = trial.rule.as_ref().filter(|_| progress.stage == Stage::Building) else { return Ok(()) };
        let (compiled, zone) = (compile_rule(table, rule, self.access)?, rule.zone()?);
        let reference = rule.reference.as_deref().map(|it| self.tried_reference(table.clone(), it)).transpose()?;
        let (plan, memory, engine) = (bare_plan(compiled.frame_slots), Cell::new(0), self.engine);
        let mut machine = Machine::new(&plan, self.context, self.access, &memory);
        (machine.engine, machine.founder) = (engine, self.founder);
        let (mut found, mut bytes) = (HashSet::new(), 0);
        'pages: for _ in 0..pages {
            if !rule.kept_columns.is_empty() || matches!(reference, Some(None)) {
                progress.stage = Stage::Built;
                break;
            }
            for (key, stored) in indexing::next_page(table, owner, progress, machine.access)?.rows {
                let mut outcome = zone.apply(|| machine.obeys(&compiled, table, &key, &stored))?;
                let row = &machine.slots[compiled.row..];
                if trial.has_texts() {
                    let entry = index_entry(table, trial, owner, row, machine.access)?;
                    outcome = entry.map_or(Ok(true), |entry| entry.error.map_or(Ok(false), |error| Err(*error)));
                } else if let Some(Some(reference)) = &reference {
                    let values = zone.apply(|| reference.child_values(row))?;
                    outcome = machine.orphans_error(reference, owner, values, &mut found)?.map_or(Ok(true), Err);
                }
                bytes += stored.value.len() / READ_PER_WRITTEN;
                if outcome == Ok(true) {
                    continue;
                } else if !rule.may_be_mended(owner) {
                    // It stands in for a scan by the statement itself, which would give the row's own error.
                    (progress.stage, progress.error) =
                        (Stage::Failed, outcome.err().filter(|_| rule.mended_owners.is_some()));
                    break 'pages;
                }
                bytes += key.len();
                validation::note_suspected_row(trial, &key, machine.access)?;
            }
            if progress.stage != Stage::Building || bytes >= STEP_BYTES {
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

/// Whether a key `in_force` joins the same columns as one that is `tried`, whose `parent` this is.
fn is_alike(in_force: &ForeignKey, tried: &ForeignKey, parent: &Table) -> bool {
    (&in_force.columns, &in_force.parent, &in_force.parent_columns)
        == (&tried.columns, &parent.name, &tried.parent_columns)
}
