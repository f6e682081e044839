//! What becomes of the values that a block has drawn from its transaction's own counter, when an exception handler undoes its writes.

use std::collections::BTreeMap;

use tidemark_base::Access;

use super::{Draws, SetKey, counter, is_own, read, set_key, write};
use crate::catalog::{Catalog, Counter};
use crate::error::Result;

/// Where the current statement has left the counters that it draws from directly.
#[derive(Default, PartialEq)]
pub(crate) struct CountersSet(BTreeMap<SetKey, Counter>);

impl Draws {
    pub(crate) fn counters_set_now(&self) -> CountersSet {
        if self.are_used() { CountersSet(self.current.set.wanted.clone()) } else { CountersSet::default() }
    }

    /// Moves each counter past the values that have been drawn since it was as `before`. False if a `setval` has been undone too.
    pub(crate) fn keep_undone_draws(&self, before: &CountersSet, access: &mut dyn Access) -> Result<bool> {
        let now = self.counters_set_now();
        if now == *before {
            return Ok(true);
        }
        for sequence in Catalog::new(access).sequences()? {
            let key = set_key(&sequence, access);
            let Some(&reached) = now.0.get(&key).filter(|&it| before.0.get(&key) != Some(it)) else { continue };
            if !is_own(&sequence, access) {
                return Ok(false);
            }
            if counter(&sequence, access)?.is_none_or(|it| sequence.is_behind(it, reached)) {
                let mut stored = read(&sequence, access)?;
                stored.move_to(&sequence, Some(reached));
                write(&sequence, &stored, access)?;
            }
        }
        Ok(true)
    }
}
