//! `CREATE VIEW`. A view is a stored query, which is compiled into each statement that reads it.

use super::already_exists;
use super::table::check_column_type;
use super::texts::{self, Watch};
use crate::catalog::{Catalog, View, quoted};
use crate::compile::{Setting, compile_view, literals_of_view};
use crate::error::{Error, Result, fail, sqlstate, syntax_error};
use crate::syntax::schema_tree::CreateView;
use crate::syntax::{Word, words};

/// Columns of these names are put around a `*`, to find what it stands for.
const BEFORE: &str = "tidemark.before";
const AFTER: &str = "tidemark.after";

pub fn create(written: &CreateView, catalog: &mut Catalog) -> Result {
    let name = catalog.new_name(&written.name)?;
    let may_replace = written.or_replace && catalog.table(&name)?.is_none();
    let old = catalog.view(&name)?.filter(|_| may_replace);
    if old.is_none() && catalog.is_taken(&name)? {
        return Err(match written.or_replace {
            true => fail(sqlstate::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a view")),
            false => already_exists(&name),
        }
        .into());
    }
    catalog.require_no_type(&name)?;
    let serial = match &old {
        Some(old) => old.serial,
        None => catalog.new_table_id(&name)?.serial,
    };
    let view = compile(written, name, serial, old.as_ref(), catalog)?;
    if old.as_ref().is_some_and(|old| !view.columns.starts_with(&old.columns)) {
        let message = "cannot drop, rename or change the type of a view's columns";
        return Err(fail(sqlstate::INVALID_TABLE_DEFINITION, message).into());
    }
    let name = view.name.clone();
    let users = if old.is_some() { Watch::of_views(&name, catalog)? } else { Watch(vec![]) };
    catalog.put_view(view)?;
    users.require_unchanged("replacing a view in a way", catalog)?;
    // The views that read it now use what it uses.
    for user in catalog.views()?.into_iter().filter(|user| user.uses.contains(&name)) {
        let uses = compile_view(&user, catalog.access)?.uses;
        catalog.put_view(View { uses, ..user })?;
    }
    if old.is_some() {
        super::grant::note_write_grants(catalog)?;
    }
    Ok(())
}

/// It takes its comment and its grants from the `old` one.
pub fn compile(
    written: &CreateView,
    name: String,
    serial: u32,
    old: Option<&View>,
    catalog: &mut Catalog,
) -> Result<View> {
    super::temporary::require_unnamed(&written.source, catalog)?;
    let (source, search_path) = (written.source.clone(), None);
    let comment = old.and_then(|old| old.comment.clone());
    let grants = old.map(|old| old.grants.clone()).unwrap_or_default();
    let widths = written_widths(written, catalog)?;
    let mut blank = View { name, serial, columns: vec![], source, search_path, uses: vec![], widths, comment, grants };
    blank.source = texts::pin_written(&blank.source, &Setting::Query(blank.clone().into()), None, catalog)?;
    let mut view = compile_view(&blank, catalog.access)?;
    for (relation, width) in &mut view.widths {
        *width = blank.widths.iter().find(|(other, _)| other == relation).map_or(*width, |&(_, written)| written);
    }
    view.source = spell_out_stars(&view, catalog)?;
    texts::require_lasting(literals_of_view(&view, catalog.access)?, catalog)?;
    if view.uses.contains(&view.name) {
        let message = format!("infinite recursion detected in rules for relation \"{}\"", view.name);
        return Err(fail(sqlstate::INVALID_OBJECT_DEFINITION, message).into());
    }
    if written.columns.len() > view.columns.len() {
        return Err(syntax_error("CREATE VIEW specifies more column names than columns").into());
    }
    view.columns.iter_mut().zip(&written.columns).for_each(|(column, name)| column.name.clone_from(name));
    for (at, column) in view.columns.iter().enumerate() {
        check_column_type(&column.name, column.of)?;
        if view.columns[..at].iter().any(|earlier| earlier.name == column.name) {
            let message = format!("column \"{}\" specified more than once", column.name);
            return Err(fail(sqlstate::DUPLICATE_COLUMN, message).into());
        }
    }
    Ok(view)
}

/// As in [`View::widths`]. The statement counts only the columns that can be seen, since a restore brings back no dropped ones.
fn written_widths(written: &CreateView, catalog: &mut Catalog) -> Result<Vec<(String, usize)>> {
    let width = |(name, count): &(String, usize)| {
        let first_unseen = catalog.table(name)?.and_then(|table| Some(table.visible_columns().nth(*count)?.0));
        let of_view = catalog.view(name)?.map(|_| *count);
        Ok(first_unseen.or(of_view).map(|width| (name.clone(), width)))
    };
    written.widths.iter().map(width).filter_map(Result::transpose).collect()
}

/// The query with each `*` of its own select list replaced by the columns that it stands for now. The text then means the same
/// after a column has been added, also in a backup.
fn spell_out_stars(view: &View, catalog: &mut Catalog) -> Result<String> {
    let (words, mut source) = (words(&view.source)?, view.source.clone());
    let mut columns_of = |source: &str| {
        let compiled = compile_view(&View { source: source.to_owned(), ..view.clone() }, catalog.access);
        Ok::<_, Error>(Error::apart(compiled)?.map(|view| view.columns).unwrap_or_default())
    };
    for (at, (star, _)) in words.iter().enumerate().rev().filter(|(_, (_, word))| *word == Word::Star) {
        let is_qualified = at >= 2 && words[at - 1].1 == Word::Dot;
        let start = if is_qualified { words[at - 2].0.start } else { star.start };
        let (head, item, tail) = (&source[..start], &source[start..star.end], &source[star.end..]);
        let marked = columns_of(&format!("{head} 0 AS {}, {item}, 0 AS {} {tail}", quoted(BEFORE), quoted(AFTER)))?;
        let between =
            marked.iter().skip_while(|column| column.name != BEFORE).skip(1).take_while(|it| it.name != AFTER);
        let names: Vec<_> =
            between.map(|column| format!("{}{}", &item[..item.len() - 1], quoted(&column.name))).collect();
        let space = |text: &str, edge: Option<char>| {
            if text.is_empty() || edge.is_some_and(char::is_whitespace) || text.starts_with(',') { "" } else { " " }
        };
        let spelled =
            [head, space(head, head.chars().last()), &names.join(", "), space(tail, tail.chars().next()), tail]
                .concat();
        if !names.is_empty() && columns_of(&spelled)? == view.columns {
            source = spelled;
        }
    }
    Ok(source)
}
