//! Whole rows as arguments of the functions that make JSON, as in `row_to_json(t)` and `json_agg(t)`.
//!
//! These functions would only turn a row into an object, so that is what they are given.

use tidemark_value::{Type, Value, resolve_function};

use super::call::is_builtin_schema;
use super::{Binding, Compiler, Typed, types_of};
use crate::error::Result;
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
        for &argument in &written {
            let object = self.row_as_json(argument)?;
            let (is_object, value) = (object.is_some(), object.map_or_else(|| self.expr(argument), Ok)?);
            name = match name {
                "row_to_json" if written.len() == 1 && (is_object || value.of.is_row()) => "to_json",
                "json_agg" if is_object => "tidemark_json_agg_of_rows",
                _ => name,
            };
            arguments.push(value);
        }
        Ok((name, arguments))
    }

    /// None if `written` is not a row.
    fn row_as_json(&mut self, written: &Written) -> Result<Option<Typed>> {
        match written {
            Written::Row(fields) => self.written_row(fields, Self::object).map(Some),
            Written::Name(name @ Name { qualifier: None, name: relation })
                if self.find_column(name)?.is_none() && (self.columns_win || self.variable_value(name).is_none()) =>
            {
                self.whole_row(relation, Self::object)
            }
            _ => Ok(None),
        }
    }

    fn object(&mut self, fields: Vec<(String, Typed)>, _: Option<Type>) -> Result<Typed> {
        fields.iter().for_each(|(name, _)| self.bind(|| Binding::Text(name.clone())));
        let named =
            fields.into_iter().flat_map(|(name, value)| [Typed::constant(Value::from(name), Type::Text), value]);
        let arguments: Vec<_> = named.collect();
        self.builtin("row_to_json", resolve_function("tidemark_row_to_json", &types_of(&arguments))?, arguments)
    }
}
