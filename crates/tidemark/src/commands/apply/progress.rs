//! Has a site begin a change, and follows the change to its end.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use tidemark_base::{Plan, PlanSpec, Retirement, RetirementRequest, Stage};
use tidemark_core::ChangeStatus;
use tidemark_server::{AdminClient, AdminRefusal};

use super::standing::{IF_ADMIN_SITES_ARE_LOST, Standing, leaders};
use crate::local::Child;
use crate::output::note;
use crate::survey::{Roster, ask_each};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// How long a site may take to commit the first step, and a node to apply the last.
const PATIENCE: Duration = Duration::from_secs(30);

/// Returns the site at which the change was begun, once that has taken its first step.
pub async fn begin_plan(roster: &Roster, standing: &Standing, plan: &Plan) -> anyhow::Result<String> {
    let wanted = PlanSpec::of(plan);
    begin(roster, standing, plan, async |admin| admin.begin_change(&wanted).await, |aim| aim.is_same_as(&wanted)).await
}

pub async fn begin_retirement(roster: &Roster, standing: &Standing, request: &RetirementRequest) -> anyhow::Result<()> {
    let Retirement { heirs, last } = &request.retirement;
    let is_ours = |aim: &PlanSpec| heirs.keys().all(|site| aim.placement.heirs.contains_key(site));
    begin(roster, standing, last, async |admin| admin.retire(request).await, is_ours).await.map(drop)
}

/// `ask`s each leader of one site in turn, until that site is in a change that has the number of `plan`, or a later one.
async fn begin(
    roster: &Roster,
    standing: &Standing,
    plan: &Plan,
    ask: impl AsyncFn(&AdminClient) -> anyhow::Result<()>,
    is_ours: impl Fn(&PlanSpec) -> bool,
) -> anyhow::Result<String> {
    let (number, site) = (plan.placement.spec().number, choose_coordinator(standing, plan)?);
    ensure!(!roster.secrets.placement_token.is_empty(), "the folder's secrets.toml lacks placement_token");
    let (start, mut asked, mut trouble) = (Instant::now(), None, anyhow::anyhow!("it has no leader"));
    while start.elapsed() < PATIENCE {
        if let Some((leader, status)) = leaders(roster.members_of(&site)).await.pop() {
            let (placement, term) = (&status.core.placement, status.core.term);
            if placement.change.as_ref().is_some_and(|change| change.number >= number) {
                match leader.admin.plans().await {
                    Ok(plans) if plans.aim.as_ref().is_some_and(&is_ours) => return Ok(site),
                    Ok(_) => bail!("somebody else has begun another change meanwhile; this one has not been begun"),
                    Err(error) => trouble = error,
                }
            } else if placement.last_decided >= number {
                trouble = anyhow::anyhow!(
                    "the sites have agreed on change {}, and it has yet to take it",
                    placement.last_decided
                );
            } else if asked != Some(term) {
                match ask(&leader.admin).await {
                    Ok(()) => (asked, trouble) = (Some(term), anyhow::anyhow!("it waits for other sites")),
                    Err(error) if error.is::<AdminRefusal>() => return Err(error),
                    Err(error) => trouble = error,
                }
            } else if let Some((_, reason)) = placement.refused.as_ref().filter(|it| it.0 == number) {
                bail!("{site} refuses the change: {reason}");
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Err(trouble.context(format!("{site} has not confirmed that it has begun the change; run this again")))
}

/// Of the sites that may begin it, the first that is out of touch with the fewest others.
fn choose_coordinator(standing: &Standing, new: &Plan) -> anyhow::Result<String> {
    let (old, placement) = (&standing.in_force, &standing.in_force.placement);
    let allowed = placement.sites().filter(|&site| old.may_administer(site) && new.may_administer(site));
    let allowed: Vec<_> = allowed.map(|site| placement.site_name(site)).collect();
    ensure!(!allowed.is_empty(), "no site is among the admin_sites both before and after; add the new ones first");
    let site = allowed.iter().copied().filter(|&site| standing.serving.contains_key(site));
    let site = site.min_by_key(|&site| standing.serving[site]);
    let trouble = || {
        format!(
            "none of the sites that may change the placement serves: {}. {IF_ADMIN_SITES_ARE_LOST}",
            allowed.join(", ")
        )
    };
    Ok(site.with_context(trouble)?.to_owned())
}

/// Returns once the control log says that every site has settled the change. Fails if one of the nodes that were `started` for it does.
pub async fn follow(roster: &Roster, number: u32, started: &mut [Child]) -> anyhow::Result<()> {
    match follow_unless_replaced(roster, number, started).await? {
        Some(later) => bail!("change {later} has replaced this one"),
        None => Ok(()),
    }
}

/// The same, but it also returns if a later change has begun, with that one's number.
pub async fn follow_unless_replaced(
    roster: &Roster,
    number: u32,
    started: &mut [Child],
) -> anyhow::Result<Option<u32>> {
    let (start, mut shown, mut shown_at) = (Instant::now(), Stage::Settled, Instant::now());
    let admin_sites = &roster.cluster.settings.admin_sites;
    let mut believed = Vec::from_iter(&roster.members);
    believed.retain(|member| admin_sites.is_empty() || admin_sites.contains(&member.site));
    loop {
        for node in started.iter_mut() {
            if let Some(status) = node.exit_status().filter(|status| status.code().is_some_and(|code| code != 0)) {
                return Err(node.failure(status));
            }
        }
        let changes = leaders(believed.iter().copied()).await.into_iter().filter_map(|it| it.1.core.placement.change);
        let change = changes.max_by_key(|it| (it.number, it.has_ended, !it.sites_awaited.is_empty(), it.stage));
        if let Some(change) = &change {
            if change.number > number {
                return Ok(Some(change.number));
            }
            if change.number == number && change.has_ended {
                break;
            }
            if change.stage != shown {
                note!("{:6.1} s  {}", start.elapsed().as_secs_f64(), change.stage.as_str());
                (shown, shown_at) = (change.stage, Instant::now());
            }
        }
        if shown_at.elapsed() > PROGRESS_INTERVAL {
            match &change {
                Some(change) => show_waits(roster, change).await,
                None => note!("          none of the sites that may change the placement has a leader"),
            }
            shown_at = Instant::now();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    await_nodes(roster, number).await;
    Ok(None)
}

async fn show_waits(roster: &Roster, change: &ChangeStatus) {
    let awaited = leaders(roster.members.iter().filter(|member| change.sites_awaited.contains(&member.site))).await;
    for site in &change.sites_awaited {
        let status = awaited.iter().find(|(member, _)| member.site == *site).map(|(_, status)| &status.core.placement);
        let reason = match status.map(|status| status.change.as_ref().filter(|it| it.number == change.number)) {
            None => "has no leader".into(),
            Some(None) => "has not heard of the change".into(),
            Some(Some(own)) if own.waiting_for.is_empty() => format!("is at the step {}", own.stage.as_str()),
            Some(Some(own)) => {
                format!("has been sent {} rows, and waits for {}", own.rows_filled, own.waiting_for.join("; "))
            }
        };
        note!("          {site} {reason}");
    }
    if change.sites_awaited.is_empty() {
        note!("          some sites cannot reach each other; see `tidemark status`");
    }
}

/// A client may go to any node next, so each that is up should have caught up with its leader.
pub async fn await_nodes(roster: &Roster, number: u32) {
    let (start, mut behind) = (Instant::now(), Vec::from_iter(&roster.members));
    while !behind.is_empty() && start.elapsed() < PATIENCE {
        let is_behind = ask_each(behind.iter().copied(), move |member| async move {
            let Ok(status) = member.admin.status().await else { return false };
            let is_settled = status.core.placement.change.is_some_and(|it| (it.number, it.has_ended) >= (number, true));
            status.core.leader.is_some() && !(is_settled && status.core.serving)
        });
        behind = behind.iter().zip(is_behind.await).filter_map(|(&member, is)| is.then_some(member)).collect();
        if !behind.is_empty() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
