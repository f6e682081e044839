//! Each site's line to all the others: how much it carries, how long a new connection over it takes, and what goes over it.
//!
//! A thin line has one queue in each direction. Nothing is dropped from that, since TCP would send it again. A large message goes in
//! slices, as a server sends it, so the others wait only for as much of it as a router holds.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::SiteId;
use tidemark_core::Message;

use crate::check::{Violation, ensure};
use crate::fault::{Fault, Return};
use crate::program::encode;
use crate::simulation::Simulation;

/// For TCP, IP, TLS and the frame.
const HEADING_BYTES: usize = 80;
/// What a server's socket may hold of a large message, and a router of all connections' together.
const UNSLICED_BYTES_MAX: u64 = 32 << 10;
const ROUTER_QUEUE: Duration = Duration::from_millis(200);
/// How long after its backlog has been sent a cluster may go on repairing, and for how long it is then watched.
const REPAIR_MAX: Duration = Duration::from_secs(10);
const WATCHED_FOR: Duration = Duration::from_secs(3);
/// How many more messages of comparisons one site may send another in that time, if a round falls into it. Up to 26 have been seen.
const COMPARING_MAX: u64 = 50;

#[derive(Default)]
pub struct Lines {
    thin: BTreeMap<SiteId, ThinLine>,
    /// What each line adds, each way.
    pub long: BTreeMap<SiteId, Duration>,
    /// Until then, what is sent to or from each of these waits for a handshake.
    connected_at: BTreeMap<SiteId, Duration>,
    pub traffic: Traffic,
    /// The last marks that have gone over each link, by their writer.
    marks: BTreeMap<([SiteId; 2], SiteId), u128>,
}

#[derive(Default)]
struct ThinLine {
    kilobits_per_second: u64,
    /// When the queue will be empty, outward and inward.
    free_at: [Duration; 2],
    /// When the large messages will have gone too.
    sliced_at: [Duration; 2],
}

/// All that has been sent between sites.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub messages: u64,
    /// Those of surveys and detours.
    pub probes: u64,
    /// Those of detours alone.
    pub detoured: u64,
    /// Those that compare copies.
    pub comparisons: u64,
    /// Packets with new marks.
    pub marks: u64,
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

    pub fn is_troubled(&self, now: Duration) -> bool {
        !self.thin.is_empty()
            || self.long.values().any(|it| !it.is_zero())
            || self.connected_at.values().any(|&at| at > now)
    }

    pub fn heal(&mut self) {
        (self.thin, self.long, self.connected_at) = Default::default();
    }

    /// Returns when a message that is sent `now` has got through both sites' lines, not counting the distance.
    pub fn cross(&mut self, now: Duration, ends: [SiteId; 2], message: &Message) -> Duration {
        self.traffic.messages += 1;
        self.traffic.probes += u64::from(message.kind() == "probes");
        let has_new_marks =
            message.marks().is_some_and(|(writer, it)| self.marks.insert((ends, writer), it) < Some(it));
        self.traffic.marks += u64::from(has_new_marks);
        self.traffic.comparisons += u64::from(message.kind() == "comparisons");
        self.traffic.detoured += u64::from(message.detour_ends().is_some());
        let mut at = ends.iter().filter_map(|site| self.connected_at.get(site)).fold(now, |at, &other| at.max(other));
        for (direction, site) in ends.iter().enumerate() {
            let Some(line) = self.thin.get_mut(site) else { continue };
            let bytes = (encode(message).len() + HEADING_BYTES) as u64;
            self.traffic.thin_bytes += bytes * direction as u64;
            at = at.max(line.carry(now, direction, bytes));
        }
        at + ends.iter().filter_map(|site| self.long.get(site)).sum()
    }

    /// Whether a ping that is sent `now` may pass a large message.
    pub fn is_slicing(&self, now: Duration, ends: [SiteId; 2]) -> bool {
        (0..2).any(|direction| self.thin.get(&ends[direction]).is_some_and(|line| line.sliced_at[direction] > now))
    }
}

impl ThinLine {
    fn carry(&mut self, now: Duration, direction: usize, bytes: u64) -> Duration {
        let (free_at, sliced_at) = (&mut self.free_at[direction], &mut self.sliced_at[direction]);
        let time = Duration::from_micros(8000 * bytes / self.kilobits_per_second);
        if bytes > UNSLICED_BYTES_MAX {
            *sliced_at = now.max(*sliced_at).max(*free_at) + time;
            return *sliced_at;
        }
        let behind_slices = sliced_at.saturating_sub(now).min(ROUTER_QUEUE);
        *sliced_at += time * u32::from(!behind_slices.is_zero());
        *free_at = now.max(*free_at) + time;
        *free_at + behind_slices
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

    /// Repair must not outlive its fault. For a cluster that has been healed, and has settled. What is usual for it shows once all
    /// leaders have been restarted together, and so have forgotten all that they were repairing. One at a time, each could catch it again.
    pub(crate) fn check_amplification(&mut self) -> Result<(), Violation> {
        let after @ Traffic { messages, probes, comparisons, marks, .. } = self.watch_lines()?;
        ensure!(
            5 * probes <= messages - probes,
            Progress,
            "{probes} of {messages} messages are for repair, long after the heal"
        );
        let leaders = Vec::from_iter(self.placement().sites().filter_map(|site| self.leader(site)));
        leaders.iter().try_for_each(|&leader| self.inject(Fault::Kill(leader)))?;
        leaders.iter().try_for_each(|&leader| self.inject(Fault::Start(leader, Return::Intact)))?;
        self.settle_sites()?;
        // A restart also moves the schedule of comparisons, and sets the sites' times right, so that two marks may share a packet.
        let usual = self.watch_lines()?;
        let sites = self.placement().sites().count() as u64;
        let rest = |it: Traffic| it.messages - it.marks - it.comparisons;
        for (what, count, most) in [
            ("comparisons", comparisons, usual.comparisons + COMPARING_MAX * sites * (sites - 1)),
            ("packets with new marks", marks, 2 * usual.marks),
            ("other messages", rest(after), rest(usual) * 6 / 5),
        ] {
            ensure!(count <= most, Progress, "{count} {what} long after the heal, where {usual:?} is usual");
        }
        Ok(())
    }

    /// What is sent once repair should have ended.
    fn watch_lines(&mut self) -> Result<Traffic, Violation> {
        self.run_for(REPAIR_MAX)?;
        let (before, elections) = (self.traffic(), self.elections());
        self.run_for(WATCHED_FOR)?;
        ensure!(self.elections() == elections, Progress, "elections go on long after the heal");
        let since = |count: fn(Traffic) -> u64| count(self.traffic()) - count(before);
        let (messages, probes) = (since(|it| it.messages), since(|it| it.probes));
        let (comparisons, marks) = (since(|it| it.comparisons), since(|it| it.marks));
        Ok(Traffic { messages, probes, comparisons, marks, ..Traffic::default() })
    }
}
