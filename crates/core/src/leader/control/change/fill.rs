//! Sends this site's rows to the sites that have new copies of them.
//!
//! By the `Fill` stage, every update that this site commits reaches the new copies in its stream. A fill brings the rest: it
//! scans the store, as a [reseed](crate::leader::reseed) does, and the holder merges versions by position. Unlike a reseed it
//! runs beside the stream, so the holder's other copies stay fresh. It sends the versions of every site, since a group's rows
//! may have been written last by a former member.
//!
//! The change feeds follow the rows, which matter more if this site is lost. They wait until the holder has the stream up to this
//! step, which tells it where they end.
//!
//! A reseed drops the holder's feeds. An heir then asks for a [`Refill`], of the feeds alone, since this site will drop its own. That
//! goes on at `Fence`, where this site writes no more, so it ends whatever the load.
//!
//! The scan runs on the node's own thread, a fraction of a millisecond at a time, and only while no transaction is waiting to
//! run. A new leader goes on from the holder's last chunk, by its [`Attempts`].

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::time::Duration;

use tidemark_base::{Fragment, Moment, Placement, Position, SiteId, Stage};
use tidemark_wire::bookmark::{Bookmark, Job, ScanPlace};
use tidemark_wire::change::{
    ChangeId, EarlierChanges, FillChunk, FillEnd, InheritedFeeds, PlacementReport, Refill, Step,
};
use tidemark_wire::message::Body;
use tidemark_wire::piece::StageId;
use tidemark_wire::stream::{FeedEnd, Item, ReseedProgress, StreamNumber, Write};

use super::missed::Missed;
use crate::leader::contacts::Contacts;
use crate::leader::host::Host;
use crate::leader::streams::reseed::{Attempts, Scan, StepSize, Whose, Window, bookmark, carry_version};
use crate::leader::streams::sender::Sender;
use crate::replica::Replica;
use crate::site::{Strand, read_pages_backward};
use crate::{DiskError, LogIndex, Output, Term, Tuning};

/// For the pace, a row of more than this many bytes counts as several.
const BYTES_PER_ROW: usize = 256;

/// The fills of one step.
#[derive(Default)]
pub(in crate::leader) struct Fills {
    /// By holder, for those that have asked for one.
    passes: BTreeMap<SiteId, Pass>,
    attempts: BTreeMap<SiteId, Attempts>,
    /// The pace allows no scanning before this.
    rest_until: Moment,
}

/// One attempt at a fill.
struct Pass {
    is_wanted: bool,
    /// That of the next chunk.
    progress: ReseedProgress,
    /// If it is a refill.
    refill_in: Option<Step>,
    /// The scan waits until this entry and these large updates are in the store.
    base_entry: LogIndex,
    uninstalled: Vec<Position>,
    /// They go first, and the scan leaves out their copies.
    missed: Missed,
    scan: Scan,
    /// The strands that are left to send, each with the last change that is. `None` until the holder has the stream.
    feeds: Option<Vec<(Strand, FeedEnd)>>,
    /// All that the scan found before the first, and all the changes after the second, are in chunks.
    reached: (ScanPlace, Option<(Strand, FeedEnd)>),
    has_sent_all: bool,
    scanned_at: Moment,
    window: Window<FillChunk>,
    /// When each chunk in the window was made.
    made_at: VecDeque<Moment>,
}

impl Fills {
    pub fn hear(&mut self, host: &Host, term: Term, holder: SiteId, report: &PlacementReport) {
        let Replica { context, state, view, .. } = host.replica;
        let (refill_in, base, stored, is_wanted) = match report.feeds {
            Some(InheritedFeeds::Dropped(Refill { base, last_chunk })) => {
                (report.step, base, last_chunk, matches!(context.stage(), Stage::Fill | Stage::Fence))
            }
            _ => (None, state.placing.adopted_at, report.filled, report.wants_fill && context.stage() == Stage::Fill),
        };
        let is_wanted = is_wanted
            && report.step == context.step()
            && report.step == view.context.step()
            && context.placement().filled_by(context.site).any(|site| site == holder);
        // What the holder has stored counts only while it wants this pass, since another's chunks may be numbered alike.
        let is_stale = |pass: &Pass| pass.refill_in.is_some() && (refill_in.is_none() || base < pass.progress.base);
        if let Some(pass) = self.passes.get_mut(&holder) {
            pass.is_wanted = is_wanted && !is_stale(pass);
        }
        if !is_wanted || self.passes.get(&holder).is_some_and(is_stale) {
            return;
        }
        let attempts = self.attempts.entry(holder).or_insert_with(|| Attempts::new(term));
        attempts.hear(stored, report.bookmark.clone());
        if let Some(pass) =
            self.passes.get_mut(&holder).filter(|it| (it.refill_in, it.progress.base) == (refill_in, base))
        {
            stored.into_iter().for_each(|progress| pass.window.confirm(progress));
            pass.made_at.drain(..pass.made_at.len() - pass.window.chunk_count());
            if !attempts.has_failed(host, &pass.window, pass.progress) {
                return;
            }
        }
        self.passes.insert(holder, Pass::begin(host, holder, (refill_in, base), attempts));
    }

    /// Does a little of the work, and returns when more could be done. `is_busy` if transactions are waiting to run.
    pub fn poll(
        &mut self,
        host: &mut Host,
        contacts: &Contacts,
        sender: &Sender,
        is_busy: bool,
    ) -> Result<Moment, DiskError> {
        let (now, replica) = (host.now, host.replica);
        let Some(step) = replica.context.step().filter(|_| !self.passes.is_empty()) else { return Ok(Moment::MAX) };
        let tuning = &replica.context.tuning;
        let is_served = |holder, pass: &Pass| pass.is_wanted && !contacts.is_silent(now, holder);
        for (&holder, pass) in &mut self.passes {
            if pass.feeds.is_none() && sender.confirmed_by(holder) >= Some(replica.state.placing.adopted_at) {
                pass.list_feeds(holder, replica);
            }
        }
        let ready = self
            .passes
            .iter_mut()
            .filter(|(holder, pass)| is_served(**holder, pass) && pass.may_scan(now, **holder, replica));
        let next = ready.min_by_key(|(_, pass)| pass.scanned_at);
        let has_more = next.is_some();
        if let Some((&holder, pass)) = next.filter(|_| now >= self.rest_until) {
            self.rest_until = now + tuning.clocks.entry_interval;
            if !is_busy && !host.is_congested {
                let read = pass.step(step.change, holder, replica)?;
                pass.scanned_at = now;
                pass.made_at.resize(pass.window.chunk_count(), now);
                let rows = read.versions.max(read.bytes / BYTES_PER_ROW) as u32;
                self.rest_until = now + Duration::from_secs(1) * rows / tuning.upkeep.fill_rows_per_second.max(1);
            }
        }
        for (&holder, pass) in self.passes.iter_mut().filter(|(holder, pass)| is_served(**holder, pass)) {
            let Some(leader) = contacts.leader(holder) else { continue };
            pass.window.aim_at(now, leader, sender.chunk_gap(holder));
            let sent = Some((replica.state.applied.term, now));
            let chunks = pass.window.take_due(now, contacts.round_trip(holder).unwrap_or_default(), tuning);
            host.outputs
                .extend(chunks.into_iter().map(|chunk| Output::send(leader, Body::Fill(FillChunk { sent, ..chunk }))));
        }
        Ok(if has_more { self.rest_until } else { Moment::MAX })
    }
}

impl Pass {
    fn begin(
        &Host { now, replica, .. }: &Host,
        holder: SiteId,
        (refill_in, base): (Option<Step>, StreamNumber),
        attempts: &mut Attempts,
    ) -> Self {
        let state = &replica.state;
        let (resumes, missed, reached) = match attempts.bookmark(state) {
            Some((chunk, Bookmark { scan, job: Job::Fill { kept, feed }, .. })) => {
                (Some(chunk), Missed::sent_for(kept.clone()), (scan.clone(), *feed))
            }
            _ if refill_in.is_some() => (None, Missed::default(), (ScanPlace::Finished, None)),
            _ => (None, Missed::by(holder, replica), (ScanPlace::start(), None)),
        };
        if resumes.is_some() {
            tracing::info!(holder = replica.context.name(holder), "going on with a fill");
        }
        let mut pass = Self {
            is_wanted: true,
            progress: attempts.begin(now, base, state),
            refill_in,
            base_entry: state.applied.index,
            uninstalled: state.installs.updates().map(|update| update.position).collect(),
            feeds: None,
            missed,
            has_sent_all: false,
            scan: Scan::new(Whose::Everyones, Position::MIN, reached.0.clone()),
            reached,
            scanned_at: Moment(0),
            window: Window::new(resumes),
            made_at: VecDeque::new(),
        };
        if refill_in.is_some() {
            pass.list_feeds(holder, replica);
        }
        pass
    }

    fn list_feeds(&mut self, holder: SiteId, replica: &Replica) {
        let (mut feeds, reached) = (strands_to_send(holder, replica), self.reached.1);
        let is_kept = |strand: Strand| self.missed.copies.contains(&replica.context.placement().key_of(strand.0));
        feeds.retain(|&(strand, _)| !is_kept(strand) && reached.is_none_or(|(last, _)| strand <= last));
        if let Some((last, reached)) = feeds.last_mut().zip(reached).filter(|(last, reached)| last.0 == reached.0) {
            *last = reached;
        }
        self.feeds = Some(feeds);
    }

    /// The window is small, since the stream shares the link. It is a whole one while no chunk can have queued on that.
    fn may_scan(&self, now: Moment, holder: SiteId, Replica { context, view, stored, .. }: &Replica) -> bool {
        let prompt = context.plan.round_trip(context.site, holder) + context.tuning.timeouts.heartbeat;
        let is_link_free = self.made_at.front().is_none_or(|&oldest| now.since(oldest) <= prompt);
        !self.has_sent_all
            && *stored >= self.base_entry
            && (!self.scan.is_finished() || self.feeds.is_some())
            && self.window.bytes() < context.tuning.sizes.in_flight_bytes_max / if is_link_free { 1 } else { 8 }
            && !view.large_updates.iter().any(|update| self.uninstalled.contains(&update.position))
    }

    /// Returns how much it has read.
    fn step(&mut self, change: ChangeId, holder: SiteId, replica: &Replica) -> Result<StepSize, DiskError> {
        if !self.missed.is_sent() {
            let items = self.missed.next_chunk(step_size(&replica.context.tuning).bytes);
            let read = StepSize { versions: items.len(), bytes: items.iter().map(Item::bytes).sum() };
            self.push(FillChunk { items, is_missed: true, bookmark: None, ..self.next_chunk(change, replica) });
            return Ok(read);
        }
        let (size, mut read, mut found) =
            (step_size(&replica.context.tuning), StepSize { versions: 0, bytes: 0 }, Vec::new());
        let Some(feeds) = self.feeds.as_mut().filter(|_| self.scan.is_finished()) else {
            return self.scan(change, holder, replica).map(|()| self.scan.read);
        };
        let is_spent = |read: &StepSize| read.versions >= size.versions || read.bytes >= size.bytes;
        while !is_spent(&read)
            && let Some((strand, through)) = feeds.pop()
        {
            read.versions += 1;
            let rest = read_pages_backward(&*replica.view.store, strand, through, &mut |earlier| {
                (read.versions, read.bytes) = (read.versions + 1, read.bytes + earlier.bytes());
                found.push(earlier);
                if is_spent(&read) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            })?;
            feeds.extend(rest.map(|through| (strand, through)));
        }
        self.has_sent_all = feeds.is_empty();
        let reached = feeds.last().copied();
        self.send_changes(change, found, reached, replica);
        Ok(read)
    }

    /// With nothing in it yet.
    fn next_chunk(&self, change: ChangeId, replica: &Replica) -> FillChunk {
        let (progress, refill_in, schema) = (self.progress, self.refill_in, replica.state.frontier.changes.adopted);
        let (items, end, feed) = Default::default();
        let job = Job::Fill { kept: self.missed.copies.clone(), feed: self.reached.1 };
        let (bookmark, resumes) = (bookmark(&replica.state, &self.reached.0, job), self.window.resumed_by(progress));
        FillChunk {
            change,
            progress,
            items,
            end,
            schema,
            feed,
            is_feed_due: true,
            refill_in,
            is_missed: false,
            bookmark,
            resumes,
            sent: None,
        }
    }

    fn push(&mut self, chunk: FillChunk) {
        let bytes = chunk.items.iter().map(Item::bytes).chain(chunk.feed.iter().map(EarlierChanges::bytes)).sum();
        self.window.push(self.progress, chunk, bytes);
        self.progress.chunk += 1;
    }

    fn send_changes(
        &mut self,
        change: ChangeId,
        found: Vec<EarlierChanges>,
        reached: Option<(Strand, FeedEnd)>,
        replica: &Replica,
    ) {
        let piece_bytes = replica.context.tuning.sizes.piece_bytes;
        let mut send = |items: Vec<Item>, feed: Vec<EarlierChanges>| {
            if !items.is_empty() || !feed.is_empty() {
                self.push(FillChunk { items, feed, ..self.next_chunk(change, replica) });
            }
        };
        let mut feed = Vec::new();
        for mut earlier in found {
            if let [(position, write)] = &mut earlier.changes[..]
                && write.value.len() > piece_bytes
            {
                send(Vec::new(), std::mem::take(&mut feed));
                let whole = Write { value: std::mem::take(&mut write.value), ..write.clone() };
                for item in carry_version(*position, whole, piece_bytes) {
                    if let Item::Piece { piece, .. } = item {
                        send(vec![Item::Piece { stage: StageId::FILLED_CHANGE, piece }], Vec::new());
                    }
                }
                earlier.is_staged = true;
            }
            feed.push(earlier);
        }
        self.reached.1 = reached;
        if !feed.is_empty() || self.has_sent_all {
            self.push(FillChunk { feed, is_feed_due: !self.has_sent_all, ..self.next_chunk(change, replica) });
        }
    }

    fn scan(&mut self, change: ChangeId, holder: SiteId, replica: &Replica) -> Result<(), DiskError> {
        let Replica { context, state, view, .. } = replica;
        let (placement, tuning, horizon) = (context.placement(), &context.tuning, state.history.retention.horizon);
        let kept = self.missed.copies.clone();
        let is_due = |fragment: Fragment| {
            placement.fills(context.site, holder, fragment)
                && !kept.contains(&placement.key_of(fragment))
                && !fragment.is_catalog()
                && !state.frontier.is_dropped_by(fragment.table, horizon)
        };
        let found = self.scan.step(placement, &*view.store, horizon, step_size(tuning), &is_due)?;
        #[cfg(debug_assertions)]
        let found = found.into_iter().filter(|&(position, _)| {
            !crate::Mistake::FillOnlyOwnRows.is_planted() || placement.is_committer(context.site, position)
        });
        let (mut items, mut bytes) = (Vec::new(), 0);
        for item in
            found.into_iter().flat_map(|(position, write)| carry_version(position, write, tuning.sizes.piece_bytes))
        {
            bytes += item.bytes();
            items.push(item);
            if bytes >= tuning.sizes.packet_bytes {
                self.push(FillChunk { items: std::mem::take(&mut items), ..self.next_chunk(change, replica) });
                bytes = 0;
            }
        }
        self.reached.0 = self.scan.place();
        let end = self.scan.is_finished().then(|| {
            let feeds = state.feed.ends().filter(|&(strand, _)| is_due(strand.0) && has_ended(placement, strand));
            let deleted = state.frontier.deletions().filter(|&(fragment, _)| is_due(fragment));
            FillEnd {
                feeds: feeds.collect(),
                deleted: deleted.collect(),
                exact_from: horizon.tick.next(),
                kept: kept.clone(),
            }
        });
        if !items.is_empty() || end.is_some() {
            self.push(FillChunk { items, end, ..self.next_chunk(change, replica) });
        }
        Ok(())
    }
}

/// Each writer sends its own strands, and those that have ended.
fn strands_to_send(holder: SiteId, Replica { context, state, .. }: &Replica) -> Vec<(Strand, FeedEnd)> {
    let (placement, site) = (context.placement(), context.site);
    let due = state.feed.ends().filter(|&(strand, _)| {
        placement.sends_feed(site, holder, strand.0)
            && (strand.1 == site || has_ended(placement, strand))
            && !state.frontier.is_dropped_by(strand.0.table, state.history.retention.horizon)
    });
    due.collect()
}

/// Whether no stream has more of `strand`, or tells where it stands.
fn has_ended(placement: &Placement, (fragment, writer, _): Strand) -> bool {
    !placement.writers(fragment.owner).contains(&writer) || placement.is_sealed(fragment)
}

fn step_size(tuning: &Tuning) -> StepSize {
    StepSize { versions: tuning.sizes.step_versions_max.div_ceil(4), bytes: tuning.sizes.packet_bytes.div_ceil(4) }
}
