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
//! So a reseed ends however long that is, provided that the link is faster than the site writes. The scan fills the window
//! again and again, so the stream is read even then, within an allowance of its own.
//!
//! A large update may be on its way at the base. If it has committed, the scan waits until it is installed. If not, its
//! pieces so far are sent first, and the stream brings the rest.
//!
//! A holder that has lost records which it had confirmed is sent all that this site has ever written, and then a [`roll`].
//! See [`Lack`] for what it has inherited.
//!
//! A new leader goes on from the holder's last chunk, with the same base: see [`attempts`].

mod attempts;
mod roll;
mod scan;
mod slices;
mod window;

use bytes::Bytes;
use tidemark_base::{Fragment, Lane, Moment, Position, SiteId};
use tidemark_wire::bookmark::{Bookmark, Job, Lack, ScanPlace};
use tidemark_wire::message::Body;
use tidemark_wire::piece::{Manifest, Packer, RowRef, StageId};
use tidemark_wire::promises::Fence;
use tidemark_wire::stream::{Item, ReseedChunk, ReseedEnd, ReseedProgress, Roll, StreamNumber, Update, Write};

use self::attempts::has_bookmarks;
pub(in crate::leader) use self::attempts::{Attempts, bookmark};
use self::roll::RollCall;
pub(in crate::leader) use self::roll::strike_off;
pub(in crate::leader) use self::scan::{Scan, StepSize, Whose};
pub(in crate::leader) use self::window::Window;
use super::sender::Recent;
use crate::context::Context;
use crate::leader::Host;
use crate::leader::contacts::Contacts;
use crate::replica::Replica;
use crate::site::SiteState;
use crate::{DiskError, LogIndex, Output};

/// A holder that has many rows to strike off logs some under the number of the chunk before, and the first chunk would begin anew.
pub(in crate::leader) const FIRST_ROLL: u64 = 2;

pub(in crate::leader) struct Reseed {
    holder: SiteId,
    lack: Lack,
    /// The entry that gives up this site's fences at the holder. The base must come after it.
    barrier: LogIndex,
    /// Absent until the barrier is stored and the holder answers.
    pass: Option<Pass>,
}

/// One attempt at the reseed.
struct Pass {
    lack: Lack,
    /// That of the next chunk.
    progress: ReseedProgress,
    /// The scan may begin once the store holds this entry, and the large updates that were being installed at it.
    base_entry: LogIndex,
    uninstalled: Vec<Position>,
    scan: Scan,
    /// All that the scan found before this has been gathered. `None` while the pieces from before the base are.
    scanned: Option<ScanPlace>,
    /// When a step of the scan last closed a chunk that was not full, so that a long search for a few rows has bookmarks too.
    marked_at: Moment,
    roll_call: Option<RollCall>,
    /// The stream has been read up to here, and so many items of the next record.
    followed: StreamNumber,
    items_followed: usize,
    /// How much of it has been read since the window last had room.
    overflow_bytes: usize,
    /// The last chunk that has something of the stream.
    streamed_in: Option<u64>,
    /// For the next chunk.
    gathered: Gathered,
    window: Window<ReseedChunk>,
    /// What the last chunk says, once it has been made: how far the stream is covered, and the site's position there.
    end: Option<(StreamNumber, Position)>,
}

#[derive(Default)]
struct Gathered {
    items: Vec<Item>,
    fences: Option<Vec<Fence>>,
    roll: Option<Box<Roll>>,
    bytes: usize,
}

fn since(lack: Lack) -> Position {
    if let Lack::Since(position) = lack { position } else { Position::MIN }
}

impl Reseed {
    pub fn new(holder: SiteId, lack: Lack, barrier: LogIndex) -> Self {
        Self { holder, lack, barrier, pass: None }
    }

    pub fn is_done(&self, confirmed: StreamNumber) -> bool {
        self.pass.as_ref().is_some_and(|pass| confirmed >= pass.progress.base)
    }

    /// A position before which a holder that has `confirmed` this much is known to have everything.
    pub fn complete_before(&self, confirmed: StreamNumber) -> Position {
        let end = self.pass.as_ref().and_then(|pass| pass.end).filter(|&(through, _)| confirmed >= through);
        end.map_or(since(self.lack), |(_, position)| position)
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
        host: &mut Host,
        contacts: &Contacts,
        recent: &Recent,
        (attempts, gap): (&mut Attempts, Option<Moment>),
    ) -> Result<bool, DiskError> {
        let state = &host.replica.state;
        let cut = state.outbox.holders.get(&self.holder).and_then(|holder| holder.cut_short);
        // The holder was away, or too slow, for so long that the stream has been trimmed past the reseed as well.
        self.pass.take_if(|pass| pass.end.is_none() && cut.is_some_and(|cut| pass.followed < cut.through));
        #[cfg(debug_assertions)]
        if crate::Mistake::ReseedNeedsItsBase.is_planted() {
            self.pass.take_if(|pass| pass.end.is_none() && cut.is_some_and(|cut| pass.progress.base < cut.through));
        }
        let leader = contacts.leader(self.holder).filter(|_| !contacts.is_silent(host.now, self.holder));
        let Some(leader) = leader.filter(|_| host.replica.stored >= self.barrier) else { return Ok(false) };
        self.pass.take_if(|pass| attempts.has_failed(host, &pass.window, pass.progress));
        if let Lack::Anything(number) = &mut self.lack {
            *number = context.base_plan.placement.spec().number;
        }
        let pass = self.pass.get_or_insert_with(|| Pass::begin(context, host, self.holder, self.lack, attempts));
        if pass.is_window_open(context.tuning.sizes.in_flight_bytes_max) {
            pass.overflow_bytes = 0;
        }
        if pass.end.is_none() && pass.overflow_bytes < context.tuning.sizes.in_flight_bytes_max {
            pass.gather(context, host, self.holder, recent)?;
        }
        pass.window.aim_at(host.now, leader, gap);
        let chunks =
            pass.window.take_due(host.now, contacts.round_trip(self.holder).unwrap_or_default(), &context.tuning);
        let sent = Some((state.applied.term, host.now));
        host.outputs
            .extend(chunks.into_iter().map(|chunk| Output::send(leader, Body::Reseed(ReseedChunk { sent, ..chunk }))));
        Ok(pass.has_room_for_scan(context) || pass.window.can_send(host.now, &context.tuning))
    }
}

impl Pass {
    fn begin(context: &Context, host: &Host, holder: SiteId, lack: Lack, attempts: &mut Attempts) -> Self {
        let state = &host.replica.state;
        let resumed = attempts.bookmark(state).and_then(|it| Self::resume(context, holder, lack, it, state));
        #[cfg(debug_assertions)]
        let resumed = resumed.filter(|_| !crate::Mistake::ReseedNeedsItsBase.is_planted());
        let mut pass = resumed.unwrap_or_else(|| Self::new(context, lack, None, ScanPlace::start(), state));
        (pass.progress, pass.marked_at) = (attempts.begin(host.now, pass.progress.base, state), host.now);
        if pass.window.follows().is_none() {
            pass.add_open_stages(context, holder, state);
        } else {
            tracing::info!(holder = context.name(holder), "going on with a reseed");
        }
        pass.scanned = Some(pass.scan.place());
        pass
    }

    /// `None` unless the reseed that left `bookmark` brings all that is `due`, and the stream still has what that had yet to read.
    fn resume(
        context: &Context,
        holder: SiteId,
        due: Lack,
        (chunk, bookmark): (ReseedProgress, &Bookmark),
        state: &SiteState,
    ) -> Option<Self> {
        let Job::Reseed { lack, followed: (followed, items_followed), unlisted } = bookmark.job.clone() else {
            return None;
        };
        let is_enough = match (lack, due) {
            (Lack::Since(_), Lack::Since(_)) | (Lack::Streamed, Lack::Streamed) => true,
            (Lack::Anything(number), Lack::Streamed | Lack::Anything(_)) => {
                number == context.base_plan.placement.spec().number
            }
            _ => false,
        };
        let cut = state.outbox.holders.get(&holder).and_then(|holder| holder.cut_short);
        let is_kept = (chunk.base..=state.outbox.last).contains(&followed)
            && cut.is_none_or(|cut| cut.through <= followed)
            && !state.outbox.has_gone_back(holder, followed);
        let mut pass = Self::new(context, lack, Some(chunk), bookmark.scan.clone(), state);
        (pass.followed, pass.items_followed) = (followed, items_followed);
        pass.roll_call.iter_mut().for_each(|call| call.next = unlisted.clone());
        (is_enough && is_kept).then_some(pass)
    }

    fn new(context: &Context, lack: Lack, resumes: Option<ReseedProgress>, from: ScanPlace, state: &SiteState) -> Self {
        let uninstalled = state.installs.updates().map(|update| update.position);
        let whose = match lack {
            Lack::Anything(_) => Whose::OwnAndInherited(context.site),
            _ => Whose::Own(context.site),
        };
        Self {
            lack,
            progress: resumes.unwrap_or(ReseedProgress { base: state.outbox.last, ..ReseedProgress::default() }),
            base_entry: state.applied.index,
            uninstalled: uninstalled
                .filter(|position| context.placement().is_committer(context.site, *position))
                .collect(),
            scan: Scan::new(whose, since(lack), from),
            scanned: None,
            marked_at: Moment(0),
            roll_call: (!matches!(lack, Lack::Since(_))).then(|| RollCall { next: Bytes::new() }),
            followed: state.outbox.last,
            items_followed: 0,
            overflow_bytes: 0,
            streamed_in: None,
            gathered: Gathered::default(),
            window: Window::new(resumes),
            end: None,
        }
    }

    fn whole_under(&self) -> Option<u32> {
        if let Lack::Anything(number) = self.lack { Some(number) } else { None }
    }

    fn add_open_stages(&mut self, context: &Context, holder: SiteId, state: &SiteState) {
        #[cfg(debug_assertions)]
        if crate::Mistake::ReseedOverlooksLargeUpdates.is_planted() {
            return self.uninstalled.clear();
        }
        for (stage, open) in state.stages.of(context.site) {
            for item in open.pieces.iter().map(|piece| Item::Piece { stage, piece: piece.clone() }) {
                self.add_part(context, &item, holder, state);
            }
        }
    }

    fn may_scan(&self, context: &Context, replica: &Replica) -> bool {
        replica.stored >= self.base_entry
            && !replica.view.large_updates.iter().any(|update| self.uninstalled.contains(&update.position))
            && self.followed == replica.state.outbox.last
            && self.has_room_for_scan(context)
    }

    /// The scan leaves half of the window to the stream, for as long as anything of that is unconfirmed.
    fn has_room_for_scan(&self, context: &Context) -> bool {
        let first_unconfirmed = self.progress.chunk - self.window.chunk_count() as u64;
        let is_shared = self.streamed_in >= Some(first_unconfirmed);
        self.is_window_open(context.tuning.sizes.in_flight_bytes_max / if is_shared { 2 } else { 1 })
    }

    /// Whether there is more to gather, and less than `bytes_max` is unconfirmed.
    fn is_window_open(&self, bytes_max: usize) -> bool {
        self.end.is_none() && self.window.bytes() < bytes_max
    }

    fn follow_stream(
        &mut self,
        context: &Context,
        host: &Host,
        holder: SiteId,
        recent: &Recent,
    ) -> Result<(), DiskError> {
        let (state, store) = (&host.replica.state, &*host.replica.view.store);
        let chunk_bytes = context.tuning.sizes.packet_bytes;
        // Records that are gone were not for this holder, or the pass would have been given up.
        if self.followed < state.outbox.trimmed {
            (self.followed, self.items_followed) = (state.outbox.trimmed, 0);
        }
        for record in recent.read(store, self.followed, state.outbox.last, 2 * chunk_bytes)?.iter() {
            if !self.is_window_open(context.tuning.sizes.in_flight_bytes_max) {
                self.overflow_bytes += record.bytes();
            }
            #[cfg(debug_assertions)]
            if crate::Mistake::ReseedSkipsStream.is_planted() {
                self.items_followed = record.items.len();
            }
            for item in record.items.iter().skip(self.items_followed) {
                self.items_followed += 1;
                // Notices are left out: the end of a reseed says what they came to, and the holder asks again for its fences.
                if !matches!(item, Item::Notice { .. }) {
                    self.add_part(context, item, holder, state);
                }
            }
            (self.followed, self.items_followed) = (record.number, 0);
        }
        Ok(())
    }

    /// Reads the stream first, since it does not wait.
    fn gather(&mut self, context: &Context, host: &Host, holder: SiteId, recent: &Recent) -> Result<(), DiskError> {
        let (state, store) = (&host.replica.state, &*host.replica.view.store);
        let chunk_bytes = context.tuning.sizes.packet_bytes;
        self.follow_stream(context, host, holder, recent)?;
        if !self.may_scan(context, host.replica) {
            return Ok(());
        }
        let is_held = |fragment| context.holding(fragment).is_some_and(|held| held.audience.contains(&holder));
        let size =
            StepSize { versions: context.tuning.sizes.step_versions_max, bytes: 4 * context.tuning.sizes.packet_bytes };
        for (position, write) in
            self.scan.step(context.placement(), store, state.history.retention.horizon, size, &is_held)?
        {
            for item in carry_version(position, write, context.tuning.sizes.piece_bytes) {
                self.add(item, state, chunk_bytes);
            }
        }
        self.scanned = Some(self.scan.place());
        if !self.scan.is_finished() {
            if has_bookmarks(state) && host.now.since(self.marked_at) >= 2 * context.tuning.timeouts.heartbeat {
                self.marked_at = host.now;
                self.close_chunk(state, None);
            }
        } else if let Some(call) = &self.roll_call
            && let Some(span) = call.rest(&host.replica.view, is_held)
        {
            if self.progress.chunk < FIRST_ROLL || !self.gathered.items.is_empty() {
                self.close_chunk(state, None);
            }
            if let Some(call) = self.roll_call.as_mut().filter(|_| self.progress.chunk >= FIRST_ROLL)
                && let Some(roll) = call.step(&host.replica.view, span, size)?
            {
                self.gathered.bytes += roll.keys.iter().map(|key| key.len()).sum::<usize>();
                self.gathered.roll = Some(Box::new(roll));
                self.close_chunk(state, None);
            }
        } else {
            let mut promises = state.frontier.own.concerning(is_held);
            for fence in std::mem::take(&mut promises.fences).iter() {
                self.gathered.bytes += fence.bytes();
                self.gathered.fences.get_or_insert_default().push(fence.clone());
                if self.gathered.bytes >= chunk_bytes {
                    self.close_chunk(state, None);
                }
            }
            let is_sent = |&(it, _): &(Fragment, u64)| is_held(it) && context.placement().may_write(context.site, it);
            let is_inherited = |(it, former, _)| {
                let placement = context.placement();
                is_sent(&(it, 0)) && !placement.is_sealed(it) && !placement.writers(it.owner).contains(&former)
            };
            let end = ReseedEnd {
                former_feeds: self
                    .whole_under()
                    .is_some()
                    .then(|| state.feed.ends().filter(|it| is_inherited(it.0)).collect()),
                deleted: self.roll_call.is_some().then(|| state.frontier.deletions().filter(is_sent).collect()),
                through: self.followed,
                stamp: state.outbox.stamp(context, self.followed, None),
                position: state.frontier.present(),
                early_position: state.frontier.position(Lane::Early),
                promises,
                exact_from: state.history.retention.horizon,
                feeds: state.feed.ends_of(context.site).filter(|&(fragment, ..)| is_held(fragment)).collect(),
            };
            self.end = Some((end.through, state.frontier.unpublished_from()));
            self.close_chunk(state, Some(end));
        }
        Ok(())
    }

    fn add_part(&mut self, context: &Context, item: &Item, holder: SiteId, state: &SiteState) {
        if let Some(part) = item.part_for(&[holder], context.placement()) {
            self.streamed_in = Some(self.progress.chunk);
            self.add(part, state, context.tuning.sizes.packet_bytes);
        }
    }

    fn add(&mut self, item: Item, state: &SiteState, chunk_bytes: usize) {
        self.gathered.bytes += item.bytes();
        self.gathered.items.push(item);
        if self.gathered.bytes >= chunk_bytes {
            self.close_chunk(state, None);
        }
    }

    fn close_chunk(&mut self, state: &SiteState, end: Option<ReseedEnd>) {
        let stream_id = state.frontier.stream_id.expect("a site that has a stream has a stream id");
        let schema = state.frontier.changes.adopted;
        let Gathered { items, fences, roll, bytes } = std::mem::take(&mut self.gathered);
        let unlisted = self.roll_call.as_ref().map(|call| call.next.clone()).unwrap_or_default();
        let job = Job::Reseed { lack: self.lack, followed: (self.followed, self.items_followed), unlisted };
        let bookmark = self.scanned.as_ref().filter(|_| end.is_none()).and_then(|place| bookmark(state, place, job));
        // Or else a window could take any number of chunks that have nothing else.
        let bytes = bytes.max(bookmark.as_deref().map_or(0, Bookmark::bytes));
        self.window.push(
            self.progress,
            ReseedChunk {
                stream_id,
                progress: self.progress,
                items,
                end,
                fences,
                schema,
                roll,
                whole_under: self.whole_under(),
                bookmark,
                resumes: self.window.resumed_by(self.progress),
                sent: None,
            },
            bytes,
        );
        self.progress.chunk += 1;
    }
}

/// The items that carry one version that the scan has found: an update, after pieces if the value is long.
pub(in crate::leader) fn carry_version(position: Position, write: Write, piece_bytes: usize) -> Vec<Item> {
    if write.value.len() <= piece_bytes || Fragment::of(&write.key).is_schema() {
        return vec![Item::Update(Update::whole(position, vec![write]))];
    }
    let mut packer = Packer::new(piece_bytes);
    packer.push(RowRef { key: &write.key, operation: write.operation, number: write.number, value: &write.value });
    let (stage, (pieces, fragments)) = (StageId::RESEEDED_VERSION, packer.finish());
    let commit = Update { position, writes: Vec::new(), manifest: Some(Box::new(Manifest { stage, fragments })) };
    pieces.into_iter().map(|piece| Item::Piece { stage, piece }).chain([Item::Update(commit)]).collect()
}
