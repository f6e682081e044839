//! Which sites a node can work with under given faults.
//!
//! There are two answers. A node that has just returned may or may not count yet, so a write *must* be refused only
//! if a site is out of reach even with such nodes, and *must* go on only if every site is in reach without them.

use crate::record::{Faults, Layout, NodeIndex, Request, SiteIndex};

pub fn cannot_reach(layout: &Layout, faults: &Faults, from: NodeIndex, site: SiteIndex) -> bool {
    !has_majority(layout, site, |node| connected(faults, from, node))
}

pub fn surely_reaches(layout: &Layout, faults: &Faults, from: NodeIndex, site: SiteIndex) -> bool {
    let slowed = site != layout.nodes[from].site && [Some(site), Some(layout.nodes[from].site)].contains(&faults.slow);
    !slowed && has_majority(layout, site, |node| connected(faults, from, node) && is_serving(faults, node))
}

/// Whether a node has been up, and caught up, since before the faults.
pub fn is_serving(faults: &Faults, node: NodeIndex) -> bool {
    !faults.down.contains(&node) && !faults.returning.contains(&node)
}

/// The sites that must take part for these fragments to be written at `site`: itself and its eager peers.
fn needed_to_write(layout: &Layout, site: SiteIndex, fragments: impl Iterator<Item = usize>) -> Vec<SiteIndex> {
    let peers = fragments.filter_map(|fragment| layout.fragments[fragment].eager_peers.get(&site)).flatten();
    [site].into_iter().chain(peers.copied()).collect()
}

/// All the sites whose loss may stop a request or age its view: also the writers of all that it reads.
pub fn depended_on(layout: &Layout, site: SiteIndex, request: &Request) -> Vec<SiteIndex> {
    let locked = request.steps.iter().filter(|step| !step.action.only_reads());
    let mut sites = needed_to_write(layout, site, locked.clone().map(|step| step.fragment));
    sites.extend(locked.filter(|_| layout.is_reshaped).flat_map(|step| &layout.fragments[step.fragment].copies));
    sites.extend(request.steps.iter().flat_map(|step| &layout.fragments[step.fragment].writers));
    sites.extend(layout.standbys.get(&site).filter(|_| request.awaits_standby));
    sites
}

fn connected(faults: &Faults, from: NodeIndex, to: NodeIndex) -> bool {
    !faults.down.contains(&to) && faults.cut_off.contains(&from) == faults.cut_off.contains(&to)
}

fn has_majority(layout: &Layout, site: SiteIndex, counts: impl Fn(NodeIndex) -> bool) -> bool {
    let members = layout.nodes_of(site);
    members.iter().filter(|node| counts(**node)).count() * 2 > members.len()
}
