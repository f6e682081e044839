//! Compiles PL/pgSQL.
//!
//! PostgreSQL resolves the SQL in a step only when it first reaches that step, so a function may name a table that does
//! not exist yet. Here all is compiled at once, to learn whether it can write, and a step that does not compile becomes
//! one that fails with the same error. The plan depends on the names that were missing, so it is not kept once they exist.

mod block;
mod handler;
mod late;
mod raise;
mod result;

use std::sync::Arc;

use tidemark_value::{CastContext, Modifier, Type};

use super::variable::{Kind, Place, RowPlaces};
use super::{Compiler, Typed, Uses};
use crate::Column;
use crate::error::{Checked, Error, Result, fail, sqlstate, syntax_error, unread_field};
use crate::plan::{Expr, Rows, RowsAllowed, Slot, Step, Target};
use crate::stack;
use crate::syntax::procedure_tree::{self as tree, Block};
use crate::syntax::tree::{Data, Expr as Written, Item, Name, Select};

pub use late::{Late, Visible};

/// What `RETURN` does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Returns {
    Nothing,
    /// The output arguments are the result.
    Outputs,
    Value,
}

pub struct Body<'body, 'run> {
    compiler: &'body mut Compiler<'run>,
    returns: Returns,
    returns_set: bool,
    results: &'body [Place],
    /// Innermost last.
    enclosing: Vec<Enclosing>,
    found: Slot,
    row_count: Slot,
    /// Inside an exception handler, where the fields of its error start.
    caught: Option<Slot>,
    /// Set if its steps are compiled [late], to what its syntax tree takes in memory.
    late: Option<usize>,
}

/// A block or a loop around the step being compiled.
#[derive(Clone)]
struct Enclosing {
    label: Option<String>,
    is_loop: bool,
}

impl<'body, 'run> Body<'body, 'run> {
    pub fn compile(
        compiler: &'body mut Compiler<'run>,
        block: &Block,
        returns: Returns,
        results: &'body [Place],
        returns_set: bool,
    ) -> Result<Vec<Step>> {
        let found = compiler.place("found", Type::Bool, Modifier::None);
        let (found_slot, row_count) = (found.slot, compiler.allocate(1));
        compiler.declare("found", None, Kind::Scalar(found));
        let late = (compiler.is_late || block.is_dynamic()).then_some(block.bytes);
        if let Some(bytes) = late {
            compiler.may_do_anything();
            compiler.unit.bytes += bytes;
        }
        compiler.columns_win = block.columns_win;
        let mut body = Self {
            compiler,
            returns,
            returns_set,
            results,
            enclosing: vec![],
            found: found_slot,
            row_count,
            caught: None,
            late,
        };
        let mut steps = vec![Step::Assign(plain_target(found_slot), Expr::Constant(false.into())), body.block(block)?];
        if returns == Returns::Value && !returns_set {
            steps.push(Step::Fail(fail(
                sqlstate::FUNCTION_EXECUTED_NO_RETURN_STATEMENT,
                "control reached end of function without RETURN",
            )));
        }
        Ok(steps)
    }

    fn steps(&mut self, written: &[Arc<tree::Step>]) -> Result<Vec<Step>> {
        if let Some(body_bytes) = self.late {
            return self.late_steps(written, body_bytes);
        }
        let mut steps = Vec::new();
        for step in written {
            self.compiler.count_nodes(1)?;
            stack::with_stack(|| self.step(step, &mut steps))?;
        }
        Ok(steps)
    }

    fn step(&mut self, written: &tree::Step, steps: &mut Vec<Step>) -> Result {
        for name in assigned_names(written) {
            if let Some(check) = self.compiler.field_check(name) {
                steps.push(Step::Assign(plain_target(self.compiler.allocate(1)), check));
            }
        }
        let step = match written {
            tree::Step::Nothing => return Ok(()),
            tree::Step::Return(value) => return self.return_value(value.as_ref(), steps),
            tree::Step::ReturnNext(value) => return self.return_next(value.as_ref(), steps),
            tree::Step::ReturnQuery(statement) => self.return_query(statement)?,
            tree::Step::Block(block) => self.block(block)?,
            tree::Step::Assign { target, index, value } => {
                self.require_variables(std::slice::from_ref(target))?;
                self.lazy_step(|body| body.assignment(target, index.as_ref(), value))?
            }
            tree::Step::Run { statement, into } => self.run(statement, into.as_ref())?,
            tree::Step::Perform(select) => self.lazy_step(|body| {
                let (rows, _) = body.rows(&Data::Select(select.clone()), &[])?;
                Ok(Step::Run(Box::new(rows), RowsAllowed::Any))
            })?,
            tree::Step::If { operand, arms, otherwise } => {
                return self.choice(operand.as_ref(), arms, otherwise.as_deref(), steps);
            }
            tree::Step::Loop { label, head, body } => self.repeat(label, head, body)?,
            tree::Step::Leave { again, label, condition } => {
                let leave = self.leave(*again, label.as_ref())?;
                match condition {
                    Some(condition) => {
                        Step::If { arms: vec![(self.value(condition, Type::Bool)?, vec![leave])], otherwise: vec![] }
                    }
                    None => leave,
                }
            }
            tree::Step::Raise(raise) => self.raise(raise)?,
            tree::Step::Assert { condition, message } => self.assert(condition, message.as_ref())?,
            tree::Step::Diagnostics(items) => {
                return items
                    .iter()
                    .try_for_each(|(name, item)| self.diagnostic(name, *item).map(|step| steps.push(step)));
            }
            tree::Step::RaiseAgain => self.raise_again(),
            tree::Step::Execute { command, into } => self.execute(command, into.as_ref())?,
            tree::Step::ReturnExecuted(command) => {
                self.require_set("RETURN QUERY").and_then(|()| self.return_executed(command))?
            }
            tree::Step::Call(call) => self.lazy_step(|body| body.procedure_call(call))?,
        };
        steps.push(step);
        Ok(())
    }

    fn assignment(&mut self, name: &Name, index: Option<&Written>, value: &Written) -> Result<Step> {
        if index.is_none() && self.compiler.is_record(name) {
            return self.or_null_if_unset(value, |body, value| match (body.compiler.record_slot(name), value) {
                (None, _)
                    if let place = body.compiler.assignable(name)?
                        && !body.is_taken_apart(value, &place) =>
                {
                    body.assign(&place, value)
                }
                // Its fields keep their places, since this step may be in a branch that is not taken.
                (Some(slot), Written::Null) => Ok(Step::Assign(plain_target(slot), Expr::NULL)),
                (Some(_), _)
                    if !matches!(value, Written::Row(_))
                        && !matches!(value, Written::Name(row) if body.compiler.is_record(row)) =>
                {
                    body.assign_to_record(name, value)
                }
                (slot, _) => {
                    let step =
                        body.assign_row(value, |it, columns| it.row_places(std::slice::from_ref(name), columns))?;
                    Ok(if slot.is_some() { body.unless_row_may_be_unset(value, step)? } else { step })
                }
            });
        }
        let place = self.compiler.assignable(name)?;
        let Some(index) = index else { return self.assign(&place, value) };
        if place.column.of == Type::Jsonb {
            return Err(crate::error::unsupported("assigning to a part of a jsonb variable", "Use jsonb_set.").into());
        }
        let element = place
            .column
            .of
            .element()
            .ok_or_else(|| fail(sqlstate::DATATYPE_MISMATCH, format!("\"{name}\" is not an array")))?;
        let (index, element) = (self.lazy_expr(|body| body.compiler.subscript(index))?, self.value(value, element)?);
        Ok(Step::AssignElement(Box::new((
            self.compiler.target(&place, place.column.of)?,
            [place.value().expr, index, element],
        ))))
    }

    /// Whether `value` is a row whose fields go to those of `place` one by one, since it is not of the same type.
    fn is_taken_apart(&self, value: &Written, place: &Place) -> bool {
        match value {
            _ if place.column.of == Type::record() => false,
            Written::Name(name) if self.compiler.is_record(name) => {
                !self.compiler.variable_value(name).is_some_and(|it| it.is_ok_and(|it| it.of == place.column.of))
            }
            other => matches!(other, Written::Row(_)),
        }
    }

    /// Gives the `record` that is called `name` the fields of a value of a composite type.
    fn assign_to_record(&mut self, name: &Name, value: &Written) -> Result<Step> {
        let row = self.settled(value)?;
        let shape =
            row.of.shape().ok_or_else(|| crate::error::unsupported("this value for a record", "Use SELECT * INTO."))?;
        let whole = self.compiler.place("", row.of, Modifier::None);
        let fields = whole.fields(shape);
        let columns = Vec::from_iter(fields.iter().map(|it| it.column.clone()));
        let (places, Some((record, number))) = self.compiler.row_places(std::slice::from_ref(name), &columns)? else {
            unreachable!("a record has a shape")
        };
        let mut body = vec![Step::Assign(plain_target(whole.slot), row.expr)];
        body.extend(
            places.iter().zip(&fields).map(|(place, field)| Step::Assign(plain_target(place.slot), field.value().expr)),
        );
        let is_null = Expr::Same(Box::new([Expr::Slot(whole.slot), Expr::NULL]));
        body.push(Step::Assign(
            plain_target(record),
            Expr::Case(vec![is_null, Expr::NULL, Expr::Constant(number.into())]),
        ));
        Ok(Step::Block { label: self.enclosing.len(), body })
    }

    fn assign(&mut self, place: &Place, value: &Written) -> Result<Step> {
        let mut target = self.compiler.target(place, place.column.of)?;
        target.check.take_if(|_| self.has_type(value, &place.column));
        Ok(Step::Assign(target, self.value(value, place.column.of)?))
    }

    /// Whether `value` comes from variables of that very type, and so is not checked against its domains again. It may be from
    /// before a constraint, or a row with fields yet to be set.
    fn has_type(&self, value: &Written, column: &Column) -> bool {
        let has_type = |value| self.has_type(value, column);
        match value {
            Written::Name(name) => self
                .compiler
                .variable_value(name)
                .is_some_and(|it| it.is_ok_and(|it| it.is_of(column.of, column.modifier))),
            Written::Case { arms, otherwise, .. } => {
                arms.iter().all(|(_, result)| has_type(result))
                    && otherwise.as_deref().map_or(column.of.is_row(), has_type)
            }
            _ => false,
        }
    }

    /// The step that `assign` makes of `value`. If that is a record, it stands for NULL while it has no row.
    fn or_null_if_unset(
        &mut self,
        value: &Written,
        assign: impl Fn(&mut Self, &Written) -> Result<Step>,
    ) -> Result<Step> {
        let slot = if let Written::Name(name) = value { self.compiler.record_slot(name) } else { None };
        let Some(slot) = slot else { return assign(self, value) };
        let is_unset = Expr::Same(Box::new([Expr::Slot(slot), Expr::NULL]));
        let arms = vec![(is_unset, vec![assign(self, &Written::Null)?])];
        Ok(Step::If { arms, otherwise: vec![self.lazy_step(|body| assign(body, value))?] })
    }

    /// In PostgreSQL a record that is given a row variable which was never assigned has no fields. Here such a variable looks like
    /// one that was given NULLs.
    fn unless_row_may_be_unset(&mut self, value: &Written, step: Step) -> Result<Step> {
        let Written::Name(name) = value else { return Ok(step) };
        if !self.compiler.is_record(name) || self.compiler.record_slot(name).is_some() {
            return Ok(step);
        }
        let is_null = |field: super::Typed| Expr::Same(Box::new([field.expr, Expr::NULL]));
        let are_all_null = Expr::And(self.compiler.record_or_null(&name.name)?.into_iter().map(is_null).collect());
        let what = "giving a record a row variable whose fields are all NULL";
        let refusal = crate::error::unsupported(what, "Declare both with the same row type.");
        Ok(Step::If { arms: vec![(are_all_null, vec![Step::Fail(refusal)])], otherwise: vec![step] })
    }

    /// Assigns a record, a `ROW(...)` or NULL to the places that `places` gives for its columns.
    fn assign_row(
        &mut self,
        value: &Written,
        places: impl FnOnce(&mut Compiler, &[Column]) -> Checked<RowPlaces>,
    ) -> Result<Step> {
        let items = match value {
            Written::Name(name) if self.compiler.is_record(name) => {
                let item = |(alias, field)| Item::One { expr: Written::Name(field), alias: Some(alias) };
                self.compiler.field_names(&name.name)?.into_iter().map(item).collect()
            }
            Written::Row(fields) => {
                let item = |(expr, number): (&Written, usize)| Item::One {
                    expr: expr.clone(),
                    alias: Some(format!("f{number}")),
                };
                self.compiler.without_stars(fields)?.iter().zip(1..).map(item).collect()
            }
            Written::Null => vec![],
            _ => return Err(crate::error::unsupported("this value for a record", "Use SELECT * INTO.").into()),
        };
        let (mut rows, columns) = self.rows(&Data::Select(Box::new(Select { items, ..Select::default() })), &[])?;
        let columns = columns.unwrap_or_default();
        let (places, shape) = places(self.compiler, &columns)?;
        let unused = self.compiler.allocate(1);
        (rows.targets, rows.shape) = (self.row_targets(&places, &columns, shape.is_some())?, shape);
        (rows.found, rows.row_count) = (unused, unused);
        Ok(Step::Run(Box::new(rows), RowsAllowed::Any))
    }

    fn run(&mut self, statement: &Data, into: Option<&tree::Destination>) -> Result<Step> {
        let names = into.map_or(&[][..], |into| &into.targets);
        self.require_variables(names)?;
        self.lazy_step(|body| {
            let (rows, columns) = body.rows(statement, names)?;
            if into.is_none() && columns.is_some() {
                let error = syntax_error("query has no destination for result data");
                return Err(error
                    .with_hint("If you want to discard the results of a SELECT, use PERFORM instead.")
                    .into());
            }
            let allowed = match into {
                Some(into) if into.strict => RowsAllowed::ExactlyOne,
                Some(_) if !statement.is_query() => RowsAllowed::AtMostOne,
                _ => RowsAllowed::Any,
            };
            Ok(Step::Run(Box::new(rows), allowed))
        })
    }

    /// The outputs go to the variables that were passed for them.
    fn procedure_call(&mut self, call: &crate::syntax::tree::Call) -> Result<Step> {
        self.compiler.named_records.clear();
        let (statement, columns, outputs) = self.compiler.procedure_call(call)?;
        let arguments = Vec::from_iter(call.arguments.iter().chain(call.named.iter().map(|(_, value)| value)));
        let place = |output: Option<usize>| match output.map(|at| arguments[at]) {
            Some(Written::Name(name)) => self.compiler.assignable(name),
            _ => Err(syntax_error("a procedure's output parameter has an argument that is not writable")),
        };
        let places = outputs.into_iter().map(place).collect::<Checked<Vec<_>>>()?;
        let (targets, unused) = (self.targets(&places, &columns.unwrap_or_default())?, self.compiler.allocate(1));
        let rows = Rows {
            statement,
            lacks_record: self.compiler.take_record_test(),
            targets,
            shape: None,
            found: unused,
            row_count: unused,
        };
        Ok(Step::Run(Box::new(rows), RowsAllowed::Any))
    }

    fn targets(&mut self, places: &[Place], columns: &[Column]) -> Result<Vec<Target>> {
        let assign = |(index, place): (usize, &Place)| {
            let from = columns.get(index).unwrap_or(&place.column).of;
            self.compiler.note_conversion(from, place.column.of);
            let mut target = self.compiler.target(place, from)?;
            let is_same = |column: &Column| (column.of, column.modifier) == (place.column.of, place.column.modifier);
            let is_domain = matches!(place.column.modifier, Modifier::Domain(_));
            target.check.take_if(|_| place.field.is_some() && is_domain && columns.get(index).is_some_and(is_same));
            Ok(target)
        };
        places.iter().enumerate().map(assign).collect()
    }

    /// A `record` takes a row as it comes, so no domain judges the NULLs of an outer join or of no row.
    fn row_targets(&mut self, places: &[Place], columns: &[Column], is_record: bool) -> Result<Vec<Target>> {
        let mut targets = self.targets(places, columns)?;
        targets.iter_mut().filter(|_| is_record).for_each(|target| target.check = None);
        Ok(targets)
    }

    /// A statement whose rows go to the variables `names`, and its columns.
    fn rows(&mut self, statement: &Data, names: &[Name]) -> Result<(Rows, Option<Vec<Column>>)> {
        self.compiler.named_records.clear();
        let (statement, columns) = self.compiler.statement(statement, &[])?;
        let lacks_record = self.compiler.take_record_test();
        let mut rows = Rows {
            statement,
            lacks_record,
            targets: vec![],
            shape: None,
            found: self.found,
            row_count: self.row_count,
        };
        if !names.is_empty() {
            let columns =
                columns.as_ref().ok_or_else(|| syntax_error("INTO used with a command that cannot return data"))?;
            let (places, shape) = self.compiler.row_places(names, columns)?;
            (rows.targets, rows.shape) = (self.row_targets(&places, columns, shape.is_some())?, shape);
        }
        Ok((rows, columns))
    }

    fn choice(
        &mut self,
        operand: Option<&Written>,
        written: &[(Vec<Written>, tree::Steps)],
        otherwise: Option<&[Arc<tree::Step>]>,
        steps: &mut Vec<Step>,
    ) -> Result {
        let operand = match operand.map(|operand| self.lazily(|body| body.settled(operand))).transpose()? {
            None => None,
            Some(typed) => {
                let typed = typed.unwrap_or_else(|error| Typed::new(Expr::Fail(error), Type::Text));
                let place = self.compiler.place("", typed.of, Modifier::None);
                steps.push(Step::Assign(plain_target(place.slot), typed.expr));
                Some(place)
            }
        };
        let mut arms = Vec::new();
        for (choices, body) in written {
            let test = |choice| match &operand {
                None => self.value(choice, Type::Bool),
                Some(operand) => self.lazy_expr(|body| {
                    let choice = body.compiler.expr(choice)?;
                    Ok(body.compiler.operator("=", vec![operand.value(), choice])?.expr)
                }),
            };
            let mut tests = choices.iter().map(test).collect::<Result<Vec<_>>>()?;
            arms.push((if tests.len() == 1 { tests.remove(0) } else { Expr::Or(tests) }, self.steps(body)?));
        }
        let otherwise = otherwise.map_or_else(
            || Ok(vec![Step::Fail(fail(sqlstate::CASE_NOT_FOUND, "case not found"))]),
            |steps| self.steps(steps),
        )?;
        steps.push(Step::If { arms, otherwise });
        Ok(())
    }

    /// What PostgreSQL checks of a target when the function is created.
    fn require_variables(&self, names: &[Name]) -> Checked<()> {
        for name in names {
            if let Kind::Scalar(_) = self.compiler.variables[self.compiler.known_variable(name)?.0].kind {
                self.compiler.assignable(name)?;
            }
        }
        Ok(())
    }

    /// An expression as a value of type `to`.
    fn value(&mut self, written: &Written, to: Type) -> Result<Expr> {
        self.lazy_expr(|body| {
            let typed = body.compiler.expr(written)?;
            body.compiler.convert(typed, to, CastContext::Procedural)
        })
    }

    fn lazy_expr(&mut self, compile: impl FnOnce(&mut Self) -> Result<Expr>) -> Result<Expr> {
        let earlier = self.compiler.uses;
        self.compiler.constant_refusal = None;
        self.compiler.named_records.clear();
        let expr = self.lazily(compile)?.unwrap_or_else(Expr::Fail);
        Ok(self.as_statement(expr, earlier))
    }

    /// An expression whose context gives it no type.
    fn settled(&mut self, written: &Written) -> Result<Typed> {
        let earlier = self.compiler.uses;
        self.compiler.constant_refusal = None;
        self.compiler.named_records.clear();
        let typed = self.compiler.settled(written)?;
        Ok(Typed { expr: self.as_statement(typed.expr, earlier), ..typed })
    }

    /// Each expression is a statement of its own. `earlier` are the uses from before it was compiled.
    fn as_statement(&mut self, expr: Expr, earlier: Uses) -> Expr {
        let expr = match self.compiler.constant_refusal.take() {
            Some(refusal) => Expr::Let(self.compiler.allocate(1), Box::new([expr, Expr::Fail(refusal)])),
            None => expr,
        };
        let expr = match self.compiler.take_record_test() {
            Some(lacks) => {
                let value = self.compiler.allocate(1);
                Expr::Let(
                    value,
                    Box::new([expr, Expr::Case(vec![lacks, Expr::Fail(unread_field()), Expr::Slot(value)])]),
                )
            }
            None => expr,
        };
        if self.compiler.uses.may_read_after_call(earlier) { Expr::Statement(Box::new(expr)) } else { expr }
    }

    fn lazy_step(&mut self, compile: impl FnOnce(&mut Self) -> Result<Step>) -> Result<Step> {
        Ok(self.lazily(compile)?.unwrap_or_else(Step::Fail))
    }

    /// Hands back an error that should wait until run time, and forgets the statement that it interrupted.
    fn lazily<T>(&mut self, compile: impl FnOnce(&mut Self) -> Result<T>) -> Result<Checked<T>> {
        match compile(self) {
            Err(Error::Sql(error)) => {
                self.compiler.scopes.clear();
                self.compiler.memos = None;
                self.compiler.unit.has_failing_step = true;
                Ok(Err(error))
            }
            compiled => compiled.map(Ok),
        }
    }
}

/// The targets that a step assigns to whatever its data. A FOREACH over an empty array assigns nothing.
fn assigned_names(step: &tree::Step) -> &[Name] {
    match step {
        tree::Step::Assign { target, .. } => std::slice::from_ref(target),
        tree::Step::Run { into: Some(into), .. } => &into.targets,
        tree::Step::Loop { head: tree::LoopHead::Rows { targets, .. }, .. } => targets,
        _ => &[],
    }
}

pub fn plain_target(slot: Slot) -> Target {
    Target { slot, cast: None, modifier: Modifier::None, not_null: None, field: None, check: None }
}
