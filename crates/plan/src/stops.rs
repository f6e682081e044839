//! Orders the sites' [stops](tidemark_base::Plan::stops), so that the busiest have the most time for blocks on their hot rows.
//!
//! A site reads the partners on one side of it in even phases, and the others in odd ones. So one at an end has all its work in every
//! other phase. And a partner can be read only from a link after the phase begins, so a site whose far partners are all on one side
//! stands idle for most of those phases, and is then short of time.
//!
//! But writers that meet each other's fences run in the order of the stops, a link apart, and plain readers wait for that chain. So the
//! placement's order, which follows the map, is only turned as a ring. See `journal/the-order-of-the-stops.md`.

use std::time::Duration;

use tidemark_base::{Placement, SiteId};

/// Of a phase, beyond the longest link: roughly what is left for blocks that read across that link.
const SPARE: Duration = Duration::from_millis(20);

/// A site's load, and its partners with the microseconds in which each can be read, the shortest first.
struct Reader {
    load: u64,
    windows: Vec<(u64, usize)>,
}

/// Both are by the sites' indexes. If all loads are the same, the placement's order is kept.
pub fn order_stops(placement: &Placement, round_trips: &[Vec<Duration>], loads: &[i64]) -> Vec<SiteId> {
    if loads.iter().all(|&load| load == loads[0]) {
        return Vec::new();
    }
    let (count, readers) = (loads.len(), readers(placement, round_trips, loads));
    let rings = (0..count).map(|first| Vec::from_iter((first..count).chain(0..first)));
    let order = rings.min_by_key(|order| cost(order, &readers)).unwrap_or_default();
    order.into_iter().map(|index| placement.site_at(index)).collect()
}

fn readers(placement: &Placement, round_trips: &[Vec<Duration>], loads: &[i64]) -> Vec<Reader> {
    let links = |index: usize| {
        let partners = placement.writers_into(placement.site_at(index)).into_iter().map(|it| placement.index(it));
        partners.filter(move |&other| other != index).map(move |other| (round_trips[index][other] / 2, other))
    };
    let phase = (0..loads.len()).flat_map(links).map(|(link, _)| link).max().unwrap_or_default() + SPARE;
    let reader = |index: usize| {
        let mut windows = Vec::from_iter(links(index).map(|(link, other)| ((phase - link).as_micros() as u64, other)));
        windows.sort_unstable();
        Reader { load: loads[index].unsigned_abs(), windows }
    };
    (0..loads.len()).map(reader).collect()
}

/// Sums, over both sides of every site, a power of the most work that must be done in any last part of a phase, for its length.
fn cost(order: &[usize], readers: &[Reader]) -> u128 {
    let mut places = vec![0; order.len()];
    order.iter().enumerate().for_each(|(place, &index)| places[index] = place);
    let of_reader = |(index, Reader { load, windows }): (usize, &Reader)| {
        let (mut counts, mut strains) = ([0; 2], [0; 2]);
        for &(window, partner) in windows {
            let side = usize::from(places[partner] > places[index]);
            counts[side] += 1;
            strains[side] = strains[side].max(load * counts[side] * 100_000 / (windows.len() as u64 * window));
        }
        strains.map(|strain| u128::from(strain).pow(4)).iter().sum::<u128>()
    };
    readers.iter().enumerate().map(of_reader).sum()
}

#[cfg(test)]
mod tests {
    use crate::{Cluster, plan};

    fn stops_of(file: &str) -> Vec<String> {
        let plan = plan(&Cluster::parse(file).unwrap()).plan;
        plan.stops.iter().map(|&site| plan.placement.site_name(site).to_owned()).collect()
    }

    #[test]
    fn the_busiest_port_stops_in_the_middle_with_a_near_partner_on_each_side() {
        let stops = stops_of(include_str!("../../../workloads/freight/dense.toml"));
        let place = |name| stops.iter().position(|it| it == name).unwrap();
        let sides = ["KRPUS", "CNSZX", "SGSIN", "LKCMB"].map(|near| place(near) < place("CNSHA"));
        assert!((5..9).contains(&place("CNSHA")) && sides.contains(&true) && sides.contains(&false), "{stops:?}");
    }

    #[test]
    fn neighbours_in_the_order_of_the_sites_stay_neighbours() {
        let plan = plan(&Cluster::parse(include_str!("../../../workloads/freight/dense.toml")).unwrap()).plan;
        let indexes = Vec::from_iter(plan.stops.iter().map(|&site| plan.placement.index(site)));
        assert!(indexes.len() == 14 && indexes.windows(2).all(|two| (two[0] + 1) % 14 == two[1]), "{indexes:?}");
    }

    #[test]
    fn sites_with_equal_loads_keep_their_order() {
        assert!(stops_of("sites = { A = 1, B = 1 }\nlinks = { A = { B = 20 } }").is_empty());
    }
}
