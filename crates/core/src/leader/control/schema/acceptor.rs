//! A site's part as an acceptor in Paxos. It votes, and grants fences, only for the change after its last, and tells of
//! either only once its log has committed it.

use std::collections::BTreeMap;

use tidemark_base::SiteId;
use tidemark_wire::event::Event;
use tidemark_wire::schema::{Attested, Ballot, CatalogFence, ChangeNumber, Report, SchemaEvent};

use crate::LogIndex;
use crate::leader::pending::Pending;
use crate::site::SchemaState;

#[derive(Default)]
pub(super) struct Acceptor {
    /// The entry with the latest vote or adoption.
    recorded_at: LogIndex,
    /// The sites that are due a report, each once this entry is committed.
    owed: BTreeMap<SiteId, LogIndex>,
}

impl Acceptor {
    /// `from`, which has `adopted` so much, asks for a report. With a ballot it also asks for a promise, or with a proposal as
    /// well, for that to be accepted.
    pub fn handle(
        &mut self,
        from: SiteId,
        adopted: ChangeNumber,
        request: Option<(Ballot, Option<Attested>)>,
        pending: &mut Pending,
    ) {
        let state = &pending.frontier.changes;
        let accepted = state.vote.accepted.as_ref().map(|(ballot, _)| *ballot);
        // What a site proposed after its retirement could come after its rows had been counted.
        let request = request.filter(|_| !state.course.has_retired(from));
        let event = match request.filter(|(ballot, _)| adopted == state.adopted && Some(*ballot) >= state.vote.promised)
        {
            Some((ballot, None)) if Some(ballot) != state.vote.promised => Some(SchemaEvent::Promise(ballot)),
            Some((ballot, Some(proposal))) if Some(ballot) != accepted && state.may_be_next(&proposal.change) => {
                Some(SchemaEvent::Accept(ballot, proposal))
            }
            _ => None,
        };
        if let Some(event) = event {
            pending.record(Event::Schema(event));
            self.note_recorded(pending);
        }
        self.owe_report(from);
    }

    /// `from`, which has `adopted` so much, asks for a fence or withdraws one.
    pub fn grant(&mut self, from: SiteId, adopted: ChangeNumber, fence: CatalogFence, pending: &mut Pending) {
        let state = &pending.frontier.changes;
        let is_new = state.fence_ids().all(|(origin, id)| origin != from || id < fence.id);
        if is_new && adopted == state.adopted {
            pending.record(Event::Schema(SchemaEvent::Fence(from, fence)));
            self.note_recorded(pending);
        }
        self.owe_report(from);
    }

    pub fn owe_report(&mut self, site: SiteId) {
        self.owed.insert(site, self.recorded_at);
    }

    pub fn note_recorded(&mut self, pending: &Pending) {
        self.recorded_at = pending.next_index();
    }

    /// `committed` is the state as of the entry `applied`.
    pub fn take_reports(&mut self, applied: LogIndex, committed: &SchemaState) -> Vec<(SiteId, Report)> {
        let (promised, accepted) = (committed.vote.promised, committed.vote.accepted.as_ref());
        let report_to = |site| {
            let is_needed = |ballot: &Ballot| promised.is_some_and(|it| it.site == site && it != *ballot);
            let proposal = accepted.filter(|(ballot, _)| is_needed(ballot)).map(|(_, proposal)| proposal.clone());
            let fence = committed.fence_of(site).map(|(fence, start)| (fence.id, start));
            Report { adopted_by: committed.adopted_by, promised, accepted: accepted.map(|it| it.0), proposal, fence }
        };
        self.owed.extract_if(.., |_, index| *index <= applied).map(|(site, _)| (site, report_to(site))).collect()
    }
}
