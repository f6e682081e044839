//! Two ports with two lanes that copy each other's rows, and the bookings that the scripts send them.

use crate::cluster::{LOW, Script, TOP, members, millis, plan, start_with};
use std::collections::BTreeMap;
use std::time::Duration;
use tidemark_base::{NodeId, Placement, PlacementSpec, Plan, Position, Settings, SiteId, TableId};
use tidemark_core::{Finished, Freshness, LaneStatus, Outcome};
use tidemark_simulator::{Mix, Observation, Op, Place, Simulation, Terms, Violation, counter_up_to, transcript_of};

pub const PORTS: [SiteId; 2] = [TOP, LOW];
/// The row that sells out, which starts with room for one, and a row that never does.
pub const SCARCE: u8 = 0;
pub const ROOMY: u8 = 1;

pub struct Sent {
    pub id: u64,
    pub site: SiteId,
    pub at: Duration,
}

/// The scripts choose the lanes, so the chooser never takes a second look.
pub fn mix() -> Mix {
    let mut mix = mix_with(Settings::default());
    mix.tuning.clocks.choice_interval = Duration::from_secs(3600);
    mix
}

pub fn mix_with(settings: Settings) -> Mix {
    let copies = |owner: &str, holders: &[&str]| (owner.into(), holders.iter().map(|it| it.to_string()).collect());
    let mutual = BTreeMap::from([copies("TOP", &["MIDDLE", "LOW"]), copies("LOW", &["TOP"])]);
    let spec = PlacementSpec {
        sites: ["TOP", "MIDDLE", "LOW"].map(|site| (site.into(), 3)).into(),
        copies: [("berths".into(), mutual.clone()), ("slots".into(), mutual)].into(),
        ..PlacementSpec::default()
    };
    Mix::quiet(Plan { placement: Placement::new(spec), settings, ..plan() })
}

pub fn start() -> Result<Simulation, Violation> {
    start_on(mix())
}

/// A cluster whose `slots` have moved to the late lane, if its settings allow one, and whose lead has settled.
pub fn start_on(mix: Mix) -> Result<Simulation, Violation> {
    let mut cluster = start_with(mix)?;
    stock(&mut cluster)?;
    choose(&mut cluster, true);
    for _ in 0..6 {
        for site in PORTS {
            cluster.submit(members(site)[0], booking(&cluster, site))?;
        }
        cluster.run_for(millis(1000))?;
    }
    Ok(cluster)
}

pub fn stock(cluster: &mut Simulation) -> Script {
    for site in PORTS {
        let (slots, berths) = (place(cluster, "slots", site), place(cluster, "berths", site));
        let rows = [SCARCE, ROOMY, 2].into_iter().flat_map(|key| [Op::put(slots, key), Op::put(berths, key)]);
        let room = [add(cluster, site, SCARCE, 1), add(cluster, site, ROOMY, 5)];
        let id = cluster.submit(members(site)[0], rows.chain(room).collect())?;
        finished(cluster, id)?;
    }
    cluster.run_for(millis(500))
}

pub fn choose(cluster: &mut Simulation, is_on: bool) {
    let late = [(table(cluster, "slots"), Some(counter_up_to(1))), (table(cluster, "notes"), None)];
    cluster.choose_lanes(TOP, late.into_iter().filter(|_| is_on).collect());
}

pub fn partner_of(site: SiteId) -> SiteId {
    if site == TOP { LOW } else { TOP }
}

pub fn place(cluster: &Simulation, table: &str, site: SiteId) -> Place {
    cluster.place(table, cluster.placement().site_name(site))
}

pub fn table(cluster: &Simulation, name: &str) -> TableId {
    let Place::Fixed(fragment) = place(cluster, name, TOP) else { unreachable!("it always exists") };
    fragment.table
}

pub fn add(cluster: &Simulation, site: SiteId, key: u8, amount: i8) -> Op {
    Op::Add { place: place(cluster, "slots", site), key, amount }
}

pub fn has_room(cluster: &Simulation, site: SiteId, key: u8) -> Op {
    Op::Summarize { place: place(cluster, "slots", site), key: Some(key), summary: counter_up_to(1) }
}

/// What the first step of a transaction, which must be a [`has_room`], found.
pub fn found_room(finished: &Finished) -> bool {
    let Observation::Summarized { rows, .. } = &transcript_of(finished)[0] else { panic!("it began otherwise") };
    rows[0].1[0] > tidemark_simulator::COUNTER_START
}

/// Asks whether the partner has room, reads its plan, and changes a row here without changing its summary.
pub fn booking(cluster: &Simulation, site: SiteId) -> Vec<Op> {
    let partner = partner_of(site);
    vec![
        has_room(cluster, partner, ROOMY),
        Op::Get(place(cluster, "berths", partner), ROOMY),
        add(cluster, site, ROOMY, 0),
    ]
}

/// Sends a hundred bookings a second to each port.
pub fn keep_booking(cluster: &mut Simulation, span: Duration) -> Result<Vec<Sent>, Violation> {
    let mut sent = Vec::new();
    for step in 0..span.as_millis() as usize / 10 {
        for site in PORTS {
            sent.push(Sent {
                id: cluster.submit(members(site)[step % 3], booking(cluster, site))?,
                site,
                at: cluster.now(),
            });
        }
        cluster.run_for(millis(10))?;
    }
    Ok(sent)
}

/// Sends a write to an early row, with any `more` steps, and runs until it has committed and its answer is waiting.
pub fn commit_unanswered(
    cluster: &mut Simulation,
    node: NodeId,
    more: Vec<Op>,
    terms: Terms,
) -> Result<u64, Violation> {
    let (site, ops) = (node.site, [vec![Op::put(place(cluster, "berths", node.site), 2)], more].concat());
    let before = lanes(cluster, site).early_commits;
    let id = cluster.submit_with(node, ops, terms)?;
    assert!(cluster.run_until(millis(2000), |cluster| lanes(cluster, site).early_commits > before)?);
    cluster.run_for(millis(15))?;
    assert_eq!(cluster.outcome(id), None, "it was answered before the present had reached it");
    Ok(id)
}

#[track_caller]
pub fn finished(cluster: &mut Simulation, id: u64) -> Result<Finished, Violation> {
    match cluster.await_outcome(id)? {
        Outcome::Finished(finished) => Ok(finished),
        other => panic!("T{id} ended at {:?} with {other:?}", cluster.ended_at(id)),
    }
}

pub fn took(cluster: &Simulation, id: u64, from: Duration) -> Duration {
    cluster.ended_at(id).expect("it has ended").saturating_sub(from)
}

pub fn lanes(cluster: &Simulation, site: SiteId) -> LaneStatus {
    cluster.leader(site).and_then(|leader| cluster.status(leader)).expect("the site has a leader").leading.lanes
}

/// The `seq` and position of each change that `site` shows.
pub fn feed(cluster: &mut Simulation, site: SiteId, place: Place) -> Vec<(u64, Position)> {
    let read =
        cluster.read(members(site)[0], vec![Op::Changes { place, after_seq: 0, limit: 1000 }], Freshness::default());
    let [Observation::Fed { changes, .. }] = &read.expect("reads go on").transcript[..] else { panic!("no feed") };
    changes.iter().map(|change| (change.seq, change.position)).collect()
}
