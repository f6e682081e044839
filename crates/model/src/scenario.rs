//! The bounds of one search. Everything at once has too many states for a test, so each test spends them on one thing.

use crate::frontier::Tick;
use crate::placement::{Key, SITES, Site};

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub(crate) keys: &'static [Key],
    /// Clocks run from 1 to this.
    pub(crate) last_tick: Tick,
    /// The latest start that a writer may ask for.
    pub(crate) wanted_max: Tick,
    pub(crate) allowance: Allowance,
    /// The site whose leader may fail.
    pub(crate) failing: Option<Site>,
    /// How many entries that leader may have uncommitted.
    pub(crate) uncommitted_max: usize,
    pub(crate) mistake: Option<Mistake>,
}

/// How often each thing may happen, over all sites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Allowance {
    pub writes: u8,
    pub asks: u8,
    pub postponements: u8,
    pub failovers: u8,
}

/// A way to get the rules wrong, which the check must find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    IgnoreFence,
    SkipClockWait,
    ReadPastMark,
    LiftBeforeUpdate,
    /// A site vouches for the tick that it is still in.
    MarkAtClock,
    /// A leader sends the mark of a clock that a failover could take back.
    MarkBeforeCommit,
    /// A holder lets a writer above it start in the holder's present tick, where that writer's positions come first.
    FenceFromAboveInSameTick,
    /// A new leader numbers its fences as the last did, and takes a grant that was meant for that one.
    ReuseFenceIds,
    PostponeBeforeUpdate,
    WriteBeforePostponedStart,
    /// A grant that crossed a postponement puts the start back.
    GrantUndoesPostponement,
}

impl Scenario {
    /// Two lazy edges and the backedge that closes them.
    pub const CYCLE: Self = Self {
        keys: &[Key::Berth, Key::Route, Key::Slot],
        last_tick: 3,
        wanted_max: 1,
        allowance: Allowance { writes: 3, asks: 1, postponements: 0, failovers: 0 },
        failing: None,
        uncommitted_max: 2,
        mistake: None,
    };

    /// One key with two writers, one of which needs fences at two sites.
    pub const GROUP: Self = Self {
        keys: &[Key::Pool],
        allowance: Allowance { writes: 3, asks: 1, postponements: 0, failovers: 0 },
        ..Self::CYCLE
    };

    /// A fence at two sites that is used, postponed and used again.
    pub const POSTPONING: Self = Self {
        keys: &[Key::Pool],
        allowance: Allowance { writes: 2, asks: 1, postponements: 1, failovers: 0 },
        ..Self::CYCLE
    };

    /// Two sites fence each other, up and down the order, as they may while the order is being changed.
    pub const MUTUAL: Self = Self {
        keys: &[Key::Mutual],
        last_tick: 2,
        allowance: Allowance { writes: 2, asks: 2, postponements: 0, failovers: 0 },
        ..Self::CYCLE
    };

    /// The leader at the writing end of the backedge fails, with fences that it has asked for ahead or postponed.
    pub const WRITER_FAILOVER: Self = Self {
        keys: &[Key::Slot],
        wanted_max: 2,
        allowance: Allowance { writes: 2, asks: 2, postponements: 1, failovers: 1 },
        failing: Some(2),
        ..Self::CYCLE
    };

    /// The leader fails at the site that grants the fences and sends the marks.
    pub const HOLDER_FAILOVER: Self = Self {
        keys: &[Key::Pool],
        last_tick: 2,
        allowance: Allowance { writes: 2, asks: 1, postponements: 0, failovers: 1 },
        failing: Some(0),
        ..Self::CYCLE
    };

    /// The cycle, the group, a lost site and a failover in one run, with few ticks.
    pub const TOGETHER: Self = Self {
        keys: &[Key::Berth, Key::Route, Key::Slot, Key::Pool],
        last_tick: 2,
        allowance: Allowance { writes: 2, asks: 1, postponements: 0, failovers: 1 },
        failing: Some(2),
        uncommitted_max: 1,
        ..Self::CYCLE
    };

    pub const ALL: [(&str, Self); 7] = [
        ("cycle", Self::CYCLE),
        ("group", Self::GROUP),
        ("postponing", Self::POSTPONING),
        ("mutual", Self::MUTUAL),
        ("writer-failover", Self::WRITER_FAILOVER),
        ("holder-failover", Self::HOLDER_FAILOVER),
        ("together", Self::TOGETHER),
    ];

    pub fn with(self, mistake: Mistake) -> Self {
        Self { mistake: Some(mistake), ..self }
    }

    /// The same with one more tick and one more uncommitted entry.
    pub fn enlarged(self) -> Self {
        Self { last_tick: self.last_tick + 1, uncommitted_max: self.uncommitted_max + 1, ..self }
    }

    /// The sites that hold any of its keys.
    pub(crate) fn sites(&self) -> impl Iterator<Item = Site> {
        (0..SITES).filter(|site| self.keys.iter().any(|key| key.holders().contains(site)))
    }

    pub(crate) fn is_marked(&self, writer: Site, holder: Site) -> bool {
        self.keys.iter().any(|key| key.is_marked(writer, holder))
    }
}
