//! What the two rules gain when an owner has a [`Panel`] of witnesses: its rows stay readable past its last mark.
//!
//! A change is **visible** if another site's writers could notice it: a write to an early row, a write that changes a summary,
//! or new terms under which fewer writes would be visible. A plain booking makes none.
//!
//! **Write.** A visible change at `q` needs an open intent that covers it, with receipts from half of the witnesses, each of
//! which had vouched only below `q` when it gave its receipt.
//!
//! **Read.** An early row or a summary may be read at `p`, whatever the marks and fences, if more than half of the witnesses have
//! each vouched through `p`, and name the key in no intent that is still open in the holder's own part of the owner's stream.
//!
//! Take such a read, and a visible change to its key at `q < p`. The two sets share a witness. Had it vouched through `p` before
//! its receipt, `q` would be above `p`. So the vouch came later, and it lists the intent, or has a floor at or above its closing.
//! The read passed, so the holder has the closing record, and with it the change. New terms name the whole fragment, so the holder
//! has those too, and any write that it lacks leaves the summary as it was. Ending a panel is a change to every key.
//!
//! No clock or timeout appears. A witness that vouches for an owner which is well only delays that owner's next change.
//! For [freshness](super::fresh), a vouch is a lease as well.

use std::collections::BTreeMap;

use tidemark_base::{Keys, SiteId, Summary, Tick};
use tidemark_wire::promises::{Intent, LateFragment, Panel, Promises};
use tidemark_wire::stream::StreamNumber;
use tidemark_wire::witness::{Doubt, Vouch};

/// What a holder knows of one owner.
#[derive(Clone, Copy)]
pub(crate) struct Testimony<'a> {
    pub promises: &'a Promises,
    /// How much of its stream has come.
    pub received: StreamNumber,
    /// The latest from each witness.
    pub vouches: &'a BTreeMap<SiteId, Vouch>,
}

/// The first tick in which a change may be made under `intent`, once it has enough receipts.
pub(crate) fn witnessed_from(panel: &Panel, intent: &Intent) -> Option<Tick> {
    #[cfg(debug_assertions)]
    if crate::Mistake::WriteWithoutReceipts.is_planted() {
        return Some(Tick(0));
    }
    let &(vouched, _) = intent.receipts.get(panel.receipts_needed() - 1)?;
    #[cfg(debug_assertions)]
    if crate::Mistake::WriteBelowVouch.is_planted() {
        return Some(Tick(0));
    }
    Some(vouched.next())
}

/// The write rule's part: whether a visible change to `keys` may be made in `tick`.
pub(crate) fn is_witnessed(panel: &Panel, keys: Keys, tick: Tick) -> bool {
    panel.intents.iter().any(|intent| {
        witnessed_from(panel, intent).is_some_and(|from| from <= tick)
            && intent.spans.iter().any(|span| keys.is_within(span))
    })
}

/// Whether it is a visible change if a fragment with the terms `old`, or an early one, becomes late with this `summary`.
pub(crate) fn hides_writes(old: Option<&LateFragment>, summary: Option<&Summary>) -> bool {
    #[cfg(debug_assertions)]
    if crate::Mistake::ChangeTermsUnwitnessed.is_planted() {
        return false;
    }
    old.is_none_or(|old| old.summary.as_ref().is_some_and(|old| summary.is_none_or(|new| !new.covers(old))))
}

impl Testimony<'_> {
    /// The read rule's part: whether every visible change in or before `tick` that could alter these `keys`, or the `needed` summary of them,
    /// has arrived.
    pub fn allows(self, keys: Keys, needed: Option<&Summary>, tick: Tick) -> bool {
        self.is_clear(keys, needed, |_, vouch| vouch.through >= tick)
    }

    /// Whether enough of the vouches that `count` leave no such change in doubt.
    pub fn is_clear(self, keys: Keys, needed: Option<&Summary>, counts: impl Fn(SiteId, &Vouch) -> bool) -> bool {
        let Some(panel) = &self.promises.panel else { return false };
        let sees_only_visible = self
            .promises
            .late
            .get(&keys.fragment())
            .is_none_or(|late| late.summary.as_ref().zip(needed).is_some_and(|(kept, needed)| kept.covers(needed)));
        #[cfg(debug_assertions)]
        let sees_only_visible = sees_only_visible || crate::Mistake::CarryLateRows.is_planted();
        let is_in_the_way =
            |doubt: &Doubt| doubt.spans.iter().any(|span| keys.overlaps(span)) && !self.has_closing_of(doubt);
        #[cfg(debug_assertions)]
        let is_in_the_way = |doubt: &Doubt| is_in_the_way(doubt) && !crate::Mistake::IgnoreDoubts.is_planted();
        let is_clear =
            |&(witness, vouch): &(SiteId, &Vouch)| counts(witness, vouch) && !vouch.doubts.iter().any(is_in_the_way);
        sees_only_visible && self.usable(panel).filter(is_clear).nth(panel.vouches_needed() - 1).is_some()
    }

    /// The **carried mark**: the last tick through which [`Self::allows`] holds for keys that are in no doubt.
    pub fn mark(self) -> Option<Tick> {
        let panel = self.promises.panel.as_ref()?;
        let ticks = || self.usable(panel).map(|(_, vouch)| vouch.through);
        ticks().filter(|&tick| ticks().filter(|&other| other >= tick).count() >= panel.vouches_needed()).max()
    }

    fn usable(&self, panel: &Panel) -> impl Iterator<Item = (SiteId, &Vouch)> {
        let is_usable = move |(witness, vouch): &(&SiteId, &Vouch)| {
            vouch.panel == panel.id && panel.witnesses.contains(witness) && vouch.floor <= self.received
        };
        self.vouches.iter().filter(is_usable).map(|(&witness, vouch)| (witness, vouch))
    }

    /// Any witness may be the one that knows where the intent was closed.
    fn has_closing_of(&self, doubt: &Doubt) -> bool {
        #[cfg(debug_assertions)]
        if doubt.closed.is_some() && crate::Mistake::ClosedIsSettled.is_planted() {
            return true;
        }
        let mut all = self.vouches.values().flat_map(|vouch| vouch.doubts.iter());
        all.any(|other| other.intent == doubt.intent && other.closed.is_some_and(|record| record <= self.received))
    }
}
