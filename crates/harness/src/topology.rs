//! Who owns and who holds what, read from the cluster file. Everything keeps the file's order.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use toml::Spanned;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Topology {
    pub sites: Vec<String>,
    /// Each site's part of the traffic. They sum to 1. A site that `[load]` leaves out counts as an average one.
    pub shares: BTreeMap<String, f64>,
    /// Each group's name and members.
    pub groups: Vec<(String, Vec<String>)>,
    /// Each retired site, with the site that writes its rows.
    #[serde(default)]
    pub heirs: BTreeMap<String, String>,
    pub copies: Vec<Copies>,
    /// The sites that may change the schema, in the order of `sites`.
    #[serde(default)]
    pub admin_sites: Vec<String>,
    /// Whether the file has `leave_behind = false`.
    #[serde(default)]
    pub stays_with_stalled: bool,
    /// Whether it has `outages = "carry"`.
    #[serde(default)]
    pub carries: bool,
    /// By owner, as under `[standby]`.
    #[serde(default)]
    pub standbys: BTreeMap<String, String>,
}

/// The read copies of one table's rows for one owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Copies {
    pub table: String,
    pub owner: String,
    pub holders: Vec<String>,
    /// Whether only read-only transactions may use them.
    pub report: bool,
}

impl Topology {
    pub fn parse(text: &str) -> Result<Self> {
        let file: File = toml::from_str(text)?;
        let sites: Vec<_> = in_file_order(file.sites).map(|(site, _)| site).collect();
        let average = if file.load.is_empty() { 1.0 } else { file.load.values().sum::<f64>() / file.load.len() as f64 };
        let load = |site| file.load.get(site).copied().unwrap_or(average);
        let total: f64 = sites.iter().map(load).sum();
        ensure!(total > 0.0, "the cluster file has no site with any load");
        let shares = sites.iter().map(|site| (site.clone(), load(site) / total)).collect();

        let mut copies = Vec::new();
        for (tables, report) in [(file.copies, false), (file.report_copies, true)] {
            for (table, owners) in tables {
                let entries = in_file_order(owners);
                copies.extend(entries.map(|(owner, holders)| Copies { table: table.clone(), owner, holders, report }));
            }
        }
        let groups: Vec<_> = in_file_order(file.groups).collect();
        ensure!(groups.iter().all(|(_, members)| !members.is_empty()), "the cluster file has a group with no member");
        let listed = file.settings.admin_sites;
        let admin_sites: Vec<_> =
            sites.iter().filter(|site| listed.is_empty() || listed.contains(site)).cloned().collect();
        ensure!(!admin_sites.is_empty(), "`admin_sites` names no site of the cluster file");
        let stays_with_stalled = file.settings.leave_behind == Some(false);
        let carries = file.settings.outages.as_deref() == Some("carry");
        Ok(Self {
            sites,
            shares,
            groups,
            heirs: file.retired,
            copies,
            admin_sites,
            stays_with_stalled,
            carries,
            standbys: file.standby,
        })
    }

    /// The groups that a site is in.
    pub fn groups_of(&self, site: &str) -> Vec<String> {
        let joined = self.groups.iter().filter(|(_, members)| members.iter().any(|member| member == site));
        joined.map(|(group, _)| group.clone()).collect()
    }

    /// The sites, the retired sites and the groups.
    pub fn owners(&self) -> impl Iterator<Item = &String> {
        self.sites.iter().chain(self.heirs.keys()).chain(self.groups.iter().map(|(group, _)| group))
    }

    /// The sites that may write an owner's rows: a group's members, or the site itself or its heir.
    pub fn writers(&self, owner: &str) -> Vec<String> {
        let group = self.groups.iter().find(|(group, _)| group == owner);
        group.map_or_else(
            || vec![self.heirs.get(owner).map_or(owner, String::as_str).to_owned()],
            |(_, members)| members.clone(),
        )
    }

    /// The entries that give a site a read copy of some of a table.
    pub fn copies_at(&self, site: &str, table: &str) -> impl Iterator<Item = &Copies> {
        self.copies.iter().filter(move |copies| copies.table == table && copies.holders.iter().any(|at| at == site))
    }
}

type Section<T> = BTreeMap<Spanned<String>, T>;

#[derive(Default, Deserialize)]
struct Settings {
    #[serde(default)]
    admin_sites: Vec<String>,
    leave_behind: Option<bool>,
    outages: Option<String>,
}

#[derive(Deserialize)]
struct File {
    #[serde(default)]
    settings: Settings,
    sites: Section<IgnoredAny>,
    #[serde(default)]
    load: BTreeMap<String, f64>,
    #[serde(default)]
    groups: Section<Vec<String>>,
    #[serde(default)]
    retired: BTreeMap<String, String>,
    #[serde(default)]
    standby: BTreeMap<String, String>,
    #[serde(default)]
    copies: BTreeMap<String, Section<Vec<String>>>,
    #[serde(default)]
    report_copies: BTreeMap<String, Section<Vec<String>>>,
}

fn in_file_order<T>(section: Section<T>) -> impl Iterator<Item = (String, T)> {
    let mut entries: Vec<_> = section.into_iter().collect();
    entries.sort_by_key(|(name, _)| name.span().start);
    entries.into_iter().map(|(name, value)| (name.into_inner(), value))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_with_no_load_given_gets_an_average_share() {
        let topology = Topology::parse("[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[load]\nA = 3\nB = 1").unwrap();
        assert_eq!(Vec::from_iter(topology.shares.into_values()), [0.375, 0.125, 0.25, 0.25]);
    }
}
