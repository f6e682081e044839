//! Changes the schema without letting any fault keep a site from its rows.
//!
//! The catalog is a log of numbered changes, which a majority of the sites decides one at a time, by Paxos. Every site is an
//! acceptor, and its votes are events in its own log.
//!
//! 1. A run that writes the catalog waits until its site has a **ballot** that a majority has promised ([`proposer`],
//!    [`queue`]). So a site that is cut off refuses it, with no effect.
//! 2. It runs again, and passes the two rules at some position. It is then **prepared**: it keeps that position, and nobody may
//!    read the rows that it wrote. Its writes to the catalog are proposed as the next change.
//! 3. A majority accepts the proposal ([`acceptor`]), and the change is **decided**. If its site is lost meanwhile, the next
//!    site that wants a change finds the proposal among the votes and finishes it, or else takes the number for itself.
//! 4. Each site **adopts** the change when it hears of it, from anyone ([`catch_up`]). In the same log entry, the site that
//!    ran it publishes the rows, at the position that it kept. If another change took the number, it drops them instead, and
//!    the transaction runs again.
//!
//! The catalog is read as the site has it, without the read rule. So until it adopts a change, a site goes on under the older
//! schema, even at positions after the change. Two things make that safe:
//!
//! - **Rows are never ahead of the schema.** A packet names the last change that its writer had adopted, and a holder takes it
//!   only once it has that change too. A transaction that reads a row therefore runs under the schema that the row was written
//!   under, or a later one. In particular, a change and its rows appear together.
//! - **Work that must see all that was done under older schemas waits for it**, as building an index does. See
//!   [`tidemark_base::Access::follow_older_schemas`].

mod acceptor;
mod catch_up;
pub(super) mod proposer;
pub(super) mod queue;
mod trust;

use std::sync::Arc;

use tidemark_base::{Moment, NodeId, SiteId};
use tidemark_wire::event::Event;
use tidemark_wire::message::Body;
use tidemark_wire::promises::Marks;
use tidemark_wire::schema::{Attested, ChangeNumber, Content, SchemaMessage};
use tidemark_wire::stream::StreamNumber;

use self::acceptor::Acceptor;
use self::catch_up::CatchUp;
use self::proposer::{Demand, Proposer};
use self::trust::{Claim, Trust};
use super::Host;
use super::contacts::Contacts;
use super::pending::Pending;
use crate::context::Context;
use crate::{DiskError, Output, Term};

pub(super) struct SchemaAgreement {
    context: Arc<Context>,
    trust: Trust,
    acceptor: Acceptor,
    pub proposer: Proposer,
    catch_up: CatchUp,
}

impl SchemaAgreement {
    pub fn new(context: Arc<Context>, term: Term, now: Moment, adopted: ChangeNumber) -> Self {
        Self {
            trust: Trust::new(context.clone()),
            acceptor: Acceptor::default(),
            proposer: Proposer::new(context.clone(), term, adopted),
            catch_up: CatchUp::new(context.clone(), now, adopted),
            context,
        }
    }

    pub fn replan(&mut self, context: Arc<Context>) {
        self.trust = Trust::new(context.clone());
        (self.proposer.context, self.catch_up.context, self.context) = (context.clone(), context.clone(), context);
    }

    /// `site` has said that it has adopted this change and no later one.
    pub fn note_adopted_at(&mut self, site: SiteId, adopted: ChangeNumber) {
        self.catch_up.note(site, adopted);
    }

    pub fn handle(&mut self, now: Moment, from: NodeId, message: SchemaMessage, pending: &mut Pending) {
        let SchemaMessage { stream_id, adopted, content } = message;
        match pending.frontier.inbox(from.site).stream_id {
            Some(known) if known != stream_id => return,
            // A site that votes must be remembered, so that it cannot lose its disks and vote again as if it were new.
            None if !matches!(content, Content::Solicit(None) | Content::Decided(_)) => {
                let (items, through, marks) = (Vec::new(), StreamNumber(0), Marks::default());
                pending.record(Event::Receive { writer: from.site, stream_id, items, through, marks });
            }
            _ => {}
        }
        self.catch_up.note(from.site, adopted);
        if self.trust.admits(from.site, &content, &pending.frontier.changes) {
            self.take_in(now, from.site, adopted, content, pending);
        }
    }

    /// Takes the next step toward deciding a change, if this site has one to make or to finish.
    pub fn poll(&mut self, host: &mut Host, demand: Demand, contacts: &mut Contacts, pending: &mut Pending) {
        let committed = &host.replica.state.frontier.changes;
        if let Some(proposal) = self.proposer.decided(&pending.frontier.changes) {
            self.catch_up.note_decided_here(proposal.change.number);
            self.adopt(self.trust.attest(proposal.change, Claim::Decided), pending);
        }
        for (site, content) in self.proposer.poll(host.now, demand, committed, &pending.frontier.changes, contacts) {
            match site == self.context.site {
                true => self.take_in(host.now, site, committed.adopted, content, pending),
                false => send(host, contacts, site, content),
            }
        }
    }

    /// Tells other sites what is committed, and says whether [`Self::poll`] now has more to do. It must come before the
    /// stream is sent, whose packets may need the change.
    pub fn publish(&mut self, host: &mut Host, contacts: &Contacts, pending: &Pending) -> Result<bool, DiskError> {
        let state = &host.replica.state;
        let committed = &state.frontier.changes;
        let mut has_news =
            committed.adopted == pending.frontier.changes.adopted && self.proposer.has_news_in(committed);
        for (site, report) in self.acceptor.take_reports(state.applied.index, committed) {
            if site == self.context.site {
                self.proposer.hear(host.now, site, committed.adopted, report);
                has_news = true;
            } else {
                send(host, contacts, site, Content::Report(report));
            }
        }
        for (site, mut content) in self.catch_up.poll(host.now, committed, contacts) {
            if let Content::Decided(changes) = &mut content {
                committed.make_whole(changes, &*host.replica.view.store, self.context.tuning.packet_bytes)?;
            }
            send(host, contacts, site, content);
        }
        Ok(has_news)
    }

    fn take_in(&mut self, now: Moment, from: SiteId, adopted: ChangeNumber, content: Content, pending: &mut Pending) {
        match content {
            Content::Solicit(ballot) => self.acceptor.handle(from, adopted, ballot.map(|it| (it, None)), pending),
            Content::Propose(ballot, it) => self.acceptor.handle(from, adopted, Some((ballot, Some(it))), pending),
            Content::Report(report) => self.proposer.hear(now, from, adopted, report),
            Content::Decided(changes) => changes.into_iter().for_each(|decided| self.adopt(decided, pending)),
        }
    }

    fn adopt(&mut self, decided: Attested, pending: &mut Pending) {
        if pending.frontier.changes.may_be_next(&decided.change) {
            pending.adopt_schema(decided);
            self.acceptor.note_recorded(pending);
        }
    }
}

fn send(host: &mut Host, contacts: &Contacts, site: SiteId, content: Content) {
    let frontier = &host.replica.state.frontier;
    let Some(stream_id) = frontier.stream_id.filter(|_| host.replica.context.placement().has_site(site)) else {
        return;
    };
    let message = SchemaMessage { stream_id, adopted: frontier.changes.adopted, content };
    let nodes = contacts.addresses(host.now, site);
    host.outputs.extend(nodes.map(|node| Output::send(node, Body::Schema(message.clone()))));
}
