//! Sees to it that a fence on the catalog does not outlast the site that asked for it.
//!
//! Its holder cannot just drop it, since the change may have been decided. But deciding *any* change under that number lifts it.
//! So when the renewals stop, a site that may change the schema bids for the number, and either finds the change among the votes
//! and finishes it, or makes the number void. A holder that cannot do that asks those that can. None of this bears on safety.
//!
//! A decree that a site has accepted and heard no more of is settled in the same way. It may have been decided, and been followed.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::{Moment, SiteId};
use tidemark_wire::promises::FenceId;
use tidemark_wire::schema::{Ballot, ChangeNumber};

use crate::context::Context;
use crate::site::SchemaState;

#[derive(Default)]
pub(super) struct Watch {
    /// For each other site that has a fence here: which, and when it was first seen or last renewed.
    renewed: BTreeMap<SiteId, (FenceId, Moment)>,
    /// When another site last pleaded, and the last change that it had adopted.
    plea: Option<(Moment, ChangeNumber)>,
    speak_at: Moment,
    /// The ballot under which this site has accepted a decree, and when that was first seen.
    accepted: Option<(ChangeNumber, Ballot, Moment)>,
}

#[derive(Default)]
pub(super) struct Findings {
    /// Whether this site should get the next number decided, with or without a change of its own.
    pub must_settle: bool,
    /// The sites to remind of their fences here. They may have withdrawn them, or have a new leader.
    pub to_remind: Vec<SiteId>,
    pub to_plead_with: Vec<SiteId>,
}

impl Watch {
    pub fn note_renewal(&mut self, now: Moment, from: SiteId) {
        self.renewed.entry(from).and_modify(|(_, at)| *at = now);
    }

    pub fn note_plea(&mut self, now: Moment, adopted: ChangeNumber) {
        self.plea = self.plea.filter(|&(_, known)| known > adopted).or(Some((now, adopted)));
    }

    pub fn poll(&mut self, context: &Context, now: Moment, pending: &SchemaState) -> Findings {
        self.renewed.retain(|&origin, (id, _)| pending.fence_of(origin).is_some_and(|(fence, _)| fence.id == *id));
        for (origin, fence, _) in pending.fences().filter(|&(origin, ..)| origin != context.site) {
            self.renewed.entry(origin).or_insert((fence.id, now));
        }
        let (heartbeat, patience) = (
            context.tuning.timeouts.heartbeat,
            2 * (context.tuning.timeouts.silence + context.tuning.timeouts.heartbeat),
        );
        let quiet_for = |span: Duration| {
            self.renewed.iter().filter(move |(_, (_, at))| now.since(*at) >= span).map(|(&origin, _)| origin)
        };
        let may_settle = |site| context.plan.may_administer(site) && !pending.course.has_retired(site);
        let is_asked = self.plea.is_some_and(|(at, adopted)| adopted == pending.adopted && now.since(at) < patience);
        let decree = pending.vote.accepted.as_ref().filter(|(_, it)| it.change.decree.is_some());
        self.accepted = decree.map(|(ballot, it)| {
            let known = self.accepted.filter(|known| (known.0, known.1) == (it.change.number, *ballot));
            known.unwrap_or((it.change.number, *ballot, now))
        });
        let is_in_doubt = self.accepted.is_some_and(|(.., since)| now.since(since) >= 2 * patience);
        let must_settle = may_settle(context.site) && (is_asked || is_in_doubt || quiet_for(patience).next().is_some());
        let mut findings = Findings { must_settle, ..Findings::default() };
        if now >= self.speak_at && quiet_for(3 * heartbeat).next().is_some() {
            self.speak_at = now + 3 * heartbeat;
            findings.to_remind.extend(quiet_for(3 * heartbeat));
            // One that may settle the number itself tries that first.
            if quiet_for(if must_settle { 2 * patience } else { patience }).next().is_some() {
                let others = context.placement().sites().filter(|&site| site != context.site);
                findings.to_plead_with.extend(others.filter(|&it| may_settle(it) && !self.renewed.contains_key(&it)));
            }
        }
        findings
    }
}
