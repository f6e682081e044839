//! What a run may ask about the cluster. Rows are read and written through [`Access`](crate::Access).
//!
//! No question here is a read: none waits, fails or changes anything.

use crate::{Fragment, Mode, OwnerId, Placement, Position, SiteId, Summary, TableId};

/// The cluster as one run sees it, from its site and at its position.
pub trait ClusterView {
    fn placement(&self) -> &Placement;

    /// The site that this runs at.
    fn site(&self) -> SiteId;

    /// The site that the client is connected to. What a statement means goes by this one, wherever it runs.
    fn client_site(&self) -> SiteId {
        self.site()
    }

    /// The site whose rows it may write. That is another only for a snapshot on which a forwarded block is rehearsed.
    fn writing_site(&self) -> SiteId {
        self.site()
    }

    /// The site at which the client's transaction could write `fragment`, if it cannot here.
    fn destination(&self, _fragment: Fragment) -> Option<SiteId> {
        None
    }

    /// Whether this site holds these rows. That includes report copies, even for a transaction that may not read them: it must be
    /// refused, and not see fewer rows.
    fn holds(&self, fragment: Fragment) -> bool;

    /// The owners whose rows of `table` it [holds](Self::holds), in the order of their names.
    fn owners(&self, table: TableId) -> Vec<OwnerId> {
        self.placement().owners().filter(|&owner| self.holds(Fragment { table, owner })).collect()
    }

    /// The one site whose advisory locks count for the whole cluster. There is none while a change of placement moves that role.
    fn keeper_of_locks(&self) -> Option<Keeper> {
        Some(Keeper { site: self.site(), turn: 0 })
    }

    /// Nothing newer may be stored.
    fn format(&self) -> crate::Format {
        crate::Formats::KNOWN.newest
    }

    /// When `tidemark upgrade` first ran since this site was in a format before 12, if it ever was. The last tick if that is still to come.
    fn upgraded_at(&self) -> Option<crate::Tick> {
        None
    }

    /// What [that](crate::Access::read_without) was last given.
    fn sites_away(&self) -> &[SiteId] {
        &[]
    }

    /// Whether `fragment`, at this run's position, is what a lost site has left, and may disagree with its table's other fragments.
    fn may_be_torn(&self, _fragment: Fragment) -> bool {
        false
    }

    /// Whether this site can show `fragment` [without those sites](crate::Access::read_without). If so, how many of their records
    /// it has had. Of two holders, the one with more has the better copy.
    fn remains_of(&self, _fragment: Fragment) -> Option<u64> {
        None
    }

    /// Whether this site's copy of `fragment` has every write up to the run's position.
    fn has_whole_copy(&self, _fragment: Fragment) -> bool {
        false
    }

    /// Whether a survivor's write to rows of `owner` at `position` came after they were gathered from a lost site's holders.
    fn follows_gathering(&self, _owner: OwnerId, _position: Position) -> bool {
        false
    }

    /// Whether a change of the schema would be in force everywhere from its own position on, as with one site and one lane.
    fn is_schema_change_immediate(&self) -> bool {
        false
    }

    /// How fresh this node's copy of `fragment` is, if it holds one. This is no read: it never waits.
    fn copy_state(&self, fragment: Fragment) -> Option<CopyState>;

    /// The lane in which `writer` writes `fragment`, as this node last heard. `None` if this site has only one lane. This is
    /// no read, and serves only to explain.
    fn lane_terms(&self, _writer: SiteId, _fragment: Fragment) -> Option<LaneTerms> {
        None
    }
}

/// How one writer writes one fragment, where sites have two lanes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LaneTerms {
    Early,
    /// With the summary that it changes only behind a fence, if it has promised one.
    Late(Option<Summary>),
}

/// One row of `tidemark.copies`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyState {
    pub mode: Mode,
    pub complete_through: Position,
    pub lag_ms: u64,
    /// The holders that would be eager peers of a write here, but are lost and have been suspended.
    pub suspended: Vec<SiteId>,
}

/// See [`ClusterView::keeper_of_locks`].
#[derive(Clone, Copy, Debug)]
pub struct Keeper {
    pub site: SiteId,
    /// Tells this time that it has the role from an earlier one.
    pub turn: u32,
}
