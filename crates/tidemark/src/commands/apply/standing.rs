//! Where the cluster stands, by the word of the admin site that knows most.
//!
//! What is learned here goes into the next plan, settings and addresses included. So no site is believed that may not change
//! those itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Context;
use tidemark_base::{Appointment, Format, LayoutId, Plan, PlanSpec, Settings};
use tidemark_core::ChangeStatus;
use tidemark_plan::Cluster;
use tidemark_server::{NodeStatus, Plans};

use crate::local::Folder;
use crate::survey::{Member, Roster, ask_each, leader};

/// Long enough for an election.
const PATIENCE: Duration = Duration::from_secs(5);
pub const IF_ADMIN_SITES_ARE_LOST: &str =
    "If no admin site will come back, name them all in one `tidemark retire --lost`";

pub struct Standing {
    pub format: Format,
    pub in_force: Plan,
    /// The plan that an unfinished change leads to, or else the one in force.
    pub aim: Plan,
    pub unfinished: Option<ChangeStatus>,
    pub last_was_undoing: bool,
    /// Of the tables that exist.
    pub layouts: BTreeMap<String, LayoutId>,
    /// Of those that have one.
    pub homes: BTreeMap<String, String>,
    /// The sites that have a leader.
    pub reached: BTreeSet<String>,
    /// Those of them that serve clients, which one that is joining or idle does not. Each with how many sites it has left behind.
    pub serving: BTreeMap<String, usize>,
    /// Of the last change in the control log. The sites may have yet to take its first step.
    pub highest_number: u32,
}

impl Standing {
    pub async fn ask(folder: &Folder, roster: &Roster) -> anyhow::Result<Self> {
        Self::ask_with(folder, roster, None).await
    }

    /// It believes the heir of `appointment`, although the sites may have yet to hear of that.
    pub async fn ask_with(folder: &Folder, roster: &Roster, appointment: Option<&Appointment>) -> anyhow::Result<Self> {
        let start = Instant::now();
        loop {
            match Self::ask_once(roster, appointment).await {
                Err(_) if start.elapsed() < PATIENCE => tokio::time::sleep(Duration::from_millis(200)).await,
                outcome => return outcome.with_context(|| format!("see `{}`", folder.command("status"))),
            }
        }
    }

    /// The cluster file of `plan`. `folder` is the one that the operator has, whose addresses are newer if it has missed no change.
    /// So are its settings, if it is of the placement in force: nodes may have been restarted with an edited file.
    pub fn file_of(&self, plan: &Plan, folder: &Cluster) -> Cluster {
        let (mut file, number) = (folder.going_by(plan), self.in_force.placement.spec().number);
        for site in file.sites.iter_mut().filter(|_| folder.placement_number >= number) {
            let known = folder.site(&site.name).filter(|known| known.nodes.count() == site.nodes.count());
            site.nodes = known.unwrap_or(site).nodes.clone();
        }
        if folder.placement_number == number {
            let admin_sites = folder.settings.admin_sites.iter().filter(|name| file.site(name).is_some()).cloned();
            file.settings = Settings { admin_sites: admin_sites.collect(), ..folder.settings.clone() };
        }
        file
    }

    /// Of the last change that has been begun.
    pub fn number(&self) -> u32 {
        self.aim.placement.spec().number
    }

    async fn ask_once(roster: &Roster, appointment: Option<&Appointment>) -> anyhow::Result<Self> {
        let mut leaders = leaders(roster.members.iter()).await;
        let reached = leaders.iter().map(|(member, _)| member.site.clone()).collect();
        let progress =
            |status: &NodeStatus| status.core.placement.change.as_ref().map(|it| (it.number, it.stage, it.has_ended));
        leaders.retain(|(_, status)| status.core.serving);
        anyhow::ensure!(!leaders.is_empty(), "no site of the cluster serves");
        let believed =
            ask_admin_sites(roster, &leaders, appointment).await?.into_iter().max_by_key(|(it, _)| progress(it));
        let (status, Plans { in_force, aim, layouts, homes }) = believed.context(
            "none of the folder's admin_sites that serve is one by the others' word. If a change of that list was cut short, \
             `tidemark apply` the file that is in force: the old one before the step `switch`, and the new one from there on",
        )?;
        let change = status.core.placement.change.as_ref();
        anyhow::ensure!(
            change.map(|it| it.number) == aim.as_ref().map(|it| it.placement.number),
            "a change has just begun"
        );
        let unfinished = change.filter(|it| !it.has_ended).cloned();
        let number = change.map_or(in_force.placement.number, |it| it.number);
        Ok(Self {
            format: status.core.format,
            highest_number: number.max(status.core.placement.last_decided),
            aim: aim.as_ref().filter(|_| unfinished.is_some()).unwrap_or(&in_force).to_plan(),
            in_force: in_force.to_plan(),
            unfinished,
            layouts,
            homes,
            reached,
            serving: leaders
                .iter()
                .map(|(it, status)| (it.site.clone(), status.core.leading.left_behind.len()))
                .collect(),
            last_was_undoing: change.is_some_and(|it| it.is_undoing),
        })
    }
}

/// The plans of those `leaders` that are of the admin sites, by the folder and by each other's word. The folder's list may
/// be out of date.
async fn ask_admin_sites<'a>(
    roster: &Roster,
    leaders: &'a [(Member, NodeStatus)],
    appointment: Option<&Appointment>,
) -> anyhow::Result<Vec<(&'a NodeStatus, Plans)>> {
    let admits = |list: &BTreeSet<String>, member: &Member| list.is_empty() || list.contains(&member.site);
    let listed = &roster.cluster.settings.admin_sites;
    let asked = Vec::from_iter(leaders.iter().filter(|(member, _)| admits(listed, member)));
    anyhow::ensure!(
        !asked.is_empty(),
        "none of the sites that may change the placement serves: {listed:?}. {IF_ADMIN_SITES_ARE_LOST}"
    );
    let answers = ask_each(asked.iter().map(|(member, _)| member), async |member| member.admin.plans().await).await;
    let answers = answers.into_iter().collect::<Result<Vec<_>, _>>()?;
    let mut lists = BTreeSet::from_iter(answers.iter().map(|plans| plans.in_force.settings().admin_sites.clone()));
    lists.retain(|list| !appointment.is_some_and(|it| it.applies_to(list)));
    let believed = asked.into_iter().zip(answers).filter(|((it, _), _)| lists.iter().all(|list| admits(list, it)));
    Ok(believed.map(|((_, status), plans)| (status, plans)).collect())
}

/// Whether every node says that it goes by `plan`. Each takes its settings and addresses from its own file, so none can
/// speak for another.
pub async fn is_in_force_everywhere(roster: &Roster, plan: &Plan) -> bool {
    let ask = async |member: Member| {
        let start = Instant::now();
        loop {
            match member.admin.plans().await {
                Err(_) if start.elapsed() < PATIENCE => tokio::time::sleep(Duration::from_millis(200)).await,
                plans => return plans.ok().map(|plans| plans.in_force),
            }
        }
    };
    let wanted = PlanSpec::of(plan);
    ask_each(&roster.members, ask).await.iter().all(|it| it.as_ref().is_some_and(|it| it.is_same_as(&wanted)))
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
