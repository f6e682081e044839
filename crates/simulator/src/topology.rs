//! Random clusters. Most are planned by the real planner. The rest get any order and any relays at all, as only speed
//! may depend on those.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_base::{FencePolicy, Ids, LanePolicy, Placement, PlacementSpec, Plan, Settings, SiteId};
use tidemark_plan::{Cluster, Copies, Effort, Goal, Nodes, Site, plan_with};

use crate::dice::Dice;
use crate::mix::Theme;

pub fn draw(dice: &mut Dice, theme: Theme, is_even: bool) -> Plan {
    let spec = draw_spec(dice, theme, is_even);
    let round_trips = draw_round_trips(dice, spec.sites.len());
    plan(dice, theme, spec, round_trips)
}

/// Fifty sites. One or two of the links between a writer and a holder are far longer than the rest.
pub fn draw_world(dice: &mut Dice) -> Plan {
    let spec = draw_spec_of(dice, 50, &[1, 1, 1, 3]);
    let (mut round_trips, placement) = (draw_round_trips(dice, spec.sites.len()), Placement::new(spec.clone()));
    for writer in [(); 2].map(|()| dice.below(spec.sites.len())) {
        let Some(&holder) = placement.audience(placement.site_at(writer)).first() else { continue };
        let (holder, round_trip) = (placement.index(holder), dice.millis(200..=300));
        (round_trips[writer][holder], round_trips[holder][writer]) = (round_trip, round_trip);
    }
    plan(dice, Theme::Lanes, spec, round_trips)
}

/// A plan that a cluster may have had before `last`. It has other copies, members and settings and another order, and may
/// lack a site, a group or a table.
pub fn draw_earlier(dice: &mut Dice, theme: Theme, last: &Plan, lacks_site: bool) -> Plan {
    let mut spec = PlacementSpec { number: 0, ..last.placement.spec().clone() };
    if lacks_site {
        spec.sites.remove(dice.below(spec.sites.len()));
    }
    if dice.chance(0.7) {
        dice.shuffle(&mut spec.sites);
    }
    let sites: Vec<_> = spec.sites.iter().map(|(name, _)| name.clone()).collect();
    let share = dice.pick(&[0.1, 0.3, 0.6]);
    for members in spec.groups.values_mut() {
        *members = sites.iter().filter(|&site| members.contains(site) != dice.chance(share / 2.0)).cloned().collect();
    }
    spec.groups.retain(|_, members| !members.is_empty());
    spec.standbys = draw_standbys(&mut dice.clone(), &spec);
    let (copies, report_copies) = (std::mem::take(&mut spec.copies), std::mem::take(&mut spec.report_copies));
    for table in spec.ids.tables.keys() {
        if dice.chance(0.1) {
            continue;
        }
        for (owner, holder) in
            sites.iter().chain(spec.groups.keys()).flat_map(|it| sites.iter().map(move |site| (it, site)))
        {
            let has =
                |copies: &Copies| copies.get(table).and_then(|it| it.get(owner)).is_some_and(|it| it.contains(holder));
            let as_it_was = [&copies, &report_copies].into_iter().position(has);
            let kind = if dice.chance(share) { dice.pick(&[None, None, Some(0), Some(0), Some(1)]) } else { as_it_was };
            let is_writer = holder == owner || spec.groups.get(owner).is_some_and(|group| group.contains(holder));
            if let Some(kind) = kind.filter(|_| !is_writer) {
                let copies = if kind == 0 { &mut spec.copies } else { &mut spec.report_copies };
                copies.entry(table.clone()).or_default().entry(owner.clone()).or_default().insert(holder.clone());
            }
        }
    }

    let ids: Vec<_> = sites.iter().filter_map(|name| last.placement.site_named(name)).collect();
    let round_trips = ids.iter().map(|&from| ids.iter().map(|&to| last.round_trip(from, to)).collect()).collect();
    plan(dice, theme, spec, round_trips)
}

/// A plan with the same copies as `last`, but with another order, other relays and other settings. So edges turn round.
pub fn draw_reordered(dice: &mut Dice, theme: Theme, last: &Plan) -> Plan {
    let mut spec = PlacementSpec { number: 0, ..last.placement.spec().clone() };
    dice.shuffle(&mut spec.sites);
    let ids: Vec<_> = spec.sites.iter().filter_map(|(name, _)| last.placement.site_named(name)).collect();
    let round_trips = ids.iter().map(|&from| ids.iter().map(|&to| last.round_trip(from, to)).collect()).collect();
    plan(dice, theme, spec, round_trips)
}

/// The plan with which the retirement of `site` from `first` ends.
pub fn draw_without(dice: &mut Dice, theme: Theme, first: &Plan, site: &str, heir: &str) -> Plan {
    let mut spec = first.placement.spec().inherited(site, heir).without(site);
    dice.shuffle(&mut spec.sites);
    let ids: Vec<_> = spec.sites.iter().filter_map(|(name, _)| first.placement.site_named(name)).collect();
    let round_trips = ids.iter().map(|&from| ids.iter().map(|&to| first.round_trip(from, to)).collect()).collect();
    let plan = plan(dice, theme, spec, round_trips);
    let placement = Placement::new(PlacementSpec { number: 1, ..plan.placement.spec().clone() });
    Plan { placement, settings: first.settings.clone(), ..plan }
}

fn plan(dice: &mut Dice, theme: Theme, spec: PlacementSpec, round_trips: Vec<Vec<Duration>>) -> Plan {
    let settings = Settings {
        leave_behind: dice.chance(0.85) || theme == Theme::Lanes,
        fences: dice.pick(&[FencePolicy::Adaptive, FencePolicy::Adaptive, FencePolicy::Adaptive, FencePolicy::Own]),
        lanes: dice.pick(&[LanePolicy::Auto, LanePolicy::On]),
        ..Settings::default()
    };
    if dice.chance(0.4) {
        return arbitrary_plan(dice, spec, round_trips, settings);
    }
    let PlacementSpec { sites, groups, copies, report_copies, ids, heirs, standbys, .. } = spec;
    let sites = sites.into_iter().map(|(name, nodes)| Site { name, nodes: Nodes::Count(nodes), load: 1.0 }).collect();
    let goal = dice.pick(&[Goal::Paper, Goal::ShortWaits]);
    let rest = Cluster { sites, round_trips, goal, settings, ..Cluster::default() };
    let file = Cluster { groups, copies, report_copies, ids, heirs, standbys, ..rest }.to_toml();
    plan_with(&Cluster::parse(&file).expect("the file is well formed"), Effort::Low).plan
}

/// More than any copy should trail by when all is well.
pub fn healthy_lag_max(plan: &Plan) -> Duration {
    let streams = plan.placement.sites().flat_map(|writer| plan.placement.sites().map(move |holder| (writer, holder)));
    let lag = |(writer, holder)| {
        let hops = plan.relays(writer, holder).len() + plan.placement.index(writer);
        plan.lag(writer) + travel_time(plan, writer, holder) + Duration::from_millis(100 + 30 * hops as u64)
    };
    streams.map(lag).max().unwrap_or_default()
}

fn travel_time(plan: &Plan, writer: SiteId, holder: SiteId) -> Duration {
    let route = [&[writer], plan.relays(writer, holder), &[holder]].concat();
    route.windows(2).map(|hop| plan.round_trip(hop[0], hop[1]) / 2).sum()
}

fn draw_spec(dice: &mut Dice, theme: Theme, is_even: bool) -> PlacementSpec {
    let count = match dice.below(100) {
        _ if matches!(theme, Theme::Restarts | Theme::Disks) => 2,
        _ if theme == Theme::Outages => dice.within(3..=5),
        _ if matches!(theme, Theme::HotRows | Theme::Lanes) => dice.within(2..=5),
        0..=79 => dice.within(2..=4),
        80..=96 => dice.within(5..=8),
        _ => dice.within(9..=20),
    };
    let sizes: &[u8] = match count {
        _ if is_even => &[2, 4, 4],
        _ if matches!(theme, Theme::Restarts | Theme::Disks) => &[3, 3, 5],
        _ if matches!(theme, Theme::Outages | Theme::HotRows | Theme::Lanes) => &[1, 1, 1, 3],
        9.. => &[1, 1, 1, 3],
        _ => dice.pick(&[&[1, 1, 3][..], &[3], &[1, 3, 3, 5]]),
    };
    draw_spec_of(dice, count as usize, sizes)
}

fn draw_spec_of(dice: &mut Dice, count: usize, sizes: &[u8]) -> PlacementSpec {
    let name = |number: usize| char::from(b'A' + (number % 26) as u8).to_string().repeat(1 + number / 26);
    let sites: Vec<String> = (0..count).map(name).collect();
    let mut groups = BTreeMap::new();
    for number in 0..dice.below(3) {
        let mut members = sites.clone();
        dice.shuffle(&mut members);
        members.truncate(dice.within(2..=4) as usize);
        groups.insert(format!("GROUP{number}"), BTreeSet::from_iter(members));
    }
    let mut spec = PlacementSpec { groups, ..PlacementSpec::default() };
    for table in ["berths", "slots"].into_iter().take(1 + dice.below(2)) {
        let density = (dice.pick(&[0.8, 1.5, 3.0]) / (count - 1) as f64).min(0.9);
        let report_share = dice.pick(&[0.0, 0.0, 0.3]);
        for owner in sites.iter().chain(spec.groups.keys()) {
            let is_writer = |site| site == owner || spec.groups.get(owner).is_some_and(|group| group.contains(site));
            for holder in sites.iter().filter(|&site| !is_writer(site)) {
                if dice.chance(density) {
                    let copies = if dice.chance(report_share) { &mut spec.report_copies } else { &mut spec.copies };
                    copies.entry(table.into()).or_default().entry(owner.clone()).or_default().insert(holder.clone());
                }
            }
        }
    }
    spec.sites = sites.into_iter().map(|site| (site, dice.pick(sizes))).collect();
    spec.ids = draw_ids(&mut dice.clone(), &spec);
    spec.standbys = draw_standbys(&mut dice.clone(), &spec);
    spec
}

/// One cluster in four has some. They come from a copy of the dice too.
fn draw_standbys(dice: &mut Dice, spec: &PlacementSpec) -> BTreeMap<String, String> {
    let share = dice.pick(&[0.0, 0.0, 0.0, 0.8]);
    let mut sites = Vec::from_iter(spec.sites.iter().map(|(name, _)| name.clone()));
    let mut standbys = BTreeMap::new();
    for site in sites.clone() {
        dice.shuffle(&mut sites);
        standbys
            .extend(sites.iter().find(|&it| *it != site).filter(|_| dice.chance(share)).map(|it| (site, it.clone())));
    }
    standbys
}

/// Ids with gaps, in no order, as after years of changes. Whatever takes one for a rank, or for a place among the names,
/// goes wrong. They come from a copy of the dice, so that they have no bearing on what else a seed draws.
fn draw_ids(dice: &mut Dice, spec: &PlacementSpec) -> Ids {
    let mut draw = |names: Vec<&String>, first: u16| {
        let mut ids = Vec::from_iter(first..first + 2 * names.len() as u16);
        dice.shuffle(&mut ids);
        names.into_iter().cloned().zip(ids).collect()
    };
    let tables: BTreeSet<_> = spec.copies.keys().chain(spec.report_copies.keys()).collect();
    Ids {
        owners: draw(spec.sites.iter().map(|(name, _)| name).chain(spec.groups.keys()).collect(), Ids::FIRST_OWNER),
        tables: draw(tables.into_iter().collect(), Ids::FIRST_TABLE),
    }
}

fn draw_round_trips(dice: &mut Dice, sites: usize) -> Vec<Vec<Duration>> {
    let longest = dice.pick(&[30, 80, 150]);
    let mut round_trips = vec![vec![Duration::ZERO; sites]; sites];
    for (from, to) in (0..sites).flat_map(|from| (0..from).map(move |to| (from, to))) {
        round_trips[from][to] = Duration::from_millis(dice.within(20..=longest));
        round_trips[to][from] = round_trips[from][to];
    }
    round_trips
}

/// Keeps the sites in the order in which they were drawn, and sends each writer's stream down a random tree.
fn arbitrary_plan(dice: &mut Dice, spec: PlacementSpec, round_trips: Vec<Vec<Duration>>, settings: Settings) -> Plan {
    let placement = Placement::new(spec);
    let mut relays = BTreeMap::new();
    let relayed_share = dice.pick(&[0.0, 0.5, 1.0]);
    for writer in placement.sites() {
        let mut routes: Vec<Vec<SiteId>> = Vec::new();
        for site in placement.sites().filter(|&site| site != writer) {
            let mut route = Vec::new();
            if !routes.is_empty() && dice.chance(relayed_share) {
                route = dice.pick(&routes);
                if placement.audience(writer).contains(&site) {
                    relays.insert((writer, site), route.clone());
                }
            }
            route.push(site);
            routes.push(route);
        }
    }
    let mut plan = Plan {
        placement,
        round_trips,
        relays,
        lags: Vec::new(),
        stops: Vec::new(),
        settings,
        addresses: BTreeMap::new(),
    };
    for site in plan.placement.sites() {
        let through = |writer| plan.lag(writer) + travel_time(&plan, writer, site);
        let lag = plan.placement.upstream(site).into_iter().map(through).max().unwrap_or_default();
        plan.lags.push(lag);
    }
    plan
}
