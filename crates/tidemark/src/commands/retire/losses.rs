//! Tells the operator what becomes of each table that a lost site could write.

use std::collections::BTreeSet;

use tidemark_base::{OwnerId, Placement, PlacementSpec};

use super::from_backup::Backup;
use crate::commands::apply::standing::Standing;
use crate::output::say;

/// Lines about one table and owner each.
#[derive(Clone, Default)]
pub struct Losses {
    whole: Vec<String>,
    incomplete: Vec<String>,
    /// The tables and owners of all the incomplete, those that earlier losses have left included.
    pub older: Vec<(String, String)>,
}

impl Losses {
    /// It is empty unless `spec` has a loss whose stream ends are agreed. `standing` has the tables that exist.
    pub fn of(spec: &PlacementSpec, standing: &Standing, backup: Option<&Backup>) -> Self {
        let (placement, mut losses) = (Placement::new(spec.clone()), Self::default());
        let gathered = || spec.losses().filter(|loss| loss.ends.is_some());
        let Some(first) = gathered().next() else { return losses };
        let owners: BTreeSet<OwnerId> = gathered().flat_map(|loss| loss.holders.keys()).map(|key| key.1).collect();
        for (table, &own) in &standing.layouts {
            let layout = if placement.layout_name(own).is_some() { own } else { own.unless_named() };
            let earlier = first.earlier.iter().filter(|key| key.0 == layout);
            losses.older.extend(earlier.map(|key| (table.clone(), placement.owner_name(key.1).to_owned())));
            for (owner, loss) in owners.iter().filter_map(|&owner| Some((owner, spec.loss_with((layout, owner))?))) {
                let key = if loss.leftovers.contains_key(&(own, owner)) { (own, owner) } else { (layout, owner) };
                let name = placement.owner_name(owner);
                if standing.homes.get(table).is_some_and(|home| home != name) {
                    continue;
                }
                let rows = format!("  {table}, rows of {name}");
                if !loss.is_whole(key) && !first.earlier.contains(&(layout, owner)) {
                    losses.older.push((table.clone(), name.to_owned()));
                }
                // No status tells a preview whether such a copy can be continued, and the lines must not differ afterwards.
                let backup = backup.filter(|_| loss.end_beyond_dropped(key).is_none());
                match loss.source(key).map(|source| placement.site_name(source)) {
                    Some(source) if loss.is_whole(key) => {
                        losses.whole.push(format!("{rows}: from the copy at {source}"))
                    }
                    Some(source)
                        if let Some(backup) = backup.filter(|it| it.continues(&placement, loss.site, key))
                            && let Some(position) = backup.position_of(table, name) =>
                    {
                        let line = format!("{rows}: from the copy at {source}, and from the backup up to {position}");
                        losses.incomplete.push(line);
                    }
                    Some(source) if let Some(other) = loss.fork_beside(key) => losses.incomplete.push(format!(
                        "{rows}: from the copy at {source}. {} may have had other updates, from before or after the site went \
                         back to an older disk, and those to these rows are LOST",
                        placement.site_name(other)
                    )),
                    Some(source) if loss.leftovers.contains_key(&key) => losses
                        .incomplete
                        .push(format!("{rows}: the best copy, at {source}, was being dropped, and may be older")),
                    Some(source) if loss.doubted.contains(&key) || loss.outrun.contains(&key) => losses
                        .incomplete
                        .push(format!("{rows}: the best copy, at {source}, may be older than that of another lost site")),
                    Some(source) => losses.incomplete.push(format!("{rows}: the best copy, at {source}, is older")),
                    None if let Some(position) = backup.and_then(|backup| backup.position_of(table, name)) => {
                        losses.incomplete.push(format!("{rows}: from the backup, so all since {position} is lost"));
                    }
                    None => losses
                        .incomplete
                        .push(format!("{rows}: no site has a copy, so ALL are lost but for a --backup")),
                }
            }
        }
        losses
    }

    /// Whether there is nothing that the operator must accept.
    pub fn is_empty(&self) -> bool {
        self.incomplete.is_empty()
    }

    /// Whether all that the operator must accept was among the `shown`.
    pub fn is_within(&self, shown: &Self) -> bool {
        self.incomplete.iter().all(|line| shown.incomplete.contains(line))
    }

    pub fn show(&self) {
        if !self.whole.is_empty() {
            say!("Kept, up to the last transaction that reached any site:\n{}", self.whole.join("\n"));
        }
        if !self.incomplete.is_empty() {
            say!(
                "Incomplete, so that a sold slot could look free. These refuse writes, and reads by writers, until they are \
                 accepted:\n{}",
                self.incomplete.join("\n")
            );
        }
    }
}
