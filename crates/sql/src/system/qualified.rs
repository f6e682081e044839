//! Stored texts as a session with no schema in its search path is shown them: with a schema before each name.
//!
//! That is how `pg_dump` reads them, and its output is loaded under such a path too. A text that no longer compiles is left as it is.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::catalog::{Catalog, Function, Table, View, quoted};
use crate::compile::{Setting, compile_view, meaning};
use crate::ddl::{LOCAL_SITE, pin};
use crate::dump::column_default;
use crate::error::{Error, Result};
use crate::syntax::{Word, words};

const NO_SCHEMAS: Option<&str> = Some("\"\"");

pub fn is_wanted(catalog: &mut Catalog) -> bool {
    catalog.search_path().iter().all(|schema| schema.is_empty() || schema == "pg_catalog")
}

pub fn table(table: &mut Arc<Table>, catalog: &mut Catalog) -> Result {
    let row = Setting::Row(table.clone());
    let change = Setting::Change(table.clone());
    let mut conditions = Arc::make_mut(table).triggers.iter_mut().flatten().filter_map(|it| it.condition.as_mut());
    conditions.try_for_each(|source| text(source, &change, None, catalog))?;
    let Table { columns, checks, search_path, .. } = Arc::make_mut(table);
    // PostgreSQL has no sites, and could not load the default that an owner column is given.
    columns.iter_mut().for_each(|column| drop(column.default.take_if(|source| source == LOCAL_SITE)));
    for source in columns.iter_mut().filter_map(|column| column.default.as_mut()) {
        text(source, &Setting::Value, search_path.as_deref(), catalog)?;
        *source = column_default(source);
    }
    checks.iter_mut().try_for_each(|check| text(&mut check.source, &row, search_path.as_deref(), catalog))
}

pub fn view(view: &mut View, catalog: &mut Catalog) -> Result {
    let setting = Setting::Query(view.clone().into());
    text(&mut view.source, &setting, view.search_path.as_deref(), catalog)?;
    // A dump has only the query, and so would lose the names of `CREATE VIEW v (a, b)`.
    let names = |view: &View| Vec::from_iter(view.columns.iter().map(|column| quoted(&column.name))).join(", ");
    if Error::apart(compile_view(view, catalog.access))?.is_ok_and(|own| names(&own) != names(view)) {
        view.source = format!("SELECT * FROM ({}\n) AS named ({})", view.source, names(view));
    }
    Ok(())
}

/// Replaces each `*` or `TABLE` that stands for one table's columns by those that the table had when the view was made.
fn stars(view: &mut View, catalog: &mut Catalog) -> Result {
    let mut lists = Vec::new();
    for (table, width) in &view.widths {
        if let Some(table) = catalog.table(table)?.filter(|it| it.columns.len() > *width) {
            let older = table.visible_columns().filter(|(at, _)| at < width);
            lists.push(Vec::from_iter(older.map(|(_, column)| quoted(&column.name))));
        }
    }
    let (setting, words) = (Setting::Query(view.clone().into()), words(&view.source)?);
    let mut meaning = |source: &str| meaning(source, &setting, view.search_path.as_deref(), catalog.access);
    let wanted = meaning(&view.source)?;
    for (at, (range, word)) in words.iter().enumerate().rev() {
        let (head, tail) = (view.source[..range.start].to_owned(), view.source[range.end..].to_owned());
        let (before, after) = match word {
            Word::Star => ("", ""),
            _ if view.source[range.clone()].eq_ignore_ascii_case("table") => ("SELECT", "FROM"),
            _ => continue,
        };
        let qualifier = if at >= 2 && words[at - 1].1 == Word::Dot { &head[words[at - 2].0.start..] } else { "" };
        for list in &lists {
            let tried = format!("{head}{before} {} {after}{tail}", list.join(&format!(", {qualifier}")));
            if meaning(&tried)? == wanted {
                view.source = tried;
                break;
            }
        }
    }
    Ok(())
}

/// Keeps columns that came after the view out of its text: out of each `*`, and of each name that has gained a namesake.
pub fn columns(view: &mut View, catalog: &mut Catalog) -> Result {
    let mut newer = BTreeSet::new();
    for (table, width) in &view.widths {
        newer.extend(
            catalog.table(table)?.iter().flat_map(|it| it.columns.iter().skip(*width)).map(|it| it.name.clone()),
        );
    }
    if newer.is_empty() || !is_outgrown(view, catalog)? {
        return Ok(());
    }
    stars(view, catalog)?;
    let (setting, words) = (Setting::Query(view.clone().into()), words(&view.source)?);
    let mut meaning = |source: &str| meaning(source, &setting, view.search_path.as_deref(), catalog.access);
    let names = words
        .iter()
        .filter_map(|(range, word)| if let Word::Name(name) = word { Some((range.start, name)) } else { None });
    let (wanted, tables) = (meaning(&view.source)?, BTreeSet::from_iter(names.clone().map(|(_, name)| name)));
    for (start, _) in names.rev().filter(|(_, name)| newer.contains(*name)) {
        for table in &tables {
            let tried = format!("{} {}.{}", &view.source[..start], quoted(table), &view.source[start..]);
            if meaning(&tried)? == wanted {
                view.source = tried;
                break;
            }
        }
    }
    Ok(())
}

/// Whether its text would now mean something else, because a `*` or a NATURAL JOIN would take in columns that came later.
pub fn is_outgrown(view: &View, catalog: &mut Catalog) -> Result<bool> {
    let mut within =
        |it: View| meaning(&view.source, &Setting::Query(it.into()), view.search_path.as_deref(), catalog.access);
    Ok(within(view.clone())? != within(View { widths: vec![], ..view.clone() })?)
}

pub fn domain(domain: &mut crate::catalog::Domain, catalog: &mut Catalog) -> Result {
    domain.default.iter_mut().try_for_each(|source| text(source, &Setting::Value, None, catalog))?;
    domain.checks.iter_mut().try_for_each(|check| text(&mut check.source, &Setting::Domain(domain.of), None, catalog))
}

pub fn function(function: &mut Function, catalog: &mut Catalog) -> Result {
    let mut defaults = function.arguments.iter_mut().filter_map(|argument| argument.default.as_mut());
    defaults.try_for_each(|source| text(source, &Setting::Value, None, catalog))
}

fn text(source: &mut String, setting: &Setting, search_path: Option<&str>, catalog: &mut Catalog) -> Result {
    if let Ok(qualified) = Error::apart(pin(source, setting, search_path, NO_SCHEMAS, catalog))? {
        *source = qualified;
    }
    Ok(())
}
