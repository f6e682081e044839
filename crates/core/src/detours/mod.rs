//! Carries messages between two sites' leaders through other sites, while their own link is down.
//!
//! Nothing is sent while pings are answered. When a site falls quiet, the leader probes ways to it ([`search`]), and takes
//! one that a probe has come by. It then sends all that is for that site both ways, so a wrong suspicion costs no time and a
//! flapping link no gap. The detour ends once the link has answered for a while without a break.
//!
//! The sender names the whole way, so relays keep nothing, and the rest of the node does not know of detours.
//! In particular a site is unreachable just when its pings say so: looking for a detour puts off no refusal.

mod seals;
mod search;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Format, Moment, NodeId, SiteId};
use tidemark_wire::detour::{Cargo, Detoured};
use tidemark_wire::message::Body;

use self::seals::{Seals, introduction};
use self::search::{Search, Way, round_trip};
use crate::context::Context;
use crate::leader::Touch;
use crate::{DetourStatus, Message, Output};

/// How long a link must answer before its detour ends, if it was really down.
const PROBATION: Duration = Duration::from_secs(5);

pub(crate) struct Detours {
    context: Arc<Context>,
    node: NodeId,
    /// The last that this program knows.
    newest_format: Format,
    seals: Seals,
    /// The rest is used only while this node leads.
    search: Search,
    links: BTreeMap<SiteId, Link>,
    review_at: Moment,
}

#[derive(Default)]
struct Link {
    /// With when it was taken.
    detour: Option<(Way, Moment)>,
    /// The best way that anything has lately come by.
    offer: Option<Offer>,
    /// The first and the last of an unbroken run of echoes on the link itself, and its last probe.
    echoes: (Moment, Moment),
    probed_at: Moment,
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
        let (seals, search, links, review_at) = Default::default();
        Self { context, node, newest_format, seals, search, links, review_at }
    }

    pub fn replan(&mut self, context: Arc<Context>) {
        for link in self.links.values_mut() {
            link.detour.take_if(|(way, _)| !is_possible(&context, way));
            link.offer = None;
        }
        (self.context, self.search) = (context, Search::default());
    }

    pub fn begin_to_lead(&mut self) {
        (self.search, self.links) = Default::default();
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
                self.seals.meet(&self.context, sender, &theirs).then_some(())?;
                if is_echo {
                    self.search.note_echo(now, sender.site, &way);
                } else {
                    outputs.push(send(way.clone(), Cargo::Echo(introduction(&self.context))));
                }
                self.review_at = now;
                None
            }
        };
        self.note_arrival((now, until), sender.site, way, is_echo);
        Some((sender, body?))
    }

    /// The leader calls this often, with what pings say of the sites that it is in touch with. Returns those to which
    /// the way has changed, so that what was under way must go again.
    pub fn lead(
        &mut self,
        now: Moment,
        touches: impl FnOnce() -> Vec<Touch>,
        outputs: &mut Vec<Output>,
    ) -> Vec<SiteId> {
        if now < self.review_at {
            return Vec::new();
        }
        self.review_at = now + self.context.tuning.timeouts.heartbeat / 5;
        let touches = touches();
        self.links.retain(|site, link| link.detour.is_none() || touches.iter().any(|touch| touch.site == *site));
        let changed = touches.iter().filter(|touch| self.review(now, touch, outputs)).map(|touch| touch.site).collect();
        self.probe(now, &touches, outputs);
        changed
    }

    /// Adds a copy by the detour, for each of the `outputs` from `start` on whose receiver has one.
    pub fn copy(&self, outputs: &mut Vec<Output>, start: usize, format: Format) {
        for index in start..outputs.len() {
            if let Output::Send { to, message: Message(body) } = &outputs[index]
                && let Some(way) = self.detour_to(*to).filter(|_| may_take_detour(body))
                && let Some(sealed) = self.seals.close(&self.context, self.node, *to, body, format)
            {
                outputs.push(send(way.clone(), Cargo::Sealed(sealed)));
            }
        }
    }

    /// The sites whose own link has been silent for long enough to count as down, with the relays that are used instead.
    pub fn in_use(&self, now: Moment) -> impl Iterator<Item = (SiteId, &[NodeId])> {
        self.links.iter().filter_map(move |(&site, link)| {
            let (way, since) = link.detour.as_ref()?;
            let is_down = now.since(link.echoes.1.max(*since)) >= self.context.tuning.timeouts.silence;
            is_down.then(|| (site, &way[1..way.len() - 1]))
        })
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

    fn note_arrival(&mut self, (now, until): (Moment, Moment), site: SiteId, way: Way, is_echo: bool) {
        let (link, silence) = (self.links.entry(site).or_default(), self.context.tuning.timeouts.silence);
        if way.len() > 2 {
            let cost = (!is_echo, round_trip(&self.context, &way));
            if link.offer.as_ref().is_none_or(|offer| cost <= offer.cost || now >= offer.until) {
                link.offer = Some(Offer { way, at: now, until, cost });
            }
        } else if is_echo {
            link.echoes = (if now.since(link.echoes.1) < silence { link.echoes.0 } else { now }, now);
        }
    }

    /// Returns whether it has taken a new detour.
    fn review(&mut self, now: Moment, touch: &Touch, outputs: &mut Vec<Output>) -> bool {
        let (quiet, silence) = (self.quiet(), self.context.tuning.timeouts.silence);
        let Some(link) = self.links.get_mut(&touch.site) else { return false };
        link.offer.take_if(|offer| offer.at <= touch.answered_at || now >= offer.until);
        let has_had_its_chance =
            link.detour.as_ref().is_none_or(|(way, since)| now.since(*since) >= round_trip(&self.context, way) + quiet);
        // Its pings may still come, if the link is cut one way. It then notices first, and its probes show the way.
        let is_failing = now.since(touch.answered_at.max(link.echoes.1)) >= quiet && has_had_its_chance;
        if let Some(offer) = link.offer.take_if(|_| is_failing) {
            tracing::debug!(to = self.context.name(touch.site), way = ?offer.way, "taking a detour");
            link.detour = Some((offer.way, now));
            return true;
        }
        let (first_echo, last_echo) = link.echoes;
        link.detour.take_if(|&mut (_, since)| {
            let was_needless = since < last_echo && first_echo < since + silence;
            was_needless || last_echo.since(first_echo.max(since)) >= PROBATION
        });
        if let Some((way, _)) = link.detour.as_ref().filter(|_| now.since(link.probed_at) >= quiet) {
            link.probed_at = now;
            outputs.push(send(vec![self.node, way[way.len() - 1]], Cargo::Probe(introduction(&self.context))));
        }
        false
    }

    fn probe(&mut self, now: Moment, touches: &[Touch], outputs: &mut Vec<Output>) {
        let (quiet, silence) = (self.quiet(), self.context.tuning.timeouts.silence);
        let is_quiet = |touch: &&Touch| touch.is_quiet(now, quiet);
        let has_third = self.context.placement().site_count() > 2;
        let sought = || touches.iter().filter(|touch| touch.is_needed && has_third).filter(is_quiet);
        let explores = sought().any(|touch| now.since(touch.answered_at) >= silence);
        let mut search = std::mem::take(&mut self.search);
        let working = || {
            let leaders = touches.iter().filter(|touch| !is_quiet(touch)).filter_map(|touch| touch.leader);
            let ways = leaders.map(|it| (it.site, self.detour_to(it).cloned().unwrap_or_else(|| vec![self.node, it])));
            ways.chain([(self.node.site, vec![self.node])]).collect()
        };
        for (way, site) in search.poll(&self.context, now, (sought().map(|it| it.site).collect(), explores), working) {
            // Only the leader answers, and it may be a new one.
            let ways = self.context.placement().nodes(site).map(|node| [&way[..], &[node]].concat());
            outputs.extend(ways.map(|way| send(way, Cargo::Probe(introduction(&self.context)))));
        }
        self.search = search;
    }

    fn detour_to(&self, node: NodeId) -> Option<&Way> {
        self.links.get(&node.site)?.detour.as_ref().map(|(way, _)| way).filter(|way| way.last() == Some(&node))
    }

    /// A little longer than any site waits between two pings.
    fn quiet(&self) -> Duration {
        self.context.tuning.timeouts.heartbeat * 5 / 2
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
