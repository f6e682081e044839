//! A base: the rows that a site writes, and the catalog, at one position. With the log after its [`Opening`] it stands in for all
//! of the site's earlier log.
//!
//! It waits for no other site. So it may lack the last writes of a group's other members, and its [`Coverage`] says from where on.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, OwnerId, Position, Span, Stage};
use tidemark_wire::stream::Item;

use crate::codec::encode;
use crate::read::Pin;
use crate::site::{SiteState, limits};
use crate::{DiskError, LogIndex, Stack, Version, View};

/// The entry after which a base needs the log.
pub struct Opening {
    pub entry: LogIndex,
    /// An excerpt, of the pieces that were staged by then.
    pub staged: Bytes,
    /// Nothing in the excerpts up to there is after this.
    newest: Position,
}

/// What a base can be trusted for.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Coverage {
    #[n(0)]
    pub position: Position,
    /// Of the placement, which was settled.
    #[n(1)]
    pub number: u32,
    /// The owners whose rows it has, each with the position through which it has every site's writes. It has all later deletions.
    #[n(2)]
    pub owners: BTreeMap<OwnerId, Position>,
    /// Those whose rows the site has once written, and no longer holds as a writer.
    #[n(3)]
    pub former_owners: BTreeSet<OwnerId>,
    /// How many sites had been removed. What is left of their rows is in their heirs' bases.
    #[n(4)]
    pub removed: usize,
}

impl Coverage {
    /// Whether it has what is left of the rows of all the sites that have been `removed`.
    pub fn has_heritage(&self, removed: &BTreeSet<String>) -> bool {
        self.removed >= removed.len()
    }
}

pub struct BaseScan {
    pub coverage: Coverage,
    view: Arc<View>,
    /// `None` at the end.
    next: Option<Bytes>,
    _pins: [Pin; 2],
}

impl Opening {
    /// Goes by the state that the site has last saved in the store. That may be replaced meanwhile, so try again after an error.
    pub fn of(view: &View) -> Result<Option<Self>, DiskError> {
        let Some(SiteState { applied, frontier, mut stages, .. }) = SiteState::saved_in(&*view.store)? else {
            return Ok(None);
        };
        stages.load_pieces(&*view.store)?;
        let pieces = stages.of(view.site()).flat_map(|(stage, it)| it.pieces.iter().map(move |it| (stage, it.clone())));
        let staged = encode(&Vec::from_iter(pieces.map(|(stage, piece)| Item::Piece { stage, piece })));
        let newest = frontier.position(tidemark_base::Lane::Early).max(view.frontier.changes.last_position());
        Ok((applied.index <= view.applied.index).then_some(Self { entry: applied.index, staged, newest }))
    }

    /// `None` if `view`, which is complete through `position`, is too early, or has left the window.
    pub fn scan(&self, view: &Arc<View>, position: Position) -> Option<BaseScan> {
        let (placement, site) = (view.context.placement(), view.site());
        let is_at_rest = view.context.stage() == Stage::Settled && placement.sealed_sites().next().is_none();
        if !is_at_rest || position < self.newest || view.frontier.has_gap_at(position) {
            return None;
        }
        let written = || placement.owners().filter(|&owner| placement.writers(owner).contains(&site));
        let is_shared = |owner| placement.writers(owner).len() > 1;
        let heard = match written().any(is_shared) {
            true => limits(placement, &view.frontier).into_iter().fold(position, Position::min),
            false => position,
        };
        // The second pin keeps the deletions.
        let pins = [view.readers.pin(position)?, view.readers.pin(view.retention.readable_at_or_before(heard)?)?];
        let owners = BTreeMap::from_iter(written().map(|it| (it, if is_shared(it) { heard } else { position })));
        let is_former = |owner: &OwnerId| placement.authors(*owner).contains(&site) && !owners.contains_key(owner);
        let coverage = Coverage {
            position,
            number: placement.spec().number,
            former_owners: placement.owners().filter(is_former).collect(),
            removed: placement.spec().heirs.keys().filter(|name| placement.site_named(name).is_none()).count(),
            owners,
        };
        Some(BaseScan { coverage, view: view.clone(), next: Some(Fragment::SCHEMA.span().start), _pins: pins })
    }
}

impl BaseScan {
    /// Shows about `bytes_max` of the next rows, in key order, and says whether any are left. `newest` is the node's view now.
    /// It shows none while the store has yet to get a large update, or to unbale the next receipts.
    pub fn step(
        &mut self,
        newest: &View,
        bytes_max: usize,
        mut found: impl FnMut(&[u8], &Version),
    ) -> Result<bool, DiskError> {
        let (view, Coverage { position, owners, .. }) = (&self.view, &self.coverage);
        let Some(start) = self.next.take_if(|_| newest.is_installed_through(*position)) else {
            return Ok(self.next.is_some());
        };
        let (mut bytes, mut shown, mut current) = (0, Vec::new(), None);
        let span = Span { start, end: Bytes::from_static(&[u8::MAX; Fragment::BYTES]) };
        view.store.versions(&span, &mut |key, version| {
            let fragment = Fragment::of(key);
            if current.replace(fragment) != Some(fragment) {
                let is_written = !fragment.is_schema()
                    && owners.contains_key(&fragment.owner)
                    && !view.frontier.is_dropped_by(fragment.table, *position);
                if !is_written && !fragment.is_catalog() {
                    self.next = Some(fragment.span().end);
                    return ControlFlow::Break(());
                }
            }
            // A receipt stands in for its id, which only the issuer's own base is sure to have.
            if Fragment::issuer_of(key) == Some(view.site()) {
                self.next = Some(fragment.key(&(view.site().0 + 1).to_be_bytes()));
                return ControlFlow::Break(());
            }
            if let Some(stack) = Stack::of_bale(key) {
                self.next = Some(stack.bales().start);
                return ControlFlow::Break(());
            }
            if version.position > *position || shown == key {
                return ControlFlow::Continue(());
            }
            if bytes >= bytes_max {
                self.next = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            key.clone_into(&mut shown);
            bytes += key.len() + version.value.as_ref().map_or(0, Bytes::len);
            if fragment.is_receipts() {
                if version.value.is_some() && version.position >= view.retention.requests_from {
                    found(key, &Version { value: Some(Bytes::new()), ..version });
                }
            } else if version.value.is_some() || fragment.is_schema() || version.position > owners[&fragment.owner] {
                found(key, &version);
            }
            ControlFlow::Continue(())
        })?;
        self.next.as_deref().and_then(Stack::of_bale).into_iter().for_each(|stack| view.store.unbale(stack));
        let is_intact = Arc::ptr_eq(&view.readers, &newest.readers) && view.readers.purges() == view.purges;
        match is_intact {
            true => Ok(self.next.is_some()),
            false => Err(DiskError::Failed("the placement or the store has changed meanwhile".into())),
        }
    }
}
