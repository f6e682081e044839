//! Compares positions with the wall clocks, which they may run ahead of or trail.
//!
//! A site whose clock trails goes on committing below a time's position after that time. No position then parts what came before
//! the time from what came after it. So a restore to a time ends each site's log at a place of its own, as a power cut would.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{bail, ensure};
use tidemark_base::{Position, SiteId, Tick, encoding};
use tidemark_core::LogIndex;
use tidemark_core::archive::Commit;

use super::{Choice, Inventory, Thread};
use crate::layout::{Segment, SegmentName};

/// Dates and positions are less than this ahead of a wall clock that can be gone by.
const MARGIN: Duration = Duration::from_secs(10);

/// The last entries that a choice has of one site.
#[derive(Default)]
struct Tail {
    site: Option<SiteId>,
    entries: BTreeMap<LogIndex, Entry>,
    complete: Position,
    /// The first entry that came after the time.
    late_from: Option<LogIndex>,
}

struct Entry {
    commits: Vec<Commit>,
    is_dated: bool,
    heard: BTreeMap<SiteId, Position>,
}

impl Inventory<'_> {
    /// How far positions were ahead of a wall clock when the choice's last segments were saved, at least.
    pub fn lead_over_clocks(&self, choice: &Choice) -> anyhow::Result<Duration> {
        let mut micros = 0;
        for (site, Thread { chain, segments, .. }) in &choice.sites {
            let lead = |segment: SegmentName| {
                let saved_at = self.bucket.value::<Segment>(&chain.segment(segment))?.saved_at;
                anyhow::Ok(saved_at.map_or(0, |at| segment.complete.tick.0.saturating_sub(at)))
            };
            let last = *segments.last().expect("a segment has proved it");
            // A segment that leaps over the position was dated by the wrong clock itself. A later one shows the lead.
            let newest = *self.sites[site][chain].segments.last().unwrap_or(&last);
            let leap = last.complete.tick.0.saturating_sub(choice.position.tick.0);
            micros = micros.max(lead(last)?).max(lead(newest)?.min(leap));
        }
        Ok(Duration::from_micros(micros))
    }

    /// Takes the position of `choice` for a time, and leaves out what was committed after that. If any such commit has no date, the
    /// result is an earlier position.
    pub fn choose_as_time(&mut self, choice: Choice, without: &[String]) -> anyhow::Result<Choice> {
        let position = choice.position;
        let mut tails = self.tails(&choice, position.tick)?;
        let late = tails.iter().flat_map(|it| it.late(position));
        if let Some(oldest) = late.filter(|(_, it)| it.changes_schema).map(|(_, it)| it.position).min() {
            // Another site may have had that change for long.
            tails.clear();
            tails = self.tails(&choice, oldest.tick)?;
        }
        let belated = belated(&mut tails, position)?;
        let Some(&first) = belated.first() else { return Ok(choice) };
        let lacks_date = |tail: &Tail| {
            tail.late(position).any(|(at, it)| !tail.entries[&at].is_dated && belated.contains(&it.position))
        };
        if tails.iter().any(lacks_date) {
            return self.choose_sound(first.previous(), without);
        }
        if choice.sites.values().all(|it| it.base.coverage.position < first) {
            return Ok(Choice { belated, ..choice });
        }
        let chains = self.sites.values_mut().flat_map(BTreeMap::values_mut);
        chains.for_each(|it| it.bases.retain(|(at, _)| !(first..=position).contains(at)));
        let older = self.choose_sound(position, without)?;
        ensure!(
            older.incomplete == choice.incomplete && choice.sites.keys().all(|it| older.sites.contains_key(it)),
            "a site has no base from before that time"
        );
        Ok(Choice { belated, ..older })
    }

    /// What each site has saved around the end of the choice, and its changes of the schema `since` a time.
    fn tails(&self, choice: &Choice, since: Tick) -> anyhow::Result<Vec<Tail>> {
        let (time, mut tails) = (choice.position.tick, Vec::new());
        for (site, Thread { chain, segments, .. }) in &choice.sites {
            let last = segments.last().expect("a segment has proved it");
            let mut tail = Tail { complete: last.complete, ..Tail::default() };
            let mut is_near = true;
            // Those before the base count too, since that may have been saved after the time.
            let names = Vec::from_iter(self.sites[site][chain].segments.iter().rev().filter(|it| it.last <= last.last));
            for (name, contents) in
                names.iter().zip(self.bucket.get_each(names.iter().map(|&&it| chain.segment(it)), 8))
            {
                let Segment { excerpts, saved_at, whole_at, site, .. } = match contents {
                    Err(error) if crate::bucket::is_unsound(&error) && !segments.contains(name) => continue,
                    contents => encoding::decode_sharing(&contents?)?,
                };
                let mut late = Vec::from_iter(tail.late_from);
                if is_near && whole_at > Some(time.0) {
                    let mut later = tail.entries.range(LogIndex(name.last.0 + 1)..);
                    late.extend(later.find(|(_, it)| !it.is_dated && !it.commits.is_empty()).map(|(&at, _)| at));
                }
                for excerpt in excerpts {
                    late.extend((is_near && excerpt.date > Some(time)).then_some(excerpt.entry));
                    let (commits, is_dated) = (excerpt.commits()?, excerpt.date.is_some());
                    if !is_near && !commits.iter().any(|it| it.changes_schema) {
                        continue;
                    }
                    let entry = tail.entries.entry(excerpt.entry);
                    entry
                        .or_insert(Entry { commits, is_dated, heard: BTreeMap::new() })
                        .heard
                        .extend(excerpt.heard.unwrap_or_default());
                }
                (tail.late_from, tail.site) = (late.into_iter().min(), tail.site.or(site));
                is_near &= saved_at >= Some((time - MARGIN).0);
                if saved_at < Some((since - MARGIN).0) {
                    break;
                }
            }
            tails.push(tail);
        }
        Ok(tails)
    }
}

impl Tail {
    fn commits(&self) -> impl Iterator<Item = (LogIndex, &Commit)> {
        self.entries.iter().flat_map(|(&at, entry)| entry.commits.iter().map(move |it| (at, it)))
    }

    fn is_late(&self, entry: LogIndex) -> bool {
        self.late_from.is_some_and(|first| first <= entry)
    }

    fn late(&self, through: Position) -> impl Iterator<Item = (LogIndex, &Commit)> {
        self.commits().filter(move |&(at, it)| self.is_late(at) && it.position <= through)
    }

    /// Says of an update of this site's whether it is from the entry `first` or a later one.
    fn is_from(&self, first: LogIndex) -> impl Fn(&Position) -> bool + use<> {
        let (entries, complete) =
            (BTreeMap::from_iter(self.commits().map(|(at, it)| (it.position, at))), self.complete);
        move |update| entries.get(update).map_or(*update > complete, |&at| at >= first)
    }
}

/// The commits `through` a position that came after the time. Where clocks differ, that includes all that may have read one of those.
fn belated(tails: &mut [Tail], through: Position) -> anyhow::Result<BTreeSet<Position>> {
    loop {
        let early =
            tails.iter().flat_map(|tail| tail.commits().filter(|&(at, it)| it.changes_schema && !tail.is_late(at)));
        let changes = BTreeSet::from_iter(early.map(|(_, it)| it.position));
        let mut has_grown = false;
        for writer in 0..tails.len() {
            let first = tails[writer].late(through).find(|(_, it)| !changes.contains(&it.position));
            let Some((site, (first, _))) = tails[writer].site.zip(first) else { continue };
            let is_late = tails[writer].is_from(first);
            for tail in &mut *tails {
                let hearing = tail.entries.iter().find(|(_, it)| it.heard.get(&site).is_some_and(&is_late));
                if let Some(at) = hearing.map(|(&at, _)| at).filter(|&at| !tail.is_late(at)) {
                    (tail.late_from, has_grown) = (Some(at), true);
                }
            }
        }
        if has_grown {
            continue;
        }
        let late = tails.iter().flat_map(|it| it.late(through)).map(|(_, it)| it.position);
        let (spreading, belated): (BTreeSet<_>, BTreeSet<_>) = late.partition(|it| changes.contains(it));
        // It may rest on what they wrote.
        if belated.first().is_some_and(|first| spreading.last() > Some(first)) {
            bail!("the schema was being changed at that time");
        }
        return Ok(belated);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(tick: u64) -> Position {
        Position::end_of(Tick(tick))
    }

    /// Each entry has a commit, and what it has heard from the site before. An odd tick is a change of the schema.
    fn tail(site: u16, entries: &[(u64, Option<u64>)], late_from: Option<u64>) -> Tail {
        let entry = |&(tick, heard): &(u64, Option<u64>)| Entry {
            commits: vec![Commit { position: at(tick), changes_schema: tick % 2 == 1 }],
            is_dated: true,
            heard: heard.map(|it| (SiteId(site - 1), at(it))).into_iter().collect(),
        };
        let entries = (0..).map(LogIndex).zip(entries.iter().map(entry)).collect();
        Tail { site: Some(SiteId(site)), entries, complete: at(100), late_from: late_from.map(LogIndex) }
    }

    fn left_out(tails: &mut [Tail]) -> Option<Vec<u64>> {
        Some(belated(tails, at(100)).ok()?.iter().map(|it| it.tick.0).collect())
    }

    #[test]
    fn what_follows_a_late_commit_is_late_whatever_its_own_clock_says() {
        let mut tails = [
            tail(3, &[(50, Some(30)), (60, Some(110))], None),
            tail(2, &[(30, Some(10)), (40, Some(20))], None),
            tail(1, &[(10, None), (20, None)], Some(1)),
        ];
        assert_eq!(left_out(&mut tails).unwrap(), [20, 40, 60]);
    }

    #[test]
    fn a_change_of_the_schema_counts_from_the_first_site_that_had_it() {
        let with = |late_from, other: &[_]| left_out(&mut [tail(1, &[(11, None)], late_from), tail(2, other, Some(0))]);
        assert_eq!(with(None, &[(11, None), (20, None)]).unwrap(), [20]);
        assert_eq!(with(Some(0), &[(11, None), (20, None)]).unwrap(), [11, 20]);
        assert_eq!(with(None, &[(10, None), (11, None)]), None);
    }
}
