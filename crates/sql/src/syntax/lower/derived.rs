//! Lowers the statements that fill a table from a query: `CREATE TABLE AS`, and those of materialized views.

use pg_query::NodeEnum;
use pg_query::protobuf::{self as pg, ObjectType};

use super::names::{identifiers, table_name};
use super::objects::is_width;
use super::{Lowering, inner, refuse, required};
use crate::error::{Checked, unsupported};
use crate::syntax::schema_tree::{CreateView, DerivedTable, Schema};
use crate::syntax::tree::Statement;

impl Lowering<'_> {
    pub fn create_from(self, written: &pg::CreateTableAsStmt) -> Checked<Statement> {
        let pg::CreateTableAsStmt { query, into, if_not_exists, objtype: _, is_select_into: _ } = written;
        let NodeEnum::SelectStmt(query) = inner(required(query)?)? else {
            return Err(unsupported("CREATE TABLE AS EXECUTE", "Write the query itself."));
        };
        let into = &**required(into)?;
        if written.objtype() != ObjectType::ObjectMatview {
            let table = self.derived_table(into, *if_not_exists)?;
            return Ok(Statement::CreateFrom { table, query: self.whole_query(query)? });
        }
        let (widths, options): (Vec<_>, _) = into.options.iter().cloned().partition(is_width);
        let table = self.derived_table(&pg::IntoClause { options, ..into.clone() }, *if_not_exists)?;
        self.inner_select(query)?;
        let start = self.end_of_first(self.rest_from(required(&into.rel)?.location), &["as"])?;
        let view = CreateView {
            name: table.name.clone(),
            or_replace: false,
            columns: table.columns.clone(),
            source: self.text_until_closed(start..self.start_of_data_clause(start)).to_owned(),
            widths: self.view_widths(&widths)?,
        };
        Ok(Statement::Schema(Schema::CreateMaterializedView(view, table)))
    }

    fn derived_table(self, written: &pg::IntoClause, if_not_exists: bool) -> Checked<DerivedTable> {
        #[rustfmt::skip]
        let pg::IntoClause {
            rel, col_names, access_method, options, table_space_name, skip_data, on_commit: _, view_query: _,
        } = written;
        let name = table_name(required(rel)?)?;
        let clauses = [(!table_space_name.is_empty(), "TABLESPACE"), (!access_method.is_empty(), "USING")];
        refuse(&clauses, "Leave it out.")?;
        let (columns, mut options) = (identifiers(col_names)?, self.table_options(options)?);
        options.on_commit = super::table::on_commit(written.on_commit(), &name)?;
        Ok(DerivedTable { name, if_not_exists, columns, options, with_data: !skip_data })
    }

    /// Where a closing `WITH [NO] DATA` begins, or else the end of the text.
    fn start_of_data_clause(self, query: usize) -> usize {
        let pieces = Vec::from_iter(self.outermost(query..self.text.len()));
        let start_of = |words: &[&str]| {
            let last = &pieces[pieces.len().checked_sub(words.len())?..];
            last.iter().zip(words).all(|((_, piece), word)| piece.eq_ignore_ascii_case(word)).then(|| last[0].0)
        };
        start_of(&["with", "data"]).or_else(|| start_of(&["with", "no", "data"])).unwrap_or(self.text.len())
    }
}

pub fn refresh(
    pg::RefreshMatViewStmt { concurrent, skip_data, relation }: &pg::RefreshMatViewStmt,
) -> Checked<Statement> {
    Ok(Statement::Refresh { view: table_name(required(relation)?)?, concurrently: *concurrent, with_data: !skip_data })
}
