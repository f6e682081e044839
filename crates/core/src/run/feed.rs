//! A run's reads of change feeds.
//!
//! Any write to a fragment adds to its feed, so each counts as a read of all its keys. The read rule then makes the
//! feed complete through the run's position, and an optimistic run conflicts with every write that it missed.

use std::time::Duration;

use tidemark_base::{Access, Changes, Fragment, Keys, Page, Position, Stop};

use super::{Discipline, GET_UNITS, Memo, OpenFeed, Run, units_to_read};
use crate::rules::Read;
use crate::site::{Charge, FeedRequest, find_feed_end, read_feed};
use crate::{DiskError, Refusal, Store};

/// Far more than the nodes' ideas of the network's time differ by.
const TIME_SLACK: Duration = Duration::from_millis(500);

impl Run<'_> {
    pub(super) fn read_changes(&mut self, fragment: Fragment, after_seq: u64, limit: usize) -> Result<Changes, Stop> {
        let mut feed = self.open_feed(fragment)?;
        let after_position = feed.last.filter(|&(seq, _)| seq == after_seq).map(|(_, position)| position);
        let through = self.at.min(self.frontier.newest_version());
        let changes = self.ask_feed(&feed, |store, all, charge| {
            read_feed(store, &FeedRequest { through, after_seq, after_position, limit, ..all }, charge)
        })?;
        if let Changes::Found(page) = &changes
            && let Some(last) = page.rows.last()
        {
            self.newest_seen = self.newest_seen.max(last.position);
            feed.last = Some((last.seq, last.position));
        }
        self.feed = Some(feed);
        Ok(changes)
    }

    pub(super) fn find_last_change(&mut self, fragment: Fragment) -> Result<Option<(u64, Position)>, Stop> {
        let mut feed = self.open_feed(fragment)?;
        if feed.end.is_none() {
            feed.end = self.ask_feed(&feed, |store, all, charge| find_feed_end(store, &all, charge))?;
        }
        if let Some((_, position)) = feed.end {
            self.newest_seen = self.newest_seen.max(position);
        }
        Ok(self.feed.insert(feed).end)
    }

    pub(super) fn read_changes_from(
        &mut self,
        fragment: Fragment,
        (after_seq, position): (u64, Position),
        limit: usize,
    ) -> Result<Changes, Stop> {
        let feed = self.open_feed(fragment)?;
        if limit == 0 {
            return Ok(Changes::Found(Page { rows: Vec::new(), is_full: false }));
        }
        let changes = self.ask_feed(&feed, |store, all, charge| {
            read_feed(
                store,
                &FeedRequest { after_seq, after_position: Some(position), limit, reads_ahead: true, ..all },
                charge,
            )
        })?;
        if let Changes::Found(Page { rows, .. }) = &changes {
            self.newest_seen = rows.last().map_or(self.newest_seen, |last| self.newest_seen.max(last.position));
        }
        Ok(changes)
    }

    pub(super) fn find_last_change_through(
        &mut self,
        fragment: Fragment,
        last: Position,
    ) -> Result<Option<(u64, Position)>, Stop> {
        let (feed, through) = (self.open_feed(fragment)?, last.min(self.at));
        let end =
            self.ask_feed(&feed, |store, all, charge| find_feed_end(store, &FeedRequest { through, ..all }, charge))?;
        self.newest_seen = end.map_or(self.newest_seen, |(_, position)| self.newest_seen.max(position));
        Ok(end)
    }

    /// Goes by a second run at the newest position, so that neither this one's age nor the other copies that it reads matter.
    pub(super) fn look_beyond_feed(&mut self, fragment: Fragment) -> Result<bool, Stop> {
        let Some(asked_at) = self.asked_at else { return Ok(true) };
        let (view, changes) = (self.view, &self.frontier.changes);
        let mut newest = Run::on_snapshot(view, self.now, view.position(), self.workload, self.budget);
        loop {
            let before = newest.at;
            match newest.find_last_change(fragment) {
                Err(Stop::Incomplete) if Position::MIN < newest.at && newest.at < before => {}
                Ok(_) | Err(Stop::Incomplete) => break,
                Err(stop) => return Err(stop),
            }
        }
        if newest.at > self.at && changes.in_force_at(newest.at) != changes.in_force_at(self.at) {
            return Ok(false);
        }
        let newest_shown = Position::end_of(view.time.at(asked_at) + TIME_SLACK);
        if newest.at >= newest_shown && !changes.lacks(newest_shown) {
            return Ok(true);
        }
        // A cursor is judged again once the node has caught up.
        if view.has_stalled(self.now, newest.at) {
            return Ok(false);
        }
        let time = view.time.at(self.now);
        let behind = Refusal::Behind { owner: None, site: view.site(), lag: time.since(newest.at.tick) };
        self.awaits_feed = Some(Box::new(newest.limit.map_or(behind, |limit| limit.refusal(time))));
        Ok(false)
    }

    fn open_feed(&mut self, fragment: Fragment) -> Result<Box<OpenFeed>, Stop> {
        let (holding, span) = (self.readable(fragment)?, fragment.span());
        self.note_read_by_marks(holding, Read::whole(Keys::Span(&span.start, &span.end)))?;
        if self.discipline != Discipline::Snapshot {
            for &writer in self.rows.placement.authors(fragment.owner) {
                self.reads.push_feed(fragment, writer, &self.view.frontier);
            }
            self.memo.iter_mut().for_each(Memo::note_gap);
        }
        Ok(match self.feed.take() {
            Some(open) if open.unstored.fragment() == fragment => open,
            _ => Box::new(OpenFeed { unstored: self.find_unstored_changes(fragment)?, last: None, end: None }),
        })
    }

    /// Gives `ask` a request for all of `feed` that the run sees.
    fn ask_feed<T>(
        &mut self,
        feed: &OpenFeed,
        ask: impl FnOnce(&dyn Store, FeedRequest, Charge) -> Result<Result<T, Stop>, DiskError>,
    ) -> Result<T, Stop> {
        let (store, fragment) = (self.rows.store, feed.unstored.fragment());
        let all = FeedRequest {
            placement: self.rows.placement,
            writers: self.rows.placement.authors(fragment.owner),
            unstored: &feed.unstored,
            large_updates: self.rows.large_updates,
            through: self.at,
            after_seq: 0,
            after_position: None,
            limit: usize::MAX,
            bytes_max: self.rows.tuning.sizes.page_bytes,
            reads_ahead: false,
        };
        // A page of the feed is found by a seek, and is decoded as well as copied.
        let answer = ask(store, all, &mut |bytes| self.spend(2 * GET_UNITS + 4 * units_to_read(bytes)));
        let answer = answer.map_err(|error| self.fail(error))??;
        self.check_still_held(fragment)?;
        Ok(answer)
    }
}
