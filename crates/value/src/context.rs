//! The only source of time and randomness for functions, so that a transaction gives the same result each time it runs.

use crate::Timestamp;

/// Make a new one, from the same two numbers, for each run of a transaction. Making one costs nothing.
#[derive(Clone, Debug)]
pub struct Context {
    /// What `now()`, `statement_timestamp()` and `clock_timestamp()` all return.
    pub now: Timestamp,
    seed: u64,
    draws: u64,
}

impl Context {
    pub fn new(now: Timestamp, seed: u64) -> Self {
        Self { now, seed, draws: 0 }
    }

    /// The next 128 random bits. They are a hash of the time as well as the seed, because 64-bit seeds alone would
    /// repeat within days at full load, and with them every UUID drawn.
    pub fn draw(&mut self) -> [u8; 16] {
        use sha2::{Digest, Sha256};

        self.draws += 1;
        let input = [self.seed, self.now.0.cast_unsigned(), self.draws].map(u64::to_le_bytes);
        *Sha256::digest(input.as_flattened()).first_chunk().expect("a digest has 32 bytes")
    }
}
