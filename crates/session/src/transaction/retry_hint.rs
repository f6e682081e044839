//! What a transaction that lost to a conflict leaves for its retry, so that the retry does not fail in the same way.
//!
//! **A block that writes** has most likely read a row that others keep changing, or a copy that is always a little old. Its
//! retry first waits at the leader for a lease on all that the failed block read and wrote, and only then reads.
//!
//! **A compare-and-set** outside a block is two transactions: a read, and a write that changes no row if it has lost. When the
//! client reads again, that read waits for a lease, which the connection keeps for its next transaction.
//!
//! **A block that only reads** has met a stalled copy. Say it reads its own site's rows, and then a copy that stalled a
//! minute ago. Its snapshot must move back a minute, which changes the first answer. So the retry first runs the calls
//! that met the copy, unseen, and thereby starts from the older prefix. That prefix may lack the connection's own writes.
//!
//! A client does not say that a transaction is a retry. [`crate::retries`] recognises one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Position, encoding};
use tidemark_core::RowUses;
use tidemark_executor::{Call, Program, Statement};

/// A lease allows this many times what the client took for the block that failed. The retry may have more statements.
const LEASE_PER_CLIENT_TIME: u32 = 3;
/// A prompt client takes no longer between all its statements together.
const PROMPT_MAX: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct RetryHint {
    /// The statement that the retry will begin with.
    pub first: Arc<Statement>,
    pub remedy: Remedy,
}

#[derive(Clone)]
pub enum Remedy {
    /// Ask for a lease first.
    Lease(Arc<Rehearsal>),
    /// Try once more without one. A long COMMIT that has a lease takes the whole site, which one chance loss does not justify.
    /// And a block that has only missed its window asks for another.
    LeaseForLastTry(Arc<Rehearsal>),
    /// Read, and if any of the rows has changed since this position, ask for a lease on it and read again.
    CompareAndSet(Position),
    /// Run these calls first, which moved the snapshot back.
    OlderPrefix(Program),
}

/// What the leader needs to give a block a lease before the block has sent its statements.
pub struct Rehearsal {
    /// The failed block's calls, but for costly ones. The leader runs them, without effect, to see what they read and write.
    pub program: Program,
    /// Whether the block had come to its COMMIT.
    pub is_whole: bool,
    /// The rows that it wrote or selected FOR UPDATE. A rehearsal has the old parameters, so it may not get as far.
    pub rows: Vec<Bytes>,
    pub lease: Duration,
    /// See [`tidemark_core::Request::is_prompt`].
    pub is_prompt: bool,
    /// A last try has none: it gets all its rows from the start.
    pub uses: Option<Box<RowUses>>,
}

impl Rehearsal {
    /// For a failed block that wrote. If it was itself a retry, it has had the `earlier` one, and has most likely outlasted
    /// its lease. If it failed sooner than the try before it, that one's calls say more. `rows` includes the earlier ones.
    pub(super) fn new(
        (program, is_whole): (Program, bool),
        (rows, uses): (Vec<Bytes>, RowUses),
        client_time: Duration,
        earlier: Option<&Self>,
    ) -> Self {
        let lease = if earlier.is_some() { Duration::MAX } else { LEASE_PER_CLIENT_TIME * client_time };
        let uses = (earlier.is_none() && uses != RowUses::default()).then(|| Box::new(uses));
        let longer = earlier.filter(|earlier| continues(&earlier.program, &program));
        let (program, is_whole) = longer.map_or((program, is_whole), |it| (it.program.clone(), it.is_whole));
        Self { program, is_whole, rows, lease, is_prompt: earlier.is_some() && client_time <= PROMPT_MAX, uses }
    }

    /// Whether it has all the calls that a block would make after those of `program`.
    pub(super) fn has_rest_of(&self, program: &Program) -> bool {
        self.is_whole && continues(&self.program, program)
    }

    /// For other blocks of the same kind. A row that the `earlier` one did not have, such as its own seat, is unlikely to be theirs,
    /// and would only keep them all from having leases side by side.
    pub fn for_rows_shared_with(&self, earlier: &Self) -> Self {
        let (rows, mut uses) = (self.rows.clone(), self.uses.clone().unwrap_or_default());
        if rows.iter().any(|key| earlier.rows.contains(key)) {
            let is_open = |key: &&Bytes| uses.blind.contains(key) || !earlier.rows.contains(key);
            uses.blind = rows.iter().filter(is_open).cloned().collect();
        }
        Self { program: self.program.clone(), rows, uses: Some(uses), ..*self }
    }
}

impl RetryHint {
    /// `program` is a failed block that only read, of whose calls `answered` had been answered.
    pub(super) fn for_read(mut program: Program, answered: usize) -> Option<Box<Self>> {
        let first = program.calls.first()?.statement.clone();
        program.calls.drain(..answered);
        program.calls.iter_mut().for_each(|call| call.read_only = true);
        Some(Box::new(Self { first, remedy: Remedy::OlderPrefix(program) }))
    }
}

/// Whether `longer` has the calls of `shorter`, and more. A block that was spared has had another block's rehearsal.
fn continues(longer: &Program, shorter: &Program) -> bool {
    let is_same = |(one, other): (&Call, &Call)| {
        one.statement.text == other.statement.text && encoding::encode(&one.input) == encoding::encode(&other.input)
    };
    longer.calls.len() > shorter.calls.len() && longer.calls.iter().zip(&shorter.calls).all(is_same)
}
