//! The planner's result, as far as running nodes need it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{LayoutId, NodeAddresses, NodeId, Placement, Scope, SiteId, Stage};

const DESTINATIONS_IN_TOUCH_MAX: usize = 8;

/// Only the placement bears on safety. The rest is about speed.
#[derive(Clone, Debug)]
pub struct Plan {
    pub placement: Placement,
    /// By two sites' indexes; zero from a site to itself.
    pub round_trips: Vec<Vec<Duration>>,
    /// The sites, in order, that relay a writer's stream to a holder. A pair that is not here goes direct.
    pub relays: BTreeMap<(SiteId, SiteId), Vec<SiteId>>,
    /// By a site's index: how far its clock should trail wall time when all is well.
    pub lags: Vec<Duration>,
    /// The sites in the order in which their late clocks stop for exact reads. If it is empty, that is the placement's order.
    pub stops: Vec<SiteId>,
    pub settings: Settings,
    /// Only drivers read these. A plan that is not for real nodes has none.
    pub addresses: BTreeMap<NodeId, NodeAddresses>,
}

impl Plan {
    /// The plan at `stage` of the change from `old` to `new`. See [`Placement::between`].
    pub fn between(old: &Self, new: &Self, stage: Stage) -> Self {
        let current = if stage >= Stage::Switch { new } else { old };
        let mut plan = current.with_placement(Placement::between(&old.placement, &new.placement, stage), new);
        plan.addresses.clone_from(&new.addresses);
        plan
    }

    /// This plan's settings and routes for another placement. The times for sites that this plan lacks come from `other`.
    pub fn with_placement(&self, placement: Placement, other: &Self) -> Self {
        let sites: Vec<_> = placement.sites().collect();
        let knowing = |some: [SiteId; 2]| {
            [self, other].into_iter().find(|plan| some.iter().all(|&site| plan.placement.has_site(site)))
        };
        let round_trip = |from, to| knowing([from, to]).map_or(Duration::ZERO, |plan| plan.round_trip(from, to));
        let round_trips = sites.iter().map(|&from| sites.iter().map(|&to| round_trip(from, to)).collect()).collect();
        let lags = sites.iter().map(|&site| knowing([site; 2]).map_or(Duration::ZERO, |plan| plan.lag(site))).collect();
        let mut relays = self.relays.clone();
        relays.retain(|(writer, holder), relays| {
            relays.iter().chain([writer, holder]).all(|&site| placement.has_site(site))
        });
        Self {
            placement,
            round_trips,
            relays,
            lags,
            stops: self.stops.clone(),
            settings: self.settings.clone(),
            addresses: self.addresses.clone(),
        }
    }

    /// Whether schema, roles and placement may be changed from `site`.
    pub fn may_administer(&self, site: SiteId) -> bool {
        let allowed = &self.settings.admin_sites;
        allowed.is_empty() || self.placement.has_site(site) && allowed.contains(self.placement.site_name(site))
    }

    /// Whether the cluster file lists the table under `late_tables`.
    pub fn declares_late(&self, table: LayoutId) -> bool {
        let declared = &self.settings.late_tables;
        !declared.is_empty() && self.placement.layout_name(table).is_some_and(|name| declared.contains(name))
    }

    /// Whether nobody waits for the table's freshness.
    pub fn waives(&self, table: LayoutId) -> bool {
        self.waived_names().any(|name| self.placement.layout_name(table) == Some(name))
    }

    pub fn waived_tables(&self) -> BTreeSet<LayoutId> {
        self.waived_names().map(|name| self.placement.layout(name)).collect()
    }

    fn waived_names(&self) -> impl Iterator<Item = &str> {
        self.settings.allow_stale.iter().flatten().map(String::as_str)
    }

    pub fn round_trip(&self, from: SiteId, to: SiteId) -> Duration {
        self.round_trips[self.placement.index(from)][self.placement.index(to)]
    }

    pub fn relays(&self, writer: SiteId, holder: SiteId) -> &[SiteId] {
        self.relays.get(&(writer, holder)).map_or(&[], Vec::as_slice)
    }

    /// The other sites that `site` always keeps in touch with.
    ///
    /// A site that has business with none above it in the order is also paired with the one just above it. So every site is
    /// joined to the first, and all keep one time even if some share no rows. A client may bring a position from any of them.
    pub fn neighbours(&self, site: SiteId) -> BTreeSet<SiteId> {
        let mut neighbours = self.partners(site);
        // A forwarded write then finds the way known. With more of them, a site keeps in touch with those that it uses.
        neighbours.extend(
            Some(self.destinations(site)).filter(|all| all.len() <= DESTINATIONS_IN_TOUCH_MAX).into_iter().flatten(),
        );
        let order: Vec<_> = self.placement.sites().collect();
        for pair in order.windows(2).filter(|pair| pair.contains(&site)) {
            if !self.partners(pair[1]).iter().any(|&partner| self.placement.is_above(partner, pair[1])) {
                neighbours.extend(pair.iter().filter(|&&other| other != site));
            }
        }
        neighbours
    }

    /// The other sites that `site` always has business with: its holders, its writers, and the next hops of what it relays.
    fn partners(&self, site: SiteId) -> BTreeSet<SiteId> {
        let mut neighbours = self.placement.audience(site);
        neighbours.extend(self.placement.writers_into(site));
        neighbours.extend(self.placement.sources(site).into_iter().chain(self.placement.filled_by(site)));
        for (&(writer, holder), relays) in &self.relays {
            let path: Vec<_> = [writer].into_iter().chain(relays.iter().copied()).chain([holder]).collect();
            neighbours.extend(path.windows(2).filter(|hop| hop[0] == site).map(|hop| hop[1]));
        }
        neighbours.remove(&site);
        neighbours
    }

    /// How long a write waits for a fence at `holder` when nothing else is in its way: for the request to get there,
    /// and for both the grant and the holder's clock to come back.
    pub fn trip(&self, writer: SiteId, holder: SiteId) -> Duration {
        let delay = self.round_trip(writer, holder) / 2;
        delay + delay.max(self.lag(writer).saturating_sub(self.lag(holder)))
    }

    /// The least time that there can be between two tides.
    pub fn longest_trip(&self) -> Duration {
        let trips = self.placement.sites().flat_map(|writer| {
            let peers = self.placement.holdings(writer).flat_map(|(.., holding)| &holding.eager_peers);
            peers.map(move |&holder| self.trip(writer, holder))
        });
        trips.max().unwrap_or_default()
    }

    /// The longest time that a stream takes from `writer` straight to one of its holders.
    pub fn longest_link_from(&self, writer: SiteId) -> Duration {
        let links = self.placement.audience(writer).into_iter().map(|holder| self.round_trip(writer, holder) / 2);
        links.max().unwrap_or_default()
    }

    /// The same for any writer, but for the few whose links are far longer than those of three quarters of the writers.
    pub fn longest_usual_link(&self) -> Duration {
        let mut links: Vec<_> = self.placement.sites().map(|writer| self.longest_link_from(writer)).collect();
        links.retain(|link| !link.is_zero());
        links.sort_unstable();
        let usual = links.get(links.len() * 3 / 4).copied().unwrap_or_default();
        links.into_iter().rfind(|&link| link <= usual * 3 / 2).unwrap_or_default()
    }

    /// By a site's index: its place among the [stops](Self::stops). Sites that those do not name come last.
    pub fn places_of_stops(&self) -> Vec<usize> {
        let mut sites = Vec::from_iter(self.placement.sites());
        sites.sort_by_cached_key(|site| self.stops.iter().position(|it| it == site).unwrap_or(usize::MAX));
        let mut places = vec![0; sites.len()];
        sites.into_iter().enumerate().for_each(|(place, site)| places[self.placement.index(site)] = place);
        places
    }

    pub fn lag(&self, site: SiteId) -> Duration {
        self.lags[self.placement.index(site)]
    }
}

/// The choices under `[settings]` in the cluster file that the protocol reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Settings {
    /// Whether sites go on without an upstream site that has stalled.
    #[n(0)]
    pub leave_behind: bool,
    #[n(1)]
    pub fences: FencePolicy,
    #[n(2)]
    pub lanes: LanePolicy,
    /// The tables that are always awaited. Their writes wait for report copies too, and warn of any holder that they gave up on.
    ///
    /// A reader at any holder then sees each answered write. No table is listed by default, since that wait is for the farthest holder.
    /// List one that is seldom written, and whose readers must not act on an old row. See `journal/stale-plans.md`.
    #[n(3)]
    pub await_holders: BTreeSet<String>,
    /// The sites from which schema, roles and placement may be changed. None means all.
    #[n(4)]
    pub admin_sites: BTreeSet<String>,
    /// The scope of a session that has none of its own or from its role.
    #[cbor(n(5), default)]
    #[serde(default)]
    pub scope: Scope,
    /// The tables that bookings write. They start in the late lane, and are unawaited whatever the catalog and the traffic show.
    #[cbor(n(6), default)]
    #[serde(default)]
    pub late_tables: BTreeSet<String>,
    /// The tables for whose freshness nobody waits. Their writes are answered at once and their readers never ask, so other sites may
    /// use a replaced row for a moment. It is for rows of which that does no harm: see journal/freshness-as-a-rule.md.
    #[n(20)]
    #[serde(default, deserialize_with = "none_if_empty", serialize_with = "empty_if_none")]
    pub allow_stale: Option<BTreeSet<String>>,
    /// It has no effect. Stored plans, and the cluster files in backups, may have it.
    #[cbor(n(7), default)]
    #[serde(default)]
    pub direct_connection: bool,
    /// These two hold for every connection at once, beside any values of its own.
    #[cbor(n(8), default)]
    #[serde(default)]
    pub log_statement: crate::LoggedKinds,
    #[cbor(n(9), default)]
    #[serde(default)]
    pub log_min_duration_statement: crate::LoggedDuration,
    #[cbor(n(12), default)]
    #[serde(default)]
    pub outages: OutagePolicy,
    /// In the file it is a section of its own.
    #[n(15)]
    #[serde(skip)]
    pub backup: Option<crate::BackupSettings>,
    /// A section of its own too. It is never empty, and counts from format 12. By default there is none: with it an application
    /// works at any port, but a captured node at a sending site can write at the owner. See journal/forwarded-writes.md.
    #[n(21)]
    #[serde(skip)]
    pub accepts_writes: Option<crate::AcceptedWrites>,
    /// Its keys are read and written apart, since the last release would refuse a file that names them.
    #[n(24)]
    #[serde(skip)]
    pub feeds: Option<crate::FeedSettings>,
}

fn none_if_empty<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Option<BTreeSet<String>>, D::Error> {
    Ok(Some(BTreeSet::deserialize(from)?).filter(|tables| !tables.is_empty()))
}

fn empty_if_none<S: serde::Serializer>(tables: &Option<BTreeSet<String>>, to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(tables.iter().flatten())
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            leave_behind: true,
            fences: FencePolicy::default(),
            lanes: LanePolicy::default(),
            await_holders: BTreeSet::new(),
            admin_sites: BTreeSet::new(),
            scope: Scope::default(),
            late_tables: BTreeSet::new(),
            allow_stale: None,
            direct_connection: false,
            log_statement: Default::default(),
            log_min_duration_statement: Default::default(),
            outages: OutagePolicy::default(),
            backup: None,
            accepts_writes: None,
            feeds: None,
        }
    }
}

impl Settings {
    /// The policy in force. The literal form of the protocol has one lane. So has a network whose clocks wait for a
    /// stalled site, since answers wait for the late clock.
    pub fn lane_policy(&self) -> LanePolicy {
        if self.leave_behind && self.fences == FencePolicy::Adaptive { self.lanes } else { LanePolicy::Off }
    }
}

/// What becomes of the writes at other sites while a site is lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "kebab-case")]
#[cbor(index_only)]
pub enum OutagePolicy {
    /// Those that have it as an eager peer, or read its rows, are refused.
    #[default]
    #[n(0)]
    Refuse,
    /// Most go on. It is not the default, since a write may then commit although a holder is unreachable, and a change that other
    /// sites could notice waits for witnesses. Choose it if sales matter more than that. See journal/carrying.md.
    #[n(1)]
    Carry,
}

/// Whether sites have two lanes. Which tables are late, and with which summaries, is always learned from the traffic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "kebab-case")]
#[cbor(index_only)]
pub enum LanePolicy {
    /// Two lanes if that makes most writers wait much less.
    #[default]
    #[n(0)]
    Auto,
    #[n(1)]
    On,
    #[n(2)]
    Off,
}

/// Which fences a site asks for, and when.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "kebab-case")]
#[cbor(index_only)]
pub enum FencePolicy {
    /// Row fences for quiet data; for crowded fragments, standing fences that are used once a period.
    #[default]
    #[n(0)]
    Adaptive,

    /// Only fences that the transaction itself has asked for, so none was granted before it began.
    ///
    /// That is the form of the BackEdge paper. It is not the default because each eager write then waits for a round trip of its
    /// own. Choose it if each write must have asked its eager peers itself. See `journal/tides.md`.
    #[n(1)]
    Own,
}
