//! Makes up a cluster file for a large carrier: a few hubs that most ports copy, and links that go round the world.
//!
//! The same options always give the same file.

use std::collections::BTreeMap;
use std::fmt::Write;

use clap::Args;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The ports' names begin with the region's. Each has its middle, in degrees north and east, and its part of the ports.
const REGIONS: [(&str, (f64, f64), f64); 9] = [
    ("EAS", (29.0, 122.0), 5.0),
    ("EUR", (51.0, 4.0), 3.0),
    ("SEA", (4.0, 104.0), 2.0),
    ("NAM", (34.0, -98.0), 3.0),
    ("IND", (21.0, 62.0), 2.0),
    ("MED", (38.0, 16.0), 2.0),
    ("SAM", (-24.0, -55.0), 1.5),
    ("AFR", (-12.0, 18.0), 1.5),
    ("OCE", (-34.0, 152.0), 1.0),
];
/// How far a port may be from its region's middle, in degrees each way.
const SCATTER: f64 = 12.0;
/// Between two ports side by side, and two on opposite sides of the earth.
const ROUND_TRIP_MS: (f64, f64) = (5.0, 350.0);
/// The largest ports of each region share a pool of containers.
const GROUP_SIZE: usize = 4;

#[derive(Args, Clone, Copy)]
pub struct Network {
    /// How many ports there are
    #[arg(long, default_value_t = Network::WORLD.ports, value_parser = clap::value_parser!(u16).range(2..=500))]
    ports: u16,
    /// The nodes in each port
    #[arg(long, default_value_t = Network::WORLD.nodes, value_parser = clap::value_parser!(u8).range(1..=9))]
    nodes: u8,
    /// How many other ports' plans and sailings each port holds. The busier a port, the more choose it
    #[arg(long, default_value_t = Network::WORLD.partners, value_parser = clap::value_parser!(u16).range(1..))]
    partners: u16,
    /// Another number gives another network of the same kind
    #[arg(long, default_value_t = Network::WORLD.seed)]
    seed: u64,
}

struct Port {
    name: String,
    region: usize,
    /// In radians.
    place: (f64, f64),
    load: f64,
}

impl Network {
    pub const WORLD: Self = Self { ports: 100, nodes: 3, partners: 12, seed: 1 };

    pub fn to_toml(self) -> String {
        let mut text = String::new();
        self.write(&mut text).expect("a string takes all that is written");
        text
    }

    fn write(self, out: &mut String) -> std::fmt::Result {
        let Self { ports: count, nodes, partners, seed } = self;
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let ports = draw_ports(count.into(), &mut random);
        let list = |indexes: &mut dyn Iterator<Item = usize>| {
            Vec::from_iter(indexes.map(|index| format!("\"{}\"", ports[index].name))).join(", ")
        };
        writeln!(
            out,
            "# Made by `tidemark network --ports {count} --nodes {nodes} --partners {partners} --seed {seed}`."
        )?;
        writeln!(out, "\n[sites]")?;
        ports.iter().try_for_each(|port| writeln!(out, "{} = {nodes}", port.name))?;

        writeln!(out, "\n[load] # in percent")?;
        let total: f64 = ports.iter().map(|port| port.load).sum();
        ports.iter().try_for_each(|port| writeln!(out, "{} = {:.4}", port.name, 100.0 * port.load / total))?;

        writeln!(out, "\n[links]")?;
        for (index, port) in ports.iter().enumerate().take(ports.len() - 1) {
            let links =
                ports[index + 1..].iter().map(|other| format!("{} = {}", other.name, port.round_trip_ms(other)));
            writeln!(out, "{} = {{ {} }}", port.name, Vec::from_iter(links).join(", "))?;
        }

        writeln!(out, "\n[groups]")?;
        for (region, (name, ..)) in REGIONS.iter().enumerate() {
            let mut members = (0..ports.len()).filter(|&index| ports[index].region == region).take(GROUP_SIZE);
            if members.clone().count() > 1 {
                writeln!(out, "{name}_POOL = [{}]", list(&mut members))?;
            }
        }

        let held: Vec<_> = (0..ports.len()).map(|it| draw_partners(&ports, it, partners.into(), &mut random)).collect();
        let mut holders: BTreeMap<usize, Vec<usize>> = BTreeMap::new();
        for (holder, owners) in held.iter().enumerate() {
            owners.iter().for_each(|&owner| holders.entry(owner).or_default().push(holder));
        }
        for table in ["berth_plans", "sailings"] {
            writeln!(out, "\n[copies.{table}]")?;
            for (&owner, holders) in &holders {
                writeln!(out, "{} = [{}]", ports[owner].name, list(&mut holders.iter().copied()))?;
            }
        }
        writeln!(out, "\n[copies.bookings] # at the nearest partner")?;
        for (port, owners) in ports.iter().zip(&held) {
            let nearest = owners.iter().copied().min_by_key(|&owner| port.round_trip_ms(&ports[owner]));
            writeln!(out, "{} = [{}]", port.name, list(&mut nearest.into_iter()))?;
        }
        Ok(())
    }
}

impl Port {
    /// By the great circle.
    fn round_trip_ms(&self, other: &Self) -> u32 {
        let ((north, east), (other_north, other_east)) = (self.place, other.place);
        let cosine = north.sin() * other_north.sin() + north.cos() * other_north.cos() * (east - other_east).cos();
        let part_of_half_circle = cosine.clamp(-1.0, 1.0).acos() / std::f64::consts::PI;
        (ROUND_TRIP_MS.0 + (ROUND_TRIP_MS.1 - ROUND_TRIP_MS.0) * part_of_half_circle).round() as u32
    }
}

/// The busiest first. Of a hundred, that has 8% of the load, and 48 times as much as the last.
fn draw_ports(count: usize, random: &mut ChaCha8Rng) -> Vec<Port> {
    let mut counts = [0_u32; REGIONS.len()];
    let draw = |rank: usize| {
        let crowding = |region: usize| (f64::from(counts[region]) + 0.5) / REGIONS[region].2;
        let region = (0..REGIONS.len())
            .min_by(|&one, &other| crowding(one).total_cmp(&crowding(other)))
            .expect("there are regions");
        counts[region] += 1;
        let (prefix, (north, east), _) = REGIONS[region];
        let [north, east] = [north, east].map(|middle| (middle + random.random_range(-SCATTER..SCATTER)).to_radians());
        let load = (rank as f64 + 8.0).powf(-1.493);
        Port { name: format!("{prefix}{:02}", counts[region]), region, place: (north, east), load }
    };
    (0..count).map(draw).collect()
}

/// Each other port is as likely to come next as it is busy.
fn draw_partners(ports: &[Port], holder: usize, count: usize, random: &mut ChaCha8Rng) -> Vec<usize> {
    let others = (0..ports.len()).filter(|&owner| owner != holder);
    let mut race: Vec<_> =
        others.map(|owner| (-(1.0 - random.random::<f64>()).ln() / ports[owner].load, owner)).collect();
    race.sort_by(|one, other| one.0.total_cmp(&other.0));
    race.into_iter().take(count).map(|(_, owner)| owner).collect()
}

#[cfg(test)]
mod tests {
    use tidemark_harness::Topology;

    use super::*;

    #[test]
    fn the_world_has_hubs_small_ports_and_links_of_every_length() {
        let topology = Topology::parse(&Network::WORLD.to_toml()).unwrap();
        let holder_counts = topology.copies.iter().filter(|it| it.table == "sailings").map(|it| it.holders.len());
        assert_eq!((topology.sites.len(), holder_counts.clone().sum::<usize>()), (100, 1200));
        assert!(holder_counts.clone().max() > Some(50) && holder_counts.min() < Some(3));
        assert!((0.07..0.09).contains(&topology.shares[&topology.sites[0]]));

        let ports = draw_ports(100, &mut ChaCha8Rng::seed_from_u64(Network::WORLD.seed));
        let trips = ports.iter().flat_map(|port| ports.iter().map(|other| port.round_trip_ms(other)));
        assert!((330..=350).contains(&trips.max().unwrap()));
    }
}
