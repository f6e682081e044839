//! Says what is refused and why, from the plan and from what the leaders report. It does not look at the injected
//! faults, so it says the same of real ones.

use serde::Serialize;
use tidemark_base::Mode;
use tidemark_core::{Status, StreamStatus, advice_on_lost_disks};
use tidemark_plan::Planned;

use super::overview::{NodeState, Site};

/// As long as a write waits for a copy before it is refused.
const STALLED_MS: u64 = 2000;

#[derive(Serialize)]
pub struct Trouble {
    /// The site that is the cause.
    site: String,
    title: String,
    effects: Vec<Effect>,
    /// What an operator can do, if the site may not get well by itself.
    advice: Option<String>,
}

#[derive(Serialize)]
struct Effect {
    /// What the refused transactions get. Without one, this is something that still works.
    sqlstate: Option<&'static str>,
    what: String,
    why: String,
}

/// `sites` are in the plan's order.
pub fn troubles(planned: &Planned, sites: &[Site]) -> Vec<Trouble> {
    let cluster = Evidence { planned, sites };
    sites.iter().filter_map(|site| cluster.trouble(site)).collect()
}

struct Evidence<'a> {
    planned: &'a Planned,
    sites: &'a [Site],
}

impl Evidence<'_> {
    fn trouble(&self, site: &Site) -> Option<Trouble> {
        let name = &site.name;
        let (mut effects, is_cut_off) = (self.refused_elsewhere(site), self.is_cut_off(site));
        let is_missed = !effects.is_empty();
        let full = site.nodes.iter().filter(|node| node.is_disk_full).map(|node| &node.name[..]);
        let may_have_heir = !site.has_leader() && self.sites.iter().any(Site::has_leader);
        let own_advice = site.status.as_ref().and_then(|status| status.advice.clone());
        let advice = own_advice.or_else(|| may_have_heir.then(|| advice_on_lost_disks(name)));
        let title = if !site.has_leader() {
            effects.push(refused(
                "55T01",
                format!("Every write at {name}"),
                "A write must reach a majority of its nodes.",
            ));
            format!("{name} has no leader")
        } else if advice.is_some() {
            format!("{name} is waiting")
        } else if is_cut_off {
            effects.extend(self.refused_inside(site));
            format!("{name} is cut off")
        } else if is_missed {
            format!("{name} has stalled, or some ports cannot reach it")
        } else {
            let full = list(full)?;
            let why = "Other nodes take writes while a majority has room. These resume when space is freed.";
            effects.push(refused("53100", format!("Writes sent to {full}"), why));
            format!("The disk is full at {full}")
        };
        if is_missed || is_cut_off {
            let why = format!("Reads of {name}'s rows answer from the last complete position, and say how old it is.");
            effects.push(Effect {
                sqlstate: None,
                what: "Reads go on, and so do writes that do not need it".into(),
                why,
            });
        }
        Some(Trouble { site: name.clone(), title, effects, advice })
    }

    /// A site that is cut off misses everyone. That is its own trouble, and not theirs.
    fn refused_elsewhere(&self, lost: &Site) -> Vec<Effect> {
        let name = &lost.name;
        let those = |test: &dyn Fn(&Site) -> bool| {
            list(self.sites.iter().filter(|site| test(site) && !self.is_cut_off(site)).map(|site| &site.name[..]))
        };
        let readers = those(&|site| site.has_stalled_copy_of(lost)).map(|sites| {
            let why = "It may have committed changes that they have not seen.";
            refused("55T02", format!("At {sites}: writes that read {name}'s rows"), why)
        });
        let writers = those(&|site| self.lacks_eager_peer(site, lost)).map(|sites| {
            let why = format!("These cross a backedge, so {name} must first promise not to use the old value.");
            refused("55T01", format!("At {sites}: writes to rows that {name} holds"), &why)
        });
        readers.into_iter().chain(writers).collect()
    }

    fn refused_inside(&self, site: &Site) -> Vec<Effect> {
        let name = &site.name;
        let those =
            |test: &dyn Fn(&Site) -> bool| list(self.sites.iter().filter(|site| test(site)).map(|site| &site.name[..]));
        let reads = those(&|other| site.has_stalled_copy_of(other)).map(|sites| {
            refused("55T02", format!("At {name}: writes that read rows of {sites}"), "Its copies have stopped.")
        });
        let writes = those(&|other| self.lacks_eager_peer(site, other)).map(|sites| {
            refused("55T01", format!("At {name}: writes to rows held at {sites}"), "It cannot ask its eager peers.")
        });
        reads.into_iter().chain(writes).collect()
    }

    /// Whether it has streams, in or out, and none of them gets through.
    fn is_cut_off(&self, site: &Site) -> bool {
        let inward = self.sites.iter().filter_map(|other| other.stream_to(site));
        let mut streams = site.streams().iter().chain(inward).peekable();
        streams.peek().is_some() && streams.all(|stream| !stream.reachable)
    }

    fn lacks_eager_peer(&self, writer: &Site, holder: &Site) -> bool {
        let name = |site| self.planned.plan.placement.site_name(site);
        let mut backedges = self.planned.explanation.backedges.iter();
        writer.stream_to(holder).is_some_and(|stream| !stream.reachable)
            && backedges.any(|edge| name(edge.writer) == writer.name && name(edge.holder) == holder.name)
    }
}

impl Site {
    fn has_leader(&self) -> bool {
        self.nodes.iter().any(|node| node.state == NodeState::Leader)
    }

    /// A lazy copy stalls when its owner is left behind, and an eager one when its owner's fence is never lifted.
    fn has_stalled_copy_of(&self, owner: &Site) -> bool {
        let Some(status) = &self.status else { return false };
        let mut eager = status.copies.iter().filter(|copy| copy.owner == owner.name && copy.mode == Mode::Eager);
        status.leading.left_behind.contains(&owner.name)
            || eager.any(|copy| copy.lag_ms > status.clock_lag_ms + STALLED_MS)
    }

    fn streams(&self) -> &[StreamStatus] {
        self.status.as_ref().map_or(&[], |status: &Status| &status.leading.streams)
    }

    fn stream_to(&self, holder: &Site) -> Option<&StreamStatus> {
        self.streams().iter().find(|stream| stream.holder == holder.name)
    }
}

fn refused(sqlstate: &'static str, what: String, why: &str) -> Effect {
    Effect { sqlstate: Some(sqlstate), what, why: why.into() }
}

fn list<'a>(names: impl Iterator<Item = &'a str>) -> Option<String> {
    match &names.collect::<Vec<_>>()[..] {
        [] => None,
        [only] => Some(only.to_string()),
        [others @ .., last] => Some(format!("{} and {last}", others.join(", "))),
    }
}
