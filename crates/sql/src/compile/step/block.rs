//! Blocks and loops: the steps that declare variables, and that `EXIT` can leave.

use std::sync::Arc;

use crate::Error;
use tidemark_value::{Modifier, Type};

use super::{Body, Enclosing, plain_target};
use crate::compile::Uses;
use crate::compile::variable::{Kind, Place};
use crate::error::{Result, fail, sqlstate, syntax_error, unsupported};
use crate::plan::{Data, Expr, Fetching, Head, Rows, Step};
use crate::syntax::procedure_tree::{self as tree, Block, Declaration, Declared, LoopHead};
use crate::syntax::tree::Expr as Written;

impl Body<'_, '_> {
    pub(super) fn block(&mut self, block: &Block) -> Result<Step> {
        let (outer_variables, mut body) = (self.compiler.variables.len(), Vec::new());
        for declaration in &block.declarations {
            self.compiler.count_nodes(1 + self.compiler.variables.len() / 64)?;
            if self.compiler.variables[outer_variables..].iter().any(|earlier| earlier.name == declaration.name) {
                return Err(syntax_error(format!("duplicate declaration of \"{}\"", declaration.name)).into());
            }
            self.declare(declaration, block.label.as_deref(), &mut body)?;
        }
        self.enclosing.push(Enclosing { label: block.label.clone(), is_loop: false });
        match self.steps(&block.body)? {
            steps if block.handlers.is_empty() => body.extend(steps),
            steps => body.push(self.attempt(steps, &block.handlers)?),
        }
        self.enclosing.pop();
        self.compiler.variables.truncate(outer_variables);
        Ok(Step::Block { label: self.enclosing.len(), body })
    }

    pub(super) fn repeat(&mut self, label: &Option<String>, head: &LoopHead, body: &[Arc<tree::Step>]) -> Result<Step> {
        if let LoopHead::While(condition) = head
            && self.late.is_some()
            && *condition != Written::Boolean(true)
        {
            // Its condition too must be compiled for each turn.
            let has_ended = Written::Not(Box::new(Written::Is(Box::new(condition.clone()), Some(true))));
            let exit = tree::Step::Leave { again: false, label: None, condition: Some(has_ended) };
            return self.repeat(label, &LoopHead::While(Written::Boolean(true)), &[&[Arc::new(exit)], body].concat());
        }
        match head {
            LoopHead::Rows { targets, .. } | LoopHead::Executed { targets, .. } => self.require_variables(targets)?,
            LoopHead::Elements { target, .. } => self.require_variables(std::slice::from_ref(target))?,
            LoopHead::While(_) | LoopHead::Integers { .. } => {}
        }
        let outer_variables = self.compiler.variables.len();
        let head = self.lazily(|body| body.head(label.as_deref(), head))?;
        self.enclosing.push(Enclosing { label: label.clone(), is_loop: true });
        let body = self.steps(body)?;
        self.enclosing.pop();
        self.compiler.variables.truncate(outer_variables);
        Ok(head.map_or_else(Step::Fail, |head| Step::Loop { label: self.enclosing.len(), head: Box::new(head), body }))
    }

    pub(super) fn leave(&self, again: bool, label: Option<&String>) -> Result<Step> {
        let matches =
            |around: &Enclosing| if label.is_some() { around.label.as_ref() == label } else { around.is_loop };
        match self.enclosing.iter().rposition(matches) {
            Some(index) if !again => Ok(Step::Exit(index)),
            Some(index) if self.enclosing[index].is_loop => Ok(Step::Continue(index)),
            _ => Err(syntax_error("EXIT or CONTINUE is outside any loop that it could mean").into()),
        }
    }

    fn head(&mut self, label: Option<&str>, written: &LoopHead) -> Result<Head> {
        Ok(match written {
            LoopHead::Executed { targets, command } => {
                let row_count = self.compiler.allocate(1);
                let dynamic = crate::plan::Dynamic { row_count, ..self.dynamic(command, targets)? };
                Head::Executed(dynamic, self.found, Fetching::InBatches)
            }
            LoopHead::While(condition) => Head::While(self.value(condition, Type::Bool)?),
            LoopHead::Rows { targets, statement } => {
                // A FOR loop leaves ROW_COUNT as it was.
                let row_count = self.compiler.allocate(1);
                let Uses { calls, reads, sequence_calls } = self.compiler.uses;
                let mut rows = Box::new(Rows { row_count, ..self.rows(statement, targets)?.0 });
                let has_calls = self.compiler.uses.calls > calls || self.compiler.uses.sequence_calls > sequence_calls;
                match &mut rows.statement {
                    Data::Select(select) if has_calls || select.locks.is_some() => {
                        // The body may write while it is still reading.
                        select.keeps_snapshot = self.compiler.uses.reads > reads;
                        if let Some(locks) = &mut select.locks {
                            let is_plain = !has_calls && select.late.is_none();
                            locks.reads_ahead = is_plain && select.keeps_snapshot && locks.nested.is_empty();
                        }
                        Head::Cursor(rows)
                    }
                    _ => Head::Rows(rows, Fetching::InBatches),
                }
            }
            LoopHead::Integers { variable, reverse, from, to, by } => {
                let by = by.as_ref().map_or(Ok(Expr::Constant(1.into())), |by| self.value(by, Type::Int4))?;
                let bounds = [self.value(from, Type::Int4)?, self.value(to, Type::Int4)?, by];
                let place = self.compiler.place(variable, Type::Int4, Modifier::None);
                let head = Head::Integers { variable: place.slot, reverse: *reverse, bounds, found: self.found };
                self.compiler.declare(variable, label, Kind::Scalar(place));
                head
            }
            LoopHead::Elements { target: name, array } => {
                let array = self.settled(array)?;
                let place = self.compiler.assignable(name)?;
                let message = || format!("FOREACH expression must yield an array, not type {}", array.of);
                let element = array.of.element().ok_or_else(|| fail(sqlstate::DATATYPE_MISMATCH, message()))?;
                if place.column.of.element().is_some() {
                    let message = "FOREACH loop variable must not be of an array type";
                    return Err(fail(sqlstate::DATATYPE_MISMATCH, message).into());
                }
                self.compiler.note_conversion(element, place.column.of);
                Head::Elements { target: self.compiler.target(&place, element)?, array: array.expr, found: self.found }
            }
        })
    }

    /// Adds to `steps` what gives the variable its first value.
    fn declare(&mut self, declaration: &Declaration, label: Option<&str>, steps: &mut Vec<Step>) -> Result {
        let Declaration { name, initial, not_null, .. } = declaration;
        let mut kind = self.kind(name, &declaration.kind)?;
        if *not_null && initial.is_none() {
            let message = format!("variable \"{name}\" must have a default value, since it's declared NOT NULL");
            return Err(fail(sqlstate::NULL_VALUE_NOT_ALLOWED, message).into());
        }
        let slots = match &mut kind {
            _ if matches!(declaration.kind, Declared::Alias(_)) => vec![],
            Kind::Scalar(place) | Kind::Row(place, _) => {
                let place = Place { constant: declaration.constant, not_null: *not_null, ..place.clone() };
                // A domain may refuse NULL.
                let initial =
                    initial.as_ref().or(place.column.modifier.domain(place.column.of).map(|_| &Written::Null));
                steps.extend(initial.map(|initial| self.assign(&place, initial)).transpose()?);
                let slots = if initial.is_some() { vec![] } else { vec![place.slot] };
                kind = place.into_kind();
                slots
            }
            _ if initial.is_some() => {
                return Err(unsupported("a default for a record", "Assign it in the body.").into());
            }
            Kind::Record { slot, .. } => vec![*slot],
        };
        // A new frame is all NULL, so only a block that may run again has anything to clear.
        if self.enclosing.iter().any(|around| around.is_loop) {
            steps.extend(slots.into_iter().map(|slot| Step::Assign(plain_target(slot), Expr::NULL)));
        }
        self.compiler.declare(name, label, kind);
        Ok(())
    }

    fn kind(&mut self, name: &str, declared: &Declared) -> Result<Kind> {
        let (of, modifier) = match declared {
            Declared::Record if self.late.is_some() => (Type::record(), Modifier::None),
            Declared::Record => {
                return Ok(Kind::Record { slot: self.compiler.allocate(1), shapes: vec![], current: None });
            }
            Declared::RowOf(name) => {
                let found = self.compiler.catalog.type_named(name)?.filter(|(of, _)| of.is_row());
                found.ok_or_else(|| fail(sqlstate::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist")))?
            }
            Declared::Type(written) => self.compiler.resolve_type(written)?,
            Declared::TypeOf(source) => match self.compiler.variable_value(source) {
                Some(_) if self.compiler.record_slot(source).is_some() => return self.kind(name, &Declared::Record),
                Some(typed) => typed.map(|typed| (typed.of, typed.modifier))?,
                None => Error::apart(self.compiler.catalog.type_of_column(source))?
                    .map_err(|_| syntax_error(format!("invalid type name \"{source}%TYPE\"")))?,
            },
            Declared::Alias(original @ (Written::Parameter(_) | Written::Name(_))) => {
                let original = self.compiler.expr(original)?;
                let slot =
                    original.expr.as_slot().ok_or_else(|| unsupported("an alias for a field", "Use the field."))?;
                let mut place = Place { slot, ..self.compiler.place(name, original.of, original.modifier) };
                for variable in &self.compiler.variables {
                    if let Kind::Scalar(same) | Kind::Row(same, _) = &variable.kind
                        && same.slot == slot
                    {
                        (place.constant, place.not_null) = (same.constant, same.not_null);
                    }
                }
                return Ok(place.into_kind());
            }
            Declared::Alias(_) => return Err(syntax_error("ALIAS FOR takes a parameter or a variable").into()),
        };
        self.compiler.count_nodes(of.shape().map_or(0, |shape| shape.len()))?;
        Ok(self.compiler.place(name, of, modifier).into_kind())
    }
}
