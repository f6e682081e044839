//! Whose rows of each table a slot's consumer has had. A feed says nothing of a copy that comes or goes, nor of what a lost site
//! took with it, so those are found by comparing.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use tidemark_base::{Access, Fragment, LayoutId, OwnerId, Position};

use super::cannot_go_on;
use crate::catalog::Table;
use crate::error::Result;

/// By each table's [`Table::oid_serial`]: the owners that the site holds, each with its [floor](Table::floor). This is a disk format.
/// For the tables that are yet to be made, each layout is listed too, under [`serial_of`] it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Holdings(BTreeMap<u32, BTreeMap<OwnerId, u64>>);

impl Holdings {
    pub(super) fn of<'a>(tables: impl Iterator<Item = &'a Table>, access: &dyn Access) -> Self {
        let mut all = BTreeMap::from_iter(tables.map(|table| (table.oid_serial(), floors(table, access))));
        for (layout, owner, _) in access.placement().holdings(access.site()) {
            all.entry(serial_of(layout)).or_default().insert(owner, 0);
        }
        Self(all)
    }

    pub(super) fn has(&self, table: &Table) -> bool {
        self.0.contains_key(&table.oid_serial())
    }

    /// Fails unless a consumer that had these, and changes up to `sent`, can follow `table` as the site now holds it.
    pub(super) fn check(&self, table: &Table, sent: Position, access: &mut dyn Access) -> Result {
        let now = floors(table, access);
        let fails = |what: &str, owner, access: &dyn Access| {
            let owner = access.placement().owner_name(owner);
            Err(cannot_go_on(format_args!("{what} {owner}'s rows of table {}", table.name)).into())
        };
        // A table that is newer than these is followed from its first change.
        let Some(before) = self.0.get(&table.oid_serial()) else {
            let placed = [table.id.layout, table.id.layout.unless_named()].map(|it| self.0.get(&serial_of(it)));
            let (placed, owners) = (placed.into_iter().flatten().next(), table.owners(access.placement()));
            let is_lost =
                |owner: &&OwnerId| !now.contains_key(owner) && placed.is_some_and(|it| it.contains_key(owner));
            if let Some(&owner) = owners.iter().find(is_lost) {
                return fails("this site no longer holds", owner, access);
            }
            let harmed = now.iter().find(|(_, floor)| **floor > 0);
            return harmed.map_or(Ok(()), |(&owner, _)| fails("a lost port could write", owner, access));
        };
        if let Some(&owner) = before.keys().find(|owner| !now.contains_key(owner)) {
            return fails("this site no longer holds", owner, access);
        }
        for (&owner, &floor) in &now {
            if before.get(&owner).map_or(floor > 0, |&earlier| earlier != floor) {
                return fails("a lost port could write", owner, access);
            }
            // That is harmless if it had none yet, as with a port that has just joined.
            if !before.contains_key(&owner)
                && (table.feed_base(owner) > 0
                    || access.last_change_through(Fragment { table: table.id, owner }, sent)?.is_none_or(|it| it.0 > 0))
            {
                return fails("this site has begun to hold", owner, access);
            }
        }
        Ok(())
    }
}

/// No table has it.
fn serial_of(layout: LayoutId) -> u32 {
    u32::MAX - u32::from(layout.0)
}

pub(super) fn fragments(table: &Table, access: &dyn Access) -> Vec<Fragment> {
    let all = table.owners(access.placement()).into_iter().map(|owner| Fragment { table: table.id, owner });
    all.filter(|&fragment| access.holds(fragment)).collect()
}

fn floors(table: &Table, access: &dyn Access) -> BTreeMap<OwnerId, u64> {
    fragments(table, access).into_iter().map(|it| (it.owner, table.floor(it, access.placement()))).collect()
}
