//! Decides the control log, and gives a change of the schema its place in the serial order, at every site.
//!
//! The log's numbered entries are decided one at a time, by Paxos, among the voters that the last one names ([`quorum`]). Every site is
//! an acceptor, and its votes are events in its own log. An entry is a change of the catalog, or a decree about the placement, which
//! [`super::change`] proposes and follows. Every site is an eager peer of the catalog's keys, so a change of those goes like this:
//!
//! 1. A run that writes the catalog waits until its site has a **ballot** that a majority has promised ([`proposer`],
//!    `commit/schema_queue.rs`), and until every site has granted a **fence** on the keys that it writes ([`fencer`]). If a site is out of
//!    reach it is refused, with no effect.
//! 2. It runs again, and passes the two rules at some position above the fence's start at every site. It is then **prepared**: it
//!    keeps that position, and nobody may read the rows that it wrote. Its writes to the catalog are proposed as the next change.
//! 3. A majority accepts the proposal ([`acceptor`]), and the change is **decided**. If its site is lost meanwhile, another finds
//!    the proposal among the votes and finishes it, or else takes the number for itself or makes it void ([`watch`]).
//! 4. Each site **adopts** the change when it hears of it, from anyone ([`catch_up`]), which lifts every fence for that number.
//!    In the same log entry, the site that ran it publishes the rows, at the position that it kept. If another change took the
//!    number, it drops them instead, and the transaction runs again.
//!
//! A site grants a fence for change *n* only while it has exactly the changes before *n*, and keeps it until it adopts *n* or the
//! asker withdraws it. So a read of the catalog that meets no fence has every fenced change below its position. A run that
//! itself changes the catalog ignores the fences: it commits only as the very next change, which orders it.
//!
//! **Some changes are not fenced**, so that they need no absent site: above all, those to roles and privileges. A site goes on
//! without such a change until it adopts it, even at later positions. Two things bound that:
//!
//! - **Rows are never ahead of the schema.** A packet names the last change that its writer had adopted, and a holder takes it
//!   only once it has that change too. A transaction that reads a row therefore runs under the schema that the row was written
//!   under, or a later one. In particular, a change and its rows appear together.
//! - **Work that must see all that was done under older schemas waits for it**, as building an index does. See
//!   [`tidemark_base::Access::follow_older_schemas`].

mod acceptor;
mod catch_up;
mod delivery;
pub(in crate::leader) mod demand;
pub(in crate::leader) mod fencer;
pub(in crate::leader) mod proposer;
pub(in crate::leader) mod quorum;
pub(in crate::leader) mod trust;
mod watch;

use std::sync::Arc;

use tidemark_base::{Moment, NodeId, SiteId};
use tidemark_wire::change::Decree;
use tidemark_wire::event::Event;
use tidemark_wire::message::Body;
use tidemark_wire::promises::Marks;
use tidemark_wire::schema::{Attested, ChangeNumber, Content, SchemaMessage};
use tidemark_wire::stream::StreamNumber;

use self::acceptor::Acceptor;
use self::catch_up::CatchUp;
use self::delivery::{Clearance, Delivery};
use self::demand::Demand;
use self::proposer::Proposer;
use self::quorum::Motion;
use self::trust::{Claim, Trust};
use self::watch::Watch;
use crate::context::Context;
use crate::leader::Host;
use crate::leader::contacts::Contacts;
use crate::leader::pending::Pending;
use crate::leader::streams::sender::Sender;
use crate::{DiskError, Output, Term};

pub(in crate::leader) struct SchemaAgreement {
    context: Arc<Context>,
    trust: Trust,
    acceptor: Acceptor,
    pub proposer: Proposer,
    catch_up: CatchUp,
    watch: Watch,
    delivery: Delivery,
}

impl SchemaAgreement {
    pub fn new(context: Arc<Context>, term: Term, now: Moment, adopted: ChangeNumber) -> Self {
        Self {
            trust: Trust::new(context.clone()),
            acceptor: Acceptor::default(),
            proposer: Proposer::new(context.clone(), term, adopted),
            catch_up: CatchUp::new(context.clone(), now, adopted),
            watch: Watch::default(),
            delivery: Delivery::default(),
            context,
        }
    }

    pub fn replan(&mut self, context: Arc<Context>) {
        self.trust = Trust::new(context.clone());
        self.catch_up.replan(context.clone());
        (self.proposer.context, self.context) = (context.clone(), context);
    }

    /// `site` has said that it has adopted this change and no later one.
    pub fn note_adopted_at(&mut self, site: SiteId, adopted: ChangeNumber) {
        self.catch_up.note(site, adopted);
    }

    pub fn handle(&mut self, now: Moment, from: NodeId, message: SchemaMessage, pending: &mut Pending) {
        let SchemaMessage { stream_id, adopted, mut content } = message;
        match pending.frontier.inbox(from.site).stream_id {
            Some(known) if known != stream_id => return,
            // A site that votes must be remembered, so that it cannot lose its disks and vote again as if it were new.
            None if !matches!(content, Content::Solicit(None) | Content::Decided(_)) => {
                let (items, through, marks) = (Vec::new(), StreamNumber(0), Marks::default());
                pending.record(Event::Receive {
                    writer: from.site,
                    stream_id,
                    items,
                    through,
                    marks,
                    tenure: None,
                    stamp: None,
                    sent: None,
                    idle: None,
                });
            }
            _ => {}
        }
        self.catch_up.note(from.site, adopted);
        // An early one may be what lets this site believe a later one.
        if let Content::Decided(changes) = &mut content {
            let state = &pending.frontier.changes;
            changes.retain(|it| it.change.number > state.adopted);
            let believed = changes.iter().take_while(|it| self.trust.believes(from.site, it, Claim::Decided, state));
            changes.truncate(believed.count());
            return self.take_in(now, from.site, adopted, content, pending);
        }
        if self.trust.admits(from.site, &content, &pending.frontier.changes) {
            self.take_in(now, from.site, adopted, content, pending);
        }
    }

    /// Takes the next step toward deciding a change, if this site has one to make or to finish.
    pub fn poll(
        &mut self,
        host: &mut Host,
        (demand, motion): (Demand, Option<&Motion>),
        sender: &Sender,
        contacts: &mut Contacts,
        pending: &mut Pending,
    ) {
        let committed = &host.replica.state.frontier.changes;
        if let Some(proposal) = self.proposer.decided(&pending.frontier.changes) {
            self.catch_up.note_decided_here(proposal.change.number);
            self.adopt(self.trust.attest(proposal.change, Claim::Decided), pending);
        }
        let state = &pending.frontier.changes;
        let findings = self.watch.poll(&self.context, host.now, state);
        findings.to_remind.into_iter().for_each(|site| self.acceptor.owe_report(site));
        let placement = self.context.placement();
        self.proposer.lost = motion.map(|it| it.lost.clone()).unwrap_or_default();
        // A decree would take the number for which a change of the schema has been fenced. One that goes forward can wait for that.
        let may_go = |decree: &&Decree| {
            state.course.may_be_next(decree) && !(state.course.is_forward(decree) && state.fences().next().is_some())
        };
        let decree = motion.map(|it| &it.decree).filter(may_go);
        let void =
            || self.trust.attest(Arc::new(state.void(self.context.site, placement, decree.cloned())), Claim::Proposed);
        let logged = host.replica.state.frontier.changes.timeout_at.map(|tick| host.time.when(host.now, tick));
        self.proposer.clearance =
            self.delivery.clear(host.now, demand.timeout_at.or(logged), host.replica, sender, contacts);
        let must_settle = findings.must_settle || decree.is_some() || self.proposer.clearance == Clearance::GiveUp;
        let void = must_settle.then_some(&void as &dyn Fn() -> Attested);
        let mut messages = self.proposer.poll(host.now, (&demand, void), committed, state, contacts);
        messages.extend(findings.to_plead_with.into_iter().map(|site| (site, Content::Plead)));
        for (site, content) in messages {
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
                committed.make_whole(changes, &*host.replica.view.store, self.context.tuning.sizes.packet_bytes)?;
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
            Content::Fence(fence) => self.acceptor.grant(from, adopted, fence, pending),
            Content::Renew => self.watch.note_renewal(now, from),
            Content::Plead => self.watch.note_plea(now, adopted),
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
