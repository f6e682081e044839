//! One reading of a node, in Prometheus's format. docs/metrics.md lists the metrics.
//!
//! These need no credential, so they name sites, tables and functions, and never a row.

use std::collections::BTreeMap;
use std::fmt::Result;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use tidemark_base::{NodeId, Plan};
use tidemark_core::{Mismatch, Role, StreamStatus};
use tidemark_front::{LATENCY_BOUNDS_MS, Traffic, Transactions};

use super::{NodeStatus, PeerStatus};

#[derive(Debug)]
pub struct Reading {
    pub plan: Arc<Plan>,
    pub node: NodeId,
    pub status: NodeStatus,
    pub traffic: Traffic,
    /// By function or verb.
    pub statements: Vec<(String, Transactions)>,
}

impl Reading {
    pub fn into_text(self) -> String {
        let site = self.plan.placement.site_name(self.node.site).to_owned();
        let labels = [("site", site), ("node", self.status.core.node.clone())];
        let mut registry = Registry::with_labels(labels.into_iter().map(|(name, value)| (name.into(), value.into())));
        registry.register_collector(Box::new(self));
        let mut output = String::new();
        text::encode(&mut output, &registry).expect("a string takes any text");
        output
    }

    fn transactions(&self, out: &mut Metrics) -> Result {
        let Traffic { reads, writes, refusals, blame, logins } = &self.traffic;
        let kinds = [("read", reads), ("write", writes)];
        let outcomes = kinds.into_iter().flat_map(|(kind, counts)| {
            [
                ("committed", counts.committed()),
                ("failed", counts.failed),
                ("refused", counts.refused),
                ("unknown", counts.unknown),
            ]
            .map(|(outcome, count)| ([("kind", kind), ("outcome", outcome)], count as f64))
        });
        out.counters("tidemark_transactions", "Transactions of this node's clients.", outcomes)?;
        out.latencies("tidemark_transaction_seconds", "Time to answer the request that committed.", "kind", kinds)?;
        let refusals = refusals.iter().map(|(code, count)| ([("sqlstate", &code[..])], *count as f64));
        out.counters("tidemark_refusals", "Transactions refused, with no effect.", refusals)?;
        let blame = blame.iter().filter(|entry| entry.count > 0);
        let blame =
            blame.map(|entry| ([("sqlstate", &entry.sqlstate[..]), ("blamed", &entry.site[..])], entry.count as f64));
        out.counters("tidemark_refusals_blamed", "Refusals that name a site.", blame)?;
        let logins = logins.iter().map(|(outcome, count)| ([("outcome", &outcome[..])], *count as f64));
        out.counters("tidemark_logins", "Attempts to log in.", logins)?;
        let NodeStatus { core, client_connections, .. } = &self.status;
        out.gauge("tidemark_client_connections", "Clients that are logged in.", *client_connections as f64)?;
        out.gauge("tidemark_requests_open", "Writes from this node that await an outcome.", core.requests_open as f64)?;
        let forwarding = &core.forwarding;
        let sent = forwarding.sent.iter().map(|(site, count)| ([("to", &site[..])], *count as f64));
        out.counters("tidemark_forwarded_sent", "Trips that this node's clients have made to other owners.", sent)?;
        let hosted = forwarding.hosted.iter().map(|(site, count)| ([("from", &site[..])], *count as f64));
        out.counters("tidemark_forwarded_hosted", "Trips of other sites' clients that this node has run.", hosted)?;
        let open = [("sent", forwarding.sent_open), ("hosted", forwarding.hosted_open)];
        let open = open.map(|(kind, count)| ([("kind", kind)], count as f64));
        out.gauges("tidemark_forwarded_open", "Such trips that are under way.", open)?;
        out.gauge(
            "tidemark_transactions_waiting",
            "Writes set aside at the leader.",
            core.leading.transactions_waiting as f64,
        )
    }

    fn statements(&self, out: &mut Metrics) -> Result {
        let kinds = || self.statements.iter().map(|(kind, counts)| (&kind[..], counts));
        out.latencies(
            "tidemark_statement_seconds",
            "Time to answer a statement that succeeded.",
            "statement",
            kinds(),
        )?;
        let failures = kinds().flat_map(|(kind, counts)| {
            [("failed", counts.failed), ("refused", counts.refused), ("unknown", counts.unknown)]
                .map(|(outcome, count)| ([("statement", kind), ("outcome", outcome)], count as f64))
        });
        out.counters("tidemark_statement_failures", "Statements that did not succeed.", failures)
    }

    fn consensus(&self, out: &mut Metrics) -> Result {
        let (core, nodes) = (&self.status.core, self.plan.placement.nodes(self.node.site).len());
        out.gauge("tidemark_leader", "Whether this node leads its site.", core.role == Role::Leader)?;
        out.gauge("tidemark_has_leader", "Whether this node knows of a leader.", core.leader.is_some())?;
        out.gauge("tidemark_voter", "Whether this node counts toward a majority yet.", core.voter)?;
        out.gauge("tidemark_serving", "Whether this node has caught up and answers clients.", core.serving)?;
        out.gauge("tidemark_site_nodes", "The nodes that this site should have.", nodes as f64)?;
        out.gauge("tidemark_term", "The Raft term, which rises at each election.", core.term as f64)?;
        out.gauge("tidemark_log_applied", "The last log entry applied.", core.applied as f64)?;
        let unapplied = core.log_last.saturating_sub(core.applied);
        out.gauge("tidemark_log_unapplied", "Log entries held and not yet applied.", unapplied as f64)
    }

    fn copies(&self, out: &mut Metrics) -> Result {
        let core = &self.status.core;
        out.gauge("tidemark_clock_lag_seconds", "How far the site's clock trails.", seconds(core.clock_lag_ms))?;
        let behind = core.wall_clock_behind_ms / 1e3;
        out.gauge("tidemark_wall_clock_behind_seconds", "How far this machine trails the cluster's time.", behind)?;
        let offsets =
            core.leading.clock_offsets.iter().map(|offset| ([("peer_site", &offset.site[..])], offset.ahead_ms / 1e3));
        out.gauges(
            "tidemark_clock_offset_seconds",
            "How far this leader's wall clock is ahead of another's.",
            offsets,
        )?;
        let lags = core.copies.iter().map(|copy| {
            let table = copy.table.as_deref().unwrap_or("*");
            ([("table", table), ("owner", &copy.owner[..]), ("mode", copy.mode.as_str())], seconds(copy.lag_ms))
        });
        out.gauges("tidemark_copy_lag_seconds", "How old a read of this copy would be.", lags)?;
        let suspended = core.outages.suspended.iter().map(|site| ([("holder", &site[..])], 1.0));
        out.gauges("tidemark_suspended", "A lost holder that is no eager peer for now.", suspended)?;
        let left_behind = core.leading.left_behind.iter().map(|site| ([("upstream", &site[..])], 1.0));
        out.gauges("tidemark_left_behind", "A stalled site that this one goes on without.", left_behind)?;
        out.gauge("tidemark_pins", "Snapshots kept for stalled copies.", core.pins as f64)?;
        out.gauge("tidemark_fences_granted", "Fences granted here and not lifted.", core.fences.len() as f64)?;
        let oldest = core.fences.iter().map(|fence| fence.age_ms).max().unwrap_or(0);
        out.gauge("tidemark_fence_oldest_seconds", "The age of the oldest of those.", seconds(oldest))?;
        out.gauge(
            "tidemark_tide_period_seconds",
            "How often hot rows take turns.",
            seconds(core.leading.tides.period_ms),
        )?;
        out.gauge("tidemark_fences_asked", "Fences that this leader wants or holds.", core.leading.fences_asked as f64)
    }

    fn lanes(&self, out: &mut Metrics) -> Result {
        let lanes = &self.status.core.leading.lanes;
        out.gauge("tidemark_late_lane", "Whether the site that this node leads has two lanes.", lanes.has_late_lane)?;
        out.gauge("tidemark_lane_lead_seconds", "How far ahead the early lane runs.", seconds(lanes.lead_ms))?;
        let late = lanes.late_tables.iter().map(|table| {
            ([("table", &table.name[..]), ("summary", if table.has_summary { "true" } else { "false" })], 1.0)
        });
        out.gauges("tidemark_late_table", "A table that the site writes in its late lane.", late)?;
        let commits = [
            ("local", lanes.local_commits),
            ("early", lanes.early_commits),
            ("fenced", lanes.fenced_commits),
            ("waited", lanes.waiting_commits),
        ];
        let commits = commits.map(|(path, count)| ([("path", path)], count as f64));
        out.counters(
            "tidemark_leader_commits",
            "Writes that this leader committed, by what they waited for.",
            commits,
        )?;
        let turns = [([], lanes.turns_taken as f64)];
        out.counters("tidemark_turn_commits", "Writes for which the late clock stood still.", turns)?;
        let windows =
            [("given", lanes.windows_given), ("committed", lanes.window_commits), ("missed", lanes.windows_missed)];
        let windows = windows.map(|(outcome, count)| ([("outcome", outcome)], count as f64));
        out.counters("tidemark_block_windows", "Blocks that waited for a window before they began.", windows)?;
        let share = lanes.recent_local_share.map(|share| ([], share));
        out.gauges("tidemark_local_write_ratio", "The share of the last ten seconds' writes that was local.", share)
    }

    fn streams(&self, out: &mut Metrics) -> Result {
        let core = &self.status.core;
        out.gauge("tidemark_updates_staged", "Large updates that have not committed yet.", core.updates_staged as f64)?;
        let help = "Committed large updates that the store does not have yet.";
        out.gauge("tidemark_uninstalled_bytes", help, core.uninstalled_bytes as f64)?;
        out.gauge("tidemark_stream_kept_bytes", "Updates kept for holders.", core.stream_bytes as f64)?;
        let each = |value: fn(&StreamStatus) -> Option<f64>| {
            core.leading
                .streams
                .iter()
                .filter_map(move |stream| Some(([("holder", &stream.holder[..])], value(stream)?)))
        };
        out.gauges(
            "tidemark_stream_reachable",
            "Whether the holder answers.",
            each(|stream| Some(stream.reachable.into())),
        )?;
        out.gauges(
            "tidemark_stream_bypassing",
            "Whether it skips its relays.",
            each(|stream| Some(stream.bypassing.into())),
        )?;
        out.gauges(
            "tidemark_stream_reseeding",
            "Whether a reseed is on.",
            each(|stream| Some(stream.reseeding.into())),
        )?;
        out.gauges(
            "tidemark_stream_unconfirmed",
            "Records not confirmed.",
            each(|stream| Some(stream.unconfirmed as f64)),
        )?;
        let detours = core.leading.detours.iter().map(|it| ([("peer", &it.site[..])], it.through.len() as f64));
        out.gauges("tidemark_detour_relays", "Sites on the way to one whose own link is down.", detours)?;
        let round_trips = each(|stream| Some(stream.round_trip_ms? / 1e3));
        out.gauges("tidemark_stream_round_trip_seconds", "The measured round trip to the holder.", round_trips)
    }

    /// Scrubbing, comparing copies, and what they have found.
    fn feeds(&self, out: &mut Metrics) -> Result {
        let feeds = &self.status.core.feeds;
        out.gauge("tidemark_feed_kept_bytes", "Changes kept in the site's feeds.", feeds.kept_bytes as f64)?;
        let each = |value: fn(&tidemark_core::SlotStatus) -> f64| {
            feeds.slots.iter().map(move |slot| ([("slot", &slot.name[..])], value(slot)))
        };
        out.gauges("tidemark_slot_lag_seconds", "How far its consumer is behind.", each(|it| seconds(it.lag_ms)))?;
        out.gauges("tidemark_slot_held_bytes", "Changes kept since then.", each(|it| it.held_bytes as f64))?;
        out.gauges("tidemark_slot_overrun", "Whether some have been dropped.", each(|it| it.is_overrun.into()))
    }

    fn integrity(&self, out: &mut Metrics) -> Result {
        let NodeStatus { core, scrub, .. } = &self.status;
        let (comparison, plain) = (&core.comparison, |count: u64| ([], count as f64));
        out.counters("tidemark_scrubbed_bytes", "Read back from the disk and checked.", [plain(scrub.bytes)])?;
        out.gauges("tidemark_scrub_age_seconds", "Time since all files were checked.", scrub.age_seconds.map(plain))?;
        out.counters(
            "tidemark_damage_found",
            "Times that its own data was wrong.",
            [plain(core.storage.damage_found)],
        )?;
        out.gauge("tidemark_disk_hung", "Whether its disk has stopped taking writes.", core.storage.hung)?;
        out.gauge("tidemark_data_set_aside", "Whether it keeps damaged or foreign data.", core.storage.set_aside)?;
        out.gauge("tidemark_store_rebuilding", "Whether its store is being replaced.", core.storage.rebuilding)?;
        out.counters("tidemark_compared_rows", "Read here to compare copies.", [plain(comparison.rows_read)])?;
        let age = comparison.compared_age_seconds.map(plain);
        out.gauges("tidemark_compare_age_seconds", "Time since the leader had all copies compared.", age)?;

        // A sample with empty labels stands for "none", so that the metric is there before it is needed.
        let mut differing = BTreeMap::from([([("table", ""), ("owner", "")], 0.0)]);
        differing.extend(comparison.mismatches.iter().map(|found| (labels_of(found), 1.0)));
        out.gauges("tidemark_copy_differs", "A mismatch that needs an operator.", differing)?;
        let labels = comparison.last_outvoted.as_ref().map_or([("table", ""), ("owner", "")], labels_of);
        let outvoted = [(labels, comparison.times_outvoted as f64)];
        out.gauges("tidemark_outvoted", "Times that its site agreed against it, and over what last.", outvoted)
    }

    fn network(&self, out: &mut Metrics) -> Result {
        let placement = &self.plan.placement;
        let by_site = |value: fn(&PeerStatus) -> u64| {
            let mut sums = BTreeMap::new();
            for peer in &self.status.peers {
                let Some(node) = placement.node_named(&peer.node) else { continue };
                *sums.entry([("peer_site", placement.site_name(node.site))]).or_insert(0.0) += value(peer) as f64;
            }
            sums
        };
        out.counters("tidemark_sent_bytes", "Sent to a site's nodes.", by_site(|peer| peer.bytes_sent))?;
        out.counters("tidemark_received_bytes", "Received from a site's nodes.", by_site(|peer| peer.bytes_received))?;
        out.counters(
            "tidemark_dropped_messages",
            "Not sent, for lack of a way.",
            by_site(|peer| peer.messages_dropped),
        )?;
        out.gauges("tidemark_queued_bytes", "Waiting to be sent to a site's nodes.", by_site(|peer| peer.bytes_queued))
    }

    fn machine(&self, out: &mut Metrics) -> Result {
        let NodeStatus { disk, uptime_seconds, certificates, memory_budget_bytes, last_backup, .. } = &self.status;
        let release = self.status.release();
        let labels = [("version", release.version), ("commit", release.commit)];
        out.gauges("tidemark_build_info", "The release and the commit of the program.", [(labels, 1.0)])?;
        let expiries = certificates.iter().flat_map(|it| [("node", it.node), ("authority", it.authority)]);
        let expiries = expiries.map(|(certificate, at)| ([("certificate", certificate)], at as f64));
        out.gauges("tidemark_certificate_expiry_timestamp_seconds", "When it expires, since 1970.", expiries)?;
        out.gauge("tidemark_disk_free_bytes", "Room on the data folder's disk.", disk.free_bytes as f64)?;
        out.gauge("tidemark_disk_full", "Whether writes are refused for lack of room.", disk.full)?;
        out.gauge("tidemark_memory_budget_bytes", "What --memory-mib allows.", *memory_budget_bytes as f64)?;
        out.gauge(
            "tidemark_last_backup_timestamp_seconds",
            "When this site was last saved, or 0.",
            *last_backup as f64,
        )?;
        let backup = self.status.backup.iter();
        let saved = backup.clone().map(|it| ([], it.saved_through.unwrap_or(0) as f64 / 1e6));
        out.gauges("tidemark_backup_saved_timestamp_seconds", "Through when the site can be restored, or 0.", saved)?;
        out.counters("tidemark_backup_gaps", "Gaps in the continuous backup.", backup.map(|it| ([], it.gaps as f64)))?;
        out.gauge("tidemark_uptime_seconds", "Time since this node started.", *uptime_seconds as f64)?;
        let stalls = self.status.stalls.iter().map(|(cause, &count)| ([("cause", &cause[..])], count as f64));
        out.counters("tidemark_stalls", "Stalls that the flight recorder has saved.", stalls)?;
        let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        let cpu = cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9;
        out.counters("process_cpu_seconds", "User and system time.", [([], cpu)])?;
        out.gauges("process_resident_memory_bytes", "Memory in use.", resident_bytes().map(|bytes| ([], bytes)))
    }
}

impl Collector for Reading {
    fn encode(&self, encoder: DescriptorEncoder) -> Result {
        let parts = [
            Self::transactions,
            Self::statements,
            Self::consensus,
            Self::copies,
            Self::lanes,
            Self::streams,
            Self::feeds,
            Self::integrity,
            Self::network,
            Self::machine,
        ];
        let mut out = Metrics(encoder);
        parts.iter().try_for_each(|part| part(self, &mut out))
    }
}

struct Metrics<'a>(DescriptorEncoder<'a>);

/// Labels and a value.
type Sample<'a, const LABELS: usize> = ([(&'static str, &'a str); LABELS], f64);

impl Metrics<'_> {
    fn gauge(&mut self, name: &str, help: &str, value: impl Into<f64>) -> Result {
        self.0.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value.into())
    }

    fn gauges<'a, const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        all: impl IntoIterator<Item = Sample<'a, N>>,
    ) -> Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        all.into_iter().try_for_each(|(labels, value)| match N {
            0 => family.encode_gauge(&value),
            _ => family.encode_family(&labels)?.encode_gauge(&value),
        })
    }

    fn counters<'a, const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        all: impl IntoIterator<Item = Sample<'a, N>>,
    ) -> Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        all.into_iter().try_for_each(|(labels, value)| match N {
            0 => family.encode_counter::<NoLabelSet, _, f64>(&value, None),
            _ => family.encode_family(&labels)?.encode_counter::<NoLabelSet, _, f64>(&value, None),
        })
    }

    fn latencies<'a>(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        kinds: impl IntoIterator<Item = (&'a str, &'a Transactions)>,
    ) -> Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Histogram)?;
        kinds.into_iter().try_for_each(|(kind, counts)| {
            let bounds = LATENCY_BOUNDS_MS.iter().map(|ms| ms / 1e3).chain([f64::INFINITY]);
            let buckets: Vec<_> = bounds.zip(counts.latencies.iter().copied()).collect();
            let sum = counts.latency_micros_sum as f64 / 1e6;
            family.encode_family(&[(label, kind)])?.encode_histogram::<NoLabelSet>(
                sum,
                counts.committed(),
                &buckets,
                None,
            )
        })
    }
}

fn labels_of(mismatch: &Mismatch) -> [(&'static str, &str); 2] {
    [("table", &mismatch.table), ("owner", &mismatch.owner)]
}

fn seconds(milliseconds: u64) -> f64 {
    milliseconds as f64 / 1e3
}

fn resident_bytes() -> Option<f64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"))?;
    Some(kib.trim().parse::<f64>().ok()? * 1024.0)
}
