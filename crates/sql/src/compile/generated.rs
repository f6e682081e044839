//! What generated columns mean for writes and for `COPY`.

use super::Compiler;
use super::output::{Item, Output};
use super::scope::Relation;
use crate::catalog::{IndexForm, Table, TableColumn};
use crate::error::{Checked, Result, SqlError, fail, sqlstate};
use crate::plan::{Expr, WriteKind};
use crate::syntax::parse_expression;
use crate::syntax::tree::{self, COPIED, Expr as Written};

impl Compiler<'_> {
    /// The value of the generated column at this place, from the others of `relation`.
    pub fn generation(&mut self, relation: &Relation, column: &TableColumn) -> Result<Expr> {
        let written = parse_expression(&column.generation.as_ref().expect("the column is generated").source)?;
        self.isolated(vec![relation.clone()], "column generation expressions", |compiler| {
            let typed = compiler.under_search_path(Some(IndexForm::SEARCH_PATH.to_owned()), |it| it.expr(&written))?;
            compiler.store(typed, column)
        })
    }

    /// Each that the write may have to compute, after its column.
    pub fn generations(&mut self, table: &Table, row: &Relation, kind: &WriteKind) -> Result<Vec<(usize, Expr)>> {
        let is_set = |at: usize| kind.change().is_some_and(|it| it.may_change(at));
        let computed =
            table.generations().map(|(at, _)| at).filter(|&at| matches!(kind, WriteKind::Insert(_)) || is_set(at));
        computed.map(|at| Ok((at, self.generation(row, &table.columns[at])?))).collect()
    }

    /// If the `outputs` that `items` have become are those of a `COPY table TO`.
    pub fn leave_out_generated(&self, items: &[tree::Item], outputs: &mut Vec<Output>) -> Checked<()> {
        let copied = self.scopes.last().and_then(|scope| scope.relations.first()).filter(|it| it.name == COPIED);
        let Some(table) = copied.and_then(|it| it.table.as_ref()) else { return Ok(()) };
        let is_generated = |output: &Output| {
            matches!(output.item, Item::Column(_) | Item::Written(Written::Name(_)))
                && table.column(&output.name).is_some_and(|at| table.columns[at].generation.is_some())
        };
        if matches!(items, [tree::Item::All(_)]) {
            outputs.retain(|output| !is_generated(output));
        }
        outputs.iter().find(|it| is_generated(it)).map_or(Ok(()), |output| Err(not_for_copy(&output.name)))
    }
}

pub fn not_for_copy(column: &str) -> SqlError {
    fail(sqlstate::INVALID_COLUMN_REFERENCE, format!("column \"{column}\" is a generated column"))
        .with_detail("Generated columns cannot be used in COPY.")
}
