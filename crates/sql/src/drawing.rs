//! How a transaction gets the values of sequences.
//!
//! A transaction may run many times, and must get the same values each time. Nor may two transactions conflict over a
//! counter. So a run never touches the counter: it takes its values from a [`Supply`] that is part of its program.
//!
//! A run that lacks some goes on with guesses, only to count how many it needs, and ends with a [`Shortfall`]. Its session
//! then [reserves](Demand::reserve) them in a small transaction of its own, which moves the site's counter and is durable
//! before any of them is shown. So no value is given twice, whatever becomes of the transaction or of the node.
//!
//! The exception is a transaction that has made the sequence or set its counter. Nobody else can see that counter yet, so
//! the transaction draws from it directly. Others meanwhile draw from the counter that they see, so it must not commit if they
//! have reached the value that it set. In PostgreSQL no rollback takes a sequence back. So the session keeps the [`SetCounters`], and
//! after a rollback it [moves](SetCounters::advance) the counters to there again.
//!
//! What it draws after a `setval` may be shown before that is kept. So those values are first [set aside](Aside), and others skip them.

mod aside;
mod errands;
mod last_values;
mod later;
mod lazy;
mod locks;
mod told;
mod undone;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Access, Fragment, adapter, encoding};
use tidemark_value::{Timestamp, Value};

pub(crate) use self::aside::furthest_counter;
use self::aside::{Aside, called, overlap};
pub use self::last_values::LastValues;
pub use self::later::LaterDraws;
pub use self::lazy::Draws;
pub(crate) use self::told::furthest_elsewhere;
pub use self::told::{tell_counters, untold_counters};
use crate::activity::{Errand, ErrandsDone};
use crate::advisory::LockCall;
use crate::catalog::{self, Block, Catalog, Counter, Sequence, Series};
use crate::ddl::require_forward;
use crate::error::{Error, Result, SqlError, fail, sqlstate, unsupported};

/// In the transaction's scratch: what it found in a sequence's counter that it has written, and the last value that it was supplied with.
const OWN_COUNTER: u8 = b'o';
const LAST_SUPPLIED: u8 = b's';
/// Its latest [`note_start`] of a sequence.
const STARTED: u8 = b'a';
/// Also there, until the statement ends: each sequence that it has restarted further on, with the counter it wanted and found.
const RESTARTS: &[u8] = b"restarts";
type Restarts = Vec<(Sequence, Counter, Option<Counter>)>;

/// What one statement has been given. Sequences go by the serials of their `counters`.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Supply {
    #[n(0)]
    values: Vec<(u32, Series)>,
    #[n(1)]
    exhausted: Vec<u32>,
    /// Its session's, if it has asked for them.
    #[n(2)]
    pub last_values: Option<LastValues>,
    /// The calls of advisory locks that its session has made for it, whether each succeeded, and when it ended.
    #[cbor(n(3), default)]
    pub locks: Vec<(LockCall, bool, Timestamp)>,
    #[cbor(n(4), default)]
    origins: Vec<Origin>,
    /// Set once the statement has been answered from a snapshot.
    #[n(5)]
    pub counters_seen: Option<Box<CountersSeen>>,
    /// The sequences whose stocks have been ended for its `setval`, each with the epoch that this began.
    #[cbor(n(6), default)]
    ended_stocks: BTreeMap<u32, u32>,
    /// The values that have been set aside for it, each with the [`Stored::asides`] that this left.
    #[cbor(n(7), default)]
    set_aside: Vec<(u32, Block, u32)>,
    /// The last values of those `ended_stocks` that its transaction had filled, and that no other had drawn from.
    #[cbor(n(8), default)]
    own_stock_ends: BTreeMap<u32, i64>,
    #[n(9)]
    pub errands: Option<Box<ErrandsDone>>,
}

/// What supplied values of a sequence depend on. The node that got them may not have heard of a `setval` that ended that.
#[derive(Clone, Debug, Encode, Decode)]
struct Origin {
    #[n(0)]
    key: u32,
    #[n(1)]
    floor: Counter,
    /// The counter's, if they came from a stock.
    #[n(2)]
    epoch: Option<u32>,
}

/// The counters that one statement has found. They move outside transactions, so a replay would find others.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct CountersSeen {
    /// Those that it showed, by sequence and by the last value that the transaction had drawn. A replay shows the same.
    #[n(0)]
    shown: BTreeMap<(u32, Option<i64>), Option<Counter>>,
    /// Those that its `setval` replaced.
    #[n(1)]
    replaced: BTreeMap<u32, Option<Counter>>,
    /// The rows that it showed of `tidemark.copies`, which change with time alone.
    #[n(2)]
    copies: Option<Vec<Vec<Value>>>,
}

/// Where a transaction has left the counters that it has set or drawn from directly, by [`set_key`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct SetCounters {
    #[n(0)]
    wanted: BTreeMap<SetKey, Counter>,
    /// What its first `setval` of each replaced, with the epoch. That may differ between runs.
    #[n(1)]
    replaced: BTreeMap<SetKey, (Option<Counter>, u32)>,
    /// The [`Stored::asides`] that its own draws have left.
    #[cbor(n(2), default)]
    asides: BTreeMap<u32, u32>,
}

/// The serial of a sequence's counters, and the seed and value of a [`note_start`].
type SetKey = (u32, Option<(u64, i64)>);

/// What one statement has lacked.
#[derive(Debug, Default, Encode, Decode)]
pub struct Shortfall {
    #[n(0)]
    pub demands: Vec<Demand>,
    #[n(1)]
    pub lacks_last_values: bool,
    #[n(2)]
    pub lock: Option<LockCall>,
    #[n(3)]
    pub errand: Option<Errand>,
    /// It has come upon a row to claim, which only the leader can give. The leader never says so.
    #[cbor(skip)]
    pub lacks_claims: bool,
}

/// So many values of a sequence.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Demand {
    #[cbor(n(0), with = "adapter")]
    sequence: Arc<Sequence>,
    #[n(1)]
    pub count: u64,
    /// The values that the statement has are from before a `setval`. These replace them, and must not come from a stock.
    #[cbor(n(2), default)]
    pub replaces: bool,
    /// Some of the values are for a node's stock.
    #[cbor(n(3), default)]
    pub fills_stock: bool,
    /// Every node is to drop its stock, so that whoever draws next moves the counter.
    #[cbor(n(4), default)]
    pub ends_stocks: bool,
    /// It wants no new values, but that nobody else gets these.
    #[n(5)]
    aside: Option<Aside>,
}

/// A site's counter. This is a disk format.
#[derive(Default, Encode, Decode)]
struct Stored {
    #[n(0)]
    counter: Option<Counter>,
    /// How often it has been set, or its stocks ended. A node drops the values that it has in stock when this changes.
    #[n(1)]
    epoch: u32,
    /// Whether values have gone to a stock in this epoch. They can be drawn without moving the counter.
    #[cbor(n(2), default)]
    has_stocks: bool,
    /// It covers all the values that have been set aside, until the counter has passed them.
    #[n(3)]
    skipped: Option<Block>,
    /// How often values have been set aside.
    #[cbor(n(4), default)]
    asides: u32,
    /// Set while the counter is above 2^53. The `setval` that took it there may never commit, and then no block is that far.
    #[n(5)]
    near: Option<Near>,
}

/// The counter for the values up to 2^53.
#[derive(Clone, Copy, Encode, Decode)]
struct Near(#[n(0)] Option<Counter>);

impl Stored {
    /// What takes the counter's place, if that is among values which `sequence` has not divided.
    fn near_for(&self, sequence: &Sequence) -> Option<Near> {
        self.near.filter(|_| !sequence.is_far(sequence.divided_through))
    }

    fn counter_for(&self, sequence: &Sequence) -> Option<Counter> {
        self.near_for(sequence).map_or(self.counter, |near| near.0)
    }

    fn move_to(&mut self, sequence: &Sequence, counter: Option<Counter>) {
        let is_far = |counter: Option<Counter>| counter.is_some_and(|it| sequence.is_far(it.value));
        if is_far(counter) != is_far(self.counter) {
            self.near = is_far(counter).then_some(Near(self.counter));
        }
        self.counter = counter;
        self.skipped.take_if(|skipped| counter.is_some_and(|it| !sequence.is_behind(it, called(skipped.last))));
    }
}

/// What came of reserving values.
#[derive(Debug, Encode, Decode)]
pub struct Reserved {
    #[n(0)]
    pub values: Vec<Series>,
    #[n(1)]
    pub epoch: u32,
}

/// What [`Draws`] has, once it is used.
#[derive(Default)]
pub struct Drawn {
    /// What is left of the current statement's.
    supply: Supply,
    shortfall: Shortfall,
    guesses: BTreeMap<u32, Option<Counter>>,
    /// Of the earlier statements of this run, and of the current one.
    earlier: LastValues,
    current: LastValues,
    last_supplied: BTreeMap<u32, i64>,
    /// The last value that was reserved for any statement so far, whether or not it was used.
    last_reserved: BTreeMap<u32, i64>,
    /// The same for [`Supply::own_stock_ends`].
    own_stock_ends: BTreeMap<u32, i64>,
    filled_stocks: BTreeSet<u32>,
    /// By the current statement.
    counters_seen: Option<Box<CountersSeen>>,
    /// What it has drawn after a `setval`, and has not been set aside.
    asides: Vec<Demand>,
    /// The locks that it has taken for its transaction, and whether a handler has undone each.
    taken_locks: Vec<(crate::advisory::LockCall, bool)>,
}

impl Supply {
    /// Adds the `values` that were reserved for `demand`. If they are too few, the site has no more.
    /// `stock_epoch` is that of the stock that any of them came from, or the one that began when the stocks were ended.
    pub fn add(&mut self, demand: &Demand, values: Vec<Series>, stock_epoch: Option<u32>, own_stock_end: Option<i64>) {
        if let Some(aside) = demand.aside {
            return self.set_aside.extend(stock_epoch.map(|asides| (demand.key(), aside.values, asides)));
        }
        if demand.ends_stocks {
            self.own_stock_ends.extend(own_stock_end.map(|end| (demand.key(), end)));
            return self.ended_stocks.extend(stock_epoch.map(|epoch| (demand.key(), epoch)));
        }
        if demand.replaces {
            self.discard(demand.key());
        }
        self.origins.push(Origin { key: demand.key(), floor: demand.sequence.floor, epoch: stock_epoch });
        if values.iter().map(|series| series.count).sum::<u64>() < demand.count {
            self.exhausted.push(demand.key());
        }
        self.values.extend(values.into_iter().map(|series| (demand.key(), series)));
    }

    /// Its transaction has ended the stocks of `demand`'s sequence by beginning `epoch`. Its own values are still good.
    pub fn note_ended_stocks(&mut self, demand: &Demand, epoch: u32) {
        let own = self.origins.iter_mut().filter(|origin| origin.key == demand.key());
        own.filter(|origin| origin.epoch == Some(epoch.wrapping_sub(1))).for_each(|origin| origin.epoch = Some(epoch));
    }

    /// How often it has been given values for the sequence of `demand`, and how many in all.
    pub fn given(&self, demand: &Demand) -> (usize, u64) {
        let given = self.values.iter().filter(|(key, _)| *key == demand.key());
        (given.clone().count(), given.map(|(_, series)| series.count).sum())
    }

    /// For a statement that has been rolled back, and so sets no counter after all.
    pub fn forget_setval(&mut self) {
        self.counters_seen.iter_mut().for_each(|seen| seen.replaced.clear());
    }

    fn discard(&mut self, key: u32) {
        self.values.retain(|(of, _)| *of != key);
        self.exhausted.retain(|of| *of != key);
        self.origins.retain(|origin| origin.key != key);
    }
}

impl Shortfall {
    /// Whether its statement has gone on with a guess.
    pub fn lacks_values(&self) -> bool {
        self.lacks_last_values || !self.demands.is_empty()
    }
}

impl SetCounters {
    pub fn is_empty(&self) -> bool {
        self.wanted.is_empty()
    }

    pub fn update(&mut self, later: &Self) {
        self.wanted.extend(&later.wanted);
        self.asides.extend(&later.asides);
        later.replaced.iter().for_each(|(&key, &replaced)| _ = self.replaced.entry(key).or_insert(replaced));
    }

    /// Does as `setval` for each sequence that still exists. It moves one back only if nobody can have drawn since the `setval`,
    /// whose values would then be given again. Returns false if that has left one further on than it was set back to.
    pub fn advance(&self, access: &mut dyn Access) -> Result<bool> {
        if self.is_empty() {
            return Ok(true);
        }
        let (site, mut has_kept_all) = (access.site(), true);
        for sequence in Catalog::new(access).sequences()? {
            let key = set_key(&sequence, access);
            let Some(&wanted) = self.wanted.get(&key) else { continue };
            if !(sequence.min..=sequence.max).contains(&wanted.value) {
                continue;
            }
            let own = counter(&sequence, access)?;
            let mut reached = own.filter(|_| sequence.belongs_to(site, wanted)).into_iter().chain([sequence.floor]);
            if reached.all(|reached| sequence.is_behind(reached, wanted)) {
                self.set_again(&sequence, wanted, access)?;
                continue;
            }
            let Some(&(replaced, epoch)) = self.replaced.get(&key) else { continue };
            let (stored, is_own) = (read(&sequence, access)?, is_own(&sequence, access));
            let before = if is_own { own } else { replaced };
            let went_back = before.into_iter().chain([sequence.floor]).any(|it| sequence.is_behind(wanted, it));
            // The counter is far enough, but a stock may still hold lower values. Setting it to where it is ends the stocks.
            if !went_back && stored.has_stocks && stored.epoch == epoch {
                set_counter(&sequence, own, access)?;
            }
            // In another epoch it has been set since, and that stands.
            if !went_back || !is_own && stored.epoch != epoch {
                continue;
            }
            let is_overtaken = |found: Counter| {
                replaced.is_none_or(|it| sequence.is_behind(it, found)) && sequence.is_behind(wanted, found)
            };
            let is_unused = match is_own {
                true => !others_counter(&sequence, access)?.is_some_and(is_overtaken),
                false => own == replaced && !stored.has_stocks,
            };
            let mut may_go_back = || Error::apart(require_forward(&sequence, wanted, &mut Catalog::new(access)));
            match is_unused && sequence.is_local_to(site, wanted) && may_go_back()?.is_ok() {
                true => self.set_again(&sequence, wanted, access)?,
                false => has_kept_all = false,
            }
        }
        Ok(has_kept_all)
    }
}

impl Demand {
    fn new(sequence: Arc<Sequence>, count: u64) -> Self {
        Self { sequence, count, replaces: false, fills_stock: false, ends_stocks: false, aside: None }
    }

    /// Tells its sequence from all others, and from itself before a restart.
    pub fn key(&self) -> u32 {
        self.sequence.counters.serial
    }

    pub fn with_count(&self, count: u64) -> Self {
        Self { count, ..self.clone() }
    }

    /// Whether values that were reserved for one will do for the other.
    pub fn has_same_sequence(&self, other: &Self) -> bool {
        self.sequence == other.sequence
    }

    /// Whether it only wants values, of a sequence that is the same in the catalog of `access`.
    pub fn is_plain_in(&self, access: &mut dyn Access) -> bool {
        let is_plain = !self.replaces && !self.fills_stock && !self.ends_stocks && self.aside.is_none();
        is_plain && self.committed(access).is_ok_and(|it| it.as_ref() == Some(&*self.sequence))
    }

    /// How many values its sequence has, at all sites.
    pub fn capacity(&self) -> u64 {
        self.sequence.max.abs_diff(self.sequence.min) / self.sequence.increment.unsigned_abs()
    }

    /// [Reserves](Self::reserve) in a transaction that does nothing else, and lets the other sites know.
    pub fn reserve_and_tell(&self, access: &mut dyn Access) -> Result<Reserved> {
        let reserved = self.reserve(access)?;
        told::tell_ahead(&self.sequence, access).map(|()| reserved)
    }

    /// Moves this site's counter past the values that it returns.
    pub fn reserve(&self, access: &mut dyn Access) -> Result<Reserved> {
        let mut stored = read(&self.sequence, access)?;
        if let Some(aside) = self.aside {
            self.require_own_block(aside.values.last, access)?;
            return self.set_aside(aside, stored, access);
        }
        let is_near = stored.near_for(&self.sequence).is_some()
            && self.committed(access)?.is_some_and(|committed| stored.near_for(&committed).is_some());
        let mut counter = if is_near { stored.counter_for(&self.sequence) } else { stored.counter };
        let sequence = &*self.with_new_blocks(counter, access)?;
        let mut values = sequence.draw(access.site(), &mut counter, self.count);
        if let Some(skipped) = stored.skipped
            && values.iter().any(|it| overlap(sequence, skipped, Block { first: it.first, last: it.last() }))
        {
            counter = Some(called(skipped.last));
            values = sequence.draw(access.site(), &mut counter, self.count);
        }
        values.last().map_or(Ok(()), |series| self.require_own_block(series.last(), access))?;
        match is_near {
            true => stored.near = Some(Near(counter)),
            false => stored.move_to(sequence, counter),
        }
        if self.ends_stocks {
            (stored.epoch, stored.has_stocks) = (stored.epoch.wrapping_add(1), false);
        }
        stored.has_stocks |= self.fills_stock;
        write(&self.sequence, &stored, access)?;
        Ok(Reserved { values, epoch: stored.epoch })
    }

    /// The epoch and the last reserved value of this site's counter, as far as this node knows.
    pub fn peek(&self, access: &mut dyn Access) -> Result<(u32, Option<i64>)> {
        let stored = decode(access.peek(&counter_key(&self.sequence, access))?)?;
        Ok((stored.epoch, stored.counter.map(|counter| counter.value)))
    }
}

impl Drawn {
    #[inline]
    pub fn begin_statement(&mut self, supply: Option<&Supply>) {
        self.supply = supply.cloned().unwrap_or_default();
        let values = self.supply.values.iter().filter(|(_, series)| series.count > 0);
        self.last_reserved.extend(values.map(|(key, series)| (*key, series.last())));
        self.own_stock_ends.extend(&self.supply.own_stock_ends);
        self.counters_seen = None;
    }

    /// Returns the last values that a statement drew or set before it failed. As in PostgreSQL, they stand.
    pub fn fail_statement(&mut self) -> Option<LastValues> {
        // A run that begins after it would not have these.
        self.last_supplied.clear();
        self.earlier.update(&self.current);
        Some(std::mem::take(&mut self.current)).filter(|values| !values.is_empty())
    }

    pub(crate) fn has_shortfall(&self) -> bool {
        let Shortfall { lock, errand, lacks_claims, .. } = &self.shortfall;
        self.shortfall.lacks_values() || lock.is_some() || errand.is_some() || *lacks_claims
    }

    /// Returns what the statement has lacked. If anything, what it did and answered means nothing.
    #[inline]
    pub fn take_shortfall(&mut self) -> Option<Shortfall> {
        self.has_shortfall().then(|| std::mem::take(&mut self.shortfall))
    }

    /// Returns the last values that the statement has drawn or set.
    #[inline]
    pub fn end_statement(&mut self, access: &mut dyn Access) -> Option<LastValues> {
        if self.current.is_empty() {
            return None;
        }
        for (key, value) in std::mem::take(&mut self.last_supplied) {
            access.scratch().set(scratch_key(LAST_SUPPLIED, key), Some(value.to_be_bytes().to_vec().into()));
        }
        self.earlier.update(&self.current);
        Some(std::mem::take(&mut self.current))
    }

    /// Those of the earlier statements of this run.
    pub fn set_counters(&self) -> &SetCounters {
        &self.earlier.set
    }

    /// What the statement's replays must be given, in their supply.
    pub fn take_counters_seen(&mut self) -> Option<Box<CountersSeen>> {
        self.counters_seen.take()
    }

    /// This site's counter as `last_value` shows it: past the transaction's own values, even on a snapshot from before those.
    pub(crate) fn shown_counter(&mut self, sequence: &Sequence, access: &mut dyn Access) -> Result<Option<Counter>> {
        if is_own(sequence, access) {
            return counter(sequence, access);
        }
        let key = (sequence.counters.serial, self.last_drawn(sequence, access));
        if let Some(&shown) = self.supply.counters_seen.as_ref().and_then(|seen| seen.shown.get(&key)) {
            return Ok(shown);
        }
        let shown = moved_to(sequence, counter(sequence, access)?, key.1);
        self.counters_seen.get_or_insert_default().shown.insert(key, shown);
        Ok(shown)
    }

    /// The rows of `tidemark.copies` as the statement first showed them, or else those that it has `found` now.
    pub(crate) fn shown_copies(&mut self, found: Vec<Vec<Value>>) -> Vec<Vec<Value>> {
        let shown = self.supply.counters_seen.as_ref().and_then(|seen| seen.copies.clone());
        shown.unwrap_or_else(|| self.counters_seen.get_or_insert_default().copies.get_or_insert(found).clone())
    }

    /// Fails the replay of a `setval` if others have drawn as far as `wanted` since it was answered.
    pub(crate) fn check_not_overtaken(
        &mut self,
        sequence: &Sequence,
        wanted: Counter,
        access: &mut dyn Access,
    ) -> Result {
        let found = others_counter(sequence, access)?;
        // An earlier `setval` has ended the stocks already.
        if !is_own(sequence, access) || self.supply.counters_seen.is_some() {
            self.check_stocks(sequence, wanted, found, access)?;
        }
        self.check_replaced(sequence, wanted, found)
    }

    /// Draws from a stock cannot be seen. So the stocks are ended first, and a replay must find no new ones.
    fn check_stocks(
        &mut self,
        sequence: &Sequence,
        wanted: Counter,
        found: Option<Counter>,
        access: &mut dyn Access,
    ) -> Result {
        let (key, stored) = (sequence.counters.serial, others_stored(sequence, access)?);
        let has_ended = self.supply.ended_stocks.get(&key).copied();
        let may_repeat = stored.has_stocks && found.is_some_and(|found| sequence.is_behind(wanted, found));
        match &self.supply.counters_seen {
            // Whatever the value: the transaction's own draws may have moved the counter past its snapshot.
            None if has_ended.is_none() && (stored.has_stocks || self.filled_stocks.contains(&key)) => {
                let demand = Demand { ends_stocks: true, ..Demand::new(Arc::new(sequence.clone()), 0) };
                self.shortfall.demands.push(demand);
            }
            Some(seen) if may_repeat && seen.replaced.contains_key(&key) && has_ended <= Some(stored.epoch) => {
                return Err(overtaken(sequence).into());
            }
            _ => {}
        }
        Ok(())
    }

    /// The same for each [`restart`] of the statement.
    pub(crate) fn check_restarts(&mut self, access: &mut dyn Access) -> Result {
        for (sequence, wanted, found) in take_restarts(access)? {
            self.check_stocks(&sequence, wanted, found, access)?;
            self.check_replaced(&sequence, wanted, found)?;
        }
        Ok(())
    }

    fn check_replaced(&mut self, sequence: &Sequence, wanted: Counter, found: Option<Counter>) -> Result {
        let key = sequence.counters.serial;
        self.counters_seen.get_or_insert_default().replaced.entry(key).or_insert(found);
        let replaced = self.supply.counters_seen.as_ref().and_then(|seen| seen.replaced.get(&key));
        let has_moved = replaced.is_some_and(|replaced| *replaced != found);
        let own = [self.last_reserved.get(&key), self.own_stock_ends.get(&key)];
        let is_by_others = |found: &Counter| has_moved && !own.contains(&Some(&found.value));
        if found.filter(is_by_others).is_some_and(|found| !sequence.is_past(wanted.value, found.value)) {
            return Err(overtaken(sequence).into());
        }
        Ok(())
    }

    /// Notes what a `setval` is about to replace. A snapshot may be from before the transaction's own values were reserved.
    pub(crate) fn note_replaced(&mut self, sequence: &Sequence, access: &mut dyn Access) -> Result {
        let replaced = moved_to(sequence, counter(sequence, access)?, self.last_drawn(sequence, access));
        let replaced = moved_to(sequence, replaced, self.supply.own_stock_ends.get(&sequence.counters.serial).copied());
        let ended = self.supply.ended_stocks.get(&sequence.counters.serial).copied();
        let epoch = read(sequence, access)?.epoch.max(ended.unwrap_or_default());
        self.current.set.replaced.entry(set_key(sequence, access)).or_insert((replaced, epoch));
        Ok(())
    }

    /// Notes where the transaction itself has put a counter.
    pub(crate) fn note_set(&mut self, sequence: &Sequence, counter: Counter, access: &mut dyn Access) {
        self.current.set.wanted.insert(set_key(sequence, access), counter);
    }

    fn take(&mut self, sequence: &Arc<Sequence>, access: &mut dyn Access) -> Result<i64> {
        let key = sequence.counters.serial;
        if self.is_outdated(sequence, access)? {
            self.supply.discard(key);
            self.shortfall.demands.push(Demand { replaces: true, ..Demand::new(sequence.clone(), 0) });
        }
        if let Some((_, series)) = self.supply.values.iter_mut().find(|(of, series)| *of == key && series.count > 0) {
            let value = series.split_off_front(1).first;
            self.last_supplied.insert(key, value);
            return Ok(value);
        }
        if self.supply.exhausted.contains(&key) {
            return Err(exhausted(sequence, access).into());
        }
        match self.shortfall.demands.iter_mut().find(|demand| demand.key() == key && !demand.ends_stocks) {
            Some(demand) => demand.count += 1,
            None => self.shortfall.demands.push(Demand::new(sequence.clone(), 1)),
        }
        let mut counter = match self.guesses.get(&key) {
            Some(&counter) => counter,
            None => self.first_guess(sequence, access)?,
        };
        let guess = sequence.draw(access.client_site(), &mut counter, 1).pop();
        self.guesses.insert(key, counter);
        Ok(guess.ok_or_else(|| exhausted(sequence, access))?.first)
    }

    /// Whether the statement's values are from before a `setval` that this run can see. Only its first draw looks.
    fn is_outdated(&mut self, sequence: &Sequence, access: &mut dyn Access) -> Result<bool> {
        for origin in self.supply.origins.extract_if(.., |origin| origin.key == sequence.counters.serial) {
            if origin.floor != sequence.floor {
                return Ok(true);
            }
            if let Some(epoch) = origin.epoch
                && epoch < decode(access.peek(&counter_key(sequence, access))?)?.epoch
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A counter past every value that this run can see in a row, so that no guess makes a false duplicate.
    fn first_guess(&self, sequence: &Sequence, access: &mut dyn Access) -> Result<Option<Counter>> {
        let stored = decode(access.peek(&counter_key(sequence, access))?)?.counter_for(sequence);
        Ok(moved_to(sequence, stored, self.last_drawn(sequence, access)))
    }

    fn last_drawn(&self, sequence: &Sequence, access: &mut dyn Access) -> Option<i64> {
        let key = sequence.counters.serial;
        let earlier = access.scratch().get(&scratch_key(LAST_SUPPLIED, key));
        let earlier = earlier.and_then(|bytes| Some(i64::from_be_bytes(*bytes.first_chunk()?)));
        self.last_supplied.get(&key).copied().or(earlier)
    }
}

/// The `stored` counter, unless the value that was `drawn` is further on.
fn moved_to(sequence: &Sequence, stored: Option<Counter>, drawn: Option<i64>) -> Option<Counter> {
    match drawn {
        Some(value) if stored.is_none_or(|stored| !sequence.is_past(stored.value, value)) => {
            Some(Counter { value, is_called: true })
        }
        _ => stored,
    }
}

fn draw_directly(sequence: &Arc<Sequence>, access: &mut dyn Access) -> Result<i64> {
    let reserved = Demand::new(sequence.clone(), 1).reserve(access)?;
    Ok(reserved.values.first().ok_or_else(|| exhausted(sequence, access))?.first)
}

/// Whether the transaction has written the counter.
fn is_own(sequence: &Sequence, access: &mut dyn Access) -> bool {
    access.has_scratch() && access.scratch().get(&scratch_key(OWN_COUNTER, sequence.counters.serial)).is_some()
}

/// `nextval`. Without `draws`, it moves the counter as part of the transaction.
pub(crate) fn next_value(sequence: &Arc<Sequence>, draws: Option<&mut Draws>, access: &mut dyn Access) -> Result<i64> {
    access.check_may_write()?;
    let is_own = is_own(sequence, access);
    let mut draws = draws;
    let value = match draws.as_deref_mut() {
        Some(draws) if !is_own => draws.take(sequence, access)?,
        // As in PostgreSQL, what is drawn after a CREATE or a RESTART is rolled back with it.
        Some(draws) if set_key(sequence, access).1.is_none() => draws.take_after_setval(sequence, access)?,
        _ => draw_directly(sequence, access)?,
    };
    if let Some(draws) = draws {
        draws.note(sequence, value, true);
        if is_own {
            draws.note_set(sequence, Counter { value, is_called: true }, access);
        }
    }
    Ok(value)
}

/// `setval`. A value beyond this site's first block may have passed other sites' values, so it moves the floor for all.
pub(crate) fn set_value(sequence: &Sequence, counter: Counter, access: &mut dyn Access) -> Result {
    let site = access.client_site();
    let (mut sequence, mut needs_new_block) = (sequence.clone(), false);
    if !sequence.is_local_to(site, counter) {
        let placement = access.placement();
        let passed_before = sequence.passed_sites(placement);
        sequence.floor = counter;
        sequence.divide_rest(site, placement);
        needs_new_block = sequence.passed_sites(placement).contains(&site);
        sequence.renew(placement);
        let passed = sequence.passed_sites(placement);
        if let Some(&emptied) = passed.iter().find(|it| !passed_before.contains(it) && sequence.has_values()) {
            let what = format!("setting a sequence where site {} has no values left", placement.site_name(emptied));
            let hint = "Widen the sequence with ALTER SEQUENCE ... AS bigint, and its column too, or raise its bound.";
            return Err(unsupported(&what, hint).into());
        }
        needs_new_block &= !passed.contains(&site);
        Catalog::new(access).put_sequence(sequence.clone())?;
    }
    // With a counter of its own, a transaction that comes in one piece can draw from the new block before others see that.
    match needs_new_block || sequence.belongs_to(site, counter) {
        true => set_counter(&sequence, Some(counter), access),
        false => Ok(()),
    }
}

/// `RESTART` further on, which is a `setval` by other means.
pub(crate) fn restart(sequence: &Sequence, wanted: Counter, access: &mut dyn Access) -> Result {
    let mut restarts = take_restarts(access)?;
    restarts.push((sequence.clone(), wanted, others_counter(sequence, access)?));
    access.scratch().set(Bytes::from_static(RESTARTS), Some(encoding::encode(&restarts).into()));
    set_value(sequence, wanted, access)
}

/// A CREATE or a RESTART can be rolled back, with all that has been drawn since, and its serial may then go to another sequence.
/// So a counter is another after each.
pub(crate) fn note_start(sequence: &Sequence, value: i64, catalog: &mut Catalog) {
    let start = encoding::encode(&(catalog.statement_seed, value)).into();
    catalog.access.scratch().set(scratch_key(STARTED, sequence.counters.serial), Some(start));
}

fn set_key(sequence: &Sequence, access: &mut dyn Access) -> SetKey {
    let start = access.scratch().get(&scratch_key(STARTED, sequence.counters.serial));
    (sequence.counters.serial, start.and_then(|bytes| encoding::decode(bytes).ok()))
}

fn take_restarts(access: &mut dyn Access) -> Result<Restarts> {
    let noted = access.has_scratch().then(|| access.scratch().get(RESTARTS).cloned()).flatten();
    let Some(noted) = noted else { return Ok(Vec::new()) };
    access.scratch().set(Bytes::from_static(RESTARTS), None);
    Ok(encoding::decode(&noted).map_err(|_| catalog::unreadable())?)
}

/// Sets this site's counter. The transaction draws from it directly from now on.
pub(crate) fn set_counter(sequence: &Sequence, counter: Option<Counter>, access: &mut dyn Access) -> Result {
    let mut stored = read(sequence, access)?;
    (stored.epoch, stored.has_stocks) = (stored.epoch.wrapping_add(1), false);
    stored.move_to(sequence, counter);
    let found = encoding::encode(&others_stored(sequence, access)?);
    access.scratch().set(scratch_key(OWN_COUNTER, sequence.counters.serial), Some(found.into()));
    write(sequence, &stored, access)
}

/// This site's counter, if it has been moved, here or in the cluster that a backup came from.
pub(crate) fn counter(sequence: &Sequence, access: &mut dyn Access) -> Result<Option<Counter>> {
    Ok(read(sequence, access)?.counter_for(sequence).or(sequence.restored_counter(access.client_site())))
}

/// The same as other transactions see it, and draw from it.
fn others_counter(sequence: &Sequence, access: &mut dyn Access) -> Result<Option<Counter>> {
    Ok(others_stored(sequence, access)?.counter_for(sequence).or(sequence.restored_counter(access.client_site())))
}

fn others_stored(sequence: &Sequence, access: &mut dyn Access) -> Result<Stored> {
    let key = scratch_key(OWN_COUNTER, sequence.counters.serial);
    match access.has_scratch().then(|| access.scratch().get(&key).cloned()).flatten() {
        Some(found) => decode(Some(found)),
        None => read(sequence, access),
    }
}

fn read(sequence: &Sequence, access: &mut dyn Access) -> Result<Stored> {
    decode(access.get(&counter_key(sequence, access))?.map(|row| row.value))
}

fn write(sequence: &Sequence, stored: &Stored, access: &mut dyn Access) -> Result {
    Ok(access.put(counter_key(sequence, access), encoding::encode(stored).into()).map(drop)?)
}

fn decode(value: Option<Bytes>) -> Result<Stored> {
    let stored = value.map(|value| encoding::decode(&value)).transpose();
    Ok(stored.map_err(|_| catalog::unreadable())?.unwrap_or_default())
}

fn counter_key(sequence: &Sequence, access: &dyn Access) -> Bytes {
    Fragment { table: sequence.counters, owner: access.placement().owner_of(access.client_site()) }.key(&[0])
}

fn scratch_key(kind: u8, key: u32) -> Bytes {
    [&[kind][..], &key.to_be_bytes()].concat().into()
}

fn overtaken(sequence: &Sequence) -> SqlError {
    fail(sqlstate::SERIALIZATION_FAILURE, format!("others have drawn from sequence \"{}\" since setval", sequence.name))
}

fn exhausted(sequence: &Sequence, access: &dyn Access) -> SqlError {
    let (end, bound) = if sequence.increment > 0 { ("maximum", sequence.max) } else { ("minimum", sequence.min) };
    let message = format!("nextval: reached {end} value of sequence \"{}\" ({bound})", sequence.name);
    fail(sqlstate::SEQUENCE_GENERATOR_LIMIT_EXCEEDED, message)
        .with_detail(format!(
            "Site {} has drawn all of its blocks.",
            access.placement().site_name(access.client_site())
        ))
        .with_hint("Widen the sequence with ALTER SEQUENCE ... AS bigint, and its column too, or raise its bound.")
}
