//! Passes each message to the part of the node that it is for. Those between a node's own gateway and its own leader
//! go the same way, without the network.

use tidemark_base::{Moment, NodeId};
use tidemark_consensus::{Incarnation, Output as ConsensusOutput};
use tidemark_wire::message::{Body, GatewayMessage, Ping};
use tidemark_wire::stream::Item;

use super::Node;
use crate::gateway::refuse;
use crate::read::{MemberSight, Sight};
use crate::{DiskError, Output, Queueing, Refusal, Request, RowRequest, Ticket};

impl Node {
    /// As [`Self::handle_message`], for one that has not come by a detour.
    pub(super) fn handle_direct_message(&mut self, now: Moment, from: NodeId, body: Body) -> Result<(), DiskError> {
        if matches!(body, Body::Packet(_) | Body::Reseed(_) | Body::Fill(_)) && self.context.has_node(from) {
            self.detours.note_data(now, from.site);
        }
        self.handle_message(now, from, body)
    }

    fn handle_message(&mut self, now: Moment, from: NodeId, body: Body) -> Result<(), DiskError> {
        let is_misdirected = match body {
            Body::Member { .. } | Body::Gateway { .. } => from.site != self.id.site,
            Body::Survey(_) | Body::Compare(_) | Body::Forwarding(_) => false,
            _ => from.site == self.id.site,
        };
        if let (Body::Ping(ping), Some(leader)) = (&body, &mut self.leader)
            && !self.context.placement().has_site(from.site)
            && self.context.later_file().is_some_and(|it| it.placement.has_site(from.site))
        {
            leader.handle_ping_of_added_site(from.site, ping);
        }
        if !self.context.has_node(from) || from == self.id || is_misdirected {
            return Ok(());
        }
        match body {
            Body::Member { .. } => self.handle_member(now, from, body),
            Body::Gateway { from: sender, to, message } => {
                if self.consensus.is_current(from.member, sender, Some(to)) {
                    self.handle_gateway_message(now, from.member, sender, message);
                }
            }
            Body::Survey(message) => self.survey.handle(now, from, message, self.leader.is_some(), &mut self.outbox),
            Body::Detoured(detoured) if detoured.format > self.formats.newest => {}
            Body::Detoured(detoured) => {
                let opened = self.detours.handle(now, (from, detoured), self.leader.is_some(), &mut self.outbox);
                opened.map_or(Ok(()), |(sender, body)| self.handle_message(now, sender, body))?;
            }
            Body::Compare(message) => self.handle_compare(now, from, message)?,
            Body::Forwarding(message) => self.handle_forwarding(now, from, message),
            Body::Ping(ping) => self.handle_ping(now, from, &ping)?,
            Body::StandIn { term, echo, doubt } => {
                let leader = self.leader.as_mut().filter(|leader| leader.term() == term);
                leader.into_iter().for_each(|leader| leader.handle_stand_in(now, from.site, echo, doubt));
            }
            Body::Packet(packet) => {
                let mut items = packet.records.iter().flat_map(|record| &record.items);
                let has_notices = items.any(|item| !matches!(item, Item::Update(_)));
                self.with_leader(now, |leader, host| leader.handle_packet(host, from.site, packet));
                self.note_news_of_site(has_notices);
            }
            Body::Traffic(traffic) => {
                self.with_leader(now, |leader, host| leader.handle_traffic(host, from, traffic));
            }
            Body::Choice(choice) => {
                self.with_leader(now, |leader, host| leader.handle_choice(host, from.site, choice));
            }
            Body::Fill(chunk) => drop(self.with_leader(now, |leader, host| leader.handle_fill(host, from.site, chunk))),
            Body::Schema(message) => {
                self.with_leader(now, |leader, host| leader.handle_schema_message(host, from, message));
            }
            Body::Reseed(chunk) => {
                self.with_leader(now, |leader, host| leader.handle_reseed(host, from.site, chunk)).transpose()?;
            }
        }
        Ok(())
    }

    fn handle_member(&mut self, now: Moment, from: NodeId, body: Body) {
        let Body::Member {
            envelope,
            time,
            readable_through,
            straggler,
            file,
            own_rows_through,
            awaited,
            has_time_gap,
            time_lost,
        } = body
        else {
            unreachable!("only a member's message is passed here")
        };
        let (is_congested, (sender, to)) = (self.is_congested(), envelope.incarnations());
        if let Some(restarted) = self.consensus.handle_message(now, from.member, envelope, is_congested) {
            self.admit(from.member, restarted);
        }
        let is_current = self.consensus.is_current(from.member, sender, to);
        if self.awaited.is_some() && is_current {
            self.hear_clearance(from.member, awaited);
        }
        if let Some(time) = time.filter(|_| is_current) {
            self.time.hear_of_gap(has_time_gap == Some(true), time);
            self.time.hear_member(now, time, time_lost);
        }
        if let Some(through) = readable_through.filter(|_| is_current) {
            let (of_all_rows, of_own_rows) =
                (Sight { through, straggler }, own_rows_through.unwrap_or(tidemark_base::Tick::MAX));
            let sight = MemberSight { of_all_rows, of_own_rows };
            self.has_news_for_leader |= self.members_sight.insert(from.member, sight) != Some(sight);
        }
        if let Some(file) = file.filter(|_| is_current) {
            self.hear_file(now, from.member, file);
        }
    }

    fn handle_ping(&mut self, now: Moment, from: NodeId, ping: &Ping) -> Result<(), DiskError> {
        match ping.is_time_provisional {
            Some(true) => self.time.hear_wall(now, ping.wall, self.replica.state.frontier.present().tick),
            _ => {
                self.time.hear_of_gap(ping.has_time_gap == Some(true), ping.time);
                self.time.hear(now, ping.time, self.context.plan.round_trip(from.site, self.id.site) / 2);
            }
        }
        if self.with_leader(now, |leader, host| leader.handle_ping(host, from, ping)).transpose()?.is_none() {
            self.stand_in_for_leader(now, from, ping);
        }
        self.note_news_of_site(ping.lanes.is_some());
        Ok(())
    }

    pub(super) fn handle_gateway_message(
        &mut self,
        now: Moment,
        member: u8,
        incarnation: Incarnation,
        message: GatewayMessage,
    ) {
        self.has_news_for_leader = true;
        if let GatewayMessage::Run { rows: Some(rows), .. } = &message
            && member != self.id.member
        {
            let (view, until) = (&self.replica.view, now + self.context.tuning.leases.place_max);
            match rows.is_granted {
                true => view.wanted_rows.note_granted_elsewhere(&rows.keys, until, view.position()),
                false => view.wanted_rows.note_wanted_elsewhere(&rows.keys[..], until),
            }
        }
        if let GatewayMessage::Returned { sequences, queued } = message {
            self.gateway.take_back(now, &sequences);
            for cancellation in self.gateway.note_queued(now, &queued.unwrap_or_default()) {
                self.send_gateway_message(now, member, cancellation);
            }
        } else if self.leader.is_some() {
            let reply =
                self.with_leader(now, |leader, host| leader.handle_gateway_message(host, member, incarnation, message));
            if let Some(reply) = reply.flatten() {
                self.send_gateway_message(now, member, reply);
            }
        } else if self.consensus.is_leader() && self.early_messages.len() < self.context.tuning.limits.requests_max {
            self.early_messages.push((member, incarnation, message));
        }
    }

    pub(super) fn submit(&mut self, now: Moment, ticket: Ticket, request: Request) {
        let is_full = self.gateway.open_count() >= self.context.tuning.limits.requests_max_for(&request);
        let no_room = self.consensus.is_disk_full.then_some(Refusal::DiskFull);
        let no_writes = no_room.filter(|_| !request.asks_only_for_present()).or_else(|| self.lack_of_clearance());
        if let Some(refusal) = no_writes.or(is_full.then_some(Refusal::Overloaded)) {
            return self.outbox.push(refuse(ticket, refusal));
        }
        if let Some(Queueing::Join(locker, keys)) = &request.queueing {
            self.announce_rows(now, RowRequest { locker: *locker, keys: keys.clone(), is_granted: false });
        }
        self.gateway.submit(now, self.time.at(now), ticket, request);
    }

    pub(super) fn cancel(&mut self, now: Moment, ticket: Ticket) {
        self.outbound.cancel(now, ticket);
        if let Some(message) = self.gateway.cancel(ticket) {
            self.send_to_leader(now, message);
        }
    }

    /// Tells every member, this one included, that a block here wants some rows.
    pub(super) fn announce_rows(&mut self, now: Moment, rows: RowRequest) {
        let (context, term) = (self.context.clone(), self.consensus.term());
        for node in context.placement().nodes(self.id.site) {
            let message = GatewayMessage::Run { term, oldest_open: 0, requests: Vec::new(), rows: Some(rows.clone()) };
            self.send_gateway_message(now, node.member, message);
        }
    }

    pub(super) fn send_to_leader(&mut self, now: Moment, message: GatewayMessage) {
        if let Some(member) = self.consensus.leader() {
            self.send_gateway_message(now, member, message);
        }
    }

    pub(super) fn send_gateway_message(&mut self, now: Moment, member: u8, message: GatewayMessage) {
        if member == self.id.member {
            self.handle_gateway_message(now, member, self.consensus.incarnation(), message);
        } else if let Some(to) = self.consensus.incarnation_of(member) {
            let body = Body::Gateway { from: self.consensus.incarnation(), to, message };
            self.outbox.push(Output::send(NodeId { member, ..self.id }, body));
        }
    }

    /// Passes on what the Raft group wants sent and written.
    pub(super) fn drain_consensus(&mut self, now: Moment, outputs: &mut Vec<Output>) {
        self.consensus.drain(&mut self.consensus_outputs);
        let time = self.time.shared(now);
        outputs.extend(self.consensus_outputs.drain(..).map(|output| match output {
            ConsensusOutput::Send { to, envelope } => {
                let time = time.filter(|_| envelope.is_hello());
                let sight = envelope.is_hello().then(|| self.replica.view.sight(now));
                let (readable_through, straggler) = (sight.map(|it| it.through), sight.and_then(|it| it.straggler));
                let file = envelope.is_hello().then(|| Box::new(self.context.conduct_in_file().clone()));
                let own_rows_through = file.is_some().then_some(self.replica.view.frontier.own.marks.late);
                let time_lost = time.and(self.time.lost());
                let (awaited, has_time_gap) = (self.awaited.clone(), self.time.has_gap().then_some(true));
                Output::send(
                    NodeId { member: to, ..self.id },
                    Body::Member {
                        envelope,
                        time,
                        readable_through,
                        straggler,
                        file,
                        own_rows_through,
                        awaited,
                        has_time_gap,
                        time_lost,
                    },
                )
            }
            ConsensusOutput::WriteLog(write) => Output::WriteLog(write),
            ConsensusOutput::WithdrawStop => Output::WithdrawStop,
        }));
    }

    pub(super) fn admit(&mut self, member: u8, incarnation: Incarnation) {
        self.has_news_for_leader = true;
        let after = self.consensus.seated_after(member);
        if let Some(entry) = self.leader.as_mut().and_then(|leader| leader.admit(member, incarnation, after)) {
            self.consensus.admit(member, incarnation, entry);
        }
    }
}
