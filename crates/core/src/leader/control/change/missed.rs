//! The updates of a lost site that another holder has missed, and that this site still has. They spare that one a fill.

use std::collections::VecDeque;

use tidemark_base::{LayoutId, OwnerId, SiteId};
use tidemark_wire::stream::{Item, StreamNumber, Update};

use crate::replica::Replica;

#[derive(Default)]
pub(super) struct Missed {
    /// The copies that they bring level with this site's.
    pub copies: Vec<(LayoutId, OwnerId)>,
    /// Those that have yet to be sent.
    updates: VecDeque<Update>,
}

impl Missed {
    pub fn by(holder: SiteId, Replica { context, state, .. }: &Replica) -> Self {
        let (mut missed, placement) = (Self::default(), context.placement());
        let change = context.change.iter().filter(|_| state.frontier.new_copies.tables_kept.is_some());
        for loss in change.flat_map(|(change, _)| change.new.placement.losses()) {
            let Some(end) = loss.ends.as_ref().and_then(|ends| ends.get(&holder)) else { continue };
            let Some(updates) = state.tails.since(loss.site, StreamNumber(end.record)) else { continue };
            let copies = Vec::from_iter(loss.copies_trailing(holder, context.site));
            let is_due = |fragment| {
                copies.contains(&placement.key_of(fragment))
                    && placement.fills(context.site, holder, fragment)
                    && !state.frontier.is_dropped_by(fragment.table, state.history.retention.horizon)
            };
            missed.updates.extend(updates.filter_map(|update| update.part_in(is_due)));
            missed.copies.extend(copies);
        }
        #[cfg(debug_assertions)]
        missed.updates.pop_back_if(|_| crate::Mistake::OmitLastMissedUpdate.is_planted());
        missed
    }

    /// An earlier attempt has sent all that these `copies` had missed.
    pub fn sent_for(copies: Vec<(LayoutId, OwnerId)>) -> Self {
        Self { copies, updates: VecDeque::new() }
    }

    pub fn is_sent(&self) -> bool {
        self.updates.is_empty()
    }

    pub fn next_chunk(&mut self, bytes_max: usize) -> Vec<Item> {
        let (mut items, mut bytes) = (Vec::new(), 0);
        while let Some(update) = self.updates.pop_front_if(|_| bytes < bytes_max) {
            bytes += update.bytes();
            items.push(Item::Update(update));
        }
        items
    }
}
