//! Has a site begin a change, and follows the change to its end.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use tidemark_base::{Plan, PlanSpec, Stage};
use tidemark_core::ChangeStatus;
use tidemark_server::AdminRefusal;

use super::standing::{IF_ADMIN_SITES_ARE_LOST, Standing, leaders};
use crate::local::Child;
use crate::output::note;
use crate::survey::{Roster, ask_each};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// How long a site may take to commit the first step, and a node to apply the last.
const PATIENCE: Duration = Duration::from_secs(30);

/// Returns the site that coordinates the change, once its log has it.
pub async fn begin_plan(roster: &Roster, standing: &Standing, plan: &Plan) -> anyhow::Result<String> {
    let (number, site) = (plan.placement.spec().number, choose_coordinator(standing, plan)?);
    ensure!(!roster.secrets.placement_token.is_empty(), "the folder's secrets.toml lacks placement_token");
    let (wanted, start) = (PlanSpec::of(plan), Instant::now());
    let (mut asked, mut trouble) = (None, anyhow::anyhow!("it has no leader"));
    while start.elapsed() < PATIENCE {
        if let Some((leader, status)) = leaders(roster.members_of(&site)).await.pop() {
            let (placement, term) = (&status.core.placement, status.core.term);
            if placement.change.as_ref().is_some_and(|change| change.number >= number) {
                match leader.admin.plans().await {
                    Ok(plans) if plans.aim.as_ref().is_some_and(|aim| aim.is_same_as(&wanted)) => return Ok(site),
                    Ok(_) => bail!("somebody else has begun another change meanwhile; this one has not been begun"),
                    Err(error) => trouble = error,
                }
            } else if asked != Some(term) {
                match leader.admin.begin_change(&wanted).await {
                    Ok(()) => asked = Some(term),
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

/// Only the coordinator of an unfinished change can tell for certain that no site has switched, so it comes first.
fn choose_coordinator(standing: &Standing, new: &Plan) -> anyhow::Result<String> {
    let (old, placement) = (&standing.in_force, &standing.in_force.placement);
    let allowed = placement.sites().filter(|&site| old.may_administer(site) && new.may_administer(site));
    let allowed: Vec<_> = allowed.map(|site| placement.site_name(site)).collect();
    ensure!(!allowed.is_empty(), "no site is among the admin_sites both before and after; add the new ones first");
    let earlier =
        standing.unfinished.as_ref().map(|change| change.coordinator.as_str()).filter(|it| allowed.contains(it));
    let earlier = earlier.filter(|&site| standing.reached.contains(site));
    // One that stands at the fence of an older change would refuse, and a lost coordinator will never tell it of the last.
    let serving = allowed.iter().copied().filter(|&site| standing.serving.contains(site));
    let site = earlier.or_else(|| serving.min_by_key(|&site| standing.outdated.contains(site)));
    let trouble = || {
        format!(
            "none of the sites that may change the placement serves: {}. {IF_ADMIN_SITES_ARE_LOST}",
            allowed.join(", ")
        )
    };
    Ok(site.with_context(trouble)?.to_owned())
}

/// Returns once every site has adopted the last step. Fails if one of the nodes that were `started` for the change does.
pub async fn follow(roster: &Roster, coordinator: &str, number: u32, started: &mut [Child]) -> anyhow::Result<()> {
    let (start, mut shown, mut shown_at) = (Instant::now(), Stage::Settled, Instant::now());
    loop {
        for node in started.iter_mut() {
            if let Some(status) = node.exit_status().filter(|status| status.code().is_some_and(|code| code != 0)) {
                return Err(node.failure(status));
            }
        }
        let status = leaders(roster.members_of(coordinator)).await.pop().map(|(_, status)| status.core);
        let change = status.filter(|status| status.serving).and_then(|status| status.placement.change);
        if let Some(change) = &change {
            ensure!(change.number <= number, "change {} has replaced this one", change.number);
            if change.number == number && change.stage == Stage::Settled && change.sites_awaited.is_empty() {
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
                None => note!("          {coordinator}, which coordinates the change, has no leader"),
            }
            shown_at = Instant::now();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    await_nodes(roster, number).await;
    Ok(())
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
async fn await_nodes(roster: &Roster, number: u32) {
    let (start, mut behind) = (Instant::now(), Vec::from_iter(&roster.members));
    while !behind.is_empty() && start.elapsed() < PATIENCE {
        let is_behind = ask_each(behind.iter().copied(), move |member| async move {
            let Ok(status) = member.admin.status().await else { return false };
            let is_settled =
                status.core.placement.change.is_some_and(|it| (it.number, it.stage) >= (number, Stage::Settled));
            status.core.leader.is_some() && !(is_settled && status.core.serving)
        });
        behind = behind.iter().zip(is_behind.await).filter_map(|(&member, is)| is.then_some(member)).collect();
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use tidemark_plan::Cluster;

    use super::*;

    #[test]
    fn a_site_that_has_not_heard_of_the_last_change_is_asked_only_if_no_other_serves() {
        let file = "sites = { A = 1, B = 1 }\nlinks = { A = { B = 20 } }\nsettings = { order = [\"A\", \"B\"] }";
        let plan = tidemark_plan::plan(&Cluster::parse(file).unwrap()).plan;
        let choose = |serving: &[&str], outdated: &[&str]| {
            let [serving, outdated] = [serving, outdated].map(|sites| sites.iter().map(ToString::to_string).collect());
            let (unfinished, last_coordinator, layouts, homes, reached, highest_number) = Default::default();
            let (in_force, aim) = (plan.clone(), plan.clone());
            let it = Standing {
                in_force,
                aim,
                unfinished,
                last_coordinator,
                layouts,
                homes,
                reached,
                serving,
                outdated,
                highest_number,
            };
            choose_coordinator(&it, &plan).unwrap()
        };
        assert_eq!([choose(&["A", "B"], &[]), choose(&["A", "B"], &["A"]), choose(&["A"], &["A"])], ["A", "B", "A"]);
    }
}
