//! Chooses what to read for the rows of lost sites. Each is read up to a position of its own, so this is no moment of the cluster's.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use bytes::Bytes;
use tidemark_base::{Formats, Position, encoding};
use tidemark_core::archive::{Coverage, Replay};

use super::{Choice, Inventory, Thread};
use crate::layout::{Segment, pop_row};

const TICK: std::time::Duration = std::time::Duration::from_micros(1);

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

    /// Shows the versions in `site`'s backup that are `after` one position and `through` another, each key's in their order. A base
    /// has no deletions, so it goes from one that is old enough, or else from the earliest that will do. Then it shows all of
    /// that, however old, and returns what it covers.
    pub fn versions_between(
        &self,
        site: &str,
        (after, through): (Position, Position),
        mut found: impl FnMut(&[u8], Position, Option<&[u8]>),
    ) -> anyhow::Result<Option<Coverage>> {
        let newest = self.thread(site, through, None)?;
        let bases = &self.sites[site][&newest.chain].bases;
        let from = bases.iter().skip(bases.partition_point(|it| it.0 <= after).saturating_sub(1));
        let mut threads =
            from.filter_map(|it| self.thread(site, through, Some(Position::end_of(it.0.tick + TICK))).ok());
        let is_old = |it: &Thread| it.base.coverage.position <= after;
        let chain = newest.chain.clone();
        let thread = threads.find(|it| it.chain == chain && (is_old(it) || self.read_rows(it).is_ok()));
        let thread = thread.unwrap_or(newest);
        for part in self.bucket.get_each(chain.parts(&thread.base).into_iter().filter(|_| !is_old(&thread)), 4) {
            let mut part = part?;
            while !part.is_empty() {
                let (key, position, value) = pop_row(&mut part).context("a base is malformed")?;
                found(&key, position, value.as_deref());
            }
        }
        let gap = (!is_old(&thread)).then(|| thread.base.coverage.clone());
        let Thread { base, segments, .. } = thread;
        let (after, mut replay, mut entry) = (after.max(base.coverage.position), Replay::default(), base.entry);
        let mut take = |excerpt: &Bytes| {
            replay.take(excerpt, |(key, it)| {
                if after < it.position && it.position <= through {
                    found(&key, it.position, it.value.as_deref());
                }
            })
        };
        base.staged.iter().try_for_each(&mut take)?;
        let contents = self.bucket.get_each(segments.iter().map(|&it| chain.segment(it)), 16);
        for (name, contents) in segments.iter().zip(contents) {
            let Segment { excerpts, .. } = encoding::decode_sharing(&contents?)?;
            excerpts.iter().filter(|it| it.entry > entry).try_for_each(|it| take(&it.items))?;
            entry = entry.max(name.last);
        }
        Ok(gap)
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
            let oldest = lost.keys().map(|it| &sites[it]).min_by_key(|it| it.base.coverage.position);
            let limit =
                self.removal_of(site, oldest.into_iter().filter(|_| company.removed.contains(site)), position)?;
            let through = if is_behind { Some(position) } else { self.reached_by(site, limit) };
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
            belated: BTreeSet::new(),
            sequels: Vec::new(),
        })
    }
}
