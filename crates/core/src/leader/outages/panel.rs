//! Chooses this site's witnesses, and replaces or dismisses them.
//!
//! A site has them only with two lanes. With one, every write to a copied row would be a visible change, and wait for them.

use tidemark_base::{Fragment, Keys, Lane, OutagePolicy, SiteId, Stage, Tick};
use tidemark_wire::promises::{Panel, Sites};
use tidemark_wire::stream::Notice;
use tidemark_wire::witness::Witnessing;

use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::leader::intents::Witnessed;
use crate::leader::{Host, Leader};

/// Any three may be lost. More would cost every visible change more messages, however many sites there are.
const WITNESSES_MAX: usize = 7;

const EVERY_KEY: Keys = Keys::Span(&[0; Fragment::BYTES], &[u8::MAX; Fragment::BYTES]);

impl Leader {
    pub(super) fn review_panel(&mut self, host: &Host) {
        let (now, context) = (host.now, self.context.clone());
        let panel = self.pending.frontier.own.panel.clone();
        let is_wanted = context.plan.settings.outages == OutagePolicy::Carry && self.clocks.alternating.is_some();
        let present = panel.iter().flat_map(|panel| &panel.witnesses).filter(|&&it| context.placement().has_site(it));
        let watch = if context.has_many_sites() { Contacts::keep_in_touch } else { Contacts::need };
        present.clone().for_each(|&witness| watch(&mut self.contacts, now, witness));
        let number = context.placement().spec().number;
        let is_as_wanted = panel.as_ref().map_or(!is_wanted, |panel| is_wanted && panel.placement == number);
        let (claim, since) = &mut self.outages.dismissal;
        if is_as_wanted || context.stage() != Stage::Settled || self.scheduler.is_held_by_long_run() {
            return self.pending.release_intent(claim);
        }
        let witnesses = if is_wanted { witnesses_of(&context) } else { None };
        let clock = self.pending.frontier.clock(Lane::Late);
        match &panel {
            None if witnesses.is_none() => return,
            None => {}
            // Too few are left ever to give their receipts.
            Some(panel)
                if present.clone().count() < panel.receipts_needed() && has_outlived(&context, panel, clock) => {}
            Some(_) => {
                // A receipt can be lost to a reseed.
                if now.since(*since) > context.tuning.timeouts.wait_max {
                    *since = now;
                    self.pending.release_intent(claim);
                }
                if !matches!(self.pending.intend(now, claim, &[EVERY_KEY]), Witnessed::From(from) if from <= clock) {
                    return;
                }
            }
        }
        let mut told = context.placement().audience(context.site);
        told.extend(present.chain(witnesses.iter().flatten()));
        let id = self.pending.new_fence_id();
        let new = witnesses.map(|witnesses| Box::new(Panel { id, placement: number, witnesses, intents: Vec::new() }));
        self.pending.give_notice(told.into_iter().collect(), Notice::Witnessing(Witnessing::Appoint(new)));
        self.pending.close_all_intents();
        self.scheduler.note_new_panel();
    }
}

/// Whether no site can still read by `panel`, and a late clock at `clock` is past all that any has. Each has then taken part in
/// a later change of placement. A removal alone does not show that, since it waits for nobody.
fn has_outlived(context: &Context, panel: &Panel, clock: Tick) -> bool {
    panel.placement < context.placement().spec().number
        && context
            .change
            .as_ref()
            .is_some_and(|(change, step)| change.first_stage() != Stage::Settled && clock > step.after)
}

/// They are spread evenly from the nearest site to the furthest. So half of them are as near as half of all sites, and no
/// region has most of them. With only one other site, its loss would stop more writes than it can today.
fn witnesses_of(context: &Context) -> Option<Sites> {
    let (placement, own) = (context.placement(), context.site);
    let mut others: Vec<SiteId> = placement.sites().filter(|&it| it != own && !placement.is_retired(it)).collect();
    if others.len() < 2 || placement.audience(own).is_empty() {
        return None;
    }
    others.sort_by_key(|&site| (context.plan.round_trip(own, site), site));
    let count = others.len().min(WITNESSES_MAX);
    Some((0..count).map(|place| others[(2 * place + 1) * others.len() / (2 * count)]).collect())
}
