//! Compares what the cluster file says of tables with the tables that exist.
//!
//! The file names a table, but copies go by its layout, which is fixed when the table is made. After a rename, a change of
//! home or a wrong line the two can disagree, and the table's own word counts.

use anyhow::{bail, ensure};
use tidemark_base::{LayoutId, Placement};
use tidemark_plan::Cluster;

use super::standing::Standing;

/// A table that the file newly lists may exist already, and its rows' keys begin with the layout that it has.
pub fn keep_layouts(cluster: &mut Cluster, standing: &Standing) {
    let (named, layouts) = (Vec::from_iter(cluster.tables().into_iter().cloned()), &standing.layouts);
    let placements = [&standing.in_force.placement, &standing.aim.placement];
    for (table, &layout) in layouts.iter().filter(|(table, _)| named.contains(table)) {
        let is_shared = layout == layout.unless_named() || layouts.values().filter(|&&it| it == layout).count() > 1;
        let is_in_use = |it: &&Placement| it.layout(table) != LayoutId::PRIVATE || it.layout_name(layout).is_some();
        if !is_shared && !placements.iter().any(is_in_use) {
            cluster.ids.tables.retain(|_, id| *id != layout.0);
            cluster.ids.tables.insert(table.clone(), layout.0);
        }
    }
}

/// Makes sure that under `new` each table of `standing` gets the copies that the file and the documents promise it.
pub fn check(new: &Placement, old: &Placement, standing: &Standing) -> anyhow::Result<()> {
    for (table, &layout) in &standing.layouts {
        let home = standing.homes.get(table).map(String::as_str);
        if new.layout(table) != LayoutId::PRIVATE {
            check_home(table, home, table, new)?;
            ensure!(
                new.layout(table) == layout,
                "the rows of {table} are not stored under that name alone, so they cannot be placed by it. Apply a file \
                 without {table}, and then this one. If that is refused too, rename the table, apply the file, create \
                 {table} anew, and copy the rows into it"
            );
        }
        match (new.layout_name(layout), old.layout_name(layout), home) {
            (Some(name), None, _) if name != table => {
                bail!("{table} was once called {name}, and would get its copies; drop it, or list it by its own name")
            }
            (Some(name), ..) => check_home(table, home, name, new)?,
            (None, Some(name), Some(home)) if layout.unless_named() != LayoutId::HOME => bail!(
                "{table} would lose its report copies. To drop only its real ones, keep [home_copies.{name}] with the \
                 line `{home} = []`"
            ),
            (None, Some(name), None) if layout.unless_named() == LayoutId::HOME => bail!(
                "{table} would be copied to every site, since {name} was once a home table. To drop its copies, keep \
                 [copies.{name}] with no lines"
            ),
            (None, ..) => {}
        }
    }
    Ok(())
}

/// `table` is placed by what the file says of `name`.
fn check_home(table: &str, home: Option<&str>, name: &str, new: &Placement) -> anyhow::Result<()> {
    match (home, new.home_of(name)) {
        (Some(home), Some(listed)) if home != listed => {
            bail!("the home of {table} is {home}, but [home_copies.{name}] names {listed}")
        }
        (Some(home), None) => bail!(
            "{table} has no owner column, and its home is {home}. List it under [home_copies.{name}]; or drop it, apply \
             the file, and create it anew"
        ),
        (None, Some(_)) => bail!("{table} has an owner column and no home; list it under [copies.{name}]"),
        _ => Ok(()),
    }
}
