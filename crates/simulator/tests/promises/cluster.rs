//! The cluster that the scripts run on, and words to write them in.
//!
//! ```text
//! TOP ──▶ MIDDLE ──▶ LOW      `berths`: TOP's are copied at both others, relayed by MIDDLE; MIDDLE's at LOW.
//!  ▲──────────────────┘       `slots`: LOW's are copied at TOP, on a backedge. `notes` are copied nowhere.
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{NodeId, Placement, PlacementSpec, Plan, Position, Settings, SiteId};
use tidemark_core::{Freshness, Outcome};
use tidemark_simulator::{Fault, Mix, Observation, Op, Place, Read, Simulation, Violation};

pub type Script = Result<(), Violation>;

pub const TOP: SiteId = SiteId(0);
pub const MIDDLE: SiteId = SiteId(1);
pub const LOW: SiteId = SiteId(2);

pub fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn mix() -> Mix {
    Mix::quiet(plan())
}

pub fn plan() -> Plan {
    let copies = |owner: &str, holders: &[&str]| {
        (owner.to_string(), holders.iter().map(|holder| holder.to_string()).collect::<BTreeSet<_>>())
    };
    let berths = BTreeMap::from([copies("TOP", &["MIDDLE", "LOW"]), copies("MIDDLE", &["LOW"])]);
    let spec = PlacementSpec {
        sites: ["TOP", "MIDDLE", "LOW"].map(|site| (site.into(), 3)).into(),
        copies: [("berths".into(), berths), ("slots".into(), [copies("LOW", &["TOP"])].into())].into(),
        ..PlacementSpec::default()
    };
    Plan {
        addresses: Default::default(),
        placement: Placement::new(spec),
        round_trips: [[0, 80, 150], [80, 0, 80], [150, 80, 0]].map(|row| row.map(millis).into()).into(),
        relays: [((TOP, LOW), vec![MIDDLE])].into(),
        lags: [0, 45, 90].map(millis).into(),
        stops: Vec::new(),
        settings: Settings::default(),
    }
}

/// Lists `tables` under `late_tables` and `allow_stale`, for a script that times other waits than the one for holders.
pub fn with_late_tables(mut mix: Mix, tables: &[&str]) -> Mix {
    let settings = &mut Arc::make_mut(&mut mix.plan).settings;
    settings.late_tables.extend(tables.iter().map(|&table| table.into()));
    settings.allow_stale = Some(settings.late_tables.clone());
    mix
}

/// A cluster that is up and at rest.
pub fn start() -> Result<Simulation, Violation> {
    start_with(mix())
}

pub fn start_with(mix: Mix) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(mix, 0)?;
    simulation.settle()?;
    simulation.run_for(millis(2000))?;
    simulation.settle()?;
    Ok(simulation)
}

/// For a script whose staging is a race, which any change of timing may decide otherwise. It begins after each of some delays, until it says that
/// it was staged.
pub fn until_staged(script: impl Fn(Duration) -> Result<bool, Violation>) -> Script {
    for attempt in 0..24 {
        if script(Duration::from_micros(7_300 * attempt))? {
            return Ok(());
        }
    }
    panic!("it could not be staged")
}

pub fn members(site: SiteId) -> Vec<NodeId> {
    (0..3).map(|member| NodeId { site, member }).collect()
}

pub fn everyone_but(site: SiteId) -> Vec<NodeId> {
    [TOP, MIDDLE, LOW].into_iter().filter(|&other| other != site).flat_map(members).collect()
}

pub trait Words {
    /// The leader, then the followers.
    fn roles(&self, site: SiteId) -> [NodeId; 3];
    /// Cuts both ways.
    fn separate(&mut self, some: Vec<NodeId>, others: Vec<NodeId>) -> Script;
    /// Writes one row, which must commit.
    fn commit(&mut self, node: NodeId, place: Place, key: u8) -> Result<Position, Violation>;
    /// Reads all of a place, which must answer.
    fn scan(&mut self, node: NodeId, place: Place) -> Read;
    /// Whether a node refuses to answer anything.
    fn is_silent(&mut self, node: NodeId, place: Place) -> bool;
    /// Until the next tap, no log entry after this one gets to `node`. All other messages do.
    fn withhold_entries_after(&mut self, node: NodeId, index: u64);
}

impl Words for Simulation {
    fn roles(&self, site: SiteId) -> [NodeId; 3] {
        let leader = self.leader(site).expect("the site has a leader").member;
        [0, 1, 2].map(|step| NodeId { site, member: (leader + step) % 3 })
    }

    fn separate(&mut self, some: Vec<NodeId>, others: Vec<NodeId>) -> Script {
        self.inject(Fault::Cut(some.clone(), others.clone()))?;
        self.inject(Fault::Cut(others, some))
    }

    #[track_caller]
    fn commit(&mut self, node: NodeId, place: Place, key: u8) -> Result<Position, Violation> {
        match self.write(node, vec![Op::put(place, key)])? {
            Outcome::Finished(finished) => Ok(finished.position),
            other => panic!("at {:?}, a write to {node:?} ended with {other:?}", self.now()),
        }
    }

    #[track_caller]
    fn scan(&mut self, node: NodeId, place: Place) -> Read {
        self.read(node, vec![Op::scan_all(place)], Freshness::default()).expect("reads go on")
    }

    fn is_silent(&mut self, node: NodeId, place: Place) -> bool {
        self.read(node, vec![Op::scan_all(place)], Freshness::default()).is_err()
    }

    fn withhold_entries_after(&mut self, node: NodeId, index: u64) {
        // A tap cannot drop a message, so it swaps it for a repeat of the last one that was let through.
        let mut harmless = None;
        self.tap(move |from, to, message| {
            if (from.site, to) != (node.site, node) {
                return;
            }
            let shown = format!("{message:?}");
            let last =
                shown.rsplit_once("LogEntry").and_then(|(_, entry)| entry.split_once("LogIndex(")?.1.split_once(')'));
            match last.is_some_and(|(last, _)| last.parse::<u64>().unwrap() > index) {
                true => *message = harmless.clone().unwrap_or(message.clone()),
                false => harmless = Some(message.clone()),
            }
        });
    }
}

/// The keys that a [`Words::scan`] found.
pub fn keys(read: &Read) -> Vec<u8> {
    let [Observation::Scanned { rows, .. }] = &read.transcript[..] else { panic!("not a scan: {read:?}") };
    rows.iter().map(|(key, _)| key[key.len() - 1]).collect()
}
