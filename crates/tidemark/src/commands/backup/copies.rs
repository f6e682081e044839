//! Decides which copies a backup takes of the rows whose writers are all away. Each table's comes from the holder that got furthest.

use std::collections::{BTreeMap, BTreeSet};

use super::manifest::State;
use super::reader::too_early;

/// By table, with its schema, and owner: the site that is read.
#[derive(Default)]
pub struct Copies(BTreeMap<(String, String), String>);

impl Copies {
    /// Of equal copies, one is taken whose site `is_preferred` for that owner.
    pub fn of(states: &[(&str, State)], lacking: &BTreeSet<String>, is_preferred: impl Fn(&str, &str) -> bool) -> Self {
        let (holders, mut best) = (Vec::from_iter(states.iter().map(|it| said(&it.1, "holders"))), BTreeMap::new());
        for (site, state) in states {
            for (rows, records) in said(state, "copy").into_iter().filter(|((_, owner), _)| lacking.contains(*owner)) {
                // A site's own word would let one that has been taken over supply any owner's rows.
                let is_holder =
                    holders.iter().all(|all| all.get(&rows).is_none_or(|it| it.split(' ').any(|it| it == *site)));
                let records =
                    records.parse::<u64>().ok().filter(|_| is_holder).map(|it| (it, is_preferred(site, rows.1)));
                if records > best.get(&rows).and_then(|&(_, most)| most) {
                    best.insert(rows, (*site, records));
                }
            }
        }
        Self(best.into_iter().map(|((table, owner), (site, _))| ((table.into(), owner.into()), site.into())).collect())
    }

    /// The tables and owners that are read at `site`.
    pub fn at(&self, site: &str) -> Vec<(String, String)> {
        self.0.iter().filter(|(_, holder)| *holder == site).map(|(rows, _)| rows.clone()).collect()
    }

    /// The site of each table that has a copy of the rows of `owner`.
    pub fn sites_for<'a>(&'a self, owner: &'a str) -> impl Iterator<Item = &'a String> {
        self.0.iter().filter(move |((_, of), _)| of == owner).map(|(_, site)| site)
    }

    pub fn leave_out(&mut self, owners: &BTreeSet<String>) {
        self.0.retain(|(_, owner), _| !owners.contains(owner));
    }

    /// The owners whose copies at `site` got further between two of its states.
    pub fn moving(&self, site: &str, first: &State, last: &State) -> BTreeSet<String> {
        let [first, last] = [first, last].map(|state| said(state, "copy"));
        let has_moved = |(table, owner): &(String, String)| {
            let rows = (table.as_str(), owner.as_str());
            first.get(&rows) != last.get(&rows)
        };
        self.at(site).into_iter().filter(has_moved).map(|(_, owner)| owner).collect()
    }

    /// Nothing waits for a site that is away. So if its writes came while `site` was read, only the later pages have them.
    pub fn require_silence(&self, site: &str, first: &State, last: &State) -> anyhow::Result<()> {
        let Some(owner) = self.moving(site, first, last).pop_first() else { return Ok(()) };
        Err(too_early(format!("{site} hears from a writer of {owner} that is named as away; include it, or stop it"))
            .into())
    }
}

/// The rest of each record of that kind, by table and owner.
fn said<'a>(state: &'a State, kind: &'a str) -> BTreeMap<(&'a str, &'a str), &'a str> {
    let split = |(table, text): (_, &'a str)| text.split_once(' ').map(|(owner, rest)| ((table, owner), rest));
    state.records(kind).filter_map(split).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_furthest_copy_is_read_unless_only_its_site_knows_of_it() {
        let state = |holders, copy| {
            let records = [["holders", "t", holders], ["copy", "t", copy]];
            State(records.map(|record| record.map(|it: &str| Some(it.to_owned())).into()).into())
        };
        let states = [("A", state("P A B", "P 4")), ("B", state("P A B", "P 10")), ("C", state("P A B C", "P 99"))];
        let copies = Copies::of(&states, &["P".to_owned()].into(), |site, _| site == "A");
        assert_eq!(Vec::from_iter(copies.sites_for("P")), ["B"]);
    }
}
