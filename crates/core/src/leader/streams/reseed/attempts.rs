//! Numbers the attempts at one holder's reseed or fill, and keeps the [`Bookmark`] from which the next may go on.
//!
//! Each leader makes an attempt of its own. One that goes on from a bookmark names that chunk in its first, and the holder takes it only
//! if it has had no other since. So to the holder the attempts are one unbroken job. From format 13 no two attempts share a number, and it
//! is always safe to make another.

use tidemark_base::{Format, Moment};
use tidemark_wire::bookmark::{Bookmark, Job, ScanPlace};
use tidemark_wire::stream::{ReseedProgress, StreamNumber};

use super::window::Window;
use crate::Term;
use crate::leader::Host;
use crate::site::SiteState;

pub(in crate::leader) struct Attempts {
    /// The leader's, unless the site has gone back to disks with earlier terms than the holder has seen.
    term: Term,
    begun_at: Moment,
    /// The last chunk that the holder says that it has stored, and what came with that.
    stored: Option<ReseedProgress>,
    bookmark: Option<Box<Bookmark>>,
    /// Since when that has been no chunk on which the present attempt's could follow.
    astray_since: Option<Moment>,
}

impl Attempts {
    pub fn new(term: Term) -> Self {
        Self { term, begun_at: Moment(0), stored: None, bookmark: None, astray_since: None }
    }

    pub fn hear(&mut self, stored: Option<ReseedProgress>, bookmark: Option<Box<Bookmark>>) {
        (self.stored, self.bookmark) = (stored, bookmark);
    }

    /// The holder's last chunk and its bookmark, if this site still has all that it had when it made them.
    pub fn bookmark(&self, state: &SiteState) -> Option<(ReseedProgress, &Bookmark)> {
        let (stored, bookmark) = self.stored.zip(self.bookmark.as_deref())?;
        let (record, tenure) = bookmark.history;
        let is_own = record <= state.outbox.last && state.outbox.tenure_of(record) == tenure;
        (is_own && has_bookmarks(state) && bookmark.scan.is_well_formed()).then_some((stored, bookmark))
    }

    /// Returns the number of the attempt's first chunk.
    pub fn begin(&mut self, now: Moment, base: StreamNumber, state: &SiteState) -> ReseedProgress {
        (self.begun_at, self.astray_since) = (now.max(Moment(self.begun_at.0 + 1)), None);
        ReseedProgress { term: self.term, base, begun_at: has_bookmarks(state).then_some(self.begun_at), chunk: 0 }
    }

    /// Whether the holder will never take the chunks of the attempt that has this `window`, and whose next is `next`.
    pub fn has_failed<Chunk>(&mut self, host: &Host, window: &Window<Chunk>, next: ReseedProgress) -> bool {
        let first = ReseedProgress { chunk: 0, ..next };
        if self.stored < Some(next) && window.follows().is_none_or(|chunk| self.stored == Some(chunk)) {
            self.astray_since = None;
            return false;
        }
        // A leader that has been replaced hears of later attempts too, and a holder's new leader may tell of an earlier chunk. But not for long.
        let since = *self.astray_since.get_or_insert(host.now);
        let is_sure = host.majority_at.since(since) >= host.replica.context.tuning.timeouts.wait_max;
        match self.stored.filter(|&stored| stored >= next) {
            Some(later) if is_sure => self.term = Term(later.term.0.saturating_add(1)),
            Some(_) => return false,
            // More of the last attempt was on its way.
            None if window.follows().is_some_and(|chunk| chunk < first) => {}
            None => return is_sure && next.begun_at.is_some(),
        }
        true
    }
}

/// For a chunk that is made now.
pub(in crate::leader) fn bookmark(state: &SiteState, scan: &ScanPlace, job: Job) -> Option<Box<Bookmark>> {
    let history = (state.outbox.last, state.outbox.tenure_of(state.outbox.last));
    has_bookmarks(state).then(|| Box::new(Bookmark { history, scan: scan.clone(), job }))
}

pub(super) fn has_bookmarks(state: &SiteState) -> bool {
    state.frontier.changes.course.format >= Format::THIRTEEN
}
