//! Keeps in touch with the leaders of the sites that this one has business with, and only those, so that a site's
//! costs do not grow with the size of the network. This file says what is known of each; [`pings`] finds it out.

mod assurances;
mod clock_offset;
mod cover;
mod interest;
mod pings;
mod proof;
mod questions;
mod rhythm;
mod silence;
mod stalls;
mod time_lead;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::repair::is_far_slower;
use tidemark_base::{Fragment, Lane, LayoutId, Moment, NodeId, Position, SiteId, Tick};
use tidemark_wire::cover::{Assurance, Cover};
use tidemark_wire::schema::ChangeNumber;
use tidemark_wire::stream::StreamKey;

use self::clock_offset::ClockOffset;
use self::time_lead::TimeLead;
use super::contacts::interest::Interest;
use crate::Term;
use crate::context::Context;
use crate::site::{Frontier, SiteState};

/// One for TCP, one for TLS and two for the nodes' own handshake.
pub(super) const CONNECTING_ROUND_TRIPS: u32 = 4;

pub(super) struct Contacts {
    /// Whether work has been queueing at this leader, as its pings say.
    pub is_strained: bool,
    context: Arc<Context>,
    term: Term,
    sites: BTreeMap<SiteId, Contact>,
    /// Those to ping in the next poll, and those that must be pinged between beats.
    due: BTreeSet<SiteId>,
    far: Vec<SiteId>,
    /// Those to which a [question](questions) must go, and when it may.
    unasked: BTreeMap<SiteId, Moment>,
    /// Whether any two may keep a [`rhythm`], and when the next call may be due.
    has_rhythm: bool,
    calls_at: Moment,
    /// No write before this waits to hear that reads here see it, unless it has been found to.
    first_awaited: Tick,
    interest: Interest,
    assurances: Assurances,
    /// When this node last woke from a pause.
    woke_at: Moment,
    /// When the last of its [`stalls`] ended, and how long they are if that was not the first.
    stalls: Option<(Moment, Option<Duration>)>,
}

#[derive(Default)]
struct Contact {
    /// Until when this site has a use for the contact, and until when the other has.
    needed_until: Moment,
    wanted_until: Moment,
    heard: Option<Heard>,
    /// When the latest of our pings that it has echoed was sent.
    echo: Moment,
    /// The last time at which its whole site, and not only its leader, is known to have been within reach.
    reachable_at: Moment,
    /// When that echo came: the last proof that messages get through both ways.
    answered_at: Moment,
    /// When an echo last ended a silence.
    returned_at: Moment,
    round_trip: Option<Duration>,
    /// By how much its latest ping took longer than is allowed for. See [`silence`].
    excess: Duration,
    /// What that ping said of its sender's [`stalls`].
    stalls: Duration,
    clock_offset: ClockOffset,
    time_lead: TimeLead,
    visible_through: Tick,
    stored_through: Tick,
    straggler: Option<Tick>,
    schema_in_force: ChangeNumber,
    lanes_made: Position,
    has_late_lane: bool,
    /// The stamps of its latest packet that left a gap, and of its latest that came through relays.
    gap: (Term, Moment),
    chunk_gap: Option<(Term, Moment)>,
    relayed: (Term, Moment),
    distrusts_relays: bool,
    /// See [`Contacts::take_in_order`].
    taken: (Term, Moment),
    /// The ticks of its writes whose answers wait to hear that reads here see them. They rise.
    awaited: VecDeque<Tick>,
    interest: Vec<Fragment>,
    pinged_at: Moment,
    /// When the last two packets went to it.
    packets_sent_at: [Moment; 2],
    /// Until when this site has business with it beyond the stream.
    busy_until: Moment,
    /// Whether it has with this one, by its last ping.
    is_hurried: bool,
    /// Until when work is taken to be queueing there.
    strained_until: Moment,
    /// Whether either site is the other's eager peer, so that writes need proof of contact.
    is_eager: bool,
    /// The runs that have needed it as an eager peer. The count fades at each beat.
    recent_writes: f32,
    assurances: Exchanged,
    questions: Questions,
    relay_keys: RelayKeys,
    rhythm: Rhythm,
}

/// See [`super::streams::provenance`].
#[derive(Clone, Copy, Default)]
pub(super) struct RelayKeys {
    /// For the other site's stream.
    pub ours: Option<StreamKey>,
    /// For this site's, by the other's latest ping.
    pub theirs: Option<StreamKey>,
}

/// The writer's side of [`assurances`], for all its holders.
struct Assurances {
    floor: Tick,
    /// The awaited writes that the floor does not cover yet, each with when it must.
    recent: VecDeque<(Moment, Tick)>,
    /// When the last that an earlier leader can have given ends.
    inherited_until: Moment,
    cover: Covering,
    /// The tick of this leader's last write to each table that other sites' writers may read.
    last_written: BTreeMap<LayoutId, Tick>,
}

/// The site's [`cover`], on its way from the chooser to the log and the holders.
struct Covering {
    binding: Cover,
    /// Nothing is assured until the chooser has spoken.
    proposed: Option<Cover>,
    /// What assurances name, with the floors of its summaries, and since when.
    offered: Option<(Cover, Assurance)>,
    offered_at: Moment,
    review_at: Moment,
    /// While the log and the offer are as wanted. Nothing is reviewed until these change.
    settled_on: Option<Grounds>,
}

/// The state of [`rhythm`], with one other site.
#[derive(Default)]
struct Rhythm {
    /// Whether this site is the one to call, if both need the contact.
    calls_by_plan: bool,
    needs_proof: bool,
    planned_round_trip: Duration,
    /// The greatest age that a proof has lately had when it came.
    proof_age: Duration,
    /// What the other site's last ping said: within what time the next would follow, and whether it needs the contact.
    promised: Option<Duration>,
    is_wanted: bool,
    /// How much longer that is than at the usual pace.
    lull: Duration,
    /// When its last call came.
    called_at: Moment,
    /// Whether this site's last ping kept the rhythm, and when the next must go if it was a call.
    is_kept: bool,
    call_at: Option<Moment>,
}

/// All of a frontier that the wanted cover depends on.
struct Grounds {
    late: Arc<BTreeMap<tidemark_base::Fragment, tidemark_wire::promises::LateFragment>>,
    rest: (tidemark_base::Position, tidemark_base::Format, bool),
}

/// Both sides of [`assurances`], with one other site.
#[derive(Default)]
struct Exchanged {
    given_until: Moment,
    /// It is about to be removed, and so gets no more.
    is_leaving: bool,
    /// When a ping last went without one.
    withheld_at: Moment,
    /// The last write that was answered without it.
    passed_over: Tick,
    /// With when it ends.
    received: Option<(Assurance, Moment)>,
}

/// The [`questions`] to one other site.
#[derive(Default)]
struct Questions {
    /// How far the other site had answered by each moment. The moments rise.
    answered: VecDeque<(Moment, Answered)>,
    asked_at: Moment,
}

/// Ticks above which a site had answered no write.
#[derive(Clone, Copy)]
pub(in crate::leader) struct Answered {
    /// Of those that other sites' writers may read.
    pub for_writers: Tick,
    pub any: Tick,
    /// The date of the ping that said so.
    sent: (Term, Moment),
}

/// A site's latest ping.
struct Heard {
    leader: NodeId,
    term: Term,
    sent: Moment,
    at: Moment,
}

/// What pings say of a site that is being pinged.
pub(crate) struct Touch {
    pub site: SiteId,
    pub leader: Option<NodeId>,
    /// Whether this site has a use for the contact, and does not only answer.
    pub is_needed: bool,
    /// When its last ping came, and the last with a new echo. Neither is before it could first have answered.
    pub heard_at: Moment,
    pub answered_at: Moment,
    /// How much longer than usual it has said that its next ping may take.
    pub lull: Duration,
    /// Whether this site goes on as well without it, under `outages = "carry"`.
    pub is_done_without: bool,
}

impl Touch {
    /// Whether no ping has come for `span`. Echoes get twice as long, since two pings in a row may echo the same one of ours.
    pub fn is_quiet(&self, now: Moment, span: Duration) -> bool {
        now.since(self.heard_at) >= span + self.lull || now.since(self.answered_at) >= 2 * (span + self.lull)
    }
}

impl Contacts {
    /// Earlier leaders have left `frontier`.
    pub fn new(context: Arc<Context>, term: Term, now: Moment, frontier: &Frontier) -> Self {
        let given = Assurances {
            floor: frontier.clock(Lane::Early),
            recent: VecDeque::new(),
            inherited_until: now + context.tuning.timeouts.assurance_at_writer(),
            cover: Covering::new(&context, frontier),
            last_written: BTreeMap::new(),
        };
        let neighbours = context.plan.neighbours(context.site);
        let (sites, due, far, unasked, interest, woke_at, has_rhythm, first_awaited) = Default::default();
        let mut contacts = Self {
            context,
            term,
            sites,
            due,
            far,
            unasked,
            has_rhythm,
            calls_at: Moment::MAX,
            is_strained: false,
            first_awaited,
            interest,
            assurances: given,
            woke_at,
            stalls: None,
        };
        for site in neighbours {
            let answered_at = now + contacts.context.plan.round_trip(contacts.context.site, site);
            contacts.need(now, site);
            let contact = contacts.contact(site);
            // Every node keeps connections to its site's neighbours, so these need no time to connect.
            (contact.answered_at, contact.needed_until) = (answered_at, Moment::MAX);
        }
        contacts.find_eager();
        contacts
    }

    /// Keeps in touch with the neighbours of another plan.
    pub fn replan(&mut self, context: Arc<Context>, now: Moment) {
        let neighbours = context.plan.neighbours(context.site);
        self.sites.retain(|&site, _| context.placement().has_site(site));
        self.due.retain(|&site| context.placement().has_site(site));
        self.far.clear();
        self.assurances.cover.settled_on = None;
        self.unasked.retain(|&site, _| context.placement().has_site(site));
        self.interest.retain(|fragment| context.holding(fragment).is_some());
        self.context = context;
        for contact in self.sites.values_mut() {
            contact.needed_until = contact.needed_until.min(now + 2 * self.context.tuning.timeouts.wait_max);
        }
        for site in neighbours {
            self.need(now, site);
            self.contact(site).needed_until = Moment::MAX;
        }
        self.find_eager();
        Vec::from_iter(self.sites.keys().copied()).into_iter().for_each(|site| self.find_rhythm(site));
    }

    fn find_eager(&mut self) {
        let (placement, own) = (self.context.placement(), self.context.site);
        let needs = |writer, peer| placement.holdings(writer).any(|(.., holding)| holding.eager_peers.contains(&peer));
        self.sites.iter_mut().for_each(|(&site, contact)| contact.is_eager = needs(own, site) || needs(site, own));
    }

    /// Makes sure that `site` is being pinged, for a while at least.
    pub fn need(&mut self, now: Moment, site: SiteId) {
        self.need_until(now, site, now + 2 * self.context.tuning.timeouts.wait_max);
    }

    /// Makes sure that `site` is being pinged until then.
    pub fn need_until(&mut self, now: Moment, site: SiteId, until: Moment) {
        self.watch_until(now, site, until).busy_until = until;
    }

    /// A run needs `site` as an eager peer.
    pub fn need_for_write(&mut self, now: Moment, site: SiteId) {
        self.watch(now, site).recent_writes += 1.0;
    }

    /// As [`Self::need`], at the slower pace of a neighbour with which there is no business but the stream.
    pub fn keep_in_touch(&mut self, now: Moment, site: SiteId) {
        self.watch(now, site);
    }

    fn watch(&mut self, now: Moment, site: SiteId) -> &mut Contact {
        self.watch_until(now, site, now + 2 * self.context.tuning.timeouts.wait_max)
    }

    fn watch_until(&mut self, now: Moment, site: SiteId, until: Moment) -> &mut Contact {
        let contact = self.sites.entry(site).or_default();
        if now >= contact.needed_until {
            let round_trip = self.context.plan.round_trip(self.context.site, site);
            let borne = self.context.tuning.timeouts.silence;
            // A change of schema calls every site at once, so the handshakes also wait for each other.
            let time_to_connect = CONNECTING_ROUND_TRIPS * round_trip + borne;
            // It has had no chance to answer yet.
            let is_connected = contact.heard.as_ref().is_some_and(|heard| now.since(heard.at) < borne);
            let connected_at = if is_connected { now } else { now + time_to_connect };
            contact.answered_at = connected_at + round_trip;
            self.due.insert(site);
        }
        contact.needed_until = contact.needed_until.max(until);
        contact
    }

    /// Needs each site that has yet to confirm part of this site's stream, or to lift a fence here.
    pub fn need_those_with_business(&mut self, now: Moment, state: &SiteState) {
        self.interest.forget_old(&self.context, now);
        let owed = state.outbox.holders.iter().filter(|(_, holder)| holder.addressed > holder.confirmed);
        for site in owed.map(|(&site, _)| site).chain(state.frontier.inboxes.fencing()) {
            self.watch(now, site);
        }
        // The packets that keep a stream alive carry marks, which is all that the report copies of a home's tables need.
        // But only a holder's replies tell which of its nodes leads, where it stands, and that it is there at all.
        if state.frontier.is_home(self.context.placement(), self.context.site) {
            let own = self.context.site;
            for site in self.context.placement().sites().filter(|&site| site != own) {
                self.watch(now, site);
            }
        }
    }

    /// Whether a packet was sent no earlier than any other of `writer`'s that this has been asked about.
    pub fn take_in_order(&mut self, writer: SiteId, sent: (Term, Moment)) -> bool {
        let contact = self.contact(writer);
        contact.taken = contact.taken.max(sent);
        contact.taken == sent
    }

    /// A transaction that can write has read from `fragment`.
    pub fn note_read(&mut self, now: Moment, fragment: Fragment) {
        self.due.extend(self.interest.note_read(&self.context, now, fragment));
    }

    /// Whether the writers at `peer` may be reading `fragment`. Until it has said, they may.
    pub fn has_interest(&self, peer: SiteId, fragment: Fragment) -> bool {
        self.sites.get(&peer).is_none_or(|contact| contact.heard.is_none() || contact.interest.contains(&fragment))
    }

    /// This only puts off refusals. A write still needs a grant, or [`Self::was_reachable_at`], to commit.
    pub fn excuse_silence(&mut self, now: Moment, away: Duration) {
        self.woke_at = now;
        for contact in self.sites.values_mut() {
            contact.answered_at = contact.answered_at.max(now.min(contact.answered_at + away));
        }
    }

    pub fn ping_soon(&mut self, site: SiteId) {
        self.due.insert(site);
    }

    pub fn ping_all_soon(&mut self, now: Moment) {
        self.due.extend(self.sites.iter().filter(|(_, contact)| contact.is_active(now)).map(|(&site, _)| site));
    }

    /// Pings `site` for a while, without waiting for any answer.
    pub fn keep_pinging(&mut self, now: Moment, site: SiteId) {
        self.contact(site).wanted_until = now + 2 * self.context.tuning.timeouts.silence;
    }

    /// The sites that are silent, or take far longer to answer than the plan says, and not only for their own [`stalls`].
    pub fn troubled(&self, now: Moment) -> impl Iterator<Item = SiteId> {
        let Context { plan, site: own, tuning, .. } = &*self.context;
        let is_troubled = move |(site, contact): &(&SiteId, &Contact)| {
            let is_slow =
                contact.round_trip.is_some_and(|it| is_far_slower(it, plan.round_trip(*own, **site), contact.stalls));
            contact.is_silent(now, tuning.timeouts.silence + contact.stalls) || is_slow && now < contact.needed_until
        };
        self.sites.iter().filter(is_troubled).map(|(&site, _)| site)
    }

    /// The sites from which a ping has just come, whether or not this one's reach them.
    pub fn heard(&self, now: Moment) -> impl Iterator<Item = SiteId> {
        let is_recent = move |heard: &Heard| now.since(heard.at) < self.context.tuning.timeouts.silence;
        self.sites
            .iter()
            .filter(move |(_, contact)| contact.heard.as_ref().is_some_and(is_recent))
            .map(|(&site, _)| site)
    }

    /// Since when each site that is needed has owed an answer.
    pub fn answers(&self, now: Moment) -> impl Iterator<Item = (SiteId, Moment)> {
        let needed = self.sites.iter().filter(move |(_, contact)| now < contact.needed_until);
        needed.map(|(&site, contact)| (site, contact.answered_at + contact.rhythm.lull))
    }

    pub fn touches(&self, now: Moment) -> Vec<Touch> {
        let touch = |(&site, contact): (_, &Contact)| Touch {
            site,
            leader: contact.heard.as_ref().map(|heard| heard.leader),
            is_needed: now < contact.needed_until,
            heard_at: contact.heard.as_ref().map_or(contact.answered_at, |heard| heard.at.max(contact.answered_at)),
            answered_at: contact.answered_at,
            lull: contact.rhythm.lull,
            is_done_without: false,
        };
        self.sites.iter().filter(|(_, contact)| contact.is_active(now)).map(touch).collect()
    }

    pub fn clock_offsets(&self, now: Moment) -> Vec<crate::ClockOffset> {
        let describe = |(&site, contact): (_, &Contact)| {
            let ahead_ms = contact.clock_offset.ahead_ms(now)?;
            Some(crate::ClockOffset { site: self.context.name(site).to_owned(), ahead_ms })
        };
        self.sites.iter().filter_map(describe).collect()
    }

    /// How far the time at `site` may be ahead of this one's, if that differs from what is `logged`.
    pub fn new_time_lead(&self, site: SiteId, logged: Duration) -> Option<Duration> {
        self.sites.get(&site)?.time_lead.in_place_of(logged)
    }

    /// The most by which a holder's time is ahead of this site's. A slow link does not count, and the time is passed on within one trip.
    pub fn worst_time_lead(&self) -> Duration {
        let lead_of = |site| {
            let (contact, planned) = (self.sites.get(&site)?, self.context.plan.round_trip(self.context.site, site));
            let excess = contact.round_trip?.saturating_sub(planned);
            Some(contact.time_lead.least().saturating_sub(excess).min(planned / 2))
        };
        self.context.placement().audience(self.context.site).into_iter().filter_map(lead_of).max().unwrap_or_default()
    }

    /// Whether either of the two sites is the other's eager peer.
    pub fn is_eager(&self, site: SiteId) -> bool {
        self.sites.get(&site).is_some_and(|contact| contact.is_eager)
    }

    pub fn is_active(&self, now: Moment, site: SiteId) -> bool {
        self.sites.get(&site).is_some_and(|contact| contact.is_active(now))
    }

    /// Whether `site` is so far away that no hold at a tide would last until its answer. Waiting for it, or lengthening
    /// the period for it, would only spread its trouble to healthy sites.
    pub fn is_too_slow(&self, site: SiteId) -> bool {
        let limit = self.context.tuning.clocks.hold_max.max(2 * self.context.plan.round_trip(self.context.site, site));
        self.round_trip(site).is_some_and(|round_trip| round_trip > limit)
    }

    /// By how much round trips exceed the plan's, as far as that is this site's doing: most of them must show it.
    pub fn own_link_delay(&self, now: Moment) -> Duration {
        let excesses = self.link_delays(now);
        excesses.get(excesses.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    pub fn worst_link_delay(&self, now: Moment) -> Duration {
        self.link_delays(now).pop().unwrap_or_default()
    }

    pub fn has_strained_holder(&self, now: Moment) -> bool {
        let holders = self.context.placement().audience(self.context.site);
        holders.into_iter().any(|site| self.sites.get(&site).is_some_and(|it| now < it.strained_until))
    }

    /// The least first.
    fn link_delays(&self, now: Moment) -> Vec<Duration> {
        let Context { plan, site: own, tuning, .. } = &*self.context;
        let answering =
            self.sites.iter().filter(|(_, it)| it.is_active(now) && !it.is_silent(now, tuning.timeouts.silence));
        let excess = |(&site, it): (_, &Contact)| Some(it.round_trip?.saturating_sub(plan.round_trip(*own, site)));
        let mut excesses: Vec<_> = answering.filter_map(excess).collect();
        excesses.sort_unstable();
        excesses
    }

    /// Whether `site` answers, and has two lanes by its last ping.
    pub fn has_late_lane(&self, now: Moment, site: SiteId) -> bool {
        self.sites.get(&site).is_some_and(|contact| contact.has_late_lane) && !self.is_silent(now, site)
    }

    pub fn leader(&self, site: SiteId) -> Option<NodeId> {
        Some(self.sites.get(&site)?.heard.as_ref()?.leader)
    }

    /// The process that has lately been heard to lead `site`, if there is the proof of contact that an eager peer would need.
    pub fn host(&self, now: Moment, site: SiteId) -> Option<tidemark_wire::forwarding::Host> {
        let heard = self.sites.get(&site)?.heard.as_ref()?;
        let host = tidemark_wire::forwarding::Host { stamp: heard.sent, node: heard.leader, term: heard.term };
        (now.since(heard.at + self.lull(site)) < 4 * self.context.tuning.timeouts.heartbeat
            && self.was_reachable_at(now, site))
        .then_some(host)
    }

    pub fn relay_keys(&self, site: SiteId) -> RelayKeys {
        self.sites.get(&site).map(|contact| contact.relay_keys).unwrap_or_default()
    }

    pub fn round_trip(&self, site: SiteId) -> Option<Duration> {
        self.sites.get(&site)?.round_trip
    }

    /// Whether every transaction that starts at `site` from now on sees what this site committed in `tick`.
    pub fn can_see(&self, site: SiteId, tick: Tick) -> bool {
        self.sites.get(&site).is_some_and(|contact| contact.visible_through >= tick)
    }

    /// Whether `site` has on disk what this site committed in `tick`. Its reads may still trail that, for another copy's sake.
    pub fn has_stored(&self, site: SiteId, tick: Tick) -> bool {
        self.sites.get(&site).is_some_and(|contact| contact.stored_through >= tick)
    }

    /// The last tick of which [`Self::can_see`] holds.
    pub fn visible_through(&self, site: SiteId) -> Tick {
        self.sites.get(&site).map_or(Tick(0), |contact| contact.visible_through)
    }

    /// Whether `site` has a node or a copy that [`Self::can_see`] leaves out, and that has yet to reach `tick`.
    pub fn has_straggler(&self, site: SiteId, tick: Tick) -> bool {
        self.sites.get(&site).and_then(|contact| contact.straggler).is_some_and(|straggler| straggler < tick)
    }

    /// As [`Self::can_see`], for a change of the schema.
    pub fn has_in_force(&self, site: SiteId, number: ChangeNumber) -> bool {
        self.sites.get(&site).is_some_and(|contact| contact.schema_in_force >= number)
    }

    /// The sites that are being pinged.
    pub fn active(&self, now: Moment) -> impl Iterator<Item = SiteId> {
        self.sites.iter().filter(move |(_, contact)| contact.is_active(now)).map(|(&site, _)| site)
    }

    /// Where a message for the leader of `site` should go: to all its nodes, unless one has lately been heard to lead.
    pub fn addresses(&self, now: Moment, site: SiteId) -> impl Iterator<Item = NodeId> {
        let heard = self.sites.get(&site).and_then(|contact| contact.heard.as_ref());
        let quiet_max = 4 * self.context.tuning.timeouts.heartbeat + self.slack(site) / 4 + self.lull(site);
        let current = heard.filter(|heard| now.since(heard.at) < quiet_max);
        self.context.placement().nodes(site).filter(move |&node| current.is_none_or(|heard| heard.leader == node))
    }

    fn contact(&mut self, site: SiteId) -> &mut Contact {
        self.sites.entry(site).or_default()
    }
}

impl Contact {
    fn is_active(&self, now: Moment) -> bool {
        now < self.needed_until.max(self.wanted_until)
    }
}
