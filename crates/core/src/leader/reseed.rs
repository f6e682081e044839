//! Brings back a holder that has fallen off the end of this site's stream.
//!
//! The writer scans its rows and sends every version of its own that it still has from the time the holder missed,
//! deletions included, which it has kept for this. The holder merges them by position, so it loses nothing newer from
//! another writer, and the scan needs no snapshot. The stream then goes on from where it stood when the scan began.

use std::ops::ControlFlow;

use bytes::Bytes;
use tidemark_base::{Fragment, Moment, Operation, Position, SiteId, Span};

use super::Surroundings;
use super::contacts::Contacts;
use crate::context::Context;
use crate::message::Body;
use crate::site::FeedEnd;
use crate::stream::{ReseedChunk, ReseedEnd, ReseedProgress, StreamNumber, Update, Write};
use crate::{DiskError, LogIndex, Store, Term, Version};

pub(super) struct Reseed {
    term: Term,
    holder: SiteId,
    since: Position,
    /// The store must hold this entry before the reseed goes on.
    barrier: LogIndex,
    base: Option<Base>,
    /// Where the scan goes on, unless it is finished.
    next_key: Option<Bytes>,
    gathered: Vec<Update>,
    gathered_bytes: usize,
    next_chunk: u64,
    /// The chunk that the holder has yet to confirm, and when to send it again.
    unconfirmed: Option<(ReseedChunk, Moment)>,
}

/// Where the site stood when the scan began.
struct Base {
    number: StreamNumber,
    position: Position,
    feeds: Vec<(Fragment, FeedEnd)>,
}

impl Reseed {
    pub fn new(term: Term, holder: SiteId, since: Position, barrier: LogIndex) -> Self {
        Self {
            term,
            holder,
            since,
            barrier,
            base: None,
            next_key: Some(Fragment::SCHEMA.span().start),
            gathered: Vec::new(),
            gathered_bytes: 0,
            next_chunk: 0,
            unconfirmed: None,
        }
    }

    pub fn is_done(&self, confirmed: StreamNumber) -> bool {
        self.base.as_ref().is_some_and(|base| confirmed >= base.number)
    }

    pub fn note_progress(&mut self, progress: Option<ReseedProgress>) {
        self.unconfirmed.take_if(|(chunk, _)| Some(chunk.progress) == progress);
    }

    /// Does a little of the work, and says whether more could be done at once.
    pub fn poll(
        &mut self,
        context: &Context,
        around: &mut Surroundings,
        contacts: &Contacts,
    ) -> Result<bool, DiskError> {
        let (replica, state) = (around.replica, &around.replica.state);
        let Some(lineage) = state.frontier.lineage.filter(|_| replica.stored >= self.barrier) else { return Ok(false) };
        if self.base.is_none() {
            let feeds = state.feed.ends_of(context.site).filter(|(fragment, _)| self.is_wanted(context, *fragment));
            self.base =
                Some(Base { number: state.outbox.last, position: state.frontier.position, feeds: feeds.collect() });
            self.barrier = state.applied.index;
            return Ok(true);
        }
        let chunk_bytes = 4 * context.tuning.packet_bytes;
        if self.gathered_bytes < chunk_bytes {
            self.scan(context, &*replica.view.store)?;
        }
        let is_gathered = self.next_key.is_none() || self.gathered_bytes >= chunk_bytes;
        if let Some(base) = self.base.as_ref().filter(|_| is_gathered && self.unconfirmed.is_none()) {
            let exact_from = state.history.retention.horizon;
            let end = self.next_key.is_none().then(|| ReseedEnd {
                position: base.position,
                exact_from,
                feeds: base.feeds.clone(),
            });
            let progress = ReseedProgress { term: self.term, base: base.number, chunk: self.next_chunk };
            let chunk = ReseedChunk { lineage, progress, updates: std::mem::take(&mut self.gathered), end };
            (self.unconfirmed, self.gathered_bytes) = (Some((chunk, around.now)), 0);
            self.next_chunk += 1;
        }
        if let Some((chunk, send_at)) = self.unconfirmed.as_mut().filter(|(_, send_at)| around.now >= *send_at)
            && let Some(leader) = contacts.leader(self.holder).filter(|_| !contacts.is_silent(around.now, self.holder))
        {
            *send_at = around.now + 2 * context.tuning.silence;
            around.outputs.push(Body::Reseed(chunk.clone()).to(leader));
        }
        Ok(self.next_key.is_some() && self.gathered_bytes < chunk_bytes)
    }

    fn is_wanted(&self, context: &Context, fragment: Fragment) -> bool {
        context.holding(fragment).is_some_and(|holding| holding.audience.contains(&self.holder))
    }

    fn scan(&mut self, context: &Context, store: &dyn Store) -> Result<(), DiskError> {
        let Some(start) = self.next_key.take() else { return Ok(()) };
        let (mut visited, mut current) = (0, Vec::new());
        store.versions(&Span { start, end: Bytes::from_static(&[u8::MAX; Fragment::BYTES]) }, &mut |key, version| {
            if key != current {
                let fragment = Fragment::of(key);
                if !self.is_wanted(context, fragment) {
                    self.next_key = Some(fragment.span().end);
                    return ControlFlow::Break(());
                }
                if visited >= context.tuning.step_versions_max || self.gathered_bytes >= 4 * context.tuning.packet_bytes
                {
                    self.next_key = Some(Bytes::copy_from_slice(key));
                    return ControlFlow::Break(());
                }
                key.clone_into(&mut current);
            }
            visited += 1;
            if version.position.site == context.site && version.position >= self.since {
                self.gather(key, version);
            }
            ControlFlow::Continue(())
        })
    }

    fn gather(&mut self, key: &[u8], Version { position, number, value }: Version) {
        let operation = if value.is_some() { Operation::Update } else { Operation::Delete };
        let write = Write { key: Bytes::copy_from_slice(key), operation, number, value: value.unwrap_or_default() };
        self.gathered_bytes += Position::BYTES + write.bytes();
        self.gathered.push(Update { position, writes: vec![write] });
    }
}
