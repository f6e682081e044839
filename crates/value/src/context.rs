//! The only source of time and randomness for functions, so that a transaction gives the same result each time it runs.

use std::sync::Arc;

use crate::{Text, Timestamp};

/// Names in lower case, and their values.
pub type ChangedSettings = Vec<(String, String)>;

/// What a statement can learn of the session that sent it.
#[derive(Clone, Debug, Default)]
pub struct SessionFacts {
    /// None is the founder.
    pub user: Option<Text>,
    pub process_id: u32,
    /// Those that differ from their defaults.
    pub settings: Option<Arc<ChangedSettings>>,
    pub has_cursors: bool,
    /// For a `DO`: whether it came in a transaction block, or in a string of several statements.
    pub is_in_block: bool,
    /// For `TRUNCATE`, `ALTER`, `DROP` and `CREATE`: the tables that open cursors and portals read.
    pub tables_in_use: Vec<String>,
    /// Those of them that only cursors read, each with the serial behind its OID. It may have been renamed since.
    pub cursor_tables: Vec<(String, u32)>,
}

/// Make a new one, from the same two numbers, for each run of a transaction. Making one costs nothing.
#[derive(Clone, Debug)]
pub struct Context {
    /// When the transaction began, which is what `now()` returns.
    pub now: Timestamp,
    /// When the statement arrived, which is what `statement_timestamp()` returns. At first it is `now`.
    pub statement_began: Timestamp,
    pub session: SessionFacts,
    /// Tells a client's transaction from all others. It is the same for each of its statements, and in each run.
    pub transaction: Option<u64>,
    /// How long the statement has waited, and computed by the engine's own count of its work.
    computed_nanoseconds: u64,
    /// The clock's latest reading, or the end of the latest wait. The transaction's next statement goes on from there.
    pub clock_reached: Option<Timestamp>,
    seed: u64,
    draws: u64,
    row_ids: u64,
}

impl Context {
    pub fn new(now: Timestamp, seed: u64) -> Self {
        Self {
            now,
            statement_began: now,
            session: SessionFacts::default(),
            transaction: None,
            computed_nanoseconds: 0,
            clock_reached: None,
            seed,
            draws: 0,
            row_ids: 0,
        }
    }

    /// It tells the statement from all others, and is the same in each of its runs.
    pub fn seed(&self) -> u64 {
        self.seed
    }

    /// Moves `clock_timestamp()` on. The amount must be the same in every run that reads the same rows.
    #[inline]
    pub fn advance_clock(&mut self, nanoseconds: u64) {
        self.computed_nanoseconds += nanoseconds;
    }

    /// `clock_timestamp()`. A real clock would make two runs of one transaction differ, so this one counts work and waits.
    /// Each reading is later than the last.
    pub(crate) fn read_clock(&mut self) -> Timestamp {
        self.advance_clock(1000);
        *self.clock_reached.insert(self.clock())
    }

    /// Moves `clock_timestamp()` on to `moment`, at which a wait ended. It too must be the same in every run.
    pub fn wait_until(&mut self, moment: Timestamp) {
        self.advance_clock(u64::try_from(moment.0.saturating_sub(self.clock().0)).unwrap_or(0).saturating_mul(1000));
        self.clock_reached = self.clock_reached.max(Some(moment));
    }

    /// Has the transaction and its statement begin at `time`. `clock_timestamp()` does not go back.
    pub fn go_by(&mut self, time: Timestamp) {
        let reached = self.clock();
        (self.now, self.statement_began) = (time, time);
        self.wait_until(reached);
    }

    fn clock(&self) -> Timestamp {
        Timestamp(self.statement_began.0 + (self.computed_nanoseconds / 1000).cast_signed())
    }

    /// An id for a row of a table that has no key. Ids rise with time and within a statement, so such rows are read in the order
    /// in which they were inserted. The statements of one transaction have consecutive seeds, which keep them in order too.
    pub fn new_row_id(&mut self) -> [u8; 16] {
        self.row_ids += 1;
        let (time, seed) = (self.statement_began.0.cast_unsigned() & ((1 << 54) - 1), self.seed & ((1 << 46) - 1));
        (u128::from(time) << 74 | u128::from(seed) << 28 | u128::from(self.row_ids & ((1 << 28) - 1))).to_be_bytes()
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
