//! Decides which intents this site tells its witnesses of, and when it closes them. All of this is policy: whether a change may
//! be made is for [`crate::rules::witnessed`] to say.
//!
//! If the site is lost, the keys of its open intents cannot be read until it is back. So they are narrow, and closed soon.

use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Fragment, Keys, Moment, Span, Tick};
use tidemark_wire::promises::{Intent, Panel};
use tidemark_wire::stream::Notice;
use tidemark_wire::witness::Witnessing;

use super::intents::{IntentClaim, Intents, Open, Witnessed};
use super::pending::Pending;
use crate::rules::witnessed::witnessed_from;

/// These three bound a vouch, which lists every open intent. Past them an intent names more keys than it needs to.
const NARROW_INTENTS_MAX: usize = 256;
const ROW_SPANS_MAX: usize = 8;
const KEY_BYTES_MAX: usize = 64;

/// For how long others may join an intent. Without an end, a wide one would never be closed.
const SHARED_FOR: Duration = Duration::from_millis(300);
/// For how long an intent is kept for the COMMIT of a block that has queued for its rows.
const KEPT_FOR: Duration = Duration::from_secs(1);

impl Pending {
    /// Gives the claim an intent that covers `wanted`, which must be rising, if the site has witnesses.
    pub fn intend(&mut self, now: Moment, claim: &mut IntentClaim, wanted: &[Keys]) -> Witnessed {
        let Some(panel) = self.frontier.own.panel.as_deref().filter(|_| !wanted.is_empty()) else {
            self.release_intent(claim);
            return Witnessed::From(Tick(0));
        };
        let covers = |it: &&Intent| wanted.iter().all(|keys| it.spans.iter().any(|span| keys.is_within(span)));
        let held = claim.intent.and_then(|id| panel.intent(id));
        if let Some(intent) = held.filter(covers) {
            return standing(panel, intent);
        }
        claim.wrong_guesses = claim.wrong_guesses.saturating_add(held.is_some().into());
        let is_shared = |it: &&Intent| self.intents.open.get(&it.id).is_some_and(|open| now < open.shared_until);
        let shared = panel.intents.iter().filter(covers).find(is_shared).map(|it| (it.id, standing(panel, it)));
        let is_wide = claim.wrong_guesses >= 2 || panel.intents.len() >= NARROW_INTENTS_MAX;
        self.release_intent(claim);
        let (intent, standing) = shared.unwrap_or_else(|| {
            let intent = self.new_fence_id();
            self.tell_witnesses(Witnessing::Intend { intent, spans: spans_over(wanted, is_wide).into() });
            (intent, Witnessed::NotYet(intent))
        });
        self.intents.open.entry(intent).or_insert(Open { users: 0, shared_until: now + SHARED_FOR }).users += 1;
        claim.intent = Some(intent);
        standing
    }

    /// Lets the claim's intent outlast it for a while, for another transaction to find.
    pub fn keep_intent(&mut self, now: Moment, claim: &mut IntentClaim) {
        let open = claim.intent.and_then(|intent| self.intents.open.get_mut(&intent));
        if let Some(open) = open.filter(|_| !claim.is_kept) {
            (open.users, open.shared_until, claim.is_kept) = (open.users + 1, now + KEPT_FOR, true);
            self.intents.kept.push_back((now + KEPT_FOR, IntentClaim { intent: claim.intent, ..Default::default() }));
        }
    }

    pub fn release_kept_intents(&mut self, now: Moment) {
        while let Some((_, mut claim)) = self.intents.kept.pop_front_if(|(until, _)| *until <= now) {
            self.release_intent(&mut claim);
        }
    }

    /// Closes the claim's intent if nobody else needs it. What was done under it must already be recorded.
    pub fn release_intent(&mut self, claim: &mut IntentClaim) {
        claim.is_kept = false;
        let Some(intent) = claim.intent.take() else { return };
        let Some(open) = self.intents.open.get_mut(&intent) else { return };
        open.users -= 1;
        if open.users == 0 {
            self.intents.open.remove(&intent);
            self.tell_witnesses(Witnessing::Close(Some(intent)));
        }
    }

    /// Also those of earlier leaders.
    pub fn close_all_intents(&mut self) {
        self.intents = Intents::default();
        if self.frontier.own.panel.as_ref().is_some_and(|panel| !panel.intents.is_empty()) {
            self.tell_witnesses(Witnessing::Close(None));
        }
    }

    fn tell_witnesses(&mut self, said: Witnessing) {
        let Some(panel) = &self.frontier.own.panel else { return };
        let to = panel.witnesses.iter().copied().filter(|&site| self.has_site(site)).collect();
        self.give_notice(to, Notice::Witnessing(said));
    }
}

fn standing(panel: &Panel, intent: &Intent) -> Witnessed {
    witnessed_from(panel, intent).map_or(Witnessed::NotYet(intent.id), Witnessed::From)
}

/// Rows if they are few, else a range in each fragment, or if it `is_wide` each fragment whole.
fn spans_over(wanted: &[Keys], is_wide: bool) -> Vec<Span> {
    let short = |key: &[u8]| Bytes::copy_from_slice(&key[..key.len().min(KEY_BYTES_MAX)]);
    let over = |first: Keys, last: Keys| {
        let (Keys::One(start) | Keys::Span(start, _)) = first;
        let end = match last {
            Keys::Span(_, end) if end.len() <= KEY_BYTES_MAX => short(end),
            Keys::One(end) | Keys::Span(_, end) => Span::after(&short(end)),
        };
        Span { start: short(start), end }
    };
    if wanted.len() <= if is_wide { 0 } else { ROW_SPANS_MAX } {
        return wanted.iter().map(|&keys| over(keys, keys)).collect();
    }
    let of_fragment = |all: &[Keys]| {
        let hull = over(all[0], all[all.len() - 1]);
        let is_enough = !is_wide && all.iter().all(|keys| keys.is_within(&hull));
        let whole = || {
            let Span { start, end } = Fragment::span(all[0].fragment());
            Span { start, end: end.max(hull.end.clone()) }
        };
        if is_enough { hull.clone() } else { whole() }
    };
    wanted.chunk_by(|one, other| one.fragment() == other.fragment()).map(of_fragment).collect()
}
