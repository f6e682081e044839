//! How a run finds the receipts that are in [bales](crate::bale). It must look there before it reads their rows.

use std::ops::ControlFlow;

use bytes::Bytes;
use tidemark_base::{Access, Fragment, Position, Span, Stop, TracedRequest};

use super::{GET_UNITS, Run, SCANNED_ROW_UNITS};
use crate::bale::MARK;
use crate::{Stack, Version, unpack_bale};

/// One look-up goes through this much at most, and one page of ids is made of this much.
const READ_BYTES_MAX: usize = 64 << 10;

/// A bale's key, and its receipts.
type Unpacked = (Bytes, Vec<(Bytes, Version)>);

impl Run<'_> {
    /// The newest version, at or before `at`, that a bale has of the receipt with this `key`.
    pub(super) fn baled_receipt(&mut self, key: &[u8], at: Position) -> Result<Option<Version>, Stop> {
        let Some(stack) = Stack::of(key).filter(|&it| self.rows.store.has_bales(it)) else { return Ok(None) };
        let (bales, has_more) = self.first_bales(stack, &stack.bales())?;
        if has_more {
            self.rows.store.unbale(stack);
            return Err(Stop::Withheld(Fragment::requests(self.rows.placement.owner_of(stack.issuer))));
        }
        let found = bales.into_iter().flat_map(|it| it.1).filter(|(other, it)| other == key && it.position <= at);
        Ok(found.map(|it| it.1).max_by_key(|it| it.position))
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
                (*bales, has_more) = self.first_bales(stack, &rest)?;
                let is_listed = |(key, it): &&(Bytes, Version)| {
                    (self.view.retention.requests_from..=self.at).contains(&it.position)
                        && !self.is_of_unfinished_reseed(key, it.position)
                };
                let mut ids = Vec::new();
                for (bale, receipts) in bales {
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
    fn first_bales(&mut self, stack: Stack, span: &Span) -> Result<(Vec<Unpacked>, bool), Stop> {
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
        let unpack = |(key, bale)| Ok((key, unpack_bale(stack, &bale)?));
        let unpacked = read.and_then(|()| bales.into_iter().map(unpack).collect());
        let unpacked: Vec<Unpacked> = unpacked.map_err(|error| self.fail(error))?;
        self.spend(GET_UNITS + SCANNED_ROW_UNITS * unpacked.iter().map(|it| it.1.len() as u32).sum::<u32>())?;
        Ok((unpacked, has_more))
    }
}
