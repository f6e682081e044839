//! Asks every node, and sums up the answers for the page.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::Serialize;
use tidemark_core::{LaneStatus, Role, Status};
use tidemark_front::Traffic;
use tidemark_plan::Planned;
use tidemark_server::{Activity, Faults, HotRow};

use super::rates::{Figures, Rates};
use super::troubles::{Trouble, troubles};
use crate::local::{Condition, Folder, Processes};
use crate::survey::{Member, Roster, ask_each, leader};

/// A little under the page's own interval, so that one browser never gets the same answer twice.
const OVERVIEW_AGE_MAX: Duration = Duration::from_millis(900);
const RATE_WINDOW: Duration = Duration::from_millis(5500);
const HOT_ROWS_SHOWN: usize = 8;

#[derive(Serialize)]
pub struct Overview {
    figures: Figures,
    /// In the plan's order.
    sites: Vec<Site>,
    /// Of all sites' writes in the last ten seconds.
    local_write_share: Option<f64>,
    troubles: Vec<Trouble>,
    hot_rows: Vec<HotRow>,
    faults: Faults,
}

#[derive(Serialize)]
pub struct Site {
    pub name: String,
    pub nodes: Vec<Node>,
    /// From its leader, or else from the node that is furthest on.
    pub status: Option<Status>,
    /// What comparing copies has found, in words, at any of its nodes.
    mismatches: BTreeSet<String>,
    figures: Figures,
}

#[derive(Serialize)]
pub struct Node {
    pub name: String,
    pub state: NodeState,
    pub is_disk_full: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Leader,
    Follower,
    Recovering,
    Paused,
    Stopped,
    Silent,
}

pub struct Watch {
    roster: Arc<Roster>,
    planned: Planned,
    folder: Option<Folder>,
    /// By node: its readings within the window, oldest first.
    readings: BTreeMap<String, VecDeque<Reading>>,
    latest: Option<(Instant, Arc<Overview>)>,
}

struct Reading {
    at: Instant,
    pid: u32,
    traffic: Traffic,
}

/// What a node said and when, or why it said nothing.
type Answer = Result<(Instant, Activity), NodeState>;

impl Watch {
    pub fn new(roster: Arc<Roster>, planned: Planned, folder: Option<Folder>) -> Self {
        Self { roster, planned, folder, readings: BTreeMap::new(), latest: None }
    }

    pub async fn overview(&mut self) -> Arc<Overview> {
        if let Some((_, overview)) = self.latest.as_ref().filter(|(at, _)| at.elapsed() < OVERVIEW_AGE_MAX) {
            return overview.clone();
        }
        let (began, answers) = (Instant::now(), self.ask().await);
        self.remember(&answers);
        let placement = &self.planned.plan.placement;
        let sites: Vec<_> = placement.sites().map(|site| self.site(placement.site_name(site), &answers)).collect();
        let faults = self.folder.as_ref().and_then(|folder| Faults::load(&folder.faults_file()).ok());
        let overview = Overview {
            figures: self.figures(self.roster.members.iter()),
            troubles: troubles(&self.planned, &sites),
            local_write_share: LaneStatus::recent_local_share_of(
                sites.iter().filter_map(|site| Some(&site.status.as_ref()?.leading.lanes)),
            ),
            sites,
            hot_rows: hottest(answers.into_values().flatten().flat_map(|(_, activity)| activity.hot_rows)),
            faults: faults.unwrap_or_default(),
        };
        self.latest.insert((began, Arc::new(overview))).1.clone()
    }

    async fn ask(&self) -> BTreeMap<String, Answer> {
        let processes = self.folder.as_ref().map(Processes::find);
        let ask = |member: Member| {
            let condition = processes.as_ref().map(|processes| processes.condition(&member));
            async move {
                let answer = match condition {
                    Some(Condition::Paused) => Err(NodeState::Paused),
                    Some(Condition::Stopped) => Err(NodeState::Stopped),
                    _ => member.admin.activity().await.map_err(|_| NodeState::Silent),
                };
                (member.name, answer.map(|activity| (Instant::now(), activity)))
            }
        };
        ask_each(&self.roster.members, ask).await.into_iter().collect()
    }

    fn remember(&mut self, answers: &BTreeMap<String, Answer>) {
        for (name, answer) in answers {
            let readings = self.readings.entry(name.clone()).or_default();
            readings.retain(|reading| reading.at.elapsed() < RATE_WINDOW);
            if let Ok((at, Activity { status, traffic, .. })) = answer {
                // A node that has started again counts from zero.
                readings.retain(|reading| reading.pid == status.pid);
                readings.push_back(Reading { at: *at, pid: status.pid, traffic: traffic.clone() });
            }
        }
    }

    fn site(&self, name: &str, answers: &BTreeMap<String, Answer>) -> Site {
        let answers = || self.roster.members_of(name).map(|member| (member, &answers[&member.name]));
        let statuses = || answers().filter_map(|(_, answer)| Some(&answer.as_ref().ok()?.1.status));
        let leader = leader(statuses());
        let node = |(member, answer): (&Member, &Answer)| {
            let status = answer.as_ref().map(|(_, activity)| &activity.status);
            let state = match status {
                Err(state) => *state,
                Ok(_) if leader.is_some_and(|leader| leader.core.node == member.name) => NodeState::Leader,
                Ok(status) if status.core.role == Role::Recovering || !status.core.serving => NodeState::Recovering,
                Ok(_) => NodeState::Follower,
            };
            Node { name: member.name.clone(), state, is_disk_full: status.is_ok_and(|status| status.disk.full) }
        };
        let best =
            leader.or_else(|| statuses().filter(|status| status.core.serving).max_by_key(|status| status.core.applied));
        Site {
            name: name.into(),
            nodes: answers().map(node).collect(),
            status: best.map(|status| status.core.clone()),
            mismatches: statuses()
                .flat_map(|status| &status.core.comparison.mismatches)
                .map(ToString::to_string)
                .collect(),
            figures: self.figures(self.roster.members_of(name)),
        }
    }

    fn figures<'a>(&self, members: impl Iterator<Item = &'a Member>) -> Figures {
        let mut rates = Rates::default();
        for readings in members.map(|member| &self.readings[&member.name]).filter(|readings| readings.len() > 1) {
            let (first, last) = (&readings[0], &readings[readings.len() - 1]);
            rates.add(&first.traffic, &last.traffic, last.at - first.at);
        }
        rates.into_figures()
    }
}

/// Each member of a group sees all the writes to its rows, so they are not added up.
fn hottest(rows: impl Iterator<Item = HotRow>) -> Vec<HotRow> {
    let mut rows: Vec<_> = rows.collect();
    rows.sort_by(|one, other| other.writes_per_second.total_cmp(&one.writes_per_second));
    let mut seen = BTreeSet::new();
    rows.into_iter().filter(|row| seen.insert(row.row.clone())).take(HOT_ROWS_SHOWN).collect()
}
