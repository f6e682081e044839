//! Reads the change feed that [`super::feed`] keeps, merging the writers' strands in position order.

use std::ops::ControlFlow;

use tidemark_base::{Change, Changes, Direction, Fragment, Position, SiteId, Tick};

use super::feed::{self, FeedEnd, Page, Strand};
use crate::codec::decode;
use crate::stream::Write;
use crate::{DiskError, Store};

/// Up to `limit` changes after number `after_seq`. The fragment must be complete through `through`.
pub(crate) fn read_feed(
    store: &dyn Store,
    fragment: Fragment,
    writers: &[SiteId],
    through: Position,
    after_seq: u64,
    limit: usize,
) -> Result<Changes, DiskError> {
    loop {
        let reader = Reader::open(store, fragment, writers)?;
        let changes = reader.read(through, after_seq, limit)?;
        // Pages that were trimmed meanwhile would have thrown the count off.
        if Reader::open(store, fragment, writers)?.strands == reader.strands {
            return Ok(changes);
        }
    }
}

struct Reader<'a> {
    store: &'a dyn Store,
    /// Each with how much of it is gone.
    strands: Vec<(Strand, FeedEnd)>,
}

impl<'a> Reader<'a> {
    fn open(store: &'a dyn Store, fragment: Fragment, writers: &[SiteId]) -> Result<Self, DiskError> {
        let open = |strand| {
            let gone = store.record(&feed::gone_key(strand))?;
            Ok((strand, gone.map_or(Ok(FeedEnd::default()), |bytes| decode(&bytes))?))
        };
        Ok(Self { store, strands: writers.iter().map(|&writer| open((fragment, writer))).collect::<Result<_, _>>()? })
    }

    fn read(&self, through: Position, after_seq: u64, limit: usize) -> Result<Changes, DiskError> {
        let mut start = self.strands.iter().map(|(_, gone)| gone.position).max().unwrap_or_default();
        let mut seq = self.seq_at(start)?;
        if after_seq < seq {
            return Ok(Changes::Gone { through_seq: seq });
        }
        // Find the last tick that has nothing wanted in it or before it.
        let (mut low, mut high) = (start.tick.0, through.tick.0);
        while low < high && seq < after_seq {
            let middle = Position::end_of(Tick(low + (high - low) / 2));
            match self.seq_at(middle)? {
                found if found <= after_seq => (start, seq, low) = (middle, found, middle.tick.0 + 1),
                _ => high = middle.tick.0,
            }
        }
        let skipped = usize::try_from(after_seq - seq).unwrap_or(usize::MAX);
        let mut merged = Vec::new();
        for &(strand, _) in &self.strands {
            merged.extend(self.changes_between(strand, start, through, skipped.saturating_add(limit))?);
        }
        merged.sort_by_key(|(position, _)| *position);
        let number = |((position, write), seq): ((Position, Write), u64)| Change {
            seq,
            position,
            operation: write.operation,
            key: write.key,
            value: write.value,
        };
        Ok(Changes::Found(merged.into_iter().zip(seq + 1..).skip(skipped).take(limit).map(number).collect()))
    }

    /// How many changes there are at or before `at`, which must not be before any that is gone.
    fn seq_at(&self, at: Position) -> Result<u64, DiskError> {
        let mut seq = 0;
        for &(strand, gone) in &self.strands {
            // The page before is read first: should a new one arrive in between, the second read sees it.
            let (all, split) = (feed::pages(strand), first_after(strand, at));
            let before = self.first_page(&all.start, &split, Direction::Backward)?;
            let page = self.first_page(&split, &all.end, Direction::Forward)?.or(before);
            seq += page.map_or(gone.count, |page| {
                page.count_before + page.changes.partition_point(|(position, _)| *position <= at) as u64
            });
        }
        Ok(seq)
    }

    fn first_page(&self, start: &[u8], end: &[u8], direction: Direction) -> Result<Option<Page<Write>>, DiskError> {
        let mut found = None;
        self.store.records(start, end, direction, &mut |_, value| {
            found = Some(value);
            ControlFlow::Break(())
        })?;
        found.map(|value| decode(&value)).transpose()
    }

    /// At least the first `count` changes of a strand that are after `after` and no later than `through`.
    fn changes_between(
        &self,
        strand: Strand,
        after: Position,
        through: Position,
        count: usize,
    ) -> Result<Vec<(Position, Write)>, DiskError> {
        let (mut changes, mut result) = (Vec::new(), Ok(()));
        self.store.records(
            &first_after(strand, after),
            &feed::pages(strand).end,
            Direction::Forward,
            &mut |_, value| {
                let page = match decode::<Page<Write>>(&value) {
                    Ok(page) => page,
                    Err(error) => {
                        result = Err(error);
                        return ControlFlow::Break(());
                    }
                };
                let is_past = page.changes.last().is_some_and(|(position, _)| *position > through);
                changes
                    .extend(page.changes.into_iter().filter(|(position, _)| after < *position && *position <= through));
                if is_past || changes.len() >= count { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            },
        )?;
        result.map(|()| changes)
    }
}

/// The pages from this key on are those with a change after `at`.
fn first_after(strand: Strand, at: Position) -> bytes::Bytes {
    feed::page_key(strand, FeedEnd { count: u64::MAX, position: at })
}
