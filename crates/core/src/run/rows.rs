//! Finds the newest version of a row among the places that have them: the store, the large updates that are still being
//! written to it, the leader's overlay, and for the schema, memory.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Direction, Fragment, Placement, Position, Span};

use super::Overlay;
use crate::large_update::LargeUpdate;
use crate::memory::{newest, range};
use crate::site::unawaited_notes::UnawaitedNotes;
use crate::{DiskError, Store, Tuning, Version};

/// A scan that begins with this many deletions tells the store.
const GAP_VERSIONS_MIN: usize = 32;

pub(super) struct Rows<'a> {
    pub placement: &'a Placement,
    pub store: &'a dyn Store,
    pub schema: &'a BTreeMap<Bytes, Vec<Version>>,
    /// No scan finds them.
    pub unawaited_notes: &'a UnawaitedNotes,
    pub overlay: Option<&'a Overlay>,
    /// Those of the view. The overlay has the later ones.
    pub large_updates: &'a [Arc<LargeUpdate>],
    pub tuning: &'a Tuning,
    /// Set once the run has written so much that what it reads would only push other rows out of the store's cache.
    pub is_bulk: bool,
}

#[derive(Clone)]
pub(super) struct Page {
    /// Deletions included.
    pub versions: Vec<(Bytes, Version)>,
    /// The part of the span in which there are no others.
    pub covered: Span,
    /// The size of the keys and values.
    pub bytes: usize,
    /// If deletions have been left out after all, none is later than this.
    pub newest_left_out: Position,
}

impl Rows<'_> {
    pub fn get(&self, key: &[u8], at: Position) -> Result<Option<Version>, DiskError> {
        let fragment = Fragment::of(key);
        if fragment.is_schema() {
            let versions = self.schema.get(key).or_else(|| self.unawaited_notes.get(key));
            return Ok(versions.and_then(|versions| newest(versions, at)));
        }
        let found = match self.overlay.and_then(|overlay| overlay.get(key, at)) {
            None if self.is_bulk => self.store.get_once(key, at)?,
            None => self.store.get(key, at)?,
            // One writer's versions arrive in order. Several writers' do not, and a reseed may repeat old ones.
            Some(ahead) if self.placement.writers(fragment.owner).len() == 1 && ahead.position.rank == at.rank => {
                Some(ahead)
            }
            Some(ahead) => Some(self.store.get(key, at)?.into_iter().fold(ahead, newer)),
        };
        Ok(found.into_iter().chain(self.large_updates_through(at).filter_map(|update| update.get(key))).reduce(newer))
    }

    /// As [`Self::scan`], but a long run of deletions is gone through only once. After that it is one empty page.
    pub fn scan_past_gaps(
        &self,
        span: &Span,
        at: Position,
        direction: Direction,
        limit: usize,
    ) -> Result<Page, DiskError> {
        // A version in memory may be older than the deletion that hides it.
        let is_only_stored = |gap: &Span| self.is_only_stored(gap, at);
        if span.fragment().is_schema() {
            return self.scan(span, at, direction, limit);
        }
        if let Some((covered, newest)) =
            self.store.gap(span, direction).filter(|(gap, newest)| *newest <= at && is_only_stored(gap))
        {
            return Ok(Page { versions: Vec::new(), covered, bytes: 0, newest_left_out: newest });
        }
        let page = self.scan(span, at, direction, limit)?;
        let deletions = page.versions.iter().take_while(|(_, version)| version.value.is_none()).count();
        if deletions >= GAP_VERSIONS_MIN {
            let mut gap = page.covered.clone();
            match (page.versions.get(deletions), direction) {
                (Some((row, _)), Direction::Forward) => gap.end = row.clone(),
                (Some((row, _)), Direction::Backward) => gap.start = [row, &[0][..]].concat().into(),
                (None, _) => {}
            }
            if is_only_stored(&gap) {
                self.store.look_for_gap(&gap)?;
            }
        }
        Ok(page)
    }

    /// Scans from one end of `span` until it has `limit` rows that exist, or as many versions or bytes as a page may have.
    pub fn scan(&self, span: &Span, at: Position, direction: Direction, limit: usize) -> Result<Page, DiskError> {
        let is_schema = span.fragment().is_schema();
        let mut stored = PageBuilder::new(limit, self.tuning);
        if !is_schema {
            self.store
                .scan(span, at, direction, &mut |key, version| stored.push(Bytes::copy_from_slice(key), version))?;
        }
        let mut stored = stored.finish(span, direction);
        for update in self.large_updates_through(at) {
            #[cfg(debug_assertions)]
            if crate::Mistake::ScanSkipsLargeUpdates.is_planted() {
                continue;
            }
            let covered = stored.covered.clone();
            let mut rows = update.scan(&covered, direction).map(|write| write.into_version(update.position)).peekable();
            if rows.peek().is_some() {
                stored = self.merge(stored, rows, direction, limit);
            }
        }
        let Span { start, end } = stored.covered.clone();
        Ok(match self.overlay {
            _ if is_schema => {
                let rows = range(self.schema, &start, &end, direction);
                let rows = rows.filter_map(|(key, versions)| Some((key.clone(), newest(versions, at)?)));
                self.merge(stored, rows, direction, limit)
            }
            Some(overlay) => self.merge(stored, overlay.scan(&start, &end, at, direction), direction, limit),
            None => stored,
        })
    }

    /// Whether the store has every version in `span` that a read `at` that position may see.
    pub fn is_only_stored(&self, span: &Span, at: Position) -> bool {
        !self.is_overlaid(span, at) && !self.is_being_installed(span, at)
    }

    pub fn is_being_installed(&self, span: &Span, at: Position) -> bool {
        self.large_updates_through(at).any(|update| update.scan(span, Direction::Forward).next().is_some())
    }

    fn is_overlaid(&self, span: &Span, at: Position) -> bool {
        self.overlay.is_some_and(|it| it.scan(&span.start, &span.end, at, Direction::Forward).next().is_some())
    }

    fn large_updates_through(&self, at: Position) -> impl Iterator<Item = &Arc<LargeUpdate>> {
        let proposed = self.overlay.map_or(&[][..], |overlay| &overlay.large_updates);
        self.large_updates.iter().chain(proposed).filter(move |update| update.position <= at)
    }

    fn merge(
        &self,
        stored: Page,
        in_memory: impl Iterator<Item = (Bytes, Version)>,
        direction: Direction,
        limit: usize,
    ) -> Page {
        let mut page = PageBuilder::new(limit, self.tuning);
        let _ = merge_by_key(stored.versions.into_iter(), in_memory, direction, newer)
            .try_for_each(|(key, version)| page.push(key, version));
        page.finish(&stored.covered, direction)
    }
}

struct PageBuilder {
    versions: Vec<(Bytes, Version)>,
    rows_left: usize,
    versions_max: usize,
    bytes: usize,
    bytes_max: usize,
}

impl PageBuilder {
    fn new(limit: usize, tuning: &Tuning) -> Self {
        let (versions_max, bytes_max) = (tuning.sizes.step_versions_max, tuning.sizes.page_bytes);
        Self { versions: Vec::new(), rows_left: limit, versions_max, bytes: 0, bytes_max }
    }

    fn push(&mut self, key: Bytes, version: Version) -> ControlFlow<()> {
        self.rows_left -= usize::from(version.value.is_some());
        self.bytes += key.len() + version.value.as_ref().map_or(0, Bytes::len);
        self.versions.push((key, version));
        if self.is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    fn is_full(&self) -> bool {
        self.rows_left == 0 || self.versions.len() >= self.versions_max || self.bytes >= self.bytes_max
    }

    fn finish(self, span: &Span, direction: Direction) -> Page {
        let mut covered = span.clone();
        match (self.versions.last().filter(|_| self.is_full()), direction) {
            (Some((last, _)), Direction::Forward) => covered.end = covered.end.min([last, &[0][..]].concat().into()),
            (Some((last, _)), Direction::Backward) => covered.start = last.clone(),
            (None, _) => {}
        }
        Page { versions: self.versions, covered, bytes: self.bytes, newest_left_out: Position::MIN }
    }
}

fn newer(one: Version, other: Version) -> Version {
    std::cmp::max_by_key(one, other, |version| version.position)
}

/// Merges two runs of keys that both go in `direction`. Where they share a key, `choose` decides.
pub(super) fn merge_by_key<T>(
    left: impl Iterator<Item = (Bytes, T)>,
    right: impl Iterator<Item = (Bytes, T)>,
    direction: Direction,
    choose: impl Fn(T, T) -> T,
) -> impl Iterator<Item = (Bytes, T)> {
    let (mut left, mut right) = (left.peekable(), right.peekable());
    std::iter::from_fn(move || {
        let order = match (left.peek(), right.peek()) {
            (Some(left), Some(right)) if direction == Direction::Forward => left.0.cmp(&right.0),
            (Some(left), Some(right)) => right.0.cmp(&left.0),
            (Some(_), None) => Ordering::Less,
            (None, _) => Ordering::Greater,
        };
        match order {
            Ordering::Less => left.next(),
            Ordering::Greater => right.next(),
            Ordering::Equal => {
                left.next().zip(right.next()).map(|((key, left), (_, right))| (key, choose(left, right)))
            }
        }
    })
}
