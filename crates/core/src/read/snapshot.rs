//! The reads and buffered writes of an open BEGIN...COMMIT.
//!
//! Nothing here commits a write: at COMMIT the statements go to the leader and run again.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Access, Moment, Placement, Plan, Position, SiteId, Stop, Workload};
use tidemark_wire::schema::ChangeNumber;

use super::{Answer, Awaited, Pin, ReadRequest, View};
use crate::run::{Run, Usage, WriteSet};
use crate::site::Limit;
use crate::{Budget, CopiesRead, Freshness, Refusal};

/// Statements that all read at one position, whose versions are kept for as long as this is.
pub struct Snapshot {
    request: ReadRequest,
    can_write: bool,
    anchor: Anchor,
    writes: WriteSet,
    usage: Usage,
    newest_seen: Position,
    copies_read: CopiesRead,
    may_miss_commit: bool,
    /// See [`Run::time_lead`]. It outlasts a replay.
    time_lead: Duration,
    hold_until: Moment,
    /// When its latest statement came.
    asked_at: Moment,
    /// The only position at which it may read, if the client has named one.
    exactly: Option<Position>,
    /// The other site whose rows it may write, and at which its statements will run again.
    rehearses_for: Option<SiteId>,
    /// See [`Run::has_strayed`]. It outlasts a replay.
    has_strayed: bool,
}

/// Where a snapshot stands. Unlike what it has read and written, this outlasts a wait.
#[derive(Default)]
struct Anchor {
    position: Option<Position>,
    /// What last made it move back.
    limit: Option<Limit>,
    pin: Option<Pin>,
    /// The newest version that a finished statement has read at this position.
    newest_answered: Position,
    /// The last change of the schema that its statements could see. A change arrives after its position has passed, so
    /// this can move while the position does not.
    schema: Option<ChangeNumber>,
    /// The plan that its statements ran under. A statement that names no owner reads those whose rows the site holds.
    plan: Option<Arc<Plan>>,
}

impl Anchor {
    /// Whether the site has gained or lost a copy since the last statement, or a lost site's removal has raised versions.
    fn has_other_copies_than(&self, view: &View) -> bool {
        self.plan.as_ref().is_some_and(|plan| {
            let (then, now) = (&plan.placement, &view.plan().placement);
            let is_alike = || then.holds_the_same(now, view.site()) && then.has_version_floors_of(now);
            !Arc::ptr_eq(plan, view.plan()) && !is_alike()
        })
    }
}

/// What came of one statement on a [`Snapshot`].
pub enum Step<T> {
    /// The snapshot may have moved back, if that changed nothing that was read before.
    Done(T),
    /// The snapshot has been emptied and moved. Run the earlier statements again, compare their answers, and retry.
    Replay,
    /// As [`crate::Attempt::Wait`]. The snapshot has been emptied, so replay after the wait.
    Wait(Refusal, Option<Awaited>),
    Refused(Refusal),
}

impl Snapshot {
    /// It takes its position at its first statement.
    pub fn new(request: ReadRequest, can_write: bool) -> Self {
        Self {
            request,
            can_write,
            anchor: Anchor::default(),
            writes: WriteSet::default(),
            usage: Usage::Undecided,
            newest_seen: Position::MIN,
            copies_read: CopiesRead::default(),
            may_miss_commit: false,
            time_lead: Duration::ZERO,
            hold_until: Moment::MAX,
            asked_at: request.began,
            exactly: None,
            rehearses_for: None,
            has_strayed: false,
        }
    }

    /// A read-only snapshot that waits for `at` and never moves, so that it needs no replay. It is refused if `at` is no
    /// longer kept.
    pub fn exactly_at(at: Position, began: Moment) -> Self {
        let request =
            ReadRequest { began, freshness: Default::default(), previous: Position::MIN, workload: Workload::Read };
        let anchor = Anchor { position: Some(at), ..Anchor::default() };
        Self { anchor, exactly: Some(at), ..Self::new(request, false) }
    }

    /// For one that goes on with what was begun under this `plan`, and so must find the same copies.
    pub fn begun_under(mut self, plan: Arc<Plan>) -> Self {
        self.anchor.plan = Some(plan);
        self
    }

    /// More rows have been read at its position, by a run of their own. So it cannot move back without a replay.
    pub fn note_other_reads(&mut self) {
        if let Some(position) = self.anchor.position {
            (self.newest_seen, self.anchor.newest_answered) = (position, position);
        }
    }

    /// From now on it may write the rows that `site` writes, as far as this site holds them, and no others.
    pub fn rehearse_for(&mut self, site: Option<SiteId>) {
        self.rehearses_for = site;
    }

    /// Rather than change an earlier answer, a statement waits for a copy that is only a little behind to become
    /// complete through the snapshot's position. It does so until the copy counts as stalled, or until `moment`.
    pub fn hold_until(&mut self, moment: Moment) {
        self.hold_until = moment;
    }

    pub fn note_statement(&mut self, asked_at: Moment) {
        self.asked_at = asked_at;
    }

    /// Replaces the client's demands, the moment that they count from, and the memory pool that it draws on.
    /// If its position no longer meets those demands, the next statement gets [`Step::Wait`],
    /// and it starts again from a newer view.
    pub fn require(&mut self, freshness: Freshness, began: Moment, workload: Workload) {
        self.request = ReadRequest { freshness, began, workload, ..self.request };
    }

    /// Lets it write again after read-only statements that were run only to find its position, and whose answers nobody saw.
    pub fn forget_report_copies(&mut self) {
        self.usage = Usage::Undecided;
    }

    /// Empties it for a replay, and keeps its position.
    pub fn forget_writes(&mut self) {
        (self.writes, self.usage) = (WriteSet::default(), Usage::Undecided);
    }

    /// Runs one statement, on the newest view. After anything but [`Step::Done`] the snapshot is empty.
    pub fn run<T>(
        &mut self,
        view: &View,
        now: Moment,
        budget: Budget,
        statement: &mut dyn FnMut(&mut dyn Access) -> Result<T, Stop>,
    ) -> Step<T> {
        if let Some(at) = self.exactly {
            return self.run_exactly_at(at, view, now, budget, statement);
        }

        let mut before = std::mem::take(&mut self.anchor);
        let at = before.position.unwrap_or(view.position());
        let mut run = Run::on_snapshot(view, now, at, self.request.workload, budget);
        self.hand_over(&mut run, view);
        // A new store, from a snapshot of another node, knows nothing of the old pin.
        let is_pinned = before.pin.as_ref().is_some_and(|pin| pin.is_of(&view.readers, at));
        run.pin = if is_pinned { None } else { view.readers.pin(at) };
        if !is_pinned && run.pin.is_none() {
            let refusal = view.accept(now, self.request, at, before.limit).err();
            return refusal.filter(|_| before.position.is_none()).map_or(Step::Replay, |it| Step::Wait(it, None));
        }
        let schema_at = |at| Some(view.frontier.changes.in_force_at(at));
        let schema = schema_at(at);
        if before.schema.is_some() && before.schema != schema || before.has_other_copies_than(view) {
            self.anchor = Anchor { pin: run.pin.or(before.pin.take()), schema: None, plan: None, ..before };
            return Step::Replay;
        }
        run.limit = before.limit;
        let result = statement(&mut run);
        // An open block may last for minutes, and must not keep others waiting. Its session answers for its memory.
        run.writes.reservation = None;
        let keeps_pin = is_pinned && run.at == at;
        let new_pin = if keeps_pin { None } else { run.pin.take().or_else(|| view.readers.pin(run.at)) };
        self.time_lead = self.time_lead.max(run.time_lead);
        self.has_strayed |= run.has_strayed;
        let request = self.request.allowing_for(self.time_lead);
        let accepted = view.accept(now, request, run.at, run.limit);
        // A position that is not accepted is given up for a newer one, which may change answers just as well.
        let would_change = run.at < before.newest_answered || accepted.is_err();
        let may_hold = before.position.is_some() && now < self.hold_until && !view.has_stalled(now, run.at);
        let awaited = run.limit.filter(|_| run.at < at && would_change && may_hold);
        match (result, accepted) {
            (Err(stop @ Stop::Disk(_)), _) => Step::Refused(Refusal::Stopped(stop)),
            (Err(stop @ (Stop::OutOfTime | Stop::OutOfMemory)), _) => {
                // The caller will try again with more time, and the earlier statements should see what they saw.
                self.anchor = before;
                Step::Refused(Refusal::Stopped(stop))
            }
            _ if let Some(limit) = awaited => {
                let previous = self.request.previous.max(before.newest_answered);
                self.anchor = before;
                let awaited = view.awaited(ReadRequest { previous, ..request }, Some(limit));
                Step::Wait(limit.refusal(view.time.at(now)), awaited)
            }
            (_, Err(refusal)) => Step::Wait(refusal, view.awaited(request, run.limit)),
            (Err(Stop::Incomplete), Ok(())) => {
                let pin = if keeps_pin { before.pin } else { new_pin };
                self.anchor = Anchor { position: Some(run.at), limit: run.limit, pin, ..Anchor::default() };
                Step::Replay
            }
            (Err(stop), Ok(())) => {
                self.copies_read = run.copies_read.unwrap_or_default();
                Step::Refused(Refusal::Stopped(stop))
            }
            _ if let Some(refusal) = run.awaits_feed.take() => {
                self.anchor = before;
                Step::Wait(*refusal, None)
            }
            (Ok(value), Ok(())) => {
                let newest_answered = run.newest_seen.max(before.newest_answered.min(run.at));
                self.anchor = Anchor {
                    position: Some(run.at),
                    limit: run.limit,
                    pin: if keeps_pin { before.pin } else { new_pin },
                    newest_answered,
                    schema: if run.at == at { schema } else { schema_at(run.at) },
                    plan: before
                        .plan
                        .filter(|plan| Arc::ptr_eq(plan, view.plan()))
                        .or_else(|| Some(view.plan().clone())),
                };
                (self.usage, self.copies_read) = (run.usage, run.copies_read.unwrap_or_default());
                self.may_miss_commit = run.may_miss_commit && run.at.tick < view.time.at(self.request.began);
                self.newest_seen = run.newest_seen;
                std::mem::swap(&mut self.writes, &mut run.writes);
                self.writes.shelve_if_large();
                Step::Done(value)
            }
        }
    }

    /// What it has read and written becomes the `run`'s, and comes back only if that is done.
    #[inline]
    fn hand_over(&mut self, run: &mut Run, view: &View) {
        std::mem::swap(&mut run.writes, &mut self.writes);
        run.newest_seen = std::mem::replace(&mut self.newest_seen, Position::MIN);
        run.usage = std::mem::replace(&mut self.usage, Usage::Undecided);
        let copies_read = std::mem::take(&mut self.copies_read);
        run.copies_read = (self.can_write || view.wants_copies_read(self.request)).then_some(copies_read);
        (run.can_write, run.request, run.asked_at) = (self.can_write, Some(self.request), Some(self.asked_at));
        run.rehearses_for = self.rehearses_for.filter(|&site| view.plan().placement.has_site(site));
        self.may_miss_commit = false;
    }

    /// That of its last statement.
    pub fn plan(&self) -> Option<Arc<Plan>> {
        self.anchor.plan.clone()
    }

    pub fn position(&self) -> Option<Position> {
        self.anchor.position
    }

    /// Whether its last statement has read a group's rows, and may lack a change to them that another site had acknowledged
    /// before the transaction began.
    pub fn may_miss_commit(&self) -> bool {
        self.may_miss_commit
    }

    /// It goes back to before this only for a copy that has stalled.
    pub fn previous(&self) -> Position {
        self.request.previous
    }

    /// Whether it has rehearsed a read of rows that another site writes than the one for which it rehearses.
    pub fn has_strayed(&self) -> bool {
        self.has_strayed
    }

    pub fn copies_read(&self) -> &CopiesRead {
        &self.copies_read
    }

    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    pub fn has_written(&self, key: &[u8]) -> bool {
        self.writes.get(key).is_some()
    }

    pub fn written_keys(&self) -> impl Iterator<Item = &Bytes> {
        self.writes.keys()
    }

    /// The eager peers of what it has written.
    pub fn peers(&self, placement: &Placement, site: SiteId) -> Vec<SiteId> {
        let holdings = self.writes.fragments().filter_map(|fragment| placement.holding(site, fragment));
        holdings.flat_map(|holding| holding.eager_peers.iter().copied()).collect()
    }

    /// Roughly the memory that its writes take.
    pub fn footprint(&self) -> usize {
        self.writes.memory()
    }

    /// Where the statements so far stand, if they are to commit as a read-only transaction.
    pub fn answer(&self, view: &View) -> Answer<()> {
        view.answer(
            self.request,
            self.time_lead,
            (self.anchor.position.unwrap_or(view.position()), self.anchor.limit),
            (),
        )
    }

    fn run_exactly_at<T>(
        &mut self,
        at: Position,
        view: &View,
        now: Moment,
        budget: Budget,
        statement: &mut dyn FnMut(&mut dyn Access) -> Result<T, Stop>,
    ) -> Step<T> {
        if view.position() < at || view.frontier.changes.lacks(at) {
            let lag = view.time.at(now).since(view.position().tick);
            return Step::Wait(Refusal::Behind { owner: None, site: view.site(), lag }, None);
        }
        // Taken anew each time, since a new store knows nothing of the old pin.
        self.anchor.pin = view.readers.pin(at).filter(|_| at > Position::MIN);
        let schema = view.frontier.changes.in_force_at(at);
        if self.anchor.pin.is_none()
            || *self.anchor.schema.get_or_insert(schema) != schema
            || self.anchor.has_other_copies_than(view)
        {
            return Step::Refused(Refusal::Expired(at));
        }
        self.anchor.plan = Some(view.plan().clone());
        let mut run = Run::on_snapshot(view, now, at, self.request.workload, budget);
        match (statement(&mut run), run.limit) {
            (Err(stop @ (Stop::Disk(_) | Stop::OutOfTime | Stop::OutOfMemory)), _) | (Err(stop), None) => {
                Step::Refused(Refusal::Stopped(stop))
            }
            // A copy sent the run back, so what it read is of no use.
            (_, Some(limit)) => Step::Wait(limit.refusal(view.time.at(now)), None),
            (Ok(value), None) => Step::Done(value),
        }
    }
}
