//! What this node's clients have run: the rows of `pg_stat_statements`, and each kind of statement's latency for the metrics.
//!
//! Both are bounded, whatever clients send. Counting a known statement takes one of several locks, and allocates nothing.

use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidemark_executor::Statement;
use tidemark_sql::outline;
use tidemark_sql::statistics::Statistics;

use crate::registry::Signals;
use crate::tally::{Counters, Fate, Transactions};

const SHARDS: usize = 16;
const SHARD_ENTRIES_MAX: usize = 64;
/// The functions that get a kind of their own. Calls of any more count as `select`.
const FUNCTIONS_MAX: usize = 32;
const VERBS: [&str; 7] = ["select", "insert", "update", "delete", "commit", "ddl", "other"];

pub struct Statements {
    shards: [Mutex<Shard>; SHARDS],
    /// The [`VERBS`], and then the functions.
    kinds: [Counters; VERBS.len() + FUNCTIONS_MAX],
    functions: [OnceLock<String>; FUNCTIONS_MAX],
}

/// What came of one statement.
pub struct Execution<'a> {
    pub statement: &'a Statement,
    /// See [`outline::id`].
    pub id: i64,
    pub fate: Fate,
    /// How long its client waited for it, together with any that were sent with it.
    pub wait: Duration,
    /// Its even share of that.
    pub share: Duration,
    pub rows: u64,
    pub rows_written: u64,
    pub is_retry: bool,
}

/// When it is full, the entry with the least `usage` goes. A newcomer starts from there, so what was busy long ago goes in the end.
#[derive(Default)]
struct Shard {
    entries: FxHashMap<(Option<u32>, i64), Entry>,
    evicted_usage: u64,
}

struct Entry {
    statistics: Statistics,
    usage: u64,
    kind: usize,
    /// Until a call has succeeded, the name may be anything that a client has made up.
    unproven_function: Option<String>,
}

impl Default for Statements {
    fn default() -> Self {
        Self {
            shards: Default::default(),
            kinds: std::array::from_fn(|_| Default::default()),
            functions: Default::default(),
        }
    }
}

impl Statements {
    pub fn count(&self, by: &Signals, execution: &Execution) {
        let Execution { statement, id, fate, wait, share, rows, rows_written, is_retry } = *execution;
        let spread = (id ^ id >> 32) as usize + by.role.unwrap_or_default() as usize;
        let mut shard = self.shards[spread % SHARDS].lock();
        let entry = shard.entry((by.role, id), || Entry {
            statistics: Statistics {
                user: by.caller.user.clone(),
                role: by.role,
                id,
                query: outline::outline(&statement.text),
                ..Statistics::default()
            },
            usage: 0,
            kind: verb_of(statement),
            unproven_function: outline::function_called(&statement.text),
        });
        if let Some(name) = entry.unproven_function.take_if(|_| fate == Fate::Succeeded) {
            let slot = self.functions.iter().position(|slot| *slot.get_or_init(|| name.clone()) == name);
            entry.kind = slot.map_or(entry.kind, |slot| VERBS.len() + slot);
        }
        let statistics = &mut entry.statistics;
        // A slow statement is worth keeping however seldom it runs, and so is a large write.
        entry.usage += 1 + share.as_millis() as u64 + rows_written;
        statistics.rows += rows;
        statistics.rows_written += rows_written;
        statistics.retries += u64::from(is_retry);
        match fate {
            Fate::Succeeded => statistics.times.add(share),
            Fate::Refused => statistics.refusals += 1,
            Fate::Failed | Fate::Unknown => statistics.errors += 1,
        }
        statistics.failed_micros += if fate == Fate::Succeeded { 0 } else { share.as_micros() as u64 };
        let kind = entry.kind;
        drop(shard);
        self.kinds[kind].count(fate, wait);
    }

    pub fn list(&self) -> Vec<Statistics> {
        let of = |shard: &Mutex<Shard>| Vec::from_iter(shard.lock().entries.values().map(|it| it.statistics.clone()));
        self.shards.iter().flat_map(of).collect()
    }

    /// The metrics go on counting.
    pub fn reset(&self) {
        self.shards.iter().for_each(|shard| *shard.lock() = Shard::default());
    }

    /// A function's name ends in `()`.
    pub fn by_kind(&self) -> Vec<(String, Transactions)> {
        let functions = self.functions.iter().map_while(|name| Some(format!("{}()", name.get()?)));
        VERBS.map(String::from).into_iter().chain(functions).zip(self.kinds.iter().map(Counters::read)).collect()
    }
}

impl Shard {
    fn entry(&mut self, key: (Option<u32>, i64), new: impl FnOnce() -> Entry) -> &mut Entry {
        if self.entries.len() >= SHARD_ENTRIES_MAX
            && !self.entries.contains_key(&key)
            && let Some((usage, least_used)) = self.entries.iter().map(|(&key, entry)| (entry.usage, key)).min()
        {
            self.entries.remove(&least_used);
            self.evicted_usage = usage;
        }
        self.entries.entry(key).or_insert_with(|| Entry { usage: self.evicted_usage, ..new() })
    }
}

fn verb_of(statement: &Statement) -> usize {
    let verb = if statement.changes_schema() { Some("ddl") } else { statement.starts_with(&VERBS) };
    VERBS.iter().position(|&known| Some(known) == verb).unwrap_or(VERBS.len() - 1)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::registry::{Caller, Registry};

    #[test]
    fn a_flood_of_new_statements_displaces_neither_a_busy_one_nor_a_function_s_kind() {
        let (user, logged_in, watch) = Default::default();
        let caller = Caller { user, address: ([127, 0, 0, 1], 1).into(), logged_in, watch };
        let (by, statements) =
            (Arc::<Registry>::default().register(caller, 1, None, None).unwrap(), Statements::default());
        let run = |text: &str, fate| {
            let (statement, id, (wait, share, rows, rows_written, is_retry)) =
                (&*Statement::plain(text), outline::id(text), Default::default());
            statements
                .count(&by.signals, &Execution { statement, id, fate, wait, share, rows, rows_written, is_retry });
        };
        (0..100).for_each(|number| run(&format!("SELECT missing_{number}()"), Fate::Failed));
        for number in 0..5000 {
            run(&format!("SELECT book({number})"), Fate::Succeeded);
            run(&format!("SELECT f{number}()"), Fate::Succeeded);
        }
        let (listed, kinds) = (statements.list(), statements.by_kind());
        assert_eq!((listed.len(), kinds.len()), (SHARDS * SHARD_ENTRIES_MAX, VERBS.len() + FUNCTIONS_MAX));
        assert_eq!(listed.iter().find(|it| it.query == "SELECT book($1)").unwrap().times.count, 5000);
        assert_eq!((kinds[VERBS.len()].0.as_str(), kinds[VERBS.len()].1.committed()), ("book()", 5000));
        assert_eq!((kinds[0].1.failed, kinds[0].1.committed()), (100, 5000 - 31));
    }
}
