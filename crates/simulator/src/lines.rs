//! Each site's line to all the others: how much it carries, how long a new connection over it takes, and what goes over it.
//!
//! A thin line has one queue in each direction. Nothing is dropped from that, since TCP would send it again.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::SiteId;
use tidemark_core::Message;

use crate::check::{Violation, ensure};
use crate::program::encode;
use crate::simulation::Simulation;

/// For TCP, IP, TLS and the frame.
const HEADING_BYTES: usize = 80;
/// How long after its backlog has been sent a cluster may go on repairing, and for how long it is then watched.
const REPAIR_MAX: Duration = Duration::from_secs(10);
const WATCHED_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Lines {
    thin: BTreeMap<SiteId, ThinLine>,
    /// Until then, what is sent to or from each of these waits for a handshake.
    connected_at: BTreeMap<SiteId, Duration>,
    pub traffic: Traffic,
}

#[derive(Default)]
struct ThinLine {
    kilobits_per_second: u64,
    /// When the queue will be empty, outward and inward.
    free_at: [Duration; 2],
}

/// All that has been sent between sites.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub messages: u64,
    /// Those of surveys and detours.
    pub probes: u64,
    /// To sites whose line was thin.
    pub thin_bytes: u64,
}

impl Lines {
    /// Zero lifts the limit.
    pub fn limit(&mut self, site: SiteId, kilobits_per_second: u64) {
        self.thin.entry(site).or_default().kilobits_per_second = kilobits_per_second;
        self.thin.retain(|_, line| line.kilobits_per_second > 0);
    }

    pub fn reconnect(&mut self, site: SiteId, at: Duration) {
        self.connected_at.insert(site, at);
    }

    pub fn heal(&mut self) {
        (self.thin, self.connected_at) = Default::default();
    }

    /// Returns when a message that is sent `now` has got through both sites' lines, not counting the distance.
    pub fn cross(&mut self, now: Duration, ends: [SiteId; 2], message: &Message) -> Duration {
        self.traffic.messages += 1;
        self.traffic.probes += u64::from(message.kind() == "probes");
        let mut at = ends.iter().filter_map(|site| self.connected_at.get(site)).fold(now, |at, &other| at.max(other));
        for (direction, site) in ends.iter().enumerate() {
            let Some(line) = self.thin.get_mut(site) else { continue };
            let bytes = (encode(message).len() + HEADING_BYTES) as u64;
            self.traffic.thin_bytes += bytes * direction as u64;
            line.free_at[direction] =
                line.free_at[direction].max(now) + Duration::from_micros(8000 * bytes / line.kilobits_per_second);
            at = at.max(line.free_at[direction]);
        }
        at
    }
}

impl Simulation {
    pub fn traffic(&self) -> Traffic {
        self.network.lines.traffic
    }

    /// How many there have been, at all sites together.
    pub fn elections(&self) -> u64 {
        let term = |site| self.placement().nodes(site).map(|node| self.hard_state(node).term.0).max();
        self.placement().sites().filter_map(term).sum()
    }

    /// Repair must not outlive its fault. For a cluster that has been healed, and has settled.
    pub(crate) fn check_amplification(&mut self) -> Result<(), Violation> {
        self.run_for(REPAIR_MAX)?;
        let (before, elections) = (self.traffic(), self.elections());
        self.run_for(WATCHED_FOR)?;
        ensure!(self.elections() == elections, Progress, "elections go on long after the heal");
        let (messages, probes) = (self.traffic().messages - before.messages, self.traffic().probes - before.probes);
        ensure!(
            5 * probes <= messages - probes,
            Progress,
            "{probes} of {messages} messages are for repair, long after the heal"
        );
        Ok(())
    }
}
