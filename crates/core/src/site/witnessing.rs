//! What the notices of owners and witnesses do to a site's frontier, and which reads they then allow.
//!
//! A receipt is made by the very event that takes the intent in. So only a site that the intent was sent to gives one, and it
//! tells of the same state as its [ledger](super::ledger).

use std::sync::Arc;

use tidemark_base::{Holding, LayoutId, Mode, Moment, Placement, Position, SiteId, Tick};
use tidemark_wire::promises::{Intent, Promises};
use tidemark_wire::stream::{Item, Notice, StreamNumber};
use tidemark_wire::witness::{Doubt, Vouch, Witnessing};

use super::frontier::Frontier;
use super::inboxes::Inbox;
use crate::Term;
use crate::rules::witnessed::Testimony;
use crate::rules::{Read, prepared_obstacle};

impl Frontier {
    /// Whether the witnesses of the rows' only writer allow `read` at `at`. That stands in for [`Self::limit`], but makes no
    /// copy complete: all that reports or keeps how far a copy has got goes by the writer's own marks.
    pub fn is_carried(&self, placement: &Placement, holding: &Holding, read: Read, at: Position) -> bool {
        let fragment = read.keys.fragment();
        let &[writer] = placement.writers(fragment.owner) else { return false };
        let Some(testimony) = self.testimony(placement, writer) else { return false };
        let authors = placement.authors(fragment.owner);
        let is_exact =
            |&it: &SiteId| (it == writer || !placement.has_site(it)) && self.inbox(it).exact_before(at).is_none();
        matches!(holding.mode, Mode::Lazy | Mode::Eager)
            && fragment.table.layout >= LayoutId::PRIVATE
            && authors.iter().all(is_exact)
            && !self.new_copies.is_newer_than(at, fragment)
            && !placement.is_sealed(fragment)
            && prepared_obstacle(testimony.promises, read.keys, at).is_none()
            && testimony.allows(
                read.keys,
                read.summary.filter(|_| self.may_rely_on_summaries_of(writer, authors)),
                at.tick,
            )
    }

    /// Whether the vouches that are `live` say that every change which `read` could notice has come, at whatever position.
    pub fn is_vouched_for(
        &self,
        placement: &Placement,
        holding: &Holding,
        read: Read,
        is_live: impl Fn(SiteId, &Vouch) -> bool,
    ) -> bool {
        let &[writer] = placement.writers(read.keys.fragment().owner) else { return false };
        matches!(holding.mode, Mode::Lazy | Mode::Eager)
            && self.testimony(placement, writer).is_some_and(|it| it.is_clear(read.keys, read.summary, is_live))
    }

    pub fn carried_mark(&self, placement: &Placement, writer: SiteId) -> Option<Tick> {
        self.testimony(placement, writer)?.mark()
    }

    /// What this site would now say of `owner`, if it is one of its witnesses.
    pub fn vouch_for(&self, owner: SiteId, through: Tick, made: (Term, Moment)) -> Option<Vouch> {
        let Inbox { promises, ledger, .. } = self.inbox(owner);
        let panel = promises.panel.as_ref().filter(|panel| panel.witnesses.contains(&self.site()))?;
        let open = panel.intents.iter().map(|it| Doubt { intent: it.id, spans: it.spans.clone(), closed: None });
        let doubts = open.chain(ledger.closed.iter().map(|(_, doubt)| doubt.clone())).collect();
        // The owner learns that there has been a vouch from its going further than the last.
        let (through, made) = (through.max(ledger.vouched.next()), Some(made));
        Some(Vouch { owner, panel: panel.id, through, floor: ledger.floor, doubts, made })
    }

    /// Takes in what `from`, which may be this site, says in its stream at or before the record `through`.
    pub(super) fn take_witnessing(
        &mut self,
        placement: &Placement,
        (from, through): (SiteId, StreamNumber),
        said: &Witnessing,
        answers: &mut Vec<Item>,
    ) {
        let site = self.site();
        match said {
            Witnessing::Vouch(vouch) if vouch.owner != site && self.promises(vouch.owner).panel.is_some() => {
                let ledger = Arc::make_mut(&mut self.inboxes.get_mut(vouch.owner).ledger);
                if from == site {
                    ledger.vouched = ledger.vouched.max(vouch.through);
                }
                ledger.vouches.insert(from, Vouch::clone(vouch));
            }
            Witnessing::Vouch(_) => {}
            &Witnessing::Receipt { intent, vouched } => {
                let panel = self.own.panel.as_mut().filter(|panel| panel.witnesses.contains(&from));
                let intent = panel.and_then(|panel| Arc::make_mut(panel).intents.iter_mut().find(|it| it.id == intent));
                if let Some(Intent { receipts, .. }) = intent.filter(|it| it.receipts.iter().all(|it| it.1 != from)) {
                    receipts.insert(receipts.partition_point(|&(other, _)| other <= vouched), (vouched, from));
                }
            }
            _ if from == site => drop(follow_owner(&mut self.own, said)),
            _ => {
                let Inbox { promises, ledger, .. } = self.inboxes.get_mut(from);
                let closed = follow_owner(promises, said);
                if !closed.is_empty() {
                    Arc::make_mut(ledger).note_closed(closed, through, promises.marks.early);
                }
                if let &Witnessing::Intend { intent, .. } = said
                    && promises.panel.is_some()
                {
                    let notice = Notice::Witnessing(Witnessing::Receipt { intent, vouched: ledger.vouched });
                    answers.push(Item::Notice { to: [from].into_iter().collect(), notice, rank: placement.rank(site) });
                }
            }
        }
    }

    /// Nothing is carried while the placement changes. So a new writer of the rows, such as an heir, need only write above the
    /// clocks that the sites report during the change, as it does anyway.
    fn testimony(&self, placement: &Placement, writer: SiteId) -> Option<Testimony<'_>> {
        let Inbox { promises, ledger, received, reseed, .. } = self.inbox(writer);
        let panel = promises.panel.as_ref().filter(|_| !ledger.vouches.is_empty())?;
        let is_in_force = panel.placement == placement.spec().number && !self.is_changing && reseed.is_none();
        is_in_force.then_some(Testimony { promises, received: *received, vouches: &ledger.vouches })
    }
}

impl Inbox {
    /// A reseed has stood in for the stream up to `through`, and `current` is what the owner had promised there. It brings
    /// the open intents, but says nothing of those that were closed meanwhile.
    pub(super) fn reseed_ledger(&mut self, current: &Promises, through: StreamNumber) {
        self.promises.panel.clone_from(&current.panel);
        let ledger = Arc::make_mut(&mut self.ledger);
        ledger.closed.clear();
        #[cfg(debug_assertions)]
        if crate::Mistake::ForgetWithoutFloor.is_planted() {
            return;
        }
        ledger.floor = ledger.floor.max(through);
    }

    /// Drops the vouches that the owner's own marks have overtaken.
    pub(super) fn forget_old_vouches(&mut self) {
        let is_of_use = |vouch: &Vouch| vouch.through > self.promises.marks.late;
        if !self.ledger.vouches.values().all(is_of_use) {
            Arc::make_mut(&mut self.ledger).vouches.retain(|_, vouch| is_of_use(vouch));
        }
    }
}

/// What an owner's notices do to its panel, wherever they come. Returns the intents that they close.
fn follow_owner(promises: &mut Promises, said: &Witnessing) -> Vec<Intent> {
    match (said, &mut promises.panel) {
        (Witnessing::Appoint(new), panel) => *panel = new.clone().map(Arc::from),
        (Witnessing::Intend { intent, spans }, Some(panel)) => {
            Arc::make_mut(panel).intents.push(Intent { id: *intent, spans: spans.clone(), receipts: Vec::new() });
        }
        (Witnessing::Close(only), Some(panel)) => {
            let is_closed = |intent: &mut Intent| only.is_none_or(|only| only == intent.id);
            return Arc::make_mut(panel).intents.extract_if(.., is_closed).collect();
        }
        _ => {}
    }
    Vec::new()
}
