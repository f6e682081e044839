//! The gatherings whose rows have yet to be accepted, and which of those rows had no copy.
//!
//! A further loss replaces the earlier ones in the placement. From format 11 on its lineage remembers them. For a cluster that has yet
//! to be upgraded, every run notes them in the operator's folder.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use tidemark_base::{LayoutId, Loss, OwnerId, Placement, SiteId, encoding};

use crate::local::Folder;

pub type Part = (LayoutId, OwnerId);
/// Each lost site with all that it could write, and whether that had a copy.
type Sites = Vec<(SiteId, BTreeMap<Part, bool>)>;

/// Lost sites whose rows are gathered together.
pub struct Gathered(Sites);

impl Gathered {
    /// The latest first, which is that of the placement's own losses.
    pub fn all(folder: &Folder, placement: &Placement) -> Vec<Self> {
        let Some(first) = &placement.spec().loss else { return Vec::new() };
        let of_loss = |loss: &Loss| {
            let held = loss.holders.iter().chain(&loss.leftovers);
            (loss.site, held.map(|(&part, sites)| (part, !sites.is_empty())).collect())
        };
        let mut all = vec![Self(placement.spec().losses().map(of_loss).collect())];
        for gathering in placement.earlier_gatherings() {
            let parts = |site| gathering.parts().filter_map(move |it| Some((it, placement.cut(site, it)?.has_copy)));
            all.push(Self(gathering.sites.iter().map(|&site| (site, parts(site).collect())).collect()));
        }
        let note = std::fs::read(note_in(folder)).ok().filter(|_| !first.earlier.is_empty());
        let (mut known, noted): (BTreeSet<SiteId>, Vec<Sites>) =
            note.and_then(|it| encoding::decode(&it).ok()).unwrap_or_default();
        known.extend(all[0].sites());
        // A folder that has missed a removal may have missed an acceptance too.
        if known == removed(placement) {
            let listed = BTreeSet::from_iter(all.iter().flat_map(Self::sites));
            all.extend(noted.into_iter().filter(|it| it.first().is_some_and(|it| !listed.contains(&it.0))).map(Self));
        }
        all
    }

    /// Must come before a further site is removed from `placement`.
    pub fn note(folder: &Folder, placement: &Placement) -> std::io::Result<()> {
        if placement.spec().loss.as_ref().is_none_or(|it| it.ends.is_none()) {
            return Ok(());
        }
        let all = Vec::from_iter(Self::all(folder, placement).into_iter().map(|it| it.0));
        if all.len() == placement.gatherings().count() {
            return Ok(());
        }
        let (path, new) = (note_in(folder), note_in(folder).with_extension("new"));
        std::fs::write(&new, encoding::encode(&(removed(placement), all)))?;
        std::fs::File::open(&new)?.sync_all()?;
        std::fs::rename(new, path)
    }

    /// Its files and its backup go by this site.
    pub fn first(&self) -> SiteId {
        self.0[0].0
    }

    pub fn sites(&self) -> Vec<SiteId> {
        self.0.iter().map(|it| it.0).collect()
    }

    pub fn owners(&self) -> BTreeSet<OwnerId> {
        self.0.iter().flat_map(|it| it.1.keys()).map(|part| part.1).collect()
    }

    pub fn uncopied(&self) -> impl Iterator<Item = Part> {
        self.0.iter().flat_map(|it| it.1.keys().copied()).filter(|&part| self.only_holder(part).is_some())
    }

    /// The lost site that wrote `part`, if no survivor had a copy of it.
    pub fn only_holder(&self, part @ (layout, owner): Part) -> Option<SiteId> {
        let of_site = |(site, parts): &(SiteId, BTreeMap<Part, bool>)| {
            Some((*site, *parts.get(&part).or(parts.get(&(layout.unless_named(), owner)))?))
        };
        self.0.iter().find_map(of_site).filter(|(_, has_copy)| !has_copy).map(|(site, _)| site)
    }
}

fn note_in(folder: &Folder) -> PathBuf {
    folder.path.join("retire.gathered")
}

fn removed(placement: &Placement) -> BTreeSet<SiteId> {
    placement.owners().map(|it| SiteId(it.0)).filter(|&it| placement.is_removed(it)).collect()
}
