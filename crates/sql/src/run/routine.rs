//! Calls functions, and runs their steps.

use crate::plan::Plan;
use bytes::Bytes;
use std::sync::Arc;
use tidemark_value::Record;
use tidemark_value::{CastContext, ERROR_TEXT_BYTES_MAX, Modifier, SqlError, SqlState, Value, array};

use super::cursor::Turns;
use super::expr::Values;
use super::{ALL, Buffer, Machine, Sink, effort};
use crate::catalog::{Catalog, replace_search_path, search_path};
use crate::error::{Error, Result, fail, sqlstate, unread_field, unsupported};
use crate::plan::{Expr, Head, Raise, Routine, Rows, RowsAllowed, Step, Target};
use crate::setting::changed;
use crate::stack;
use crate::{Notice, Severity};

pub const CALL_DEPTH_MAX: usize = 1000;
pub const SLOTS_MAX: usize = 400_000;
/// Printing a value may take this many times as long as copying it.
const PRINTING_EFFORTS: usize = 10;
/// An error names only the innermost calls.
const CONTEXT_BYTES_MAX: usize = 1000;

/// Where to go after a step.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Flow {
    Next,
    Exit(usize),
    Continue(usize),
    Return,
}

/// Where the code that runs finds the functions that it calls.
#[derive(Clone, Default)]
pub struct Linkage {
    /// None is the statement's own plan.
    pub plan: Option<Arc<Plan>>,
    /// The place among that plan's routines of the function that runs. None is the plan's own action.
    pub routine: Option<usize>,
}

impl Linkage {
    /// The function at this index among the callees, and its place.
    #[inline]
    pub fn callee<'plan>(&'plan self, own: &'plan Plan, index: usize) -> (&'plan Routine, usize) {
        let plan = self.plan.as_deref().unwrap_or(own);
        let place = self.routine.map_or(&plan.links, |at| &plan.routines[at].1)[index];
        (&plan.routines[place].0, place)
    }
}

impl<'run> Machine<'run> {
    /// As [`Self::call_for_value`], with the values of its arguments.
    pub fn call_with(&mut self, callee: usize, arguments: impl Iterator<Item = Value>) -> Result<Value> {
        let push = |machine: &mut Self| {
            machine.slots.extend(arguments);
            Ok(())
        };
        self.call(callee, push, &mut Buffer::new(self.memory), Self::result_of)
    }

    #[inline]
    fn result_of(&mut self, routine: &Routine) -> Result<Value> {
        let mut take = |slot: &usize| std::mem::take(&mut self.slots[self.frame + slot]);
        match &routine.results[..] {
            [only] => Ok(take(only)),
            all => Ok(Record::build(routine.shape.clone(), all.iter().map(take).collect())?),
        }
    }

    #[inline]
    fn push_arguments(&mut self, arguments: &[Expr]) -> Result {
        for argument in arguments {
            let value = self.value(argument)?;
            self.slots.push(value);
        }
        Ok(())
    }

    #[inline(never)]
    pub fn call_for_value(&mut self, callee: usize, arguments: &[Expr]) -> Result<Value> {
        self.call(callee, |machine| machine.push_arguments(arguments), &mut Buffer::new(self.memory), Self::result_of)
    }

    pub fn call_for_rows(&mut self, callee: usize, arguments: &[Expr]) -> Result<Buffer<'run>> {
        let mut result = Buffer::new(self.memory);
        let only_row = self.call(
            callee,
            |machine| machine.push_arguments(arguments),
            &mut result,
            |machine, routine| {
                let row = routine.results.iter().map(|&slot| machine.slot(slot).clone());
                Ok((!routine.returns_set).then(|| row.collect::<Values>()))
            },
        )?;
        if let Some(mut row) = only_row {
            result.push(&mut row)?;
        }
        Ok(result)
    }

    /// `set` collects what a function that returns a set emits.
    pub fn steps(&mut self, steps: &[Step], set: &mut Buffer) -> Result<Flow> {
        self.spend(1 + steps.len())?;
        for step in steps {
            let flow = self.step(step, set)?;
            if flow != Flow::Next {
                return Ok(flow);
            }
        }
        Ok(Flow::Next)
    }

    /// Runs a function in a new frame, and lets `result` read that frame before it goes.
    fn call<T>(
        &mut self,
        callee: usize,
        push_arguments: impl FnOnce(&mut Self) -> Result,
        set: &mut Buffer,
        result: impl FnOnce(&mut Self, &Routine) -> Result<T>,
    ) -> Result<T> {
        let linkage = self.linkage.clone();
        let (routine, place) = linkage.callee(self.plan, callee);
        let frame = self.slots.len();
        if self.call_depth >= CALL_DEPTH_MAX || frame > SLOTS_MAX {
            return Err(fail(sqlstate::STATEMENT_TOO_COMPLEX, "stack depth limit exceeded").into());
        }
        self.spend(8 + routine.unit.frame_slots / 8)?;
        push_arguments(self)?;
        self.require_current_code()?;
        let (callers_rights, rights) = (self.rights(), self.rights_inside(routine)?);
        if routine.is_definer || routine.search_path.is_some() {
            self.require_no_own_schema(routine)?;
        }
        self.set_rights(rights);
        let skipped = routine.strict && self.slots[frame..].iter().any(Value::is_null);
        self.slots.resize_with(frame + routine.unit.frame_slots, Value::default);
        let caller = (self.frame, self.frame_slots, self.linkage.routine, self.call_depth, self.snapshots.in_use);
        self.frame_slots = routine.unit.frame_slots;
        self.snapshots.in_use &= !routine.volatile;
        let was_in_stable = std::mem::replace(&mut self.is_in_stable, !routine.volatile);
        (self.frame, self.linkage.routine, self.call_depth) = (frame, Some(place), self.call_depth + 1);
        // For the names that are looked up only as it runs, such as a sequence's that is given as a string.
        let own_path = routine.search_path.as_deref().map(|path| Bytes::copy_from_slice(path.as_bytes()));
        let callers_path = own_path.map(|path| replace_search_path(Some(path), self.access));
        let outcome = if skipped {
            routine.results.iter().for_each(|&slot| self.set(slot, Value::Null));
            Ok(Flow::Return)
        } else {
            stack::with_stack(|| self.steps(&routine.body, set))
        };
        let outcome = outcome.and_then(|_| result(self, routine));
        (self.frame, self.frame_slots, self.linkage.routine, self.call_depth, self.snapshots.in_use) = caller;
        self.set_rights(callers_rights);
        self.is_in_stable = was_in_stable;
        if let Some(path) = callers_path {
            replace_search_path(path, self.access);
        }
        self.slots.truncate(frame);
        outcome.map_err(|error| match error {
            Error::Sql(error) if error.context.as_ref().is_none_or(|context| context.len() < CONTEXT_BYTES_MAX) => {
                error.with_context(&routine.title).into()
            }
            other => other,
        })
    }

    #[inline]
    fn step(&mut self, step: &Step, set: &mut Buffer) -> Result<Flow> {
        match step {
            Step::Assign(target, expr) => {
                let value = self.value(expr)?;
                self.assign(target, value)?;
            }
            Step::AssignElement(assignment) => {
                let (target, [before, index, element]) = &**assignment;
                let (index, element, before) = (self.value(index)?, self.value(element)?, self.value(before)?);
                let array = self.metered(|_| array::assign(&before, &index, element.clone()))?;
                self.assign(target, array)?;
            }
            Step::Run(rows, allowed) => self.run_into(rows, *allowed)?,
            Step::If { arms, otherwise } => {
                for (at, (condition, steps)) in arms.iter().enumerate() {
                    // An earlier condition may have run DDL.
                    if at > 0 {
                        self.require_current()?;
                    }
                    if self.is_true(condition)? {
                        return self.steps(steps, set);
                    }
                }
                return self.steps(otherwise, set);
            }
            Step::Block { label, body } => {
                return self.steps(body, set).map(|flow| if flow == Flow::Exit(*label) { Flow::Next } else { flow });
            }

            Step::Loop { label, head, body } => return self.repeat(*label, head, body, set),
            Step::Exit(label) => return Ok(Flow::Exit(*label)),
            Step::Continue(label) => return Ok(Flow::Continue(*label)),
            Step::Return => return Ok(Flow::Return),
            Step::Emit(slots) => {
                set.push(&mut slots.iter().map(|&slot| self.slot(slot).clone()).collect::<Values>())?
            }
            Step::Raise(raise) => self.raise(raise)?,
            Step::Fail(error) => return Err(error.clone().into()),
            Step::Attempt(attempt) => return self.attempt(attempt, set),
            Step::Late(late) => return self.late_step(late, set),
            Step::Execute(dynamic, allowed) => self.execute(dynamic, *allowed)?,
            Step::RaiseAgain(caught) => return Err(self.raise_again(*caught).into()),
        }
        Ok(Flow::Next)
    }

    #[inline]
    pub fn assign(&mut self, target: &Target, mut value: Value) -> Result {
        if let Some(cast) = &target.cast {
            value = self.cast(cast, &value)?;
        }
        if target.modifier != Modifier::None {
            value = self.fit(target.modifier, CastContext::Assignment, &value)?;
        }
        if let (Some(name), Value::Null) = (&target.not_null, &value) {
            let message = format!("null value cannot be assigned to variable \"{name}\" declared NOT NULL");
            return Err(fail(sqlstate::NULL_VALUE_NOT_ALLOWED, message).into());
        }
        if target.field.is_some() || target.check.is_some() {
            return self.assign_with_care(target, value);
        }
        self.set(target.slot, value);
        Ok(())
    }

    #[inline(never)]
    fn assign_with_care(&mut self, target: &Target, mut value: Value) -> Result {
        if let Some((slot, check)) = target.check.as_deref() {
            self.set(*slot, value);
            value = self.value(check)?;
        }
        let variable = &mut self.slots[self.frame + target.slot];
        match &target.field {
            Some((at, shape)) => Record::set_field(variable, shape, *at, value)?,
            None => *variable = value,
        }
        Ok(self.spend(4)?)
    }

    /// Targets beyond the row's end get NULL.
    pub fn assign_row(&mut self, rows: &Rows, row: &mut [Value]) -> Result {
        for (index, target) in rows.targets.iter().enumerate() {
            self.assign(target, row.get_mut(index).map(std::mem::take).unwrap_or_default())?;
        }
        if let Some((record, shape)) = rows.shape {
            self.set(record, shape);
        }
        Ok(())
    }

    fn run_into(&mut self, rows: &Rows, allowed: RowsAllowed) -> Result {
        let wanted = match allowed {
            _ if rows.targets.is_empty() => ALL,
            RowsAllowed::Any => 1,
            // A second row is looked for only to refuse it.
            RowsAllowed::AtMostOne | RowsAllowed::ExactlyOne => 2,
        };
        // The statement may still read the variables, so they are assigned only at its end.
        let mut first = Values::new();
        let count = self.statement_of(rows, wanted, &mut |_, row| {
            if first.is_empty() {
                row.iter_mut().for_each(|value| first.push(std::mem::take(value)));
            }
            Ok(())
        })?;
        // A handler of the errors below sees these too.
        self.set(rows.found, count > 0);
        self.set(rows.row_count, count.cast_signed());
        if count == 0 && allowed == RowsAllowed::ExactlyOne {
            return Err(fail(sqlstate::NO_DATA_FOUND, "query returned no rows").into());
        }
        if count > 1 && allowed != RowsAllowed::Any {
            return Err(fail(sqlstate::TOO_MANY_ROWS, "query returned more than one row").into());
        }
        self.assign_row(rows, &mut first)
    }

    #[inline(never)]
    fn repeat(&mut self, label: usize, head: &Head, body: &[Step], set: &mut Buffer) -> Result<Flow> {
        // `advance` readies the next turn, if there is one. `found` is told whether there was any.
        let mut turns = |machine: &mut Self, found, advance: &mut dyn FnMut(&mut Self) -> Result<bool>| {
            let (mut flow, mut any) = (Flow::Next, false);
            while (flow == Flow::Next || flow == Flow::Continue(label)) && advance(machine)? {
                (flow, any) = (machine.steps(body, set)?, true);
            }
            if let Some(found) = found {
                machine.set(found, any);
            }
            Ok(if flow == Flow::Exit(label) || flow == Flow::Continue(label) { Flow::Next } else { flow })
        };
        match head {
            Head::While(condition) => turns(self, None, &mut |machine| machine.is_true(condition)),
            Head::Integers { variable, reverse, bounds, found } => {
                let mut numbers = self.integers(*reverse, bounds)?;
                turns(self, Some(*found), &mut |machine| {
                    Ok(numbers.next().map(|number| machine.set(*variable, number)).is_some())
                })
            }
            Head::Elements { target, array, found } => {
                let (Value::Array(elements) | Value::Vector(elements) | Value::ZeroBased(elements)) =
                    self.value(array)?
                else {
                    return Err(fail(sqlstate::NULL_VALUE_NOT_ALLOWED, "FOREACH expression must not be null").into());
                };
                let mut elements = elements.iter();
                turns(self, Some(*found), &mut |machine| match elements.next() {
                    Some(element) => machine.assign(target, element.clone()).map(|()| true),
                    None => Ok(false),
                })
            }
            Head::Cursor(rows) => self.follow_query(Turns { label, body, found: rows.found }, rows, set),
            Head::Executed(dynamic, found, fetching) => {
                self.follow_executed(Turns { label, body, found: *found }, dynamic, *fetching, set)
            }
            Head::Rows(rows, fetching) => {
                let fetch = |machine: &mut Self, sink: Sink<'_, 'run>| {
                    machine.statement_of(rows, ALL, sink).map(|count| machine.set(rows.row_count, count.cast_signed()))
                };
                let assign = |machine: &mut Self, row: &mut [Value]| machine.assign_row(rows, row);
                self.fetch_first(
                    Turns { label, body, found: rows.found },
                    (&rows.statement, *fetching),
                    fetch,
                    &assign,
                    set,
                )
            }
        }
    }

    /// As [`Self::data`], for a step's statement.
    #[inline]
    pub fn statement_of(&mut self, rows: &Rows, wanted: u64, sink: Sink<'_, 'run>) -> Result<u64> {
        if rows.lacks_record.is_some() && self.passes(rows.lacks_record.as_ref())? {
            // If it reads the field, it fails as in PostgreSQL.
            return self.data(&rows.statement, wanted, &mut |_, _| Ok(())).and(Err(unread_field().into()));
        }
        self.data(&rows.statement, wanted, sink)
    }

    fn integers(&mut self, reverse: bool, bounds: &[Expr; 3]) -> Result<impl Iterator<Item = i64> + use<>> {
        let mut bound =
            |index: usize, name: &str| {
                let number = self.value(&bounds[index])?.as_int();
                Result::<_>::Ok(number.ok_or_else(|| {
                    fail(sqlstate::NULL_VALUE_NOT_ALLOWED, format!("{name} of FOR loop cannot be null"))
                })?)
            };
        let (first, last, step) = (bound(0, "lower bound")?, bound(1, "upper bound")?, bound(2, "BY value")?);
        if step <= 0 {
            return Err(SqlError::invalid_parameter("BY value of FOR loop must be greater than zero").into());
        }
        let step = if reverse { -step } else { step };
        let numbers = std::iter::successors(Some(first), move |number| number.checked_add(step));
        Ok(numbers.take_while(move |&number| if reverse { number >= last } else { number <= last }))
    }

    fn error_text(&mut self, value: &Value) -> Result<String> {
        self.spend(PRINTING_EFFORTS * effort(value))?;
        if !value.is_composite() {
            return Ok(value.to_string());
        }
        // Its text can be of any length. One byte more than fits shows that the message was cut.
        Ok(tidemark_value::wire::excerpt(value, ERROR_TEXT_BYTES_MAX + 1))
    }

    #[inline(never)]
    fn raise(&mut self, raise: &Raise) -> Result {
        let mut message = raise.format.first().cloned();
        for (argument, literal) in raise.arguments.iter().zip(raise.format.iter().skip(1)) {
            let (value, text) = (self.value(argument)?, message.get_or_insert_default());
            // The rest would be cut off, but its arguments are still evaluated.
            if text.len() <= ERROR_TEXT_BYTES_MAX {
                text.push_str(&if value.is_null() { "<NULL>".to_owned() } else { self.error_text(&value)? });
                text.push_str(literal);
            }
        }
        let mut option = |option: &Option<Expr>| match option.as_ref().map(|expr| self.value(expr)).transpose()? {
            Some(Value::Null) => {
                Err(Error::from(fail(sqlstate::NULL_VALUE_NOT_ALLOWED, "RAISE statement option cannot be null")))
            }
            value => value.map(|value| self.error_text(&value)).transpose(),
        };
        let condition = option(&raise.code)?;
        let code = match (&condition, raise.severity) {
            (Some(name), _) => SqlState::parse(name).or_else(|| SqlState::from_condition(name)).ok_or_else(|| {
                fail(sqlstate::UNDEFINED_OBJECT, format!("unrecognized exception condition \"{name:.63}\""))
            })?,
            (None, Some(Severity::Warning)) => sqlstate::WARNING,
            (None, Some(_)) => sqlstate::SUCCESSFUL_COMPLETION,
            (None, None) => sqlstate::RAISE_EXCEPTION,
        };
        let code = if raise.severity.is_none() && code == sqlstate::SUCCESSFUL_COMPLETION {
            sqlstate::RAISE_EXCEPTION
        } else {
            code
        };
        let message = message.or(option(&raise.message)?).or(condition).unwrap_or_else(|| code.to_string());
        let mut fields = fail(code, message);
        if let Some(detail) = option(&raise.detail)? {
            fields = fields.with_detail(detail);
        }
        if let Some(hint) = option(&raise.hint)? {
            fields = fields.with_hint(hint);
        }
        let [table, column, constraint] = raise.names.each_ref().map(option);
        // A name that is raised has no schema.
        let with_table = |error: SqlError, name: String| {
            let mut error = error.with_table(("", &name));
            error.schema = None;
            error
        };
        let setters: [fn(SqlError, String) -> SqlError; 3] =
            [with_table, SqlError::with_column, SqlError::with_constraint];
        for (name, set) in [table?, column?, constraint?].into_iter().zip(setters) {
            if let Some(name) = name {
                fields = set(fields, name);
            }
        }
        let Some(severity) = raise.severity else {
            self.raised = Some(code);
            return Err(fields.into());
        };
        let bytes = fields.detail.iter().chain(&fields.hint).map(String::len).sum::<usize>() + fields.message.len();
        self.spend(16 + bytes / 8)?;
        self.notices_held.add(256 + bytes)?;
        self.notices.push(Notice { severity, fields });
        Ok(())
    }

    /// In PostgreSQL `"$user"` follows the role that a function runs as. Ours are compiled with the caller's schema in the session's
    /// path, and with none in their own.
    fn require_no_own_schema(&mut self, routine: &Routine) -> Result {
        let session = &self.context.session;
        let differs = match (&routine.search_path, session.user.as_deref()) {
            (Some(path), _) if !path.contains("$user") => false,
            (Some(_), user) => {
                let role = user.filter(|_| !routine.is_definer && !self.is_in_definer).unwrap_or(self.founder);
                Catalog::new(self.access).schema(role)?.is_some()
            }
            (None, Some(_)) => {
                search_path(self.access).as_deref() != changed(session.settings.as_deref(), "search_path")
            }
            (None, None) => false,
        };
        let hint = "Give the function a SET search_path that names its schemas.";
        if differs {
            Err(unsupported("a role's own schema in this function's search path", hint).into())
        } else {
            Ok(())
        }
    }
}
