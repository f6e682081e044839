//! Small numbers that stand for the names in the cluster file. [`crate::Placement`] maps between the two.
//!
//! An *id* is given to a name once, and never changes or passes to another name, unless that is a table's name which the
//! cluster file has ceased to list. Keys, stored state and messages use
//! ids, so a cluster can gain a site or a table, or change its order, without rewriting any of them. Ids sort, so that
//! they can be the keys of maps, but their order means nothing: ask the [`crate::Placement`] for a site's place in the order.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// A site. It has the same number as an owner of rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct SiteId(pub u16);

/// What orders the commits of different sites within one tick, and so is part of every [`crate::Position`].
///
/// Ranks rise down the planner's order. A cluster starts with 0, 1, 2 and so on. A rank belongs to one site for ever, so a
/// new order gives some sites new ranks, and sites can take those at different times. See [`crate::Lineage`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Rank(pub u16);

/// One node of a site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct NodeId {
    #[n(0)]
    pub site: SiteId,
    /// Counts from 0. The node's name counts from 1: member 0 of SGSIN is `SGSIN-1`.
    #[n(1)]
    pub member: u8,
}

/// A site or a group, as an owner of rows. The keys of different owners do not sort as their names do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct OwnerId(pub u16);

/// One way of placing a table's rows. Each table that the cluster file names has its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct LayoutId(pub u16);

impl LayoutId {
    /// The schema: held everywhere, and read without the read rule.
    pub const SCHEMA: Self = Self(0);
    /// Request ids: private to each site, and forgotten after a day.
    pub const REQUESTS: Self = Self(1);
    /// Tables that the cluster file does not name: only their writers hold them.
    pub const PRIVATE: Self = Self(2);
    /// Tables with a home site that the cluster file does not name: every other site holds a report copy.
    pub const HOME: Self = Self(0xE000);

    /// The layout that a table with this one is placed like, for as long as the cluster file does not name it.
    pub fn unless_named(self) -> Self {
        if self >= Self::HOME { Self::HOME } else { Self::PRIVATE }
    }

    /// A layout that is placed like this one, for the table with this serial alone, so that a later cluster file can give the
    /// table copies. Two tables get the same one only if thousands of serials lie between them.
    pub fn for_table(self, serial: u32) -> Self {
        let (first, count) = if self >= Self::HOME { (Self::HOME.0 + 1, 0x1F00) } else { (0x4000, 0x8000) };
        Self(first + (serial % count) as u16)
    }
}

/// The ids that a cluster has given out. A name stays here when it leaves the cluster, so that its id is not reused.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Ids {
    /// The number of each site's and each group's [`OwnerId`], and so of each site's [`SiteId`].
    #[n(0)]
    pub owners: BTreeMap<String, u16>,
    /// The number of the [`LayoutId`] of each table that has copies.
    #[n(1)]
    pub tables: BTreeMap<String, u16>,
}

impl Ids {
    pub const FIRST_OWNER: u16 = 0;
    /// Groups that a running cluster gains are numbered from here. A site that joins finds its part of each sequence by its
    /// id, and those parts shrink as the ids rise, so groups must not use the low ones up.
    pub const FIRST_LATER_GROUP: u16 = 12_000;
    pub const FIRST_TABLE: u16 = LayoutId::PRIVATE.0 + 1;

    /// Gives each name that has no id yet a new one. A table may have brought a high one with it: see [`LayoutId::for_table`].
    pub fn assign<'a>(
        &mut self,
        owners: impl IntoIterator<Item = &'a String>,
        tables: impl IntoIterator<Item = &'a String>,
    ) {
        let first = self.next_site().0;
        assign(&mut self.owners, first, owners);
        let given = self.tables.values().filter(|&&id| id < LayoutId::PRIVATE.for_table(0).0);
        let above_given = given.max().map_or(Self::FIRST_TABLE, |highest| highest + 1);
        assign(&mut self.tables, above_given, tables);
    }

    pub fn assign_later_groups<'a>(&mut self, groups: impl IntoIterator<Item = &'a String>) {
        assign(&mut self.owners, Self::FIRST_LATER_GROUP, groups);
    }

    /// No site has had this id or a higher one.
    pub fn next_site(&self) -> SiteId {
        let given = self.owners.values().filter(|&&id| id < Self::FIRST_LATER_GROUP);
        SiteId(given.max().map_or(Self::FIRST_OWNER, |highest| highest + 1))
    }
}

fn assign<'a>(ids: &mut BTreeMap<String, u16>, first: u16, names: impl IntoIterator<Item = &'a String>) {
    let taken: BTreeSet<_> = ids.values().copied().collect();
    let mut free = (first..u16::MAX).filter(|id| !taken.contains(id));
    for name in names {
        ids.entry(name.clone())
            .or_insert_with(|| free.next().expect("a cluster file has fewer names than there are ids"));
    }
}
