//! The columns of a select list or of `RETURNING`: what `*` stands for, and what each is called.

use tidemark_value::Type;

use super::scope::ColumnPath;
use super::{Compiler, Typed};
use crate::Column;
use crate::catalog::resolve_type;
use crate::error::{Checked, Result, fail, sqlstate, syntax_error};
use crate::plan::Expr;
use crate::syntax::tree::{self, Call, Expr as Written, Name};

/// PostgreSQL's limit.
pub const OUTPUTS_MAX: usize = 1664;

/// A column of a select list, after `*` is expanded.
pub struct Output {
    pub name: String,
    pub item: Item,
}

#[derive(Clone, PartialEq)]
pub enum Item {
    Written(Written),
    Column(ColumnPath),
}

impl Compiler<'_> {
    pub fn expand(&mut self, items: &[tree::Item]) -> Result<Vec<Output>> {
        let mut outputs = Vec::new();
        for item in items {
            match item {
                tree::Item::All(Some(record))
                    if self.find_relation(record).is_none() && self.is_record(&Name::bare(record)) =>
                {
                    let fields = self.field_names(record)?;
                    if self.record_slot(&Name::bare(record)).is_some() {
                        let error = fail(sqlstate::WRONG_OBJECT_TYPE, "record type has not been registered");
                        return Err(error.with_hint("Name its fields, or declare it with a table's row type.").into());
                    }
                    outputs.extend(
                        fields
                            .into_iter()
                            .map(|(name, field)| Output { name, item: Item::Written(Written::Name(field)) }),
                    );
                }
                tree::Item::All(table) => {
                    let columns = self.all_columns(table.as_deref())?.into_iter();
                    outputs.extend(columns.map(|(name, path)| Output { name, item: Item::Column(path) }));
                }
                tree::Item::Fields(call) => {
                    outputs.extend(self.columns_of_call(call)?.into_iter().map(|name| {
                        let field = Written::Field(Box::new(Written::Call(call.clone())), name.clone());
                        Output { name, item: Item::Written(field) }
                    }));
                }
                tree::Item::FieldsOf(row) => {
                    outputs.extend(self.fields_named(row)?.into_iter().map(|name| {
                        let field = Written::Field(Box::new(row.clone()), name.clone());
                        Output { name, item: Item::Written(field) }
                    }));
                }
                tree::Item::One { expr, alias } => {
                    let name = alias.clone().or_else(|| default_name(expr)).unwrap_or_else(|| UNNAMED.to_owned());
                    outputs.push(Output { name, item: self.as_item(expr) });
                }
            }
            if outputs.len() > OUTPUTS_MAX {
                let message = format!("target lists can have at most {OUTPUTS_MAX} entries");
                return Err(fail(sqlstate::TOO_MANY_COLUMNS, message).into());
            }
        }
        self.leave_out_generated(items, &mut outputs)?;
        Ok(outputs)
    }

    pub fn item(&mut self, item: &Item) -> Result<Typed> {
        match item {
            Item::Written(written) => self.expr(written),
            Item::Column(path) => self.count_nodes(1).map(|()| self.column(*path)),
        }
    }

    pub fn outputs(&mut self, outputs: &[Output], hints: &[Type]) -> Result<(Vec<Expr>, Vec<Column>)> {
        let compile = |(index, output): (usize, &Output)| {
            let typed = self.item(&output.item)?;
            let typed = self.settle(typed, hints.get(index).copied())?;
            let shape = self.records.shape_of(&typed).filter(|_| typed.of == Type::record());
            let Typed { expr, of, modifier } = typed;
            let origin = if let Item::Column(path) = output.item { self.origin(path) } else { None };
            Ok((expr, Column { name: output.name.clone(), of, modifier, origin, shape }))
        };
        outputs.iter().enumerate().map(compile).collect()
    }

    /// The output that `ORDER BY` or `GROUP BY` means by a number or by a bare name.
    pub fn find_output(&self, key: &Written, outputs: &[Output], clause: &str) -> Checked<Option<usize>> {
        match key {
            Written::Number(digits) if let Ok(position) = digits.parse::<i32>() => {
                let index = usize::try_from(position).ok().and_then(|position| position.checked_sub(1));
                let missing = || {
                    fail(
                        sqlstate::INVALID_COLUMN_REFERENCE,
                        format!("{clause} position {position} is not in select list"),
                    )
                };
                index.filter(|&index| index < outputs.len()).map(Some).ok_or_else(missing)
            }
            Written::Number(_) | Written::String(_) | Written::Null | Written::Boolean(_) => {
                Err(syntax_error(format!("non-integer constant in {clause}")))
            }
            Written::Name(Name { qualifier: None, name }) => {
                let mut named = (0..outputs.len()).filter(|&index| outputs[index].name == *name);
                let first = named.next();
                match named.any(|other| first.is_some_and(|first| outputs[first].item != outputs[other].item)) {
                    true => Err(fail(sqlstate::AMBIGUOUS_COLUMN, format!("{clause} \"{name}\" is ambiguous"))),
                    false => Ok(first),
                }
            }
            _ => Ok(None),
        }
    }

    pub fn is_same_item(&self, one: &Item, other: &Item) -> bool {
        match (one, other) {
            (Item::Written(one), Item::Written(other)) => self.is_same(one, other),
            _ => one == other,
        }
    }

    /// Whether two expressions are written alike. In the common forms, a column may be named with or without its table.
    pub fn is_same(&self, one: &Written, other: &Written) -> bool {
        let all_same = |one: &[Written], other: &[Written]| {
            one.len() == other.len() && one.iter().zip(other).all(|(one, other)| self.is_same(one, other))
        };
        let is_plain = |call: &Call| {
            call.named.is_empty() && !call.star && !call.distinct && call.filter.is_none() && call.order_by.is_empty()
        };
        match (one, other) {
            (Written::Name(first), Written::Name(second)) if first.name == second.name && first != second => {
                self.as_item(one) == self.as_item(other)
            }
            (Written::Cast(one, to), Written::Cast(other, also_to)) => to == also_to && self.is_same(one, other),
            (Written::Call(one), Written::Call(other)) if is_plain(one) && is_plain(other) => {
                one.name == other.name && all_same(&one.arguments, &other.arguments)
            }
            (
                Written::Binary { operator, left, right },
                Written::Binary { operator: same, left: one, right: other },
            ) => operator == same && self.is_same(right, other) && self.is_same(left, one),
            _ => one == other,
        }
    }

    /// Makes all the ways of naming one column equal.
    pub fn as_item(&self, written: &Written) -> Item {
        match written {
            Written::Name(name) | Written::Collated(name)
                if self.variable_value(name).is_none()
                    && let Ok(Some(path)) = self.find_column(name) =>
            {
                Item::Column(path)
            }
            _ => Item::Written(written.clone()),
        }
    }
}

const UNNAMED: &str = "?column?";

/// The name that PostgreSQL gives a column that has no alias.
pub fn default_name(written: &Written) -> Option<String> {
    firm_name(written).or_else(|| fallback_name(written))
}

/// The name of an expression that has no firm one.
fn fallback_name(written: &Written) -> Option<String> {
    match written {
        Written::Cast(_, to) => {
            Some(resolve_type(to).map_or_else(|_| to.as_table().name, |(of, _)| of.short_name().to_owned()))
        }
        Written::Case { .. } => Some("case".to_owned()),
        Written::Element { array, .. } | Written::Slice { array, .. } => fallback_name(array),
        _ => None,
    }
}

/// A name that a cast or a `CASE` around the expression keeps.
fn firm_name(written: &Written) -> Option<String> {
    match written {
        Written::Name(name) => Some(name.name.clone()),
        Written::Call(call) if call.name.name == tree::GROUPING => Some("grouping".to_owned()),
        Written::Call(call) | Written::Window(call, _) => Some(call.name.name.clone()),
        Written::Field(_, field) => Some(field.clone()),
        Written::Cast(inner, _) | Written::Case { otherwise: Some(inner), .. } => firm_name(inner),
        Written::Element { array, .. } | Written::Slice { array, .. } => firm_name(array),
        Written::Array(_) | Written::ArrayOf(_) => Some("array".to_owned()),
        Written::Exists(_) => Some("exists".to_owned()),
        Written::Row(_) => Some("row".to_owned()),
        Written::Star(name) => Some(Name::of_table(name).name),
        Written::Scalar(select) => match select.items.first()? {
            tree::Item::One { expr, alias } => {
                Some(alias.clone().or_else(|| default_name(expr)).unwrap_or_else(|| UNNAMED.to_owned()))
            }
            tree::Item::All(_) | tree::Item::Fields(_) | tree::Item::FieldsOf(_) => None,
        },
        _ => None,
    }
}
