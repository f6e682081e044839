//! For how long the queries behind a refused request id are refused too.
//!
//! A driver may cut a request into transactions, and send them all without waiting. The later ones must not run without their id.
//! But on a connection that many tasks share, more always comes, so the refusals end even if the client is never silent.

use std::time::Duration;

use tidemark_base::Moment;

use super::Session;
use crate::Host;

/// A client that is silent for so long is taken to be waiting for its answer.
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// All the pauses together, among simple queries. That is how JDBC sends the statements of one request.
const SIMPLE_PAUSES_MAX: Duration = Duration::from_secs(10);
/// More than JDBC sends before it reads. A client that never pauses is refused until both of these have passed.
const EXCHANGES_MAX: usize = 300;
const TIME_MAX: Duration = Duration::from_secs(2);

pub(super) struct RefusedId {
    at: Moment,
    waited: Duration,
    exchanges: usize,
    /// Whether a Sync has come since. All pauses together then get only [`PAUSE_MAX`].
    pub is_extended: bool,
}

impl<H: Host> Session<H> {
    pub(super) fn note_refused_id(&mut self) {
        let at = self.host().now();
        self.refused_id = Some(Box::new(RefusedId { at, waited: Duration::ZERO, exchanges: 0, is_extended: false }));
    }

    /// Holds back the answer to an exchange until more has come, or else ends the refusals.
    pub(super) async fn await_rest_of_refused_request(&mut self) {
        let Some(mut refused) = self.refused_id.take() else { return };
        let began = self.host().now();
        if refused.exchanges >= EXCHANGES_MAX && began.since(refused.at) > TIME_MAX {
            return;
        }
        let left = if refused.is_extended { PAUSE_MAX } else { SIMPLE_PAUSES_MAX }.saturating_sub(refused.waited);
        if self.host().has_input_within(left.min(PAUSE_MAX)).await {
            refused.waited += self.host().now().since(began);
            refused.exchanges += 1;
            self.refused_id = Some(refused);
        }
    }
}
