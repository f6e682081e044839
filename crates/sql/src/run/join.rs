//! Runs a join: nested loops, in which an input is either sought anew for each earlier row, or read once into a hash
//! table that counts against the statement's memory.

use std::collections::HashMap;

use tidemark_base::Direction;
use tidemark_value::Value;

use super::expr::Values;
use super::scan::Reading;
use super::{ALL, Follow, Held, Machine, Visit};
use crate::error::Result;
use crate::plan::{Expr, FullJoin, Hashing, Input, Slot, Source};
use crate::stack;

/// What has been read of one hashed input. It is only ever looked up, so the order of the hash shows nowhere.
struct Hashed<'run> {
    /// By [`Hashing::owner`], or NULL if there is none.
    owners: HashMap<Value, Buckets>,
    held: Held<'run>,
}

type Buckets = HashMap<Vec<Value>, Vec<Vec<Value>>>;

impl<'run> Machine<'run> {
    /// Visits the first `wanted` combinations of rows.
    #[inline(never)]
    pub fn join(&mut self, inputs: &[Input], wanted: u64, visit: Visit<'_, 'run>) -> Result {
        self.follow_join(inputs, wanted, &mut |machine, _| visit(machine).map(|()| 1))
    }

    /// Visits each pair of rows that match, and each row that matches none with NULLs for the other side.
    pub fn full_join(&mut self, join: &FullJoin, visit: Visit<'_, 'run>) -> Result {
        let FullJoin { sides: [left, right], columns: [left_columns, right_columns], hashing } = join;
        let (mut rows, mut held) = (Vec::new(), Held::new(self.memory));
        let mut buckets = HashMap::<Vec<Value>, Vec<usize>>::new();
        self.join(right, ALL, &mut |machine| {
            if let Some(key) = machine.hash_key(hashing, 0)? {
                held.add_row(&key)?;
                buckets.entry(key.into_vec()).or_default().push(rows.len());
            }
            rows.push(machine.save(right_columns, &mut held)?);
            Ok(())
        })?;
        let mut is_matched = vec![false; rows.len()];
        self.join(left, ALL, &mut |machine| {
            let mut matches_any = false;
            for &index in machine.hash_key(hashing, 1)?.and_then(|key| buckets.get(&key[..])).into_iter().flatten() {
                machine.restore(right_columns, &rows[index])?;
                if machine.passes(hashing.rest.as_ref())? {
                    (matches_any, is_matched[index]) = (true, true);
                    visit(machine)?;
                }
            }
            machine.clear(right_columns);
            if matches_any { Ok(()) } else { visit(machine) }
        })?;
        self.clear(left_columns);
        for (row, _) in rows.iter().zip(is_matched).filter(|(_, is_matched)| !is_matched) {
            self.restore(right_columns, row)?;
            visit(self)?;
        }
        Ok(())
    }

    fn follow_join(&mut self, inputs: &[Input], wanted: u64, visit: Follow<'_, 'run>) -> Result {
        let empty = |_| Hashed { owners: HashMap::new(), held: Held::new(self.memory) };
        let mut hashed: Vec<_> = inputs.iter().map(empty).collect();
        self.combine(inputs, &mut hashed, wanted, visit).map(drop)
    }

    /// Extends the rows that are in their slots by each of `inputs`, and returns how many combinations it visited.
    fn combine(
        &mut self,
        inputs: &[Input],
        hashed: &mut [Hashed],
        wanted: u64,
        visit: Follow<'_, 'run>,
    ) -> Result<u64> {
        let ([input, inputs @ ..], [own, hashed @ ..]) = (inputs, hashed) else { return visit(self, wanted) };
        self.spend(8)?;
        let (mut matched, mut visited) = (false, 0);
        let mut go_on = |machine: &mut Self, left: u64| {
            if !machine.passes(input.after.as_ref())? {
                return Ok(0);
            }
            let count = stack::with_stack(|| machine.combine(inputs, hashed, left, visit))?;
            visited += count;
            Ok(count)
        };
        let mut follow = |machine: &mut Self, left: u64| {
            matched = true;
            go_on(machine, left)
        };
        match &input.hashing {
            None => self.read_input(input, wanted, &mut follow)?,
            Some(hashing) => self.look_up(input, hashing, own, wanted, &mut follow)?,
        }
        if input.optional && !matched {
            self.clear(&input.columns);
            go_on(self, wanted)?;
        }
        Ok(visited)
    }

    fn read_input(&mut self, input: &Input, wanted: u64, follow: Follow<'_, 'run>) -> Result {
        let filter = input.filter.as_ref();
        input.presence.iter().for_each(|&slot| self.set(slot, true));
        let scan = match &input.source {
            _ if !self.passes(input.guard.as_ref())? => return Ok(()),
            Source::Table(scan) => scan,
            // A nested join has been given all the terms of the filter.
            Source::Join(inputs) => return self.follow_join(inputs, wanted, follow),
            source => return self.computed(source, &input.row, filter, wanted, follow),
        };
        let mut left = wanted;
        self.scan(
            &Reading { scan, filter, direction: Direction::Forward, writing: false },
            wanted,
            &mut |machine, key| {
                if input.for_update {
                    machine.access.note_for_update(key);
                }
                follow(machine, left).inspect(|count| left -= count)
            },
        )
    }

    fn look_up(
        &mut self,
        input: &Input,
        hashing: &Hashing,
        hashed: &mut Hashed,
        wanted: u64,
        follow: Follow<'_, 'run>,
    ) -> Result {
        let Some(key) = self.hash_key(hashing, 1)? else { return Ok(()) };
        let owner = self.value(hashing.owner.as_ref().unwrap_or(&Expr::NULL))?;
        if !hashed.owners.contains_key(&owner) {
            hashed.held.add(size_of::<Buckets>() + owner.footprint())?;
            let buckets = self.fill_buckets(input, hashing, &mut hashed.held)?;
            hashed.owners.insert(owner.clone(), buckets);
        }
        let mut left = wanted;
        for row in hashed.owners[&owner].get(&key[..]).into_iter().flatten() {
            self.restore(&input.columns, row)?;
            if self.passes(hashing.rest.as_ref())? {
                left -= follow(self, left)?;
            }
            if left == 0 {
                break;
            }
        }
        Ok(())
    }

    fn fill_buckets(&mut self, input: &Input, hashing: &Hashing, held: &mut Held) -> Result<Buckets> {
        let mut buckets = Buckets::new();
        self.read_input(input, ALL, &mut |machine, _| {
            if let Some(key) = machine.hash_key(hashing, 0)? {
                let row = machine.save(&input.columns, held)?;
                held.add_row(&key)?;
                buckets.entry(key.into_vec()).or_insert_with(|| Vec::with_capacity(1)).push(row);
            }
            Ok(1)
        })?;
        Ok(buckets)
    }

    fn save(&mut self, columns: &[Slot], held: &mut Held) -> Result<Vec<Value>> {
        let row: Vec<_> = columns.iter().map(|&slot| self.slot(slot).clone()).collect();
        held.add_row(&row)?;
        Ok(row)
    }

    fn restore(&mut self, columns: &[Slot], row: &[Value]) -> Result {
        columns.iter().zip(row).for_each(|(&slot, value)| self.set(slot, value.clone()));
        Ok(self.spend(2 + row.len())?)
    }

    fn clear(&mut self, columns: &[Slot]) {
        columns.iter().for_each(|&slot| self.set(slot, Value::Null));
    }

    /// The values of one side of the keys. None if one is NULL, which equals nothing.
    fn hash_key(&mut self, hashing: &Hashing, side: usize) -> Result<Option<Values>> {
        self.spend(8 + 4 * hashing.keys.len())?;
        let key = hashing.keys.iter().map(|pair| self.value(&pair[side])).collect::<Result<Values>>()?;
        Ok((!key.iter().any(Value::is_null)).then_some(key))
    }
}
