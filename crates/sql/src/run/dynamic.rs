//! Runs what is compiled only as a function runs: `EXECUTE`, and the [late](Late) steps around it.
//!
//! Such a plan runs on the caller's machine, so it has the same snapshots, scope and rights as a step that was compiled beforehand.
//! After DDL, a plan that was made before it may no longer fit the tables. It may then go on, but not to any row.

use std::sync::Arc;

use tidemark_value::{Cast, CastContext, Record, Value};

use super::expr::Values;
use super::memory::Buffer;
use super::routine::{Flow, Linkage};
use super::{ALL, Machine};
use crate::catalog::Catalog;
use crate::compile::{Late, shape_of};
use crate::ddl::temporary::is_named;
use crate::error::{Error, Result, fail, sqlstate, syntax_error, too_complex, unsupported};
use crate::plan::{Action, Dynamic, Plan, RowsAllowed, Taking};
use crate::syntax::scan;
use crate::{Column, Group, Tag, stack};

impl<'run> Machine<'run> {
    #[inline(never)]
    pub fn late_step(&mut self, late: &Late, set: &mut Buffer) -> Result<Flow> {
        self.spend(64)?;
        let (shapes, known) = (late.shapes(&self.slots[self.frame..]), late.compiled.lock().clone());
        let plan = match known {
            Some((known, plan)) if known == shapes && plan.dependencies.hold(self.access)? => plan,
            _ => {
                let compiled = late.compile(&shapes, self.frame_slots, self.access)?;
                let plan = Arc::new(self.engine().link(compiled, None, self.access)?);
                let is_lasting = !plan.dependencies.all().iter().any(crate::catalog::Dependency::is_uncommitted);
                *late.compiled.lock() = is_lasting.then(|| (shapes, plan.clone()));
                plan
            }
        };
        let Action::Do(steps) = &plan.action else { unreachable!("a late step is compiled to steps") };
        self.in_plan(&plan, self.frame, |machine| machine.steps(steps, set))
    }

    /// `EXECUTE ... INTO`.
    #[inline(never)]
    pub fn execute(&mut self, dynamic: &Dynamic, allowed: RowsAllowed) -> Result {
        let (mut rows, columns) = self.executed_rows(dynamic, if dynamic.taking.takes_any() { 2 } else { 0 })?;
        if !dynamic.taking.takes_any() {
            return Ok(());
        }
        let columns = columns.ok_or_else(|| syntax_error("INTO used with a command that cannot return data"))?;
        match (allowed, rows.rows.len()) {
            (RowsAllowed::ExactlyOne, 0) => Err(fail(sqlstate::NO_DATA_FOUND, "query returned no rows").into()),
            (RowsAllowed::ExactlyOne, 2..) => {
                Err(fail(sqlstate::TOO_MANY_ROWS, "query returned more than one row").into())
            }
            _ => self.take_row(&dynamic.taking, &columns, rows.rows.first_mut().map_or(&mut [], |row| &mut row[..])),
        }
    }

    /// Runs each statement of the text to its end. Returns the first rows of the last, and its columns if it has any.
    pub fn executed_rows(&mut self, dynamic: &Dynamic, kept: u64) -> Result<(Buffer<'run>, Option<Vec<Column>>)> {
        let Value::Text(text) = self.value(&dynamic.text)? else {
            return Err(fail(sqlstate::NULL_VALUE_NOT_ALLOWED, "query string argument of EXECUTE is null").into());
        };
        let (mut arguments, mut last) = (Values::new(), (Buffer::new(self.memory), None));
        self.values(&dynamic.arguments, &mut arguments)?;
        self.spend(text.len() / 2)?;
        for statement in scan::statements(&text) {
            self.settle()?;
            let plan = Error::apart(self.engine().plan(statement, &dynamic.types, self.access))?;
            // A handler could swallow an error that the role has caused with a table of other columns.
            if plan.is_err() && self.bars_temporary_tables() && is_named(statement, &mut Catalog::new(self.access))? {
                self.require_own_rights()?;
            }
            let plan = plan?;
            if plan.description.parameters.len() > arguments.len() {
                return Err(fail(
                    sqlstate::UNDEFINED_PARAMETER,
                    format!("there is no parameter ${}", plan.description.parameters.len()),
                )
                .into());
            }
            self.require_executable(&plan, statement)?;
            last = (Buffer::new(self.memory), plan.description.columns.clone());
            let frame = self.slots.len();
            self.slots.extend(arguments.iter().take(plan.description.parameters.len()).cloned());
            let count = self.in_plan(&plan, frame, |machine| match &plan.action {
                Action::Data(data) | Action::Call(data) => machine.data(data, ALL, &mut |_, row| {
                    if (last.0.rows.len() as u64) < kept { last.0.push(row) } else { Ok(()) }
                }),
                other => machine.action(other, &mut 0, &mut Buffer::new(machine.memory)).map(|_: Tag| 0),
            });
            self.slots.truncate(frame);
            self.set(dynamic.row_count, count?.cast_signed());
            if !self.unvalidated.is_empty() {
                return Err(fail(sqlstate::INTERNAL_ERROR, "a constraint awaits its validation").into());
            }
        }
        Ok(last)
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
                if *is_exact && !columns.iter().map(|it| it.of).eq(targets.iter().map(|it| it.1)) {
                    return Err(fail(
                        sqlstate::DATATYPE_MISMATCH,
                        "structure of query does not match function result type",
                    )
                    .into());
                }
                for (at, (target, of)) in targets.iter().enumerate() {
                    let cast = Cast::resolve(columns.get(at).map_or(*of, |it| it.of), *of, CastContext::Procedural);
                    let value =
                        self.cast(&cast.expect("such a cast always resolves"), &values.next().unwrap_or_default())?;
                    self.assign(target, value)?;
                }
            }
        }
        Ok(())
    }

    fn require_executable(&self, plan: &Plan, text: &str) -> Result {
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
            _ if self.level != Group::Administrator => Err(Group::Administrator.denied().into()),
            // Sessions and the audit log know only those for statements that may change the schema.
            _ if !matches!(self.plan.action, Action::Do(_)) => refuse(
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
        let length = self.slots.len();
        self.slots.resize_with(frame + plan.frame_slots, Value::default);
        let linkage = std::mem::replace(&mut self.linkage, Linkage { plan: Some(plan.clone()), routine: None });
        let outer = (self.frame, self.frame_slots, self.call_depth, self.is_outdated);
        (self.frame, self.frame_slots, self.call_depth, self.is_outdated) =
            (frame, plan.frame_slots, self.call_depth + 1, false);
        self.schema_changes += u64::from(plan.action.defines());
        let outcome = stack::with_stack(|| run(self));
        (self.frame, self.frame_slots, self.call_depth, self.is_outdated) = outer;
        (self.linkage, self.is_guarding) = (linkage, was_guarding);
        self.slots.truncate(length);
        let outcome = outcome?;
        self.notice_schema_changes(schema_changes).map(|()| outcome)
    }

    /// If there have been more than `earlier`, finds out whether the plan that runs still fits the catalog.
    pub fn notice_schema_changes(&mut self, earlier: u64) -> Result {
        if self.schema_changes > earlier {
            self.inspector = None;
            self.is_outdated = !self.linkage.plan.as_deref().unwrap_or(self.plan).dependencies.hold(self.access)?;
        }
        Ok(())
    }

    /// Must precede each use of a row.
    #[inline]
    pub fn require_current(&self) -> Result {
        let hint = "Put the DDL and what follows it in one DO block, or send them as statements of their own.";
        if self.is_outdated {
            Err(unsupported("using a table after a function that was called has changed the schema", hint).into())
        } else {
            Ok(())
        }
    }
}
