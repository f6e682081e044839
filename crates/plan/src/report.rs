//! A plan for people, as text, and for programs, as JSON.

use std::fmt::{self, Formatter};
use std::time::Duration;

use serde_json::{Map, Value, json};
use tidemark_base::SiteId;

use crate::{Backedge, Goal, Outage, Planned};

/// Stands for every table that the cluster file does not name.
const OTHER_TABLES: &str = "*";
/// A longer list of sites is cut short. The JSON has them all.
const LISTED_MAX: usize = 6;
/// With more sites than this, the streams that go direct are only counted.
const ROUTES_SHOWN_MAX: usize = 20;

impl Planned {
    pub fn to_json(&self) -> Value {
        let (plan, explanation) = (&self.plan, &self.explanation);
        let by_site = |value: &dyn Fn(SiteId) -> Value| -> Map<_, _> {
            plan.placement.sites().map(|site| (self.name(site).to_string(), value(site))).collect()
        };
        let (mut eager_peers, mut waits) = (json!({}), json!({}));
        for site in plan.placement.sites() {
            for (layout, owner, holding) in plan.placement.holdings(site).filter(|held| held.2.is_writable()) {
                let table = plan.placement.layout_name(layout).unwrap_or(OTHER_TABLES);
                let owner = plan.placement.owner_name(owner);
                eager_peers[table][owner][self.name(site)] = json!(self.names(holding.eager_peers.iter().copied()));
                waits[table][owner][self.name(site)] = json!(ms(explanation.wait(site, &holding.eager_peers)));
            }
        }
        let pair = |writer, holder| self.names([writer, holder]);
        let relays = plan.relays.iter().map(|(&(writer, holder), relays)| {
            json!({ "writer": self.name(writer), "holder": self.name(holder), "through": self.names(relays.clone()) })
        });
        json!({
            "plan": explanation.goal,
            "order": self.names(plan.placement.sites()),
            "tree": by_site(&|site| json!(explanation.tree[self.plan.placement.index(site)].map(|parent| self.name(parent)))),
            "backedges": explanation.backedges.iter().map(|edge| pair(edge.writer, edge.holder)).collect::<Vec<_>>(),
            "shortcuts": explanation.shortcuts.iter().map(|edge| pair(edge.0, edge.1)).collect::<Vec<_>>(),
            "relays": relays.collect::<Vec<_>>(),
            "eager_peers": eager_peers,
            "waits_ms": waits,
            "wait_ms_max": ms(explanation.wait_max()),
            "wait_ms_mean": ms(explanation.wait_mean),
            "waits_on": by_site(&|site| json!(self.names(explanation.waits_on[self.plan.placement.index(site)].iter().copied()))),
            "clock_lag_ms": by_site(&|site| json!(ms(plan.lag(site)))),
            "outages": by_site(&|site| {
                let Outage { stopped, exposed } = explanation.outages[plan.placement.index(site)];
                json!({ "stopped_percent": stopped, "exposed_percent": exposed })
            }),
            "warnings": explanation.warnings,
        })
    }

    fn name(&self, site: SiteId) -> &str {
        self.plan.placement.site_name(site)
    }

    fn names(&self, sites: impl IntoIterator<Item = SiteId>) -> Vec<&str> {
        sites.into_iter().map(|site| self.name(site)).collect()
    }

    fn write_choice(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let explanation = &self.explanation;
        let of_copies = explanation.backedges.iter().filter(|backedge| backedge.is_copy).count();
        let (sites, edges, backedges) =
            (self.plan.placement.site_count(), explanation.edge_count, explanation.backedges.len());
        write!(out, "{sites} sites and {edges} edges, of which {backedges} are backedges")?;
        if explanation.copy_edge_count < edges {
            write!(
                out,
                " ({of_copies} of the {} that carry copies; the rest join groups)",
                explanation.copy_edge_count
            )?;
        }
        writeln!(out, ".")?;
        let Some(worst) = explanation.backedges.iter().max_by_key(|backedge| backedge.wait) else {
            return writeln!(out, "The copy graph has no cycle, so no write needs an eager peer.");
        };
        let reason = match (explanation.is_order_fixed, explanation.goal) {
            (true, _) => "The order is the one that the file gives under [settings].",
            (false, Goal::Paper) => {
                "The order was chosen for the fewest backedges, as in the paper (plan = \"paper\")."
            }
            (false, Goal::ShortWaits) => {
                "The order was chosen for short waits (plan = \"short-waits\"): first the longest, which sets the pace of\n\
                 busy rows everywhere, then the mean, the number of backedges and what an outage would refuse."
            }
        };
        writeln!(out, "{reason}")?;
        let (writer, holder) = (self.name(worst.writer), self.name(worst.holder));
        let round_trip = self.plan.round_trip(worst.writer, worst.holder);
        write!(out, "The longest wait is {:.0} ms, for a write at {writer} that {holder} holds: ", ms(worst.wait))?;
        match worst.wait > round_trip {
            true => writeln!(out, "{:.0} ms there and back, the rest for its clock.", ms(round_trip))?,
            false => writeln!(out, "one round trip.")?,
        }
        let (mean, local) = (ms(explanation.wait_mean), explanation.local_percent);
        writeln!(out, "Writes to copied rows wait {mean:.0} ms on average, and {local}% of them need no other site.")?;
        let stopped = self.plan.placement.sites().zip(explanation.outages.iter().map(|outage| outage.stopped));
        let mean = explanation.outages.iter().map(|outage| outage.stopped).sum::<f64>() / sites as f64;
        match stopped.max_by(|one, other| one.1.total_cmp(&other.1)).filter(|&(_, most)| most > 0.0) {
            Some((site, most)) => {
                let site = self.name(site);
                writeln!(
                    out,
                    "Losing one site stops {mean:.1}% of them elsewhere on average, and {most:.0}% if it is {site}."
                )
            }
            None => Ok(()),
        }
    }

    fn write_sites(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let (placement, explanation) = (&self.plan.placement, &self.explanation);
        let width = placement.sites().map(|site| self.name(site).len()).fold("parent".len(), usize::max);
        writeln!(
            out,
            "order  {:width$}  {:width$}  clock lag  waits on  stops  exposes  eager peers, and the wait in ms",
            "site", "parent"
        )?;
        for site in placement.sites() {
            let describe = |backedge: &Backedge| {
                let mark = if backedge.is_copy { "" } else { "*" };
                format!("{}{mark} {:.0}", self.name(backedge.holder), ms(backedge.wait))
            };
            let mut backedges = explanation.backedges_from(site).to_vec();
            let left_out = backedges.len().saturating_sub(LISTED_MAX);
            if left_out > 0 {
                backedges.sort_by_key(|backedge| std::cmp::Reverse(backedge.wait));
            }
            let mut peers: Vec<_> = backedges.iter().take(LISTED_MAX).map(describe).collect();
            peers.extend((left_out > 0).then(|| format!("and {left_out} more")));
            let Outage { stopped, exposed } = explanation.outages[placement.index(site)];
            writeln!(
                out,
                "{:5}  {:width$}  {:width$}  {:6.0} ms  {:8}  {stopped:4.0}%  {exposed:6.0}%  {}",
                self.plan.placement.index(site) + 1,
                self.name(site),
                explanation.tree[self.plan.placement.index(site)].map_or("-", |parent| self.name(parent)),
                ms(self.plan.lag(site)),
                explanation.waits_on[self.plan.placement.index(site)].len(),
                if peers.is_empty() { "-".into() } else { peers.join(", ") },
            )?;
        }
        writeln!(
            out,
            "\"Waits on\" counts a site's eager peers, and the sites that its clock follows while a write waits."
        )?;
        writeln!(
            out,
            "Losing a site \"stops\" that part of the load from writing copied rows, since the site is its eager peer.\n\
             It \"exposes\" another part, whose writes are refused only if they read its rows."
        )?;
        if explanation.backedges.iter().any(|backedge| !backedge.is_copy) {
            writeln!(out, "* Only for the rows of a group.")?;
        }
        Ok(())
    }

    fn write_forwarding(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let plan = &self.plan;
        let pairs =
            plan.placement.sites().flat_map(|from| plan.destinations(from).into_iter().map(move |to| (from, to)));
        let pairs = Vec::from_iter(pairs.map(|(from, to)| (plan.round_trip(from, to), from, to)));
        let Some(&(longest, from, to)) = pairs.iter().max() else { return Ok(()) };
        let (count, from, to) = (pairs.len(), self.name(from), self.name(to));
        writeln!(
            out,
            "\nWays to forward a write: {count}. The longest, from {from} to {to}, adds {:.0} ms.",
            ms(longest)
        )
    }

    fn write_routes(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let explanation = &self.explanation;
        let lazy = explanation.edge_count - explanation.backedges.len();
        let on_tree = lazy - explanation.shortcuts.len();
        write!(out, "The tree, given by the parents above, carries {on_tree} of the {lazy} lazy streams.")?;
        if !explanation.shortcuts.is_empty() && self.plan.placement.site_count() > ROUTES_SHOWN_MAX {
            return writeln!(out, " The others go direct, so as to delay no clock, and --json lists them.");
        }
        if !explanation.shortcuts.is_empty() {
            write!(out, " These go direct, so as to delay no clock:")?;
        }
        writeln!(out)?;
        for from_one in explanation.shortcuts.chunk_by(|one, other| one.0 == other.0) {
            let holders = self.names(from_one.iter().map(|shortcut| shortcut.1));
            writeln!(out, "  {} -> {}", self.name(from_one[0].0), holders.join(", "))?;
        }
        Ok(())
    }
}

/// All but the warnings, which belong on another channel.
impl fmt::Display for Planned {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        self.write_choice(out)?;
        writeln!(out)?;
        self.write_sites(out)?;
        writeln!(out)?;
        self.write_routes(out)?;
        self.write_forwarding(out)
    }
}

fn ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}
