//! Other sites' requests that this node is the host of, from their first part until their clients have the outcome.
//!
//! They wait here, and not at the leader, in a line for each sending site. The lines take turns, and let a request through only
//! while the leader has little that is ready to run. So however many come, the site's own find few ahead of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Moment, NodeId, SiteId, encoding};
use tidemark_wire::forwarding::{ForwardingMessage, Heading, Letter, Part, Terms};
use tidemark_wire::message::Body;

use super::envelope;
use super::transfer::{Incoming, Outgoing};
use crate::context::Context;
use crate::{Outcome, Output, Refusal, Request, Sender, Term, Ticket};

/// A request is taken only if its stamp is younger than this, and is remembered at least until it is not.
const MEMORY: Duration = Duration::from_secs(10);
/// This many may always be with the gateway. More are let through only while fewer than this are ready to run at the leader...
const READY_MAX: usize = 8;
/// ...and never so many that they alone would fill its queue.
const SUBMITTED_MAX: usize = 256;
const LINE_MAX: usize = 2048;
/// Of programs and outcomes. Two of the largest fit.
const HELD_BYTES_MAX: usize = 160 << 20;
/// Beyond this many, the letters of new requests are dropped.
const REMEMBERED_MAX: usize = 1 << 20;
/// The drivers' tickets count up from zero.
const FIRST_TICKET: u64 = 1 << 63;
/// Together they have one role's share of the threads and the memory for long transactions.
const SENDER: Sender = Sender { role: u32::MAX, is_confined: true };

#[derive(Default)]
pub(crate) struct Inbound {
    /// The first and the last term that this process has led.
    terms: Option<RangeInclusive<Term>>,
    open: BTreeMap<Heading, Open>,
    /// Those whose clients have their outcomes, or have given up.
    closed: BTreeSet<Heading>,
    lines: BTreeMap<SiteId, VecDeque<Heading>>,
    last_served: Option<SiteId>,
    submitted: BTreeMap<Ticket, Heading>,
    tickets_given: u64,
    held_bytes: usize,
    /// Whether the last poll has let some through, and left others.
    is_flowing: bool,
    sweep_at: Moment,
    /// By site, how many have run to their end.
    pub counts: BTreeMap<SiteId, u64>,
}

struct Open {
    state: State,
    /// What it counts for in [`Inbound::held_bytes`].
    bytes: usize,
    /// The node of the client's site from which its last letter came, and when.
    relay: NodeId,
    heard_at: Moment,
    round_trip: Duration,
}

enum State {
    Arriving(Incoming),
    InLine(Bytes, Terms, Moment),
    Submitted(Ticket),
    Answering(Outgoing),
}

impl Inbound {
    pub fn note_leading(&mut self, term: Term) {
        self.terms = Some(self.terms.as_ref().map_or(term, |terms| *terms.start())..=term);
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty() && self.closed.is_empty()
    }

    pub fn open_count(&self) -> usize {
        self.open.len()
    }

    pub fn wake_at(&self) -> Moment {
        if self.is_flowing { Moment(0) } else { Moment::MAX }
    }

    /// Takes a letter that `relay` has brought from a node of its own site. Returns the ticket to cancel, if any.
    pub fn handle(
        &mut self,
        (now, context): (Moment, &Context),
        relay: NodeId,
        Letter { heading, received, part, terms, is_cancelled }: Letter,
        outputs: &mut Vec<Output>,
    ) -> Option<Ticket> {
        if !self.open.contains_key(&heading) && !self.begin((now, context), relay, heading, part.as_ref()?, outputs) {
            return None;
        }
        let open = self.open.get_mut(&heading)?;
        (open.relay, open.heard_at) = (relay, now);
        let (mut to_cancel, mut has_of_program) = (None, usize::MAX);
        match &mut open.state {
            State::Answering(outcome) => {
                outcome.acknowledge(now, received);
                self.answer(now, heading, outputs);
                return None;
            }
            State::Arriving(_) | State::InLine(..) if is_cancelled => {
                self.end(now, heading, &Outcome::Refused(Refusal::TimedOut), outputs);
                return None;
            }
            State::Arriving(program) => {
                let is_single = part.as_ref().is_some_and(|part| part.bytes.len() == program.total());
                match part.zip(terms).and_then(|(part, terms)| Some((program.add(part)?, terms))) {
                    Some((program, terms)) => {
                        open.state = State::InLine(program, terms, now);
                        self.lines.entry(relay.site).or_default().push_back(heading);
                        // Its outcome will soon say as much.
                        if is_single {
                            return None;
                        }
                    }
                    None => has_of_program = program.received(),
                }
            }
            State::InLine(..) => {}
            State::Submitted(ticket) => to_cancel = is_cancelled.then_some(*ticket),
        }
        outputs.push(reply(relay, heading, has_of_program, None));
        to_cancel
    }

    /// Returns whether it is open now, and has not been refused.
    fn begin(
        &mut self,
        (now, context): (Moment, &Context),
        relay: NodeId,
        heading: Heading,
        part: &Part,
        outputs: &mut Vec<Output>,
    ) -> bool {
        let is_known = self.terms.as_ref().is_some_and(|terms| terms.contains(&heading.host.term));
        let is_recent = heading.host.stamp <= now && now.since(heading.host.stamp) < MEMORY;
        let has_ended = self.closed.contains(&heading);
        #[cfg(debug_assertions)]
        let has_ended = has_ended && !crate::Mistake::ForgetForwardedRequest.is_planted();
        if !is_known || !is_recent || has_ended {
            let unknown = Bytes::from(encoding::encode(&Outcome::Unknown));
            let part = Part { offset: 0, total: unknown.len(), bytes: unknown };
            outputs.extend((!has_ended).then(|| reply(relay, heading, usize::MAX, Some(part))));
            return false;
        }
        if self.open.len() + self.closed.len() >= REMEMBERED_MAX {
            return false;
        }
        let is_full = self.lines.get(&relay.site).is_some_and(|line| line.len() >= LINE_MAX)
            || self.open.len() >= context.tuning.limits.requests_max
            || part.total > HELD_BYTES_MAX.saturating_sub(self.held_bytes);
        let (placement, here) = (context.placement(), context.site);
        let refusal = match context.plan.runs_writes_from(here, relay.site) {
            // The sender may be a stage behind, or ahead.
            false if placement.is_retired(here) || placement.changes_what_it_writes(here) => {
                Some(Refusal::Stopped(tidemark_base::Stop::Retired))
            }
            false => Some(Refusal::NotAccepted),
            true => is_full.then_some(Refusal::Overloaded),
        };
        let bytes = if refusal.is_none() { part.total } else { 0 };
        let state = State::Arriving(Incoming::new(bytes, envelope::from_site(relay.site)));
        let round_trip = context.plan.round_trip(context.site, relay.site);
        self.held_bytes += bytes;
        self.open.insert(heading, Open { state, bytes, relay, heard_at: now, round_trip });
        refusal.map(|refusal| self.end(now, heading, &Outcome::Refused(refusal), outputs)).is_none()
    }

    /// The requests to submit to the gateway now, each with its sender, if so many transactions are `ready` to run at the leader.
    pub fn poll(
        &mut self,
        now: Moment,
        context: &Context,
        ready: usize,
        outputs: &mut Vec<Output>,
    ) -> Vec<(Ticket, SiteId, Request)> {
        if now >= self.sweep_at {
            self.sweep_at = now + context.tuning.timeouts.heartbeat / 2;
            self.sweep(now, context.tuning.timeouts.wait_max, outputs);
        }
        let mut requests = Vec::new();
        while (self.submitted.len() < READY_MAX
            || ready + requests.len() < READY_MAX && self.submitted.len() < SUBMITTED_MAX)
            && let Some(heading) = self.next_in_line()
        {
            let Some(Open { state, .. }) = self.open.get_mut(&heading) else { continue };
            let State::InLine(program, terms, since) = state else { continue };
            // A time that no client can set would overflow a deadline.
            let timeout =
                terms.timeout.map(|it| it.min(Duration::from_secs(u32::MAX.into())).saturating_sub(now.since(*since)));
            let request = Terms { timeout, ..*terms }.request(std::mem::take(program), SENDER);
            let ticket = Ticket(FIRST_TICKET + self.tickets_given);
            (*state, self.tickets_given) = (State::Submitted(ticket), self.tickets_given + 1);
            self.submitted.insert(ticket, heading);
            requests.push((ticket, heading.client.site, request));
        }
        self.is_flowing = !requests.is_empty() && !self.lines.is_empty();
        requests
    }

    /// Takes the outcomes that are for these requests out of the `outputs` from `start` on, and sends them.
    pub fn take_outcomes(&mut self, now: Moment, outputs: &mut Vec<Output>, start: usize) {
        if self.submitted.is_empty() {
            return;
        }
        let (is_hosted, mut outcomes) = (|ticket: &Ticket| ticket.0 >= FIRST_TICKET, Vec::new());
        for output in outputs.split_off(start) {
            match output {
                Output::Answer { ticket, outcome } if is_hosted(&ticket) => outcomes.push((ticket, outcome)),
                Output::Apply(mut apply) => {
                    outcomes.extend(apply.outcomes.extract_if(.., |(ticket, _)| is_hosted(ticket)));
                    outputs.push(Output::Apply(apply));
                }
                other => outputs.push(other),
            }
        }
        for (ticket, outcome) in outcomes {
            let heading = self.submitted.remove(&ticket).expect("a request gets exactly one outcome");
            if matches!(outcome, Outcome::Finished(_)) {
                *self.counts.entry(heading.client.site).or_default() += 1;
            }
            self.end(now, heading, &outcome, outputs);
            self.is_flowing = !self.lines.is_empty();
        }
    }

    fn next_in_line(&mut self) -> Option<Heading> {
        let later = self.lines.keys().find(|&&site| Some(site) > self.last_served);
        let &site = later.or(self.lines.keys().next())?;
        let line = self.lines.get_mut(&site)?;
        let heading = line.pop_front();
        if line.is_empty() {
            self.lines.remove(&site);
        }
        self.last_served = Some(site);
        heading
    }

    fn end(&mut self, now: Moment, heading: Heading, outcome: &Outcome, outputs: &mut Vec<Output>) {
        let Some(open) = self.open.get_mut(&heading) else { return };
        let outcome = Outgoing::new(encoding::encode(outcome).into(), open.round_trip);
        self.held_bytes = self.held_bytes - open.bytes + outcome.len();
        (open.bytes, open.state) = (outcome.len(), State::Answering(outcome));
        self.answer(now, heading, outputs);
    }

    fn answer(&mut self, now: Moment, heading: Heading, outputs: &mut Vec<Output>) {
        let Some(Open { state: State::Answering(outcome), relay, .. }) = self.open.get_mut(&heading) else { return };
        if outcome.is_acknowledged() {
            return self.close(heading);
        }
        outputs.extend(outcome.poll(now).into_iter().map(|part| reply(*relay, heading, usize::MAX, Some(part))));
    }

    fn close(&mut self, heading: Heading) {
        self.held_bytes -= self.open.remove(&heading).map_or(0, |open| open.bytes);
        self.closed.insert(heading);
    }

    fn sweep(&mut self, now: Moment, wait_max: Duration, outputs: &mut Vec<Output>) {
        while self.closed.first().is_some_and(|first| now.since(first.host.stamp) >= MEMORY) {
            self.closed.pop_first();
        }
        for heading in Vec::from_iter(self.open.keys().copied()) {
            let Open { state, heard_at, .. } = &self.open[&heading];
            let is_abandoned = now.since(*heard_at) >= 2 * wait_max;
            match state {
                State::Arriving(_) | State::Answering(_) if is_abandoned => self.close(heading),
                State::Answering(_) => self.answer(now, heading, outputs),
                State::InLine(_, Terms { timeout, .. }, since) if now.since(*since) >= timeout.unwrap_or(wait_max) => {
                    let refusal = if timeout.is_some() { Refusal::TimedOut } else { Refusal::Overloaded };
                    self.end(now, heading, &Outcome::Refused(refusal), outputs);
                }
                _ => {}
            }
        }
    }
}

fn reply(relay: NodeId, heading: Heading, received: usize, part: Option<Part>) -> Output {
    let letter = Letter { heading, received, part, terms: None, is_cancelled: false };
    Output::send(relay, Body::Forwarding(ForwardingMessage::ToClient(Box::new(letter))))
}
