//! Sets the pace at which large updates are staged and installed, so that small writes pass between the steps.
//!
//! A step is one piece. Only a few may be on their way through the log and into the store at a time, and those are all
//! that a small write ever waits behind. [`crate::site::Stages`] explains the phases.
//!
//! A transaction that changes the schema is staged only once every holder has its pieces too. The other sites may decide the
//! change after this one is lost, and its rows must then be there.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Fragment, Moment, SiteId};
use tidemark_wire::event::Event;
use tidemark_wire::message::Origin;
use tidemark_wire::piece::{Piece, StageId};
use tidemark_wire::stream::{Item, StreamNumber};

use super::waiting::TransactionId;
use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::leader::pending::Pending;
use crate::leader::streams::sender::Sender;
use crate::replica::Replica;
use crate::run::Packed;
use crate::{LogIndex, Refusal, Term, Tuning};

/// How many pieces' worth of steps of each kind may be unstored. Installing takes the store far longer than staging.
const STAGING_STEPS_MAX: usize = 4;
const INSTALLING_STEPS_MAX: usize = 3;
const SLOW_BYTES_PER_SECOND: f64 = 2e6;

/// Puts the pieces of this site's large transactions into the log. They belong to each transaction's latest run.
pub(in crate::leader) struct Stager {
    context: Arc<Context>,
    next_stage: StageId,
    /// In the order in which they are served.
    transactions: Vec<Staging>,
    unstored: Unstored,
    /// Of committed large updates, at the last poll.
    uninstalled_bytes: usize,
}

struct Staging {
    id: TransactionId,
    origin: Origin,
    stage: StageId,
    began: Moment,
    /// Until its first piece is logged: how long the bytes that were ahead of it may take.
    queue_allowance: Option<Duration>,
    /// Still to be logged.
    pieces: VecDeque<Piece>,
    answer_parts: VecDeque<Bytes>,
    /// What has been logged so far.
    fragments: Vec<Fragment>,
    answer_bytes: usize,
    /// The entry with the latest step, and when that was logged.
    last_step: (LogIndex, Moment),
    /// The holders that must confirm the pieces and have yet to, each with how far in the stream, once that is known.
    unconfirmed: BTreeMap<SiteId, Option<StreamNumber>>,
    /// How long they may take after the last step.
    holders_allowance: Duration,
    is_complete: bool,
}

/// Has the committed large updates written to the store, whichever site wrote them.
#[derive(Default)]
pub(in crate::leader) struct Installer {
    unstored: Unstored,
}

/// The steps that the store does not hold yet: each one's log entry and weight.
#[derive(Default)]
struct Unstored(VecDeque<(LogIndex, usize)>);

impl Stager {
    pub fn new(context: Arc<Context>, term: Term) -> Self {
        let next_stage = StageId { term, serial: 0 };
        Self { context, next_stage, transactions: Vec::new(), unstored: Unstored::default(), uninstalled_bytes: 0 }
    }

    /// Takes over from the stager of the last context, whose stages have all been discarded.
    pub fn inherit(&mut self, old: Self) {
        (self.next_stage, self.unstored) = (old.next_stage, old.unstored);
    }

    pub fn has_work(&self) -> bool {
        !self.transactions.iter().all(|staging| staging.is_complete)
    }

    /// The transactions whose pieces are all in the log.
    pub fn staged(&self) -> Vec<TransactionId> {
        self.transactions.iter().filter(|staging| staging.is_complete).map(|staging| staging.id).collect()
    }

    /// Whether all the pieces of the transaction's run are in the log. If none is yet, it takes them, and begins.
    pub fn stage(
        &mut self,
        now: Moment,
        (id, origin): (TransactionId, Origin),
        packed: &mut Packed,
        changes_schema: bool,
    ) -> bool {
        if let Some(staging) = self.transactions.iter().find(|staging| staging.id == id) {
            return staging.is_complete;
        }
        let (context, awaited) = (&self.context, packed.fragments.iter().filter(|_| changes_schema));
        let unconfirmed = awaited.flat_map(|it| context.holders_of_rows(it.fragment)).map(|&it| (it, None)).collect();
        let holders_allowance = context.tuning.timeouts.wait_max + transfer_time(&packed.pieces, &context.tuning);
        let ahead: usize = self.transactions.iter().flat_map(|staging| &staging.pieces).map(Piece::weight).sum();
        self.transactions.push(Staging {
            id,
            origin,
            stage: self.next_stage,
            began: now,
            queue_allowance: Some(time_to_carry(ahead + self.uninstalled_bytes, &self.context.tuning)),
            pieces: std::mem::take(&mut packed.pieces).into(),
            answer_parts: std::mem::take(&mut packed.answer_parts).into(),
            fragments: Vec::new(),
            answer_bytes: 0,
            last_step: (LogIndex(0), now),
            unconfirmed,
            holders_allowance,
            is_complete: false,
        });
        self.next_stage.serial += 1;
        false
    }

    /// Whether the transaction has waited to begin for longer than what was ahead of it can explain.
    pub fn is_overdue(&self, now: Moment, origin: Origin) -> bool {
        let is_late = |it: &Staging| it.queue_allowance.is_some_and(|allowance| now.since(it.began) >= allowance);
        self.transactions.iter().any(|staging| staging.origin == origin && is_late(staging))
    }

    /// Takes note of the holders that have confirmed pieces. Returns a transaction that is waiting for one in vain.
    pub fn hear_holders(
        &mut self,
        now: Moment,
        replica: &Replica,
        sender: &Sender,
        contacts: &mut Contacts,
    ) -> Option<(TransactionId, Refusal)> {
        for staging in &mut self.transactions {
            let is_in_stream = staging.is_logged() && staging.last_step.0 <= replica.state.applied.index;
            let is_overdue = is_in_stream && now.since(staging.last_step.1) >= staging.holders_allowance;
            staging.unconfirmed.retain(|&holder, due| {
                contacts.need(now, holder);
                let addressed = replica.state.outbox.holders.get(&holder).map(|it| it.addressed);
                *due = due.or(addressed.filter(|_| is_in_stream));
                due.is_none() || sender.confirmed_by(holder) < *due
            });
            if let Some(&holder) = staging.unconfirmed.keys().find(|&&it| is_overdue || contacts.is_silent(now, it)) {
                return Some((staging.id, Refusal::Unreachable(holder)));
            }
        }
        None
    }

    /// Logs as many pieces as the pace allows. If that completes a transaction, returns it and when it began, not counting
    /// any time for which it was overdue. `exclusive` is the one that has the site to itself, which goes first since all
    /// others are waiting for it.
    pub fn poll(
        &mut self,
        now: Moment,
        replica: &Replica,
        pending: &mut Pending,
        exclusive: Option<TransactionId>,
    ) -> Option<(TransactionId, Moment)> {
        let tuning = &self.context.tuning;
        self.uninstalled_bytes = replica.state.installs.backlog_bytes();
        let is_store_behind = self.uninstalled_bytes > tuning.sizes.uninstalled_bytes_max;
        let is_served = |staging: &Staging| exclusive.map_or(!is_store_behind, |id| id == staging.id);
        let can_go_on = |it: &Staging| !it.is_complete && (!it.is_logged() || it.unconfirmed.is_empty());
        let staging = self.transactions.iter_mut().find(|staging| can_go_on(staging) && is_served(staging))?;
        self.unstored.note_stored(replica.stored);
        while !staging.is_logged() && may_stage_more(&self.unstored, pending, tuning) {
            if let Some(allowance) = staging.queue_allowance.take() {
                staging.began = staging.began.max(now - allowance);
            }
            let (event, weight) = staging.next_step();
            self.unstored.0.push_back((pending.next_index(), weight));
            pending.record(event);
            staging.last_step = (pending.next_index(), now);
        }
        staging.is_complete = staging.is_logged() && staging.unconfirmed.is_empty();
        staging.is_complete.then_some((staging.id, staging.began))
    }

    /// The transaction commits. Returns the stage for its commit record to name.
    pub fn finish(&mut self, id: TransactionId) -> StageId {
        let staging = self.remove(id).expect("a large transaction commits only after staging");
        assert!(staging.is_complete, "a commit record comes after all its pieces");
        staging.stage
    }

    /// The transaction's latest run will not commit. Takes back whatever of it is in the log.
    pub fn discard(&mut self, id: TransactionId, pending: &mut Pending) {
        let Some(Staging { origin, stage, fragments, answer_bytes, .. }) = self.remove(id) else { return };
        if !fragments.is_empty() {
            pending.record(Event::Publish(Item::Discard { stage, fragments }));
        }
        if answer_bytes > 0 {
            pending.record(Event::AnswerPart { origin, offset: 0, part: Bytes::new() });
        }
    }

    fn remove(&mut self, id: TransactionId) -> Option<Staging> {
        let place = self.transactions.iter().position(|staging| staging.id == id)?;
        Some(self.transactions.remove(place))
    }
}

impl Staging {
    fn is_logged(&self) -> bool {
        self.pieces.is_empty() && self.answer_parts.is_empty()
    }

    /// The next event to log, and its weight.
    fn next_step(&mut self) -> (Event, usize) {
        if let Some(piece) = self.pieces.pop_front() {
            let (fragment, bytes) = (piece.fragment(), piece.bytes());
            if self.fragments.last() != Some(&fragment) {
                self.fragments.push(fragment);
            }
            return (Event::Publish(Item::Piece { stage: self.stage, piece }), bytes);
        }
        let part = self.answer_parts.pop_front().expect("something is left to log");
        let (offset, bytes) = (self.answer_bytes, part.len());
        self.answer_bytes += bytes;
        (Event::AnswerPart { origin: self.origin, offset, part }, bytes)
    }
}

impl Installer {
    /// Logs the next step if the pace allows, and says whether there is more to install.
    pub fn poll(&mut self, replica: &Replica, pending: &mut Pending, tuning: &Tuning) -> bool {
        let backlog_bytes = replica.state.installs.backlog_bytes();
        self.unstored.note_stored(replica.stored);
        while self.unstored.bytes() < backlog_bytes.min(INSTALLING_STEPS_MAX * tuning.sizes.piece_bytes) {
            self.unstored.0.push_back((pending.next_index(), tuning.sizes.piece_bytes));
            pending.record(Event::Install { bytes: tuning.sizes.piece_bytes });
        }
        backlog_bytes > 0
    }
}

impl Unstored {
    fn note_stored(&mut self, stored: LogIndex) {
        while self.0.pop_front_if(|(index, _)| *index <= stored).is_some() {}
    }

    fn bytes(&self) -> usize {
        self.0.iter().map(|(_, bytes)| bytes).sum()
    }
}

/// How long `pieces` may take to reach another site and be taken in there, on a busy day.
pub(in crate::leader) fn transfer_time(pieces: &[Piece], tuning: &Tuning) -> Duration {
    time_to_carry(pieces.iter().map(Piece::weight).sum(), tuning)
}

fn time_to_carry(weight: usize, tuning: &Tuning) -> Duration {
    Duration::from_secs_f64(weight as f64 / SLOW_BYTES_PER_SECOND).min(tuning.limits.background_time_max / 2)
}

fn may_stage_more(unstored: &Unstored, pending: &Pending, tuning: &Tuning) -> bool {
    #[cfg(debug_assertions)]
    if crate::Mistake::StageAllAtOnce.is_planted() {
        return true;
    }
    unstored.bytes() < STAGING_STEPS_MAX * tuning.sizes.piece_bytes && !pending.is_full(tuning)
}
