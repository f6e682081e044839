//! Finishes dropping tables and indexes, once every site has adopted the change that dropped them.
//!
//! A site may still read at positions before a drop, and the end of a validation is not even fenced. So a dropped
//! index is only *retired*: no statement sees it, but writes keep its entries right. And the rows of anything dropped are only
//! listed as garbage. A later transaction, which follows every site's use of the older schema, removes both.
//! It also puts in the catalog what the [surveys](crate::survey) of foreign keys have found.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use tidemark_base::{Access, SchemaBarrier, TableId, encoding};

use crate::catalog::{self, Catalog, GARBAGE};
use crate::error::Result;
use crate::plan::Reference;
use crate::survey::completed_keys;

/// What one transaction removes. It is a change of the schema, for which the next one waits.
const REMOVED_MAX: usize = 256;

/// A table or an index that has been dropped.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Garbage {
    #[n(0)]
    id: TableId,
    /// The table that has it among its retired indexes. One that is in no table's list will never be.
    #[n(1)]
    retired_by: Option<String>,
}

/// For [`clean_up_some`].
pub fn next_garbage(access: &mut dyn Access) -> Result<Vec<Garbage>> {
    let (ids, mut retired) = (garbage(access)?, BTreeMap::new());
    for table in if ids.is_empty() { vec![] } else { Catalog::new(access).tables()? } {
        retired.extend(table.retired_indexes.iter().map(|index| (index.id, table.name.clone())));
    }
    Ok(ids.into_iter().take(REMOVED_MAX).map(|id| Garbage { id, retired_by: retired.remove(&id) }).collect())
}

/// As [`clean_up`], but it reads and writes no more than `found` has. The index of a table that has since been renamed is left for later.
pub fn clean_up_some(found: &[Garbage], access: &mut dyn Access) -> Result {
    catalog::unfenced(access, |access| {
        access.follow_older_schemas(SchemaBarrier::AllSites);
        for Garbage { id, retired_by } in found {
            let catalog = &mut Catalog::new(access);
            if let Some(name) = retired_by {
                let has_it = |table: &catalog::Table| table.retired_indexes.iter().any(|index| index.id == *id);
                if !catalog.table(name)?.is_some_and(|table| has_it(&table)) {
                    continue;
                }
                catalog.change_table(name, |table| table.retired_indexes.retain(|index| index.id != *id))?;
            }
            if access.get(&catalog::garbage_key(*id))?.is_some() {
                access.delete(catalog::garbage_key(*id))?;
                access.drop_table(*id)?;
            }
        }
        Ok(())
    })
}

/// The tables and indexes that [`clean_up`] would remove or change.
pub fn awaiting_cleanup(access: &mut dyn Access) -> Result<Vec<TableId>> {
    Ok(garbage(access)?.into_iter().chain(completed_keys(access)?.iter().map(|it| it.child.id)).collect())
}

/// The tables and indexes that [`clean_up`] would remove.
pub fn garbage(access: &mut dyn Access) -> Result<Vec<TableId>> {
    let ids = catalog::scan(GARBAGE, access)?.into_iter().map(|value| encoding::decode(&value));
    Ok(ids.collect::<Result<_, _>>().map_err(|_| catalog::unreadable())?)
}

/// It changes no answer, so no transaction need wait for it.
pub fn clean_up(access: &mut dyn Access) -> Result {
    catalog::unfenced(access, remove_garbage)
}

fn remove_garbage(access: &mut dyn Access) -> Result {
    access.follow_older_schemas(SchemaBarrier::AllSites);
    for id in garbage(access)? {
        access.delete(catalog::garbage_key(id))?;
        access.drop_table(id)?;
    }
    let catalog = &mut Catalog::new(access);
    for table in catalog.tables()?.into_iter().filter(|table| !table.retired_indexes.is_empty()) {
        catalog.put_table(catalog::Table { retired_indexes: Vec::new(), ..(*table).clone() })?;
    }
    for Reference { key, child, .. } in completed_keys(catalog.access)? {
        catalog.change_table(&child.name, |table| {
            table.foreign_keys.iter_mut().filter(|it| it.name == key.name).for_each(|it| it.clone_from(&key));
        })?;
    }
    Ok(())
}
