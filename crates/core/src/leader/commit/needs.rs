//! The part of a transaction's writes that needs fences.

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_base::{Fragment, Keys, SiteId, Span};
use tidemark_wire::promises::Sites;

use crate::context::Context;
use crate::rules::Written;
use crate::run::{Ran, deletions_key, request_id_key};

/// A transaction that writes more rows than this fences ranges instead.
const ROW_SPANS_MAX: usize = 16;

#[derive(Default)]
pub(in crate::leader) struct Needs {
    /// Every fragment that it writes, with or without a fence.
    pub all_fragments: SmallVec<[Fragment; 4]>,
    /// The keys that need one, rising, and their fragments.
    pub keys: Vec<Bytes>,
    /// In place of the keys of a large update: one range in each fragment.
    pub ranges: Vec<Span>,
    pub fragments: SmallVec<[Fragment; 4]>,
    /// The holders that must grant it.
    pub peers: Sites,
    /// The keys and ranges that need no fence, but an intent. See [`Self::add_carried`].
    pub unfenced: (Vec<Bytes>, Vec<Span>),
    /// The [`deletions_key`]s and [`request_id_key`]s that its fence must cover too. Any number of this site's fences may have the same one.
    pub rowless: Vec<Bytes>,
}

impl Needs {
    /// For the early lane, where the writes that need a fence are those with eager peers. `keys` must be rising.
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

    /// For the early lane of a site with witnesses, which must also be told of the writes that have only lazy holders.
    pub fn add_carried<'a>(&mut self, context: &Context, keys: impl Iterator<Item = &'a Bytes>, ranges: &[Span]) {
        let is_wanted = |fragment| !self.fragments.contains(&fragment) && context.is_carried(fragment);
        let keys = keys.filter(|key| is_wanted(Fragment::of(key))).cloned().collect();
        self.unfenced = (keys, ranges.iter().filter(|range| is_wanted(range.fragment())).cloned().collect());
    }

    /// A last try may delete what its rehearsal has only locked.
    pub fn add_rowless(&mut self, context: &Context, ran: &Ran, is_last_try: bool) {
        let fragments = self.fragments.iter().filter(|fragment| is_last_try || ran.deleted_from.contains(fragment));
        self.rowless = fragments.filter_map(|&fragment| deletions_key(context.placement(), fragment)).collect();
        if let Some(hash) = ran.lookout.hash {
            self.rowless.extend(self.fragments.iter().filter_map(|&it| request_id_key(context.placement(), it, hash)));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.fragments.is_empty()
    }

    /// All that needs a fence.
    pub fn written(&self) -> impl Iterator<Item = Keys<'_>> {
        let ranges = self.ranges.iter().map(|range| Keys::Span(&range.start, &range.end));
        self.keys.iter().chain(&self.rowless).map(|key| Keys::One(key)).chain(ranges)
    }

    /// All the writes, as the write rule takes them.
    pub fn writes<'a>(&'a self, context: &'a Context) -> impl Iterator<Item = Written<'a>> {
        self.all_fragments.iter().map(|&fragment| {
            let is_fenced = self.fragments.contains(&fragment);
            let (keys, ranges) =
                if is_fenced { (&self.keys, &self.ranges) } else { (&self.unfenced.0, &self.unfenced.1) };
            let first = keys.partition_point(|key| Fragment::of(key) < fragment);
            let keys = &keys[first..keys.partition_point(|key| Fragment::of(key) <= fragment)];
            let range = ranges.iter().find(|range| range.fragment() == fragment);
            let is_carried = (!keys.is_empty() || range.is_some()) && context.is_carried(fragment);
            Written { fragment, eager_peers: eager_peers(context, fragment), keys, range, is_carried }
        })
    }

    /// Rows if they are few, else each fragment's range, or after two wrong guesses each fragment whole.
    pub fn spans(&self, wrong_guesses: u8) -> Vec<Span> {
        let mut spans = Vec::new();
        for keys in self.keys.chunk_by(|one, other| Fragment::of(one) == Fragment::of(other)) {
            let fragment = Fragment::of(&keys[0]);
            if wrong_guesses < 2 && self.keys.len() <= ROW_SPANS_MAX {
                spans.extend(keys.iter().map(|key| Span::prefix(key)));
            } else if wrong_guesses < 2 {
                spans.push(Span { start: keys[0].clone(), end: Span::after(&keys[keys.len() - 1]) });
            } else {
                spans.push(fragment.span());
            }
        }
        spans.extend(self.ranges.iter().map(|it| if wrong_guesses < 2 { it.clone() } else { it.fragment().span() }));
        for key in &self.rowless {
            if !spans.iter().any(|span| span.contains(key)) {
                spans.push(Span::prefix(key));
            }
        }
        spans
    }

    /// Says whether `fragment` has eager peers.
    fn note_fragment(&mut self, context: &Context, fragment: Fragment) -> bool {
        if self.all_fragments.last() != Some(&fragment) && !self.all_fragments.contains(&fragment) {
            self.all_fragments.push(fragment);
        }
        if self.fragments.last() != Some(&fragment) && !self.fragments.contains(&fragment) {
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
    #[cfg(debug_assertions)]
    if crate::Mistake::SwitchWithoutFences.is_planted()
        && let Some((change, _)) = context.change.as_ref().filter(|_| context.stage() != tidemark_base::Stage::Settled)
        && change.old.to_plan().placement.holding(context.site, fragment).is_some_and(|it| it.eager_peers.is_empty())
    {
        return &[];
    }
    &context.holding(fragment).expect("a site holds what it writes").eager_peers
}
