//! Chooses what to read for the rows of lost sites. Each is read up to a position of its own, so this is no moment of the cluster's.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use tidemark_base::{Formats, Position};

use super::{Choice, Inventory};
use crate::layout::Segment;

impl Inventory<'_> {
    /// The last position at or before `limit` that `site` has saved.
    pub fn reached_by(&self, site: &str, limit: Position) -> Option<Position> {
        self.stretches().filter(|&(it, from, _)| it == site && from <= limit).map(|(.., end)| end.min(limit)).max()
    }

    /// `lost` says how far each lost site is read. The `survivors` may have written those rows before, so one that can still catch
    /// up must do so. One that has a gap there never will. It is read as far as it goes, as is a site that is gone.
    pub fn salvage(
        &mut self,
        lost: &BTreeMap<String, Position>,
        survivors: &BTreeSet<String>,
    ) -> anyhow::Result<Choice> {
        self.soundly(|it| it.choose_for(lost, survivors))
    }

    fn choose_for(&self, lost: &BTreeMap<String, Position>, survivors: &BTreeSet<String>) -> anyhow::Result<Choice> {
        let mut sites = BTreeMap::new();
        for (site, &through) in lost {
            sites.insert(site.clone(), self.thread(site, through, None)?);
        }
        let (last, &position) = lost.iter().max_by_key(|(_, through)| **through).context("no site is lost")?;
        let name = sites[last].chain.segment(*sites[last].segments.last().expect("a segment has proved it"));
        let (company, file) = self.bucket.value::<Segment>(&name)?.in_force_at(position);
        let (file, format) = (self.bucket.value(&sites[last].chain.file(&file))?, company.format);
        ensure!(format <= Formats::KNOWN.newest, "its rows are in {format}; use the release that wrote them");
        // What an heir has inherited is in its own backup only from its next base on.
        let may_lack_heritage = sites.values().any(|it| !it.base.coverage.has_heritage(&company.removed));
        let others = company.sites.iter().chain(company.removed.iter().filter(|_| may_lack_heritage));
        for site in others.filter(|site| !lost.contains_key(*site)) {
            let is_behind = survivors.contains(site) && self.reached_by(site, Position::MAX) < Some(position);
            let through = if is_behind { Some(position) } else { self.reached_by(site, position) };
            let Some(through) = through else { continue };
            ensure!(self.sites.contains_key(site), "{site} has saved nothing");
            sites.insert(site.clone(), self.thread(site, through, None)?);
        }
        self.cover_former_owners(&mut sites)?;
        let (unaccepted, removed) = (company.unaccepted, company.removed);
        Ok(Choice {
            position,
            file,
            unaccepted,
            incomplete: lost.keys().cloned().collect(),
            format,
            removed,
            sites,
            sequels: Vec::new(),
        })
    }
}
