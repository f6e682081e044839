//! What a node tells its operator. Everything is by name, so it can be shown as it is.

use std::collections::{BTreeMap, BTreeSet};

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{
    Access, Fragment, Holding, LayoutId, Mode, Moment, Position, SiteId, Span, Stage, StreamEnd, TableId, Workload,
};
use tidemark_wire::promises::FenceKind;

use crate::{Attempt, Budget, ComparisonStatus, ReadRequest, Role, View};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub node: String,
    pub role: Role,
    /// Whether it counts toward its site's majority yet.
    pub voter: bool,
    /// Whether it has caught up since it started, and so answers clients.
    pub serving: bool,
    /// What the site is waiting for, and what an operator can do, if it will not get well by itself.
    pub advice: Option<String>,
    /// Whether a graceful stop has done all that it can, so that the process may end.
    pub has_stopped: bool,
    pub leader: Option<String>,
    pub term: u64,
    pub log_first: u64,
    pub log_last: u64,
    pub applied: u64,
    pub position: String,
    pub clock_lag_ms: u64,
    /// How far this machine's wall clock is behind the time that the cluster keeps, which follows the fastest clock.
    pub wall_clock_behind_ms: f64,
    pub copies: Vec<CopyStatus>,
    /// The fences that this site has granted and that are not lifted.
    pub fences: Vec<FenceStatus>,
    /// Snapshots kept for stalled copies, and for those that differ from their owner's.
    pub pins: usize,
    /// Requests from this node's clients that have no outcome yet.
    pub requests_open: usize,
    /// The size of the stream that is kept for holders.
    pub stream_bytes: u64,
    /// Large updates whose pieces are coming, and which have not committed yet.
    pub updates_staged: usize,
    /// How much of the committed large updates is still read from memory, because the store does not have it yet.
    pub uninstalled_bytes: usize,
    pub storage: StorageStatus,
    pub comparison: ComparisonStatus,
    #[serde(default)]
    pub placement: PlacementStatus,
    /// From here on, known only to the leader.
    pub streams: Vec<StreamStatus>,
    pub clock_offsets: Vec<ClockOffset>,
    pub left_behind: Vec<String>,
    pub transactions_waiting: usize,
    pub fences_asked: usize,
    /// Refused since it began to lead, because it could not have run them in time.
    pub transactions_shed: u64,
    pub tides: TideStatus,
    pub lanes: LaneStatus,
}

/// The little of a node's state that explains a stall. Unlike a [`Status`], it is cheap enough to take many times a second.
#[derive(Clone, Debug, Default)]
pub struct Pulse {
    /// At the leader: how long its oldest entry has waited for a majority.
    pub commit_wait: Duration,
    /// The member, or at the leader also the site, whose answer is the most overdue, and by how much. One that has been silent
    /// for some seconds no longer counts.
    pub overdue_peer: Option<(String, Duration)>,
    /// How far the site's present is behind the time.
    pub clock_lag: Duration,
    /// Those that are open at the leader, or else at this node.
    pub transactions: usize,
}

/// Which placement the site goes by, and how far a change of it has got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PlacementStatus {
    /// Of the placement that its transactions go by.
    pub number: u32,
    /// The last change that it has learned of. Its stage is `settled` once it is over here.
    pub change: Option<ChangeStatus>,
    /// Known only to the leader: the number of the last change that it was asked to begin and could not, and why.
    pub refused: Option<(u32, String)>,
    /// By site: how far its stream has got here. For a site that has been removed, that is final.
    #[serde(default)]
    pub stream_ends: BTreeMap<String, StreamEnd>,
    /// Known only to the leader: the sites that it has just had a ping from.
    #[serde(default)]
    pub sites_heard: Vec<String>,
    /// The number of the last change of the schema that it has adopted, and the sites that this names to decide the next.
    #[serde(default)]
    pub schema_change: u64,
    #[serde(default)]
    pub voters: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeStatus {
    pub number: u32,
    pub coordinator: String,
    pub stage: Stage,
    /// How many rows the site has been sent for its new copies.
    pub rows_filled: u64,
    /// Known only to the leader: what the site is waiting for before it is ready for the next stage.
    pub waiting_for: Vec<String>,
    /// Known only to the coordinator's leader: the sites that are not ready.
    pub sites_awaited: Vec<String>,
    /// From the stage `fence` on: the layout and owner id of each copy that the site will drop when the change settles.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dropping: Vec<(u16, u16)>,
}

/// How the site uses its lanes. The counts are of commits since the leader began to lead.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LaneStatus {
    pub has_late_lane: bool,
    /// How far ahead of the time the early clocks at the top of the order run.
    pub lead_ms: u64,
    /// The tables that it writes in its late lane. Their indexes go with them, and all other tables are early.
    pub late_tables: Vec<LateTable>,
    /// The commits of the last ten seconds, and the share of them that was local, if there were any.
    pub recent_commits: u64,
    pub recent_local_share: Option<f64>,
    /// Commits that waited for no other site, and whose answers did not wait for the present.
    pub local_commits: u64,
    /// Commits in the early lane, while there was a late one.
    pub early_commits: u64,
    /// Commits in the late lane that waited for a fence of their own to start.
    pub fenced_commits: u64,
    /// All other commits: they waited for another site.
    pub waiting_commits: u64,
    /// Commits, among those that waited, for which the late clock stood still.
    pub turns_taken: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LateTable {
    pub name: String,
    /// Whether the site promises a summary of its rows, which other sites' writers can then read without waiting.
    pub has_summary: bool,
}

/// How a node's own disk is doing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StorageStatus {
    /// Whether its log or its store has stopped taking writes, while those of other members go on.
    pub hung: bool,
    /// Whether its store was damaged or has fallen behind its log, and has yet to be made whole.
    pub rebuilding: bool,
    /// The member from which it is fetching a snapshot.
    pub snapshot_from: Option<String>,
    /// Whether it keeps damaged data that its site is not yet known to have.
    pub set_aside: bool,
    /// How often it has found damage since it started.
    pub damage_found: u64,
}

/// How far this leader's wall clock is ahead of another site's leader's. It is negative if it is behind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClockOffset {
    pub site: String,
    pub ahead_ms: f64,
}

/// How hot rows are taking turns. The counts are since the leader began to lead.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TideStatus {
    pub period_ms: u64,
    /// Tides at which it held its clock for its own transactions, and those at which it then gave up.
    pub holds: u64,
    pub holds_expired: u64,
    pub postponements: u64,
    /// Its standing fences that are open now, and how often one has had to close.
    pub fences_open: usize,
    pub fences_closed: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyStatus {
    /// `None` for the tables that the cluster file does not name.
    pub table: Option<String>,
    pub owner: String,
    pub mode: Mode,
    pub lag_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FenceStatus {
    pub writer: String,
    pub spans: usize,
    pub age_ms: u64,
    /// Whether it covers a crowded fragment for all its writers, and is postponed instead of lifted.
    pub standing: bool,
}

/// This site's stream to one holder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamStatus {
    pub holder: String,
    /// The relays in use; none if it goes direct.
    pub relays: Vec<String>,
    /// Whether it is going around relays that the plan gives it.
    pub bypassing: bool,
    pub reachable: bool,
    pub round_trip_ms: Option<f64>,
    /// How many numbers of the stream the holder has yet to confirm.
    pub unconfirmed: u64,
    pub reseeding: bool,
}

impl LaneStatus {
    /// The share of local commits among the recent commits of several sites, if there were any.
    pub fn recent_local_share_of<'a>(sites: impl Iterator<Item = &'a Self>) -> Option<f64> {
        let (mut commits, mut local) = (0.0, 0.0);
        for site in sites {
            commits += site.recent_commits as f64;
            local += site.recent_commits as f64 * site.recent_local_share.unwrap_or(0.0);
        }
        (commits > 0.0).then(|| local / commits)
    }
}

impl View {
    pub(crate) fn placement_status(&self) -> PlacementStatus {
        let change = self.context.step().map(|step| ChangeStatus {
            number: step.change.number,
            coordinator: self.context.name(step.change.coordinator).to_owned(),
            stage: step.stage,
            rows_filled: self.frontier.new_copies.rows_filled(),
            waiting_for: Vec::new(),
            sites_awaited: Vec::new(),
            dropping: (self.context.placement().dropped_copies(self.context.site))
                .filter(|_| step.stage >= Stage::Fence)
                .map(|(layout, owner)| (layout.0, owner.0))
                .collect(),
        });
        let inboxes = self.frontier.inboxes.by_writer();
        let stream_ends =
            inboxes.map(|(site, _)| (self.context.name(site).to_owned(), self.frontier.stream_end(site))).collect();
        let (placement, changes) = (self.context.placement(), &self.frontier.changes);
        let voters =
            changes.named_voters(placement).into_iter().map(|site| self.context.name(site).to_owned()).collect();
        let (number, schema_change) = (placement.spec().number, changes.adopted.0);
        PlacementStatus { number, change, stream_ends, schema_change, voters, ..Default::default() }
    }

    pub(crate) fn copies(&self, now: Moment) -> Vec<CopyStatus> {
        let placement = self.context.placement();
        let describe = |(layout, owner, holding): (_, _, &Holding)| {
            // One layout's tables differ only in their fences, so the oldest of its writers' stands for all.
            let is_here = |span: &Span| span.fragment().table.layout == layout && span.fragment().owner == owner;
            let fences =
                placement.writers(owner).iter().flat_map(|&writer| self.frontier.inbox(writer).promises.fences.iter());
            let fenced = fences.flat_map(|fence| fence.spans.iter().filter(|span| is_here(span)).map(Span::fragment));
            let fragments =
                fenced.chain([Fragment { table: TableId { layout, serial: 0 }, owner }]).collect::<BTreeSet<_>>();
            let lags = fragments.into_iter().filter_map(|fragment| Some(self.copy_state(now, fragment)?.lag_ms));
            CopyStatus {
                table: placement.layout_name(layout).map(str::to_owned),
                owner: placement.owner_name(owner).to_owned(),
                mode: placement.shown_mode(owner, holding),
                lag_ms: lags.max().unwrap_or_default(),
            }
        };
        let homes =
            placement.owners().filter(|it| self.frontier.schema.contains_key(&Fragment::home_marker(SiteId(it.0))));
        let of_homes = homes.filter_map(|owner| {
            let table = TableId { layout: LayoutId::HOME, serial: 0 };
            let holding = self.context.holding(Fragment { table, owner }).filter(|it| !it.is_writable())?;
            Some((LayoutId::HOME, owner, holding))
        });
        placement.holdings(self.site()).chain(of_homes).map(describe).collect()
    }

    /// Runs `look`, which may read only the schema, to find names for an operator. The schema is in memory, so this reads
    /// no disk. `None` if the site cannot answer reads just now.
    pub(crate) fn look_at_schema<T>(&self, now: Moment, look: impl Fn(&mut dyn Access) -> T) -> Option<T> {
        let request = ReadRequest {
            began: now,
            freshness: Default::default(),
            previous: Position::MIN,
            workload: Workload::Read,
        };
        let budget = Budget { units: u64::MAX, interrupted: &|| false, sender: None };
        match self.read(now, request, budget, &mut |access| Ok(look(access))) {
            Attempt::Answered(answer) => Some(answer.value),
            Attempt::Wait(_) | Attempt::Refused(_) => None,
        }
    }

    /// `late` says for each late table whether it has a summary.
    pub(crate) fn late_tables(&self, now: Moment, late: &BTreeMap<TableId, bool>) -> Vec<LateTable> {
        if late.is_empty() {
            return Vec::new();
        }
        let ids = Vec::from_iter(late.keys().copied());
        let names = self.look_at_schema(now, |access| self.context.executor.table_names(&ids, access));
        let names = names.unwrap_or_else(|| ids.iter().map(|&id| (id, format!("#{}", id.serial))).collect());
        let mut tables = Vec::from_iter(names.into_iter().map(|(id, name)| LateTable { name, has_summary: late[&id] }));
        tables.sort();
        tables
    }

    pub(crate) fn fences(&self, now: Moment) -> Vec<FenceStatus> {
        let of_writer = |writer| {
            self.frontier.inbox(writer).promises.fences.iter().map(move |fence| FenceStatus {
                writer: self.context.name(writer).to_owned(),
                spans: fence.spans.len(),
                age_ms: self.time.at(now).since(fence.start.tick).as_millis() as u64,
                standing: fence.kind == FenceKind::Standing,
            })
        };
        self.frontier.inboxes.fencing().flat_map(of_writer).collect()
    }
}
