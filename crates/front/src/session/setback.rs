//! Lets the retry of a read-only block get past the stalled copy that failed it.
//!
//! The retry first runs the statements that met the copy, and so starts from the older prefix. That prefix may lack the
//! connection's own writes, so no other transaction may get it: only the very next one, if it comes promptly and begins
//! with the same statement.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::Moment;

use tidemark_executor::{Program, Statement};

/// Long enough for a client's first few backoffs. A later retry fails once more, and may then try again.
const RETRY_WITHIN: Duration = Duration::from_secs(2);

pub struct Setback {
    first: Arc<Statement>,
    failed_at: Moment,
    /// The calls that sent the block back.
    program: Program,
}

impl Setback {
    /// `program` is the failed block, of whose calls `answered` had been answered.
    pub fn new(mut program: Program, answered: usize, now: Moment) -> Option<Self> {
        let first = program.calls.first()?.statement.clone();
        program.calls.drain(..answered);
        program.calls.iter_mut().for_each(|call| call.read_only = true);
        Some(Self { first, failed_at: now, program })
    }

    /// What a transaction that begins with `first` must run before it, if it is the retry.
    pub fn for_retry(self, first: &Statement, now: Moment) -> Option<Box<Program>> {
        (first.text == self.first.text && now.since(self.failed_at) <= RETRY_WITHIN).then(|| Box::new(self.program))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_prompt_block_with_the_same_first_statement_is_a_retry() {
        let is_retry = |text, after| {
            let setback = Setback { first: Statement::plain("a"), failed_at: Moment(0), program: Program::empty() };
            setback.for_retry(&Statement::plain(text), Moment(0) + after).is_some()
        };
        assert!(is_retry("a", RETRY_WITHIN));
        assert!(!is_retry("a", 2 * RETRY_WITHIN));
        assert!(!is_retry("b", Duration::ZERO));
    }
}
