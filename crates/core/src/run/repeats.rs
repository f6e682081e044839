//! What a run finds out about earlier tries of its request.

use std::collections::BTreeSet;

use tidemark_base::{Access, ClusterView, Fate, Fragment, LayoutId, Mode, Position, Provenance, SiteId, Stop, Trace};

use super::{FirstTry, GET_UNITS, Run};

impl Run<'_> {
    /// The id with this key has a `record`, which was written at `position`.
    pub(super) fn note_first_try(&mut self, id_key: &[u8], position: Position, record: &[u8]) -> Result<(), Stop> {
        let is_own = self.placement().is_committer(self.site(), position) && !self.is_restored(id_key)?;
        let provenance = Provenance::of(record);
        let mut first = FirstTry { position, parts: provenance.map(|it| it.parts), is_own };
        if let Some(other) = self.repeats.take() {
            first.position = position.max(other.position);
            first.parts = first.parts.zip(other.parts).map(|(own, others)| &own | &others);
            first.is_own |= other.is_own;
        }
        self.repeats = Some(first);
        Ok(())
    }

    fn is_restored(&mut self, id_key: &[u8]) -> Result<bool, Stop> {
        let everywhere = Fragment::receipts((LayoutId::HOME, Fragment::of(id_key).owner));
        Ok(self.receipt_in(everywhere, id_key)?.is_some_and(|(_, it)| it.parts.is_empty()))
    }

    /// See [`Access::uses_elsewhere`].
    ///
    /// Neither needs the read rule. A receipt comes with its rows, so a run that has seen a write of the first try finds it. And no
    /// site is sent to an heir before that has all that was committed ahead of the fence.
    pub(super) fn find_uses_elsewhere(
        &mut self,
        id_key: &[u8],
        earlier: &[Fragment],
    ) -> Result<Vec<(SiteId, Trace)>, Stop> {
        let (placement, frontier, site) = (self.rows.placement, self.frontier, self.site());
        let ids_of = |home: SiteId| Fragment::requests(placement.owner_of(home));
        let key_at = |home| ids_of(home).key(&id_key[Fragment::BYTES..]);
        let is_foreign = |&home: &SiteId| placement.holding(site, ids_of(home)).is_none_or(|it| it.mode != Mode::Own);
        let mut uses = Vec::new();
        let passing = placement.homes_written_by(site).filter(is_foreign);
        for home in passing.filter(|&it| placement.receives(site, ids_of(it))) {
            self.spend(GET_UNITS)?;
            let version = self.rows.get(&key_at(home), Position::MAX).map_err(|error| self.fail(error))?;
            let trace = |position, record| Trace { position, record, outline: Default::default(), fate: Fate::Kept };
            uses.extend(version.and_then(|it| Some((home, trace(it.position, it.value?)))));
        }
        let is_shared = |it: &Fragment| it.table.layout >= LayoutId::PRIVATE && placement.authors(it.owner).len() > 1;
        // A repeat that sees what its first try wrote at one owner may go on to write at another.
        let may_be_written = |it: &Fragment| match placement.writers(it.owner).contains(&site) {
            true => is_shared(it),
            false => it.is_users() && self.destination_of(*it).is_some(),
        };
        let earlier = earlier.iter().copied().filter(|&it| self.view.context.holding(it).is_some());
        let read = self.reads.fragments().chain(earlier);
        for owner in BTreeSet::from_iter(read.filter(may_be_written).map(|it| it.owner)) {
            for home in placement.authors(owner).iter().copied().filter(is_foreign) {
                for receipts in frontier.receipts_from(home).filter(|it| it.placed_as().1 == owner) {
                    uses.extend(
                        self.receipt_in(receipts, &key_at(home))?.map(|(at, it)| (home, it.trace(at, Fate::Kept))),
                    );
                }
            }
        }
        Ok(uses)
    }
}
