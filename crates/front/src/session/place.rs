//! `SELECT ... FOR UPDATE` before a transaction's end: it queues for its rows at the site's leader.
//!
//! The statement runs once to find its rows, waits for its place, and runs again on a snapshot that holds all that those
//! before it in the queue committed. A place only saves retries, so a statement that cannot get one goes on without.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Fragment, Position};
use tidemark_core::{Outcome, Party, Queueing, Request};
use tidemark_value::Result;

use super::Session;
use super::compute::Patience;
use super::settle::Ran;
use super::work::Work;
use crate::{Backend, errors};
use tidemark_executor::{End, Program};

/// On a newer snapshot a statement may select other rows, as when many take "the next job". It queues this many times.
const JOINS_MAX: usize = 4;
/// As many as the leader will queue for.
const ROWS_MAX: usize = 64;

/// A transaction's place in the queues. Dropping it gives the place up, however the transaction or the connection ends.
pub struct Place {
    backend: Arc<dyn Backend>,
    /// Until the transaction's COMMIT has taken over.
    party: Option<Party>,
    /// The rows of the calls that have been answered.
    keys: Vec<Bytes>,
}

impl Place {
    pub fn leave(&mut self) -> Option<Queueing> {
        self.party.take().map(Queueing::Leave)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Some(leave) = self.leave() {
            drop(self.backend.submit(errand(leave)));
        }
    }
}

impl Session {
    /// Runs the unanswered calls of a transaction that stays open.
    pub(super) async fn run_in_turn(&mut self, work: Box<Work>, mut patience: Patience) -> Result<(Box<Work>, Ran)> {
        let (mut work, mut ran) = self.run_on_snapshot(work, patience).await?;
        let mut joined = work.place.as_ref().map_or_else(Vec::new, |place| place.keys.clone());
        for _ in 0..JOINS_MAX {
            let keys = self.rows_to_queue_for(&work, &ran);
            if !matches!(ran.report.end, End::Done) || keys.iter().all(|key| joined.contains(key)) {
                break;
            }
            let new = || Place { backend: self.front.backend.clone(), party: None, keys: Vec::new() };
            let party = *work.place.get_or_insert_with(new).party.get_or_insert_with(|| Party(rand::random()));
            let position = self.join(party, keys.clone(), patience).await?;
            joined = keys;
            patience.renew(self.now());
            // The answers may be old by now, but only COMMIT decides whether they hold.
            let Some(position) = position else { break };
            work.restart_from(position);
            (work, ran) = self.run_on_snapshot(work, patience).await?;
        }
        if let Some(place) = &mut work.place {
            place.keys = joined;
        }
        Ok((work, ran))
    }

    /// Those of earlier statements, and those that these answers add. A copy of another's rows has no queue here.
    fn rows_to_queue_for(&self, work: &Work, ran: &Ran) -> Vec<Bytes> {
        let mut keys = work.place.as_ref().map_or_else(Vec::new, |place| place.keys.clone());
        for key in ran.report.answers.iter().flat_map(|answer| &answer.notes.for_update) {
            let holding = self.plan.placement.holding(self.site, Fragment::of(key));
            if keys.len() < ROWS_MAX && holding.is_some_and(|holding| holding.is_writable()) && !keys.contains(key) {
                keys.push(key.clone());
            }
        }
        keys
    }

    /// Waits for the place, and returns the position at which it was given, if it was.
    async fn join(&mut self, party: Party, keys: Vec<Bytes>, patience: Patience) -> Result<Option<Position>> {
        let request = Request { timeout: patience.left(self.now()), ..errand(Queueing::Join(party, keys)) };
        match self.await_outcome(request).await {
            (_, true) => Err(errors::cancelled()),
            (Outcome::Finished(finished), _) => Ok(Some(finished.position)),
            _ if patience.left(self.now()).is_some_and(|left| left.is_zero()) => Err(errors::timed_out()),
            _ => Ok(None),
        }
    }
}

/// A request that does nothing but join or leave.
fn errand(queueing: Queueing) -> Request {
    Request { queueing: Some(queueing), ..tidemark_session::request_for(&Program::empty()) }
}
