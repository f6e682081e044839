//! The links between nodes. They delay, lose, repeat and reorder, and a cut is silent.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::{NodeId, SiteId};
use tidemark_core::Message;

use crate::lines::Lines;
use crate::program::{decode, encode};
use crate::simulation::{Event, Simulation};

/// How the links behave until the heal.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: f64,
    pub duplication: f64,
    /// The chance that a message is held for up to [`STRAGGLER_DELAY_MAX`].
    pub straggling: f64,
    pub jitter: Duration,
    /// Whether messages may overtake each other by their jitter, which they cannot on one connection.
    pub reorders: bool,
}

#[derive(Default)]
pub struct Network {
    pub weather: Weather,
    /// Pairs of nodes between which nothing gets through, by any way.
    pub cuts: Cuts,
    /// Those between which a detour does.
    pub cut_links: Cuts,
    /// A site that is cut off from all others, also after the heal.
    pub lost: Option<SiteId>,
    /// What is added to all that a site sends to others.
    pub slow_sites: BTreeMap<SiteId, Duration>,
    /// What is added to all that one node sends to other sites.
    pub slow_nodes: BTreeMap<NodeId, Duration>,
    /// What is added to the weather's jitter between sites.
    pub far_jitter: Duration,
    pub lines: Lines,
    /// When the last message arrives that was repeated or held back.
    pub stragglers_until: Duration,
    /// Since when each paused node has left its messages unread.
    pub paused_at: BTreeMap<NodeId, Duration>,
    longest_pauses: BTreeMap<SiteId, Duration>,
    tap: Option<Tap>,
    drops_detours: bool,
    /// When the last message on each link arrives.
    arrivals: rustc_hash::FxHashMap<(NodeId, NodeId), Duration>,
    /// The longest that a message has taken, by the sites at its two ends and then by those of the link, which differ on a detour.
    longest_delays: rustc_hash::FxHashMap<([SiteId; 2], [SiteId; 2]), Duration>,
}

/// By sender and receiver.
#[derive(Default)]
pub struct Cuts(BTreeMap<(NodeId, NodeId), Cut>);

struct Cut {
    /// Faults overlap, and the link stays cut until the last has ended.
    fault_count: u32,
    since: Duration,
}

/// Is shown each message with its sender and receiver, and may change it.
type Tap = Box<dyn FnMut(NodeId, NodeId, &mut Message)>;

const LOCAL_DELAY: Duration = Duration::from_micros(100);
const STRAGGLER_DELAY_MAX: Duration = Duration::from_secs(3);
/// Encoding every message would take a good part of a run's time, and show nothing more.
const ENCODED_SHARE: f64 = 0.1;

impl Cuts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn since(&self, from: NodeId, to: NodeId) -> Option<Duration> {
        self.0.get(&(from, to)).map(|cut| cut.since)
    }

    pub fn cut(&mut self, from: &[NodeId], to: &[NodeId], now: Duration) {
        for link in links(from, to) {
            self.0.entry(link).or_insert(Cut { fault_count: 0, since: now }).fault_count += 1;
        }
    }

    pub fn mend(&mut self, from: &[NodeId], to: &[NodeId]) {
        for link in links(from, to) {
            if let Some(cut) = self.0.remove(&link).filter(|cut| cut.fault_count > 1) {
                self.0.insert(link, Cut { fault_count: cut.fault_count - 1, ..cut });
            }
        }
    }
}

impl Network {
    pub fn is_cut(&self, from: NodeId, to: NodeId) -> bool {
        self.is_cut_by_any_way(from, to) || self.cut_links.since(from, to).is_some()
    }

    pub fn drops(&self, from: NodeId, to: NodeId, message: &Message) -> bool {
        self.is_cut(from, to)
            || message
                .detour_ends()
                .is_some_and(|(first, last)| self.drops_detours || self.is_cut_by_any_way(first, last))
    }

    fn is_cut_by_any_way(&self, from: NodeId, to: NodeId) -> bool {
        self.cuts.since(from, to).is_some() || self.lost.is_some_and(|lost| (from.site == lost) != (to.site == lost))
    }

    /// No ping between these sites, with its answer, has spent longer than this on the links.
    pub fn longest_round_trip(&self, site: SiteId, peer: SiteId) -> Duration {
        let links = self.longest_delays.iter().filter(|((ends, _), _)| [[site, peer], [peer, site]].contains(ends));
        links.map(|(_, delay)| delay).sum()
    }

    /// No message from `site` to `peer` has spent longer than this on the links and at a paused node.
    pub fn longest_trip(&self, site: SiteId, peer: SiteId) -> Duration {
        let links = self.longest_delays.iter().filter(|((ends, _), _)| *ends == [site, peer]);
        links.map(|((_, [_, to]), &delay)| delay + self.longest_pauses.get(to).copied().unwrap_or_default()).sum()
    }

    pub(crate) fn note_resumed(&mut self, node: NodeId, now: Duration) {
        let longest = self.longest_pauses.entry(node.site).or_default();
        *longest = self.paused_at.remove(&node).map_or(*longest, |since| (now - since).max(*longest));
    }

    fn note_delay(&mut self, from: NodeId, to: NodeId, message: &Message, delay: Duration) {
        let (first, last) = message.detour_ends().unwrap_or((from, to));
        if first.site != last.site {
            let longest = self.longest_delays.entry(([first.site, last.site], [from.site, to.site])).or_default();
            *longest = delay.max(*longest);
        }
    }

    /// Whether any message may now be lost, or be later than its jitter allows.
    pub fn is_troubled(&self, now: Duration) -> bool {
        let is_cut = !self.cuts.is_empty() || !self.cut_links.is_empty();
        let mut delays = self.slow_sites.values().chain(self.slow_nodes.values()).chain([&self.far_jitter]);
        let is_slow = delays.any(|it| !it.is_zero()) || self.stragglers_until > now || self.lines.is_troubled(now);
        is_cut || is_slow || self.weather.loss > 0.0
    }

    pub fn heal(&mut self) {
        (self.weather, self.cuts, self.cut_links, self.far_jitter) = Default::default();
        self.slow_sites.clear();
        self.slow_nodes.clear();
        self.lines.heal();
    }
}

impl Simulation {
    /// Shows `tap` every message that is sent from now on. None gets past it under the seal of a detour.
    pub fn tap(&mut self, tap: impl FnMut(NodeId, NodeId, &mut Message) + 'static) {
        self.tap_with_detours(tap);
        self.network.drops_detours = true;
    }

    /// The same, but detours stay open.
    pub fn tap_with_detours(&mut self, tap: impl FnMut(NodeId, NodeId, &mut Message) + 'static) {
        self.network.tap = Some(Box::new(tap));
        self.network.drops_detours = false;
    }

    /// Has a message that was once tapped arrive now.
    pub fn deliver(&mut self, from: NodeId, to: NodeId, message: Message) {
        self.schedule(Duration::ZERO, Event::Deliver { from, to, message });
    }

    pub(crate) fn send(&mut self, from: NodeId, to: NodeId, mut message: Message) {
        tracing::trace!("send to {}: {message:?}", self.name(to));
        if let Some(tap) = &mut self.network.tap {
            tap(from, to, &mut message);
        }
        let weather = self.network.weather;
        if self.network.drops(from, to, &message) || self.dice.chance(weather.loss) {
            return;
        }
        if self.dice.chance(ENCODED_SHARE) {
            let bytes = encode(&message);
            self.note(&bytes);
            message = decode(&bytes);
        }
        let is_far = from.site != to.site;
        let leaves_at =
            if is_far { self.network.lines.cross(self.now, [from.site, to.site], &message) } else { self.now };
        let overtakes =
            is_far && message.may_overtake() && self.network.lines.is_slicing(self.now, [from.site, to.site]);
        if self.dice.chance(weather.duplication) {
            let delay = self.dice.pick(&[LOCAL_DELAY, Duration::from_millis(100), STRAGGLER_DELAY_MAX]);
            let at = self.arrival(leaves_at, (from, to), overtakes) + self.dice.up_to(delay);
            self.network.stragglers_until = self.network.stragglers_until.max(at);
            self.network.note_delay(from, to, &message, at - self.now);
            self.schedule_at(at, Event::Deliver { from, to, message: message.clone() });
        }
        let mut at = self.arrival(leaves_at, (from, to), overtakes);
        if self.dice.chance(weather.straggling) {
            at += self.dice.up_to(STRAGGLER_DELAY_MAX);
            self.network.stragglers_until = self.network.stragglers_until.max(at);
        }
        self.network.note_delay(from, to, &message, at - self.now);
        self.schedule_at(at, Event::Deliver { from, to, message });
    }

    fn arrival(&mut self, leaves_at: Duration, (from, to): (NodeId, NodeId), overtakes: bool) -> Duration {
        let Weather { jitter, reorders, .. } = self.network.weather;
        let mut at = leaves_at + LOCAL_DELAY + self.dice.up_to(LOCAL_DELAY);
        if from.site == to.site {
            at += self.dice.up_to(jitter / 8);
        } else {
            at += self.mix.plan.round_trip(from.site, to.site) / 2 + self.dice.up_to(jitter + self.network.far_jitter);
        }
        at += self.network.slow_sites.get(&from.site).filter(|_| from.site != to.site).copied().unwrap_or_default();
        at += self.network.slow_nodes.get(&from).filter(|_| from.site != to.site).copied().unwrap_or_default();
        if reorders || overtakes {
            return at;
        }
        let last = self.network.arrivals.entry((from, to)).or_default();
        *last = at.max(*last);
        *last
    }
}

/// Every pair of a sender and a receiver.
pub fn links(from: &[NodeId], to: &[NodeId]) -> impl Iterator<Item = (NodeId, NodeId)> {
    from.iter().flat_map(move |&from| to.iter().map(move |&to| (from, to)))
}
