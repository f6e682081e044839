//! Carries messages between two sites' leaders through other sites, while their own link is down.
//!
//! Nothing is sent while pings are answered. When a site falls quiet, the leader probes ways to it ([`search`]), and takes
//! one that a probe has come by. It then sends all that is for that site both ways, so a wrong suspicion costs no time and a
//! flapping link no gap. The detour ends once the link has answered for a while without a break. Until then it may give way to a
//! far shorter one ([`shortcuts`]).
//!
//! A search is dear, and begins well before a peer counts as unreachable. So a link that has often fallen quiet and come back by itself
//! must be quiet for longer than it has lately been, if its round trips are unsteady too. One on which the stream is
//! arriving is not quiet at all. One that has just come back may be far longer than it was, and first has the time to show that.
//!
//! The sender names the whole way, so relays keep nothing, and the rest of the node does not know of detours.
//! In particular a site is unreachable just when its pings say so: looking for a detour puts off no refusal.

mod seals;
mod search;
mod shortcuts;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::repair::{Budget, ROUND_TRIP_MAX, Range, is_far_slower};
use tidemark_base::{Format, Moment, NodeId, SiteId};
use tidemark_wire::detour::{Cargo, Detoured};
use tidemark_wire::message::Body;

use self::seals::{Seals, introduction};
use self::search::{Search, Way, round_trip};
use self::shortcuts::Shortcuts;
use crate::context::Context;
use crate::leader::Touch;
use crate::tuning::Timeouts;
use crate::{DetourStatus, Message, Output};

/// How long a link must answer before its detour ends, if it was really down.
const PROBATION: Duration = Duration::from_secs(5);
/// A cluster file may understate a round trip, and a line may get longer for good.
const USUAL_AFTER: Duration = Duration::from_secs(60);
/// A link that has carried nothing for this long may come back on another line.
const OUTAGE_MIN: Duration = Duration::from_millis(2500);
/// How often a link may fall quiet and come back before that is taken for its noise.
const LAPSES: Budget = Budget::new(4, Duration::from_secs(8));

pub(crate) struct Detours {
    context: Arc<Context>,
    node: NodeId,
    /// The last that this program knows.
    newest_format: Format,
    seals: Seals,
    /// The rest is used only while this node leads.
    search: Search,
    shortcuts: Shortcuts,
    links: BTreeMap<SiteId, Link>,
    review_at: Moment,
}

struct Link {
    /// With when it was taken.
    detour: Option<(Way, Moment)>,
    /// The best way that anything has lately come by.
    offer: Option<Offer>,
    /// The first and the last of an unbroken run of echoes on the link itself, and its last probe.
    echoes: (Moment, Moment),
    probed_at: Moment,
    /// When data last came on the link itself. Pings may be waiting behind that.
    data_at: Moment,
    /// When it was last heard and when it last answered, as of the last review, and the long gaps between such times.
    times: Option<(Moment, Moment)>,
    lull: Duration,
    gaps: Range<Duration>,
    round_trips: Range<Duration>,
    last_round_trip: Duration,
    /// By how much the pings take longer than is usual and than the plan says of their way, if that is beyond doubt.
    excess: Duration,
    /// The same, however little it is.
    unrest: Duration,
    lapses: Budget,
    /// When it was heard again after an outage, until an echo shows that it is no longer than it was.
    returned_at: Option<Moment>,
    /// Whether, as of the last review, it or this site's whole line has only just come back.
    is_spared: bool,
}

impl Default for Link {
    fn default() -> Self {
        let (detour, offer, echoes, probed_at, data_at, times, excess) = Default::default();
        Self {
            detour,
            offer,
            echoes,
            probed_at,
            data_at,
            times,
            lull: Duration::ZERO,
            excess,
            unrest: Duration::ZERO,
            gaps: Range::new(PROBATION),
            round_trips: Range::new(USUAL_AFTER),
            last_round_trip: Duration::ZERO,
            lapses: LAPSES,
            returned_at: None,
            is_spared: false,
        }
    }
}

impl Link {
    fn note_gaps(&mut self, now: Moment, touch: &Touch, usual_quiet: Duration) {
        // They are in the future while the other site has had no chance to answer.
        let times = Some((touch.heard_at, touch.answered_at)).filter(|_| touch.heard_at <= now);
        let lull = touch.lull.max(std::mem::replace(&mut self.lull, touch.lull));
        let (Some((heard_at, answered_at)), Some(_)) = (std::mem::replace(&mut self.times, times), times) else {
            return;
        };
        let (unheard, unanswered) =
            (touch.heard_at.since(heard_at + lull), touch.answered_at.since(answered_at + 2 * lull));
        if unheard >= usual_quiet || unanswered >= 2 * usual_quiet {
            self.gaps.note(now, unheard.max(unanswered));
            self.lapses.spend(now, 1);
        }
        if unheard >= OUTAGE_MIN {
            self.returned_at = Some(now);
        }
        self.returned_at.take_if(|_| touch.answered_at > answered_at && self.excess.is_zero());
    }

    /// Whether the link itself has just come back, so that an echo may be on its way.
    fn is_returning(&self, now: Moment) -> bool {
        self.returned_at.is_some_and(|at| now.since(at).max(now.since(self.data_at)) < ROUND_TRIP_MAX)
    }

    /// For how long it must be quiet to seem down.
    fn quiet(&self, now: Moment, timeouts: &Timeouts) -> Duration {
        let noise = if self.lapses.left(now) == 0 { self.gaps.most() * 3 / 2 } else { Duration::ZERO };
        // Noise shows in the round trips too. Without that the gaps were cuts, and each would put the next search off further.
        let noise = noise.min(timeouts.usual_quiet() + 4 * self.unrest);
        noise.max(timeouts.usual_quiet() + 2 * self.excess).min(2 * timeouts.silence + self.excess.min(ROUND_TRIP_MAX))
    }

    /// Whether it has a detour, and no probe of the link itself has been answered for this long since.
    fn is_down(&self, now: Moment, span: Duration) -> bool {
        self.detour.as_ref().is_some_and(|(_, since)| now.since(self.echoes.1.max(*since)) >= span)
    }

    /// Whether the line itself is bad, which no way through other sites would mend.
    fn is_troubled(&self, now: Moment) -> bool {
        self.lapses.left(now) == 0 || !self.excess.is_zero()
    }
}

struct Offer {
    way: Way,
    at: Moment,
    /// When it lapses. Other messages keep coming by a way for as long as it works, and a probe comes only once.
    until: Moment,
    /// Whether it is known to work only towards this node, and its length. Less is better.
    cost: (bool, Duration),
}

impl Detours {
    pub fn new(context: Arc<Context>, node: NodeId, newest_format: Format) -> Self {
        let (seals, search, shortcuts, links, review_at) = Default::default();
        Self { context, node, newest_format, seals, search, shortcuts, links, review_at }
    }

    pub fn replan(&mut self, context: Arc<Context>) {
        for link in self.links.values_mut() {
            link.detour.take_if(|(way, _)| !is_possible(&context, way));
            link.offer = None;
        }
        self.context = context;
        self.search.forget();
    }

    pub fn begin_to_lead(&mut self) {
        (self.search, self.shortcuts, self.links) = Default::default();
    }

    /// Part of a stream, a reseed or a fill has come from `site`'s leader, and not by a detour.
    pub fn note_data(&mut self, now: Moment, site: SiteId) {
        self.links.entry(site).or_default().data_at = now;
    }

    /// Passes on what is for another node. Returns a message for this one, with its sender.
    pub fn handle(
        &mut self,
        now: Moment,
        (from, Detoured { mut way, cargo, format }): (NodeId, Detoured),
        is_leader: bool,
        outputs: &mut Vec<Output>,
    ) -> Option<(NodeId, Body)> {
        let hop =
            way.windows(2).position(|hop| hop == [from, self.node]).filter(|_| is_possible(&self.context, &way))?;
        if let Some(&next) = way.get(hop + 2) {
            outputs.push(Output::send(next, Body::Detoured(Detoured { way, cargo, format })));
            return None;
        }
        let sender = Some(way[0]).filter(|_| is_leader)?;
        way.reverse();
        let is_echo = matches!(cargo, Cargo::Echo(_));
        let timeouts = &self.context.tuning.timeouts;
        let until = now + if matches!(cargo, Cargo::Sealed(_)) { timeouts.heartbeat / 2 } else { timeouts.silence };
        let body = match cargo {
            Cargo::Sealed(sealed) => {
                Some(self.seals.open(&self.context, sender, sealed, self.newest_format).filter(may_take_detour)?)
            }
            Cargo::Probe(theirs) | Cargo::Echo(theirs) => {
                let is_bare = way.len() == 2 && theirs.is_empty();
                (is_bare || self.seals.meet(&self.context, sender, &theirs)).then_some(())?;
                if is_echo {
                    self.search.note_echo(now, sender.site, &way);
                } else {
                    let ours = if is_bare { Bytes::new() } else { introduction(&self.context) };
                    outputs.push(send(way.clone(), Cargo::Echo(ours)));
                }
                self.review_at = now;
                None
            }
        };
        self.note_arrival((now, until), sender.site, way, is_echo);
        Some((sender, body?))
    }

    /// The leader calls this often, with what pings say of the sites that it is in touch with, by their ids. Returns those to which
    /// the way has changed, so that what was under way must go again.
    pub fn lead(
        &mut self,
        now: Moment,
        (touches, measured): (impl FnOnce() -> Vec<Touch>, impl Fn(SiteId) -> Option<Duration>),
        outputs: &mut Vec<Output>,
    ) -> Vec<SiteId> {
        if now < self.review_at {
            return Vec::new();
        }
        // A gap is then this node's own doing.
        if now.since(self.review_at) > 2 * self.context.tuning.timeouts.heartbeat {
            self.links.values_mut().for_each(|link| link.times = None);
        }
        self.review_at = now + self.context.tuning.timeouts.heartbeat / 5;
        let mut touches = touches();
        for (site, link) in &mut self.links {
            if touches.binary_search_by_key(site, |touch| touch.site).is_err() {
                (link.detour, link.times) = (None, None);
            }
        }
        for touch in &mut touches {
            let link = self.links.entry(touch.site).or_default();
            // On a sound link a ping comes with every beat's data, and counting that data would only put off the search after a cut.
            if link.data_at.since(touch.heard_at + touch.lull) > self.context.tuning.timeouts.heartbeat {
                touch.heard_at = link.data_at - touch.lull;
            }
            let direct = || self.context.plan.round_trip(self.node.site, touch.site);
            let planned =
                link.detour.as_ref().map_or_else(direct, |(way, _)| round_trip(&self.context, way).max(direct()));
            let latest = measured(touch.site).inspect(|&it| link.round_trips.note(now, it)).unwrap_or_default();
            let usual = planned + link.round_trips.least().saturating_sub(direct());
            link.excess = if is_far_slower(latest, usual, Duration::ZERO) { latest - usual } else { Duration::ZERO };
            (link.unrest, link.last_round_trip) = (latest.saturating_sub(usual), latest);
            link.note_gaps(now, touch, self.context.tuning.timeouts.usual_quiet());
        }
        self.spare_returning_links(now, &touches);
        let changed = touches.iter().filter(|touch| self.review(now, touch, outputs)).map(|touch| touch.site).collect();
        self.probe(now, &touches, outputs);
        if self.context.has_many_sites()
            && self.links.values().all(|link| link.detour.is_none() && link.offer.is_none())
        {
            // No link can seem down before then.
            let Timeouts { heartbeat, .. } = self.context.tuning.timeouts;
            let quiet_at = |it: &Touch| it.answered_at + it.lull + self.context.tuning.timeouts.usual_quiet();
            self.review_at =
                touches.iter().map(quiet_at).fold(now + heartbeat * 4 / 5, Moment::min).max(self.review_at);
        }
        changed
    }

    /// Adds a copy by the detour, for each of the `outputs` from `start` on whose receiver has one. A reseed or a fill is too large to send
    /// twice on a suspicion, and can wait.
    pub fn copy(&self, now: Moment, outputs: &mut Vec<Output>, start: usize, format: Format) {
        for index in start..outputs.len() {
            if let Output::Send { to, message: Message(body) } = &outputs[index]
                && let Some(way) = self.detour_to(*to).filter(|_| may_take_detour(body))
                && (!matches!(body, Body::Reseed(_) | Body::Fill(_)) || self.in_use(now).any(|it| it.0 == to.site))
                && let Some(sealed) = self.seals.close(&self.context, self.node, *to, body, format)
            {
                outputs.push(send(way.clone(), Cargo::Sealed(sealed)));
            }
        }
    }

    /// The sites whose own link has been silent for long enough to count as down, with the relays that are used instead.
    pub fn in_use(&self, now: Moment) -> impl Iterator<Item = (SiteId, &[NodeId])> {
        self.links.iter().filter_map(move |(&site, link)| {
            let (way, _) = link.detour.as_ref()?;
            link.is_down(now, self.context.tuning.timeouts.silence).then(|| (site, &way[1..way.len() - 1]))
        })
    }

    pub fn has_detour(&self, site: SiteId) -> bool {
        self.links.get(&site).is_some_and(|link| link.detour.is_some())
    }

    pub fn describe(&self, now: Moment, touches: &[Touch]) -> Vec<DetourStatus> {
        let name = |site| self.context.name(site).to_owned();
        let answers = |touch: &Touch| now.since(touch.answered_at) < self.context.tuning.timeouts.silence;
        let working = self.in_use(now).filter(|(site, _)| touches.iter().any(|it| it.site == *site && answers(it)));
        let describe = |(site, relays): (_, &[NodeId])| DetourStatus {
            site: name(site),
            through: relays.iter().map(|relay| name(relay.site)).collect(),
        };
        working.map(describe).collect()
    }

    /// When a whole line comes back, its connections are made one by one. A way through the first would only load that same line.
    fn spare_returning_links(&mut self, now: Moment, touches: &[Touch]) {
        let is_returning = |touch: &Touch| self.links[&touch.site].is_returning(now);
        let is_line_returning = touches.iter().any(is_returning)
            && touches.iter().all(|touch| is_returning(touch) || now.since(touch.heard_at) >= OUTAGE_MIN);
        self.links.values_mut().for_each(|link| link.is_spared = is_line_returning || link.is_returning(now));
    }

    fn note_arrival(&mut self, (now, until): (Moment, Moment), site: SiteId, way: Way, is_echo: bool) {
        let (link, timeouts) = (self.links.entry(site).or_default(), &self.context.tuning.timeouts);
        if way.len() > 2 {
            if link.detour.is_none() {
                self.review_at = self.review_at.min(now + timeouts.heartbeat / 5);
            }
            if let Some((detour, _)) = link.detour.as_mut().filter(|(it, _)| is_echo && it.last() == way.last())
                && self.shortcuts.has_found(now, &way, link.last_round_trip)
            {
                tracing::debug!(to = self.context.name(site), ?way, "shortening a detour");
                detour.clone_from(&way);
            }
            let cost = (!is_echo, round_trip(&self.context, &way));
            if link.offer.as_ref().is_none_or(|offer| cost <= offer.cost || now >= offer.until) {
                link.offer = Some(Offer { way, at: now, until, cost });
            }
        } else if is_echo {
            let is_unbroken = now.since(link.echoes.1) < link.quiet(now, timeouts).max(timeouts.silence);
            link.echoes = (if is_unbroken { link.echoes.0 } else { now }, now);
        }
    }

    /// Returns whether it has taken a new detour.
    fn review(&mut self, now: Moment, touch: &Touch, outputs: &mut Vec<Output>) -> bool {
        let first_relay = self.links.get(&touch.site).and_then(|link| Some(link.detour.as_ref()?.0[1].site));
        let relays_excess = first_relay.and_then(|site| self.links.get(&site)).map_or(Duration::ZERO, |it| it.excess);
        let Some(link) = self.links.get_mut(&touch.site) else { return false };
        let (quiet, silence) = (link.quiet(now, &self.context.tuning.timeouts), self.context.tuning.timeouts.silence);
        link.offer.take_if(|offer| offer.at <= touch.answered_at || now >= offer.until);
        let has_had_its_chance = link.detour.as_ref().is_none_or(|(way, since)| {
            now.since(*since) >= round_trip(&self.context, way) + relays_excess.min(ROUND_TRIP_MAX) + quiet
        });
        // Its pings may still come, if the link is cut one way. It then notices first, and its probes show the way.
        let is_failing = now.since(touch.answered_at.max(link.echoes.1)) >= quiet && has_had_its_chance;
        if let Some(offer) = link.offer.take_if(|_| is_failing && !link.is_spared) {
            tracing::debug!(to = self.context.name(touch.site), way = ?offer.way, "taking a detour");
            link.detour = Some((offer.way, now));
            return true;
        }
        let (first_echo, last_echo) = link.echoes;
        // Both ways end in the same line, and to send everything twice is what it can least afford.
        let is_no_help = !link.excess.is_zero() && now.since(last_echo) < silence;
        link.detour.take_if(|&mut (ref way, since)| {
            // Only a leader echoes, so no probe would ever end this one.
            let is_to_former_leader = touch.leader.as_ref() != way.last() && touch.answered_at >= since + silence;
            let was_needless = since < last_echo && first_echo < since + silence;
            is_to_former_leader
                || was_needless
                || is_no_help && since < last_echo
                || last_echo.since(first_echo.max(since)) >= PROBATION
        });
        if let Some((way, _)) =
            link.detour.as_ref().filter(|_| now.since(link.probed_at) >= self.context.tuning.timeouts.usual_quiet())
        {
            link.probed_at = now;
            // An introduction is ten times the size of the rest, and a connection needs none.
            outputs.push(send(vec![self.node, way[way.len() - 1]], Cargo::Probe(Bytes::new())));
        }
        false
    }

    fn probe(&mut self, now: Moment, touches: &[Touch], outputs: &mut Vec<Output>) {
        let (timeouts, silence) = (&self.context.tuning.timeouts, self.context.tuning.timeouts.silence);
        let is_quiet = |touch: &&Touch| touch.is_quiet(now, self.links[&touch.site].quiet(now, timeouts));
        let has_third = self.context.placement().site_count() > 2;
        let is_wanted = |touch: &&Touch| touch.is_needed && has_third && !self.links[&touch.site].is_spared;
        let sought = || touches.iter().filter(is_wanted).filter(is_quiet);
        let explores = sought().any(|touch| now.since(touch.answered_at) >= silence);
        // The lost site's own search goes on in haste, and its probes show the way to this one too.
        let is_missed = |site| !touches.iter().any(|touch| touch.site == site && touch.is_done_without);
        // While the link itself is down, its gaps and delays are those of its detours, which another may mend.
        let is_hopeful = |link: &Link| !link.is_troubled(now) || link.is_down(now, ROUND_TRIP_MAX);
        let is_urgent = |site| is_hopeful(&self.links[&site]) && is_missed(site);
        let (mut search, mut shortcuts) = (std::mem::take(&mut self.search), std::mem::take(&mut self.shortcuts));
        let working = || {
            let leaders = touches.iter().filter(|touch| !is_quiet(touch)).filter_map(|touch| touch.leader);
            let ways = leaders.map(|it| (it.site, self.detour_to(it).cloned().unwrap_or_else(|| vec![self.node, it])));
            ways.chain([(self.node.site, vec![self.node])]).collect()
        };
        for (way, site) in
            search.poll(&self.context, now, (sought().map(|it| it.site).collect(), explores), is_urgent, working)
        {
            // Only the leader answers. A new one would at first be heard on the link itself, or else be searching too.
            let is_recent = |it: &&Touch| now.since(it.answered_at) < silence && !self.has_detour(site);
            let leader = touches.iter().find(|it| it.site == site).filter(is_recent).and_then(|it| it.leader);
            let nodes = self.context.placement().nodes(site).filter(|&node| leader.is_none_or(|it| it == node));
            let ways = nodes.map(|node| [&way[..], &[node]].concat());
            outputs.extend(ways.map(|way| send(way, Cargo::Probe(introduction(&self.context)))));
        }
        let settled = touches.iter().filter(|touch| !is_quiet(touch)).map(|touch| &self.links[&touch.site]);
        let detours =
            settled.filter(|link| link.is_down(now, PROBATION)).filter_map(|link| Some(&link.detour.as_ref()?.0));
        if let Some(way) = shortcuts.poll(&self.context, now, detours, working) {
            outputs.push(send(way, Cargo::Probe(introduction(&self.context))));
        }
        (self.search, self.shortcuts) = (search, shortcuts);
    }

    fn detour_to(&self, node: NodeId) -> Option<&Way> {
        self.links.get(&node.site)?.detour.as_ref().map(|(way, _)| way).filter(|way| way.last() == Some(&node))
    }
}

fn send(way: Way, cargo: Cargo) -> Output {
    Output::send(way[1], Body::Detoured(Detoured { way, cargo, format: Default::default() }))
}

/// A survey is about the links themselves.
fn may_take_detour(body: &Body) -> bool {
    !matches!(body, Body::Survey(_) | Body::Detoured(_))
}

/// Whether all its nodes exist, and it passes no site twice.
fn is_possible(context: &Context, way: &[NodeId]) -> bool {
    let mut sites = BTreeSet::new();
    way.iter().all(|&node| context.has_node(node) && sites.insert(node.site))
}
