//! What a node has learnt from its clients' blocks, to spare later ones a try or a wait that would be in vain.
//!
//! **Which blocks will lose.** A block is known by its first statement and that statement's parameters, which usually name its
//! rows. When such blocks keep losing their first try, the next few get the lease that a retry would. Then one tries without,
//! which shows whether the rows are still hot. This also helps a retry that comes on another connection of a pool.
//!
//! **Which blocks only read.** A block that reads a group's rows [waits for them to be fresh](crate::transaction), in case it
//! goes on to write. Drivers open blocks for plain queries too, and those should not pay for that.
//!
//! **Which blocks will meet a stalled copy.** A READ ONLY block that has failed for one leaves its remedy here, for one later block
//! of the same role that begins alike. So its retry finds it on any connection, and after any usual backoff.
//!
//! A wrong forecast costs time. In the last case it costs one block its freshness, and that block is warned as any other would be.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHasher};
use tidemark_base::{Moment, encoding};
use tidemark_executor::{Call, Identity, Program, Statement};
use tidemark_sql::setting::{BUSY_COLUMNS, COUNTERS, changed};

use crate::habits::Habits;
use crate::transaction::Rehearsal;
use crate::window_demand::WindowDemand;

/// Bounds each table. A rehearsal has at most 16 KiB of statements.
const ENTRIES_MAX: usize = 512;
/// A kind of block that has not lost for this long is forgotten.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);
/// After `n` more losses than wins, from the first of these up to the second, the next `2^n` blocks are spared.
const LOSSES: (u8, u8) = (2, 5);
/// After a block has waited this long for a lease that it did not need, its kind is not spared for a while.
const NEEDLESS_WAIT_MAX: Duration = Duration::from_millis(300);
const PAUSE: Duration = Duration::from_secs(10);
/// A statement no longer waits for fresh rows once this many of its blocks in a row have only read.
const READ_ONLY_FROM: u8 = 3;
/// How long the remedy for a stalled copy waits for its retry.
const STALL_REMEMBERED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Forecast {
    pub(crate) habits: Habits,
    pub(crate) window_demand: WindowDemand,
    losers: Mutex<FxHashMap<BlockKind, Loser>>,
    /// How many blocks in a row have only read.
    readers: Mutex<FxHashMap<StatementShape, u8>>,
    stalled: Mutex<FxHashMap<BlockKind, Stalled>>,
}

/// A hash of a block's role, first statement and that statement's parameters.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct BlockKind(u64);

/// A hash of a statement's text without its numbers and strings, since some drivers write the parameters into the text.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct StatementShape(u64);

struct Loser {
    rehearsal: Arc<Rehearsal>,
    losses: u8,
    to_spare: u8,
    until: Moment,
    /// None is spared before this.
    resumes_at: Moment,
}

struct Stalled {
    /// The calls that met the copy.
    calls: Program,
    /// The failed blocks that have yet to be retried: the connection of each, and when it failed.
    retries_due: VecDeque<(u32, Moment)>,
    until: Moment,
}

impl Forecast {
    /// A READ ONLY block has failed, because `calls` moved its snapshot back.
    pub fn note_stall(&self, kind: BlockKind, calls: Program, now: Moment) {
        let mut stalled = self.stalled.lock();
        stalled.retain(|_, it| now < it.until);
        if stalled.len() >= ENTRIES_MAX {
            stalled.clear();
        }
        let mut retries_due = stalled.remove(&kind).map(|it| it.retries_due).unwrap_or_default();
        retries_due.push_front((calls.process_id, now));
        retries_due.truncate(ENTRIES_MAX);
        stalled.insert(kind, Stalled { calls, retries_due, until: now + STALL_REMEMBERED_FOR });
    }

    /// If a READ ONLY block of this kind may be the retry of such a one: the calls that it should run first.
    /// It retries no block of its own `connection` from before that `went_on` to other work.
    pub fn take_stall(&self, kind: BlockKind, connection: u32, went_on: Moment, now: Moment) -> Option<Program> {
        let mut stalled = self.stalled.lock();
        let found = stalled.get_mut(&kind).filter(|it| now < it.until)?;
        let at = found.retries_due.iter().position(|&(of, failed)| of != connection || failed >= went_on)?;
        found.retries_due.remove(at);
        Some(found.calls.clone())
    }

    /// If a block of this kind should have a lease for its first try: how to ask for it.
    pub fn spare(&self, kind: BlockKind, now: Moment) -> Option<Arc<Rehearsal>> {
        let mut losers = self.losers.lock();
        let loser = losers.get_mut(&kind).filter(|loser| (loser.resumes_at..loser.until).contains(&now))?;
        loser.to_spare = loser.to_spare.checked_sub(1)?;
        Some(loser.rehearsal.clone())
    }

    /// A block has lost without a lease.
    pub fn note_loss(&self, kind: BlockKind, rehearsal: Arc<Rehearsal>, now: Moment) {
        let mut losers = self.losers.lock();
        if losers.len() >= ENTRIES_MAX {
            losers.retain(|_, loser| now < loser.until && loser.losses >= LOSSES.0);
            if losers.len() > ENTRIES_MAX / 2 {
                losers.clear();
            }
        }
        let known = losers.get(&kind).filter(|loser| now < loser.until);
        let (before, resumes_at) = known.map_or((0, now), |loser| (loser.losses, loser.resumes_at));
        let rehearsal = known.map(|it| Arc::new(rehearsal.for_rows_shared_with(&it.rehearsal))).unwrap_or(rehearsal);
        let losses = (before + 1).min(LOSSES.1);
        let to_spare = if losses >= LOSSES.0 { 1 << losses } else { 0 };
        losers.insert(kind, Loser { rehearsal, losses, to_spare, until: now + REMEMBERED_FOR, resumes_at });
    }

    /// A block has committed its writes without a lease.
    pub fn note_win(&self, kind: BlockKind) {
        self.losers.lock().entry(kind).and_modify(|loser| loser.losses = loser.losses.saturating_sub(1));
    }

    /// A block has lost although it was spared, so its first statement does not tell which rows it uses.
    pub fn note_wrong(&self, kind: BlockKind) {
        self.losers.lock().remove(&kind);
    }

    /// A block that was spared has only read, and so needed no lease. If it `took` long, the queue has no turns to waste.
    pub fn note_needless(&self, kind: BlockKind, took: Duration, now: Moment) {
        if took > NEEDLESS_WAIT_MAX {
            self.losers.lock().entry(kind).and_modify(|loser| loser.resumes_at = now + PAUSE);
        }
    }

    /// Whether a block with this statement may go on to write.
    pub fn may_write(&self, shape: StatementShape) -> bool {
        self.readers.lock().get(&shape).is_none_or(|&count| count < READ_ONLY_FROM)
    }

    /// A block with this statement has ended.
    pub fn note_block(&self, shape: StatementShape, has_written: bool) {
        let mut readers = self.readers.lock();
        if readers.len() >= ENTRIES_MAX {
            readers.clear();
        }
        let count = readers.entry(shape).or_default();
        *count = if has_written { 0 } else { count.saturating_add(1) };
    }
}

impl BlockKind {
    #[cfg(test)]
    pub const ANY: Self = Self(0);

    pub fn of(identity: Option<&Identity>, first: &Call) -> Self {
        let mut hasher = FxHasher::default();
        (identity.map(|it| (&it.name, it.serial)), &first.statement.text).hash(&mut hasher);
        encoding::encode(&first.input).hash(&mut hasher);
        Self(hasher.finish())
    }

    /// The same whatever the values in the statement, since one of them may be the time.
    pub fn loosely_of(identity: Option<&Identity>, first: &Call) -> Self {
        let mut hasher = FxHasher::default();
        (identity.map(|it| (&it.name, it.serial)), first.search_path(), StatementShape::of(&first.statement))
            .hash(&mut hasher);
        // These change what it must wait for.
        [BUSY_COLUMNS, COUNTERS].map(|name| changed(first.settings.as_deref(), name)).hash(&mut hasher);
        Self(hasher.finish())
    }
}

impl StatementShape {
    pub fn of(statement: &Statement) -> Self {
        let mut hasher = FxHasher::default();
        let outside_strings = statement.text.split('\'').step_by(2).flat_map(str::bytes);
        outside_strings.filter(|byte| !byte.is_ascii_digit()).for_each(|byte| hasher.write_u8(byte));
        Self(hasher.finish())
    }
}

#[cfg(test)]
mod tests {
    use tidemark_executor::Program;

    use super::*;

    #[test]
    fn blocks_are_spared_only_while_their_kind_keeps_losing() {
        let (forecast, kind, now) = (Forecast::default(), BlockKind(1), Moment(0));
        let rehearsal = Arc::new(Rehearsal {
            program: Program::empty(),
            is_whole: true,
            rows: Vec::new(),
            lease: Duration::ZERO,
            is_prompt: false,
            uses: None,
        });
        let lose = || forecast.note_loss(kind, rehearsal.clone(), now);
        let spared = || std::iter::from_fn(|| forecast.spare(kind, now)).count();
        lose();
        assert_eq!(spared(), 0);
        forecast.note_win(kind);
        lose();
        assert_eq!(spared(), 0);
        lose();
        assert_eq!(spared(), 4);
        lose();
        assert!(forecast.spare(BlockKind(2), now).is_none());
        assert!(forecast.spare(kind, now + REMEMBERED_FOR).is_none());
        assert!(forecast.spare(kind, now).is_some());
        forecast.note_needless(kind, NEEDLESS_WAIT_MAX, now);
        assert!(forecast.spare(kind, now).is_some());
        forecast.note_needless(kind, 2 * NEEDLESS_WAIT_MAX, now);
        lose();
        assert_eq!(spared(), 0);
        forecast.note_wrong(kind);
        lose();
        assert_eq!(spared(), 0);
    }

    #[test]
    fn each_block_that_meets_a_stalled_copy_sends_one_later_block_back() {
        let (forecast, kind, now) = (Forecast::default(), BlockKind(1), Moment(0));
        (0..2).for_each(|_| forecast.note_stall(kind, Program::empty(), now));
        let later = now + Duration::from_secs(1);
        assert!(forecast.take_stall(BlockKind(2), 0, now, now).is_none());
        assert!(forecast.take_stall(kind, 0, now, now + STALL_REMEMBERED_FOR).is_none());
        assert!(forecast.take_stall(kind, 0, later, later).is_none(), "its own connection has gone on");
        assert!(forecast.take_stall(kind, 1, later, later).is_some());
        assert_eq!(std::iter::from_fn(|| forecast.take_stall(kind, 0, now, now)).count(), 1);
    }

    #[test]
    fn a_statement_is_known_whatever_values_are_written_into_it() {
        let shape = |text| StatementShape::of(&Statement::plain(text));
        let forecast = Forecast::default();
        (0..READ_ONLY_FROM).for_each(|_| forecast.note_block(shape("SELECT a FROM t WHERE g = 'X' AND k = 1"), false));
        assert!(!forecast.may_write(shape("SELECT a FROM t WHERE g = 'Y' AND k = 22")));
        assert!(forecast.may_write(shape("SELECT b FROM t WHERE g = 'X' AND k = 1")));
        forecast.note_block(shape("SELECT a FROM t WHERE g = 'Z' AND k = 3"), true);
        assert!(forecast.may_write(shape("SELECT a FROM t WHERE g = 'X' AND k = 1")));
    }
}
