//! Tells whether a site has done all that its step of a change of placement asks of it.
//!
//! It looks only at what is committed, here and at the holders. So what made a site ready stays true, whoever leads it.

use std::collections::BTreeSet;

use tidemark_base::{Lane, Loss, Moment, SiteId, Stage, Tick};
use tidemark_wire::change::{InheritedFeeds, PlacementReport, Switched};
use tidemark_wire::stream::StreamNumber;

use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::leader::streams::sender::Sender;
use crate::replica::Replica;
use crate::site::{SiteState, limits};

/// A site takes the rows of its new copies from this many sources at a time, which bounds the work that they make for it.
const SOURCES_AT_ONCE: usize = 2;

/// The sites that this one deals with for the step that it has committed.
#[derive(Default)]
pub(in crate::leader) struct Readiness {
    holders: BTreeSet<SiteId>,
    sources: BTreeSet<SiteId>,
    /// At `Switch`: the holders that drop a copy of this site's rows, and are not yet known to have stopped reading it.
    droppers: BTreeSet<SiteId>,
    /// Where the stream stood when the last of the others was heard to have switched. None of them has read beyond that.
    read_by_droppers: StreamNumber,
    /// At `Switch`: the other writers of each dropped copy that this site holds or sends to.
    writers_of_dropped: BTreeSet<SiteId>,
    /// At `Fence`: this site's heir, until it is known to have the feeds. This site writes no more, so no later reseed drops them.
    unfed_heir: Option<SiteId>,
}

/// What keeps a site from being ready.
enum Wait {
    /// This holder has yet to confirm the stream up to the adoption of the step, or as far as a dropped copy may have been read.
    /// Or it drops a copy itself, and has yet to switch.
    Stream(SiteId),
    Fill(SiteId),
    /// Its heir has yet to say that it has the change feeds.
    Feeds(SiteId),
    /// The site has no snapshot yet at which its new copies of this source's rows are complete.
    Snapshot(SiteId),
    /// Some copy is so far behind that a read of it could not use the site's new copies too.
    SlowCopy,
    /// It has stopped writing a group's rows, and has yet to take them out of its late lane.
    Lane,
    /// The change misstates how far a lost site's stream got here, and so might keep the wrong copy.
    StreamEnd,
    /// Receipts that it will look up after the switch are still in bales. Unlike the others, this concerns only the members in reach.
    Bales,
}

impl Readiness {
    pub fn new(context: &Context) -> Self {
        if context.stage() == Stage::Settled {
            return Self::default();
        }
        let (placement, site) = (context.placement(), context.site);
        let holders: BTreeSet<_> = placement.audience(site).into_iter().chain(placement.filled_by(site)).collect();
        let drops_copy = |&holder: &SiteId| {
            context.stage() == Stage::Switch
                && placement.dropped_copies(holder).any(|(_, owner)| placement.writers(owner).contains(&site))
        };
        let droppers = holders.iter().copied().filter(drops_copy).collect();
        let writers_of_dropped = (placement.sites().filter(|_| context.stage() == Stage::Switch))
            .flat_map(|holder| placement.dropped_copies(holder).map(move |(_, it)| (holder, placement.writers(it))))
            .filter(|(holder, writers)| *holder == site || writers.contains(&site))
            .flat_map(|(_, writers)| writers.iter().copied().filter(|&writer| writer != site))
            .collect();
        let is_heir = |&holder: &SiteId| placement.predecessor_of(holder) == Some(site);
        let unfed_heir = placement.filled_by(site).find(is_heir).filter(|_| context.stage() == Stage::Fence);
        Self { holders, sources: placement.sources(site), droppers, writers_of_dropped, unfed_heir, ..Self::default() }
    }

    /// A new leader hears of each switch anew, and so only waits for more.
    pub fn hear(&mut self, from: SiteId, report: &PlacementReport, replica: &Replica) {
        let Some((its, own)) = report.step.zip(replica.context.step()) else { return };
        if (its.change, its.stage) >= (own.change, Stage::Switch) && self.droppers.remove(&from) {
            self.read_by_droppers = replica.state.outbox.last;
        }
        let is_whole = |feeds| matches!(feeds, InheritedFeeds::Through(it) if it >= replica.state.placing.adopted_at);
        self.unfed_heir.take_if(|heir| *heir == from && its.change == own.change && report.feeds.is_none_or(is_whole));
    }

    /// The sites whose switch this one has yet to hear of.
    pub fn droppers(&self) -> impl Iterator<Item = SiteId> {
        self.droppers.iter().copied()
    }

    /// The sites that must have been heard from lately when this one settles. If one of them is lost, a dropped copy may be the
    /// best that is left of its rows. `tidemark retire` watches for a silence before it names that copy, which then stays.
    pub fn writers_of_dropped(&self) -> impl Iterator<Item = SiteId> {
        self.writers_of_dropped.iter().copied()
    }

    /// What to tell `site`, which may be this one. A step is told of only once the store has it, so that this node's own
    /// readers go by it too.
    pub fn report(
        &self,
        now: Moment,
        site: SiteId,
        replica: &Replica,
        sender: &Sender,
        contacts: &Contacts,
    ) -> PlacementReport {
        let (context, stored) = (&replica.view.context, &replica.view.frontier);
        let (number, step) = (context.placement().spec().number, context.step());
        let feeds = stored.new_copies.feeds_from(site, stored.inbox(site));
        let survivor =
            (step == replica.context.step()).then(|| replica.view.survivor(context.placement().sealed_sites()));
        if step.is_none() || survivor.is_none() {
            let bookmark = stored.new_copies.bookmark_from(site);
            return PlacementReport { number, step, feeds, survivor, bookmark, ..PlacementReport::default() };
        }
        let is_silent = |site: &SiteId| contacts.is_silent(now, *site);
        let unfinished =
            self.sources.iter().filter(|&source| !stored.new_copies.fill_from(*source).is_over() && !is_silent(source));
        let wants_fill = context.stage() == Stage::Fill && unfinished.take(SOURCES_AT_ONCE).any(|&it| it == site);
        // The heir must write above every version of a lost site's, and that site's clock may have been ahead of all others.
        let of_lost = context.placement().spec().losses().map(|loss| stored.inbox(loss.site).newest_version().tick);
        let last_of_lost = of_lost.max().unwrap_or_default();
        let waits = self.waits(replica, sender);
        let holders = waits.iter().map(|wait| if let Wait::Stream(holder) = wait { Some(*holder) } else { None });
        let holders: Option<Vec<_>> = holders.collect();
        let switched = |awaited| {
            let newest = stored.inboxes.iter().map(|inbox| inbox.newest_version().tick);
            Switched { awaited, clock: newest.fold(stored.clock(Lane::Early), Tick::max) }
        };
        PlacementReport {
            number,
            step,
            switched: holders.filter(|_| context.stage() == Stage::Switch).map(switched),
            ready_at: waits.is_empty().then(|| stored.clock(Lane::Early).max(last_of_lost)),
            is_hindered: self.holders.iter().chain(&self.sources).any(is_silent),
            wants_fill,
            survivor,
            feeds,
            filled: stored.new_copies.fill_from(site).last_chunk.filter(|_| wants_fill),
            bookmark: stored.new_copies.bookmark_from(site),
        }
    }

    pub fn describe(&self, replica: &Replica, sender: &Sender) -> Vec<String> {
        let name = |site| replica.context.name(site);
        let words = |wait| match wait {
            Wait::Stream(holder) if self.droppers.contains(&holder) => format!("{} to switch", name(holder)),
            Wait::Stream(holder) => format!("{} to confirm its stream", name(holder)),
            Wait::Fill(source) => format!("rows from {}", name(source)),
            Wait::Feeds(heir) => format!("{} to have its change feeds", name(heir)),
            Wait::Snapshot(source) => format!("the stream from {} to catch up", name(source)),
            Wait::SlowCopy => "its slowest copy to catch up".to_owned(),
            Wait::Lane => "its late lane to let go of a group's rows".to_owned(),
            Wait::Bales => "its index of the request ids that it takes over".to_owned(),
            Wait::StreamEnd => "a change that is right about how much it has of the lost site's stream".to_owned(),
        };
        self.waits(replica, sender).into_iter().map(words).collect()
    }

    fn waits(&self, replica: &Replica, sender: &Sender) -> Vec<Wait> {
        let Replica { context, state, .. } = replica;
        if context.stage() == Stage::Settled {
            return Vec::new();
        }
        let adopted_at = state.placing.adopted_at;
        // A holder confirms past records that were not for it too, so that no packet from before can still be news to it.
        let of_holders = self.holders.iter().map(|&holder| (holder, adopted_at));
        let owed = state.outbox.holders.iter().filter(|(_, holder)| holder.addressed > holder.confirmed);
        let owed_through = adopted_at.max(self.read_by_droppers);
        let due = of_holders.chain(owed.map(|(&site, holder)| (site, holder.addressed.min(owed_through))));
        let behind = due.filter(|&(site, due)| sender.confirmed_by(site) < Some(due)).map(|(site, _)| site);
        let behind: BTreeSet<_> = behind.chain(self.droppers()).collect();
        #[cfg(debug_assertions)]
        let behind = if crate::Mistake::StepAheadOfStream.is_planted() { BTreeSet::new() } else { behind };

        let new_copies = &state.frontier.new_copies;
        let is_filled = |source| new_copies.fill_from(source).is_over() && !new_copies.awaits_refill(source);
        let sources = self.sources.iter().filter(|&&source| context.stage() == Stage::Fill && !is_filled(source));
        let is_written = |&fragment| context.holding(fragment).is_some_and(|holding| holding.is_writable());
        let lane = (!state.frontier.own.late.keys().all(is_written)).then_some(Wait::Lane);
        let unreadable = self.sources.iter().filter(|&&it| context.stage() == Stage::Fence && !is_readable(state, it));
        let of_sources = sources.copied().map(Wait::Fill).chain(unreadable.copied().map(Wait::Snapshot));
        let is_slow = context.stage() == Stage::Fence && !are_all_readable(context, state);
        let of_sources = of_sources.chain(is_slow.then_some(Wait::SlowCopy));
        let is_misstated = |loss: &Loss| {
            let own = state.frontier.stream_end(loss.site);
            loss.ends.as_ref().is_some_and(|ends| ends.get(&context.site) != Some(&own))
        };
        let mut losses = context.change.iter().flat_map(|(change, _)| change.new.placement.losses());
        let end = losses.any(is_misstated).then_some(Wait::StreamEnd);
        let is_unbaling = replica.is_unbaling || replica.is_unbaling_elsewhere;
        let bales = (context.stage() == Stage::Fill && is_unbaling).then_some(Wait::Bales);
        let own = [lane, end, bales, self.unfed_heir.map(Wait::Feeds)].into_iter().flatten();
        behind.into_iter().map(Wait::Stream).chain(of_sources).chain(own).collect()
    }
}

/// Whether a read that `source` sends back would find a snapshot from after the fill.
fn is_readable(state: &SiteState, source: SiteId) -> bool {
    let (inbox, fill) = (state.frontier.inbox(source), state.frontier.new_copies.fill_from(source));
    let snapshot =
        inbox.promises.stops(true).min().and_then(|stop| state.history.retention.readable_at_or_before(stop));
    snapshot.is_some_and(|at| at.tick >= fill.exact_from && inbox.exact_before(at).is_none())
}

/// Whether a read that any mark or fence sends back would find a snapshot at which it can use every copy after the switch.
fn are_all_readable(context: &Context, state: &SiteState) -> bool {
    let (placement, frontier) = (context.placement(), &state.frontier);
    let step = context.step().filter(|_| placement.new_copies(context.site).next().is_some());
    let exact_from = step.map_or(Tick(0), |step| frontier.new_copies.filled_exact_from(placement, step));
    // Another reseed would widen a gap over the present limits. But one stays for as long as the operator keeps an older copy.
    let gaps = frontier.inboxes.iter().filter_map(|inbox| Some(inbox.gap?.0));
    let gaps = gaps.filter(|_| step.is_some() && state.history.kept_copies.is_empty());
    limits(placement, frontier).into_iter().chain(gaps).chain([frontier.present()]).all(|limit| {
        let snapshot = state.history.retention.readable_at_or_before(limit);
        snapshot.is_some_and(|at| at.tick >= exact_from && !frontier.has_gap_at(at))
    })
}

/// Whether the site is about to switch, and keeps a snapshot from after the fill at the start of the gap that a reseed by `source`
/// would leave. Its new copies can then be read around that gap, like any others.
pub(in crate::leader) fn has_snapshot_after_fill(context: &Context, state: &SiteState, source: SiteId) -> bool {
    let (inbox, fill) = (state.frontier.inbox(source), state.frontier.new_copies.fill_from(source));
    let stop = inbox.promises.stops(true).min();
    // An earlier gap is widened. If it went by fences alone, it may start above the mark, where the new copies are not complete.
    let start = inbox.gap.map(|(from, _)| from).or(stop).filter(|&start| Some(start) <= stop);
    let snapshot = start.and_then(|start| state.history.retention.readable_at_or_before(start));
    context.stage() == Stage::Fence
        && context.placement().sources(context.site).contains(&source)
        && fill.is_done
        && snapshot.is_some_and(|at| at.tick >= fill.exact_from)
}
