//! Finds the rows that a lost site's retirement would leave twice. A backup of incomplete rows may have them too.
//!
//! An UPDATE can give a row another owner. If the old owner's rows then come from a backup or an older copy, the row is there under both.
//! Where the owner is outside the primary key, that breaks the key, and no write would notice.

use std::collections::BTreeMap;

use anyhow::{Context, bail};
use tidemark_harness::{Endpoints, Topology, Writer};
use tidemark_sql::literal;
use tidemark_sql::setting::USE_UNACCEPTED_ROWS;

use super::from_backup::is_named;
use crate::commands::backup::SCHEMA_QUERY;
use crate::commands::backup::manifest::{Manifest, Table};

const PAGE_ROWS: usize = 1000;
/// `retire` is refused until none is left, so each run can show the next.
const SHOWN_IDS_MAX: usize = 1000;

/// Fails if an id in one of the `incomplete` tables and owners is another owner's too.
pub async fn require_none(
    endpoints: &Endpoints,
    survivors: &Topology,
    incomplete: &[(String, String)],
) -> anyhow::Result<()> {
    let owners_in = |table: &Table| {
        let of_table = incomplete.iter().filter(|(name, _)| is_named(&table.name, name));
        Vec::from_iter(of_table.map(|(_, owner)| owner.as_str()))
    };
    require_none_of(endpoints, survivors, owners_in).await
}

/// The same, given each table's incomplete owners.
pub async fn require_none_of<'a>(
    endpoints: &Endpoints,
    survivors: &Topology,
    owners_in: impl Fn(&Table) -> Vec<&'a str>,
) -> anyhow::Result<()> {
    let found = find(endpoints, survivors, owners_in, SHOWN_IDS_MAX).await?;
    if !found.is_empty() {
        bail!(
            "nothing is accepted, since these rows have ids that other owners' rows have too. They have probably moved there:\n{}\n\
             Delete them at a site that writes them, after `SET {USE_UNACCEPTED_ROWS} = on`. Mind what that cascades to",
            found.join("\n")
        );
    }
    Ok(())
}

/// Lines for each table and pair of owners that share ids, if one of the two is among its `incomplete`.
/// It stops at about `ids_max` for each table and incomplete owner.
pub async fn find<'a>(
    endpoints: &Endpoints,
    survivors: &Topology,
    incomplete: impl Fn(&Table) -> Vec<&'a str>,
    ids_max: usize,
) -> anyhow::Result<Vec<String>> {
    let mut sites = BTreeMap::new();
    for site in &survivors.sites {
        sites.insert(site.clone(), Writer::new(endpoints.direct(site)?, 0));
    }
    // Its names go into statements for every site, so it must come from one that may change the schema anyway.
    let site = &survivors.admin_sites[0];
    let dump = sites.get_mut(site).with_context(|| format!("{site} is no site"))?.read(SCHEMA_QUERY).await;
    let (schema, mut found) = (Manifest::new(String::new(), dump.context("cannot read the schema")?.rows)?, Vec::new());
    for table in schema.tables.iter().filter(|it| schema.parts_of(it).is_ok_and(|parts| parts.has_owner_outside_key)) {
        let owners = incomplete(table);
        for (at, owner) in owners.iter().enumerate() {
            // Of two rows only one is named, or both would be deleted.
            let others = Vec::from_iter(survivors.owners().filter(|other| !owners[..=at].contains(&other.as_str())));
            let shared = shared_ids(table, owner, &others, survivors, &mut sites, ids_max).await;
            for (other, ids) in shared.with_context(|| format!("cannot compare the ids of {}", table.name))? {
                let [owner_column, id_column] = [0, 1].map(|at| &table.columns[table.key[at]]);
                let rows = format!("{} WHERE {owner_column} = {} AND {id_column}", table.name, literal(owner));
                let doubt = match owners.contains(&other.as_str()) {
                    true => {
                        format!(" -- or else those of {other}, which are incomplete too. Keep the newer of each pair")
                    }
                    false => String::new(),
                };
                found.extend(ids.chunks(PAGE_ROWS).map(|ids| format!("  {rows} IN ({}){doubt}", ids.join(", "))));
            }
        }
    }
    Ok(found)
}

/// As literals, for each of the `others` that has any.
async fn shared_ids(
    table: &Table,
    owner: &str,
    others: &[&String],
    survivors: &Topology,
    sites: &mut BTreeMap<String, Writer>,
    ids_max: usize,
) -> anyhow::Result<BTreeMap<String, Vec<String>>> {
    let [owner_column, id] = [0, 1].map(|at| &table.columns[table.key[at]]);
    let mut read = async |owner: &str, ending: &str| {
        let site = sites.get_mut(&survivors.writers(owner)[0]).with_context(|| format!("no site writes {owner}"))?;
        let name = table.qualified_name();
        let query = format!("SELECT {id} FROM {name} WHERE {owner_column} = {} {ending}", literal(owner));
        let rows = site.read(&query).await?.rows;
        anyhow::Ok(Vec::from_iter(rows.iter().flatten().flatten().map(|it| literal(it))))
    };
    let (mut shared, mut after) = (BTreeMap::<_, Vec<_>>::new(), String::new());
    while shared.values().map(Vec::len).sum::<usize>() < ids_max {
        let page = read(owner, &format!("{after} ORDER BY {id} LIMIT {PAGE_ROWS}")).await?;
        let Some(last) = page.last() else { break };
        after = format!("AND {id} > {last}");
        for &other in others {
            for found in read(other, &format!("AND {id} IN ({})", page.join(", "))).await? {
                shared.entry(other.clone()).or_default().push(found);
            }
        }
    }
    Ok(shared)
}
