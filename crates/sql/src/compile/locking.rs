//! Carries the keys of the rows that `FOR UPDATE` locks up to the query's outputs, for [`crate::run`] to watch or to claim.

use std::sync::Arc;

use tidemark_base::TableId;
use tidemark_value::Type;

use super::Compiler;
use super::scope::Relation;
use crate::Column;
use crate::catalog::Table;
use crate::claims::{IfClaimed, Strength};
use crate::error::{Result, unsupported};
use crate::plan::{Claim, Data, Expr, Locks, Select, Slot, Source, Sources};
use crate::syntax::tree::{self, Locking};

#[derive(Default)]
pub struct Keys {
    /// Whether the statement being compiled is a query with a `FOR UPDATE` of its own.
    pub are_wanted: bool,
    /// Those of the subquery that has just been compiled. Their places are among its outputs.
    passed_up: Vec<Key>,
    /// Those that are in the rows of subqueries. Their places are slots.
    carried: Vec<Key>,
    /// Those of the queries whose `FROM` is being compiled.
    claimed: Vec<Claimed>,
}

/// The first slot of a table's row, and how that is locked.
type Claimed = (Slot, Strength, Option<IfClaimed>);

#[derive(Clone)]
struct Key {
    table: Arc<Table>,
    /// The first slot of the table's own row, which tells two uses of one table apart.
    row: Slot,
    /// Where its columns are.
    places: Vec<usize>,
}

impl Keys {
    /// For the `locked` tables of the relation with this `name`. As in PostgreSQL, the strongest of its clauses counts.
    pub fn note_claimed(&mut self, locking: &Locking, name: &String, locked: &[(Slot, TableId)]) {
        let clauses = locking.clauses.iter().filter(|(tables, ..)| tables.is_empty() || tables.contains(name));
        if let Some(strength) = clauses.clone().map(|it| it.1).max() {
            let if_claimed = clauses.flat_map(|it| it.2).max();
            let shared = locked.iter().filter(|(_, table)| !table.is_temporary());
            self.claimed.extend(shared.map(|&(row, _)| (row, strength, if_claimed)));
        }
    }
}

impl Compiler<'_> {
    /// As [`Self::sources`], with the tables that the query claims or locks rows of.
    pub fn claimed_sources(&mut self, written: &tree::Select) -> Result<(Sources, Vec<Claimed>)> {
        let (first, were_wanted) = (self.keys.claimed.len(), self.keys.are_wanted);
        self.keys.are_wanted |= written.locking.is_some();
        let sources = self.sources(written.from.as_ref(), written.locking.as_ref());
        self.keys.are_wanted = were_wanted;
        Ok((sources?, self.keys.claimed.split_off(first)))
    }

    /// Adds their keys to `outputs`. Returns the claims, and the plain locks.
    pub fn claims(
        &mut self,
        claimed: Vec<Claimed>,
        relations: &[Relation],
        outputs: &mut Vec<Expr>,
    ) -> Result<(Vec<Claim>, Vec<Claim>)> {
        let (keys, mut claims) = (if claimed.is_empty() { vec![] } else { self.keys_in(relations) }, Vec::new());
        for (row, strength, if_claimed) in claimed {
            let key = keys.iter().find(|key| key.row == row);
            if key.is_none() && if_claimed.is_none() {
                continue;
            }
            let key = key.ok_or_else(|| {
                let what = "SKIP LOCKED or NOWAIT on a view or a subquery whose rows are not simply its tables'";
                unsupported(
                    what,
                    "Put the clause in the query that names the table, or write FOR UPDATE OF the others.",
                )
            })?;
            let first_output = outputs.len();
            claims.push(Claim { table: self.output_key(key, outputs).table, first_output, strength, if_claimed });
        }
        Ok(claims.into_iter().partition(|claim| claim.if_claimed.is_some()))
    }

    /// Adds to `outputs` the keys of the `locked` tables, as far as a query's own `relations` have them.
    pub fn locks(
        &mut self,
        locked: &[(Slot, TableId)],
        relations: &[Relation],
        outputs: &mut Vec<Expr>,
    ) -> Option<Box<Locks>> {
        self.tables_locked.as_mut().filter(|_| !locked.is_empty())?.extend(locked.iter().map(|&(_, table)| table));
        let (mut locks, keys) = (Locks { first_output: outputs.len(), ..Locks::default() }, self.keys_in(relations));
        for &(row, id) in locked {
            match keys.iter().find(|key| key.row == row) {
                Some(key) => locks.keyed.push(self.output_key(key, outputs).table),
                None => locks.unkeyed.push(id),
            }
        }
        Some(Box::new(locks))
    }

    /// Adds to the `outputs` of a subquery in `FROM` the keys of its tables. Each of its rows must come from one row of each.
    /// [`Self::subquery_source`] must follow.
    pub fn pass_keys_up(&mut self, relations: &[Relation], outputs: &mut Vec<Expr>) {
        self.keys.passed_up = self.keys_in(relations).iter().map(|key| self.output_key(key, outputs)).collect();
    }

    /// The outputs that follow `columns`, up to the last key that `select` passes up, become columns without names, which no query sees.
    pub fn subquery_source(&mut self, name: &str, mut select: Select, mut columns: Vec<Column>) -> (Source, Relation) {
        let mut keys = std::mem::take(&mut self.keys.passed_up);
        if let Some(last) = keys.iter().flat_map(|key| &key.places).max() {
            select.width = last + 1;
            columns.resize(select.width, Column::new("", Type::Unknown));
        }
        let relation = self.relation(name, columns);
        keys.iter_mut().flat_map(|key| &mut key.places).for_each(|place| *place += relation.first);
        self.keys.carried.extend(keys);
        (Source::Select(Box::new(select)), relation)
    }

    /// Makes a stored `WITH` query keep the keys of the rows that it locks, and returns its width without them. It has locked the tables
    /// from `first_locked` on, its own last.
    pub fn store_keys(&self, statement: &mut Data, first_locked: usize) -> Option<usize> {
        let locked = self.tables_locked.as_ref().map(|all| &all[first_locked..]).filter(|it| !it.is_empty())?;
        let Data::Select(select) = statement else { return None };
        let (width, locks) = (select.width, select.locks.get_or_insert_default());
        locks.unkeyed.extend(locked.iter().rev().skip(locks.keyed.len() + locks.unkeyed.len()));
        select.width = width.max(locks.first_output + locks.keyed.iter().map(|table| table.key.len()).sum::<usize>());
        Some(width)
    }

    /// Leaves out those that an outer join may make NULL.
    fn keys_in(&self, relations: &[Relation]) -> Vec<Key> {
        let mut keys = Vec::new();
        for relation in relations.iter().filter(|it| self.nullable_rows.iter().all(|(row, _)| *row != it.first)) {
            let row = relation.first;
            if let Some(table) = &relation.table {
                keys.push(Key { table: table.clone(), row, places: table.key.iter().map(|at| row + at).collect() });
            }
            let is_carried = |key: &&Key| key.places.iter().any(|slot| relation.slots().contains(slot));
            keys.extend(self.keys.carried.iter().filter(is_carried).cloned());
        }
        keys
    }

    /// Returns it with its places among the `outputs`.
    fn output_key(&mut self, key: &Key, outputs: &mut Vec<Expr>) -> Key {
        let first = outputs.len();
        self.references.extend(&key.places);
        outputs.extend(key.places.iter().copied().map(Expr::Slot));
        Key { places: (first..outputs.len()).collect(), ..key.clone() }
    }
}
