//! What a block that failed with `40001` leaves for its retry, so that the retry does not fail in the same way.
//!
//! **A block that writes** has most likely read a row that others keep changing, or a copy that is always a little old. Its
//! retry first waits at the leader for a lease on all that the failed block read and wrote, and only then reads.
//!
//! **A block that only reads** has met a stalled copy. Say it reads its own site's rows, and then a copy that stalled a
//! minute ago. Its snapshot must move back a minute, which changes the first answer. So the retry first runs the calls
//! that met the copy, unseen, and thereby starts from the older prefix. That prefix may lack the connection's own writes.
//!
//! A client does not say that a block is a retry. So the hint goes only to the connection's very next transaction, if
//! that comes promptly and begins with the same statement.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::Moment;
use tidemark_executor::{Program, Statement};

/// Long enough for a client's first few backoffs. A later retry fails once more, and may then try again.
const RETRY_WITHIN: Duration = Duration::from_secs(2);

pub struct RetryHint {
    first: Arc<Statement>,
    pub(super) remedy: Remedy,
}

pub(super) enum Remedy {
    /// Ask for a lease first.
    Lease {
        /// The failed block's calls. The leader runs them, without effect, to see what they read and write.
        rehearsal: Program,
        /// The rows that it wrote or selected FOR UPDATE. A rehearsal has the old parameters, so it may not get as far.
        rows: Vec<Bytes>,
    },
    /// Run these calls first, which moved the snapshot back.
    OlderPrefix(Program),
}

impl RetryHint {
    /// For a failed block that wrote. If it was itself a retry and failed sooner than the try before it, the `earlier` hint
    /// knows more.
    pub(super) fn for_write(rehearsal: Program, rows: Vec<Bytes>, earlier: Option<Box<Self>>) -> Option<Box<Self>> {
        let first = rehearsal.calls.first()?.statement.clone();
        let knows_more = |earlier: &Self| match &earlier.remedy {
            Remedy::Lease { rehearsal: longer, .. } => longer.calls.len() > rehearsal.calls.len(),
            Remedy::OlderPrefix(_) => false,
        };
        let earlier = earlier.filter(|earlier| knows_more(earlier));
        earlier.or_else(|| Some(Box::new(Self { first, remedy: Remedy::Lease { rehearsal, rows } })))
    }

    /// `program` is a failed block that only read, of whose calls `answered` had been answered.
    pub(super) fn for_read(mut program: Program, answered: usize) -> Option<Box<Self>> {
        let first = program.calls.first()?.statement.clone();
        program.calls.drain(..answered);
        program.calls.iter_mut().for_each(|call| call.read_only = true);
        Some(Box::new(Self { first, remedy: Remedy::OlderPrefix(program) }))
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
        let hint = RetryHint { first: Statement::plain("a"), remedy: Remedy::OlderPrefix(Program::empty()) };
        let is_retry = |text, after| hint.applies(&Statement::plain(text), Moment(0), Moment(0) + after);
        assert!(is_retry("a", RETRY_WITHIN));
        assert!(!is_retry("a", 2 * RETRY_WITHIN));
        assert!(!is_retry("b", Duration::ZERO));
    }
}
