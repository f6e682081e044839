//! What is promised of the changes that are not fenced, which each site adopts in its own time. The serial replay holds all
//! other changes to their positions.
//!
//! The changes form one sequence, in position order, and each sees all before it. Any other transaction sees the catalog as
//! it stood after exactly one change before its position. That may be an old one, but no older than:
//!
//! - the schema under which any row that it reads was written, and the change that wrote it, if one did;
//! - a change that was acknowledged before it began, unless its site was named as absent. A read on a view may miss one
//!   that was acknowledged within the lag that it is told. A site that had been removed by then hears of no change, and no answer
//!   can name it. It may still show its catalog, so that an administrator can log in, but is excused for nothing else;
//! - a change whose position its client named in `tidemark.after`;
//! - what an earlier transaction saw that followed all older schemas, at its site or everywhere. A login at a site that had been
//!   removed when that transaction committed is not held to it, since "everywhere" no longer took in that site;
//! - an earlier change that held a fragment that it writes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_base::{Fragment, Placement, Position, SiteId};
use tidemark_core::Outcome;

use super::model::Model;
use super::{Concern, Violation};
use crate::coverage::{Coverage, Path};
use crate::history::History;
use crate::program::{Observation, Seen};

pub(super) struct Schemas<'a> {
    /// The catalog after each number of changes.
    catalogs: Vec<Model<'a>>,
    /// For each commit, a change that it is known to have run under, or to have made.
    ran_under: BTreeMap<Position, usize>,
    /// When each change was acknowledged, without which sites, and its id.
    acknowledged: Vec<(usize, Duration, Vec<SiteId>, u64)>,
    followed_at: BTreeMap<SiteId, usize>,
    /// What each change saw that followed the older schemas at all sites, and its id.
    followed_everywhere: Vec<(usize, u64)>,
    held: BTreeMap<Fragment, usize>,
}

/// One transaction.
pub(super) struct Use<'a> {
    pub site: SiteId,
    pub position: Position,
    /// `None` if it ran on a view, which may trail its site's leader.
    pub id: Option<u64>,
    /// When it began. For a read on a view, that is less the lag that it was told.
    pub current_at: Duration,
    pub commits: bool,
    /// See [`crate::Read::is_idle_login`].
    pub is_idle_login: bool,
    pub after: Option<Position>,
    pub transcript: &'a [Observation],
}

impl<'a> Schemas<'a> {
    pub fn new(placement: &'a Placement, thinned: BTreeSet<Fragment>) -> Self {
        let (ran_under, acknowledged, followed_at, followed_everywhere, held) = Default::default();
        let catalogs = vec![Model::new(placement, thinned)];
        Self { catalogs, ran_under, acknowledged, followed_at, followed_everywhere, held }
    }

    /// Transactions must come in position order.
    pub fn run(&mut self, it: &Use, history: &History, coverage: &mut Coverage) -> Result<(), Violation> {
        let of_catalog: Vec<_> = it.transcript.iter().filter(|seen| seen.fragment().is_schema()).cloned().collect();
        let newest = self.catalogs.len() - 1;
        let is_change = it.commits && of_catalog.iter().any(Observation::is_write);
        let oldest = if is_change { newest } else { self.oldest_allowed(it, history) };
        let mut tries = (oldest..=newest).rev().map(|number| (number, self.catalogs[number].run(&of_catalog)));
        let (number, writes) = match tries.next().expect("no bound is above the newest change") {
            (number, Ok(writes)) => (number, writes),
            (_, Err(wrong)) => tries.find_map(|(number, ran)| Some((number, ran.ok()?))).ok_or_else(|| {
                let words = format!("saw no catalog from change {oldest} to {newest}: at the last, it {}", wrong.words);
                Violation::new(Concern::Schema, words)
            })?,
        };
        coverage.reach_if(number < newest, Path::RanUnderOlderSchema);
        let mut known = oldest;
        if is_change {
            let mut next = self.catalogs[newest].clone();
            next.commit(it.position, writes);
            self.catalogs.push(next);
            known = newest + 1;
            if let Some(id) = it.id
                && let Some((at, Outcome::Finished(finished))) = &history.submissions[&id].ended
            {
                coverage.reach_if(!finished.absent.is_empty(), Path::SchemaChangedWithoutSome);
                self.acknowledged.push((known, *at, finished.absent.clone(), id));
            }
        }
        if it.commits {
            self.ran_under.insert(it.position, known);
        }
        for observation in it.transcript.iter().filter(|_| it.id.is_some()) {
            match *observation {
                Observation::Followed { all_sites: false } => drop(self.followed_at.insert(it.site, oldest)),
                Observation::Followed { all_sites: true } if is_change => {
                    coverage.reach(Path::FollowedAllSites);
                    self.followed_everywhere.extend(it.id.map(|id| (newest, id)));
                }
                Observation::Held(fragment) if is_change => drop(self.held.insert(fragment, known)),
                _ => {}
            }
        }
        Ok(())
    }

    fn oldest_allowed(&self, it: &Use, history: &History) -> usize {
        let rows = it.transcript.iter().flat_map(rows_seen);
        let by_rows = rows.filter_map(|row| self.ran_under.get(&row.position).copied());
        let writes = it.transcript.iter().filter(|seen| it.commits && seen.is_write());
        let by_holds = writes.filter_map(|write| self.held.get(&write.fragment()).copied());
        let is_known = |(_, at, absent, id): &&(_, Duration, Vec<SiteId>, u64)| {
            let is_excused =
                absent.contains(&it.site) || it.is_idle_login && history.made_without.contains(&(*id, it.site));
            *at < it.current_at && !is_excused
        };
        let by_answer = self.acknowledged.iter().rfind(is_known).map(|(number, ..)| *number);
        let by_name =
            it.after.filter(|after| after.is_prepared()).and_then(|after| self.ran_under.get(&after).copied());
        let by_barrier = self.followed_at.get(&it.site).copied().max(by_name);
        let binds = |(_, id): &&(_, u64)| !(it.is_idle_login && history.receipts[id].removed.contains(&it.site));
        let everywhere = self.followed_everywhere.iter().rfind(binds).map_or(0, |(number, _)| *number);
        by_rows.chain(by_holds).chain(by_answer).chain(by_barrier).fold(everywhere, usize::max)
    }
}

fn rows_seen(observation: &Observation) -> Vec<&Seen> {
    match observation {
        Observation::Got { row, .. } => row.iter().collect(),
        Observation::Scanned { rows, .. } => rows.iter().map(|(_, row)| row).collect(),
        _ => Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Mix;
    use crate::history::Receipt;

    #[test]
    fn a_barrier_binds_all_but_a_login_at_a_site_that_it_was_made_without() {
        let (mix, mut history) = (Mix::draw(0), History::default());
        let mut schemas = Schemas::new(&mix.plan.placement, BTreeSet::new());
        let (gone, other, position) = (SiteId(0), SiteId(1), Position::MIN);
        for (number, id, removed) in [(3, 10, vec![]), (5, 11, vec![gone])] {
            schemas.followed_everywhere.push((number, id));
            history.receipts.insert(id, Receipt { position, removed, transcript: Vec::new() });
        }
        for (site, is_idle_login, oldest) in [(gone, true, 3), (gone, false, 5), (other, true, 5), (other, false, 5)] {
            let (id, current_at, after) = (None, Duration::ZERO, None);
            let read = Use { site, position, id, current_at, commits: false, is_idle_login, after, transcript: &[] };
            assert_eq!(schemas.oldest_allowed(&read, &history), oldest);
        }
    }
}
