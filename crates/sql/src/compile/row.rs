//! Rows of several values that are compared with the rows of a subquery. These forms are
//! taken apart into their fields, so that they can become seeks.

use std::sync::Arc;

use tidemark_value::{Cast, CastContext, resolve_operator};

use super::{Compiler, Typed};
use crate::error::{Result, syntax_error, unsupported};
use crate::plan::{Expr, Slot, SubqueryKind};
use crate::syntax::tree::{Expr as Written, Select};

impl Compiler<'_> {
    /// `(a, b) IN (SELECT ...)`.
    pub fn row_member(&mut self, fields: &[Written], select: &Select) -> Result<Expr> {
        let fields = self.exprs(fields)?;
        let (mut subquery, columns) = self.subquery_columns(select, SubqueryKind::SortedRows)?;
        if columns.len() != fields.len() {
            return Err(syntax_error("subquery has too many or too few columns").into());
        }
        let mut operands = Vec::new();
        for (index, (field, column)) in fields.into_iter().zip(columns).enumerate() {
            let types = resolve_operator("=", &[field.of, column.of])?.arguments;
            operands.push(self.convert(field, types[0], CastContext::Implicit)?);
            self.note_conversion(column.of, types[1]);
            subquery.casts.extend(Cast::resolve(column.of, types[1], CastContext::Implicit).map(|cast| (index, cast)));
        }
        self.note_sought(&operands, &subquery);
        let runs_once = subquery.memo.is_some();
        let rows = Expr::Subquery(Arc::new(subquery));

        // Each field must also be among the values of its column. Saying so changes no answer, and lets a scan seek. It
        // would seek every combination of those values, so only the owner and one other field are used: the key's next, if it is there.
        let columns = operands.iter().enumerate().filter_map(|(index, field)| Some((index, field.as_slot()?)));
        let (owners, others): (Vec<_>, Vec<_>) =
            columns.filter(|_| runs_once).partition(|&(_, slot)| self.is_in_key_at(0, slot));
        let sought = others.iter().find(|&&(_, slot)| self.is_in_key_at(1, slot)).or(others.first());
        let mut terms = Vec::new();
        for &(index, slot) in owners.iter().chain(sought) {
            self.references.push(slot);
            let values = element(rows.clone(), SubqueryKind::FIRST_COLUMN + index);
            terms.push(Expr::Member { operands: Box::new([Expr::Slot(slot), values]), sorted: true });
        }
        operands.push(rows);
        terms.push(Expr::RowMember(operands));
        Ok(Expr::And(terms))
    }

    /// One column of a subquery that gives a row of `count`. The subquery runs once for each.
    pub fn column_of(&mut self, select: &Select, index: usize, count: usize) -> Result<Typed> {
        let (subquery, columns) = self.subquery_columns(select, SubqueryKind::Row)?;
        if columns.len() != count {
            return Err(syntax_error("number of columns does not match number of values").into());
        }
        if subquery.volatile && count > 1 {
            let hint = "Use a subquery in FROM. If the function only reads, declare it STABLE.";
            return Err(unsupported("a volatile function in a subquery that gives a row", hint).into());
        }
        Ok(Typed::new(element(Expr::Subquery(Arc::new(subquery)), index), columns[index].of))
    }

    /// `(a, b) IS DISTINCT FROM (c, d)`.
    pub fn rows_differ(&mut self, left: &[Written], right: &[Written]) -> Result<Expr> {
        let (left, right) = (self.without_stars(left)?, self.without_stars(right)?);
        if left.len() != right.len() {
            return Err(syntax_error("unequal number of entries in row expressions").into());
        }
        let differs = |(left, right): (&Written, &Written)| {
            let (left, right) = (self.expr(left)?, self.expr(right)?);
            Ok(Expr::Not(Box::new(Expr::Same(self.comparable(left, right)?.0))))
        };
        left.iter().zip(&*right).map(differs).collect::<Result<_>>().map(Expr::Or)
    }

    fn is_in_key_at(&self, place: usize, slot: Slot) -> bool {
        let mut relations = self.scopes.iter().flat_map(|scope| &scope.relations);
        relations
            .any(|it| it.table.as_ref().and_then(|table| table.key.get(place)).is_some_and(|at| it.first + at == slot))
    }
}

fn element(array: Expr, index: usize) -> Expr {
    Expr::Element(Box::new([array, Expr::Constant((index as i64 + 1).into())]))
}
