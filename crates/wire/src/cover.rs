//! Which writes a site answers only once its holders can see them. `core/src/rules/fresh.rs` gives this its meaning.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use tidemark_base::{LayoutId, SiteId, Summary, TableId, Tick};

/// A writer's terms, as its log has them. The default covers every write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Cover {
    /// The tables whose writes are answered at once...
    #[n(0)]
    pub unawaited: BTreeSet<LayoutId>,
    /// ...unless they change one of these summaries...
    #[n(1)]
    pub summaries: BTreeSet<(TableId, Summary)>,
    /// ...or are ahead of the clock of one of these holders, which the writer's follows. Such a write waits for that holder.
    #[n(2)]
    pub followed: BTreeSet<SiteId>,
}

/// A writer's word to one holder that, for a while, it answers no covered write that the holder has not confirmed.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Assurance {
    /// It says nothing of the writes in or before this tick.
    #[n(0)]
    pub floor: Tick,
    /// As in [`Cover`].
    #[n(1)]
    pub unawaited: Vec<LayoutId>,
    /// The same, each with a floor of its own.
    #[n(2)]
    pub summaries: Option<Vec<(TableId, Summary, Tick)>>,
    /// Whether the holder is [followed](Cover::followed). From format 12.
    #[n(3)]
    pub follows: Option<bool>,
}

impl Cover {
    /// Covers all that either does.
    pub fn or(&self, other: &Self) -> Self {
        Self {
            unawaited: &self.unawaited & &other.unawaited,
            summaries: &self.summaries | &other.summaries,
            followed: &self.followed | &other.followed,
        }
    }

    /// As much of this as `other` covers too.
    pub fn within(&self, other: &Self) -> Self {
        let is_shared = |(table, summary): &&(TableId, Summary)| {
            !other.unawaited.contains(&table.layout) || other.summaries_of(*table).any(|it| it.covers(summary))
        };
        Self {
            unawaited: &self.unawaited | &other.unawaited,
            summaries: self.summaries.iter().filter(is_shared).cloned().collect(),
            followed: &self.followed & &other.followed,
        }
    }

    pub fn summaries_of(&self, table: TableId) -> impl Iterator<Item = &Summary> {
        self.summaries.range((table, Summary::default())..).take_while(move |it| it.0 == table).map(|it| &it.1)
    }
}
