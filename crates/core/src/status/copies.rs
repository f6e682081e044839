//! How far behind a node's copies are, and the fences on them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_base::{Fragment, Holding, Keys, LayoutId, Mode, Moment, SiteId, Span, TableId};
use tidemark_wire::promises::FenceKind;

use crate::View;
use crate::rules::Read;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyStatus {
    /// `None` for the tables that the cluster file does not name.
    pub table: Option<String>,
    pub owner: String,
    pub mode: Mode,
    pub lag_ms: u64,
    /// A position.
    #[serde(default)]
    pub complete_through: String,
    /// If it has several writers: those that it waits for, by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub awaited: BTreeMap<String, AwaitedWriter>,
}

/// How far a copy has one writer's updates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitedWriter {
    pub lag_ms: u64,
    /// A position.
    pub complete_through: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FenceStatus {
    pub writer: String,
    pub spans: usize,
    pub age_ms: u64,
    /// Whether it covers a crowded fragment for all its writers, and is postponed instead of lifted.
    pub standing: bool,
}

impl View {
    pub(crate) fn copies(&self, now: Moment) -> Vec<CopyStatus> {
        let placement = self.context.placement();
        let describe = |(layout, owner, holding): (_, _, &Holding)| {
            // One layout's tables differ only in their fences and lanes, so the oldest of its writers' stands for all.
            let is_here = |span: &Span| span.fragment().table.layout == layout && span.fragment().owner == owner;
            let fences =
                placement.writers(owner).iter().flat_map(|&writer| self.frontier.inbox(writer).promises.fences.iter());
            let fenced = fences.flat_map(|fence| fence.spans.iter().filter(|span| is_here(span)).map(Span::fragment));
            let late = placement.writers(owner).iter().flat_map(|&it| self.frontier.inbox(it).promises.late.keys());
            let late = late.copied().filter(|it| it.table.layout == layout && it.owner == owner);
            let any = Fragment { table: TableId { layout, serial: 0 }, owner };
            let fragments = fenced.chain(late).chain([any]).collect::<BTreeSet<_>>();
            let states = Vec::from_iter(fragments.iter().filter_map(|&fragment| self.copy_state(now, fragment)));
            CopyStatus {
                table: placement.layout_name(layout).map(str::to_owned),
                owner: placement.owner_name(owner).to_owned(),
                mode: placement.shown_mode(owner, holding),
                lag_ms: states.iter().map(|it| it.lag_ms).max().unwrap_or_default(),
                complete_through: states.iter().map(|it| it.complete_through).min().unwrap_or_default().to_string(),
                awaited: match placement.writers(owner) {
                    [_] => BTreeMap::new(),
                    _ => self.awaited_writers(now, holding, &fragments),
                },
            }
        };
        let homes =
            placement.owners().filter(|it| self.frontier.schema.contains_key(&Fragment::home_marker(SiteId(it.0))));
        let of_homes = homes.filter_map(|owner| {
            let table = TableId { layout: LayoutId::HOME, serial: 0 };
            let holding = self.context.holding(Fragment { table, owner }).filter(|it| !it.is_writable())?;
            Some((LayoutId::HOME, owner, holding))
        });
        placement.holdings(self.site()).chain(of_homes).map(describe).collect()
    }

    fn awaited_writers(
        &self,
        now: Moment,
        holding: &Holding,
        fragments: &BTreeSet<Fragment>,
    ) -> BTreeMap<String, AwaitedWriter> {
        let (placement, mut ends) = (self.context.placement(), BTreeMap::new());
        for span in fragments.iter().map(|it| it.span()) {
            let whole = Read::whole(Keys::Span(&span.start, &span.end));
            for limit in self.frontier.limits(placement, holding, whole, self.position()) {
                let end = ends.entry(limit.writer).or_insert(limit.through);
                *end = limit.through.min(*end);
            }
        }
        BTreeMap::from_iter(ends.into_iter().map(|(writer, end)| {
            let lag_ms = self.time.at(now).since(end.tick).as_millis() as u64;
            (self.context.name(writer).to_owned(), AwaitedWriter { lag_ms, complete_through: end.to_string() })
        }))
    }

    pub(crate) fn fences(&self, now: Moment) -> Vec<FenceStatus> {
        let of_writer = |writer| {
            self.frontier.inbox(writer).promises.fences.iter().map(move |fence| FenceStatus {
                writer: self.context.name(writer).to_owned(),
                spans: fence.spans.len(),
                age_ms: self.time.at(now).since(fence.start.tick).as_millis() as u64,
                standing: fence.kind == FenceKind::Standing,
            })
        };
        self.frontier.inboxes.fencing().flat_map(of_writer).collect()
    }
}
