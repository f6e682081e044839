//! A node's committed state at one log entry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use tidemark_base::{
    CopyState, Fragment, Keys, LayoutId, Mode, Moment, Plan, Position, SiteId, Summary, Tick, Workload,
};

use super::{Pin, Readers, RowClaim, WantedRows};
use crate::context::Context;
use crate::large_update::LargeUpdate;
use crate::network_time::NetworkTime;
use crate::rules::Read;
use crate::site::{Frontier, limits_by};
use crate::{Retention, Sender, Store};

/// A node's committed state at one log entry, with its store. Any thread may read from it.
///
/// The store moves on, but only by versions that this view's read rule already keeps out of reach.
pub struct View {
    pub(crate) applied: crate::EntryId,
    pub(crate) context: Arc<Context>,
    pub(crate) store: Arc<dyn Store>,
    pub(crate) readers: Arc<Readers>,
    pub(crate) wanted_rows: Arc<WantedRows>,
    pub(crate) frontier: Frontier,
    /// Committed, though the store may not have all their rows yet.
    pub(crate) large_updates: Vec<Arc<LargeUpdate>>,
    pub(crate) retention: Arc<Retention>,
    pub(crate) time: NetworkTime,
    pub(crate) requests_ended: u64,
    /// See [`Readers::purges`].
    pub(crate) purges: u64,
    /// The last tick that each mark or fence lets a read see, rising. Every heartbeat and every ping asks for these.
    pub(crate) last_ticks: OnceLock<Vec<Tick>>,
}

/// How far the reads at a node or a site see, for the writers that wait for it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Sight {
    /// The last tick that they all see, stragglers apart. A writer waits for this.
    pub through: Tick,
    /// The furthest of the copies and nodes that are too far behind to be waited for. A writer is warned of it.
    pub straggler: Option<Tick>,
}

/// What another node of the site last said of itself.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct MemberSight {
    pub of_all_rows: Sight,
    /// The last tick that reads of the site's own rows see there. `MAX` before format 11, when it cannot say.
    pub of_own_rows: Tick,
}

/// Identifies all that a node has of the schema at one moment. It changes whenever any part of that does.
pub struct SchemaVersion(Weak<dyn Send + Sync>);

impl View {
    /// `None` if a read `at` that position does not see all that the node has of the schema. A change can arrive well ahead of
    /// the site's present, and the version stays the same when the present passes it.
    pub fn schema_version(&self, at: Position) -> Option<SchemaVersion> {
        let sees_all = self.frontier.newest_schema_change <= at;
        sees_all.then(|| SchemaVersion(Arc::downgrade(&self.frontier.schema) as Weak<_>))
    }

    /// The schema is copied on write, and a weak reference keeps its address from being used again.
    pub fn has_schema_version(&self, version: &SchemaVersion) -> bool {
        std::ptr::addr_eq(version.0.as_ptr(), Arc::as_ptr(&self.frontier.schema))
    }

    /// The format in force at this node's site.
    pub fn format(&self) -> tidemark_base::Format {
        self.frontier.changes.course.format
    }

    pub fn plan(&self) -> &Arc<Plan> {
        &self.context.plan
    }

    pub fn site(&self) -> SiteId {
        self.context.site
    }

    /// The site's present, as far as this node's log shows it.
    pub fn position(&self) -> Position {
        self.frontier.present()
    }

    /// Whether the store alone has every version at or before `position` that this view has.
    pub fn is_installed_through(&self, position: Position) -> bool {
        self.large_updates.iter().all(|update| update.position > position)
    }

    /// A count of the requests from all the site's nodes. Only its growth means anything: how busy the site is.
    pub fn requests_ended(&self) -> u64 {
        self.requests_ended
    }

    /// Whether a run that got `Stop::OutOfMemory` should be tried again now.
    pub fn has_free_memory(&self, sender: Option<Sender>, workload: Workload) -> bool {
        self.context.memory_of(sender, workload).is_mostly_free()
    }

    /// Adds `keys` to the rows that a block wants, and says whether all the new ones are free, so that the block need not queue
    /// at the leader. It has read them at the position `at`.
    pub fn claim_rows(&self, now: Moment, claim: &mut Option<RowClaim>, keys: &[Bytes], at: Position) -> bool {
        let claim = claim.get_or_insert_with(|| RowClaim::new(self.wanted_rows.clone()));
        let long_ago = self.position().tick - self.context.tuning.leases.contended_for;
        let mut are_free = true;
        for key in keys {
            if claim.contains(key) {
                continue;
            }
            let newest = self.store.get(key, Position::MAX).map(|it| it.map_or(Position::MIN, |it| it.position));
            let newest = newest.unwrap_or(Position::MAX);
            if newest.tick > long_ago && newest.rank != self.context.rank() {
                self.wanted_rows
                    .note_wanted_elsewhere(std::slice::from_ref(key), now + self.context.tuning.leases.contended_for);
            }
            are_free &= claim.add(now, key, [newest, at], newest.tick > long_ago);
            are_free &= newest <= at && !self.hears_late_of(Fragment::of(key));
        }
        are_free
    }

    /// Whether a transaction that writes can read so much of `fragment` only at a turn of the late clock.
    pub fn needs_turn(&self, fragment: Fragment, summary: Option<&Summary>) -> bool {
        let is_exact = |writer: SiteId| {
            let late = self.frontier.promises(writer).late.get(&fragment);
            late.is_some_and(|late| late.summary.as_ref().zip(summary).is_none_or(|(kept, read)| !kept.covers(read)))
        };
        self.frontier.has_late_lane() && self.other_writers(fragment).any(is_exact)
    }

    /// Whether its writers' late marks come as they should, or at least within the time that a `patient` transaction may wait.
    pub fn keeps_up_with(&self, now: Moment, fragment: Fragment, is_patient: bool) -> bool {
        let timeouts = &self.context.tuning.timeouts;
        let lag_max = if is_patient { timeouts.wait_max } else { timeouts.stall };
        self.has_late_marks(fragment, (self.time.at(now) - lag_max).next())
    }

    /// Whether they have all got to `tick`.
    pub fn has_late_marks(&self, fragment: Fragment, tick: Tick) -> bool {
        self.other_writers(fragment).all(|writer| self.frontier.promises(writer).marks.late >= tick)
    }

    /// Whether the site's late lane can write `fragment` without a fence on all that it writes there.
    pub fn writes_late(&self, fragment: Fragment) -> bool {
        fragment.table.layout < LayoutId::PRIVATE || self.frontier.own.late.contains_key(&fragment)
    }

    fn other_writers(&self, fragment: Fragment) -> impl Iterator<Item = SiteId> {
        let is_used = self.context.holding(fragment).is_some_and(|it| it.mode != Mode::Report);
        let writers = if is_used { self.context.placement().writers(fragment.owner) } else { &[] };
        writers.iter().copied().filter(|&writer| writer != self.site())
    }

    /// Whether another site can acknowledge a write to `fragment` a link before this site's present gets there.
    pub(crate) fn hears_late_of(&self, fragment: Fragment) -> bool {
        let is_written_upstream = self.context.holding(fragment).is_some_and(|it| !it.marked_writers.is_empty());
        is_written_upstream && !self.frontier.has_late_lane()
    }

    /// Whether the site has given up its copy of `fragment` since this view was made, so that the store may have lost the
    /// rows. It must be asked after they have been read.
    pub(crate) fn refusal_if_lost(&self, fragment: Fragment) -> Option<tidemark_base::Stop> {
        self.readers.refusal_since(self.purges, fragment)
    }

    /// How far the reads on this view see. One that joins several sites' rows goes back
    /// to the copy that is furthest behind.
    pub(crate) fn sight(&self, now: Moment) -> Sight {
        let ticks = self.last_ticks.get_or_init(|| {
            let last_tick = |at: Position| if at == Position::end_of(at.tick) { at.tick } else { at.tick.previous() };
            let mut ticks = Vec::from_iter(self.limits().into_iter().map(last_tick));
            ticks.sort_unstable();
            ticks
        });
        let (stragglers, others) = ticks.split_at(ticks.partition_point(|&tick| self.is_straggling(now, tick)));
        let through = others.first().copied().unwrap_or(Tick::MAX).min(self.frontier.own.marks.late);
        Sight { through, straggler: stragglers.first().copied() }
    }

    fn limits(&self) -> Vec<Position> {
        limits_by(self.context.placement(), &self.context.marked_writers, &self.frontier)
    }

    fn is_straggling(&self, now: Moment, tick: Tick) -> bool {
        self.time.at(now).since(tick) > self.context.tuning.timeouts.wait_max
    }

    /// The same for the reads at every node of this site, given what the `others` last said.
    pub(crate) fn sight_of_site(&self, now: Moment, others: &BTreeMap<u8, MemberSight>) -> Sight {
        self.narrow_by_members(now, self.sight(now), others, |it| it.of_all_rows)
    }

    /// The same for reads of this site's own rows at the `others`.
    pub(crate) fn sight_of_own_rows(&self, now: Moment, others: &BTreeMap<u8, MemberSight>) -> Sight {
        let through = |through| Sight { through, straggler: None };
        self.narrow_by_members(now, through(Tick::MAX), others, |it| through(it.of_own_rows))
    }

    fn narrow_by_members(
        &self,
        now: Moment,
        own: Sight,
        others: &BTreeMap<u8, MemberSight>,
        part: impl Fn(&MemberSight) -> Sight,
    ) -> Sight {
        let members = self.context.placement().nodes(self.site());
        let other_count = members.len() - 1;
        let heard: Vec<_> = members.filter_map(|node| others.get(&node.member)).map(part).collect();
        // A member that has said nothing since this node started may stand anywhere.
        let unheard = (heard.len() < other_count).then_some(Tick(0));
        let ticks = heard.iter().flat_map(|it| [Some(it.through), it.straggler]).chain([unheard]).flatten();
        ticks.fold(own, |sight, tick| self.narrow(now, sight, tick))
    }

    /// Takes in a copy or a node that stands at `tick`.
    pub(crate) fn narrow(&self, now: Moment, sight: Sight, tick: Tick) -> Sight {
        if !self.is_straggling(now, tick) {
            Sight { through: sight.through.min(tick), ..sight }
        } else {
            Sight { straggler: Some(sight.straggler.map_or(tick, |it| it.min(tick))), ..sight }
        }
    }

    /// Keeps every snapshot to which a copy could send back a read that stands at `at`.
    pub(crate) fn pin_limits(&self, at: Position) -> Vec<Pin> {
        let gaps = self.frontier.inboxes.iter().filter_map(|inbox| Some(inbox.gap?.0));
        let below = self.limits().into_iter().chain(gaps).filter(|&it| it < at);
        let snapshots: BTreeSet<_> = below.filter_map(|limit| self.retention.readable_at_or_before(limit)).collect();
        snapshots.into_iter().filter_map(|position| self.readers.pin(position)).collect()
    }

    pub(crate) fn copy_state(&self, now: Moment, fragment: Fragment) -> Option<CopyState> {
        let holding = self.context.holding(fragment)?;
        let (placement, span) = (self.context.placement(), fragment.span());
        let whole = Read::whole(Keys::Span(&span.start, &span.end));
        // It goes back as a read would. Outside the window that is to a pin, and not to the writer's mark.
        let mut complete_through = self.position();
        while let Some(limit) = self.frontier.limit(placement, holding, whole, complete_through) {
            complete_through = self.retention.readable_at_or_before(limit.through).unwrap_or(limit.through);
        }
        let lag_ms =
            self.time.age(now + self.time_lead(fragment), complete_through.tick).as_micros().div_ceil(1000) as u64;
        let suspended = holding.eager_peers.iter().copied().filter(|it| self.frontier.suspended.contains(it)).collect();
        Some(CopyState { mode: placement.shown_mode(fragment.owner, holding), complete_through, lag_ms, suspended })
    }

    /// How far the time of any writer of `fragment` may be ahead of this site's.
    pub(crate) fn time_lead(&self, fragment: Fragment) -> std::time::Duration {
        #[cfg(debug_assertions)]
        if crate::Mistake::TrustWallClocks.is_planted() {
            return Default::default();
        }
        let writers = if fragment.is_schema() { &[] } else { self.context.placement().writers(fragment.owner) };
        writers.iter().filter_map(|&writer| self.frontier.inbox(writer).time_lead).max().unwrap_or_default()
    }
}
