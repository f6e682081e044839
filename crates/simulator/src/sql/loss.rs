//! What is left of the transactions of a site that is retired as lost.
//!
//! They may have read what was lost with it, so the model cannot run them. It takes their rows from the lost site's disks
//! instead, as far as those have reached a survivor's.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidemark_base::{Fragment, LayoutId, NodeId, OwnerId, Placement, Plan, Position};
use tidemark_core::{Batch, Store};
use tidemark_value::{Value, key, row};

use super::request::Request;
use super::statement::{FIRST_SLOT, Key, Model, TABLES};
use crate::check::{Violation, ensure};
use crate::coverage::{Coverage, Path};
use crate::retiring::Remains;
use crate::simulation::Simulation;

#[derive(Default)]
pub struct LostSite {
    /// What its stores have been given, by position and key: a row's `n`, or none for a deletion.
    writes: BTreeMap<Position, BTreeMap<Bytes, Option<i64>>>,
    /// The heir's present when the gathering was first asked for. All that the heir writes of the lost site's rows is later.
    gathered_at: Option<Position>,
    /// The tables and owners of which no survivor had a copy then.
    orphans: BTreeSet<(&'static str, String)>,
    /// The keys of which the copy that is kept had no version then. A new copy is not sent deletions that are old.
    absent: BTreeSet<Bytes>,
    /// By table and owner: the layout under which the loss lists those rows.
    layouts: BTreeMap<(&'static str, OwnerId), LayoutId>,
}

impl Simulation {
    pub(crate) fn note_writes_of_lost_site(&mut self, batch: &Batch) {
        for (key, version) in &batch.versions {
            let table = Fragment::of(key).table;
            if table.layout < LayoutId::PRIVATE || table.is_index() {
                continue;
            }
            let n = match version.value.as_deref().map(last_column) {
                Some(Value::Int(n)) => Some(n),
                Some(_) => continue,
                None => None,
            };
            self.sql().lost_site.writes.entry(version.position).or_default().insert(Bytes::copy_from_slice(key), n);
        }
    }

    /// `plan` is about to be asked for. It gathers the lost site's rows, which all `leaders` have sealed.
    pub(crate) fn note_gathering(&mut self, plan: &Plan, leaders: &[NodeId]) {
        let (placement, mut it) = (&plan.placement, std::mem::take(&mut self.sql().lost_site));
        let (loss, departure) = (placement.spec().loss.as_ref(), self.mix.departure.as_ref());
        if let (Some(loss), Some(departure), None) = (loss, departure, it.gathered_at) {
            let leader_of = |site| self.machine(*leaders.iter().find(|it| it.site == site).expect("it survives"));
            let heir = leader_of(departure.heir);
            it.gathered_at = heir.process.as_ref().and_then(|process| Some(process.view.as_ref()?.position()));
            for (table, owner) in TABLES.into_iter().flat_map(|table| placement.owners().map(move |it| (table, it))) {
                // A leftover of a table that is no longer listed goes by the layout that it had.
                let listed = Some(departure.first.placement.layout(table));
                let layout = listed.filter(|&it| loss.leftovers.contains_key(&(it, owner)));
                let layout = *it.layouts.entry((table, owner)).or_insert(layout.unwrap_or(placement.layout(table)));
                if loss.holders.contains_key(&(layout, owner)) && loss.source((layout, owner)).is_none() {
                    it.orphans.insert((table, placement.owner_name(owner).into()));
                }
            }
            let is_absent = |key: &&Bytes| {
                let owner = Fragment::of(key).owner;
                let source = it.layouts.get(&(table_of(key).0, owner)).and_then(|&it| loss.source((it, owner)));
                source.is_some_and(|site| matches!(leader_of(site).disk.store.get(key, Position::MAX), Ok(None)))
            };
            it.absent = it.writes.values().flat_map(BTreeMap::keys).filter(is_absent).cloned().collect();
        }
        self.sql().lost_site = it;
    }
}

impl LostSite {
    /// Rows that a survivor held under an earlier placement are gone too, if none held them at the loss.
    pub fn drop_orphans_by(&self, position: Position, model: &mut Model, has_dropped: &mut bool) {
        if self.is_gathered_by(position) && !std::mem::replace(has_dropped, true) {
            model.rows.retain(|key, _| !self.is_orphan(key));
        }
    }

    pub fn hide_orphans_before(&self, position: Position, model: &mut Model) {
        model.rows.retain(|key, _| self.is_gathered_by(position) || !self.is_orphan(key));
    }

    /// Gives the model what is left of a transaction. Returns the tables and owners of which there can be no model from here
    /// on, because the copy that was kept has part of a reseed.
    pub fn keep(
        &self,
        remains: &Remains,
        placement: &Placement,
        (position, request): (Position, &Request),
        model: &mut Model,
        coverage: &mut Coverage,
    ) -> Result<Vec<(&'static str, String)>, Violation> {
        let (mut has_left_some, mut lost_whole, mut unknown) = (false, None, Vec::new());
        for (bytes, &n) in self.writes.get(&position).into_iter().flatten() {
            let (key, mut fragment) = (key_of(bytes, placement), Fragment::of(bytes));
            let layout = self.layouts.get(&(key.table, fragment.owner));
            fragment.table.layout = layout.copied().unwrap_or(placement.layout(key.table));
            let has_arrived = remains.has_version(bytes, position);
            // An orphan's copies have all been dropped, but one may have been filled after the deletion, and read.
            let may_leave_no_trace = self.absent.contains(bytes) || self.is_orphan(&key);
            let is_old_deletion = n.is_none() && may_leave_no_trace && !self.is_gathered_by(position);
            // A survivor may have read it in an earlier copy.
            let is_gone = self.is_orphan(&key) && !self.is_gathered_by(position)
                || self.is_deleted_without_trace(bytes, position);
            let is_old_row = remains.was_ever_copied(bytes, position) && is_gone;
            has_left_some |= has_arrived && !remains.may_have_vanished(fragment);
            if has_arrived || is_old_deletion || is_old_row {
                match n {
                    Some(n) => model.rows.insert(key, n),
                    None => model.rows.remove(&key),
                };
            } else if remains.is_ragged(fragment) {
                unknown.push((key.table, key.owner));
            } else {
                coverage.reach(Path::LostWriteDropped);
                // A row that has been deleted since need not have been sent to a copy that is newer than that.
                let is_whole = remains.loss.is_whole((fragment.table.layout, fragment.owner));
                lost_whole = lost_whole.or(Some(key).filter(|_| is_whole && !self.absent.contains(bytes)));
            }
        }
        ensure!(
            !has_left_some || lost_whole.is_none(),
            Durability,
            "the transaction at {position} lost its write to {lost_whole:?}, which is said to be whole: {request:#?}"
        );
        Ok(unknown)
    }

    /// Whether the kept copy may lack the version at `position` only because the lost site went on to delete the row.
    fn is_deleted_without_trace(&self, key: &Bytes, position: Position) -> bool {
        let mut later = self.writes.range(position..).take_while(|(at, _)| !self.is_gathered_by(**at));
        self.absent.contains(key) && later.any(|(_, writes)| writes.get(key) == Some(&None))
    }

    pub fn is_gathered_by(&self, position: Position) -> bool {
        self.gathered_at.is_some_and(|at| position > at)
    }

    pub fn is_orphan(&self, key: &Key) -> bool {
        self.orphans.contains(&(key.table, key.owner.clone()))
    }
}

fn key_of(bytes: &[u8], placement: &Placement) -> Key {
    let (table, id) = table_of(bytes);
    Key { table, owner: placement.owner_name(Fragment::of(bytes).owner).into(), id }
}

/// The table of a row's key, and its id.
fn table_of(bytes: &[u8]) -> (&'static str, u8) {
    let Ok(Value::Int(id)) = key::decode(&mut &bytes[Fragment::BYTES..]) else { panic!("{bytes:?} is no row's key") };
    (TABLES[usize::from(id >= FIRST_SLOT.into())], id as u8)
}

fn last_column(bytes: &[u8]) -> Value {
    let mut reader = row::Reader::new(bytes);
    std::iter::from_fn(|| (!reader.is_empty()).then(|| reader.read().expect("the row is sound")))
        .last()
        .unwrap_or(Value::Null)
}

#[cfg(test)]
mod tests {
    use tidemark_base::Tick;

    use super::*;

    #[test]
    fn only_its_own_later_deletion_explains_a_version_that_the_kept_copy_lacks() {
        let at = |tick| Position { tick: Tick(tick), ..Position::MIN };
        let [row, other] = [&b"row"[..], b"other"].map(Bytes::from_static);
        let is_explained = |writes: &[(u64, &Bytes, Option<i64>)], is_absent: bool| {
            let writes = writes
                .iter()
                .chain(&[(5, &row, Some(1))])
                .map(|&(tick, key, n)| (at(tick), [(key.clone(), n)].into()))
                .collect();
            let absent = is_absent.then(|| row.clone()).into_iter().collect();
            let site = LostSite { writes, absent, gathered_at: Some(at(10)), ..LostSite::default() };
            site.is_deleted_without_trace(&row, at(5))
        };
        assert!(is_explained(&[(6, &row, Some(2)), (7, &row, None)], true));
        assert!(!is_explained(&[(7, &row, None)], false), "the copy has the row, so it stopped short of this version");
        assert!(!is_explained(&[(6, &row, Some(2))], true), "the row was never deleted");
        assert!(!is_explained(&[(4, &row, None)], true), "it was deleted only before");
        assert!(!is_explained(&[(7, &other, None)], true), "another row was deleted");
        assert!(!is_explained(&[(11, &row, None)], true), "it was deleted only after the gathering");
    }
}
