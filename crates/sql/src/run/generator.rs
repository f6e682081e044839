//! Functions in `FROM`, and the way to the [`super::views`].

use tidemark_value::{Function, Interval, Numeric, SqlError, Value};
use tidemark_value::{Record, Shape};

use super::Machine;
use super::expr::Values;
use crate::error::{Result, fail, sqlstate, unsupported};
use crate::plan::{Expr, Generator};

/// Takes a row, and says whether more are wanted.
pub type Offer<'offer, 'run> = &'offer mut dyn FnMut(&mut Machine<'run>, &mut [Value]) -> Result<bool>;

impl<'run> Machine<'run> {
    pub fn generate(&mut self, generator: &Generator, arguments: &[Expr], offer: Offer<'_, 'run>) -> Result {
        if let Generator::Routine { callee, is_listed } = *generator {
            return self.rows_of_routine(callee, is_listed, arguments, offer);
        } else if let Generator::Spread(source, shapes) = generator {
            return self.generate(source, arguments, &mut |machine, row| {
                let mut fields = machine.fields_of(row, shapes)?;
                offer(machine, &mut fields)
            });
        }
        let mut values = Values::new();
        self.values(arguments, &mut values)?;
        match (generator, &values[..]) {
            (Generator::Single, _) => offer(self, &mut values).map(drop),
            (Generator::Unnest, arrays) => self.unnest(arrays, offer),
            (Generator::Builtin(function), arguments) => self.builtin_rows(function, arguments, offer),
            (Generator::Copies, _) => self.copies(offer),
            (Generator::Sequence(sequence), _) => self.sequence_state(sequence, offer),
            (Generator::SequenceBlocks, _) => self.sequence_blocks(offer),
            (Generator::Indexes, _) => self.indexes(offer),
            (Generator::SchemaDump, _) => {
                crate::dump::require_known_edition(self.context.session.settings.as_deref(), &Value::Null)?;
                self.records(crate::dump::records, &mut |machine, record| {
                    crate::dump::require_known_edition(machine.context.session.settings.as_deref(), &record[0])?;
                    offer(machine, record)
                })
            }
            (Generator::SchemaState, _) => self.records(crate::dump::state::records, offer),
            (Generator::System(table), _) if table.is_activity() => self.activity_rows(table.name, offer),
            (Generator::System(table), _) => self.system_rows(table, offer),
            // No rows would tell a consumer that nothing has changed.
            (Generator::Changes { .. }, _) if values.iter().any(Value::is_null) => {
                Err(fail(sqlstate::INVALID_PARAMETER_VALUE, "an argument of tidemark.changes is NULL").into())
            }
            // The rest are strict.
            _ if values.iter().any(Value::is_null) => Ok(()),
            (Generator::Series(add), [first, last, step]) => self.series(add, first.clone(), last, step, offer),
            (kind @ (Generator::RequestIds | Generator::TracedRequestIds), [owner, Value::Bytea(after)]) => {
                let owner = self.owner_named(owner);
                let mut pages =
                    crate::dump::requests::Pages::new(matches!(kind, Generator::TracedRequestIds), owner, after);
                while let Some(page) = pages.next(self.access)? {
                    for mut row in page {
                        if !offer(self, &mut row)? {
                            return Ok(());
                        }
                    }
                }
                Ok(())
            }
            (Generator::BuildIndex, [Value::Text(index), owner, Value::Int(rows), Value::Int(pages)]) => {
                self.require_group("build an index")?;
                self.build_index(index, owner, *rows, *pages, offer)
            }
            (&Generator::MendIndexes(mended), [Value::Bytea(from)]) => {
                self.require_group("mend an index")?;
                self.mend_indexes(mended, from, offer)
            }
            (&Generator::Changes { with_rows }, [table, owner, after, most]) => {
                self.changes([table, owner, after, most], with_rows, offer)
            }
            _ => Err(fail(sqlstate::INTERNAL_ERROR, "a function in FROM got arguments of the wrong types").into()),
        }
    }

    fn fields_of(&mut self, row: &[Value], shapes: &[Option<Shape>]) -> Result<Values> {
        let mut fields = Values::new();
        for (value, shape) in row.iter().zip(shapes) {
            match (value, shape) {
                (_, None) => fields.push(value.clone()),
                (Value::Record(record), Some(shape)) => {
                    if !record.shape.iter().map(|it| it.of).eq(shape.iter().map(|it| it.of)) {
                        return Err(fail(
                            sqlstate::DATATYPE_MISMATCH,
                            "function return row and query-specified return row do not match",
                        )
                        .into());
                    }
                    if let Value::Record(record) = self.metered(|_| Record::convert(value, shape, "record"))? {
                        fields.extend(record.fields().cloned());
                    }
                }
                (_, Some(shape)) => fields.extend(shape.iter().map(|_| Value::Null)),
            }
        }
        self.spend(fields.len())?;
        Ok(fields)
    }

    /// A function always runs to its end. Where PostgreSQL would stop it early, that must not have written more.
    fn rows_of_routine(
        &mut self,
        callee: usize,
        is_listed: bool,
        arguments: &[Expr],
        offer: Offer<'_, 'run>,
    ) -> Result {
        let effects_before = self.effects_and_draws();
        let mut result = self.call_for_rows(callee, arguments)?;
        let (routine, _) = self.linkage.callee(self.plan, callee);
        let needs_all_rows = is_listed && routine.calls_lazily && self.effects_and_draws() > effects_before;
        for row in &mut result.rows {
            let wants_more = offer(self, row);
            let has_stopped = matches!(wants_more, Ok(false)) || wants_more.is_err() && self.is_ending_query;
            if needs_all_rows && (has_stopped || self.rows_left == Some(0)) {
                let what = "stopping early in a SQL function that writes, locks or draws as it returns a set";
                let hint =
                    "Nothing was written. Put the LIMIT inside the function, or call it in FROM to run it to its end.";
                return Err(unsupported(what, hint).into());
            }
            if !wants_more? {
                break;
            }
        }
        Ok(())
    }

    fn series(
        &mut self,
        add: &Function,
        mut next: Value,
        last: &Value,
        step: &Value,
        offer: Offer<'_, 'run>,
    ) -> Result {
        let sign = step.cmp(&match step {
            Value::Numeric(_) => Value::Numeric(Numeric::from(0)),
            Value::Interval(_) => Value::Interval(Interval::default()),
            _ => Value::Int(0),
        });
        let is_special = |value: &Value| matches!(value, Value::Numeric(number) if !number.is_finite());
        if [&next, last, step].into_iter().any(is_special) {
            return Err(
                SqlError::invalid_parameter("the bounds and the step of a series cannot be NaN or infinity").into()
            );
        }
        if sign.is_eq() {
            return Err(SqlError::invalid_parameter("step size cannot equal zero").into());
        }
        while next.cmp(last) != sign && offer(self, &mut [next.clone()])? {
            next = match add.call(self.context, &[next, step.clone()]) {
                // A `numeric` that is too large gets the second of these.
                Err(error)
                    if [sqlstate::NUMERIC_VALUE_OUT_OF_RANGE, sqlstate::FEATURE_NOT_SUPPORTED]
                        .contains(&error.code) =>
                {
                    break;
                }
                sum => sum?,
            };
        }
        Ok(())
    }

    fn builtin_rows(&mut self, function: &Function, arguments: &[Value], offer: Offer<'_, 'run>) -> Result {
        let all = self.metered(|context| function.call(context, arguments))?;
        for row in all.as_array().unwrap_or_default().chunks(function.set.map_or(1, <[_]>::len)) {
            if !offer(self, &mut Values::from(row))? {
                break;
            }
        }
        Ok(())
    }

    fn unnest(&mut self, arrays: &[Value], offer: Offer<'_, 'run>) -> Result {
        let arrays: Vec<_> = arrays.iter().map(|array| array.as_array().unwrap_or_default()).collect();
        for index in 0..arrays.iter().map(|array| array.len()).max().unwrap_or(0) {
            let mut row: Values = arrays.iter().map(|array| array.get(index).cloned().unwrap_or_default()).collect();
            if !offer(self, &mut row)? {
                break;
            }
        }
        Ok(())
    }
}
