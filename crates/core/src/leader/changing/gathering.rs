//! Takes in the furthest copy of a lost site's rows, without giving up this site's own until then.
//!
//! A copy that is a little behind gets the updates that it has missed (`site/tails.rs`). Any other is replaced (`site/shelf.rs`).

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_base::{Fragment, Moment, SiteId};
use tidemark_wire::change::{FillChunk, Replacement};
use tidemark_wire::event::Event;
use tidemark_wire::piece::StageId;
use tidemark_wire::stream::{Item, Update};

use crate::DiskError;
use crate::leader::{Host, Leader};

/// Rows come off the shelf this many times as fast as a fill may send them, since they need no scan and no link.
const SPEED_UP: u32 = 4;

impl Leader {
    /// Takes out of `chunk` whatever must not go into the rows now.
    pub(super) fn set_aside(&self, host: &Host, source: SiteId, chunk: &mut FillChunk) -> Replacement {
        let (placement, site, frontier) = (self.context.placement(), self.context.site, &self.pending.frontier);
        let Some(tables) = &frontier.new_copies.tables_kept else { return Replacement::default() };
        let is_done = frontier.new_copies.fill_from(source).is_done;
        if chunk.is_missed {
            // A deletion that hides an update which this site has had may be forgotten here.
            let is_new =
                |&Update { position, .. }: &Update| !frontier.inbox(placement.committer(position)).has_passed(position);
            chunk.items.retain(|item| !is_done && matches!(item, Item::Update(update) if is_new(update)));
            return Replacement::default();
        }
        let mut shelved = chunk.take_rows();
        // A source that has to begin anew sends everything again, if only the feeds are due.
        if is_done {
            return Replacement::default();
        }
        if chunk.resumes.is_some() {
            // The shelf may end in the first pieces of a long value, which comes again from its start.
            shelved.insert(0, Item::Discard { stage: StageId::RESEEDED_VERSION, fragments: Vec::new() });
        }
        let mut cleared = BTreeSet::new();
        if let Some(end) = &chunk.end {
            cleared.extend(
                tables.iter().flat_map(|&table| placement.owners().map(move |owner| Fragment { table, owner })),
            );
            cleared.extend(host.replica.state.feed.ends().map(|((fragment, ..), _)| fragment));
            cleared.extend(frontier.deletions().map(|(fragment, _)| fragment));
            cleared.retain(|&it| placement.fills(source, site, it) && !end.kept.contains(&placement.key_of(it)));
        }
        Replacement { shelved, cleared: Vec::from_iter(cleared) }
    }

    /// Puts the next chunk of a copy that has come whole into the rows, once the store has removed the old one.
    pub(super) fn unshelve(&mut self, host: &Host) -> Result<(), DiskError> {
        let Some((source, shelf)) = self.pending.frontier.new_copies.next_to_unshelve() else {
            self.unshelve_at = Moment::MAX;
            return Ok(());
        };
        let (view, tuning) = (&host.replica.view, &self.context.tuning);
        if host.now >= self.unshelve_at || self.unshelve_at == Moment::MAX {
            self.unshelve_at = host.now + tuning.clocks.entry_interval;
            let is_stored =
                view.context.step() == self.context.step() && view.frontier.new_copies.fill_from(source).is_done;
            let items = if is_stored { shelf.read_next(source, &*view.store)? } else { Vec::new() };
            if is_stored && !self.must_drop(host, &items) {
                let pace = tuning.upkeep.fill_rows_per_second.max(1).saturating_mul(SPEED_UP);
                self.unshelve_at = host.now + Duration::from_secs(1) * items.len() as u32 / pace;
                self.pending.record(Event::Unshelve { source, items });
            }
        }
        Ok(())
    }
}
