//! Sends a program to the leader, and waits for its outcome.

use tidemark_core::{Freshness, Outcome, Refusal, Request};
use tidemark_value::Result;

use super::compute::Patience;
use super::settle::Ran;
use super::{Session, Standing};
use crate::program::{Program, encode};
use crate::{Submitted, errors};

/// A follower must be able to pass it on in one message.
const PROGRAM_BYTES_MAX: usize = 80 << 20;

impl Session {
    /// The wait has no limit of its own: only the node can say whether the program took effect, and it always does.
    pub(super) async fn submit(&mut self, program: &Program, freshness: Freshness, patience: Patience) -> Result<Ran> {
        let program = encode(program);
        if program.len() > PROGRAM_BYTES_MAX {
            return Err(errors::too_large("the statements and data of this transaction", PROGRAM_BYTES_MAX));
        }
        let backend = &self.front.backend;
        let timeout = patience.timeout.map(|timeout| timeout.saturating_sub(backend.now().since(patience.began)));
        let Submitted { ticket, mut outcome } = backend.submit(Request { program, freshness, timeout });
        let in_time = tokio::select! {
            biased;
            outcome = &mut outcome => Some(outcome),
            () = self.registration.signals.cancelled() => None,
            () = self.socket.closed() => None,
        };
        let cancelled = in_time.is_none();
        let outcome = match in_time {
            Some(outcome) => outcome,
            None => {
                backend.cancel(ticket);
                outcome.await
            }
        };
        match outcome.unwrap_or(Outcome::Unknown) {
            Outcome::Finished(finished) => Ok(Ran {
                report: postcard::from_bytes(&finished.answer).map_err(|_| errors::outcome_unknown())?,
                standing: Standing {
                    position: finished.position,
                    lag: finished.lag,
                    waited_for: finished.waited_for,
                    went_back_for: None,
                },
            }),
            Outcome::Refused(Refusal::TimedOut) if cancelled => Err(errors::cancelled()),
            Outcome::Refused(refusal) => Err(self.explain(&refusal)),
            Outcome::Unknown => Err(errors::outcome_unknown()),
        }
    }
}
