//! What a continuous backup takes from a site, and what a restored site begins with. The `archive` crate does the I/O.
//!
//! A site saves only what it has committed itself. Versions merge by position, so the rows at position `p` are the newest
//! at or before `p` among all that all sites have saved, once each has saved a [`Standing`] that is complete through `p`.
//! Nothing here runs on a node's own thread: it all reads a published [`View`](crate::View), or the log on disk.

mod base;
mod excerpts;
mod seed;

use std::collections::BTreeSet;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use tidemark_base::{Format, Formats, Fragment, OwnerId, Placement, Plan, Position, SiteId, Stage};

pub use self::base::{BaseScan, Coverage, Opening};
pub(crate) use self::excerpts::date;
pub use self::excerpts::{Commit, Excerpt, Excerpter, Replay, Turn};
pub use self::seed::Seed;
use crate::{EntryId, View};

/// What a site's log proves, up to one entry.
pub struct Standing {
    pub site: SiteId,
    /// The owners whose rows both it and another site write, or have written.
    pub shared: BTreeSet<OwnerId>,
    pub entry: EntryId,
    /// Drawn when the site's log began. A site that has lost all its disks has another.
    pub founding: u64,
    /// All that the site ever commits at or before this position is in the log by then.
    pub complete: Position,
    pub company: Company,
    /// The one that reads and clocks go by.
    pub plan: Arc<Plan>,
}

/// Whose commits make up the cluster's history, as one site knows it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Company {
    /// Of the placement in force.
    #[n(0)]
    pub number: u32,
    /// The sites that may have committed anything, and have not been removed.
    #[n(1)]
    pub sites: BTreeSet<String>,
    #[n(2)]
    pub removed: BTreeSet<String>,
    /// The owners whose rows are closed to writers until an operator accepts them.
    #[n(3)]
    pub unaccepted: BTreeSet<String>,
    /// No row or entry of the catalog so far is in a later one.
    #[cbor(n(4), default)]
    pub format: Format,
}

impl Standing {
    pub fn of(view: &View) -> Self {
        let View { context, frontier, .. } = view;
        // A log is not in position order: the early lane runs ahead, and a change of the schema is published late.
        let proposed = frontier.changes.prepared.iter().map(|(proposal, _)| proposal.change.position().previous());
        let complete = proposed.fold(frontier.unpublished_from(), Position::min);
        let (placement, plan) = (context.placement(), context.base_plan.clone());
        // No site is more than a stage from another, and one that joins commits nothing before the switch.
        let writing = if context.stage() < Stage::Fence { &plan.placement } else { placement };
        let format = frontier.changes.course.format.max(Formats::KNOWN.oldest);
        let company = Company { number: plan.placement.spec().number, ..Company::of(placement, writing, format) };
        let site = view.site();
        let is_shared =
            |&owner: &OwnerId| placement.authors(owner).len() > 1 && placement.authors(owner).contains(&site);
        let shared = placement.owners().filter(is_shared).collect();
        Self {
            site,
            shared,
            founding: frontier.stream_id.map_or(0, |id| id.0),
            entry: view.applied,
            complete,
            company,
            plan,
        }
    }
}

impl Company {
    /// The two placements differ only during a change. `writing` has the sites that may have committed.
    pub fn of(placement: &Placement, writing: &Placement, format: Format) -> Self {
        let removed = placement.spec().heirs.keys().filter(|name| placement.site_named(name).is_none());
        let removed = BTreeSet::from_iter(removed.cloned());
        let sites = writing.sites().map(|site| writing.site_name(site).to_owned()).filter(|it| !removed.contains(it));
        let unaccepted = placement.owners().filter(|&owner| placement.withheld(Fragment::private(owner)).is_some());
        Self {
            number: placement.spec().number,
            sites: sites.collect(),
            unaccepted: unaccepted.map(|owner| placement.owner_name(owner).to_owned()).collect(),
            removed,
            format,
        }
    }
}
