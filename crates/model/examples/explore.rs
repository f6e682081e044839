//! Searches one scenario, or all, and counts the states. `--larger` goes past the bounds that the tests can afford.

use std::fmt::Debug;
use std::hash::Hash;
use std::time::Instant;

use stateright::{Checker, Model};
use tidemark_model::{Scenario, lanes};

fn main() {
    let (flags, names): (Vec<_>, Vec<_>) = std::env::args().skip(1).partition(|argument| argument == "--larger");
    let is_wanted = |name: &str| names.is_empty() || names.iter().any(|wanted| wanted == name);
    for (name, scenario) in Scenario::ALL.into_iter().filter(|(name, _)| is_wanted(name)) {
        search(name, if flags.is_empty() { scenario } else { scenario.enlarged() });
    }
    for (name, scenario) in lanes::Scenario::ALL.into_iter().filter(|(name, _)| is_wanted(name)) {
        search(name, if flags.is_empty() { scenario } else { scenario.enlarged() });
    }
}

fn search(
    name: &str,
    scenario: impl Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
    + Send
    + Sync
    + 'static,
) {
    let (threads, began) = (std::thread::available_parallelism().map_or(1, usize::from), Instant::now());
    let checker = scenario.checker().threads(threads).spawn_dfs().join();
    println!("{name}: {} states in {:.1?}", checker.unique_state_count(), began.elapsed());
    checker.assert_properties();
}
