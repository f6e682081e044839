//! Finds the views whose meaning a backup of an earlier release leaves open.
//!
//! A view sees only the columns that were there when it was made, and such a backup does not say which those were. Columns are
//! added at the end. So each view is compiled again and again, with ever fewer of the last columns of one of its relations. If that
//! changes nothing until a column that it names is missing, it means the same whenever it was made.

use tidemark_base::Access;

use crate::catalog::{Catalog, View};
use crate::compile::{Meaning, Setting, meaning};
use crate::error::{Result, sqlstate};
use crate::syntax::{Word, words};

/// A line for each view that would mean something else if a column is newer than it is.
pub fn views_in_doubt(access: &mut dyn Access) -> Result<Vec<String>> {
    let (mut catalog, mut doubts) = (Catalog::new(access), Vec::new());
    for mut view in catalog.views()? {
        let plainer = View { source: without_idle_stars(&view.source)?, ..view.clone() };
        if meaning_of(&plainer, &mut catalog)?.error.is_none() {
            view = plainer;
        }
        if let Some((relation, column)) = column_in_doubt(&view, &mut catalog)? {
            doubts.push(format!(
                "view {}: it now sees column {column} of {relation}, which it did not if that was added after it was made",
                view.name
            ));
        }
    }
    Ok(doubts)
}

fn column_in_doubt(view: &View, catalog: &mut Catalog) -> Result<Option<(String, String)>> {
    let with_all = meaning_of(view, catalog)?;
    for (place, (relation, _)) in view.widths.iter().enumerate() {
        let columns: Vec<_> = match catalog.table(relation)? {
            Some(table) => table.visible_columns().map(|(at, column)| (at, column.name.clone())).collect(),
            None => {
                catalog.view(relation)?.into_iter().flat_map(|it| it.columns).map(|it| it.name).enumerate().collect()
            }
        };
        let mut narrower = view.clone();
        for (at, column) in columns.into_iter().rev() {
            narrower.widths[place].1 = at;
            let without = meaning_of(&narrower, catalog)?;
            // Any other error may be gone if a second relation was narrower too, as on the two sides of a UNION.
            if without.error.as_ref().is_some_and(|error| error.code == sqlstate::UNDEFINED_COLUMN) {
                break;
            } else if without != with_all {
                return Ok(Some((relation.clone(), column)));
            }
        }
    }
    Ok(None)
}

fn meaning_of(view: &View, catalog: &mut Catalog) -> Result<Meaning> {
    meaning(&view.source, &Setting::Query(view.clone().into()), view.search_path.as_deref(), catalog.access)
}

/// What `EXISTS (SELECT * ...)` selects makes no difference, unless it is compared with another query's rows.
fn without_idle_stars(source: &str) -> Result<String> {
    let (words, mut source) = (words(source)?, source.to_owned());
    if !words.iter().any(|(_, word)| word.is("intersect") || word.is("except") || word.is("union")) {
        for [(_, first), _, (_, third), (star, fourth)] in words.array_windows().rev() {
            if first.is("exists") && third.is("select") && *fourth == Word::Star && star.len() == 1 {
                source = format!("{} 1 {}", &source[..star.start], &source[star.end..]);
            }
        }
    }
    Ok(source)
}
