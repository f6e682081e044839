//! The three forms of `RETURN`.

use tidemark_value::Modifier;

use super::{Body, Returns, plain_target};
use crate::compile::row_value::{row_of, shape_of};
use crate::error::{Result, fail, sqlstate, syntax_error};
use crate::plan::Expr;
use crate::plan::{Fetching, Head, Step};
use crate::syntax::tree::{Data, Expr as Written};

impl Body<'_, '_> {
    pub(super) fn return_value(&mut self, value: Option<&Written>, steps: &mut Vec<Step>) -> Result {
        self.set_result(value, self.returns == Returns::Value && !self.returns_set, steps)?;
        steps.push(Step::Return);
        Ok(())
    }

    pub(super) fn return_next(&mut self, value: Option<&Written>, steps: &mut Vec<Step>) -> Result {
        self.require_set("RETURN NEXT")?;
        self.set_result(value, self.returns == Returns::Value, steps)?;
        steps.push(Step::Emit(self.results.iter().map(|place| place.slot).collect()));
        Ok(())
    }

    pub(super) fn return_query(&mut self, statement: &Data) -> Result<Step> {
        self.require_set("RETURN QUERY")?;
        self.lazy_step(|body| {
            let (mut rows, columns) = body.rows(statement, &[])?;
            let columns = columns.unwrap_or_default();
            let row = if let [only] = body.results
                && only.column.of.is_row()
            {
                Some(only.column.of)
            } else {
                None
            };
            let shape = row.map_or_else(
                || shape_of(body.results.iter().map(|it| &it.column)),
                |of| of.shape().cloned().unwrap_or_else(|| shape_of(&columns)),
            );
            if !columns.iter().map(|column| column.of).eq(shape.iter().map(|field| field.of)) {
                let message = "structure of query does not match function result type";
                return Err(fail(sqlstate::DATATYPE_MISMATCH, message).into());
            }
            // The output arguments are variables, and must keep their values.
            let mut slots = Vec::new();
            for (column, field) in columns.iter().zip(shape.iter()) {
                let modifier = if column.modifier == field.modifier { Modifier::None } else { field.modifier };
                let place = body.compiler.place("", field.of, modifier);
                rows.targets.push(body.compiler.target(&place, field.of)?);
                slots.push(place.slot);
            }
            let emit = match row {
                None => vec![Step::Emit(slots)],
                Some(of) => {
                    let whole = body.compiler.allocate(1);
                    vec![
                        Step::Assign(plain_target(whole), row_of(of, &shape, slots.into_iter().map(Expr::Slot))),
                        Step::Emit(vec![whole]),
                    ]
                }
            };
            Ok(Step::Loop {
                label: body.enclosing.len(),
                head: Box::new(Head::Rows(Box::new(rows), Fetching::AsMade)),
                body: emit,
            })
        })
    }

    fn set_result(&mut self, value: Option<&Written>, expected: bool, steps: &mut Vec<Step>) -> Result {
        let results = self.results;
        steps.push(match (value, results) {
            (None, _) if expected => return Err(syntax_error("missing expression after RETURN").into()),
            (None, _) => return Ok(()),
            (Some(_), _) if !expected => {
                return Err(fail(sqlstate::DATATYPE_MISMATCH, "RETURN cannot have a parameter in this function").into());
            }
            (Some(value), [only]) if only.column.of.shape().is_none() || !self.is_taken_apart(value, only) => {
                self.assign(only, value)?
            }
            // As in PostgreSQL, RETURN NEXT fails on a record that has no row.
            (Some(value), _) if self.returns_set => self.lazy_step(|body| body.assign_results(value))?,
            (Some(value), _) => self.lazy_step(|body| body.or_null_if_unset(value, Self::assign_results))?,
        });
        Ok(())
    }

    fn assign_results(&mut self, value: &Written) -> Result<Step> {
        let whole = &self.results[0];
        if *value == Written::Null {
            return self.assign(whole, value);
        }
        let results = whole.column.of.shape().map_or(vec![], |shape| whole.fields(shape));
        self.assign_row(value, |_, columns| match columns.is_empty() || columns.len() == results.len() {
            true => Ok((results, None)),
            false => Err(fail(sqlstate::DATATYPE_MISMATCH, "returned record type does not match expected record type")),
        })
    }

    pub(super) fn require_set(&self, statement: &str) -> Result {
        match self.returns_set {
            true => Ok(()),
            false => {
                Err(fail(sqlstate::DATATYPE_MISMATCH, format!("cannot use {statement} in a non-SETOF function")).into())
            }
        }
    }
}
