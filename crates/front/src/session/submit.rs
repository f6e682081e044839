//! Sends a program to the leader, and waits for its outcome.

use tidemark_core::{Outcome, Refusal, Request};
use tidemark_value::Result;

use super::compute::Patience;
use super::settle::Ran;
use super::{Session, Standing};
use crate::{Submitted, errors};

/// A follower must be able to pass it on in one message.
const PROGRAM_BYTES_MAX: usize = 80 << 20;

impl Session {
    /// The wait has no limit of its own: only the node can say whether the program took effect, and it always does.
    pub(super) async fn submit(&mut self, mut request: Request, patience: Patience) -> Result<Ran> {
        request.timeout = patience.left(self.now());
        if request.program.len() > PROGRAM_BYTES_MAX {
            return Err(errors::too_large("the statements and data of this transaction", PROGRAM_BYTES_MAX));
        }

        let (outcome, cancelled) = self.await_outcome(request).await;
        match outcome {
            Outcome::Finished(finished) => Ok(Ran {
                report: postcard::from_bytes(&finished.answer).map_err(|_| errors::outcome_unknown())?,
                standing: Standing {
                    position: finished.position,
                    lag: finished.lag,
                    waited_for: finished.waited_for,
                    went_back_for: None,
                    stalled_schema: None,
                },
            }),
            Outcome::Refused(Refusal::TimedOut) if cancelled => Err(errors::cancelled()),
            Outcome::Refused(Refusal::TimedOut) if patience.timeout.is_none() => Err(errors::write_timed_out()),
            Outcome::Refused(refusal) => Err(self.explain(&refusal)),
            Outcome::Unknown => Err(errors::outcome_unknown()),
        }
    }

    /// Also says whether the client cancelled it, or left.
    pub(super) async fn await_outcome(&mut self, request: Request) -> (Outcome, bool) {
        let Submitted { ticket, mut outcome } = self.front.backend.submit(request);
        tokio::select! {
            biased;
            outcome = &mut outcome => return (outcome.unwrap_or(Outcome::Unknown), false),
            () = self.registration.signals.cancelled() => {}
            () = self.socket.closed() => {}
        }
        self.front.backend.cancel(ticket);
        (outcome.await.unwrap_or(Outcome::Unknown), true)
    }
}
