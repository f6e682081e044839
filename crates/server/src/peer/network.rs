//! Messages to and from every peer, without ever blocking.
//!
//! The protocol tolerates loss, so whatever cannot be sent is dropped: when a peer's queue is full, or it cannot be
//! reached. One connection carries both directions, so that TCP's acknowledgements ride on replies.
//!
//! Injected delays are served at the sender. Injected cuts are enforced at both ends, so they hold even if one end
//! has not heard of them yet.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;
use tidemark_base::encoding::{Decodable, Encodable};
use tidemark_base::repair::Budget;
use tidemark_base::{Moment, NodeId, Plan, SiteId};
use tidemark_core::Patience;
use tracing::{debug, info, warn};

use super::connection::Connection;
use super::frame::{self, Source};
use super::link::Link;
use super::sockets::Sockets;
use super::{LinkFaults, Process, Urgency, Wire};
use crate::config::Config;
use crate::poller::{Poller, Token};
use crate::secrets::random_bytes;
use crate::{PeerStatus, clock};

/// What a peer's queue may hold however full the others are, so that a stuck peer silences nobody else.
const QUEUE_BYTES_ASSURED: usize = 256 << 10;
/// A read of this much is part of a long transfer, which one read in each round would slow.
const BULK_BYTES: usize = 16 << 10;
/// For each peer. Both ends may call again at once, as when they get new certificates.
const DISPLACED_MAX: usize = 2;
const NEIGHBOURS_INTERVAL: Duration = Duration::from_secs(2);
/// For all the links to other sites. The first dial of each is free, and so are those within the site, on which its majority depends.
const REDIALS: Budget = Budget::new(256, Duration::from_millis(10));

#[derive(Debug, PartialEq)]
pub enum Arrival<M> {
    Message {
        from: NodeId,
        message: M,
    },
    /// A member of this site has closed its connection, most likely by dying.
    Closed(NodeId),
}

pub struct Network {
    config: Arc<Config>,
    sockets: Sockets,
    faults: Arc<LinkFaults>,
    jitter: ChaCha8Rng,
    /// When the queue of each line that has been made thin will be empty.
    thin_lines: FxHashMap<SiteId, Moment>,
    links: FxHashMap<NodeId, Link>,
    /// Each is the `sending` or the `previous` of its peer's link, or is `displaced`.
    connections: FxHashMap<Token, Connection>,
    /// Those that are only read, with when to close each. The peer may send on one until it has taken the newest.
    displaced: Vec<(NodeId, Token, Moment)>,
    /// The links that have something queued, or are not settled. A flush looks at no others.
    active: FxHashMap<NodeId, Activity>,
    next_token: u64,
    /// In all queues, at the last flush.
    queued_bytes: usize,
    ready: Vec<Token>,
    /// Peers yet to be reported as [`Arrival::Closed`].
    closed: Vec<NodeId>,
    /// The nodes of neighbouring sites, and when next to dial those that have no connection.
    neighbours: Vec<NodeId>,
    neighbours_due: Moment,
    redials: Budget,
    /// The sites with which there may be no connection.
    removed: Vec<SiteId>,
}

/// What the last flush left to do on a link.
#[derive(Default)]
struct Activity {
    /// Until this, flushes may pass it over.
    idle_until: Moment,
    release_at: Option<Moment>,
    queued_bytes: usize,
}

impl Network {
    pub fn new(config: Arc<Config>, poller: Poller, faults: Arc<LinkFaults>) -> io::Result<Self> {
        let plan = config.plan.clone();
        let mut network = Self {
            neighbours: Vec::new(),
            neighbours_due: Moment(0),
            redials: REDIALS,
            removed: Vec::new(),
            config,
            sockets: Sockets::new(poller)?,
            faults,
            jitter: ChaCha8Rng::from_seed(random_bytes()),
            thin_lines: FxHashMap::default(),
            links: FxHashMap::default(),
            connections: FxHashMap::default(),
            displaced: Vec::new(),
            active: FxHashMap::default(),
            next_token: 0,
            queued_bytes: 0,
            ready: Vec::new(),
            closed: Vec::new(),
        };
        network.follow(&plan);
        Ok(network)
    }

    pub fn follow(&mut self, plan: &Plan) {
        let sites = plan.neighbours(self.config.node.site);
        self.neighbours = sites.into_iter().flat_map(|site| plan.placement.nodes(site)).collect();
        self.neighbours_due = Moment(0);
        // A node of a removed site then dials again, and the handshake tells it to stop.
        self.removed = self.config.directory.removed_sites();
        let of_removed = self.connections.iter().filter(|(_, connection)| self.removed.contains(&connection.peer.site));
        for token in Vec::from_iter(of_removed.map(|(&token, _)| token)) {
            self.close(clock::now(), token, &io::Error::other("its site has been retired"));
        }
    }

    /// Shuts out whoever has called under an authority that is trusted no more. Honest peers have called again by then, when
    /// they got their new certificates, and that took the place of the old connection with no gap.
    /// It does the same to a program that does not know the format in force.
    pub fn close_untrusted(&mut self, now: Moment) {
        let untrusted = self.connections.iter().filter(|(_, connection)| !self.trusts(connection.wire()));
        for token in Vec::from_iter(untrusted.map(|(&token, _)| token)) {
            self.close(
                now,
                token,
                &io::Error::other("its certificate is no longer trusted, or its program is too old"),
            );
        }
    }

    pub fn connected_peers(&self) -> impl Iterator<Item = NodeId> {
        self.links.iter().filter(|(_, link)| link.sending.is_some()).map(|(&peer, _)| peer)
    }

    /// Whether `caller` would take the place of another process of that name, with no later file to show that the node has moved.
    pub fn would_displace(&self, peer: NodeId, caller: Process) -> bool {
        let present = self.links.get(&peer).and_then(|link| self.connections[&link.sending?].wire().process);
        present.is_some_and(|it| it.id != caller.id && it.placement_number >= caller.placement_number)
    }

    /// Nothing leaves before the next [`Network::flush`].
    pub fn send(&mut self, now: Moment, to: NodeId, message: &impl Encodable, urgency: Urgency) {
        if self.faults.cuts_to(to) {
            return;
        }
        self.activate(to);
        let link = self.links.entry(to).or_default();
        let connection = link.sending.and_then(|token| self.connections.get_mut(&token));
        let queued = link.held_bytes() + connection.as_deref().map_or(0, Connection::unsent_bytes);
        // A queue takes a message of any size while it is smaller than the room that is left.
        let room = self.config.memory.peer_queue_bytes().saturating_sub(self.queued_bytes.max(queued));
        if queued >= room.max(QUEUE_BYTES_ASSURED) || link.is_resting(now) {
            link.messages_dropped += 1;
            return;
        }
        link.note_sending(now);
        let sent = now + self.faults.jitter(to, &mut self.jitter);
        let thin_line = self.faults.thin_line(to);
        let framed = match connection {
            Some(connection)
                if sent + self.faults.delay(to) == now && link.held_bytes() == 0 && thin_line.is_none() =>
            {
                connection.push(message, urgency)
            }
            _ => {
                let mut frame = Vec::new();
                frame::append(message, &mut frame).map(|()| {
                    let crossed = thin_line.map_or(now, |(site, kbit)| {
                        let free_at = self.thin_lines.entry(site).or_default();
                        *free_at = now.max(*free_at) + Duration::from_micros(8000 * frame.len() as u64 / kbit);
                        *free_at
                    });
                    link.hold(crossed + sent.since(now), frame, urgency)
                })
            }
        };
        if let Err(error) = framed {
            tracing::error!(%error, "dropped a message that no peer would take");
            link.messages_dropped += 1;
        }
    }

    /// Writes all that is due, in one system call for each peer. Each call of `dial` must be answered by
    /// [`Network::connected`] or [`Network::dial_failed`].
    pub fn flush(&mut self, now: Moment, dial: impl FnMut(NodeId)) {
        self.flush_links(now, !self.sockets.has_rounds(), dial);
    }

    /// As [`Network::flush`], before a sleep. From now on, other sites are served only as often as `patience` demands.
    pub fn flush_with(&mut self, now: Moment, patience: Patience, mut dial: impl FnMut(NodeId)) {
        self.sockets.set_patience(patience.other_sites);
        if self.sockets.has_rounds() {
            self.flush_links(now, patience.is_quiet || patience.cycle_ends.is_some(), &mut dial);
        }
        if self.sockets.begin_round(now, patience.is_quiet, &mut self.ready) || !self.sockets.has_rounds() {
            self.flush_links(now, true, dial);
        }
    }

    fn flush_links(&mut self, now: Moment, with_other_sites: bool, mut dial: impl FnMut(NodeId)) {
        let mut broken = Vec::new();
        self.active.retain(|&peer, activity| {
            if now < activity.idle_until || !with_other_sites && peer.site != self.config.node.site {
                return true;
            }
            let (link, delay) = (self.links.entry(peer).or_default(), self.faults.delay(peer));
            if link.give_up_on_silence(now) {
                dial(peer);
            }
            if let Some(connection) = link.sending.and_then(|token| self.connections.get_mut(&token)) {
                while let Some((frame, urgency)) = link.release(now, delay) {
                    connection.push_frame(frame, urgency);
                }
            } else {
                link.drop_stale(now, delay);
                if link.start_dialing(now) {
                    dial(peer);
                }
            }
            let (mut queued_bytes, mut is_settled) = (link.held_bytes(), link.is_settled());
            for token in link.sending.into_iter().chain(link.previous) {
                let Some(connection) = self.connections.get_mut(&token) else { continue };
                match connection.flush(now, self.sockets.poller(connection.source)) {
                    Ok(sent) => link.bytes_sent += sent as u64,
                    Err(error) => broken.push((token, error)),
                }
                queued_bytes += connection.unsent_bytes();
                is_settled &= !connection.has_unsent();
            }
            let release_at = link.release_at(delay).filter(|_| link.sending.is_some());
            let idle_until = release_at.filter(|_| is_settled).unwrap_or_default();
            *activity = Activity { idle_until, release_at, queued_bytes };
            !is_settled || release_at.is_some()
        });
        broken.into_iter().for_each(|(token, error)| self.close(now, token, &error));
        self.queued_bytes = self.active.values().map(|activity| activity.queued_bytes).sum();
    }

    /// Keeps a connection to every node of the neighbouring sites, although only leaders use them. Making one takes four
    /// round trips, and a new leader that was silent for so long would be taken for lost. `dial` is as for `flush`.
    pub fn keep_in_touch(&mut self, now: Moment, mut dial: impl FnMut(NodeId)) {
        if now < self.neighbours_due {
            return;
        }
        self.neighbours_due = now + NEIGHBOURS_INTERVAL;
        for (_, token, _) in self.displaced.extract_if(.., |(.., until)| *until <= now) {
            self.connections.remove(&token);
        }
        self.close_replaced(now);
        self.connections.values_mut().for_each(|connection| connection.relax_if_idle(now));
        for &peer in self.neighbours.iter().filter(|&&peer| !self.faults.cuts_to(peer)) {
            if self.links.entry(peer).or_default().start_dialing(now) {
                dial(peer);
            }
        }
    }

    /// Has the connections' patience follow the round trips to other sites, as far as those are `measured`. It acts when
    /// [`Network::keep_in_touch`] is next due.
    pub fn follow_round_trips(&mut self, now: Moment, measured: impl Fn(SiteId) -> Option<Duration>) {
        if now >= self.neighbours_due {
            for connection in self.connections.values_mut() {
                measured(connection.peer.site).into_iter().for_each(|it| connection.shorten_round_trip(it));
            }
        }
    }

    /// A member's process that has hung still has its connections when another takes its place. Without them it must call, and is refused.
    fn close_replaced(&mut self, now: Moment) {
        let process = |token| Some(self.connections.get(&token)?.wire().process?.id);
        let replaced = |link: &Link| (process(link.previous?)? != process(link.sending?)?).then_some(link.previous?);
        let members = self.links.iter().filter(|(peer, link)| peer.site == self.config.node.site && link.is_settled());
        for token in Vec::from_iter(members.filter_map(|(_, link)| replaced(link))) {
            self.close(now, token, &io::Error::other("another process has taken its place"));
        }
    }

    /// When to flush again if nothing else happens.
    pub fn wake_at(&self) -> Moment {
        let prompt =
            self.active.iter().filter(|(peer, _)| !self.sockets.has_rounds() || peer.site == self.config.node.site);
        prompt.filter_map(|(_, activity)| activity.release_at).fold(self.sockets.wake_at(), Moment::min)
    }

    /// Takes the sockets that a sleep in the poller has found ready.
    pub fn note_ready(&mut self, ready: &mut Vec<Token>) {
        self.ready.append(ready);
        self.sockets.complete(&mut self.ready);
    }

    /// Has the next [`Network::receive`] take what other sites have sent, unless the last round has only just been.
    pub fn begin_round(&mut self, now: Moment) {
        self.sockets.begin_round(now, true, &mut self.ready);
    }

    #[cfg(test)]
    pub fn sleep(&mut self, timeout: Duration) {
        let timeout = if self.has_arrivals() { Duration::ZERO } else { timeout };
        self.sockets.poller(Source::OwnSite).wait(timeout, &mut self.ready).unwrap();
        self.sockets.complete(&mut self.ready);
    }

    /// Appends what had arrived when the last sleep ended.
    pub fn receive<M: Decodable>(&mut self, arrivals: &mut Vec<Arrival<M>>) {
        while let Some(token) = self.ready.pop() {
            let Some(connection) = self.connections.get_mut(&token) else { continue };
            let from = connection.peer;
            let is_cut = self.faults.cuts_from(from);
            let deliver = |message| arrivals.extend((!is_cut).then_some(Arrival::Message { from, message }));
            let received = connection.receive(deliver);
            let has_unsent = connection.has_unsent();
            if received.as_ref().is_ok_and(|&bytes| bytes >= BULK_BYTES) || connection.is_full() {
                self.sockets.hurry();
            }
            if has_unsent {
                self.activate(from);
            }
            match received {
                Ok(received) => self.links.entry(from).or_default().heard(token, received),
                Err(error) => self.close(clock::now(), token, &error),
            }
        }
        arrivals.extend(self.closed.drain(..).map(Arrival::Closed));
    }

    /// The newest connection is the one to send on: a peer that has lost power does not close its old one.
    pub fn connected(&mut self, peer: NodeId, wire: Wire) {
        // Its handshake may have begun before a reload.
        if self.removed.contains(&peer.site) || !self.trusts(&wire) {
            return self.dial_failed(clock::now(), peer);
        }
        let token = Token(self.next_token);
        self.next_token += 1;
        self.activate(peer);
        let source = if peer.site == self.config.node.site { Source::OwnSite } else { Source::OtherSite };
        match Connection::new(peer, source, token, wire, self.sockets.poller(source)) {
            Ok(connection) => {
                debug!(peer = self.config.name_of(peer), "connected");
                self.connections.insert(token, connection);
                // TLS may hold frames that came with the handshake, of which the poller knows nothing.
                self.ready.push(token);
                if let Some(oldest) = self.links.entry(peer).or_default().connected(token) {
                    self.displace(peer, oldest);
                }
            }
            Err(error) => {
                warn!(peer = self.config.name_of(peer), %error, "cannot use a new connection");
                self.dial_failed(clock::now(), peer);
            }
        }
    }

    /// As [`Network::connected`], if the peer dialed. Such a call displaces another for good only by saying something.
    pub fn accepted(&mut self, now: Moment, peer: NodeId, wire: Wire) {
        let token = Token(self.next_token);
        self.connected(peer, wire);
        if let Some(link) = self.links.get_mut(&peer).filter(|link| link.sending == Some(token)) {
            link.expect_word(now, peer.site != self.config.node.site);
        }
    }

    pub fn dial_failed(&mut self, now: Moment, peer: NodeId) {
        // The peer may have got through to us meanwhile.
        if let Some(link) = self.links.get_mut(&peer).filter(|link| link.sending.is_none()) {
            link.rest(now, (peer.site != self.config.node.site).then_some(&mut self.redials));
        }
    }

    pub fn faults(&self) -> &LinkFaults {
        &self.faults
    }

    pub fn set_faults(&mut self, faults: Arc<LinkFaults>) {
        for (_, link) in self.links.iter_mut().filter(|(peer, _)| faults.cuts_to(**peer)) {
            link.drop_held();
        }
        let is_widened = |peer| self.faults.thin_line(peer).is_some() && faults.thin_line(peer).is_none();
        for (_, link) in self.links.iter_mut().filter(|(peer, _)| is_widened(**peer)) {
            link.stop_queueing(clock::now());
            self.thin_lines.clear();
        }
        self.faults = faults;
        self.active.values_mut().for_each(|activity| activity.idle_until = Moment(0));
    }

    pub fn status(&self) -> Vec<PeerStatus> {
        let of = |(&peer, link): (&NodeId, &Link)| {
            let unsent = link.sending.map_or(0, |token| self.connections[&token].unsent_bytes());
            PeerStatus {
                node: self.config.name_of(peer),
                connected: link.sending.is_some(),
                bytes_sent: link.bytes_sent,
                bytes_received: link.bytes_received,
                bytes_queued: (link.held_bytes() + unsent) as u64,
                messages_dropped: link.messages_dropped,
            }
        };
        let mut peers: Vec<_> = self.links.iter().map(of).collect();
        peers.sort_by(|left, right| left.node.cmp(&right.node));
        peers
    }

    /// To close it at once would lose what is on its way, and a peer that heard of that first would take this node for dead.
    fn displace(&mut self, peer: NodeId, token: Token) {
        let mut own = self.displaced.iter().enumerate().filter(|(_, (other, ..))| *other == peer);
        if let Some((first, _)) = own.next().filter(|_| own.count() + 1 >= DISPLACED_MAX) {
            self.connections.remove(&self.displaced.remove(first).1);
        }
        // Nothing would flush it any more.
        if self.connections.get(&token).is_some_and(Connection::has_unsent) {
            self.connections.remove(&token);
        } else {
            self.displaced.push((peer, token, clock::now() + NEIGHBOURS_INTERVAL));
        }
    }

    fn trusts(&self, wire: &Wire) -> bool {
        wire.newest_format >= self.config.directory.format()
            && self.config.tls.as_ref().zip(wire.certificate()).is_none_or(|(tls, shown)| tls.current().trusts(shown))
    }

    pub fn has_arrivals(&self) -> bool {
        !self.closed.is_empty() || !self.ready.is_empty()
    }

    fn activate(&mut self, peer: NodeId) {
        self.active.entry(peer).or_default().idle_until = Moment(0);
    }

    fn close(&mut self, now: Moment, token: Token, error: &io::Error) {
        let peer = self.connections.remove(&token).expect("a connection is closed once").peer;
        self.activate(peer);
        let link = self.links.entry(peer).or_default();
        if link.sending != Some(token) {
            link.previous.take_if(|previous| *previous == token);
            return;
        }
        info!(peer = self.config.name_of(peer), %error, "lost the connection");
        link.rest(now, (peer.site != self.config.node.site).then_some(&mut self.redials));
        let by_peer =
            matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe);
        if by_peer && peer.site == self.config.node.site && !self.faults.cuts_from(peer) {
            self.closed.push(peer);
        }
    }
}
