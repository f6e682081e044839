//! Whole rows as arguments of the functions that make JSON, as in `row_to_json(t)` and `json_agg(t)`.
//!
//! No value can hold a row. But these functions would only turn it into an object, so that is what they are given.

use tidemark_value::{Type, Value, resolve_function};

use super::call::is_builtin_schema;
use super::{Compiler, Typed, types_of};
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
                    && self.variable_value(name).is_none()
                    && let Some((level, place)) = self.find_relation(relation) =>
            {
                let columns = self.all_columns(Some(relation))?;
                self.count_nodes(2 * columns.len())?;
                let fields: Vec<_> = columns.into_iter().map(|(name, path)| (name, self.column(path))).collect();
                let found = &self.scopes[level].relations[place];
                // A row that an outer join did not find is NULL. Only a table can tell that from a row of NULLs.
                let signs = match (self.nullable_rows.contains(&found.first), found.table.is_some()) {
                    (false, _) => return self.object(fields).map(Some),
                    (true, false) => fields.iter().map(|(_, field)| field.expr.clone()).collect(),
                    (true, true) => {
                        vec![self.name(&Name { qualifier: Some(relation.clone()), name: VERSION.to_owned() })?.expr]
                    }
                };
                let is_missing = signs.into_iter().map(|sign| Expr::Same(Box::new([sign, Expr::NULL])));
                let parts = vec![Expr::And(is_missing.collect()), Expr::NULL, self.object(fields)?.expr];
                Ok(Some(Typed::new(Expr::Case(parts), Type::Json)))
            }
            _ => Ok(None),
        }
    }

    fn object(&mut self, fields: Vec<(String, Typed)>) -> Result<Typed> {
        let named =
            fields.into_iter().flat_map(|(name, value)| [Typed::constant(Value::from(name), Type::Text), value]);
        let arguments: Vec<_> = named.collect();
        self.builtin("row_to_json", resolve_function("tidemark_row_to_json", &types_of(&arguments))?, arguments)
    }
}
