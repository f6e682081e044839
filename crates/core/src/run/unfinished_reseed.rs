//! Keeps out of a backup what a site that is away had sent of a reseed.
//!
//! A reseed brings rows in the order of their keys, so until it ends the copy has parts of transactions. The read rule keeps
//! everyone from those versions, so this site has built nothing on them. A backup without that site waives the rule, and takes
//! instead the versions that they replace. [`Retention::stream_ends`](crate::Retention::stream_ends) keeps those.

use tidemark_base::{Direction, Fragment, Position, Span};

use super::Run;
use super::rows::Page;
use crate::{DiskError, Version};

impl Run<'_> {
    /// `found`, or the newest version of `key` before it that no unfinished reseed has brought.
    pub(super) fn beneath_reseed(&self, key: &[u8], mut found: Option<Version>) -> Result<Option<Version>, DiskError> {
        while let Some(version) = found.as_ref().filter(|it| self.is_of_unfinished_reseed(key, it.position)) {
            let position = version.position;
            found = self.rows.get(key, position.previous())?.filter(|older| older.position < position);
        }
        Ok(found)
    }

    /// The same for a page, which ends early if the older versions are too large for it.
    pub(super) fn page_beneath_reseed(&self, page: Page, direction: Direction) -> Result<Page, DiskError> {
        if self.away.is_empty() {
            return Ok(page);
        }
        let mut kept = Page { versions: Vec::new(), bytes: 0, ..page };
        for (key, version) in page.versions {
            if kept.bytes >= self.rows.tuning.sizes.page_bytes {
                match direction {
                    Direction::Forward => kept.covered.end = key,
                    Direction::Backward => kept.covered.start = Span::after(&key),
                }
                break;
            }
            if let Some(version) = self.beneath_reseed(&key, Some(version))? {
                kept.bytes += key.len() + version.value.as_ref().map_or(0, |value| value.len());
                kept.versions.push((key, version));
            }
        }
        Ok(kept)
    }

    /// Whether the version at `position` may be one that only an unfinished reseed has brought. If its writer is lost, another
    /// holder's copy may be kept, which lacks it. So no answer may rest on it.
    ///
    /// The store moves on beneath a run, and a reseed may have begun since its frontier was taken. So the frontier must vouch for the
    /// version. That it knows of no reseed shows nothing.
    pub(super) fn may_be_dropped(&self, position: Position) -> bool {
        let placement = self.rows.placement;
        #[cfg(debug_assertions)]
        if crate::Mistake::OverlookLaterReseed.is_planted()
            && placement.sites().all(|writer| self.frontier.inbox(writer).reseed.is_none())
        {
            return false;
        }
        let has_had = |writer| writer == self.view.site() || self.frontier.inbox(writer).has_had(position);
        !placement.sites().any(|writer| placement.is_committer(writer, position) && has_had(writer))
    }

    /// The rows of a change of the schema stay, since a table that it has copied has no earlier ones.
    pub(super) fn is_of_unfinished_reseed(&self, key: &[u8], position: Position) -> bool {
        self.away.iter().any(|&writer| {
            let inbox = self.frontier.inbox(writer);
            inbox.reseed.is_some()
                && self.rows.placement.is_committer(writer, position)
                && !inbox.has_had(position)
                && !position.is_prepared()
                && !Fragment::of(key).is_schema()
        })
    }
}
