//! Cuts a stretch of the stream down for its holders, once for all those that get the same part of it.
//!
//! A hub has scores of holders. Nearly all of them stand at the same record and hold the same tables.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::{Fragment, Placement, SiteId};
use tidemark_wire::promises::Sites;
use tidemark_wire::records::Records;
use tidemark_wire::stream::{Item, Record, StreamNumber};

/// Those of one poll, by the first and the last record of their stretch.
#[derive(Default)]
pub(super) struct Parts(BTreeMap<(StreamNumber, StreamNumber), Stretch>);

struct Stretch {
    /// All that [`Item::part_for`] goes by: the fragments of its rows, and whom its notices are for.
    fragments: BTreeSet<Fragment>,
    addresses: BTreeSet<Sites>,
    /// By which of those concern the holders. Each has its size.
    parts: BTreeMap<Vec<bool>, (Records<Record>, usize)>,
}

impl Parts {
    /// What `holders` get of `records`, which have no gaps, and its size.
    pub fn of(
        &mut self,
        records: &[Cow<Record>],
        holders: &[SiteId],
        placement: &Placement,
    ) -> (Records<Record>, usize) {
        let Some((first, last)) = records.first().zip(records.last()) else { return Default::default() };
        let Stretch { fragments, addresses, parts } =
            self.0.entry((first.number, last.number)).or_insert_with(|| Stretch::new(records));
        let are_held = fragments.iter().map(|&fragment| holders.iter().any(|&site| placement.receives(site, fragment)));
        let are_addressed = addresses.iter().map(|to| to.iter().any(|site| holders.contains(site)));
        let cut = || {
            let part = Vec::from_iter(records.iter().filter_map(|record| record.part_for(holders, placement)));
            let bytes = part.iter().map(Record::bytes).sum();
            (Records::shared(part), bytes)
        };
        parts.entry(are_held.chain(are_addressed).collect()).or_insert_with(cut).clone()
    }
}

impl Stretch {
    fn new(records: &[Cow<Record>]) -> Self {
        let (mut fragments, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        for item in records.iter().flat_map(|record| &record.items) {
            match item {
                Item::Update(update) => fragments.extend(update.fragments()),
                Item::Notice { to, .. } => drop(addresses.insert(to.clone())),
                Item::Piece { piece, .. } => drop(fragments.insert(piece.fragment())),
                Item::Discard { fragments: discarded, .. } => fragments.extend(discarded),
            }
        }
        Self { fragments, addresses, parts: BTreeMap::new() }
    }
}
