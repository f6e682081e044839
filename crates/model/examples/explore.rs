//! Searches one scenario, or all, and counts the states. `--larger` goes past the bounds that the tests can afford.

use std::time::Instant;

use stateright::{Checker, Model};
use tidemark_model::Scenario;

fn main() {
    let (flags, names): (Vec<_>, Vec<_>) = std::env::args().skip(1).partition(|argument| argument == "--larger");
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    for (name, scenario) in Scenario::ALL {
        if names.is_empty() || names.iter().any(|wanted| wanted == name) {
            let (scenario, began) = (if flags.is_empty() { scenario } else { scenario.enlarged() }, Instant::now());
            let checker = scenario.checker().threads(threads).spawn_dfs().join();
            println!("{name}: {} states in {:.1?}", checker.unique_state_count(), began.elapsed());
            checker.assert_properties();
        }
    }
}
