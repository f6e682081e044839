//! A site's *standby* holds all that it needs to take that site's business over. Those are report copies, so no write waits for them.
//!
//! They are worked out from [`PlacementSpec::standbys`] and not listed, so that they follow whatever the site comes to hold.

use std::collections::{BTreeMap, BTreeSet};

use super::{Copies, Mode, Placement, PlacementSpec};
use crate::{OwnerId, SiteId};

impl PlacementSpec {
    /// The site that holds the rows of `owner` in every table: its own standby, or else that of its only writer.
    pub fn standby_of(&self, owner: &str) -> Option<&String> {
        self.standbys.get(owner).or_else(|| self.standbys.get(self.only_writer_of(owner)?))
    }

    /// The sites that hold `owner`'s rows of a listed `table` because they stand by for it, or for a site that uses them.
    pub(super) fn standbys_holding<'a>(&'a self, table: &str, owner: &'a String) -> impl Iterator<Item = &'a String> {
        let users = self.users_of(table, owner).filter_map(|site| self.standbys.get(site));
        users.chain(self.standby_of(owner))
    }

    /// For when `heir` is to take over from `site`. The standby keeps all that it holds, since its copies may be the last.
    pub(super) fn keep_standbys_copies(&mut self, site: &str, heir: &str) {
        let owners = Vec::from_iter(self.owner_names().cloned());
        if let Some(standby) = self.standbys.get(site).cloned() {
            for (table, owner) in self.tables().iter().flat_map(|table| owners.iter().map(move |it| (table, it))) {
                let users = BTreeSet::from_iter(self.users_of(table, owner).map(String::as_str));
                let has_home = self.homes.as_ref().is_some_and(|homes| homes.contains_key(table));
                if users.contains(site) && !users.contains(standby.as_str()) && !has_home {
                    let holders = self.report_copies.entry(table.clone()).or_default().entry(owner.clone());
                    holders.or_default().insert(standby.clone());
                }
            }
        }
        let written = owners.iter().filter(|owner| self.only_writer_of(owner) == Some(site));
        for (owner, standby) in Vec::from_iter(written.map(|owner| (owner, self.standby_of(owner).cloned()))) {
            match standby.filter(|standby| standby != heir) {
                Some(standby) => self.standbys.insert(owner.clone(), standby),
                None => self.standbys.remove(owner),
            };
        }
        self.standbys.retain(|_, standby| standby != site);
    }

    /// The lines that name `site` as the standby.
    pub fn wards_of(&self, site: &str) -> BTreeMap<String, String> {
        self.standbys.clone().into_iter().filter(|(_, standby)| standby == site).collect()
    }

    /// The heirs of these retired standbys take their places, but for an owner that has another or whose rows the heir writes.
    pub(super) fn with_wards<'a>(mut self, wards: impl IntoIterator<Item = (&'a String, &'a String)>) -> Self {
        for (owner, retired) in wards {
            let heir = self.heirs.get(retired).filter(|&heir| self.writers_of(owner).all(|writer| writer != heir));
            if let Some(heir) = heir.filter(|_| self.standby_of(owner).is_none()) {
                self.standbys.insert(owner.clone(), heir.clone());
            }
        }
        self
    }

    /// The owners that have rows at only one site, each with the listed tables of which that is so. It is so of all the others.
    pub fn owners_without_copy(&self) -> Vec<(&String, Vec<String>)> {
        let is_alone = |owner: &&String| self.only_writer_of(owner).is_some() && self.standby_of(owner).is_none();
        let lacks_copy = |table: &String, owner: &String| {
            let reports = self.report_copies.get(table).and_then(|owners| owners.get(owner));
            let has_home = self.homes.as_ref().is_some_and(|homes| homes.contains_key(table));
            !has_home && self.users_of(table, owner).count() == 1 && reports.is_none_or(BTreeSet::is_empty)
        };
        let tables_of = |owner| self.tables().into_iter().filter(|table| lacks_copy(table, owner)).collect();
        self.owner_names().filter(is_alone).map(|owner| (owner, tables_of(owner))).collect()
    }

    /// Whether each standby is a site in service, and does not write the rows that it stands by for.
    pub(crate) fn has_sound_standbys(&self) -> bool {
        self.standbys.iter().all(|(owner, standby)| {
            self.owner_names().any(|name| name == owner)
                && self.has_site(standby)
                && !self.heirs.contains_key(standby)
                && self.writers_of(owner).all(|writer| writer != standby)
        })
    }

    fn owner_names(&self) -> impl Iterator<Item = &String> {
        let in_service = self.sites.iter().map(|(name, _)| name).filter(|&name| !self.heirs.contains_key(name));
        in_service.chain(self.heirs.keys()).chain(self.groups.keys())
    }

    fn writers_of<'a>(&'a self, owner: &'a String) -> impl Iterator<Item = &'a String> {
        let members = self.groups.get(owner);
        members.into_iter().flatten().chain(members.is_none().then(|| self.heirs.get(owner).unwrap_or(owner)))
    }

    fn only_writer_of<'a>(&'a self, owner: &'a str) -> Option<&'a str> {
        match self.groups.get(owner) {
            Some(members) => members.first().filter(|_| members.len() == 1).map(String::as_str),
            None => Some(self.heirs.get(owner).map_or(owner, String::as_str)),
        }
    }

    /// The sites whose writers may read the rows.
    fn users_of<'a>(&'a self, table: &str, owner: &'a String) -> impl Iterator<Item = &'a String> + use<'a> {
        self.writers_of(owner).chain(self.copies.get(table).and_then(|owners| owners.get(owner)).into_iter().flatten())
    }
}

impl Placement {
    /// `next`, without the copies that it would add at a standby. An heir's standby must be sent all that the heir inherits, which may
    /// take hours. So that is left to a change of its own, and the heir's business does not wait for it.
    pub fn defer_standbys_copies(&self, next: PlacementSpec) -> PlacementSpec {
        let (whole, mut deferred) =
            (Self::new(PlacementSpec { deferred: Copies::new(), ..next.clone() }), Copies::new());
        for site in BTreeSet::from_iter(whole.sites()) {
            let stands_by =
                self.spec.standbys.values().chain(next.standbys.values()).any(|name| name == self.site_name(site))
                    || self.spec.deferred.values().flatten().any(|&other| other == site);
            for (key, holding) in whole.site(site).holdings.iter().filter(|_| stands_by) {
                if holding.mode == Mode::Report && !self.site(site).holdings.contains_key(key) {
                    deferred.entry(*key).or_default().push(site);
                }
            }
        }
        PlacementSpec { deferred, ..next }
    }

    /// See [`PlacementSpec::standby_of`].
    pub fn standby_of(&self, owner: OwnerId) -> Option<SiteId> {
        self.owner_named(self.spec.standby_of(self.owner_name(owner))?).map(|standby| SiteId(standby.0))
    }
}
