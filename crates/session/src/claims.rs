//! Keeps an open transaction's [claims on rows](tidemark_sql::claims) alive, and gives up those that its COMMIT has not ended.

use std::time::Duration;

use tidemark_base::SiteId;
use tidemark_core::{Outcome, Request};
use tidemark_executor::{Call, Input, Program, Statement};
use tidemark_sql::claims::{Taken, Upkeep};

use crate::locks::RENEWAL_PATIENCE;
use crate::runner::Runner;
use crate::transaction::Conclusion;
use crate::{Host, request_for};

const RENEW_INTERVAL: Duration = Duration::from_secs(2);

/// Those of one transaction.
pub struct Claims<Repetition> {
    pub claimant: u64,
    /// The other site that has them, if the transaction is forwarded.
    site: Option<SiteId>,
    held: Taken,
    /// Those that have been given up or weakened, at their former strengths. The site has yet to be told of them.
    given_up: Taken,
    _renewal: Repetition,
}

impl<Repetition> Claims<Repetition> {
    pub fn keep_only(&mut self, kept: &Taken) {
        self.given_up.merge(&self.held.reduce_to(kept));
    }

    pub fn are_unsettled(&self) -> bool {
        !self.given_up.is_empty()
    }
}

impl<H: Host> Runner<H> {
    /// For the `conclusion` of calls that have run at a leader, and were to leave their transaction open.
    pub fn note_claims(&mut self, claimant: u64, conclusion: &Conclusion) {
        for taken in conclusion.answers().iter().filter_map(|answer| answer.taken.as_ref()) {
            if self.claims.is_none() {
                let site = conclusion.ran_at();
                let renewal = Request { timeout: Some(RENEWAL_PATIENCE), ..self.upkeep(site, Upkeep::Renew(claimant)) };
                let _renewal = self.host.repeat(renewal, RENEW_INTERVAL);
                let (held, given_up) = Default::default();
                self.claims = Some(Box::new(Claims { claimant, site, held, given_up, _renewal }));
            }
            self.claims.iter_mut().for_each(|claims| claims.held.merge(taken));
        }
    }

    /// Tells the site of the claims that have been given up. If it cannot be told, they expire with the transaction's lease.
    pub async fn settle_claims(&mut self) {
        let mut releases = self.take_releases().into_iter();
        for request in releases.by_ref() {
            if !matches!(self.host.submit(request.clone()).await.outcome, Outcome::Finished(_)) {
                self.host.submit_and_forget(request);
                break;
            }
        }
        releases.for_each(|request| self.host.submit_and_forget(request));
    }

    /// The same for a connection that ends.
    pub fn abandon_claims(&mut self) {
        self.take_releases().into_iter().for_each(|request| self.host.submit_and_forget(request));
    }

    fn take_releases(&mut self) -> Vec<Request> {
        let Some(claims) = &mut self.claims else { return Vec::new() };
        // A later statement may have taken some again.
        let releases = Upkeep::releases(claims.claimant, std::mem::take(&mut claims.given_up), &claims.held);
        let site = claims.site;
        self.claims.take_if(|claims| claims.held.is_empty());
        releases.map(|release| self.upkeep(site, release)).collect()
    }

    fn upkeep(&self, forward_to: Option<SiteId>, upkeep: Upkeep) -> Request {
        let call = Call::new(Statement::plain(""), Input::RowClaims(Box::new(upkeep)));
        // Another site takes only this role's word.
        let identity = self.identity.clone().filter(|_| forward_to.is_some());
        Request { forward_to, is_under_way: true, ..request_for(&Program { identity, ..Program::of(call) }) }
    }
}
