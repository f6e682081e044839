//! Works out the nodes and fragments of a run from the cluster file, the endpoints and the plan.

use std::collections::{BTreeMap, BTreeSet};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use serde_json::Value;
use tidemark_harness::{Endpoints, Topology};

use super::Settings;
use crate::record::{Fragment, Layout, Node, SiteIndex};
use crate::{counters, tags};

/// No cluster file gives copies of this table, so a site's writes to its own rows need no other site.
pub const PRIVATE_TABLE: &str = "verify_private";

/// Other work is expected to keep off tables whose names begin so.
const OWN_PREFIX: &str = "verify_";

pub fn layout(settings: &Settings, topology: &Topology, endpoints: &Endpoints, plan: &Value) -> Result<Layout> {
    let mut nodes = Vec::new();
    for (site, name) in topology.sites.iter().enumerate() {
        nodes.extend(endpoints.site(name)?.nodes.iter().map(|node| Node { name: node.name.clone(), site }));
    }
    // Placement goes by table name, so the run uses the file's own tables, with its own columns.
    let copied = topology.copies.iter().map(|copies| (copies.table.as_str(), &copies.owner));
    let owners = topology.sites.iter().chain(topology.groups.iter().map(|(group, _)| group));
    let tags = owners.clone().map(|owner| fragment(topology, plan, tags::TABLE, owner)).collect::<Result<_>>()?;
    let counters = [counters::STOCK, counters::PLANS].into_iter().filter(|_| settings.bookers > 0);
    let counters = counters.flat_map(|table| owners.clone().map(move |owner| fragment(topology, plan, table, owner)));
    let counters = counters.collect::<Result<_>>()?;
    let is_list = |table| ![tags::TABLE, counters::STOCK, counters::PLANS].contains(&table);
    let lists = copied.filter(|(table, _)| is_list(*table) && (!settings.is_beside || table.starts_with(OWN_PREFIX)));
    let names: BTreeSet<_> = lists.chain(owners.map(|owner| (PRIVATE_TABLE, owner))).collect();
    let fragments = names.into_iter().map(|(table, owner)| fragment(topology, plan, table, owner));
    let mut layout = Layout {
        seed: settings.seed,
        began: UNIX_EPOCH.elapsed()?.as_secs_f64(),
        sites: topology.sites.clone(),
        nodes,
        fragments: fragments.collect::<Result<_>>()?,
        tags,
        counters,
        is_reshaped: settings.reshapes,
        may_reseed: settings.is_beside,
        stays_with_stalled: topology.stays_with_stalled,
        carries: topology.carries,
        standbys: (topology.sites.iter().enumerate())
            .filter_map(|(site, name)| Some((site, standby(topology, name)?)))
            .collect(),
    };
    if settings.reshapes {
        let all = layout.fragments.iter_mut().chain(&mut layout.tags).chain(&mut layout.counters);
        all.for_each(|fragment| fragment.eager_peers.clear());
        let mut every_other = [true, false].into_iter().cycle().skip(settings.seed as usize % 2);
        for fragment in &mut layout.fragments {
            fragment.passing_copies =
                fragment.copies.iter().copied().filter(|_| every_other.next() == Some(true)).collect();
        }
    }
    Ok(layout)
}

fn fragment(topology: &Topology, plan: &Value, table: &str, owner: &str) -> Result<Fragment> {
    let writers = indexes(&topology.sites, &topology.writers(owner))?;
    let mut fragment = Fragment { table: table.to_owned(), owner: owner.to_owned(), writers, ..Fragment::default() };
    for copies in topology.copies.iter().filter(|copies| copies.table == table && copies.owner == owner) {
        let holders = if copies.report { &mut fragment.report_copies } else { &mut fragment.copies };
        holders.extend(indexes(&topology.sites, &copies.holders)?);
    }
    let standby = standby(topology, owner).filter(|&site| !fragment.readable_at(site, true));
    fragment.report_copies.extend(standby);
    fragment.eager_peers = eager_peers(&topology.sites, plan, &fragment)?;
    Ok(fragment)
}

fn standby(topology: &Topology, owner: &str) -> Option<SiteIndex> {
    topology.sites.iter().position(|site| topology.standbys.get(owner) == Some(site))
}

/// For each writer of the fragment, the other sites that its writes need. `plan` is what `tidemark plan --json` prints.
pub fn eager_peers(sites: &[String], plan: &Value, fragment: &Fragment) -> Result<BTreeMap<SiteIndex, Vec<SiteIndex>>> {
    // The plan lists the tables that the file does not name as "*".
    let tables = &plan["eager_peers"];
    let by_writer = &tables.get(&fragment.table).unwrap_or(&tables["*"])[&fragment.owner];
    let peers_of = |&writer: &SiteIndex| {
        let peers: Option<Vec<String>> = serde_json::from_value(by_writer[&sites[writer]].clone())?;
        Ok((writer, indexes(sites, &peers.unwrap_or_default())?))
    };
    fragment.writers.iter().map(peers_of).collect()
}

fn indexes(sites: &[String], names: &[String]) -> Result<Vec<SiteIndex>> {
    let index = |name| sites.iter().position(|site| site == name).with_context(|| format!("no site {name}"));
    names.iter().map(index).collect()
}
