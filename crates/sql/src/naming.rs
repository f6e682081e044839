//! Keys and fragments in words, for the messages of errors that the protocol reports.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_base::{Access, Fragment, LayoutId, TableId};
use tidemark_value::key;

use crate::Grantee;
use crate::catalog::{Catalog, Privilege, Table, describe_entry};

const DROPPED: &str = "a table or index that has been dropped";

/// A key, or the start of a span, in words for a message: `sailings (SGSIN, 7)`, or `table sailings` for a key of the
/// catalog. It does the best it can, and never fails.
pub fn describe_key(key: &[u8], access: &mut dyn Access) -> String {
    let Some(mut rest) = key.get(Fragment::BYTES..) else { return "an unknown row".to_owned() };
    let fragment = Fragment::of(key);
    if fragment.is_schema() {
        return describe_entry(if fragment == Fragment::SCHEMA { rest } else { &[] });
    }
    let placement = access.placement();
    let owner = placement.owners().find(|&owner| owner == fragment.owner).map(|owner| placement.owner_name(owner));
    let mut values = vec![owner.unwrap_or("?").to_owned()];
    while fragment.table.layout != LayoutId::REQUESTS
        && !rest.is_empty()
        && let Ok(value) = key::decode(&mut rest)
    {
        values.push(value.to_string());
    }
    if is_dropped(fragment, access) {
        return DROPPED.to_owned();
    }
    let table = find_table(fragment, access);
    match table.iter().flat_map(|table| &table.indexes).find(|index| index.id == fragment.table) {
        Some(index) => format!("{} (index {}: {})", table_name(fragment, access), index.name, values.join(", ")),
        None => format!("{} ({})", table_name(fragment, access), values.join(", ")),
    }
}

/// As [`describe_key`], for a role with only some privileges. Unless it may read the row's table, this names only that.
pub fn describe_key_to(grantee: &Grantee, key: &[u8], access: &mut dyn Access) -> String {
    let fragment = (key.len() >= Fragment::BYTES).then(|| Fragment::of(key)).filter(|it| !it.is_schema());
    let may_read = |table: Arc<Table>| grantee.has(Privilege::Select, &table.grants);
    match fragment {
        Some(fragment) if is_dropped(fragment, access) => DROPPED.to_owned(),
        Some(fragment) if !find_table(fragment, access).is_some_and(may_read) => table_name(fragment, access),
        _ => describe_key(key, access),
    }
}

/// The name of a fragment's table, or of the table that it indexes, for a message. It does the best it can, and never fails.
pub fn table_name(fragment: Fragment, access: &mut dyn Access) -> String {
    match (fragment.table.layout, access.placement().layout_name(fragment.table.layout)) {
        (_, Some(name)) => name.to_owned(),
        (LayoutId::SCHEMA, _) => "the schema".to_owned(),
        (LayoutId::REQUESTS, _) => "request ids".to_owned(),
        _ => {
            find_table(fragment, access).map_or(format!("table #{}", fragment.table.serial), |table| table.name.clone())
        }
    }
}

/// The names of those of `ids` that are tables in the schema, from one pass over the catalog.
pub fn table_names(ids: &[TableId], access: &mut dyn Access) -> Vec<(TableId, String)> {
    let tables = Catalog::new(access).tables().unwrap_or_default();
    tables.iter().filter(|table| ids.contains(&table.id)).map(|table| (table.id, table.name.clone())).collect()
}

/// The layout of each table, by the name that the cluster file would have for it. `None` if the catalog cannot be read now.
pub fn table_layouts(access: &mut dyn Access) -> Option<BTreeMap<String, LayoutId>> {
    Some(Catalog::new(access).tables().ok()?.iter().map(|table| (table.name.clone(), table.id.layout)).collect())
}

/// The home of each table that has one. `None` if the catalog cannot be read now.
pub fn table_homes(access: &mut dyn Access) -> Option<BTreeMap<String, String>> {
    let tables = Catalog::new(access).tables().ok()?;
    Some(tables.iter().filter_map(|table| Some((table.name.clone(), table.home.clone()?))).collect())
}

/// For the fragment of a key that this node has read.
fn is_dropped(fragment: Fragment, access: &mut dyn Access) -> bool {
    let lacks = |tables: Vec<Arc<Table>>| !tables.iter().any(|table| has_fragment(table, fragment));
    fragment.table.layout != LayoutId::REQUESTS && Catalog::new(access).tables().is_ok_and(lacks)
}

fn has_fragment(table: &Table, fragment: Fragment) -> bool {
    table.id == fragment.table || table.indexes.iter().any(|index| index.id == fragment.table)
}

pub fn find_table(fragment: Fragment, access: &mut dyn Access) -> Option<Arc<Table>> {
    Catalog::new(access).tables().ok()?.into_iter().find(|table| has_fragment(table, fragment))
}
