//! Has the leader confirm a run on this node, in the time that the run's own waits have left.

use tidemark_core::{Outcome, Refusal};

use super::Runner;
use crate::Host;
use crate::job::TimeLimit;
use crate::transaction::{Confirming, State};

/// A wait for copies counts from one part in this many of all that a statement may wait. A request with a timeout gets no more
/// time in a busy leader's queue, which a wait of a moment must not cost it.
const COUNTED_FROM_PARTS: u32 = 10;

impl<H: Host> Runner<H> {
    pub(super) async fn confirm(&mut self, confirming: Confirming, limit: &mut TimeLimit) -> State {
        // That lease would stop the clock that this must wait for.
        if self.has_inherited_place {
            self.leave_queues();
        }
        let (request, wait_max) = (confirming.request(self.queue_id), self.shared.limits.wait_max);
        let counted = self.copy_wait.take_if(|it| limit.timeout.is_none() && it.0 >= wait_max / COUNTED_FROM_PARTS);
        let Some((waited, refusal)) = counted.map(|it| *it) else {
            let submission = self.submit(request, *limit).await;
            limit.restart_defaults(self.host.now());
            return confirming.resume(submission);
        };
        limit.began = self.host.now() - waited;
        let mut submission = self.submit(request, TimeLimit { timeout: Some(wait_max), ..*limit }).await;
        if matches!(submission.outcome, Outcome::Refused(Refusal::TimedOut)) {
            submission.outcome = Outcome::Refused(refusal.clone());
        }
        self.copy_wait = Some(Box::new((self.host.now().since(limit.began), refusal)));
        confirming.resume(submission)
    }
}
