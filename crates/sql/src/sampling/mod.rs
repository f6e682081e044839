//! What the planner knows of the rows: a [`Sample`] of each table, which each node takes for itself.
//!
//! A table is sampled when a choice between plans first depends on it. The statements that were planned from a sample then
//! [wear](Wear) it out by the work that they do. So sampling is a small share of that work, a table that nobody queries costs
//! nothing, and a plan that has become slow soon brings about its own replacement.
//!
//! Two nodes' samples differ, and so may their plans, and with those the order of rows that SQL leaves open. But a block's replay
//! must give the answers that its client saw. So all that the planner learns from samples passes through an [`Oracle`], which
//! writes it down as [`Guesses`]. Given the same guesses, any node makes the same plan. journal/planner.md has the reasons.

mod sample;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
pub use sample::Sample;
use tidemark_base::{Access, TableId};

use crate::catalog::Table;
use crate::error::Result;

const SAMPLES_BYTES_MAX: u64 = 16 << 20;
/// A sample lasts for so many times the work that it took: the first while the table's size moves, and up to the second if not.
const LIFETIMES: (u64, u64) = (4, 256);
/// In units of [`Access::spend`]. It keeps the plans on a tiny table from being made again at each use.
const SAMPLING_UNITS_MIN: u64 = 2_000;
/// So many runs may be sampling one table, or have been stopped at it. The others go by the old sample, but for one in so many.
const TRIES: (u64, u64) = (3, 64);
/// A guess is a number of so many steps for each doubling.
const STEPS_PER_DOUBLING: f64 = 6.0;

/// The samples that one node has.
pub struct Statistics(Cache<TableId, Arc<Entry>, Size>);

/// What the planner was told of the data: first for a statement, and then for each function that it may call.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Guesses(pub Vec<ByteVec>);

/// How much more work, in units of [`Access::spend`], may be done by the plans that rest on one sample.
#[derive(Default)]
pub struct Wear(AtomicI64);

/// Answers the planner's questions about one statement or function.
#[derive(Default)]
pub struct Oracle<'run> {
    /// Without them, nothing is known of any table.
    statistics: Option<&'run Statistics>,
    /// The answers to give first.
    given: &'run [u8],
    known: BTreeMap<(TableId, u64), u8>,
    entries: BTreeMap<TableId, Arc<Entry>>,
    guesses: Vec<u8>,
}

#[derive(Default)]
struct Entry {
    sample: Sample,
    wear: Arc<Wear>,
    lifetime: u64,
    tries: AtomicU64,
}

#[derive(Clone)]
struct Size;

impl Statistics {
    pub fn new() -> Self {
        let mut options = OptionsBuilder::new();
        options.shards(1).weight_capacity(SAMPLES_BYTES_MAX).estimated_items_capacity(256);
        let options = options.build().expect("the options are fixed");
        Self(Cache::with_options(options, Size, Default::default(), Default::default()))
    }

    /// Has each table sampled again when it is next needed.
    pub fn wear_out(&self) {
        self.0.iter().for_each(|(_, entry)| entry.wear.0.store(0, Relaxed));
    }

    fn entry(&self, table: &Table, access: &mut dyn Access) -> Result<Arc<Entry>> {
        // Each session has its own of that id, so it is sampled for each plan.
        if table.id.is_temporary() {
            return Ok(Arc::new(Entry { sample: Sample::take(table, access)?.0, ..Entry::default() }));
        }
        let old = self.0.get(&table.id).unwrap_or_else(|| {
            let empty = Arc::<Entry>::default();
            self.0.insert(table.id, empty.clone());
            empty
        });
        if !old.wear.is_worn_out() {
            return Ok(old);
        }
        let tries = old.tries.fetch_add(1, Relaxed);
        if tries >= TRIES.0 && !tries.is_multiple_of(TRIES.1) {
            return Ok(old);
        }
        let (sample, units) = Sample::take(table, access)?;
        let has_moved = (sample.rows - old.sample.rows).abs() * 3.0 >= old.sample.rows;
        let lifetime = if has_moved { LIFETIMES.0 } else { (4 * old.lifetime).min(LIFETIMES.1) };
        let wear = Arc::new(Wear(AtomicI64::new((lifetime * units.max(SAMPLING_UNITS_MIN)).cast_signed())));
        let entry = Arc::new(Entry { sample, wear, lifetime, tries: AtomicU64::new(0) });
        self.0.insert(table.id, entry.clone());
        Ok(entry)
    }
}

impl Guesses {
    /// Those for the statement if `unit` is 0, and otherwise for the function before that place.
    pub fn of_unit(&self, unit: usize) -> &[u8] {
        self.0.get(unit).map_or(&[], |guesses| guesses)
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|guesses| 1 + guesses.len()).sum()
    }
}

impl Wear {
    pub fn add(&self, units: u64) {
        self.0.fetch_sub(units.cast_signed(), Relaxed);
    }

    pub fn is_worn_out(&self) -> bool {
        self.0.load(Relaxed) <= 0
    }
}

impl<'run> Oracle<'run> {
    pub fn new(statistics: &'run Statistics, given: &'run [u8]) -> Self {
        Self { statistics: Some(statistics), given, ..Self::default() }
    }

    /// A number of at least 1, which `answer` works out from a sample of `table` unless this `question` has an answer already.
    pub fn ask(
        &mut self,
        (table, question): (&Table, u64),
        access: &mut dyn Access,
        answer: impl FnOnce(&Sample) -> f64,
    ) -> Result<f64> {
        let guess = match self.known.get(&(table.id, question)) {
            Some(&guess) => guess,
            None => {
                let guess = match self.given.get(self.guesses.len()) {
                    Some(&guess) => guess,
                    None => (answer(self.sample(table, access)?).log2() * STEPS_PER_DOUBLING).round() as u8,
                };
                self.known.insert((table.id, question), guess);
                self.guesses.push(guess);
                guess
            }
        };
        // Not by `exp2`, whose last digit may differ between machines.
        const STEPS: [f64; STEPS_PER_DOUBLING as usize] = [1.0, 1.122, 1.26, 1.414, 1.587, 1.782];
        Ok((1u64 << (usize::from(guess) / STEPS.len())) as f64 * STEPS[usize::from(guess) % STEPS.len()])
    }

    /// Its answers, and the wear of the samples that they came from.
    pub fn finish(self) -> (Vec<u8>, Vec<Arc<Wear>>) {
        (self.guesses, self.entries.into_values().map(|entry| entry.wear.clone()).collect())
    }

    fn sample(&mut self, table: &Table, access: &mut dyn Access) -> Result<&Sample> {
        if !self.entries.contains_key(&table.id) {
            let entry = self.statistics.map(|all| all.entry(table, access)).transpose()?;
            self.entries.insert(table.id, entry.unwrap_or_default());
        }
        let sample = &self.entries[&table.id].sample;
        access.spend(sample.len() as u32 / 2)?;
        Ok(sample)
    }
}

impl Weighter<TableId, Arc<Entry>> for Size {
    fn weight(&self, _: &TableId, entry: &Arc<Entry>) -> u64 {
        (size_of::<Entry>() + entry.sample.bytes) as u64
    }
}
