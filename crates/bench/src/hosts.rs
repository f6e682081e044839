//! Shares out a cluster over machines: its nodes for `network --hosts`, and its terminals for `bench --hosts`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Deserialize;
use tidemark_harness::{Endpoints, Topology};
use toml::Spanned;

/// A node's other two ports are this far, and twice as far, above its clients'.
const PORTS_APART: u16 = 1000;

#[derive(Args)]
pub struct Placement {
    /// Give every node an address on one of these machines, as `deploy` needs. The busiest ports get the first
    #[arg(long, value_delimiter = ',')]
    pub hosts: Vec<String>,
    /// Keep each port's nodes on one machine, instead of on different ones
    #[arg(long, requires = "hosts")]
    together: bool,
    /// The client port of each machine's first node
    #[arg(long, requires = "hosts", default_value_t = 5000, value_parser = clap::value_parser!(u16).range(1..=62_000))]
    first_port: u16,
}

#[derive(Deserialize)]
struct Counts {
    sites: BTreeMap<String, Spanned<usize>>,
    settings: Option<toml::Table>,
}

impl Placement {
    /// The same cluster file, with addresses in place of its counts of nodes.
    pub fn apply(&self, text: &str) -> Result<String> {
        check_hosts(&self.hosts)?;
        let topology = Topology::parse(text).context("the cluster file is wrong")?;
        let file: Counts = toml::from_str(text).context("every site must have a number of nodes, and no addresses")?;
        let mut loads = vec![0.0; self.hosts.len()];
        let (mut counts, mut lists) = (vec![0; self.hosts.len()], Vec::new());
        for (site, weight) in busiest_first(&topology, &topology.sites) {
            let (nodes, mut chosen, mut list) = (*file.sites[site].get_ref(), Vec::new(), Vec::new());
            for _ in 0..nodes {
                let host = match chosen.first() {
                    Some(&first) if self.together => first,
                    _ => lightest(&loads, &chosen)
                        .with_context(|| format!("{site} has more nodes than there are hosts; see --together"))?,
                };
                ensure!(counts[host] < PORTS_APART, "{} would have over {PORTS_APART} nodes", self.hosts[host]);
                list.push(format!("\"{}:{}\"", self.hosts[host], self.first_port + counts[host]));
                counts[host] += 1;
                loads[host] += weight / nodes as f64;
                chosen.push(host);
            }
            lists.push((file.sites[site].span(), format!("[{}]", list.join(", "))));
        }
        lists.sort_by_key(|(span, _)| std::cmp::Reverse(span.start));
        let mut text = text.to_owned();
        lists.into_iter().for_each(|(span, list)| text.replace_range(span, &list));
        if file.settings.is_none() {
            text += &format!("\n[settings]\nadmin_sites = {:?}\n", Vec::from_iter(topology.sites.iter().take(2)));
        }
        Ok(text)
    }
}

pub fn check_hosts(hosts: &[String]) -> Result<()> {
    let mut seen = BTreeSet::new();
    for host in hosts {
        let is_name = !host.is_empty() && host.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it));
        ensure!(is_name, "--hosts takes names or IPv4 addresses with no port, and not {host:?}");
        ensure!(seen.insert(host), "--hosts names {host} twice");
    }
    Ok(())
}

/// The sites that `host` drives. Each is driven from a machine of its own nodes, or else from the least busy.
pub fn sites_of(
    host: &str,
    hosts: &[String],
    sites: &[String],
    topology: &Topology,
    endpoints: &Endpoints,
) -> Result<Vec<String>> {
    let (mut loads, mut drivers) = (vec![0.0; hosts.len()], BTreeMap::new());
    for is_beside_nodes in [true, false] {
        for (site, weight) in busiest_first(topology, sites) {
            let nodes = &endpoints.site(site)?.nodes;
            let is_far = |index: &usize| nodes.iter().all(|node| node.address.host != hosts[*index]);
            let barred = Vec::from_iter((0..hosts.len()).filter(|index| is_beside_nodes && is_far(index)));
            if let Some(index) = lightest(&loads, &barred).filter(|_| !drivers.contains_key(site)) {
                loads[index] += weight;
                drivers.insert(site, &hosts[index]);
            }
        }
    }
    Ok(sites.iter().filter(|site| drivers[site] == host).cloned().collect())
}

/// Each with its weight. An idle site costs about as much as an average one's traffic.
fn busiest_first<'a>(topology: &Topology, sites: &'a [String]) -> Vec<(&'a String, f64)> {
    let idle = 1.0 / topology.sites.len() as f64;
    let mut weighed = Vec::from_iter(sites.iter().map(|site| (site, idle + topology.shares[site])));
    weighed.sort_by(|one, other| other.1.total_cmp(&one.1));
    weighed
}

fn lightest(loads: &[f64], barred: &[usize]) -> Option<usize> {
    (0..loads.len()).filter(|index| !barred.contains(index)).min_by(|&one, &other| loads[one].total_cmp(&loads[other]))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const THREE: &str = "[sites]\nA = 1 # small\nB = 2\nC = 1\n[load]\nA = 1\nB = 8\nC = 2\n";

    fn names(list: &str) -> Vec<String> {
        list.split(',').map(String::from).collect()
    }

    fn place(text: &str, hosts: &str, together: bool) -> Result<String> {
        Placement { hosts: names(hosts), together, first_port: 5000 }.apply(text)
    }

    #[test]
    fn a_ports_nodes_are_apart_unless_they_are_wanted_together() {
        let apart = place(THREE, "x,y,z", false).unwrap();
        assert!(apart.contains("A = [\"z:5001\"] # small\nB = [\"x:5000\", \"y:5000\"]\nC = [\"z:5000\"]"), "{apart}");
        assert_eq!(Topology::parse(&apart).unwrap().admin_sites, ["A", "B"]);
        let together = place(THREE, "x,y,z", true).unwrap();
        assert!(together.contains("A = [\"z:5000\"] # small\nB = [\"x:5000\", \"x:5001\"]\nC = [\"y:5000\"]"));
    }

    #[test]
    fn what_cannot_be_placed_is_refused() {
        let placed = place(THREE, "x,y", false).unwrap();
        for (text, hosts, why) in [
            (THREE, "x", "B has more nodes than there are hosts"),
            (THREE, "x,x", "names x twice"),
            (THREE, "x,y:1", "with no port"),
            (&placed, "x,y", "no addresses"),
        ] {
            let said = place(text, hosts, false).unwrap_err().to_string();
            assert!(said.contains(why), "{said}");
        }
    }

    #[test]
    fn a_site_is_driven_from_beside_its_nodes_or_else_from_the_least_busy_host() {
        let site = |host| json!({"dsn": "", "nodes": [{"name": "", "host": host, "port": 1}]});
        let endpoints = json!({"sites": {"A": site("y"), "B": site("y"), "C": site("elsewhere")}});
        let (endpoints, topology) = (serde_json::from_value(endpoints).unwrap(), Topology::parse(THREE).unwrap());
        let driven = |host| sites_of(host, &names("y,x,z"), &topology.sites, &topology, &endpoints).unwrap().join(",");
        assert_eq!(["x", "y", "z"].map(driven), ["C", "A,B", ""]);
    }
}
