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

use super::slices::Slices;
use crate::{DiskError, Stack, Store, Version};

/// A row's versions that are not wanted are stepped over up to this many, and then a seek is cheaper.
const SKIPPED_MAX: usize = 8;
/// It takes as long to unpack this much of a bale as to read and send one version.
const BALE_BYTES_A_VERSION: usize = 256;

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
    /// While `next` is among receipts of which some may be in bales.
    slices: Option<Slices>,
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
    /// The bales, which are mostly read for a few of their receipts.
    bytes_skimmed: usize,
}

impl Scan {
    pub fn new(whose: Whose, since: Position, next: ScanPlace) -> Self {
        let mut scan = Self { whose, since, read: StepSize { versions: 0, bytes: 0 }, next, slices: None };
        // The place may be from a store that has these receipts as rows.
        let key = scan.next.key().filter(|key| key.len() >= Fragment::BYTES);
        if let Some((stack, key)) = key.and_then(|key| Some((Stack::of(key)?, key.clone()))) {
            scan.next = scan.begin_slices(stack, &key);
        }
        scan
    }

    fn begin_slices(&mut self, stack: Stack, from: &Bytes) -> ScanPlace {
        ScanPlace::Rows(self.slices.insert(Slices::new(stack, from, self.since)).start())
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
        self.slices.take_if(|slices| !is_wanted(slices.stack.fragment));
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
            bytes_skimmed: 0,
        };
        while !step.is_spent() {
            if let Some(slices) = self.slices.as_mut().filter(|slices| slices.end_of_rows().is_none()) {
                let receipts_min = size.versions.saturating_mul(size.versions);
                slices.read_bales(store, receipts_min, &mut |bytes, receipts| step.take_baled(bytes, receipts))?;
                continue;
            }
            self.next = match self.next.clone() {
                ScanPlace::Rows(start) => self.read_rows(store, start, &mut step)?,
                ScanPlace::Versions(key, before) => {
                    let older = store.get(&key, before.previous())?.filter(|older| older.position < before);
                    older.and_then(|older| step.take(&key, older)).map_or_else(|| after(&key), |at| resume(&key, at))
                }
                ScanPlace::Finished => break,
            };
        }
        // The pace is meant for the holder and the line, which get nothing of what is only skimmed.
        let versions = step.versions_read + step.bytes_skimmed / BALE_BYTES_A_VERSION / 32;
        self.read = StepSize { versions, bytes: step.bytes_read };
        Ok(step.found)
    }

    fn read_rows(&mut self, store: &dyn Store, start: Bytes, step: &mut Step) -> Result<ScanPlace, DiskError> {
        let (mut next, mut row, mut skipped) = (ScanPlace::Finished, Vec::new(), 0);
        // The position of the row's last version, for as long as older ones are wanted.
        let (mut wanted_before, mut baled) = (None, None);
        let end = self.slices.as_ref().and_then(Slices::end_of_rows).cloned();
        store.versions(
            &Span { start, end: end.clone().unwrap_or(Bytes::from_static(&[u8::MAX; Fragment::BYTES])) },
            &mut |key, version| {
                if key != row {
                    let fragment = Fragment::of(key);
                    if !(step.is_wanted)(fragment) {
                        step.count(key, &version);
                        next = ScanPlace::Rows(fragment.span().end);
                        return ControlFlow::Break(());
                    }
                    baled = Stack::of_bale(key);
                    if baled.is_some() {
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
        Ok(match (baled, next, end) {
            (Some(stack), ..) => self.begin_slices(stack, &stack.span().start),
            (None, ScanPlace::Finished, Some(end)) => {
                self.slices = self.slices.take().and_then(Slices::advance);
                ScanPlace::Rows(end)
            }
            (None, next, _) => next,
        })
    }
}

impl Step<'_> {
    fn is_spent(&self) -> bool {
        self.versions_read + self.bytes_skimmed / BALE_BYTES_A_VERSION >= self.size.versions
            || self.bytes_read >= self.size.bytes
    }

    fn count(&mut self, key: &[u8], version: &Version) {
        self.versions_read += 1;
        self.bytes_read += key.len() + version.value.as_ref().map_or(0, Bytes::len);
    }

    fn take_baled(&mut self, bale_bytes: usize, receipts: Vec<(Bytes, Version)>) -> ControlFlow<()> {
        self.bytes_skimmed += bale_bytes;
        receipts.into_iter().for_each(|(key, version)| _ = self.take(&key, version));
        if self.is_spent() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    /// Keeps `version` if the holder may lack it. Returns its position if the holder may need older ones too.
    fn take(&mut self, key: &[u8], version: Version) -> Option<Position> {
        self.count(key, &version);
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
