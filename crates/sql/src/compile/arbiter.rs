//! Which unique constraints an `ON CONFLICT` means.

use super::Compiler;
use super::implication;
use super::scope::{Relation, Scope};
use super::write::writable_column;
use crate::catalog::{Index, IndexForm, Table, own_name};
use crate::error::{Result, fail, sqlstate};
use crate::plan::{Arbiters, Expr};
use crate::syntax::tree::{Arbiter, Expr as Written};

impl Compiler<'_> {
    pub fn arbiters(&mut self, table: &Table, relation: &Relation, written: Option<&Arbiter>) -> Result<Arbiters> {
        match written {
            None => Ok(choose(table, true, |_| true).unwrap_or_default()),
            Some(Arbiter::Constraint(name)) => {
                let is_named = |index: &Index| own_name(&index.name) == name && index.is_constraint();
                choose(table, *name == table.key_name && !table.has_row_ids(), is_named).ok_or_else(|| {
                    let message = format!("constraint \"{name}\" for table \"{}\" does not exist", table.name);
                    fail(sqlstate::UNDEFINED_OBJECT, message).into()
                })
            }
            Some(Arbiter::Inferred { columns, expressions, predicate }) => {
                self.infer(table, relation, columns, expressions, predicate.as_ref())
            }
        }
    }

    /// The indexes with just these columns and expressions, in any order, whose predicates follow from the one that is written.
    fn infer(
        &mut self,
        table: &Table,
        relation: &Relation,
        names: &[String],
        expressions: &[Written],
        predicate: Option<&Written>,
    ) -> Result<Arbiters> {
        let mut columns = names.iter().map(|name| writable_column(table, name)).collect::<Result<Vec<_>, _>>()?;
        let (row, mut exprs) = (relation.first, Vec::new());
        self.compile_indexes(table)?;
        self.scopes.push(Scope::new(vec![relation.clone()], "index expressions"));
        let refused = std::mem::replace(&mut self.refuses_subqueries, true);
        for written in expressions {
            match (written, self.settled(written)?.expr) {
                (Written::Name(_), Expr::Slot(slot)) if relation.slots().contains(&slot) => columns.push(slot - row),
                (_, expr) => exprs.push(expr),
            }
        }
        let predicate = self.condition(predicate, "WHERE")?;
        self.refuses_subqueries = refused;
        self.scopes.pop();

        let has_columns = |key: &[usize]| {
            let mut plain = key.iter().filter(|&&at| at < IndexForm::FIRST_EXPRESSION);
            columns.iter().all(|at| key.contains(at)) && plain.all(|at| columns.contains(at))
        };
        let has_texts = |index: &Index| {
            index.formulas().map_or(exprs.is_empty(), |it| {
                exprs.iter().all(|expr| it.expressions.iter().any(|own| it.is_same(own, expr, row)))
                    && it.expressions.iter().all(|own| exprs.iter().any(|expr| it.is_same(own, expr, row)))
                    && implication::names(predicate.as_ref(), it, row)
            })
        };
        let is_key = has_columns(table.key_columns()) && exprs.is_empty() && !table.has_row_ids();
        choose(table, is_key, |index| has_columns(&index.columns) && has_texts(index)).ok_or_else(|| {
            let message = "there is no unique or exclusion constraint matching the ON CONFLICT specification";
            let error = fail(sqlstate::INVALID_COLUMN_REFERENCE, message);
            let is_given = |part: &Expr| part.as_slot().is_some_and(|slot| slot < row);
            match predicate.iter().chain(&exprs).any(|expr| expr.has_part(&is_given)) {
                true => error.with_hint("Write the index's constants out. A parameter never matches one.").into(),
                false => error.into(),
            }
        })
    }
}

fn choose(table: &Table, primary_key: bool, is_meant: impl Fn(&Index) -> bool) -> Option<Arbiters> {
    let is_chosen = |index: &Index| index.is_unique() && index.is_in_force() && is_meant(index);
    let indexes = Vec::from_iter((0..table.indexes.len()).filter(|&at| is_chosen(&table.indexes[at])));
    (primary_key || !indexes.is_empty()).then_some(Arbiters { primary_key, indexes })
}
