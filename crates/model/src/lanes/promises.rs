//! What a writer has promised about the row, the notices that change that, and the two rules.

use super::scenario::{Mistake, Scenario};

/// A site's rank in the order.
pub type Site = usize;
pub type Tick = u8;
/// Names a fence, or one stay in the late lane.
pub type Id = u8;
pub type Sites = [bool; SITES];

pub const SITES: usize = 3;

/// How much of the row a read uses, as with `free > 0`, `free >= 5` and `free`. Each covers those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Detail {
    Narrow,
    Wide,
    Whole,
}

/// Without the core's counter: commits in one lane and tick are in order by construction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub tick: Tick,
    rank: u8,
    pub place: Place,
}

/// Within one site's part of a tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Place {
    /// Where a fence starts.
    #[default]
    Start,
    Early,
    Late,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Marks {
    pub late: Tick,
    pub summary: Tick,
    pub early: Tick,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Promises {
    pub marks: Marks,
    pub late: Option<LateFragment>,
    pub fences: Vec<Fence>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LateFragment {
    pub id: Id,
    pub from: Tick,
    pub missing: Sites,
    pub summary: Option<Detail>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fence {
    pub id: Id,
    pub start: Tick,
}

/// A fence as its writer's leader knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HeldFence {
    pub id: Id,
    pub start: Tick,
    /// Whether the eager peers were asked for it.
    pub is_asked: bool,
    pub is_announced: bool,
    pub missing: Sites,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Notice {
    Ask(Fence),
    Announce(Fence),
    Postpone(Fence),
    Lift(Id),
    LiftAll,
    MoveToLate(LateFragment),
    MoveToEarly,
    ReseedEnd(Promises),
}

impl Detail {
    pub(super) const ALL: [Self; 3] = [Self::Narrow, Self::Wide, Self::Whole];
}

impl Position {
    pub const MAX: Self = Self::end_of(Tick::MAX);

    pub fn new(tick: Tick, site: Site, place: Place) -> Self {
        Self { tick, rank: site as u8, place }
    }

    pub const fn end_of(tick: Tick) -> Self {
        Self { tick, rank: u8::MAX, place: Place::Late }
    }
}

impl Marks {
    pub fn all(mark: Tick) -> Self {
        Self { late: mark, summary: mark, early: mark }
    }

    pub fn raised_to(self, other: Self) -> Self {
        let Self { late, summary, early } = other;
        Self { late: self.late.max(late), summary: self.summary.max(summary), early: self.early.max(early) }
    }
}

impl Promises {
    /// **The read rule**: the newest position at which these promises of `writer`'s let `holder` read in this detail.
    pub fn read_rule(&self, scenario: &Scenario, (writer, holder): (Site, Site), needed: Detail) -> Position {
        let mark = match self.late {
            None => (writer < holder).then_some(self.marks.early),
            Some(late) => {
                let is_summarized = late.summary.is_some_and(|kept| match scenario.mistake {
                    Some(Mistake::ReadRowBySummaryMark) => true,
                    Some(Mistake::ReadWiderThanPromised) => needed != Detail::Whole,
                    _ => kept >= needed,
                });
                let guess = Tick::from(scenario.makes(Mistake::TrustTheTimetable));
                Some((if is_summarized { self.marks.summary } else { self.marks.late + guess }).max(late.from - 1))
            }
        };
        let is_ignored = scenario.makes(if writer == holder { Mistake::IgnoreOwnFence } else { Mistake::IgnoreFence });
        let starts = self.fences.iter().filter(|_| !is_ignored).map(|it| Position::new(it.start, writer, Place::Start));
        starts.chain(mark.map(Position::end_of)).min().unwrap_or(Position::MAX)
    }

    /// **The write rule**, for a site whose own promises these are.
    pub fn write_rule(
        &self,
        scenario: &Scenario,
        writer: Site,
        held: &[HeldFence],
        at: Position,
        shows_in: Detail,
    ) -> bool {
        let is_behind_announced = self.fences.iter().any(|fence| fence.start <= at.tick);
        if let Some(late) = self.late {
            let is_granted = !late.missing.contains(&true) || scenario.makes(Mistake::LateWithoutGrant);
            let has_begun = at.place == Place::Late
                && is_granted
                && (at.tick >= late.from || scenario.makes(Mistake::WriteBehindEarlyMark));
            let changes_summary = late.summary >= Some(shows_in) && !scenario.makes(Mistake::ChangeSummaryUnfenced);
            return has_begun && (!changes_summary || at.tick > self.marks.summary || is_behind_announced);
        }
        let has_grants = held.iter().any(|it| it.is_asked && !it.missing.contains(&true) && it.start <= at.tick);
        let is_announced = is_behind_announced || has_grants && scenario.makes(Mistake::GrantExcusesAnnouncing);
        let is_granted = has_grants || is_behind_announced && scenario.makes(Mistake::AnnounceOnBackedge);
        (at.tick > self.marks.early || is_announced) && (scenario.eager_peers(writer).next().is_none() || is_granted)
    }

    /// Takes in a notice that means the same to every site.
    pub fn apply(&mut self, notice: &Notice) {
        match *notice {
            Notice::Announce(fence) => self.fences.push(fence),
            Notice::Postpone(Fence { id, start }) => {
                self.fences.iter_mut().filter(|it| it.id == id).for_each(|it| it.start = it.start.max(start));
            }
            Notice::Lift(id) => self.fences.retain(|fence| fence.id != id),
            Notice::LiftAll => self.fences.clear(),
            Notice::MoveToLate(late) => self.late = Some(late),
            Notice::MoveToEarly => self.late = None,
            Notice::Ask(_) | Notice::ReseedEnd(_) => {}
        }
    }

    /// Takes in a notice of `writer`'s at `holder`, whose early clock is at `clock`. Returns what the holder grants.
    pub fn take(
        &mut self,
        scenario: &Scenario,
        (writer, holder): (Site, Site),
        clock: Tick,
        notice: &Notice,
    ) -> Option<Fence> {
        match notice {
            Notice::Ask(wanted) => {
                let soonest = if writer > holder { clock } else { clock + 1 };
                let granted = Fence { start: soonest.max(wanted.start), ..*wanted };
                self.fences.push(granted);
                return Some(granted);
            }
            Notice::MoveToLate(late) => return self.take_late(scenario, holder, clock, *late),
            Notice::ReseedEnd(current) => {
                self.marks = self.marks.raised_to(current.marks);
                self.fences.clone_from(&current.fences);
                self.fences.retain(|_| !scenario.makes(Mistake::ReseedDropsAnnouncedFences));
                match current.late {
                    _ if scenario.makes(Mistake::ReseedKeepsOldTerms) => {}
                    Some(late) => return self.take_late(scenario, holder, clock, late),
                    None => self.late = None,
                }
            }
            Notice::LiftAll if scenario.makes(Mistake::LiftAllEndsTerms) => {
                (self.late, self.fences) = (None, Vec::new())
            }
            _ => self.apply(notice),
        }
        None
    }

    fn take_late(&mut self, scenario: &Scenario, holder: Site, clock: Tick, late: LateFragment) -> Option<Fence> {
        let from = match self.late.filter(|known| known.id == late.id) {
            Some(known) => known.from.max(late.from),
            None if late.missing[holder] => late.from.max(clock + 1),
            None => late.from,
        };
        self.late = Some(LateFragment { from, ..late });
        let start = if scenario.makes(Mistake::LateBeforeGrantedStart) { 0 } else { from };
        late.missing[holder].then_some(Fence { id: late.id, start })
    }
}

pub fn among(sites: impl IntoIterator<Item = Site>) -> Sites {
    let mut is_among = [false; SITES];
    sites.into_iter().for_each(|site| is_among[site] = true);
    is_among
}
