//! Compiles `INSERT`, `UPDATE` and `DELETE`, with the table's defaults and checks.

use std::collections::BTreeSet;
use std::sync::Arc;
use tidemark_value::Modifier;

use tidemark_base::Access;
use tidemark_value::{CastContext, Type};

use super::scope::{Relation, Scope};
use super::{Compiler, Typed};
use crate::Column;
use crate::catalog::{
    Check, Dependency, Identity, Index, Privilege, RowRule, Table, TableColumn, Trigger, VERSION, split_name,
};
use crate::ddl::widens;
use crate::error::{Checked, Result, fail, sqlstate, syntax_error, unsupported};
use crate::plan::{Arbiters, Assumptions, Change, Conflict, Expr, Insert, Slot, Unit, Write, WriteKind};
use crate::syntax::parse_expression;
use crate::syntax::tree::{self, Expr as Written, InsertRows};

/// Checks a new table's defaults and constraints. Returns, for each constraint, the columns that it reads.
pub fn check_table(table: &Arc<Table>, access: &mut dyn Access) -> Result<Vec<Vec<usize>>> {
    let mut compiler = Compiler::new(access);
    for column in &table.columns {
        compiler.default(table, column).map_err(|error| match error {
            crate::Error::Sql(error) if error.code == sqlstate::UNDEFINED_COLUMN => {
                unsupported("a column reference in DEFAULT", "Compute the value in the INSERT.").into()
            }
            other => other,
        })?;
    }
    let relation = compiler.table_relation(table, None)?;
    for (at, _) in table.generations() {
        compiler.generation(&relation, &table.columns[at])?;
    }
    let read = |check: &Check| {
        compiler.references.clear();
        compiler.check(&relation, check)?;
        let mut columns: Vec<_> = compiler.references.iter().map(|slot| slot - relation.first).collect();
        columns.sort_unstable();
        columns.dedup();
        if columns.contains(&table.columns.len()) {
            let message = format!("system column \"{VERSION}\" reference in check constraint is invalid");
            return Err(fail(sqlstate::INVALID_COLUMN_REFERENCE, message).into());
        }
        Ok(columns)
    };
    table.checks.iter().map(read).collect()
}

/// A column's default and what it needs, if it is the same for every row and calls no function of a user's.
pub fn compile_steady_default(table: &Table, column: usize, access: &mut dyn Access) -> Result<Option<(Expr, Unit)>> {
    let mut compiler = Compiler::new(access);
    let default = compiler.default(table, &table.columns[column])?;
    Ok(compiler.is_steady().then_some((default, compiler.unit)))
}

/// A check on the rows that are older than the transaction, and the slots that it needs, if it reads only columns that the
/// transaction has added and so is the same for all of them.
pub fn compile_check_when_absent(
    table: &Arc<Table>,
    check: &Check,
    access: &mut dyn Access,
) -> Result<Option<(Expr, usize)>> {
    let mut compiler = Compiler::new(access);
    let relation = compiler.table_relation(table, None)?;
    let mut expr = compiler.check(&relation, check)?;
    let columns: BTreeSet<_> = compiler.references.iter().map(|slot| slot - relation.first).collect();
    for &column in &columns {
        let absent = Expr::Constant(table.absent.get(column).cloned().unwrap_or_default());
        expr = Expr::Let(relation.first + column, Box::new([absent, expr]));
    }
    let is_same = compiler.is_steady() && columns.iter().all(|&column| column >= table.older_columns);
    Ok(is_same.then_some((expr, compiler.unit.frame_slots)))
}

pub struct CompiledRule {
    pub expr: Expr,
    /// The slot of the row's first column.
    pub row: usize,
    pub frame_slots: usize,
    /// The columns that it reads.
    pub columns: BTreeSet<usize>,
    /// Whether it gives the same value each time and in any session, and calls no user's function.
    pub is_steady: bool,
    /// Whether it also reads no clock, so that a row which has passed it once always does.
    pub is_lasting: bool,
    pub assumes: Assumptions,
    pub dependencies: BTreeSet<Dependency>,
}

pub fn compile_rule(table: &Table, rule: &RowRule, access: &mut dyn Access) -> Result<CompiledRule> {
    let mut compiler = Compiler::new(access);
    let (expr, row) = compiler.rule(table, rule, None)?;
    let columns = compiler.references.iter().map(|slot| slot - row).collect();
    let is_steady = compiler.is_steady() && !compiler.has_system_call;
    Ok(CompiledRule {
        expr,
        row,
        columns,
        is_steady,
        is_lasting: is_steady && !compiler.unit.reads_clock && !compiler.unit.reads_local_state(),
        assumes: compiler.unit.assumes,
        dependencies: compiler.catalog.dependencies,
        frame_slots: compiler.unit.frame_slots,
    })
}

impl Compiler<'_> {
    /// For the row at this slot, or else at a new one, which it returns.
    fn rule(&mut self, table: &Table, rule: &RowRule, row: Option<usize>) -> Result<(Expr, usize)> {
        let relation = self.table_relation(&Arc::new(as_known_to(rule, table)), None)?;
        let relation = Relation { first: row.unwrap_or(relation.first), ..relation };
        let check = Check { name: String::new(), source: rule.predicate.clone(), is_not_valid: false };
        Ok((rule.zone()?.apply(|| self.check(&relation, &check))?, relation.first))
    }

    pub fn insert(&mut self, written: &tree::Insert) -> Result<(Write, Vec<Column>)> {
        if let InsertRows::Values(rows) = &written.rows
            && rows.iter().flatten().any(|it| matches!(it, Written::Star(_)))
        {
            let rows = rows.iter().map(|row| Ok(self.without_stars(row)?.into_owned())).collect::<Result<Vec<_>>>()?;
            if rows.iter().any(|row| row.len() != rows[0].len()) {
                return Err(syntax_error("VALUES lists must all be the same length").into());
            }
            return self.insert(&tree::Insert { rows: InsertRows::Values(rows), ..written.clone() });
        }
        self.is_copying = written.rows == InsertRows::Parameters;
        let table = Self::with_retired_indexes(self.catalog.existing_table(&written.target.table)?);
        let mark = self.outlines.mark();
        let mut columns =
            written.columns.iter().map(|name| writable_column(&table, name)).collect::<Checked<Vec<_>>>()?;
        if let Some(index) = (0..columns.len()).find(|&index| columns[..index].contains(&columns[index])) {
            let message = format!("column \"{}\" specified more than once", written.columns[index]);
            return Err(fail(sqlstate::DUPLICATE_COLUMN, message).into());
        }
        if columns.is_empty() {
            let is_listed =
                |column: &TableColumn| column.generation.is_none() || written.rows != InsertRows::Parameters;
            columns.extend(table.visible_columns().filter(|(_, column)| is_listed(column)).map(|(at, _)| at));
        }
        let targets: Vec<_> = columns.iter().map(|&column| &table.columns[column]).collect();
        let mut insert = Insert {
            query: None,
            columns: vec![],
            rows: vec![],
            defaults: vec![],
            absent: vec![],
            saved: vec![],
            draws_row_ids: table.has_row_ids() && !columns.contains(&table.key[1]),
            conflict: Conflict::Fail,
            arbiters: Arbiters::default(),
        };
        let width = self.insert_rows(&table, &written.rows, &targets, &mut insert)?;
        if width > columns.len() {
            return Err(syntax_error("INSERT has more expressions than target columns").into());
        }
        if width < written.columns.len() {
            return Err(syntax_error("INSERT has more target columns than expressions").into());
        }
        columns.truncate(width);
        for (at, &column) in columns.iter().enumerate() {
            if written.rows == InsertRows::Parameters && table.columns[column].generation.is_some() {
                insert.saved.push(column);
            } else if !matches!(&written.rows, InsertRows::Values(rows) if rows.iter().all(|row| row[at] == Written::Default))
            {
                require_not_generated(&table, column, written.overrides)?;
            }
        }
        for (index, column) in table.columns.iter().enumerate().filter(|(index, _)| !columns.contains(index)) {
            insert.defaults.push((index, self.default(&table, column)?));
            if written.rows == InsertRows::Parameters && index < table.absent.len() && !column.is_hidden {
                insert.absent.push(index);
            }
        }
        insert.columns = columns;
        in_column_order(&mut insert);
        let outline = self.outlines.insert(&table, &insert, mark);
        let relation = self.table_relation(&table, written.target.alias.as_deref())?;
        let reads = self.uses.reads;
        if let Some(on_conflict) = &written.on_conflict {
            insert.arbiters = self.arbiters(&table, &relation, on_conflict.arbiter.as_ref())?;
            insert.conflict = self.conflict(&table, &relation, on_conflict)?;
        }
        // ON CONFLICT runs between the writes.
        let reads_on_conflict = self.uses.reads > reads;
        let (mut write, columns) =
            self.finish_write(table, returning(relation), WriteKind::Insert(insert), outline, &written.target)?;
        write.keeps_snapshot |= reads_on_conflict;
        Ok((write, columns))
    }

    pub fn update(&mut self, written: &tree::Update) -> Result<(Write, Vec<Column>)> {
        if let Some(from) = &written.from {
            let tree::Change { assignments, filter } = &written.change;
            return self.joined_write(&written.target, from, filter.as_ref(), Some(assignments));
        }
        let table = Self::with_retired_indexes(self.table_to_scan(&written.target.table)?);
        let relation = self.table_relation(&table, written.target.alias.as_deref())?;
        let (earlier_references, mark) = (self.references.len(), self.outlines.mark());
        let scan = self.scan(table.clone(), relation.first);
        let change = self.change(&table, vec![relation.clone()], &written.change, true)?;
        if written.change.filter.is_some() || self.references.len() > earlier_references {
            self.require(Privilege::Select, &table);
        }
        let outline = self.outlines.plain_change(&scan, change.filter.clone(), mark);
        let (scan, filter) = self.plan_write(scan, change.filter)?;
        self.finish_write(
            table,
            returning(relation),
            WriteKind::Update(scan, Change { filter, ..change }),
            outline,
            &written.target,
        )
    }

    pub fn delete(&mut self, written: &tree::Delete) -> Result<(Write, Vec<Column>)> {
        if let Some(using) = &written.using {
            return self.joined_write(&written.target, using, written.filter.as_ref(), None);
        }
        let table = Self::with_retired_indexes(self.table_to_scan(&written.target.table)?);
        let relation = self.table_relation(&table, written.target.alias.as_deref())?;
        let (scan, mark) = (self.scan(table.clone(), relation.first), self.outlines.mark());
        self.scopes.push(Scope::new(vec![relation.clone()], "WHERE"));
        let filter = self.condition(written.filter.as_ref(), "WHERE")?;
        self.scopes.pop();
        if written.filter.is_some() {
            self.require(Privilege::Select, &table);
        }
        let outline = self.outlines.plain_change(&scan, filter.clone(), mark);
        let (scan, filter) = self.plan_write(scan, filter)?;
        self.finish_write(table, returning(relation), WriteKind::Delete(scan, filter), outline, &written.target)
    }

    /// Fills in the rows and the query of `insert`, and returns how many columns they give.
    fn insert_rows(
        &mut self,
        table: &Table,
        rows: &InsertRows,
        targets: &[&TableColumn],
        insert: &mut Insert,
    ) -> Result<usize> {
        let types: Vec<_> = targets.iter().map(|column| column.of).collect();
        let (first, given): (Slot, Vec<(Type, Modifier)>) = match rows {
            InsertRows::Values(rows) => {
                self.scopes.push(Scope::new(vec![], "VALUES"));
                for row in rows {
                    let exprs = row.iter().zip(targets).map(|(value, column)| self.column_value(table, value, column));
                    insert.rows.push(exprs.collect::<Result<_>>()?);
                }
                self.scopes.pop();
                return Ok(rows[0].len());
            }
            InsertRows::Select(select) => {
                let (select, columns) = self.select(select, &types)?;
                let first = self.allocate(columns.len());
                insert.query = Some((Box::new(select), first));
                (first, columns.iter().map(|column| (column.of, column.modifier)).collect())
            }
            InsertRows::Parameters => {
                // The rows were decoded before now, perhaps for a table that has since been replaced.
                if !self.parameters.is_empty() && !self.parameters.iter().map(|(_, of)| of).eq(&types) {
                    let message = "the table changed while its rows were being copied";
                    return Err(fail(sqlstate::DATATYPE_MISMATCH, message).into());
                }
                self.parameters = types.iter().copied().enumerate().collect();
                self.unit.frame_slots = types.len();
                (0, types.into_iter().map(|of| (of, Modifier::None)).collect())
            }
        };
        let row = (first..).zip(&given).zip(targets).map(|((slot, &(of, modifier)), column)| {
            self.store(Typed { expr: Expr::Slot(slot), of, modifier }, column)
        });
        insert.rows.push(row.collect::<Result<_>>()?);
        Ok(given.len())
    }

    fn conflict(&mut self, table: &Arc<Table>, relation: &Relation, written: &tree::OnConflict) -> Result<Conflict> {
        if written.arbiter.is_some() || written.update.is_some() {
            self.require(Privilege::Select, table);
        }
        let Some(change) = &written.update else { return Ok(Conflict::Skip) };
        self.require(Privilege::Update, table);
        let mut excluded = self.table_relation(table, Some("excluded"))?;
        // A row that was never written has no version.
        excluded.columns.pop();
        excluded.table = None;
        // No name is empty, so nothing can refer to these, and `*` leaves them out.
        for (column, _) in excluded.columns.iter_mut().zip(&table.columns).filter(|(_, column)| column.is_hidden) {
            column.name.clear();
        }
        let first = excluded.first;
        Ok(Conflict::Update(first, self.change(table, vec![relation.clone(), excluded], change, false)?))
    }

    fn change(
        &mut self,
        table: &Table,
        relations: Vec<Relation>,
        written: &tree::Change,
        is_update: bool,
    ) -> Result<Change> {
        self.scopes.push(Scope::new(relations, "UPDATE"));
        let filter = self.condition(written.filter.as_ref(), "WHERE")?;
        let change = self.assign(table, &written.assignments, is_update)?;
        self.scopes.pop();
        Ok(Change { filter, ..change })
    }

    /// A change without a condition. `is_update` is false for that of a `MERGE` or an `ON CONFLICT`.
    pub fn assign(&mut self, table: &Table, written: &[(String, Written)], is_update: bool) -> Result<Change> {
        self.scope().clause = Some("UPDATE");
        let mut assignments: Vec<(usize, Expr)> = Vec::new();
        for (name, value) in written {
            let column = writable_column(table, name)?;
            if assignments.iter().any(|(earlier, _)| *earlier == column) {
                return Err(syntax_error(format!("multiple assignments to same column \"{name}\"")).into());
            }
            if *value != Written::Default {
                require_not_generated(table, column, false)?;
            }
            assignments.push((column, self.column_value(table, value, &table.columns[column])?));
        }
        // These stand for the generated columns that follow, which are computed once the others have their new values.
        // PostgreSQL spares any only in an UPDATE, and only if no trigger could change the row, be it disabled. `UPDATE OF` shows that.
        let computes_all = !is_update || table.triggers().iter().any(Trigger::precedes_updates);
        for (at, generation) in table.generations() {
            let is_assigned = |column: &usize| assignments.iter().any(|(other, _)| other == column);
            if !is_assigned(&at) && (computes_all || generation.reads.iter().any(is_assigned)) {
                assignments.push((at, Expr::NULL));
            }
        }
        // PostgreSQL evaluates them in the order of the columns.
        assignments.sort_by_key(|(column, _)| *column);
        let may_change_all = table.has_trigger_before_update();
        let assigns = |key: &[usize]| may_change_all || assignments.iter().any(|(column, _)| key.contains(column));
        // Every entry ends in the row's id, which changes with its primary key.
        let changes_id = table.has_row_ids() && assigns(table.key_columns());
        let may_move = |index: &Index| changes_id || assigns(&index.key) || assigns(index.reads());
        let indexes = (0..table.indexes.len()).filter(|&at| may_move(&table.indexes[at])).collect();
        let may_respell = crate::spelling::is_kept(table) && assigns(table.key_columns());
        Ok(Change { filter: None, may_change_all, may_respell, moves: assigns(&table.key), indexes, assignments })
    }

    /// `scope` is for `RETURNING`. Its first relation is the row that is written.
    pub fn finish_write(
        &mut self,
        table: Arc<Table>,
        scope: Scope,
        mut kind: WriteKind,
        outline: usize,
        target: &tree::Target,
    ) -> Result<(Write, Vec<Column>)> {
        let privilege = match kind {
            WriteKind::Insert(_) => Privilege::Insert,
            _ if kind.deletes() => Privilege::Delete,
            _ => Privilege::Update,
        };
        self.require(privilege, &table);
        super::require_sealed(&table, &mut self.catalog)?;
        self.compile_indexes(&table)?;
        self.unit.tables.note_write(&table, &kind);
        let (schema, name) = split_name(&table.name);
        let as_named =
            Relation { name: name.to_owned(), schema: Some(schema.to_owned()), ..scope.relations[0].clone() };
        let (row, checks) = (as_named.first, table.checks.iter().filter(|_| !kind.deletes()));
        let mut checks = checks.map(|check| self.check(&as_named, check)).collect::<Result<Vec<_>>>()?;
        let generations = self.generations(&table, &as_named, &kind)?;
        for rule in table.rules_on_trial.iter().flat_map(|trial| &trial.rule).filter(|_| !kind.deletes()) {
            checks.push(self.rule(&table, rule, Some(row))?.0);
        }
        self.scopes.push(Scope { clause: Some("RETURNING"), ..scope });
        let (reads, earlier_references) = (self.uses.reads, self.references.len());
        let listed = self.expand(&target.returning)?;
        let (returning, columns) = self.outputs(&listed, &[])?;
        let mut slots_read = self.references[earlier_references..].iter().copied().collect();
        returning.iter().for_each(|expr| expr.add_slots_read(&mut slots_read));
        if as_named.slots().any(|slot| slots_read.contains(&slot)) {
            self.require(Privilege::Select, &table);
        }
        // RETURNING runs between the writes.
        let keeps_snapshot = self.uses.reads > reads;
        self.scopes.pop();
        let references = self.references(&table, &kind)?;
        let triggers = self.triggers(&table, &kind, &[])?;
        if let (Some(_), WriteKind::Update(scan, _) | WriteKind::Delete(scan, _)) = (&triggers, &mut kind) {
            // A trigger may turn the row down, or change it again.
            scan.expected_version = None;
        }
        let returned_numbers = self.returned_numbers(&table, row, &returning);
        Ok((
            Write {
                returned_numbers,
                table,
                row,
                kind,
                checks,
                generations,
                references,
                triggers,
                returning,
                memos: vec![],
                outline,
                reaches: vec![],
                row_by_row: false,
                skips_written: false,
                keeps_snapshot,
            },
            columns,
        ))
    }

    fn column_value(&mut self, table: &Table, written: &Written, column: &TableColumn) -> Result<Expr> {
        if *written == Written::Default {
            return self.default(table, column);
        }
        let typed = match (written, column.of.shape()) {
            (Written::Row(fields), Some(shape)) => {
                Typed::new(self.cast_row(fields, column.of, shape, CastContext::Assignment)?, column.of)
            }
            _ => self.expr(written)?,
        };
        self.store(typed, column)
    }

    pub fn default(&mut self, table: &Table, column: &TableColumn) -> Result<Expr> {
        let Some(source) = &column.default else {
            if column.generation.is_some() || !matches!(column.modifier, Modifier::Domain(_)) {
                return Ok(Expr::NULL);
            }
            let default = self.domain_default(column.of, column.modifier)?;
            return self.store(default, column);
        };
        let written = parse_expression(source)?;
        self.isolated(vec![], "DEFAULT expressions", |compiler| {
            let was_in_default = std::mem::replace(&mut compiler.in_identity_default, column.identity.is_some());
            let typed = compiler.under_search_path(table.search_path.clone(), |compiler| compiler.expr(&written));
            compiler.in_identity_default = was_in_default;
            compiler.store(typed?, column)
        })
    }

    pub fn check(&mut self, relation: &Relation, check: &Check) -> Result<Expr> {
        let written = parse_expression(&check.source)?;
        self.isolated(vec![relation.clone()], "check constraints", |compiler| {
            let search_path = relation.table.as_ref().and_then(|table| table.search_path.clone());
            compiler.under_search_path(search_path, |compiler| compiler.expr_as(&written, Type::Bool, "CHECK"))
        })
    }

    /// Whether all that has been compiled gives the same value each time, and needs no function linked in.
    fn is_steady(&self) -> bool {
        self.volatile_calls == 0 && self.unit.callees.is_empty()
    }

    /// Converts a value for a column.
    pub fn store(&mut self, typed: Typed, column: &TableColumn) -> Result<Expr> {
        let (from, TableColumn { name, of, .. }) = (typed.of, column);
        if matches!(column.modifier, Modifier::Domain(_)) && typed.is_of(*of, column.modifier) {
            return Ok(typed.expr);
        }
        let expr = self.cast(typed, *of, CastContext::Assignment)?.ok_or_else(|| {
            fail(
                sqlstate::DATATYPE_MISMATCH,
                format!("column \"{name}\" is of type {of} but expression is of type {from}"),
            )
            .with_hint("You will need to rewrite or cast the expression.")
        })?;
        self.fit(expr, *of, column.modifier, CastContext::Assignment)
    }
}

/// `table` with the names and types that `rule` goes by.
pub fn as_known_to(rule: &RowRule, table: &Table) -> Table {
    let mut table = Table { name: rule.table_name.as_ref().unwrap_or(&table.name).clone(), ..table.clone() };
    for (at, column) in table.columns.iter_mut().enumerate() {
        column.name = rule.column_names.get(at).cloned().unwrap_or_default();
        column.is_hidden = column.name.is_empty();
        // Another transaction may have widened it further. The rule is then out of date, and its statement asks for a new one.
        column.of = rule
            .column_types
            .get(at)
            .copied()
            .filter(|&of| of != column.of && widens(column.of, of))
            .unwrap_or(column.of);
    }
    table
}

pub fn writable_column(table: &Table, name: &str) -> Checked<usize> {
    table.column(name).filter(|&at| !table.has_lost(at)).ok_or_else(|| match name {
        VERSION => unsupported(format!("assigning to {VERSION}"), "Each change to a row raises it by one."),
        _ => {
            fail(sqlstate::UNDEFINED_COLUMN, format!("column \"{name}\" of relation \"{}\" does not exist", table.name))
        }
    })
}

/// For a column that is given a value other than its default.
fn require_not_generated(table: &Table, column: usize, overrides: bool) -> Checked<()> {
    let name = &table.columns[column].name;
    if table.columns[column].generation.is_some() {
        return Err(fail(sqlstate::GENERATED_ALWAYS, format!("column \"{name}\" can only be set to DEFAULT"))
            .with_detail(format!("Column \"{name}\" is a generated column.")));
    }
    if table.columns[column].identity == Some(Identity::Always) && !overrides {
        return Err(fail(sqlstate::GENERATED_ALWAYS, format!("column \"{name}\" can only be set to DEFAULT"))
            .with_detail(format!("Column \"{name}\" is an identity column defined as GENERATED ALWAYS."))
            .with_hint("Use OVERRIDING SYSTEM VALUE to override."));
    }
    require_givable_id(table, column)
}

/// For a column that is given a value, by a statement or by a trigger.
pub fn require_givable_id(table: &Table, column: usize) -> Checked<()> {
    let name = &table.columns[column].name;
    if table.has_owner_outside_key() && table.key_columns().contains(&column) && !table.accepts_ids {
        let hint = format!(
            "Leave {name} to its default: no site can see whether another has the value. To load ids that you know to be \
             unique, first run ALTER TABLE {} SET (tidemark.accepts_ids = on).",
            table.name
        );
        return Err(unsupported("giving the id of a row whose owner is outside its key", &hint));
    }
    Ok(())
}

fn returning(row: Relation) -> Scope {
    Scope::new(vec![row], "RETURNING")
}

/// PostgreSQL evaluates a single row of `VALUES`, with its defaults, in the order of the table's columns.
fn in_column_order(insert: &mut Insert) {
    if let (None, [row]) = (&insert.query, &mut insert.rows[..]) {
        let mut all: Vec<_> = insert.columns.drain(..).zip(row.drain(..)).chain(insert.defaults.drain(..)).collect();
        all.sort_by_key(|(column, _)| *column);
        (insert.columns, *row) = all.into_iter().unzip();
    }
}
