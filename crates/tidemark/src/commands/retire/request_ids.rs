//! Gives the heir a lost site's request ids from a backup.
//!
//! They come before any row, so that no request runs twice. The heir confirms only those that its copies cover. Each of the others
//! is settled once the rows have been loaded: either all its writes are there now, or it stays in doubt, also in any backup of the heir.
//! An id that does not say where it wrote is presumed to have written all that its site could, and that had no copy.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::{Doubt, Fragment, Placement, Position, Provenance, SiteId};

use super::from_backup::{Backup, Target};
use super::gathered::Part;
use crate::commands::backup::requests;
use crate::commands::backup::restore::Cluster;
use crate::commands::load::Progress;

impl Backup {
    /// That does no harm if the heir has them already.
    pub fn load_request_ids(&self, to: &Target) -> anyhow::Result<()> {
        let placement = &to.placement;
        for (place, gathered) in to.gathered.iter().enumerate() {
            let (owners, first) = (to.owners_of_ids(place), gathered.first());
            let progress = Progress::open(&to.file(first, "requests"), "request ids", &to.folder)?;
            let (mut cluster, backup) = (to.cluster(progress)?, self.of(first));
            let mut presumed = to.presumed_parts(place);
            presumed.retain(|_, (_, parts)| !parts.is_empty());
            let mark = |owner: &str, record: &[u8]| {
                if let Some((site, parts)) = presumed.get(owner).filter(|_| Provenance::of(record).is_none()) {
                    let (position, doubt) = (Some(Position::MIN), Some(Doubt::UntilLoaded));
                    return Some(Provenance::set(
                        record,
                        Some(Provenance { site: *site, parts: parts.clone(), position, doubt }),
                    ));
                }
                let doubt = |it: &Provenance| it.doubt.or_else(|| Self::doubt_at_first(it, placement));
                Some(Provenance::replace(record, |it| Some(Provenance { doubt: doubt(&it), ..it })))
            };
            requests::restore(&backup.manifest, &backup.path, Some(&owners), Some(&mark), &mut cluster)?;
            cluster.progress.finish()?;
        }
        Ok(())
    }

    fn doubt_at_first(provenance: &Provenance, placement: &Placement) -> Option<Doubt> {
        let is_inherited = is_long_gone(provenance.site, placement);
        let has_no_copy = |&part: &Part| {
            let key = placement.key_of(Fragment::any_of(part));
            let mut losses = placement.spec().losses().filter(|loss| is_inherited || loss.site == provenance.site);
            placement.cut(provenance.site, part).is_some_and(|cut| !cut.has_copy)
                || losses.any(|loss| loss.holders.get(&key).is_some_and(Vec::is_empty))
        };
        provenance.parts.iter().any(has_no_copy).then_some(Doubt::UntilLoaded)
    }

    /// Comes after the rows of the lost `sites`. `torn` are the transactions of which a last write was left out. `is_loaded` says
    /// whether all this backup's rows of an owner have been loaded where they had no copy.
    ///
    /// Those rows may be of a site that was lost long before. Its ids are settled too, if they come from its own backup.
    pub(super) fn settle_request_ids(
        &self,
        (to, place): (&Target, usize),
        torn: &BTreeSet<Position>,
        is_loaded: impl Fn(&str) -> bool + Sync,
        cluster: &mut Cluster,
    ) -> anyhow::Result<()> {
        let (placement, sites) = (&to.placement, to.gathered[place].sites());
        let mut presumed = to.presumed_parts(place);
        presumed.retain(|_, (_, parts)| parts.iter().all(|part| is_loaded(placement.owner_name(part.1))));
        let has_no_copy =
            |&part: &Part| sites.iter().any(|&it| placement.cut(it, part).is_some_and(|cut| !cut.has_copy));
        let is_back = |part: &Part| has_no_copy(part) && is_loaded(placement.owner_name(part.1));
        let settle = |owner: &str, record: &[u8]| {
            if presumed.contains_key(owner) && !record.is_empty() && Provenance::of(record).is_none() {
                return Some(Provenance::set(record, None));
            }
            let provenance = Provenance::of(record).filter(|it| it.doubt.is_none());
            let Provenance { site, parts, position, .. } = provenance?;
            let is_inherited = is_long_gone(site, placement)
                && parts.iter().any(has_no_copy)
                && parts.iter().all(|it| !has_no_copy(it) || is_back(it));
            let lacks =
                |&part: &Part| placement.cut(site, part).is_some_and(|cut| !position.is_some_and(|it| cut.covers(it)));
            let lacking = Vec::from_iter(parts.into_iter().filter(lacks));
            if lacking.is_empty() {
                return is_inherited.then(|| Provenance::replace(record, |_| None));
            }
            let is_own = self.trusts_names || placement.site_name(site) == owner;
            if !is_own || !is_inherited && !sites.contains(&site) {
                return None;
            }
            let after = self.manifest.last_writes.get(placement.site_name(site)).and_then(|it| it.1.parse().ok());
            let has_all = position > after && position.is_some_and(|it| !torn.contains(&it));
            let (uncopied, copied): (Vec<_>, Vec<_>) = lacking.into_iter().partition(has_no_copy);
            if !copied.iter().all(|&part| has_all && self.continues(placement, site, part)) {
                return Some(Provenance::replace(record, |it| Some(Provenance { doubt: Some(Doubt::AtHeir), ..it })));
            }
            // Otherwise a later run may load them.
            uncopied.iter().all(is_back).then(|| Provenance::replace(record, |_| None))
        };
        requests::restore(&self.manifest, &self.path, None, Some(&settle), cluster).map(drop)
    }
}

impl Target {
    /// A lost site may have become the heir of one of these after the backup.
    fn owners_of_ids(&self, place: usize) -> Vec<String> {
        let (placement, gathered) = (&self.placement, &self.gathered[place]);
        let owners = gathered.sites().into_iter().map(|site| placement.owner_of(site)).chain(gathered.owners());
        owners.map(|it| placement.owner_name(it).to_owned()).collect()
    }

    /// For each retired site whose rows were first lost with the gathering at `place`: what it can have written that had no copy.
    fn presumed_parts(&self, place: usize) -> BTreeMap<&str, (SiteId, BTreeSet<Part>)> {
        let (placement, gathered) = (&self.placement, &self.gathered[place]);
        let earlier = BTreeSet::from_iter(self.gathered[place + 1..].iter().flat_map(|it| it.owners()));
        let sites = (&gathered.owners() - &earlier).into_iter().map(|it| SiteId(it.0));
        let of_site = |site| {
            let could_write = |it: &Part| it.1 == placement.owner_of(site) || placement.authors(it.1).contains(&site);
            (placement.site_name(site), (site, BTreeSet::from_iter(gathered.uncopied().filter(could_write))))
        };
        sites.filter(|&it| placement.is_retired(it)).map(of_site).collect()
    }
}

/// Whether the retirement of `site` ended before this one began.
fn is_long_gone(site: SiteId, placement: &Placement) -> bool {
    placement.is_retired(site)
        && placement.spec().losses().all(|loss| loss.site != site)
        && placement.gatherings().all(|it| !it.sites.contains(&site))
}
