//! The transactions of one role that begin alike: what they cost, how many come, and how many may be under way.

use std::time::Duration;

use tidemark_base::Moment;
use tidemark_core::Strain;

use super::line::Line;

/// Rates are means over about this long.
pub const MEMORY: Duration = Duration::from_millis(300);
/// Nothing is held back while it gets through this soon. The stages work in batches, so shorter queues would get less done.
const STAY_MIN: Duration = Duration::from_millis(60);
const PLACES_MIN: f32 = 2.0;
/// One quick writer can still be too much for its holders. A limit below one is the share of the beats in which one may be inside.
const SHARE_MIN: f32 = 0.1;
/// Each beat in a row that moves the limit the same way moves it further by so much, up to a most. The signs tell of what was let in
/// ten or twenty beats ago, so a limit that grew quickly from the start would be several times too high before they came.
const SHRINKING: f32 = 0.01;
const GROWTH: f32 = 0.003;
const STEP_MAX: f32 = 0.14;
/// Smaller limits grow faster, and larger ones more slowly, so that those of a site's nodes come together.
const USUAL_PLACES: f32 = 16.0;
/// A crowd's answers come in batches, and tell of what was let in a second ago. So its limit moves far more slowly.
const CROWD_SHRINKING: f32 = 0.98;
const CROWD_GROWTH: f32 = 1.008;
const CROWDING_LIFE: Duration = Duration::from_millis(500);
/// It grows like any other once a whole batch has had no such answer.
const CROWDING_OVER: Duration = Duration::from_millis(1400);
/// The limit ends once nobody has had to wait for this long.
const CALM: Duration = Duration::from_millis(400);

/// Where work that has begun can queue.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    ClientThreads,
    Leader,
    /// The sites that copy this one's wide writes.
    Holders,
}

/// Of one transaction.
#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub statements: u32,
    has_answer: bool,
    /// At the leader, and how much of that was wide. It says so only while it is strained.
    work: Option<[f32; 2]>,
}

/// What the signs of a beat say of a kind.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Blame {
    #[default]
    None,
    /// An earlier sign stands, and there is no news.
    Standing,
    /// A crowd of its kind waits too long for other sites.
    Crowds,
    /// It fills a stage of its own site.
    Fills,
    /// It harms other sites, however quick it is here.
    Spreads,
}

/// Whether something has no time to spare.
#[derive(Default)]
pub struct Sign {
    /// Since the last beat: above zero if most news said so, and None if there was none.
    balance: Option<i32>,
    stands_until: Moment,
}

/// Of things a second.
#[derive(Default)]
pub struct Rate {
    pub since_beat: u32,
    pub mean: f32,
}

#[derive(Default)]
pub struct Kind {
    /// Those of the present generation, and of the one before.
    pub places: [usize; 2],
    pub line: Line,
    pub offered: Rate,
    pub done: Rate,
    /// Above zero if enough of the last answers have said that a crowd of them waits too long for other sites, and when one last did.
    crowding: (f32, Moment),
    pub blame: Blame,
    /// The mean, by [`Stage`].
    costs: [Option<f32>; 3],
    limit: Option<f32>,
    /// The share by which it last moved. It is below zero while the limit shrinks.
    step: f32,
    /// For how many beats one has been inside, beyond such a share.
    overdraft: f32,
    limited_until: Moment,
}

impl Stage {
    pub const ALL: [Self; 3] = [Self::ClientThreads, Self::Leader, Self::Holders];
}

impl Cost {
    pub fn add_answer(&mut self, strain: Option<Strain>) {
        self.has_answer = true;
        if let Some(Strain { work, is_wide, .. }) = strain {
            // An earlier release says only which are wide.
            let work = work.unwrap_or(if is_wide { 64 } else { 1 }) as f32;
            let [all, wide] = self.work.unwrap_or_default();
            self.work = Some([all + work, if is_wide { wide + work } else { wide }]);
        }
    }
}

impl Sign {
    pub fn note(&mut self, votes: i32) {
        *self.balance.get_or_insert(0) += votes;
    }

    /// Ends a beat. The answers of a busy leader come in clumps, so with no news a sign stands for its `life`.
    pub fn judge(&mut self, now: Moment, life: Duration, blame: Blame) -> Blame {
        match self.balance.take() {
            None if now < self.stands_until => Blame::Standing,
            Some(1..) => {
                self.stands_until = now + life;
                blame
            }
            _ => {
                self.stands_until = now;
                Blame::None
            }
        }
    }
}

impl Rate {
    pub fn end_beat(&mut self, length: Duration) {
        let (count, kept) = (std::mem::take(&mut self.since_beat) as f32, MEMORY.as_secs_f32());
        self.mean = (self.mean * kept + count) / (kept + length.as_secs_f32());
    }
}

impl Kind {
    pub fn inside(&self) -> usize {
        self.places[0] + self.places[1]
    }

    pub fn has_limit(&self) -> bool {
        self.limit.is_some()
    }

    pub fn has_room(&self) -> bool {
        self.limit.is_none_or(|limit| self.inside() as f32 + 1.0 <= limit.max(1.0) && self.overdraft <= 0.0)
    }

    pub fn is_in_use(&self) -> bool {
        self.inside() > 0 || !self.line.is_empty() || self.has_limit() || self.offered.mean > 0.1
    }

    pub fn cost(&self, stage: Stage) -> f32 {
        self.costs[stage as usize].unwrap_or_default()
    }

    pub fn note_done(&mut self, Cost { statements, has_answer, work }: Cost) {
        self.done.since_beat += 1;
        // The first has been read by the time that it comes to the door, and a refusal would have to be answered too.
        let of_threads = statements.saturating_sub(1) as f32;
        let work = if has_answer { work } else { Some([0.0; 2]) };
        for (mean, cost) in self.costs.iter_mut().zip([Some(of_threads), work.map(|it| it[0]), work.map(|it| it[1])]) {
            *mean = cost.map(|cost| mean.map_or(cost, |mean| mean + (cost - mean) / 8.0)).or(*mean);
        }
    }

    pub fn note_answer(&mut self, now: Moment, is_crowded: bool) {
        // A third are enough, since a batch also has those that came just before it.
        self.crowding =
            if is_crowded { (self.crowding.0 + 2.0, now) } else { (self.crowding.0 - 1.0, self.crowding.1) };
    }

    /// Sums up a beat of this `length`, before the stages' signs are heard.
    pub fn take_stock(&mut self, now: Moment, length: Duration) {
        self.offered.end_beat(length);
        self.done.end_beat(length);
        self.crowding.0 *= MEMORY.div_duration_f32(MEMORY + length);
        let is_crowded = self.crowding.0 > 0.0 && now < self.crowding.1 + CROWDING_LIFE;
        self.blame = if is_crowded { Blame::Crowds } else { Blame::None };
    }

    pub fn move_limit(&mut self, now: Moment) {
        let blame = self.blame;
        if blame >= Blame::Crowds || !self.line.is_empty() {
            self.limited_until = now + CALM;
        }
        let has_crowded = self.crowding.1 > Moment(0) && now < self.crowding.1 + CROWDING_OVER;
        self.step = match blame {
            Blame::None if has_crowded => 0.0,
            Blame::None => {
                (self.step.max(0.0) + GROWTH * (USUAL_PLACES / self.limit.unwrap_or(USUAL_PLACES)).sqrt()).min(STEP_MAX)
            }
            Blame::Standing | Blame::Crowds => self.step.min(0.0),
            Blame::Fills | Blame::Spreads => (self.step.min(0.0) - SHRINKING).max(-STEP_MAX),
        };
        let (inside, factor) = (self.inside() as f32, 1.0 + self.step);
        // It gets no further ahead of those inside, who may take a while to leave.
        let shrunk = (inside * factor).min(self.limit.unwrap_or(f32::MAX));
        self.limit = match blame {
            _ if now >= self.limited_until => None,
            Blame::None => self.limit.map(|limit| limit * if has_crowded { CROWD_GROWTH } else { factor }),
            Blame::Standing => self.limit,
            // Few are inside just after a batch, so it begins with what one second gets done.
            Blame::Crowds => {
                let most = inside.max(self.done.mean);
                Some((self.limit.map_or(most, |limit| limit.min(most)) * CROWD_SHRINKING).max(PLACES_MIN))
            }
            Blame::Fills => Some(shrunk.max(self.done.mean * STAY_MIN.as_secs_f32()).max(PLACES_MIN)),
            Blame::Spreads => match self.limit {
                Some(limit) if limit <= PLACES_MIN => Some((limit * factor).max(SHARE_MIN)),
                _ => Some(shrunk.max(PLACES_MIN)),
            },
        };
        let share = self.limit.filter(|&limit| limit < 1.0);
        self.overdraft = share.map_or(0.0, |share| (self.overdraft + inside.min(1.0) - share).clamp(0.0, 1.0));
    }
}
