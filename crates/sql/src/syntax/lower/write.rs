//! Lowers `INSERT`, `UPDATE` and `DELETE`.

use pg_query::protobuf::{self as pg, OnConflictAction, OverridingKind};
use pg_query::{Node, NodeEnum};

use super::names::table_name;
use super::{Lowering, each, inner, refuse, required};
use crate::error::{Checked, fail, sqlstate, syntax_error, unsupported};
use crate::syntax::tree::{Change, Data, Delete, Expr, From, Insert, InsertRows, OnConflict};
use crate::syntax::tree::{Source, Target, Update};

impl Lowering<'_> {
    pub fn insert(self, written: &pg::InsertStmt) -> Checked<Data> {
        #[rustfmt::skip]
        let pg::InsertStmt {
            relation, cols, select_stmt, on_conflict_clause, returning_clause, with_clause, r#override: _,
        } = written;
        refuse(
            &[(written.r#override() == OverridingKind::OverridingUserValue, "OVERRIDING USER VALUE")],
            "Write DEFAULT.",
        )?;
        let insert = Insert {
            target: self.target(relation, returning_clause)?,
            columns: each!(cols, ResTarget).map(|column| column_name(column?)).collect::<Checked<_>>()?,
            rows: select_stmt.as_deref().map_or(Ok(InsertRows::Values(vec![vec![]])), |rows| self.inserted(rows))?,
            on_conflict: on_conflict_clause.as_deref().map(|clause| self.on_conflict(clause)).transpose()?,
            overrides: written.r#override() == OverridingKind::OverridingSystemValue,
        };
        self.within(with_clause, Data::Insert(Box::new(insert)))
    }

    pub fn update(self, written: &pg::UpdateStmt) -> Checked<Data> {
        let pg::UpdateStmt { relation, target_list, where_clause, from_clause, returning_clause, with_clause } =
            written;
        let (target, from) = (self.target(relation, returning_clause)?, self.from(from_clause)?);
        let update = Update { target, from, change: self.change(target_list, where_clause)? };
        self.within(with_clause, Data::Update(Box::new(update)))
    }

    pub fn delete(self, written: &pg::DeleteStmt) -> Checked<Data> {
        let pg::DeleteStmt { relation, using_clause, where_clause, returning_clause, with_clause } = written;
        let (target, using) = (self.target(relation, returning_clause)?, self.from(using_clause)?);
        let delete = Delete { target, using, filter: self.optional(where_clause)? };
        self.within(with_clause, Data::Delete(Box::new(delete)))
    }

    pub fn within(self, with: &Option<pg::WithClause>, write: Data) -> Checked<Data> {
        Ok(if with.is_some() { Data::With(self.with(with)?, Box::new(write)) } else { write })
    }

    fn inserted(self, written: &Node) -> Checked<InsertRows> {
        let mut select = self.query(inner(written)?)?;
        let is_plain =
            select.with.is_empty() && select.order_by.is_empty() && select.limit.is_none() && select.offset.is_none();
        Ok(match &mut select.from {
            Some(From { source: Source::Values(rows), .. }) if is_plain => InsertRows::Values(std::mem::take(rows)),
            _ => InsertRows::Select(select),
        })
    }

    pub fn target(self, table: &Option<pg::RangeVar>, returning: &Option<pg::ReturningClause>) -> Checked<Target> {
        let table = required(table)?;
        let returning = match returning {
            Some(pg::ReturningClause { options, exprs }) => {
                refuse(&[(!options.is_empty(), "RETURNING WITH")], "Leave it out.")?;
                self.items(exprs)?
            }
            None => vec![],
        };
        let alias = table.alias.as_ref().map(|alias| alias.aliasname.clone());
        Ok(Target { table: table_name(table)?, alias, returning })
    }

    fn on_conflict(self, written: &pg::OnConflictClause) -> Checked<OnConflict> {
        let pg::OnConflictClause { infer, target_list, where_clause, action: _, location: _ } = written;
        let arbiter = infer.as_deref().map(|infer| self.arbiter(infer)).transpose()?;
        let update = match written.action() {
            OnConflictAction::OnconflictUpdate if arbiter.is_none() => {
                return Err(syntax_error("ON CONFLICT DO UPDATE requires inference specification or constraint name"));
            }
            OnConflictAction::OnconflictUpdate => Some(self.change(target_list, where_clause)?),
            _ => None,
        };
        Ok(OnConflict { arbiter, update })
    }

    pub fn change(self, written: &[Node], filter: &Option<Box<Node>>) -> Checked<Change> {
        let mut assignments = Vec::new();
        for assignment in each!(written, ResTarget) {
            let assignment = assignment?;
            let value = required(&assignment.val)?;
            let value = match inner(value)? {
                NodeEnum::MultiAssignRef(part) => self.part_of_row(part)?,
                _ => self.expr(value)?,
            };
            assignments.push((column_name(assignment)?, value));
        }
        Ok(Change { assignments, filter: self.optional(filter)? })
    }

    /// The grammar makes an assignment for each column of `SET (a, b) = (1, 2)`, and gives each the whole row.
    fn part_of_row(self, pg::MultiAssignRef { source, colno, ncolumns }: &pg::MultiAssignRef) -> Checked<Expr> {
        match inner(required(source)?)? {
            NodeEnum::RowExpr(row) if row.args.len() == *ncolumns as usize => self.expr(&row.args[*colno as usize - 1]),
            _ => match *self.operand(source)? {
                Expr::Scalar(select) => {
                    Ok(Expr::ColumnOf { select: select.into(), index: *colno as usize - 1, count: *ncolumns as usize })
                }
                Expr::Row(_) => Err(syntax_error("number of columns does not match number of values")),
                _ => Err(unsupported("this source for several columns", "Write ROW(...) or a subquery.")),
            },
        }
    }
}

pub fn column_name(written: &pg::ResTarget) -> Checked<String> {
    match written.indirection.first().map(inner).transpose()? {
        None => Ok(written.name.clone()),
        // This was most likely meant as `table.column`.
        Some(NodeEnum::String(_)) => {
            Err(fail(sqlstate::UNDEFINED_COLUMN, format!("column \"{}\" does not exist", written.name))
                .with_hint("To change a field of a composite column, assign its whole value."))
        }
        Some(_) => Err(unsupported("assigning to a part of a column", "Assign the whole value.")),
    }
}
