//! Joins the two ends of [forwarding](crate::forwarding) to the node, and has it pass on the letters of its site's other nodes.

use tidemark_base::{Moment, NodeId, SiteId, Stop};
use tidemark_wire::forwarding::ForwardingMessage;
use tidemark_wire::message::Body;

use super::Node;
use crate::gateway::refuse;
use crate::{ForwardingStatus, Output, Refusal, Request, Ticket};

impl Node {
    pub(super) fn forward(&mut self, now: Moment, ticket: Ticket, site: SiteId, request: Request) {
        if site == self.id.site {
            self.outbox.push(refuse(ticket, Refusal::NotAccepted));
        } else if !self.context.placement().has_site(site) {
            // It has been removed since the transaction chose it.
            self.outbox.push(refuse(ticket, Refusal::Stopped(Stop::Retired)));
        } else if self.outbound.open_count() >= self.context.tuning.limits.requests_max {
            self.outbox.push(refuse(ticket, Refusal::Overloaded));
        } else {
            self.outbound.submit(now, ticket, site, request);
        }
    }

    /// `from` may be this node itself.
    pub(super) fn handle_forwarding(&mut self, now: Moment, from: NodeId, message: ForwardingMessage) {
        let is_of_site = from.site == self.id.site;
        let is_other_site = |site| site != self.id.site && self.context.placement().has_site(site);
        match message {
            ForwardingMessage::AskForHost { site, asked } if is_of_site && is_other_site(site) => {
                if let Some(host) = self.leader.as_mut().and_then(|leader| leader.host_at(now, site)) {
                    self.send_forwarding(now, from, ForwardingMessage::Host { site, asked, host: host.ok() });
                }
            }
            ForwardingMessage::Host { site, asked, host } if is_of_site && is_other_site(site) => {
                let client = (self.id, self.consensus.incarnation());
                self.outbound.note_host((now, &self.context), client, (site, asked, host), &mut self.outbox);
            }
            ForwardingMessage::ToHost(letter) if letter.heading.client == from && is_of_site => {
                let host = letter.heading.host.node;
                if is_other_site(host.site) && self.context.has_node(host) {
                    // Pings go on, so that a cut is noticed and a detour found.
                    self.leader.as_mut().map(|leader| leader.host_at(now, host.site));
                    self.send_forwarding(now, host, ForwardingMessage::ToHost(letter));
                }
            }
            ForwardingMessage::ToHost(letter)
                if letter.heading.client.site == from.site && letter.heading.host.node == self.id && !is_of_site =>
            {
                let cancelled = self.inbound.handle((now, &self.context), from, *letter, &mut self.outbox);
                cancelled.into_iter().for_each(|ticket| self.cancel(now, ticket));
            }
            ForwardingMessage::ToClient(letter) if is_of_site || letter.heading.host.node == from => {
                let client = letter.heading.client;
                if client == self.id {
                    self.outbound.handle(now, *letter, &mut self.outbox);
                } else if !is_of_site && client.site == self.id.site && self.context.has_node(client) {
                    self.send_forwarding(now, client, ForwardingMessage::ToClient(letter));
                }
            }
            _ => {}
        }
    }

    pub(super) fn poll_forwarding(&mut self, now: Moment) {
        if self.outbound.open_count() > 0 {
            let has_leader = self.consensus.reachable_leader(now).is_some();
            self.outbound.poll(now, &self.context, has_leader, &mut self.outbox);
        }
        // A leader's reply to itself makes more.
        while let messages = self.outbound.take_messages()
            && !messages.is_empty()
        {
            let relay = self.consensus.reachable_leader(now).map_or(self.id, |member| NodeId { member, ..self.id });
            messages.into_iter().for_each(|message| self.send_forwarding(now, relay, message));
        }
        if !self.inbound.is_idle() {
            let ready = self.leader.as_ref().map_or(0, |leader| leader.ready_count());
            for (ticket, client, request) in self.inbound.poll(now, &self.context, ready, &mut self.outbox) {
                self.with_leader(now, |leader, host| leader.hurry_marks(host, client));
                self.has_news_for_leader = true;
                self.submit(now, ticket, request);
            }
        }
    }

    pub(super) fn forwarding_status(&self) -> ForwardingStatus {
        let by_name = |(&site, &count): (&SiteId, &u64)| (self.context.name(site).to_owned(), count);
        ForwardingStatus {
            sent_open: self.outbound.open_count(),
            hosted_open: self.inbound.open_count(),
            sent: self.outbound.counts.iter().map(by_name).collect(),
            hosted: self.inbound.counts.iter().map(by_name).collect(),
        }
    }

    fn send_forwarding(&mut self, now: Moment, to: NodeId, message: ForwardingMessage) {
        match to == self.id {
            true => self.handle_forwarding(now, to, message),
            false => self.outbox.push(Output::send(to, Body::Forwarding(message))),
        }
    }
}
