//! The fences that this site has asked for, and **the write rule**: [`Fences::cover`] lets a transaction write only
//! keys that every eager peer has fenced from its position or earlier.
//!
//! The policy is the paper's: a fence for each row, one writer of a row at a time, first come first served.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Fragment, Position, SiteId, Span, Tick};

use super::ahead::Ahead;
use super::waiting::{Blocker, Waiting};
use crate::Term;
use crate::context::Context;
use crate::run::WriteSet;
use crate::stream::{FenceId, Notice, Sites};

/// A transaction that writes more rows than this fences ranges instead.
const ROW_SPANS_MAX: usize = 16;

pub(super) struct Fences {
    next: FenceId,
    asked: BTreeMap<FenceId, Asked>,
    /// The rows that some transaction has a fence for.
    taken: BTreeMap<Bytes, FenceId>,
}

struct Asked {
    spans: Arc<[Span]>,
    peers: Sites,
    /// The peers that have not granted it yet.
    missing: Sites,
    /// The latest start among the grants.
    start: Position,
}

/// One transaction's hold on fences.
#[derive(Default)]
pub(super) struct Claim {
    pub fence: Option<FenceId>,
    wrong_guesses: u8,
}

/// The part of a transaction's writes that has eager peers.
#[derive(Default)]
pub(super) struct Needs {
    /// Rising.
    keys: Vec<Bytes>,
    pub peers: Sites,
}

impl Needs {
    pub fn of(context: &Context, writes: &WriteSet) -> Self {
        let mut needs = Self::default();
        for key in writes.keys() {
            let peers = &context.holding(Fragment::of(key)).expect("a site holds what it writes").eager_peers;
            if !peers.is_empty() {
                needs.keys.push(key.clone());
            }
            for peer in peers {
                if !needs.peers.contains(peer) {
                    needs.peers.push(*peer);
                }
            }
        }
        needs
    }

    /// Rows if they are few, else each fragment's range, or after two wrong guesses each fragment whole. The schema is
    /// always fenced by name, so that a change to one table never holds up another.
    fn spans(&self, wrong_guesses: u8) -> Vec<Span> {
        let mut spans = Vec::new();
        for keys in self.keys.chunk_by(|one, other| Fragment::of(one) == Fragment::of(other)) {
            let fragment = Fragment::of(&keys[0]);
            if fragment.is_schema() || wrong_guesses < 2 && self.keys.len() <= ROW_SPANS_MAX {
                spans.extend(keys.iter().map(|key| Span::prefix(key)));
            } else if wrong_guesses < 2 {
                spans.push(Span { start: keys[0].clone(), end: Span::after(&keys[keys.len() - 1]) });
            } else {
                spans.push(fragment.span());
            }
        }
        spans
    }
}

impl Fences {
    pub fn new(term: Term) -> Self {
        Self { next: FenceId { term, serial: 0 }, asked: BTreeMap::new(), taken: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.asked.len()
    }

    /// `None` if the write rule allows `needs` at the site's next position. Otherwise asks for what is lacking, and
    /// says what to wait for.
    pub fn cover(
        &mut self,
        claim: &mut Claim,
        needs: &Needs,
        ahead: &mut Ahead,
        waiting: &mut Waiting,
    ) -> Option<Blocker> {
        if needs.keys.is_empty() {
            return None;
        }
        let covers = |asked: &Asked| {
            needs.peers.iter().all(|peer| asked.peers.contains(peer))
                && needs.keys.iter().all(|key| asked.spans.iter().any(|span| span.contains(key)))
        };
        if claim.fence.is_some_and(|fence| !covers(&self.asked[&fence])) {
            claim.wrong_guesses = claim.wrong_guesses.saturating_add(1);
            self.release(claim, ahead, waiting);
        }
        if claim.fence.is_none() {
            let spans = needs.spans(claim.wrong_guesses);
            if let Some(span) = spans.iter().find(|span| self.taken.contains_key(&span.start)) {
                return Some(Blocker::Row(span.start.clone()));
            }
            claim.fence = Some(self.ask(spans.into(), needs.peers.clone(), ahead));
        }
        self.blocker(claim, ahead)
    }

    /// What keeps the claim's fence, if it has one, from being used now.
    pub fn blocker(&self, claim: &Claim, ahead: &Ahead) -> Option<Blocker> {
        let fence = claim.fence?;
        let asked = &self.asked[&fence];
        if !asked.missing.is_empty() {
            return Some(Blocker::Grants(fence));
        }
        (asked.start > ahead.frontier.next_position()).then_some(Blocker::Clock(asked.start.tick))
    }

    /// Whether the claim has a fence at `peer`.
    pub fn is_at(&self, claim: &Claim, peer: SiteId) -> bool {
        claim.fence.is_some_and(|fence| self.asked[&fence].peers.contains(&peer))
    }

    pub fn is_taken(&self, row: &[u8]) -> bool {
        self.taken.contains_key(row)
    }

    /// A peer that has yet to grant `fence`.
    pub fn missing_peer(&self, fence: FenceId) -> Option<SiteId> {
        self.asked.get(&fence)?.missing.first().copied()
    }

    pub fn note_grant(&mut self, holder: SiteId, fence: FenceId, start: Position, waiting: &mut Waiting) {
        let Some(asked) = self.asked.get_mut(&fence) else { return };
        asked.missing.retain(|peer| *peer != holder);
        asked.start = asked.start.max(start);
        if asked.missing.is_empty() {
            waiting.wake(Blocker::Grants(fence));
        }
    }

    /// Lifts the claim's fence. Whatever was written under it must already be recorded, so that it arrives first.
    pub fn release(&mut self, claim: &mut Claim, ahead: &mut Ahead, waiting: &mut Waiting) {
        let Some((fence, asked)) = claim.fence.take().and_then(|fence| self.asked.remove_entry(&fence)) else { return };
        for span in asked.spans.iter() {
            self.taken.remove(&span.start);
            waiting.wake_first(Blocker::Row(span.start.clone()));
        }
        ahead.give_notice(asked.peers, Notice::Lift(fence));
    }

    fn ask(&mut self, spans: Arc<[Span]>, peers: Sites, ahead: &mut Ahead) -> FenceId {
        let fence = self.next;
        self.next.serial += 1;
        self.taken.extend(spans.iter().map(|span| (span.start.clone(), fence)));
        ahead.give_notice(peers.clone(), Notice::Ask { fence, spans: spans.clone(), wanted: Tick(0) });
        self.asked.insert(fence, Asked { spans, missing: peers.clone(), peers, start: Position::MIN });
        fence
    }
}
