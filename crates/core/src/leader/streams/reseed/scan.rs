//! Finds in the store, a bounded step at a time, the versions that a holder lacks: those that this site wrote
//! while it was away, or all those of a new copy.
//!
//! Deletions are included: the site keeps them for this. A step may end between two versions of one row, since a hot
//! row can have gigabytes of them.

use std::ops::ControlFlow;

use bytes::Bytes;
use tidemark_base::{Fragment, Operation, Placement, Position, SiteId, Span};
use tidemark_wire::bookmark::ScanPlace;
use tidemark_wire::stream::Write;

use crate::{DiskError, Stack, Store, Version, unpack_bale};

/// A row's versions that are not wanted are stepped over up to this many, and then a seek is cheaper.
const SKIPPED_MAX: usize = 8;

/// How much one step may read, or has read.
#[derive(Clone, Copy)]
pub(in crate::leader) struct StepSize {
    pub versions: usize,
    pub bytes: usize,
}

/// Whose versions are wanted.
#[derive(Clone, Copy)]
pub(in crate::leader) enum Whose {
    Everyones,
    Own(SiteId),
    /// Also those that former writers have left in the site's rows.
    OwnAndInherited(SiteId),
}

impl Whose {
    fn includes(self, placement: &Placement, fragment: Fragment, position: Position) -> bool {
        let is_by = |site| placement.is_committer(site, position);
        match self {
            Self::Everyones => true,
            Self::Own(site) => is_by(site),
            Self::OwnAndInherited(site) => {
                let is_own =
                    !fragment.is_schema() && !placement.is_sealed(fragment) && placement.may_write(site, fragment);
                is_by(site) || is_own && !placement.writers(fragment.owner).iter().copied().any(is_by)
            }
        }
    }
}

pub(in crate::leader) struct Scan {
    whose: Whose,
    since: Position,
    next: ScanPlace,
    /// Whether `next` may have been found in another member's store.
    is_resumed: bool,
    /// How much the last step read.
    pub read: StepSize,
}

/// What one step has found, and how much it has read to find that.
struct Step<'a> {
    placement: &'a Placement,
    is_wanted: &'a dyn Fn(Fragment) -> bool,
    size: StepSize,
    whose: Whose,
    since: Position,
    horizon: Position,
    found: Vec<(Position, Write)>,
    versions_read: usize,
    bytes_read: usize,
    failure: Option<DiskError>,
}

impl Scan {
    pub fn new(whose: Whose, since: Position, next: ScanPlace) -> Self {
        Self { whose, since, read: StepSize { versions: 0, bytes: 0 }, next, is_resumed: true }
    }

    pub fn place(&self) -> ScanPlace {
        self.next.clone()
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.next, ScanPlace::Finished)
    }

    /// Returns the versions found. The holder will not read before `horizon`, the site's own, so a
    /// version that was already hidden by then is left out, whether or not the store has collected it yet.
    pub fn step(
        &mut self,
        placement: &Placement,
        store: &dyn Store,
        horizon: Position,
        size: StepSize,
        is_wanted: &dyn Fn(Fragment) -> bool,
    ) -> Result<Vec<(Position, Write)>, DiskError> {
        if std::mem::take(&mut self.is_resumed) {
            self.allow_for_bales(store)?;
        }
        let mut step = Step {
            placement,
            is_wanted,
            size,
            whose: self.whose,
            since: self.since,
            horizon,
            found: Vec::new(),
            versions_read: 0,
            bytes_read: 0,
            failure: None,
        };
        while !step.is_spent() {
            self.next = match &self.next {
                ScanPlace::Rows(start) => self.read_rows(store, start.clone(), &mut step)?,
                ScanPlace::Versions(key, before) => {
                    let older = store.get(key, before.previous())?.filter(|older| older.position < *before);
                    older.and_then(|older| step.take(key, older)).map_or_else(|| after(key), |at| resume(key, at))
                }
                ScanPlace::Finished => break,
            };
        }
        self.read = StepSize { versions: step.versions_read, bytes: step.bytes_read };
        step.failure.map_or(Ok(step.found), Err)
    }

    /// Each member bales its receipts in its own time. So a place among them holds here only if they are all rows.
    fn allow_for_bales(&mut self, store: &dyn Store) -> Result<(), DiskError> {
        let key = self.next.key().filter(|key| key.len() >= Fragment::BYTES);
        let Some(stack) = key.and_then(|key| Stack::of(key)) else { return Ok(()) };
        store.versions(&stack.bales(), &mut |_, _| {
            self.next = ScanPlace::Rows(stack.span().start);
            ControlFlow::Break(())
        })
    }

    fn read_rows(&self, store: &dyn Store, start: Bytes, step: &mut Step) -> Result<ScanPlace, DiskError> {
        let (mut next, mut row, mut skipped) = (ScanPlace::Finished, Vec::new(), 0);
        // The position of the row's last version, for as long as older ones are wanted.
        let mut wanted_before = None;
        store.versions(
            &Span { start, end: Bytes::from_static(&[u8::MAX; Fragment::BYTES]) },
            &mut |key, version| {
                if key != row {
                    let fragment = Fragment::of(key);
                    if !(step.is_wanted)(fragment) {
                        step.count(key, &version);
                        next = ScanPlace::Rows(fragment.span().end);
                        return ControlFlow::Break(());
                    }
                    key.clone_into(&mut row);
                    (wanted_before, skipped) = (Some(Position::MAX), 0);
                }
                if wanted_before.is_some() {
                    wanted_before = step.take(key, version);
                } else {
                    step.count(key, &version);
                    skipped += 1;
                }
                #[cfg(debug_assertions)]
                if crate::Mistake::ReseedStopsInsideRow.is_planted() && step.is_spent() {
                    wanted_before = None;
                }
                if step.is_spent() || skipped == SKIPPED_MAX {
                    next = wanted_before.map_or_else(|| after(key), |at| resume(key, at));
                    return ControlFlow::Break(());
                }
                ControlFlow::Continue(())
            },
        )?;
        Ok(next)
    }
}

impl Step<'_> {
    fn is_spent(&self) -> bool {
        self.versions_read >= self.size.versions || self.bytes_read >= self.size.bytes
    }

    fn count(&mut self, key: &[u8], version: &Version) {
        self.versions_read += 1;
        self.bytes_read += key.len() + version.value.as_ref().map_or(0, Bytes::len);
    }

    /// Keeps `version` if the holder may lack it. Returns its position if the holder may need older ones too.
    fn take(&mut self, key: &[u8], version: Version) -> Option<Position> {
        self.count(key, &version);
        if let Some(stack) = Stack::of_bale(key) {
            #[cfg(debug_assertions)]
            if crate::Mistake::ScanSkipsBales.is_planted() {
                return None;
            }
            match (version.position >= self.since).then(|| unpack_bale(stack, &version)) {
                Some(Ok(receipts)) => receipts.into_iter().for_each(|(key, version)| _ = self.take(&key, version)),
                Some(Err(error)) => self.failure = Some(error),
                None => {}
            }
            return None;
        }
        let Version { position, number, value } = version;
        if self.whose.includes(self.placement, Fragment::of(key), position) && position >= self.since {
            let operation = if value.is_some() { Operation::Update } else { Operation::Delete };
            let write = Write { key: Bytes::copy_from_slice(key), operation, number, value: value.unwrap_or_default() };
            self.found.push((position, write));
        }
        // The history of notes is never collected, and is read at any position.
        (position > self.since && (position > self.horizon || Fragment::of(key).is_schema())).then_some(position)
    }
}

fn after(key: &[u8]) -> ScanPlace {
    ScanPlace::Rows([key, &[0]].concat().into())
}

fn resume(key: &[u8], before: Position) -> ScanPlace {
    ScanPlace::Versions(Bytes::copy_from_slice(key), before)
}
