//! Lowers `CREATE INDEX`.

use pg_query::protobuf as pg;

use super::names::{given, identifiers, table_name};
use super::{Lowering, each, refuse, required};
use crate::error::Checked;
use crate::syntax::schema_tree::{IndexDefinition, IndexKind, Schema};

const INDEX_HINT: &str = "An index is a list of columns.";

impl Lowering<'_> {
    pub fn create_index(self, written: &pg::IndexStmt) -> Checked<Schema> {
        // The other fields are for the indexes that PostgreSQL makes by itself.
        #[rustfmt::skip]
        let pg::IndexStmt {
            idxname, relation, access_method, table_space, index_params, index_including_params, options, where_clause,
            unique, nulls_not_distinct, concurrent, if_not_exists, ..
        } = written;
        refuse(&[(access_method != "btree", "an index method other than btree")], "Leave out USING.")?;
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
        Ok(Schema::CreateIndex { table, if_not_exists: *if_not_exists, concurrently: *concurrent, index })
    }
}

/// An index is read either way, and the order in which it is kept changes no answer.
pub fn indexed_column(written: &pg::IndexElem) -> Checked<String> {
    #[rustfmt::skip]
    let pg::IndexElem {
        name, expr, collation, opclass, opclassopts: _, indexcolname: _, ordering: _, nulls_ordering: _,
    } = written;
    // Under the collation "C", the classes for patterns order text as the usual ones do.
    let is_for_patterns =
        |class: &String| ["text_pattern_ops", "varchar_pattern_ops", "bpchar_pattern_ops"].contains(&&**class);
    let is_plain = expr.is_none() && collation.is_empty() && identifiers(opclass)?.last().is_none_or(is_for_patterns);
    refuse(&[(!is_plain, "an expression, collation or operator class in an index")], INDEX_HINT)?;
    Ok(name.clone())
}
