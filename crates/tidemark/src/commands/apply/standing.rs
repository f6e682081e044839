//! Where the cluster stands, by the word of the site that knows most.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Context;
use tidemark_base::{LayoutId, Plan, Stage};
use tidemark_core::ChangeStatus;
use tidemark_server::{NodeStatus, Plans};

use crate::local::Folder;
use crate::survey::{Member, Roster, ask_each, leader};

/// Long enough for an election.
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Standing {
    pub in_force: Plan,
    /// The plan that an unfinished change leads to, or else the one in force.
    pub aim: Plan,
    pub unfinished: Option<ChangeStatus>,
    /// Of the last change, if there has been any.
    pub last_coordinator: Option<String>,
    /// Of the tables that exist.
    pub layouts: BTreeMap<String, LayoutId>,
    /// The sites that have a leader.
    pub reached: BTreeSet<String>,
}

impl Standing {
    pub async fn ask(folder: &Folder, roster: &Roster) -> anyhow::Result<Self> {
        let start = Instant::now();
        loop {
            match Self::ask_once(roster).await {
                Err(_) if start.elapsed() < PATIENCE => tokio::time::sleep(Duration::from_millis(200)).await,
                outcome => return outcome.with_context(|| format!("see `{}`", folder.command("status"))),
            }
        }
    }

    /// Of the last change that has been begun.
    pub fn number(&self) -> u32 {
        self.aim.placement.spec().number
    }

    async fn ask_once(roster: &Roster) -> anyhow::Result<Self> {
        let mut leaders = leaders(roster.members.iter()).await;
        let reached = leaders.iter().map(|(member, _)| member.site.clone()).collect();
        leaders.retain(|(_, status)| status.core.serving);
        let progress = |status: &NodeStatus| status.core.placement.change.as_ref().map(|it| (it.number, it.stage));
        let (member, status) =
            leaders.iter().max_by_key(|(_, it)| progress(it)).context("no site of the cluster serves")?;
        let Plans { in_force, aim, layouts } = member.admin.plans().await?;
        let change = status.core.placement.change.as_ref();
        anyhow::ensure!(
            change.map(|it| it.number) == aim.as_ref().map(|it| it.placement.number),
            "a change has just begun"
        );
        let is_behind = |(_, other): &(Member, NodeStatus)| progress(other) < progress(status);
        let unfinished = change.filter(|it| it.stage != Stage::Settled || leaders.iter().any(is_behind)).cloned();
        Ok(Self {
            aim: aim.as_ref().filter(|_| unfinished.is_some()).unwrap_or(&in_force).to_plan(),
            in_force: in_force.to_plan(),
            last_coordinator: change.map(|change| change.coordinator.clone()),
            unfinished,
            layouts,
            reached,
        })
    }
}

/// The leader of each site that has one among `members`.
pub async fn leaders<'a>(members: impl Iterator<Item = &'a Member>) -> Vec<(Member, NodeStatus)> {
    let answers = ask_each(members, async |member| member.admin.status().await.ok().map(|it| (member, it))).await;
    let answers: Vec<_> = answers.into_iter().flatten().collect();
    let of_site = |nodes: &[(Member, NodeStatus)]| {
        let leader = leader(nodes.iter().map(|(_, status)| status))?;
        nodes.iter().find(|(_, status)| std::ptr::eq(status, leader)).cloned()
    };
    answers.chunk_by(|one, next| one.0.site == next.0.site).filter_map(of_site).collect()
}
