//! Carries this node's clients' requests to the leader, and finds out what became of them.
//!
//! A request is sent for one term, and only that term's leader may run it. Its outcome is in the log, beside its
//! update. So once this node has applied an entry of a later term without seeing the outcome, the request never ran,
//! and can safely go to the next leader. A failover is then only a delay; an outcome is unknown only to a node that
//! is cut off from its site. A change of the schema is the exception: the sites decide it, so a cut between them can hide that.
//!
//! But the request may be what silenced that leader, and would then silence the next, and leave the site without a
//! majority. So before a request goes to a second leader, this node *probes* it: it runs the request on a background thread,
//! on its own rows, with the budget that a leader's own thread would give it. That takes microseconds for an ordinary
//! request, whose client notices nothing. One that computes for half an election timeout is refused, with no effect.
//! A probe cannot tell what a long transaction does later on, so one of those goes to a second leader but not to a third.

mod answers;
mod reach;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Moment, Position, SiteId, Tick};
use tidemark_wire::message::{Forwarded, GatewayMessage};
use tidemark_wire::schema::SchemaChange;

use self::answers::Answers;
pub(crate) use self::reach::Reach;
use crate::background::{Job, ProbeJob, ProbeResult};
use crate::context::Context;
use crate::waits::{Trace, Wait};
use crate::{BackgroundJob, Finished, LogIndex, Outcome, Output, Queueing, Refusal, Request, Term, Ticket, View};

/// Only a larger request is repeated less and less often: backing off lets a few short cuts hold one up for seconds.
const CHEAP_REPEAT_BYTES_MAX: usize = 64 << 10;

pub(crate) struct Gateway {
    context: Arc<Context>,
    /// Not with any leader, so they can still be refused.
    held: VecDeque<Open>,
    /// By sequence. Every try at a request has its own.
    sent: BTreeMap<u64, Box<Sent>>,
    next_sequence: u64,
    /// The probes of held requests, with their results once they have finished.
    probes: BTreeMap<Ticket, Option<ProbeResult>>,
    /// A transaction that changes the schema, from when it is prepared until the sites have decided.
    undecided: Option<Undecided>,
    /// The position of the last change that was decided.
    decided: Position,
    /// When the queue of changes last moved, other than by one that this site gave up.
    changes_moved_at: Moment,
    answers: Answers,
    /// Nothing is sent before this, after a leader has returned requests.
    resume_at: Moment,
    sweep_at: Moment,
    /// When it may next ask the leader which requests it has queued.
    ask_at: Moment,
    /// The entry that the site must commit next, and since when this node has waited for that.
    awaited_entry: Option<(LogIndex, Moment)>,
}

struct Open {
    ticket: Ticket,
    request: Request,
    began: Tick,
    deadline: Moment,
    is_cancelled: bool,
    /// The term of the last leader that it was sent to, and how many leaders have had it.
    last_term: Option<Term>,
    leaders: u32,
    /// Whether the site has prepared it as a change of the schema, and then made the number void.
    was_given_up: bool,
    /// Whether its last leader has had it in a queue that moves.
    was_queued: bool,
}

struct Undecided {
    open: Open,
    finished: Finished,
    /// When its outcome is given up as unknown.
    deadline: Moment,
}

/// Whether a held request may go to the current leader.
enum Clearance {
    Granted,
    Pending,
    Denied,
}

struct Sent {
    open: Open,
    term: Term,
    /// When to send it again in case it was lost, and how long that wait is.
    repeat: (Moment, Duration),
    /// The parts of a long answer that have come ahead of the outcome.
    answer_start: Vec<u8>,
}

impl Gateway {
    pub fn new(context: Arc<Context>) -> Self {
        Self {
            held: VecDeque::new(),
            sent: BTreeMap::new(),
            next_sequence: 0,
            probes: BTreeMap::new(),
            undecided: None,
            decided: Position::MIN,
            changes_moved_at: Moment(0),
            answers: Answers::new(&context.tuning),
            resume_at: Moment(0),
            sweep_at: Moment(0),
            ask_at: Moment(0),
            awaited_entry: None,
            context,
        }
    }

    /// The placement has changed, and with it the sites that a change of the schema must reach.
    pub fn replan(&mut self, context: Arc<Context>) {
        self.context = context;
        self.answers.note_other_holders();
    }

    pub fn open_count(&self) -> usize {
        self.held.len() + self.sent.len() + self.undecided.iter().len() + self.answers.len()
    }

    pub fn submit(&mut self, now: Moment, began: Tick, ticket: Ticket, request: Request) {
        let (tuning, is_joining) = (&self.context.tuning, matches!(request.queueing, Some(Queueing::Join(..))));
        let usual =
            if is_joining { tuning.timeouts.wait_max.min(tuning.leases.queue_max) } else { tuning.timeouts.wait_max };
        let deadline = now + request.timeout.unwrap_or(usual);
        self.held.push_back(Open {
            ticket,
            request,
            began,
            deadline,
            is_cancelled: false,
            last_term: None,
            leaders: 0,
            was_given_up: false,
            was_queued: false,
        });
    }

    pub fn cancel(&mut self, ticket: Ticket) -> Option<GatewayMessage> {
        if let Some(open) = self.held.iter_mut().find(|open| open.ticket == ticket) {
            open.is_cancelled = true;
        }
        let (&sequence, sent) = self.sent.iter_mut().find(|(_, sent)| sent.open.ticket == ticket)?;
        sent.open.is_cancelled = true;
        Some(GatewayMessage::Cancel { sequence })
    }

    /// See [`crate::Waits::own`].
    pub fn waits(&self, member: u8) -> Vec<(Ticket, Wait, Option<Trace>)> {
        let held = self.held.iter().map(|open| (open.ticket, Wait::Election, None));
        let sent = self.sent.iter().map(|(&at, sent)| (sent.open.ticket, Wait::Commit, Some(Trace::Open(member, at))));
        let undecided = self.undecided.iter().map(|it| (it.open.ticket, Wait::SchemaChange, None));
        held.chain(sent).chain(undecided).chain(self.answers.waits()).collect()
    }

    pub fn take_back(&mut self, now: Moment, sequences: &[u64]) {
        self.held.extend(sequences.iter().filter_map(|sequence| Some(self.sent.remove(sequence)?.open)));
        if !sequences.is_empty() {
            self.resume_at = now + self.context.tuning.timeouts.heartbeat;
        }
    }

    /// The leader has these in a queue that moves. That is no wait for another node, so their time for such waits is still to come.
    /// Returns the cancellations that it has evidently not heard of.
    pub fn note_queued(&mut self, now: Moment, sequences: &[u64]) -> Vec<GatewayMessage> {
        let mut cancellations = Vec::new();
        for &sequence in sequences {
            match self.sent.get_mut(&sequence).map(|sent| &mut sent.open) {
                Some(open) if open.is_cancelled => cancellations.push(GatewayMessage::Cancel { sequence }),
                Some(open) if open.request.timeout.is_none() => {
                    open.was_queued = true;
                    open.deadline = open.deadline.max(now + self.context.tuning.timeouts.wait_max);
                }
                _ => {}
            }
        }
        cancellations
    }

    /// The log has reached `term`, so the outcomes of earlier terms are all in.
    pub fn note_term(&mut self, now: Moment, term: Term) {
        while let Some(first) = self.sent.first_entry().filter(|first| first.get().term < term) {
            let mut open = first.remove().open;
            if std::mem::take(&mut open.was_queued) {
                open.deadline = open.deadline.max(now + self.context.tuning.timeouts.wait_max);
            }
            self.held.push_back(open);
        }
    }

    pub fn note_probed(&mut self, result: ProbeResult) {
        // The request may have ended meanwhile.
        if let Some(probe) = self.probes.get_mut(&result.ticket) {
            *probe = Some(result);
        }
    }

    /// Part of the log has been skipped, and with it any outcomes.
    pub fn lose_track(&mut self, outputs: &mut Vec<Output>) {
        let lost = std::mem::take(&mut self.sent).into_values().map(|sent| sent.open);
        let lost = lost.chain(self.undecided.take().map(|undecided| undecided.open));
        outputs.extend(lost.map(|open| Output::Answer { ticket: open.ticket, outcome: Outcome::Unknown }));
    }

    pub fn note_answer_part(&mut self, sequence: u64, offset: usize, part: &[u8]) {
        if let Some(sent) = self.sent.get_mut(&sequence) {
            sent.answer_start.truncate(offset);
            sent.answer_start.extend_from_slice(part);
        }
    }

    /// The log has the request's outcome. [`Self::take_answers`] gives it out. There is a `haste` if it waits for other sites.
    pub fn conclude(&mut self, now: Moment, sequence: u64, outcome: &Outcome, haste: Option<Duration>) {
        let Some(Sent { open, mut answer_start, .. }) = self.sent.remove(&sequence).map(|sent| *sent) else { return };
        let mut outcome = outcome.clone();
        if let Outcome::Finished(finished) = &mut outcome
            && !answer_start.is_empty()
        {
            answer_start.extend_from_slice(&finished.answer);
            finished.answer = answer_start.into();
        }
        match outcome {
            Outcome::Finished(finished) if finished.position.is_prepared() => {
                let deadline = open.deadline.max(now + self.context.tuning.timeouts.wait_max);
                let is_decided = finished.position == self.decided;
                self.undecided = Some(Undecided { open, finished, deadline });
                if is_decided {
                    self.note_decided(now, self.decided);
                }
            }
            outcome => {
                self.answers.push(now, open.deadline, open.ticket, outcome, haste);
                if open.request.awaits_standby {
                    self.answers.note_last_awaits_standby();
                }
            }
        }
    }

    /// The site has adopted `change`. A prepared transaction at any other position has lost its number to that one, and has
    /// had no effect. So it is sent again, with time for another turn unless the site gave it up.
    pub fn note_adopted(&mut self, now: Moment, change: &SchemaChange) {
        // The site gives a change up if a holder of its rows is behind. The second try names that holder if it is away.
        // Only a client that has set its own timeout gets more.
        let is_given_up = change.is_void() && change.origin == self.context.site;
        if !is_given_up {
            self.changes_moved_at = now;
        }
        if let Some(Undecided { open, .. }) = self.undecided.as_mut().filter(|it| it.open.request.timeout.is_none()) {
            open.deadline = open.deadline.max(self.changes_moved_at + self.context.tuning.timeouts.wait_max);
        }
        let is_last_try = |Undecided { open, .. }: &mut Undecided| {
            is_given_up
                && (std::mem::replace(&mut open.was_given_up, true) || now >= open.deadline)
                && open.request.timeout.is_none()
        };
        if let Some(Undecided { open, .. }) = self.undecided.take_if(is_last_try) {
            self.answers.push(now, open.deadline, open.ticket, Outcome::Refused(Refusal::TimedOut), None);
        }
        self.note_decided(now, change.position());
    }

    fn note_decided(&mut self, now: Moment, position: Position) {
        self.decided = position;
        let Some(Undecided { mut open, mut finished, .. }) = self.undecided.take() else { return };
        if finished.position == position {
            // Until the leader says otherwise.
            finished.absent = self.context.placement().sites().filter(|&site| site != self.context.site).collect();
            self.answers.push(now, open.deadline, open.ticket, Outcome::Finished(finished), Some(Duration::ZERO));
            if open.request.timeout.is_some() {
                self.answers.spread_last_only_until_due();
            }
            return;
        }
        (open.last_term, open.leaders) = (None, 0);
        self.held.push_back(open);
    }

    pub fn note_spread(&mut self, position: Position, absent: Option<&[SiteId]>, is_at_each_site: bool) {
        self.answers.note_spread(position, absent, is_at_each_site);
    }

    pub fn note_spread_through(&mut self, tick: Tick) {
        self.answers.note_spread_through(tick);
    }

    pub fn note_shown_through(&mut self, tick: Tick, site: SiteId) {
        self.answers.note_shown_through(tick, site, site == self.context.site);
    }

    /// The outcomes to give out with a view whose present is `present`.
    pub fn take_answers(&mut self, now: Moment, present: Position) -> Vec<(Ticket, Outcome)> {
        self.answers.take_ready(now, present)
    }

    /// Answers what cannot go on, and returns what is to go to the leader.
    pub fn poll(
        &mut self,
        now: Moment,
        reach: Reach,
        view: &Arc<View>,
        outputs: &mut Vec<Output>,
    ) -> Vec<GatewayMessage> {
        let mut requests = Vec::new();
        let is_sweeping = now >= self.sweep_at;
        if is_sweeping {
            self.sweep_at = now + self.context.tuning.timeouts.heartbeat / 2;
            self.sweep(now, reach, &mut requests, outputs);
        }
        let leader = reach.leader.filter(|_| now >= self.resume_at);
        // While an election runs, the held requests are looked at only now and then.
        let count = if leader.is_some() || !reach.has_majority || is_sweeping { self.held.len() } else { 0 };
        for _ in 0..count {
            let open = self.held.pop_front().expect("they were counted");
            let is_late = now >= open.deadline;
            let has_timed_out = is_late && open.request.timeout.is_some();
            let ticket = open.ticket;
            if open.is_cancelled || has_timed_out {
                outputs.push(refuse(ticket, Refusal::TimedOut));
            } else if is_late || !reach.has_majority {
                outputs.push(refuse(ticket, Refusal::Unreachable(self.context.site)));
            } else {
                match leader.map(|term| (term, self.clear(&open, term, view, outputs))) {
                    Some((term, Clearance::Granted)) => requests.push(self.send(now, open, term)),
                    Some((_, Clearance::Denied)) => outputs.push(refuse(ticket, Refusal::TimedOut)),
                    Some((_, Clearance::Pending)) | None => {
                        self.held.push_back(open);
                        continue;
                    }
                }
            }
            self.probes.remove(&ticket);
        }
        let Some(term) = reach.leader else { return Vec::new() };
        let mut messages = self.pack(term, requests);
        messages.extend(self.ask_about_queue(now, term));
        messages
    }

    /// The reply to a repeat says which requests are queued. A large one is seldom repeated, so a message with none asks the same.
    fn ask_about_queue(&mut self, now: Moment, term: Term) -> Option<GatewayMessage> {
        let &oldest_open = self.sent.keys().next().filter(|_| now >= self.ask_at)?;
        self.ask_at = now + self.context.tuning.timeouts.silence;
        let has_large = self.sent.values().any(|sent| sent.term == term && sent.open.is_large());
        has_large.then(|| GatewayMessage::Run { term, oldest_open, requests: Vec::new(), rows: None })
    }

    /// Starts a probe, if the request needs one before it may go to the leader of `term`.
    fn clear(&mut self, open: &Open, term: Term, view: &Arc<View>, outputs: &mut Vec<Output>) -> Clearance {
        if open.last_term.is_none_or(|last| last == term) {
            return Clearance::Granted;
        }
        let probe = self.probes.entry(open.ticket).or_insert_with(|| {
            let job = ProbeJob { ticket: open.ticket, program: open.request.program.clone(), view: view.clone() };
            outputs.push(Output::RunInBackground(BackgroundJob { term, job: Job::Probe(job) }));
            None
        });
        match probe {
            None => Clearance::Pending,
            Some(probe) if probe.is_suspect(open.leaders, self.context.tuning.timeouts.election / 2) => {
                tracing::warn!(took = ?probe.took, open.leaders, "refusing a request that may have silenced a leader");
                Clearance::Denied
            }
            Some(_) => Clearance::Granted,
        }
    }

    fn send(&mut self, now: Moment, mut open: Open, term: Term) -> Forwarded {
        let is_in_order = self.sent.last_key_value().is_none_or(|(_, last)| last.term <= term);
        assert!(is_in_order, "requests are sent in the order of their terms");
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        open.leaders += u32::from(open.last_term.replace(term) != Some(term));
        let forwarded = open.forward(now, sequence);
        // A large program takes long to carry and to run, and a needless repeat of it holds up two nodes.
        let wait = self.context.tuning.timeouts.silence * (1 + (open.request.program.len() >> 20) as u32);
        self.sent.insert(sequence, Box::new(Sent { open, term, repeat: (now + wait, wait), answer_start: Vec::new() }));
        forwarded
    }

    /// All that piled up during an election could be too much for one message.
    fn pack(&self, term: Term, requests: Vec<Forwarded>) -> Vec<GatewayMessage> {
        let Some(&oldest_open) = self.sent.keys().next() else { return Vec::new() };
        let (mut messages, mut bytes) = (Vec::new(), 0);
        for request in requests {
            bytes += request.request.program.len();
            match messages.last_mut() {
                Some(GatewayMessage::Run { requests, .. }) if bytes <= self.context.tuning.sizes.packet_bytes => {
                    requests.push(request)
                }
                _ => {
                    bytes = request.request.program.len();
                    messages.push(GatewayMessage::Run { term, oldest_open, requests: vec![request], rows: None });
                }
            }
        }
        messages
    }

    fn sweep(&mut self, now: Moment, reach: Reach, repeats: &mut Vec<Forwarded>, outputs: &mut Vec<Output>) {
        let tuning = &self.context.tuning;
        let earlier = self.awaited_entry.filter(|&(entry, _)| Some(entry) == reach.first_uncommitted);
        self.awaited_entry = earlier.or(reach.first_uncommitted.map(|entry| (entry, now)));
        // A leader can answer, and yet commit nothing. A slow commit gets this long, so that it is not taken for that.
        let patience = tuning.timeouts.wait_max * 3 / 4;
        let is_log_stuck = self.awaited_entry.is_some_and(|(_, since)| now >= since + patience);
        self.sent.retain(|&sequence, sent| {
            // A leader that is there ends every request itself, though a long one may compute past its deadline.
            let is_with_leader = reach.leader == Some(sent.term);
            let expects_outcome = is_with_leader && !reach.is_disk_full;
            let grace = match expects_outcome {
                true if is_log_stuck => patience,
                true => tuning.timeouts.wait_max + 2 * tuning.limits.background_time_max,
                false => Duration::ZERO,
            };
            if now >= sent.open.deadline + grace {
                outputs.push(Output::Answer { ticket: sent.open.ticket, outcome: Outcome::Unknown });
                return false;
            }
            if is_with_leader && now >= sent.repeat.0 {
                let is_large = sent.open.is_large();
                // Once it is overdue it goes often, or a link that flaps in step with the repeats would lose them all.
                let pace = if now >= sent.open.deadline { tuning.timeouts.heartbeat } else { sent.repeat.1 };
                // Even a large one goes twice within its grace.
                let wait = if is_large { (2 * sent.repeat.1).min(tuning.limits.background_time_max) } else { pace };
                sent.repeat = (now + wait, wait);
                repeats.push(sent.open.forward(now, sequence));
            }
            true
        });
        let unknown = self.undecided.take_if(|undecided| now >= undecided.deadline);
        outputs.extend(unknown.map(|it| Output::Answer { ticket: it.open.ticket, outcome: Outcome::Unknown }));
        let overdue = self.answers.take_overdue(now, reach);
        outputs.extend(overdue.into_iter().map(|(ticket, outcome)| Output::Answer { ticket, outcome }));
    }
}

impl Open {
    fn is_large(&self) -> bool {
        self.request.program.len() > CHEAP_REPEAT_BYTES_MAX
    }

    fn forward(&self, now: Moment, sequence: u64) -> Forwarded {
        Forwarded { sequence, request: self.request.clone(), began: self.began, time_left: self.deadline.since(now) }
    }
}

pub(crate) fn refuse(ticket: Ticket, refusal: Refusal) -> Output {
    Output::Answer { ticket, outcome: Outcome::Refused(refusal) }
}
