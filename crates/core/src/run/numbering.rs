//! The `_version`s that a run has given to new rows. They start above the highest that has been deleted from the fragment. That is in
//! the frontier and under no key, so a run that is kept for later must be held against it apart from its reads.
//!
//! Another member of a group may be deleting at an earlier position. So each fragment of a group has a [`deletions_key`], which a
//! deletion fences and an insert reads. Nothing is stored under it.

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_base::{Fragment, LayoutId, Placement, Position};

use crate::site::Frontier;

/// More than the deletions during one run are likely to add.
pub(crate) const HEADROOM: u64 = 1 << 20;
/// How far above the known deletions a row may have started: by that, and by another member's allowance for a lost one.
pub(super) const SKIPPED_MAX: u64 = 8 * HEADROOM;
/// It sorts after the rows, so that few scans meet it. A row whose key began so would only wait more often.
const DELETIONS: [u8; 32] = [u8::MAX; 32];

/// `None` unless several sites write the fragment, and clients see its numbers.
pub(crate) fn deletions_key(placement: &Placement, fragment: Fragment) -> Option<Bytes> {
    (is_shown(fragment) && placement.writers(fragment.owner).len() > 1).then(|| fragment.key(&DELETIONS))
}

/// The same for a [request id](super::repeats), by its hash. It sorts just before the [`deletions_key`].
pub(crate) fn request_id_key(placement: &Placement, fragment: Fragment, hash: u64) -> Option<Bytes> {
    let is_shared = is_shown(fragment) && placement.writers(fragment.owner).len() > 1;
    is_shared.then(|| fragment.key(&[&DELETIONS[1..], &[0], &hash.to_be_bytes()].concat()))
}

/// Whether it is a [`deletions_key`] or a [`request_id_key`].
pub(crate) fn is_rowless_key(key: &[u8]) -> bool {
    key.get(Fragment::BYTES..).is_some_and(|rest| rest.starts_with(&DELETIONS[1..]))
}

pub(crate) fn is_deletions_key(key: &[u8]) -> bool {
    key.strip_suffix(&DELETIONS).is_some_and(|prefix| prefix == &Fragment::of(key).prefix()[..])
}

/// Nobody is shown the number of an index's entry, or of the store's own records.
fn is_shown(fragment: Fragment) -> bool {
    fragment.table.layout >= LayoutId::PRIVATE && !fragment.table.is_index()
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Numbering(SmallVec<[(Fragment, Above, u64); 2]>);

/// The deletions that a new row starts above.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Above {
    Fragment,
    /// See [`tidemark_base::Access::put_given`].
    Table,
}

impl Above {
    fn first_number(self, frontier: &Frontier, fragment: Fragment, at: Position) -> u64 {
        match self {
            Self::Fragment if frontier.deletes_only_after(at, fragment) => 1,
            Self::Table if frontier.deletes_from_table_only_after(at, fragment.table) => 1,
            Self::Fragment => frontier.first_version_number(fragment),
            Self::Table => frontier.highest_deleted_from(fragment.table) + 1,
        }
    }
}

impl Numbering {
    pub(super) fn first_number(&mut self, frontier: &Frontier, fragment: Fragment, above: Above, at: Position) -> u64 {
        let number = above.first_number(frontier, fragment, at);
        if is_shown(fragment) && !self.0.contains(&(fragment, above, number)) {
            self.0.push((fragment, above, number));
        }
        number
    }

    pub(super) fn has(&self, fragment: Fragment) -> bool {
        self.0.iter().any(|&(it, ..)| it == fragment)
    }

    pub fn holds(&self, frontier: &Frontier, at: Position) -> bool {
        #[cfg(debug_assertions)]
        if crate::Mistake::OverlookDeletions.is_planted() {
            return true;
        }
        self.0.iter().all(|&(fragment, above, number)| match above.first_number(frontier, fragment, at) {
            // A run that has changed its lane may now come before the first deletion.
            1 => number == 1,
            least => number >= least,
        })
    }

    /// Adds those of `spoilt` that do not hold.
    pub fn add_overtaken(&mut self, spoilt: &Self, frontier: &Frontier, at: Position) {
        self.0.extend(
            spoilt.0.iter().copied().filter(|&(it, above, number)| number < above.first_number(frontier, it, at)),
        );
    }

    /// Has the next run, whose own copy `frontier` is, start so high that further deletions do not spoil it too.
    pub fn leave_headroom(&self, frontier: &mut Frontier) {
        let starts =
            self.0.iter().map(|&(it, above, _)| (it, above.first_number(frontier, it, Position::MAX) + HEADROOM));
        for (fragment, start) in Vec::from_iter(starts) {
            frontier.skip_version_numbers(fragment, start.saturating_sub(frontier.first_version_number(fragment)));
        }
    }
}
