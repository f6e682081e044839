//! The record of a run: all that clients sent and got back, and the faults. The judge sees nothing else.
//!
//! Every row holds a list. A transaction appends its own id, at most once to a row, so a list names the
//! transactions that wrote it, in order. On disk a record is one line of JSON for each [`Event`].

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

use crate::counters::{CounterAttempt, CounterFeed, LaneSample};
use crate::tags::{TagAttempt, TagFeed};

/// Microseconds since the run began, on the one clock that all its clients share.
pub type Time = u64;
pub const MILLISECOND: Time = 1_000;
pub const SECOND: Time = 1_000_000;

/// Names a transaction. All attempts at one request share it.
pub type Id = u64;
/// Indexes into the lists of a [`Layout`].
pub type SiteIndex = usize;
pub type NodeIndex = usize;
pub type FragmentIndex = usize;

/// Keys come in generations of this many, so that lists stay short. The last two of each may be deleted.
pub const GENERATION_KEYS: i32 = 5;

pub fn is_deletable(key: i32) -> bool {
    key % GENERATION_KEYS >= GENERATION_KEYS - 2
}

#[derive(Clone, Default)]
pub struct Record {
    pub layout: Layout,
    pub attempts: Vec<Attempt>,
    pub feeds: Vec<FeedRead>,
    pub schema_changes: Vec<SchemaChange>,
    pub table_probes: Vec<TableProbe>,
    pub tag_attempts: Vec<TagAttempt>,
    pub tag_feeds: Vec<TagFeed>,
    pub counter_attempts: Vec<CounterAttempt>,
    pub counter_feeds: Vec<CounterFeed>,
    pub lane_samples: Vec<LaneSample>,
    pub suspensions: Vec<Suspension>,
    pub phases: Vec<Phase>,
    pub recoveries: Vec<Recovery>,
    /// When the recording process itself did not run, as when the whole machine is suspended.
    pub blackouts: Vec<Range<Time>>,
    /// When a sync of its own, on the nodes' disk, took this long.
    pub disk_stalls: Vec<Range<Time>>,
    /// In order of time. There are none unless the placement changes during the run.
    pub plans: Vec<Plan>,
    pub reshapings: Vec<Range<Time>>,
    /// Whether the run got as far as its final reads.
    pub complete: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Layout(Layout),
    Attempt(Attempt),
    Feed(FeedRead),
    SchemaChange(SchemaChange),
    TableProbe(TableProbe),
    TagAttempt(TagAttempt),
    TagFeed(TagFeed),
    CounterAttempt(CounterAttempt),
    CounterFeed(CounterFeed),
    LaneSample(LaneSample),
    Suspension(Suspension),
    Phase(Phase),
    Recovery(Recovery),
    Blackout(Range<Time>),
    DiskStall(Range<Time>),
    Plan(Plan),
    /// A change of placement that `apply` has seen to its end.
    Reshaped(Range<Time>),
    Complete,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Layout {
    pub seed: u64,
    /// The Unix time, in seconds, from which the record counts.
    #[serde(default)]
    pub began: f64,
    pub sites: Vec<String>,
    pub nodes: Vec<Node>,
    pub fragments: Vec<Fragment>,
    /// The fragments of the table of tags.
    #[serde(default)]
    pub tags: Vec<Fragment>,
    /// Those of the two tables of counters, if the run has them.
    #[serde(default)]
    pub counters: Vec<Fragment>,
    /// Whether the placement changes during the run. The eager peers are then in each [`Plan`], and not in the fragments.
    #[serde(default)]
    pub is_reshaped: bool,
    /// Whether somebody else makes the faults, so that a site may be away for long enough to be reseeded.
    #[serde(default)]
    pub may_reseed: bool,
    /// Whether the cluster has `leave_behind = false`, so that a lost site may hold back any other's clock.
    #[serde(default)]
    pub stays_with_stalled: bool,
    /// Whether it has `outages = "carry"`.
    #[serde(default)]
    pub carries: bool,
    /// Of each site that has one.
    #[serde(default)]
    pub standbys: BTreeMap<SiteIndex, SiteIndex>,
}

/// At some moment of `seen`, a node of `site` showed `peer` as suspended.
#[derive(Clone, Serialize, Deserialize)]
pub struct Suspension {
    pub site: SiteIndex,
    pub peer: SiteIndex,
    pub seen: Range<Time>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub site: SiteIndex,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Fragment {
    pub table: String,
    pub owner: String,
    pub writers: Vec<SiteIndex>,
    /// The sites with a copy that any transaction may read, beside the writers.
    pub copies: Vec<SiteIndex>,
    pub report_copies: Vec<SiteIndex>,
    /// Those of the `copies` that are dropped and filled again during the run.
    #[serde(default)]
    pub passing_copies: Vec<SiteIndex>,
    /// For each writer, the other sites that its writes need, as `tidemark plan` tells.
    pub eager_peers: BTreeMap<SiteIndex, Vec<SiteIndex>>,
}

/// The first placement of a run, or one that `apply` was asked for. [`Event::Reshaped`] follows if it was seen to its end.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Plan {
    pub tried_at: Time,
    pub lacks_passing_copies: bool,
    /// By table, owner and writer, as in [`Fragment`].
    pub eager_peers: Vec<(String, String, BTreeMap<SiteIndex, Vec<SiteIndex>>)>,
}

/// What a client asks for.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Request {
    pub id: Id,
    pub style: Style,
    pub steps: Vec<Step>,
    pub has_request_id: bool,
    pub max_lag_ms: Option<u64>,
    pub after: Option<String>,
    pub purpose: Purpose,
    /// The client sends cancel requests from this long after the start, until it has its answer.
    #[serde(default)]
    pub cancel_after_ms: Option<u64>,
    #[serde(default)]
    pub awaits_standby: bool,
    /// The other site whose rows it writes, and where it is to run.
    #[serde(default)]
    pub forwarded_to: Option<SiteIndex>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Style {
    #[default]
    QueryString,
    Pipeline,
    /// BEGIN, each statement on its own, COMMIT.
    Interactive,
    /// The same, ending in ROLLBACK.
    RolledBack,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    #[default]
    Load,
    /// Uses rows that its site may not.
    Trespass,
    /// Reads a whole fragment after all else has ended.
    Final,
    /// After its steps it computes for ever, so that only a cancel request ends it in time.
    Endless,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Step {
    pub fragment: FragmentIndex,
    pub action: Action,
}

/// Each returns the rows that it read, wrote or deleted.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Action {
    /// Both ends are included.
    Read { from: i32, to: i32, for_update: bool },
    /// Makes the row if there is none.
    Append { key: i32 },
    /// Appends only if the row has this `_version`. It is its transaction's only write.
    CompareAndSet { key: i32, version: i64 },
    /// Always comes with an append, by which its transaction can be traced.
    Delete { key: i32 },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Attempt {
    pub request: Request,
    /// Whether an earlier attempt at this request may have committed.
    pub repeat: bool,
    pub node: NodeIndex,
    pub connection: u64,
    pub start: Time,
    pub end: Time,
    pub outcome: Outcome,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Outcome {
    Committed(Commit),
    /// Promised to have had no effect. Beside SQLSTATEs, the code may be `rollback`, or `lost` or `silent` before COMMIT.
    Refused {
        code: String,
        message: String,
    },
    /// The code is `40003`, `lost` or `silent`.
    Unknown {
        code: String,
    },
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Commit {
    /// For each step.
    pub results: Vec<Vec<Row>>,
    pub warned: bool,
    /// Absent if the connection was lost before it could be asked for.
    pub view: Option<View>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct View {
    pub position: String,
    pub lag_ms: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub key: i32,
    pub items: Vec<Id>,
    /// Only reads ask for it.
    pub version: Option<i64>,
}

/// One answer from `tidemark.changes`.
#[derive(Clone, Serialize, Deserialize)]
pub struct FeedRead {
    pub node: NodeIndex,
    pub fragment: FragmentIndex,
    pub end: Time,
    pub after_seq: u64,
    pub changes: Vec<Change>,
    /// Whether it is all that the node keeps of the feed, read after all else has ended.
    pub is_final: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub seq: u64,
    pub position: String,
    pub op: String,
    pub key: i32,
    /// Empty for a delete.
    pub items: Vec<Id>,
}

/// A CREATE TABLE, or the DROP TABLE of one whose creation was acknowledged.
#[derive(Clone, Serialize, Deserialize)]
pub struct SchemaChange {
    pub table: String,
    pub create: bool,
    pub node: NodeIndex,
    pub start: Time,
    pub end: Time,
    pub outcome: Outcome,
}

/// Whether a node knew a table after all else had ended.
#[derive(Clone, Serialize, Deserialize)]
pub struct TableProbe {
    pub table: String,
    pub node: NodeIndex,
    pub exists: bool,
}

/// A time throughout which the same faults were in force, perhaps none.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Phase {
    pub start: Time,
    pub end: Time,
    /// Empty when all is well.
    pub name: String,
    pub faults: Faults,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Faults {
    /// Killed or paused.
    pub down: BTreeSet<NodeIndex>,
    /// Running again, but not yet seen to serve. They may count for nothing.
    pub returning: BTreeSet<NodeIndex>,
    /// Cut off from all other nodes, in at least one direction.
    pub cut_off: BTreeSet<NodeIndex>,
    pub slow: Option<SiteIndex>,
}

/// The wait, after all faults were undone, until every node wrote and read fresh data.
#[derive(Clone, Serialize, Deserialize)]
pub struct Recovery {
    pub start: Time,
    pub end: Time,
    /// What each node that did not recover last said.
    pub failures: Vec<(NodeIndex, String)>,
}

impl Record {
    pub fn read(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut record = Self::default();
        for (index, line) in BufReader::new(file).lines().enumerate() {
            match serde_json::from_str(&line?).with_context(|| format!("{}, line {}", path.display(), index + 1))? {
                Event::Layout(layout) => record.layout = layout,
                Event::Attempt(attempt) => record.attempts.push(attempt),
                Event::Feed(feed) => record.feeds.push(feed),
                Event::SchemaChange(change) => record.schema_changes.push(change),
                Event::TableProbe(probe) => record.table_probes.push(probe),
                Event::TagAttempt(attempt) => record.tag_attempts.push(attempt),
                Event::TagFeed(feed) => record.tag_feeds.push(feed),
                Event::CounterAttempt(attempt) => record.counter_attempts.push(attempt),
                Event::CounterFeed(feed) => record.counter_feeds.push(feed),
                Event::LaneSample(sample) => record.lane_samples.push(sample),
                Event::Suspension(suspension) => record.suspensions.push(suspension),
                Event::Phase(phase) => record.phases.push(phase),
                Event::Recovery(recovery) => record.recoveries.push(recovery),
                Event::Blackout(blackout) => record.blackouts.push(blackout),
                Event::DiskStall(stall) => record.disk_stalls.push(stall),
                Event::Plan(plan) => record.plans.push(plan),
                Event::Reshaped(time) => record.reshapings.push(time),
                Event::Complete => record.complete = true,
            }
        }
        if record.layout.nodes.is_empty() {
            bail!("{} is not a record made by `tidemark verify`", path.display());
        }
        Ok(record)
    }
}

impl Layout {
    /// Whether a reseed may have left `node` without the start of this feed. A site is never sent its own changes.
    pub fn may_lose_feed(&self, fragment: &Fragment, node: NodeIndex) -> bool {
        self.may_reseed && fragment.writers != [self.nodes[node].site]
    }

    /// Whether each of `fragments` is among `read`, or no reseed can be to blame. A group's may be whole at none of its members.
    pub fn has_whole_feeds(&self, fragments: &[Fragment], read: impl Iterator<Item = FragmentIndex>) -> bool {
        !self.may_reseed || read.collect::<BTreeSet<_>>().len() == fragments.len()
    }

    pub fn nodes_of(&self, site: SiteIndex) -> Vec<NodeIndex> {
        (0..self.nodes.len()).filter(|node| self.nodes[*node].site == site).collect()
    }

    pub fn fragments_where(&self, wanted: impl Fn(&Fragment) -> bool) -> Vec<FragmentIndex> {
        (0..self.fragments.len()).filter(|index| wanted(&self.fragments[*index])).collect()
    }
}

impl Fragment {
    /// Whether this site may lack it at times, and the older part of its feed for good.
    pub fn is_passing_at(&self, site: SiteIndex) -> bool {
        self.passing_copies.contains(&site)
    }

    /// Whether a transaction at this site may read it.
    pub fn readable_at(&self, site: SiteIndex, read_only: bool) -> bool {
        self.writers.contains(&site) || self.copies.contains(&site) || (read_only && self.report_copies.contains(&site))
    }
}

impl Request {
    pub fn can_write(&self) -> bool {
        self.steps.iter().any(|step| !step.action.only_reads())
    }

    pub fn in_one_piece(&self) -> bool {
        matches!(self.style, Style::QueryString | Style::Pipeline)
    }

    /// A read that asks for no freshness, and so must always be answered.
    pub fn is_plain_read(&self) -> bool {
        !self.can_write() && self.max_lag_ms.is_none() && self.after.is_none()
    }
}

impl Action {
    pub fn only_reads(self) -> bool {
        matches!(self, Self::Read { for_update: false, .. })
    }

    pub fn written_key(self) -> Option<i32> {
        match self {
            Self::Read { .. } => None,
            Self::Append { key } | Self::CompareAndSet { key, .. } | Self::Delete { key } => Some(key),
        }
    }
}

impl Attempt {
    pub fn commit(&self) -> Option<&Commit> {
        match &self.outcome {
            Outcome::Committed(commit) => Some(commit),
            Outcome::Refused { .. } | Outcome::Unknown { .. } => None,
        }
    }

    pub fn view(&self) -> Option<&View> {
        self.commit()?.view.as_ref()
    }

    /// Each step with the rows that it returned. Nothing unless it committed.
    pub fn answers(&self) -> impl Iterator<Item = (&Step, &Vec<Row>)> {
        self.request.steps.iter().zip(self.commit().into_iter().flat_map(|commit| &commit.results))
    }

    /// The fragments that it was told it had changed.
    pub fn changed(&self) -> impl Iterator<Item = FragmentIndex> {
        let wrote = self.answers().filter(|(step, rows)| step.action.written_key().is_some() && !rows.is_empty());
        wrote.map(|(step, _)| step.fragment)
    }

    pub fn wrote(&self) -> bool {
        self.changed().next().is_some()
    }
}

impl Outcome {
    pub fn code(&self) -> Option<&str> {
        match self {
            Self::Committed(_) => None,
            Self::Refused { code, .. } | Self::Unknown { code } => Some(code),
        }
    }
}

impl Phase {
    /// Whether something began at least `grace` into the phase, and ended within it.
    pub fn covers(&self, start: Time, end: Time, grace: Time) -> bool {
        self.start + grace <= start && end <= self.end
    }
}
