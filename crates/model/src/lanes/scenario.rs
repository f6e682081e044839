//! The bounds of one search, and the mistakes that it can plant.

use super::promises::{Detail, Site, Tick};

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub(super) writers: &'static [Site],
    /// The writers are among them.
    pub(super) holders: &'static [Site],
    /// Clocks run from 1 to this.
    pub(super) last_tick: Tick,
    /// The summaries that a writer may promise.
    pub(super) summaries: &'static [Option<Detail>],
    pub(super) allowance: Allowance,
    pub(super) mistake: Option<Mistake>,
}

/// How often each thing may happen, over all sites. Clocks move, and lanes split and join, as often as the ticks allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Allowance {
    /// Moves to the late lane, changes of the summary, and repeats of either. Moves back are not counted.
    pub terms: u8,
    pub fences: u8,
    pub postponements: u8,
    pub failovers: u8,
    pub reseeds: u8,
}

/// A way to get the rules wrong, which the check must find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    /// A sell-out commits like any other late write.
    ChangeSummaryUnfenced,
    IgnoreFence,
    /// The early lane reads past a fence of its own site's late lane.
    IgnoreOwnFence,
    /// A fence is announced to start at the summary mark, and not above it.
    FenceBehindMark,
    /// A fence on a late row starts above the summary mark, but before the row's stay. It outlasts the stay, and is used.
    FenceBeforeStay,
    ReadRowBySummaryMark,
    /// A reader that needs a wide summary goes by the mark of a narrow one.
    ReadWiderThanPromised,
    /// A fragment that has just moved is written at once, below the early mark that its holders had.
    WriteBehindEarlyMark,
    /// A reader takes a writer to have reached its next stop, without waiting for the mark that says so.
    TrustTheTimetable,
    EarlyLaneIgnoresLate,
    LateBeforeGrantedStart,
    /// A holder grants a start above its late clock, although its early lane has read further.
    GrantByLateClock,
    /// A fragment is written before a holder on a backedge has granted anything.
    LateWithoutGrant,
    /// A second stay in the late lane has the id of the first, and so takes its grant.
    ReuseStayIds,
    NarrowSummaryAtOnce,
    /// A late write to an early row is only announced, although a holder on a backedge has no mark for it.
    AnnounceOnBackedge,
    /// A late write to an early row has its grants, but no fence at the lazy holders or in its own site.
    GrantExcusesAnnouncing,
    /// A holder is told of a postponement, and the writer keeps the old start.
    WriteBeforePostponedStart,
    /// The late clock, or the summary mark, passes the early mark.
    LatePassesEarly,
    /// A holder takes a new leader's `LiftAll` to end the late terms too.
    LiftAllEndsTerms,
    /// A new leader lifts its predecessor's announced fences only at the holders, and goes on using them.
    LiftAllSparesOwnFences,
    ReseedDropsAnnouncedFences,
    /// The end of a reseed brings the marks, but leaves the terms as the holder last heard them.
    ReseedKeepsOldTerms,
    /// A writer goes on using a granted fence, although the end of a reseed lifts it.
    ReseedKeepsGrants,
}

const NARROW: Option<Detail> = Some(Detail::Narrow);
const NOTHING: Allowance = Allowance { terms: 0, fences: 0, postponements: 0, failovers: 0, reseeds: 0 };

impl Scenario {
    /// A row with a lazy holder sells out, under summaries that widen and narrow, and moves between the lanes.
    pub const LAZY: Self = Self {
        writers: &[0],
        holders: &[0, 1],
        last_tick: 4,
        summaries: &[None, NARROW, Some(Detail::Wide)],
        allowance: Allowance { terms: 3, fences: 2, postponements: 1, ..NOTHING },
        mistake: None,
    };

    /// The same with a holder on a backedge, which must grant each stay in the late lane, and fences on early rows.
    pub const BACKEDGE: Self = Self {
        writers: &[1],
        summaries: &[None, NARROW],
        allowance: Allowance { terms: 2, fences: 1, ..NOTHING },
        ..Self::LAZY
    };

    /// One holder of each kind, so that a fence or a stay starts later at one than the other was first told.
    pub const BOTH_EDGES: Self = Self {
        holders: &[0, 1, 2],
        summaries: &[NARROW],
        allowance: Allowance { terms: 1, fences: 1, postponements: 1, ..NOTHING },
        ..Self::BACKEDGE
    };

    /// Two sites write the row, and each chooses its lane alone.
    pub const GROUP: Self = Self {
        writers: &[0, 1],
        last_tick: 3,
        summaries: &[NARROW],
        allowance: Allowance { terms: 2, fences: 1, ..NOTHING },
        ..Self::LAZY
    };

    pub const FAILOVER: Self = Self {
        last_tick: 3,
        summaries: &[NARROW],
        allowance: Allowance { terms: 1, fences: 2, failovers: 1, ..NOTHING },
        ..Self::BACKEDGE
    };

    /// Either stream loses its notices: the writer's terms and fences, or the holder's grants.
    pub const RESEED: Self = Self {
        holders: &[0, 1, 2],
        allowance: Allowance { terms: 2, fences: 1, reseeds: 1, ..NOTHING },
        ..Self::FAILOVER
    };

    pub const ALL: [(&str, Self); 6] = [
        ("lanes-lazy", Self::LAZY),
        ("lanes-backedge", Self::BACKEDGE),
        ("lanes-both-edges", Self::BOTH_EDGES),
        ("lanes-group", Self::GROUP),
        ("lanes-failover", Self::FAILOVER),
        ("lanes-reseed", Self::RESEED),
    ];

    pub fn with(self, mistake: Mistake) -> Self {
        Self { mistake: Some(mistake), ..self }
    }

    /// The same with one more tick.
    pub fn enlarged(self) -> Self {
        Self { last_tick: self.last_tick + 1, ..self }
    }

    pub(super) fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    pub(super) fn audience(&self, writer: Site) -> impl Iterator<Item = Site> + use<> {
        self.holders.iter().copied().filter(move |&holder| holder != writer)
    }

    /// The holders on a backedge.
    pub(super) fn eager_peers(&self, writer: Site) -> impl Iterator<Item = Site> + use<> {
        self.audience(writer).filter(move |&holder| holder < writer)
    }
}
