//! Brings decided changes to the sites that lack them. Any site passes on any change, so one that was away gets it from
//! whichever it meets first.
//!
//! A site sends a change that it has just adopted to all that it has business with, ahead of the packets that need it. Pings
//! and reports show who is still behind. So that sites with no business in common meet too, each now and then asks one of a
//! few others, at doubling distances in the order. The site that decided a change goes on asking all that have not confirmed it.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_base::{Moment, SiteId};
use tidemark_wire::schema::{Attested, ChangeNumber, Content};

use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::site::{SchemaState, starts_joining};

/// In heartbeats.
const ASKING_INTERVAL: u32 = 10;

pub(super) struct CatchUp {
    context: Arc<Context>,
    peers: BTreeMap<SiteId, Peer>,
    /// The sites that have told of their progress since the last poll.
    heard: Vec<SiteId>,
    /// The last change that has been sent unasked.
    announced: ChangeNumber,
    /// The last that this leader decided itself.
    decided_here: ChangeNumber,
    ask_at: Moment,
    askings: u32,
}

#[derive(Default)]
struct Peer {
    adopted: ChangeNumber,
    /// Until then, what was last sent to it may still be on its way.
    quiet_until: Moment,
    /// How often in a row it has told of less than `adopted`.
    denials: u32,
}

impl Peer {
    /// A few may have been overtaken on their way. After more, it has gone back to old disks.
    const DENIALS_MAX: u32 = 8;
}

impl CatchUp {
    pub fn new(context: Arc<Context>, now: Moment, adopted: ChangeNumber) -> Self {
        let (peers, heard, decided_here) = Default::default();
        Self { context, peers, heard, announced: adopted, decided_here, ask_at: now, askings: 0 }
    }

    /// A site whose joining was given up may be added again on empty disks, or another may get its id.
    pub fn replan(&mut self, context: Arc<Context>) {
        let placement = context.placement();
        self.peers.retain(|&site, _| placement.has_site(site) && !starts_joining(placement, context.stage(), site));
        self.heard.retain(|site| self.peers.contains_key(site));
        self.context = context;
    }

    pub fn note(&mut self, site: SiteId, adopted: ChangeNumber) {
        let peer = self.peers.entry(site).or_default();
        peer.denials = if adopted < peer.adopted { peer.denials + 1 } else { 0 };
        if adopted > peer.adopted || peer.denials > Peer::DENIALS_MAX {
            *peer = Peer { adopted, ..Peer::default() };
        }
        if adopted != self.announced && !self.heard.contains(&site) {
            self.heard.push(site);
        }
    }

    pub fn note_decided_here(&mut self, number: ChangeNumber) {
        self.decided_here = number;
    }

    /// Returns what is to be sent.
    pub fn poll(&mut self, now: Moment, committed: &SchemaState, contacts: &Contacts) -> Vec<(SiteId, Content)> {
        let (mut messages, context) = (Vec::new(), self.context.clone());
        let others = || context.placement().sites().filter(|&site| site != context.site);
        if self.announced < committed.adopted {
            let is_decider = self.decided_here > self.announced;
            for site in others().filter(|&site| is_decider || contacts.is_active(now, site)) {
                let known = self.peers.entry(site).or_default().adopted;
                messages.extend(self.send_changes(now, site, committed.after(known.max(self.announced))));
            }
            self.announced = committed.adopted;
        }
        for site in std::mem::take(&mut self.heard).into_iter().filter(|&site| context.placement().has_site(site)) {
            let Peer { adopted, quiet_until, .. } = self.peers[&site];
            if now >= quiet_until && adopted > committed.adopted {
                self.keep_quiet(now, site);
                messages.push((site, Content::Solicit(None)));
            } else if now >= quiet_until {
                messages.extend(self.send_changes(now, site, committed.after(adopted)));
            }
        }
        if now >= self.ask_at && committed.adopted > ChangeNumber(0) {
            self.ask_at = now + ASKING_INTERVAL * context.tuning.timeouts.heartbeat;
            let next = self.next_to_ask();
            let lacks = |site| self.peers.get(&site).map_or(ChangeNumber(0), |it| it.adopted) < self.decided_here;
            let asked = others().filter(|&site| site == next || lacks(site));
            messages.extend(asked.map(|site| (site, Content::Solicit(None))));
        }
        messages
    }

    /// As many of `changes` as fit in a packet, and one at least.
    fn send_changes(&mut self, now: Moment, site: SiteId, changes: &[Attested]) -> Option<(SiteId, Content)> {
        let (mut bytes, bytes_max) = (0, self.context.tuning.sizes.packet_bytes);
        let fits = |it: &&Attested| {
            let has_room = bytes < bytes_max;
            bytes += it.change.bytes() + it.signature.as_ref().map_or(0, |signature| signature.bytes.len());
            has_room
        };
        let sent: Vec<_> = changes.iter().take_while(fits).cloned().collect();
        (!sent.is_empty()).then(|| {
            self.keep_quiet(now, site);
            (site, Content::Decided(sent))
        })
    }

    fn keep_quiet(&mut self, now: Moment, site: SiteId) {
        let Context { plan, site: own, tuning, .. } = &*self.context;
        self.peers.entry(site).or_default().quiet_until =
            now + plan.round_trip(*own, site) + 3 * tuning.timeouts.heartbeat;
    }

    fn next_to_ask(&mut self) -> SiteId {
        let sites: Vec<_> = self.context.placement().sites().collect();
        self.askings = self.askings.wrapping_add(1);
        let distance = 1 << (self.askings % sites.len().next_power_of_two().ilog2().max(1));
        sites[(self.context.placement().index(self.context.site) + distance) % sites.len()]
    }
}
