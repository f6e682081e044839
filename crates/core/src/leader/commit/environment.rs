//! What the scheduler and its parts work with, and what they tell each other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Lane, Moment, Position, Tick};
use tidemark_wire::promises::Sites;

use super::needs::Needs;
use super::refusals::Outlook;
use super::transaction::Transaction;
use super::waiting::Blocker;
use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::leader::control::schema::proposer::Proposer;
use crate::leader::intents::Witnessed;
use crate::leader::pending::Pending;
use crate::leader::streams::sender::Sender;
use crate::leader::time::clocks::Clocks;
use crate::read::MemberSight;
use crate::run::{Discipline, Run};
use crate::site::Limit;
use crate::{Budget, Finished, Outcome, Output, View};

/// The rest of the leader, lent to the scheduler for one call.
pub(in crate::leader) struct Environment<'a> {
    pub now: Moment,
    pub time: Tick,
    pub view: &'a Arc<View>,
    pub members_sight: &'a BTreeMap<u8, MemberSight>,
    pub is_congested: bool,
    pub is_thread_busy: bool,
    pub is_disk_full: bool,
    pub pending: &'a mut Pending,
    pub contacts: &'a mut Contacts,
    pub clocks: &'a mut Clocks,
    pub sender: &'a Sender,
    pub proposer: &'a Proposer,
    pub outputs: &'a mut Vec<Output>,
}

/// When a transaction came.
#[derive(Clone, Copy)]
pub(in crate::leader) struct Arrival {
    pub moment: Moment,
    /// The time then. It only serves to guess how long a wait will be.
    pub tick: Tick,
    /// Where the site's present stood.
    pub clock: Tick,
}

/// What comes of a look at a transaction.
pub(in crate::leader) enum Decision {
    Wait(Blocker),
    RunInBackground,
    /// It runs again at once, perhaps in the other lane.
    Again,
    End(Outcome),
    /// It has committed or is prepared, and its answer waits for other sites. See [`super::spreading`], and
    /// [`Committer::haste`](super::spreading::Committer::haste) for the duration.
    Spread(Box<Finished>, Duration),
}

impl Environment<'_> {
    pub fn outlook(&self) -> Outlook<'_> {
        let Self { now, time, sender, .. } = *self;
        let (site, tick) = (self.view.site(), self.pending.frontier.present().tick);
        Outlook {
            site,
            now,
            time,
            tick,
            clocks: self.clocks,
            contacts: self.contacts,
            sender,
            pending: self.pending,
            context: &self.view.context,
        }
    }

    pub fn arrival_of(&self, it: &Transaction) -> Arrival {
        let tick = it.began.min(self.time - self.now.since(it.arrived));
        Arrival { moment: it.received, tick, clock: it.clock_at_receipt }
    }

    /// Whether another member's try under the request id of a write to a group has arrived since the run looked for one.
    pub fn has_news_of_request_id(&self, ran: &crate::run::Ran) -> bool {
        !ran.lookout.seen.is_empty()
            && rows_at(self.now, self.view, self.pending, Position::MAX).has_news_for(&ran.lookout)
    }

    /// Those of `peers` for which a write needs proof of contact: all but the suspended ones that it asks nothing of.
    pub fn unsuspended(&self, mut peers: Sites, must_grant: impl Fn(tidemark_base::SiteId) -> bool) -> Sites {
        peers.retain(|&mut peer| !self.pending.frontier.suspended.contains(&peer) || must_grant(peer));
        peers
    }

    /// Tells the witnesses, if the site has any, of the visible changes among `needs`. Returns what these must still wait for.
    pub fn intend(
        &mut self,
        context: &Context,
        it: &mut Transaction,
        lane: Lane,
        needs: &Needs,
    ) -> Result<Option<Blocker>, Decision> {
        if self.pending.frontier.own.panel.is_none() {
            return Ok(None);
        }
        let visible = Vec::from_iter(needs.writes(context).filter(|it| it.is_carried).flat_map(|it| it.keys()));
        if !visible.is_empty()
            && let Some(refusal) = self.outlook().lost_witnesses()
        {
            return Err(Decision::End(Outcome::Refused(refusal)));
        }
        let witnessed = self.pending.intend(self.now, &mut it.intent, &visible);
        if it.joining().is_some() {
            self.pending.keep_intent(self.now, &mut it.intent);
        }
        Ok(match witnessed {
            Witnessed::NotYet(intent) => Some(Blocker::Grants(intent)),
            Witnessed::From(tick) => (tick > self.pending.frontier.clock(lane)).then(|| Blocker::clock(lane, tick)),
        })
    }

    /// Notes the eager peers that a run needs and the copy that it lacks, and refuses it if either is known to be lost.
    pub fn check_peers(&mut self, it: &mut Transaction, peers: &Sites, limit: Option<Limit>) -> Result<(), Decision> {
        peers.iter().for_each(|&peer| self.contacts.need_for_write(self.now, peer));
        it.peers.clone_from(peers);
        it.limit = limit;
        self.outlook().hopeless(it).map_or(Ok(()), |refusal| Err(Decision::End(Outcome::Refused(refusal))))
    }
}

/// The rows `at` a position, with those that have only been proposed.
pub(super) fn rows_at<'a>(now: Moment, view: &'a View, pending: &'a Pending, at: Position) -> Run<'a> {
    let budget = Budget { units: u64::MAX, interrupted: &|| false, sender: None };
    Run::new(view, &pending.frontier, Some(&pending.overlay), (Discipline::Serial, at), now, budget)
}

impl Decision {
    /// Whether the transaction must wait for something that a clock which stands still could keep from happening.
    pub fn may_need_clock(&self) -> bool {
        matches!(self, Self::Wait(blocker) if !matches!(blocker, Blocker::Capacity | Blocker::Staging(_) | Blocker::Ping))
    }
}
