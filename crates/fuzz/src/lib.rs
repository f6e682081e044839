//! Feeds damaged input to all that reads from a client or a peer. Each module says what is promised of its input.
//!
//! A [`Target`] takes any bytes and panics if a promise is broken. The tests run each briefly on fixed seeds. To run one
//! for longer, blindly or guided by coverage:
//!
//! ```text
//! cargo run -p tidemark-fuzz --example fuzz -- sql 1000000
//! fuzz/run sql 600
//! ```

mod client;
mod lone_site;
mod message;
mod mutation;
mod panics;
mod peer;
mod sql;

use std::ops::Range;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

#[derive(Clone, Copy)]
pub struct Target {
    pub name: &'static str,
    /// Says whether the input got past the first checks, which shows that a run tests more than those.
    pub feed: fn(&[u8]) -> bool,
    /// Sound inputs to start from.
    pub examples: fn() -> Vec<Vec<u8>>,
    mutate: fn(&mut ChaCha8Rng, &[Vec<u8>]) -> Vec<u8>,
}

impl Target {
    pub const MESSAGE: Self =
        Self { name: "message", feed: message::feed, examples: message::examples, mutate: mutation::of_bytes };
    pub const PEER: Self = Self { name: "peer", feed: peer::feed, examples: peer::examples, mutate: mutation::noise };
    pub const SQL: Self = Self { name: "sql", feed: sql::feed, examples: sql::examples, mutate: mutation::of_words };
    pub const CLIENT: Self =
        Self { name: "client", feed: client::feed, examples: client::examples, mutate: mutation::of_fields };

    pub fn named(name: &str) -> Option<Self> {
        [Self::MESSAGE, Self::PEER, Self::SQL, Self::CLIENT].into_iter().find(|target| target.name == name)
    }

    /// Feeds it one mutation of its examples for each seed, and returns how many got past the first checks.
    pub fn run(self, seeds: Range<u64>) -> usize {
        let examples = (self.examples)();
        let gets_far = |&seed: &u64| {
            let input = (self.mutate)(&mut ChaCha8Rng::seed_from_u64(seed), &examples);
            let outcome = std::panic::catch_unwind(|| (self.feed)(&input));
            outcome.unwrap_or_else(|_| panic!("{} fails at seed {seed}, on b\"{}\"", self.name, input.escape_ascii()))
        };
        seeds.filter(gets_far).count()
    }
}
