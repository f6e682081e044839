//! A write that has waited for the standby is answered with success only once another site has stored it.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_base::{Fragment, LayoutId, NodeId, Placement, Position, SiteId};
use tidemark_core::{Batch, Finished};

use super::{Violation, ensure};
use crate::coverage::Path;
use crate::program::{Observation, Op, Transcript, decode};
use crate::simulation::Simulation;

/// By site and key: the last version that it has stored.
pub type Stored = BTreeMap<(SiteId, Bytes), Position>;

impl Simulation {
    /// No dice are thrown, so that the clients' other choices do not depend on the standbys.
    pub(crate) fn awaits_standby(&self, site: SiteId) -> bool {
        let name = self.placement().site_name(site);
        self.history.submissions.len().is_multiple_of(4)
            && self.mix.plans().any(|plan| plan.placement.spec().standbys.contains_key(name))
    }

    pub(crate) fn note_stored_at_standbys(&mut self, node: NodeId, batch: &Batch) {
        if self.has_standbys() {
            for (key, version) in &batch.versions {
                let last = self.history.stored.entry((node.site, Bytes::copy_from_slice(key))).or_default();
                *last = version.position.max(*last);
            }
        }
    }

    /// The rows of a large update are stored later than its pieces, and a row that is deleted again may never be. Those of a change
    /// of the schema are in the control log, which the answer also waits for.
    pub(crate) fn check_standby_has(&mut self, id: u64, finished: &Finished) -> Result<(), Violation> {
        let submission = &self.history.submissions[&id];
        let deletes = submission.program.ops.iter().any(|op| matches!(op, Op::Delete(..)));
        let is_promised = submission.awaits_standby && submission.writes() && finished.absent.is_empty();
        // The answer has each row that is written, and the receipt has the answer.
        let may_be_large =
            3 * finished.answer.len() + 64 * submission.program.ops.len() > self.mix.tuning.sizes.piece_bytes;
        if !is_promised || deletes || may_be_large || finished.position.is_prepared() {
            return Ok(());
        }
        let site = submission.node.site;
        for observation in decode::<Transcript>(&finished.answer) {
            let Observation::Put { key, .. } = observation else { continue };
            let Fragment { table, owner } = Fragment::of(&key);
            let stands_by = |other, placement: &Placement| {
                let owners = [owner, placement.owner_of(site)];
                let mut known = placement.owners().filter(|it| owners.contains(it));
                // An heir takes the place of a standby that is retired.
                let is_in_place_of = |standby| {
                    let (standby, heir) = (placement.site_name(standby), self.placement().site_name(other));
                    self.retiring.heirs.contains(&(standby.into(), heir.into()))
                };
                known.any(|it| {
                    placement.standby_of(it).is_some_and(|standby| standby == other || is_in_place_of(standby))
                        || placement.writers(it).contains(&other)
                })
            };
            let has_it = |other| {
                other != site
                    && self.history.stored.get(&(other, key.clone())) >= Some(&finished.position)
                    && self.mix.plans().any(|plan| stands_by(other, &plan.placement))
            };
            ensure!(
                table.layout < LayoutId::PRIVATE || self.placement().sites().any(has_it),
                Durability,
                "T{id} has waited for the standby, which lacks {key:?} at {}",
                finished.position
            );
        }
        self.coverage.reach(Path::StandbyAwaited);
        Ok(())
    }

    fn has_standbys(&self) -> bool {
        self.mix.plans().any(|plan| !plan.placement.spec().standbys.is_empty())
    }
}
