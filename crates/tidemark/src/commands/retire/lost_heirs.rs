//! What is left to load of a lost site's backup once its heir has been lost too.
//!
//! The heir's own backup comes first. It has the request id of a batch exactly if it has what became of that batch's rows, an
//! administrator's deletions included. Every other row is loaded again, under a progress file of its own, unless that backup has its key.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader};

use tidemark_base::{Position, SiteId};

use super::from_backup::{Backup, Target, is_named, is_same, load_statement};
use super::gathered::Gathered;
use crate::commands::backup::manifest::Table;
use crate::commands::backup::requests;
use crate::commands::load::{Part, Progress, digest_of};

/// The sites that were lost after those of one gathering.
pub struct LostHeirs<'a> {
    to: &'a Target,
    backups: &'a Backup,
    gathered: &'a Gathered,
    /// The latest first.
    later: &'a [Gathered],
    /// The batches that they have saved, by [`Round`].
    saved: BTreeMap<Round, Vec<Part>>,
}

/// One loading of some rows: the first, or that after the gathering with this first site.
pub type Round = Option<SiteId>;

/// Picks those rows of one table that are loaded in one round. It must be shown all of them, in their order.
pub struct Sieve<'a> {
    table: &'a Table,
    round: Round,
    /// By owner: each heir that was lost with the rows, and the first site of its gathering.
    heirs: BTreeMap<&'a [u8], Vec<(SiteId, SiteId)>>,
    /// By round and heir: how many rows were for it, and where each batch that it has saved ends and starts.
    sent: BTreeMap<(Round, SiteId), (u64, BTreeMap<u64, u64>)>,
    /// By gathering: those in its backup.
    keys: BTreeMap<SiteId, BTreeSet<Vec<u8>>>,
}

impl<'a> LostHeirs<'a> {
    pub fn new(to: &'a Target, backups: &'a Backup, place: usize) -> anyhow::Result<Self> {
        let (gathered, later) = (&to.gathered[place], &to.gathered[..place]);
        let mut saved = BTreeMap::<_, Vec<_>>::new();
        for round in [None].into_iter().chain(later.iter().map(|it| Some(it.first()))).filter(|_| place > 0) {
            let sent = Progress::sent(&to.progress_file(gathered.first(), round))?;
            for (backup, site) in later.iter().flat_map(|it| it.sites().into_iter().map(|site| (it.first(), site))) {
                let (Backup { manifest, path, .. }, name) = (backups.of(backup), to.placement.site_name(site));
                let end: Position = manifest.ends.get(name).unwrap_or(&manifest.position).parse()?;
                let ids = requests::find(manifest, path, |id| sent.contains_key(id))?;
                let own = sent.iter().filter(|(_, part)| part.site == name);
                let kept = own.filter(|(id, part)| ids.contains(*id) || part.is_long_loaded_at(end.tick.0 / 1_000_000));
                saved.entry(round).or_default().extend(kept.map(|(_, part)| part.clone()));
            }
        }
        Ok(Self { to, backups, gathered, later, saved })
    }

    /// The jobs of which one of them has saved a batch.
    pub fn saved_jobs(&self) -> BTreeSet<&str> {
        self.saved.values().flatten().map(|part| part.job.as_str()).collect()
    }

    /// The tables and owners that had no copy, by the round in which they are now loaded.
    pub fn wanted(&self) -> BTreeMap<Round, Vec<(String, String)>> {
        let mut wanted = BTreeMap::<_, Vec<_>>::new();
        for (table, owner, heirs) in self.uncopied() {
            wanted.entry(heirs.last().map(|it| it.1)).or_default().push((table.to_owned(), owner.to_owned()));
        }
        wanted
    }

    /// Each with its heirs, as in a [`Sieve`].
    fn uncopied(&self) -> impl Iterator<Item = (&'a str, &'a str, Vec<(SiteId, SiteId)>)> {
        let Target { placement, layouts, homes, .. } = self.to;
        let parts = layouts.iter().flat_map(|(table, &layout)| placement.owners().map(move |it| (table, (layout, it))));
        parts.filter_map(move |(table, part)| {
            let owner = placement.owner_name(part.1);
            self.gathered.only_holder(part).filter(|_| homes.get(table).is_none_or(|it| it == owner))?;
            let heirs = self.later.iter().rev().filter_map(|it| Some((it.only_holder(part)?, it.first())));
            Some((table.as_str(), owner, heirs.collect()))
        })
    }

    /// `name` is the one that `table` has now.
    pub fn sieve(&self, table: &'a Table, name: &str, round: Round) -> anyhow::Result<Sieve<'a>> {
        let of_table = self.uncopied().filter(|it| is_named(name, it.0));
        let heirs = BTreeMap::from_iter(of_table.map(|(_, owner, heirs)| (owner.as_bytes(), heirs)));
        let (mut sent, mut keys) = (BTreeMap::<_, (u64, BTreeMap<_, _>)>::new(), BTreeMap::<_, BTreeSet<_>>::new());
        let job = digest_of(load_statement(table).as_bytes());
        for (round, part) in self.saved.iter().flat_map(|(&round, parts)| parts.iter().map(move |it| (round, it))) {
            if let Some(site) = self.to.placement.site_ever_named(&part.site).filter(|_| part.job == job) {
                sent.entry((round, site)).or_default().1.insert(part.rows.end, part.rows.start);
            }
        }
        for first in BTreeSet::from_iter(heirs.values().flatten().map(|it| it.1)) {
            let Backup { manifest, path, .. } = self.backups.of(first);
            let same = manifest.tables.iter().find(|it| is_same(it, table));
            let Some(same) = same.or(manifest.tables.iter().find(|it| it.name == name)) else { continue };
            for line in BufReader::new(File::open(path.join(&same.file))?).split(b'\n') {
                keys.entry(first).or_default().insert(key_of(same, &line?).join(&b'\t'));
            }
        }
        Ok(Sieve { table, round, heirs, sent, keys })
    }
}

impl Sieve<'_> {
    pub fn passes(&mut self, line: &[u8]) -> bool {
        let (key, mut round) = (key_of(self.table, line), None);
        for &(heir, first) in key.first().and_then(|owner| self.heirs.get(*owner)).into_iter().flatten() {
            let (count, saved) = self.sent.entry((round, heir)).or_default();
            *count += 1;
            if saved.range(*count..).next().is_some_and(|(_, start)| start < count)
                || self.keys.get(&first).is_some_and(|it| it.contains(&key.join(&b'\t')))
            {
                return false;
            }
            round = Some(first);
        }
        round == self.round
    }
}

fn key_of<'line>(table: &Table, line: &'line [u8]) -> Vec<&'line [u8]> {
    table.key.iter().filter_map(|&at| line.split(|&byte| byte == b'\t').nth(at)).collect()
}
