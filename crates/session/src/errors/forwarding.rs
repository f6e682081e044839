//! What clients are told when a transaction cannot run at the owner of the rows that it writes.

use tidemark_base::{Fragment, Plan, SiteId, Stop};
use tidemark_core::Refusal;
use tidemark_executor::errors::forwarded_change;
use tidemark_value::{SqlError, sqlstate};

const ONE_OWNER: &str = "A transaction writes at one site. For two ports' rows, see examples/transhipment.";

/// For a `refusal` by the site `there`, to which the site `here` has forwarded the transaction.
pub fn refused_at(
    refusal: &Refusal,
    plan: &Plan,
    [here, there]: [SiteId; 2],
    table: impl Fn(Fragment) -> String,
) -> SqlError {
    let placement = &plan.placement;
    let [client, owner] = [here, there].map(|site| placement.site_name(site));
    let rows = |fragment: Fragment| format!("{}'s rows of {}", placement.owner_name(fragment.owner), table(fragment));
    let changing_hands = || for_now(format!("site {owner} no longer takes these writes from {client}"));
    match *refusal {
        Refusal::Unreachable(site) if site == there => {
            let message = format!("site {owner}, where this transaction must run, is unreachable");
            SqlError::new(sqlstate::SITE_UNREACHABLE, message)
                .with_hint("Nothing was written. Retry when that site is back; `tidemark status` shows it.")
        }
        Refusal::Unreachable(site) if site == here => {
            let message = format!("this node of {client} is out of reach of its own site's leader, or of {owner}");
            SqlError::new(sqlstate::SITE_UNREACHABLE, message)
                .with_hint("Nothing was written. Retry, on another node of the site if you can.")
        }
        Refusal::Stopped(Stop::NotOwned(fragment)) if !fragment.is_users() => forwarded_change(owner),
        // It may write a group's rows at any member, but claim them at only one.
        Refusal::Stopped(Stop::NotOwned(fragment))
            if placement.writers(fragment.owner).contains(&there)
                && !placement.changes_what_it_writes(there)
                && let is_member = placement.writers(fragment.owner).contains(&here)
                && let Some(keeper) = plan.destination(here, fragment).or(is_member.then_some(here))
                && keeper != there =>
        {
            two_sites(format!("rows at {owner} and claims on {} at {}", rows(fragment), placement.site_name(keeper)))
        }
        Refusal::Stopped(Stop::NotOwned(fragment)) if placement.writers(fragment.owner).contains(&there) => {
            match plan.accepts_writes(fragment.owner, here) {
                true => changing_hands(),
                false => not_owned(fragment, plan, here, table),
            }
        }
        Refusal::Stopped(Stop::NotOwned(fragment)) => two_sites(format!("rows at {owner} and {}", rows(fragment))),
        Refusal::Stopped(Stop::Retired) => changing_hands(),
        Refusal::Stopped(Stop::NotHeld(fragment)) => {
            let message =
                format!("site {owner}, where this transaction must run, cannot check its read of {}", rows(fragment));
            SqlError::new(sqlstate::NO_COPY_HELD, message).with_hint(format!(
                "Read those rows in a transaction of their own, or give {owner} a real copy of them in the cluster file."
            ))
        }
        _ => super::refused(refusal, placement, there, table),
    }
}

/// For a write of a user's rows that has not been forwarded.
pub fn not_owned(fragment: Fragment, plan: &Plan, here: SiteId, table: impl Fn(Fragment) -> String) -> SqlError {
    let placement = &plan.placement;
    // The placement names a new writer some stages before that may write.
    if placement.writers(fragment.owner).contains(&here) {
        let (site, owner) = (placement.site_name(here), placement.owner_name(fragment.owner));
        return for_now(format!(
            "site {site} cannot write {owner}'s rows of {} while they change hands",
            table(fragment)
        ));
    }
    if plan.destination(here, fragment).is_some() {
        let owner = placement.owner_name(fragment.owner);
        return two_sites(format!("{owner}'s rows of {} and another site's", table(fragment)));
    }
    let error = super::refused(&Refusal::Stopped(Stop::NotOwned(fragment)), placement, here, table);
    let (hint, accepting) =
        (error.hint.clone().unwrap_or_default(), placement.how_to_accept_writes(fragment.owner, here));
    error.with_hint(format!("{hint} {accepting} {ONE_OWNER}"))
}

pub fn kept_elsewhere(owner: &str) -> SqlError {
    let message = format!(
        "site {owner}, where this transaction must run, cannot check another site's locks, temporary tables or connections"
    );
    SqlError::new(sqlstate::NO_COPY_HELD, message).with_hint(format!("Do without them, or connect to {owner}."))
}

pub fn locks_at_two_sites(kept_at: &str, wanted_at: &str) -> SqlError {
    let message = format!("this session holds locks at {kept_at}, and so can take none at {wanted_at}");
    SqlError::new(sqlstate::NO_COPY_HELD, message)
        .with_detail("LOCK TABLE and temporary tables take locks at the client's own site.")
        .with_hint("Release those first, or use another connection.")
}

fn for_now(message: String) -> SqlError {
    SqlError::new(sqlstate::COPY_TOO_STALE, message)
        .with_hint("Nothing was written. Retry when the change of the cluster has ended; `tidemark status` shows it.")
}

fn two_sites(what: String) -> SqlError {
    SqlError::new(sqlstate::INSUFFICIENT_PRIVILEGE, format!("permission denied: one transaction may not write {what}"))
        .with_detail("A change of the schema or a setval counts as a write at the client's own site.")
        .with_hint(ONE_OWNER)
}
