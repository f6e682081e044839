//! Tables that get their columns from a query.
//!
//! A materialized view is a table and a view under one name. Queries find the table, and `REFRESH` reads the view. So its rows are
//! placed, copied and saved as any table's are, and its query follows renames and holds off drops as any view's does.

use super::{Statement, already_exists, excuse, table, view};
use crate::catalog::{Catalog, TableColumn, View, written_name};
use crate::error::{Result, syntax_error};
use crate::syntax::schema_tree::{CreateTable, CreateView, DerivedTable};
use crate::{Column, Tag};

pub fn create_derived(
    name: &str,
    written: &DerivedTable,
    columns: &[Column],
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result {
    if written.columns.len() > columns.len() {
        return Err(syntax_error("too many column names were specified").into());
    }
    let column = |(at, it): (usize, &Column)| {
        TableColumn::new(written.columns.get(at).unwrap_or(&it.name).clone(), it.of, it.modifier)
    };
    let create = CreateTable { options: written.options.clone(), ..CreateTable::empty(written.name.clone()) };
    table::create(name.to_owned(), columns.iter().enumerate().map(column).collect(), &create, statement, catalog)
}

pub fn create_materialized(
    query: &CreateView,
    written: &DerivedTable,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result<Tag> {
    let name = catalog.new_name(&written.name)?;
    // A restore has made the table, and brought back its rows.
    let is_restored = catalog.is_restoring && catalog.table(&name)?.is_some() && catalog.view(&name)?.is_none();
    if !is_restored && catalog.is_taken(&name)? {
        excuse(written.if_not_exists, already_exists(&written.name.name), statement.notices)?;
        return Ok(Tag::CreateMaterializedView);
    }
    let view = view::compile(query, name.clone(), 0, None, catalog)?;
    if !is_restored {
        create_derived(&name, written, &view.columns, statement, catalog)?;
    }
    catalog.change_table(&name, |table| table.is_populated = Some(is_restored && written.with_data))?;
    let serial = catalog.named_table(&name)?.oid_serial();
    catalog.put_view(View { serial, ..view })?;
    if is_restored || !written.with_data {
        return Ok(Tag::CreateMaterializedView);
    }
    let refresh = format!("REFRESH MATERIALIZED VIEW {}", written_name(&name));
    let caller = crate::Caller { raised: Some(statement.raised), ..Default::default() };
    let answer = statement.engine.execute_portal(&refresh, &[], &[], caller, statement.context, catalog.access)?;
    statement.notices.extend(answer.notices);
    Ok(if let Tag::Refresh(rows) = answer.tag { Tag::Select(rows) } else { answer.tag })
}
