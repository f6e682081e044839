//! Decides which site each owner's rows are read at. It goes by what the sites say, since the operator's folder may be out of date.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;

use super::copies::Copies;
use super::manifest::State;
use super::reader::too_early;
use super::requests::RequestIds;

#[derive(Default)]
pub struct Owners {
    pub all: BTreeSet<String>,
    /// By site.
    pub read_at: BTreeMap<String, Vec<String>>,
    /// One of their writers is away, and no other site can stand in for it.
    pub lacking: BTreeSet<String>,
    /// What other sites have of those.
    pub copies: Copies,
    /// Those that are read at another member, or else at an idle site whose heir is away. What the site that is away has written
    /// may be missing.
    pub incomplete: BTreeSet<String>,
}

impl Owners {
    /// `states` are those of the sites that are asked. During a change of placement they may differ, and then all of them count.
    pub fn of(states: &[(&str, State)], without: &[String], in_folder: &[String]) -> anyhow::Result<Self> {
        let said = |kind| states.iter().flat_map(move |(_, state)| state.records(kind));
        for name in without {
            ensure!(in_folder.contains(name) || said("site").any(|(site, _)| site == name), "there is no site {name}");
        }
        let writers = writers_in(states);
        let mut owners = Self { all: writers.keys().map(|&owner| owner.to_owned()).collect(), ..Self::default() };
        for (&owner, writers) in &writers {
            // Sealed rows stay so until a retirement has ended, which needs every site.
            let is_sealed = said("sealed").any(|(sealed, _)| sealed == owner);
            if without.iter().any(|site| is_sealed || writers.contains(site.as_str())) {
                // The others must agree that it has written them, as below.
                let has_kept = |(site, own): &&(&str, State)| {
                    let names_it = |state: &State| {
                        state.records("writer").chain(state.records("idle writer")).any(|pair| pair == (owner, site))
                    };
                    own.records("kept").any(|(kept, _)| kept == owner) && states.iter().all(|(_, it)| names_it(it))
                };
                let remains = |(site, own): &(&str, State)| {
                    let names_it = |state: &State| state.records("writer").any(|pair| pair == (owner, site));
                    let (_, records) = own.records("remains").find(|&(group, _)| group == owner)?;
                    records.parse::<u64>().ok().filter(|_| states.iter().all(|(_, it)| names_it(it)))
                };
                let furthest = states.iter().filter(|it| remains(it).is_some()).max_by_key(|it| remains(it));
                if let Some((site, _)) = furthest.or_else(|| states.iter().find(has_kept)) {
                    owners.read_at.entry((*site).to_owned()).or_default().push(owner.to_owned());
                    owners.incomplete.insert(owner.to_owned());
                } else {
                    owners.lacking.insert(owner.to_owned());
                }
                continue;
            }
            for &site in writers {
                ensure!(
                    in_folder.iter().any(|known| known == site),
                    "the cluster has a site {site} that this folder has not heard of; use the folder that `apply` has updated"
                );
            }
            // A site's own word would let one that has been taken over supply any owner's rows.
            let writes = |(site, own): &&(&str, State)| {
                let names_it = |state: &State| state.records("writer").any(|pair| pair == (owner, site));
                let knows_owner = |state: &State| state.records("writer").any(|(known, _)| known == owner);
                names_it(own) && states.iter().all(|(_, state)| names_it(state) || !knows_owner(state))
            };
            let disagreement = || too_early(format!("the sites do not agree on one that writes {owner} just now"));
            let (site, _) = states.iter().find(writes).ok_or_else(disagreement)?;
            owners.read_at.entry((*site).to_owned()).or_default().push(owner.to_owned());
        }
        let reads_group_of = |site: &str, owner: &str| {
            owners.read_at.get(site).into_iter().flatten().any(|it| !writers[it.as_str()].is_disjoint(&writers[owner]))
        };
        owners.copies = Copies::of(states, &owners.lacking, reads_group_of);
        Ok(owners)
    }

    /// Those that are incomplete, or have a copy of every table, and lack only the end of one site's stream: the same end as all else
    /// that is saved of that site's writes. With two streams cut, one may have rows that were built on what the other lacks.
    ///
    /// Copies count only for the owners `with_rows`. The others are as if left out.
    pub fn untorn(
        &self,
        states: &[(&str, State)],
        without: &[String],
        with_rows: &BTreeSet<String>,
    ) -> BTreeSet<String> {
        let writers = writers_in(states);
        let has_one_end = |writer: &str| {
            let is_its = |owner: &String| writers[owner.as_str()].contains(writer);
            let members = self.read_at.iter().filter(|(_, read)| read.iter().any(is_its)).map(|(site, _)| site);
            let holders = with_rows.iter().filter(|it| is_its(it)).flat_map(|it| self.copies.sites_for(it));
            BTreeSet::from_iter(members.chain(holders)).len() == 1
        };
        let is_untorn = |owner: &&String| {
            let away = writers[owner.as_str()].iter().filter(|&writer| without.iter().any(|it| it == writer));
            matches!(Vec::from_iter(away)[..], [only] if has_one_end(only))
        };
        let is_copied_whole = |owner: &&String| {
            let tables = states[0].1.records("identity").count();
            let elsewhere = states[0].1.records("home").filter(|(_, home)| home != *owner).count();
            self.copies.sites_for(owner).count() + elsewhere == tables
                && matches!(Vec::from_iter(&writers[owner.as_str()])[..], [only] if has_one_end(only))
        };
        self.incomplete
            .iter()
            .filter(is_untorn)
            .chain(self.lacking.intersection(with_rows).filter(is_copied_whole))
            .cloned()
            .collect()
    }

    /// The request ids to save at `site`, which has that `state`.
    pub fn request_ids_at(&self, site: &str, state: &State, groups: &[String]) -> Vec<RequestIds> {
        let Some((number, (_, read))) = self.read_at.iter().enumerate().find(|it| it.1.0 == site) else {
            return Vec::new();
        };
        let reader_of = |owner: &str| self.read_at.iter().find(|it| it.1.iter().any(|it| it == owner)).map(|it| it.0);
        // A group has no request ids, and a site that is asked answers for its own. Any that another made up would be restored there.
        let is_site = |owner: &str| self.all.contains(owner) && !groups.iter().any(|it| it == owner);
        let mut ids = Vec::from_iter(read.iter().filter(|it| is_site(it)).map(|it| RequestIds::new(site, it)));
        // One that has only its own rows knows of no more than every site does.
        if *read != [site] || number == 0 || !self.copies.at(site).is_empty() {
            let traced = state.records("traced").map(|(owner, _)| (owner, reader_of(owner).map(String::as_str)));
            let traced = traced.filter(|&(owner, reader)| is_site(owner) && reader != Some(owner));
            ids.extend(traced.map(|(owner, heir)| RequestIds::traced(heir.unwrap_or(owner), owner, number)));
        }
        ids
    }

    /// Nothing waits for a member that is away. So if its writes came while `site` was read, only the later pages have them.
    pub fn require_silence(&self, site: &str, first: &State, last: &State) -> anyhow::Result<()> {
        let is_read_here = |group: &str| self.read_at.get(site).is_some_and(|it| it.iter().any(|it| it == group));
        for (group, records) in
            first.records("remains").filter(|it| self.incomplete.contains(it.0) && is_read_here(it.0))
        {
            ensure!(
                last.records("remains").any(|pair| pair == (group, records)),
                too_early(format!(
                    "{site} hears from a member of {group} that is named as away; include it, or stop it"
                ))
            );
        }
        self.copies.require_silence(site, first, last)
    }
}

/// By owner.
fn writers_in<'a>(states: &'a [(&str, State)]) -> BTreeMap<&'a str, BTreeSet<&'a str>> {
    let mut writers = BTreeMap::<_, BTreeSet<_>>::new();
    for (owner, site) in states.iter().flat_map(|(_, state)| state.records("writer")) {
        writers.entry(owner).or_default().insert(site);
    }
    writers
}

#[cfg(test)]
mod tests {
    use super::*;

    fn state(writers: &[(&str, &str)]) -> State {
        State(
            writers.iter().map(|(owner, site)| ["writer", owner, site].map(|it| Some(it.to_owned())).into()).collect(),
        )
    }

    #[test]
    fn no_site_is_asked_for_rows_on_its_own_word_alone() {
        let read_at = |said_by_a: &[_]| {
            let states = [("A", state(said_by_a)), ("B", state(&[("A", "A"), ("B", "B")]))];
            Owners::of(&states, &[], &["A".into(), "B".into()]).map(|owners| format!("{:?}", owners.read_at)).ok()
        };
        assert_eq!(read_at(&[("A", "A"), ("B", "A"), ("B", "B")]).unwrap(), r#"{"A": ["A"], "B": ["B"]}"#);
        assert_eq!(read_at(&[("A", "A"), ("B", "A")]), None);
        // B has yet to hear of the group.
        assert_eq!(read_at(&[("A", "A"), ("B", "B"), ("G", "A")]).unwrap(), r#"{"A": ["A", "G"], "B": ["B"]}"#);
    }

    #[test]
    fn a_group_is_untorn_only_if_one_stream_is_cut_and_at_one_place() {
        let untorn = |without: &[&str]| {
            let groups = [("G", ["A", "B", "C"]), ("H", ["C", "D", "D"])];
            let at = |site| {
                let mut state =
                    state(&Vec::from_iter(groups.iter().flat_map(|(group, all)| all.map(|it| (*group, it)))));
                let own = groups.iter().filter(|(_, members)| members.contains(&site));
                state.0.extend(own.map(|(group, _)| ["remains", group, "1"].map(|it| Some(it.to_owned())).into()));
                (site, state)
            };
            let sites = ["A", "B", "C", "D"];
            let states = Vec::from_iter(sites.into_iter().filter(|it| !without.contains(it)).map(at));
            let without = Vec::from_iter(without.iter().map(|&it| it.to_owned()));
            let owners = Owners::of(&states, &without, &sites.map(String::from)).unwrap();
            String::from_iter(owners.untorn(&states, &without, &BTreeSet::new()))
        };
        assert_eq!([untorn(&["B"]), untorn(&["B", "B"]), untorn(&["B", "D"])], ["G", "G", "GH"]);
        assert_eq!([untorn(&["A", "B"]), untorn(&["C"])], ["", ""]);
    }

    #[test]
    fn a_group_is_torn_beside_its_absent_members_rows_from_another_site() {
        let untorn = |at_holder, with_rows: &[&str]| {
            let with = |records: &[[&str; 3]]| {
                let mut state = state(&[("B", "B"), ("G", "B"), ("G", "C")]);
                state.0.extend(records.iter().map(|record| record.map(|it| Some(it.to_owned())).into()));
                state
            };
            let states =
                [("A", with(&[["copy", "t", at_holder]])), ("C", with(&[["remains", "G", "5"], ["copy", "t", "B 5"]]))];
            let (without, with_rows) = (["B".to_owned()], with_rows.iter().map(|&it| it.to_owned()).collect());
            let owners = Owners::of(&states, &without, &["A", "B", "C"].map(String::from)).unwrap();
            String::from_iter(owners.untorn(&states, &without, &with_rows))
        };
        assert_eq!([untorn("B 6", &["B", "G"]), untorn("B 5", &["B", "G"]), untorn("B 6", &["G"])], ["", "G", "G"]);
    }

    #[test]
    fn an_idle_site_is_asked_only_for_rows_that_the_others_know_it_to_have_written() {
        let with = |records: &[[&str; 3]]| {
            let mut state = state(&[("A", "A"), ("B", "A"), ("C", "C")]);
            state.0.extend(records.iter().map(|record| record.map(|it| Some(it.to_owned())).into()));
            state
        };
        let claims = [["idle writer", "A", "B"], ["kept", "A", ""], ["idle writer", "B", "B"], ["kept", "B", ""]];
        let states = [("B", with(&claims)), ("C", with(&[["idle writer", "B", "B"]]))];
        let owners = Owners::of(&states, &["A".into()], &["A", "B", "C"].map(String::from)).unwrap();
        assert_eq!(format!("{:?} {:?}", owners.read_at, owners.lacking), r#"{"B": ["B"], "C": ["C"]} {"A"}"#);
    }
}
