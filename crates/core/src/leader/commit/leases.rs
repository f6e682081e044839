//! Keeps what an open block has read from changing, for the few milliseconds that its client needs to reach COMMIT.
//!
//! A block gets a *lease* with its place in the [queues for rows](super::row_queues), at a moment when it could commit:
//! its fences are there, and every copy that it reads is complete. Until its COMMIT has run or the lease has expired:
//!
//! - It keeps those fences, which hold off other sites' writes to its rows.
//! - The clock of its lane stands still, if a step would bring other sites' writes into view or make a copy incomplete.
//!   The site's other transactions go on meanwhile, at that same tick.
//! - This site's transactions wait if they would change or lock a row that it has queued for or, if it is a retry, any that it has read.
//!   Rows that it writes blind or has deferred are left open to them.
//!
//! Leases only save retries, and every wait for one ends by time alone. A clock that leases have held for
//! [`crate::LeaseTuning::lease_hold_max`] must move before another is granted. Other sites wait for a late clock to reach its next
//! stop, so only a last try keeps it from that for more than [`crate::LeaseTuning::overdue_hold_max`]. [Passes](super::windows) may keep it
//! [for longer](super::overrun), while their blocks are at work.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Fragment, Keys, Lane, Mode, Moment, Position, RowLock, Span, Summary, Tick};

use super::early::fences::Claim;
use super::environment::{Arrival, Environment};
use super::late::fences::LateClaim;
use super::transaction::Transaction;
use super::waiting::{Blocker, Waiting};
use crate::context::Context;
use crate::rules::Read;
use crate::run::{Ran, Reads};
use crate::site::Frontier;
use crate::{LeaseTuning, LockerId, Tuning};

/// After last tries have held the late clock, it goes on unheld for this many times as long.
const RESTS_PER_HOLD: u32 = 4;
const LOST_TABLE_MEMORY: Duration = Duration::from_secs(5);

pub(in crate::leader) struct Leases {
    context: Arc<Context>,
    leases: BTreeMap<LockerId, Lease>,
    /// For each lane: the last tick at which its clock was held for a lease, and since when.
    early_held: Option<(Tick, Moment)>,
    late_held: Option<(Tick, Moment)>,
    /// The last tick at which the late clock was kept from its next stop, and since when.
    late_overdue: Option<(Tick, Moment)>,
    /// When that hold is over, until it is.
    overdue_until: Option<Moment>,
    /// Until when no last try may begin to hold it, since others have just held it for longer than that. The second is for those
    /// of prompt clients, which do not make up for slow ones.
    late_rests_until: [Moment; 2],
    /// Until when the early clock stays at a tide for a client that has just committed, and is expected straight back.
    lingers_until: Option<Moment>,
    /// The tables whose lock a block has lost, each with the time until which its retry is expected. A rehearsal does not show that lock.
    lost_tables: BTreeMap<Bytes, Moment>,
}

/// The fences of a lease, in either lane.
pub(in crate::leader) type Claims = (Claim, LateClaim);

struct Lease {
    lane: Lane,
    /// Empty once its COMMIT has taken them over.
    claims: Claims,
    has_standing_fence: bool,
    /// The rows that it has queued for, which it is expected to write.
    rows: Vec<Bytes>,
    reads: Reads,
    /// The rows that others may change all the same. Those that it has deferred are not among its `rows` yet.
    open_rows: Vec<Bytes>,
    /// All the rows that its request has named or written.
    expected_writes: Vec<Bytes>,
    has_deferred: bool,
    is_retry: bool,
    /// When the request for it came, if there was one.
    asked_at: Option<Arrival>,
    /// Whether its block has lost twice, and so has asked for a lease of any length.
    is_last_try: bool,
    /// See [`crate::Request::is_prompt`].
    is_prompt: bool,
    has_commit_arrived: bool,
    /// Whether it keeps the clock from every step, and not only from those that would make one of its copies incomplete.
    stops_clock: bool,
    /// Whether a transaction is waiting for it that would miss its own turn or tide if the clock moved on.
    is_awaited: bool,
    /// False if a node gave it when the clock had been held for too long already.
    may_hold_clock: bool,
    until: Moment,
}

impl Leases {
    pub fn new(context: Arc<Context>) -> Self {
        Self {
            context,
            leases: BTreeMap::new(),
            early_held: None,
            late_held: None,
            late_overdue: None,
            overdue_until: None,
            late_rests_until: [Moment(0); 2],
            lingers_until: None,
            lost_tables: BTreeMap::new(),
        }
    }

    /// Gives a lease to the block that `join` speaks for, which has just run with these `reads` and `written` keys. The
    /// lease takes over the request's fences, and leaves it those of any earlier lease to lift. If the block has a pass, that says
    /// `until` when.
    pub fn grant(
        &mut self,
        env: &Environment,
        join: &mut Transaction,
        (mut reads, written): (Reads, Vec<Bytes>),
        until: Option<Moment>,
    ) {
        let (now, frontier) = (env.now, &env.pending.frontier);
        let (locker, mut rows) =
            join.joining().map(|(locker, rows)| (locker, rows.to_vec())).expect("it asked for a place");
        // Only a short run lists these among its reads.
        rows.iter().for_each(|key| reads.push(Read::whole(Keys::One(key))));
        let expected_writes = [&rows[..], &written].concat();
        let open_rows = rows.iter().filter(|key| !join.wants_alone(key)).cloned().collect();
        rows.retain(|key| !join.deferred.contains(key));
        let tuning = &self.context.tuning;
        let depends_on_clock = reads.iter().any(|read| self.changes_with_clock(frontier, join.lane, read));
        // A COMMIT that has missed its turn keeps its rows until the next, which costs the queue far more than a long lease.
        let is_long = join.is_retry || join.lane == Lane::Late && depends_on_clock;
        let asked = join.lease.min(tuning.leases.slow_lease_max).min(tuning.timeouts.stall * 3 / 5);
        // An open standing fence would otherwise close until the next tide, as soon as a holder began to read behind it.
        let needs_open_fence = join.is_last_try() && join.claim.is_sharing();
        let length = if is_long { tuning.leases.retry_lease_max.max(asked) } else { tuning.leases.lease_max };
        let lease = Lease {
            lane: join.lane,
            has_standing_fence: join.claim.is_sharing(),
            claims: (std::mem::take(&mut join.claim), std::mem::take(&mut join.late_claim)),
            is_retry: join.is_retry,
            asked_at: Some(self.clock_stopped_at(join).unwrap_or(env.arrival_of(join))),
            is_last_try: join.is_last_try(),
            is_prompt: join.is_prompt,
            has_commit_arrived: false,
            stops_clock: join.is_retry && depends_on_clock || needs_open_fence,
            is_awaited: false,
            may_hold_clock: true,
            until: until.unwrap_or(now + length),
            rows,
            reads,
            open_rows,
            expected_writes,
            has_deferred: !join.deferred.is_empty(),
        };
        tracing::debug!(?locker, ?lease.lane, lease.is_retry, lease.stops_clock, "a lease begins");
        (join.claim, join.late_claim) = self.leases.insert(locker, lease).map(|it| it.claims).unwrap_or_default();
    }

    /// Keeps this site's writers off `rows`, which `locker` has been given without a run, and says whether it can. Such a lease has no fences.
    pub fn protect(
        &mut self,
        now: Moment,
        frontier: &Frontier,
        locker: LockerId,
        rows: Vec<Bytes>,
        until: Moment,
    ) -> bool {
        let is_late = |key: &Bytes| frontier.own.late.contains_key(&Fragment::of(key));
        let is_in_way = |(&other, lease): (&LockerId, &Lease)| other != locker && lease.protects(rows.iter());
        // With two lanes, an early row's writers are far ahead of the present, and cannot wait for it.
        if frontier.has_late_lane() && !rows.iter().any(is_late) || self.leases.iter().any(is_in_way) {
            return false;
        }
        let lane = if frontier.has_late_lane() { Lane::Late } else { Lane::Early };
        // It cannot be made to wait for a step, and at a busy site one always begins before the last has ended.
        let may_hold_clock =
            !self.has_held_for(self.context.tuning.leases.lease_hold_max, now, lane, frontier.clock(lane));
        let lease = self.leases.entry(locker).or_insert_with(|| Lease {
            lane,
            claims: Claims::default(),
            has_standing_fence: false,
            rows: Vec::new(),
            reads: Reads::default(),
            open_rows: Vec::new(),
            expected_writes: Vec::new(),
            has_deferred: false,
            is_retry: false,
            asked_at: None,
            is_last_try: false,
            is_prompt: false,
            has_commit_arrived: false,
            stops_clock: false,
            is_awaited: false,
            may_hold_clock,
            until,
        });
        for key in rows {
            if !lease.rows.contains(&key) {
                lease.reads.push(Read::whole(Keys::One(&key)));
                lease.rows.push(key);
            }
        }
        true
    }

    /// A COMMIT takes over its block's fences. The rest of the lease lasts until the COMMIT has had its first chance,
    /// for which a retry gets some more time: its client has done its part, and a busy leader may be slow to run it.
    pub fn hand_over(&mut self, now: Moment, locker: LockerId, commit: &mut Transaction) {
        if let Some(lease) = self.leases.get_mut(&locker) {
            (commit.claim, commit.late_claim) = std::mem::take(&mut lease.claims);
            lease.has_commit_arrived = true;
            lease.allow_for_commit(now + self.context.tuning.leases.lease_hold_max);
            commit.has_left_early = commit.late_claim.has_fence();
        }
    }

    /// `locker` has come back for the rows that it deferred. Its request takes over the fences, and the rest of the lease goes on.
    pub fn resume(&mut self, locker: LockerId, join: &mut Transaction) {
        if let Some(lease) = self.leases.get_mut(&locker) {
            (join.claim, join.late_claim) = std::mem::take(&mut lease.claims);
        }
    }

    pub fn lockers(&self) -> impl Iterator<Item = LockerId> {
        self.leases.keys().copied()
    }

    pub fn has_deferred(&self, locker: LockerId) -> bool {
        self.leases.get(&locker).is_some_and(|lease| lease.has_deferred)
    }

    /// While a long run has the site to itself, no COMMIT has a chance. The clocks stand then in any case.
    pub fn allow_for_long_run(&mut self, now: Moment) {
        let until = now + self.context.tuning.leases.lease_hold_max;
        self.leases.values_mut().for_each(|lease| lease.allow_for_commit(until));
    }

    /// Whether the transaction is the COMMIT of a retry whose lease still lasts.
    pub fn covers_retry(&self, it: &Transaction) -> bool {
        self.retry_asked_at(it).is_some()
    }

    /// If so, when it asked for that lease.
    pub fn retry_asked_at(&self, it: &Transaction) -> Option<Tick> {
        let lease = self.leases.get(&it.locker()?).filter(|lease| lease.is_retry && lease.has_commit_arrived)?;
        Some(lease.asked_at?.tick)
    }

    /// The same, if that lease stops the clock. A request for deferred rows counts as a COMMIT does. One that confirms a block's
    /// reads or takes its claims must not wait for the clock under any lease.
    pub fn clock_stopped_at(&self, it: &Transaction) -> Option<Arrival> {
        if let Some(reliance) = &it.reliance {
            return self.leases.get(&reliance.locker?)?.asked_at;
        }
        let lease = self.leases.get(&it.locker()?).filter(|lease| lease.stops_clock)?;
        lease.asked_at.filter(|_| it.joining().is_some() && lease.has_deferred || self.covers_retry(it))
    }

    /// Whether the request for the lease of the transaction's block has made just this read.
    pub fn has_rehearsed(&self, it: &Transaction, keys: Keys, summary: Option<&Summary>) -> bool {
        let is_same = |read: Read| match (read.keys, keys) {
            _ if read.summary != summary => false,
            (Keys::One(one), Keys::One(other)) => one == other,
            (Keys::Span(start, end), Keys::Span(other_start, other_end)) => (start, end) == (other_start, other_end),
            _ => false,
        };
        it.locker().and_then(|locker| self.leases.get(&locker)).is_some_and(|lease| lease.reads.iter().any(is_same))
    }

    /// Whether that request expected to write the row.
    pub fn has_expected_write(&self, it: &Transaction, keys: Keys) -> bool {
        let lease = it.locker().and_then(|locker| self.leases.get(&locker));
        lease.is_some_and(|lease| lease.expected_writes.iter().any(|row| keys.contains(row)))
    }

    /// Ends the lease of `locker`, and returns its fences to be lifted.
    pub fn end(&mut self, locker: LockerId, waiting: &mut Waiting) -> Option<Claims> {
        let lease = self.leases.remove(&locker)?;
        tracing::debug!(?locker, "a lease ends");
        waiting.wake_ahead(Blocker::LeasedRow(locker));
        waiting.wake(Blocker::Lease(locker));
        Some(lease.claims)
    }

    /// Keeps the early clock at its tide for a moment. A lone client could otherwise commit only once in each period.
    pub fn linger(&mut self, now: Moment, asked: Duration) {
        self.lingers_until = self.lingers_until.max(Some(now + asked.min(self.context.tuning.leases.lease_max)));
    }

    /// Those whose leases have such fences.
    pub fn with_fences(&self, are_such: impl Fn(&Claims) -> bool) -> Vec<LockerId> {
        self.leases.iter().filter(|(_, lease)| are_such(&lease.claims)).map(|(&locker, _)| locker).collect()
    }

    /// Those whose leases last no longer than `now`.
    pub fn expired(&mut self, now: Moment) -> Vec<LockerId> {
        self.lingers_until.take_if(|until| now >= *until);
        self.overdue_until.take_if(|until| now >= *until);
        self.leases.iter().filter(|(_, lease)| now >= lease.until).map(|(&locker, _)| locker).collect()
    }

    /// The lease that a transaction must wait for, although its run could commit now.
    ///
    /// That is one that protects a row which it would write or, if it asks for a retry's lease, one that would change its own
    /// reads. The COMMIT of a retry therefore waits only if it [spoils](Lease::spoils) a last try, and that of any other block with a
    /// lease waits only for retries. A writer runs as soon as the lease has ended, ahead of the next block in line. It may then meet a lease on
    /// another of its rows, so it gives way to only about two, and then only to a few of blocks that have lost twice.
    pub fn blocker(&mut self, now: Moment, it: &mut Transaction, ran: &Ran) -> Option<Blocker> {
        let own = it.locker().or_else(|| it.reliance.as_ref()?.locker).and_then(|locker| self.leases.get(&locker));
        let conflicts = |lease: &Lease| match it.joining() {
            Some((_, rows)) if own.is_none_or(|own| own.has_deferred) => {
                !own.is_some_and(|own| std::ptr::eq(own, lease)) && lease.is_at_odds_with(it, rows, &ran.reads)
            }
            _ if let Some(own) = own.filter(|own| own.is_retry) => {
                it.joining().is_none() && lease.is_respected_by(now, it) && own.spoils(lease, ran)
            }
            _ if own.is_some() && !lease.is_retry => false,
            Some((_, rows)) => lease.is_at_odds_with(it, rows, &ran.reads),
            None => {
                lease.is_respected_by(now, it)
                    && (lease.protects(ran.writes.keys())
                        || lease.protects(ran.locks().iter().map(|lock| &lock.key))
                        || lease.is_retry && ran.locks().iter().any(|lock| self.is_of_lost_table(now, lock))
                        || ran.ranges().iter().any(|span| lease.protects_part_of(span)))
            }
        };
        let is_in_way = |lease: &Lease| lease.lane == it.lane && lease.is_worth_awaiting(it) && conflicts(lease);
        let (&locker, _) = self.leases.iter().find(|(_, lease)| is_in_way(lease))?;
        let lease = self.leases.get_mut(&locker).expect("it was just found");
        lease.is_awaited = true;
        if it.joining().is_some() {
            return Some(Blocker::Lease(locker));
        }
        lease.note_giving_way(now, it, &self.context.tuning);
        Some(Blocker::LeasedRow(locker))
    }

    /// The same for a transaction that is about to have the site to itself. It could not wait once its writes were known.
    pub fn blocker_of_any_write(&mut self, now: Moment, it: &mut Transaction) -> Option<Blocker> {
        let is_in_way = |lease: &Lease| lease.is_retry && lease.is_respected_by(now, it) && lease.is_worth_awaiting(it);
        let (&locker, lease) =
            self.leases.iter().find(|(_, lease)| it.retry_lease_asked_at.is_none() && is_in_way(lease))?;
        lease.note_giving_way(now, it, &self.context.tuning);
        Some(Blocker::LeasedRow(locker))
    }

    /// A block has been refused for one of these `locks`.
    pub fn note_lost_locks(&mut self, now: Moment, locks: &[RowLock]) {
        self.lost_tables.retain(|_, until| now < *until);
        let tables = locks.iter().filter(|lock| lock.is_of_table());
        self.lost_tables.extend(tables.map(|lock| (lock.key.clone(), now + LOST_TABLE_MEMORY)));
    }

    fn is_of_lost_table(&self, now: Moment, lock: &RowLock) -> bool {
        self.lost_tables.get(RowLock::table_of(&lock.key)).is_some_and(|&until| now < until)
    }

    /// A block whose turn has come is waiting for rows that others have.
    pub fn note_awaited(&mut self) {
        self.leases.values_mut().for_each(|lease| lease.is_awaited = true);
    }

    /// Whether the clock of `lane`, which is at `clock`, has been held there for more than `span`.
    pub fn has_held_for(&self, span: Duration, now: Moment, lane: Lane, clock: Tick) -> bool {
        let held = if lane == Lane::Late { self.late_held } else { self.early_held };
        held.is_some_and(|(tick, since)| tick == clock && now.since(since) > span)
    }

    /// Whether moving the early clock to `step` would cost a block its chance. Standing fences are postponed when the
    /// clock leaves a tide.
    pub fn holds_early_clock(&mut self, now: Moment, frontier: &Frontier, step: Tick, is_at_tide: bool) -> bool {
        let at = Position::start_of(step, self.context.rank());
        let meets_fence = |lease: &Lease| {
            let limit = lease.reads.limit(&self.context, frontier, at);
            limit.is_some_and(|limit| limit.fence.is_some() && limit.lane == Lane::Early)
        };
        let holds = self.with_say_over(Lane::Early).any(|lease| {
            lease.stops_clock || is_at_tide && (lease.has_standing_fence || lease.is_awaited) || meets_fence(lease)
        });
        let clock = frontier.clock(Lane::Early);
        let hold_max = self.context.tuning.leases.lease_hold_max;
        let lingers =
            is_at_tide && self.lingers_until.is_some() && !self.has_held_for(hold_max, now, Lane::Early, clock);
        (holds || lingers) && note_hold(&mut self.early_held, now, clock)
    }

    /// Whether a block would lose its last try if a standing fence were postponed now, as one is when a holder begins to read
    /// behind it. The clock stands meanwhile.
    pub fn holds_standing_fences(&self) -> bool {
        self.leases.values().any(|lease| lease.is_last_try && lease.has_standing_fence && lease.stops_clock)
    }

    /// Whether a last try is expected to write `fragment`. On new terms its COMMIT would have to wait, which ends a lease.
    pub fn holds_terms_of(&self, fragment: Fragment) -> bool {
        self.leases
            .values()
            .any(|lease| lease.is_last_try && lease.rows.iter().any(|key| Fragment::of(key) == fragment))
    }

    /// Whether the late clock must not move to `step`, since that would cost a block its chance. If any has a pass, the clock is
    /// wanted for those until `passes_until`.
    pub fn holds_late_clock(
        &mut self,
        now: Moment,
        frontier: &Frontier,
        step: Tick,
        next_stop: Tick,
        passes_until: Option<Moment>,
    ) -> bool {
        let (at, clock) = (Position::start_of(step, self.context.rank()), frontier.clock(Lane::Late));
        let needs_clock = |lease: &&Lease| {
            lease.stops_clock || lease.is_awaited || lease.reads.limit(&self.context, frontier, at).is_some()
        };
        let holder = self.with_say_over(Lane::Late).filter(needs_clock).map(|it| (it.is_last_try, it.is_prompt)).max();
        let (for_last_try, is_prompt) = holder.unzip();
        if for_last_try.is_some() {
            note_hold(&mut self.late_held, now, clock);
        } else if passes_until.is_none() {
            return false;
        }
        if step >= next_stop && !self.is_overdue(clock) {
            self.late_overdue = Some((clock, now));
        }
        let Some((_, since)) = self.late_overdue.filter(|_| self.is_overdue(clock)) else { return true };
        let LeaseTuning { overdue_hold_max, window_overrun_max, .. } = self.context.tuning.leases;
        let until = passes_until.unwrap_or(since).min(since + window_overrun_max).max(since + overdue_hold_max);
        let is_over = now >= until;
        self.overdue_until = Some(until).filter(|_| !is_over);
        if is_over && for_last_try == Some(true) {
            let resting = if is_prompt == Some(true) { 2 } else { 1 };
            let until = now + RESTS_PER_HOLD * now.since(since);
            self.late_rests_until[..resting].iter_mut().for_each(|it| *it = until.max(*it));
        }
        !is_over || for_last_try == Some(true)
    }

    /// The late clock has moved, so no lease has stopped it since it was asked for. Their COMMITs count from when they come.
    pub fn note_late_step(&mut self) {
        self.leases.values_mut().filter(|lease| lease.lane == Lane::Late).for_each(|lease| lease.stops_clock = false);
    }

    /// Whether a request for a last try's lease must wait, since the late clock has yet to make up for the last.
    pub fn must_rest(&self, now: Moment, join: &Transaction) -> bool {
        join.lane == Lane::Late && join.is_last_try() && now < self.late_rests_until[usize::from(join.is_prompt)]
    }

    /// Whether the late clock, which is at `clock`, is being kept from its next stop.
    pub fn is_overdue(&self, clock: Tick) -> bool {
        self.late_overdue.is_some_and(|(tick, _)| tick == clock)
    }

    /// For how long it has been, if it is.
    pub fn overdue_for(&self, now: Moment, clock: Tick) -> Option<Duration> {
        self.late_overdue.filter(|_| self.is_overdue(clock)).map(|(_, since)| now.since(since))
    }

    /// When the next lease or hold ends.
    pub fn wake_at(&self) -> Moment {
        let holds = self.lingers_until.into_iter().chain(self.overdue_until);
        self.leases.values().map(|lease| lease.until).chain(holds).min().unwrap_or(Moment::MAX)
    }

    /// The leases that may hold the clock of `lane`.
    fn with_say_over(&self, lane: Lane) -> impl Iterator<Item = &Lease> {
        self.leases.values().filter(move |lease| lease.lane == lane && lease.may_hold_clock)
    }

    /// Whether a step of the clock alone can change what `read` finds: other sites write those rows, or the other lane.
    fn changes_with_clock(&self, frontier: &Frontier, lane: Lane, read: Read) -> bool {
        let fragment = read.keys.fragment();
        let is_own = self.context.holding(fragment).is_some_and(|holding| holding.mode == Mode::Own);
        !fragment.is_schema() && (!is_own || lane == Lane::Late && !frontier.own.late.contains_key(&fragment))
    }
}

impl Lease {
    fn allow_for_commit(&mut self, until: Moment) {
        if self.is_retry && self.has_commit_arrived {
            self.until = self.until.max(until);
        }
    }

    /// Nobody waits for a lease that may outlast their deadline, unless that could cost a block its last try. Most leases end
    /// long before they must.
    fn is_worth_awaiting(&self, it: &Transaction) -> bool {
        self.until < it.deadline || self.is_last_try || it.joining().is_some() && it.is_last_try()
    }

    /// A writer's patience may have run out while it waited for something else, such as a fence or the site. That must not cost
    /// a block its last try.
    fn is_respected_by(&self, now: Moment, writer: &Transaction) -> bool {
        now < writer.gives_way_until || self.is_last_try && writer.last_tries_to_await > 0
    }

    fn note_giving_way(&self, now: Moment, writer: &mut Transaction, tuning: &Tuning) {
        // This is no wait for another site, and must not get the writer refused.
        if self.until >= writer.deadline {
            writer.extend_deadline(self.until.since(now));
        }
        if now >= writer.gives_way_until {
            writer.last_tries_to_await -= 1;
        }
        writer.gives_way_until = writer.gives_way_until.min(now + 2 * tuning.leases.retry_lease_max);
    }

    /// Whether `ran`, the COMMIT of this retry, would cost another block its last try. Their leases were granted side by side, but
    /// this block may have written other rows than its rehearsal, which may even have been another block's. Waiting ends its lease,
    /// so a last try that has kept to its own rows does not wait.
    fn spoils(&self, other: &Self, ran: &Ran) -> bool {
        let is_foreseen = |span: &Span| {
            self.is_last_try && (span.fragment().table.is_index() || self.rows.iter().any(|row| span.contains(row)))
        };
        let mut written = ran.writes.keys().map(|key| Span::prefix(key)).chain(ran.ranges().iter().cloned());
        other.is_last_try
            && !std::ptr::eq(self, other)
            && written.any(|span| other.protects_part_of(&span) && !is_foreseen(&span))
    }

    /// Whether either block would write what the other needs unchanged, if `join` had a lease for `rows` and `reads` as well.
    fn is_at_odds_with(&self, join: &Transaction, rows: &[Bytes], reads: &Reads) -> bool {
        let mut needed = self.rows.iter().filter(|key| join.wants_alone(key));
        self.protects(rows.iter().filter(|key| !join.deferred.contains(key)))
            || needed.clone().any(|key| rows.contains(key))
            || join.is_retry && has_any(reads, &mut needed)
    }

    /// A block that has not lost yet may well have read other columns than writers change, so only its own rows count.
    fn protects<'a>(&self, keys: impl Iterator<Item = &'a Bytes>) -> bool {
        let mut keys = keys.filter(|key| !self.open_rows.contains(key));
        if self.is_retry { has_any(&self.reads, keys) } else { keys.any(|key| self.rows.contains(key)) }
    }

    /// The same for a large update, of whose keys only the ranges are at hand.
    fn protects_part_of(&self, span: &Span) -> bool {
        match self.is_retry {
            true => self.reads.iter().any(|read| read.keys.overlaps(span)),
            false => self.rows.iter().any(|row| span.contains(row)),
        }
    }
}

/// Notes that the clock is being held at `clock`, and returns true.
fn note_hold(held: &mut Option<(Tick, Moment)>, now: Moment, clock: Tick) -> bool {
    held.take_if(|(tick, _)| *tick != clock);
    held.get_or_insert((clock, now));
    true
}

fn has_any<'a>(reads: &Reads, mut keys: impl Iterator<Item = &'a Bytes>) -> bool {
    keys.any(|key| reads.iter().any(|read| read.keys.contains(key)))
}

#[cfg(test)]
mod tests {
    use tidemark_base::{LayoutId, Placement, PlacementSpec, TableId};

    use tidemark_wire::message::{Forwarded, Origin};

    use super::*;
    use crate::context::testing::context_at;
    use crate::{Queueing, Request};

    #[test]
    fn leases_on_free_rows_do_not_hold_the_clock_for_ever_by_overlapping() {
        let placement = Placement::new(PlacementSpec { sites: [("A".into(), 1)].into(), ..PlacementSpec::default() });
        let context = context_at("A", placement);
        let table = TableId { layout: LayoutId::PRIVATE, serial: 1 };
        let fragment = Fragment { table, owner: context.placement().owner_of(context.site) };
        let (frontier, mut leases) = (Frontier::new(context.site, context.rank()), Leases::new(context));
        let is_held_at = |&millis: &u8| {
            let now = Moment(0) + Duration::from_millis(millis.into());
            leases.expired(now).into_iter().for_each(|locker| drop(leases.end(locker, &mut Waiting::default())));
            leases.protect(
                now,
                &frontier,
                LockerId(millis.into()),
                vec![fragment.key(&[millis])],
                now + Duration::from_millis(20),
            );
            leases.note_awaited();
            leases.holds_early_clock(now, &frontier, Tick(1000), true)
        };
        assert_eq!((0..=250).step_by(10).take_while(is_held_at).last(), Some(60));
    }

    #[test]
    fn a_commit_counts_from_the_request_for_its_lease_only_until_the_clock_has_moved() {
        let placement = Placement::new(PlacementSpec { sites: [("A".into(), 1)].into(), ..PlacementSpec::default() });
        let context = context_at("A", placement);
        let (frontier, mut leases) = (Frontier::new(context.site, context.rank()), Leases::new(context));
        let (locker, now) = (LockerId(1), Moment(0));
        leases.protect(now, &frontier, locker, Vec::new(), Moment::MAX);
        let lease = leases.leases.get_mut(&locker).unwrap();
        (lease.lane, lease.is_retry, lease.stops_clock) = (Lane::Late, true, true);
        lease.asked_at = Some(Arrival { moment: now, tick: Tick(0), clock: Tick(0) });
        let request = Request { queueing: Some(Queueing::Leave(locker)), ..Request::default() };
        let forwarded = Forwarded { sequence: 0, request, began: Tick(0), time_left: Duration::ZERO };
        let origin = Origin { member: 0, incarnation: tidemark_consensus::Incarnation(0), sequence: 0 };
        let mut commit = Transaction::new((now, Tick(0)), origin, forwarded, false);
        leases.hand_over(now, locker, &mut commit);
        assert!(leases.clock_stopped_at(&commit).is_some());
        leases.note_late_step();
        assert!(leases.clock_stopped_at(&commit).is_none());
    }
}
