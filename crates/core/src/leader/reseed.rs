//! Brings back a holder that has fallen off the end of this site's stream.
//!
//! A reseed sends the holder two things, mixed in one sequence of chunks:
//!
//! - **The past**, from a [`Scan`] of this site's rows: what this site wrote between the point at which the holder fell
//!   off and the *base*, which is where the stream stood when the reseed began.
//! - **The present**, from the stream: every update after the base, as it is committed.
//!
//! The holder merges versions by position, so their order does not matter, it loses nothing newer from another writer,
//! and the scan needs no snapshot. The last chunk says how far the stream has been covered, and the stream goes on from
//! there. Because the reseed reads the stream as it grows, the stream need not be kept for as long as the scan takes.
//! So a reseed ends however long that is, provided that the link is faster than the site writes.

mod scan;
mod window;

use tidemark_base::{Position, SiteId};

use self::scan::Scan;
use self::window::Window;
use super::Surroundings;
use super::contacts::Contacts;
use super::sender::Recent;
use crate::context::Context;
use crate::message::Body;
use crate::site::SiteState;
use crate::stream::{Item, ReseedChunk, ReseedEnd, ReseedProgress, StreamNumber, Update};
use crate::{DiskError, LogIndex, Term};

pub(super) struct Reseed {
    term: Term,
    holder: SiteId,
    /// The holder has all that this site committed before this position.
    since: Position,
    /// The entry that gives up this site's fences at the holder. The base must come after it.
    barrier: LogIndex,
    /// Absent until the barrier is stored and the holder answers.
    pass: Option<Pass>,
}

/// One try at the reseed, from one base.
struct Pass {
    /// That of the next chunk.
    progress: ReseedProgress,
    /// The scan may begin once the store holds this entry, and with it everything up to the base.
    base_entry: LogIndex,
    scan: Scan,
    /// The stream has been read up to here.
    followed: StreamNumber,
    /// For the next chunk.
    gathered: Gathered,
    window: Window,
    /// What the last chunk says, once it has been made: how far the stream is covered, and the site's position there.
    end: Option<(StreamNumber, Position)>,
}

#[derive(Default)]
struct Gathered {
    updates: Vec<Update>,
    bytes: usize,
}

impl Reseed {
    pub fn new(term: Term, holder: SiteId, since: Position, barrier: LogIndex) -> Self {
        Self { term, holder, since, barrier, pass: None }
    }

    pub fn is_done(&self, confirmed: StreamNumber) -> bool {
        self.pass.as_ref().is_some_and(|pass| confirmed >= pass.progress.base)
    }

    /// A position before which a holder that has `confirmed` this much is known to have everything.
    pub fn complete_before(&self, confirmed: StreamNumber) -> Position {
        let end = self.pass.as_ref().and_then(|pass| pass.end).filter(|&(through, _)| confirmed >= through);
        end.map_or(self.since, |(_, position)| position)
    }

    pub fn note_progress(&mut self, progress: Option<ReseedProgress>) {
        if let Some((pass, progress)) = self.pass.as_mut().zip(progress) {
            pass.window.confirm(progress);
        }
    }

    /// Does a little of the work, and says whether more could be done at once.
    pub fn poll(
        &mut self,
        context: &Context,
        around: &mut Surroundings,
        contacts: &Contacts,
        recent: &Recent,
    ) -> Result<bool, DiskError> {
        let state = &around.replica.state;
        let cut = state.outbox.holders.get(&self.holder).and_then(|holder| holder.cut_short);
        // The holder was away, or too slow, for so long that the stream has been trimmed past the reseed as well.
        self.pass.take_if(|pass| pass.end.is_none() && cut.is_some_and(|cut| pass.followed < cut.through));
        let leader = contacts.leader(self.holder).filter(|_| !contacts.is_silent(around.now, self.holder));
        let Some(leader) = leader.filter(|_| around.replica.stored >= self.barrier) else { return Ok(false) };
        let pass = self.pass.get_or_insert_with(|| Pass::new(self.term, self.holder, self.since, state));
        if pass.has_room(context.tuning.in_flight_bytes_max) && around.replica.stored >= pass.base_entry {
            pass.gather(context, around, self.holder, recent)?;
        }
        let chunks = pass.window.take_due(around.now, &context.tuning);
        around.outputs.extend(chunks.into_iter().map(|chunk| Body::Reseed(chunk).to(leader)));
        Ok(pass.has_room(context.tuning.in_flight_bytes_max / 2) || pass.window.has_unsent())
    }
}

impl Pass {
    fn new(term: Term, holder: SiteId, since: Position, state: &SiteState) -> Self {
        Self {
            progress: ReseedProgress { term, base: state.outbox.last, chunk: 0 },
            base_entry: state.applied.index,
            scan: Scan::new(holder, since),
            followed: state.outbox.last,
            gathered: Gathered::default(),
            window: Window::default(),
            end: None,
        }
    }

    /// Whether there is more to gather, and less than `bytes_max` is unconfirmed.
    fn has_room(&self, bytes_max: usize) -> bool {
        self.end.is_none() && self.window.bytes() < bytes_max
    }

    /// Reads the stream first, since it does not wait, and lets the scan fill only half of the window.
    fn gather(
        &mut self,
        context: &Context,
        around: &Surroundings,
        holder: SiteId,
        recent: &Recent,
    ) -> Result<(), DiskError> {
        let (state, store) = (&around.replica.state, &*around.replica.view.store);
        let chunk_bytes = context.tuning.packet_bytes;
        // Records that are gone were not for this holder, or the pass would have been given up.
        self.followed = self.followed.max(state.outbox.trimmed);
        for record in recent.read(store, self.followed, state.outbox.last, 2 * chunk_bytes)?.iter() {
            self.followed = record.number;
            #[cfg(debug_assertions)]
            if crate::Mistake::ReseedSkipsStream.is_planted() {
                continue;
            }
            for item in record.items.iter().filter_map(|item| item.part_for(&[holder], context.placement())) {
                // Notices are left out: the end of a reseed lifts every fence, and the holder asks again for its own.
                if let Item::Update(update) = item {
                    self.add(update, state, chunk_bytes);
                }
            }
        }
        if self.followed < state.outbox.last || !self.has_room(context.tuning.in_flight_bytes_max / 2) {
            return Ok(());
        }
        for update in self.scan.step(context, store, state.history.retention.horizon)? {
            self.add(update, state, chunk_bytes);
        }
        if self.scan.is_finished() {
            let is_held = |fragment| context.holding(fragment).is_some_and(|held| held.audience.contains(&holder));
            let end = ReseedEnd {
                through: self.followed,
                position: state.frontier.position,
                exact_from: state.history.retention.horizon,
                feeds: state.feed.ends_of(context.site).filter(|&(fragment, _)| is_held(fragment)).collect(),
            };
            self.end = Some((end.through, end.position));
            self.close_chunk(state, Some(end));
        }
        Ok(())
    }

    fn add(&mut self, update: Update, state: &SiteState, chunk_bytes: usize) {
        self.gathered.bytes += update.bytes();
        self.gathered.updates.push(update);
        if self.gathered.bytes >= chunk_bytes {
            self.close_chunk(state, None);
        }
    }

    fn close_chunk(&mut self, state: &SiteState, end: Option<ReseedEnd>) {
        let lineage = state.frontier.lineage.expect("a site that has a stream has a lineage");
        let Gathered { updates, bytes } = std::mem::take(&mut self.gathered);
        self.window.push(ReseedChunk { lineage, progress: self.progress, updates, end }, bytes);
        self.progress.chunk += 1;
    }
}
