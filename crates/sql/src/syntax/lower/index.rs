//! Lowers `CREATE INDEX`.

use pg_query::protobuf::{self as pg, SortByDir, SortByNulls};

use super::names::{given, identifiers, table_name};
use super::{Lowering, each, refuse, required};
use crate::catalog::ColumnStyle;
use crate::error::Checked;
use crate::syntax::schema_tree::{IndexDefinition, IndexKind, Schema};

const INDEX_HINT: &str =
    "An index is a list of columns. Keep an expression's value in a column, with a CHECK that they are equal.";

impl Lowering<'_> {
    pub fn create_index(self, written: &pg::IndexStmt) -> Checked<Schema> {
        // The other fields are for the indexes that PostgreSQL makes by itself.
        #[rustfmt::skip]
        let pg::IndexStmt {
            idxname, relation, access_method, table_space, index_params, index_including_params, options, where_clause,
            unique, nulls_not_distinct, concurrent, if_not_exists, ..
        } = written;
        let hint = "Leave the index out, or keep the part that you search for in a column of its own, and index that.";
        refuse(&[(access_method != "btree", "an index method other than btree")], hint)?;
        let hint = "Leave out WHERE. For a partial UNIQUE, index a column that is NULL in the rows that do not count.";
        refuse(&[(where_clause.is_some(), "a partial index")], hint)?;
        let clauses = [
            (!index_including_params.is_empty(), "CREATE INDEX ... INCLUDE"),
            (*nulls_not_distinct, "CREATE INDEX ... NULLS NOT DISTINCT"),
            (!options.is_empty(), "CREATE INDEX ... WITH"),
            (!table_space.is_empty(), "CREATE INDEX ... TABLESPACE"),
        ];
        refuse(&clauses, INDEX_HINT)?;
        let index = IndexDefinition {
            name: given(idxname),
            columns: each!(index_params, IndexElem).map(|column| indexed_column(column?)).collect::<Checked<_>>()?,
            kind: if *unique { IndexKind::Unique } else { IndexKind::Plain },
        };
        let table = table_name(required(relation)?)?;
        let mut styles = each!(index_params, IndexElem).map(|column| style(column?)).collect::<Checked<Vec<_>>>()?;
        if styles.iter().all(|style| *style == ColumnStyle::default()) {
            styles.clear();
        }
        Ok(Schema::CreateIndex { table, styles, if_not_exists: *if_not_exists, concurrently: *concurrent, index })
    }
}

fn style(written: &pg::IndexElem) -> Checked<ColumnStyle> {
    let is_descending = written.ordering() == SortByDir::SortbyDesc;
    let has_nulls_first = match written.nulls_ordering() {
        SortByNulls::SortbyNullsFirst => true,
        SortByNulls::SortbyNullsLast => false,
        SortByNulls::SortbyNullsDefault | SortByNulls::Undefined => is_descending,
    };
    Ok(ColumnStyle { class: identifiers(&written.opclass)?.pop(), is_descending, has_nulls_first })
}

pub fn indexed_column(written: &pg::IndexElem) -> Checked<String> {
    #[rustfmt::skip]
    let pg::IndexElem {
        name, expr, collation, opclass, opclassopts: _, indexcolname: _, ordering: _, nulls_ordering: _,
    } = written;
    let is_for_patterns = |class: &String| ColumnStyle::CLASSES.contains(&&**class);
    let is_plain = expr.is_none() && collation.is_empty() && identifiers(opclass)?.last().is_none_or(is_for_patterns);
    refuse(&[(!is_plain, "an expression, collation or operator class in an index")], INDEX_HINT)?;
    Ok(name.clone())
}
