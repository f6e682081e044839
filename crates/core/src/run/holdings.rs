//! Which fragments a run may read, and which it may write.

use tidemark_base::{ClusterView, Fragment, Holding, Loss, Mode, OwnerId, Stage, Stop, Withheld};

use super::{Discipline, Run, Usage};

/// Stands in for the holding of a dropped copy whose sealed rows an administrator reads.
static LEFTOVER: Holding =
    Holding { mode: Mode::Report, marked_writers: Vec::new(), eager_peers: Vec::new(), audience: Vec::new() };

impl<'a> Run<'a> {
    /// A report copy is outside the copy graph, so only a transaction that writes nothing may read it. A snapshot shows
    /// whether it is one of those as it goes. A run at the leader is never one. The same goes for what is left of a lost site's
    /// rows, until the operator has accepted it.
    pub(super) fn readable(&mut self, fragment: Fragment) -> Result<&'a Holding, Stop> {
        // It holds no rows, and a statement that names no owner would otherwise just find none. Until it has erased those that it
        // has handed over, an administrator must be able to log in and ask for them.
        let may_ask = self.discipline == Discipline::Snapshot && (self.may_use_unaccepted || fragment.is_schema());
        if self.is_idle() && !(may_ask && self.has_kept(Fragment::private(OwnerId(self.site().0)))) {
            return Err(Stop::Retired);
        }
        if let Some(site) = self.rehearses_for.filter(|_| fragment.is_users()) {
            return self.readable_in_rehearsal(site, fragment);
        }
        let holding = self.view.context.holding(fragment).or_else(|| self.may_salvage(fragment).then_some(&LEFTOVER));
        let holding = holding.ok_or(Stop::NotHeld(fragment))?;
        let withheld = self.withheld(fragment);
        #[cfg(debug_assertions)]
        let withheld = withheld.filter(|&it| it == Withheld::Sealed || !crate::Mistake::UseUnacceptedRows.is_planted());
        if holding.mode == Mode::Report || withheld.is_some() {
            let may_write = self.discipline != Discipline::Snapshot || self.usage == Usage::Writes;
            if may_write || withheld == Some(Withheld::Sealed) && !self.may_salvage(fragment) {
                return Err(self.refusal_to_read(fragment));
            }
            self.usage = match holding.mode {
                Mode::Report => Usage::ReadsReportCopy(fragment),
                _ if matches!(self.usage, Usage::ReadsReportCopy(_)) => self.usage,
                _ => Usage::ReadsWithheld(fragment),
            };
        }
        Ok(holding)
    }

    /// Whether `fragment` is sealed, and an administrator has asked to see this site's copy as it is. That is the only way to
    /// the rows if a second site is lost before they have been gathered. The same goes for all that an idle site has yet to erase.
    pub(super) fn may_salvage(&self, fragment: Fragment) -> bool {
        let (context, placement) = (&self.view.context, self.view.context.placement());
        if self.may_use_unaccepted && self.is_idle() {
            return self.has_kept(fragment);
        }
        if !self.may_use_unaccepted || !placement.is_sealed(fragment) {
            return false;
        }
        let new_copies = &self.frontier.new_copies;
        let source = placement.sites().find(|&source| placement.fills(source, context.site, fragment));
        let fill = source.map(|source| new_copies.fill_from(source));
        let is_as_before = new_copies.tables_kept.is_some() && fill.is_some_and(|fill| !fill.is_done);
        if context.stage() < Stage::Clear || !placement.is_new_copy(context.site, fragment) || is_as_before {
            let Some(end) = placement.loss_of_rows(fragment).map(|loss| self.frontier.stream_end(loss.site)) else {
                return false;
            };
            return placement.held_before_loss(context.site, fragment)
                || placement.is_leftover(context.site, fragment) && !end.has_settled
                || end.is_filled && placement.writers(fragment.owner) == [context.site];
        }
        fill.is_some_and(|fill| fill.is_done && !fill.is_unshelving())
    }

    /// Whether this site is idle, and still has `fragment`. A removal may name a leftover that had been erased just before.
    pub(super) fn has_kept(&self, fragment: Fragment) -> bool {
        let has_settled = |loss: &Loss| self.frontier.stream_end(loss.site).has_settled;
        let placement = self.placement();
        let is_about = |loss: &&Loss| loss.leftovers.keys().any(|key| key.1 == fragment.owner);
        placement.keeps_when_idle(self.site(), fragment) && !placement.spec().losses().filter(is_about).any(has_settled)
    }

    pub(super) fn is_idle(&self) -> bool {
        self.view.context.placement().is_retired(self.view.context.site)
    }

    pub(super) fn withheld(&self, fragment: Fragment) -> Option<Withheld> {
        let withheld = self.view.context.placement().withheld(fragment);
        withheld.filter(|&it| it == Withheld::Sealed || !self.may_use_unaccepted)
    }

    pub(super) fn refusal_to_read(&self, fragment: Fragment) -> Stop {
        if self.withheld(fragment).is_some() { Stop::Withheld(fragment) } else { Stop::NotHeld(fragment) }
    }

    pub(super) fn writable(&self, fragment: Fragment) -> Result<&'a Holding, Stop> {
        let (context, placement) = (&self.view.context, self.view.context.placement());
        if let Some(site) = self.rehearses_for {
            return self.writable_in_rehearsal(site, fragment);
        }
        if self.forwarded_from.is_some() && !self.client_may_write(fragment) {
            return Err(Stop::NotOwned(fragment));
        }
        // A writer whose copy is being filled again from the best one has not lost its right to write.
        let is_refilling =
            || placement.is_left_by_lost_site(fragment) && !context.holding(fragment).is_some_and(Holding::is_writable);
        if (self.withheld(fragment).is_some() || is_refilling())
            && placement.writers(fragment.owner).contains(&context.site)
        {
            return Err(Stop::Withheld(fragment));
        }
        let is_allowed = !fragment.is_catalog() || context.may_change_catalog();
        context.holding(fragment).filter(|holding| holding.is_writable() && is_allowed).ok_or(Stop::NotOwned(fragment))
    }

    /// A long reader's view may be from before a change of placement that has dropped or replaced the copy.
    pub(super) fn check_still_held(&self, fragment: Fragment) -> Result<(), Stop> {
        self.view.refusal_if_lost(fragment).map_or(Ok(()), Err)
    }
}
