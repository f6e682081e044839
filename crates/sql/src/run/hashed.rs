//! Finds the rows of a join's input in a hash table, which is filled when it is first searched, and counts against the statement's memory.

use std::cell::Cell;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use tidemark_value::Value;

use super::{ALL, Follow, Held, Machine};
use crate::error::{Error, Result};
use crate::plan::{Expr, Hashing, Input, Kept, Slot};

/// Ends a chain of rows.
const NONE: u32 = u32::MAX;

/// What has been read of one input.
pub struct Hashed<'run> {
    /// By [`Hashing::owner`], or NULL if there is none. There are few.
    owners: Vec<(Value, Table)>,
    held: Held<'run>,
}

/// Those with one key are found in the order in which they were added, so the order of the hash shows nowhere.
#[derive(Default)]
pub struct Table {
    /// The first and the last row of each key.
    chains: HashMap<Value, [u32; 2]>,
    /// For each row, the next with its key.
    next: Vec<u32>,
    /// All the rows, end to end.
    values: Vec<Value>,
}

impl<'run> Hashed<'run> {
    pub fn new(memory: &'run Cell<usize>) -> Self {
        Self { owners: Vec::new(), held: Held::new(memory) }
    }
}

impl Table {
    pub fn len(&self) -> usize {
        self.next.len()
    }

    /// A row without a `key` is never found.
    pub fn add<'row>(&mut self, key: Option<Value>, row: impl Iterator<Item = &'row Value>, held: &mut Held) -> Result {
        let (index, mut bytes) = (self.next.len() as u32, size_of::<u32>());
        self.next.push(NONE);
        self.values.extend(row.inspect(|value| bytes += value.footprint()).cloned());
        match key.map(|key| self.chains.entry(key)) {
            Some(Entry::Occupied(mut chain)) => {
                self.next[std::mem::replace(&mut chain.get_mut()[1], index) as usize] = index
            }
            Some(Entry::Vacant(chain)) => {
                bytes += 2 * size_of::<(Value, [u32; 2])>() + chain.key().footprint();
                chain.insert([index; 2]);
            }
            None => {}
        }
        Ok(held.add(bytes)?)
    }

    pub fn find(&self, key: Option<&Value>) -> impl Iterator<Item = usize> + use<'_> {
        let first = key.and_then(|key| self.chains.get(key)).map(|[first, _]| *first);
        std::iter::successors(first, |&row| Some(self.next[row as usize]).filter(|&next| next != NONE))
            .map(|row| row as usize)
    }
}

impl<'run> Machine<'run> {
    /// Follows each row of `input` that matches the earlier ones. `hashed` lasts for this run of the join.
    pub fn look_up(
        &mut self,
        input: &Input,
        hashing: &Hashing,
        hashed: &mut Hashed<'run>,
        wanted: u64,
        follow: Follow<'_, 'run>,
    ) -> Result {
        let Some(Kept { memo, after_runs }) = hashing.kept else {
            let Some(key) = self.hash_key(hashing, 1)? else { return Ok(()) };
            let owner = self.fill(input, hashing, hashed)?;
            return self.follow_matches(input, hashing, &hashed.owners[owner].1, &key, wanted, follow);
        };
        let place = self.frame + memo;
        let mut hashed = match *self.slot(memo) {
            Value::Bool(false) => return self.search_source(input, hashing, wanted, follow),
            Value::Bool(true) => self.kept.remove(&place).unwrap_or_else(|| Hashed::new(self.memory)),
            ref runs => {
                let runs = runs.as_int().unwrap_or(0);
                self.kept.remove(&place);
                if runs < after_runs.into() {
                    self.set(memo, runs + 1);
                    return self.search_source(input, hashing, wanted, follow);
                }
                Hashed::new(self.memory)
            }
        };
        let found = self
            .hash_key(hashing, 1)
            .and_then(|key| key.map(|key| Ok((key, self.fill(input, hashing, &mut hashed)?))).transpose());
        let found = match Error::apart(found)? {
            Ok(found) => found,
            // Such as a lack of memory. Reading the source shows whether the query meets the error.
            Err(_) if after_runs > 0 => {
                drop(hashed);
                self.set(memo, false);
                return self.search_source(input, hashing, wanted, follow);
            }
            Err(error) => return Err(error.into()),
        };
        self.set(memo, true);
        let outcome = found.map_or(Ok(()), |(key, owner)| {
            self.follow_matches(input, hashing, &hashed.owners[owner].1, &key, wanted, follow)
        });
        self.kept.insert(place, hashed);
        outcome
    }

    pub fn restore(&mut self, columns: &[Slot], table: &Table, row: usize) -> Result {
        columns
            .iter()
            .zip(&table.values[row * columns.len()..])
            .for_each(|(&slot, value)| self.set(slot, value.clone()));
        Ok(self.spend(2 + columns.len())?)
    }

    /// One side of the keys, as one value. None if one is NULL, which equals nothing.
    pub fn hash_key(&mut self, hashing: &Hashing, side: usize) -> Result<Option<Value>> {
        self.spend(4 + 4 * hashing.keys.len())?;
        if let [only] = &hashing.keys[..] {
            return Ok(Some(self.value(&only[side])?).filter(|key| !key.is_null()));
        }
        let key = hashing.keys.iter().map(|pair| self.value(&pair[side])).collect::<Result<Vec<_>>>()?;
        Ok((!key.iter().any(Value::is_null)).then(|| key.into()))
    }

    /// Returns where in `hashed` the rows of the owner in question are, having read them if need be.
    fn fill(&mut self, input: &Input, hashing: &Hashing, hashed: &mut Hashed) -> Result<usize> {
        let owner = self.value(hashing.owner.as_ref().unwrap_or(&Expr::NULL))?;
        // All the names that are no owner's find the same: nothing.
        let owner = if self.owner_named(&owner).is_some() { owner } else { Value::Null };
        if let Some(known) = hashed.owners.iter().position(|(known, _)| *known == owner) {
            return Ok(known);
        }
        let mut table = Table::default();
        self.read_input(input, ALL, &mut |machine, _| {
            if let key @ Some(_) = machine.hash_key(hashing, 0)? {
                table.add(key, input.columns.iter().map(|&slot| machine.slot(slot)), &mut hashed.held)?;
            }
            Ok(1)
        })?;
        hashed.owners.push((owner, table));
        Ok(hashed.owners.len() - 1)
    }

    fn follow_matches(
        &mut self,
        input: &Input,
        hashing: &Hashing,
        table: &Table,
        key: &Value,
        mut wanted: u64,
        follow: Follow<'_, 'run>,
    ) -> Result {
        for row in table.find(Some(key)) {
            self.restore(&input.columns, table, row)?;
            if self.passes(hashing.rest.as_ref())? {
                wanted = wanted.saturating_sub(follow(self, wanted)?);
            }
            if wanted == 0 {
                break;
            }
        }
        Ok(())
    }

    /// Finds the same rows without a table.
    fn search_source(&mut self, input: &Input, hashing: &Hashing, wanted: u64, follow: Follow<'_, 'run>) -> Result {
        let mut key = None;
        self.read_input(input, wanted, &mut |machine, left| {
            let own = machine.hash_key(hashing, 0)?;
            if key.is_none() {
                key = Some(machine.hash_key(hashing, 1)?);
            }
            let matches = own.is_some() && Some(&own) == key.as_ref() && machine.passes(hashing.rest.as_ref())?;
            if matches { follow(machine, left) } else { Ok(0) }
        })
    }
}
