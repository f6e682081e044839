//! `GROUP BY`. Each key gets a slot, which the outputs then read. A column keeps its own.
//!
//! With grouping sets, each row is grouped once for each set, whose number is one more key. A key that some set lacks is NULL in
//! that set's groups, so it always gets a new slot: aggregates still read the column itself.

use std::collections::BTreeSet;

use tidemark_value::{Type, Value};

use super::aggregate::require_order;
use super::output::{Item, Output};
use super::scope::ColumnPath;
use super::{Binding, Compiler, Typed};
use crate::error::{Result, fail, sqlstate, unsupported};
use crate::plan::{Expr, GroupingSets, Slot};
use crate::syntax::tree::{self, Call, Expr as Written};

/// As many as an integer has bits for.
const GROUPING_ARGUMENTS_MAX: usize = 31;

/// With the slot that holds it once the groups are made.
type Key = (Expr, Slot);

/// What the clauses after `GROUP BY` need to know of it.
#[derive(Default)]
pub struct GroupKeys {
    /// Without repeats, if there are sets.
    items: Vec<Item>,
    /// The keys of each set, by their places in `items`, and the slot for the number of a group's set.
    sets: Option<(Vec<BTreeSet<usize>>, Slot)>,
    /// Each column that some set lacks, and its new slot.
    moved_columns: Vec<(Slot, Slot)>,
}

impl GroupKeys {
    pub fn slot_of_column(&self, column: Slot) -> Slot {
        self.moved_columns.iter().find(|(own, _)| *own == column).map_or(column, |&(_, moved)| moved)
    }
}

impl Compiler<'_> {
    pub fn group_keys(
        &mut self,
        written: &tree::Select,
        outputs: &[Output],
    ) -> Result<(Vec<Key>, Option<GroupingSets>)> {
        self.scope().clause = Some("GROUP BY");
        let mut items = written
            .group_by
            .iter()
            .map(|key| self.key_item(key, outputs, written.grouping_sets.is_some()))
            .collect::<Result<Vec<_>>>()?;
        let sets = written.grouping_sets.as_ref().map(|sets| self.distinct_members(sets, &mut items)).transpose()?;
        let numbers = sets.as_ref().map(|_| (self.allocate(1), self.allocate(1)));
        let mut keys = Vec::from_iter(numbers.map(|(current, of_group)| (Expr::Slot(current), of_group)));
        for (at, item) in items.iter().enumerate() {
            let in_sets = sets.iter().flatten().map(|set| Value::Bool(set.contains(&at)));
            let is_missed = in_sets.clone().any(|is_in| is_in == Value::Bool(false));
            let is_in_set = numbers.filter(|_| is_missed).map(|(current, _)| for_set(in_sets, current));
            self.count_nodes(sets.iter().flatten().count() / 4)?;
            let key = self.group_key(item, is_in_set)?;
            if sets.is_some() && key.0.is_volatile() {
                return Err(unsupported("a volatile key beside grouping sets", "Compute it in a subquery.").into());
            }
            keys.push(key);
        }
        self.add_dependent_keys(&mut keys);
        let plan = sets.as_ref().zip(numbers).map(|(sets, (current, _))| GroupingSets {
            current,
            are_empty: sets.iter().map(BTreeSet::is_empty).collect(),
        });
        let grouping = &mut self.scope().grouping;
        (grouping.items, grouping.sets) = (items, sets.zip(numbers.map(|(_, of_group)| of_group)));
        Ok((keys, plan))
    }

    /// `GROUPING(...)`, which has a bit for each argument that a group's set lacks.
    pub fn grouping_bits(&mut self, call: &Call) -> Result<Typed> {
        if call.arguments.len() > GROUPING_ARGUMENTS_MAX {
            return Err(fail(sqlstate::TOO_MANY_ARGUMENTS, "GROUPING must have fewer than 32 arguments").into());
        }
        let mut places = Vec::new();
        for argument in &call.arguments {
            let (item, scope) = (self.as_item(argument), self.scopes.last().filter(|scope| scope.clause.is_none()));
            let place = scope.and_then(|it| it.grouping.items.iter().position(|key| self.is_same_item(key, &item)));
            let Some(place) = place else {
                self.expr(argument)?;
                if matches!(item, Item::Column(path) if path.level + 1 < self.scopes.len()) {
                    return Err(unsupported("GROUPING of an outer query's keys", "Move it to that query.").into());
                }
                let message = "arguments to GROUPING must be grouping expressions of the associated query level";
                return Err(fail(sqlstate::GROUPING_ERROR, message).into());
            };
            self.bind(|| Binding::Place(place));
            places.push(place);
        }
        let Some((sets, number)) = &self.scope().grouping.sets else { return Ok(Typed::constant(0, Type::Int4)) };
        let bits = |set: &BTreeSet<usize>| places.iter().fold(0, |bits, at| 2 * bits + i64::from(!set.contains(at)));
        let (count, number) = (sets.len(), *number);
        let expr = for_set(sets.iter().map(bits).map(Value::Int), number);
        self.references.push(number);
        self.count_nodes(count * places.len() / 4).map(|()| Typed::new(expr, Type::Int4))
    }

    /// A name means a column if there is one, and only otherwise an output.
    fn key_item(&mut self, key: &Written, outputs: &[Output], has_sets: bool) -> Result<Item> {
        let is_own = |path: ColumnPath| path.level + 1 == self.scopes.len();
        let is_column = matches!(key, Written::Name(name) if self.find_column(name)?.is_some_and(is_own));
        let output = if is_column { None } else { self.find_output(key, outputs, "GROUP BY")? };
        Ok(match output {
            // PostgreSQL takes that for another key, which may be NULL where its twin is not.
            Some(at) if has_sets && outputs[..at].iter().any(|it| self.is_same_item(&it.item, &outputs[at].item)) => {
                return Err(unsupported("grouping sets by a repeated output", "Name the first of them.").into());
            }
            Some(index) => outputs[index].item.clone(),
            None if is_column => self.as_item(key),
            None => Item::Written(key.clone()),
        })
    }

    /// Takes the repeats out of `items`, and gives each set's keys by their new places.
    fn distinct_members(
        &mut self,
        written: &tree::GroupingSets,
        items: &mut Vec<Item>,
    ) -> Result<Vec<BTreeSet<usize>>> {
        let mut places = Vec::new();
        for item in std::mem::take(items) {
            self.count_nodes(items.len())?;
            let known = items.iter().position(|other| self.is_same_item(other, &item));
            places.push(known.unwrap_or(items.len()));
            items.extend(known.is_none().then_some(item));
        }
        places.iter().for_each(|&place| self.bind(|| Binding::Place(place)));
        self.count_nodes(written.sets.iter().map(Vec::len).sum())?;
        let mut seen = BTreeSet::new();
        let sets = written.sets.iter().map(|set| BTreeSet::from_iter(set.iter().map(|&at| places[at])));
        Ok(sets.filter(|set| !written.distinct || seen.insert(set.clone())).collect())
    }

    /// `is_in_set` is for a key that some sets lack.
    fn group_key(&mut self, item: &Item, is_in_set: Option<Expr>) -> Result<Key> {
        let typed = self.item(item)?;
        let Typed { expr, of, .. } = self.settle(typed, None)?;
        require_order(of)?;
        let column = expr.as_slot().filter(|slot| self.scope().relations.iter().any(|one| one.slots().contains(slot)));
        let slot = column.filter(|_| is_in_set.is_none()).unwrap_or_else(|| self.allocate(1));
        let scope = self.scope();
        match (item, column) {
            (Item::Written(written), None) => scope.grouped_exprs.push((written.clone(), slot, of)),
            _ => scope.grouped_columns.push(column.unwrap_or(slot)),
        }
        let Some(is_in_set) = is_in_set else { return Ok((expr, slot)) };
        scope.grouping.moved_columns.extend(column.map(|column| (column, slot)));
        Ok((Expr::Case(vec![is_in_set, expr, Expr::NULL]), slot))
    }

    /// Adds the columns that those in every set determine.
    fn add_dependent_keys(&mut self, keys: &mut Vec<Key>) {
        let has_own_slot = |keys: &[Key], column: Slot| keys.iter().any(|(_, slot)| *slot == column);
        // Grouping by a whole primary key fixes every other column of that table.
        for relation in self.scope().relations.clone() {
            let is_key = |column: &usize| has_own_slot(keys, relation.first + column);
            let key = relation.table.as_ref().and_then(|table| table.primary_key());
            if key.is_some_and(|(_, key)| key.iter().all(is_key)) {
                relation.slots().for_each(|slot| self.add_dependent_key(slot, keys));
            }
        }
        // A column of `USING` is fixed by those that it is made from.
        for (slot, sides) in self.merged_columns.clone() {
            if !sides.is_empty() && sides.iter().all(|&side| has_own_slot(keys, side)) {
                self.add_dependent_key(slot, keys);
            }
        }
    }

    fn add_dependent_key(&mut self, column: Slot, keys: &mut Vec<Key>) {
        if !self.scope().grouped_columns.contains(&column) {
            self.references.push(column);
            self.scope().grouped_columns.push(column);
            keys.push((Expr::Slot(column), column));
        }
    }
}

/// That one of `values` which goes with the set whose number is in the slot.
fn for_set(values: impl Iterator<Item = Value>, number: Slot) -> Expr {
    Expr::Element(Box::new([Expr::Constant(Vec::from_iter(values).into()), Expr::Slot(number)]))
}
