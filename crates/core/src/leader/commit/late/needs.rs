//! What a run's writes need if they are to commit in the late lane.

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_base::{Fragment, LayoutId, Tick};
use tidemark_wire::promises::{FenceId, Promises, Sites};

use crate::context::Context;
use crate::leader::commit::needs::Needs;
use crate::run::Ran;

#[derive(Default)]
pub(in crate::leader) struct LateNeeds {
    /// The writes that need a fence: those to early rows, and those that change a summary. Its peers must grant it.
    pub fenced: Needs,
    /// Every other site that holds any of those rows.
    pub holders: Sites,
    /// The eager peers of all the writes. None may be lost, although most are asked for nothing.
    pub eager_peers: Sites,
    pub writes_early: bool,
    pub writes_late: bool,
    /// The late fragments may be written from this tick on, once every holder has granted a start.
    pub from: Tick,
    pub ungranted: Option<FenceId>,
    pub ungranting: Sites,
}

impl LateNeeds {
    /// `queued` has those rows of a request to queue that count as written although its run wrote nothing.
    /// So does all of each fragment in `whole`.
    pub fn of(
        context: &Context,
        own: &Promises,
        written: &SmallVec<[Fragment; 4]>,
        ran: &Ran,
        queued: &[Bytes],
        whole: &[Fragment],
        is_last_try: bool,
    ) -> Self {
        let mut needs =
            Self { fenced: Needs { all_fragments: written.clone(), ..Needs::default() }, ..Self::default() };
        for &fragment in written.iter().filter(|fragment| fragment.table.layout >= LayoutId::PRIVATE) {
            let holding = context.holding(fragment).expect("a site holds what it writes");
            needs.eager_peers.extend_from_slice(&holding.eager_peers);
            // Which of its keys need a fence, unless they all do.
            let some = match own.late.get(&fragment) {
                Some(late) => {
                    (needs.writes_late, needs.from) = (true, needs.from.max(late.from));
                    needs.ungranted = needs.ungranted.or((!late.missing.is_empty()).then_some(late.id));
                    needs.ungranting.extend_from_slice(&late.missing);
                    // A last try may sell out a row that its rehearsal has only locked, or has given an earlier try's value.
                    match late.summary {
                        Some(_) if is_last_try && queued.iter().any(|key| Fragment::of(key) == fragment) => None,
                        Some(_) => ran.summary_changes.within(own, fragment),
                        None => Some(&[][..]),
                    }
                }
                None => {
                    needs.writes_early = true;
                    needs.fenced.peers.extend_from_slice(&holding.eager_peers);
                    None
                }
            };
            let keys_before = needs.fenced.keys.len();
            let whole = whole.contains(&fragment).then(|| fragment.span());
            let range = ran.ranges().iter().find(|range| range.fragment() == fragment).or(whole.as_ref());
            match (some, range) {
                (Some([]), _) => continue,
                (_, Some(range)) => needs.fenced.ranges.push(range.clone()),
                (Some(keys), None) => needs.fenced.keys.extend_from_slice(keys),
                (None, None) if !queued.is_empty() => {
                    needs.fenced.keys.extend(queued.iter().filter(|key| Fragment::of(key) == fragment).cloned());
                }
                (None, None) => needs.fenced.keys.extend(ran.writes.within(fragment).map(|(key, ..)| key.clone())),
            }
            if range.is_some() || needs.fenced.keys.len() > keys_before {
                needs.fenced.fragments.push(fragment);
                needs.holders.extend_from_slice(&holding.audience);
            }
        }
        for sites in [&mut needs.fenced.peers, &mut needs.holders, &mut needs.eager_peers] {
            sites.sort_unstable();
            sites.dedup();
        }
        needs
    }
}
