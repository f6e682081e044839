//! Keeps others from the values that a transaction has drawn after its own `setval`, which they cannot see yet.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use tidemark_base::Access;

use super::{
    Demand, Drawn, Reserved, SetCounters, Shortfall, Stored, Supply, counter, draw_directly, is_own, moved_to,
    others_counter, overtaken, read, set_value, write,
};
use crate::catalog::{Block, Catalog, Counter, Sequence};
use crate::error::{Result, unsupported};

/// Values that a transaction has drawn after its own `setval`, and what it knows of the counter that the others see.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(super) struct Aside {
    #[n(0)]
    pub(super) values: Block,
    #[n(1)]
    counter: Option<Counter>,
    #[n(2)]
    asides: u32,
    /// If its `setval` has not been answered, that comes after all that others have drawn so far, and may repeat it.
    #[n(3)]
    may_repeat: bool,
}

impl Demand {
    pub fn sets_aside(&self) -> bool {
        self.aside.is_some()
    }

    /// For a transaction that has had no answer yet.
    pub fn allow_repeats(&mut self) {
        self.aside.iter_mut().for_each(|aside| aside.may_repeat = true);
    }

    /// Has it set aside the values of a `later` demand too.
    pub fn cover(&mut self, later: &Self) {
        if let (Some(aside), Some(later)) = (&mut self.aside, later.aside) {
            aside.values = covering(&self.sequence, aside.values, later.values);
        }
    }

    /// Takes in what has been reserved or set aside for a statement of its transaction, whose snapshot may not show that.
    pub fn note_own(&mut self, supply: &Supply) {
        let key = self.key();
        if let Some(aside) = &mut self.aside {
            aside.asides = supply.set_aside.iter().filter(|it| it.0 == key).map(|it| it.2).fold(aside.asides, u32::max);
            let last = supply.values.iter().rfind(|(of, series)| *of == key && series.count > 0);
            aside.counter = moved_to(&self.sequence, aside.counter, last.map(|(_, series)| series.last()));
            aside.counter = moved_to(&self.sequence, aside.counter, supply.own_stock_ends.get(&key).copied());
        }
    }

    /// Fails if `value` is this site's only by a `setval` that has not committed. If it never does, another site may get the value.
    pub(super) fn require_own_block(&self, value: i64, access: &mut dyn Access) -> Result {
        if !self.sequence.may_be_renewed() {
            return Ok(());
        }
        let counter = Counter { value, is_called: false };
        let is_lacking = self.committed(access)?.is_some_and(|it| {
            // What its transaction has only brought within reach is divided as it would be without a renewal.
            let mut divided =
                Sequence { floor: self.sequence.floor, min: self.sequence.min, max: self.sequence.max, ..it };
            divided.divide_rest(access.site(), access.placement());
            !divided.belongs_to(access.site(), counter)
        });
        let what = "drawing in an open transaction whose setval has passed all of this site's values";
        if is_lacking { Err(unsupported(what, "Commit the setval first.").into()) } else { Ok(()) }
    }

    /// Its sequence, with the blocks that a `setval` has brought since its transaction's snapshot, if the older ones fall short.
    pub(super) fn with_new_blocks(&self, counter: Option<Counter>, access: &mut dyn Access) -> Result<Arc<Sequence>> {
        let site = access.site();
        let left =
            |it: &Sequence| it.undrawn(site, counter).iter().map(|&block| it.count(block)).fold(0, u64::saturating_add);
        if left(&self.sequence) < self.count
            && let Some(committed) = self.committed(access)?.filter(Sequence::may_be_renewed)
        {
            let (blocks, reserves) = (committed.blocks, committed.reserves);
            let renewed = Sequence { blocks, reserves, ..Sequence::clone(&self.sequence) };
            if left(&renewed) > left(&self.sequence) {
                return Ok(Arc::new(renewed));
            }
        }
        Ok(self.sequence.clone())
    }

    /// Its sequence as the reservation sees it, under whatever name.
    pub(super) fn committed(&self, access: &mut dyn Access) -> Result<Option<Sequence>> {
        let (mut catalog, is_same) =
            (Catalog::new(access), |other: &Sequence| other.counters == self.sequence.counters);
        Ok(match catalog.sequence(&self.sequence.name)?.filter(is_same) {
            Some(named) => Some(named),
            None => catalog.sequences()?.into_iter().find(is_same),
        })
    }

    /// Fails if another transaction may have got one of the values. It leaves the counter alone, which the COMMIT checks.
    pub(super) fn set_aside(&self, aside: Aside, mut stored: Stored, access: &mut dyn Access) -> Result<Reserved> {
        let (sequence, found) = (&*self.sequence, counter(&self.sequence, access)?);
        let is_reached = found.is_some_and(|found| !sequence.is_behind(found, called(aside.values.first)));
        let is_overtaken = is_reached && found != aside.counter;
        if !aside.may_repeat && (is_overtaken || stored.asides != aside.asides) {
            return Err(overtaken(sequence).into());
        }
        if is_overtaken && stored.has_stocks {
            (stored.epoch, stored.has_stocks) = (stored.epoch.wrapping_add(1), false);
        }
        // Those that the counter has passed need no skipping.
        let first = found.filter(|_| is_reached).map_or(aside.values.first, |found| found.value);
        if !sequence.is_past(first, aside.values.last) {
            let values = Block { first, ..aside.values };
            stored.skipped = Some(stored.skipped.map_or(values, |skipped| covering(sequence, skipped, values)));
            stored.move_to(sequence, stored.counter);
        }
        stored.asides = stored.asides.wrapping_add(1);
        write(sequence, &stored, access)?;
        Ok(Reserved { values: Vec::new(), epoch: stored.asides })
    }
}

impl Drawn {
    /// Returns what must be set aside if the statement's answer is shown without a commit.
    #[inline]
    pub fn take_asides(&mut self) -> Option<Shortfall> {
        (!self.asides.is_empty())
            .then(|| Shortfall { demands: std::mem::take(&mut self.asides), ..Shortfall::default() })
    }

    /// A `setval` may repeat what was set aside before it was answered. Its replay cannot tell that from what came since.
    pub(crate) fn forget_set_aside(&self, sequence: &Sequence, access: &mut dyn Access) -> Result {
        if self.supply.counters_seen.is_none() { forget_set_aside(sequence, access) } else { Ok(()) }
    }

    /// Draws from a counter that the transaction has set, and that others have too.
    pub(super) fn take_after_setval(&mut self, sequence: &Arc<Sequence>, access: &mut dyn Access) -> Result<i64> {
        let (key, mut stored) = (sequence.counters.serial, read(sequence, access)?);
        let mut counter = stored.counter;
        self.current.set.asides.extend(self.supply.set_aside.iter().map(|&(key, _, asides)| (key, asides)));
        let is_set_aside = |value: i64| {
            self.supply
                .set_aside
                .iter()
                .any(|it| it.0 == key && overlap(sequence, it.1, Block { first: value, last: value }))
        };
        if let Some(next) = sequence.draw(access.site(), &mut counter, 1).pop().filter(|it| is_set_aside(it.first)) {
            stored.move_to(sequence, counter);
            return write(sequence, &stored, access).map(|()| next.first);
        }
        let value = draw_directly(sequence, access)?;
        if !is_set_aside(value) {
            let counter = moved_to(sequence, others_counter(sequence, access)?, self.last_drawn(sequence, access));
            let aside = Aside {
                values: Block { first: value, last: value },
                counter,
                asides: stored.asides,
                may_repeat: false,
            };
            let demand = Demand { aside: Some(aside), ..Demand::new(sequence.clone(), 0) };
            match self.asides.iter_mut().find(|earlier| earlier.key() == key) {
                Some(earlier) => earlier.cover(&demand),
                None => self.asides.push(demand),
            }
        }
        Ok(value)
    }
}

impl SetCounters {
    /// What the transaction itself set aside is either behind `wanted`, or from before a `setval` back.
    pub(super) fn set_again(&self, sequence: &Sequence, wanted: Counter, access: &mut dyn Access) -> Result {
        set_value(sequence, wanted, access)?;
        let is_last = self.asides.get(&sequence.counters.serial) == Some(&read(sequence, access)?.asides);
        if is_last { forget_set_aside(sequence, access) } else { Ok(()) }
    }
}

/// This site's counter, past the values that have been set aside. A restore goes on from there.
pub(crate) fn furthest_counter(sequence: &Sequence, access: &mut dyn Access) -> Result<Option<Counter>> {
    let skipped = read(sequence, access)?.skipped.filter(|it| !sequence.is_past(it.first, sequence.divided_through));
    Ok(skipped.map(|skipped| called(skipped.last)).or(counter(sequence, access)?))
}

fn forget_set_aside(sequence: &Sequence, access: &mut dyn Access) -> Result {
    if !is_own(sequence, access) {
        return Ok(());
    }
    let stored = read(sequence, access)?;
    write(sequence, &Stored { skipped: None, ..stored }, access)
}

pub(super) fn called(value: i64) -> Counter {
    Counter { value, is_called: true }
}

pub(super) fn overlap(sequence: &Sequence, one: Block, other: Block) -> bool {
    !sequence.is_past(one.first, other.last) && !sequence.is_past(other.first, one.last)
}

fn covering(sequence: &Sequence, one: Block, other: Block) -> Block {
    let first = if sequence.is_past(one.first, other.first) { other.first } else { one.first };
    Block { first, last: if sequence.is_past(one.last, other.last) { one.last } else { other.last } }
}
