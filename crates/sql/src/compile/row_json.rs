//! Whole rows as arguments of the functions that make JSON, as in `row_to_json(t)` and `json_agg(t)`.
//!
//! No value can hold a row. But these functions would only turn it into an object, so that is what they are given.

use tidemark_value::{Type, Value, resolve_function};

use super::call::is_builtin_schema;
use super::scope::Relation;
use super::{Binding, Compiler, Typed, types_of};
use crate::catalog::VERSION;
use crate::error::Result;
use crate::plan::Expr;
use crate::syntax::tree::{Call, Expr as Written, Name};

const TAKE_ROWS: &str = "row_to_json to_json to_jsonb json_agg jsonb_agg json_object_agg jsonb_object_agg json_build_object \
    jsonb_build_object json_build_array jsonb_build_array";

impl Compiler<'_> {
    /// The `written` arguments of `call`, and the name of the built-in function to give them to.
    pub fn arguments<'call>(&mut self, call: &'call Call, written: &[Written]) -> Result<(&'call str, Vec<Typed>)> {
        let mut name = call.name.name.as_str();
        if name == "coalesce" {
            return Ok((name, self.alternatives(written)?));
        }
        let is_special_form = matches!(name, "greatest" | "least" | "nullif");
        let written = if is_special_form { written.iter().collect() } else { self.passed(written) };
        if !name.contains("json") || !is_builtin_schema(&call.name) || !TAKE_ROWS.split(' ').any(|known| known == name)
        {
            return Ok((name, self.exprs(written)?));
        }
        let mut arguments = Vec::new();
        for argument in written {
            let object = self.row_as_json(argument)?;
            name = match (name, &object) {
                ("row_to_json", Some(_)) => "to_json",
                ("json_agg", Some(_)) => "tidemark_json_agg_of_rows",
                _ => name,
            };
            arguments.push(object.map_or_else(|| self.expr(argument), Ok)?);
        }
        Ok((name, arguments))
    }

    /// None if `written` is not a row.
    fn row_as_json(&mut self, written: &Written) -> Result<Option<Typed>> {
        match written {
            Written::Row(fields) => {
                let names = (1..).map(|number| format!("f{number}"));
                let fields = names.zip(self.exprs(fields)?).collect();
                self.object(fields).map(Some)
            }
            Written::Name(name @ Name { qualifier: None, name: relation })
                if self.find_column(name)?.is_none()
                    && (self.columns_win || self.variable_value(name).is_none())
                    && let Some((level, place)) = self.find_relation(relation) =>
            {
                let mut columns = self.all_columns(Some(relation))?;
                columns.extend(self.later_columns(level, place)?);
                self.count_nodes(2 * columns.len())?;
                let Relation { first, table, .. } = &self.scopes[level].relations[place];
                // Aliases do not rename the fields of a row's type.
                let names = self.aliased_rows.iter().filter(|row| row.0 == *first).flat_map(|row| &row.1);
                columns.iter_mut().zip(names).for_each(|((alias, _), name)| alias.clone_from(name));
                let nullable = self.nullable_rows.iter().find(|row| row.0 == *first).copied();
                let is_named = table.is_some() || self.view_rows.iter().any(|row| row.0 == *first);
                let row = |compiler: &mut Self| {
                    let fields: Vec<_> =
                        columns.into_iter().map(|(name, path)| (name, compiler.column(path))).collect();
                    let values = Vec::from_iter(fields.iter().map(|(_, field)| field.expr.clone()));
                    compiler.object(fields).map(|object| (object, values))
                };
                // The row of a table or a view is whatever its columns are now.
                [level, place].into_iter().for_each(|at| self.bind(|| Binding::Place(at)));
                let (object, values) = if is_named { self.unbound(row) } else { row(self) }?;
                // A row that an outer join did not find is NULL, unlike a row of NULLs.
                let signs = match nullable {
                    None => return Ok(Some(object)),
                    Some((_, Some(presence))) => {
                        self.references.push(presence);
                        values.into_iter().chain([Expr::Slot(presence)]).collect()
                    }
                    Some((_, None)) => {
                        let version = Name { qualifier: Some(relation.clone()), name: VERSION.to_owned() };
                        vec![self.name(&version)?.expr]
                    }
                };
                let is_missing = signs.into_iter().map(|sign| Expr::Same(Box::new([sign, Expr::NULL])));
                let parts = vec![Expr::And(is_missing.collect()), Expr::NULL, object.expr];
                Ok(Some(Typed::new(Expr::Case(parts), Type::Json)))
            }
            _ => Ok(None),
        }
    }

    fn object(&mut self, fields: Vec<(String, Typed)>) -> Result<Typed> {
        fields.iter().for_each(|(name, _)| self.bind(|| Binding::Text(name.clone())));
        let named =
            fields.into_iter().flat_map(|(name, value)| [Typed::constant(Value::from(name), Type::Text), value]);
        let arguments: Vec<_> = named.collect();
        self.builtin("row_to_json", resolve_function("tidemark_row_to_json", &types_of(&arguments))?, arguments)
    }
}
