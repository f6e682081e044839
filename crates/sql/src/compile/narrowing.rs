//! Repeats the simplest terms of a `WHERE` inside a subquery or a view in its `FROM`, so that the subquery can seek.
//!
//! `SELECT * FROM (SELECT * FROM bookings) b WHERE port = $1` then reads one owner's rows, and waits for no other. The
//! terms also stay where they were written. None holds for NULL, so this is right on either side of an outer join.

use tidemark_value::{CastContext, Type};

use super::operator::{is_list_of_reals, list_operator};
use super::output::{Item, Output};
use super::terms::conjunction;
use super::{Compiler, Typed};
use crate::error::Result;
use crate::plan::{Comparison, Expr};
use crate::syntax::tree::{self, Expr as Written, Set};

/// Beyond these, a term is only tested outside.
const TERMS_MAX: usize = 16;
const VALUES_MAX: usize = 16;

/// The `WHERE` of the query that a source is in.
#[derive(Clone, Copy)]
pub struct Where<'tree> {
    pub filter: Option<&'tree Written>,
    /// Whether there is no other source, to which a column without a table's name might belong.
    pub is_alone: bool,
}

/// What the query around a subquery asks of it.
#[derive(Default)]
pub struct Outside<'outside> {
    /// What it calls the first columns, if not by their own names.
    pub column_names: &'outside [String],
    pub terms: &'outside [Narrowing],
    /// See [`Compiler::spread_rows`].
    pub spreads_rows: bool,
    /// As `EXISTS` does, unless they have aggregates.
    pub drops_outputs: bool,
    /// See [`Compiler::pass_keys_up`].
    pub takes_keys: bool,
}

/// `column operator value`, for at least one of the values.
pub struct Narrowing {
    pub column: String,
    operator: String,
    values: Vec<(Expr, Type)>,
}

/// Whether dropping one of its rows earlier could let another into its result.
pub fn picks_rows(query: &tree::Select) -> bool {
    query.limit.is_some() || query.offset.is_some() || !query.distinct_on.is_empty()
}

impl Compiler<'_> {
    /// The terms that concern only the source called `name`, which may be written with its `schema`.
    pub fn narrowings(
        &mut self,
        Where { filter, is_alone }: Where,
        schema: Option<&str>,
        name: &str,
    ) -> Result<Vec<Narrowing>> {
        let (mut written, mut narrowings) = (Vec::from_iter(filter), Vec::new());
        while let Some(term) = written.pop().filter(|_| narrowings.len() < TERMS_MAX) {
            self.count_nodes(1)?;
            let (operator, column, values) = match term {
                Written::And(terms) => {
                    written.extend(terms.iter().rev());
                    continue;
                }
                Written::Binary { operator, left, right } => (operator, left, std::slice::from_ref(&**right)),
                Written::Quantified { operator, all: false, left, set: Set::List(list) } => (operator, left, &list[..]),
                _ => continue,
            };
            let is_named = |table: &String| [(None, name), (schema, name)].contains(&tree::Name::parts_of(table));
            if let Written::Name(column) = &**column
                && column.qualifier.as_ref().map_or(is_alone, is_named)
                && Comparison::named(operator).is_some()
                && values.len() <= VALUES_MAX
                && values.iter().all(|value| self.is_fixed(value))
            {
                let values = self.exprs(values)?.into_iter().map(|value| (value.expr, value.of)).collect();
                narrowings.push(Narrowing { column: column.name.clone(), operator: operator.clone(), values });
            }
        }
        Ok(narrowings)
    }

    /// Adds to a subquery's `filter` the terms from `outside` that are on plain columns of its select list.
    pub fn narrow(
        &mut self,
        written: &tree::Select,
        listed: &[Output],
        outside: &Outside,
        filter: Option<Expr>,
    ) -> Result<Option<Expr>> {
        if outside.terms.is_empty() || picks_rows(written) || self.scope().windows.is_used() {
            return Ok(filter);
        }
        let mut terms = Vec::from_iter(filter);
        for Narrowing { column, operator, values } in outside.terms {
            let names = outside
                .column_names
                .iter()
                .chain(listed.iter().skip(outside.column_names.len()).map(|output| &output.name));
            let Some((_, Output { item: Item::Column(path), .. })) =
                names.zip(listed).find(|(name, _)| *name == column)
            else {
                continue;
            };
            // The list outside brings several values to one type, and the same rows must pass here.
            let types: Vec<_> = values.iter().map(|(_, of)| *of).collect();
            let left = self.column(*path).of;
            let common = match is_list_of_reals(left, &types) {
                true => Some(Type::Real),
                false => list_operator(operator, left, &types).filter(|_| types.len() > 1).map(|it| it.arguments[1]),
            };
            let mut tests = Vec::new();
            for (value, of) in values {
                let mut value = Typed::new(value.clone(), *of);
                if let Some(to) = common {
                    value = Typed::new(self.convert(value, to, CastContext::Implicit)?, to);
                }
                let operands = vec![self.column(*path), value];
                tests.push(self.operator(operator, operands)?.expr);
            }
            terms.push(if tests.len() == 1 { tests.remove(0) } else { Expr::Or(tests) });
        }
        Ok(conjunction(terms))
    }

    /// Whether it means the same anywhere in the statement. A parameter must have its type, which it has when it is run.
    fn is_fixed(&self, value: &Written) -> bool {
        match value {
            Written::Number(_) | Written::String(_) | Written::Boolean(_) => true,
            Written::Parameter(index) => self.parameters.get(*index).is_some_and(|&(_, of)| of != Type::Unknown),
            Written::Name(name) => {
                !self.columns_win
                    && self
                        .variable_value(name)
                        .is_some_and(|value| value.is_ok_and(|value| value.expr.as_slot().is_some()))
            }
            Written::Cast(operand, _) => self.is_fixed(operand),
            _ => false,
        }
    }
}
