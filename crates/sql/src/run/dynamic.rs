//! Runs what is compiled only as a function runs: `EXECUTE`, and the [late](Late) steps around it.
//!
//! Such a plan runs on the caller's machine, so it has the same snapshots, scope and rights as a step that was compiled beforehand.
//! After DDL, a plan that was made before it may no longer fit the tables. It may then go on, but not to any row, function or sequence.

use std::sync::Arc;

use tidemark_value::{Cast, CastContext, Record, SessionFacts, Value};

use super::expr::Values;
use super::memory::Buffer;
use super::routine::{Flow, Linkage};
use super::{ALL, Machine, Sink};
use crate::catalog::Catalog;
use crate::compile::{Late, shape_of};
use crate::ddl::temporary::is_named;
use crate::error::{Error, Result, fail, sqlstate, syntax_error, too_complex, unsupported};
use crate::plan::{Action, Data, Dynamic, Head, Plan, RowsAllowed, Step, Taker, Taking};
use crate::syntax::scan;
use crate::{Column, Group, Tag, outline, stack};

/// One statement of an `EXECUTE`, with the first values of its frame.
pub struct Executed {
    pub plan: Arc<Plan>,
    /// For the audit log, if it changes the schema or roles.
    logged: Option<String>,
    frame: Vec<Value>,
}

impl Executed {
    pub fn columns(&self) -> Option<&[Column]> {
        self.plan.description.columns.as_deref()
    }
}

/// What of the plan that runs no longer fits the catalog.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outdated {
    Nothing,
    Tables,
    /// Functions or sequences, and perhaps tables too.
    Code,
}

impl<'run> Machine<'run> {
    #[inline(never)]
    pub fn late_step(&mut self, late: &Late, set: &mut Buffer) -> Result<Flow> {
        self.spend(64)?;
        let end = self.frame + self.frame_slots;
        let plan = self.engine().late_plan(late, &self.slots[self.frame..end], self.may_define(), self.access)?;
        let Action::Do(steps) = &plan.action else { unreachable!("a late step is compiled to steps") };
        // The query of a loop around it has its frame there.
        let above = self.slots.split_off(end);
        self.late_depth += 1;
        let is_reading = |step: &Step| match step {
            Step::Loop { head, .. } => {
                matches!(&**head, Head::Rows(rows, _) | Head::Cursor(rows) if matches!(rows.statement, Data::Select(_)))
            }
            other => matches!(other, Step::Run(..)) && !plan.routines.is_empty(),
        };
        let flow = self.reading(steps.iter().any(is_reading).then_some(&plan), |machine| {
            machine.in_plan(&plan, machine.frame, |machine| machine.steps(steps, set))
        });
        self.late_depth -= 1;
        self.slots.extend(above);
        flow
    }

    /// Sessions and the audit log know only a `DO` for a statement whose functions may change the schema.
    fn may_define(&self) -> bool {
        matches!(self.plan.action, Action::Do(_))
    }

    /// While `run` goes through the rows of a `query`, DDL is refused on its tables as on those of a cursor.
    pub fn reading<T>(&mut self, query: Option<&Arc<Plan>>, run: impl FnOnce(&mut Self) -> T) -> T {
        let Some(query) = query.filter(|_| self.may_define()) else { return run(self) };
        let SessionFacts { tables_in_use: names, cursor_tables: tables, .. } = &mut self.context.session;
        let opened =
            query.description.tables.iter().filter(|(_, serial)| query.description.opened_tables.contains(serial));
        let all_names = names.iter().chain(opened.clone().map(|(name, _)| name)).cloned().collect();
        let all_tables = tables.iter().chain(opened).cloned().collect();
        let outer = (std::mem::replace(names, all_names), std::mem::replace(tables, all_tables));
        let outcome = run(self);
        (self.context.session.tables_in_use, self.context.session.cursor_tables) = outer;
        outcome
    }

    /// `EXECUTE ... INTO`.
    #[inline(never)]
    pub fn execute(&mut self, dynamic: &Dynamic, allowed: RowsAllowed) -> Result {
        let (mut rows, kept) = (Buffer::new(self.memory), if dynamic.taking.takes_any() { 2 } else { 0 });
        let last = self.last_statement(dynamic)?;
        if let Some(last) = &last {
            self.run_executed(dynamic, last, &mut |_, row| {
                if rows.rows.len() < kept { rows.push(row) } else { Ok(()) }
            })?;
        }
        if !dynamic.taking.takes_any() {
            return Ok(());
        }
        let columns = last
            .as_ref()
            .and_then(Executed::columns)
            .ok_or_else(|| syntax_error("INTO used with a command that cannot return data"))?;
        match (allowed, rows.rows.len()) {
            (RowsAllowed::ExactlyOne, 0) => Err(fail(sqlstate::NO_DATA_FOUND, "query returned no rows").into()),
            (RowsAllowed::ExactlyOne, 2..) => {
                Err(fail(sqlstate::TOO_MANY_ROWS, "query returned more than one row").into())
            }
            _ => self.take_row(&dynamic.taking, columns, rows.rows.first_mut().map_or(&mut [], |row| &mut row[..])),
        }
    }

    /// Runs all the statements of the text but the last, which it compiles.
    pub fn last_statement(&mut self, dynamic: &Dynamic) -> Result<Option<Executed>> {
        let Value::Text(text) = self.value(&dynamic.text)? else {
            return Err(fail(sqlstate::NULL_VALUE_NOT_ALLOWED, "query string argument of EXECUTE is null").into());
        };
        let (mut arguments, mut last) = (Values::new(), None);
        self.values(&dynamic.arguments, &mut arguments)?;
        self.spend(text.len() / 2)?;
        for statement in scan::statements(&text) {
            if let Some(earlier) = &last {
                self.run_executed(dynamic, earlier, &mut |_, _| Ok(()))?;
            }
            last = Some(self.prepare_executed(dynamic, statement, &arguments)?);
        }
        Ok(last)
    }

    fn prepare_executed(&mut self, dynamic: &Dynamic, statement: &str, arguments: &[Value]) -> Result<Executed> {
        self.settle()?;
        let (engine, may_define, mut frame) = (self.engine(), self.may_define(), Vec::new());
        let plan = match dynamic.visible.as_ref().filter(|it| it.may_be_in(statement)) {
            None => engine.executed_plan(statement, &dynamic.types, may_define, self.access),
            Some(visible) => {
                self.spend(self.frame_slots)?;
                frame.extend_from_slice(&self.slots[self.frame..][..self.frame_slots]);
                let compiled = visible.compile(statement, &dynamic.types, self.frame_slots, self.access);
                compiled.and_then(|it| engine.link(it, None, may_define, self.access)).map(Arc::new)
            }
        };
        let plan = Error::apart(plan)?;
        // A handler could swallow an error that the role has caused with a table of other columns.
        if plan.is_err() && self.bars_temporary_tables() && is_named(statement, &mut Catalog::new(self.access))? {
            self.require_own_rights()?;
        }
        let plan = plan?;
        let count = plan.description.parameters.len();
        let missing = || fail(sqlstate::UNDEFINED_PARAMETER, format!("there is no parameter ${count}"));
        frame.extend_from_slice(arguments.get(..count).ok_or_else(missing)?);
        self.require_executable(&plan, statement)?;
        Ok(Executed { logged: plan.action.defines().then(|| outline::for_audit(statement)), plan, frame })
    }

    pub fn run_executed(
        &mut self,
        dynamic: &Dynamic,
        Executed { plan, logged, frame }: &Executed,
        sink: Sink<'_, 'run>,
    ) -> Result {
        let first = self.slots.len();
        self.slots.extend_from_slice(frame);
        let count = self.in_plan(plan, first, |machine| match &plan.action {
            Action::Data(data) | Action::Call(data) => machine.data(data, ALL, sink),
            other => match machine.action(other, &mut 0, &mut Buffer::new(machine.memory))? {
                Tag::Select(count) => Ok(count),
                _ => Ok(0),
            },
        });
        self.slots.truncate(first);
        self.set(dynamic.row_count, count?.cast_signed());
        logged.iter().for_each(|statement| outline::add_executed(statement, self.executed.get_or_insert_default()));
        if !self.unvalidated.is_empty() {
            return Err(fail(sqlstate::INTERNAL_ERROR, "a constraint awaits its validation").into());
        }
        Ok(())
    }

    /// Assigns a `row` that has these `columns`. An empty one stands for NULLs.
    pub fn take_row(&mut self, taking: &Taking, columns: &[Column], row: &mut [Value]) -> Result {
        let mut values = row.iter_mut().map(std::mem::take).chain(std::iter::repeat(Value::Null));
        match taking {
            Taking::Whole(slot) => {
                let record = self.made(Record::build(shape_of(columns), values.take(columns.len()).collect())?)?;
                self.set(*slot, record);
            }
            Taking::Columns { targets, is_exact } => {
                if *is_exact && !columns.iter().map(|it| it.of).eq(targets.iter().map(|it| it.of)) {
                    return Err(fail(
                        sqlstate::DATATYPE_MISMATCH,
                        "structure of query does not match function result type",
                    )
                    .into());
                }
                for (at, Taker { of, target, of_same_domain }) in targets.iter().enumerate() {
                    let cast = Cast::resolve(columns.get(at).map_or(*of, |it| it.of), *of, CastContext::Procedural);
                    let value =
                        self.cast(&cast.expect("such a cast always resolves"), &values.next().unwrap_or_default())?;
                    let is_same = |(modifier, _): &&(_, _)| columns.get(at).is_some_and(|it| it.modifier == *modifier);
                    self.assign(of_same_domain.as_ref().filter(is_same).map_or(target, |it| &it.1), value)?;
                }
            }
        }
        Ok(())
    }

    fn require_executable(&mut self, plan: &Plan, text: &str) -> Result {
        let refuse = |what, hint| Err(unsupported(what, hint).into());
        match plan.action {
            Action::Copy(_) | Action::Explain(_) | Action::Analyze(_) => {
                refuse("COPY or EXPLAIN in a function", "Send it as a statement of its own.")
            }
            _ if crate::barred_from_blocks(text).is_some() => {
                Err(fail(sqlstate::ACTIVE_SQL_TRANSACTION, "this statement cannot be executed from a function").into())
            }
            _ if crate::request_id_in(text).is_some() => {
                refuse("tidemark.request_id() in EXECUTE", "Call it in the statement that the client sends.")
            }
            _ if !plan.action.defines() => Ok(()),
            _ if self.bars_temporary_tables()
                || self.level != Group::Administrator && self.is_for_administrators(&plan.action)? =>
            {
                Err(Group::Administrator.denied().into())
            }
            _ if !self.may_define() => refuse(
                "DDL in a function that is not called from DO",
                "Write DO $$ BEGIN PERFORM f(); END $$, or CALL the procedure there.",
            ),
            _ if self.trigger_state.depth > 0 || !self.key_changes.notes.is_empty() => {
                refuse("DDL in the middle of a write", "Run it in a step of its own.")
            }
            _ => Ok(()),
        }
    }

    /// Has `run` work in a frame of `plan` that starts at the slot `frame`. Any slots there keep their values.
    fn in_plan<T>(&mut self, plan: &Arc<Plan>, frame: usize, run: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.call_depth >= super::routine::CALL_DEPTH_MAX || self.slots.len() > super::routine::SLOTS_MAX {
            return Err(too_complex().into());
        }
        if self.is_in_stable && plan.writes_itself {
            return Err(
                unsupported("a write in a function that is not VOLATILE", "Leave out STABLE and IMMUTABLE.").into()
            );
        }
        let (was_guarding, schema_changes) = (self.is_guarding, self.schema_changes);
        self.check_may_run(plan)?;
        self.locks_rows |= plan.description.locks_rows;
        let length = self.slots.len();
        self.slots.resize_with(frame + plan.frame_slots, Value::default);
        let linkage = std::mem::replace(&mut self.linkage, Linkage { plan: Some(plan.clone()), routine: None });
        let outer = (self.frame, self.frame_slots, self.call_depth, self.outdated);
        (self.frame, self.frame_slots, self.call_depth, self.outdated) =
            (frame, plan.frame_slots, self.call_depth + 1, Outdated::Nothing);
        self.schema_changes += u64::from(plan.action.defines());
        let outcome = stack::with_stack(|| run(self));
        (self.frame, self.frame_slots, self.call_depth, self.outdated) = outer;
        (self.linkage, self.is_guarding) = (linkage, was_guarding);
        self.slots.truncate(length);
        let outcome = outcome?;
        self.notice_schema_changes(schema_changes).map(|()| outcome)
    }

    /// If there have been more than `earlier`, finds out whether the plan that runs still fits the catalog.
    pub fn notice_schema_changes(&mut self, earlier: u64) -> Result {
        if self.schema_changes > earlier {
            self.inspector = None;
            let dependencies = &self.linkage.plan.as_deref().unwrap_or(self.plan).dependencies;
            self.outdated = if dependencies.hold(self.access)? {
                Outdated::Nothing
            } else if dependencies.of_code_hold(self.access)? {
                Outdated::Tables
            } else {
                Outdated::Code
            };
        }
        Ok(())
    }

    /// Must precede each use of a row.
    #[inline]
    pub fn require_current(&self) -> Result {
        self.require_less_outdated_than(Outdated::Tables)
    }

    /// The same for a function or a sequence.
    #[inline]
    pub fn require_current_code(&self) -> Result {
        self.require_less_outdated_than(Outdated::Code)
    }

    #[inline]
    fn require_less_outdated_than(&self, limit: Outdated) -> Result {
        let hint = "Put the DDL and what follows it in one DO block, or send them as statements of their own.";
        if self.outdated >= limit {
            Err(unsupported(
                "using a table, function or sequence after a function that was called has changed the schema",
                hint,
            )
            .into())
        } else {
            Ok(())
        }
    }
}
