//! Blocks and loops: the steps that declare variables, and that `EXIT` can leave.

use std::sync::Arc;

use tidemark_value::{Modifier, Type};

use super::{Body, Enclosing, plain_target, target};
use crate::catalog::{Table, resolve_type};
use crate::compile::Uses;
use crate::compile::variable::{Kind, Place};
use crate::error::{Result, fail, sqlstate, syntax_error, unsupported};
use crate::plan::{Data, Expr, Head, Rows, Step};
use crate::syntax::procedure_tree::{self as tree, Block, Declaration, Declared, LoopHead};
use crate::syntax::tree::{Expr as Written, Name};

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
        body.extend(self.steps(&block.body)?);
        self.enclosing.pop();
        self.compiler.variables.truncate(outer_variables);
        Ok(Step::Block { label: self.enclosing.len(), body })
    }

    pub(super) fn repeat(&mut self, label: &Option<String>, head: &LoopHead, body: &[tree::Step]) -> Result<Step> {
        match head {
            LoopHead::Rows { targets, .. } => self.require_variables(targets)?,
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
                    _ => Head::Rows(rows),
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
                let (array, place) = (self.settled(array)?, self.compiler.assignable(name)?);
                let message = || format!("FOREACH expression must yield an array, not type {}", array.of);
                let element = array.of.element().ok_or_else(|| fail(sqlstate::DATATYPE_MISMATCH, message()))?;
                if place.column.of.element().is_some() {
                    let message = "FOREACH loop variable must not be of an array type";
                    return Err(fail(sqlstate::DATATYPE_MISMATCH, message).into());
                }
                self.compiler.note_conversion(element, place.column.of);
                Head::Elements { target: target(&place, element), array: array.expr, found: self.found }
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
            Kind::Scalar(place) => {
                (place.constant, place.not_null) = (declaration.constant, *not_null);
                steps.extend(initial.as_ref().map(|initial| self.assign(place, initial)).transpose()?);
                if initial.is_some() { vec![] } else { vec![place.slot] }
            }
            _ if initial.is_some() => {
                return Err(unsupported("a default for a record", "Assign it in the body.").into());
            }
            Kind::Row(fields) => fields.iter().map(|field| field.slot).collect(),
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
            Declared::Record => {
                return Ok(Kind::Record { slot: self.compiler.allocate(1), shapes: vec![], current: None });
            }
            Declared::RowOf(table) => return self.row_of(table),
            Declared::Type(written) => match resolve_type(written) {
                Err(_) if !written.array && self.table_named(&written.as_table())?.is_some() => {
                    return self.row_of(&written.as_table());
                }
                resolved => resolved?,
            },
            Declared::TypeOf(source) => match (self.compiler.variable_value(source), &source.qualifier) {
                (Some(typed), _) => typed.map(|typed| (typed.of, typed.modifier))?,
                (None, table) => {
                    let table = table.as_ref().map(|it| self.table_named(&Name::of_table(it))).transpose()?.flatten();
                    let column = table.as_ref().and_then(|table| table.columns.get(table.column(&source.name)?));
                    let column = column.ok_or_else(|| syntax_error(format!("invalid type name \"{source}%TYPE\"")))?;
                    (column.of, column.modifier)
                }
            },
            Declared::Alias(original @ (Written::Parameter(_) | Written::Name(_))) => {
                let original = self.compiler.expr(original)?;
                let slot =
                    original.expr.as_slot().ok_or_else(|| unsupported("an alias for a field", "Use the field."))?;
                let mut place = Place { slot, ..self.compiler.place(name, original.of, original.modifier) };
                for variable in &self.compiler.variables {
                    if let Kind::Scalar(same) = &variable.kind
                        && same.slot == slot
                    {
                        (place.constant, place.not_null) = (same.constant, same.not_null);
                    }
                }
                return Ok(Kind::Scalar(place));
            }
            Declared::Alias(_) => return Err(syntax_error("ALIAS FOR takes a parameter or a variable").into()),
        };
        Ok(Kind::Scalar(self.compiler.place(name, of, modifier)))
    }

    fn table_named(&mut self, name: &Name) -> Result<Option<Arc<Table>>> {
        let catalog = &mut self.compiler.catalog;
        catalog.locate(name)?.map_or(Ok(None), |found| catalog.table(&found))
    }

    fn row_of(&mut self, table: &Name) -> Result<Kind> {
        let table = self.compiler.catalog.existing_table(table)?;
        self.compiler.count_nodes(table.columns.len())?;
        let fields =
            table.visible_columns().map(|(_, column)| self.compiler.place(&column.name, column.of, column.modifier));
        Ok(Kind::Row(fields.collect()))
    }
}
