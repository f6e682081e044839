//! What a plan means for those who write: who waits, for whom and for how long.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_base::{Plan, SiteId};

use crate::graph::{Graph, LOAD_WHOLE};
use crate::score::trip;
use crate::{Cluster, Goal};

#[derive(Debug)]
pub struct Explanation {
    pub goal: Goal,
    /// Whether the file gave the order.
    pub is_order_fixed: bool,
    /// By index: its parent in the tree.
    pub tree: Vec<Option<SiteId>>,
    /// The lazy edges whose streams do not follow the tree, as writer and holder.
    pub shortcuts: Vec<(SiteId, SiteId)>,
    /// Sorted by the ranks of writer and holder.
    pub backedges: Vec<Backedge>,
    pub edge_count: usize,
    /// The edges that `[copies]` asks for. The others join members of a group.
    pub copy_edge_count: usize,
    /// By index: all that a write there can wait on. These are its eager peers and, if it has any, the sites that its
    /// clock depends on.
    pub waits_on: Vec<Vec<SiteId>>,
    /// The part of the load, in percent, at sites whose writes to copied rows need no other site.
    pub local_percent: u64,
    /// The wait of a write to copied rows, averaged over the load, without contention.
    pub wait_mean: Duration,
    /// By index.
    pub outages: Vec<Outage>,
    pub warnings: Vec<String>,
}

/// What the loss of one site does to the others. Each is a part of the whole load, in percent.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Outage {
    /// At the sites whose copied rows it holds as an eager peer. None of those rows can be written.
    pub stopped: f64,
    /// At the rest of the sites that hold its rows. The writes that read those are refused.
    pub exposed: f64,
}

#[derive(Clone, Copy, Debug)]
pub struct Backedge {
    pub writer: SiteId,
    pub holder: SiteId,
    /// Whether `[copies]` asks for it. If not, only a group's rows cross it.
    pub is_copy: bool,
    /// How long a write waits for this holder's fence and for its own clock, without contention.
    pub wait: Duration,
}

impl Explanation {
    pub fn wait_max(&self) -> Duration {
        self.backedges.iter().map(|backedge| backedge.wait).max().unwrap_or_default()
    }

    pub fn backedges_from(&self, writer: SiteId) -> &[Backedge] {
        self.backedges
            .chunk_by(|one, next| one.writer == next.writer)
            .find(|run| run[0].writer == writer)
            .unwrap_or(&[])
    }

    /// How long a write waits that needs these eager peers.
    pub fn wait(&self, writer: SiteId, peers: &[SiteId]) -> Duration {
        let needed = self.backedges_from(writer).iter().filter(|backedge| peers.contains(&backedge.holder));
        needed.map(|backedge| backedge.wait).max().unwrap_or_default()
    }

    /// `order` lists the graph's sites by index.
    pub(crate) fn new(
        cluster: &Cluster,
        graph: &Graph,
        order: &[usize],
        plan: &Plan,
        tree: Vec<Option<SiteId>>,
    ) -> Self {
        let index = |site| plan.placement.index(site);
        let mut ids = vec![SiteId(0); order.len()];
        plan.placement.sites().for_each(|site| ids[order[index(site)]] = site);
        let (mut backedges, mut shortcuts) = (Vec::new(), Vec::new());
        let (mut eager_load, mut waits) = (0, 0);
        for (writer, &site) in plan.placement.sites().zip(order) {
            let mut copy_wait = None;
            for edge in &graph.holders[site] {
                let holder = ids[edge.site];
                if plan.placement.is_above(holder, writer) {
                    let wait =
                        trip(edge.delay, plan.lag(writer).as_micros() as i64, plan.lag(holder).as_micros() as i64);
                    copy_wait = copy_wait.max(edge.is_copy.then_some(wait));
                    let wait = Duration::from_micros(wait as u64);
                    backedges.push(Backedge { writer, holder, is_copy: edge.is_copy, wait });
                } else if tree[index(holder)] != Some(writer) && plan.relays(writer, holder).is_empty() {
                    shortcuts.push((writer, holder));
                }
            }
            eager_load += copy_wait.map_or(0, |_| graph.loads[site]);
            waits += copy_wait.unwrap_or(0) * graph.loads[site];
        }
        backedges.sort_by_key(|backedge| (index(backedge.writer), index(backedge.holder)));
        shortcuts.sort_by_key(|&(writer, holder)| (index(writer), index(holder)));
        let mut explanation = Self {
            goal: cluster.goal,
            is_order_fixed: cluster.order.is_some(),
            tree,
            shortcuts,
            waits_on: waits_on(plan, &backedges),
            backedges,
            edge_count: graph.edge_count(),
            copy_edge_count: graph.holders.iter().flatten().filter(|edge| edge.is_copy).count(),
            local_percent: (100 - (100 * eager_load + LOAD_WHOLE / 2) / LOAD_WHOLE) as u64,
            wait_mean: Duration::from_micros((waits / LOAD_WHOLE) as u64),
            outages: outages(graph, order),
            warnings: Vec::new(),
        };
        explanation.warnings.extend(explanation.waiting_on_everyone(plan));
        explanation
    }

    fn waiting_on_everyone(&self, plan: &Plan) -> Option<String> {
        let others = plan.placement.site_count() - 1;
        let site = plan
            .placement
            .sites()
            .find(|site| others > 0 && self.waits_on[plan.placement.index(*site)].len() == others)?;
        let remedy = match (self.goal, self.is_order_fixed) {
            (Goal::Paper, _) => {
                "`plan = \"short-waits\"` under [settings] avoids that if any order can. If none can, move"
            }
            (Goal::ShortWaits, true) => "The order is fixed under [settings]. If no other order avoids it, move",
            (Goal::ShortWaits, false) => "No order avoids it, because the sites all read each other's data. Move",
        };
        Some(format!(
            "a write at {} can wait on every other site, directly or through the chain of clocks. {remedy} the copies \
             that only read-only transactions need from [copies] to [report_copies].",
            plan.placement.site_name(site),
        ))
    }
}

fn outages(graph: &Graph, order: &[usize]) -> Vec<Outage> {
    let percent = |load: i64| 100.0 * load as f64 / LOAD_WHOLE as f64;
    let outage = |(index, &lost): (usize, &usize)| {
        let is_stopped = |site| order[index..].contains(&site) && graph.edge(site, lost).is_some_and(|it| it.is_copy);
        let stopped = graph.writers[lost].iter().filter(|edge| is_stopped(edge.site));
        let exposed = graph.holders[lost].iter().filter(|edge| edge.is_copy && !is_stopped(edge.site));
        Outage {
            stopped: percent(stopped.map(|edge| graph.loads[edge.site]).sum()),
            exposed: percent(exposed.map(|edge| graph.loads[edge.site]).sum()),
        }
    };
    order.iter().enumerate().map(outage).collect()
}

fn waits_on(plan: &Plan, backedges: &[Backedge]) -> Vec<Vec<SiteId>> {
    let (count, index) = (plan.placement.site_count(), |site| plan.placement.index(site));
    // By index and index: whether the first one's clock depends on the second.
    let mut depends: Vec<Vec<bool>> = Vec::new();
    for site in plan.placement.sites() {
        let mut row = vec![false; count];
        for writer in plan.placement.upstream(site) {
            row.iter_mut().zip(&depends[index(writer)]).for_each(|(ours, theirs)| *ours |= theirs);
            plan.relays(writer, site).iter().chain([&writer]).for_each(|other| row[index(*other)] = true);
        }
        depends.push(row);
    }
    let mut waits_on = vec![BTreeSet::new(); count];
    for backedge in backedges {
        let (set, row) = (&mut waits_on[index(backedge.writer)], &depends[index(backedge.writer)]);
        if set.is_empty() {
            set.extend((0..count).filter(|&other| row[other]));
        }
        set.insert(index(backedge.holder));
    }
    waits_on.into_iter().map(|set| set.into_iter().map(|index| plan.placement.site_at(index)).collect()).collect()
}
