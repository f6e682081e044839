//! This node's requests that are to run at another site, until each has an outcome.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Moment, NodeId, SiteId, encoding};
use tidemark_consensus::Incarnation;
use tidemark_wire::forwarding::{ForwardingMessage, Heading, Host, Letter, Terms};

use super::transfer::{Incoming, Outgoing};
use crate::context::Context;
use crate::{Outcome, Output, Refusal, Request, Ticket};

/// An answer has at most 64 MiB.
const OUTCOME_BYTES_MAX: usize = 80 << 20;

#[derive(Default)]
pub(crate) struct Outbound {
    /// They have no host yet, so they can still be refused.
    held: Vec<Held>,
    sent: BTreeMap<u64, Sent>,
    next_sequence: u64,
    ask_at: Moment,
    sweep_at: Moment,
    /// For this node's leader to pass on.
    messages: Vec<ForwardingMessage>,
    /// By site, how many have been answered from there.
    pub counts: BTreeMap<SiteId, u64>,
}

struct Held {
    ticket: Ticket,
    site: SiteId,
    program: Bytes,
    terms: Terms,
    since: Moment,
    is_cancelled: bool,
}

struct Sent {
    ticket: Ticket,
    heading: Heading,
    terms: Terms,
    program: Outgoing,
    outcome: Option<Incoming>,
    heard_at: Moment,
    /// When its client's own timeout ends, or ended, or its client cancelled it.
    due: Moment,
    is_cancelled: bool,
}

impl Outbound {
    pub fn open_count(&self) -> usize {
        self.held.len() + self.sent.len()
    }

    /// Each with the site that it waits for.
    pub fn waits(&self) -> impl Iterator<Item = (Ticket, SiteId)> {
        let sent = self.sent.values().map(|it| (it.ticket, it.heading.host.node.site));
        self.held.iter().map(|it| (it.ticket, it.site)).chain(sent)
    }

    pub fn submit(&mut self, now: Moment, ticket: Ticket, site: SiteId, request: Request) {
        let (program, terms) = Terms::of(request);
        self.held.push(Held { ticket, site, program, terms, since: now, is_cancelled: false });
        self.ask_at = now;
    }

    pub fn cancel(&mut self, now: Moment, ticket: Ticket) {
        self.held.iter_mut().filter(|it| it.ticket == ticket).for_each(|it| it.is_cancelled = true);
        if let Some(sent) = self.sent.values_mut().find(|it| it.ticket == ticket) {
            (sent.is_cancelled, sent.due, self.sweep_at) = (true, sent.due.min(now), now);
            sent.write(now, true, &mut self.messages);
        }
    }

    /// The leader has said who leads `site`, if anyone within reach does. That serves the requests that had come when it was `asked`.
    pub fn note_host(
        &mut self,
        (now, context): (Moment, &Context),
        (client, incarnation): (NodeId, Incarnation),
        (site, asked, host): (SiteId, Moment, Option<Host>),
        outputs: &mut Vec<Output>,
    ) {
        let host = host.filter(|host| host.node.site == site && context.has_node(host.node));
        for held in self.held.extract_if(.., |it| it.site == site && it.since <= asked && !it.is_cancelled) {
            let Some(host) = host else {
                outputs.push(answer(held.ticket, Outcome::Refused(Refusal::Unreachable(site))));
                continue;
            };
            let due = held.terms.timeout.map_or(Moment::MAX, |timeout| held.since + timeout);
            let mut sent = Sent {
                ticket: held.ticket,
                heading: Heading { host, client, incarnation, sequence: self.next_sequence },
                terms: held.terms,
                program: Outgoing::new(held.program, context.plan.round_trip(client.site, site)),
                outcome: None,
                heard_at: now + context.plan.round_trip(client.site, site),
                due,
                is_cancelled: false,
            };
            sent.write(now, true, &mut self.messages);
            self.sent.insert(self.next_sequence, sent);
            self.next_sequence += 1;
        }
    }

    pub fn handle(&mut self, now: Moment, Letter { heading, received, part, .. }: Letter, outputs: &mut Vec<Output>) {
        let farewell = Letter { heading, received: usize::MAX, part: None, terms: None, is_cancelled: true };
        let Some(sent) = self.sent.get_mut(&heading.sequence).filter(|it| it.heading == heading) else {
            return self.messages.extend(part.map(|_| ForwardingMessage::ToHost(Box::new(farewell))));
        };
        sent.heard_at = sent.heard_at.max(now);
        let Some(part) = part.filter(|part| part.total <= OUTCOME_BYTES_MAX) else {
            sent.program.acknowledge(now, received);
            return sent.write(now, false, &mut self.messages);
        };
        // It may have been refused before all of it had come.
        sent.program.acknowledge(now, usize::MAX);
        let incoming = sent.outcome.get_or_insert_with(|| Incoming::new(part.total, Vec::new()));
        let Some(bytes) = incoming.add(part) else { return sent.write(now, true, &mut self.messages) };
        let outcome = encoding::decode_sharing(&bytes).unwrap_or(Outcome::Unknown);
        if matches!(outcome, Outcome::Finished(_)) {
            *self.counts.entry(heading.host.node.site).or_default() += 1;
        }
        outputs.push(answer(sent.ticket, outcome));
        self.sent.remove(&heading.sequence);
        self.messages.push(ForwardingMessage::ToHost(Box::new(farewell)));
    }

    /// Answers what cannot go on. `has_leader` says whether this node reaches its own.
    pub fn poll(&mut self, now: Moment, context: &Context, has_leader: bool, outputs: &mut Vec<Output>) {
        let timeouts = &context.tuning.timeouts;
        self.held.retain(|held| {
            let is_late = now.since(held.since) >= held.terms.timeout.unwrap_or(timeouts.wait_max);
            let refusal = match held.is_cancelled || is_late && held.terms.timeout.is_some() {
                true => Refusal::TimedOut,
                false if is_late => Refusal::Unreachable(if has_leader { held.site } else { context.site }),
                false => return true,
            };
            outputs.push(answer(held.ticket, Outcome::Refused(refusal)));
            false
        });
        if now >= self.ask_at && !self.held.is_empty() {
            self.ask_at = now + timeouts.heartbeat / 5;
            let sites = BTreeSet::from_iter(self.held.iter().map(|held| held.site));
            self.messages.extend(sites.into_iter().map(|site| ForwardingMessage::AskForHost { site, asked: now }));
        }
        if now < self.sweep_at {
            return;
        }
        self.sweep_at = now + timeouts.heartbeat / 2;
        self.sent.retain(|_, sent| {
            let ending = sent.ending(now, timeouts.wait_max);
            if ending.is_none() && sent.program.is_due(now) {
                sent.write(now, true, &mut self.messages);
            }
            ending.map(|outcome| outputs.push(answer(sent.ticket, outcome))).is_none()
        });
    }

    pub fn take_messages(&mut self) -> Vec<ForwardingMessage> {
        std::mem::take(&mut self.messages)
    }
}

impl Sent {
    /// Sends the parts that are due. With none it sends a letter only if it `must`: the host's reply shows that it is still there.
    fn write(&mut self, now: Moment, must: bool, messages: &mut Vec<ForwardingMessage>) {
        let must = must || self.program.is_due(now);
        let timeout = self.terms.timeout.map(|_| self.due.since(now));
        let is_withheld = self.is_cancelled && !self.program.was_sent_whole();
        let parts = if is_withheld { Vec::new() } else { self.program.poll(now) };
        let bare = (parts.is_empty() && must).then_some(None);
        messages.extend(parts.into_iter().map(Some).chain(bare).map(|part| {
            ForwardingMessage::ToHost(Box::new(Letter {
                heading: self.heading,
                received: self.outcome.as_ref().map_or(0, Incoming::received),
                terms: part.is_some().then_some(Terms { timeout, ..self.terms }),
                part,
                is_cancelled: self.is_cancelled,
            }))
        }));
    }

    /// What to answer without the host, if it is time for that. A host that is there ends every request itself.
    fn ending(&self, now: Moment, wait_max: Duration) -> Option<Outcome> {
        let is_silent = now.since(self.heard_at) >= wait_max;
        match self.program.was_sent_whole() {
            false if now >= self.due => Some(Outcome::Refused(Refusal::TimedOut)),
            false => is_silent.then_some(Outcome::Refused(Refusal::Unreachable(self.heading.host.node.site))),
            true => {
                let is_overdue = self.outcome.is_none() && now.since(self.due) >= 5 * wait_max;
                (is_silent || is_overdue).then_some(Outcome::Unknown)
            }
        }
    }
}

fn answer(ticket: Ticket, outcome: Outcome) -> Output {
    Output::Answer { ticket, outcome }
}
