//! Lowers `CREATE INDEX`, and what names an index in `ON CONFLICT`.

use std::ops::Range;

use pg_query::protobuf::{self as pg, SortByDir, SortByNulls};

use super::names::{given, identifiers, table_name};
use super::{Lowering, each, refuse, required};
use crate::catalog::ColumnStyle;
use crate::error::{Checked, fail, sqlstate, unsupported};
use crate::syntax::schema_tree::{IndexDefinition, IndexElement, IndexKind, Schema};
use crate::syntax::tree::Arbiter;

const INDEX_HINT: &str = "Leave that out.";

impl Lowering<'_> {
    pub fn create_index(self, written: &pg::IndexStmt) -> Checked<Schema> {
        // The other fields are for the indexes that PostgreSQL makes by itself.
        #[rustfmt::skip]
        let pg::IndexStmt {
            idxname, relation, access_method, table_space, index_params, index_including_params, options, where_clause,
            unique, nulls_not_distinct, concurrent, if_not_exists, ..
        } = written;
        refuse(&[(access_method != "btree", "an index method other than btree")], "Leave out USING.")?;
        let hint = "Index coalesce(column, ...) with a value that the column never has.";
        refuse(&[(*nulls_not_distinct, "CREATE INDEX ... NULLS NOT DISTINCT")], hint)?;
        let clauses =
            [(!options.is_empty(), "CREATE INDEX ... WITH"), (!table_space.is_empty(), "CREATE INDEX ... TABLESPACE")];
        refuse(&clauses, INDEX_HINT)?;
        let list = self.end_of_first(self.rest_from(required(relation)?.location), &["("])?..self.text.len();
        let commas = self.outermost(list.clone()).filter(|(_, piece)| *piece == ",").map(|(at, _)| at + 1);
        let elements = each!(index_params, IndexElem).zip([list.start].into_iter().chain(commas));
        let rest = list.start - 1..list.end;
        let index = IndexDefinition {
            name: given(idxname),
            columns: elements.map(|(it, start)| self.index_element(it?, start..list.end)).collect::<Checked<_>>()?,
            included: each!(index_including_params, IndexElem).map(|it| included(it?)).collect::<Checked<_>>()?,
            predicate: where_clause.as_ref().map(|it| self.source_after(it, rest, &["where"])).transpose()?,
            kind: if *unique { IndexKind::Unique } else { IndexKind::Plain },
        };
        let table = table_name(required(relation)?)?;
        let mut styles = each!(index_params, IndexElem).map(|column| style(column?)).collect::<Checked<Vec<_>>>()?;
        if styles.iter().all(|style| *style == ColumnStyle::default()) {
            styles.clear();
        }
        Ok(Schema::CreateIndex { table, styles, if_not_exists: *if_not_exists, concurrently: *concurrent, index })
    }

    /// It comes first `within` that part of the text.
    fn index_element(self, written: &pg::IndexElem, within: Range<usize>) -> Checked<IndexElement> {
        require_usual_order(written)?;
        let Some(expr) = &written.expr else { return Ok(IndexElement::Column(written.name.clone())) };
        self.expr(expr)?;
        // It is in brackets, or is a call, which only a keyword such as CURRENT_DATE makes without them.
        let pieces = Vec::from_iter(self.outermost(within.clone()).take_while(|(_, piece)| *piece != ","));
        let source = match (&pieces[..], pieces.iter().find(|(_, piece)| *piece == ")")) {
            ([(start, "("), ..], _) => self.text_until_closed(start + 1..within.end),
            ([(start, _), ..], Some((last, _))) => &self.text[*start..=*last],
            (_, _) => pieces.first().map_or("", |(_, word)| word),
        };
        // In PostgreSQL 15 it is a column.
        refuse(&[(source.eq_ignore_ascii_case("system_user"), "this name without quotes")], "Write \"system_user\".")?;
        Ok(IndexElement::Expression(source.to_owned()))
    }

    pub fn arbiter(self, written: &pg::InferClause) -> Checked<Arbiter> {
        let pg::InferClause { index_elems, where_clause, conname, location: _ } = written;
        if !conname.is_empty() {
            return Ok(Arbiter::Constraint(conname.clone()));
        }
        let (mut columns, mut expressions) = (Vec::new(), Vec::new());
        for element in each!(index_elems, IndexElem) {
            let element = element?;
            require_usual_order(element)?;
            if is_ordered(element) {
                let message = "ASC/DESC and NULLS FIRST/LAST are not allowed in ON CONFLICT clause";
                return Err(fail(sqlstate::INVALID_COLUMN_REFERENCE, message));
            }
            match &element.expr {
                Some(expr) => expressions.push(self.expr(expr)?),
                None => columns.push(element.name.clone()),
            }
        }
        let predicate = where_clause.as_ref().map(|it| self.expr(it)).transpose()?;
        Ok(Arbiter::Inferred { columns, expressions, predicate })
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

fn included(written: &pg::IndexElem) -> Checked<String> {
    if written.expr.is_some() {
        return Err(unsupported("an expression in INCLUDE", "Include the columns that it reads."));
    }
    if is_ordered(written) || !written.collation.is_empty() || !written.opclass.is_empty() {
        let message = "including column does not support a collation, an operator class or an order";
        return Err(fail(sqlstate::INVALID_OBJECT_DEFINITION, message));
    }
    Ok(written.name.clone())
}

fn is_ordered(written: &pg::IndexElem) -> bool {
    written.ordering() != SortByDir::SortbyDefault || written.nulls_ordering() != SortByNulls::SortbyNullsDefault
}

fn require_usual_order(written: &pg::IndexElem) -> Checked<()> {
    #[rustfmt::skip]
    let pg::IndexElem {
        name: _, expr: _, collation, opclass, opclassopts: _, indexcolname: _, ordering: _, nulls_ordering: _,
    } = written;
    let is_for_patterns = |class: &String| ColumnStyle::CLASSES.contains(&&**class);
    let is_usual = collation.is_empty() && identifiers(opclass)?.last().is_none_or(is_for_patterns);
    refuse(&[(!is_usual, "a collation or an operator class in an index")], INDEX_HINT)
}
