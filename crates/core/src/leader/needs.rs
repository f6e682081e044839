//! The part of a transaction's writes that has eager peers, and so needs fences.

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_base::{Fragment, Keys, SiteId, Span};

use crate::context::Context;
use crate::stream::Sites;

/// A transaction that writes more rows than this fences ranges instead.
const ROW_SPANS_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Needs {
    /// Rising.
    pub keys: Vec<Bytes>,
    /// In place of the keys of a large update: one range in each fragment.
    ranges: Vec<Span>,
    pub fragments: SmallVec<[Fragment; 4]>,
    pub peers: Sites,
}

impl Needs {
    /// `keys` must be rising, and `ranges` in later fragments than they are.
    pub fn of<'a>(context: &Context, keys: impl Iterator<Item = &'a Bytes>, ranges: &[Span]) -> Self {
        let mut needs = Self::default();
        for key in keys {
            if needs.note_fragment(context, Fragment::of(key)) {
                needs.keys.push(key.clone());
            }
        }
        needs.ranges = ranges.iter().filter(|range| needs.note_fragment(context, range.fragment())).cloned().collect();
        needs.peers.sort_unstable();
        needs.peers.dedup();
        needs
    }

    /// All that is written.
    pub fn written(&self) -> impl Iterator<Item = Keys<'_>> {
        let ranges = self.ranges.iter().map(|range| Keys::Span(&range.start, &range.end));
        self.keys.iter().map(|key| Keys::One(key)).chain(ranges)
    }

    /// The same, each with its eager peers.
    pub fn keys_with_peers<'a>(&'a self, context: &'a Context) -> impl Iterator<Item = (Keys<'a>, &'a [SiteId])> {
        self.written().map(|keys| (keys, eager_peers(context, keys.fragment())))
    }

    pub fn changes_schema(&self) -> bool {
        self.fragments.iter().any(|fragment| fragment.is_schema())
    }

    /// Rows if they are few, else each fragment's range, or after two wrong guesses each fragment whole. The schema is
    /// always fenced by name, so that a change to one table never holds up another.
    pub fn spans(&self, wrong_guesses: u8) -> Vec<Span> {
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
        spans.extend(self.ranges.iter().map(|it| if wrong_guesses < 2 { it.clone() } else { it.fragment().span() }));
        spans
    }

    /// Says whether `fragment` has eager peers.
    fn note_fragment(&mut self, context: &Context, fragment: Fragment) -> bool {
        if self.fragments.last() != Some(&fragment) {
            let peers = eager_peers(context, fragment);
            if peers.is_empty() {
                return false;
            }
            self.fragments.push(fragment);
            self.peers.extend_from_slice(peers);
        }
        true
    }
}

fn eager_peers(context: &Context, fragment: Fragment) -> &[SiteId] {
    &context.holding(fragment).expect("a site holds what it writes").eager_peers
}
