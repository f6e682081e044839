//! How a run finds the receipts that are in [bales](crate::bale). It must look there before it reads their rows.

use std::ops::ControlFlow;

use bytes::Bytes;
use tidemark_base::{Access, Fragment, Position, Span, Stop, TracedRequest};

use super::{GET_UNITS, Run, SCANNED_ROW_UNITS};
use crate::bale::{MARK, search_bale};
use crate::{Stack, Version, unpack_bale};

/// So much is read at a time, and one page of ids is made of this much.
const READ_BYTES_MAX: usize = 64 << 10;
const BYTES_PER_UNIT: usize = 64;

impl Run<'_> {
    /// The newest version, at or before `at`, that a bale has of the receipt with this `key`. That takes long if there are many, so a site
    /// has [made rows of them](crate::baling) by now, unless every member has missed its time for that.
    pub(super) fn baled_receipt(&mut self, key: &[u8], at: Position) -> Result<Option<Version>, Stop> {
        let Some(stack) = Stack::of(key).filter(|&it| self.rows.store.has_bales(it)) else { return Ok(None) };
        let mut rest = Span { start: stack.bales_before(self.view.retention.requests_from).end, ..stack.bales() };
        let mut found = Vec::new();
        loop {
            let (bales, has_more) = self.first_bales(&rest)?;
            for (_, bale) in &bales {
                found.extend(search_bale(stack, bale, key).map_err(|error| self.fail(error))?);
            }
            let Some((last, _)) = bales.last().filter(|_| has_more) else { break };
            rest.start = [last, &[0][..]].concat().into();
            self.rows.store.unbale(stack);
        }
        Ok(found.into_iter().filter(|it| it.position <= at).max_by_key(|it| it.position))
    }

    /// The ids in the next few bales of the rising `stacks`, after a `place`. Those of one bale have one place, which is below that of
    /// any row. It means something only to this store.
    pub(super) fn baled_ids(
        &mut self,
        stacks: impl Iterator<Item = Stack>,
        place: &[u8],
    ) -> Result<Vec<TracedRequest>, Stop> {
        let Some(after) = place.strip_prefix(&MARK).or(place.is_empty().then_some(&[])) else { return Ok(Vec::new()) };
        let mut after = Bytes::copy_from_slice(after);
        for stack in stacks {
            let mut has_more = true;
            while has_more {
                let (Span { start, end }, bales) = (stack.bales(), &mut Vec::new());
                let rest = Span { start: start.max([&after[..], &[0]].concat().into()), end };
                (*bales, has_more) = self.first_bales(&rest)?;
                let mut ids = Vec::new();
                for (bale, contents) in bales {
                    let receipts = unpack_bale(stack, contents).map_err(|error| self.fail(error))?;
                    self.spend(SCANNED_ROW_UNITS * receipts.len() as u32)?;
                    let is_listed = |(key, it): &&(Bytes, Version)| {
                        (self.view.retention.requests_from..=self.at).contains(&it.position)
                            && !self.is_of_unfinished_reseed(key, it.position)
                    };
                    let place = Bytes::from([&MARK, &bale[..]].concat());
                    let keys = receipts.iter().filter(is_listed).filter_map(|(key, _)| Fragment::id_of_receipt(key));
                    ids.extend(keys.map(|key| TracedRequest { place: place.clone(), key }));
                    after = bale.clone();
                }
                if !ids.is_empty() {
                    return Ok(ids);
                }
            }
        }
        Ok(Vec::new())
    }

    /// Also says whether `span` has any more.
    fn first_bales(&mut self, span: &Span) -> Result<(Vec<(Bytes, Version)>, bool), Stop> {
        let (mut bales, mut bytes, mut has_more) = (Vec::new(), 0, false);
        let read = self.rows.store.versions(span, &mut |key, bale| {
            has_more = bytes >= READ_BYTES_MAX;
            if has_more {
                return ControlFlow::Break(());
            }
            bytes += bale.value.as_ref().map_or(0, Bytes::len);
            bales.push((Bytes::copy_from_slice(key), bale));
            ControlFlow::Continue(())
        });
        read.map_err(|error| self.fail(error))?;
        self.spend(GET_UNITS + (bytes / BYTES_PER_UNIT) as u32)?;
        Ok((bales, has_more))
    }
}
