//! Functions and views in `FROM`.

use tidemark_base::{Change, Changes, Fragment, Operation};
use tidemark_value::{Function, Interval, Modifier, Numeric, SqlError, Type, Value, json};

use super::Machine;
use super::expr::Values;
use crate::catalog::{Catalog, Table, TableColumn};
use crate::error::{Result, fail, sqlstate};
use crate::plan::{Expr, Generator};
use crate::syntax::tree::Name;

const CHANGES_PAGE: u64 = 512;

/// Takes a row, and says whether more are wanted.
pub type Offer<'offer, 'run> = &'offer mut dyn FnMut(&mut Machine<'run>, &mut [Value]) -> Result<bool>;

impl<'run> Machine<'run> {
    pub fn generate(&mut self, generator: &Generator, arguments: &[Expr], offer: Offer<'_, 'run>) -> Result {
        if let Generator::Routine(callee) = generator {
            let mut result = self.call_for_rows(*callee, arguments)?;
            for row in &mut result.rows {
                if !offer(self, row)? {
                    break;
                }
            }
            return Ok(());
        }
        let mut values = Values::new();
        self.values(arguments, &mut values)?;
        match (generator, &values[..]) {
            (Generator::Single, _) => offer(self, &mut values).map(drop),
            (Generator::Unnest, arrays) => self.unnest(arrays, offer),
            (Generator::Copies, _) => self.copies(offer),
            (Generator::Indexes, _) => self.indexes(offer),
            (Generator::Tables, _) => self.describe_schema(describe_table, offer),
            (Generator::Columns, _) => self.describe_schema(describe_columns, offer),
            // The rest are strict.
            _ if values.iter().any(Value::is_null) => Ok(()),
            (Generator::Series(add), [first, last, step]) => self.series(add, first.clone(), last, step, offer),
            (Generator::BuildIndex, [Value::Text(index), owner, Value::Int(rows), Value::Int(pages)]) => {
                self.build_index(index, owner, *rows, *pages, offer)
            }
            (Generator::Changes, [Value::Text(table), owner, Value::Int(after), Value::Int(most)]) => {
                let (Ok(after), Ok(most)) = (u64::try_from(*after), u64::try_from(*most)) else {
                    return Err(SqlError::invalid_parameter("after_seq and max_rows must not be negative").into());
                };
                let table = Catalog::new(self.access).existing_table(&Name::bare(table.as_str()))?;
                let Some(owner) = self.owner_named(owner) else { return Ok(()) };
                self.changes(&table, Fragment { table: table.id, owner }, after, most, offer)
            }
            _ => Err(fail(sqlstate::INTERNAL_ERROR, "a function in FROM got arguments of the wrong types").into()),
        }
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
                Err(error) if error.code == sqlstate::NUMERIC_VALUE_OUT_OF_RANGE => break,
                sum => sum?,
            };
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

    fn copies(&mut self, offer: Offer<'_, 'run>) -> Result {
        for table in Catalog::new(self.access).tables()? {
            for owner in self.access.placement().owners() {
                let Some(state) = self.access.copy_state(Fragment { table: table.id, owner }) else { continue };
                let mut row = [
                    Value::text(&table.name),
                    Value::text(self.access.placement().owner_name(owner)),
                    Value::text(state.mode.as_str()),
                    Value::text(state.complete_through.to_string()),
                    Value::Int(i64::try_from(state.lag_ms).unwrap_or(i64::MAX)),
                ];
                if !offer(self, &mut row)? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// `describe` gives a table's rows, less the three columns that name it.
    fn describe_schema(&mut self, describe: fn(&Table) -> Vec<Vec<Value>>, offer: Offer<'_, 'run>) -> Result {
        for table in Catalog::new(self.access).tables()? {
            for rest in describe(&table) {
                let mut row: Vec<_> =
                    ["tidemark", "public", &table.name].map(Value::text).into_iter().chain(rest).collect();
                if !offer(self, &mut row)? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    fn changes(
        &mut self,
        table: &Table,
        fragment: Fragment,
        mut after: u64,
        mut left: u64,
        offer: Offer<'_, 'run>,
    ) -> Result {
        while left > 0 {
            let limit = left.min(CHANGES_PAGE);
            let page = match self.access.changes(fragment, after, limit as usize)? {
                Changes::Found(page) => page,
                Changes::Gone { through_seq } => {
                    return Err(fail(
                        sqlstate::CHANGES_TRIMMED,
                        format!("changes up to seq {through_seq} are no longer kept"),
                    )
                    .with_hint("Read the table afresh, and follow its changes from there.")
                    .into());
                }
            };
            for change in &page {
                after = change.seq;
                self.spend(64 + change.value.len())?;
                let mut row = self.change_row(table, change)?;
                if !offer(self, &mut row)? {
                    return Ok(());
                }
            }
            left = if (page.len() as u64) < limit { 0 } else { left - limit };
        }
        Ok(())
    }

    fn change_row(&self, table: &Table, change: &Change) -> Result<[Value; 5]> {
        let mut row = vec![Value::Null; table.columns.len()];
        let (operation, deleted) = match change.operation {
            Operation::Insert => ("insert", false),
            Operation::Update => ("update", false),
            Operation::Delete => ("delete", true),
        };
        table.decode_key(&change.key, self.access.placement(), &mut row)?;
        // The key is made first, so that it reads the same for a delete, which has no stored columns.
        let object = |row: &[Value], columns: &mut dyn Iterator<Item = usize>| {
            let field = |index: usize| (table.columns[index].name.as_str(), table.columns[index].of, &row[index]);
            json::object(Type::Json, columns.map(field))
        };
        let key = object(&row, &mut table.key.iter().copied());
        let mut new_row = Value::Null;
        if !deleted {
            table.decode_value(&change.value, std::iter::repeat(true), &mut row)?;
            new_row = object(&row, &mut (0..row.len()));
        }
        Ok([change.seq.cast_signed().into(), change.position.to_string().into(), operation.into(), key, new_row])
    }
}

fn describe_table(_: &Table) -> Vec<Vec<Value>> {
    vec![vec!["BASE TABLE".into()]]
}

fn describe_columns(table: &Table) -> Vec<Vec<Value>> {
    let describe = |(column, number): (&TableColumn, i32)| {
        let type_name = match (column.of, column.modifier) {
            (Type::Array(_), _) => "ARRAY".to_owned(),
            (_, Modifier::Length(_)) => "character varying".to_owned(),
            (of, _) => of.to_string(),
        };
        let is_nullable = if column.not_null { "NO" } else { "YES" };
        vec![
            Value::text(&column.name),
            number.into(),
            column.default.clone().into(),
            is_nullable.into(),
            type_name.into(),
        ]
    };
    table.columns.iter().zip(1..).map(describe).collect()
}
