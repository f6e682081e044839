//! The part of a transaction's writes that has eager peers, and so needs fences.

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_base::{Fragment, SiteId, Span};

use crate::context::Context;
use crate::stream::Sites;

/// A transaction that writes more rows than this fences ranges instead.
const ROW_SPANS_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Needs {
    /// Rising.
    pub keys: Vec<Bytes>,
    pub fragments: SmallVec<[Fragment; 4]>,
    pub peers: Sites,
}

impl Needs {
    /// `keys` must be rising.
    pub fn of<'a>(context: &Context, keys: impl Iterator<Item = &'a Bytes>) -> Self {
        let mut needs = Self::default();
        for key in keys {
            let fragment = Fragment::of(key);
            if needs.fragments.last() != Some(&fragment) {
                let peers = &context.holding(fragment).expect("a site holds what it writes").eager_peers;
                if peers.is_empty() {
                    continue;
                }
                needs.fragments.push(fragment);
                needs.peers.extend_from_slice(peers);
            }
            needs.keys.push(key.clone());
        }
        needs.peers.sort_unstable();
        needs.peers.dedup();
        needs
    }

    /// Each key with its eager peers.
    pub fn keys_with_peers<'a>(&'a self, context: &'a Context) -> impl Iterator<Item = (&'a [u8], &'a [SiteId])> {
        self.keys.chunk_by(|one, other| Fragment::of(one) == Fragment::of(other)).flat_map(|keys| {
            let peers = &context.holding(Fragment::of(&keys[0])).expect("a site holds what it writes").eager_peers;
            keys.iter().map(|key| (&key[..], &peers[..]))
        })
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
        spans
    }
}
