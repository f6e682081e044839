//! Looks for the first seed that shows something. It finds the same one however many cores there are.

use std::panic::resume_unwind;
use std::thread;

/// The find, and how many seeds it took. Most searches are short, so it tries several at once only as it gets long.
pub fn first_find<T: Send>(
    mut seeds: impl Iterator<Item = u64>,
    look: impl Fn(u64) -> Option<T> + Sync,
) -> Option<(usize, T)> {
    let (threads, look, mut tried) = (thread::available_parallelism().map_or(1, usize::from), &look, 0);
    loop {
        let batch = seeds.by_ref().take((tried / 8).clamp(1, threads));
        let outcomes = thread::scope(|scope| {
            let runs = Vec::from_iter(batch.map(|seed| scope.spawn(move || look(seed))));
            Vec::from_iter(runs.into_iter().map(|run| run.join()))
        });
        if outcomes.is_empty() {
            return None;
        }
        for outcome in outcomes {
            tried += 1;
            if let Some(find) = outcome.unwrap_or_else(|panic| resume_unwind(panic)) {
                return Some((tried, find));
            }
        }
    }
}
