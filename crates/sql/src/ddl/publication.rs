//! `CREATE`, `ALTER` and `DROP PUBLICATION`.

use std::collections::BTreeMap;

use super::{Statement, excuse, missing, owner};
use crate::Tag;
use crate::catalog::{Actions, Catalog, Publication, own_name};
use crate::error::{Result, SqlError, fail, sqlstate};
use crate::syntax::publication_tree::{PublicationChange, PublicationStatement};
use crate::syntax::tree::Name;

pub fn run(written: &PublicationStatement, statement: &mut Statement, catalog: &mut Catalog) -> Result<Tag> {
    let absent = |name: &str| missing(sqlstate::UNDEFINED_OBJECT, "publication", name);
    match written {
        PublicationStatement::Create { name, tables: names, options } => {
            require_free(name, catalog)?;
            let members = match names {
                Some(names) => tables(names, catalog)?.into_keys().collect(),
                None => vec![None],
            };
            let (serial, actions) = (catalog.new_table_id("")?.serial, options.actions.unwrap_or(Actions::ALL));
            let new = Publication::new(name.clone(), serial, actions, members.into_iter());
            catalog.put_publication(Publication { is_via_root: options.is_via_root == Some(true), ..new })?;
            Ok(Tag::CreatePublication)
        }
        PublicationStatement::Alter { name, change } => {
            let mut publication = catalog.publication(name)?.ok_or_else(|| absent(name))?;
            alter(&mut publication, change, statement, catalog)?;
            catalog.put_publication(publication)?;
            Ok(Tag::AlterPublication)
        }
        PublicationStatement::Drop { names, if_exists } => {
            for name in names {
                match catalog.publication(name)? {
                    Some(publication) => catalog.remove_publication(publication)?,
                    None => excuse(*if_exists, absent(name), statement.notices)?,
                }
            }
            Ok(Tag::DropPublication)
        }
    }
}

fn alter(
    publication: &mut Publication,
    change: &PublicationChange,
    statement: &Statement,
    catalog: &mut Catalog,
) -> Result {
    use PublicationChange::{AddTables, DropTables, Owner, Rename, SetOptions, SetTables};
    let (name, members) = (publication.name.clone(), Vec::from_iter(publication.tables()));
    match change {
        AddTables(_) | DropTables(_) | SetTables(_) if publication.has_all_tables() => {
            let message = format!("publication \"{name}\" is defined as FOR ALL TABLES");
            return Err(fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message).into());
        }
        AddTables(names) => {
            for (serial, table) in tables(names, catalog)? {
                if members.contains(&serial) {
                    let message = format!("relation \"{table}\" is already member of publication \"{name}\"");
                    return Err(fail(sqlstate::DUPLICATE_OBJECT, message).into());
                }
                publication.add(serial);
            }
        }
        DropTables(names) => {
            for (serial, table) in tables(names, catalog)? {
                if !members.contains(&serial) {
                    let message = format!("relation \"{table}\" is not part of the publication");
                    return Err(fail(sqlstate::UNDEFINED_OBJECT, message).into());
                }
                publication.remove(serial);
            }
        }
        SetTables(names) => {
            let wanted = tables(names, catalog)?;
            members.iter().filter(|it| !wanted.contains_key(it)).for_each(|&it| publication.remove(it));
            wanted.keys().filter(|it| !members.contains(it)).for_each(|&it| publication.add(it));
        }
        SetOptions(options) => {
            publication.is_via_root = options.is_via_root.unwrap_or(publication.is_via_root);
            if let Some(actions) = options.actions.filter(|&it| it != publication.actions) {
                publication.actions = actions;
                for member in members {
                    publication.remove(member);
                    publication.add(member);
                }
            }
        }
        Rename(new_name) => {
            require_free(new_name, catalog)?;
            catalog.remove_publication(publication.clone())?;
            publication.name.clone_from(new_name);
        }
        Owner(owner) => owner::require_administrator(owner, statement, catalog)?,
    }
    Ok(())
}

/// Each as a publication names it, with its own name.
fn tables(names: &[Name], catalog: &mut Catalog) -> Result<BTreeMap<Option<u32>, String>> {
    let find = |name: &Name| {
        let is_view = catalog.locate(name)?.map(|it| catalog.view(&it)).transpose()?.flatten().is_some();
        let table = (!is_view).then(|| catalog.existing_table(name)).transpose()?.filter(|it| it.is_publishable());
        let refusal = || SqlError::invalid_parameter(format!("cannot add relation \"{}\" to publication", name.name));
        Ok(table.map(|it| (Some(it.oid_serial()), own_name(&it.name).to_owned())).ok_or_else(refusal)?)
    };
    names.iter().map(find).collect()
}

fn require_free(name: &str, catalog: &mut Catalog) -> Result {
    match catalog.publication(name)? {
        Some(_) => Err(fail(sqlstate::DUPLICATE_OBJECT, format!("publication \"{name}\" already exists")).into()),
        None => Ok(()),
    }
}
