//! Writes a cluster back as a file. Parsing that file gives the same cluster.

use std::collections::BTreeSet;
use std::fmt::{self, Formatter};

use tidemark_base::Ids;
use toml::Value;

use crate::{Cluster, Copies, NodeAddresses, Nodes};

impl Cluster {
    /// Spells out every setting, so that the file keeps its meaning if a default changes.
    pub fn to_toml(&self) -> String {
        AsToml(self).to_string()
    }
}

struct AsToml<'a>(&'a Cluster);

impl fmt::Display for AsToml<'_> {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let cluster = self.0;
        write_sites(out, cluster)?;
        write_links(out, cluster)?;
        writeln!(out, "\n[groups]")?;
        for (name, members) in &cluster.groups {
            writeln!(out, "{name} = {}", list(members))?;
        }
        for (section, lines) in [("retired", &cluster.heirs), ("standby", &cluster.standbys)] {
            if !lines.is_empty() {
                writeln!(out, "\n[{section}]")?;
            }
            lines.iter().try_for_each(|(owner, site)| writeln!(out, "{owner} = \"{site}\""))?;
        }
        if let Some(accepted) = &cluster.settings.accepts_writes {
            writeln!(out, "\n[accepts_writes]")?;
            accepted.iter().try_for_each(|(owner, senders)| writeln!(out, "{owner} = {}", list(senders)))?;
        }
        let part = |copies: &Copies, has_home| {
            Copies::from_iter(
                copies.clone().into_iter().filter(|(table, _)| cluster.homes.contains_key(table) == has_home),
            )
        };
        write_copies(out, "copies", &part(&cluster.copies, false))?;
        write_copies(out, "report_copies", &part(&cluster.report_copies, false))?;
        write_copies(out, "home_copies", &part(&cluster.copies, true))?;
        cluster.settings.backup.iter().try_for_each(|it| crate::backup::write(out, it))?;
        write_ids(out, cluster)?;
        writeln!(out, "\n[settings]\nplan = {}", Value::try_from(cluster.goal).expect("a goal is a string"))?;
        if let Some(order) = &cluster.order {
            writeln!(out, "order = {}", Value::from(order.clone()))?;
        }
        cluster.settings.feeds.iter().try_for_each(|it| crate::feeds::write(out, it))?;
        let mut settings = toml::Table::try_from(&cluster.settings).expect("settings are a table");
        // The last release would refuse a file that names it.
        settings.retain(|key, _| key != "allow_stale" || cluster.settings.allow_stale.is_some());
        settings.iter().try_for_each(|(key, value)| writeln!(out, "{key} = {value}"))
    }
}

fn write_sites(out: &mut Formatter<'_>, cluster: &Cluster) -> fmt::Result {
    writeln!(out, "[sites]")?;
    for site in &cluster.sites {
        match &site.nodes {
            Nodes::Count(count) => writeln!(out, "{} = {count}", site.name)?,
            Nodes::Listed(nodes) => {
                writeln!(out, "{} = [", site.name)?;
                for NodeAddresses { client, peer, admin } in nodes {
                    writeln!(out, r#"    {{ client = "{client}", peer = "{peer}", admin = "{admin}" }},"#)?;
                }
                writeln!(out, "]")?;
            }
        }
    }
    writeln!(out, "\n[load]")?;
    cluster.sites.iter().try_for_each(|site| writeln!(out, "{} = {}", site.name, site.load))
}

fn write_links(out: &mut Formatter<'_>, cluster: &Cluster) -> fmt::Result {
    writeln!(out, "\n[links]")?;
    for (index, site) in cluster.sites.iter().enumerate() {
        let later = cluster.sites.iter().zip(&cluster.round_trips[index]).skip(index + 1);
        let links: Vec<_> =
            later.map(|(other, trip)| format!("{} = {}", other.name, trip.as_micros() as f64 / 1000.0)).collect();
        if !links.is_empty() {
            writeln!(out, "{} = {{ {} }}", site.name, links.join(", "))?;
        }
    }
    Ok(())
}

fn write_copies(out: &mut Formatter<'_>, section: &str, copies: &Copies) -> fmt::Result {
    for (table, owners) in copies {
        writeln!(out, "\n[{section}.{}]", key(table))?;
        for (owner, holders) in owners {
            writeln!(out, "{owner} = {}", list(holders))?;
        }
    }
    Ok(())
}

fn write_ids(out: &mut Formatter<'_>, cluster: &Cluster) -> fmt::Result {
    if cluster.ids == Ids::default() && cluster.placement_number == 0 && cluster.id.is_none() {
        return Ok(());
    }
    writeln!(out, "\n# The stored data depends on these numbers. Do not change them.")?;
    writeln!(out, "[ids]\nplacement = {}", cluster.placement_number)?;
    cluster.id.iter().try_for_each(|id| writeln!(out, "cluster = \"{id}\""))?;
    if let Some(restored) = &cluster.restored {
        writeln!(out, "restored = {}", Value::try_from(restored).expect("it is a table"))?;
    }
    for (section, ids) in [("owners", &cluster.ids.owners), ("tables", &cluster.ids.tables)] {
        let ids: Vec<_> = ids.iter().map(|(name, id)| format!("{} = {id}", key(name))).collect();
        writeln!(out, "{section} = {{ {} }}", ids.join(", "))?;
    }
    Ok(())
}

fn key(name: &str) -> String {
    let is_bare = !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
    // A JSON string is a TOML key too, and unlike a TOML string it never takes more than one line.
    if is_bare { name.to_owned() } else { serde_json::Value::from(name).to_string() }
}

fn list(names: &BTreeSet<String>) -> Value {
    names.iter().cloned().collect::<Vec<_>>().into()
}
