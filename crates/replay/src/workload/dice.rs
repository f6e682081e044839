//! The random choices that statements are made of, for one client.

use std::collections::HashMap;
use std::sync::atomic::{AtomicI64, Ordering};

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::layout::Holdings;
use crate::script::{Statement, Value};

/// Voyages from 1 to this never sell out, and take most bookings.
pub const ROOMY_VOYAGES: i64 = 4;
/// Those from there to this have only a few slots.
pub const LASTING_VOYAGES: i64 = 8;
/// The sailings of the rest are also deleted and made anew, so interface.md does not fix their `_version`.
pub const VOYAGES: i64 = 10;
pub const POOL_KINDS: i64 = 3;
pub const CARGO_IDS: i64 = 40;
pub const CUSTOMERS: i64 = 8;
const LABELS: [&str; 9] = ["", "tea", "teak", "it's", "a\\b", "tab\there", "two\nlines", "\"q\", r", "Ålesund 上海"];

pub struct Dice<'a> {
    pub random: ChaCha8Rng,
    pub holdings: Holdings<'a>,
    /// The number of the request that is being made.
    pub request: i64,
    /// Values from earlier answers.
    pub remembered: HashMap<String, i64>,
    pub value_bytes_max: usize,
    /// Shared by all clients.
    pub numbers: &'a AtomicI64,
}

impl Dice<'_> {
    pub fn chance(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }

    /// Both ends are included.
    pub fn between(&mut self, least: i64, most: i64) -> i64 {
        self.random.random_range(least..=most)
    }

    pub fn number(&mut self, least: i64, most: i64) -> Value {
        self.between(least, most).into()
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> Option<T> {
        choices.choose(&mut self.random).cloned()
    }

    /// From 1 to `most`. Every order of magnitude comes up, but the large ones less often, to spare the disk.
    pub fn of_any_size(&mut self, most: usize) -> usize {
        let exponent_max = if self.chance(0.3) { 1.0 } else { 0.5 };
        (most as f64).powf(self.random.random_range(0.0..=exponent_max)).round() as usize
    }

    /// The first of `count` numbers that nobody else gets.
    pub fn fresh_numbers(&self, count: i64) -> i64 {
        self.numbers.fetch_add(count, Ordering::Relaxed)
    }

    pub fn ticket(&self) -> Value {
        self.fresh_numbers(1).into()
    }

    pub fn tx(&self) -> Value {
        self.request.into()
    }

    pub fn here(&self) -> Value {
        self.holdings.site.into()
    }

    /// Mostly the site itself, and else one of its groups.
    pub fn writable(&mut self) -> Value {
        let group = self.pick(&self.holdings.groups()).filter(|_| self.chance(0.25));
        group.map_or(self.here(), Value::Text)
    }

    /// An owner whose rows any transaction here may read.
    pub fn readable(&mut self, table: &str) -> String {
        let owners = [self.holdings.writable(), self.holdings.copies(table)].concat();
        self.pick(&owners).expect("a site holds its own rows")
    }

    /// The other sites whose plans and sailings are both held here.
    pub fn partners(&self) -> Vec<String> {
        let (plans, sites) = (self.holdings.copies("berth_plans"), &self.holdings.topology.sites);
        self.holdings.copies("sailings").into_iter().filter(|at| plans.contains(at) && sites.contains(at)).collect()
    }

    /// The site itself, if it has no partner.
    pub fn partner(&mut self) -> Value {
        self.pick(&self.partners()).map_or(self.here(), Value::Text)
    }

    pub fn voyage(&mut self, scarce_share: f64) -> Value {
        if self.chance(scarce_share) { self.number(ROOMY_VOYAGES + 1, VOYAGES) } else { self.number(1, ROOMY_VOYAGES) }
    }

    pub fn cargo_id(&mut self) -> Value {
        self.number(1, CARGO_IDS)
    }

    pub fn customer(&mut self) -> Value {
        self.number(0, CUSTOMERS - 1)
    }

    pub fn tag(&mut self) -> Value {
        if self.chance(0.4) { Value::Null } else { self.number(1, 2 * CARGO_IDS) }
    }

    pub fn weight(&mut self) -> Value {
        if self.chance(0.1) { Value::Null } else { format!("{}.{}", self.between(0, 99), self.between(0, 9999)).into() }
    }

    pub fn label(&mut self) -> Value {
        self.pick(&LABELS).filter(|_| self.chance(0.9)).map_or(Value::Null, Value::from)
    }

    pub fn body(&mut self) -> Value {
        Value::Filler { seed: self.random.random(), bytes: self.of_any_size(self.value_bytes_max) - 1 }
    }

    pub fn recall(&self, name: &str) -> i64 {
        self.remembered.get(name).copied().unwrap_or(0)
    }

    /// For a statement that names no owner. `{held}` in its text is `true` for Tidemark, and for PostgreSQL it is the
    /// condition that a row of `table` is held at this site.
    pub fn over_held_rows(&self, table: &str, statement: Statement) -> Statement {
        let held = format!("port IN ('{}')", self.holdings.held(table).join("', '"));
        let (text, reference_text) =
            (statement.text.replace("{held}", "true"), statement.text.replace("{held}", &held));
        let errors: &[_] = if self.holdings.report_copies(table).is_empty() { &[] } else { &["55T03"] };
        Statement { text, reference_text: Some(reference_text), errors, ..statement }
    }
}
