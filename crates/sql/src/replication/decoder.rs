//! Merges the feeds that a consumer follows into whole transactions, in position order.
//!
//! It goes by **stretches**. Each ends with a tick through which every feed was complete in one read, and goes by what that
//! read's catalog remembers. Within a stretch it holds a bounded number of bytes, however large a transaction is, however many feeds
//! have changes, and however far the consumer is behind.
//!
//! A read may be run several times, so those here change nothing: each returns what is then to be taken.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidemark_base::{Access, Fragment, Placement, Position, Tick};

use super::holdings::fragments;
use super::pgoutput::{Transaction, Writer};
use super::selection::{Consumer, Followed};
use super::source::{Page, Source};
use super::{Holdings, Lsn};
use crate::catalog::Catalog;
use crate::error::{Checked, Result};
use crate::role::Grantee;

/// So many changes are read at a time, of all feeds together.
const CHANGES_AT_ONCE: usize = 32 << 10;
/// So many of the feeds whose changes are due first may keep whole pages. The others get room for one change.
const WHOLE_PAGES: usize = 8;
const OUTPUT_BYTES_MAX: usize = 1 << 20;
/// No transaction has so many changes that their numbers reach further than this beyond its tick.
const OVERFLOW_MICROS_MAX: u64 = 50_000;

pub struct Decoder {
    pub consumer: Consumer,
    /// What a read may leave it with, besides [the next change](Self::next_bytes). The feeds that have changes share one half
    /// evenly, and those that are due first get the other.
    pub room: usize,
    /// The end of the present stretch.
    through: Tick,
    sources: Vec<Source>,
    /// The storages that end within the stretch and have a successor, in that order.
    renewals: VecDeque<Arc<Followed>>,
    /// The lowest number that the next transaction can have.
    free: Lsn,
    /// The consumer has the transactions that commit below this.
    start: Lsn,
    /// It has been sent all that commit below this.
    sent: Lsn,
    open: Option<Open>,
    writer: Writer,
}

struct Open {
    position: Position,
    transaction: Transaction,
    /// The sources that have changes in it.
    sources: Vec<usize>,
}

/// What one read has found for the next stretch.
pub struct Stretch {
    sources: Vec<(Source, Page)>,
    followed: Vec<Arc<Followed>>,
    pub holdings: Holdings,
    /// The serials of the publications.
    pub publications: Vec<u32>,
}

/// Both by the index of the source.
#[derive(Default)]
pub struct Refill {
    pages: Vec<(usize, Page)>,
    /// The bytes that are left to those which have too many.
    allowances: Vec<(usize, usize)>,
}

/// Why [`Decoder::write`] has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    Room,
    Refill,
    Stretch,
}

impl Decoder {
    /// It counts from the end of `restart`, and sends from `start` on.
    pub fn new(consumer: Consumer, restart: Tick, start: Lsn) -> Self {
        let (sources, renewals, free, open, writer) = Default::default();
        Self { consumer, room: 0, through: restart, sources, renewals, free, start, sent: start, open, writer }
    }

    /// Whether a consumer can have come to `lsn` by the changes up to `offered`.
    pub fn may_have_sent(lsn: Lsn, offered: Tick) -> bool {
        // Only a count can run over, and none is whole.
        lsn.tick().0 <= offered.0 + if lsn.is_whole() { 0 } else { OVERFLOW_MICROS_MAX }
    }

    pub fn sent(&self) -> Lsn {
        self.sent
    }

    pub fn through(&self) -> Tick {
        self.through
    }

    pub fn has_changes(&self) -> bool {
        !self.renewals.is_empty() || self.sources.iter().any(Source::has_more)
    }

    /// Those of the changes that it holds.
    pub fn bytes(&self) -> usize {
        self.sources.iter().map(Source::bytes).sum()
    }

    /// Those of the change that is due first, as far as that is known. A refill brings it, however large it is.
    pub fn next_bytes(&self) -> usize {
        self.sources.iter().filter(|it| it.has_more()).min_by_key(|it| it.next_kind()).map_or(0, Source::next_bytes)
    }

    /// Gives up the changes that it holds, to read them again.
    pub fn shrink(&mut self) {
        self.sources.iter_mut().for_each(|source| source.shrink_to(0));
    }

    pub fn survey(&self, grantee: Option<&Grantee>, access: &mut dyn Access) -> Result<Stretch> {
        let after = Position::end_of(self.through);
        let selection = self.consumer.select(after, grantee, access)?;
        let seqs: BTreeMap<_, _> = self.sources.iter().map(|it| (it.fragment, it.next.0)).collect();
        let mut sources = Vec::new();
        for followed in &selection.followed {
            let seq = |fragment| seqs.get(&fragment).copied().unwrap_or(0);
            let source = |fragment| Source::new(followed.clone(), fragment, after, seq(fragment));
            sources.extend(fragments(&followed.table, access).into_iter().map(source));
        }
        // The run moves back to where all are complete before it has read anything.
        sources.iter().try_for_each(|it| access.changes_from(it.fragment, it.next, 0).map(drop))?;
        let (limit, share) = (page_limit(sources.len()), self.room / 2 / sources.len().max(1));
        let read = |source: Source| source.read(limit, share, access).map(|page| (source, page));
        let sources = sources.into_iter().map(read).collect::<Result<_>>()?;
        Ok(Stretch {
            sources,
            followed: selection.followed,
            holdings: selection.holdings,
            publications: selection.serials,
        })
    }

    /// The last stretch must have been written, and this one read at or after the end of `through`, which is no earlier.
    pub fn begin(&mut self, stretch: Stretch, through: Tick) {
        let end = Position::end_of(through);
        let is_renewed = |it: &Arc<Followed>| {
            it.has_successor && it.ended_at.is_some_and(|at| at <= end && it.actions_at(at).is_some())
        };
        self.renewals = stretch.followed.into_iter().filter(is_renewed).collect();
        self.sources.clear();
        for (mut source, page) in stretch.sources {
            source.take(page, end);
            self.sources.push(source);
        }
        (self.through, self.consumer.holdings) = (through, stretch.holdings);
    }

    pub fn read_on(&self, grantee: Option<&Grantee>, access: &mut dyn Access) -> Result<Refill> {
        // A stretch may take hours, in which the role may lose its rights, or the site a copy.
        self.consumer.select(Position::end_of(self.through), grantee, access)?;
        let mut in_order = Vec::from_iter(self.sources.iter().enumerate().filter(|(_, source)| source.has_more()));
        in_order.sort_by_key(|(_, source)| source.next_kind());
        let limit = page_limit(in_order.iter().filter(|(_, source)| source.rest.is_some()).count());
        let (share, mut spare, mut refill) = (self.room / 2 / in_order.len().max(1), self.room / 2, Refill::default());
        for (rank, (at, source)) in in_order.into_iter().enumerate() {
            let allowance = match rank {
                0 => (share + spare).max(source.next_bytes()),
                1..WHOLE_PAGES => share + spare,
                _ if source.next_bytes() <= share + spare => share.max(source.next_bytes()),
                _ => share,
            };
            let mut bytes = source.bytes();
            let is_short = source.changes.len() <= limit / 2 && bytes <= (allowance / 2).min(OUTPUT_BYTES_MAX / 8);
            if bytes > allowance {
                refill.allowances.push((at, allowance));
            } else if is_short && source.rest.is_some() && source.upcoming_bytes() <= allowance - bytes {
                let page = source.read(limit, allowance - bytes, access)?;
                bytes += page.bytes();
                refill.pages.push((at, page));
            }
            spare = spare.saturating_sub(bytes.min(allowance).saturating_sub(share));
        }
        Ok(refill)
    }

    /// It must have been read at or after the end of the stretch.
    pub fn refill(&mut self, Refill { pages, allowances }: Refill) {
        allowances.into_iter().for_each(|(at, bytes)| self.sources[at].shrink_to(bytes));
        pages.into_iter().for_each(|(at, page)| self.sources[at].take(page, Position::end_of(self.through)));
    }

    /// Adds CopyData messages to `out`. `now` is for their headers.
    pub fn write(&mut self, placement: &Placement, now: i64, out: &mut Vec<u8>) -> Checked<Need> {
        self.writer.now = now;
        while out.len() < OUTPUT_BYTES_MAX {
            if let Some(open) = &mut self.open {
                open.sources.iter().for_each(|&at| self.sources[at].go_back_if_due());
                if open.sources.iter().any(|&at| self.sources[at].must_read()) {
                    return Ok(Need::Refill);
                }
                // All deletes come first, so a row that moves to another owner is gone from the one before it comes to the other.
                let place = |&at: &usize| {
                    let (_, place) = self.sources[at].next_kind().filter(|it| it.0 == open.position)?;
                    Some((place, at))
                };
                if let Some((_, at)) = open.sources.iter().filter_map(place).min() {
                    let source = &mut self.sources[at];
                    let Some((change, pass)) = source.pop() else { return Ok(Need::Refill) };
                    if self.writer.change(&mut open.transaction, &source.followed, (&change, pass), placement, out)? {
                        source.put_off(change);
                    }
                    continue;
                }
            } else if self.sources.iter().any(Source::must_read) {
                return Ok(Need::Refill);
            }
            let renewed = self.renewals.front().and_then(|it| it.ended_at);
            let next = self.sources.iter().filter_map(Source::position).chain(renewed).min();
            if let Some(open) = self.open.take() {
                self.commit(open.transaction, next, out);
            }
            let Some(position) = next else {
                if self.free <= Lsn::start_of(Tick(self.through.0 + 1)) {
                    self.sent = self.sent.max(Lsn::end_of(self.through));
                }
                return Ok(Need::Stretch);
            };
            self.open_at(position, out)?;
        }
        Ok(Need::Room)
    }

    fn open_at(&mut self, position: Position, out: &mut Vec<u8>) -> Checked<()> {
        let sources =
            Vec::from_iter((0..self.sources.len()).filter(|&at| self.sources[at].position() == Some(position)));
        let renewed = std::iter::from_fn(|| self.renewals.pop_front_if(|it| it.ended_at == Some(position)));
        let renewed = Vec::from_iter(renewed);
        let count = sources.iter().map(|&at| self.sources[at].count_at(position)).sum::<u64>();
        let first = self.free.max(Lsn::start_of(position.tick));
        let commit = first.after(count + u64::from(!renewed.is_empty()));
        let mut transaction = Transaction::new(position, first, commit, commit >= self.start);
        if !renewed.is_empty() {
            self.writer.renew(&mut transaction, &renewed, out)?;
        }
        (self.free, self.open) = (commit.after(1), Some(Open { position, transaction, sources }));
        Ok(())
    }

    /// `next` is the position of the stretch's next transaction.
    fn commit(&mut self, transaction: Transaction, next: Option<Position>, out: &mut Vec<u8>) {
        let tick = transaction.commit.tick();
        let is_last_of_tick = tick <= self.through && next.is_none_or(|next| next.tick > tick);
        let end = if is_last_of_tick { Lsn::end_of(tick) } else { Lsn(transaction.commit.0 + 1) };
        self.writer.commit(transaction, end, out);
        self.sent = self.sent.max(end);
    }
}

fn page_limit(sources: usize) -> usize {
    (CHANGES_AT_ONCE / sources.max(1)).clamp(64, 4096)
}

/// Reads where every feed that the site holds is complete. Returns those feeds, and what a new slot starts with.
pub fn survey_for_new_slot(access: &mut dyn Access) -> Result<(Vec<Fragment>, Holdings, Position)> {
    let mut catalog = Catalog::new(access);
    let (mut tables, history) = (catalog.tables()?, catalog.history()?);
    tables.retain(|table| table.is_publishable());
    let feeds = Vec::from_iter(tables.iter().flat_map(|table| fragments(table, access)));
    feeds.iter().try_for_each(|&feed| access.changes_from(feed, Default::default(), 0).map(drop))?;
    Ok((feeds, Holdings::of(tables.iter().map(|table| &**table), access), history))
}

/// True only if no slot's count reaches past the end of `tick`. A subscriber compares the LSNs of two slots, so a new one must begin
/// where the others' numbers are whole too.
pub fn is_quiet_at(tick: Tick, feeds: &[Fragment], access: &mut dyn Access) -> Result<bool> {
    let (mut count, mut last) = (0, Tick(0));
    let earlier = Position::end_of(Tick(tick.0.saturating_sub(OVERFLOW_MICROS_MAX)));
    for &feed in feeds {
        let Some((seq, position)) = access.last_change_through(feed, Position::end_of(tick))? else { continue };
        if position > earlier {
            count += seq - access.last_change_through(feed, earlier)?.map_or(0, |(seq, _)| seq);
            last = last.max(position.tick);
        }
    }
    // Each change may be a transaction of its own.
    Ok(Lsn::start_of(last).after(2 * count) <= Lsn::end_of(tick))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_whole_tick_after_what_was_offered_has_been_sent() {
        let (offered, next) = (Tick(1_000_000), Tick(1_000_001));
        assert!(Decoder::may_have_sent(Lsn::end_of(offered), offered));
        assert!(Decoder::may_have_sent(Lsn::start_of(offered).after(100_000), offered));
        assert!(!Decoder::may_have_sent(Lsn::end_of(next), offered));
    }
}
