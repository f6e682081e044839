//! Lets the retry of a read-only block get past the stalled copy that failed it.
//!
//! Say a block reads its own site's rows, and then a copy that stalled a minute ago. Its snapshot must move back a
//! minute, which changes the first answer, so it gets `40001`. A plain retry would fail in the same way for as long as
//! the copy is stalled. So the retry first runs the calls that met the copy, unseen, and thereby starts from the older
//! prefix. That prefix may lack the connection's own writes, so no other transaction may get it: only the very next
//! one, if it comes promptly and begins with the same statement.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::Moment;
use tidemark_executor::{Program, Statement};

/// Long enough for a client's first few backoffs. A later retry fails once more, and may then try again.
const RETRY_WITHIN: Duration = Duration::from_secs(2);

pub struct RetryHint {
    first: Arc<Statement>,
    /// The calls that moved the snapshot back.
    pub(super) program: Program,
}

impl RetryHint {
    /// `program` is the failed block, of whose calls `answered` had been answered.
    pub(super) fn new(mut program: Program, answered: usize) -> Option<Box<Self>> {
        let first = program.calls.first()?.statement.clone();
        program.calls.drain(..answered);
        program.calls.iter_mut().for_each(|call| call.read_only = true);
        Some(Box::new(Self { first, program }))
    }

    /// Whether a transaction that begins `now`, with the statement `first`, retries the block that failed at `failed_at`.
    pub fn applies(&self, first: &Statement, failed_at: Moment, now: Moment) -> bool {
        first.text == self.first.text && now.since(failed_at) <= RETRY_WITHIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_prompt_block_with_the_same_first_statement_is_a_retry() {
        let hint = RetryHint { first: Statement::plain("a"), program: Program::empty() };
        let is_retry = |text, after| hint.applies(&Statement::plain(text), Moment(0), Moment(0) + after);
        assert!(is_retry("a", RETRY_WITHIN));
        assert!(!is_retry("a", 2 * RETRY_WITHIN));
        assert!(!is_retry("b", Duration::ZERO));
    }
}
