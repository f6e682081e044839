//! Goes through one stack of receipts in ranges of their keys, so that a scan has places among them that hold in any member's store.
//!
//! Each member cuts its bales at other receipts, and any bale may have any key. So each slice reads all the bales, takes the receipts
//! in its range, and then leaves the rows of that range to the scan. A first reading finds where the slices should end.

use std::ops::ControlFlow;

use bytes::Bytes;
use tidemark_base::{Position, Span};

use crate::{DiskError, Stack, Store, Version, unpack_bale};

/// Reading the bales again costs a small part of what sending their receipts does.
const SLICES_MAX: usize = 8;
const SAMPLES_A_BALE: usize = 8;
const SAMPLES_MAX: usize = 512;

pub(super) struct Slices {
    pub stack: Stack,
    /// All of the bales that may have a wanted receipt, and those of them that this reading has yet to come to.
    bales: Span,
    unread: Option<Span>,
    /// Of the present slice.
    start: Bytes,
    /// Of that and the later ones, which come first. There are none during the first reading.
    ends: Vec<Bytes>,
    sample: Sample,
}

/// Keys from bales that are evenly spaced.
struct Sample {
    keys: Vec<Bytes>,
    spacing: usize,
    bale_count: usize,
    receipt_count: usize,
}

impl Slices {
    /// The receipts before the key `from`, or before the position `since`, are not wanted.
    pub fn new(stack: Stack, from: &Bytes, since: Position) -> Self {
        let bales = Span { start: stack.bales_before(since).end, ..stack.bales() };
        Self {
            stack,
            unread: Some(bales.clone()),
            start: from.max(&bales.end).clone(),
            bales,
            ends: Vec::new(),
            sample: Sample { keys: Vec::new(), spacing: 1, bale_count: 0, receipt_count: 0 },
        }
    }

    pub fn start(&self) -> Bytes {
        self.start.clone()
    }

    /// Where the present slice ends, once all that the bales have of it has been taken.
    pub fn end_of_rows(&self) -> Option<&Bytes> {
        self.ends.last().filter(|_| self.unread.is_none())
    }

    /// The next slice, if there is one.
    pub fn advance(mut self) -> Option<Self> {
        (self.start, self.unread) = (self.ends.pop()?, Some(self.bales.clone()));
        (!self.ends.is_empty()).then_some(self)
    }

    /// Shows `visit` the size of each bale with its receipts in the present slice, until that breaks. A slice has about `receipts_min` or more.
    pub fn read_bales(
        &mut self,
        store: &dyn Store,
        receipts_min: usize,
        visit: &mut dyn FnMut(usize, Vec<(Bytes, Version)>) -> ControlFlow<()>,
    ) -> Result<(), DiskError> {
        let (Some(span), mut outcome) = (self.unread.take(), Ok(())) else { return Ok(()) };
        store.versions(&span, &mut |key, bale| {
            let bytes = bale.value.as_ref().map_or(0, Bytes::len);
            let flow = match self.wanted_in(&bale) {
                Ok(receipts) => visit(bytes, receipts),
                Err(error) => {
                    outcome = Err(error);
                    ControlFlow::Break(())
                }
            };
            self.unread = flow.is_break().then(|| Span { start: [key, &[0]].concat().into(), end: span.end.clone() });
            flow
        })?;
        if self.unread.is_none() && self.ends.is_empty() {
            self.ends = self.sample.boundaries(receipts_min).filter(|key| *key > self.start).collect();
            self.ends.insert(0, self.stack.span().end);
            self.unread = Some(self.bales.clone());
        }
        outcome
    }

    fn wanted_in(&mut self, bale: &Version) -> Result<Vec<(Bytes, Version)>, DiskError> {
        let Some(end) = self.ends.last() else { return self.sample.add(self.stack, bale).map(|()| Vec::new()) };
        let mut receipts = unpack_bale(self.stack, bale)?;
        receipts.retain(|(key, _)| (&self.start..end).contains(&key));
        #[cfg(debug_assertions)]
        receipts.retain(|_| !crate::Mistake::ScanSkipsBales.is_planted());
        Ok(receipts)
    }
}

impl Sample {
    fn add(&mut self, stack: Stack, bale: &Version) -> Result<(), DiskError> {
        if self.bale_count.is_multiple_of(self.spacing) {
            let receipts = unpack_bale(stack, bale)?;
            self.receipt_count += receipts.len() * self.spacing;
            let spacing = receipts.len().div_ceil(SAMPLES_A_BALE).max(1);
            self.keys.extend(receipts.into_iter().step_by(spacing).map(|(key, _)| key));
        }
        if self.keys.len() > SAMPLES_MAX {
            (self.keys, self.spacing) = (self.keys.iter().step_by(2).cloned().collect(), 2 * self.spacing);
        }
        self.bale_count += 1;
        Ok(())
    }

    /// The keys between the slices, falling.
    fn boundaries(&mut self, receipts_min: usize) -> impl Iterator<Item = Bytes> {
        self.keys.sort();
        self.keys.dedup();
        let count = (self.receipt_count / receipts_min.max(1)).min(SLICES_MAX).min(self.keys.len());
        let keys = std::mem::take(&mut self.keys);
        (1..count).rev().map(move |slice| keys[slice * keys.len() / count].clone())
    }
}
